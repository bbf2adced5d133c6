//! The ring, replica control and routing of one peer, under any messages, requests and replies.

#![no_main]

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use heronfs_fuzz::samples::{build_blob_id, build_contact, build_identity, list_requests};
use heronfs_fuzz::{decode_sequence, encode_sequence, write_seeds};
use heronfs_peer::{CoreConfig, PeerCore, PeerInput, PeerOutput, RequestToken};
use heronfs_proto::control::{Answer, Location, PeerMessage, Request, Response};
use heronfs_proto::replica::*;
use heronfs_proto::ring::{DirectoryBody, DirectoryMessage, PeerInfo, RingBody, RingMessage};
use heronfs_proto::{BootTime, ClusterParameters, Incarnation, SegmentId};
use heronfs_replica::{ChunkReadResult, ReplicaConfig};
use heronfs_ring::RingConfig;
use libfuzzer_sys::fuzz_target;
use serde::{Deserialize, Serialize};

const NEIGHBOR_COUNT: u8 = 7;
const MAX_OUTPUTS_PER_INPUT: usize = 100_000;

#[derive(Serialize, Deserialize)]
enum Action {
    Message(u8, PeerMessage),
    /// An update in the stream that the peer has subscribed to, whose ID is random.
    Update(u8, Update),
    /// The reply to the last witness request, whose nonce is random.
    Witness(u8, u64, u64),
    Request(u8, Request),
    /// The reply to the oldest call.
    Response(Response),
    AdvanceTenths(u8),
    /// A restart with this metadata for the first segment.
    Restart(Vec<u8>),
    SilenceNeighbor(u8),
    Leave,
    SetEnrolled(bool),
}

fn build_segment_id(sequence: u64) -> SegmentId {
    SegmentId { blob_id: build_blob_id(sequence), index: 0 }
}

fn build_ring_message(sender: u8, body: RingBody) -> PeerMessage {
    PeerMessage::Ring(RingMessage {
        sender: Arc::new(PeerInfo::new(build_contact(sender), Incarnation(1))),
        body,
    })
}

fn build_replica_message(body: ReplicaBody) -> PeerMessage {
    PeerMessage::Replica(ReplicaMessage { incarnation: Incarnation(1), body, epochs: Vec::new() })
}

/// A peer whose neighbors answer probes and whose disk completes every operation.
struct Harness {
    core: PeerCore,
    now: BootTime,
    /// The index of each live neighbor, and the ID of the stream from it.
    streams: BTreeMap<u8, u64>,
    witness_nonce: u64,
    calls: VecDeque<Box<dyn FnOnce(Response) -> PeerInput>>,
}

impl Harness {
    fn start(metadata: Option<Vec<u8>>) -> Self {
        let config = CoreConfig {
            ring: RingConfig {
                local: PeerInfo::new(build_contact(0), Incarnation(1)),
                seeds: Vec::new(),
                recent_neighbors: Vec::new(),
                random_seed: 1,
            },
            replica: ReplicaConfig::new(ClusterParameters::default(), 1_800_000_000, 1),
            uptime: Default::default(),
            positions: Default::default(),
            has_index_database: false,
            history: None,
            leave_timeout: Duration::from_secs(5),
        };
        let inventory = BTreeMap::from([(build_segment_id(0), 3), (build_segment_id(1), u64::MAX)]);
        let metadata = metadata.map(|bytes| (build_segment_id(0), bytes)).into_iter().collect();
        let core = PeerCore::new(BootTime::ZERO, config, inventory, metadata);
        let streams = (1..=NEIGHBOR_COUNT).map(|index| (index, 0)).collect();
        let mut harness =
            Self { core, now: BootTime::ZERO, streams, witness_nonce: 0, calls: VecDeque::new() };
        for index in 1..=NEIGHBOR_COUNT {
            harness.deliver_message(index, build_ring_message(index, RingBody::Probe));
        }
        harness
    }

    fn deliver_input(&mut self, input: PeerInput) {
        self.core.handle_input(self.now, input);
        self.drain_outputs();
    }

    fn deliver_message(&mut self, sender: u8, message: PeerMessage) {
        self.deliver_input(PeerInput::Message(build_contact(sender).peer_id, message));
    }

    fn drain_outputs(&mut self) {
        for _ in 0..MAX_OUTPUTS_PER_INPUT {
            let Some(output) = self.core.poll_output() else { return };
            if let Some(input) = self.complete_output(output) {
                self.core.handle_input(self.now, input);
            }
        }
        panic!("one input caused more than {MAX_OUTPUTS_PER_INPUT} outputs");
    }

    fn complete_output(&mut self, output: PeerOutput) -> Option<PeerInput> {
        match output {
            PeerOutput::Send(target, message) => {
                let (&index, stream) = self
                    .streams
                    .iter_mut()
                    .find(|(index, _)| build_contact(**index).address == target.address)?;
                match message {
                    PeerMessage::Ring(RingMessage { body: RingBody::Probe, .. }) => {
                        return Some(PeerInput::Message(
                            build_contact(index).peer_id,
                            build_ring_message(index, RingBody::Ack),
                        ));
                    }
                    PeerMessage::Replica(ReplicaMessage {
                        body: ReplicaBody::Subscribe { stream_id, .. },
                        ..
                    }) => *stream = stream_id,
                    PeerMessage::Replica(ReplicaMessage {
                        body: ReplicaBody::RequestWitness(request),
                        ..
                    }) => self.witness_nonce = request.nonce,
                    _ => {}
                }
            }
            PeerOutput::Call(call_id, ..) => self
                .calls
                .push_back(Box::new(move |response| PeerInput::Response(call_id, Ok(response)))),
            PeerOutput::Pull { chunk_id, .. } => {
                return Some(PeerInput::PullFinished(chunk_id, Some(1)));
            }
            PeerOutput::Delete(segment_id, chunks) => {
                return Some(PeerInput::DeleteFinished(segment_id, chunks));
            }
            PeerOutput::ReadChunks(read) => {
                let chunk_ids = read.segment_id.list_chunks(read.chunks);
                let hashes = chunk_ids.map(|id| (id, heronfs_proto::Hash([0; 32]))).collect();
                let result = ChunkReadResult { id: read.id, hashes, intact: read.chunks_to_verify };
                return Some(PeerInput::ChunksRead(result));
            }
            _ => {}
        }
        None
    }

    fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(deadline) = self.core.poll_timeout().filter(|deadline| *deadline <= end) {
            self.now = deadline.max(self.now + Duration::from_millis(1));
            self.core.handle_timeout(self.now);
            self.drain_outputs();
        }
        self.now = self.now.max(end);
    }

    fn run_action(&mut self, action: Action) {
        match action {
            Action::Message(sender, message) => self.deliver_message(sender, message),
            Action::Update(sender, update) => {
                let stream_id = self.streams.get(&sender).copied().unwrap_or(update.stream_id);
                self.deliver_message(
                    sender,
                    build_replica_message(ReplicaBody::Update(Update { stream_id, ..update })),
                );
            }
            Action::Witness(sender, confirmed, verified) => {
                let reply =
                    WitnessReply { nonce: self.witness_nonce, confirmed, verified, digest: None };
                self.deliver_message(sender, build_replica_message(ReplicaBody::Witness(reply)));
            }
            Action::Request(caller, request) => self.deliver_input(PeerInput::Request(
                RequestToken(0),
                build_identity(caller),
                request,
            )),
            Action::Response(response) => {
                if let Some(build_input) = self.calls.pop_front() {
                    self.deliver_input(build_input(response));
                }
            }
            Action::AdvanceTenths(count) => {
                self.advance_time(Duration::from_millis(100) * count.into())
            }
            Action::Restart(metadata) => *self = Self::start(Some(metadata)),
            Action::SilenceNeighbor(index) => drop(self.streams.remove(&index)),
            Action::Leave => self.deliver_input(PeerInput::Leave),
            Action::SetEnrolled(value) => self.deliver_input(PeerInput::SetEnrolled(value)),
        }
    }
}

/// Each neighbor reports a surplus of one segment, and one of them a shortage of another.
fn build_seed() -> Vec<u8> {
    let mut actions = vec![Action::AdvanceTenths(20)];
    for sender in 1..=NEIGHBOR_COUNT {
        let state = SegmentState { held: 3, ..SegmentState::default() };
        let segments = [0, 2][..if sender == 1 { 2 } else { 1 }]
            .iter()
            .map(|&sequence| (build_segment_id(sequence), state))
            .collect();
        actions.push(Action::Update(
            sender,
            Update {
                stream_id: 0,
                sequence: 0,
                segments,
                coverage: Some(KeyRange::ALL),
                extra_coverage: Vec::new(),
            },
        ));
    }
    let location = Location {
        responder: build_contact(1),
        nearest: vec![build_contact(2)],
        answer: Some(Answer::Peers(vec![build_contact(3)])),
        zones: Vec::new(),
        tiers: Vec::new(),
        busy_ids: Vec::new(),
        extra_positions: Default::default(),
    };
    let witnesses = (1..=NEIGHBOR_COUNT).map(|index| (build_contact(index), 3)).collect();
    let plan = DropPlan { chunks: 3, witnesses, required_count: 6, is_move: false };
    actions.extend([
        Action::Message(
            1,
            build_replica_message(ReplicaBody::Subscribe {
                stream_id: 1,
                range: KeyRange::ALL,
                extra_ranges: Vec::new(),
            }),
        ),
        Action::Message(
            2,
            build_ring_message(
                2,
                RingBody::Suspect {
                    peer_ids: vec![build_contact(3).peer_id],
                    is_reply_requested: true,
                },
            ),
        ),
        Action::AdvanceTenths(150),
        Action::Response(Response::Location(location)),
        Action::Message(
            1,
            build_replica_message(ReplicaBody::ProposeDrop(build_segment_id(0), plan)),
        ),
    ]);
    actions.extend((1..=NEIGHBOR_COUNT).map(|sender| Action::Witness(sender, 3, 3)));
    encode_sequence(actions)
}

/// Index peers and a storage peer send lists, before and after this peer is enrolled.
fn build_directory_seed() -> Vec<u8> {
    let build_list = |index: u8| {
        let peer = PeerInfo::new(build_contact(index), Incarnation(1));
        let sender = Arc::new(PeerInfo { storage_only: index == 20, ..peer });
        let body = DirectoryBody::List((index + 1..index + 4).map(build_contact).collect());
        Action::Message(index, PeerMessage::Directory(DirectoryMessage { sender, body }))
    };
    let build_actions = |is_enrolled| {
        let lists = [10, 20, 30].map(build_list);
        [Action::SetEnrolled(is_enrolled)]
            .into_iter()
            .chain(lists)
            .chain([Action::AdvanceTenths(90)])
    };
    encode_sequence([false, true].into_iter().flat_map(build_actions))
}

fn build_request_seed() -> Vec<u8> {
    encode_sequence(list_requests().into_iter().map(|request| Action::Request(0, request)))
}

fuzz_target!(
    init: write_seeds([build_seed(), build_request_seed(), build_directory_seed()]),
    |input: &[u8]| {
        let mut harness = Harness::start(None);
        decode_sequence(input).into_iter().for_each(|action| harness.run_action(action));
    }
);
