//! The steps of a choice, against scripted loads.

use std::collections::BTreeMap;

use heronfs_proto::VolumeId;

use super::*;
use crate::chain::tests::build_contact;

/// Each character of a swarm is a peer: a digit is always on and has that many chains, and `.` is idle
/// and not always on. The peers of a blob have consecutive IDs from 100 times its index.
fn run_choice(
    mut choice: BlobChoice,
    swarms: &[&str],
    is_late: bool,
) -> (u64, Vec<ChoiceStep>, BTreeSet<u128>) {
    let mut chain_counts = BTreeMap::new();
    let mut placements = swarms.iter().zip(0..).map(|(swarm, sequence)| {
        let peers = swarm.chars().zip((100 * u128::from(sequence)..).map(build_contact));
        let counts = peers.clone().filter_map(|(kind, it)| Some((it.peer_id, kind.to_digit(10)?)));
        chain_counts.extend(counts.clone());
        let tiers = counts.clone().map(|(id, _)| (id, AvailabilityTier::ALWAYS_ON)).collect();
        BlobPlacement {
            blob_id: BlobId { volume_id: VolumeId(1), epoch: 0, sequence },
            chains: vec![Chain::new(peers.map(|(_, it)| it).collect(), 6).with_tiers(tiers)],
            busy_ids: Vec::new(),
        }
    });
    choice.add_blob(placements.next().unwrap(), |_| true);
    let mut placements = Vec::from_iter(placements).into_iter();
    let (mut steps, mut all_changes) = (Vec::new(), Vec::new());
    while steps.last() != Some(&ChoiceStep::Finish) {
        let (step, changes) = choice.plan_step(&OwnLoads::new(), is_late);
        all_changes.extend(changes);
        match &step {
            ChoiceStep::AddBlobs(count) => {
                placements.by_ref().take(*count).for_each(|it| choice.add_blob(it, |_| true));
            }
            ChoiceStep::QueryLoads(peers) => peers.iter().for_each(|peer| {
                let chain_count = chain_counts.get(&peer.peer_id).map_or(0, |count| *count as u8);
                let load = HolderLoad { chain_count, ..Default::default() };
                choice.record_reply(peer.peer_id, Some(load));
            }),
            ChoiceStep::Finish => {}
        }
        steps.push(step);
    }
    let (blob_id, _, changes) = choice.finish(&OwnLoads::new());
    let mut reserved_ids = BTreeSet::new();
    for (_, holder, is_reserved) in all_changes.into_iter().chain(changes) {
        let id = holder.peer_id.0;
        assert!(if is_reserved { reserved_ids.insert(id) } else { reserved_ids.remove(&id) });
    }
    (blob_id.sequence, steps, reserved_ids)
}

fn choose_blob(swarms: &[&str]) -> (u64, Vec<ChoiceStep>, BTreeSet<u128>) {
    run_choice(BlobChoice::new(swarms[0].len()), swarms, false)
}

#[test]
fn running_upload_changes_its_blob_only_from_three_chains_on_a_holder_and_for_a_large_gain() {
    for (swarms, expected) in [
        (["0001....", "0000...."], 0),
        (["0002....", "0001...."], 1),
        (["0003....", "0002...."], 0),
        (["0005....", "0003...."], 1),
    ] {
        assert_eq!(
            run_choice(BlobChoice::for_running_upload(8), &swarms, false).0,
            expected,
            "{swarms:?}"
        );
    }
}

#[test]
fn idle_first_blob_costs_one_round_of_queries_to_its_holders() {
    let (sequence, steps, _) = choose_blob(&["0000....", "0000...."]);
    let holders = (0..6).map(build_contact).collect();
    assert_eq!((sequence, steps), (0, vec![ChoiceStep::QueryLoads(holders), ChoiceStep::Finish]));
}

#[test]
fn replies_overrule_the_gossip_and_only_the_holders_of_the_chosen_blob_stay_reserved() {
    let (sequence, _, reserved_ids) =
        choose_blob(&["0002....", "0030....", "2000..1.", "2222...."]);
    assert_eq!((sequence, Vec::from_iter(reserved_ids)), (2, vec![201, 202, 203, 204, 205, 206]));
}

#[test]
fn blob_with_four_always_on_members_is_preferred_to_one_with_three() {
    assert_eq!(choose_blob(&["000.....", "000.....", "0000...."]).0, 2);
}

#[test]
fn late_choice_still_compares_one_batch_and_asks_its_best_blob() {
    let swarms = ["0003....", "0002....", "0000...."];
    let (sequence, steps, _) = run_choice(BlobChoice::new(8), &swarms, true);
    assert_eq!((sequence, steps.len(), &steps[1]), (1, 4, &ChoiceStep::AddBlobs(7)));
}
