//! The scrub of the index database.

use heronfs_index::IndexInput;
use heronfs_proto::admin::IndexCondition;
use rand::RngExt;

use crate::cluster::{Cluster, SCRUB_PERIOD, seconds};

fn request_scrub(cluster: &mut Cluster, peer: usize) -> IndexCondition {
    cluster.inject(peer, IndexInput::StartScrub);
    cluster.run_until(seconds(10), |cluster| cluster.peers[peer].index_condition.is_some());
    cluster.peers[peer].index_condition.take().expect("the scrub did not finish in 10 s")
}

#[test]
fn scrub_of_a_sound_database_during_writes_changes_nothing() {
    let mut cluster = Cluster::with_group(1, 10);
    let voters = cluster.list_voters();
    let configuration = cluster.get_report(voters[0]).unwrap().configuration;
    for _ in 0..10 {
        voters.iter().for_each(|peer| cluster.inject(*peer, IndexInput::StartScrub));
        cluster.write_batches(voters[0], 1);
    }
    cluster.run_for(2 * SCRUB_PERIOD);
    assert_eq!(request_scrub(&mut cluster, voters[1]), IndexCondition::Intact);
    assert_eq!(cluster.get_report(voters[0]).unwrap().configuration, configuration);
    let other_peer = (0..10).find(|peer| !voters.contains(peer)).unwrap();
    assert_eq!(request_scrub(&mut cluster, other_peer), IndexCondition::Absent);
}

/// Flips a bit in one voter's open database, and calls `scrub`. Then the other two lose their
/// disks, so the group continues only if that voter's database is sound again.
fn check_flipped_bits_are_repaired(mut scrub: impl FnMut(&mut Cluster)) {
    let mut cluster = Cluster::with_group(2, 3);
    cluster.write_batches(0, 2);
    for _ in 0..20 {
        let random = cluster.random.random();
        cluster.peers[2].storage.flip_bit(random);
        scrub(&mut cluster);
        cluster.wait_until_settled(3);
        cluster.start(2);
        (0..2).for_each(|peer| cluster.replace_disk(peer, Default::default()));
        cluster.wait_until_settled(3);
        assert_eq!(cluster.list_names(0).len(), 500);
    }
}

#[test]
fn requested_scrub_reports_and_repairs_flipped_bits() {
    let mut corrupt_count = 0;
    check_flipped_bits_are_repaired(|cluster| {
        corrupt_count += usize::from(request_scrub(cluster, 2) == IndexCondition::Corrupt);
    });
    assert!(corrupt_count >= 10, "{corrupt_count} of 20 flipped bits were reported");
}

#[test]
fn background_scrub_repairs_flipped_bits() {
    check_flipped_bits_are_repaired(|cluster| cluster.run_for(SCRUB_PERIOD + seconds(10)));
}

#[test]
fn scrub_reports_a_database_that_cannot_be_opened() {
    let mut cluster = Cluster::with_group(3, 3);
    cluster.peers[2].storage.set_full(true);
    cluster.start(2);
    assert_eq!(request_scrub(&mut cluster, 2), IndexCondition::Failed);
}
