//! Disks that are slow to read, and pages that are not in the cache.

use heronfs_index::MemoryStorage;
use heronfs_proto::consensus::GenesisRecord;
use heronfs_proto::control::Response;
use heronfs_proto::index::{Consistency, IndexError};
use heronfs_proto::{FeatureLevel, VolumeId};

use crate::cluster::{Cluster, milliseconds, seconds};
use crate::operations::{build_mkdir, build_stat};

impl Cluster {
    /// Empties the cache of every peer, and makes each later read take 8 ms.
    pub fn make_reads_cold(&mut self, voter_count: usize) {
        // The first start replays the write-ahead log, which fills the cache.
        for _ in 0..2 {
            self.restart_all(&self.list_running());
            self.wait_until_settled(voter_count);
        }
        for peer in &mut self.peers {
            (peer.read_latency, peer.blocking_read_count) = (milliseconds(8), 0);
        }
    }

    pub fn get_term(&mut self) -> u64 {
        self.get_report(self.find_leader().unwrap()).unwrap().last_position.term
    }
}

#[test]
fn query_that_misses_the_cache_blocks_no_other_group() {
    let mut cluster = Cluster::with_group(8, 3);
    cluster.write_batches(0, 8);
    let name = cluster.list_names(0).into_iter().nth(1000).unwrap();
    cluster.make_reads_cold(3);
    let large_volume_id = std::mem::replace(&mut cluster.volume_id, VolumeId::new("other", 1));
    let record = cluster.reserve_group();
    let name_of_other = Some("other".parse().unwrap());
    cluster.found_group(&GenesisRecord { name: name_of_other, ..record });
    cluster.write(0, "a").unwrap();

    cluster.peers[0].read_latency = seconds(2);
    let other_volume_id = std::mem::replace(&mut cluster.volume_id, large_volume_id);
    let (start, request) = (cluster.now, build_stat(&name, Consistency::Linearizable));
    let token = cluster.send_request(0, request);
    cluster.run_for(milliseconds(100));
    (cluster.volume_id, cluster.peers[0].read_latency) = (other_volume_id, milliseconds(8));
    assert_eq!(cluster.read(0, "a"), Ok(true));
    cluster.write(0, "b").unwrap();
    assert!(cluster.now - start < seconds(1), "{:?}", cluster.now - start);
    assert_eq!(cluster.replies.get(&token), None);
    assert!(matches!(cluster.wait_for_reply(token), Response::Index(_)));
    assert_eq!(cluster.peers[0].blocking_read_count, 0, "every group has waited for a read");
}

#[test]
fn query_whose_read_does_not_end_fails_within_the_request_timeout() {
    let mut cluster = Cluster::with_group(9, 3);
    cluster.write_batches(0, 8);
    let name = cluster.list_names(0).into_iter().nth(1000).unwrap();
    cluster.make_reads_cold(3);
    cluster.peers[0].read_latency = seconds(600);
    assert!(matches!(cluster.read(0, &name), Err(IndexError::Unavailable(_))));
    assert_eq!(cluster.read(1, &name), Ok(true));
}

#[test]
fn write_that_misses_the_cache_causes_no_election() {
    let mut cluster = Cluster::with_group(10, 5);
    cluster.write_batches(0, 12);
    let names = cluster.list_names(0);
    cluster.make_reads_cold(5);
    let (term, start) = (cluster.get_term(), cluster.now);
    let mutations = names.iter().step_by(15).map(|name| build_mkdir(&format!("{name}-2")));
    cluster.mutate(0, mutations.collect()).unwrap();
    assert!(cluster.now - start > seconds(1), "the write took {:?}", cluster.now - start);
    assert_eq!(cluster.get_term(), term);
    assert!(cluster.peers.iter().all(|peer| peer.blocking_read_count == 0));
}

#[test]
fn leader_whose_reads_stall_hands_over() {
    let mut cluster = Cluster::with_group(11, 5);
    cluster.write_batches(0, 8);
    let name = cluster.list_names(0).into_iter().nth(1000).unwrap();
    cluster.make_reads_cold(5);
    let voters = cluster.list_voters();
    cluster.peers[voters[0]].read_latency = seconds(600);
    let request = cluster.build_write(voters[1], vec![build_mkdir(&format!("{name}-2"))]).unwrap();
    cluster.send_request(voters[1], request);
    cluster.run_for(seconds(10));
    cluster.write(voters[1], "a").unwrap();
}

#[test]
fn raft_snapshot_from_a_cold_leader_causes_no_election() {
    for feature_level in [FeatureLevel::LEVEL_2, FeatureLevel::MAX] {
        let mut cluster = Cluster::with_group(12, 5);
        cluster.feature_level = feature_level;
        cluster.write_batches(0, 12);
        cluster.make_reads_cold(5);
        cluster.run_for(seconds(15));
        let (term, voters) = (cluster.get_term(), cluster.list_voters());
        cluster.replace_disk(voters[4], MemoryStorage::default());
        cluster.write(voters[1], "a").unwrap();
        cluster.wait_until_settled(5);
        assert!(cluster.snapshot_page_count > 0);
        assert_eq!((cluster.get_term(), cluster.list_names(voters[4]).len()), (term, 3001));
        assert!(voters[..4].iter().all(|peer| cluster.peers[*peer].blocking_read_count == 0));
    }
}
