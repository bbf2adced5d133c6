//! Keeps the link full until the last block of a long stream.
//!
//! One connection may carry a fraction of the link. Earlier in a stream the others compensate, but at
//! its end they have no blocks left. Its blocks then move to other sources.

use heronfs_proto::BootTime;

use super::Scheduler;
use super::source::SourceId;
use super::stream::Stream;

/// With this many blocks left, a second holder still has time for its disk read. Earlier, a holder's
/// rate would only show how little it was asked for.
const FINAL_BLOCKS: u64 = 200;
/// The first requests of a queue may already be in the source's socket, where they cannot be cancelled.
const UNMOVABLE_REQUEST_COUNT: usize = 4;
/// A request moves if it would otherwise take this multiple of the time, and this much more.
const MOVE_FACTOR: f64 = 1.5;
const MOVE_MARGIN_SECONDS: f64 = 0.01;

impl Scheduler {
    /// Returns whether all streams together are so near their end that the link will soon be idle.
    pub(super) fn is_link_draining(&self) -> bool {
        self.streams.values().any(|stream| stream.is_long)
            && self.streams.values().map(Stream::count_remaining_blocks).sum::<u64>() < FINAL_BLOCKS
    }

    /// Moves the last requests of long queues to sources that would deliver them much earlier.
    pub(super) fn move_queued_requests(&mut self, now: BootTime) {
        let queued =
            self.sources.iter().filter(|(_, it)| it.requests.len() > UNMOVABLE_REQUEST_COUNT);
        for source_id in Vec::from_iter(queued.map(|(&source_id, _)| source_id)) {
            while self.window_request_count < self.window.block_count()
                && self.move_last_request(now, source_id)
            {}
        }
    }

    /// Returns whether a request was moved.
    fn move_last_request(&mut self, now: BootTime, source_id: SourceId) -> bool {
        let source = &self.sources[&source_id];
        let mut movable = source.requests.iter().skip(UNMOVABLE_REQUEST_COUNT);
        let Some(request) = movable.rfind(|request| !request.is_superseded) else { return false };
        let block_id = request.block_id;
        let Some(other_id) = self.choose_alternative(now, block_id) else {
            return false;
        };
        let other_seconds = self.sources[&other_id].estimate_queue_seconds(1);
        let is_faster =
            other_seconds * MOVE_FACTOR + MOVE_MARGIN_SECONDS <= source.estimate_queue_seconds(0);
        if is_faster {
            self.repeat_request(now, other_id, block_id);
        }
        is_faster
    }
}
