//! A group of three voters under any requests, edited or replayed messages, and corrupt databases.

#![no_main]

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use heronfs_fuzz::samples::{
    VOLUME, build_blob_id, build_contact, build_identity, list_index_requests,
};
use heronfs_fuzz::{Edit, decode_sequence, encode_sequence, write_seeds};
use heronfs_index::{IndexConfig, IndexInput, IndexOutput, IndexService, MemoryStorage};
use heronfs_proto::codec::{decode_message, encode_message};
use heronfs_proto::consensus::{ConsensusMessage, GenesisRecord, GroupRequest};
use heronfs_proto::index::{IndexRequest, UnixTime};
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BootTime, ChunkSize, Incarnation, RingKey};
use libfuzzer_sys::fuzz_target;
use serde::{Deserialize, Serialize};

const PEER_COUNT: u8 = 3;
const MAX_MESSAGES_PER_INPUT: usize = 20_000;

#[derive(Serialize, Deserialize)]
enum Action {
    Request {
        peer: u8,
        caller: u8,
        request: IndexRequest,
    },
    GroupRequest {
        peer: u8,
        caller: u8,
        request: GroupRequest,
    },
    AdvanceTenths(u8),
    /// Delivers the message of this age again, with edits to its body.
    Replay {
        age: u8,
        edits: Vec<Edit>,
    },
    Restart {
        peer: u8,
        is_wiped: bool,
        flipped_bits: Vec<u64>,
    },
}

#[derive(Default)]
struct Harness {
    peers: Vec<(IndexService, MemoryStorage)>,
    now: BootTime,
    start_count: u64,
    token: u64,
    /// The sender, the receiver and the message; newest first.
    history: VecDeque<(u8, u8, ConsensusMessage)>,
}

impl Harness {
    fn start() -> Self {
        let mut harness = Self::default();
        harness.peers = (0..PEER_COUNT)
            .map(|index| harness.start_peer(index, MemoryStorage::default()))
            .collect();
        let volume_id = build_blob_id(0).volume_id;
        let record = GenesisRecord {
            volume_id,
            name: VOLUME.parse().ok(),
            voters: (0..PEER_COUNT).map(build_contact).collect(),
        };
        for request in [GroupRequest::Reserve(volume_id), GroupRequest::Found(record)] {
            for peer in 0..PEER_COUNT {
                harness.run_action(Action::GroupRequest {
                    peer,
                    caller: 0,
                    request: request.clone(),
                });
            }
        }
        harness.run_action(Action::AdvanceTenths(3));
        harness
    }

    fn start_peer(&mut self, index: u8, storage: MemoryStorage) -> (IndexService, MemoryStorage) {
        self.start_count += 1;
        let config = IndexConfig {
            local: build_contact(index),
            chunk_size: ChunkSize::MIN,
            seed: self.start_count,
            scrub_period: Duration::from_secs(10),
        };
        (IndexService::new(config, Box::new(storage.clone())), storage)
    }

    fn get_wall_time(&self) -> UnixTime {
        UnixTime((self.now - BootTime::ZERO).as_nanos() as i64)
    }

    fn deliver_input(&mut self, peer: u8, input: IndexInput) {
        let wall_time = self.get_wall_time();
        self.peers[usize::from(peer % PEER_COUNT)].0.handle_input(self.now, wall_time, input);
    }

    /// Delivers messages until none is left. Edits can make two members disagree for good, so a
    /// longer exchange is cut off and is not an error.
    fn exchange_messages(&mut self) {
        for _ in 0..MAX_MESSAGES_PER_INPUT {
            let mut peers = self.peers.iter_mut().zip(0..);
            let Some((output, sender)) =
                peers.find_map(|((service, _), index)| Some((service.poll_output()?, index)))
            else {
                let mut peers = self.peers.iter_mut().zip(0..);
                if let Some((job, peer)) = peers
                    .find_map(|((service, _), peer)| Some((service.poll_database_job()?, peer)))
                {
                    self.deliver_input(peer, job.run());
                    continue;
                }
                let mut peers = self.peers.iter_mut().zip(0..);
                let job =
                    peers.find_map(|((service, _), peer)| Some((service.poll_disk_job()?, peer)));
                let Some((job, peer)) = job else { return };
                let (number, duration) = (job.number(), Duration::ZERO);
                job.run();
                self.deliver_input(peer, IndexInput::DiskJobFinished { number, duration });
                continue;
            };
            match output {
                IndexOutput::Send { to, message } => {
                    let Some(receiver) = (0..PEER_COUNT).find(|index| build_contact(*index) == to)
                    else {
                        continue;
                    };
                    self.history.truncate(usize::from(u8::MAX));
                    self.history.push_front((sender, receiver, message.clone()));
                    self.deliver_input(
                        receiver,
                        IndexInput::Message { sender: build_contact(sender).peer_id, message },
                    );
                }
                IndexOutput::FindPeers(group) => {
                    let swarm = (0..PEER_COUNT)
                        .map(|index| Arc::new(PeerInfo::new(build_contact(index), Incarnation(1))));
                    self.deliver_input(
                        sender,
                        IndexInput::Peers { group, swarm: swarm.collect(), voters: Vec::new() },
                    );
                }
                _ => {}
            }
        }
    }

    fn run_action(&mut self, action: Action) {
        self.token += 1;
        let (token, group) = (self.token, RingKey::from_volume_name(VOLUME));
        match action {
            Action::Request { peer, caller, request } => self.deliver_input(
                peer,
                IndexInput::Request { token, identity: build_identity(caller), group, request },
            ),
            Action::GroupRequest { peer, caller, request } => self.deliver_input(
                peer,
                IndexInput::GroupRequest { token, identity: build_identity(caller), request },
            ),
            Action::AdvanceTenths(count) => {
                for _ in 0..count % 32 {
                    self.now += Duration::from_millis(100);
                    let wall_time = self.get_wall_time();
                    self.peers
                        .iter_mut()
                        .for_each(|(service, _)| service.handle_timeout(self.now, wall_time));
                    self.exchange_messages();
                }
            }
            Action::Replay { age, edits } => {
                let Some((sender, receiver, message)) = self.history.get(usize::from(age)).cloned()
                else {
                    return;
                };
                let mut bytes = encode_message(&message.body);
                edits.iter().for_each(|edit| edit.apply(&mut bytes));
                let Ok(body) = decode_message(&bytes) else { return };
                let message = ConsensusMessage { body, ..message };
                self.deliver_input(
                    receiver,
                    IndexInput::Message { sender: build_contact(sender).peer_id, message },
                );
            }
            Action::Restart { peer, is_wiped, flipped_bits } => {
                let index = peer % PEER_COUNT;
                let storage = if is_wiped {
                    MemoryStorage::default()
                } else {
                    self.peers[usize::from(index)].1.copy_synced()
                };
                flipped_bits.into_iter().for_each(|bit| storage.flip_bit(bit));
                self.peers[usize::from(index)] = self.start_peer(index, storage);
            }
        }
        self.exchange_messages();
    }
}

fn build_seeds() -> [Vec<u8>; 2] {
    let requests = || {
        list_index_requests().into_iter().map(|request| Action::Request {
            peer: 1,
            caller: 0,
            request,
        })
    };
    let faults = [
        Action::Restart { peer: 0, is_wiped: true, flipped_bits: Vec::new() },
        Action::AdvanceTenths(30),
        Action::Restart { peer: 1, is_wiped: false, flipped_bits: vec![1 << 16 | 80] },
        Action::AdvanceTenths(30),
        Action::Replay { age: 5, edits: vec![Edit::Overwrite(11, vec![1])] },
    ];
    [encode_sequence(requests()), encode_sequence(requests().take(3).chain(faults))]
}

fuzz_target!(init: write_seeds(build_seeds()), |input: &[u8]| {
    let mut harness = Harness::start();
    decode_sequence(input).into_iter().for_each(|action| harness.run_action(action));
});
