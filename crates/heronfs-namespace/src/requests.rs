//! Dispatch of commands, and the stored outcomes that make a retried request idempotent.

use std::time::Duration;

use heronfs_proto::codec::measure_encoded_size;
use heronfs_proto::index::{IndexError, IndexRequest, Reply, RequestId, UploadRequest};
use heronfs_proto::{Access, Identity, PeerId};

use crate::epochs::EpochBlobs;
use crate::error::{Result, StorageError, split_failure};
use crate::generations::draw_skip;
use crate::keys;
use crate::records::OutcomeAge;
use crate::state::{State, Table, WritableState};
use crate::{Command, Operation, ReplayRules, validate_request};

/// Outcomes are kept, whatever their age, while they total at most this.
const MIN_OUTCOME_BYTES: u64 = 1 << 20;
/// Between the two sizes, outcomes are kept for this long.
const OUTCOME_RETENTION: Duration = Duration::from_secs(600);
/// Above this total the oldest outcomes are discarded, whatever their age.
const MAX_OUTCOME_BYTES: u64 = 256 << 20;
/// The keys, the queue item and the checksums of one outcome.
const OUTCOME_OVERHEAD_BYTES: u64 = 128;

type RequestResult = Result<Reply, IndexError>;

impl<T: Table> State<T> {
    /// Returns the final result of `request_id`, or `None` if it has provably not been applied.
    fn find_outcome(
        &self,
        key_id: PeerId,
        request_id: RequestId,
    ) -> Result<Option<RequestResult>, StorageError> {
        if let Some(result) = self.get(&keys::outcome(key_id, request_id.nonce))? {
            return Ok(Some(result));
        }
        // An outcome's sequence number exceeds its request's, so if this request's outcome had been
        // discarded, `min_sequence` would exceed `request_id.sequence`.
        let is_recent =
            (self.header.min_sequence..=self.header.sequence).contains(&request_id.sequence);
        Ok((!is_recent).then_some(Err(IndexError::RequestExpired)))
    }
}

impl WritableState<'_> {
    pub fn apply_command(&mut self, command: &Command) -> Result<RequestResult, StorageError> {
        self.header.clock = self.header.project_clock(command);
        let previous_time = std::mem::replace(&mut self.header.wall_time, command.time);
        // A new leader can learn the finalized level after the commands of that level.
        self.rules = command.rules.max(self.header.min_rules);
        if self.rules >= ReplayRules::LEVEL_3 {
            self.header.min_rules = self.rules;
        }
        self.add_derived_records()?;
        if let Some(proposer) = command.proposer {
            self.start_generation(proposer, previous_time)?;
        }
        if command.elapsed.is_some() {
            split_failure(self.count_discardable_versions())?.expect("counting refuses nothing");
        }
        match &command.operation {
            Operation::Request { identity, request } => self.apply_request(identity, request),
            Operation::Maintain => {
                self.run_atomically(|state| state.expire_records().map(|()| Reply::Done))
            }
            Operation::StartEpoch { epoch, superseded_epochs } => {
                let superseded = superseded_epochs.iter().map(|it| (*it, EpochBlobs::Superseded));
                self.header.epoch_blobs.extend(superseded);
                self.start_epoch(*epoch)?;
                Ok(Ok(Reply::Done))
            }
        }
    }

    fn apply_request(
        &mut self,
        identity: &Identity,
        request: &IndexRequest,
    ) -> Result<RequestResult, StorageError> {
        if let Err(error) = validate_request(request) {
            return Ok(Err(error));
        }
        match request {
            IndexRequest::Query { .. } => {
                Ok(Err(IndexError::InvalidRequest("a query cannot enter the log".into())))
            }
            // It never expires: once its outcome is discarded, a repeat only allocates spare blobs.
            IndexRequest::Upload(
                request @ (UploadRequest::Begin { nonce: Some(nonce), .. }
                | UploadRequest::BeginPacked { nonce, .. }),
            ) => {
                let request_id = RequestId { sequence: self.header.sequence, nonce: *nonce };
                self.run_once(identity.key_id, request_id, |state| {
                    state.run_atomically(|state| state.apply_upload_request(identity, request))
                })
            }
            IndexRequest::Upload(request) => {
                self.run_atomically(|state| state.apply_upload_request(identity, request))
            }
            // A refusal is stored too: a delayed duplicate must not succeed after a later grant.
            IndexRequest::Mutate { request_id, mutations } => {
                // Without an outcome, a repeat of the request can still be applied.
                if let Some(error) = self.hold_back_mutations(identity, mutations)?
                    && self.find_outcome(identity.key_id, *request_id)?.is_none()
                {
                    return Ok(Err(error));
                }
                self.run_once(identity.key_id, *request_id, |state| {
                    Ok(Ok(Reply::Outcomes(state.apply_batch(identity, mutations)?)))
                })
            }
            IndexRequest::RenewLockSession(session_id) => self.run_atomically(|state| {
                state.check_access(identity, Access::Read)?;
                state.renew_lock_session(identity.key_id, *session_id).map(|()| Reply::Done)
            }),
            IndexRequest::Abort(request_id) => {
                self.run_once(identity.key_id, *request_id, |_| Ok(Err(IndexError::Aborted)))
            }
        }
    }

    fn run_once(
        &mut self,
        key_id: PeerId,
        request_id: RequestId,
        operation: impl FnOnce(&mut Self) -> Result<RequestResult, StorageError>,
    ) -> Result<RequestResult, StorageError> {
        if let Some(result) = self.find_outcome(key_id, request_id)? {
            return Ok(result);
        }
        let result = operation(self)?;
        self.header.sequence += 1;
        let age = OutcomeAge {
            sequence: self.header.sequence,
            key_id,
            nonce: request_id.nonce,
            stored: self.header.clock,
            byte_count: measure_encoded_size(&result) as u64 + OUTCOME_OVERHEAD_BYTES,
        };
        self.header.outcome_bytes += age.byte_count;
        self.put(keys::outcome(key_id, age.nonce), &result)?;
        self.put(keys::outcome_queue().with_number(age.sequence), &age)?;
        self.discard_old_outcomes()?;
        Ok(result)
    }

    fn discard_old_outcomes(&mut self) -> Result<(), StorageError> {
        while self.header.outcome_bytes > MIN_OUTCOME_BYTES
            && let Some((key, age)) = self.get_first(keys::outcome_queue())?
            && (self.header.outcome_bytes > MAX_OUTCOME_BYTES
                || self.work_budget > 0
                    && age.stored.add_duration(OUTCOME_RETENTION) <= self.header.clock)
        {
            self.delete(key)?;
            self.delete(keys::outcome(age.key_id, age.nonce))?;
            self.header.outcome_bytes -= age.byte_count;
            self.header.min_sequence = self.header.min_sequence.max(age.sequence);
            self.spend_work(1);
        }
        Ok(())
    }

    /// The state may lack acknowledged commands, so no number that they used may be used again. From
    /// level 4 the first command of the generation skips those, because it has a confirmed time.
    fn start_epoch(&mut self, epoch: u64) -> Result<(), StorageError> {
        let header = &mut self.header;
        if header.epoch == epoch {
            return Ok(());
        }
        let gap = if self.rules >= ReplayRules::LEVEL_4 { 1 } else { draw_skip(epoch) };
        header.epoch = epoch;
        header.is_reclaim_suspended = true;
        header.last_id += gap;
        header.sequence += gap;
        header.min_sequence = header.sequence;
        self.cancel_all_tokens()
    }
}
