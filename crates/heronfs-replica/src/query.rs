//! The answers to lookups and status requests.

use heronfs_proto::control::Holder;
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BootTime, ChunkBitmap, Contact, MIN_COPIES, PeerId, SegmentId};
use heronfs_ring::View;

use crate::{ReplicaControl, accepts_uploads, rank_for_placement};

impl ReplicaControl {
    /// Returns the durable local chunks that are not marked for a drop.
    pub fn get_held_chunks(&self, segment_id: SegmentId) -> ChunkBitmap {
        self.table.find(segment_id).map_or(0, |index| self.table[index].held)
    }

    /// Returns whether `peer_id` is a neighbor, or hosts this peer as a guest. No other peer learns
    /// of its chunks, so no other pulls them.
    pub fn gossips_to(&self, peer_id: PeerId) -> bool {
        self.publisher.has_stream(peer_id)
    }

    /// Answers `Subject::Holders`, with suspected holders last. Returns `None` if this peer is
    /// neither a holder nor a member, or knows no holder and has not heard from all members yet.
    pub fn list_holders(&self, view: &View, segment_id: SegmentId) -> Option<Vec<Holder>> {
        let key = segment_id.ring_key();
        let swarm = view.get_swarm(key);
        let mut holders = Vec::new();
        let mut add_holder = |peer: &PeerInfo, held| {
            if held != 0 {
                holders.push(Holder { contact: peer.contact, zone: peer.zone.clone(), held });
            }
        };
        if let Some(segment) = self.table.find(segment_id).map(|index| &self.table[index])
            && (swarm.is_some() || segment.held != 0 && !view.local().detached)
        {
            add_holder(view.local(), segment.held);
            for (record, link) in self.subscriber.list_records(segment) {
                add_holder(&link.peer, record.held);
            }
        }
        holders.sort_by_key(|holder| view.is_suspected(holder.contact.peer_id));
        let is_informed = swarm.is_some_and(|swarm| self.subscriber.has_all_records(key, swarm));
        (is_informed || !holders.is_empty()).then_some(holders)
    }

    /// Answers `Subject::Placement`, or returns `None` if this peer is not a member. A writer takes
    /// too few peers for a lack of space, so those are followed by the leaving members that have room.
    pub fn list_placement(&self, view: &View, segment_id: SegmentId) -> Option<Vec<Contact>> {
        let key = segment_id.ring_key();
        let swarm = view.get_swarm(key)?;
        let members =
            swarm.list_members().map(|peer| (&**peer, !view.is_suspected(peer.peer_id())));
        let mut contacts =
            Vec::from_iter(rank_for_placement(key, self.config.parameters.chunk_size, members));
        if contacts.len() < MIN_COPIES.into() {
            let leaving = swarm.list_members().filter(|peer| {
                peer.leaving && accepts_uploads(peer.used_bytes, peer.capacity_bytes)
            });
            contacts.extend(leaving.map(|peer| peer.contact));
        }
        Some(contacts)
    }

    /// Returns whether a leaving peer may exit: every chunk that it holds has enough other copies,
    /// or no peer could take one.
    pub fn is_safe_to_exit(&self, now: BootTime) -> bool {
        self.exit_time.is_some_and(|time| time <= now)
            && !self.table.has_backlog()
            && !self.subscriber.has_obsolete_records()
            && self.segments_at_risk.is_clear()
    }

    /// Returns the number of segments in memory, which determines the memory in use.
    pub fn count_known_segments(&self) -> usize {
        self.table.count_segments()
    }
}
