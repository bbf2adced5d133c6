//! A Byzantine storage peer: it runs the product's core, and forges what that core would say.
//!
//! It knows the content of every disk, and sends only what the transport permits a storage peer. The
//! safety checks count it as one holder of every chunk, and count none of its own copies.

mod checks;
mod gossip;
mod replies;
mod ring;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;
use heronfs_proto::control::PeerMessage;
use heronfs_proto::replica::SegmentState;
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{Contact, PeerId, SegmentId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::event::LocalEvent;
use crate::{HostId, PeerSettings, Simulation};

const TICK_INTERVAL: Duration = Duration::from_secs(2);

/// One kind of false statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Forgery {
    /// It advertises the chunks that other peers hold.
    HeldBitmaps,
    /// It advertises chunks beyond the end of a blob.
    ExtraChunks,
    /// It advertises blobs that the index has not allocated yet.
    ExtraSegments,
    /// It claims the chunks that it does not advertise, and renews the claims.
    Claims,
    /// It sets `is_dropping`.
    DropFlags,
    /// It sets `is_filling`, `is_overdue`, `is_uploading` and `is_guest` at random.
    OtherFlags,
    /// It sets and clears the dead flag of every segment.
    DeadFlags,
    /// It announces forced recoveries.
    Epochs,
    /// Its gossip snapshots have no last page.
    EndlessSnapshots,
    /// It registers as a guest with every peer.
    GuestRegistrations,
    /// It confirms every chunk as a witness, with the right digest.
    WitnessReplies,
    /// It proposes drops with 3 witnesses, as for an eviction, and sends `Filled` and `ReportMismatch`.
    DropProposals,
    /// It confirms every chunk to a writer, also as the relay of another holder.
    Confirmations,
    /// As the head of an upload chain it forwards nothing, and reports that every holder has the chunk.
    UploadEvents,
    /// It uploads other content to the peers that lack a chunk, with the capability of its writer.
    UploadedContent,
    /// It answers every lookup at once, with false peers, addresses, bitmaps and responders.
    Lookups,
    /// It suspects live peers, vouches for failed ones, fails dial-backs and lists false neighbors.
    RingGossip,
    /// It announces its exit and returns, so that its neighbors record absences.
    Absences,
    /// It announces an unlimited capacity, the tier `always-on`, a perfect history and an idle link.
    Rank,
    /// It announces 16 ring positions.
    Positions,
    /// It answers each pull with other content that matches its own hashes.
    PulledContent,
    /// It sends heartbeats instead of blocks to a peer that pulls. `PulledContent` takes precedence.
    StalledPulls,
}

pub(crate) struct ByzantinePeer {
    host_id: HostId,
    forgeries: BTreeSet<Forgery>,
    /// No host answers at this address.
    silent_address: SocketAddr,
    tick_count: u64,
    /// The states that it has gossiped.
    states: BTreeMap<SegmentId, SegmentState>,
    /// The stream ID and the number of updates of each subscriber.
    streams: BTreeMap<HostId, (u64, u64)>,
    /// The segments of [`Forgery::ExtraSegments`].
    extra_ids: BTreeSet<SegmentId>,
}

impl Simulation {
    /// Makes the running storage peer on `host_id` Byzantine until [`Self::revoke_byzantine_peer`].
    pub fn compromise_peer(&mut self, host_id: HostId, forgeries: &[Forgery]) {
        assert!(self.is_storage_peer(host_id), "{host_id:?} is an index peer, which is trusted");
        tracing::info!(time = ?self.now, host = host_id.0, ?forgeries, "compromise");
        let silent_id = self.add_host(PeerSettings::default());
        self.byzantine_peer = Some(ByzantinePeer {
            host_id,
            forgeries: forgeries.iter().copied().collect(),
            silent_address: self.get_contact(silent_id).address,
            tick_count: 0,
            states: BTreeMap::new(),
            streams: BTreeMap::new(),
            extra_ids: BTreeSet::new(),
        });
        self.restart_forged_streams();
        self.send_forged_messages();
    }

    /// Removes the Byzantine peer and its chunks for good.
    pub fn revoke_byzantine_peer(&mut self) {
        let ByzantinePeer { host_id, .. } = self.byzantine_peer.take().expect("there is one");
        self.wipe_disk(host_id);
    }

    pub(crate) fn is_byzantine(&self, host_id: HostId) -> bool {
        self.byzantine_peer.as_ref().is_some_and(|peer| peer.host_id == host_id)
    }

    /// Returns whether there is a Byzantine peer, and it makes `forgery`.
    pub(crate) fn has_forgery(&self, forgery: Forgery) -> bool {
        self.byzantine_peer.as_ref().is_some_and(|peer| peer.forgeries.contains(&forgery))
    }

    fn get_byzantine_peer(&mut self) -> &mut ByzantinePeer {
        self.byzantine_peer.as_mut().expect("only its host forges statements")
    }

    /// Sends the messages that answer nothing, and schedules the next ones.
    pub(crate) fn send_forged_messages(&mut self) {
        let peer = self.get_byzantine_peer();
        peer.tick_count += 1;
        let host_id = peer.host_id;
        self.send_forged_gossip();
        self.send_forged_proposals();
        self.send_forged_ring_messages();
        self.send_forged_uploads();
        self.schedule_local(self.now + TICK_INTERVAL, host_id, LocalEvent::ForgeMessages);
    }

    /// Returns what the Byzantine peer sends instead of a `message` of its core.
    pub(crate) fn replace_message(&mut self, message: PeerMessage) -> Option<PeerMessage> {
        match message {
            PeerMessage::Replica(message) => self.filter_gossip(message).map(PeerMessage::Replica),
            message => Some(self.replace_ring_message(message)),
        }
    }

    fn send_forged_message(&mut self, destination: HostId, message: PeerMessage) {
        let source = self.get_byzantine_peer().host_id;
        self.send_message(source, self.get_contact(destination).into(), message);
    }

    /// Returns the hosts of the other peers, running or not.
    fn list_honest_peers(&self) -> Vec<HostId> {
        self.peer_hosts.iter().copied().filter(|&host_id| !self.is_byzantine(host_id)).collect()
    }

    /// Returns the `PeerInfo` that it announces.
    fn describe_byzantine_peer(&mut self) -> Arc<PeerInfo> {
        let host_id = self.get_byzantine_peer().host_id;
        let local = self.get_core(host_id).expect("it has no fault").view().local().clone();
        self.forge_peer_info(&local)
    }

    /// Returns a contact at which no peer answers: its ID is near `key_id`, or its address is false.
    fn draw_false_contact(&mut self, key_id: PeerId) -> Contact {
        let host_id = *self.peer_hosts.choose(&mut self.random).expect("there are peers");
        let Contact { peer_id, address } = self.get_contact(host_id);
        let near_id = PeerId(key_id.0 ^ u128::from(self.random.random::<u64>()) << 16);
        let silent_address = self.get_byzantine_peer().silent_address;
        match self.random.random_range(0..3) {
            0 => Contact { peer_id, address: silent_address },
            1 => Contact { peer_id: near_id, address },
            _ => Contact { peer_id: near_id, address: silent_address },
        }
    }
}
