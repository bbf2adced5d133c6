//! Decides, for each group whose log this peer lacks, whether a bad disk is known to be the cause.
//!
//! It is in a small cluster, whose groups add every peer. A peer that has caught up with a large one
//! lacks most logs for good, so it counts only for a recovery that already needed it before, for a
//! volume that is newer than its disk, and right after another group has shown that the disk is old.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::consensus::TARGET_VOTER_COUNT;
use heronfs_proto::{BootTime, VolumeId};

use crate::PeerHistory;
use crate::store::Store;

/// A waiting recovery finds and polls this peer within this time.
const POLL_TIMEOUT: Duration = Duration::from_secs(10);

/// The time of a poll, and the history from before the peer caught up.
#[derive(Clone, Copy, Debug)]
pub(crate) struct EarlyPoll {
    time: BootTime,
    history: PeerHistory,
}

impl EarlyPoll {
    fn is_recent(&self, now: BootTime) -> bool {
        now - self.time < POLL_TIMEOUT
    }
}

/// The history of the peer, and the exceptions to it.
#[derive(Debug, Default)]
pub(crate) struct History {
    pub(crate) current: PeerHistory,
    /// The latest poll of any group before the peer caught up. The root group can recover first.
    last_early_poll: Option<EarlyPoll>,
    /// The volumes in the root group's state when the database was loaded. It is `None` once the
    /// peer may have left a later volume's group and discarded the record of that.
    pub(crate) loaded_volume_ids: Option<BTreeSet<VolumeId>>,
}

impl History {
    /// Records a poll or a seal of a group without a log. Returns the successor of `previous`, the
    /// result of the last call for that group.
    pub(crate) fn record_poll(
        &mut self,
        now: BootTime,
        previous: Option<EarlyPoll>,
    ) -> Option<EarlyPoll> {
        if !self.current.has_seen_large_cluster {
            self.last_early_poll = Some(EarlyPoll { time: now, history: self.current });
        }
        let poll = self.last_early_poll.into_iter().chain(previous).find(|it| it.is_recent(now))?;
        Some(EarlyPoll { time: now, ..poll })
    }

    /// Records that the disk was restored, and is catching up now.
    pub(crate) fn record_old_disk(&mut self, now: BootTime) {
        if self.current.has_seen_large_cluster {
            self.last_early_poll = Some(EarlyPoll { time: now, history: PeerHistory::default() });
        }
    }

    /// Forgets the loaded volumes unless `root` has the log of a root group that lacks voters.
    pub(crate) fn observe_root(&mut self, root: Option<&Store>) {
        if !root.is_some_and(is_small_group) {
            self.loaded_volume_ids = None;
        }
    }

    /// Returns the history that applies to `group_id`, whose latest poll is `early_poll`.
    pub(crate) fn get_for_group(
        &self,
        now: BootTime,
        group_id: VolumeId,
        early_poll: Option<EarlyPoll>,
    ) -> PeerHistory {
        let is_newer_than_disk =
            self.loaded_volume_ids.as_ref().is_some_and(|ids| !ids.contains(&group_id));
        match early_poll.filter(|poll| poll.is_recent(now)) {
            Some(poll) if self.current.has_seen_large_cluster => poll.history,
            _ if is_newer_than_disk => {
                PeerHistory { has_seen_large_cluster: false, ..self.current }
            }
            _ => self.current,
        }
    }
}

/// Returns whether `store` has the log of a group that would add every peer.
pub(crate) fn is_small_group(store: &Store) -> bool {
    store.get_last_configuration().is_some_and(|last| last.voters.len() < TARGET_VOTER_COUNT)
}
