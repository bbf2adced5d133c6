//! The settings of a peer. A client validates them too, because it reads the same file.

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::Args;
use clap::builder::BoolishValueParser;
use serde::{Deserialize, Deserializer, de};

use crate::units::{HostPort, Size, TimeSpan};

/// The options of `heronfs peer`, which are also the `[peer]` table of the configuration file.
#[derive(Args, Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct PeerSettings {
    /// Directory of the peer's identity, chunks and index
    #[arg(long, env = "HERONFS_DATA_DIR", value_name = "DIR")]
    #[serde(alias = "data_dir")]
    pub data_dir: Option<PathBuf>,
    /// Bind a data directory of release 0.1.0 to the credential's cluster, even if no root index answers
    #[arg(long, env = "HERONFS_ADOPT_DATA_DIR", value_name = "BOOL", require_equals = true)]
    #[arg(num_args = 0..=1, default_missing_value = "true", value_parser = BoolishValueParser::new())]
    #[serde(alias = "adopt_data_dir")]
    pub adopt_data_dir: Option<bool>,
    /// Further directories for chunks, one on each other disk; repeatable or comma-separated
    #[arg(long, env = "HERONFS_STORAGE_DIRS", value_name = "DIR")]
    #[arg(value_delimiter = ',')]
    #[serde(alias = "storage_dirs")]
    pub storage_dirs: Vec<PathBuf>,
    /// Address to listen on
    #[arg(long, env = "HERONFS_LISTEN", value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// Address that other machines connect to [default: this machine's own]
    #[arg(long, env = "HERONFS_ADVERTISE", value_name = "HOST:PORT")]
    pub advertise: Option<HostPort>,
    /// This machine stays on during nights, weekends and holidays, so it holds more copies and indexes
    #[arg(long, env = "HERONFS_ALWAYS_ON", value_name = "BOOL", require_equals = true)]
    #[arg(num_args = 0..=1, default_missing_value = "true", value_parser = BoolishValueParser::new())]
    #[serde(alias = "always_on")]
    pub always_on: Option<bool>,
    /// Most disk space for chunks, on all disks [default: half of each file system]
    #[arg(long, env = "HERONFS_CAPACITY", value_name = "SIZE")]
    pub capacity: Option<Size>,
    /// Disk space to leave free on each disk [default: 5% of the file system, at most 10GiB]
    #[arg(long, env = "HERONFS_RESERVE", value_name = "SIZE")]
    pub reserve: Option<Size>,
    /// Most chunk bytes per second in each direction [default: no limit]
    #[arg(long, env = "HERONFS_BANDWIDTH_LIMIT", value_name = "SIZE")]
    #[serde(alias = "bandwidth_limit")]
    #[arg(value_parser = parse_bandwidth_limit)]
    #[serde(deserialize_with = "deserialize_bandwidth_limit")]
    pub bandwidth_limit: Option<Size>,
    /// Address of the Prometheus endpoint, /metrics
    #[arg(long, env = "HERONFS_METRICS_LISTEN", value_name = "IP:PORT")]
    #[serde(alias = "metrics_listen")]
    pub metrics_listen: Option<SocketAddr>,
    /// Longest time between SIGTERM and exit [default: 25s]
    #[arg(long, env = "HERONFS_LEAVE_TIMEOUT", value_name = "DURATION")]
    #[serde(alias = "leave_timeout")]
    pub leave_timeout: Option<TimeSpan>,
    /// Refill a segment that stays below its target copy count for this long [default: 72h]
    #[arg(long, env = "HERONFS_ABSENCE_TIMEOUT", value_name = "DURATION")]
    #[serde(alias = "absence_timeout")]
    pub absence_timeout: Option<TimeSpan>,
    /// Verify each chunk once in this period, and the index at least daily [default: 14d]
    #[arg(long, env = "HERONFS_SCRUB_PERIOD", value_name = "DURATION")]
    #[serde(alias = "scrub_period")]
    pub scrub_period: Option<TimeSpan>,
}

/// Other programs take 0 to mean no limit, and here it would stop all transfers.
fn validate_bandwidth_limit(limit: Size) -> Result<Size, String> {
    let cause = "a limit of 0 is invalid; omit the setting for no limit";
    if limit.0 > 0 { Ok(limit) } else { Err(cause.to_owned()) }
}

fn parse_bandwidth_limit(text: &str) -> Result<Size, String> {
    validate_bandwidth_limit(text.parse()?)
}

fn deserialize_bandwidth_limit<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Size>, D::Error> {
    validate_bandwidth_limit(Size::deserialize(deserializer)?).map(Some).map_err(de::Error::custom)
}
