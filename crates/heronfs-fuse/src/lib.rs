//! The FUSE mount of heronfs.
//!
//! Volumes are the top-level directories, unless one [`Subdirectory`] is mounted.
//! An inode is one version of a node of the index, overlaid
//! with a draft that all its descriptors share and that `close` and `fsync` commit.
//! docs/architecture/mount.md describes the model.

mod adapter;
mod busy_poll;
mod credentials;
mod dispatcher;
mod draft_content;
mod errno;
mod inode;
mod inode_state;
mod inode_table;
mod interruption;
mod lock_requests;
mod lock_table;
mod mount_point;
mod move_sources;
mod operations;
mod private_directory;
mod processes;
mod queue;
mod ranges;
mod recovery;
mod replies;
mod running_operations;
mod session_threads;
mod spool;
mod spool_directory;
mod sync_errors;
mod thread_lookups;
mod unmount_watch;
mod watchdog;

use std::ffi::OsString;
use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fuser::{Config, InitFlags, KernelConfig, MountOption, Session, SessionACL};
use heronfs_client::{Client, Entry, RemotePath};
use heronfs_proto::BootTime;
use heronfs_proto::index::IndexError;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use crate::busy_poll::BusyPoller;
use crate::dispatcher::Dispatcher;
use crate::mount_point::{FreeMountPoint, detach_mount};
use crate::operations::FileSystem;
pub use crate::recovery::commands::{UnsavedFile, UnsavedFiles};
use crate::spool_directory::{Owner, SpoolDirectory};
use crate::unmount_watch::UnmountWatch;
pub use crate::watchdog::run_watchdog;
use crate::watchdog::{Watchdog, supervise_watchdog};

/// The default of [`MountOptions::spool_limit_bytes`].
pub const DEFAULT_SPOOL_LIMIT_BYTES: u64 = 16 << 30;
/// Every write passes through the spool, so a lower limit is raised to this.
const MIN_SPOOL_LIMIT_BYTES: u64 = adapter::MAX_WRITE_BYTES as u64 + spool::RANGE_OVERHEAD_BYTES;
/// The threads that read requests from the kernel. They never wait for the network. The kernel
/// wakes them in turn, so more of them only make each one colder (journal/mount-performance.md).
const SESSION_THREAD_COUNT: usize = 2;
/// The bound on concurrent read-ahead, writeback and release requests. The kernel lowers it for a user other than root.
const MAX_BACKGROUND_REQUESTS: u16 = u16::MAX;
/// With this many of them, the kernel starts no optional read-ahead or writeback.
const CONGESTION_THRESHOLD: u16 = 48;

/// The directory that a mount shows instead of all volumes. The mount follows it if it is moved.
#[derive(Clone, Debug)]
pub struct Subdirectory {
    path: RemotePath,
    entry: Entry,
    requested_at: BootTime,
}

impl Subdirectory {
    /// Asks the index for the directory at `path`.
    pub async fn look_up(client: &Client, path: RemotePath) -> heronfs_client::Result<Self> {
        let requested_at = BootTime::now();
        match client.stat(&path).await? {
            entry if entry.is_directory() => Ok(Self { path, entry, requested_at }),
            _ => Err(IndexError::NotADirectory(path.to_string()).into()),
        }
    }
}

/// The settings of a mount.
#[derive(Clone, Debug)]
pub struct MountOptions {
    /// The source in the kernel's table of mounts.
    pub source_name: String,
    /// `None` shows all volumes.
    pub subdirectory: Option<Subdirectory>,
    /// The directory for the files that hold uncommitted writes, and for the recovery
    /// directory.
    pub spool_directory: PathBuf,
    /// The bound on the total size of those files and of the recovery files.
    pub spool_limit_bytes: u64,
    /// Whether the kernel refuses every change.
    pub is_read_only: bool,
    /// Whether other local users may use the mount, with the access of its credential.
    pub allow_other: bool,
    /// The arguments with which the current executable calls [`run_watchdog`].
    pub watchdog_arguments: Vec<OsString>,
}

/// Mounts the cluster of `client` at `mount_point`, and serves it until `shutdown` completes or
/// another program unmounts it. `on_ready` runs once the mount is usable.
///
/// Writes to files that are still open at the end go to the recovery directory, and queued commits are
/// left to the next mount. This needs a multi-threaded tokio runtime.
pub async fn serve_mount(
    client: Client,
    mount_point: &Path,
    options: MountOptions,
    on_ready: impl FnOnce(),
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let free_mount_point = FreeMountPoint::acquire(mount_point)?;
    let spool_limit_bytes = options.spool_limit_bytes.max(MIN_SPOOL_LIMIT_BYTES);
    let (absolute_path, watchdog) = (free_mount_point.absolute_path.clone(), Watchdog::new()?);
    let owner = Owner::from_client(&client);
    let spool_directory =
        SpoolDirectory::open(&options.spool_directory, spool_limit_bytes, owner, &absolute_path)?;
    client.enable_directory_leases();
    let timeout = client.timeout();
    let file_system =
        FileSystem::new(client, options.subdirectory.clone(), spool_directory, watchdog);
    let poller = Arc::new(BusyPoller::default());
    let dispatcher = Dispatcher::new(file_system.clone(), poller.clone());
    let mut session = Session::new(dispatcher, mount_point, &build_session_config(&options))?;
    drop(free_mount_point);
    let mut command =
        file_system.watchdog.build_command(session.as_fd(), &options.watchdog_arguments)?;
    let watchdog = file_system.watchdog.spawn_process(&mut command)?;
    let supervision = supervise_watchdog(&file_system.watchdog, command, watchdog, timeout, || {
        file_system.resend_page_deadlines();
    });
    tokio::spawn(FileSystem::restore_expired_locks(Arc::downgrade(&file_system)));
    tokio::spawn(FileSystem::poll_open_files(Arc::downgrade(&file_system)));
    tokio::spawn(FileSystem::postpone_protections(Arc::downgrade(&file_system)));
    tokio::spawn(FileSystem::poll_directories(Arc::downgrade(&file_system)));
    // On a single core, polling would only delay the program that sends the next request.
    if std::thread::available_parallelism().is_ok_and(|core_count| core_count.get() > 1) {
        let device = session.as_fd().try_clone_to_owned()?;
        poller.device.get_or_init(|| device);
    }
    let unmount_watch = UnmountWatch::new(absolute_path.clone(), session.as_fd())?;
    let unmount_watch = file_system.unmount_watch.get_or_init(|| unmount_watch);
    let mut unmounter = session.unmount_callable();
    if !options.is_read_only {
        file_system.start_queue()?;
    }
    // Not a blocking task: the session of a detached mount lasts until its last file is closed,
    // and the runtime would wait for that.
    let (end_sender, session_end) = oneshot::channel();
    std::thread::Builder::new().spawn(move || end_sender.send(session.run()).is_ok())?;
    let probe = async {
        file_system.cache_writeback_directory().await;
        file_system.probe_kernel().await.map(|()| on_ready())
    };
    let shutdown = async {
        shutdown.await;
        file_system.refuse_changes().await;
    };
    let result = tokio::select! {
        result = session_end => {
            let result = result.map_err(io::Error::other).flatten();
            let are_files_closed = tokio::task::block_in_place(|| unmount_watch.wait_for_lazy_unmount());
            file_system.finish_drafts(are_files_closed).await;
            return result;
        }
        result = supervision => result,
        Err(error) = probe => Err(error),
        () = shutdown => Ok(()),
    };
    // After a lazy unmount, the path can lead to the mount of another daemon.
    let unmount_result = match unmount_watch.find_mount_point() {
        Some(path) if path == absolute_path => spawn_blocking(move || unmounter.unmount()).await,
        Some(path) => spawn_blocking(move || detach_mount(&path)).await,
        None => Ok(Ok(())),
    };
    file_system.finish_drafts(false).await;
    result.and(unmount_result?)
}

fn build_session_config(options: &MountOptions) -> Config {
    let mut config = Config::default();
    config.mount_options = vec![
        MountOption::FSName(options.source_name.clone()),
        MountOption::Subtype("heronfs".to_owned()),
        MountOption::NoAtime,
        MountOption::NoDev,
        MountOption::NoSuid,
        if options.is_read_only { MountOption::RO } else { MountOption::RW },
    ];
    config.acl = if options.allow_other { SessionACL::All } else { SessionACL::Owner };
    config.n_threads = Some(SESSION_THREAD_COUNT);
    config
}

fn configure_kernel(config: &mut KernelConfig) {
    for capability in [
        InitFlags::FUSE_ATOMIC_O_TRUNC,
        // A `read` from the page cache then needs valid attributes, and so a lease.
        InitFlags::FUSE_AUTO_INVAL_DATA,
        InitFlags::FUSE_PARALLEL_DIROPS,
        InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS,
    ] {
        if config.add_capabilities(capability).is_err() {
            tracing::warn!(?capability, "the kernel lacks a capability");
        }
    }
    // Only recent kernels offer it, and only to root.
    let _ = config.add_capabilities(InitFlags::FUSE_HAS_SYNCFS);
    // The parts of a direct write then arrive in order, and the kernel completes a short direct read itself.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
    let _ = config.set_max_write(adapter::MAX_WRITE_BYTES);
    let _ = config.set_max_background(MAX_BACKGROUND_REQUESTS);
    let _ = config.set_congestion_threshold(CONGESTION_THRESHOLD);
}
