//! The availability tier that the local peer announces.

use std::time::Duration;

use heronfs_proto::BootTime;

use super::PeerCore;
use crate::uptime::detect_habits;

/// Habits count for this long after their last detection, because the peers that show them are
/// absent during a holiday.
const HABIT_RETENTION: Duration = Duration::from_secs(28 * 24 * 3600);

impl PeerCore {
    /// Announces the tier that follows from the local rating and from the neighbors' histories.
    pub(super) fn update_tier(&mut self, now: BootTime) {
        let (view, rating) = (self.ring.view(), self.host.uptime);
        if rating.observed_night_count > 0
            && view.is_view_stable()
            && detect_habits(view.list_peers().map(|peer| &**peer))
        {
            self.habits_detected_at = Some(now);
        }
        let has_habits = self.habits_detected_at.is_some_and(|time| now - time < HABIT_RETENTION);
        self.ring.update_local(now, |local| rating.update_peer(local, has_habits));
    }
}
