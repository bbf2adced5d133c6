//! One batch of mutations, from the last check of its copies to a final outcome.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::control::{CallError, Response};
use heronfs_proto::index::{
    BlobManifest, IndexError, IndexRequest, IndexResponse, MAX_BATCH_LENGTH, MAX_SEQUENCE_AGE,
    Mutation, Outcome, Query, Reply, RequestId, UploadRequest,
};
use heronfs_proto::{BlobId, BootTime, ChunkId};
use heronfs_routing::{CallId, CallSet, Group, IndexCall, Output, Procedure, Router, RoutingError};

use super::copy_check::{Comparisons, CopyCheck};
use super::{Copies, Splice};
use crate::error::expect_reply;
use crate::{Error, ErrorKind, Result};

/// Mutations are sent only to a group that had a quorum this recently. A group that is down then
/// gives [`Error::Unavailable`] and not [`Error::OutcomeUnknown`].
const MAX_PROBE_AGE: Duration = Duration::from_secs(1);
/// During a confirmation, the index gets a request at this interval. It keeps the new blobs pending and
/// the sequence number recent.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(MAX_SEQUENCE_AGE.as_secs() / 2);
/// Once a holder has refused the credential, the index is asked at this interval whether it does too.
const CREDENTIAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The last part of the timeout, one in this many, is spent on the abort.
const ABORT_TIMEOUT_DIVISOR: u32 = 4;
/// The number of random bits in the nonce of a request.
const RANDOM_NONCE_BITS: u32 = 96;

/// The replies to an upload that began this recently replace the confirmation. After a slower upload
/// one more round trip matters little.
const MAX_RECEIPT_AGE: Duration = Duration::from_millis(100);
/// If the confirmation began longer ago when the commit's reply arrives, it is repeated before the report.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_millis(250);
/// That check gets at least this long, even if the commit has used the whole timeout.
const MIN_RECHECK_TIMEOUT: Duration = Duration::from_secs(3);

/// One result for each mutation of a batch.
pub type MutationResults = Vec<Result<Outcome, IndexError>>;

#[derive(Debug)]
enum Phase {
    Probe(IndexCall),
    Confirm(CopyCheck),
    Mutate(IndexCall, RequestId),
    /// With the reason for which the mutations got no outcome.
    Abort(IndexCall, String),
    Reconfirm(CopyCheck, MutationResults),
    Finished,
}

/// Applies a batch of mutations at most once.
///
/// Every error except [`Error::OutcomeUnknown`] means that the batch is never applied: it was not
/// sent, it was refused, or its abort was committed.
#[derive(Debug)]
pub struct MutateCall {
    router: Router,
    group: Group,
    mutations: Vec<Mutation>,
    is_commit: bool,
    copies: Copies,
    nonce: u128,
    timeout: Duration,
    /// Those of the last confirmation, for the next one.
    comparisons: Comparisons,
    /// No holder has confirmed its copies earlier.
    confirmation_started_at: BootTime,
    /// When the confirmation ended and the mutations were first sent.
    sent_at: BootTime,
    calls: CallSet<Result<MutationResults>>,
    phase: Phase,
    /// The call to the index that runs during the confirmation.
    concurrent_call: Option<IndexCall>,
    appended_blob_ids: BTreeSet<BlobId>,
    keep_alive_at: BootTime,
    credential_check_at: BootTime,
    unsettled_request_id: Option<RequestId>,
}

impl MutateCall {
    /// Starts the call. `mutations` are sent once 3 live peers have confirmed each chunk in
    /// `copies`. `nonce` must be random.
    pub fn new(
        now: BootTime,
        router: &Router,
        group: Group,
        mutations: Vec<Mutation>,
        copies: Copies,
        nonce: u128,
        timeout: Duration,
    ) -> Self {
        let mut call = Self {
            router: router.clone(),
            group,
            is_commit: matches!(
                mutations.last(),
                Some(Mutation::Commit { .. } | Mutation::Splice { .. })
            ),
            mutations,
            copies,
            nonce,
            timeout,
            comparisons: Comparisons::new(),
            confirmation_started_at: now,
            sent_at: now,
            calls: CallSet::new(router),
            phase: Phase::Finished,
            concurrent_call: None,
            appended_blob_ids: BTreeSet::new(),
            keep_alive_at: now + KEEP_ALIVE_INTERVAL,
            credential_check_at: now,
            unsettled_request_id: None,
        };
        call.phase = match router.get_sequence(now, call.group.ring_key(), MAX_PROBE_AGE) {
            Some(_) => call.start_confirmation(now),
            None => call.start_probe(now),
        };
        call.run_due_work(now);
        call
    }

    /// Returns the ID of the request if it was sent and its outcome is not known.
    pub fn get_unsettled_request_id(&self) -> Option<RequestId> {
        self.unsettled_request_id
    }

    /// Returns whether the last mutation commits the content of a file.
    pub fn is_commit(&self) -> bool {
        self.is_commit
    }

    /// Returns the running confirmation.
    pub fn get_copy_check_mut(&mut self) -> Option<&mut CopyCheck> {
        match &mut self.phase {
            Phase::Confirm(check) | Phase::Reconfirm(check, _) => Some(check),
            _ => None,
        }
    }

    fn start_index_call(
        &self,
        now: BootTime,
        request: IndexRequest,
        timeout: Duration,
    ) -> IndexCall {
        IndexCall::new(now, &self.router, self.group.clone(), request, timeout)
    }

    fn start_probe(&self, now: BootTime) -> Phase {
        let request = IndexRequest::from_query(Query::GetSequence);
        Phase::Probe(self.start_index_call(now, request, self.timeout))
    }

    fn start_check(&mut self, now: BootTime, copies: Copies, timeout: Duration) -> CopyCheck {
        let comparisons = std::mem::take(&mut self.comparisons);
        CopyCheck::with_comparisons(now, &self.router, copies, timeout, comparisons)
    }

    fn start_confirmation(&mut self, now: BootTime) -> Phase {
        // All or none, because the replies would age while other segments are confirmed.
        let is_confirmed = (self.copies.values())
            .all(|copies| copies.confirmed_at.is_some_and(|time| now - time <= MAX_RECEIPT_AGE));
        let copies = if is_confirmed { Copies::new() } else { self.copies.clone() };
        let receipt_times = self.copies.values().filter_map(|copies| copies.confirmed_at);
        self.confirmation_started_at = receipt_times.min().filter(|_| is_confirmed).unwrap_or(now);
        let check = self.start_check(now, copies, self.timeout);
        Phase::Confirm(match self.has_base() {
            true => check.with_shortage_timeout(Splice::CONFIRMATION_TIMEOUT),
            false => check,
        })
    }

    /// Returns whether this is an edit that shares chunks. Missing copies of those may never
    /// return, because the base can be discarded meanwhile, so its writer does not wait for them.
    fn has_base(&self) -> bool {
        let lock_count =
            self.mutations.iter().take_while(|it| matches!(it, Mutation::RequireLock(_))).count();
        matches!(self.mutations[lock_count..], [Mutation::Splice { base: Some(_), .. }])
    }

    fn start_mutation(&mut self, now: BootTime) -> Phase {
        let Some(sequence) = self.router.get_sequence(now, self.group.ring_key(), MAX_SEQUENCE_AGE)
        else {
            return self.start_probe(now);
        };
        // The index stores outcomes by nonce. With this prefix, a checkpoint finds the new ones in few pages.
        let nonce =
            (u128::from(sequence) << RANDOM_NONCE_BITS) | (self.nonce % (1 << RANDOM_NONCE_BITS));
        let request_id = RequestId { sequence, nonce };
        (self.unsettled_request_id, self.sent_at) = (Some(request_id), now);
        let mutations = std::mem::take(&mut self.mutations);
        let timeout = self.timeout - self.timeout / ABORT_TIMEOUT_DIVISOR;
        let request = IndexRequest::Mutate { request_id, mutations };
        Phase::Mutate(self.start_index_call(now, request, timeout), request_id)
    }

    /// Moves through the phases whose procedures have finished.
    fn run_due_work(&mut self, now: BootTime) {
        while let Some(next_phase) = self.poll_phase(now) {
            self.phase = next_phase;
        }
        self.advance_concurrent_call(now);
    }

    /// Runs the requests of [`Self::select_concurrent_request`]. Only a refused credential ends the call.
    fn advance_concurrent_call(&mut self, now: BootTime) {
        loop {
            if let Some(call) = &mut self.concurrent_call {
                let Some(outcome) = self.calls.drain_child(call) else { return };
                self.concurrent_call = None;
                if let Err(error) = outcome.map_err(Error::from).and_then(|it| Ok(it.result?))
                    && error.kind() == ErrorKind::PermissionDenied
                    && let Phase::Confirm(check) = &mut self.phase
                    && check.has_rejection()
                {
                    check.finish(Err(error));
                    return self.run_due_work(now);
                }
            }
            let Some(request) = self.select_concurrent_request(now) else { return };
            self.concurrent_call = Some(self.start_index_call(now, request, self.timeout));
        }
    }

    /// Returns the request to the index that the confirmation needs at `now`.
    ///
    /// The index gets the hashes of each new blob that waits for a copy with other content. Its holder
    /// deletes that copy only on the index's answer, and repair then replaces it.
    fn select_concurrent_request(&mut self, now: BootTime) -> Option<IndexRequest> {
        let Phase::Confirm(check) = &self.phase else { return None };
        let probe = IndexRequest::from_query(Query::GetSequence);
        if check.has_rejection() && self.credential_check_at <= now {
            self.credential_check_at = now + CREDENTIAL_CHECK_INTERVAL;
            return Some(probe);
        }
        let manifests = self.mutations.iter().flat_map(get_manifests);
        let mut pages = manifests.map(|manifest| &manifest.chunk_hashes);
        if self.keep_alive_at <= now {
            self.keep_alive_at = now + KEEP_ALIVE_INTERVAL;
            let blob_ids = Vec::from_iter(pages.map(|page| page.blob_id).take(MAX_BATCH_LENGTH));
            return Some(match blob_ids.is_empty() {
                true => probe,
                false => IndexRequest::Upload(UploadRequest::KeepAlive(blob_ids)),
            });
        }
        let blob_ids = &check.list_mismatched_blobs(now) - &self.appended_blob_ids;
        let page = pages.find(|page| blob_ids.contains(&page.blob_id))?;
        self.appended_blob_ids.insert(page.blob_id);
        Some(IndexRequest::Upload(UploadRequest::AppendHashes(page.clone())))
    }

    fn poll_phase(&mut self, now: BootTime) -> Option<Phase> {
        if let Phase::Confirm(check) = &self.phase
            && check.poll_timeout().is_none()
            && let Some(mut call) = self.concurrent_call.take()
        {
            call.abort();
            self.calls.drain_child(&mut call);
        }
        let outcome = match &mut self.phase {
            Phase::Probe(call) => match self.calls.drain_child(call)? {
                Ok(IndexResponse { result: Ok(_), .. }) => {
                    return Some(self.start_confirmation(now));
                }
                Ok(IndexResponse { result: Err(error), .. }) => Err(error.into()),
                Err(error) => Err(error.into()),
            },
            Phase::Confirm(check) => match self.calls.drain_child(check)? {
                Ok(()) => {
                    self.comparisons = check.take_comparisons();
                    return Some(self.start_mutation(now));
                }
                Err(Error::Unavailable(cause)) if self.has_base() => {
                    Err(Error::SpliceUnconfirmed(cause))
                }
                Err(error) => Err(error),
            },
            Phase::Mutate(call, request_id) => match self.calls.drain_child(call)? {
                Ok(response) => response.result.map_err(Error::from).and_then(extract_results),
                Err(RoutingError::Unavailable { may_be_delivered: true, cause }) => {
                    let request = IndexRequest::Abort(*request_id);
                    let timeout = self.timeout / ABORT_TIMEOUT_DIVISOR;
                    return Some(Phase::Abort(self.start_index_call(now, request, timeout), cause));
                }
                Err(error) => Err(error.into()),
            },
            Phase::Abort(call, cause) => {
                match self.calls.drain_child(call)?.map(|reply| reply.result) {
                    Ok(Ok(reply)) => extract_results(reply),
                    Ok(Err(IndexError::Aborted)) => Err(Error::Unavailable(format!(
                        "the commit timed out and was aborted: {cause}"
                    ))),
                    Ok(Err(error)) => Err(Error::OutcomeUnknown(error.to_string())),
                    Err(error) => Err(Error::OutcomeUnknown(error.to_string())),
                }
            }
            Phase::Reconfirm(check, results) => {
                let outcome = self.calls.drain_child(check)?.map_err(|error| {
                    Error::OutcomeUnknown(format!("the commit was applied, and then {error}"))
                });
                self.calls.finish(outcome.map(|()| std::mem::take(results)));
                return Some(Phase::Finished);
            }
            Phase::Finished => return None,
        };
        self.unsettled_request_id.take_if(|_| !matches!(outcome, Err(Error::OutcomeUnknown(_))));
        match outcome {
            Ok(results) if now - self.confirmation_started_at > MAX_CONFIRMATION_AGE => {
                let timeout =
                    self.timeout.saturating_sub(now - self.sent_at).max(MIN_RECHECK_TIMEOUT);
                let copies = select_committed_copies(std::mem::take(&mut self.copies), &results);
                Some(Phase::Reconfirm(self.start_check(now, copies, timeout), results))
            }
            outcome => {
                self.calls.finish(outcome);
                Some(Phase::Finished)
            }
        }
    }
}

fn get_manifests(mutation: &Mutation) -> &[BlobManifest] {
    match mutation {
        Mutation::Commit { content, .. }
        | Mutation::CommitPart { content, .. }
        | Mutation::Splice { content, .. } => &content.blobs,
        Mutation::ReplaceBlob { manifest, .. } => std::slice::from_ref(manifest),
        _ => &[],
    }
}

/// The chunks of a failed mutation may be reclaimed already.
fn select_committed_copies(mut copies: Copies, results: &MutationResults) -> Copies {
    if results.iter().any(Result::is_err) {
        let blobs = results.iter().flat_map(|result| match result {
            Ok(Outcome::Entry(entry)) => &entry.blobs[..],
            _ => &[],
        });
        let blob_ids = BTreeSet::from_iter(blobs.map(|blob| blob.blob_id));
        copies.retain(|segment_id, segment| {
            let chunk_ids = segment_id.list_chunks(segment.chunks);
            segment.chunks =
                chunk_ids.filter(|it| blob_ids.contains(&it.blob_id)).map(ChunkId::bit).sum();
            segment.hashes.retain_chunks(segment.chunks);
            segment.chunks != 0
        });
    }
    copies
}

fn extract_results(reply: Reply) -> Result<MutationResults> {
    expect_reply!(reply, Reply::Outcomes(results) => results)
}

impl Procedure for MutateCall {
    type Outcome = Result<MutationResults>;

    fn handle_response(
        &mut self,
        now: BootTime,
        call_id: CallId,
        result: Result<Response, CallError>,
    ) {
        if let Some(call) = &mut self.concurrent_call {
            call.handle_response(now, call_id, result.clone());
        }
        match &mut self.phase {
            Phase::Probe(call) | Phase::Mutate(call, _) | Phase::Abort(call, _) => {
                call.handle_response(now, call_id, result);
            }
            Phase::Confirm(check) | Phase::Reconfirm(check, _) => {
                check.handle_response(now, call_id, result)
            }
            Phase::Finished => {}
        }
        self.run_due_work(now);
    }

    fn handle_timeout(&mut self, now: BootTime) {
        if let Some(call) = &mut self.concurrent_call {
            call.handle_timeout(now);
        }
        match &mut self.phase {
            Phase::Probe(call) | Phase::Mutate(call, _) | Phase::Abort(call, _) => {
                call.handle_timeout(now);
            }
            Phase::Confirm(check) | Phase::Reconfirm(check, _) => check.handle_timeout(now),
            Phase::Finished => {}
        }
        self.run_due_work(now);
    }

    fn poll_timeout(&self) -> Option<BootTime> {
        match &self.phase {
            Phase::Probe(call) | Phase::Mutate(call, _) | Phase::Abort(call, _) => {
                call.poll_timeout()
            }
            Phase::Confirm(check) | Phase::Reconfirm(check, _) => {
                let call_time = self.concurrent_call.as_ref().and_then(IndexCall::poll_timeout);
                check.poll_timeout().into_iter().chain(call_time).min()
            }
            Phase::Finished => None,
        }
    }

    fn poll_output(&mut self) -> Option<Output<Self::Outcome>> {
        self.calls.poll_output()
    }
}
