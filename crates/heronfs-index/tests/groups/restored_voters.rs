//! More voters than a recovery tolerates start from old images, while others have the later log.
//! `HERONFS_SEED_RANGE` selects other seeds.

use std::collections::BTreeSet;

use heronfs_index::{CatchUpLimits, MemoryStorage};
use heronfs_proto::consensus::{GroupRequest, GroupResponse};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::cluster::{Cluster, SMALL_LIMITS, seconds};
use crate::random_faults::run_seeds;

const FOUNDERS: &[usize] = &[0, 1, 2];
const LATER_VOTERS: &[usize] = &[3, 4, 5, 6, 7, 8];

type Images = Vec<(usize, MemoryStorage)>;

fn copy_voter_disks(cluster: &Cluster) -> Images {
    let voters = cluster.list_voters().into_iter();
    voters.map(|peer| (peer, cluster.peers[peer].storage.copy_synced())).collect()
}

/// Returns a group that has grown from [`FOUNDERS`] and then written "later", and their first disks.
fn grow_group(seed: u64) -> (Cluster, Images) {
    let mut cluster = Cluster::with_group(seed, 3);
    let images = copy_voter_disks(&cluster);
    LATER_VOTERS.iter().for_each(|_| _ = cluster.add_peer());
    cluster.wait_until_settled(9);
    cluster.write(0, "later").unwrap();
    FOUNDERS.iter().for_each(|peer| cluster.power_off(*peer));
    cluster.run_for(seconds(15));
    (cluster, images)
}

fn restore_images(cluster: &mut Cluster, images: Images) {
    images.into_iter().for_each(|(peer, image)| cluster.replace_disk(peer, image));
}

fn assert_conflict(cluster: &mut Cluster) {
    cluster.run_for(seconds(30));
    for peer in 0..9 {
        let result = cluster.read(peer, "later");
        let is_conflict = matches!(&result, Err(it) if it.to_string().contains("conflicting logs"));
        assert!(is_conflict, "peer {peer} answered {result:?}");
    }
}

/// Ends a conflict as the manual says, in favor of the log on `peer`.
fn discard_log(cluster: &mut Cluster, discarded_peers: &[usize], peer: usize) {
    discarded_peers.iter().for_each(|peer| cluster.power_off(*peer));
    cluster.run_for(seconds(11));
    let request = GroupRequest::ForceRecovery(cluster.get_key());
    let mut response = cluster.call_group(peer, request.clone());
    if let GroupResponse::Redirect(contact) = response {
        response = cluster.call_group(cluster.find_peer(contact.peer_id), request);
    }
    assert!(
        matches!(response, GroupResponse::Recovered { .. } | GroupResponse::NotRequired),
        "{response:?}"
    );
    cluster.restart_all(discarded_peers);
}

#[test]
fn restored_quorum_of_an_earlier_membership_joins_the_running_group() {
    for seed in 0..4 {
        let (mut cluster, images) = grow_group(seed);
        // Peers that have just started reach their seeds first, and find no registration.
        cluster.isolate(FOUNDERS);
        restore_images(&mut cluster, images);
        cluster.hides_registrations = true;
        cluster.run_for(seconds(1) / 4);
        cluster.hides_registrations = false;
        cluster.heal();
        cluster.wait_until_settled(9);
        assert_eq!(cluster.read(0, "later"), Ok(true), "seed {seed}");
    }
}

#[test]
fn generation_of_restored_voters_replaces_no_log_until_the_administrator_selects_one() {
    for seed in 0..8 {
        let (mut cluster, images) = grow_group(seed);
        cluster.catch_up_limits = SMALL_LIMITS;
        if seed % 2 == 0 {
            LATER_VOTERS.iter().for_each(|peer| cluster.power_off(*peer));
        }
        cluster.isolate(FOUNDERS);
        restore_images(&mut cluster, images);
        cluster.run_for(seconds(10));
        // Their log no longer has the entries at which it has diverged.
        (0..50).for_each(|number| cluster.write(0, &number.to_string()).unwrap());
        cluster.restart_all(FOUNDERS);
        cluster.run_for(seconds(10));
        cluster.heal();
        if seed % 2 == 0 {
            cluster.restart_all(LATER_VOTERS);
        }
        assert_conflict(&mut cluster);

        let keeps_later_log = seed % 4 < 2;
        match keeps_later_log {
            true => discard_log(&mut cluster, FOUNDERS, LATER_VOTERS[0]),
            false => discard_log(&mut cluster, LATER_VOTERS, FOUNDERS[0]),
        }
        cluster.wait_until_settled(9);
        assert_eq!(cluster.read(0, "later"), Ok(keeps_later_log), "seed {seed}");
        assert_eq!(cluster.read(8, "49"), Ok(!keeps_later_log), "seed {seed}");
    }
}

#[test]
fn late_voter_with_a_greater_generation_does_not_replace_the_log_of_restored_voters() {
    let mut cluster = Cluster::with_group(0, 9);
    let (images, peers) = (copy_voter_disks(&cluster), Vec::from_iter(0..9));
    cluster.wall_clock_offset = seconds(3600);
    cluster.restart_all(&peers);
    cluster.wait_until_settled(9);
    peers.iter().for_each(|peer| cluster.power_off(*peer));
    cluster.wall_clock_offset = seconds(0);
    restore_images(&mut cluster, images.into_iter().filter(|(peer, _)| *peer < 7).collect());
    cluster.run_for(seconds(10));
    cluster.write(0, "later").unwrap();
    cluster.restart_all(&[7, 8]);
    assert_conflict(&mut cluster);
    discard_log(&mut cluster, &[7, 8], 0);
    cluster.wait_until_settled(9);
    assert_eq!(cluster.read(8, "later"), Ok(true));
}

/// Changes the members, and then restores peers from the images of one earlier membership beside a
/// running majority. Returns the number of acknowledged writes.
fn run_seed(seed: u64, limits: CatchUpLimits) -> usize {
    let mut cluster = Cluster::with_group(seed, 3);
    cluster.catch_up_limits = limits;
    let (mut backups, mut names) = (Vec::new(), BTreeSet::new());
    for step in 0..5 {
        backups.push(copy_voter_disks(&cluster));
        for _ in 0..cluster.random.random_range(2..=4) {
            cluster.add_peer();
        }
        if cluster.list_running().len() > 12 {
            let voters = cluster.list_voters().into_iter().sample(&mut cluster.random, 3);
            voters.into_iter().for_each(|peer| cluster.power_off(peer));
        }
        cluster.run_for(seconds(8));
        cluster.wait_until_settled(cluster.list_running().len().min(9));
        cluster.write(cluster.list_voters()[0], &step.to_string()).unwrap();
        names.insert(step.to_string());
    }
    let voters = cluster.list_voters();
    let majority = Vec::from_iter(voters.sample(&mut cluster.random, 5).copied());
    let mut images = backups.swap_remove(cluster.random.random_range(0..backups.len()));
    images.retain(|(peer, _)| !majority.contains(peer) && cluster.random.random_bool(0.95));
    let restored_peers = Vec::from_iter(images.iter().map(|(peer, _)| *peer));
    cluster.isolate(&restored_peers);
    restore_images(&mut cluster, images);
    let cut_duration = cluster.random.random_range(seconds(0)..seconds(8));
    cluster.run_for(cut_duration);
    cluster.heal();
    cluster.run_for(seconds(30));
    if cluster.find_leader().is_none() {
        discard_log(&mut cluster, &restored_peers, majority[0]);
    }
    cluster.wait_until_settled(9);
    assert_eq!(cluster.list_names(cluster.list_voters()[1]), names);
    names.len()
}

#[test]
fn images_of_any_earlier_membership_beside_a_running_majority_lose_no_write() {
    assert!(run_seeds(|seed| run_seed(seed, CatchUpLimits::default())) > 0.0);
    assert!(run_seeds(|seed| run_seed(seed, SMALL_LIMITS)) > 0.0);
}
