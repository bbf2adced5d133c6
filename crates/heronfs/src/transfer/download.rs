//! `get` and `get -r`: concurrent downloads that keep permissions and modification times.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File, Permissions};
use std::io::{self, IoSlice, Write};
use std::iter::once;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use anyhow::Context as _;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use heronfs_client::{Client, OpenOptions, PERMISSION_BITS, read_attributes};
use heronfs_net::ControlPool;
use heronfs_proto::hash_tree::hash_content;
use heronfs_proto::index::{Entry, EntryKind, ListedEntry};
use heronfs_proto::path::RemotePath;
use rustix::fs::{Mode, XattrFlags, fgetxattr, fsetxattr};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use super::comparison::{COMPARISON_PERMITS, compare_chunks};
use super::parallel_copy::{WRITEBACK_BYTES, copy_content_in_parallel};
use super::{
    ItemOutcome, LocalDirectory, TransferSummary, follow_replacements, get_parent,
    has_identical_content, isolate_unavailable_file,
};
use crate::output::{escape_text, print_message};
use crate::progress::TransferProgress;

const MAX_CONCURRENT_FILES: usize = 128;
/// A download holds its file and its directory, and may connect to 6 holders.
const DESCRIPTORS_PER_FILE: usize = 8;
/// The total size of the files in progress. A larger file counts as half of it, so two overlap.
const WINDOW_BYTES: u64 = 32 << 20;

/// This extended attribute of a root that `get -r` has created has the hash of the remote path.
const SOURCE_ATTRIBUTE: &str = "user.heronfs.source";

/// Returns the number of concurrent downloads that the limit on open files allows.
pub(super) fn compute_concurrency() -> usize {
    (ControlPool::get_connection_limit() / DESCRIPTORS_PER_FILE).clamp(1, MAX_CONCURRENT_FILES)
}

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
fn read_umask() -> u32 {
    let umask = rustix::process::umask(Mode::from(0o077));
    rustix::process::umask(umask);
    umask.bits()
}

/// Gives the existing `file` the permissions and the time of `entry`. A bit of `umask` is not added,
/// but stays if both have it, because a default ACL overrides the umask.
fn update_attributes(file: &File, entry: &Entry, umask: u32) -> io::Result<()> {
    let actual = read_attributes(&file.metadata()?);
    let mode = entry.mode & PERMISSION_BITS & (!umask | actual.mode.unwrap_or(0));
    if actual.mode != Some(mode) {
        file.set_permissions(Permissions::from_mode(mode))?;
    }
    if actual.modified != Some(entry.modified) {
        file.set_modified(entry.modified.into())?;
    }
    Ok(())
}

/// Runs `operation`, which writes `local`, on a blocking thread.
pub(super) async fn write_locally<T: Send + 'static>(
    local: &Path,
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    spawn_blocking(operation).await?.with_context(|| format!("cannot write {}", local.display()))
}

/// Writes the version `entry` of `remote` to `file`, whose path is `local`, and returns the file.
pub async fn copy_content(
    client: &Client,
    remote: &RemotePath,
    entry: &Entry,
    mut file: File,
    local: &Path,
) -> anyhow::Result<File> {
    if entry.size == 0 {
        return Ok(file);
    }
    let describe_failure = || format!("cannot read {remote}");
    let options = OpenOptions { version: Some(entry.version), ..OpenOptions::default() };
    let mut stream = client.read(remote, options).await.with_context(describe_failure)?;
    loop {
        let blocks = stream.next_batch().await.with_context(describe_failure)?;
        if blocks.is_empty() {
            return Ok(file);
        }
        file = write_locally(local, move || write_blocks(&file, &blocks).map(|()| file)).await?;
    }
}

/// Writes all of `blocks` with as few system calls as possible.
pub fn write_blocks(mut file: &File, blocks: &[Bytes]) -> io::Result<()> {
    let mut slices = Vec::from_iter(blocks.iter().map(|block| IoSlice::new(block)));
    let mut remaining = &mut slices[..];
    while !remaining.is_empty() {
        match file.write_vectored(remaining) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(byte_count) => IoSlice::advance_slices(&mut remaining, byte_count),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Downloads the file or link `entry` to `local`, whose parent is `directory`.
pub async fn download_file(
    client: &Client,
    remote: &RemotePath,
    entry: &Entry,
    directory: LocalDirectory,
    local: &Path,
) -> anyhow::Result<()> {
    let name = local.file_name().context("the destination has no file name")?.to_owned();
    if let EntryKind::Symlink { target } = entry.kind.clone() {
        return write_locally(local, move || directory.create_symlink(&name, &target)).await;
    }
    let (mode, modified) = (entry.mode & PERMISSION_BITS, entry.modified);
    let (staged, file) = write_locally(local, move || directory.stage_file(mode)).await?;
    let file = match staged.is_anonymous() && entry.size > WRITEBACK_BYTES {
        true => Box::pin(copy_content_in_parallel(client, remote, entry, file, local)).await?,
        false => copy_content(client, remote, entry, file, local).await?,
    };
    write_locally(local, move || {
        file.set_modified(modified.into())?;
        staged.publish(&file, &name)
    })
    .await
}

/// Downloads the directory `remote`, whose entry is `root_entry`, as `local`. Nothing is removed.
pub async fn download_tree(
    client: &Client,
    remote: &RemotePath,
    root_entry: &Entry,
    local: &Path,
) -> anyhow::Result<TransferSummary> {
    let is_new_root = !local.exists();
    let root = create_directories(local).and_then(|()| LocalDirectory::open(local));
    let root = root.with_context(|| format!("cannot create {}", local.display()))?;
    // Any other existing target, which may be a home or a shared directory, keeps its attributes.
    let is_own_root = mark_root(root.as_file(), remote, is_new_root);
    let own_root = is_own_root.then(|| (String::new(), root_entry.clone()));
    let download = TreeDownload {
        client,
        remote,
        local,
        root,
        umask: read_umask(),
        window: Semaphore::new(WINDOW_BYTES as usize),
        progress: TransferProgress::start(client, Some(0)),
        directories: RefCell::new(Vec::from_iter(own_root)),
        descendant_counts: RefCell::default(),
    };
    if is_own_root {
        download.restrict_directory("", root_entry).await;
    } else if root_entry.mode & 0o200 == 0 {
        // The download of a parent has left this directory read-only. If this fails, so do the files.
        let _ = make_writable(download.root.as_file());
    }
    let root_mode = download.root.as_file().metadata()?.mode() & PERMISSION_BITS;
    if root_mode & 0o077 & !root_entry.mode != 0 {
        print_message(escape_text(&format!(
            "warning: {} keeps its mode {root_mode:04o}, which is more open than {:04o} of {remote}",
            local.display(),
            root_entry.mode
        )));
    }
    // A directory is listed before its entries.
    let listing = client.list(remote, true).err_into().and_then(async |listed| {
        if let Some(relative_path) = listed.path.strip_prefix(&remote.path) {
            download.restrict_directory(relative_path, &listed.entry).await;
        }
        Ok(listed)
    });
    let results = listing.map_ok(|listed| download.download_entry(listed));
    let mut summary =
        TransferSummary::collect(results.try_buffer_unordered(compute_concurrency())).await?;
    // Writing into a directory changes its time, so directories are finished last, innermost first.
    let directories = download.directories.take();
    let paths = BTreeSet::from_iter(
        directories.iter().map(|(path, _)| path.clone()).chain([String::new()]),
    );
    let directories = stream::iter(directories.into_iter().rev());
    let (counts, is_complete) = (download.descendant_counts.take(), !summary.has_failures());
    let results = directories.then(|(path, entry)| {
        // The owner may have closed the root, to keep a private volume from other local users.
        let may_open = is_complete && !path.is_empty();
        let descendant_count = may_open.then(|| counts.get(&path).copied().unwrap_or(0));
        download.finish_directory(path, entry, 0o500, descendant_count)
    });
    summary.add_all(results).await?;
    // Concurrent calls of fsync share the commits of the file system's journal.
    let syncs = stream::iter(paths).map(|path| download.sync_directory(path));
    summary.add_all(syncs.buffer_unordered(compute_concurrency())).await?;
    Ok(summary)
}

struct TreeDownload<'a> {
    client: &'a Client,
    remote: &'a RemotePath,
    local: &'a Path,
    root: LocalDirectory,
    umask: u32,
    window: Semaphore,
    progress: TransferProgress,
    directories: RefCell<Vec<(String, Entry)>>,
    /// The number of listed entries below each directory.
    descendant_counts: RefCell<HashMap<String, usize>>,
}

impl TreeDownload<'_> {
    async fn download_entry(
        &self,
        ListedEntry { path, entry }: ListedEntry,
    ) -> anyhow::Result<ItemOutcome> {
        let relative_path =
            path.strip_prefix(&self.remote.path).context("listed outside the tree")?;
        for length in once(0).chain(relative_path.match_indices('/').map(|(index, _)| index)) {
            let ancestor = relative_path[..length].to_owned();
            *self.descendant_counts.borrow_mut().entry(ancestor).or_default() += 1;
        }
        if entry.is_directory() {
            self.directories.borrow_mut().push((relative_path.to_owned(), entry));
            return Ok(ItemOutcome::Directory);
        }
        let local = self.local.join(relative_path);
        let (parent, name) = relative_path.rsplit_once('/').unwrap_or(("", relative_path));
        let (root, parent, name) = (self.root.clone(), parent.to_owned(), name.to_owned());
        let directory = write_locally(&local, move || root.open_descendant(&parent)).await?;
        let (client, remote) = (self.client, self.remote.with_path(path));
        if self.reuse_local_entry(&remote, &entry, &directory, name, &local).await? {
            return Ok(ItemOutcome::Skipped);
        }
        self.progress.add_total_bytes(entry.size);
        let _permit = self.window.acquire_many(entry.size.min(WINDOW_BYTES / 2) as u32).await?;
        let download = async |entry: &Entry| {
            download_file(client, &remote, entry, directory.clone(), &local).await
        };
        match follow_replacements(client, &remote, entry, false, download).await {
            Ok((entry, ())) => Ok(ItemOutcome::from_entry(&entry)),
            Err(error) => Err(isolate_unavailable_file(error, client.stat(self.remote)).await),
        }
    }

    /// Returns whether `name` in `directory`, whose path is `local`, has the content of `entry` and
    /// now also its attributes. Only the owner can change those, so the file of another is replaced.
    async fn reuse_local_entry(
        &self,
        remote: &RemotePath,
        entry: &Entry,
        directory: &LocalDirectory,
        name: String,
        local: &Path,
    ) -> anyhow::Result<bool> {
        let (directory, expected, umask) = (directory.clone(), entry.clone(), self.umask);
        if let EntryKind::Symlink { target } = entry.kind.clone() {
            return write_locally(local, move || Ok(directory.has_symlink(&name, &target))).await;
        }
        let open_candidate = move || {
            let Ok(file) = directory.open_file(name.as_ref()) else { return Ok(None) };
            let metadata = file.metadata()?;
            let is_candidate = match expected.blake3 {
                Some(_) => has_identical_content(&file, &expected)?,
                None => metadata.is_file() && metadata.len() == expected.size,
            };
            Ok(is_candidate.then_some((file, expected)))
        };
        let Some((file, expected)) = write_locally(local, open_candidate).await? else {
            return Ok(false);
        };
        if entry.blake3.is_none() {
            let _permit = COMPARISON_PERMITS.acquire().await;
            // After an error the file is downloaded, which reports any that persists.
            let result = compare_chunks(self.client, remote, entry, file.try_clone()?).await;
            if !result.unwrap_or(false) {
                return Ok(false);
            }
        }
        write_locally(local, move || Ok(update_attributes(&file, &expected, umask).is_ok())).await
    }

    /// If `entry` is a directory that excludes other users, creates it with those permissions
    /// before any file is in it. One that an earlier run has left read-only becomes writable. The
    /// last [`Self::finish_directory`] reports a failure.
    async fn restrict_directory(&self, relative_path: &str, entry: &Entry) {
        let is_read_only = || {
            let metadata = fs::symlink_metadata(self.local.join(relative_path));
            metadata.is_ok_and(|metadata| metadata.mode() & 0o200 == 0)
        };
        if entry.is_directory() && (entry.mode & 0o055 != 0o055 || is_read_only()) {
            let _ =
                self.finish_directory(relative_path.to_owned(), entry.clone(), 0o700, None).await;
        }
    }

    async fn sync_directory(&self, relative_path: String) -> anyhow::Result<ItemOutcome> {
        let (local, root) = (self.local.join(&relative_path), self.root.clone());
        // `finish_directory` has reported a directory that cannot be opened.
        let sync =
            move || root.open_descendant(&relative_path).map_or(Ok(()), |it| it.sync_entries());
        write_locally(&local, sync).await.map(|()| ItemOutcome::Directory)
    }

    /// Creates the directory if it is empty, and sets its time and its permissions. It keeps the bits
    /// `owner_mode`, and the root all of its owner's, so that a later run can resume. Those of other
    /// users are widened only if the directory has just `descendant_count` descendants, which this run
    /// has stored. Any other could be a private local file.
    async fn finish_directory(
        &self,
        relative_path: String,
        entry: Entry,
        owner_mode: u32,
        descendant_count: Option<usize>,
    ) -> anyhow::Result<ItemOutcome> {
        let (local, root) = (self.local.join(&relative_path), self.root.clone());
        let owner_mode = if relative_path.is_empty() { 0o700 } else { owner_mode };
        let (path, allowed_mode) = (local.clone(), entry.mode & 0o077 & !self.umask);
        write_locally(&local, move || {
            let directory = root.open_descendant(&relative_path)?;
            let metadata = directory.as_file().metadata()?;
            // Only the owner may change attributes.
            if metadata.uid() == rustix::process::geteuid().as_raw() {
                let mut shared_mode = metadata.mode() & !0o700 & (entry.mode | !0o077);
                if allowed_mode & !shared_mode != 0
                    && descendant_count
                        .is_some_and(|count| count_descendants(&path).ok() == Some(count))
                {
                    shared_mode |= allowed_mode;
                }
                let mode = shared_mode | owner_mode | entry.mode & 0o700;
                directory.as_file().set_permissions(Permissions::from_mode(mode))?;
                directory.as_file().set_modified(entry.modified.into())?;
            }
            Ok(ItemOutcome::Directory)
        })
        .await
    }
}
