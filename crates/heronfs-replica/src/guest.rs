//! Registration of a guest with the swarms of the segments that it holds.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::{BootTime, RingContact, RingKey};
use heronfs_ring::{SWARM_PEERS_PER_SIDE, View};

use crate::backoff::Deadline;
use crate::table::SegmentIndex;
use crate::{ReplicaControl, ReplicaOutput};

/// A round of lookups starts this long after the local peer becomes the guest of another segment.
const START_DELAY: Duration = Duration::from_millis(200);
/// The pause between rounds doubles from the first value to the second while no swarm changes.
const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(8);
/// A host is forgotten once no lookup has returned it for this long, and a round without a failed
/// lookup has omitted it. A round can take any time.
const HOST_TIMEOUT: Duration = Duration::from_secs(40);

/// Looks up the swarms of the guest segments in rounds, one lookup at a time in key order.
#[derive(Debug, Default)]
pub(crate) struct Guest {
    segments: BTreeSet<(RingKey, SegmentIndex)>,
    round: Option<Round>,
    round_interval: Duration,
    deadline: Deadline,
}

#[derive(Debug)]
struct Round {
    start_time: BootTime,
    has_failed_lookup: bool,
}

impl Guest {
    pub fn set_segment(
        &mut self,
        now: BootTime,
        key: RingKey,
        index: SegmentIndex,
        is_guest: bool,
    ) {
        if !is_guest {
            self.segments.remove(&(key, index));
        } else if self.segments.insert((key, index)) {
            self.round_interval = Duration::ZERO;
            self.deadline.schedule(now + START_DELAY);
        }
    }

    pub fn poll_timeout(&self) -> Option<BootTime> {
        self.deadline.0.filter(|_| self.round.is_none())
    }

    /// Returns the key of the lookup after the one of `key`, which returned `members`.
    ///
    /// Two swarms that overlap contain the swarm of every key between them, so the lookups skip to
    /// the last key whose swarm overlaps this one.
    fn find_next_key(&self, key: RingKey, members: &[RingContact]) -> Option<RingKey> {
        let mut distances: Vec<_> = members
            .iter()
            .filter_map(|it| {
                it.get_positions().list_keys().map(|it| key.clockwise_distance_to(it)).min()
            })
            .collect();
        distances.sort_unstable();
        distances.truncate(SWARM_PEERS_PER_SIDE.min(distances.len() / 2));
        let first_key =
            RingKey(key.0.checked_add(*distances.first().unwrap_or(&0))?.checked_add(1)?);
        let last_key =
            RingKey(key.0.saturating_add(*distances.last().unwrap_or(&0))).max(first_key);
        let overlapping =
            self.segments.range((first_key, 0)..=(last_key, SegmentIndex::MAX)).next_back();
        overlapping.or_else(|| self.segments.range((first_key, 0)..).next()).map(|entry| entry.0)
    }
}

impl ReplicaControl {
    pub(crate) fn start_guest_round(&mut self, now: BootTime) {
        let guest = &mut self.guest;
        if guest.round.is_some() || !guest.deadline.take_if_due(now) {
            return;
        }
        if let Some(&(key, _)) = guest.segments.first() {
            guest.round = Some(Round { start_time: now, has_failed_lookup: false });
            self.outbox.push(ReplicaOutput::LookUpSwarm(key));
        } else if self.expire_hosts(now, now) {
            self.guest.deadline.schedule(now + MAX_ROUND_INTERVAL);
        }
    }

    /// Forgets the hosts that were omitted since `round_start_time`. Returns whether any remains.
    fn expire_hosts(&mut self, now: BootTime, round_start_time: BootTime) -> bool {
        self.publisher.flush(now, &mut self.outbox);
        self.publisher.expire_hosts(|time| time < round_start_time && now - time >= HOST_TIMEOUT)
    }

    pub(crate) fn handle_swarm(
        &mut self,
        now: BootTime,
        view: &View,
        key: RingKey,
        members: &[RingContact],
    ) {
        let (guest, local) = (&mut self.guest, view.local());
        let contacts = members.iter().map(|member| member.contact);
        for member in contacts.filter(|member| member.peer_id != local.peer_id()) {
            if self.publisher.add_host(now, local, member, &mut self.outbox) {
                guest.round_interval = Duration::ZERO;
            }
        }
        let Some(round) = &mut guest.round else { return };
        round.has_failed_lookup |= members.is_empty();
        if let Some(next_key) = guest.find_next_key(key, members) {
            return self.outbox.push(ReplicaOutput::LookUpSwarm(next_key));
        }
        guest.round_interval =
            (guest.round_interval * 2).clamp(MIN_ROUND_INTERVAL, MAX_ROUND_INTERVAL);
        guest.deadline.schedule(now + guest.round_interval);
        if let Some(round) = guest.round.take().filter(|round| !round.has_failed_lookup) {
            self.expire_hosts(now, round.start_time);
        }
    }
}
