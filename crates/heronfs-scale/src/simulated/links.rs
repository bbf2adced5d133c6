//! The progress of pulls: the product's storm control at both hosts, and the building uplinks.
//!
//! Each tick distributes the bytes that the rate limits allow, as a peer's limiter does: by priority,
//! then the oldest transfer first. A reader that starts therefore also slows the running transfers.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use heronfs_peer::storm_control::{
    Direction, LinkCounters, PullPriority, RepairRateLimiter, THROTTLE_NOTICE_INTERVAL,
};
use heronfs_proto::BootTime;
use heronfs_proto::transfer::TrafficClass;
use heronfs_sim::{HostId, LinkModel, Transfer};

/// The payload rate of a 1 Gbit/s link, in bytes per second.
pub const LINK_RATE: f64 = 117e6;
const UPLINK_RATE: f64 = 10.0 * LINK_RATE;
/// Without any traffic, storm control would wait for the interface's counters to be updated.
const GOSSIP_RATE: f64 = 2000.0;
/// A link carries under 3 chunks in this time, so the 4 pulls from one source can keep it full.
pub const LINK_TICK: Duration = Duration::from_millis(100);

/// Why a transfer stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It is complete, or its source is down.
    Ended,
    /// Its source has granted nothing for [`THROTTLE_NOTICE_INTERVAL`].
    Throttled,
}

/// The bytes that one direction of a link may still carry in the tick that ends at `time`.
#[derive(Clone, Copy, Default)]
struct Budget {
    time: Duration,
    total_bytes: f64,
    class_bytes: [Option<f64>; 3],
}

#[derive(Clone, Default)]
struct HostLink {
    control: RepairRateLimiter,
    /// The readers' bytes, which storm control obtains by subtracting its own.
    counters: LinkCounters,
    budgets: [Budget; 2],
}

impl HostLink {
    fn get_budget(&mut self, now: Duration, direction: Direction, class: TrafficClass) -> f64 {
        let (budget, seconds) = (&mut self.budgets[direction as usize], LINK_TICK.as_secs_f64());
        if budget.time != now {
            *budget = Budget { time: now, total_bytes: LINK_RATE * seconds, ..Budget::default() };
        }
        let get_limit = || self.control.get_rate_limit(BootTime::ZERO + now, direction, class);
        let class_bytes = &mut budget.class_bytes[class as usize];
        class_bytes.get_or_insert_with(|| get_limit() * seconds).min(budget.total_bytes)
    }

    /// Spends `bytes`. Also with none, `class` has a backlog.
    fn request_bytes(
        &mut self,
        now: Duration,
        direction: Direction,
        class: TrafficClass,
        bytes: f64,
    ) {
        self.control.record_request(BootTime::ZERO + now, direction, class, bytes);
        let budget = &mut self.budgets[direction as usize];
        budget.total_bytes -= bytes;
        budget.class_bytes[class as usize].iter_mut().for_each(|remaining| *remaining -= bytes);
    }
}

/// One direction of a building's uplink. It knows no classes: TCP flows share it equally.
#[derive(Clone, Copy, Default)]
struct Uplink {
    reader_rate: f64,
    reader_flow_count: u32,
    /// The pulls that moved bytes in the previous tick, and in this one.
    pull_flow_counts: [u32; 2],
}

impl Uplink {
    fn get_pull_rate(&self) -> f64 {
        let pull_count = self.pull_flow_counts[0].max(self.pull_flow_counts[1] + 1);
        let fair_rate = UPLINK_RATE / f64::from(pull_count + self.reader_flow_count);
        fair_rate.max((UPLINK_RATE - self.reader_rate) / f64::from(pull_count))
    }
}

struct Progress {
    remaining_bytes: f64,
    /// The last time at which the transfer did not wait for its source.
    granted_at: Duration,
}

#[derive(Default)]
pub struct Links {
    hosts: Vec<HostLink>,
    /// Indexed by building, then by [`Direction`].
    uplinks: Vec<[Uplink; 2]>,
    transfers: BTreeMap<Transfer, Progress>,
    last_sample_time: Duration,
    /// The bytes of all transfers, also of those that were cancelled or failed.
    pub moved_bytes: f64,
    /// The whole chunk of each transfer that has moved a byte, which is an upper bound.
    pub started_bytes: u64,
    /// The moved bytes between two buildings.
    pub uplink_bytes: f64,
}

/// Returns the building and the direction of each uplink between `source` and `destination`.
fn list_uplinks(
    building_count: usize,
    source: HostId,
    destination: HostId,
) -> impl Iterator<Item = (usize, usize)> + Clone {
    let buildings = [source, destination].map(|host_id| host_id.0 % building_count.max(1));
    buildings.into_iter().zip(0..).filter(move |_| buildings[0] != buildings[1])
}

impl Links {
    /// Creates links whose capacity storm control has already measured, in the second before `now`.
    pub fn new(now: Duration, peer_count: usize, building_count: usize) -> Self {
        let mut link = HostLink { counters: [LINK_RATE as u64; 2], ..HostLink::default() };
        link.control.handle_sample(BootTime::ZERO + (now - Duration::from_secs(1)), [0; 2]);
        link.control.handle_sample(BootTime::ZERO + now, link.counters);
        Self {
            hosts: vec![link; peer_count],
            uplinks: vec![Default::default(); building_count],
            last_sample_time: now,
            ..Self::default()
        }
    }

    /// Sets the readers' traffic since the last call: the source, destination and rate of each flow.
    pub fn set_reader_flows(&mut self, now: Duration, flows: &[(HostId, HostId, f64)]) {
        let mut host_rates = vec![[GOSSIP_RATE; 2]; self.hosts.len()];
        for uplink in self.uplinks.as_flattened_mut() {
            (uplink.reader_rate, uplink.reader_flow_count) = (0.0, 0);
        }
        for &(source, destination, rate) in flows {
            host_rates[source.0][Direction::Send as usize] += rate;
            host_rates[destination.0][Direction::Receive as usize] += rate;
            for (building, direction) in list_uplinks(self.uplinks.len(), source, destination) {
                self.uplinks[building][direction].reader_rate += rate;
                self.uplinks[building][direction].reader_flow_count += 1;
            }
        }
        let elapsed = now - std::mem::replace(&mut self.last_sample_time, now);
        for (link, rates) in self.hosts.iter_mut().zip(host_rates) {
            for (counter, rate) in link.counters.iter_mut().zip(rates) {
                *counter += (rate.min(LINK_RATE) * elapsed.as_secs_f64()) as u64;
            }
            link.control.handle_sample(BootTime::ZERO + now, link.counters);
        }
    }

    /// Moves the bytes of the tick that ends at `now`, and returns the transfers that stop.
    pub fn move_bytes(
        &mut self,
        now: Duration,
        is_running: impl Fn(HostId) -> bool,
    ) -> Vec<(Transfer, Outcome)> {
        for uplink in self.uplinks.as_flattened_mut() {
            uplink.pull_flow_counts = [uplink.pull_flow_counts[1], 0];
        }
        let mut outcomes = Vec::new();
        for (&transfer, progress) in &mut self.transfers {
            let Transfer {
                priority: PullPriority { class, .. },
                start_time,
                source,
                destination,
                ..
            } = transfer;
            if !is_running(source) {
                outcomes.push((transfer, Outcome::Ended));
                continue;
            }
            let send_bytes = self.hosts[source.0].get_budget(now, Direction::Send, class);
            let receive_bytes =
                self.hosts[destination.0].get_budget(now, Direction::Receive, class);
            let uplinks = list_uplinks(self.uplinks.len(), source, destination);
            let rates = uplinks
                .clone()
                .map(|(building, direction)| self.uplinks[building][direction].get_pull_rate());
            let seconds = (now - start_time).min(LINK_TICK).as_secs_f64();
            let path_bytes = rates.fold(LINK_RATE, f64::min) * seconds;
            let bytes = progress.remaining_bytes.min(path_bytes).min(send_bytes).min(receive_bytes);
            // An end sees a request only if the other end does not hold the transfer back.
            if receive_bytes > 0.0 {
                self.hosts[source.0].request_bytes(now, Direction::Send, class, bytes);
            }
            if send_bytes > 0.0 {
                self.hosts[destination.0].request_bytes(now, Direction::Receive, class, bytes);
            }
            if send_bytes > 0.0 || receive_bytes <= 0.0 {
                progress.granted_at = now;
            }
            for (building, direction) in uplinks.filter(|_| bytes > 0.0) {
                self.uplinks[building][direction].pull_flow_counts[1] += 1;
                self.uplink_bytes += if direction == 0 { bytes } else { 0.0 };
            }
            let is_first_grant =
                bytes > 0.0 && progress.remaining_bytes == transfer.byte_count as f64;
            self.started_bytes += if is_first_grant { transfer.byte_count } else { 0 };
            self.moved_bytes += bytes;
            progress.remaining_bytes -= bytes;
            if progress.remaining_bytes <= 0.0 {
                outcomes.push((transfer, Outcome::Ended));
            } else if transfer.may_switch_source
                && now - progress.granted_at >= THROTTLE_NOTICE_INTERVAL
            {
                outcomes.push((transfer, Outcome::Throttled));
            }
        }
        outcomes
    }

    pub fn is_link_busy(&self, host_id: HostId) -> bool {
        self.hosts[host_id.0].control.is_link_busy()
    }
}

/// The handle through which the simulation and the scenario share the links.
#[derive(Clone)]
pub struct SharedLinks(pub Rc<RefCell<Links>>);

impl LinkModel for SharedLinks {
    fn begin_transfer(&mut self, transfer: Transfer) -> Option<Duration> {
        let progress = Progress {
            remaining_bytes: transfer.byte_count as f64,
            granted_at: transfer.start_time,
        };
        self.0.borrow_mut().transfers.insert(transfer, progress);
        None
    }

    fn end_transfer(&mut self, transfer: Transfer) {
        self.0.borrow_mut().transfers.remove(&transfer);
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::{BlobId, ChunkId, VolumeId};

    use super::*;

    /// Returns the share of the link that the running transfers get in the next second.
    fn measure_share(links: &mut Links, flows: &[(HostId, HostId, f64)]) -> f64 {
        let (start_time, start_bytes) = (links.last_sample_time, links.moved_bytes);
        links.set_reader_flows(start_time + Duration::from_secs(1), flows);
        for tick in 1..=10 {
            links.move_bytes(links.last_sample_time + LINK_TICK * tick, |_| true);
        }
        (links.moved_bytes - start_bytes) / LINK_RATE
    }

    fn start_transfer(links: &mut SharedLinks, class: TrafficClass, sequence: u64) -> Transfer {
        let blob_id = BlobId { volume_id: VolumeId(0), epoch: 0, sequence };
        let chunk_id = ChunkId { blob_id, index: 0 };
        let transfer = Transfer {
            priority: PullPriority::new(class, chunk_id),
            start_time: links.0.borrow().last_sample_time,
            source: HostId(0),
            destination: HostId(1),
            chunk_id,
            byte_count: 1 << 40,
            may_switch_source: false,
        };
        links.begin_transfer(transfer);
        transfer
    }

    fn create_links() -> SharedLinks {
        SharedLinks(Rc::new(Links::new(Duration::from_secs(1), 3, 0).into()))
    }

    #[test]
    fn reader_at_either_end_slows_a_running_repair_to_the_floor() {
        let [source, destination, other] = [0, 1, 2].map(HostId);
        for flow in [(source, other, LINK_RATE), (other, destination, LINK_RATE)] {
            let mut shared = create_links();
            start_transfer(&mut shared, TrafficClass::Repair, 0);
            let links = &mut *shared.0.borrow_mut();
            let idle_shares: Vec<_> = (0..10).map(|_| measure_share(links, &[])).collect();
            assert!((0.84..0.86).contains(&idle_shares[9]), "idle shares are {idle_shares:?}");
            let busy_share = measure_share(links, &[flow]);
            assert!((0.039..0.041).contains(&busy_share), "busy share is {busy_share}");
        }
    }

    #[test]
    fn last_copies_go_in_segment_order_and_repairs_oldest_first() {
        for (class, expected_sequence) in [(TrafficClass::LastCopy, 1), (TrafficClass::Repair, 2)] {
            let mut shared = create_links();
            let transfers = [2, 1].map(|sequence| {
                measure_share(&mut shared.0.borrow_mut(), &[]);
                start_transfer(&mut shared, class, sequence)
            });
            let links = &mut *shared.0.borrow_mut();
            let before = transfers.map(|transfer| links.transfers[&transfer].remaining_bytes);
            measure_share(links, &[]);
            let served: Vec<_> = (transfers.iter().zip(before))
                .filter(|&(transfer, bytes)| links.transfers[transfer].remaining_bytes < bytes)
                .map(|(transfer, _)| transfer.chunk_id.blob_id.sequence)
                .collect();
            assert_eq!(served, [expected_sequence]);
        }
    }
}
