//! Streams a Raft snapshot from the leader to a member whose log is too far behind. From feature level
//! 3, a large state takes the path of `catch_up` instead.
//!
//! The sender reads pages from one read transaction and keeps a window of them in flight. The
//! receiver imports them into its spare slot, so its old state stays intact until the last page.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use heronfs_namespace::Namespace;
use heronfs_proto::consensus::{MemberId, MessageBody, SnapshotMetadata, SnapshotPage};
use heronfs_proto::{BootTime, Contact};
use rand::RngExt;
use redb::ReadTransaction;

use crate::backend::ReadAhead;
use crate::context::{Context, Sender};
use crate::database::{Pending, StorageResult, SyncNumber};
use crate::node::RaftNode;
use crate::store::StateSummary;

/// The approximate size of a page, unless the window is smaller.
const PAGE_BYTES: usize = 128 << 10;
/// The range of the window of unacknowledged bytes. It starts small, because all groups share a link.
const MIN_WINDOW_BYTES: usize = 16 << 10;
const MAX_WINDOW_BYTES: usize = 8 * PAGE_BYTES;
/// The window doubles if a page is acknowledged within this time, and halves otherwise.
const TARGET_DELAY: Duration = Duration::from_millis(500);
/// The receiver acknowledges no page while more than this many are not yet on its disk.
const MAX_UNSYNCED_PAGE_COUNT: usize = 64;
/// Unacknowledged pages are sent again after a time without progress that adapts within this range.
/// They are lost only with their connection, so a slow link must not get them twice.
const MIN_RETRANSMIT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRANSMIT_INTERVAL: Duration = Duration::from_secs(20);
/// Either end gives up after this long without progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

/// The state of a [`SnapshotSender`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TransferStatus {
    Running,
    Complete,
    Failed,
}

/// The leader's end of one transfer.
pub(crate) struct SnapshotSender {
    member_id: MemberId,
    contact: Contact,
    term: u64,
    transfer_id: u64,
    namespace: Namespace,
    /// The transaction at the position of `metadata`, and the same until it has begun.
    transaction: Option<Arc<ReadTransaction>>,
    _read_ahead: Option<Arc<ReadAhead>>,
    pending_transaction: Pending<Arc<ReadTransaction>>,
    next_page: Option<Pending<heronfs_namespace::SnapshotPage>>,
    pub(crate) metadata: SnapshotMetadata,
    /// The start of the next page, or `None` after the last.
    cursor: Option<Vec<u8>>,
    next_sequence: u64,
    /// Each page, with the time at which it was first sent.
    unacknowledged: VecDeque<(SnapshotPage, BootTime)>,
    window_bytes: usize,
    /// The receiver has discarded the pages that it had acknowledged.
    is_abandoned: bool,
    retransmit_interval: Duration,
    last_progress: BootTime,
    next_retransmit: BootTime,
}

impl SnapshotSender {
    pub(crate) fn new(
        context: &mut Context,
        node: &RaftNode,
        member_id: MemberId,
        contact: Contact,
    ) -> Self {
        let (database, key) = (&context.host.database, node.store().get_key());
        let pending_transaction = database.open_lasting_read(key, |it| Ok(Arc::new(it)));
        Self {
            member_id,
            contact,
            term: node.raft.term,
            transfer_id: context.host.random.random(),
            namespace: node.store().get_namespace(),
            transaction: None,
            _read_ahead: database.start_read_ahead(),
            pending_transaction,
            next_page: None,
            metadata: node.store().get_snapshot_metadata().expect("a leader has a log"),
            cursor: Some(Vec::new()),
            next_sequence: 0,
            unacknowledged: VecDeque::new(),
            window_bytes: MIN_WINDOW_BYTES,
            is_abandoned: false,
            retransmit_interval: MIN_RETRANSMIT_INTERVAL,
            last_progress: context.now,
            next_retransmit: context.now + MIN_RETRANSMIT_INTERVAL,
        }
    }

    pub(crate) fn handle_ack(&mut self, now: BootTime, transfer_id: u64, next_sequence: u64) {
        if transfer_id != self.transfer_id {
            return;
        }
        self.is_abandoned |= next_sequence == 0
            && self.unacknowledged.front().is_some_and(|(page, _)| page.sequence > 0);
        while let Some((_, sent_at)) =
            self.unacknowledged.pop_front_if(|(page, _)| page.sequence < next_sequence)
        {
            let delay = now - sent_at;
            self.window_bytes =
                if delay < TARGET_DELAY { self.window_bytes * 2 } else { self.window_bytes / 2 }
                    .clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
            self.retransmit_interval =
                (2 * delay).clamp(MIN_RETRANSMIT_INTERVAL, MAX_RETRANSMIT_INTERVAL);
            (self.last_progress, self.next_retransmit) = (now, now + self.retransmit_interval);
        }
    }

    fn count_unacknowledged_bytes(&self) -> usize {
        self.unacknowledged.iter().map(|(page, _)| page.data.len()).sum()
    }

    /// Fills the window.
    pub(crate) fn send_pages(&mut self, context: &mut Context) -> TransferStatus {
        if self.is_abandoned || context.is_due(self.last_progress + PROGRESS_TIMEOUT) {
            return TransferStatus::Failed;
        }
        let next_interval = (2 * self.retransmit_interval).min(MAX_RETRANSMIT_INTERVAL);
        if context.poll_interval(&mut self.next_retransmit, next_interval) {
            self.retransmit_interval = next_interval;
            for (page, _) in &self.unacknowledged {
                context.send(self.contact, MessageBody::SnapshotPage(page.clone()));
            }
        }
        if let Some(exported) = self.next_page.as_ref().and_then(Pending::take_value) {
            let page = SnapshotPage {
                member_id: self.member_id,
                term: self.term,
                transfer_id: self.transfer_id,
                sequence: self.next_sequence,
                data: exported.data.into(),
                metadata: exported.next.is_none().then(|| self.metadata.clone()),
            };
            (self.cursor, self.next_sequence) = (exported.next, self.next_sequence + 1);
            context.send(self.contact, MessageBody::SnapshotPage(page.clone()));
            self.unacknowledged.push_back((page, context.now));
            self.next_page = None;
        }
        self.transaction = self.transaction.take().or(self.pending_transaction.take_value());
        if self.next_page.is_none()
            && self.count_unacknowledged_bytes() < self.window_bytes
            && let Some((transaction, cursor)) = self.transaction.clone().zip(self.cursor.clone())
        {
            let (namespace, page_bytes) =
                (self.namespace.clone(), self.window_bytes.min(PAGE_BYTES));
            let export = move |_| namespace.export_page(&transaction, &cursor, page_bytes);
            let key = context.group_id.ring_key();
            self.next_page = Some(context.host.database.read(Some(key), export));
        }
        let is_complete = self.unacknowledged.is_empty() && self.cursor.is_none();
        if is_complete { TransferStatus::Complete } else { TransferStatus::Running }
    }
}

#[derive(Clone, Copy, Debug)]
struct Import {
    transfer_id: u64,
    next_sequence: u64,
    last_progress: BootTime,
}

/// A member's end of its latest transfer.
#[derive(Debug, Default)]
pub(crate) struct SnapshotReceiver {
    import: Option<Import>,
    /// The sync of each imported page that is not yet durable.
    page_syncs: VecDeque<SyncNumber>,
    /// The latest acknowledgement, until it is sent.
    unsent_ack: Option<(Contact, MessageBody)>,
    /// Present from the last page until it is imported: the term of its sender, and the result.
    last_page: Option<(u64, SnapshotMetadata, Pending<StateSummary>)>,
}

impl SnapshotReceiver {
    pub(crate) fn is_importing(&self) -> bool {
        self.import.is_some()
    }

    /// Imports `page`, which is from the current leader, if it is the next one.
    pub(crate) fn handle_page(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
        sender: Sender,
        page: SnapshotPage,
    ) -> StorageResult {
        let SnapshotPage { transfer_id, sequence, .. } = page;
        let current = self.import.filter(|import| import.transfer_id == transfer_id);
        let mut next_sequence = current.map_or(0, |import| import.next_sequence);
        if sequence == next_sequence {
            next_sequence += 1;
            self.page_syncs.push_back(context.host.database.request_sync());
            let (database, store) = (&context.host.database, node.store_mut());
            if sequence == 0 {
                store.clear_spare_slot(database)?;
            }
            store.import_page(database, page.data)?;
            self.import = Some(Import { transfer_id, next_sequence, last_progress: context.now });
            self.last_page = page.metadata.map(|metadata| {
                let index = metadata.position.index;
                let summary = store.request_summary(database, store.get_spare_namespace(), index);
                (page.term, metadata, summary)
            });
        }
        self.unsent_ack =
            Some((sender.contact, MessageBody::SnapshotAck { transfer_id, next_sequence }));
        Ok(())
    }

    /// Sends the acknowledgement, and ends an import that was abandoned or that Raft did not need.
    pub(crate) fn acknowledge_pages(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
    ) -> StorageResult {
        if let Some(summary) = self.last_page.as_ref().and_then(|page| page.2.take_value())
            && let Some((term, metadata, _)) = self.last_page.take()
            && term == node.raft.term
            && node.install_snapshot(&context.host.database, metadata, summary)?
        {
            let index = node.get_applied_index();
            tracing::info!(group = %context.group_id, index, "installed an index snapshot");
        }
        while self.page_syncs.pop_front_if(|sync_number| context.is_synced(*sync_number)).is_some()
        {
        }
        if self.page_syncs.len() <= MAX_UNSYNCED_PAGE_COUNT
            && self.last_page.is_none()
            && let Some((leader, ack)) = self.unsent_ack.take()
        {
            context.send(leader, ack);
        }
        if self
            .import
            .take_if(|import| context.is_due(import.last_progress + PROGRESS_TIMEOUT))
            .is_some()
        {
            self.last_page = None;
        }
        Ok(())
    }
}
