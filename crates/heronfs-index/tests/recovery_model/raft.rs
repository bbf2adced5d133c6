//! The steps inside one generation: elections, replication, commits and voter replacement.

use heronfs_proto::consensus::MIN_VOTER_COUNT;

use crate::state::{
    Disk, Entry, Leadership, Peer, SetMask, State, TERMS_PER_GENERATION, get_generation, list_sets,
};
use crate::{Defect, RecoveryModel, Successors};

impl State {
    /// Makes `leader` the leader of `term`, with `sets` in effect.
    pub fn start_term(&mut self, leader: usize, term: u8, sets: SetMask) {
        let is_later = term > self.get_entry(self.committed).term;
        self.has_lost_entry |=
            is_later && !self.contains(self.peers[leader].disk.log, self.committed);
        self.peers[leader].term = Some(term);
        self.peers[leader].leadership =
            Some(Leadership { slot: self.leader_count, sets, is_pending: false });
        self.leader_count += 1;
    }

    /// Appends an entry on `leader`, which has none pending.
    pub fn append(&mut self, leader: usize, sets: SetMask, is_founding: bool) {
        let peer = &mut self.peers[leader];
        self.entries.push(Entry {
            parent: peer.disk.log,
            term: peer.term.unwrap(),
            sets,
            is_founding,
        });
        peer.disk.log = Some(self.entries.len() as u8 - 1);
        let leadership = peer.leadership.as_mut().unwrap();
        leadership.is_pending = true;
        peer.acknowledgements[usize::from(leadership.slot)] = peer.named;
    }
}

/// Returns whether `peer` runs, or may start, an instance that accepts messages of `term`.
fn accepts_term(peer: &Peer, term: u8) -> bool {
    peer.get_promised() <= get_generation(term) && peer.term <= Some(term)
}

fn follow_term(peer: &mut Peer, term: u8) {
    if peer.term != Some(term) {
        (peer.term, peer.leadership, peer.proposal) = (Some(term), None, None);
        peer.disk.promised = get_generation(term);
    }
}

impl RecoveryModel {
    pub fn add_raft_steps(&self, state: &State, index: usize, successors: &mut Successors) {
        let Some(term) = state.peers[index].term else { return };
        let Some(leadership) = state.peers[index].leadership else {
            return self.add_elections(state, index, term, successors);
        };
        for follower in (0..state.peers.len()).filter(|follower| *follower != index) {
            self.add_replication(state, index, follower, successors);
        }
        if leadership.is_pending {
            return self.add_commit(state, index, leadership, successors);
        }
        if state.write_count < self.max_write_count {
            successors.add("write", state, |next| {
                next.write_count += 1;
                next.append(index, 0, false);
            });
        }
        self.add_membership_changes(state, index, successors);
    }

    /// The follower receives any prefix of the leader's log.
    fn add_replication(
        &self,
        state: &State,
        leader: usize,
        follower: usize,
        successors: &mut Successors,
    ) {
        let (
            Peer { disk: Disk { log, .. }, term: Some(term), leadership: Some(leadership), .. },
            peer,
        ) = (state.peers[leader], state.peers[follower])
        else {
            unreachable!("the peer is a leader");
        };
        let named_sets = leadership.sets | state.get_last_sets(log);
        let is_member =
            peer.named & named_sets != 0 || peer.learner_in == Some(get_generation(term));
        if !is_member || !accepts_term(&peer, term) {
            return;
        }
        for last_id in state.list_entries(log) {
            // A removed peer restarts from a snapshot, which is at least as late as its removal.
            // That holds also if it has discarded the record of the removal.
            let is_contained = state.contains(peer.disk.log, last_id) && !peer.disk.is_removed;
            if (is_contained && Some(last_id) != log)
                || (peer.disk.is_removed && !state.contains(Some(last_id), peer.disk.log.unwrap()))
                || (peer.disk.is_discarded && !state.contains(Some(last_id), state.committed))
            {
                break;
            }
            successors.add("replicate", state, |next| {
                let peer = &mut next.peers[follower];
                follow_term(peer, term);
                if !is_contained && !self.keeps_diverged_log(state, peer, log) {
                    (peer.disk.log, peer.disk.is_removed) = (Some(last_id), false);
                }
                if Some(last_id) == log {
                    peer.acknowledgements[usize::from(leadership.slot)] |= peer.named & named_sets;
                }
            });
        }
    }

    fn keeps_diverged_log(&self, state: &State, peer: &Peer, leader_log: Option<u8>) -> bool {
        self.defect == Some(Defect::KeepsDivergedLog)
            && peer.disk.log.is_some_and(|last_id| !state.contains(leader_log, last_id))
    }

    /// Returns whether the last configuration of `leader` is joint, and too few peers in a set of
    /// three have stored it. A peer with a bad disk counts, because it may have had it.
    fn is_change_incomplete(&self, state: &State, leader: usize) -> bool {
        let entry_id = state.list_configurations(state.peers[leader].disk.log).next().unwrap();
        let sets = state.get_entry(entry_id).sets;
        let has_stored =
            |peer: &&Peer| peer.has_had_bad_disk || state.contains(peer.disk.log, entry_id);
        let is_incomplete = |set| {
            let members = state.peers.iter().filter(|peer| peer.member_of & set != 0);
            members.clone().count() == MIN_VOTER_COUNT
                && members.filter(has_stored).count() <= self.bad_disk_count
        };
        let checked_count = match self.defect {
            Some(Defect::ChangeByMajority) => 0,
            Some(Defect::ChangeByOutgoingSet) => 1,
            _ => 2,
        };
        list_sets(sets).count() == 2 && list_sets(sets).take(checked_count).any(is_incomplete)
    }

    fn add_commit(
        &self,
        state: &State,
        leader: usize,
        leadership: Leadership,
        successors: &mut Successors,
    ) {
        let (slot, log) = (usize::from(leadership.slot), state.peers[leader].disk.log);
        if !state.has_majority(leadership.sets, |_, peer| peer.acknowledgements[slot]) {
            return;
        }
        // The product replies after it has applied the last configuration, and counts its voters.
        let sets = state.get_last_sets(log);
        let has_enough_copies = |counted_sets: SetMask| {
            let members = state.peers.iter().filter(|peer| peer.member_of & counted_sets != 0);
            members.filter(|peer| peer.acknowledgements[slot] & sets != 0).count()
                > self.bad_disk_count
        };
        let is_acknowledged = match self.defect {
            Some(Defect::CopiesInEitherSet) => has_enough_copies(sets),
            _ => list_sets(sets).all(has_enough_copies),
        };
        let is_forced = (0..state.entries.len() as u8)
            .any(|id| !self.is_before_forced_recovery(state, Some(id)));
        successors.add("commit", state, |next| {
            if is_forced && self.is_before_forced_recovery(state, log) {
                // The voters behind a partition cannot learn of the forced recovery.
            } else if !is_acknowledged {
                // In a group of three, the entry is committed but is not acknowledged.
            } else if state.contains(log, state.committed) {
                next.committed = log.unwrap();
            } else {
                next.has_lost_entry |= !state.contains(Some(state.committed), log.unwrap());
            }
            next.peers[leader].leadership =
                Some(Leadership { sets, is_pending: false, ..leadership });
        });
    }

    fn add_elections(
        &self,
        state: &State,
        candidate: usize,
        term: u8,
        successors: &mut Successors,
    ) {
        let Peer { disk: Disk { log, .. }, named, .. } = state.peers[candidate];
        let has_founding_entry = log
            .is_some_and(|last| get_generation(state.get_entry(last).term) == get_generation(term));
        if state.election_count == self.max_election_count || !has_founding_entry {
            return;
        }
        let next_term = state
            .peers
            .iter()
            .filter_map(|peer| peer.term)
            .chain(state.entries.iter().map(|entry| entry.term));
        let next_term =
            next_term.filter(|other| get_generation(*other) == get_generation(term)).max().unwrap()
                + 1;
        assert!(next_term % TERMS_PER_GENERATION != 0, "too many elections in one generation");
        // A configuration takes effect when the candidate knows that it is committed.
        let mut configurations = state.list_configurations(log);
        let last_id = configurations.next().unwrap();
        let last = state.get_entry(last_id);
        let applied = (last.is_founding || state.contains(Some(state.committed), last_id))
            .then_some(last.sets);
        let previous =
            configurations.next().filter(|_| !last.is_founding).map(|id| state.get_entry(id).sets);
        for sets in applied.into_iter().chain(previous).filter(|sets| sets & named != 0) {
            for voter_mask in
                (0..1_u32 << state.peers.len()).filter(|mask| mask >> candidate & 1 == 1)
            {
                let is_voter = |index: usize| voter_mask >> index & 1 == 1;
                let can_vote = |peer: &Peer| {
                    peer.named & sets != 0
                        && accepts_term(peer, next_term)
                        && state.get_position(peer.disk.log) <= state.get_position(log)
                };
                let has_majority_without = |omitted| {
                    state.has_majority(sets, |index, peer| {
                        if is_voter(index) && Some(index) != omitted { peer.named } else { 0 }
                    })
                };
                let voters = (0..state.peers.len()).filter(|index| is_voter(*index));
                if voters.clone().all(|index| can_vote(&state.peers[index]))
                    && has_majority_without(None)
                    && !voters
                        .clone()
                        .any(|index| index != candidate && has_majority_without(Some(index)))
                {
                    successors.add("elect", state, |next| {
                        next.election_count += 1;
                        voters.for_each(|index| follow_term(&mut next.peers[index], next_term));
                        next.start_term(candidate, next_term, sets);
                        next.append(candidate, 0, false);
                    });
                }
            }
        }
    }

    fn add_membership_changes(&self, state: &State, leader: usize, successors: &mut Successors) {
        let Peer {
            disk: Disk { log, .. },
            term: Some(term),
            leadership: Some(Leadership { sets, .. }),
            ..
        } = state.peers[leader]
        else {
            unreachable!("the peer is a leader");
        };
        if self.is_change_incomplete(state, leader) {
            return;
        }
        if list_sets(sets).count() == 2 {
            // Sets are allocated in order, and the outgoing one first.
            return successors.add("leave joint", state, |next| {
                next.append(leader, list_sets(sets).last().unwrap(), false)
            });
        }
        let can_commit = |state: &State| {
            state
                .has_majority(sets, |_, peer| if accepts_term(peer, term) { peer.named } else { 0 })
        };
        for (index, peer) in state.peers.iter().enumerate().filter(|(index, _)| *index != leader) {
            if state.learner_count < self.max_learner_count {
                self.visit_incarnations(state, index, |state| {
                    if state.peers[index].named & sets == 0 && can_commit(state) {
                        successors.add("add learner", state, |next| {
                            next.learner_count += 1;
                            next.peers[index].learner_in = Some(get_generation(term));
                        });
                    }
                });
            }
            if peer.learner_in == Some(get_generation(term))
                && peer.term == Some(term)
                && (peer.disk.log == log || self.keeps_diverged_log(state, peer, log))
            {
                let is_replaceable = |other: usize| match peer.member_of & sets {
                    0 => other != leader && state.peers[other].member_of & sets != 0,
                    _ => other == index,
                };
                let replaced = (0..state.peers.len()).filter(|other| is_replaceable(*other));
                let growth = (self.can_resize && peer.member_of & sets == 0).then_some(None);
                for replaced in replaced.map(Some).chain(growth) {
                    successors.add("enter joint", state, |next| {
                        enter_joint(next, leader, sets, replaced, Some(index))
                    });
                }
            }
            let voter_count = state.peers.iter().filter(|peer| peer.member_of & sets != 0).count();
            if self.can_resize
                && state.learner_count < self.max_learner_count
                && peer.member_of & sets != 0
                && voter_count > MIN_VOTER_COUNT
            {
                successors.add("shrink", state, |next| {
                    next.learner_count += 1;
                    enter_joint(next, leader, sets, Some(index), None);
                });
            }
            let configuration_id = state.list_configurations(log).next();
            let is_stale = state.get_position(state.list_configurations(peer.disk.log).next())
                <= state.get_position(configuration_id);
            if peer.member_of & sets == 0
                && peer.learner_in.is_none()
                && peer.disk.log.is_some()
                && !peer.disk.is_removed
                && is_stale
            {
                successors.add("remove", state, |next| {
                    next.peers[index].restart(Disk {
                        log: configuration_id,
                        is_removed: true,
                        ..peer.disk
                    });
                });
            }
        }
    }
}

fn enter_joint(
    state: &mut State,
    leader: usize,
    old_set: SetMask,
    replaced: Option<usize>,
    learner: Option<usize>,
) {
    let new_set = state.allocate_set();
    for (index, peer) in state.peers.iter_mut().enumerate() {
        if Some(index) == learner {
            (peer.member_of, peer.named, peer.learner_in) =
                (peer.member_of | new_set, peer.named | new_set, None);
        } else if Some(index) != replaced {
            peer.member_of |= new_set * u8::from(peer.member_of & old_set != 0);
            peer.named |= new_set * u8::from(peer.named & old_set != 0);
        }
    }
    state.append(leader, old_set | new_set, false);
}
