//! Runs the jobs of a pass in a local directory.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, bail};
use futures::StreamExt;
use futures::stream::LocalBoxStream;
use heronfs_client::{Client, PERMISSION_BITS, TreePath, read_attributes};
use heronfs_proto::hash_tree::hash_content;
use heronfs_proto::index::{Entry, UnixTime};
use heronfs_proto::path::RemotePath;
use rustix::fs::{AtFlags, Mode, OFlags, XattrFlags, fgetxattr, fsetxattr, unlinkat};
use rustix::io::Errno;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use super::{Action, Endpoints, Job, Outcomes, Target, TransferOptions};
use crate::output::{escape_text, print_message};
use crate::progress::TransferProgress;
use crate::transfer::download::write_locally;
use crate::transfer::replacement::is_discarded;
use crate::transfer::{
    ItemOutcome, LocalDirectory, SizeLimit, compute_concurrency, download_file,
    follow_replacements, get_parent, isolate_unavailable_file,
};
use crate::tree::{EntryKey, Node, NodeKind, Pair, PatternSet, Root, compare_local_file};

/// The total size of the files in progress. A larger file counts as half of it, so two overlap.
const WINDOW_BYTES: u64 = 32 << 20;
/// This extended attribute of a root that a download has created has the hash of the remote path.
const SOURCE_ATTRIBUTE: &str = "user.heronfs.source";

/// Creates the directory `path` and its missing ancestors, and makes their names durable.
fn create_directories(path: &Path) -> io::Result<()> {
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(path)?;
    let mut created = path.ancestors().take(missing_count);
    created.try_for_each(|directory| LocalDirectory::open(get_parent(directory))?.sync_entries())
}

/// Returns whether this run or an earlier one has created `root` as the copy of `remote`.
fn mark_root(root: &File, remote: &RemotePath, is_new: bool) -> bool {
    let (expected, mut actual) = (hash_content(remote.to_string().as_bytes()).0, [0; 32]);
    if is_new {
        // Without extended attributes, a later run leaves the attributes of the root unchanged.
        let _ = fsetxattr(root, SOURCE_ATTRIBUTE, &expected, XattrFlags::empty());
    }
    is_new || fgetxattr(root, SOURCE_ATTRIBUTE, &mut actual).is_ok() && actual == expected
}

/// Adds the write permission of its owner to `directory`.
fn make_writable(directory: &File) -> io::Result<()> {
    directory.set_permissions(Permissions::from_mode(directory.metadata()?.mode() | 0o200))
}

/// Counts the entries below `directory`, without following links.
fn count_descendants(directory: &Path) -> io::Result<usize> {
    fs::read_dir(directory)?.try_fold(0, |count, entry| {
        let entry = entry?;
        let is_directory = entry.file_type()?.is_dir();
        Ok(count + 1 + if is_directory { count_descendants(&entry.path())? } else { 0 })
    })
}

/// The umask is briefly another, so no other thread may create a file meanwhile.
pub(super) fn read_umask() -> u32 {
    let umask = rustix::process::umask(Mode::from(0o077));
    rustix::process::umask(umask);
    umask.bits()
}

/// Returns the permissions for the copy of a file with `mode`, which now has `actual_mode`. A bit of
/// `umask` is not added, but stays if both have it, because a default ACL overrides the umask.
fn compute_file_mode(mode: u32, actual_mode: u32, umask: u32) -> u32 {
    mode & PERMISSION_BITS & (!umask | actual_mode)
}

/// Returns whether the local `destination` has the attributes that a copy of `source` gets.
pub(super) fn has_local_attributes(source: &Node, destination: &Node, umask: u32) -> bool {
    let mut mode = compute_file_mode(source.mode, destination.mode, umask);
    if source.kind == NodeKind::Directory {
        mode = mode & 0o077 | source.mode & 0o700 | 0o500;
    }
    (mode, source.state.modified) == (destination.mode, destination.state.modified)
}

/// Gives the existing `file` the permissions and the time of `entry`. Returns false if it belongs to
/// another user, so that only its replacement can change them. FAT stores no permissions.
fn update_attributes(file: &File, entry: &Entry, umask: u32) -> io::Result<bool> {
    let metadata = file.metadata()?;
    let actual = read_attributes(&metadata);
    let mode = compute_file_mode(entry.mode, metadata.mode(), umask);
    let has_time =
        actual.modified == Some(entry.modified) || file.set_modified(entry.modified.into()).is_ok();
    let has_mode = actual.mode == Some(mode)
        || file.set_permissions(Permissions::from_mode(mode)).is_ok()
        || is_owned(&metadata);
    Ok(metadata.is_file() && has_time && has_mode)
}

fn is_owned(metadata: &fs::Metadata) -> bool {
    metadata.uid() == rustix::process::geteuid().as_raw()
}

/// The local tree, for blocking operations.
struct LocalTree {
    path: PathBuf,
    root: LocalDirectory,
    umask: u32,
    /// Any other existing root, which may be a home or a shared directory, keeps its attributes.
    is_own_root: bool,
}

impl LocalTree {
    /// Creates the directory if it is missing, and sets its time and its permissions. It keeps the bits
    /// `owner_mode`, and the root all of its owner's, so that a later run can resume. Those of other
    /// users are widened only if the directory has just `descendant_count` descendants, which are
    /// copies. Any other could be a private local file.
    fn update_directory(
        &self,
        relative_path: &str,
        entry: &Entry,
        owner_mode: u32,
        descendant_count: Option<usize>,
    ) -> io::Result<LocalDirectory> {
        let is_root = relative_path.is_empty();
        let directory = self.root.open_descendant(relative_path)?;
        let metadata = directory.as_file().metadata()?;
        if !is_owned(&metadata) || is_root && !self.is_own_root {
            return Ok(directory);
        }
        let allowed_mode = entry.mode & 0o077 & !self.umask;
        let mut shared_mode = metadata.mode() & !0o700 & (entry.mode | !0o077);
        // The owner may have closed the root, to keep a private volume from other local users.
        if allowed_mode & !shared_mode != 0
            && !is_root
            && descendant_count.is_some()
            && descendant_count == count_descendants(&self.path.join(relative_path)).ok()
        {
            shared_mode |= allowed_mode;
        }
        let mode = shared_mode | if is_root { 0o700 } else { owner_mode } | entry.mode & 0o700;
        directory.as_file().set_permissions(Permissions::from_mode(mode))?;
        directory.as_file().set_modified(entry.modified.into())?;
        Ok(directory)
    }

    /// Keeps a directory that has entries, which are excluded or new.
    fn remove_entry(&self, key: &EntryKey) -> io::Result<ItemOutcome> {
        let root = self.root.as_file().try_clone()?.into();
        let parent = TreePath { root, relative_path: key.get_parent().as_path().to_owned() };
        let (parent, name) = (parent.open(OFlags::DIRECTORY)?, key.as_path().file_name());
        let flags = if key.is_directory() { AtFlags::REMOVEDIR } else { AtFlags::empty() };
        let remove = || unlinkat(&parent, name.unwrap_or_default(), flags);
        let result = match remove() {
            Err(Errno::ACCESS) if make_writable(&parent).is_ok() => remove(),
            result => result,
        };
        match result {
            Ok(()) if !key.is_directory() => Ok(ItemOutcome::Removed),
            Ok(()) | Err(Errno::NOENT | Errno::NOTEMPTY) => Ok(ItemOutcome::Directory),
            Err(error) => Err(error.into()),
        }
    }
}

pub struct Downloader {
    client: Client,
    remote: RemotePath,
    local: Arc<LocalTree>,
    window: Semaphore,
    markers: PatternSet,
    size_limit: SizeLimit,
}

impl Downloader {
    /// Creates the directory `local` as the copy of `source`.
    pub fn open(
        client: &Client,
        source: Root,
        local: &Path,
        options: &TransferOptions,
        shows_warning: bool,
    ) -> anyhow::Result<Endpoints> {
        let Root::Remote(remote, root_entry) = &source else { bail!("the source is not remote") };
        let describe_failure = || format!("cannot create {}", local.display());
        let is_new_root = !local.try_exists().with_context(describe_failure)?;
        let root = create_directories(local).and_then(|()| LocalDirectory::open(local));
        let root = root.with_context(describe_failure)?;
        let is_own_root = mark_root(root.as_file(), remote, is_new_root);
        let tree = LocalTree { path: local.to_owned(), root, umask: read_umask(), is_own_root };
        let read_mode = || Ok::<_, io::Error>(tree.root.as_file().metadata()?.mode());
        // If either fails, so do the files or the last update of the root.
        if is_own_root && read_mode()? & 0o277 & !(root_entry.mode & 0o077) != 0o200 {
            let _ = tree.update_directory("", root_entry, 0o700, None);
        } else if root_entry.mode & 0o200 == 0 && read_mode()? & 0o200 == 0 {
            // The download of a parent has left this directory read-only.
            let _ = make_writable(tree.root.as_file());
        }
        let root_mode = read_mode()? & PERMISSION_BITS;
        if shows_warning && root_mode & 0o077 & !root_entry.mode != 0 {
            print_message(escape_text(&format!(
                "warning: {} keeps its mode {root_mode:04o}, which is more open than {:04o} of {remote}",
                local.display(),
                root_entry.mode
            )));
        }
        let destination = Root::Local(local.to_owned(), tree.root.as_file().try_clone()?.into());
        let target = Self {
            client: client.clone(),
            remote: remote.clone(),
            local: tree.into(),
            window: Semaphore::new(WINDOW_BYTES as usize),
            markers: options.markers.clone(),
            size_limit: SizeLimit::new(options.is_watching),
        };
        Ok(Endpoints { source, destination: Some(destination), target: Arc::new(target) })
    }

    async fn run_job(&self, job: Job, bar: &TransferProgress) -> anyhow::Result<ItemOutcome> {
        let Job { action, pair: Pair { key, source, destination } } = job;
        let (tree, local) = (self.local.clone(), self.local.path.join(key.as_path()));
        let Some(entry) = source.and_then(|node| node.entry) else {
            let result = spawn_blocking(move || tree.remove_entry(&key)).await?;
            return result.with_context(|| format!("cannot remove {}", local.display()));
        };
        let relative_path = key.to_text()?.to_owned();
        if action == Action::SyncDirectory {
            let sync_directory = move || tree.root.open_descendant(&relative_path)?.sync_entries();
            return write_locally(&local, sync_directory).await.map(|()| ItemOutcome::Directory);
        }
        if let Action::FinishDirectory { descendant_count } = action {
            // Concurrent calls of fsync share the commits of the file system's journal.
            let finish_directory = move || {
                tree.update_directory(&relative_path, &entry, 0o500, descendant_count)?
                    .sync_entries()
            };
            return write_locally(&local, finish_directory).await.map(|()| ItemOutcome::Directory);
        }
        let is_new = destination.is_none();
        if is_new && self.size_limit.is_exceeded(entry.size) {
            return Ok(ItemOutcome::Deferred);
        }
        let (client, remote) = (&self.client, self.remote.join(&relative_path)?);
        let open_directory = move || {
            let (parent, name) = relative_path.rsplit_once('/').unwrap_or(("", &relative_path));
            let directory = tree.root.open_descendant(parent)?.expect_new_names(is_new);
            let file = (action != Action::Write).then(|| directory.open_file(name.as_ref()).ok());
            Ok((directory, file.flatten()))
        };
        let (directory, file) = write_locally(&local, open_directory).await?;
        // After an error of the comparison the file is downloaded, which reports any that persists.
        if let Some(file) = file
            && (action == Action::SetAttributes
                || compare_local_file(client, &remote, &entry, &file).await.unwrap_or(false))
        {
            let (entry, umask) = (entry.clone(), self.local.umask);
            if write_locally(&local, move || update_attributes(&file, &entry, umask)).await? {
                return Ok(ItemOutcome::Skipped);
            }
        }
        if action != Action::Write {
            bar.add_total_bytes(entry.size);
        }
        let _permit = self.window.acquire_many(entry.size.min(WINDOW_BYTES / 2) as u32).await?;
        let download = async |entry: &Entry| {
            download_file(client, &remote, entry, directory.clone(), &local).await
        };
        // A later version of a marker can announce files that this pass has not listed.
        let (is_marker, size) = (self.markers.find_match(&key).is_some(), entry.size);
        match follow_replacements(client, &remote, *entry, is_marker, download).await {
            Ok((entry, ())) => Ok(ItemOutcome::from_entry(&entry)),
            Err(error) if is_discarded(&error) => Ok(ItemOutcome::Deferred),
            Err(error) => {
                let error = self.size_limit.isolate_error(error, size);
                Err(isolate_unavailable_file(error, client.stat(&self.remote)).await)
            }
        }
    }
}

impl Target for Downloader {
    fn has_attributes(&self, source: &Node, destination: &Node) -> bool {
        has_local_attributes(source, destination, self.local.umask)
    }

    fn check_new_directory(&self, key: &EntryKey) -> anyhow::Result<()> {
        let root = self.local.root.as_file().try_clone()?.into();
        let parent = TreePath { root, relative_path: key.get_parent().as_path().to_owned() };
        let name = key.as_path().file_name().unwrap_or_default();
        let result = match parent.open(OFlags::DIRECTORY) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|it| LocalDirectory::from(it).check_spelling(name)),
        };
        let path = self.local.path.join(key.as_path());
        result.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Restricts the directory before any file is in it. One that an earlier run has left read-only
    /// becomes writable. [`Action::FinishDirectory`] reports a failure.
    fn prepare_directory(&self, pair: &Pair) -> bool {
        if let (Ok(relative_path), Some(entry)) = (pair.key.to_text(), pair.get_entry()) {
            // With its final time, the directory would look finished after an interruption.
            let entry = Entry { modified: UnixTime::now(), ..entry.clone() };
            let _ = self.local.update_directory(relative_path, &entry, 0o700, None);
        }
        false
    }

    fn run_jobs<'a>(
        &'a self,
        jobs: LocalBoxStream<'a, Job>,
        bar: &'a TransferProgress,
    ) -> Outcomes<'a> {
        jobs.map(|job| self.run_job(job, bar)).buffer_unordered(compute_concurrency()).boxed_local()
    }
}
