//! The export of a group's state to an administrator, and its import after the loss of every voter.
//!
//! An imported state has its original log position, and the importing peer as its only voter. No
//! ordinary recovery starts from one voter, so the state serves nothing until a forced recovery has
//! started an epoch and suspended reclaim.

use std::time::Duration;

use bytes::Bytes;
use heronfs_namespace::{Genesis, Namespace, PageValidator};
use heronfs_proto::BootTime;
use heronfs_proto::consensus::{
    AcceptedWrites, ExportSummary, GroupResponse, ImportPage, LogPosition, RecordPage,
};
use redb::ReadTransaction;

use super::Group;
use super::kept_copy::can_keep_copy;
use crate::ReplyToken;
use crate::context::{Context, Host};
use crate::database::{Pending, StorageResult};
use crate::store::StateSummary;

/// A transfer ends this long after its last request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PAGE_BYTES: usize = 1 << 20;

/// The state after one entry.
struct ExportedState {
    transaction: ReadTransaction,
    namespace: Namespace,
    summary: ExportSummary,
}

impl ExportedState {
    fn read_page(self, cursor: &[u8]) -> StorageResult<FinishedJob> {
        let page = self.namespace.export_page(&self.transaction, cursor, MAX_PAGE_BYTES)?;
        let (data, next) = (RecordPage(page.data.into()), page.next.map(Bytes::from));
        let (summary, state) = (self.summary.clone(), next.is_some().then_some(self));
        Ok((GroupResponse::Records { summary, data, next }, state.map(Progress::Export)))
    }
}

enum Progress {
    Export(ExportedState),
    Import(PageValidator),
}

/// The response to a request, and what the next one continues.
type FinishedJob = (GroupResponse, Option<Progress>);

enum Step {
    Running(ReplyToken, Pending<FinishedJob>),
    Idle(Box<Progress>),
}

/// The one export or import of a group on this peer.
pub(super) struct Transfer {
    id: u64,
    is_import: bool,
    step: Step,
    deadline: BootTime,
    /// The writes for which the disk had space at the last request.
    accepted_writes: AcceptedWrites,
}

fn refuse_request(reason: &str) -> Option<GroupResponse> {
    Some(GroupResponse::Unavailable(reason.to_owned()))
}

impl Group {
    pub(super) fn is_importing(&self) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| transfer.is_import)
    }

    pub(super) fn end_transfer(&mut self, host: &mut Host, reason: &str) {
        if let Some(Transfer { step: Step::Running(token, _), .. }) = self.transfer.take() {
            host.reply_to_group_request(token, GroupResponse::Unavailable(reason.to_owned()));
        }
    }

    /// Answers the request whose job has finished, and ends a transfer that cannot continue.
    pub(super) fn advance_transfer(&mut self, context: &mut Context) {
        if let Some(Transfer { step, deadline, .. }) = &mut self.transfer
            && let Step::Running(token, pending) = step
            && let Some((response, progress)) = pending.take_value()
        {
            context.host.reply_to_group_request(*token, response);
            match progress {
                Some(progress) => {
                    (*step, *deadline) = (Step::Idle(progress.into()), context.now + IDLE_TIMEOUT)
                }
                None => self.transfer = None,
            }
        }
        let Some(transfer) = &self.transfer else { return };
        if context.host.disk.get_accepted_writes() < transfer.accepted_writes {
            // No page of the database is reused while an export is open.
            self.end_transfer(context.host, "the disk of the index is short of space");
        } else if context.is_due(transfer.deadline) {
            self.end_transfer(context.host, "the disk of the index is too slow");
        }
    }

    fn take_progress(&mut self, transfer_id: u64) -> Option<Progress> {
        let is_next = |it: &mut Transfer| it.id == transfer_id && matches!(it.step, Step::Idle(_));
        let Step::Idle(progress) = self.transfer.take_if(is_next)?.step else { return None };
        Some(*progress)
    }

    fn start_step(&mut self, context: &Context, id: u64, is_import: bool, step: Step) {
        let (deadline, accepted_writes) =
            (context.now + IDLE_TIMEOUT, context.host.disk.get_accepted_writes());
        self.transfer = Some(Transfer { id, is_import, step, deadline, accepted_writes });
    }

    /// Returns the response, or `None` if the group answers `token` later.
    pub(super) fn export_records(
        &mut self,
        context: &mut Context,
        token: ReplyToken,
        transfer_id: u64,
        cursor: Bytes,
        superseded_position: Option<LogPosition>,
    ) -> Option<GroupResponse> {
        let (database, key) = (&context.host.database, self.id.ring_key());
        let pending = if cursor.is_empty() {
            let store = self.store();
            let state = match superseded_position {
                Some(position) => store.find_superseded_state(position).map(|it| (position, it)),
                None => {
                    store.get_snapshot_metadata().map(|it| (it.position, store.get_namespace()))
                }
            };
            let Some((position, namespace)) = state else { return Some(GroupResponse::NotMember) };
            if self.transfer.is_some() {
                return refuse_request("another export is running");
            }
            let group_id = self.id;
            database.open_lasting_read(key, move |transaction| {
                let StateSummary { time, record_count, .. } =
                    StateSummary::read(&transaction, &namespace, position.index)?;
                let (name, sequence) = namespace.get_name_and_sequence(&transaction)?;
                let summary = ExportSummary {
                    group_id,
                    name,
                    position,
                    sequence,
                    time,
                    record_count,
                    cluster_id: None,
                };
                ExportedState { transaction, namespace, summary }.read_page(&[])
            })
        } else if let Some(Progress::Export(state)) = self.take_progress(transfer_id) {
            database.read(Some(key), move |_| state.read_page(&cursor))
        } else {
            return refuse_request("the export has ended");
        };
        self.start_step(context, transfer_id, false, Step::Running(token, pending));
        None
    }

    /// Returns the response, or `None` if the group answers `token` later.
    pub(super) fn import_records(
        &mut self,
        context: &mut Context,
        token: ReplyToken,
        page: ImportPage,
    ) -> StorageResult<Option<GroupResponse>> {
        let ImportPage { summary, transfer_id, data: RecordPage(data), is_first, is_last } = page;
        let has_later_copy =
            self.store().spare_copy().is_some_and(|it| it.metadata.position > summary.position);
        if summary.group_id != self.id || !self.is_inactive() || has_later_copy {
            return Ok(Some(GroupResponse::AlreadyExists(self.id)));
        }
        if !can_keep_copy(context) {
            return Ok(refuse_request("the peer is retiring, or short of disk space"));
        }
        self.last_message = context.now;
        let mut validator = if is_first {
            let (volume_id, chunk_size) = (self.id, context.host.config.chunk_size);
            let build_genesis = |name| Genesis::Volume { name, volume_id, chunk_size };
            PageValidator::new(summary.name.clone().map_or(Genesis::Root, build_genesis))
        } else if let Some(Progress::Import(validator)) = self.take_progress(transfer_id) {
            validator
        } else {
            return Ok(refuse_request("the import has ended"));
        };
        // A defect that reached the database would count as its corruption, which affects every group.
        if let Err(cause) = summary
            .validate()
            .and_then(|()| validator.validate_page(&data, is_last.then_some(summary.record_count)))
        {
            return Ok(Some(GroupResponse::Denied(format!("the export is invalid: {cause}"))));
        }
        if is_first {
            self.end_transfer(context.host, "another import has started");
            self.idle_store.clear_spare_slot(&context.host.database)?;
        }
        let database = &context.host.database;
        self.idle_store.import_page(database, data)?;
        if is_last {
            tracing::warn!(group = %self.id, "imported the index from an export");
            self.idle_store.install_import(database, summary.position, context.local)?;
        }
        let result = (GroupResponse::Imported, (!is_last).then_some(Progress::Import(validator)));
        let pending = database.read_after_writes(self.id.ring_key(), move |_| Ok(result));
        self.start_step(context, transfer_id, !is_last, Step::Running(token, pending));
        Ok(None)
    }
}
