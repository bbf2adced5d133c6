//! Imports a Raft snapshot from several voters, in many key ranges at once.
//!
//! The pages of a B-tree are scattered over its file, and a scan learns of each one only from the last.
//! So only concurrent scans keep a disk busy. A voter splits a range whenever the window has room.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use heronfs_proto::consensus::{CatchUpMessage, KeyRange, SnapshotMetadata};
use heronfs_proto::{BootTime, Contact, PeerId};
use rand::RngExt;

use super::offers::{Offers, RequestTimeout, VoterOffer};
use super::send_message;
use crate::context::Context;
use crate::database::{Pending, StorageResult, SyncNumber};
use crate::node::RaftNode;
use crate::store::SpareCopy;

/// The number of voters that keep the Raft snapshot open. Their files grow with each write meanwhile.
const SOURCE_COUNT: usize = 3;
/// The leader becomes a source only if others are missing after the start of this range. No voter does
/// after its end, unless there is no source.
const SELECTION_TIME: Range<Duration> = Duration::from_millis(300)..Duration::from_secs(2);
/// The import is abandoned once no source has offered the Raft snapshot for this long.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(10);
/// The same once no response has become durable for this long. The sources' files grow meanwhile.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(90);
/// The largest number of unanswered requests to one source.
pub(super) const MAX_SOURCE_REQUEST_COUNT: usize = 64;
/// The ranges of the size of one response, and of all that are awaited.
const PAGE_BYTES: Range<usize> = 16 << 10..64 << 10;
const WINDOW_BYTES: Range<usize> = 16 << 10..8 << 20;
/// The window doubles in each round trip that is shorter, and halves otherwise. That bounds the queue
/// of a link and of a source's disk, which its other work shares.
const TARGET_DELAY: Duration = Duration::from_millis(500);
/// No request is sent while this many imported bytes are not yet durable.
const MAX_UNSYNCED_BYTES: usize = 8 << 20;

pub(super) enum RecordStatus {
    Running,
    /// The spare copy is complete, or else the import is abandoned.
    Ended,
}

struct Request {
    range: KeyRange,
    source_id: PeerId,
    max_bytes: usize,
    sent_at: BootTime,
    deadline: BootTime,
}

/// The import of the Raft snapshot at one index.
pub(super) struct RecordFetch {
    index: u64,
    /// Its metadata and the number of its records, once it has a source.
    snapshot: Option<(SnapshotMetadata, u64)>,
    source_ids: Vec<PeerId>,
    start: BootTime,
    last_offer: BootTime,
    last_progress: BootTime,
    /// Each key that is not imported is in one of these or of `requests`.
    idle_ranges: Vec<KeyRange>,
    requests: BTreeMap<u64, Request>,
    /// It starts at a random value, so that a response to another import matches no request.
    last_request_id: u64,
    window_bytes: usize,
    timeout: RequestTimeout,
    /// By source: the number of requests that have timed out since its last response.
    timeout_counts: BTreeMap<PeerId, u32>,
    /// The sync and the size of each imported response that is not yet durable.
    unsynced: VecDeque<(SyncNumber, usize)>,
    /// The number of imported records. It is present once all ranges are received.
    imported_count: Option<Pending<u64>>,
}

impl RecordFetch {
    pub(super) fn new(context: &mut Context, index: u64) -> Self {
        Self {
            index,
            snapshot: None,
            source_ids: Vec::new(),
            start: context.now,
            last_offer: context.now,
            last_progress: context.now,
            idle_ranges: vec![KeyRange::default()],
            requests: BTreeMap::new(),
            last_request_id: context.host.random.random_range(0..1 << 63),
            window_bytes: WINDOW_BYTES.start,
            timeout: RequestTimeout::new(),
            timeout_counts: BTreeMap::new(),
            unsynced: VecDeque::new(),
            imported_count: None,
        }
    }

    pub(super) fn handle_records(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
        request_id: u64,
        data: Bytes,
        remaining_ranges: Vec<KeyRange>,
    ) -> StorageResult {
        let Some(request) = self.requests.remove(&request_id) else { return Ok(()) };
        let delay = context.now - request.sent_at;
        self.timeout.record_response(delay);
        self.timeout_counts.remove(&request.source_id);
        self.window_bytes = if delay < TARGET_DELAY {
            self.window_bytes + data.len()
        } else {
            self.window_bytes.saturating_sub(request.max_bytes / 2)
        }
        .clamp(WINDOW_BYTES.start, WINDOW_BYTES.end);
        self.idle_ranges.extend(remaining_ranges);
        let database = &context.host.database;
        self.unsynced.push_back((database.request_sync(), data.len()));
        node.store_mut().import_page(database, data)
    }

    pub(super) fn poll_status(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
        offers: &mut Offers,
    ) -> StorageResult<RecordStatus> {
        if self.imported_count.is_some() {
            return self.finish_import(context, node);
        }
        let is_searching = self.snapshot.is_none()
            || (self.source_ids.len() < SOURCE_COUNT
                && context.now - self.start < SELECTION_TIME.end);
        offers.send_probes(context, node, (self.start, is_searching), self.index, |peer_id| {
            (is_searching || self.source_ids.contains(&peer_id)).then_some(self.index)
        });
        if is_searching {
            self.select_sources(context, node, offers);
        }
        let sources = offers.list_offers(context.now, node).into_iter().filter(|it| {
            self.source_ids.contains(&it.contact.peer_id) && it.offer.snapshot == self.snapshot
        });
        let sources = Vec::from_iter(sources.map(|offer| offer.contact));
        if !sources.is_empty() {
            self.last_offer = context.now;
        }
        while self.unsynced.pop_front_if(|(number, _)| context.is_synced(*number)).is_some() {
            self.last_progress = context.now;
        }
        // A new leader may have had the entries that this member lacked.
        let is_needed = node.raft.raft_log.committed < self.index || node.has_earlier_generation();
        let deadline =
            (self.last_offer + SOURCE_TIMEOUT).min(self.last_progress + PROGRESS_TIMEOUT);
        if !is_needed || context.is_due(deadline) {
            node.store_mut().clear_spare_slot(&context.host.database)?;
            return Ok(RecordStatus::Ended);
        }
        self.send_requests(context, node, &sources);
        if !self.idle_ranges.is_empty() || !self.requests.is_empty() {
            return Ok(RecordStatus::Running);
        }
        self.imported_count = Some(node.store().count_imported_records(&context.host.database));
        self.finish_import(context, node)
    }

    /// Makes the import the spare copy, or deletes it if `imported_count` differs from the sources' count.
    fn finish_import(
        &mut self,
        context: &Context,
        node: &mut RaftNode,
    ) -> StorageResult<RecordStatus> {
        let Some(record_count) = self.imported_count.as_ref().and_then(Pending::take_value) else {
            return Ok(RecordStatus::Running);
        };
        let (metadata, expected_count) =
            self.snapshot.take().expect("a source has sent the records");
        let (group, index, duration) = (context.group_id, self.index, context.now - self.start);
        if record_count == expected_count {
            tracing::info!(%group, index, record_count, ?duration, "received an index snapshot");
            let copy = SpareCopy { metadata, time: context.host.wall_time };
            node.store_mut().set_spare_copy(&context.host.database, Some(copy))?;
        } else {
            tracing::error!(%group, index, record_count, expected_count, "discarded an index snapshot with a wrong record count");
            node.store_mut().clear_spare_slot(&context.host.database)?;
        }
        Ok(RecordStatus::Ended)
    }

    fn select_sources(&mut self, context: &mut Context, node: &RaftNode, offers: &Offers) {
        let leader = node
            .get_leader_contact()
            .filter(|_| !context.is_due(self.start + SELECTION_TIME.start));
        for VoterOffer { contact, offer, .. } in offers.list_offers(context.now, node) {
            if let Some(snapshot) = &offer.snapshot
                && snapshot.0.position.index == self.index
                && Some(*contact) != leader
                && self.source_ids.len() < SOURCE_COUNT
                && !self.source_ids.contains(&contact.peer_id)
                && self.snapshot.get_or_insert_with(|| snapshot.clone()) == snapshot
            {
                self.source_ids.push(contact.peer_id);
            }
        }
    }

    /// Repeats the requests that have timed out, and fills the window.
    fn send_requests(&mut self, context: &mut Context, node: &RaftNode, sources: &[Contact]) {
        let now = context.now;
        for (_, request) in self.requests.extract_if(.., |_, it| context.is_due(it.deadline)) {
            self.timeout.record_timeout(now - request.sent_at);
            *self.timeout_counts.entry(request.source_id).or_default() += 1;
            self.window_bytes = (self.window_bytes - request.max_bytes.min(self.window_bytes) / 2)
                .max(WINDOW_BYTES.start);
            self.idle_ranges.push(request.range);
        }
        if self.unsynced.iter().map(|(_, byte_count)| byte_count).sum::<usize>()
            > MAX_UNSYNCED_BYTES
        {
            return;
        }
        let max_count = (self.window_bytes / PAGE_BYTES.start)
            .min(WINDOW_BYTES.end / PAGE_BYTES.end)
            .min(sources.len() * MAX_SOURCE_REQUEST_COUNT);
        while self.requests.len() < max_count
            && let Some(range) = self.idle_ranges.pop()
        {
            // A source whose reads stall still makes offers, so each timeout halves its share.
            let estimate_load = |source: &&Contact| {
                let requests = self.requests.values().filter(|it| it.source_id == source.peer_id);
                let timeout_count = self.timeout_counts.get(&source.peer_id).copied();
                (requests.count() + 1)
                    .saturating_mul(2usize.saturating_pow(timeout_count.unwrap_or(0)))
            };
            // Equal sources take turns, so that a window of one request does not read from one disk only.
            let rotation =
                sources.iter().cycle().skip(self.last_request_id as usize % sources.len());
            let source = *rotation
                .take(sources.len())
                .min_by_key(estimate_load)
                .expect("`max_count` is not 0");
            let should_split = self.requests.len() + self.idle_ranges.len() + 1 < max_count;
            // A short response returns the two halves sooner.
            let max_bytes = if should_split { 0 } else { self.window_bytes / max_count }
                .clamp(PAGE_BYTES.start, PAGE_BYTES.end);
            self.last_request_id += 1;
            let message = CatchUpMessage::GetRecords {
                request_id: self.last_request_id,
                snapshot_index: self.index,
                range: range.clone(),
                max_bytes: max_bytes as u32,
                should_split,
            };
            send_message(context, node, source, message);
            let (sent_at, deadline) = (context.now, self.timeout.get_deadline(context.now));
            let request =
                Request { range, source_id: source.peer_id, max_bytes, sent_at, deadline };
            self.requests.insert(self.last_request_id, request);
            context.wake_at(deadline);
        }
    }
}
