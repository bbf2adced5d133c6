//! The choice of holders, without a network.

use Contention::{Download, Upload};
use heronfs_proto::transfer::UploadFailure;

use super::*;
use crate::penalties::FAILURE_PENALTY;

pub(crate) fn build_contact(id: u128) -> Contact {
    Contact { peer_id: PeerId(id), address: ([127, 0, 0, 1], 1).into() }
}

fn select_ids(penalties: &Penalties, now: BootTime, count: u128, rotation: usize) -> Vec<u128> {
    let chain = Chain::new((0..count).map(build_contact).collect(), 4);
    let holders = penalties.select_holders(now, &chain, rotation, &[], |_| false);
    holders.iter().map(|contact| contact.peer_id.0).collect()
}

#[test]
fn failed_holder_is_replaced_by_a_spare_until_its_penalty_expires() {
    let mut penalties = Penalties::default();
    penalties.add_failure(BootTime::ZERO, PeerId(1), UploadFailure::Busy);
    assert_eq!(select_ids(&penalties, BootTime::ZERO, 6, 1), [2, 3, 4, 0]);
    assert_eq!(select_ids(&penalties, BootTime::ZERO + FAILURE_PENALTY, 6, 1), [1, 2, 3, 0]);
}

#[test]
fn failed_holder_comes_last_if_there_is_no_spare() {
    let mut penalties = Penalties::default();
    penalties.add_failure(BootTime::ZERO, PeerId(1), UploadFailure::Slow);
    assert_eq!(select_ids(&penalties, BootTime::ZERO, 4, 1), [2, 3, 0, 1]);
}

#[test]
fn contended_holders_are_replaced_in_position_while_spares_permit() {
    for (candidate_count, expected) in [(4, [0, 1, 2, 3]), (5, [4, 1, 2, 3]), (20, [8, 5, 6, 7])] {
        let penalties = Penalties::default();
        let chain = Chain::new((0..candidate_count).map(build_contact).collect(), 4);
        for id in [0, 0, 1, 2, 3, 4] {
            penalties.replace_holder(
                BootTime::ZERO,
                &chain,
                PeerId(id),
                Download,
                &HolderLoads::default(),
                |_| false,
            );
        }
        let holders = penalties.select_holders(BootTime::ZERO, &chain, 0, &[], |_| false);
        assert_eq!(holders, expected.map(build_contact));
    }
}

#[test]
fn replacements_for_downloads_end_at_their_bound() {
    let (penalties, chain) =
        (Penalties::default(), Chain::new((0..100).map(build_contact).collect(), 4));
    for id in 0..50 {
        penalties.replace_holder(
            BootTime::ZERO,
            &chain,
            PeerId(id),
            Download,
            &HolderLoads::default(),
            |_| false,
        );
    }
    assert_eq!(chain.list_replacements().len(), MAX_SEGMENT_REPLACEMENTS);
}

#[test]
fn contention_with_uploads_tries_every_spare_and_leaves_replacements_for_downloads() {
    let (penalties, chain) =
        (Penalties::default(), Chain::new((0..20).map(build_contact).collect(), 4));
    for (id, contention) in (3..20).map(|id| (id, Upload)).chain([(0, Download)]) {
        penalties.replace_holder(
            BootTime::ZERO,
            &chain,
            PeerId(id),
            contention,
            &HolderLoads::default(),
            |_| false,
        );
    }
    let holders = penalties.select_holders(BootTime::ZERO, &chain, 0, &[], |_| false);
    assert_eq!(holders, [3, 1, 2, 19].map(build_contact));
}

#[test]
fn download_moves_to_a_replaced_holder_unless_that_had_a_recent_download() {
    let (penalties, chain) =
        (Penalties::default(), Chain::new((0..5).map(build_contact).collect(), 4));
    let replace_holder = |now, id, contention| {
        penalties.replace_holder(
            now,
            &chain,
            PeerId(id),
            contention,
            &HolderLoads::default(),
            |_| false,
        );
        let holders = penalties.select_holders(now, &chain, 0, &[], |_| false);
        Vec::from_iter(holders.iter().map(|contact| contact.peer_id.0))
    };
    let (start, later) = (BootTime::ZERO, BootTime::ZERO + DOWNLOAD_REUSE_DELAY);
    assert_eq!(replace_holder(start, 0, Upload), [4, 1, 2, 3]);
    assert_eq!(replace_holder(start, 1, Upload), [4, 1, 2, 3]);
    assert_eq!(replace_holder(start, 1, Download), [4, 0, 2, 3]);
    assert_eq!(replace_holder(start, 2, Download), [4, 0, 2, 3]);
    assert_eq!(replace_holder(later, 2, Download), [4, 0, 1, 3]);
}

#[test]
fn spares_keep_the_spread_over_zones() {
    let build_chain = || {
        let zones = (0..9).map(|id| (PeerId(id), (id % 2).to_string())).collect();
        Chain::new((0..9).map(build_contact).collect(), 6).with_zones(zones)
    };
    let (mut penalties, chain) = (Penalties::default(), build_chain());
    // Peer 7 is the only spare in the zone of these.
    for id in [1, 3, 5] {
        penalties.replace_holder(
            BootTime::ZERO,
            &chain,
            PeerId(id),
            Upload,
            &HolderLoads::default(),
            |_| false,
        );
    }
    let holders = penalties.select_holders(BootTime::ZERO, &chain, 0, &[], |_| false);
    assert_eq!(holders, [0, 7, 2, 3, 4, 5].map(build_contact));

    penalties.add_failure(BootTime::ZERO, PeerId(1), UploadFailure::Busy);
    let holders = penalties.select_holders(BootTime::ZERO, &build_chain(), 0, &[], |_| false);
    assert_eq!(holders, [0, 2, 3, 4, 5, 7].map(build_contact));
}

fn claim_ids(loads: &mut HolderLoads, chain: &Chain) -> Vec<u128> {
    let penalties = Penalties::default();
    penalties.claim_holders(BootTime::ZERO, chain, loads, |_| false);
    let holders = penalties.select_holders(BootTime::ZERO, chain, 0, &[], |_| false);
    holders.iter().map(|contact| contact.peer_id.0).collect()
}

#[test]
fn parallel_chains_share_holders_only_without_a_less_loaded_spare() {
    let mut loads = HolderLoads::default();
    let chains = [(); 4].map(|()| Chain::new((0..5).map(build_contact).collect(), 3));
    let holder_ids = chains.each_ref().map(|chain| claim_ids(&mut loads, chain));
    assert_eq!(holder_ids, [[0, 1, 2], [0, 4, 3], [3, 1, 2], [0, 1, 4]]);
    assert_eq!(claim_ids(&mut loads, &chains[0]), [0, 1, 2], "a running chain stays");
    assert_eq!(loads.count_chains(), 4);
    drop(chains);
    assert_eq!((loads.count_chains(), loads.get_load(PeerId(0))), (0, 0));
}

#[test]
fn only_a_download_moves_a_chain_to_a_holder_of_another_chain() {
    let mut loads = HolderLoads::default();
    let chains = [(); 2].map(|()| Chain::new((0..4).map(build_contact).collect(), 2));
    chains.iter().for_each(|chain| drop(claim_ids(&mut loads, chain)));
    for (contention, expected) in [(Upload, [0, 1]), (Download, [2, 1])] {
        let (now, penalties) = (BootTime::ZERO, Penalties::default());
        penalties.replace_holder(now, &chains[0], PeerId(0), contention, &loads, |_| false);
        assert_eq!(claim_ids(&mut loads, &chains[0]), expected);
    }
}

#[test]
fn contended_holder_is_replaced_only_by_a_spare_with_fewer_chains_of_other_writers() {
    for (spare_counts, expected) in [([2, 3], [0, 1]), ([2, 1], [3, 1])] {
        let (mut loads, chain) =
            (HolderLoads::default(), Chain::new((0..4).map(build_contact).collect(), 2));
        claim_ids(&mut loads, &chain);
        for (id, chain_count) in [0, 2, 3].into_iter().zip([2].into_iter().chain(spare_counts)) {
            let load = heronfs_proto::transfer::HolderLoad { chain_count, ..Default::default() };
            chain.remote_loads.lock().record_reply(PeerId(id), Some(load));
        }
        let (now, penalties) = (BootTime::ZERO, Penalties::default());
        penalties.replace_holder(now, &chain, PeerId(0), Upload, &loads, |_| false);
        assert_eq!(claim_ids(&mut loads, &chain), expected);
    }
}

#[test]
fn download_moves_a_chain_to_a_spare_with_two_chains_only_if_it_lasts() {
    let (mut loads, chain) =
        (HolderLoads::default(), Chain::new((0..3).map(build_contact).collect(), 2));
    claim_ids(&mut loads, &chain);
    let load = heronfs_proto::transfer::HolderLoad { chain_count: 2, ..Default::default() };
    chain.remote_loads.lock().record_reply(PeerId(2), Some(load));
    for (millis, expected) in [(0, [0, 1]), (100, [0, 1]), (9000, [0, 1]), (9600, [2, 1])] {
        let now = BootTime::ZERO + Duration::from_millis(millis);
        Penalties::default().replace_holder(now, &chain, PeerId(0), Download, &loads, |_| false);
        assert_eq!(claim_ids(&mut loads, &chain), expected, "after {millis} ms");
    }
}

#[test]
fn failed_holder_of_a_parallel_chain_is_replaced_by_an_idle_spare() {
    let mut loads = HolderLoads::default();
    let chains = [(); 2].map(|()| Chain::new((0..6).map(build_contact).collect(), 2));
    chains.iter().chain(&chains).for_each(|chain| drop(claim_ids(&mut loads, chain)));
    let (now, mut penalties) = (BootTime::ZERO, Penalties::default());
    penalties.add_failure(now, PeerId(0), UploadFailure::Unreachable);
    for _ in 0..2 {
        penalties.claim_holders(now, &chains[0], &mut loads, |_| false);
        let holders = penalties.select_holders(now, &chains[0], 0, &[], |_| false);
        assert_eq!(holders, [1, 4].map(build_contact));
    }
}

#[test]
fn parallel_chain_keeps_its_spread_over_zones() {
    let build_chain = || {
        let zones =
            [(0, "a"), (1, "b"), (2, "a"), (3, "a")].map(|(id, it)| (PeerId(id), it.into()));
        Chain::new((0..4).map(build_contact).collect(), 2).with_zones(zones.into())
    };
    let (mut loads, chains) = (HolderLoads::default(), [build_chain(), build_chain()]);
    assert_eq!(chains.each_ref().map(|chain| claim_ids(&mut loads, chain)), [[0, 1], [2, 1]]);
}

#[test]
fn parallel_chain_keeps_four_copies_on_the_best_tier() {
    let build_chain = || {
        let tiers = (0..5).map(|id| (PeerId(id), AvailabilityTier::ALWAYS_ON)).collect();
        Chain::new((0..12).map(build_contact).collect(), 6).with_tiers(tiers)
    };
    let (mut loads, chains) = (HolderLoads::default(), [build_chain(), build_chain()]);
    assert_eq!(chains.each_ref().map(|chain| claim_ids(&mut loads, chain))[1], [0, 1, 2, 3, 7, 6]);
}

#[test]
fn slow_always_on_holder_is_replaced_within_its_tier_with_any_number_of_zones() {
    for zone_count in [1, 2, 3, 12] {
        let zones = (0..12).map(|id| (PeerId(id), (id % zone_count).to_string())).collect();
        let tiers = [0, 1, 2, 3, 9].map(|id| (PeerId(id), AvailabilityTier::ALWAYS_ON));
        let chain = Chain::new((0..12).map(build_contact).collect(), 6);
        let chain = chain.with_zones(zones).with_tiers(tiers.into());
        let mut penalties = Penalties::default();
        penalties.add_failure(BootTime::ZERO, PeerId(1), UploadFailure::Slow);
        let holders = penalties.select_holders(BootTime::ZERO, &chain, 0, &[], |_| false);
        assert_eq!(holders, [0, 2, 3, 4, 5, 9].map(build_contact), "{zone_count} zones");
    }
}

#[test]
fn holder_on_the_host_of_the_writer_never_forwards() {
    let (penalties, chain) =
        (Penalties::default(), Chain::new((0..6).map(build_contact).collect(), 4));
    let is_local = |contact: &Contact| *contact == build_contact(1);
    for rotation in 0..8 {
        let holders = penalties.select_holders(BootTime::ZERO, &chain, rotation, &[], is_local);
        assert_eq!(holders[3..], [build_contact(1)]);
    }
}

#[test]
fn sender_that_is_slow_to_two_receivers_is_replaced_instead_of_them() {
    let mut penalties = Penalties::default();
    penalties.add_slow_hop(BootTime::ZERO, PeerId(0), PeerId(1));
    assert_eq!(select_ids(&penalties, BootTime::ZERO, 6, 0), [0, 2, 3, 4]);
    penalties.add_slow_hop(BootTime::ZERO, PeerId(0), PeerId(2));
    assert_eq!(select_ids(&penalties, BootTime::ZERO, 6, 0), [1, 2, 3, 4]);
}
