//! `heronfs peer`

use heronfs_config::PeerSettings;
use heronfs_peer::PeerConfig;

use crate::context::Context;
use crate::exit::UsageError;
use crate::units::{Size, TimeSpan};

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
        adopts_data_directory: arguments.adopt_data_dir.or(file.adopt_data_dir).unwrap_or(false),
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
