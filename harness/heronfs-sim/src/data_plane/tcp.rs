//! A simplified TCP, for the blocks that a source sends to a scheduler.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::link::{FIRST_HOP, LAST_HOP};
use super::{DataPlane, Profile};

const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const INITIAL_WINDOW_SEGMENTS: f64 = 10.0;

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

impl DataPlane {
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
            self.forward_packet(index, packet, retransmission.is_some(), FIRST_HOP);
            self.refill_socket(index);
        }
    }

    /// Passes a packet through the link with the index `hop` on its path.
    fn forward_packet(&mut self, index: usize, packet: u64, is_repeat: bool, hop: usize) {
        let Profile { block_time, packets_per_block, .. } = self.profile;
        let Profile { queue_limit, wire_delay, packets_per_socket, .. } = self.profile;
        let (from, to) = (self.connections[index].source_host, self.connections[index].reader_host);
        if self.is_off(from) {
            return;
        }
        let slowdown = if hop == FIRST_HOP { self.hosts[from].uplink_slowdown } else { 1 };
        let (now, packet_time) = (self.now, block_time * slowdown / packets_per_block as u32);
        let next_hop = self.list_hops(from, to).iter().copied().find(|&next| next > hop);
        let (link, link_count) = self.get_link(from, to, hop);
        let is_visible_queue = hop == FIRST_HOP && packets_per_socket < u32::MAX;
        let limit = if is_visible_queue { Duration::MAX } else { queue_limit };
        let left_at = match from == to {
            true => Some(now + packet_time / 50),
            false => link.send_packet(now, packet_time / link_count, limit),
        };
        let last_hop_delay = wire_delay + self.hosts[from].uplink_delay * u32::from(from != to);
        self.schedule(
            left_at.unwrap_or(self.now) + last_hop_delay * u32::from(hop == LAST_HOP),
            move |plane| {
                plane.connections[index].flow.queued_count -= u32::from(hop == FIRST_HOP);
                match (left_at, hop) {
                    (None, _) => plane.lose_packet(index, packet, is_repeat),
                    (_, LAST_HOP) => plane.receive_packet(index, packet),
                    _ => {
                        plane.forward_packet(index, packet, is_repeat, next_hop.unwrap_or(LAST_HOP))
                    }
                }
                if hop == FIRST_HOP {
                    plane.send_packets(index);
                }
            },
        );
    }

    fn lose_packet(&mut self, index: usize, packet: u64, is_repeat: bool) {
        let connection = &self.connections[index];
        let (from, to) = (connection.source_host, connection.reader_host);
        let (in_flight_count, round_trip) =
            (connection.flow.in_flight_count, self.get_round_trip(from, to));
        // Without a later packet, a loss takes a probe to detect, and a lost probe takes a timeout.
        let delay = match (in_flight_count, is_repeat) {
            (1, true) => RETRANSMISSION_TIMEOUT,
            (1, false) => round_trip * 3,
            _ => round_trip,
        };
        self.schedule(self.now + delay, move |plane| {
            let flow = &mut plane.connections[index].flow;
            flow.in_flight_count -= 1;
            flow.lost.push_back(packet);
            if flow.recovery_end.is_none_or(|end| packet >= end) {
                flow.recovery_end = Some(flow.sent_count);
                let segments = (INITIAL_WINDOW_SEGMENTS + flow.extra_segments) * 0.7;
                flow.extra_segments = segments.max(2.0) - INITIAL_WINDOW_SEGMENTS;
            }
            plane.send_packets(index);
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
        let acknowledged_at = self.now + self.get_delay(to, from);
        self.schedule(acknowledged_at, move |plane| {
            let (flow, acked) =
                (&mut plane.connections[index].flow, plane.profile.segments_per_packet);
            let segments = INITIAL_WINDOW_SEGMENTS + flow.extra_segments;
            if f64::from(flow.in_flight_count) * acked * 2.0 >= segments {
                flow.extra_segments +=
                    if flow.recovery_end.is_none() { acked } else { acked / segments };
            }
            flow.in_flight_count -= 1;
            plane.send_packets(index);
        });
    }
}
