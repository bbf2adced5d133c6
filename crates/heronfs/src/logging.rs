//! Logs on standard error.

use std::io::{self, IsTerminal};

use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use crate::context::Context;
use crate::exit::UsageError;

/// `s3s` logs every refused request, a missing key included, as an error. `fuser` warns of every
/// optional operation that the mount declines.
const DAEMON_FILTER: &str = "info,s3s=off,fuser=error";

/// Logs at the level of `--log`. Without it a daemon logs at `info`, and other commands log nothing
/// and pay nothing for it.
pub fn install_logger(context: &Context, is_daemon: bool) -> anyhow::Result<()> {
    let Some(filter) = context.settings.log.as_deref().or(is_daemon.then_some(DAEMON_FILTER))
    else {
        return Ok(());
    };
    let targets: Targets = filter
        .parse()
        .map_err(|error| UsageError(format!("invalid value {filter:?} for --log: {error}")))?;
    let registry = tracing_subscriber::registry().with(targets);
    // A full disk or a closed pipe under the log must not stop the daemon.
    let layer = tracing_subscriber::fmt::layer().with_writer(io::stderr).log_internal_errors(false);
    if context.is_json {
        registry.with(layer.json()).init();
    } else {
        registry.with(layer.with_ansi(io::stderr().is_terminal())).init();
    }
    Ok(())
}
