//! An exhaustive search of the drop protocol for one chunk, around the product's [`Mark`].
//!
//! Any holder may mark at any time, which covers every stale view. A witness may answer any request
//! that was ever sent, and a reply may arrive at any later time, repeatedly or never. Timeouts and
//! crashes may happen at any time, so the result does not depend on a clock.

use std::collections::BTreeSet;

use heronfs_proto::PeerId;
use heronfs_proto::replica::WitnessReply;
use stateright::{Checker, Model, Property};

use super::Mark;

const SAFETY: &str = "the required number of copies remains";
const PROGRESS: &str = "the whole surplus is dropped";

/// A deviation from the protocol, which the search must expose.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Defect {
    ReusedNonce,
    UnmarkWhileUnlinkIsQueued,
    MarkedCopyIsWitness,
}

struct DropModel {
    holder_count: usize,
    required_count: u8,
    /// The number of marks of all peers together.
    max_mark_count: u8,
    defect: Option<Defect>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct HolderState {
    is_on_disk: bool,
    is_advertised: bool,
    is_unlink_queued: bool,
    mark: Option<Mark>,
    mark_count: u8,
    /// The confirmations that were sent to this peer: the witness, and the number of the mark.
    replies: BTreeSet<(usize, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Mark,
    Confirm { witness_index: usize, mark_number: u8 },
    Deliver { witness_index: usize, mark_number: u8 },
    TimeOut,
    Unlink,
    Restart,
    Pull,
}

impl DropModel {
    fn get_nonce(&self, mark_number: u8) -> u64 {
        if self.defect == Some(Defect::ReusedNonce) { 0 } else { mark_number.into() }
    }

    fn is_witness(&self, holder: &HolderState) -> bool {
        holder.is_advertised
            || holder.mark.is_some() && self.defect == Some(Defect::MarkedCopyIsWitness)
    }
}

fn count_copies(holders: &[HolderState]) -> u8 {
    holders.iter().filter(|holder| holder.is_on_disk).count() as u8
}

impl Model for DropModel {
    type State = Vec<HolderState>;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<Self::State> {
        let holder = HolderState {
            is_on_disk: true,
            is_advertised: true,
            is_unlink_queued: false,
            mark: None,
            mark_count: 0,
            replies: BTreeSet::new(),
        };
        vec![vec![holder; self.holder_count]]
    }

    fn actions(&self, holders: &Self::State, actions: &mut Vec<Self::Action>) {
        let mark_count: u8 = holders.iter().map(|holder| holder.mark_count).sum();
        for (index, holder) in holders.iter().enumerate() {
            let mut add_if =
                |is_enabled: bool, action| actions.extend(is_enabled.then_some((index, action)));
            // The peers are interchangeable, so they make their first marks in index order.
            let is_in_order = index == 0 || holders[index - 1].mark_count > 0;
            add_if(
                holder.is_advertised && is_in_order && mark_count < self.max_mark_count,
                Action::Mark,
            );
            let is_timeout_late =
                holder.is_unlink_queued && self.defect == Some(Defect::UnmarkWhileUnlinkIsQueued);
            add_if(holder.mark.is_some() || is_timeout_late, Action::TimeOut);
            add_if(holder.is_unlink_queued, Action::Unlink);
            add_if(holder.is_unlink_queued, Action::Restart);
            add_if(!holder.is_on_disk, Action::Pull);
            for (witness_index, witness) in
                holders.iter().enumerate().filter(|(other, _)| *other != index)
            {
                for mark_number in 0..holder.mark_count {
                    add_if(
                        self.is_witness(witness),
                        Action::Confirm { witness_index, mark_number },
                    );
                    let is_sent = holder.replies.contains(&(witness_index, mark_number));
                    add_if(
                        is_sent && holder.mark.is_some(),
                        Action::Deliver { witness_index, mark_number },
                    );
                }
            }
        }
    }

    fn next_state(
        &self,
        holders: &Self::State,
        (index, action): Self::Action,
    ) -> Option<Self::State> {
        let mut holders = holders.clone();
        let holder = &mut holders[index];
        match action {
            Action::Mark => {
                let witness_ids = (0..self.holder_count)
                    .filter(|&other| other != index)
                    .map(|other| PeerId(other as u128));
                holder.mark = Some(Mark::new(
                    self.get_nonce(holder.mark_count),
                    1,
                    self.required_count,
                    witness_ids.collect(),
                ));
                holder.mark_count += 1;
                holder.is_advertised = false;
            }
            Action::Confirm { witness_index, mark_number } => {
                holder.replies.insert((witness_index, mark_number));
            }
            Action::Deliver { witness_index, mark_number } => {
                let reply = WitnessReply {
                    nonce: self.get_nonce(mark_number),
                    confirmed: 1,
                    verified: 1,
                    digest: None,
                };
                holder.mark.as_mut()?.add_reply(PeerId(witness_index as u128), reply);
                if holder.mark.as_ref()?.get_decision() == Some(1) {
                    (holder.mark, holder.is_unlink_queued) = (None, true);
                }
            }
            Action::TimeOut => (holder.mark, holder.is_advertised) = (None, true),
            Action::Unlink => {
                (holder.is_on_disk, holder.is_advertised, holder.is_unlink_queued) =
                    (false, false, false)
            }
            Action::Restart => (holder.is_advertised, holder.is_unlink_queued) = (true, false),
            Action::Pull => (holder.is_on_disk, holder.is_advertised) = (true, true),
        }
        Some(holders)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY, |model, holders| {
                count_copies(holders) >= model.required_count
            }),
            Property::<Self>::sometimes(PROGRESS, |model, holders| {
                count_copies(holders) == model.required_count
            }),
        ]
    }
}

fn check_protocol(holder_count: usize, required_count: u8, max_mark_count: u8) {
    let model = DropModel { holder_count, required_count, max_mark_count, defect: None };
    let checker = model.checker().threads(2).spawn_dfs().join();
    checker.assert_properties();
    println!(
        "{holder_count} holders, {max_mark_count} marks: {} states",
        checker.unique_state_count()
    );
}

#[test]
fn concurrent_drops_keep_three_copies() {
    check_protocol(4, 3, 3);
    check_protocol(5, 3, 2);
}

#[test]
#[ignore = "searches 1.1 million states"]
fn concurrent_drops_keep_the_required_copies_with_more_peers_and_marks() {
    check_protocol(4, 3, 4);
    check_protocol(5, 3, 3);
    check_protocol(6, 5, 2);
    check_protocol(7, 6, 2);
}

#[test]
fn search_exposes_each_defect() {
    for defect in
        [Defect::ReusedNonce, Defect::UnmarkWhileUnlinkIsQueued, Defect::MarkedCopyIsWitness]
    {
        let model = DropModel {
            holder_count: 4,
            required_count: 3,
            max_mark_count: 3,
            defect: Some(defect),
        };
        model.checker().spawn_bfs().join().assert_any_discovery(SAFETY);
    }
}
