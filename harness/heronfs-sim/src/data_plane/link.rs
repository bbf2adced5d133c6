//! One direction of a host's link or of a zone's uplink. Three kinds of traffic share it: the
//! packets of schedulers, the whole chunks of chunk readers, and the bytes of pulls in each tick.
//! Each amount is the time that it takes on the otherwise idle link.

use std::time::Duration;

use heronfs_peer::repair_rate::Direction::{Receive, Send};
use heronfs_proto::BootTime;

use super::DataPlane;

/// The credit of an idle link's token bucket.
const BURST_TIME: Duration = Duration::from_millis(4);
/// Where readers and pulls could each fill a link, TCP gives the pulls this share.
const CONTENDED_PULL_SHARE: f64 = 0.5;
/// The position on a path of the sender's and of the receiver's own link.
pub(super) const FIRST_HOP: usize = 0;
pub(super) const LAST_HOP: usize = 3;

#[derive(Clone, Copy, Default)]
pub(super) struct Link {
    packets_end: BootTime,
    /// When the queued chunks will have left, and the time of each.
    chunks_end: BootTime,
    chunk_time: Duration,
    /// The total of packets and chunks, and its value at `tick_start`.
    reader_time: Duration,
    sampled_reader_time: Duration,
    /// The bytes that pulls are granted at `tick_start` occupy the link until `tick_end`.
    tick_start: BootTime,
    tick_end: BootTime,
    reader_share: f64,
    pull_share: f64,
    /// The pulls that moved bytes in the previous tick, and in this one.
    pull_counts: [u32; 2],
}

impl Link {
    /// Returns the time for which a new packet waits.
    pub fn get_queue_delay(&self, now: BootTime) -> Duration {
        self.packets_end - now
    }

    /// Returns when a packet of `duration` leaves the link, unless it is dropped. Packets get an
    /// equal share with each queued chunk.
    pub fn send_packet(
        &mut self,
        now: BootTime,
        duration: Duration,
        queue_limit: Duration,
    ) -> Option<BootTime> {
        (self.get_queue_delay(now) <= queue_limit).then(|| {
            let duration = self.charge_reader(now, duration);
            let mut flow_count = 1;
            if now < self.chunks_end {
                flow_count += (self.chunks_end - now).div_duration_f64(self.chunk_time) as u32 + 1;
                self.chunks_end += duration;
            }
            let start = self.packets_end.max(BootTime::ZERO + (now - BootTime::ZERO - BURST_TIME));
            self.packets_end = start + duration * flow_count;
            self.packets_end.max(now)
        })
    }

    /// Returns when a chunk of `duration` has left the link.
    pub fn send_chunk(&mut self, now: BootTime, duration: Duration) -> BootTime {
        self.chunk_time = self.charge_reader(now, duration);
        self.chunks_end = self.chunks_end.max(now) + self.chunk_time;
        self.chunks_end
    }

    /// Returns the time that `duration` of a reader's traffic takes beside the pulls.
    fn charge_reader(&mut self, now: BootTime, duration: Duration) -> Duration {
        self.reader_time += duration;
        match now < self.tick_end {
            true => duration.div_f64(1.0 - self.pull_share.min(CONTENDED_PULL_SHARE)),
            false => duration,
        }
    }

    /// Returns the total of the readers' traffic that has left the link.
    pub fn get_reader_time(&self, now: BootTime) -> Duration {
        self.reader_time.saturating_sub(self.chunks_end - now)
    }

    /// Returns the share of the tick at `now` that one more pull can get. If the link is full of
    /// readers' traffic, that has `reader_flow_count` flows; with `None`, pulls take turns.
    pub fn get_pull_share(
        &mut self,
        now: BootTime,
        tick: Duration,
        reader_flow_count: Option<u32>,
    ) -> f64 {
        if self.tick_start != now {
            let reader_time = self.get_reader_time(now);
            let added_time = reader_time.saturating_sub(self.sampled_reader_time);
            self.reader_share = added_time.div_duration_f64(now - self.tick_start).min(1.0);
            self.pull_counts = [self.pull_counts[1] * u32::from(self.tick_end == now), 0];
            (self.sampled_reader_time, self.pull_share) = (reader_time, 0.0);
            (self.tick_start, self.tick_end) = (now, now + tick);
        }
        let spare_share = 1.0 - self.reader_share;
        let flow_share = reader_flow_count.map_or(1.0, |flow_count| {
            let pull_count = f64::from(self.pull_counts[0].max(self.pull_counts[1] + 1));
            let fair_share = 1.0 / (pull_count + f64::from(flow_count) * self.reader_share);
            fair_share.max(spare_share / pull_count)
        });
        (spare_share.max(CONTENDED_PULL_SHARE) - self.pull_share).clamp(0.0, flow_share)
    }

    /// Records that a pull uses `share` of the current tick.
    pub fn add_pull(&mut self, share: f64) {
        self.pull_share += share;
        self.pull_counts[1] += 1;
    }
}

impl DataPlane {
    /// Returns the positions of the links between two hosts that can be a bottleneck.
    pub(super) fn list_hops(&self, from: usize, to: usize) -> &'static [usize] {
        if from == to {
            &[]
        } else if self.hosts[from].zone == self.hosts[to].zone
            || self.profile.zone_link_count.is_none()
        {
            &[FIRST_HOP, LAST_HOP]
        } else {
            &[FIRST_HOP, 1, 2, LAST_HOP]
        }
    }

    /// Returns the link at `hop` between two hosts, and its capacity in host links.
    pub(super) fn get_link(&mut self, from: usize, to: usize, hop: usize) -> (&mut Link, u32) {
        let link_count = self.profile.zone_link_count.unwrap_or(1);
        let [from_factor, to_factor] = [from, to].map(|host| self.hosts[host].link_factor);
        match hop {
            FIRST_HOP => (&mut self.hosts[from].links[Send as usize], from_factor),
            1 => (&mut self.zones[self.hosts[from].zone][Send as usize], link_count),
            2 => (&mut self.zones[self.hosts[to].zone][Receive as usize], link_count),
            _ => (&mut self.hosts[to].links[Receive as usize], to_factor),
        }
    }

    /// Returns the delay of a small message.
    pub(super) fn get_delay(&mut self, from: usize, to: usize) -> Duration {
        let (now, hops) = (self.now, self.list_hops(from, to).iter());
        let queue_delay: Duration =
            hops.map(|&hop| self.get_link(from, to, hop).0.get_queue_delay(now)).sum();
        queue_delay
            + self.hosts[from].uplink_delay * u32::from(from != to)
            + self.profile.wire_delay
    }

    /// Returns the time of a small request and its reply.
    pub(super) fn get_round_trip(&mut self, from: usize, to: usize) -> Duration {
        self.get_delay(from, to) + self.get_delay(to, from)
    }
}
