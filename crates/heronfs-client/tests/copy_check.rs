//! The confirmation of copies against scripted holders with slow disks and links, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_client::sequence::{Copies, CopyCheck, MutateCall, SegmentCopies, Splice};
use heronfs_client::{Group, Result};
use heronfs_proto::control::{Answer, Location, Request, Response, Subject, Target};
use heronfs_proto::index::{
    BlobManifest, ChunkHashes, IndexRequest, IndexResponse, Mutation, Outcome, Reply,
    UPLOAD_TIMEOUT, UploadRequest,
};
use heronfs_proto::{BlobId, BootTime, ChunkBitmap, Hash, SegmentHashes, SegmentId, VolumeId};
use heronfs_routing::testing::{DelayedResult, ROUND_TRIP, ScriptedDriver, build_contact};
use heronfs_routing::{Procedure, Router};

const TIMEOUT: Duration = Duration::from_secs(30);
const BLOB_ID: BlobId = BlobId { volume_id: VolumeId(1), epoch: 1, sequence: 1 };
const HOLDER_PORTS: [u16; 3] = [10, 11, 12];
const SEEK_DURATION: Duration = Duration::from_millis(7);

fn build_hashes(segment_id: SegmentId, marker: u8) -> SegmentHashes {
    segment_id.list_chunks(ChunkBitmap::MAX).map(|id| (id, Hash([marker; 32]))).collect()
}

fn build_copies(segment_count: u32) -> Copies {
    let build_segment = |index| {
        let (id, holders) =
            (SegmentId { blob_id: BLOB_ID, index }, HOLDER_PORTS.map(build_contact));
        let (chunks, hashes) = (ChunkBitmap::MAX, build_hashes(id, 1));
        (id, SegmentCopies { chunks, holders: holders.into(), hashes, confirmed_at: None })
    };
    (0..segment_count).map(build_segment).collect()
}

fn create_router() -> Router {
    Router::new(vec![build_contact(0).address])
}

/// Three holders without a page cache: each comparison of a chunk takes `seek_duration`.
#[derive(Default)]
struct Cluster {
    seek_duration: Duration,
    /// The delay of every call.
    link_delay: Duration,
    disk_idle_times: BTreeMap<u16, BootTime>,
    compared_chunk_count: u32,
    silent_ports: BTreeSet<u16>,
    /// When the last holder loses the first segment.
    loss_time: Option<BootTime>,
    /// The segment in which the last holder has other content.
    wrong_index: Option<u32>,
    keep_alive_times: Vec<BootTime>,
}

impl Cluster {
    fn with_seek_duration(seek_duration: Duration) -> Self {
        Self { seek_duration, ..Self::default() }
    }

    fn answer_call(
        &mut self,
        now: BootTime,
        target: Target,
        request: &Request,
    ) -> Option<DelayedResult> {
        let (port, mut delay) = (target.address.port(), ROUND_TRIP + self.link_delay);
        let response = match request {
            _ if self.silent_ports.contains(&port) => return None,
            Request::ConfirmCopies(ids) if ids.is_empty() => Response::Copies(Vec::new()),
            Request::CompareCopies(digests) => {
                let chunk_count: u32 = digests.iter().map(|(_, it)| it.chunks.count_ones()).sum();
                self.compared_chunk_count += chunk_count;
                let idle_time = self.disk_idle_times.entry(port).or_default();
                *idle_time = now.max(*idle_time) + self.seek_duration * chunk_count;
                delay += *idle_time - now;
                let copies = digests.iter().map(|&(id, digest)| {
                    let is_last = port == HOLDER_PORTS[2];
                    let is_lost =
                        is_last && id.index == 0 && self.loss_time.is_some_and(|it| it <= now);
                    let held = if is_lost { 0 } else { ChunkBitmap::MAX };
                    let marker = 1 + u8::from(is_last && self.wrong_index == Some(id.index));
                    (held, build_hashes(id, marker).compute_digest(held & digest.chunks))
                });
                Response::ComparedCopies(copies.collect())
            }
            Request::Resolve(subject) | Request::Locate(subject) => {
                let ports =
                    if matches!(subject, Subject::Voters(_)) { [0, 1, 2] } else { HOLDER_PORTS };
                Response::Location(Location {
                    responder: build_contact(port),
                    nearest: Vec::new(),
                    answer: Some(Answer::Peers(ports.map(build_contact).into())),
                    zones: Vec::new(),
                    tiers: Vec::new(),
                    busy_ids: Vec::new(),
                    extra_positions: Default::default(),
                })
            }
            Request::Index { request, .. } => {
                if *request == IndexRequest::Upload(UploadRequest::KeepAlive(vec![BLOB_ID])) {
                    self.keep_alive_times.push(now);
                }
                let result = Ok(Reply::Outcomes(vec![Ok(Outcome::Done)]));
                Response::Index(IndexResponse {
                    sequence: 5,
                    result,
                    epochs: None,
                    feature_level: None,
                })
            }
            _ => Response::Failed("no answer".to_owned()),
        };
        Some((delay, Ok(response)))
    }

    /// Returns the outcome and the duration of `procedure`. `prepare_step` precedes each of its inputs.
    fn run_procedure<P: Procedure>(
        &mut self,
        mut procedure: P,
        mut prepare_step: impl FnMut(&mut Self, &mut P, BootTime),
    ) -> (P::Outcome, Duration) {
        let mut driver = ScriptedDriver::default();
        loop {
            prepare_step(self, &mut procedure, driver.now);
            let answer = |now, target, request: &Request| self.answer_call(now, target, request);
            if let Some(outcome) = driver.run_step_with_delays(&mut procedure, answer) {
                return (outcome, driver.now - BootTime::ZERO);
            }
        }
    }

    /// Checks shared chunks, like `Client::has_required_copies`.
    fn run_check(&mut self, segment_count: u32) -> (Result<()>, Duration) {
        self.run_procedure(start_check(&create_router(), segment_count), |_, _, _| ())
    }
}

fn start_check(router: &Router, segment_count: u32) -> CopyCheck {
    CopyCheck::new(BootTime::ZERO, router, build_copies(segment_count), TIMEOUT)
        .with_shortage_timeout(Splice::CONFIRMATION_TIMEOUT)
}

#[test]
fn check_outlasts_its_timeout_on_slow_disks_and_compares_each_chunk_once() {
    let mut cluster = Cluster::with_seek_duration(SEEK_DURATION);
    let (outcome, duration) = cluster.run_check(140);
    outcome.unwrap();
    assert!(duration > 2 * TIMEOUT);
    assert_eq!(cluster.compared_chunk_count, 3 * 140 * 64);
}

#[test]
fn copy_that_is_lost_or_wrong_fails_a_long_check() {
    // With 300 segments, the first is in an earlier batch.
    for segment_count in [20, 300] {
        let mut cluster = Cluster::with_seek_duration(Duration::from_millis(40));
        cluster.loss_time = Some(BootTime::ZERO + Duration::from_millis(2400) * segment_count);
        cluster.run_check(segment_count).0.unwrap_err();
    }
    let mut cluster =
        Cluster { wrong_index: Some(19), ..Cluster::with_seek_duration(SEEK_DURATION) };
    cluster.run_check(20).0.unwrap_err();
}

#[test]
fn live_holder_is_awaited_for_the_timeout_but_a_silent_one_is_not() {
    Cluster::with_seek_duration(Duration::from_millis(400)).run_check(2).0.unwrap();

    let mut hung = Cluster::with_seek_duration(Duration::from_hours(1));
    let (outcome, duration) = hung.run_check(2);
    assert!(outcome.unwrap_err().to_string().contains("a live holder has not answered"));
    assert_eq!((duration, hung.compared_chunk_count), (TIMEOUT, 3 * 64));

    let mut cluster = Cluster { silent_ports: [12].into(), ..Cluster::default() };
    let (outcome, duration) = cluster.run_check(2);
    assert!(outcome.is_err() && duration < Duration::from_secs(4), "{duration:?}");
}

#[test]
fn earlier_checks_in_the_queue_of_a_holder_are_progress() {
    let queue_end = BootTime::ZERO + 3 * TIMEOUT;
    for (start_offset_ms, is_confirmed) in [(0, true), (1, false)] {
        let (mut cluster, router) = (Cluster::default(), create_router());
        cluster.disk_idle_times.insert(12, queue_end);
        let started_at = BootTime::ZERO + Duration::from_millis(start_offset_ms);
        let (outcome, _) = cluster.run_procedure(start_check(&router, 1), |_, _, now| {
            router.record_queue_progress(now.min(queue_end), build_contact(12).address, started_at);
        });
        assert_eq!(outcome.is_ok(), is_confirmed);
    }
}

/// Runs a check behind uploads that delay each call by 3 s, until they have been paused for
/// `drain_duration`. Returns whether it succeeds, and the longest idle time of the paused link.
fn run_behind_uploads(drain_duration: Duration, drained_delay: Duration) -> (bool, Duration) {
    let mut cluster = Cluster { link_delay: Duration::from_secs(3), ..Cluster::default() };
    let (mut drained_at, mut idle_duration) = (None, Duration::ZERO);
    let check = start_check(&create_router(), 1);
    let (outcome, _) = cluster.run_procedure(check, |cluster, check, now| {
        drained_at = check.needs_upload_pause().then(|| drained_at.unwrap_or(now + drain_duration));
        match drained_at.filter(|time| *time <= now) {
            Some(time) => {
                (cluster.link_delay, idle_duration) =
                    (drained_delay, idle_duration.max(now - time));
            }
            None => check.handle_link_progress(now),
        }
    });
    (outcome.is_ok(), idle_duration)
}

#[test]
fn late_replies_pause_the_uploads_and_never_count() {
    assert!(run_behind_uploads(2 * TIMEOUT, Duration::ZERO).0);
    let (is_confirmed, idle_duration) = run_behind_uploads(TIMEOUT, Duration::from_secs(3));
    assert!(!is_confirmed && idle_duration < TIMEOUT / 2, "{idle_duration:?}");
}

#[test]
fn slow_disk_or_silent_holder_pauses_no_upload() {
    let silent = Cluster { silent_ports: [12].into(), ..Cluster::default() };
    for mut cluster in [Cluster::with_seek_duration(Duration::from_millis(400)), silent] {
        let check = start_check(&create_router(), 2);
        let _ = cluster.run_procedure(check, |_, check, _| assert!(!check.needs_upload_pause()));
    }
}

#[test]
fn blob_stays_pending_during_a_long_confirmation() {
    let chunk_hashes = ChunkHashes { blob_id: BLOB_ID, first_chunk_index: 0, hashes: Vec::new() };
    let manifest =
        BlobManifest { chunk_hashes, length: 0, striping: Default::default(), key: None };
    let mutations = vec![Mutation::ReplaceBlob { blob_id: BLOB_ID, manifest }];
    let (router, copies) = (create_router(), build_copies(30));
    let call = MutateCall::new(BootTime::ZERO, &router, Group::Root, mutations, copies, 9, TIMEOUT);
    let mut cluster = Cluster::with_seek_duration(Duration::from_millis(400));
    let (outcome, duration) = cluster.run_procedure(call, |cluster, _, now| {
        let renewed_at = cluster.keep_alive_times.last().copied().unwrap_or(BootTime::ZERO);
        assert!(now - renewed_at < UPLOAD_TIMEOUT / 2);
    });
    outcome.unwrap();
    assert!(duration > UPLOAD_TIMEOUT);
}
