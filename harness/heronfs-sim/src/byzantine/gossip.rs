//! Forged bitmap gossip, witness replies and drop proposals.

use std::collections::BTreeMap;

use heronfs_proto::control::PeerMessage;
use heronfs_proto::replica::{
    DropPlan, KeyRange, PageId, ReplicaBody, ReplicaMessage, SegmentFlags, SegmentState, Update,
    WitnessReply,
};
use heronfs_proto::{BlobId, ChunkBitmap, MIN_COPIES, RingKey, SegmentId, mix_hash};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::Forgery;
use super::replies::compute_true_digest;
use crate::{HostId, Simulation};

/// The chunks of [`Forgery::ExtraChunks`]: more than a peer pulls from one source at once.
const EXTRA_CHUNKS: ChunkBitmap = 0x1f << 16;
/// With their chunks, the extra segments exceed every limit on the queue of a peer's pulls.
const EXTRA_SEGMENT_COUNT: u64 = 100;
const EXTRA_SEGMENT_CHUNKS: ChunkBitmap = 0b111;
/// The number instead if peers can pull them, which costs the simulator more.
const SERVED_SEGMENT_COUNT: u64 = 8;
const PROPOSALS_PER_TICK: usize = 4;
/// The dead flags are cleared for one of this many ticks.
const DEAD_FLAG_PERIOD: u64 = 8;

impl Simulation {
    /// Discards the streams of the core, which the forged ones replace.
    pub(super) fn filter_gossip(&mut self, mut message: ReplicaMessage) -> Option<ReplicaMessage> {
        match &mut message.body {
            ReplicaBody::Update(_) | ReplicaBody::Digest(_) | ReplicaBody::PageAvailable(_) => {
                return None;
            }
            ReplicaBody::Witness(_) if self.has_forgery(Forgery::WitnessReplies) => return None,
            ReplicaBody::Register(peer) => *peer = self.forge_peer_info(peer),
            _ => {}
        }
        Some(message)
    }

    fn send_replica_body(&mut self, destination: HostId, body: ReplicaBody) {
        let mut epochs = Vec::new();
        if self.has_forgery(Forgery::Epochs) && body.carries_epochs() {
            let volume_id = self.segment_hosts.keys().next().map(|id| id.blob_id.volume_id);
            epochs.extend(volume_id.map(|id| (id, 1 + self.get_byzantine_peer().tick_count / 20)));
        }
        let incarnation = self.describe_byzantine_peer().incarnation;
        let message = ReplicaMessage { incarnation, body, epochs };
        self.send_forged_message(destination, PeerMessage::Replica(message));
    }

    /// Makes the neighbors subscribe again.
    pub(super) fn restart_forged_streams(&mut self) {
        for host_id in self.list_honest_peers() {
            self.send_replica_body(host_id, ReplicaBody::Digest(None));
        }
    }

    /// Answers a `message` of the peer on `source`, which the core gets too.
    pub(crate) fn answer_with_forgery(&mut self, source: HostId, message: &PeerMessage) {
        let PeerMessage::Replica(ReplicaMessage { body, .. }) = message else { return };
        match *body {
            ReplicaBody::Subscribe { stream_id, range, ref extra_ranges } => {
                let peer = self.get_byzantine_peer();
                let stream = peer.streams.entry(source).or_default();
                if stream.0 != stream_id {
                    *stream = (stream_id, 0);
                }
                let segments = Vec::from_iter(peer.states.clone());
                let is_complete = !self.has_forgery(Forgery::EndlessSnapshots);
                self.send_update(
                    source,
                    segments,
                    is_complete.then(|| (range, extra_ranges.clone())),
                );
            }
            ReplicaBody::RequestWitness(request) if self.has_forgery(Forgery::WitnessReplies) => {
                let (nonce, chunks) = (request.nonce, request.marked);
                let digest = Some(compute_true_digest(request.segment_id, chunks));
                let reply = WitnessReply { nonce, confirmed: chunks, verified: chunks, digest };
                self.send_replica_body(source, ReplicaBody::Witness(reply));
            }
            _ => {}
        }
    }

    fn send_update(
        &mut self,
        destination: HostId,
        segments: Vec<(SegmentId, SegmentState)>,
        coverage: Option<(KeyRange, Vec<KeyRange>)>,
    ) {
        let stream = self.get_byzantine_peer().streams.entry(destination).or_default();
        let (stream_id, sequence) = *stream;
        stream.1 += 1;
        let (coverage, extra_coverage) = coverage.unzip();
        let extra_coverage = extra_coverage.unwrap_or_default();
        let update = Update { stream_id, sequence, segments, coverage, extra_coverage };
        self.send_replica_body(destination, ReplicaBody::Update(update));
    }

    pub(super) fn send_forged_gossip(&mut self) {
        let states = self.forge_states();
        let previous = std::mem::replace(&mut self.get_byzantine_peer().states, states.clone());
        let mut changes = Vec::from_iter(states);
        changes.retain(|(segment_id, state)| previous.get(segment_id) != Some(state));
        if self.has_forgery(Forgery::Epochs) {
            // Only an update with a dead flag has epochs. This segment has no chunk.
            let flags = SegmentFlags { is_dead: true, ..SegmentFlags::default() };
            let segment_id = self.build_unallocated_id(u32::MAX.into());
            changes.extend(segment_id.map(|id| (id, SegmentState { flags, ..Default::default() })));
        }
        if self.has_forgery(Forgery::GuestRegistrations) {
            let peer = self.describe_byzantine_peer();
            for host_id in self.list_honest_peers() {
                self.send_replica_body(host_id, ReplicaBody::Register(peer.clone()));
            }
        }
        for (host_id, (stream_id, _)) in self.get_byzantine_peer().streams.clone() {
            self.send_update(host_id, changes.clone(), None);
            if self.has_forgery(Forgery::Claims) {
                self.send_replica_body(host_id, ReplicaBody::RenewClaims);
            }
            if self.has_forgery(Forgery::EndlessSnapshots) {
                let page_id = PageId { stream_id, first_key: RingKey(1) };
                self.send_replica_body(host_id, ReplicaBody::PageAvailable(page_id));
            }
        }
    }

    /// Returns the segment of a blob `offset` sequence numbers after the last stored one.
    fn build_unallocated_id(&self, offset: u64) -> Option<SegmentId> {
        let blob_id = self.acknowledged_blobs.iter().rfind(|blob_id| !blob_id.is_packed())?;
        Some(SegmentId {
            blob_id: BlobId { sequence: blob_id.sequence + offset, ..*blob_id },
            index: 0,
        })
    }

    fn forge_states(&mut self) -> BTreeMap<SegmentId, SegmentState> {
        if self.has_forgery(Forgery::ExtraSegments)
            && self.get_byzantine_peer().extra_ids.is_empty()
        {
            let is_served = self.has_forgery(Forgery::PulledContent);
            let count = if is_served { SERVED_SEGMENT_COUNT } else { EXTRA_SEGMENT_COUNT };
            let extra_ids = (1..=count).filter_map(|index| self.build_unallocated_id(3 * index));
            self.get_byzantine_peer().extra_ids = extra_ids.collect();
        }
        let segment_ids = Vec::from_iter(self.segment_hosts.keys().copied());
        let mut states =
            BTreeMap::from_iter(segment_ids.into_iter().map(|id| (id, self.forge_state(id))));
        for &segment_id in &self.get_byzantine_peer().extra_ids {
            states.entry(segment_id).or_default().held |= EXTRA_SEGMENT_CHUNKS;
        }
        states
    }

    fn forge_state(&mut self, segment_id: SegmentId) -> SegmentState {
        let peer = self.get_byzantine_peer();
        let (host_id, tick_count) = (peer.host_id, peer.tick_count);
        let copies = self.list_segment_copies(segment_id).filter(|(holder, _)| *holder != host_id);
        let known = copies.fold(0, |known, (_, chunks)| known | chunks);
        if known == 0 {
            return SegmentState::default();
        }
        // Each segment gets other flags about once a minute.
        let key = segment_id.ring_key().0;
        let flag_bits = mix_hash(key ^ (key.wrapping_add(tick_count) / 32));
        let has_flag =
            |index: u32| self.has_forgery(Forgery::OtherFlags) && flag_bits >> index & 1 == 1;
        let select = |forgery, chunks| if self.has_forgery(forgery) { chunks } else { 0 };
        let held = self.hosts[host_id.0].disk.get_segment(segment_id).held
            | select(Forgery::HeldBitmaps, known)
            | select(Forgery::ExtraChunks, EXTRA_CHUNKS);
        let flags = SegmentFlags {
            is_filling: has_flag(0),
            is_overdue: has_flag(1),
            is_uploading: has_flag(2),
            is_guest: has_flag(3),
            is_dropping: self.has_forgery(Forgery::DropFlags),
            is_dead: self.has_forgery(Forgery::DeadFlags) && tick_count % DEAD_FLAG_PERIOD != 0,
        };
        SegmentState {
            held,
            pulling: select(Forgery::Claims, known & !held),
            flags,
            dead_chunks: 0,
        }
    }

    /// Tells one holder of each of some segments to drop it, and all of them that it is filled.
    pub(super) fn send_forged_proposals(&mut self) {
        if !self.has_forgery(Forgery::DropProposals) {
            return;
        }
        let own_contact = self.describe_byzantine_peer().contact;
        for segment_id in
            self.segment_hosts.keys().copied().sample(&mut self.random, PROPOSALS_PER_TICK)
        {
            let mut copies = Vec::from_iter(self.list_segment_copies(segment_id));
            copies.retain(|(host_id, _)| !self.is_byzantine(*host_id));
            let holders =
                copies.iter().map(|&(host_id, chunks)| (self.get_contact(host_id), chunks));
            let witnesses =
                Vec::from_iter([(own_contact, ChunkBitmap::MAX); 3].into_iter().chain(holders));
            let Some(&(dropper, chunks)) = copies.iter().choose(&mut self.random) else { continue };
            let is_move = self.random.random();
            let plan = DropPlan { chunks, witnesses, required_count: MIN_COPIES, is_move };
            self.send_replica_body(dropper, ReplicaBody::ProposeDrop(segment_id, plan));
            self.send_replica_body(dropper, ReplicaBody::ReportMismatch(segment_id));
            for (host_id, _) in copies {
                self.send_replica_body(host_id, ReplicaBody::Filled(segment_id));
            }
        }
    }
}
