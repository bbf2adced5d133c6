//! Decides when a view is complete enough to repair from.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_proto::{BootTime, PeerId};

use crate::{MAX_NEIGHBOR_COUNT, NEAR_NEIGHBORS_PER_SIDE};

/// A view is stable only after this long without a new neighbor.
const QUIET_PERIOD: Duration = Duration::from_secs(2);
/// A view is declared stable after this long, whatever it contains.
const MAX_UNSTABLE_DURATION: Duration = Duration::from_secs(120);
/// Silent failures within this period count as simultaneous.
const MASS_LOSS_WINDOW: Duration = Duration::from_secs(15);

#[derive(Debug)]
pub(crate) struct StabilityTracker {
    /// `None` while the view is stable.
    unstable_since: Option<BootTime>,
    changed_at: BootTime,
    /// The former neighbors that have not been heard from.
    missing_ids: BTreeSet<PeerId>,
    /// The view is stable once `missing_ids` has shrunk to this size: a quarter of the original.
    max_missing_count: usize,
    /// The latest silent failures, at most [`MAX_NEIGHBOR_COUNT`] for each local position.
    lost_at: BTreeMap<PeerId, BootTime>,
}

impl StabilityTracker {
    /// Starts unstable, and waits for most of `expected_ids`.
    pub fn new(now: BootTime, expected_ids: BTreeSet<PeerId>) -> Self {
        Self {
            unstable_since: Some(now),
            changed_at: now,
            max_missing_count: expected_ids.len().div_ceil(4),
            missing_ids: expected_ids,
            lost_at: BTreeMap::new(),
        }
    }

    pub fn is_stable(&self) -> bool {
        self.unstable_since.is_none()
    }

    pub fn record_message(&mut self, peer_id: PeerId) {
        self.missing_ids.remove(&peer_id);
        self.lost_at.remove(&peer_id);
    }

    pub fn record_new_neighbor(&mut self, now: BootTime) {
        self.changed_at = now;
    }

    /// Makes the view unstable after a pause of this process, or because it has a new position.
    pub fn record_staleness(&mut self, now: BootTime) {
        self.unstable_since = Some(now);
        self.changed_at = now;
    }

    /// Records near neighbors that are silent, of which `responsive_count` remain. The view
    /// becomes unstable if most are.
    pub fn record_losses(
        &mut self,
        now: BootTime,
        silent_ids: impl Iterator<Item = PeerId>,
        responsive_count: usize,
        position_count: usize,
    ) {
        self.lost_at.retain(|_, lost_at| now - *lost_at < MASS_LOSS_WINDOW);
        for peer_id in silent_ids {
            if self.lost_at.len() < MAX_NEIGHBOR_COUNT * position_count {
                self.lost_at.insert(peer_id, now);
            }
        }
        // Replacements refill a large ring's view, so half of a full view is also a majority.
        let is_mass_loss =
            self.lost_at.len() > responsive_count.min(NEAR_NEIGHBORS_PER_SIDE * position_count);
        if is_mass_loss && self.missing_ids.len() <= self.max_missing_count {
            let unstable_since = self.unstable_since.or(Some(now));
            *self =
                Self { unstable_since, ..Self::new(now, self.lost_at.keys().copied().collect()) };
        }
    }

    pub fn update_stability(&mut self, now: BootTime, has_neighbors: bool) {
        let Some(unstable_since) = self.unstable_since else { return };
        let is_complete = has_neighbors
            && self.missing_ids.len() <= self.max_missing_count
            && now - self.changed_at >= QUIET_PERIOD;
        if is_complete || now - unstable_since >= MAX_UNSTABLE_DURATION {
            self.unstable_since = None;
            self.missing_ids.clear();
        }
    }
}
