//! The time that a pull takes: the product's storm control at both hosts, and the building uplinks.
//!
//! Each class of each link is a queue. A transfer's duration must be known when it starts, so it is
//! computed at the rate of an idle link, and the time that the queue then loses to readers and to
//! higher classes delays the following transfers.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use heronfs_peer::storm_control::{Direction, LinkCounters, StormControl};
use heronfs_proto::BootTime;
use heronfs_proto::transfer::TrafficClass;
use heronfs_sim::{HostId, LinkModel, Transfer};

/// The payload rate of a 1 Gbit/s link, in bytes per second.
pub const LINK_RATE: f64 = 117e6;
const UPLINK_RATE: f64 = 10.0 * LINK_RATE;
/// Pulls are TCP flows among the readers' flows, so they get this share of a saturated uplink.
const MIN_UPLINK_SHARE: f64 = 0.1;

const CLASSES: [TrafficClass; 3] =
    [TrafficClass::LastCopy, TrafficClass::Repair, TrafficClass::Background];

/// Bytes per second, indexed by [`Direction`].
pub type Rates = [f64; 2];

#[derive(Clone, Copy, Default)]
struct Queue {
    transfer_count: u32,
    busy_until: Duration,
}

impl Queue {
    /// Returns the time at which `byte_count` bytes that are added at `now` have passed.
    fn enqueue(&mut self, now: Duration, byte_count: u64, rate: f64) -> Duration {
        let start = now.max(self.busy_until);
        self.transfer_count += 1;
        self.busy_until = start + Duration::from_secs_f64(byte_count as f64 / rate);
        self.busy_until
    }

    /// Accounts for `elapsed` time in which the queue had only `share` of its rate.
    fn add_delay(&mut self, elapsed: Duration, share: f64) {
        self.busy_until += elapsed.mul_f64((1.0 - share).max(0.0));
    }
}

#[derive(Clone, Default)]
struct HostLink {
    control: StormControl,
    counters: LinkCounters,
    /// Indexed by direction, then by class.
    queues: [[Queue; 3]; 2],
}

impl HostLink {
    fn delay_queues(&mut self, now: BootTime, elapsed: Duration, idle_rates: [f64; 3]) {
        for direction in [Direction::Send, Direction::Receive] {
            let queues = self.queues[direction as usize].iter_mut().zip(CLASSES);
            for (queue, class) in queues.filter(|(queue, _)| queue.transfer_count > 0) {
                // A request without bytes tells storm control that the class has a backlog.
                let _ = self.control.request_bytes(now, direction, class, 0);
                let rate = self.control.get_rate_limit(now, direction, class);
                queue.add_delay(elapsed, rate / idle_rates[class as usize]);
            }
        }
    }
}

#[derive(Clone, Default)]
struct Uplink {
    reader_rates: Rates,
    queues: [Queue; 2],
}

pub struct Links {
    hosts: Vec<HostLink>,
    uplinks: Vec<Uplink>,
    /// The rate of each class on an idle link.
    idle_rates: [f64; 3],
    last_sample_time: Duration,
    /// The bytes of all transfers that started, also those that were cancelled or failed.
    pub started_bytes: u64,
    /// Those between two buildings.
    pub uplink_bytes: u64,
}

impl Links {
    /// Creates links whose capacity storm control has already measured, in the second before `now`.
    pub fn new(now: Duration, peer_count: usize, building_count: usize) -> Self {
        let mut link = HostLink { counters: [LINK_RATE as u64; 2], ..HostLink::default() };
        link.control.handle_sample(BootTime::ZERO + (now - Duration::from_secs(1)), [0; 2]);
        link.control.handle_sample(BootTime::ZERO + now, link.counters);
        let (mut idle_control, idle_time) =
            (link.control.clone(), BootTime::ZERO + now + Duration::from_secs(20));
        idle_control.handle_sample(idle_time, link.counters);
        let idle_rates =
            CLASSES.map(|class| idle_control.get_rate_limit(idle_time, Direction::Send, class));
        let (hosts, uplinks) = (vec![link; peer_count], vec![Uplink::default(); building_count]);
        Self {
            hosts,
            uplinks,
            idle_rates,
            last_sample_time: now,
            started_bytes: 0,
            uplink_bytes: 0,
        }
    }

    /// Returns the uplinks that traffic from `source` to `destination` crosses, if any.
    fn find_uplinks(&self, source: HostId, destination: HostId) -> Option<[usize; 2]> {
        let find_building = |host_id: HostId| host_id.0.checked_rem(self.uplinks.len());
        let buildings = [find_building(source)?, find_building(destination)?];
        (buildings[0] != buildings[1]).then_some(buildings)
    }

    /// Sets the readers' traffic since the last call: the source, destination and rate of each flow.
    pub fn set_reader_flows(&mut self, now: Duration, flows: &[(HostId, HostId, f64)]) {
        let mut host_rates = vec![Rates::default(); self.hosts.len()];
        self.uplinks.iter_mut().for_each(|uplink| uplink.reader_rates = Rates::default());
        for &(source, destination, rate) in flows {
            host_rates[source.0][Direction::Send as usize] += rate;
            host_rates[destination.0][Direction::Receive as usize] += rate;
            for (direction, building) in
                self.find_uplinks(source, destination).into_iter().flatten().enumerate()
            {
                self.uplinks[building].reader_rates[direction] += rate;
            }
        }
        let elapsed = now - std::mem::replace(&mut self.last_sample_time, now);
        for (link, rates) in self.hosts.iter_mut().zip(host_rates) {
            for (counter, rate) in link.counters.iter_mut().zip(rates) {
                *counter += (rate.min(LINK_RATE) * elapsed.as_secs_f64()) as u64;
            }
            link.control.handle_sample(BootTime::ZERO + now, link.counters);
            link.delay_queues(BootTime::ZERO + now, elapsed, self.idle_rates);
        }
        for uplink in &mut self.uplinks {
            for (queue, reader_rate) in uplink.queues.iter_mut().zip(uplink.reader_rates) {
                if queue.transfer_count > 0 {
                    queue.add_delay(
                        elapsed,
                        (1.0 - reader_rate / UPLINK_RATE).max(MIN_UPLINK_SHARE),
                    );
                }
            }
        }
    }

    pub fn is_link_busy(&self, host_id: HostId) -> bool {
        self.hosts[host_id.0].control.is_link_busy()
    }
}

/// The handle through which the simulation and the scenario share the links.
#[derive(Clone)]
pub struct SharedLinks(pub Rc<RefCell<Links>>);

fn list_ends(transfer: Transfer) -> [(Direction, HostId); 2] {
    [(Direction::Send, transfer.source), (Direction::Receive, transfer.destination)]
}

impl LinkModel for SharedLinks {
    fn begin_transfer(&mut self, now: Duration, transfer: Transfer) -> Duration {
        let links = &mut *self.0.borrow_mut();
        let Transfer { source, destination, byte_count, class } = transfer;
        let mut end_time = now;
        for (direction, host_id) in list_ends(transfer) {
            let queue = &mut links.hosts[host_id.0].queues[direction as usize][class as usize];
            end_time =
                end_time.max(queue.enqueue(now, byte_count, links.idle_rates[class as usize]));
        }
        links.started_bytes += byte_count;
        if let Some(buildings) = links.find_uplinks(source, destination) {
            links.uplink_bytes += byte_count;
            for (direction, building) in buildings.into_iter().enumerate() {
                let queue = &mut links.uplinks[building].queues[direction];
                end_time = end_time.max(queue.enqueue(now, byte_count, UPLINK_RATE));
            }
        }
        end_time - now
    }

    fn end_transfer(&mut self, _now: Duration, transfer: Transfer) {
        let links = &mut *self.0.borrow_mut();
        for (direction, host_id) in list_ends(transfer) {
            links.hosts[host_id.0].queues[direction as usize][transfer.class as usize]
                .transfer_count -= 1;
        }
        let buildings = links.find_uplinks(transfer.source, transfer.destination);
        for (direction, building) in buildings.into_iter().flatten().enumerate() {
            links.uplinks[building].queues[direction].transfer_count -= 1;
        }
    }
}
