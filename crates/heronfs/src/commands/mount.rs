//! `heronfs mount`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context as _;
use heronfs_client::ErrorKind;
use heronfs_fuse::{
    DEFAULT_SPOOL_LIMIT_BYTES, MountOptions, Subdirectory, run_watchdog, serve_mount,
};
use heronfs_proto::RingKey;
use heronfs_proto::control::Subject;
use heronfs_proto::path::RemotePath;
use tokio::signal::unix::{SignalKind, signal};

use crate::background;
use crate::context::Context;
use crate::exit::UsageError;
use crate::signals::StopSignals;
use crate::units::Size;

/// A recovery file can be the only copy of its writes. Unlike `/tmp` and the `$TMPDIR` of a batch
/// job, this directory outlasts the job and a reboot.
pub const DEFAULT_SPOOL_DIRECTORY: &str = "/var/tmp";
/// How long the start waits for a seed to accept or reject the credential.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The mount point follows, for `ps`. The watchdog reads no configuration.
const WATCHDOG_ARGUMENTS: [&str; 4] = ["mount", "--watchdog", "--config=/dev/null", "--"];

#[derive(clap::Args)]
pub struct Arguments {
    /// An existing directory; the volumes appear in it
    #[arg(value_name = "MOUNTPOINT")]
    mount_point: PathBuf,
    /// Mount this directory, as /VOLUME/path, instead of all volumes
    #[arg(long, value_name = "REMOTE")]
    subdir: Option<RemotePath>,
    /// Exit once the mount is usable, and leave a daemon that logs to the system log
    #[arg(long)]
    background: bool,
    /// Refuse every change
    #[arg(long, env = "HERONFS_READ_ONLY")]
    read_only: bool,
    /// Let other local users use the mount, with this credential's access
    #[arg(long, env = "HERONFS_ALLOW_OTHER")]
    allow_other: bool,
    /// The most uncommitted data to keep in --cache-dir [default: 16GiB]
    #[arg(long, env = "HERONFS_SPOOL_LIMIT", value_name = "SIZE")]
    spool_limit: Option<Size>,
    /// Run as the watchdog process of a mount, which starts it
    #[arg(long, hide = true)]
    watchdog: bool,
    /// Run as the daemon of --background
    #[arg(long, hide = true)]
    detached: bool,
    /// The source in the kernel's table of mounts
    #[arg(long, hide = true, default_value = "heronfs")]
    source: String,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    if arguments.background {
        return background::start_daemon();
    }
    if !arguments.detached {
        return serve(arguments, context, || crate::systemd::notify_ready("mounted")).await;
    }
    let result = serve(arguments, context, background::report_readiness).await;
    result.inspect_err(background::report_failure)
}

/// The daemon would wait for its own mount. `spool_directory` need not exist yet.
fn check_spool_directory(spool_directory: &Path, mount_point: &Path) -> Result<(), UsageError> {
    let resolved = spool_directory.ancestors().find_map(|path| path.canonicalize().ok());
    match resolved.zip(mount_point.canonicalize().ok()) {
        Some((resolved, mount_point)) if resolved.starts_with(&mount_point) => {
            Err(UsageError(format!(
                "the cache directory {} is inside the mount point; set --cache-dir to another directory",
                spool_directory.display()
            )))
        }
        _ => Ok(()),
    }
}

async fn serve(arguments: Arguments, context: &Context, report_ready: fn()) -> anyhow::Result<()> {
    let mut signals = StopSignals::install()?;
    // Jobs that use the mount can outlive the terminal that started it.
    let _hangups = signal(SignalKind::hangup())?;
    // A service manager signals both processes. The watchdog must drop the pages after the daemon's exit.
    if arguments.watchdog {
        return run_watchdog().context("the watchdog of the mount failed");
    }
    let client = context.connect_daemon(&context.load_credential()?).await?;
    let mount_point = &std::path::absolute(&arguments.mount_point)?;
    if arguments.detached {
        background::release_inherited_resources()?;
    }
    let spool_directory = client.config().cache_directory.clone();
    let subdirectory = match arguments.subdir {
        Some(path) => tokio::select! {
            result = Subdirectory::look_up(&client, path) => Some(result?),
            interrupted = signals.receive() => return Err(interrupted.into()),
        },
        None => None,
    };
    let options = MountOptions {
        source_name: arguments.source,
        subdirectory,
        spool_directory: spool_directory.unwrap_or_else(|| DEFAULT_SPOOL_DIRECTORY.into()),
        spool_limit_bytes: arguments.spool_limit.map_or(DEFAULT_SPOOL_LIMIT_BYTES, |size| size.0),
        is_read_only: arguments.read_only,
        allow_other: arguments.allow_other,
        watchdog_arguments: WATCHDOG_ARGUMENTS
            .iter()
            .map(Into::into)
            .chain([(&arguments.mount_point).into()])
            .collect(),
    };

    check_spool_directory(&options.spool_directory, mount_point)?;

    // A wrong credential is an error. An unreachable cluster is not: a laptop may be offline.
    let probing_client = client.with_timeout(client.timeout().min(PROBE_TIMEOUT));
    match probing_client.look_up(Subject::Swarm(RingKey::root_group())).await {
        Err(error) if error.kind() != ErrorKind::Unavailable => return Err(error.into()),
        Err(error) => tracing::warn!(%error, "mounting without a connection to the cluster"),
        Ok(_) => {}
    }

    let cache = client.open_private_cache(&options.spool_directory);
    let _cache = cache.inspect_err(|error| tracing::warn!(%error, "mounting without a cache"));

    let on_ready = || {
        tracing::info!(mount_point = %mount_point.display(), "mounted");
        report_ready();
    };
    let shutdown = async {
        signals.receive().await;
    };
    let result = serve_mount(client, mount_point, options, on_ready, shutdown).await;
    result.with_context(|| format!("cannot serve a mount at {}", mount_point.display()))
}
