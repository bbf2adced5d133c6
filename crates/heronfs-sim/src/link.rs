//! The time that a pull takes on the links.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_peer::storm_control::PullPriority;
use heronfs_proto::ChunkId;

use crate::HostId;

/// One chunk on its way from a holder to a peer that pulls it. Transfers are ordered as a peer's
/// limiter serves them: by priority, then the oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Transfer {
    /// The priority.
    pub priority: PullPriority,
    /// The time at which the source opened the chunk.
    pub start_time: Duration,
    /// The holder.
    pub source: HostId,
    /// The peer that pulls.
    pub destination: HostId,
    /// The chunk.
    pub chunk_id: ChunkId,
    /// The length of the chunk.
    pub byte_count: u64,
    /// The pull tries another source if this one throttles it.
    pub may_switch_source: bool,
}

/// Decides how long each [`Transfer`] takes.
pub trait LinkModel {
    /// Returns the duration of a transfer, or `None` if the scenario ends it with
    /// [`crate::Simulation::complete_transfer`] or [`crate::Simulation::throttle_transfer`].
    fn begin_transfer(&mut self, transfer: Transfer) -> Option<Duration>;
    /// Ends a transfer, which is complete, cancelled or has failed.
    fn end_transfer(&mut self, transfer: Transfer);
}

/// Gives a transfer an equal share of the busier of its two links, as counted when it starts.
#[derive(Debug)]
pub struct FairShareLinks {
    bytes_per_second: f64,
    /// The transfers that each host sends and receives.
    send_counts: BTreeMap<HostId, u32>,
    receive_counts: BTreeMap<HostId, u32>,
}

impl FairShareLinks {
    /// Creates full-duplex links of one rate.
    pub fn new(bytes_per_second: f64) -> Self {
        Self { bytes_per_second, send_counts: BTreeMap::new(), receive_counts: BTreeMap::new() }
    }

    fn get_counts(&mut self, transfer: Transfer) -> [&mut u32; 2] {
        [
            self.send_counts.entry(transfer.source).or_default(),
            self.receive_counts.entry(transfer.destination).or_default(),
        ]
    }
}

impl LinkModel for FairShareLinks {
    fn begin_transfer(&mut self, transfer: Transfer) -> Option<Duration> {
        let [send_count, receive_count] = self.get_counts(transfer);
        (*send_count, *receive_count) = (*send_count + 1, *receive_count + 1);
        let share_count = f64::from(*send_count.max(receive_count));
        let seconds = transfer.byte_count as f64 * share_count / self.bytes_per_second;
        Some(Duration::from_secs_f64(seconds))
    }

    fn end_transfer(&mut self, transfer: Transfer) {
        self.get_counts(transfer).into_iter().for_each(|count| *count -= 1);
    }
}
