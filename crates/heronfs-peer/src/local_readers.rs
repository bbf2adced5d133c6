//! Counts the processes on this host that announce a read, so that they can share its link equally.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::control::ANNOUNCE_INTERVAL;

/// A read is over when its reader has been silent for this long.
pub(crate) const ANNOUNCEMENT_LIFETIME: Duration = ANNOUNCE_INTERVAL.saturating_mul(2);

/// The first and the latest announcement on each connection, whose number the listener bounds.
#[derive(Debug, Default)]
pub(crate) struct LocalReaders(BTreeMap<SocketAddr, Range<BootTime>>);

impl LocalReaders {
    /// Returns the number of other readers. One that was last heard before the first announcement
    /// from `address` does not count: it may be the previous read of the same job.
    pub(crate) fn record_announcement(&mut self, now: BootTime, address: SocketAddr) -> u32 {
        self.0.retain(|_, times| now - times.end < ANNOUNCEMENT_LIFETIME);
        let first_time = self.0.remove(&address).map_or(now, |times| times.start);
        let other_count = self.0.values().filter(|times| times.end > first_time).count();
        self.0.insert(address, first_time..now);
        other_count as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of `announcements` is a time in milliseconds and the reader's port.
    fn count_others<const N: usize>(announcements: [(u64, u16); N]) -> [u32; N] {
        let mut readers = LocalReaders::default();
        announcements.map(|(millis, port)| {
            let now = BootTime::ZERO + Duration::from_millis(millis);
            readers.record_announcement(now, ([127, 0, 0, 1], port).into())
        })
    }

    #[test]
    fn concurrent_readers_count_each_other_until_one_is_silent() {
        let announcements = [(0, 1), (100, 2), (250, 1), (350, 2), (600, 2), (850, 2)];
        assert_eq!(count_others(announcements), [0, 0, 1, 1, 1, 0]);
    }

    #[test]
    fn previous_read_does_not_count() {
        assert_eq!(count_others([(0, 1), (250, 1), (260, 2), (510, 2)]), [0; 4]);
    }
}
