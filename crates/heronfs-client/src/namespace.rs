//! Operations on paths: everything except reading and writing content.

use std::time::Duration;

use futures::future::ready;
use futures::stream::{self, Stream, TryStreamExt};
use heronfs_proto::index::{
    Attributes, CommandId, Condition, Destination, Entry, IndexError, ListedEntry, ListedVersion,
    MAX_PAGE_LENGTH, Mutation, OpenFileCommit, Outcome, Page, Query, RemoveMode, RenameRecord,
    Reply, RetiredEntry, UnixTime, VersionId, WriteRestriction, restrict_mode,
};
use heronfs_proto::path::{Name, RemotePath, VolumePath};
use heronfs_proto::{BootTime, FeatureLevel};

use crate::error::expect_reply;
use crate::leases::wait_for_name_leases;
use crate::sequence::list_file_chunks;
use crate::{Client, Error, ErrorKind, Result};

const FEATURE_LEVEL_TIMEOUT: Duration = Duration::from_secs(3);

/// How an entry is created or replaced.
#[derive(Clone, Debug)]
pub struct WriteOptions {
    /// The requirement on the entry that is replaced. The default is none.
    pub condition: Condition,
    /// Whether missing parent directories are created. The default is true.
    pub create_parents: bool,
    /// The attributes of the new entry.
    pub attributes: Attributes,
    /// The open file that [`Client::commit`] saves. It has no effect before feature level 3.
    pub open_file: Option<OpenFileCommit>,
}

impl Default for WriteOptions {
    fn default() -> Self {
        Self {
            condition: Condition::Always,
            create_parents: true,
            attributes: Attributes::default(),
            open_file: None,
        }
    }
}

impl WriteOptions {
    /// Returns the destination of a mutation that writes `path` with these options.
    pub fn build_destination(&self, path: &RemotePath) -> Destination {
        let Self { condition, create_parents, open_file, .. } = *self;
        Destination { path: path.path.clone(), condition, create_parents, open_file }
    }
}

impl Client {
    /// Returns the current entry at `path`.
    pub async fn stat(&self, path: &RemotePath) -> Result<Entry> {
        match self.stat_leased_entry(path).await {
            Some(result) => result,
            None => self.stat_version(path, None).await,
        }
    }

    /// Returns a current or retained `version` of `path`, or the current entry if it is `None`.
    pub async fn stat_version(
        &self,
        path: &RemotePath,
        version: Option<VersionId>,
    ) -> Result<Entry> {
        let query = Query::Stat { path: path.path.clone(), version };
        expect_reply!(self.query(&path.volume, query).await?, Reply::Entry(entry) => entry)
    }

    /// Fails before an upload if the commit at `path` would be refused for its current entry. Returns
    /// the attributes for an input that has none: it keeps the mode of the file that it replaces.
    pub async fn check_destination(
        &self,
        path: &RemotePath,
        condition: Condition,
    ) -> Result<Attributes> {
        let current = match self.stat(path).await {
            Err(Error::Index(IndexError::NotFound(_))) => None,
            result => Some(result?),
        };
        let (text, actual) = (path.to_string(), current.as_ref().map(|entry| entry.version));
        Err(Error::from(match condition {
            Condition::Absent if actual.is_some() => IndexError::AlreadyExists(text),
            Condition::Version(expected) if actual != Some(expected) => {
                IndexError::VersionMismatch { path: text, expected, actual }
            }
            _ if current.as_ref().is_some_and(Entry::is_directory) => {
                IndexError::IsADirectory(text)
            }
            _ => {
                // The reply above has told the client the level.
                if self.network().get_feature_level() >= FeatureLevel::LEVEL_3 {
                    self.check_conditional_change(path, condition).await?;
                }
                // From level 4 the index keeps the mode, also one that is set during the upload.
                let needs_mode = self.network().get_feature_level() < FeatureLevel::LEVEL_4;
                let mode = current.filter(|it| it.is_file() && needs_mode).map(|file| file.mode);
                return Ok(Attributes { mode, ..Attributes::default() });
            }
        }))
    }

    /// Follows a check of `condition`. A protected file that has appeared since fails that first.
    async fn check_conditional_change(
        &self,
        path: &RemotePath,
        condition: Condition,
    ) -> Result<()> {
        let error = match self.check_change(path).await {
            Err(Error::Index(error)) => error,
            result => return result,
        };
        let is_protected =
            matches!(error.get_restriction(), Some(WriteRestriction::Protected { .. }));
        Err(Error::from(match condition {
            Condition::Absent if is_protected => IndexError::AlreadyExists(path.to_string()),
            Condition::Version(expected) if is_protected => {
                let actual = match self.stat(path).await {
                    Err(Error::Index(IndexError::NotFound(_))) => None,
                    result => Some(result?.version),
                };
                match actual == Some(expected) {
                    true => error,
                    false => {
                        IndexError::VersionMismatch { path: path.to_string(), expected, actual }
                    }
                }
            }
            _ => error,
        }))
    }

    /// Lists the entries of `directory`, and their descendants if `is_recursive`, in key order.
    ///
    /// Each page of up to 1,000 entries is one linearizable read, fetched when it is needed.
    pub fn list(
        &self,
        directory: &RemotePath,
        is_recursive: bool,
    ) -> impl Stream<Item = Result<ListedEntry>> + Send + Unpin + use<> {
        let (client, directory) = (self.clone(), directory.clone());
        flatten_pages(move |start_after: Option<String>| {
            let (client, directory) = (client.clone(), directory.clone());
            async move { client.list_page(&directory, is_recursive, start_after).await }
        })
    }

    /// Returns the page of [`Self::list`] that follows `start_after`, the cursor of the previous one.
    pub async fn list_page(
        &self,
        directory: &RemotePath,
        is_recursive: bool,
        start_after: Option<String>,
    ) -> Result<Page<ListedEntry, String>> {
        let query = Query::List {
            directory: directory.path.clone(),
            name_prefix: String::new(),
            start_after: start_after.unwrap_or_default(),
            is_recursive,
            limit: MAX_PAGE_LENGTH as u32,
        };
        expect_reply!(self.query(&directory.volume, query).await?, Reply::Listing(page) => page)
    }

    /// Lists the current version of the file `path`, then the versions that were replaced or
    /// removed there, newest first, then those below it if `is_recursive`.
    pub fn list_versions(
        &self,
        path: &RemotePath,
        is_recursive: bool,
    ) -> impl Stream<Item = Result<ListedVersion>> + Send + Unpin + use<> {
        let (client, path) = (self.clone(), path.clone());
        flatten_pages(move |start_after| {
            let (client, RemotePath { volume, path }) = (client.clone(), path.clone());
            let limit = MAX_PAGE_LENGTH as u32;
            let query = Query::ListVersions { path, is_recursive, start_after, limit };
            async move {
                expect_reply!(client.query(&volume, query).await?, Reply::Versions(page) => page)
            }
        })
    }

    /// Lists the retained versions at and below `path`, then the removed directories.
    pub fn list_retired_entries(
        &self,
        path: &RemotePath,
    ) -> impl Stream<Item = Result<RetiredEntry>> + Send + Unpin + use<> {
        let (client, path) = (self.clone(), path.clone());
        flatten_pages(move |start_after| {
            let (client, RemotePath { volume, path }) = (client.clone(), path.clone());
            let query =
                Query::ListRetiredEntries { path, start_after, limit: MAX_PAGE_LENGTH as u32 };
            async move {
                let reply = client.query(&volume, query).await?;
                expect_reply!(reply, Reply::RetiredEntries(page) => page)
            }
        })
    }

    /// Returns the retained renames in `volume` after `since`, in the order in which they were made.
    /// The index records them from feature level 3.
    pub async fn list_renames(&self, volume: &Name, since: UnixTime) -> Result<Vec<RenameRecord>> {
        if !self.has_feature_level(FeatureLevel::LEVEL_3).await? {
            return Ok(Vec::new());
        }
        let pages = flatten_pages(|start_after| async move {
            let query = Query::ListRenames { since, start_after, limit: MAX_PAGE_LENGTH as u32 };
            expect_reply!(self.query(volume, query).await?, Reply::Renames(page) => page)
        });
        let mut renames: Vec<_> = pages.try_collect().await?;
        renames.sort_by_key(RenameRecord::get_order);
        Ok(renames)
    }

    /// Returns the mode for a copy of `source` at `path`, which is no more open than the entry there.
    pub async fn compute_copy_mode(&self, source: &Entry, path: &RemotePath) -> Result<u32> {
        match self.stat(path).await {
            Ok(_) if !source.is_file() && !source.is_directory() => Ok(source.mode),
            Ok(existing) => Ok(restrict_mode(source.mode, existing.mode)),
            Err(Error::Index(IndexError::NotFound(_) | IndexError::NotADirectory(_))) => {
                Ok(source.mode)
            }
            Err(error) => Err(error),
        }
    }

    /// Creates a directory. With [`Condition::Always`], an existing directory is a success.
    pub async fn create_directory(
        &self,
        path: &RemotePath,
        options: WriteOptions,
    ) -> Result<Entry> {
        let is_new = options.condition == Condition::Absent;
        let build_mutation =
            |destination, attributes| Mutation::CreateDirectory { destination, attributes };
        let entry = self.create_entry(path, options, build_mutation).await?;
        if is_new {
            self.record_created_directory(RemotePath::from_node(
                path.volume.clone(),
                entry.node_id(),
            ));
        }
        Ok(entry)
    }

    /// Creates a symbolic link whose text is `target`.
    pub async fn create_symlink(
        &self,
        path: &RemotePath,
        target: String,
        options: WriteOptions,
    ) -> Result<Entry> {
        let build_mutation =
            |destination, attributes| Mutation::CreateSymlink { destination, target, attributes };
        self.create_entry(path, options, build_mutation).await
    }

    /// An exclusive creation uses this client's reservation of all names, which would otherwise end.
    async fn create_entry(
        &self,
        path: &RemotePath,
        mut options: WriteOptions,
        build_mutation: impl FnOnce(Destination, Attributes) -> Mutation,
    ) -> Result<Entry> {
        let is_exclusive = options.condition == Condition::Absent;
        let reservation = is_exclusive.then(|| self.reserve_name_locally(path)).flatten();
        options.condition = reservation.as_ref().map_or(options.condition, |it| it.condition());
        let mutation = build_mutation(options.build_destination(path), options.attributes);
        let result = self.mutate_entry(path, mutation).await;
        if let Some(reservation) = reservation.filter(|_| result.is_err()) {
            reservation.release().await;
        }
        result
    }

    /// Changes the attributes of the entry at `path`, which keeps its version.
    pub async fn set_attributes(
        &self,
        path: &RemotePath,
        condition: Condition,
        attributes: Attributes,
    ) -> Result<Entry> {
        let mutation = Mutation::SetAttributes { path: path.path.clone(), condition, attributes };
        self.mutate_entry(path, mutation).await
    }

    /// Moves `source` to `destination` atomically. Both must be in one volume. The attributes in
    /// `options` are ignored.
    pub async fn rename(
        &self,
        source: &RemotePath,
        destination: &RemotePath,
        options: WriteOptions,
    ) -> Result<Entry> {
        let mutation = Mutation::Rename {
            source: require_same_volume(source, destination)?,
            destination: options.build_destination(destination),
        };
        let entry = self.mutate_entry(destination, mutation).await?;
        if entry.is_directory() {
            wait_for_name_leases().await;
        }
        Ok(entry)
    }

    /// Copies a file or a link within a volume without transferring its bytes. A retained
    /// `source_version` restores that version. Like any write, it needs 3 live copies of each chunk.
    pub async fn copy(
        &self,
        source: &RemotePath,
        source_version: Option<VersionId>,
        destination: &RemotePath,
        mut options: WriteOptions,
    ) -> Result<Entry> {
        let source_path = require_same_volume(source, destination)?;
        let entry = self.stat_version(source, source_version).await?;
        // Without a condition, a copy onto its source would undo a concurrent write or removal.
        let is_guarded = source == destination
            && source_version.is_none()
            && options.condition == Condition::Always;
        if is_guarded {
            options.condition = Condition::Version(entry.version);
        }
        let mutation = Mutation::Copy {
            source: source_path,
            source_version: Some(entry.version),
            destination: options.build_destination(destination),
            attributes: options.attributes,
            reader_level: entry.select_reader_level(),
        };
        let build_change_error =
            || Error::Unavailable(format!("{source} was replaced or removed during its copy"));
        let chunks = list_file_chunks(self.parameters().chunk_size, &entry);
        match self.mutate_with_chunks(&destination.volume, mutation, chunks).await {
            Err(Error::Index(IndexError::NoSuchVersion { .. })) if source_version.is_none() => {
                Err(build_change_error())
            }
            Err(Error::Index(IndexError::VersionMismatch { .. })) if is_guarded => {
                Err(build_change_error())
            }
            outcome => expect_reply!(outcome?, Outcome::Entry(entry) => entry),
        }
    }

    /// Removes `path` and returns the number of removed entries. A large tree is removed in several
    /// steps, so an error can leave part of it. It fails if the tree leaves `path` between two steps.
    pub async fn remove(
        &self,
        path: &RemotePath,
        mode: RemoveMode,
        condition: Condition,
    ) -> Result<u64> {
        // The outcome has no type of entry, and the removal of a file should not wait.
        if mode == RemoveMode::Single {
            match self.remove_entries(path, RemoveMode::File, condition).await {
                Err(Error::Index(IndexError::IsADirectory(_))) => {}
                result => return result,
            }
        }
        let removed_count = self.remove_entries(path, mode, condition).await?;
        if mode.may_remove_directory(removed_count) {
            wait_for_name_leases().await;
        }
        Ok(removed_count)
    }

    async fn remove_entries(
        &self,
        path: &RemotePath,
        mode: RemoveMode,
        condition: Condition,
    ) -> Result<u64> {
        let needs_version = mode == RemoveMode::Recursive && condition == Condition::Always;
        let deadline = BootTime::now() + self.timeout();
        let (mut removed_count, mut condition) = (0, condition);
        let has_level = self.network().get_feature_level() >= FeatureLevel::LEVEL_3;
        let mut command_id = self.command_id.filter(|_| has_level);
        if mode == RemoveMode::Recursive {
            // The reply tells the client the feature level, also after an outage.
            let is_directory = self.stat(path).await?.is_directory();
            command_id = self.can_record_intent().await.then(|| CommandId(rand::random()));
            if is_directory && command_id.is_some() {
                Box::pin(self.check_unprotected_tree(path)).await?;
            }
        }
        loop {
            // The version of a directory identifies it, so every step removes from the same tree.
            let selects_tree = needs_version && removed_count == 0;
            if selects_tree {
                condition = Condition::Version(self.stat(path).await?.version);
            }
            let mutation =
                Mutation::Remove { path: path.path.clone(), condition, mode, command_id };
            let outcome = match self.mutate(&path.volume, mutation).await {
                Err(Error::Index(IndexError::VersionMismatch { .. }))
                    if selects_tree && BootTime::now() < deadline =>
                {
                    continue;
                }
                // A refusal would say that nothing has changed.
                Err(error) if removed_count > 0 && error.kind() == ErrorKind::PermissionDenied => {
                    let context = format!("the removal stopped after {removed_count} entries");
                    return Err(Error::from_io(context, std::io::Error::other(error)));
                }
                result => result?,
            };
            let (entry_count, is_complete) = expect_reply!(
                outcome,
                Outcome::Removed { entry_count, is_complete } => (entry_count, is_complete)
            )?;
            removed_count += entry_count;
            if is_complete {
                return Ok(removed_count);
            }
        }
    }

    /// Fails if a file below `directory` is protected. The index would find it only in a later step.
    async fn check_unprotected_tree(&self, directory: &RemotePath) -> Result<()> {
        if self.list_protections(directory).try_next().await?.is_none() {
            return Ok(());
        }
        // A tree that contains a protected directory is refused at once. In any other, one rule applies.
        let files = self.list(directory, true).try_filter(|it| ready(!it.entry.is_directory()));
        let oldest = files.try_fold(None, |oldest: Option<ListedEntry>, file| {
            ready(Ok(oldest.into_iter().chain([file]).min_by_key(|it| it.entry.changed())))
        });
        match oldest.await? {
            Some(file) => self.check_change(&directory.with_path(file.path)).await,
            None => Ok(()),
        }
    }

    /// Returns whether the index is known to store command IDs, implicit commits and edits. A write is safe
    /// without them, so it does not wait long for the root index.
    pub(crate) async fn can_record_intent(&self) -> bool {
        let client = self.with_timeout(self.timeout().min(FEATURE_LEVEL_TIMEOUT));
        client.has_feature_level(FeatureLevel::LEVEL_3).await.unwrap_or(false)
    }

    async fn mutate_entry(&self, path: &RemotePath, mutation: Mutation) -> Result<Entry> {
        expect_reply!(self.mutate(&path.volume, mutation).await?, Outcome::Entry(entry) => entry)
    }
}

fn require_same_volume(source: &RemotePath, destination: &RemotePath) -> Result<VolumePath> {
    if source.volume != destination.volume {
        return Err(Error::InvalidArgument(format!(
            "{source} and {destination} are in different volumes"
        )));
    }
    Ok(source.path.clone())
}

/// Streams the items of every page. `fetch_page` receives the cursor of the previous page.
pub(crate) fn flatten_pages<Item, Cursor, Fetch, Fetched>(
    mut fetch_page: Fetch,
) -> impl Stream<Item = Result<Item>> + Send + Unpin
where
    Item: Send,
    Cursor: Send,
    Fetch: FnMut(Option<Cursor>) -> Fetched + Send,
    Fetched: Future<Output = Result<Page<Item, Cursor>>> + Send,
{
    let pages = stream::try_unfold(Some(None), move |next_cursor: Option<Option<Cursor>>| {
        let fetched = next_cursor.map(&mut fetch_page);
        async move {
            let Some(fetched) = fetched else { return Ok::<_, Error>(None) };
            let Page { items, next } = fetched.await?;
            Ok(Some((stream::iter(items.into_iter().map(Ok)), next.map(Some))))
        }
    });
    Box::pin(pages.try_flatten())
}
