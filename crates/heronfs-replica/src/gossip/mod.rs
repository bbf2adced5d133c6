//! Bitmap gossip. Each peer subscribes to the keys around its positions, at every neighbor and guest.
//!
//! The subscriber chooses the range, so the two ends need not agree on any swarm, and the subscriber
//! knows for which keys it has heard from everyone.

mod progress;
mod publisher;
mod subscriber;
mod wait_budget;

use std::time::Duration;

use heronfs_proto::RingKey;
use heronfs_proto::replica::SegmentState;
use heronfs_ring::View;

pub(crate) use progress::RecordDeadlines;
pub(crate) use publisher::Publisher;
pub(crate) use subscriber::{LinkIndex, Subscriber};

use crate::key_set::KeySet;
use heronfs_proto::mix_hash;

/// A guest's records count for this long after its last registration.
const GUEST_LEASE: Duration = Duration::from_secs(10);

/// Returns the keys for which the local peer is among the `radius` nearest peers on either side.
pub(crate) fn get_local_keys(view: &View, radius: usize) -> KeySet {
    KeySet::from_ranges(view.list_member_ranges(radius))
}

/// Returns the contribution of one segment to a stream's checksum; 0 for the default state.
fn compute_checksum(key: RingKey, state: SegmentState) -> u64 {
    if state == SegmentState::default() {
        return 0;
    }
    let flags = state.flags;
    let flag_bits = [
        flags.is_filling,
        flags.is_overdue,
        flags.is_uploading,
        flags.is_dropping,
        flags.is_guest,
        flags.is_dead,
    ]
    .into_iter()
    .fold(0, |bits, flag| bits << 1 | u64::from(flag));
    // Release 0.2.0 has no `dead_chunks`.
    [state.held, state.pulling, flag_bits]
        .into_iter()
        .chain(Some(state.dead_chunks).filter(|&chunks| chunks != 0))
        .fold(key.0, |hash, word| mix_hash(hash ^ word))
}
