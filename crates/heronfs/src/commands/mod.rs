//! The subcommands. Each module has its clap arguments and a `run` function.

mod bootstrap;
mod cache;
mod cat;
mod check;
mod checksum;
mod cp;
mod credential;
mod dashboard;
mod demo;
mod dev;
mod documentation;
mod du;
mod enroll;
mod fsck;
mod fsck_outage;
mod get;
mod init;
mod inspect;
mod ls;
mod mkdir;
mod mount;
mod mount_helper;
mod mv;
mod peer;
mod peers;
mod protect;
mod purge;
mod put;
mod recovery;
mod restore;
mod retire;
mod rm;
mod s3;
mod salvage;
mod scrub;
mod snapshot;
mod stat;
mod status;
mod sync;
mod undelete;
mod upgrade;
mod versions;
mod volume;
mod volume_access;
mod volume_index;

use std::{io, mem, thread};

use clap::Subcommand;
use heronfs_config::PeerSettings;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::context::Context;

/// One for each holder of a segment. More workers cost start-up time and add no read rate.
const MAX_WORKER_THREADS: usize = 6;
const MAX_BLOCKING_THREADS: usize = 64;

#[derive(Subcommand)]
// Only the arguments of the selected subcommand are built, which shortens every start.
#[command(defer = true)]
pub enum Command {
    /// Run the main job on a temporary cluster on this machine, and report
    Demo(demo::Arguments),
    /// Run a cluster on this machine, with the volume /data, until Ctrl-C
    Dev(dev::Arguments),
    /// Create the credentials of a new cluster, offline
    Init(init::Arguments),
    /// Run a storage peer in the foreground
    Peer(PeerSettings),
    /// Give this machine's peer its own certificate; a repeat spends no use of the token
    Enroll(enroll::Arguments),
    /// Found the index of a new cluster; a repeat changes nothing
    Bootstrap(bootstrap::Arguments),
    /// Create and administer volumes, the top-level directories
    #[command(subcommand)]
    Volume(volume::Command),
    /// Create and revoke credentials, tokens and machines
    #[command(subcommand)]
    Credential(credential::Command),

    /// Store a file, a tree or standard input
    Put(put::Arguments),
    /// Download a file or a tree
    Get(get::Arguments),
    /// Make a local tree and a remote one equal, by size and time, once or continuously
    Sync(sync::Arguments),
    /// Compare two trees by content; exits 1 if they differ
    Check(sync::TreeArguments),
    /// Print the BLAKE3 hashes of a file or a tree, for b3sum --check
    Checksum(checksum::Arguments),
    /// Write a file to standard output
    Cat(cat::Arguments),
    /// List a directory
    Ls(ls::Arguments),
    /// Show the size, version and hash of an entry
    Stat(stat::Arguments),
    /// Show the total size of a directory and of each of its subdirectories
    Du(du::Arguments),
    /// Remove a file or a tree; its versions are retained
    Rm(rm::Arguments),
    /// Create a directory and its parents
    Mkdir(mkdir::Arguments),
    /// Rename a file or a directory atomically, within a volume
    Mv(mv::Arguments),
    /// Copy a file or a tree; within a volume no data is transferred
    Cp(cp::Arguments),
    /// List the current and retained versions of a file
    Versions(versions::Arguments),
    /// Make a retained version of a file current again
    Restore(restore::Arguments),
    /// Restore a removed file or tree from its last versions
    Undelete(undelete::Arguments),
    /// Discard the retained versions of a file or a tree now, as an owner
    Purge(purge::Arguments),
    /// Freeze a directory tree, compare it with a snapshot, or restore one
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    /// Refuse changes to the existing files below a directory, as an owner
    Protect(protect::Arguments),
    /// Lift the protection of a directory, as an owner
    Unprotect(protect::UnprotectArguments),
    /// Fill, inspect or empty this host's cache
    #[command(subcommand)]
    Cache(cache::Command),
    /// Serve the volumes as S3 buckets, in the foreground
    S3(s3::Arguments),
    /// Mount the volumes with FUSE, in the foreground
    Mount(mount::Arguments),
    /// Run `mount --background` with the arguments that `mount -t heronfs` passes
    #[command(hide = true)]
    MountHelper(mount_helper::Arguments),
    /// List, store or discard the writes that this host's mounts could not commit
    #[command(subcommand)]
    Recovery(recovery::Command),

    /// Show one peer's own view
    Status(status::Arguments),
    /// List every live peer with its zone, release, credential, space and warnings
    Peers,
    /// Count the live copies of every chunk
    Fsck(fsck::Arguments),
    /// Verify one peer's chunks and index now
    Scrub(scrub::Arguments),
    /// Move a peer's chunks and index roles away, so that it can be wiped
    Retire(retire::Arguments),
    /// Show or finalize a rolling upgrade
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    /// List the chunks in a data directory, without the network
    Inspect(inspect::Arguments),
    /// Restore the index that a stopped peer has discarded, if no other voter has it
    Salvage(salvage::Arguments),
    /// Serve a read-only web page about the cluster on loopback, and print its URL
    Dashboard(dashboard::Arguments),
    /// Print a completion script for a shell
    Completions(documentation::CompletionArguments),
    /// Write the man pages
    #[command(hide = true)]
    ManPages(documentation::ManPageArguments),
}

impl Command {
    /// Returns whether the command serves until it is stopped, and so logs by default.
    pub fn is_daemon(&self) -> bool {
        matches!(self, Self::Peer(_) | Self::Mount(_) | Self::S3(_))
    }

    /// Returns whether the command starts without worker threads. For a few calls and little output
    /// they cost more to start and to wake than they save.
    fn is_single_threaded(&self) -> bool {
        matches!(self, Self::Cat(_) | Self::Stat(_) | Self::Mkdir(_) | Self::Mv(_))
    }

    /// Runs the command to its end.
    pub fn run(self, context: &Context) -> anyhow::Result<()> {
        match self {
            Self::Peer(arguments) => peer::run(arguments, context),
            Self::Enroll(arguments) => enroll::run(arguments, context),
            command => block_on(command.is_single_threaded(), async {
                let result = command.run_async(context).await;
                context.close().await;
                result
            }),
        }
    }

    async fn run_async(self, context: &Context) -> anyhow::Result<()> {
        match self {
            Self::Init(arguments) => init::run(arguments, context),
            Self::Inspect(arguments) => inspect::run(arguments, context),
            Self::Salvage(arguments) => salvage::run(arguments, context),
            Self::Peer(_) | Self::Enroll(_) => unreachable!("these create their own runtimes"),
            Self::Demo(arguments) => demo::run(arguments, context).await,
            Self::Dev(arguments) => dev::run(arguments, context).await,
            Self::Bootstrap(arguments) => bootstrap::run(arguments, context).await,
            Self::Volume(command) => volume::run(command, context).await,
            Self::Credential(command) => credential::run(command, context).await,
            Self::Dashboard(arguments) => dashboard::run(arguments, context).await,
            Self::Completions(arguments) => documentation::print_completions(arguments),
            Self::ManPages(arguments) => documentation::write_man_pages(arguments),
            Self::Put(arguments) => put::run(arguments, context).await,
            Self::Get(arguments) => get::run(arguments, context).await,
            Self::Sync(arguments) => sync::run(arguments, context).await,
            Self::Check(arguments) => check::run(arguments, context).await,
            Self::Checksum(arguments) => checksum::run(arguments, context).await,
            Self::Cat(arguments) => cat::run(arguments, context).await,
            Self::Ls(arguments) => ls::run(arguments, context).await,
            Self::Stat(arguments) => stat::run(arguments, context).await,
            Self::Du(arguments) => du::run(arguments, context).await,
            Self::Rm(arguments) => rm::run(arguments, context).await,
            Self::Mkdir(arguments) => mkdir::run(arguments, context).await,
            Self::Mv(arguments) => mv::run(arguments, context).await,
            Self::Cp(arguments) => cp::run(arguments, context).await,
            Self::Versions(arguments) => versions::run(arguments, context).await,
            Self::Restore(arguments) => restore::run(arguments, context).await,
            Self::Undelete(arguments) => undelete::run(arguments, context).await,
            Self::Purge(arguments) => purge::run(arguments, context).await,
            Self::Snapshot(command) => snapshot::run(command, context).await,
            Self::Protect(arguments) => protect::run(arguments, context).await,
            Self::Unprotect(arguments) => protect::unprotect(arguments, context).await,
            Self::Cache(command) => cache::run(command, context).await,
            Self::S3(arguments) => s3::run(arguments, context).await,
            Self::Mount(arguments) => mount::run(arguments, context).await,
            Self::MountHelper(arguments) => mount_helper::run(arguments),
            Self::Recovery(command) => recovery::run(command, context).await,
            Self::Status(arguments) => status::run(arguments, context).await,
            Self::Peers => peers::run(context).await,
            Self::Fsck(arguments) => fsck::run(arguments, context).await,
            Self::Scrub(arguments) => scrub::run(arguments, context).await,
            Self::Upgrade(command) => upgrade::run(command, context).await,
            Self::Retire(arguments) => retire::run(arguments, context).await,
        }
    }
}

fn build_runtime(is_single_threaded: bool) -> io::Result<Runtime> {
    let mut builder = Builder::new_current_thread();
    if !is_single_threaded {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        builder = Builder::new_multi_thread();
        builder.worker_threads(core_count.min(MAX_WORKER_THREADS));
    }
    builder.max_blocking_threads(MAX_BLOCKING_THREADS).enable_all().build()
}

/// Starts worker threads for a command that has started without them. They run until the exit.
fn start_workers() -> Option<Handle> {
    Some(Box::leak(Box::new(build_runtime(false).ok()?)).handle().clone())
}

/// Runs `command` on this thread, and unless `is_single_threaded` its tasks on worker threads. The
/// command may then block on standard output without stalling any connection.
fn block_on(
    is_single_threaded: bool,
    command: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    heronfs_net::prepare_descriptor_table();
    let runtime = build_runtime(is_single_threaded)?;
    let result = runtime.block_on(command);
    // The process exits next, so stopping the tasks and joining the threads would only add delay.
    mem::forget(runtime);
    result
}
