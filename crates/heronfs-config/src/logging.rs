//! Logs on standard error.

use std::io::{self, IsTerminal};
use std::str::FromStr;

use serde::Deserialize;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

/// `s3s` logs every refused request, a missing key included, as an error. `fuser` warns of every
/// optional operation that the mount declines.
const DAEMON_FILTER: &str = "info,s3s=off,fuser=error";

/// A list of levels and of `TARGET=LEVEL` items.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct LogFilter(Targets);

impl FromStr for LogFilter {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        // `Targets` takes any other word for a target, so a misspelled level would disable the log.
        for item in text.split(',').filter(|item| !item.contains('=')) {
            item.parse::<LevelFilter>().map_err(|error| format!("{item:?}: {error}"))?;
        }
        text.parse().map(Self).map_err(|error| error.to_string())
    }
}

impl TryFrom<String> for LogFilter {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl LogFilter {
    /// Returns the filter of a daemon without `--log`. Other commands then log nothing.
    pub fn for_daemon() -> Self {
        DAEMON_FILTER.parse().expect("the filter is valid")
    }

    /// Logs with this filter, unless the process already has a logger.
    pub fn install_logger(self, is_json: bool) {
        let registry = tracing_subscriber::registry().with(self.0);
        // A full disk or a closed pipe under the log must not stop the daemon.
        let layer =
            tracing_subscriber::fmt::layer().with_writer(io::stderr).log_internal_errors(false);
        let _ = match is_json {
            true => registry.with(layer.json()).try_init(),
            false => registry.with(layer.with_ansi(io::stderr().is_terminal())).try_init(),
        };
    }
}
