//! When the copies near each local position may move.

use std::time::Duration;

use heronfs_proto::replica::KeyRange;
use heronfs_proto::{BootTime, RingKey, RingPositions};
use heronfs_ring::{SWARM_PEERS_PER_SIDE, View};

/// Copies move only after no peer has joined nearby for this long, so that they move once.
const MOVE_DELAY: Duration = Duration::from_secs(30);

/// Some peer is always joining near one of a large peer's positions, so each has its own delay.
#[derive(Debug, Default)]
pub(crate) struct MoveDelay {
    /// For each local position: the keys around it, and the end of its delay.
    positions: Vec<(KeyRange, BootTime)>,
}

impl MoveDelay {
    /// Follows the view. A new local position starts with a delay.
    pub fn update_ranges(&mut self, now: BootTime, view: &View) {
        let mut end_times = self.positions.iter().map(|(_, end_time)| *end_time);
        let ranges = view.list_member_ranges(SWARM_PEERS_PER_SIDE + 2);
        self.positions =
            ranges.map(|range| (range, end_times.next().unwrap_or(now + MOVE_DELAY))).collect();
    }

    /// Restarts the delays near `positions`. A neighbor that replaces a departed one at the edge of
    /// the view is not near.
    pub fn record_join(&mut self, now: BootTime, view: &View, positions: RingPositions) {
        self.update_ranges(now, view);
        for (range, end_time) in &mut self.positions {
            if positions.list_keys().any(|key| range.contains(key)) {
                *end_time = now + MOVE_DELAY;
            }
        }
    }

    /// Returns the time from which the copies at `key` may move.
    pub fn get_move_time(&self, key: RingKey) -> BootTime {
        let positions = self.positions.iter().filter(|(range, _)| range.contains(key));
        positions.map(|(_, end_time)| *end_time).max().unwrap_or(BootTime::ZERO)
    }
}
