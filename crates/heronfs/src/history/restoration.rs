//! Applies a [`Plan`]. Each write and each removal is conditional on the entry that the plan has seen,
//! and the index retains whatever it replaces.

use std::cell::RefCell;
use std::iter;

use futures::{StreamExt, stream};
use heronfs_client::{Client, Error, ErrorKind, WriteOptions};
use heronfs_proto::index::{
    Attributes, Condition, DEFAULT_DIRECTORY_MODE, Entry, IndexError, RemoveMode, VersionId,
};
use heronfs_proto::path::{RemotePath, VolumePath};
use serde_json::json;

use super::journals::get_database_path;
use super::plan::{Write, is_identical};
use super::{MAX_CONCURRENT_REQUESTS, Plan, Tree, find_entry, format_exact_time};
use crate::context::Context;
use crate::exit::print_error;
use crate::output::{describe_entry, escape_text, print_message};
use crate::spill::{SpillMap, SpillSet};
use crate::transfer::{ItemOutcome, TransferSummary, isolate_unavailable_file};

type Item = (VolumePath, Entry);

/// Sorts `items` by the depth of their paths, outermost first.
fn sort_by_depth(items: impl Iterator<Item = Item>) -> SpillMap<(usize, VolumePath), Entry> {
    items.map(|(path, entry)| ((path.names().count(), path), entry)).collect()
}

/// Calls `process_level` for each run of `items` that have one depth.
async fn process_levels(
    items: impl Iterator<Item = ((usize, VolumePath), Entry)>,
    mut process_level: impl AsyncFnMut(&mut dyn Iterator<Item = Item>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut items = items.peekable();
    while let Some(&((depth, _), _)) = items.peek() {
        let level = iter::from_fn(|| items.next_if(|((other, _), _)| *other == depth));
        process_level(&mut level.map(|((_, path), entry)| (path, entry))).await?;
    }
    Ok(())
}

fn is_journal((path, entry): &Item) -> bool {
    get_database_path(path, entry).is_some()
}

impl Plan {
    /// Lists the changes, with their kinds if `shows_actions`. Fails if the plan has errors.
    pub fn print_changes(self, context: &Context, shows_actions: bool) -> anyhow::Result<()> {
        let removals = self.obstacles.iter().chain(self.surplus.iter());
        let add_action = |action: &str, (path, entry)| (path, (action.to_owned(), entry));
        let mut changes = SpillMap::from_iter(removals.map(|it| add_action("remove", it)));
        changes.extend(self.restrictions.iter().map(|it| add_action("chmod", it)));
        for (path, Write { entry, replaced }) in self.writes.iter() {
            let exists = replaced.is_some() || changes.contains_key(&path);
            changes.extend([add_action(if exists { "replace" } else { "create" }, (path, entry))]);
        }
        let mut output = context.open_output();
        for (path, (action, entry)) in changes.into_items() {
            let path = self.root.with_path(path);
            let mut record = describe_entry(&path, &entry);
            (record["action"], record["time"]) =
                (action.as_str().into(), format_exact_time(self.time).into());
            let text = if shows_actions { format!("{action:7} {path}") } else { path.to_string() };
            output.write_record(&record, escape_text(&text))?;
        }
        output.finish()?;
        let errors = self.errors.iter().map(anyhow::Error::from);
        errors.reduce(|earlier, error| (print_error(&earlier), error).1).map_or(Ok(()), Err)
    }

    /// Makes the changes, and prints the totals. Fails if any entry is not restored.
    pub async fn apply_changes(mut self, client: &Client, context: &Context) -> anyhow::Result<()> {
        self.replace_lost_files(client).await?;
        let mut summary = TransferSummary::default();
        summary.add_all(stream::iter(self.errors.iter().map(|error| Err(error.into())))).await?;
        summary
            .add_all(stream::repeat(ItemOutcome::Skipped).take(self.skipped_count).map(Ok))
            .await?;
        let run = Restoration { client, plan: &self, state: RefCell::default() };
        run.restrict_directories(&mut summary).await?;
        run.remove_entries(&self.obstacles, &mut summary).await?;
        run.write_entries(&mut summary).await?;
        // A later entry can be the only current copy of a file that was moved and did not return.
        if run.state.borrow().failed_paths.is_empty() {
            run.remove_entries(&self.surplus, &mut summary).await?;
        }
        let removed_count = run.state.borrow().removed_count;
        if removed_count > 0 && !context.is_json {
            context.print_record(&(), format_args!("{removed_count} later files removed"))?;
        }
        let time = format_exact_time(self.time);
        let fields =
            json!({"time": time, "removed_count": removed_count, "kept_count": self.kept_count});
        summary.report_with_fields(context, fields)
    }
}

struct Restoration<'a> {
    client: &'a Client,
    plan: &'a Plan,
    state: RefCell<RestorationState>,
}

#[derive(Default)]
struct RestorationState {
    /// The paths whose change has failed, and the databases of those that are journals.
    failed_paths: SpillSet<VolumePath>,
    created_directories: SpillMap<VolumePath, VersionId>,
    /// The number of removed files and links whose paths get no other entry.
    removed_count: usize,
}

impl Restoration<'_> {
    fn has_failed(&self, path: &VolumePath) -> bool {
        self.state.borrow().failed_paths.contains_key(path)
    }

    /// Runs `change` for each of `items` concurrently, except for a path that has already failed.
    async fn change_all(
        &self,
        items: impl Iterator<Item = Item>,
        summary: &mut TransferSummary,
        change: impl AsyncFn(&RemotePath, &Entry) -> Result<ItemOutcome, Error>,
    ) -> anyhow::Result<()> {
        let results = stream::iter(items).map(async |(path, entry)| {
            let remote = self.plan.root.with_path(path.clone());
            if self.has_failed(&path) {
                print_message(escape_text(&format!(
                    "omitting {remote}, because an earlier change of it or of its SQLite journal has failed"
                )));
                return Ok(ItemOutcome::Directory);
            }
            let error = match change(&remote, &entry).await {
                Ok(outcome) => return Ok(outcome),
                Err(error) => {
                    let probe = self.client.check_writable(&remote.volume);
                    isolate_unavailable_file(error.into(), probe).await
                }
            };
            let failed_paths = &mut self.state.borrow_mut().failed_paths;
            failed_paths.insert(&path, &());
            failed_paths.extend(get_database_path(&path, &entry).map(|database| (database, ())));
            Err(error.context(format!("cannot restore {remote}")))
        });
        summary.add_all(results.buffer_unordered(MAX_CONCURRENT_REQUESTS)).await
    }

    async fn restrict_directories(&self, summary: &mut TransferSummary) -> anyhow::Result<()> {
        let set_mode = async |path: &RemotePath, entry: &Entry| {
            let attributes = Attributes { mode: Some(entry.mode), ..Attributes::default() };
            self.client.set_attributes(path, Condition::Version(entry.version), attributes).await?;
            Ok(ItemOutcome::Directory)
        };
        self.change_all(self.plan.restrictions.iter(), summary, set_mode).await
    }

    /// Removes the deepest entries first, and a database before its journals.
    async fn remove_entries(
        &self,
        entries: &Tree,
        summary: &mut TransferSummary,
    ) -> anyhow::Result<()> {
        let remove_entry = async |path: &RemotePath, entry: &Entry| {
            let mode =
                if entry.is_directory() { RemoveMode::EmptyDirectory } else { RemoveMode::File };
            self.client.remove(path, mode, Condition::Version(entry.version)).await?;
            let is_counted = !entry.is_directory() && !self.plan.writes.contains_key(&path.path);
            self.state.borrow_mut().removed_count += usize::from(is_counted);
            Ok(ItemOutcome::Directory)
        };
        process_levels(sort_by_depth(entries.iter()).iter_reversed(), async |level| {
            let mut journals = Tree::default();
            let others = level.filter_map(|item| match is_journal(&item) {
                true => journals.insert(&item.0, &item.1).and(None),
                false => Some(item),
            });
            self.change_all(others, summary, &remove_entry).await?;
            self.change_all(self.omit_orphans(journals.iter()), summary, &remove_entry).await
        })
        .await
    }

    /// Omits the `journals` of databases that could not be removed, which keep their own.
    fn omit_orphans(&self, journals: impl Iterator<Item = Item>) -> impl Iterator<Item = Item> {
        let has_database = |(path, entry): &Item| {
            get_database_path(path, entry).is_none_or(|database| !self.has_failed(&database))
        };
        Tree::from_iter(journals.filter(has_database)).into_items()
    }

    async fn write_entries(&self, summary: &mut TransferSummary) -> anyhow::Result<()> {
        let list_writes = || self.plan.writes.iter().map(|(path, write)| (path, write.entry));
        let directories = sort_by_depth(list_writes().filter(|(_, it)| it.is_directory()));
        // No file is exposed in a directory with other permissions, also after an interruption.
        process_levels(directories.iter(), async |level| {
            let level =
                level.filter(|(_, it)| !(it.is_implicit() && it.mode == DEFAULT_DIRECTORY_MODE));
            self.change_all(level, summary, async |path, it| self.create_directory(path, it).await)
                .await
        })
        .await?;
        // A program that opened a database without its journal would lose or corrupt transactions.
        let write_file =
            async |path: &RemotePath, entry: &Entry| self.write_file(path, entry).await;
        let journals = self.omit_orphans(list_writes().filter(is_journal));
        self.change_all(journals, summary, &write_file).await?;
        let others = list_writes().filter(|it| !it.1.is_directory() && !is_journal(it));
        self.change_all(others, summary, &write_file).await?;
        // A new child changes the modification time of its directory.
        process_levels(directories.iter_reversed(), async |level| {
            let level = level.filter(|(path, _)| !self.has_failed(path));
            self.change_all(level, summary, async |path, it| self.finish_directory(path, it).await)
                .await
        })
        .await
    }

    fn get_replaced_version(&self, path: &RemotePath) -> Option<VersionId> {
        self.plan.writes.get(&path.path)?.replaced
    }

    async fn write_file(&self, path: &RemotePath, entry: &Entry) -> Result<ItemOutcome, Error> {
        let condition =
            self.get_replaced_version(path).map_or(Condition::Absent, Condition::Version);
        match copy_version(self.client, entry.version, path, condition).await {
            // Another run may have restored it meanwhile.
            Err(error) if error.kind() == ErrorKind::Conflict => {
                let current = find_entry(self.client, path).await?;
                current
                    .filter(|it| is_identical(it, entry))
                    .map(|_| ItemOutcome::Skipped)
                    .ok_or(error)
            }
            result => Ok(ItemOutcome::from_entry(&result?)),
        }
    }

    /// Creates the directory `entry`. One that exists only gets its S3 marker.
    async fn create_directory(
        &self,
        path: &RemotePath,
        entry: &Entry,
    ) -> Result<ItemOutcome, Error> {
        let mut options = WriteOptions { condition: Condition::Absent, ..WriteOptions::default() };
        options.attributes = get_attributes(entry);
        if let Some(version) = self.get_replaced_version(path) {
            options.condition = Condition::Version(version);
            (options.attributes.mode, options.attributes.modified) = (None, None);
            return self
                .client
                .create_directory(path, options)
                .await
                .map(|_| ItemOutcome::Directory);
        }
        let result = match self.client.create_directory(path, options.clone()).await {
            Err(error @ Error::Index(IndexError::AlreadyExists(_))) => {
                match find_entry(self.client, path)
                    .await?
                    .filter(Entry::is_directory)
                    .ok_or(error)?
                {
                    // A job or another run has created it as a parent.
                    current if current.is_implicit() => {
                        options.condition = Condition::Version(current.version);
                        self.client.create_directory(path, options).await
                    }
                    _ => return Ok(ItemOutcome::Directory),
                }
            }
            result => result,
        };
        self.state.borrow_mut().created_directories.insert(&path.path, &result?.version);
        Ok(ItemOutcome::Directory)
    }

    /// Sets the modification time of a directory that this run has created, also as a parent.
    async fn finish_directory(
        &self,
        path: &RemotePath,
        entry: &Entry,
    ) -> Result<ItemOutcome, Error> {
        let mut version = self.state.borrow().created_directories.get(&path.path);
        if version.is_none() && entry.is_implicit() {
            let Some(current) = find_entry(self.client, path).await?.filter(Entry::is_directory)
            else {
                return self.create_directory(path, entry).await;
            };
            version = current.is_implicit().then_some(current.version);
        }
        if let Some(version) = version {
            let attributes = Attributes { modified: Some(entry.modified), ..Attributes::default() };
            self.client.set_attributes(path, Condition::Version(version), attributes).await?;
        }
        Ok(ItemOutcome::Directory)
    }
}

fn get_attributes(entry: &Entry) -> Attributes {
    Attributes {
        mode: Some(entry.mode),
        modified: Some(entry.modified),
        metadata: Some(entry.metadata.to_attribute()),
    }
}

/// Makes a copy of the current or retained `version`, whatever its path is, current at `path`.
pub async fn copy_version(
    client: &Client,
    version: VersionId,
    path: &RemotePath,
    condition: Condition,
) -> Result<Entry, Error> {
    let options = WriteOptions { condition, ..WriteOptions::default() };
    client.copy(&path.with_path(VolumePath::ROOT), Some(version), path, options).await
}
