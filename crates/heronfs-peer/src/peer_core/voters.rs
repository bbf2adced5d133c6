//! Voter registration at a group's index swarm, by which a lookup finds the group wherever its voters are.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_index::HostedGroup;
use heronfs_proto::admin::GroupSummary;
use heronfs_proto::control::{PeerMessage, VoterRegistration};
use heronfs_proto::{BootTime, Contact, PeerId, RingKey};

use super::procedures::LookupUser;
use super::{PeerCore, PeerOutput};

/// A voter in its group's swarm refreshes rarely: its failure and new members are reported.
const MEMBER_REFRESH_INTERVAL: Duration = Duration::from_secs(20);
const GUEST_REFRESH_INTERVAL: Duration = Duration::from_secs(3);
/// A record of a neighbor, and of any other peer, is ignored after this long.
const NEIGHBOR_RECORD_LIFETIME: Duration = Duration::from_secs(45);
const GUEST_RECORD_LIFETIME: Duration = Duration::from_secs(10);
/// At the bound, expired records are removed, and new ones are ignored if there are none.
const MAX_VOTER_RECORD_COUNT: usize = 16_384;

/// The groups in which this peer is a voter, and when each is registered next.
#[derive(Debug, Default)]
pub(super) struct HostedGroups {
    groups: BTreeMap<RingKey, (HostedGroup, BootTime)>,
    /// The same times in order. Each input of the core asks for the first.
    deadlines: BTreeSet<(BootTime, RingKey)>,
}

impl HostedGroups {
    pub(super) fn poll_timeout(&self) -> Option<BootTime> {
        self.deadlines.first().map(|(refresh_at, _)| *refresh_at)
    }

    fn set_refresh_time(&mut self, group: RingKey, time: BootTime) {
        if let Some((_, refresh_at)) = self.groups.get_mut(&group) {
            self.deadlines.remove(&(std::mem::replace(refresh_at, time), group));
            self.deadlines.insert((time, group));
        }
    }

    pub(super) fn contains(&self, group: RingKey) -> bool {
        self.groups.contains_key(&group)
    }

    pub(super) fn list_summaries(&self) -> impl ExactSizeIterator<Item = GroupSummary> {
        self.groups.iter().map(|(group, (hosted, _))| GroupSummary {
            group: *group,
            voters: hosted.voters.clone(),
            leader_id: hosted.leader,
        })
    }
}

#[derive(Debug)]
struct VoterRecord {
    contact: Contact,
    is_leader: bool,
    received_at: BootTime,
}

/// The registrations that this peer has received.
#[derive(Debug, Default)]
pub(super) struct VoterRecords(BTreeMap<(RingKey, PeerId), VoterRecord>);

impl VoterRecords {
    pub(super) fn insert_record(
        &mut self,
        now: BootTime,
        peer_id: PeerId,
        message: &VoterRegistration,
    ) {
        let key = (message.group, peer_id);
        if self.0.len() >= MAX_VOTER_RECORD_COUNT && !self.0.contains_key(&key) {
            self.0.retain(|_, record| now - record.received_at < NEIGHBOR_RECORD_LIFETIME);
            if self.0.len() >= MAX_VOTER_RECORD_COUNT {
                return;
            }
        }
        let contact = Contact { peer_id, address: message.address };
        self.0.insert(key, VoterRecord { contact, is_leader: message.is_leader, received_at: now });
    }

    pub(super) fn remove_peer(&mut self, removed_id: PeerId) {
        self.0.retain(|(_, peer_id), _| *peer_id != removed_id);
    }
}

impl PeerCore {
    /// Returns the known voters of `group`: the leader first, and suspected peers last.
    pub(super) fn list_voters(&self, now: BootTime, group: RingKey) -> Vec<Contact> {
        let view = self.view();
        let records = self.voter_records.0.range((group, PeerId(0))..=(group, PeerId(u128::MAX)));
        let mut records: Vec<_> = records
            .map(|(_, record)| record)
            .filter(|record| {
                let is_neighbor = self.directory.get_peer(view, record.contact.peer_id).is_some();
                let lifetime =
                    if is_neighbor { NEIGHBOR_RECORD_LIFETIME } else { GUEST_RECORD_LIFETIME };
                now - record.received_at < lifetime
            })
            .collect();
        records.sort_by_key(|record| (!record.is_leader, now - record.received_at));
        let mut voters = self
            .hosted_groups
            .groups
            .get(&group)
            .map_or(Vec::new(), |(hosted, _)| hosted.voters.clone());
        for record in records {
            match voters.iter_mut().find(|voter| voter.peer_id == record.contact.peer_id) {
                Some(voter) => *voter = record.contact,
                None => voters.push(record.contact),
            }
        }
        for voter in &mut voters {
            *voter =
                self.directory.get_peer(view, voter.peer_id).map_or(*voter, |peer| peer.contact);
        }
        voters.sort_by_key(|voter| self.directory.is_suspected(view, voter.peer_id));
        voters
    }

    /// Tells the leader of `group` at once of a voter outside it, which may be in another generation.
    pub(super) fn check_registered_voter(
        &mut self,
        now: BootTime,
        group: RingKey,
        peer_id: PeerId,
    ) {
        if let Some((hosted, _)) = self.hosted_groups.groups.get(&group)
            && hosted.leader == Some(self.view().local().peer_id())
            && hosted.voters.iter().all(|voter| voter.peer_id != peer_id)
        {
            self.find_group_peers(now, group);
        }
    }

    pub(super) fn update_hosted_group(
        &mut self,
        now: BootTime,
        group: RingKey,
        status: Option<HostedGroup>,
    ) {
        let local_id = Some(self.view().local().peer_id());
        let previous = self.hosted_groups.groups.remove(&group);
        if let Some((_, refresh_at)) = &previous {
            self.hosted_groups.deadlines.remove(&(*refresh_at, group));
        }
        let was_leader = previous.as_ref().map(|(hosted, _)| hosted.leader == local_id);
        let is_leader = status.as_ref().map(|hosted| hosted.leader == local_id);
        if is_leader != was_leader {
            let role = is_leader.map_or("none", |is| if is { "leader" } else { "voter" });
            tracing::info!(group = format_args!("{:016x}", group.0), role, "index role changed");
        }
        if let Some(hosted) = status {
            let refresh_at = previous.filter(|_| is_leader == was_leader).map_or(now, |(_, at)| at);
            self.hosted_groups.groups.insert(group, (hosted, refresh_at));
            self.hosted_groups.deadlines.insert((refresh_at, group));
            self.refresh_registrations(now);
        }
    }

    /// Makes every registration due, because the advertised address has changed.
    pub(super) fn expire_registrations(&mut self, now: BootTime) {
        for (_, group) in self.hosted_groups.deadlines.clone() {
            self.hosted_groups.set_refresh_time(group, now);
        }
    }

    pub(super) fn refresh_registrations(&mut self, now: BootTime) {
        while let Some(&(_, group)) = self.hosted_groups.deadlines.first().filter(|it| it.0 <= now)
        {
            let members = self.get_index_swarm(group);
            let interval =
                if members.is_some() { MEMBER_REFRESH_INTERVAL } else { GUEST_REFRESH_INTERVAL };
            self.hosted_groups.set_refresh_time(group, now + interval);
            match members {
                Some(members) => self.send_registration(group, members),
                None => self.start_index_lookup(now, LookupUser::VoterRegistration, group),
            }
        }
    }

    /// Registers at a new or restarted index peer that is, or may soon be, in a group's swarm.
    pub(super) fn register_at_index_peer(&mut self, contact: Contact) {
        for group in self.hosted_groups.groups.keys().copied().collect::<Vec<_>>() {
            if self.get_index_swarm(group).is_none_or(|swarm| swarm.contains(&contact)) {
                self.send_registration(group, vec![contact]);
            }
        }
    }

    pub(super) fn send_registration(&mut self, group: RingKey, receivers: Vec<Contact>) {
        let Some((hosted, _)) = self.hosted_groups.groups.get(&group) else { return };
        let Contact { peer_id: local_id, address } = self.view().local().contact;
        let is_leader = hosted.leader == Some(local_id);
        let message =
            PeerMessage::VoterRegistration(VoterRegistration { group, address, is_leader });
        let receivers = receivers.into_iter().filter(|receiver| receiver.peer_id != local_id);
        self.outputs.extend(receivers.map(|to| PeerOutput::Send(to.into(), message.clone())));
    }
}
