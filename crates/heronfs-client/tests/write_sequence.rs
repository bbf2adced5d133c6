//! The sans-IO write sequence against scripted peers, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_client::sequence::{
    Allocation, BlobUpload, Copies, CopyCheck, MutateCall, SegmentCopies, Splice, StoredBlob,
};
use heronfs_client::{Group, Result};
use heronfs_proto::control::{
    Answer, CallError, Holder, Location, Request, Response, Subject, Target,
};
use heronfs_proto::index::{
    BlobExtent, Entry, EntryKind, IndexError, IndexRequest, IndexResponse, MAX_HASH_COUNT,
    Mutation, Outcome, Reply, UnixTime, UploadRequest, VersionId,
};
use heronfs_proto::{BlobId, BootTime, Capability, Contact, Hash, SegmentId, VolumeId};
use heronfs_routing::Router;
use heronfs_routing::testing::{ScriptedDriver, build_contact};
use heronfs_transfer::{StoredCopies, UploadError};

const TIMEOUT: Duration = Duration::from_secs(30);
const BLOB_ID: BlobId = BlobId { volume_id: VolumeId(1), epoch: 1, sequence: 1 };

type CallResult = Option<Result<Response, CallError>>;

fn list_contacts(indexes: impl IntoIterator<Item = u16>) -> Vec<Contact> {
    indexes.into_iter().map(build_contact).collect()
}

fn build_forwarded_copies(holders: Vec<Contact>) -> StoredCopies {
    StoredCopies { holders, directly_sent_at: None }
}

fn create_router() -> Router {
    Router::new(vec![build_contact(0).address])
}

fn build_allocation(requested_at: BootTime) -> Allocation {
    let capability = Capability::default();
    Allocation { blob_id: BLOB_ID, capability, limit_bytes: u64::MAX, requested_at }
}

fn reply_from_index(result: Result<Reply, IndexError>) -> CallResult {
    Some(Ok(Response::Index(IndexResponse {
        sequence: 5,
        result,
        epochs: None,
        feature_level: None,
    })))
}

/// Peers 0 to 2 are voters. Peers 10 to 15 are the placement, and 20 and 21 hold repaired copies.
fn answer_call(target: Target, request: &Request) -> CallResult {
    let answer = match request {
        Request::Resolve(subject) => return answer_call(target, &Request::Locate(*subject)),
        Request::Locate(Subject::Voters(_)) => Answer::Peers(list_contacts(0..3)),
        Request::Locate(Subject::Holders(_)) => {
            let build_holder = |contact| Holder { contact, zone: String::new(), held: 0b11 };
            Answer::Holders(list_contacts(20..22).into_iter().map(build_holder).collect())
        }
        Request::Locate(_) => Answer::Peers(list_contacts(10..16)),
        Request::ConfirmCopies(_) => return Some(Ok(Response::Copies(vec![0b11]))),
        Request::Index {
            request: IndexRequest::Mutate { .. } | IndexRequest::Abort(_), ..
        } => {
            return reply_from_index(Ok(Reply::Outcomes(vec![Ok(Outcome::Done)])));
        }
        Request::Index {
            request: IndexRequest::Upload(UploadRequest::KeepAlive(blob_ids)),
            ..
        } => {
            let capability = Capability("renewed".into());
            return reply_from_index(Ok(Reply::Uploads { blob_ids: blob_ids.clone(), capability }));
        }
        _ => return reply_from_index(Ok(Reply::Done)),
    };
    let responder = build_contact(target.address.port());
    Some(Ok(Response::Location(Location {
        responder,
        nearest: Vec::new(),
        answer: Some(answer),
        zones: Vec::new(),
        tiers: Vec::new(),
        busy_ids: Vec::new(),
        extra_positions: Default::default(),
    })))
}

/// Commits two chunks that peers 10 to 15 stored. Returns the exit code, and whether the mutation
/// was sent. `override_call` returns `None` for the calls that succeed.
fn run_commit(override_call: impl Fn(u16, &Request) -> Option<CallResult>) -> (u8, bool) {
    let mut driver = ScriptedDriver::default();
    let copies = SegmentCopies {
        chunks: 0b11,
        holders: list_contacts(10..16).into_iter().collect(),
        ..Default::default()
    };
    let copies = BTreeMap::from([(SegmentId { blob_id: BLOB_ID, index: 0 }, copies)]);
    let mutations = vec![Mutation::ConfirmRecovery];
    let call =
        MutateCall::new(driver.now, &create_router(), Group::Root, mutations, copies, 9, TIMEOUT);
    let outcome = driver.run_procedure(call, |_, target, request| {
        override_call(target.address.port(), request)
            .unwrap_or_else(|| answer_call(target, request))
    });
    assert!(driver.now - BootTime::ZERO <= TIMEOUT + Duration::from_secs(1));
    let is_mutation = |(_, request): &(Target, Request)| {
        matches!(request, Request::Index { request: IndexRequest::Mutate { .. }, .. })
    };
    (outcome.map_or_else(|error| error.exit_code(), |_| 0), driver.calls.iter().any(is_mutation))
}

#[test]
fn commit_is_sent_only_when_3_live_peers_confirm_every_chunk() {
    let run_with_bitmaps = |bitmaps: &[(u16, u64)]| {
        run_commit(|port, request| {
            let bitmap = bitmaps.iter().find(|(index, _)| *index == port);
            let result = bitmap.map(|&(_, held)| Ok(Response::Copies(vec![held])));
            matches!(request, Request::ConfirmCopies(_)).then_some(result)
        })
    };
    assert_eq!(run_with_bitmaps(&[(10, 0b11), (12, 0b11), (15, 0b11)]), (0, true));
    assert_eq!(run_with_bitmaps(&[(10, 0b11), (12, 0b11)]), (4, false));
    assert_eq!(run_with_bitmaps(&[(10, 0b11), (12, 0b11), (15, 0b01)]), (4, false));
    assert_eq!(run_with_bitmaps(&[(10, 0b11), (12, 0b11), (14, 0b10), (15, 0b01)]), (0, true));
    assert_eq!(run_with_bitmaps(&[(10, 0b11), (20, 0b11), (21, 0b11)]), (0, true), "after repair");
}

#[test]
fn only_recent_direct_replies_for_every_chunk_replace_the_confirmation() {
    // Each upload has its blob's sequence number, and the age in ms of its direct replies.
    let is_confirmation_sent = |uploads: &[(u64, Option<u64>)]| {
        let (mut driver, router) = (ScriptedDriver::default(), create_router());
        driver.now += Duration::from_secs(1);
        let mut copies = Copies::new();
        for &(sequence, age_ms) in uploads {
            let blob_id = BlobId { sequence, ..BLOB_ID };
            let allocation = Allocation { blob_id, ..build_allocation(driver.now) };
            let mut upload = BlobUpload::new(driver.now, &router, allocation, TIMEOUT);
            upload.set_first_placement(list_contacts(10..16));
            let chunk_id = upload.add_chunk(driver.now, Hash([0; 32]), 10);
            upload.end_input(driver.now);
            let holders = upload.poll_transfer().unwrap().candidates.to_vec();
            let directly_sent_at =
                age_ms.map(|it| BootTime::ZERO + Duration::from_millis(1000 - it));
            let result = Ok(StoredCopies { holders, directly_sent_at });
            upload.handle_transfer_result(driver.now, chunk_id, result);
            let blob = driver.run_procedure(upload, |_, _, _| None).unwrap();
            blob.copies.iter().for_each(|(id, it)| copies.entry(*id).or_default().merge(it));
        }
        let mutations = vec![Mutation::ConfirmRecovery];
        let call = MutateCall::new(driver.now, &router, Group::Root, mutations, copies, 9, TIMEOUT);
        let outcome = driver.run_procedure(call, |_, target, request| answer_call(target, request));
        let is_sent = driver.calls.iter().any(|it| matches!(it.1, Request::CompareCopies(_)));
        assert_eq!(outcome.is_ok(), !is_sent, "no scripted holder confirms a digest");
        is_sent
    };
    let (packed, other_pack) = (BlobId::PACK_MARK, BlobId::PACK_MARK + 64);
    assert!(!is_confirmation_sent(&[(packed, Some(0))]));
    assert!(!is_confirmation_sent(&[(packed, Some(0)), (packed + 1, Some(50))]));
    assert!(is_confirmation_sent(&[(packed, None)]), "a forwarder can forge the replies");
    assert!(is_confirmation_sent(&[(packed, Some(101))]), "the holders may have failed since");
    assert!(is_confirmation_sent(&[(1, Some(0))]), "a holder can have release 0.2.0");
    for other in [(packed + 1, None), (packed + 1, Some(101)), (other_pack, None)] {
        assert!(is_confirmation_sent(&[(packed, Some(0)), other]), "{other:?}");
        assert!(is_confirmation_sent(&[other, (packed, Some(0))]), "{other:?}");
    }
}

#[test]
fn commit_is_denied_if_the_credential_is_revoked_before_its_confirmation() {
    let run_with_rejection = |is_rejected_by_all: bool| {
        let is_revoked = std::cell::Cell::new(false);
        run_commit(|_, request| {
            let is_confirmation = matches!(request, Request::ConfirmCopies(_));
            is_revoked.set(is_revoked.get() || is_confirmation && is_rejected_by_all);
            let rejection = Some(Err(CallError::Rejected("revoked".to_owned())));
            (is_confirmation || is_revoked.get()).then_some(rejection)
        })
    };
    assert_eq!(run_with_rejection(true), (6, false));
    assert_eq!(run_with_rejection(false), (4, false), "the holders can have wrong clocks");
}

/// Returns the exit code of a commit whose first `lost_count` requests get no reply. The holders
/// from `first_failed_port` on fail when it is first sent.
fn run_commit_with_failing_holders(lost_count: u32, first_failed_port: u16) -> u8 {
    let sent_count = std::cell::Cell::new(0);
    let (exit_code, _) = run_commit(|port, request| match request {
        Request::Index { request: IndexRequest::Mutate { .. }, .. } => {
            (sent_count.replace(sent_count.get() + 1) < lost_count).then_some(None)
        }
        Request::ConfirmCopies(_) if port < first_failed_port => None,
        Request::ConfirmCopies(_) | Request::RelayConfirmation(..) => {
            (sent_count.get() > 0).then_some(None)
        }
        _ => None,
    });
    exit_code
}

#[test]
fn stalled_commit_is_acknowledged_only_if_3_peers_confirm_again() {
    assert_eq!([13, 12].map(|port| run_commit_with_failing_holders(u32::MAX, port)), [0, 5]);
}

#[test]
fn holders_that_fail_over_250_ms_before_the_acknowledgement_do_not_count() {
    // The holders from peer 12 on fail after their first reply.
    let run_with_delays = |confirmation_ms: u64, commit_ms: u64| {
        let (mut driver, mut is_sent) = (ScriptedDriver::default(), false);
        let holders = list_contacts(10..16).into_iter().collect();
        let copies = SegmentCopies { chunks: 0b11, holders, ..Default::default() };
        let copies = BTreeMap::from([(SegmentId { blob_id: BLOB_ID, index: 0 }, copies)]);
        let (router, mutations) = (create_router(), vec![Mutation::ConfirmRecovery]);
        let mut call =
            MutateCall::new(driver.now, &router, Group::Root, mutations, copies, 9, TIMEOUT);
        let mut answer = |_, target: Target, request: &Request| {
            let delay_ms = match request {
                Request::ConfirmCopies(_) if is_sent && target.address.port() >= 12 => return None,
                Request::ConfirmCopies(_) => confirmation_ms,
                Request::Index { request: IndexRequest::Mutate { .. }, .. } => {
                    is_sent = true;
                    commit_ms
                }
                _ => 1,
            };
            Some((Duration::from_millis(delay_ms), answer_call(target, request)?))
        };
        loop {
            if let Some(outcome) = driver.run_step_with_delays(&mut call, &mut answer) {
                return outcome.map_or_else(|error| error.exit_code(), |_| 0);
            }
        }
    };
    assert_eq!([run_with_delays(1, 260), run_with_delays(260, 1)], [5, 5]);
}

#[test]
fn stalled_batch_with_a_failed_mutation_confirms_the_chunks_of_the_others_again() {
    let blob_ids = [BLOB_ID, BlobId { sequence: 2, ..BLOB_ID }];
    let blobs = vec![BlobExtent::new(BLOB_ID, 1)];
    let entry = Entry { size: 1, blobs, ..Entry::new(VersionId(1), EntryKind::File, UnixTime(0)) };
    let run_batch = |lost_id: BlobId| {
        let (mut driver, mut is_sent) = (ScriptedDriver::default(), false);
        let copies = SegmentCopies {
            chunks: 1,
            holders: list_contacts(10..16).into_iter().collect(),
            ..Default::default()
        };
        let copies =
            blob_ids.map(|blob_id| (SegmentId { blob_id, index: 0 }, copies.clone())).into();
        let mutations = vec![Mutation::ConfirmRecovery; 2];
        let call = MutateCall::new(
            driver.now,
            &create_router(),
            Group::Root,
            mutations,
            copies,
            9,
            TIMEOUT,
        );
        let outcome = driver.run_procedure(call, |now, target, request| match request {
            Request::Index { request: IndexRequest::Mutate { .. }, .. } => {
                is_sent = true;
                let outcomes = vec![Ok(Outcome::Entry(entry.clone())), Err(IndexError::LockLost)];
                reply_from_index(Ok(Reply::Outcomes(outcomes)))
                    .filter(|_| now - BootTime::ZERO > Duration::from_secs(2))
            }
            Request::ConfirmCopies(ids) if is_sent => Some(Ok(Response::Copies(
                ids.iter().map(|id| (id.blob_id != lost_id).into()).collect(),
            ))),
            Request::ConfirmCopies(ids) => Some(Ok(Response::Copies(vec![1; ids.len()]))),
            _ => answer_call(target, request),
        });
        outcome.map_or_else(|error| error.exit_code(), |_| 0)
    };
    assert_eq!(blob_ids.map(run_batch), [5, 0]);
}

#[test]
#[should_panic(expected = "the write is acknowledged with 2 live copies")]
fn prompt_commit_is_not_acknowledged_if_its_holders_fail_meanwhile() {
    let exit_code = run_commit_with_failing_holders(0, 12);
    assert_ne!(exit_code, 0, "the write is acknowledged with 2 live copies");
}

#[test]
fn holders_that_the_client_cannot_reach_are_confirmed_through_another() {
    // Only peer 10 answers the client. It reaches the peers from 14 on, which have `held`.
    let run_with_bitmap = |held: u64| {
        run_commit(|port, request| match request {
            Request::ConfirmCopies(_) => (port != 10).then_some(None),
            Request::RelayConfirmation(holder_id, _) => {
                let is_reached = (14..16).any(|index| build_contact(index).peer_id == *holder_id);
                let failure = Response::Failed("no answer".to_owned());
                Some(Some(Ok(if is_reached { Response::Copies(vec![held]) } else { failure })))
            }
            _ => None,
        })
    };
    assert_eq!([0b11, 0b01].map(run_with_bitmap), [(0, true), (4, false)]);
}

#[test]
fn copies_that_are_not_yet_gossiped_are_confirmed_without_a_delay() {
    let mut driver = ScriptedDriver::default();
    let copies =
        SegmentCopies { chunks: 0b11, holders: [build_contact(10)].into(), ..Default::default() };
    let copies = BTreeMap::from([(SegmentId { blob_id: BLOB_ID, index: 0 }, copies)]);
    let check = CopyCheck::new(driver.now, &create_router(), copies, TIMEOUT);
    let outcome = driver.run_procedure(check, |_, target, request| match request {
        Request::ConfirmCopies(_) if target.address.port() >= 20 => {
            Some(Ok(Response::Copies(vec![0])))
        }
        _ => answer_call(target, request),
    });
    outcome.unwrap();
    assert!(driver.now - BootTime::ZERO < Duration::from_millis(20));
}

#[test]
fn copies_in_both_parts_of_a_split_ring_are_confirmed() {
    // The first part has the peers below 100, and each part knows only its own peers.
    let (mut driver, seeds) = (ScriptedDriver::default(), list_contacts([0, 100]));
    let router = Router::new(seeds.iter().map(|seed| seed.address).collect());
    (0..3).for_each(|index| router.record_reply(driver.now, build_contact(index).into()));
    let copies = SegmentCopies { chunks: 0b11, holders: BTreeSet::new(), ..Default::default() };
    let copies = BTreeMap::from([(SegmentId { blob_id: BLOB_ID, index: 0 }, copies)]);
    let check = CopyCheck::new(driver.now, &router, copies, Splice::CONFIRMATION_TIMEOUT);
    let outcome = driver.run_procedure(check, |_, target, request| {
        let (port, mut result) = (target.address.port(), answer_call(target, request));
        match &mut result {
            Some(Ok(Response::Copies(bitmaps))) if ![20, 21, 120].contains(&port) => {
                bitmaps.fill(0)
            }
            Some(Ok(Response::Location(Location {
                answer: Some(Answer::Holders(holders)),
                ..
            }))) if port >= 100 => {
                holders[0].contact = build_contact(120);
            }
            _ => {}
        }
        result
    });
    outcome.unwrap();
}

#[test]
fn thousands_of_segments_are_confirmed_over_a_slow_link() {
    const SEGMENT_TRANSFER_TIME: Duration = Duration::from_micros(250);
    let run_check = |lost_index: Option<u32>| {
        let (mut driver, mut link_free_at) = (ScriptedDriver::default(), BootTime::ZERO);
        let copies = SegmentCopies {
            chunks: 1,
            holders: list_contacts(10..16).into_iter().collect(),
            ..Default::default()
        };
        let copies = (0..5000).map(|index| (SegmentId { blob_id: BLOB_ID, index }, copies.clone()));
        let mut check = CopyCheck::new(driver.now, &create_router(), copies.collect(), TIMEOUT);
        let mut answer = |now: BootTime, _, request: &Request| {
            let Request::ConfirmCopies(segment_ids) = request else { return None };
            link_free_at = link_free_at.max(now) + SEGMENT_TRANSFER_TIME * segment_ids.len() as u32;
            let bitmaps = segment_ids.iter().map(|id| (Some(id.index) != lost_index).into());
            Some((link_free_at - now, Ok(Response::Copies(bitmaps.collect()))))
        };
        loop {
            if let Some(outcome) = driver.run_step_with_delays(&mut check, &mut answer) {
                return outcome;
            }
        }
    };
    run_check(None).unwrap();
    run_check(Some(4999)).unwrap_err();
}

#[test]
fn exit_code_follows_from_what_is_known_of_the_commit() {
    let run_with_replies = |to_mutation: CallResult, to_abort: CallResult| {
        let (exit_code, _) = run_commit(|_, request| match request {
            Request::Index { request: IndexRequest::Mutate { .. }, .. } => {
                Some(to_mutation.clone())
            }
            Request::Index { request: IndexRequest::Abort(_), .. } => Some(to_abort.clone()),
            _ => None,
        });
        exit_code
    };
    let applied = reply_from_index(Ok(Reply::Outcomes(vec![Ok(Outcome::Done)])));
    assert_eq!(run_with_replies(None, applied), 0);
    assert_eq!(run_with_replies(None, reply_from_index(Err(IndexError::Aborted))), 4);
    assert_eq!(run_with_replies(Some(Err(CallError::Unreachable(String::new()))), None), 4);
    assert_eq!(
        run_with_replies(reply_from_index(Err(IndexError::Refused(String::new()))), None),
        4
    );
    assert_eq!(run_with_replies(None, None), 5);
    assert_eq!(run_with_replies(Some(Err(CallError::Lost(String::new()))), None), 5);
    assert_eq!(run_with_replies(None, reply_from_index(Err(IndexError::RequestExpired))), 5);
    assert_eq!(run_with_replies(None, Some(Ok(Response::Denied("revoked".to_owned())))), 5);
}

#[test]
fn group_without_a_quorum_never_receives_the_commit() {
    assert_eq!(
        run_commit(|_, request| matches!(request, Request::Index { .. }).then_some(None)),
        (4, false)
    );
}

/// Uploads `chunk_count` chunks, whose input ends at `input_duration`. `is_stored` decides each
/// transfer.
fn run_upload(
    driver: &mut ScriptedDriver,
    (chunk_count, input_duration): (usize, Duration),
    answer: impl Fn(Target, &Request) -> CallResult,
    is_stored: impl Fn(BootTime) -> bool,
) -> Result<StoredBlob> {
    let allocation = build_allocation(driver.now);
    let mut upload = BlobUpload::new(driver.now, &create_router(), allocation, TIMEOUT);
    let mut remaining_count = chunk_count;
    loop {
        for _ in 0..remaining_count.min(64) {
            upload.add_chunk(driver.now, Hash([0; 32]), 10);
            remaining_count -= 1;
        }
        while let Some(transfer) = upload.poll_transfer() {
            let (chunk_id, holders) = (transfer.chunk_id, transfer.candidates.to_vec());
            let error = UploadError::TooFewHolders { chunk_id, stored_count: 2, failure: None };
            let result = if is_stored(driver.now) {
                Ok(build_forwarded_copies(holders))
            } else {
                Err(error)
            };
            upload.handle_transfer_result(driver.now, chunk_id, result);
        }
        if remaining_count == 0 && driver.now - BootTime::ZERO >= input_duration {
            upload.end_input(driver.now);
        }
        if let Some(outcome) =
            driver.run_step(&mut upload, |_, target, request| answer(target, request))
        {
            return outcome;
        }
    }
}

#[test]
fn failed_transfers_are_repeated_until_the_timeout() {
    for (outage_s, expected_exit_code) in [(20, None), (40, Some(4))] {
        let is_stored = |now| now - BootTime::ZERO > Duration::from_secs(outage_s);
        let outcome = run_upload(
            &mut ScriptedDriver::default(),
            (70, Duration::ZERO),
            answer_call,
            is_stored,
        );
        assert_eq!(outcome.as_ref().err().map(|error| error.exit_code()), expected_exit_code);
        if let Ok(blob) = outcome {
            assert_eq!(
                Vec::from_iter(blob.copies.values().map(|copies| copies.chunks)),
                [u64::MAX, 0b11_1111]
            );
        }
    }
}

/// Uploads a spare blob. For `outage`, the seed and voter 0 rejects the credential, and every other peer
/// fails with `error`.
fn run_upload_with_rejecting_seed(outage: Duration, error: CallError) -> Result<StoredBlob> {
    let (mut driver, router) = (ScriptedDriver::default(), create_router());
    router.set_voters(driver.now, Group::from(BLOB_ID.volume_id).ring_key(), list_contacts(0..3));
    let mut upload = BlobUpload::new(driver.now, &router, build_allocation(driver.now), TIMEOUT);
    upload.add_chunk(driver.now, Hash([0; 32]), 10);
    upload.end_input(driver.now);
    let answer = |now, target: Target, request: &Request| match request {
        _ if now - BootTime::ZERO < outage => Some(Err(match target.address.port() {
            0 => CallError::Rejected("expired".to_owned()),
            _ => error.clone(),
        })),
        Request::Index { .. } => {
            let (blob_ids, capability) = (vec![BLOB_ID], Capability::default());
            reply_from_index(Ok(Reply::Uploads { blob_ids, capability }))
        }
        _ => answer_call(target, request),
    };
    loop {
        while let Some(transfer) = upload.poll_transfer() {
            let holders = transfer.candidates.to_vec();
            upload.handle_transfer_result(
                driver.now,
                transfer.chunk_id,
                Ok(build_forwarded_copies(holders)),
            );
        }
        if let Some(outcome) = driver.run_step(&mut upload, answer) {
            return outcome;
        }
    }
}

#[test]
fn upload_of_a_spare_blob_fails_at_once_if_the_credential_is_rejected() {
    let rejection = CallError::Rejected("revoked".to_owned());
    let error = run_upload_with_rejecting_seed(TIMEOUT / 6, rejection).unwrap_err();
    assert_eq!(error.exit_code(), 6, "{error}");
}

#[test]
fn upload_outlasts_an_outage_in_which_one_seed_rejects_the_credential() {
    for error in [CallError::Lost, CallError::Unreachable].map(|variant| variant("down".into())) {
        run_upload_with_rejecting_seed(TIMEOUT / 6, error).unwrap();
    }
}

#[test]
fn upload_waits_for_missing_peers_but_not_for_full_ones() {
    for (swarm_size, expected_seconds) in [(2, TIMEOUT.as_secs()), (6, 2)] {
        let answer_without_space = |target: Target, request: &Request| {
            let peer_count = match request {
                Request::Locate(Subject::Swarm(_)) | Request::Resolve(Subject::Swarm(_)) => {
                    swarm_size
                }
                Request::Locate(_) | Request::Resolve(_) => 2,
                _ => return answer_call(target, request),
            };
            let responder = build_contact(target.address.port());
            let answer = Some(Answer::Peers(list_contacts(0..peer_count)));
            Some(Ok(Response::Location(Location {
                responder,
                nearest: Vec::new(),
                answer,
                zones: Vec::new(),
                tiers: Vec::new(),
                busy_ids: Vec::new(),
                extra_positions: Default::default(),
            })))
        };
        let mut driver = ScriptedDriver::default();
        let outcome = run_upload(&mut driver, (1, Duration::ZERO), answer_without_space, |_| true);
        let seconds = (driver.now - BootTime::ZERO).as_secs();
        assert_eq!((outcome.unwrap_err().exit_code(), seconds), (4, expected_seconds));
    }
}

#[test]
fn peer_that_returns_between_two_lookups_does_not_make_the_cluster_full() {
    for missing_lookup_count in 1..18 {
        let swarm_lookup_count = std::cell::Cell::new(0);
        let answer = |target: Target, request: &Request| {
            let mut result = answer_call(target, request);
            if let Request::Locate(subject) | Request::Resolve(subject) = request
                && let Some(Ok(Response::Location(location))) = &mut result
            {
                swarm_lookup_count
                    .update(|count| count + u32::from(matches!(subject, Subject::Swarm(_))));
                let peer_count = 2 + u16::from(swarm_lookup_count.get() >= missing_lookup_count);
                location.answer = Some(Answer::Peers(list_contacts(0..peer_count)));
            }
            result
        };
        run_upload(&mut ScriptedDriver::default(), (1, Duration::ZERO), answer, |_| true).unwrap();
    }
}

#[test]
fn idle_input_keeps_the_blob_alive_and_notices_its_expiry() {
    let input = (1, Duration::from_secs(3600));
    let mut driver = ScriptedDriver::default();
    assert!(run_upload(&mut driver, input, answer_call, |_| true).is_ok());
    let index_calls =
        driver.calls.iter().filter(|(_, request)| matches!(request, Request::Index { .. }));
    assert!(index_calls.count() >= 59);

    let report_expiry = |target, request: &Request| match request {
        Request::Index { .. } => reply_from_index(Ok(Reply::Uploads {
            blob_ids: Vec::new(),
            capability: Capability::default(),
        })),
        _ => answer_call(target, request),
    };
    let outcome = run_upload(&mut ScriptedDriver::default(), input, report_expiry, |_| true);
    assert_eq!(outcome.unwrap_err().exit_code(), 4);
}

#[test]
fn chunks_wait_for_their_reservation_and_a_refusal_ends_the_upload() {
    let answer_within_quota = |_, target, request: &Request| match request {
        &Request::Index {
            request: IndexRequest::Upload(UploadRequest::Reserve { blob_id, length }),
            ..
        } => reply_from_index(if length <= 25 {
            let (blob_ids, capability) = (vec![blob_id], Capability("reserved".into()));
            Ok(Reply::LimitedUploads { blob_ids, capability, limit_bytes: length })
        } else {
            Err(IndexError::QuotaExceeded { quota_bytes: 25, stored_bytes: 20, required_bytes: 10 })
        }),
        _ => answer_call(target, request),
    };
    let mut driver = ScriptedDriver::default();
    let allocation = Allocation { limit_bytes: 0, ..build_allocation(driver.now) };
    let mut upload = BlobUpload::new(driver.now, &create_router(), allocation, TIMEOUT);
    for _ in 0..3 {
        upload.add_chunk(driver.now, Hash([0; 32]), 10);
    }
    let mut transfers = Vec::new();
    let outcome = loop {
        transfers.extend(std::iter::from_fn(|| upload.poll_transfer()));
        if let Some(outcome) = driver.run_step(&mut upload, answer_within_quota) {
            break outcome;
        }
    };
    assert_eq!(outcome.unwrap_err().exit_code(), 6);
    for transfer in transfers {
        assert_eq!((transfer.chunk_id.index, &*transfer.capability.0), (0, &b"reserved"[..]));
    }
}

#[test]
fn hashes_beyond_one_request_are_appended_in_order() {
    let (mut driver, chunk_count) = (ScriptedDriver::default(), 2 * MAX_HASH_COUNT + 5);
    let blob =
        run_upload(&mut driver, (chunk_count, Duration::ZERO), answer_call, |_| true).unwrap();
    let mut pages = Vec::from_iter(driver.calls.iter().filter_map(|(_, request)| match request {
        Request::Index {
            request: IndexRequest::Upload(UploadRequest::AppendHashes(page)), ..
        } => Some(page),
        _ => None,
    }));
    pages.dedup();
    pages.push(&blob.manifest.chunk_hashes);
    let extents = Vec::from_iter(
        pages.iter().map(|page| (page.first_chunk_index as usize, page.hashes.len())),
    );
    assert_eq!(
        extents,
        [(0, MAX_HASH_COUNT), (MAX_HASH_COUNT, MAX_HASH_COUNT), (2 * MAX_HASH_COUNT, 5)]
    );
    assert_eq!(blob.manifest.length, 10 * chunk_count as u64);
}

#[test]
fn bytes_on_a_slow_link_count_as_progress() {
    let mut driver = ScriptedDriver::default();
    let allocation = build_allocation(driver.now);
    let mut upload = BlobUpload::new(driver.now, &create_router(), allocation, TIMEOUT);
    upload.add_chunk(driver.now, Hash([0; 32]), 10);
    while upload.poll_transfer().is_none() {
        driver.run_step(&mut upload, |_, target, request| answer_call(target, request));
    }
    let received_at = driver.now + Duration::from_secs(25);
    upload.handle_link_progress(received_at);
    let outcome = driver.run_procedure(upload, |_, target, request| answer_call(target, request));
    assert_eq!((outcome.unwrap_err().exit_code(), driver.now), (4, received_at + TIMEOUT));
}

#[test]
#[should_panic(expected = "the outcome is unknown")]
fn mutation_just_after_the_loss_of_the_quorum_is_refused() {
    let (mut driver, router) = (ScriptedDriver::default(), create_router());
    let mut run_mutation = |has_quorum: bool| {
        let mutations = vec![Mutation::ConfirmRecovery];
        let call = MutateCall::new(
            driver.now,
            &router,
            Group::Root,
            mutations,
            BTreeMap::new(),
            9,
            TIMEOUT,
        );
        driver.run_procedure(call, |_, target, request| {
            answer_call(target, request)
                .filter(|_| has_quorum || !matches!(request, Request::Index { .. }))
        })
    };
    run_mutation(true).unwrap();
    assert_ne!(run_mutation(false).unwrap_err().exit_code(), 5, "the outcome is unknown");
}

#[test]
#[should_panic(expected = "the write depends on a repair")]
fn write_needs_no_repair_if_a_holder_stalls_and_a_skipped_one_is_healthy() {
    let (mut driver, router) = (ScriptedDriver::default(), create_router());
    let mut upload = BlobUpload::new(driver.now, &router, build_allocation(driver.now), TIMEOUT);
    upload.add_chunk(driver.now, Hash([0; 32]), 10);
    upload.add_chunk(driver.now, Hash([1; 32]), 10);
    upload.end_input(driver.now);
    // The first transfer skips peer 13 as slow, and then peer 12 stalls.
    let (mut next_ports, mut bitmaps) = ([10, 11, 12], BTreeMap::<u16, u64>::new());
    let blob = loop {
        while let Some(transfer) = upload.poll_transfer() {
            let ports = std::mem::replace(&mut next_ports, [10, 11, 13]);
            for port in ports {
                *bitmaps.entry(port).or_default() |= transfer.chunk_id.bit();
            }
            upload.handle_transfer_result(
                driver.now,
                transfer.chunk_id,
                Ok(build_forwarded_copies(list_contacts(ports))),
            );
        }
        let step = driver.run_step(&mut upload, |_, target, request| answer_call(target, request));
        if let Some(outcome) = step {
            break outcome.unwrap();
        }
    };
    let hashes = blob.copies.values().next().unwrap().hashes.clone();
    let check = CopyCheck::new(driver.now, &router, blob.copies, TIMEOUT);
    let outcome =
        driver.run_procedure(check, |_, target, request| match (target.address.port(), request) {
            (12, _) | (_, Request::RelayComparison(..)) => None,
            (port, Request::CompareCopies(_)) => {
                let held = bitmaps.get(&port).copied().unwrap_or(0);
                Some(Ok(Response::ComparedCopies(vec![(held, hashes.compute_digest(held))])))
            }
            _ => answer_call(target, request),
        });
    outcome.expect("the write depends on a repair");
}

#[test]
fn holder_counts_only_with_the_expected_content_unless_its_release_cannot_compare() {
    let segment_id = SegmentId { blob_id: BLOB_ID, index: 0 };
    let build_hashes = |marker| -> heronfs_proto::SegmentHashes {
        segment_id.list_chunks(0b11).map(|chunk_id| (chunk_id, Hash([marker; 32]))).collect()
    };
    // Holders 10 and 11 have the content, and the marker is that of all other peers.
    for (other_marker, is_confirmed) in [(Some(1), true), (Some(2), false), (None, true)] {
        let holders = list_contacts(10..16).into_iter().collect();
        let copies = [(
            segment_id,
            SegmentCopies { chunks: 0b11, holders, hashes: build_hashes(1), confirmed_at: None },
        )];
        let mut driver = ScriptedDriver::default();
        let check = CopyCheck::new(driver.now, &create_router(), copies.into(), TIMEOUT);
        let outcome = driver.run_procedure(check, |_, target, request| {
            let marker = if target.address.port() < 12 { Some(1) } else { other_marker };
            match (request, marker) {
                (Request::CompareCopies(_), Some(marker)) => {
                    let digest = build_hashes(marker).compute_digest(0b11);
                    Some(Ok(Response::ComparedCopies(vec![(0b11, digest)])))
                }
                (Request::CompareCopies(_), None) => {
                    Some(Err(CallError::Unsupported(String::new())))
                }
                (Request::RelayComparison(..), _) => None,
                _ => answer_call(target, request),
            }
        });
        assert_eq!(outcome.is_ok(), is_confirmed, "{other_marker:?}: {outcome:?}");
    }
}
