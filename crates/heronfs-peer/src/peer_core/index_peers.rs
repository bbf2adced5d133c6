//! Lookups among the index peers, and the search for the candidates of a group.

use std::collections::btree_map::Entry;
use std::sync::Arc;

use heronfs_index::IndexInput;
use heronfs_proto::consensus::{CANDIDATE_COUNT_PER_SIDE, select_candidates};
use heronfs_proto::control::{Answer, Location, PeerMessage, Subject};
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BootTime, Contact, Incarnation, RingKey};

use super::procedures::LookupUser;
use super::{PeerCore, PeerOutput};
use crate::index_directory::DirectoryOutput;

/// The answers so far to an `IndexOutput::FindPeers` that this peer cannot answer alone.
#[derive(Debug, Default)]
pub(super) struct CandidateSearch {
    swarm: Vec<Contact>,
    voters: Option<Vec<Contact>>,
    /// The list of the index peer that is nearest to the key; empty if it has not sent one.
    listed: Option<Vec<Arc<PeerInfo>>>,
}

impl PeerCore {
    /// Returns the index peers that this peer probes although they are not its neighbors.
    pub fn list_distant_index_peers(&self) -> impl Iterator<Item = Contact> {
        self.directory.list_distant_contacts()
    }

    /// Returns the index swarm of `key`, if this peer is a member.
    pub(super) fn get_index_swarm(&self, key: RingKey) -> Option<Vec<Contact>> {
        let swarm = self.directory.get_swarm(self.view(), key)?;
        Some(swarm.iter().map(|peer| peer.contact).collect())
    }

    fn list_nearest_index_peers(&self, key: RingKey) -> Vec<Contact> {
        self.directory.list_nearest(self.view(), self.ring.list_long_link_peers(), key)
    }

    /// Answers a lookup of the voters or of the index swarm of a key.
    pub(super) fn locate_index_subject(&self, now: BootTime, subject: Subject) -> Location {
        let key = subject.ring_key();
        let peers = match (subject, self.get_index_swarm(key)) {
            (Subject::Voters(_), swarm) if swarm.is_some() || self.hosted_groups.contains(key) => {
                Some(self.list_voters(now, key))
            }
            (_, swarm) => swarm,
        };
        Location {
            responder: self.view().local().contact,
            nearest: self.list_nearest_index_peers(key),
            answer: peers.map(Answer::Peers),
            zones: Vec::new(),
            tiers: Vec::new(),
            busy_ids: Vec::new(),
            extra_positions: Default::default(),
        }
    }

    /// Starts a lookup that is routed among the index peers.
    pub(super) fn start_index_lookup(&mut self, now: BootTime, user: LookupUser, key: RingKey) {
        let mut contacts = self.list_nearest_index_peers(key);
        contacts.push(self.view().local().contact);
        self.procedures.add_index_peers(now, &contacts);
        self.start_lookup(now, user, key);
    }

    pub(super) fn handle_directory_output(&mut self, output: DirectoryOutput) {
        match output {
            DirectoryOutput::Send(target, message) => {
                self.outputs.push_back(PeerOutput::Send(target, PeerMessage::Directory(message)));
            }
            DirectoryOutput::Up(contact) => {
                self.register_at_index_peer(contact);
                self.observe_neighbors();
            }
            DirectoryOutput::Down(peer_id) => {
                self.voter_records.remove_peer(peer_id);
                self.report_peer_down(peer_id);
            }
        }
    }

    /// Finds the candidates and the registered voters of `group`. Each leader gets the same candidates,
    /// wherever it is among them, so a new one replaces no voter.
    pub(super) fn find_group_peers(&mut self, now: BootTime, group: RingKey) {
        let (swarm, peers) = (self.get_index_swarm(group), self.directory.list_peers(self.view()));
        if swarm.is_some() && peers.len() <= 2 * CANDIDATE_COUNT_PER_SIDE {
            let (swarm, voters) = (select_candidates(group, peers), self.list_voters(now, group));
            return self.notify_index(IndexInput::Peers { group, swarm, voters });
        }
        let Entry::Vacant(entry) = self.index.searches.entry(group) else { return };
        entry.insert(CandidateSearch::default());
        if let Some(swarm) = swarm {
            self.record_found_voters(group, self.list_voters(now, group));
            self.record_found_swarm(now, group, swarm);
        } else {
            self.start_index_lookup(now, LookupUser::IndexSwarm, group);
            self.start_index_lookup(now, LookupUser::IndexVoters, group);
        }
    }

    pub(super) fn record_found_swarm(
        &mut self,
        now: BootTime,
        group: RingKey,
        swarm: Vec<Contact>,
    ) {
        let members =
            swarm.iter().filter(|it| !self.directory.is_suspected(self.view(), it.peer_id));
        let nearest = members.copied().min_by_key(|it| group.distance_to(it.peer_id.ring_key()));
        self.update_search(group, |search| search.swarm = swarm);
        match nearest {
            Some(nearest) => self.procedures.request_index_peers(now, group, nearest),
            None => self.record_listed_peers(group, Vec::new()),
        }
    }

    pub(super) fn record_found_voters(&mut self, group: RingKey, voters: Vec<Contact>) {
        self.update_search(group, |search| search.voters = Some(voters));
    }

    pub(super) fn record_listed_peers(&mut self, group: RingKey, peers: Vec<Arc<PeerInfo>>) {
        self.update_search(group, |search| search.listed = Some(peers));
    }

    fn update_search(&mut self, group: RingKey, update: impl FnOnce(&mut CandidateSearch)) {
        let Some(mut search) = self.index.searches.remove(&group) else { return };
        update(&mut search);
        let CandidateSearch { swarm, voters: Some(voters), listed: Some(mut peers) } = search
        else {
            self.index.searches.insert(group, search);
            return;
        };
        if peers.is_empty() && self.get_index_swarm(group).is_some() {
            peers = self.directory.list_peers(self.view());
        }
        peers.extend(swarm.into_iter().map(|it| Arc::new(PeerInfo::new(it, Incarnation(0)))));
        for peer in &mut peers {
            *peer = self.directory.get_peer(self.view(), peer.peer_id()).unwrap_or(peer).clone();
        }
        let swarm = select_candidates(group, peers);
        self.notify_index(IndexInput::Peers { group, swarm, voters });
    }
}
