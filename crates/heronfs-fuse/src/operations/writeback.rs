//! Makes the kernel send the modified pages of shared mappings.
//!
//! An invalidation would do that, but it also detaches the pages that an `O_DIRECT` read of another file system
//! has pinned as its destination, whose bytes are then lost. The watchdog therefore calls `sync_file_range`. It opens the
//! inode by a random name in a hidden directory, which needs neither the index nor a lock of the file.
//! In the same way it takes the kernel's lock of the inode, for a truncation or between two appends.
//!
//! The names are not in the root, because a call that holds the root's lock can wait for the watchdog. The
//! kernel needs no lock to find the hidden directory while it caches its name, so that is looked up at the
//! start and after each eviction. A descriptor would keep it cached, but would make `umount` fail.

use std::collections::HashMap;
use std::ffi::OsString;
use std::path::Path;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use fuser::{Errno, FileAttr, FopenFlags, INodeNo};
use futures::StreamExt;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::kernel_probe::PROBE_INODE;
use super::page_cache::MAX_WRITEBACK_COUNT;
use super::preload::PagePreload;
use super::{Descriptor, FileSystem, RequestedName};
use crate::errno::Result;
use crate::inode::Inode;
use crate::inode_state::ALL_PAGES;
use crate::inode_table::ROOT_INODE;
use crate::replies::{InodeAttributes, OpenedFile};
use crate::watchdog::Task;

/// The inode table never assigns this number.
const DIRECTORY_INODE: u64 = PROBE_INODE + 1;
/// No volume's name starts with a dot.
static DIRECTORY_NAME: LazyLock<String> =
    LazyLock::new(|| format!(".writeback-{}", rand::random::<u64>()));
const DIRECTORY_NAME_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);
/// A lookup of the directory that takes longer waits for the root's lock, whose holder can be waiting for a task.
const DIRECTORY_LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
const EVICTION_POLL_INTERVAL: Duration = Duration::from_millis(100);

struct Writeback {
    inode: Arc<Inode>,
    /// The watchdog's thread, once it has looked up the name.
    thread_id: Option<u32>,
    /// Dropped at the release, which the kernel queues behind the pages.
    _release: oneshot::Sender<()>,
    purpose: Purpose,
}

/// The requests that the watchdog sends through its descriptor.
#[derive(Default)]
pub(super) enum Purpose {
    #[default]
    Other,
    /// Until its truncation arrives.
    Lock(oneshot::Sender<KernelInodeLock>),
    Preload(Arc<PagePreload>),
    /// None. It maps the file, which for a direct descriptor would drop every page.
    Mapping,
}

/// The kernel's lock of an inode, which the watchdog holds in an `ftruncate` until this is dropped.
pub(super) struct KernelInodeLock(oneshot::Sender<()>);

impl KernelInodeLock {
    /// Follows the truncation of the content. The kernel zeroes its length before any other write.
    pub(super) fn finish_truncation(self) {
        let _ = self.0.send(());
    }
}

pub(super) struct Writebacks {
    /// Those in progress, by the ID that is their name and their handle.
    running: HashMap<u64, Writeback>,
    /// The kernel's lookup count of their directory. It is 0 after an eviction.
    directory_lookup_count: u64,
    /// The time of the start or of the last eviction, until the next lookup of the directory.
    uncached_since: Option<Instant>,
}

impl Default for Writebacks {
    fn default() -> Self {
        let uncached_since = Some(Instant::now());
        Self { running: HashMap::new(), directory_lookup_count: 0, uncached_since }
    }
}

fn build_directory_lookup(mount_point: &Path) -> Task {
    Task::LookUpDirectory { path: mount_point.join(&*DIRECTORY_NAME).into() }
}

impl FileSystem {
    /// Returns once the draft of `inode` has everything that was stored through mappings.
    pub(super) async fn write_back_pages(&self, inode: &Arc<Inode>) {
        if inode.lock_state().may_have_dirty_pages() && !Box::pin(self.sync_pages(inode)).await {
            self.drop_pages(inode, ALL_PAGES).await;
        }
    }

    /// Precedes the end of the mount, so that the drafts contain what was stored through mappings. The
    /// pages are dropped too, so a later store faults.
    pub(super) async fn write_back_all_pages(&self) {
        let mut inodes = self.lock_inodes().list_changing_inodes();
        inodes.retain(|inode| inode.lock_state().may_have_dirty_pages());
        let write_back = |inode| async move {
            self.write_back_pages(&inode).await;
            self.drop_pages(&inode, ALL_PAGES).await;
            self.write_back_pages(&inode).await;
        };
        let writebacks =
            futures::stream::iter(inodes).for_each_concurrent(MAX_WRITEBACK_COUNT, write_back);
        if tokio::time::timeout(self.client.timeout(), writebacks).await.is_err() {
            tracing::error!("the kernel has not written back all modified pages of mappings");
        }
    }

    /// Returns `false` if the watchdog cannot reach the file.
    async fn sync_pages(&self, inode: &Arc<Inode>) -> bool {
        let is_success = self.run_on_file(inode, None, |path| Task::WriteBackPages { path }).await;
        if is_success {
            self.wait_for_writebacks(inode).await;
        }
        is_success
    }

    /// Returns the ID of a call of the watchdog on `inode` that has not ended.
    pub(super) fn find_running_writeback(&self, inode: &Inode) -> Option<u64> {
        let writebacks = self.writebacks.lock();
        let running = writebacks.running.iter().filter(|(_, it)| it.inode.number == inode.number);
        running.map(|(&id, _)| id).min()
    }

    /// Waits for the writebacks of `inode` that the daemon has read.
    pub(super) async fn wait_for_writebacks(&self, inode: &Inode) {
        self.session_threads.wait_for_earlier_requests().await;
        while inode.lock_state().kernel_cache().writeback_count > 0 {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits for the running write to `inode`, and excludes later ones. Returns `None` after the
    /// timeout, or if the watchdog cannot reach the file.
    pub(super) async fn lock_kernel_inode(&self, inode: &Arc<Inode>) -> Option<KernelInodeLock> {
        let lock = self.request_kernel_lock(inode);
        tokio::time::timeout(self.client.timeout(), lock).await.ok()?.ok()
    }

    /// Like [`Self::lock_kernel_inode`], without a timeout.
    pub(super) fn request_kernel_lock(
        &self,
        inode: &Arc<Inode>,
    ) -> oneshot::Receiver<KernelInodeLock> {
        let file_system = self.clone_reference();
        let (inode, (sender, lock)) = (inode.clone(), oneshot::channel());
        tokio::spawn(async move {
            file_system.run_on_file(&inode, Some(sender), |path| Task::TruncateFile { path }).await
        });
        lock
    }

    /// Answers the `setattr` of `handle_id` if it is the watchdog's.
    pub(crate) async fn serve_kernel_inode_lock(
        &self,
        handle_id: Option<u64>,
    ) -> Option<Result<InodeAttributes>> {
        let (inode, purpose) = {
            let mut writebacks = self.writebacks.lock();
            let writeback = writebacks.running.get_mut(&handle_id?)?;
            (writeback.inode.clone(), std::mem::take(&mut writeback.purpose))
        };
        let Purpose::Lock(lock_sender) = purpose else { return Some(Err(Errno::EIO)) };
        let (lock, truncation) = oneshot::channel();
        let _ = lock_sender.send(KernelInodeLock(lock));
        let attributes = || self.build_attributes(&inode);
        Some(truncation.await.map(|()| attributes()).map_err(|_| Errno::EIO))
    }

    /// Runs the task that `build_task` makes of a path of `inode`, and returns whether it has succeeded.
    pub(super) async fn run_on_file(
        &self,
        inode: &Arc<Inode>,
        lock_sender: Option<oneshot::Sender<KernelInodeLock>>,
        build_task: impl Fn(OsString) -> Task,
    ) -> bool {
        let purpose = lock_sender.map_or(Purpose::Other, Purpose::Lock);
        self.run_with_purpose(inode, purpose, build_task).await.is_some()
    }

    /// Returns the preload for which the watchdog has opened `handle_id`.
    pub(crate) fn find_preload(&self, handle_id: u64) -> Option<Arc<PagePreload>> {
        match &self.writebacks.lock().running.get(&handle_id)?.purpose {
            Purpose::Preload(preload) => Some(preload.clone()),
            _ => None,
        }
    }

    /// Like [`Self::run_on_file`], but returns the output of a task that has succeeded.
    pub(super) async fn run_with_purpose(
        &self,
        inode: &Arc<Inode>,
        purpose: Purpose,
        build_task: impl Fn(OsString) -> Task,
    ) -> Option<Vec<u8>> {
        // Ordinary handle IDs count from 1.
        let (id, (_release, release)) = (rand::random::<u64>() | 1 << 63, oneshot::channel());
        let writeback = Writeback { inode: inode.clone(), thread_id: None, _release, purpose };
        self.writebacks.lock().running.insert(id, writeback);
        let name = id.to_string();
        let output = {
            let build_path = |mount_point: &Path| mount_point.join(&*DIRECTORY_NAME).join(&name);
            let mut task = pin!(self.query_at_mount_point(|it| build_task(build_path(it).into())));
            let started_at = Instant::now();
            loop {
                match tokio::time::timeout(EVICTION_POLL_INTERVAL, &mut task).await {
                    Ok(output) => break output,
                    Err(_) if self.cancel_blocked_writeback(id, started_at) => break None,
                    Err(_) => {}
                }
            }
        };
        if output.is_some() {
            // Before Linux 6.16, `sync_file_range` returns once the requests are queued.
            let _ = tokio::time::timeout(self.client.timeout(), release).await;
        }
        self.writebacks.lock().running.remove(&id);
        // The name would keep the inode, and the spool of an unlinked file.
        let task = Task::DropName { parent: DIRECTORY_INODE, name };
        self.watchdog.start_task(task);
        output
    }

    /// Removes the name `id` if the watchdog cannot reach it. Once it has, the task must end by itself,
    /// because the daemon would take its requests for those of a program.
    fn cancel_blocked_writeback(&self, id: u64, started_at: Instant) -> bool {
        let Writebacks { running, uncached_since, .. } = &mut *self.writebacks.lock();
        let is_uncached = |since: Instant| since.elapsed() > DIRECTORY_LOOKUP_TIMEOUT;
        let is_blocked =
            started_at.elapsed() > self.client.timeout() || uncached_since.is_some_and(is_uncached);
        is_blocked
            && running.get(&id).is_some_and(|it| it.thread_id.is_none())
            && running.remove(&id).is_some()
    }

    /// Runs the task that `build_task` makes of the mount point, which a rename of its parent can move.
    pub(super) async fn run_at_mount_point(&self, build_task: impl Fn(&Path) -> Task) -> bool {
        self.query_at_mount_point(build_task).await.is_some()
    }

    async fn query_at_mount_point(&self, build_task: impl Fn(&Path) -> Task) -> Option<Vec<u8>> {
        let mut previous = None;
        while let Some(mount_point) =
            self.find_mount_point().filter(|it| Some(it) != previous.as_ref())
        {
            let task = build_task(&mount_point);
            let is_repeatable = task.is_repeatable();
            let output = self.watchdog.run_query(task).await;
            if output.is_some() || !is_repeatable {
                return output;
            }
            previous = Some(mount_point);
        }
        None
    }

    /// Makes the kernel cache the name of the hidden directory.
    pub(crate) async fn cache_writeback_directory(&self) {
        self.run_at_mount_point(build_directory_lookup).await;
    }

    /// Follows each `FUSE_FORGET`.
    pub(super) fn forget_writeback_directory(&self, inode_number: u64, lookup_count: u64) {
        if inode_number != DIRECTORY_INODE {
            return;
        }
        let mut writebacks = self.writebacks.lock();
        writebacks.directory_lookup_count -= lookup_count;
        if writebacks.directory_lookup_count == 0 {
            writebacks.uncached_since = Some(Instant::now());
            drop(writebacks);
            if let Some(mount_point) = self.find_mount_point() {
                self.watchdog.start_task(build_directory_lookup(&mount_point));
            }
        }
    }

    /// Answers the lookup of `requested` if it is the name of a writeback, of their directory or of the probe.
    pub(crate) async fn look_up_writeback(
        &self,
        requested: &RequestedName,
    ) -> Option<InodeAttributes> {
        if let Some(attributes) = self.look_up_probe(requested) {
            return Some(attributes);
        }
        let name = requested.name.to_str()?;
        if requested.parent == ROOT_INODE && name == *DIRECTORY_NAME {
            let mut writebacks = self.writebacks.lock();
            writebacks.directory_lookup_count += 1;
            writebacks.uncached_since = None;
            let ino = INodeNo(DIRECTORY_INODE);
            let attributes = FileAttr { ino, ..self.build_root_attributes() };
            let (timeout, name_timeout) = (DIRECTORY_NAME_TIMEOUT, DIRECTORY_NAME_TIMEOUT);
            return Some(InodeAttributes { attributes, timeout, name_timeout });
        }
        let id = name.parse().ok().filter(|_| requested.parent == DIRECTORY_INODE)?;
        let inode = {
            let mut writebacks = self.writebacks.lock();
            let writeback = writebacks.running.get_mut(&id)?;
            writeback.thread_id = Some(requested.thread_id);
            writeback.inode.clone()
        };
        self.lock_inodes().add_lookup(inode.number)?;
        // The kernel then discards these attributes. For a new time, it would drop every page.
        self.drop_pages(&inode, 0..0).await;
        Some(self.build_attributes(&inode))
    }

    /// Answers the `open` of `inode_number` by `thread_id` if it belongs to a writeback.
    pub(crate) fn open_writeback(&self, inode_number: u64, thread_id: u32) -> Option<OpenedFile> {
        let writebacks = self.writebacks.lock();
        let (&handle_id, writeback) = (writebacks.running.iter())
            .find(|(_, it)| it.inode.number == inode_number && it.thread_id == Some(thread_id))?;
        let mut flags = FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
        flags.set(FopenFlags::FOPEN_DIRECT_IO, !matches!(writeback.purpose, Purpose::Mapping));
        Some(OpenedFile { descriptor: Descriptor { inode_number, handle_id }, flags })
    }

    /// Returns whether `handle_id` was that of a writeback.
    pub(crate) fn release_writeback(&self, handle_id: u64) -> bool {
        self.writebacks.lock().running.remove(&handle_id).is_some()
    }
}
