//! What the holders have learned from a log that a restore or a forced recovery then discards.

use std::collections::BTreeSet;

use heronfs_proto::RingKey;
use heronfs_proto::consensus::TARGET_VOTER_COUNT;
use heronfs_routing::Router;
use heronfs_sim::{FileVersion, HostId, Simulation};

use crate::fixture::{Cluster, SECOND, build_path, get_group};

fn put_files(cluster: &mut Cluster, prefix: &str) -> Vec<FileVersion> {
    (0..12).map(|index| cluster.put(&format!("{prefix}{index}"), 1).unwrap()).collect()
}

fn remove_files(cluster: &mut Cluster, prefix: &str) {
    (0..12).for_each(|index| cluster.remove(&format!("{prefix}{index}")).unwrap());
}

/// Removes the files, deletes the volume, and waits until its voters have freed its group.
fn delete_volume(cluster: &mut Cluster) {
    remove_files(cluster, "old");
    let (client, record) = (cluster.client, cluster.genesis_record.clone());
    // The simulator takes the chunks of a deleted volume for live ones.
    cluster.checks_drops = false;
    cluster.run_operation(client, async move |io| {
        io.delete_volume(&record.name.unwrap(), record.volume_id).await
    });
    cluster.advance_time(700 * SECOND);
}

fn assert_new_files_keep_their_copies(cluster: &mut Cluster) {
    cluster.accept_lost_log();
    cluster.advance_time(150 * SECOND);
    cluster.checks_drops = true;
    cluster.client = cluster.add_client();
    let files = put_files(cluster, "new");
    cluster.advance_time(120 * SECOND);
    files.into_iter().for_each(|file| assert_eq!(cluster.count_live_copies(file), [6]));
    assert_eq!(cluster.list_voters(get_group()).len(), TARGET_VOTER_COUNT);
}

#[test]
fn deleted_volume_that_is_restored_with_the_root_group_keeps_its_new_files() {
    let mut cluster = Cluster::start(1, 30);
    let old_files = put_files(&mut cluster, "old");
    cluster.advance_time(40 * SECOND);
    let voters = [get_group(), RingKey::root_group()].map(|group| cluster.list_voters(group));
    let voters = BTreeSet::from_iter(voters.concat());
    let images = Vec::from_iter(voters.iter().map(|&id| (id, cluster.back_up_disk(id))));
    // These holders learn of the deletion from the root group.
    let holders = cluster.list_other_peers(&Vec::from_iter(voters.iter().copied()));
    cluster.apply_to_each(&holders, Simulation::power_off);
    delete_volume(&mut cluster);
    cluster.apply_to_each(&holders, Simulation::start_peer);
    cluster.advance_time(120 * SECOND);
    old_files.into_iter().for_each(|file| assert_eq!(cluster.list_file_holders(file), []));

    images.into_iter().for_each(|(host_id, image)| cluster.restore_disk(host_id, image));
    cluster.apply_to_each(&Vec::from_iter(voters), Simulation::start_peer);
    assert_new_files_keep_their_copies(&mut cluster);
}

/// Partitions `minority` and a new client from the others, and forces the recovery of `groups` there.
fn force_recoveries(cluster: &mut Cluster, minority: &[HostId], groups: &[RingKey]) -> HostId {
    let client = cluster.add_client();
    cluster.partition_hosts(&[minority, &[client]].concat(), false);
    cluster.advance_time(40 * SECOND);
    groups.iter().for_each(|&group| cluster.force_recovery(client, minority[0], group));
    client
}

#[test]
fn volume_that_the_discarded_side_has_deleted_keeps_its_new_files() {
    let mut cluster = Cluster::start(2, 12);
    put_files(&mut cluster, "old");
    cluster.advance_time(40 * SECOND);
    let groups = [get_group(), RingKey::root_group()];
    let mut minority = cluster.list_voters(groups[0]);
    minority.retain(|host_id| cluster.list_voters(groups[1]).contains(host_id));
    force_recoveries(&mut cluster, &minority[..3], &groups);
    delete_volume(&mut cluster);
    cluster.heal_network();
    assert_new_files_keep_their_copies(&mut cluster);
}

#[test]
fn holder_ignores_the_discarded_index_after_a_power_cut() {
    let mut cluster = Cluster::start(3, 24);
    let files = put_files(&mut cluster, "old");
    cluster.advance_time(40 * SECOND);
    let voters = cluster.list_voters(get_group());
    let others = cluster.list_other_peers(&voters);
    let minority = [&voters[..3], &others].concat();
    let client = force_recoveries(&mut cluster, &minority, &[get_group()]);
    let router = Router::new(vec![cluster.get_contact(minority[0]).address]);
    cluster.run_operation(client, async move |mut io| {
        io.router = router;
        io.edit(&build_path("old0"), &build_path("copy"), 1..2).await.unwrap()
    });
    cluster.advance_time(2 * SECOND);
    let mut holders = minority.clone();
    holders.retain(|&host_id| cluster.get_hosted_group(host_id, get_group()).is_none());
    cluster.apply_to_each(&minority, Simulation::power_off);
    let count_chunks = |cluster: &Cluster| {
        Vec::from_iter(files.iter().map(|&file| {
            cluster.list_file_holders(file).iter().filter(|id| minority.contains(id)).count()
        }))
    };
    let expected_counts = count_chunks(&cluster);
    remove_files(&mut cluster, "old");

    // Only the discarded index answers while the voters of the forced one are off.
    cluster.heal_network();
    cluster.apply_to_each(&holders, Simulation::start_peer);
    cluster.advance_time(60 * SECOND);
    let counts = count_chunks(&cluster);
    assert!(
        counts.iter().zip(&expected_counts).all(|(count, min_count)| count >= min_count),
        "{counts:?}"
    );
    cluster.accept_lost_log();
}
