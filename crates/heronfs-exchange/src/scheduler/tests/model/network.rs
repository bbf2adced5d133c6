//! Links with token buckets and drop-tail queues, a simplified TCP, and hosts whose processes stall.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use heronfs_proto::BootTime;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::Model;

/// The credit of an idle link's token bucket.
const BURST_TIME: Duration = Duration::from_millis(4);
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const INITIAL_WINDOW_SEGMENTS: f64 = 10.0;

#[derive(Clone, Copy)]
pub struct Profile {
    /// The time of one block on a host's link, with all protocol bytes.
    pub block_time: Duration,
    /// The capacity of each zone's uplink, in host links.
    pub zone_link_count: u32,
    pub wire_delay: Duration,
    pub packets_per_block: u64,
    pub segments_per_packet: f64,
    /// A link drops the packets that would wait longer.
    pub queue_limit: Duration,
    /// The packets that one connection may have in its host's queue.
    pub packets_per_socket: u32,
    /// A process runs for about 5 ms at a time. On the slowest host it then waits up to this long.
    pub max_stall: Duration,
    /// Whether each reader learns the capacity of its link from a peer on its host.
    pub has_local_peers: bool,
    /// The time that a disk needs for one chunk. With zero, every chunk is in the page cache.
    pub disk_time: Duration,
}

impl Profile {
    /// 200 Mbit/s with 20 ms queues. TCP small queues make connections share an uplink equally.
    pub const SHORT_QUEUES: Self = Self {
        block_time: Duration::from_micros(2744),
        zone_link_count: 1000,
        wire_delay: Duration::from_micros(100),
        packets_per_block: 4,
        segments_per_packet: 11.0,
        queue_limit: Duration::from_millis(20),
        packets_per_socket: 2,
        max_stall: Duration::from_millis(1),
        has_local_peers: false,
        disk_time: Duration::ZERO,
    };
    /// 200 Mbit/s behind a tunnel: a sender does not see its uplink's queue, and its core is busy.
    pub const DEEP_QUEUES: Self = Self {
        wire_delay: Duration::from_millis(1),
        packets_per_block: 1,
        segments_per_packet: 1.0,
        queue_limit: Duration::from_millis(150),
        packets_per_socket: u32::MAX,
        max_stall: Duration::from_millis(16),
        ..Self::SHORT_QUEUES
    };
    /// 20 Mbit/s, with queues that hold about one block.
    pub const NARROW: Self = Self {
        block_time: Duration::from_micros(27_440),
        queue_limit: Duration::from_millis(30),
        ..Self::SHORT_QUEUES
    };
    /// 1 Gbit/s with 5 ms queues.
    pub const GIGABIT: Self = Self {
        block_time: Duration::from_micros(549),
        queue_limit: Duration::from_millis(5),
        ..Self::SHORT_QUEUES
    };

    /// Returns the profile with cold disks that need `factor` times the link's time for a chunk.
    pub fn with_disks(self, factor: f64) -> Self {
        Self { disk_time: self.block_time.mul_f64(64.0 * factor), ..self }
    }

    /// A quarter of a chunk's time is the seek.
    pub fn get_disk_time(&self, byte_count: u64) -> Duration {
        self.disk_time.mul_f64(0.25 + 0.75 * byte_count as f64 / f64::from(4 << 20))
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Link {
    free_at: BootTime,
}

impl Link {
    /// Returns when a packet that takes `duration` leaves the link, unless it is dropped.
    fn transmit(&mut self, now: BootTime, duration: Duration, limit: Duration) -> Option<BootTime> {
        (self.free_at - now <= limit).then(|| {
            self.free_at = self.free_at.max(BootTime::ZERO + (now - BootTime::ZERO - BURST_TIME));
            self.free_at += duration;
            self.free_at.max(now)
        })
    }
}

pub(super) struct Host {
    pub zone: usize,
    pub off_at: Option<BootTime>,
    /// The queue that other traffic keeps on the uplink.
    uplink_delay: Duration,
    uplink: Link,
    downlink: Link,
    max_stall: Duration,
    /// The current or next stall.
    stall: std::ops::Range<BootTime>,
}

impl Host {
    pub fn new(profile: &Profile, zone: usize, rng: &mut ChaCha8Rng) -> Self {
        let max_stall = profile.max_stall.mul_f64(rng.random_range(0.5f64..1.0).powi(3));
        let (uplink_delay, uplink, downlink, stall) = Default::default();
        Self { zone, off_at: None, uplink_delay, uplink, downlink, max_stall, stall }
    }
}

/// The packets of one connection from its source to its reader.
#[derive(Default)]
pub(super) struct Flow {
    /// The packets that the source has written, that it has sent, and that arrived in order.
    pub written_count: u64,
    pub sent_count: u64,
    pub received_count: u64,
    out_of_order: BTreeSet<u64>,
    lost: VecDeque<u64>,
    in_flight_count: u32,
    /// The packets in the source host's queue.
    queued_count: u32,
    /// The congestion window, beyond the initial one, and the end of the latest recovery.
    extra_segments: f64,
    recovery_end: Option<u64>,
}

impl Model {
    pub fn power_off(&mut self, host: usize, delay: Duration) {
        self.hosts[host].off_at = Some(self.now + delay);
    }

    pub fn delay_uplink(&mut self, host: usize, delay: Duration) {
        self.hosts[host].uplink_delay = delay;
    }

    pub(super) fn is_off(&self, host: usize) -> bool {
        self.hosts[host].off_at.is_some_and(|off_at| off_at <= self.now)
    }

    /// Returns the delay of a small message.
    pub(super) fn get_delay(&self, from: usize, to: usize) -> Duration {
        let (source, target) = (&self.hosts[from], &self.hosts[to]);
        let get_wait = |link: &Link| link.free_at - self.now;
        let zone_wait =
            get_wait(&self.zones[source.zone][0]) + get_wait(&self.zones[target.zone][1]);
        (source.uplink_delay + get_wait(&source.uplink) + get_wait(&target.downlink))
            * u32::from(from != to)
            + zone_wait * u32::from(source.zone != target.zone)
            + self.profile.wire_delay
    }

    /// Runs `action` in a process on `host`, at `time` or at the end of the stall that includes it.
    pub(super) fn schedule_on_host(
        &mut self,
        host: usize,
        time: BootTime,
        action: impl FnOnce(&mut Self) + 'static,
    ) {
        self.schedule(time, move |model| {
            let Host { max_stall, stall, .. } = &mut model.hosts[host];
            if stall.end < model.now {
                let start = model.now + Duration::from_micros(model.rng.random_range(0..10_000));
                *stall = start..start + max_stall.mul_f64(model.rng.random());
            }
            match stall.clone() {
                _ if model.is_off(host) => {}
                stall if stall.contains(&model.now) || stall.end == model.now => {
                    model.schedule(stall.end, action)
                }
                _ => action(model),
            }
        });
    }

    pub(super) fn send_packets(&mut self, index: usize) {
        let Profile { segments_per_packet, packets_per_socket, .. } = self.profile;
        loop {
            let connection = &mut self.connections[index];
            let flow = &mut connection.flow;
            let window = (INITIAL_WINDOW_SEGMENTS + flow.extra_segments) / segments_per_packet;
            if connection.is_closed
                || flow.queued_count >= packets_per_socket
                || f64::from(flow.in_flight_count) >= window
            {
                return;
            }
            let retransmission = flow.lost.pop_front();
            if retransmission.is_none() && flow.sent_count == flow.written_count {
                return;
            }
            let packet = retransmission.unwrap_or(flow.sent_count);
            flow.sent_count += u64::from(retransmission.is_none());
            flow.in_flight_count += 1;
            flow.queued_count += 1;
            self.forward_packet(index, packet, retransmission.is_some(), 0);
            self.refill_socket(index);
        }
    }

    /// Passes a packet through the link with the index `hop` on its path.
    fn forward_packet(&mut self, index: usize, packet: u64, is_repeat: bool, hop: usize) {
        let Profile { block_time, packets_per_block, zone_link_count, .. } = self.profile;
        let Profile { queue_limit, wire_delay, packets_per_socket, .. } = self.profile;
        let (from, to) = (self.connections[index].source_host, self.connections[index].reader_host);
        let (from_zone, to_zone) = (self.hosts[from].zone, self.hosts[to].zone);
        let packet_time = block_time / packets_per_block as u32;
        let (link, duration) = match hop {
            _ if self.is_off(from) => return,
            0 => (&mut self.hosts[from].uplink, packet_time),
            1 => (&mut self.zones[from_zone][0], packet_time / zone_link_count),
            2 => (&mut self.zones[to_zone][1], packet_time / zone_link_count),
            _ => (&mut self.hosts[to].downlink, packet_time),
        };
        let is_visible_queue = hop == 0 && packets_per_socket < u32::MAX;
        let limit = if is_visible_queue { Duration::MAX } else { queue_limit };
        let left_at = match from == to {
            true => Some(self.now + packet_time / 50),
            false => link.transmit(self.now, duration, limit),
        };
        let last_hop_delay = wire_delay + self.hosts[from].uplink_delay * u32::from(from != to);
        self.schedule(
            left_at.unwrap_or(self.now) + last_hop_delay * u32::from(hop == 3),
            move |model| {
                model.connections[index].flow.queued_count -= u32::from(hop == 0);
                match (left_at, hop) {
                    (None, _) => model.lose_packet(index, packet, is_repeat),
                    (_, 3) => model.receive_packet(index, packet),
                    _ if from_zone == to_zone || zone_link_count >= 1000 => {
                        model.forward_packet(index, packet, is_repeat, 3)
                    }
                    _ => model.forward_packet(index, packet, is_repeat, hop + 1),
                }
                if hop == 0 {
                    model.send_packets(index);
                }
            },
        );
    }

    fn lose_packet(&mut self, index: usize, packet: u64, is_repeat: bool) {
        let connection = &self.connections[index];
        let (from, to) = (connection.source_host, connection.reader_host);
        let round_trip = self.get_delay(from, to) + self.get_delay(to, from);
        // Without a later packet, a loss takes a probe to detect, and a lost probe takes a timeout.
        let delay = match (connection.flow.in_flight_count, is_repeat) {
            (1, true) => RETRANSMISSION_TIMEOUT,
            (1, false) => round_trip * 3,
            _ => round_trip,
        };
        self.schedule(self.now + delay, move |model| {
            let flow = &mut model.connections[index].flow;
            flow.in_flight_count -= 1;
            flow.lost.push_back(packet);
            if flow.recovery_end.is_none_or(|end| packet >= end) {
                flow.recovery_end = Some(flow.sent_count);
                let segments = (INITIAL_WINDOW_SEGMENTS + flow.extra_segments) * 0.7;
                flow.extra_segments = segments.max(2.0) - INITIAL_WINDOW_SEGMENTS;
            }
            model.send_packets(index);
        });
    }

    fn receive_packet(&mut self, index: usize, packet: u64) {
        let connection = &mut self.connections[index];
        let flow = &mut connection.flow;
        flow.out_of_order.insert(packet);
        while flow.out_of_order.remove(&flow.received_count) {
            flow.received_count += 1;
        }
        let (from, to) = (connection.source_host, connection.reader_host);
        self.receive_blocks(index);
        self.schedule(self.now + self.get_delay(to, from), move |model| {
            let (flow, acked) =
                (&mut model.connections[index].flow, model.profile.segments_per_packet);
            let segments = INITIAL_WINDOW_SEGMENTS + flow.extra_segments;
            if f64::from(flow.in_flight_count) * acked * 2.0 >= segments {
                flow.extra_segments +=
                    if flow.recovery_end.is_none() { acked } else { acked / segments };
            }
            flow.in_flight_count -= 1;
            model.send_packets(index);
        });
    }
}
