//! The expiry of read capabilities, without a comparison of clocks.
//!
//! A capability has the sequence number of the index state that issued it. A server notes the
//! numbers in the answers to its own index calls, and later refuses the capabilities below them.
//! While a volume does not change, an old capability permits no more than a new one.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::{BootTime, RingKey};

/// A sequence number becomes the minimum after this long. A reader renews once a minute.
const GRACE_PERIOD: Duration = Duration::from_secs(180);
/// A sharing reader polls no index, so it serves a volume for only this long after its last call.
const MAX_READER_IDLE_TIME: Duration = Duration::from_secs(600);

#[derive(Debug)]
struct GroupState {
    min_sequence: u64,
    /// The next minimum, and the time from which it applies.
    next: Option<(u64, BootTime)>,
    observed_at: BootTime,
}

impl GroupState {
    fn get_min_sequence(&self, now: BootTime) -> u64 {
        self.next.filter(|&(_, start)| start <= now).map_or(self.min_sequence, |(next, _)| next)
    }
}

/// For each index group, the lowest sequence number of a capability that is still accepted.
#[derive(Debug, Default)]
pub(crate) struct CapabilityExpiry {
    groups: BTreeMap<RingKey, GroupState>,
}

impl CapabilityExpiry {
    /// Records an answer of `group`. It lowers the minimum at once, as after a forced recovery.
    pub fn record_sequence(&mut self, now: BootTime, group: RingKey, sequence: u64) {
        let initial = GroupState { min_sequence: 0, next: None, observed_at: now };
        let state = self.groups.entry(group).or_insert(initial);
        state.min_sequence = state.get_min_sequence(now).min(sequence);
        state.next = match state.next {
            Some((next, start)) if now < start => Some((next.min(sequence), start)),
            _ => (state.min_sequence < sequence).then_some((sequence, now + GRACE_PERIOD)),
        };
        state.observed_at = now;
    }

    /// Returns whether a capability with `sequence` has expired. `is_peer` describes the server.
    pub fn has_expired(&self, now: BootTime, group: RingKey, sequence: u64, is_peer: bool) -> bool {
        self.groups.get(&group).is_some_and(|state| {
            sequence < state.get_min_sequence(now)
                || !is_peer && now - state.observed_at > MAX_READER_IDLE_TIME
        })
    }

    pub fn list_min_sequences(&self, now: BootTime) -> Vec<(RingKey, u64)> {
        self.groups.iter().map(|(&group, state)| (group, state.get_min_sequence(now))).collect()
    }

    /// Restores a result of [`Self::list_min_sequences`] at the start of a process.
    pub fn restore_min_sequences(&mut self, now: BootTime, list: &[(RingKey, u64)]) {
        for &(group, min_sequence) in list {
            self.groups.insert(group, GroupState { min_sequence, next: None, observed_at: now });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: RingKey = RingKey(1);

    fn build_time(seconds: u64) -> BootTime {
        BootTime::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn capability_lasts_one_to_two_grace_periods_after_the_volume_has_changed() {
        let mut expiry = CapabilityExpiry::default();
        // The sequence number equals the time.
        for seconds in (1000..3000).step_by(15) {
            let now = build_time(seconds);
            expiry.record_sequence(now, GROUP, seconds);
            assert!(!expiry.has_expired(now, GROUP, seconds - 180, true));
            assert!(seconds < 1360 || expiry.has_expired(now, GROUP, seconds - 360, true));
            assert!(!expiry.has_expired(now, RingKey(2), 0, true));
        }
    }

    #[test]
    fn minimum_survives_a_restart_and_follows_an_index_that_returns_to_an_older_state() {
        let (mut expiry, mut restarted) = <(CapabilityExpiry, CapabilityExpiry)>::default();
        expiry.record_sequence(build_time(0), GROUP, 100);
        restarted.restore_min_sequences(build_time(0), &expiry.list_min_sequences(build_time(180)));
        assert!(restarted.has_expired(build_time(0), GROUP, 99, true));
        assert!(!restarted.has_expired(build_time(9999), GROUP, 100, true));
        restarted.record_sequence(build_time(1), GROUP, 200);
        restarted.record_sequence(build_time(2), GROUP, 50);
        for seconds in [2, 9999] {
            assert!(!restarted.has_expired(build_time(seconds), GROUP, 50, true));
        }
    }

    #[test]
    fn idle_sharing_reader_accepts_no_capability() {
        let mut expiry = CapabilityExpiry::default();
        expiry.record_sequence(build_time(0), GROUP, 100);
        let has_expired = |seconds| expiry.has_expired(build_time(seconds), GROUP, 200, false);
        assert_eq!([600, 601].map(has_expired), [false, true]);
    }
}
