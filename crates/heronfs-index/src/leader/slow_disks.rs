//! Finds the voters whose disks are much slower or fuller than those of the other voters.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::consensus::{AcceptedWrites, Members};
use heronfs_proto::{BootTime, PeerId};

use super::followers::Followers;
use crate::context::Context;

/// A disk is slow if its fsync latency exceeds this multiple of the voters' first quartile by
/// [`LATENCY_MARGIN`]. Disks that are all slow alike, or all fast enough, cause no change.
const LATENCY_FACTOR: u32 = 3;
/// See [`LATENCY_FACTOR`].
const LATENCY_MARGIN: Duration = Duration::from_millis(30);
/// A disk counts as slow once it has been for this long.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(3);
/// A former voter counts as slow for this long.
const RETENTION: Duration = Duration::from_secs(24 * 3600);
/// The least interval between comparisons.
const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

/// The slow disks that one leader has seen.
#[derive(Debug, Default)]
pub(super) struct SlowDisks {
    slow_since: BTreeMap<PeerId, BootTime>,
    last_update: BootTime,
}

impl SlowDisks {
    pub(super) fn compare_voters(
        &mut self,
        context: &Context,
        voters: &Members,
        followers: &Followers,
    ) {
        let now = context.now;
        if now - self.last_update < UPDATE_INTERVAL {
            return;
        }
        self.last_update = now;
        self.slow_since.retain(|_, start| now - *start < RETENTION);
        let disks =
            voters.iter().map(|(id, voter)| (voter, followers.get_disk_state(context, *id)));
        let latencies = disks.clone().map(|(_, disk)| disk.get_sync_latency());
        let mut latencies: Vec<_> = latencies.filter(|latency| !latency.is_zero()).collect();
        latencies.sort_unstable();
        let Some(&quartile) = latencies.get(latencies.len() / 4) else { return };
        for (voter, disk) in disks {
            if disk.accepted_writes != AcceptedWrites::All
                || disk.get_sync_latency() > LATENCY_FACTOR * quartile + LATENCY_MARGIN
            {
                self.slow_since.entry(voter.peer_id).or_insert(now);
            } else {
                self.slow_since.remove(&voter.peer_id);
            }
        }
    }

    /// Returns whether the disk of `peer_id` was slow at its latest comparison.
    pub(super) fn is_suspected(&self, peer_id: PeerId) -> bool {
        self.slow_since.contains_key(&peer_id)
    }

    pub(super) fn is_slow(&self, peer_id: PeerId) -> bool {
        let start = self.slow_since.get(&peer_id);
        start.is_some_and(|start| self.last_update - *start >= CONFIRMATION_DELAY)
    }
}
