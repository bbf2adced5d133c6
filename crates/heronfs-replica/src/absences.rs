//! The neighbors that have powered off, and whether so many have that they will probably return.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BootTime, PeerId, RingKey, RingPositions, mix_hash};
use heronfs_ring::{NEAR_NEIGHBORS_PER_SIDE, View};

use crate::ReplicaConfig;
use crate::backoff::Deadline;
use crate::outbox::Outbox;
use crate::stored_metadata::Marker;

/// An absence is a mass absence if one in this many neighbors is absent, or one in the second number
/// for a long time. An ordinary night has a fifth, and ends before that is long.
const ABSENT_DIVISOR: usize = 3;
const LONG_ABSENT_DIVISOR: usize = 5;
/// Fewer absent peers are no mass absence, however small the cluster is.
const MIN_ABSENT_COUNT: usize = 4;
/// An absence is long after the absence timeout divided by this. Refills wait as long after a long
/// mass absence, for the last peers to return.
const LONG_ABSENCE_DIVISOR: u32 = 3;
/// After this many absence timeouts a peer is gone, and a segment is refilled whatever else is absent.
const MAX_TIMEOUT_COUNT: u32 = 6;
const MAX_ABSENCE_COUNT: usize = 4096;
/// Absences are expired and stored at this interval.
const REVIEW_INTERVAL: Duration = Duration::from_secs(30);
/// An index easily answers one query of each of this many peers at once.
const MAX_BURST_PEER_COUNT: usize = 100;
/// The repairs that a departure causes are claimed within this time.
const BURST_SECONDS: u32 = 60;

/// One absent neighbor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Absence {
    pub peer_id: PeerId,
    pub extra_position_count: u8,
    /// 0 if the zone is empty or unknown.
    pub zone_hash: u64,
    /// The Unix time in seconds at which the local peer noticed it.
    pub since: u32,
}

impl Absence {
    fn get_positions(self) -> RingPositions {
        RingPositions::new(self.peer_id, self.extra_position_count)
    }
}

fn hash_zone(zone: &str) -> u64 {
    zone.bytes().fold(0, |hash, byte| mix_hash(hash ^ u64::from(byte)))
}

/// A time of type `u32` is a Unix time in seconds. A wrong clock only delays or advances a refill.
#[derive(Debug)]
pub(crate) struct Absences {
    pub deadline: Deadline,
    /// The verdict on the latest view.
    pub is_mass_absence: bool,
    /// A neighbor has arrived or departed since that verdict.
    is_changed: bool,
    timeout_seconds: u32,
    absences: BTreeMap<PeerId, Absence>,
    /// The absences that have a [`Marker`].
    stored: BTreeSet<Absence>,
    /// The last time at which a long mass absence was seen.
    long_absence_time: Option<u32>,
    /// The start of the latest absence, in a cluster of over [`MAX_BURST_PEER_COUNT`] peers.
    last_departure_time: Option<u32>,
}

impl Absences {
    /// Starts with the former neighbors absent, because they may have left while the local peer was off.
    pub fn new(now: BootTime, config: &ReplicaConfig) -> Self {
        let since = u32::try_from(config.start_unix_seconds).unwrap_or(u32::MAX);
        let describe_peer =
            |&peer_id| (peer_id, Absence { peer_id, extra_position_count: 0, zone_hash: 0, since });
        Self {
            deadline: Deadline(Some(now + REVIEW_INTERVAL)),
            is_mass_absence: false,
            is_changed: true,
            timeout_seconds: u32::try_from(config.absence_timeout.as_secs()).unwrap_or(u32::MAX),
            absences: config.former_neighbor_ids.iter().map(describe_peer).collect(),
            stored: BTreeSet::new(),
            long_absence_time: None,
            last_departure_time: None,
        }
    }

    pub fn restore_absence(&mut self, absence: Absence) {
        self.stored.insert(absence);
        self.absences.insert(absence.peer_id, absence);
    }

    pub fn record_departure(&mut self, time: u32, peer: &PeerInfo) {
        self.is_changed = true;
        if !peer.retiring && self.absences.len() < MAX_ABSENCE_COUNT {
            let (peer_id, extra_position_count) = (peer.peer_id(), peer.extra_position_count);
            let zone_hash = hash_zone(&peer.zone);
            self.absences
                .insert(peer_id, Absence { peer_id, extra_position_count, zone_hash, since: time });
        }
    }

    pub fn record_arrival(&mut self, peer_id: PeerId) {
        self.is_changed = true;
        self.absences.remove(&peer_id);
    }

    /// Forgets the peers that are gone or whose return would not be seen, and stores the others.
    pub fn review_absences(&mut self, now: BootTime, time: u32, view: &View, outbox: &mut Outbox) {
        self.deadline.schedule(now + REVIEW_INTERVAL);
        let max_seconds = self.get_max_seconds();
        self.absences.retain(|_, absence| {
            time.abs_diff(absence.since) < max_seconds
                && view.is_in_near_range(absence.get_positions())
        });
        self.is_changed = true;
        self.update_verdicts(time, view);
        let current = BTreeSet::from_iter(self.absences.values().copied());
        for absence in current.symmetric_difference(&self.stored) {
            outbox.push(Marker::Absence(*absence).build_output(current.contains(absence)));
        }
        self.stored = current;
    }

    pub fn update_verdicts(&mut self, time: u32, view: &View) {
        if !std::mem::take(&mut self.is_changed) {
            return;
        }
        let is_large = view.estimate_peer_count() > MAX_BURST_PEER_COUNT;
        self.last_departure_time =
            self.absences.values().map(|it| it.since).max().filter(|_| is_large);
        self.is_mass_absence = self.has_absent_share(time, view, 0, ABSENT_DIVISOR);
        if self.has_absent_share(time, view, self.get_long_seconds(), LONG_ABSENT_DIVISOR) {
            self.long_absence_time = Some(time);
        }
    }

    /// Returns whether the refill of a segment that is below its target since `since` must wait.
    pub fn postpones_refill(&self, time: u32, since: u32) -> bool {
        let is_recent = |it| time.abs_diff(it) <= self.get_long_seconds();
        time.saturating_sub(since) < self.get_max_seconds()
            && (self.is_mass_absence || self.long_absence_time.is_some_and(is_recent))
    }

    /// Returns whether the repairs that start at `time` may be those of a loss that a large cluster has
    /// in every neighborhood.
    pub fn may_be_repair_burst(&self, time: u32) -> bool {
        self.last_departure_time.is_some_and(|since| time.abs_diff(since) < BURST_SECONDS)
    }

    /// Counts the absent peers that are at most `distance` from `key`.
    pub fn count_absent_within(&self, key: RingKey, distance: u64) -> usize {
        let distances = self.absences.values().map(|it| it.get_positions().measure_distance(key));
        distances.filter(|it| *it <= distance).count()
    }

    fn get_max_seconds(&self) -> u32 {
        self.timeout_seconds.saturating_mul(MAX_TIMEOUT_COUNT)
    }

    fn get_long_seconds(&self) -> u32 {
        self.timeout_seconds / LONG_ABSENCE_DIVISOR
    }

    /// Returns whether one in `divisor` neighbors has been absent for `min_seconds`. The largest zone
    /// without a live peer does not count, because a building can be gone for good.
    fn has_absent_share(&self, time: u32, view: &View, min_seconds: u32, divisor: usize) -> bool {
        if self.absences.len() < MIN_ABSENT_COUNT {
            return false;
        }
        let mut zone_counts = BTreeMap::<u64, usize>::new();
        for absence in self.absences.values() {
            let is_counted = time.saturating_sub(absence.since) >= min_seconds;
            *zone_counts.entry(absence.zone_hash).or_default() += usize::from(is_counted);
        }
        let total_count: usize = zone_counts.values().sum();
        for zone_hash in view.list_peers().map(|peer| hash_zone(&peer.zone)).chain([0]) {
            zone_counts.remove(&zone_hash);
        }
        let absent_count = total_count - zone_counts.into_values().max().unwrap_or(0);
        // In a large ring, more distant peers replace the absent ones in the view.
        let live_count = view.list_neighbors().count();
        let neighbor_count = (live_count + absent_count).min(2 * NEAR_NEIGHBORS_PER_SIDE);
        absent_count >= MIN_ABSENT_COUNT && absent_count * divisor >= neighbor_count.max(live_count)
    }
}
