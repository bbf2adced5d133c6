//! Restarts, bad disks and the steps of recovery.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use heronfs_index::{QuorumReply, QuorumRule, has_recovery_quorum, match_replies};
use heronfs_proto::consensus::{Configuration, LogPosition, MemberId, TARGET_VOTER_COUNT};
use heronfs_proto::{Contact, PeerId};

use crate::state::{
    Disk, Entry, Peer, Promise, SetMask, State, TERMS_PER_GENERATION, get_generation, list_sets,
};
use crate::{Defect, RecoveryModel, Successors};

impl Peer {
    /// Returns the seal of the current incarnation, which may be only in its memory.
    pub fn get_promised(&self) -> u8 {
        let is_held =
            |promise: &Option<Promise>| promise.is_some_and(|it| it.is_current && it.is_volatile);
        self.disk.promised.max(self.promises.iter().rposition(is_held).unwrap_or(0) as u8)
    }

    /// Starts a new incarnation on `disk`.
    pub fn restart(&mut self, disk: Disk) {
        let Self {
            has_had_bad_disk, shared_address, member_of, promises, acknowledgements, ..
        } = *self;
        let promises = promises.map(|promise| Some(Promise { is_current: false, ..promise? }));
        *self = Self {
            disk,
            has_had_bad_disk,
            shared_address,
            member_of,
            promises,
            acknowledgements,
            ..Self::default()
        };
    }
}

impl RecoveryModel {
    /// Calls `visit` with `state`, and with each state in which the peer at `index` has restarted.
    ///
    /// A stopped peer is indistinguishable from a slow one, so a restart needs to happen only just
    /// before the first step of the new incarnation.
    pub fn visit_incarnations(&self, state: &State, index: usize, mut visit: impl FnMut(&State)) {
        visit(state);
        let peer = state.peers[index];
        let forget_seal =
            |log: Option<u8>| log.map_or(0, |last| get_generation(state.get_entry(last).term));
        let mut visit_restart = |disk, is_bad| {
            let mut next = state.clone();
            next.peers[index].restart(disk);
            next.peers[index].has_had_bad_disk |= is_bad;
            visit(&next);
        };
        match self.defect {
            Some(Defect::SealOfIncarnation) => {
                visit_restart(Disk { promised: forget_seal(peer.disk.log), ..peer.disk }, false)
            }
            _ => visit_restart(peer.disk, false),
        }
        let bad_disk_count = state.peers.iter().filter(|peer| peer.has_had_bad_disk).count();
        if peer.has_had_bad_disk || bad_disk_count < self.bad_disk_count + self.extra_disk_count {
            // Any log that is no better than the present one covers every backup.
            let logs = (0..state.entries.len() as u8).map(Some).chain([None]);
            for log in
                logs.filter(|log| state.get_position(*log) <= state.get_position(peer.disk.log))
            {
                let disk = Disk { log, promised: forget_seal(log), ..Disk::default() };
                if disk != peer.disk {
                    visit_restart(disk, true);
                }
            }
        }
    }

    /// The peer loses its state without becoming one of the bad disks.
    pub fn add_discarding_step(&self, state: &State, index: usize, successors: &mut Successors) {
        let is_write = |entry_id| state.get_entry(entry_id).sets == 0;
        let is_closed = state.list_entries(Some(state.committed)).any(is_write);
        let disk = state.peers[index].disk;
        if (self.can_reinstall && disk.is_removed)
            || (self.is_deleted_by_write && is_closed && disk.log.is_some())
        {
            successors.add("discard", state, |next| {
                next.peers[index].restart(Disk { is_discarded: true, ..Disk::default() });
            });
        }
    }

    pub fn add_recovery_steps(&self, state: &State, index: usize, successors: &mut Successors) {
        let unused = (1..=self.max_generation)
            .filter(|generation| state.used_generations >> generation & 1 == 0);
        for generation in unused {
            self.visit_incarnations(state, index, |state| {
                let (disk, promised) = (state.peers[index].disk, state.peers[index].get_promised());
                // The product stops both logs if one without the forced recovery outranks it.
                let has_conflict = self.forced_generation.is_some_and(|it| it < generation)
                    && self.is_before_forced_recovery(state, disk.log)
                    && self.defect != Some(Defect::IgnoresEpochs);
                if disk.log.is_some() && !disk.is_removed && promised < generation && !has_conflict
                {
                    successors.add("propose", state, |next| {
                        next.used_generations |= 1 << generation;
                        seal_log(&mut next.peers[index], generation);
                        next.peers[index].proposal = Some(generation);
                        self.record_promise(next, index, index);
                    });
                }
            });
        }
        let Some(generation) = state.peers[index].proposal else { return };
        let (log, sets) = (state.peers[index].disk.log, self.get_counted_sets(state, index));
        for (other, peer) in state.peers.iter().enumerate() {
            if other == index || (peer.member_of & sets == 0 && peer.shared_address.is_none()) {
                continue;
            }
            self.visit_incarnations(state, other, |state| {
                self.add_volatile_promise(state, index, other, successors);
                // A proposer that learns of a better log gives up, which adds no behavior.
                let disk = state.peers[other].disk;
                if state.peers[other].get_promised() < generation
                    && state.get_position(disk.log) <= state.get_position(log)
                {
                    successors.add("promise", state, |next| {
                        if self.defect != Some(Defect::NoSeal) {
                            seal_log(&mut next.peers[other], generation);
                        }
                        self.record_promise(next, index, other);
                    });
                }
            });
        }
        if self.forced_generation == Some(generation) {
            successors.add("force", state, |next| force_generation(next, index, generation));
        } else if self.has_quorum(state, generation, sets) {
            successors.add("found", state, |next| found_generation(next, index, generation, sets));
        }
    }

    /// Returns whether `log` ends in a generation below the forced one.
    pub fn is_before_forced_recovery(&self, state: &State, log: Option<u8>) -> bool {
        let term = state.get_position(log).map_or(0, |(term, _)| term);
        self.forced_generation.is_some_and(|generation| get_generation(term) < generation)
    }

    /// A storage error ends the incarnation at `index`, and the next one promises in memory.
    fn add_volatile_promise(
        &self,
        state: &State,
        proposer: usize,
        index: usize,
        successors: &mut Successors,
    ) {
        let (disk, generation) = (state.peers[index].disk, state.peers[proposer].proposal.unwrap());
        let is_ahead =
            state.get_position(disk.log) > state.get_position(state.peers[proposer].disk.log);
        if self.can_fail_writes
            && disk.promised < generation
            && (!is_ahead || self.defect == Some(Defect::FailedDiskHidesLog))
        {
            successors.add("promise in memory", state, |next| {
                next.peers[index].restart(disk);
                self.record_promise(next, proposer, index);
                let promise = next.peers[index].promises[usize::from(generation)].as_mut().unwrap();
                (promise.has_log, promise.is_volatile) = (false, true);
            });
        }
    }

    fn get_counted_sets(&self, state: &State, proposer: usize) -> SetMask {
        let log = state.peers[proposer].disk.log;
        // The applied index is not fsynced, so it can be as old as the generation.
        let is_counted =
            |entry: &Entry| entry.is_founding || self.defect != Some(Defect::AppliedConfiguration);
        state.list_configurations(log).map(|id| state.get_entry(id)).find(is_counted).unwrap().sets
    }

    fn record_promise(&self, state: &mut State, proposer: usize, index: usize) {
        let generation = usize::from(state.peers[proposer].proposal.unwrap());
        let sets = self.get_counted_sets(state, proposer);
        let peer = &mut state.peers[index];
        let promise = Promise {
            has_log: peer.disk.log.is_some() && !peer.disk.is_removed,
            is_discarded: peer.disk.is_discarded && self.defect != Some(Defect::CountsHealthyPeers),
            is_volatile: false,
            named: peer.named & sets,
            is_current: true,
        };
        peer.promises[generation] = Some(promise);
    }

    /// Applies the product's quorum rule to the promises that a confirmation round would confirm.
    ///
    /// A promise that can be confirmed could also be confirmed at any earlier time, so the round
    /// is equivalent to one atomic step at its start.
    fn has_quorum(&self, state: &State, generation: u8, sets: SetMask) -> bool {
        let skips_confirmation =
            matches!(self.defect, Some(Defect::NoConfirmation | Defect::NoSeal));
        let tolerance = if self.defect == Some(Defect::NoMargin) { 0 } else { self.bad_disk_count };
        // Without substitutes, a small group stands for one of 9 voters, whose rule is the weaker.
        let is_small =
            self.substitute_count > 0 && self.defect != Some(Defect::MarginOnlyForRestarts);
        let full_voter_count = if is_small { TARGET_VOTER_COUNT } else { 0 };
        let rule = QuorumRule { tolerated_disk_count: tolerance, full_voter_count };
        list_sets(sets).all(|set| {
            let (configuration, replies) =
                describe_promises(state, generation, set, |peer, promise| {
                    skips_confirmation || (promise.is_current && peer.get_promised() == generation)
                });
            has_recovery_quorum(&configuration, LogPosition::default(), &replies, rule)
        })
    }
}

/// Returns `set`, and the promises that satisfy `is_valid`, in the product's types. The ID of each
/// peer and of each voter is its index.
fn describe_promises(
    state: &State,
    generation: u8,
    set: SetMask,
    is_valid: impl Fn(&Peer, Promise) -> bool,
) -> (Configuration, BTreeMap<PeerId, QuorumReply>) {
    let (mut configuration, mut replies) = (Configuration::default(), BTreeMap::new());
    for (index, peer) in state.peers.iter().enumerate() {
        let port = peer.shared_address.map_or(index as u16, |number| u16::MAX - u16::from(number));
        let contact =
            Contact { peer_id: PeerId(index as u128), address: SocketAddr::from(([0; 4], port)) };
        let voter_id = MemberId(index as u64);
        if peer.member_of & set != 0 {
            configuration.voters.insert(voter_id, contact);
        }
        if let Some(promise) = peer.promises[usize::from(generation)]
            && is_valid(peer, promise)
        {
            let member_id = if promise.named & set != 0 { voter_id } else { MemberId(u64::MAX) };
            let position = promise.has_log.then(LogPosition::default);
            replies.insert(
                contact.peer_id,
                QuorumReply {
                    member_id,
                    contact,
                    position,
                    has_log: promise.has_log,
                    can_count_as_empty: !promise.is_discarded,
                    is_at_first_address: true,
                },
            );
        }
    }
    (configuration, replies)
}

fn seal_log(peer: &mut Peer, generation: u8) {
    (peer.term, peer.leadership, peer.proposal, peer.learner_in) = (None, None, None, None);
    peer.disk.promised = generation;
}

/// Founds `generation` with the peers that have promised it, and accepts the loss of earlier entries.
fn force_generation(state: &mut State, proposer: usize, generation: u8) {
    let set = state.allocate_set();
    for peer in &mut state.peers {
        if let Some(promise) = peer.promises[usize::from(generation)] {
            peer.member_of |= set;
            peer.named |= set * u8::from(promise.is_current);
        }
    }
    (state.committed, state.peers[proposer].proposal) = (0, None);
    state.start_term(proposer, generation * TERMS_PER_GENERATION, set);
    state.append(proposer, set, true);
}

fn found_generation(state: &mut State, proposer: usize, generation: u8, sets: SetMask) {
    let mut new_sets = 0;
    for old_set in list_sets(sets) {
        let new_set = state.allocate_set();
        new_sets |= new_set;
        let (configuration, replies) = describe_promises(state, generation, old_set, |_, _| true);
        let replies = match_replies(&configuration.voters, &replies);
        for (voter_id, voter) in configuration.voters {
            let contact = replies.get(&voter_id).map_or(voter, |reply| reply.contact);
            let peer = &mut state.peers[contact.peer_id.0 as usize];
            let promise = peer.promises[usize::from(generation)];
            let is_named = promise.map_or(peer.named & old_set != 0, |promise| promise.is_current);
            peer.member_of |= new_set;
            peer.named |= new_set * u8::from(is_named);
        }
    }
    state.peers[proposer].proposal = None;
    state.start_term(proposer, generation * TERMS_PER_GENERATION, new_sets);
    state.append(proposer, new_sets, true);
}
