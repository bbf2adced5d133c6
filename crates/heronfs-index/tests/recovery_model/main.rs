//! An exhaustive model check of recovery together with elections and voter replacement.
//!
//! The property is that no committed entry is lost. Messages are abstracted: a step happens at its
//! recipient, at any time at which its precondition holds. The ignored tests check larger bounds.

mod raft;
mod recovery;
mod state;

use heronfs_index::TOLERATED_DISK_COUNT;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::state::{Disk, Entry, Peer, State};

const SAFETY: &str = "no committed entry is lost";

/// A simpler rule that the model must reject.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    /// A reply does not stop the peer's Raft instance.
    NoSeal,
    /// A restart forgets the seal.
    SealOfIncarnation,
    /// The quorum is counted in a configuration that is not the last of the log.
    AppliedConfiguration,
    /// The proposer founds the generation after the first round.
    NoConfirmation,
    /// Restarted peers do not raise the quorum.
    NoMargin,
    /// Only restarted peers raise the quorum, although a running one may have had a substitute.
    MarginOnlyForRestarts,
    /// The leader leaves a joint configuration that only two of three outgoing peers have.
    ChangeByMajority,
    /// In a joint configuration, any three voters suffice to acknowledge a write.
    CopiesInEitherSet,
    /// The leader leaves a joint configuration that only two of three incoming peers have.
    ChangeByOutgoingSet,
    /// A peer that has discarded its state while it was healthy counts as an empty disk.
    CountsHealthyPeers,
    /// A peer that cannot write reports no log.
    FailedDiskHidesLog,
    /// A log without the forced recovery can found a greater generation, which replaces it.
    IgnoresEpochs,
    /// A voter that returns with entries that the forced recovery lacks acknowledges, and keeps its log.
    KeepsDivergedLog,
}

#[derive(Clone, Copy, Debug, Default)]
struct RecoveryModel {
    voter_count: usize,
    /// Peers that are not voters at the start.
    spare_count: usize,
    /// The number of peers whose disk may be rolled back or wiped, any number of times. The quorum
    /// rule tolerates as many.
    bad_disk_count: usize,
    /// The number of those voters whose address a new peer has. The voter may still run elsewhere.
    substitute_count: usize,
    /// Bad disks beyond those that the quorum rule tolerates.
    extra_disk_count: usize,
    max_generation: u8,
    max_write_count: u8,
    max_election_count: u8,
    max_learner_count: u8,
    /// A change may also add or remove a voter. A removal counts against `max_learner_count`.
    can_resize: bool,
    /// A peer that is no member may lose its state, without becoming a bad disk: it is reinstalled,
    /// or loses or evicts its removal record.
    can_reinstall: bool,
    /// Any peer may be unable to store a promise, without becoming a bad disk.
    can_fail_writes: bool,
    /// The write closes the volume, after which any peer may free its state.
    is_deleted_by_write: bool,
    /// This generation needs no quorum. From its founding on, only its own commits and later ones count.
    forced_generation: Option<u8>,
    defect: Option<Defect>,
}

/// A named step and its result.
type Action = (&'static str, State);

struct Successors<'a>(&'a mut Vec<Action>);

impl Successors<'_> {
    fn add(&mut self, name: &'static str, state: &State, update: impl FnOnce(&mut State)) {
        let mut next = state.clone();
        update(&mut next);
        next.normalize();
        self.0.push((name, next));
    }
}

impl Model for RecoveryModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let disk = Disk { log: Some(0), ..Disk::default() };
        let voter = Peer { disk, member_of: 1, named: 1, term: Some(0), ..Peer::default() };
        let mut state = State {
            peers: [vec![voter; self.voter_count], vec![Peer::default(); self.spare_count]]
                .concat(),
            entries: vec![Entry { parent: None, term: 0, sets: 1, is_founding: true }],
            committed: 0,
            set_count: 1,
            leader_count: 0,
            used_generations: 0,
            write_count: 0,
            election_count: 0,
            learner_count: 0,
            has_lost_entry: false,
        };
        for index in 0..self.substitute_count {
            let shared_address = Some(index as u8);
            state.peers[index] = Peer { shared_address, has_had_bad_disk: true, ..voter };
            state.peers.push(Peer { shared_address, ..Peer::default() });
        }
        let start_leader = |leader| {
            let mut state = state.clone();
            state.start_term(leader, 0, 1);
            state.normalize();
            state
        };
        let mut states = vec![start_leader(0), start_leader(self.voter_count - 1)];
        states.dedup();
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let mut successors = Successors(actions);
        // Equal peers have equal steps.
        let is_distinct =
            |index: &usize| *index == 0 || state.peers[*index] != state.peers[*index - 1];
        for index in (0..state.peers.len()).filter(is_distinct) {
            self.add_raft_steps(state, index, &mut successors);
            self.add_recovery_steps(state, index, &mut successors);
            self.add_discarding_step(state, index, &mut successors);
        }
    }

    fn next_state(&self, _: &State, (_, next): Action) -> Option<State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |model: &Self, state: &State| {
                let has_entry = |peer: &Peer| {
                    !peer.disk.is_removed && state.contains(peer.disk.log, state.committed)
                };
                !state.has_lost_entry
                    && (model.is_deleted_by_write || state.peers.iter().any(has_entry))
            }),
            Property::sometimes("every generation commits", |model: &Self, state: &State| {
                let log = state.list_entries(Some(state.committed));
                log.filter(|id| state.get_entry(*id).is_founding).count()
                    > model.max_generation.into()
            }),
        ]
    }
}

impl RecoveryModel {
    /// Returns the steps of an execution that loses an entry, if there is one.
    fn find_violation(self) -> Option<Vec<&'static str>> {
        let thread_count =
            std::thread::available_parallelism().map_or(1, |count| count.get().min(4));
        let checker = self.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.spawn_dfs().join();
        let violation = checker.discovery(SAFETY);
        let steps =
            violation.map(|path| path.into_actions().iter().map(|(name, _)| *name).collect());
        println!("{self:?}: {} states, violation {steps:?}", checker.unique_state_count());
        if steps.is_none() {
            checker.assert_properties();
        }
        steps
    }

    fn assert_safe(self) {
        assert_eq!(self.find_violation(), None);
    }

    fn assert_unsafe_with(self, defect: Defect) {
        assert!(Self { defect: Some(defect), ..self }.find_violation().is_some());
    }
}

/// One write and one recovery.
fn build_model(voter_count: usize, bad_disk_count: usize) -> RecoveryModel {
    RecoveryModel {
        voter_count,
        bad_disk_count,
        max_generation: 1,
        max_write_count: 1,
        ..RecoveryModel::default()
    }
}

/// Two recoveries, whose founding entries are the only new ones.
fn build_model_with_two_recoveries(voter_count: usize, bad_disk_count: usize) -> RecoveryModel {
    RecoveryModel {
        max_generation: 2,
        max_write_count: 0,
        ..build_model(voter_count, bad_disk_count)
    }
}

/// One replacement, by a spare peer or by a new incarnation, and one recovery.
fn build_model_with_replacement(voter_count: usize, bad_disk_count: usize) -> RecoveryModel {
    RecoveryModel {
        spare_count: 1,
        max_learner_count: 1,
        ..build_model(voter_count, bad_disk_count)
    }
}

// With one bad disk, five voters are the smallest group in which a recovery can lack a peer.

#[test]
fn one_recovery_is_safe() {
    build_model(5, 1).assert_safe();
    for voter_count in 3..=7 {
        build_model(voter_count, TOLERATED_DISK_COUNT).assert_safe();
    }
}

#[test]
fn recovery_is_safe_across_terms() {
    RecoveryModel { max_election_count: 1, max_write_count: 0, ..build_model(5, 1) }.assert_safe();
    RecoveryModel { max_election_count: 2, ..build_model(3, TOLERATED_DISK_COUNT) }.assert_safe();
}

#[test]
fn concurrent_and_consecutive_recoveries_are_safe() {
    build_model_with_two_recoveries(5, 1).assert_safe();
}

#[test]
fn recovery_is_safe_with_replaced_peers_on_old_disks() {
    build_model_with_replacement(3, 1).assert_safe();
    build_model_with_replacement(3, TOLERATED_DISK_COUNT).assert_safe();
    RecoveryModel { max_write_count: 0, ..build_model_with_replacement(4, TOLERATED_DISK_COUNT) }
        .assert_safe();
}

#[test]
fn recovery_is_safe_after_growth_and_shrinkage() {
    let growth =
        RecoveryModel { can_resize: true, ..build_model_with_replacement(3, TOLERATED_DISK_COUNT) };
    growth.assert_safe();
    let shrinkage = RecoveryModel { voter_count: 4, spare_count: 0, ..growth };
    shrinkage.assert_safe();
    shrinkage.assert_unsafe_with(Defect::ChangeByOutgoingSet);
}

#[test]
fn recovery_is_safe_beside_healthy_peers_without_state() {
    let models = [
        RecoveryModel {
            can_reinstall: true,
            max_write_count: 0,
            ..build_model_with_replacement(3, TOLERATED_DISK_COUNT)
        },
        RecoveryModel { is_deleted_by_write: true, ..build_model(3, TOLERATED_DISK_COUNT) },
        RecoveryModel { is_deleted_by_write: true, ..build_model(5, TOLERATED_DISK_COUNT) },
    ];
    for model in models {
        model.assert_safe();
        model.assert_unsafe_with(Defect::CountsHealthyPeers);
    }
}

#[test]
fn recovery_is_safe_when_voters_return_after_a_forced_one() {
    let model =
        RecoveryModel { forced_generation: Some(1), ..build_model_with_two_recoveries(5, 0) };
    model.assert_safe();
    model.assert_unsafe_with(Defect::IgnoresEpochs);
    let model = RecoveryModel {
        voter_count: 3,
        bad_disk_count: 1,
        max_write_count: 1,
        max_learner_count: 1,
        can_resize: true,
        ..model
    };
    model.assert_safe();
    model.assert_unsafe_with(Defect::KeepsDivergedLog);
}

#[test]
fn recovery_is_safe_beside_disks_that_cannot_be_written() {
    for voter_count in 3..=5 {
        let model = RecoveryModel {
            can_fail_writes: true,
            ..build_model(voter_count, TOLERATED_DISK_COUNT)
        };
        model.assert_safe();
        model.assert_unsafe_with(Defect::FailedDiskHidesLog);
    }
}

#[test]
#[ignore = "takes several minutes in a release build"]
fn recovery_beside_disks_that_cannot_be_written_is_safe_within_larger_bounds() {
    let models = [
        build_model(7, TOLERATED_DISK_COUNT),
        build_model_with_replacement(3, TOLERATED_DISK_COUNT),
        build_model_with_two_recoveries(3, TOLERATED_DISK_COUNT),
        build_model_with_two_recoveries(4, TOLERATED_DISK_COUNT),
        build_model_with_two_recoveries(5, TOLERATED_DISK_COUNT),
    ];
    for model in models {
        RecoveryModel { can_fail_writes: true, ..model }.assert_safe();
    }
}

fn build_model_with_substitutes(voter_count: usize, substitute_count: usize) -> RecoveryModel {
    RecoveryModel { substitute_count, ..build_model(voter_count, TOLERATED_DISK_COUNT) }
}

#[test]
fn recovery_is_safe_if_substitutes_are_among_the_bad_disks() {
    for voter_count in 3..=6 {
        build_model_with_substitutes(voter_count, 1).assert_safe();
        build_model_with_substitutes(voter_count, 2).assert_safe();
    }
    // A third bad disk, which is the old one of a voter that kept its ID.
    let model = RecoveryModel { extra_disk_count: 1, ..build_model_with_substitutes(5, 2) };
    assert!(model.find_violation().is_some());
}

#[test]
#[ignore = "takes several minutes in a release build"]
fn recovery_of_even_groups_and_with_substitutes_is_safe_within_larger_bounds() {
    let add_recovery = |model| RecoveryModel { max_generation: 2, max_write_count: 0, ..model };
    let models = [
        add_recovery(build_model_with_substitutes(3, 2)),
        add_recovery(build_model_with_substitutes(4, 1)),
        add_recovery(build_model_with_substitutes(4, 2)),
        RecoveryModel { max_learner_count: 1, ..build_model_with_substitutes(3, 1) },
        RecoveryModel { max_election_count: 1, ..build_model_with_substitutes(4, 2) },
        RecoveryModel { max_election_count: 1, ..build_model_with_two_recoveries(4, 1) },
        build_model_with_replacement(4, 1),
        build_model(8, TOLERATED_DISK_COUNT),
        build_model_with_substitutes(7, 2),
        build_model_with_substitutes(8, 2),
        build_model_with_two_recoveries(6, TOLERATED_DISK_COUNT),
    ];
    models.into_iter().for_each(RecoveryModel::assert_safe);
}

#[test]
fn each_simpler_rule_loses_an_entry() {
    build_model(5, 1).assert_unsafe_with(Defect::NoSeal);
    build_model(5, 1).assert_unsafe_with(Defect::NoMargin);
    build_model_with_two_recoveries(5, 1).assert_unsafe_with(Defect::SealOfIncarnation);
    build_model_with_two_recoveries(5, 1).assert_unsafe_with(Defect::NoConfirmation);
    RecoveryModel {
        substitute_count: 1,
        ..build_model_with_two_recoveries(4, TOLERATED_DISK_COUNT)
    }
    .assert_unsafe_with(Defect::MarginOnlyForRestarts);
    build_model_with_replacement(3, 1).assert_unsafe_with(Defect::AppliedConfiguration);
    build_model_with_replacement(3, TOLERATED_DISK_COUNT)
        .assert_unsafe_with(Defect::ChangeByMajority);
    build_model_with_replacement(3, TOLERATED_DISK_COUNT)
        .assert_unsafe_with(Defect::CopiesInEitherSet);
}

#[test]
#[ignore = "takes about 10 minutes in a release build"]
fn recovery_is_safe_within_larger_bounds() {
    let models = [
        build_model(9, TOLERATED_DISK_COUNT),
        build_model_with_replacement(4, TOLERATED_DISK_COUNT),
        RecoveryModel { max_write_count: 0, ..build_model_with_replacement(5, 1) },
        RecoveryModel { max_write_count: 1, ..build_model_with_two_recoveries(5, 1) },
        build_model_with_two_recoveries(7, TOLERATED_DISK_COUNT),
        RecoveryModel { max_election_count: 1, ..build_model_with_two_recoveries(5, 1) },
        RecoveryModel { max_generation: 3, ..build_model_with_two_recoveries(5, 1) },
    ];
    models.into_iter().for_each(RecoveryModel::assert_safe);
}

#[test]
#[ignore = "takes several minutes in a release build"]
fn recovery_of_three_voters_is_safe_within_larger_bounds() {
    let models = [
        RecoveryModel {
            max_generation: 2,
            max_write_count: 0,
            ..build_model_with_replacement(3, TOLERATED_DISK_COUNT)
        },
        RecoveryModel {
            spare_count: 2,
            max_learner_count: 2,
            max_write_count: 0,
            ..build_model(3, TOLERATED_DISK_COUNT)
        },
        RecoveryModel {
            max_election_count: 1,
            ..build_model_with_replacement(3, TOLERATED_DISK_COUNT)
        },
        RecoveryModel {
            max_election_count: 1,
            max_learner_count: 1,
            ..build_model_with_two_recoveries(3, TOLERATED_DISK_COUNT)
        },
    ];
    models.into_iter().for_each(RecoveryModel::assert_safe);
}

#[test]
#[ignore = "takes several minutes in a release build"]
fn recovery_is_safe_with_two_changes_of_size_and_reinstalled_peers() {
    RecoveryModel {
        can_resize: true,
        can_reinstall: true,
        max_learner_count: 2,
        max_write_count: 0,
        ..build_model_with_replacement(3, TOLERATED_DISK_COUNT)
    }
    .assert_safe();
}
