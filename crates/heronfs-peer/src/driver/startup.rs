//! Opens the data directory and builds the core from it.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use heronfs_index::{FileStorage, IndexStorage, SalvageError};
use heronfs_net::Network;
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BootTime, Contact, Incarnation};
use heronfs_replica::ReplicaConfig;
use heronfs_ring::RingConfig;

use super::PeerError;
use super::cluster_file::check_cluster_id;
use super::demotion::is_enrolled;
use super::disk_set::DiskSet;
use super::enrollment::{load_peer_credential, prepare_identity};
use super::feature_level::load_feature_level;
use super::history_files::load_history;
use super::host::{find_local_address, get_unix_seconds, resolve_advertised_name};
use super::position_file::{get_position_limit, load_positions};
use super::state_file::StateWriter;
use super::storage_directories::Stores;
use crate::{CoreConfig, HostState, MAX_ZONE_BYTES, PeerConfig, PeerCore};

pub(super) const INDEX_FILE: &str = "index.redb";

/// See [`FileStorage::salvage`]. The caller holds the lock on `data_directory`.
pub fn salvage_index(data_directory: &Path) -> Result<Option<&'static str>, SalvageError> {
    FileStorage::new(data_directory.join(INDEX_FILE)).salvage()
}

/// What a peer holds before it listens.
pub(super) struct Resources {
    pub network: Network,
    pub stores: Stores,
    pub state: Arc<StateWriter>,
    pub index_path: PathBuf,
}

impl Resources {
    pub(super) fn open(config: &PeerConfig) -> Result<Self, PeerError> {
        if config.zone.len() > MAX_ZONE_BYTES {
            let length = config.zone.len();
            let cause = format!("zone has {length} bytes, the limit is {MAX_ZONE_BYTES}");
            return Err(PeerError::InvalidSetting(cause));
        }
        heronfs_net::prepare_descriptor_table();
        let credential = load_peer_credential(config)?;
        if let Some(warning) = credential.get_expiry_warning(SystemTime::now()) {
            tracing::warn!("{warning}");
        }
        let directory = &config.data_directory;
        check_cluster_id(config, &credential)?;
        let feature_level = load_feature_level(directory)?;
        let stores = Stores::open(config, &credential)?;
        prepare_identity(directory)?;
        let network = match credential.is_fleet() {
            true => Network::new(&credential.derive_peer(directory)?)?,
            false => Network::new(&credential)?,
        };
        network.raise_feature_level(feature_level);
        Ok(Self {
            network,
            stores,
            state: Arc::new(StateWriter::load(directory)?),
            index_path: directory.join(INDEX_FILE),
        })
    }

    pub(super) fn measure_host(
        &self,
        config: &PeerConfig,
        disks: &DiskSet,
        bound_address: SocketAddr,
        seeds: &[SocketAddr],
    ) -> HostState {
        let (remotes, uptime) = self.state.update_state(|state| {
            state.uptime.record_uptime(get_unix_seconds(), 0);
            (state.list_remote_addresses(seeds), state.uptime.rate_uptime(config.is_always_on))
        });
        // The host monitor corrects the address once the network and name resolution work.
        let resolved_address = config.advertised_address.as_ref().and_then(|name| {
            let cause = match resolve_advertised_name(name, bound_address) {
                Ok(Some(address)) => return Some(address),
                Ok(None) => "it resolves to a loopback address".to_owned(),
                Err(error) => error.to_string(),
            };
            tracing::warn!(name, cause, "advertising the host's own address instead of the name");
            None
        });
        let address = (resolved_address.or_else(|| find_local_address(bound_address, &remotes)))
            .unwrap_or((Ipv4Addr::LOCALHOST, bound_address.port()).into());
        let usage = disks.get_usage();
        let (used_bytes, capacity_bytes) = (usage.used_bytes, usage.capacity_bytes);
        HostState {
            address,
            used_bytes,
            capacity_bytes,
            uptime,
            is_link_busy: false,
            is_downlink_busy: false,
        }
    }

    pub(super) fn build_core(
        &self,
        config: &PeerConfig,
        disks: &DiskSet,
        host: HostState,
        seeds: Vec<SocketAddr>,
    ) -> Result<PeerCore, PeerError> {
        let state = self.state.update_state(|state| state.clone());
        let contact = Contact { peer_id: self.network.identity().key_id, address: host.address };
        let is_storage_peer = self.network.identity().is_storage_peer();
        let defaults = PeerInfo::new(contact, Incarnation(rand::random()));
        let local = PeerInfo {
            zone: config.zone.clone(),
            host_id: heronfs_net::get_host_id().unwrap_or(defaults.host_id),
            retiring: state.is_retiring,
            storage_only: is_storage_peer || is_enrolled(&config.data_directory),
            used_bytes: host.used_bytes,
            capacity_bytes: host.capacity_bytes,
            host_name: rustix::system::uname().nodename().to_string_lossy().into_owned(),
            ..defaults
        };
        let mut replica =
            ReplicaConfig::new(self.network.parameters(), get_unix_seconds(), rand::random());
        replica.absence_timeout = config.absence_timeout;
        let recent_neighbors = state.recent_neighbors;
        let core_config = CoreConfig {
            history: load_history(&config.data_directory, recent_neighbors.len())?,
            ring: RingConfig { local, seeds, recent_neighbors, random_seed: rand::random() },
            replica,
            uptime: host.uptime,
            positions: load_positions(&config.data_directory)?
                .limit_to(get_position_limit(&self.network)),
            has_index_database: !is_storage_peer
                && FileStorage::new(self.index_path.clone()).exists(),
            leave_timeout: config.leave_timeout,
        };
        let metadata = disks.list_disks()[0].store().load_segment_metadata()?;
        Ok(PeerCore::new(BootTime::now(), core_config, disks.get_inventory(), metadata))
    }
}
