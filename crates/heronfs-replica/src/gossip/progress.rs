//! How long the claims and the drop flags of one neighbor count. Only the work that they stand for
//! renews them.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::replica::SegmentState;
use heronfs_proto::{BootTime, SegmentId};

/// The claims of a peer that completes none of their kind for this long are ignored.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);
/// A claim stops delaying the repair of a segment that has gained no chunk for this long. It exceeds
/// the time in which a peer completes the repairs that it claims.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(180);
/// A drop flag is ignored once the chunks of its record have been the same for this long.
const DROP_TIMEOUT: Duration = Duration::from_secs(60);
/// Renewals count for this long after the peer has last pulled a chunk, or made its first claim.
const MAX_RENEWAL_DURATION: Duration = Duration::from_secs(600);

/// The times until which the parts of one record count.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RecordDeadlines {
    /// Its pulling bits.
    pub claim: BootTime,
    /// Its pulling bits of chunks below the repair threshold. It is not after `claim`.
    pub repair: BootTime,
    /// Its drop flag.
    pub drop: BootTime,
}

/// The records whose pulling bits stand for pulls, or those where they stand for uploads.
#[derive(Debug, Default)]
struct Claims {
    record_count: usize,
    progress_time: BootTime,
}

#[derive(Debug, Default)]
pub(crate) struct Progress {
    /// It is added to each timeout.
    pub extra_delay: Duration,
    pulls: Claims,
    uploads: Claims,
    /// The time of the last renewal that has counted.
    renewal_time: BootTime,
    /// The time of the last change of the chunks of each record with a claim or a drop flag, or
    /// of the first of those.
    change_times: BTreeMap<SegmentId, BootTime>,
}

fn has_work(state: SegmentState) -> bool {
    state.pulling != 0 || state.flags.is_dropping
}

impl Progress {
    /// Applies the change of the record of `segment_id` from `previous` to `state`.
    pub fn record_change(
        &mut self,
        now: BootTime,
        segment_id: SegmentId,
        previous: SegmentState,
        state: SegmentState,
    ) {
        let gained = state.held & !previous.held;
        if gained != 0 || self.uploads.record_count == 0 {
            self.uploads.progress_time = now;
        }
        let has_pulled = gained & previous.pulling != 0 && !previous.flags.is_uploading;
        if has_pulled || self.pulls.record_count == 0 {
            self.pulls.progress_time = now;
        }
        self.get_claims_mut(state).record_count += usize::from(state.pulling != 0);
        self.get_claims_mut(previous).record_count -= usize::from(previous.pulling != 0);
        if has_work(state) && (!has_work(previous) || state.held != previous.held) {
            self.change_times.insert(segment_id, now);
        } else if has_work(previous) && !has_work(state) {
            self.change_times.remove(&segment_id);
        }
    }

    fn get_claims_mut(&mut self, state: SegmentState) -> &mut Claims {
        if state.flags.is_uploading { &mut self.uploads } else { &mut self.pulls }
    }

    /// Records that the peer's pulls wait at their sources, where a further claimant would too.
    pub fn renew_claims(&mut self, now: BootTime) {
        if now < self.pulls.progress_time + MAX_RENEWAL_DURATION {
            self.renewal_time = now;
        }
    }

    fn get_deadline(&self, claims: &Claims) -> BootTime {
        claims.progress_time.max(self.renewal_time) + PROGRESS_TIMEOUT + self.extra_delay
    }

    /// Returns whether the peer has claims that no longer count.
    pub fn is_stalled(&self, now: BootTime) -> bool {
        [&self.pulls, &self.uploads]
            .into_iter()
            .any(|claims| claims.record_count > 0 && self.get_deadline(claims) <= now)
    }

    /// Returns the deadlines of the record of `segment_id`, which has `state`.
    pub fn get_record_deadlines(
        &self,
        segment_id: SegmentId,
        state: SegmentState,
    ) -> RecordDeadlines {
        if !has_work(state) {
            return RecordDeadlines::default();
        }
        let change_time = self.change_times[&segment_id];
        let claim =
            self.get_deadline(if state.flags.is_uploading { &self.uploads } else { &self.pulls });
        let repair = change_time.max(self.renewal_time) + REPAIR_TIMEOUT + self.extra_delay;
        let drop = change_time + DROP_TIMEOUT + self.extra_delay;
        RecordDeadlines { claim, repair: repair.min(claim), drop }
    }
}
