//! A voter's part in the catching up of other members: it keeps and sends records and entries.
//!
//! Equal logs give equal states. So the voters that open a read transaction after the same entry have
//! the same Raft snapshot, and a member can take any range of it from any of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use heronfs_namespace::Namespace;
use heronfs_proto::consensus::{
    AcceptedWrites, CatchUpMessage, CatchUpOffer, KeyRange, LogPosition, MemberId, SnapshotMetadata,
};
use heronfs_proto::{BootTime, Contact};
use redb::ReadTransaction;

use super::records::MAX_SOURCE_REQUEST_COUNT;
use super::send_message;
use crate::backend::ReadAhead;
use crate::context::{Context, Sender};
use crate::database::{Pending, StorageResult};
use crate::node::RaftNode;
use crate::store::{ArchiveLimits, StateSummary};

/// A Raft snapshot stays open for this long without a lease, so that its member can select the sources.
const SELECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// A lease ends this long after its last probe.
const LEASE_DURATION: Duration = Duration::from_secs(15);
/// The archive has up to this many bytes for each record of the state. A longer log would take longer
/// to fetch than a Raft snapshot.
const ARCHIVE_BYTES_PER_RECORD: u64 = 64;
/// For a lease it has up to twice that, plus this size, or plus less while the disk is short of space.
const LEASE_ARCHIVE_BYTES: u64 = 4 << 30;
const MIN_LEASE_ARCHIVE_BYTES: u64 = 64 << 20;
/// The largest size that a request can ask for.
const MAX_RESPONSE_BYTES: usize = 256 << 10;

/// The state after one entry.
struct Snapshot {
    transaction: ReadTransaction,
    namespace: Namespace,
    metadata: SnapshotMetadata,
    record_count: u64,
    /// The writes for which the disk had space when it was opened.
    accepted_writes: AcceptedWrites,
}

impl Snapshot {
    fn read_records(
        &self,
        request_id: u64,
        range: KeyRange,
        max_bytes: usize,
        should_split: bool,
    ) -> StorageResult<CatchUpMessage> {
        let (transaction, KeyRange { start, end }) = (&self.transaction, range);
        let page = self.namespace.export_range(transaction, &start, end.as_deref(), max_bytes)?;
        let mut remaining_ranges = Vec::new();
        if let Some(next) = page.next {
            let mut end = end;
            if should_split
                && let Some(key) =
                    self.namespace.find_middle_key(transaction, &next, end.as_deref())?
            {
                let start = bytes::Bytes::from(key);
                remaining_ranges.push(KeyRange { end: end.replace(start.clone()), start });
            }
            remaining_ranges.push(KeyRange { start: next.into(), end });
        }
        Ok(CatchUpMessage::Records { request_id, data: page.data.into(), remaining_ranges })
    }
}

enum SnapshotState {
    /// Its entry is not yet applied.
    Waiting,
    Opening(Pending<Snapshot>),
    Open(Arc<Snapshot>),
}

/// What a member has asked this voter to keep.
struct Lease {
    log_index: u64,
    snapshot_index: Option<u64>,
    deadline: BootTime,
}

#[derive(Default)]
pub(crate) struct Source {
    /// By index, each with the end of its [`SELECTION_TIMEOUT`].
    snapshots: BTreeMap<u64, (SnapshotState, BootTime)>,
    leases: BTreeMap<MemberId, Lease>,
    /// Present from the first request for records until no Raft snapshot is open.
    read_ahead: Option<Arc<ReadAhead>>,
    /// The responses that jobs are reading.
    responses: Vec<(Contact, Pending<CatchUpMessage>)>,
}

impl Source {
    /// Returns the last entry that may be applied before [`Self::run_due_work`] opens a Raft snapshot.
    pub(crate) fn get_apply_limit(&self, node: &RaftNode) -> u64 {
        let indexes = self.snapshots.range(node.get_applied_index()..);
        let mut waiting = indexes.filter(|(_, (state, _))| matches!(state, SnapshotState::Waiting));
        waiting.next().map_or(u64::MAX, |(index, _)| *index)
    }

    fn get_snapshot(&self, index: u64) -> Option<&Arc<Snapshot>> {
        let (SnapshotState::Open(snapshot), _) = self.snapshots.get(&index)? else { return None };
        Some(snapshot)
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        sender: Sender,
        message: &CatchUpMessage,
    ) {
        if node.has_earlier_generation()
            || node.configuration.get_contact(sender.member_id).is_none()
        {
            return;
        }
        let (store, key) = (node.store(), node.store().get_key());
        let request_count = self.responses.iter().filter(|(to, _)| *to == sender.contact).count();
        match *message {
            CatchUpMessage::OpenSnapshot { member_id, index } if member_id != context.member_id => {
                let initial = (SnapshotState::Waiting, context.now);
                self.snapshots.entry(index).or_insert(initial).1 = context.now + SELECTION_TIMEOUT;
            }
            CatchUpMessage::Probe { log_index, snapshot_index } => {
                let deadline = context.now + LEASE_DURATION;
                self.leases.insert(sender.member_id, Lease { log_index, snapshot_index, deadline });
                let snapshot = snapshot_index.and_then(|index| self.get_snapshot(index));
                let offer = CatchUpOffer {
                    log_indexes: store.get_archive_start_index()..=node.get_applied_index(),
                    snapshot: snapshot.map(|it| (it.metadata.clone(), it.record_count)),
                };
                send_message(context, node, sender.contact, CatchUpMessage::Offer(offer));
            }
            _ if request_count >= MAX_SOURCE_REQUEST_COUNT => {}
            CatchUpMessage::GetRecords {
                request_id,
                snapshot_index,
                ref range,
                max_bytes,
                should_split,
            } => {
                let Some(snapshot) = self.get_snapshot(snapshot_index).cloned() else { return };
                self.read_ahead = context.host.database.start_read_ahead();
                let (range, max_bytes) =
                    (range.clone(), MAX_RESPONSE_BYTES.min(max_bytes as usize));
                let read =
                    move |_| snapshot.read_records(request_id, range, max_bytes, should_split);
                self.responses.push((sender.contact, context.host.database.read(Some(key), read)));
            }
            CatchUpMessage::GetEntries { position, max_bytes } => {
                let max_bytes = MAX_RESPONSE_BYTES.min(max_bytes as usize);
                self.send_entries(context, node, sender.contact, position, max_bytes);
            }
            _ => {}
        }
    }

    fn send_entries(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        to: Contact,
        position: LogPosition,
        max_bytes: usize,
    ) {
        let (store, term) = (node.store(), node.raft.term);
        let applied = store.record().applied;
        let build_response = move |entries: Option<Vec<_>>| match entries {
            Some(entries) => {
                let is_last = position.index + entries.len() as u64 == applied.index;
                CatchUpMessage::Entries { position, entries, term, is_last }
            }
            None => CatchUpMessage::NoEntries { position },
        };
        if position.index >= store.log().get_compacted_position().index {
            let entries = store.list_applied_entries(position, max_bytes);
            send_message(context, node, to, build_response(entries));
        } else {
            let response =
                store.read_archive(&context.host.database, position, max_bytes, build_response);
            self.responses.push((to, response));
        }
    }

    /// Opens and closes Raft snapshots, sends responses, and bounds the archive.
    pub(crate) fn run_due_work(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
    ) -> StorageResult {
        self.leases.retain(|_, lease| !context.is_due(lease.deadline));
        let accepted_writes = context.host.disk.get_accepted_writes();
        self.snapshots.retain(|index, (state, deadline)| {
            // No page is reused while it is open, so it would fill the disk.
            let is_out_of_space =
                matches!(state, SnapshotState::Open(it) if accepted_writes < it.accepted_writes);
            let has_lease = self.leases.values().any(|lease| lease.snapshot_index == Some(*index));
            !is_out_of_space && (has_lease || !context.is_due(*deadline))
        });
        self.read_ahead.take_if(|_| self.snapshots.is_empty());
        for (index, (state, _)) in &mut self.snapshots {
            if let SnapshotState::Opening(pending) = state
                && let Some(snapshot) = pending.take_value()
            {
                *state = SnapshotState::Open(Arc::new(snapshot));
            } else if matches!(state, SnapshotState::Waiting) && *index == node.get_applied_index()
            {
                *state = SnapshotState::Opening(open_snapshot(context, node));
            }
        }
        self.responses.retain(|(to, response)| {
            response.take_value().map(|message| send_message(context, node, *to, message)).is_none()
        });
        let limits = self.get_archive_limits(context, node);
        node.store_mut().trim_archive(&context.host.database, limits)
    }

    fn get_archive_limits(&self, context: &Context, node: &RaftNode) -> ArchiveLimits {
        let has_space = context.host.disk.has_space();
        let record_count = node.store().summary().record_count;
        // A restarted peer learns the feature level late. That must not delete its archive.
        let is_enabled = context.host.is_large(node.store())
            || (node.store().has_archive()
                && record_count >= context.host.limits.large_record_count);
        let max_bytes =
            if has_space && is_enabled { record_count * ARCHIVE_BYTES_PER_RECORD } else { 0 };
        let extra_bytes = if has_space { LEASE_ARCHIVE_BYTES } else { MIN_LEASE_ARCHIVE_BYTES };
        let lease_indexes = self.leases.values().map(|lease| lease.log_index);
        let required_index = lease_indexes.chain(self.snapshots.keys().copied()).min();
        ArchiveLimits {
            max_bytes,
            requirement: required_index.map(|index| (index, 2 * max_bytes + extra_bytes)),
            wall_time: context.host.wall_time,
        }
    }
}

/// Opens the state after the entries that `node` has queued for the database.
fn open_snapshot(context: &Context, node: &RaftNode) -> Pending<Snapshot> {
    let (store, namespace) = (node.store(), node.store().get_namespace());
    let metadata = store.get_snapshot_metadata().expect("a source has a log");
    let accepted_writes = context.host.disk.get_accepted_writes();
    context.host.database.open_lasting_read(store.get_key(), move |transaction| {
        let summary = StateSummary::read(&transaction, &namespace, metadata.position.index)?;
        Ok(Snapshot {
            transaction,
            namespace,
            metadata,
            record_count: summary.record_count,
            accepted_writes,
        })
    })
}
