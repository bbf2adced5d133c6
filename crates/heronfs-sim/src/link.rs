//! The time that a pull takes on the links.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::transfer::TrafficClass;

use crate::HostId;

/// One chunk on its way from a holder to a peer that pulls it.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    /// The holder.
    pub source: HostId,
    /// The peer that pulls.
    pub destination: HostId,
    /// The length of the chunk.
    pub byte_count: u64,
    /// The priority.
    pub class: TrafficClass,
}

/// Decides how long each [`Transfer`] takes.
pub trait LinkModel {
    /// Returns the duration of a transfer that starts at `now`.
    fn begin_transfer(&mut self, now: Duration, transfer: Transfer) -> Duration;
    /// Ends a transfer, which is complete, cancelled or has failed.
    fn end_transfer(&mut self, now: Duration, transfer: Transfer);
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
    fn begin_transfer(&mut self, _now: Duration, transfer: Transfer) -> Duration {
        let [send_count, receive_count] = self.get_counts(transfer);
        (*send_count, *receive_count) = (*send_count + 1, *receive_count + 1);
        let share_count = f64::from(*send_count.max(receive_count));
        Duration::from_secs_f64(transfer.byte_count as f64 * share_count / self.bytes_per_second)
    }

    fn end_transfer(&mut self, _now: Duration, transfer: Transfer) {
        self.get_counts(transfer).into_iter().for_each(|count| *count -= 1);
    }
}
