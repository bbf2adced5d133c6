//! Periodic measurements of the host: space, link use, uptime, addresses and seeds.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use heronfs_proto::BootTime;
use heronfs_store::Usage;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::data_plane::DataPlane;
use super::disk::Disk;
use super::host::{
    Interface, find_local_address, get_unix_seconds, resolve_advertised_name, resolve_seeds,
};
use super::position_file::get_position_limit;
use super::state_file::StateWriter;
use super::timer::Timer;
use crate::{HostState, PeerConfig, PeerInput};

/// The interval of space and link measurements.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);
/// The interval at which the advertised address is evaluated again, and uptime is recorded.
const ADDRESS_INTERVAL: Duration = Duration::from_secs(5);
/// The interval at which seed names are resolved again, unless none has resolved yet.
const SEED_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct HostMonitor {
    pub config: Arc<PeerConfig>,
    pub plane: Arc<DataPlane>,
    pub state: Arc<StateWriter>,
    pub bound_address: SocketAddr,
    /// The cache, if other hosts may read from it.
    pub shared_cache: Option<Arc<heronfs_cache::HostCache>>,
}

impl HostMonitor {
    /// Reports each change to the core. Name resolution can take seconds, so it runs beside the
    /// measurements.
    pub(super) async fn run(self, timer: Timer, initial_state: HostState, seeds: Vec<SocketAddr>) {
        let (sender, receiver) = watch::channel(initial_state.address);
        tokio::join!(
            self.track_addresses(seeds, sender),
            self.measure_host(timer, initial_state, receiver)
        );
    }

    async fn measure_host(
        &self,
        mut timer: Timer,
        mut host: HostState,
        address: watch::Receiver<SocketAddr>,
    ) {
        // `Instant` does not count suspend, so a suspended host is down for that time.
        let (started_at, mut recorded_seconds) = (Instant::now(), 0);
        let mut position_limit = None;
        loop {
            timer.sleep_until(BootTime::now() + MEASUREMENT_INTERVAL).await;
            self.plane.pulls.remove_expired();
            self.plane.disks.list_disks().iter().for_each(Disk::sample_device);
            let limit = get_position_limit(&self.plane.network);
            if position_limit.replace(limit) != Some(limit) {
                self.plane.core.send_input(PeerInput::PositionLimit(limit)).await;
            }
            let previous = host;
            let running_seconds = started_at.elapsed().as_secs() - recorded_seconds;
            if running_seconds >= ADDRESS_INTERVAL.as_secs() {
                recorded_seconds += running_seconds;
                host.uptime = self.state.update_state(|state| {
                    // The extra second absorbs the rounding of the two clocks.
                    state.uptime.record_uptime(get_unix_seconds(), running_seconds + 1);
                    state.uptime.rate_uptime(self.config.is_always_on)
                });
            }
            let Usage { used_bytes, capacity_bytes, .. } = self.plane.disks.get_usage();
            let link = self.plane.limiter.measure_link();
            (host.is_link_busy, host.is_downlink_busy) = (link.is_busy, link.is_downlink_busy);
            let address = *address.borrow();
            host = HostState { address, used_bytes, capacity_bytes, ..host };
            // The core holds small changes back, and needs a later report to announce them.
            if host != previous || running_seconds >= ADDRESS_INTERVAL.as_secs() {
                self.plane.core.send_input(PeerInput::HostState(host)).await;
            }
        }
    }

    async fn track_addresses(
        &self,
        mut seeds: Vec<SocketAddr>,
        advertised: watch::Sender<SocketAddr>,
    ) {
        let is_literal = |name: &String| name.parse::<SocketAddr>().is_ok();
        let has_seed_names = !self.config.seeds.iter().all(is_literal);
        let is_address_fixed = match &self.config.advertised_address {
            Some(name) => is_literal(name),
            None => !self.bound_address.ip().is_unspecified(),
        };
        self.use_address(*advertised.borrow());
        if is_address_fixed && !has_seed_names {
            return std::future::pending().await;
        }
        let mut resolved_at = None::<Instant>;
        loop {
            let is_due =
                seeds.is_empty() || resolved_at.is_none_or(|at| at.elapsed() > SEED_INTERVAL);
            if has_seed_names && is_due {
                resolved_at = Some(Instant::now());
                let config = self.config.clone();
                let resolve = move || resolve_seeds(&config.seeds, false);
                // Not on the threads of a disk, which can hang.
                let resolved = spawn_blocking(resolve).await.unwrap_or_default();
                if !resolved.is_empty() && resolved != seeds {
                    seeds = resolved;
                    self.plane.core.send_input(PeerInput::Seeds(seeds.clone())).await;
                }
            }
            if !is_address_fixed && let Some(address) = self.find_address(&seeds).await {
                self.use_address(address);
                advertised.send_replace(address);
            }
            tokio::time::sleep(ADDRESS_INTERVAL).await;
        }
    }

    async fn find_address(&self, seeds: &[SocketAddr]) -> Option<SocketAddr> {
        let remotes = self.state.update_state(|state| state.list_remote_addresses(seeds));
        let (config, bound_address) = (self.config.clone(), self.bound_address);
        let find = move || {
            let name = config.advertised_address.as_ref();
            // After a failure of name resolution, the last address stays.
            let resolved =
                name.map_or(Ok(None), |name| resolve_advertised_name(name, bound_address));
            resolved.ok()?.or_else(|| find_local_address(bound_address, &remotes))
        };
        spawn_blocking(find).await.ok()?
    }

    fn use_address(&self, advertised_address: SocketAddr) {
        self.select_interface(advertised_address);
        if let Some(cache) = &self.shared_cache {
            cache.set_advertised_address(advertised_address);
        }
    }

    fn select_interface(&self, advertised_address: SocketAddr) {
        let ips = [self.bound_address.ip(), advertised_address.ip()];
        self.plane.limiter.set_interface(ips.into_iter().find_map(Interface::find_name));
    }
}
