//! Works around slow and dead sources in three steps.
//!
//! 1. An overdue request leaves the window, so the link stays full with other blocks.
//! 2. It is repeated elsewhere when it has stalled for long, or sooner if nothing else is left to
//!    request. A duplicate that arrives costs link time, so this waits while other work exists.
//! 3. A source that stays silent is disconnected.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::read::ReaderMessage;

use super::Scheduler;
use super::source::SourceId;
use crate::block::BlockId;

/// A request is overdue at twice the typical latency plus this.
const OVERDUE_MARGIN: Duration = Duration::from_millis(10);
/// With idle link time, a request is repeated at 1.5 times the typical latency plus this.
const LATE_MARGIN: Duration = Duration::from_millis(10);
/// Without idle link time, a request is repeated at four times the typical latency plus this,
/// which outlasts one TCP retransmission timeout.
const STALL_MARGIN: Duration = Duration::from_millis(250);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// A new connection to a host that is merely busy would only add to its handshakes.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);

impl Scheduler {
    pub(super) fn mark_overdue_requests(&mut self, now: BootTime) {
        let overdue_age = self.window.typical_latency() * 2 + OVERDUE_MARGIN;
        for source in self.sources.values_mut() {
            let requests = source.requests.iter_mut();
            for request in requests.take_while(|request| now - request.sent_at > overdue_age) {
                if !std::mem::replace(&mut request.is_overdue, true) {
                    self.window_request_count -= 1;
                }
            }
        }
    }

    pub(super) fn hedge_stalled_requests(&mut self, now: BootTime) {
        let min_age = self.window.typical_latency() * 4 + STALL_MARGIN;
        self.hedge_requests(now, min_age, self.window.block_count() + 1);
    }

    pub(super) fn hedge_late_requests(&mut self, now: BootTime) {
        let min_age = self.window.typical_latency() * 3 / 2 + LATE_MARGIN;
        self.hedge_requests(now, min_age, self.window.block_count());
    }

    /// Repeats the requests older than `min_age`, oldest first, while fewer than `request_limit`
    /// occupy the window.
    fn hedge_requests(&mut self, now: BootTime, min_age: Duration, request_limit: usize) {
        let mut late_requests = Vec::new();
        for source in self.sources.values() {
            let late = source.requests.iter().take_while(|request| now - request.sent_at > min_age);
            let live = late.filter(|request| !request.is_superseded);
            late_requests.extend(live.map(|request| (request.sent_at, request.block_id)));
        }
        late_requests.sort();
        for (_, block_id) in late_requests {
            if self.window_request_count >= request_limit {
                return;
            }
            if let Some(source_id) = self.choose_alternative(now, block_id) {
                self.repeat_request(now, source_id, block_id);
            }
        }
    }

    /// Requests a block from `source_id` instead of the sources that were asked for it.
    pub(super) fn repeat_request(&mut self, now: BootTime, source_id: SourceId, block_id: BlockId) {
        self.supersede_requests(block_id);
        self.request_blocks(now, source_id, block_id.blob_id, block_id.index..block_id.index + 1);
    }

    /// Returns the cheapest source that has a block in memory, and no request for it.
    pub(super) fn choose_alternative(&self, now: BootTime, block_id: BlockId) -> Option<SourceId> {
        let blob = self.blobs.get(&block_id.blob_id)?;
        let zone_word = self.get_zone_word(now, blob, block_id.index / u64::BITS);
        let is_in_zone = zone_word >> (block_id.index % u64::BITS) & 1 == 1;
        self.rank_sources(now, blob).into_iter().map(|(source_id, _)| source_id).find(|source_id| {
            !(is_in_zone && self.sources[source_id].is_other_zone)
                && blob.links[source_id].available.contains(block_id.index)
                && self.sources[source_id].requests.iter().all(|other| other.block_id != block_id)
        })
    }

    /// Cancels every live request for a block.
    pub(super) fn supersede_requests(&mut self, block_id: BlockId) {
        let mut source_ids = Vec::new();
        for (&source_id, source) in &mut self.sources {
            for request in source.requests.iter_mut().filter(|request| request.block_id == block_id)
            {
                if !std::mem::replace(&mut request.is_superseded, true) {
                    source_ids.push(source_id);
                }
            }
        }
        let BlockId { blob_id, index: block_index } = block_id;
        for source_id in source_ids {
            self.send_message(source_id, blob_id, ReaderMessage::Cancel { blob_id, block_index });
        }
    }

    pub(super) fn drop_silent_sources(&mut self, now: BootTime) {
        let silence_timeout = SILENCE_TIMEOUT + self.window.typical_latency() * 4;
        let loads = self.loading_blob_ids.iter().filter_map(|id| self.blobs.get(id));
        let unanswered_ids: BTreeSet<_> = (loads.flat_map(|blob| &blob.loads))
            .filter(|load| !load.is_loaded && now - load.ready_at > silence_timeout)
            .map(|load| load.source_id)
            .collect();
        let silent_ids: Vec<_> = (self.sources.iter())
            .filter(|(id, source)| match (source.is_connected, source.is_reachable) {
                (true, _) => {
                    now - source.heard_at > silence_timeout
                        && (source.get_silence(now) > silence_timeout
                            || unanswered_ids.contains(id))
                }
                (false, true) => now - source.active_at > HANDSHAKE_TIMEOUT,
                (false, false) => now - source.active_at > CONNECT_TIMEOUT,
            })
            .map(|(&source_id, _)| source_id)
            .collect();
        for source_id in silent_ids {
            self.fail_source(now, source_id);
        }
    }
}
