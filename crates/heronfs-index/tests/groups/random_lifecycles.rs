//! Random lives of a group that is founded on 3 peers: it grows, peers are reinstalled, old disks
//! return in a partition, a recovery is forced, and the volume is deleted. `HERONFS_SEED_RANGE`
//! selects other seeds.

use std::collections::BTreeSet;

use heronfs_index::{CatchUpLimits, IndexInput, MemoryStorage};
use heronfs_proto::consensus::{Availability, GroupRequest, GroupResponse, TARGET_VOTER_COUNT};
use heronfs_proto::index::{IndexError, Mutation};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use crate::cluster::{Cluster, SMALL_LIMITS, seconds};
use crate::random_faults::{StoredStates, run_seeds};

const STEP_COUNT: usize = 12;
const MAX_PEER_COUNT: usize = 22;

/// The disks of the voters at one time.
type Backup = Vec<(usize, MemoryStorage)>;

struct Life {
    cluster: Cluster,
    backups: Vec<Backup>,
    acknowledged: BTreeSet<String>,
    states: StoredStates,
}

impl Life {
    /// Waits until every fault is repaired, checks every voter, writes, and takes a backup.
    fn settle(&mut self) {
        let cluster = &mut self.cluster;
        cluster.heal();
        cluster.run_for(seconds(8));
        cluster.wait_until_settled(cluster.list_running().len().min(TARGET_VOTER_COUNT));
        cluster.list_running().into_iter().for_each(|peer| self.states.check_disk(cluster, peer));
        let voters = cluster.list_voters();
        let copy_disk = |peer: &usize| (*peer, cluster.peers[*peer].storage.copy_synced());
        self.backups.push(voters.iter().map(copy_disk).collect());
        assert_eq!(cluster.list_names(voters[1]), self.acknowledged);
        let name = self.acknowledged.len().to_string();
        cluster.write(voters[0], &name).unwrap();
        self.acknowledged.insert(name);
    }

    fn grow(&mut self) {
        let free_count = MAX_PEER_COUNT - self.cluster.list_running().len();
        for _ in 0..self.cluster.random.random_range(0..=free_count) {
            self.cluster.add_peer();
        }
    }

    /// Wipes a former or present voter, after a retirement if the group can spare it.
    fn reinstall_peer(&mut self) {
        let cluster = &mut self.cluster;
        let backup = &self.backups[cluster.random.random_range(0..self.backups.len()) / 2];
        let peers = backup.iter().map(|(peer, _)| *peer).filter(|peer| cluster.is_running(*peer));
        let Some(&peer) = Vec::from_iter(peers).choose(&mut cluster.random) else { return };
        cluster.inject(peer, IndexInput::SetAvailability(Availability::Retiring));
        cluster.run_for(seconds(5));
        if cluster.random.random() {
            cluster.wipe_peer(peer);
        } else {
            cluster.replace_disk(peer, MemoryStorage::default());
        }
    }

    /// Restores up to two disks of one backup, and returns the peers at the addresses of its voters.
    fn restore_disks(&mut self) -> Vec<usize> {
        let cluster = &mut self.cluster;
        let backup = &self.backups[cluster.random.random_range(0..self.backups.len()) / 2];
        let disks = Vec::from_iter(backup.iter().filter(|(peer, _)| cluster.is_running(*peer)));
        let count = cluster.random.random_range(1..=2);
        for (peer, disk) in disks.into_iter().sample(&mut cluster.random, count) {
            cluster.replace_disk(*peer, disk.copy_synced());
        }
        let get_address = |peer: usize| cluster.peers[peer].contact.address;
        let mut peers = cluster.list_running();
        peers.retain(|peer| {
            backup.iter().any(|(voter, _)| get_address(*voter) == get_address(*peer))
        });
        peers
    }

    fn restore_disks_in_a_partition(&mut self) {
        let peers = self.restore_disks();
        self.cluster.isolate(&peers);
        self.cluster.run_for(seconds(15));
    }

    /// Forces a recovery from a minority, while the other voters go on without it.
    fn force_recovery_in_a_partition(&mut self) {
        let cluster = &mut self.cluster;
        cluster.run_for(seconds(1));
        let mut voters = cluster.list_voters();
        voters.shuffle(&mut cluster.random);
        let mut peers = cluster.list_running();
        peers.retain(|peer| !voters.contains(peer) && cluster.random.random());
        peers.extend(&voters[..cluster.random.random_range(1..=(voters.len() - 1) / 2)]);
        cluster.isolate(&peers);
        cluster.run_for(seconds(10));
        let response =
            cluster.call_group(voters[0], GroupRequest::ForceRecovery(cluster.get_key()));
        assert!(matches!(response, GroupResponse::Recovered { .. }), "{response:?}");
        cluster.run_for(seconds(10));
        let _ = cluster.write(voters[voters.len() - 1], "discarded");
        if cluster.write(voters[0], "kept").is_ok() {
            self.acknowledged.insert("kept".to_owned());
        }
    }

    /// Frees the group everywhere. No old disk may then answer.
    fn delete_volume(&mut self) {
        for peer in self.cluster.list_running() {
            self.cluster.replace_disk(peer, MemoryStorage::default());
        }
        self.cluster.is_volume_deleted = Some(true);
        let peers = self.restore_disks();
        self.cluster.isolate(&peers);
        self.cluster.run_for(seconds(5));
        for peer in peers {
            let result = self.cluster.mutate(peer, vec![Mutation::ConfirmRecovery]);
            assert!(matches!(result, Err(IndexError::NotVoter | IndexError::Unavailable(_))));
        }
    }
}

/// Returns the number of acknowledged writes.
fn run_seed(seed: u64, limits: CatchUpLimits) -> usize {
    let mut cluster = Cluster::with_group(seed, 3);
    cluster.catch_up_limits = limits;
    cluster.tears_writes = true;
    let mut life = Life {
        cluster,
        backups: Vec::new(),
        acknowledged: BTreeSet::new(),
        states: StoredStates::default(),
    };
    life.settle();
    for _ in 0..STEP_COUNT {
        match life.cluster.random.random_range(0..8) {
            // A third of the clusters keeps its size.
            0 | 1 if !seed.is_multiple_of(3) => life.grow(),
            0..=4 => life.reinstall_peer(),
            _ => life.restore_disks_in_a_partition(),
        }
        life.settle();
    }
    life.force_recovery_in_a_partition();
    life.settle();
    life.delete_volume();
    life.acknowledged.len()
}

#[test]
fn random_lifecycles_lose_no_write_and_revive_no_volume() {
    assert!(run_seeds(|seed| run_seed(seed, CatchUpLimits::default())) > STEP_COUNT as f64);
}

#[test]
fn random_lifecycles_of_a_large_group_lose_no_write_and_revive_no_volume() {
    assert!(run_seeds(|seed| run_seed(seed, SMALL_LIMITS)) > STEP_COUNT as f64);
}
