//! `heronfs peer`

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::Args;
use clap::builder::BoolishValueParser;
use heronfs_peer::PeerConfig;
use serde::{Deserialize, Deserializer, de};

use crate::context::Context;
use crate::exit::UsageError;
use crate::units::{HostPort, Size, TimeSpan};

/// The options of `heronfs peer`, which are also the `[peer]` table of the configuration file.
#[derive(Args, Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct PeerSettings {
    /// Directory of the peer's identity, chunks and index
    #[arg(long, env = "HERONFS_DATA_DIR", value_name = "DIR")]
    #[serde(alias = "data_dir")]
    pub data_dir: Option<PathBuf>,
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
    advertise: Option<HostPort>,
    /// This machine stays on during nights, weekends and holidays, so it holds more copies and indexes
    #[arg(long, env = "HERONFS_ALWAYS_ON", value_name = "BOOL", require_equals = true)]
    #[arg(num_args = 0..=1, default_missing_value = "true", value_parser = BoolishValueParser::new())]
    #[serde(alias = "always_on")]
    always_on: Option<bool>,
    /// Most disk space for chunks, on all disks [default: half of each file system]
    #[arg(long, env = "HERONFS_CAPACITY", value_name = "SIZE")]
    capacity: Option<Size>,
    /// Disk space to leave free on each disk [default: 5% of the file system, at most 10GiB]
    #[arg(long, env = "HERONFS_RESERVE", value_name = "SIZE")]
    reserve: Option<Size>,
    /// Most chunk bytes per second in each direction [default: no limit]
    #[arg(long, env = "HERONFS_BANDWIDTH_LIMIT", value_name = "SIZE")]
    #[serde(alias = "bandwidth_limit")]
    #[arg(value_parser = parse_bandwidth_limit)]
    #[serde(deserialize_with = "deserialize_bandwidth_limit")]
    bandwidth_limit: Option<Size>,
    /// Address of the Prometheus endpoint, /metrics
    #[arg(long, env = "HERONFS_METRICS_LISTEN", value_name = "IP:PORT")]
    #[serde(alias = "metrics_listen")]
    metrics_listen: Option<SocketAddr>,
    /// Longest time between SIGTERM and exit [default: 25s]
    #[arg(long, env = "HERONFS_LEAVE_TIMEOUT", value_name = "DURATION")]
    #[serde(alias = "leave_timeout")]
    leave_timeout: Option<TimeSpan>,
    /// Refill a segment that stays below its target copy count for this long [default: 72h]
    #[arg(long, env = "HERONFS_ABSENCE_TIMEOUT", value_name = "DURATION")]
    #[serde(alias = "absence_timeout")]
    absence_timeout: Option<TimeSpan>,
    /// Verify each chunk once in this period, and the index at least daily [default: 14d]
    #[arg(long, env = "HERONFS_SCRUB_PERIOD", value_name = "DURATION")]
    #[serde(alias = "scrub_period")]
    scrub_period: Option<TimeSpan>,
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

pub fn run(arguments: PeerSettings, context: &Context) -> anyhow::Result<()> {
    let config = build_config(arguments, context)?;
    Ok(heronfs_peer::run(config, |contact| {
        tracing::info!(peer_id = %contact.peer_id, address = %contact.address, "the peer is ready");
        crate::systemd::register_service(contact);
    })?)
}

fn build_config(arguments: PeerSettings, context: &Context) -> Result<PeerConfig, UsageError> {
    let file = context.settings.peer.clone();
    let data_directory = arguments.data_dir.or(file.data_dir);
    let listen_address = arguments.listen.or(file.listen);
    let defaults = PeerConfig::new(
        context.settings.credential.clone(),
        data_directory.ok_or_else(|| UsageError::for_missing("--data-dir", "HERONFS_DATA_DIR"))?,
        listen_address.ok_or_else(|| UsageError::for_missing("--listen", "HERONFS_LISTEN"))?,
    );
    let select_size = |argument: Option<Size>, key| argument.or(key).map(|size| size.0);
    let select_span =
        |argument: Option<TimeSpan>, key, default| argument.or(key).map_or(default, |span| span.0);
    Ok(PeerConfig {
        storage_directories: match arguments.storage_dirs.is_empty() {
            true => file.storage_dirs,
            false => arguments.storage_dirs,
        },
        advertised_address: arguments.advertise.or(file.advertise).map(|address| address.0),
        seeds: context.list_seeds(),
        zone: context.settings.zone.clone().unwrap_or_default().0,
        is_always_on: arguments.always_on.or(file.always_on).unwrap_or(false),
        capacity_bytes: select_size(arguments.capacity, file.capacity),
        reserve_bytes: select_size(arguments.reserve, file.reserve),
        cache_size: context.settings.cache_size.map(|size| size.0),
        is_sharing: context.settings.no_share != Some(true),
        bandwidth_limit: select_size(arguments.bandwidth_limit, file.bandwidth_limit),
        metrics_address: arguments.metrics_listen.or(file.metrics_listen),
        leave_timeout: select_span(
            arguments.leave_timeout,
            file.leave_timeout,
            defaults.leave_timeout,
        ),
        absence_timeout: select_span(
            arguments.absence_timeout,
            file.absence_timeout,
            defaults.absence_timeout,
        ),
        scrub_period: select_span(arguments.scrub_period, file.scrub_period, defaults.scrub_period),
        ..defaults
    })
}
