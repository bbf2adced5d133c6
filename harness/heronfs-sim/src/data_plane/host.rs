//! A machine of the data plane, whose processes stall and end.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::BootTime;
use rand::RngExt;

use super::DataPlane;
use super::disk::Disk;
use super::holder::BlockServer;
use super::link::Link;
use super::pulls::Limiter;

pub(super) struct Host {
    pub zone: usize,
    pub off_at: Option<BootTime>,
    /// Counts the ends of the peer's process.
    pub process_number: u32,
    /// The queue that other traffic keeps on the uplink.
    pub uplink_delay: Duration,
    /// The rate of both links, as a multiple of the profile's.
    pub link_factor: u32,
    /// The time of a packet on the uplink is multiplied by this.
    pub uplink_slowdown: u32,
    /// The time of a disk job is multiplied by this.
    pub disk_slowdown: f64,
    /// The reader that serves the jobs of this host, once it has had one.
    pub peer_reader: Option<usize>,
    /// The uplink and the downlink.
    pub links: [Link; 2],
    pub disk: Disk,
    pub server: BlockServer,
    pub limiter: Limiter,
    max_stall: Duration,
    /// The current or next stall.
    stall: Range<BootTime>,
}

impl DataPlane {
    /// Adds a host in `zone` whose peer runs. Hosts are numbered from 0.
    pub fn add_host(&mut self, zone: &str) {
        let zone = *self.zone_indexes.entry(zone.to_owned()).or_insert(self.zones.len());
        self.zones.resize(self.zone_indexes.len(), Default::default());
        self.hosts.push(Host {
            zone,
            off_at: None,
            process_number: 0,
            uplink_delay: Duration::ZERO,
            link_factor: 1,
            uplink_slowdown: 1,
            disk_slowdown: 1.0,
            peer_reader: None,
            links: Default::default(),
            disk: Disk::default(),
            server: BlockServer::default(),
            limiter: Limiter::new(self.now, self.profile.get_link_rate()),
            max_stall: self.profile.max_stall.mul_f64(self.rng.random_range(0.5f64..1.0).powi(3)),
            stall: Range::default(),
        });
    }

    /// Makes `host` silent after `delay`.
    pub fn power_off(&mut self, host: usize, delay: Duration) {
        self.schedule(self.now + delay, move |plane| plane.stop_peer(host));
    }

    /// Adds `delay` to everything that `host` sends.
    pub fn delay_uplink(&mut self, host: usize, delay: Duration) {
        self.hosts[host].uplink_delay = delay;
    }

    /// Gives `host` a link with `factor` times the profile's rate.
    pub fn set_link_factor(&mut self, host: usize, factor: u32) {
        self.hosts[host].link_factor = factor;
    }

    /// Makes the disk of `host` take `factor` times the profile's time.
    pub fn set_disk_slowdown(&mut self, host: usize, factor: f64) {
        self.hosts[host].disk_slowdown = factor;
    }

    /// Divides the rate at which `host` sends to schedulers by `divisor`, after `delay`.
    pub fn throttle_uplink(&mut self, host: usize, delay: Duration, divisor: u32) {
        self.schedule(self.now + delay, move |plane| plane.hosts[host].uplink_slowdown = divisor);
    }

    pub(crate) fn start_peer(&mut self, host: usize) {
        self.hosts[host].off_at = None;
    }

    /// Ends the connections, the buffers and the disk jobs of the peer on `host`.
    pub(crate) fn stop_peer(&mut self, host: usize) {
        self.hosts[host].off_at = Some(self.now);
        self.hosts[host].process_number += 1;
        self.end_transfers_from(host);
        self.reset_server(host);
        self.hosts[host].disk.clear_queue();
        self.peer_events.retain(|(host_id, _)| host_id.0 != host);
    }

    pub(super) fn is_off(&self, host: usize) -> bool {
        self.hosts[host].off_at.is_some()
    }

    /// Runs `action` in a process on `host`, at `time` or at the end of the stall that includes it.
    pub(super) fn schedule_on_host(
        &mut self,
        host: usize,
        time: BootTime,
        action: impl FnOnce(&mut Self) + 'static,
    ) {
        self.schedule(time, move |plane| {
            let Host { max_stall, stall, .. } = &mut plane.hosts[host];
            if stall.end < plane.now {
                let start = plane.now + Duration::from_micros(plane.rng.random_range(0..10_000));
                *stall = start..start + max_stall.mul_f64(plane.rng.random());
            }
            match stall.clone() {
                _ if plane.is_off(host) => {}
                stall if stall.contains(&plane.now) || stall.end == plane.now => {
                    plane.schedule(stall.end, action)
                }
                _ => action(plane),
            }
        });
    }
}
