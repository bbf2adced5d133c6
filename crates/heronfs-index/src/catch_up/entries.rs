//! Continues the member's own log, or else its spare copy, with the entries that a voter has applied.
//!
//! Raft then acknowledges them to the leader of the member's term. That leader has them only if they were
//! committed in its term or earlier, so entries from a voter with a greater term do not reach Raft.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::consensus::{CatchUpMessage, LogEntry, LogPosition};
use heronfs_proto::{BootTime, Contact, PeerId};

use super::offers::{Offers, RequestTimeout};
use super::send_message;
use crate::backend::ReadAhead;
use crate::context::{Context, Sender};
use crate::database::{Pending, StorageResult, SyncNumber};
use crate::node::RaftNode;
use crate::store::StateSummary;

/// The range of the size of a response. It doubles if one arrives within the delay, and halves otherwise.
const RESPONSE_BYTES: Range<usize> = 16 << 10..256 << 10;
const TARGET_DELAY: Duration = Duration::from_millis(500);
/// The member concludes that no voter has its position once all have answered, or after this long.
const OFFER_DELAY: Duration = Duration::from_secs(1);
/// It waits this long for a voter that has not yet applied enough.
const LAGGING_VOTER_DELAY: Duration = Duration::from_secs(5);
/// The delay after a response that has not advanced the member.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// No request is sent while this many responses are not yet applied, or not yet durable.
const MAX_UNAPPLIED_COUNT: usize = 2;
const MAX_UNSYNCED_COUNT: usize = 16;

pub(super) enum EntryStatus {
    Running,
    /// No voter can continue the member's state.
    Unavailable,
    Complete,
}

pub(super) struct EntryFetch {
    /// When it last had no source.
    search_start: BootTime,
    source: Option<Contact>,
    /// The voters whose logs lack the position.
    refused_ids: BTreeSet<PeerId>,
    /// When each source last timed out or had no further entries.
    drop_times: BTreeMap<PeerId, BootTime>,
    /// The position of the unanswered request, and when it was sent.
    request: Option<(LogPosition, BootTime)>,
    earliest_request: BootTime,
    response_bytes: usize,
    timeout: RequestTimeout,
    /// The summary of the spare copy after each response that is not yet applied.
    replays: VecDeque<Pending<StateSummary>>,
    summary: Option<StateSummary>,
    syncs: VecDeque<SyncNumber>,
    /// Whether the member has the last entry of a source, and Raft may receive that.
    has_last_entry: bool,
    /// Present once the entries are so many that they need pages all over the file.
    read_ahead: Option<Arc<ReadAhead>>,
}

/// Returns the position of the spare copy, unless the member's own log is at least as far.
fn get_copy_position(node: &RaftNode) -> Option<LogPosition> {
    let position = node.store().spare_copy()?.metadata.position;
    (position > node.get_commit_position()).then_some(position)
}

fn get_position(node: &RaftNode) -> LogPosition {
    get_copy_position(node).unwrap_or_else(|| node.get_commit_position())
}

impl EntryFetch {
    pub(super) fn new(now: BootTime) -> Self {
        Self {
            search_start: now,
            source: None,
            refused_ids: BTreeSet::new(),
            drop_times: BTreeMap::new(),
            request: None,
            earliest_request: now,
            response_bytes: RESPONSE_BYTES.start,
            timeout: RequestTimeout::new(),
            replays: VecDeque::new(),
            summary: None,
            syncs: VecDeque::new(),
            has_last_entry: false,
            read_ahead: None,
        }
    }

    fn drop_source(&mut self, now: BootTime) {
        self.drop_times.extend(self.source.take().map(|it| (it.peer_id, now)));
        self.search_start = now;
    }

    pub(super) fn handle_refusal(&mut self, now: BootTime, sender: Sender, position: LogPosition) {
        if self.request.take_if(|(requested, _)| *requested == position).is_some() {
            self.refused_ids.insert(sender.contact.peer_id);
            self.drop_source(now);
        }
    }

    pub(super) fn handle_entries(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
        position: LogPosition,
        entries: Vec<LogEntry>,
        term: u64,
        is_last: bool,
    ) -> StorageResult {
        let Some((_, sent_at)) = self.request.take_if(|(requested, _)| *requested == position)
        else {
            return Ok(());
        };
        let delay = context.now - sent_at;
        self.timeout.record_response(delay);
        self.response_bytes =
            if delay < TARGET_DELAY { self.response_bytes * 2 } else { self.response_bytes / 2 }
                .clamp(RESPONSE_BYTES.start, RESPONSE_BYTES.end);
        let (database, has_term) = (&context.host.database, term <= node.raft.term);
        if get_copy_position(node) == Some(position) {
            self.replays.push_back(node.store_mut().replay_entries(database, entries)?);
            self.has_last_entry = is_last && has_term;
        } else if has_term && node.append_committed_entries(position, entries) {
            self.has_last_entry = is_last;
        }
        self.syncs.push_back(database.request_sync());
        if !is_last {
            self.read_ahead = database.start_read_ahead();
        }
        if !self.has_last_entry && (is_last || get_position(node) == position) {
            self.drop_source(context.now);
            self.earliest_request = context.now + RETRY_DELAY;
        }
        Ok(())
    }

    pub(super) fn poll_status(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
        offers: &mut Offers,
        min_index: u64,
    ) -> StorageResult<EntryStatus> {
        while let Some(summary) = self.replays.front().and_then(Pending::take_value) {
            self.replays.pop_front();
            self.summary = Some(summary);
        }
        while self.syncs.pop_front_if(|number| context.is_synced(*number)).is_some() {}
        let position = get_position(node);
        if position.index == 0 {
            return Ok(EntryStatus::Unavailable);
        }
        let search = (self.search_start, self.source.is_none());
        offers.send_probes(context, node, search, position.index, |_| None);
        if self.has_last_entry {
            return self.install_copy(context, node);
        }
        let timeout = self.timeout;
        if let Some((_, sent_at)) =
            self.request.take_if(|(_, sent_at)| context.is_due(timeout.get_deadline(*sent_at)))
        {
            self.timeout.record_timeout(context.now - sent_at);
            self.drop_source(context.now);
        }
        if self.source.is_none()
            && !self.select_source(context, node, offers, position.index, min_index)
        {
            return Ok(EntryStatus::Unavailable);
        }
        if let Some(source) = self.source.filter(|_| self.request.is_none())
            && self.replays.len() < MAX_UNAPPLIED_COUNT
            && self.syncs.len() < MAX_UNSYNCED_COUNT
            && node.get_applied_index() >= node.raft.raft_log.committed
            && context.is_due(self.earliest_request)
        {
            let max_bytes = self.response_bytes.min(context.host.database.get_apply_limit()) as u32;
            send_message(context, node, source, CatchUpMessage::GetEntries { position, max_bytes });
            self.request = Some((position, context.now));
            context.wake_at(self.timeout.get_deadline(context.now));
        }
        Ok(EntryStatus::Running)
    }

    /// Returns `false` if no voter can continue a log at `index` up to `min_index`.
    fn select_source(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        offers: &Offers,
        index: u64,
        min_index: u64,
    ) -> bool {
        let all_offers = offers.list_offers(context.now, node);
        let candidates = all_offers.iter().filter(|it| {
            *it.offer.log_indexes.start() <= index
                && !self.refused_ids.contains(&it.contact.peer_id)
        });
        let ready =
            candidates.clone().filter(|it| *it.offer.log_indexes.end() >= index.max(min_index));
        self.source =
            ready.map(|it| it.contact).min_by_key(|it| self.drop_times.get(&it.peer_id).copied());
        let delay = match candidates.count() {
            0 if all_offers.len() >= offers.count_voters() => Duration::ZERO,
            0 => OFFER_DELAY,
            _ => LAGGING_VOTER_DELAY,
        };
        self.source.is_some() || all_offers.is_empty() || !context.is_due(self.search_start + delay)
    }

    /// Gives Raft the spare copy, if the entries went there, once they are applied and there is a leader.
    fn install_copy(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
    ) -> StorageResult<EntryStatus> {
        let Some(copy) = node.store().spare_copy().filter(|_| get_copy_position(node).is_some())
        else {
            return Ok(EntryStatus::Complete);
        };
        if !self.replays.is_empty() || node.get_leader_contact().is_none() {
            return Ok(EntryStatus::Running);
        }
        let metadata = copy.metadata.clone();
        let database = &context.host.database;
        if !self
            .summary
            .take()
            .map_or(Ok(false), |it| node.install_snapshot(database, metadata, it))?
        {
            node.store_mut().clear_spare_slot(database)?;
        }
        Ok(EntryStatus::Complete)
    }
}
