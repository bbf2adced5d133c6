//! Reads and writes under random faults. `HERONFS_SEED_RANGE=100..200` selects other seeds.

use std::collections::{BTreeMap, BTreeSet};

use heronfs_index::{CatchUpLimits, IndexInput, MemoryStorage, ReplyToken, export_stored_states};
use heronfs_proto::FeatureLevel;
use heronfs_proto::consensus::{AcceptedWrites, Availability, LogPosition};
use heronfs_proto::control::Response;
use heronfs_proto::index::{Consistency, IndexError, IndexRequest, Reply, RequestId};
use rand::RngExt;
use rand::seq::{IndexedMutRandom, IndexedRandom, IteratorRandom};

use crate::cluster::{Cluster, SMALL_LIMITS, milliseconds};
use crate::operations::{build_mkdir, build_stat};

const PHASE_COUNT: usize = 3;
const STEPS_PER_PHASE: usize = 400;
/// The number of old, empty or corrupt disks that the index tolerates between settled states.
const MAX_BAD_DISK_COUNT: usize = 2;

enum Operation {
    Write(String),
    /// The name, and whether it was known to exist when the read started.
    Read(String, bool),
}

#[derive(Default)]
struct History {
    pending: BTreeMap<ReplyToken, Operation>,
    sequence: u64,
    attempted: Vec<String>,
    /// Names that must exist from now on.
    acknowledged: BTreeSet<String>,
    observed: BTreeSet<String>,
    refused: BTreeSet<String>,
}

impl History {
    fn start_operation(&mut self, cluster: &mut Cluster) {
        let voters = cluster.peers.iter().enumerate().filter(|(_, peer)| peer.hosting.is_some());
        let Some((peer, _)) = voters.choose(&mut cluster.random) else { return };
        let recent = &self.attempted[self.attempted.len().saturating_sub(8)..];
        let (request, operation) = match recent.choose(&mut cluster.random).cloned() {
            Some(name) if cluster.random.random_bool(0.6) => {
                // Only a group of three shows an entry that is on fewer than three peers.
                let is_known = self.acknowledged.contains(&name)
                    || (cluster.peers.len() > 3 && self.observed.contains(&name));
                (build_stat(&name, Consistency::Linearizable), Operation::Read(name, is_known))
            }
            _ => {
                let name = self.attempted.len().to_string();
                self.attempted.push(name.clone());
                let request_id =
                    RequestId { sequence: self.sequence, nonce: self.attempted.len() as u128 };
                (
                    IndexRequest::Mutate { request_id, mutations: vec![build_mkdir(&name)] },
                    Operation::Write(name),
                )
            }
        };
        self.pending.insert(cluster.send_request(peer, request), operation);
    }

    fn check_replies(&mut self, cluster: &mut Cluster) {
        for (token, response) in std::mem::take(&mut cluster.replies) {
            let Response::Index(response) = response else { panic!("unexpected {response:?}") };
            self.sequence = self.sequence.max(response.sequence);
            match (self.pending.remove(&token).unwrap(), response.result) {
                (Operation::Write(name), Ok(Reply::Outcomes(_))) => {
                    self.acknowledged.insert(name);
                }
                (Operation::Write(name), Err(IndexError::Refused(_) | IndexError::NotVoter)) => {
                    self.refused.insert(name);
                }
                (Operation::Read(name, _), Ok(_)) => {
                    self.observed.insert(name);
                }
                (Operation::Read(name, is_known), Err(IndexError::NotFound(_))) => {
                    assert!(!is_known, "stale read of {name}")
                }
                (
                    _,
                    Err(
                        IndexError::Unavailable(_)
                        | IndexError::NotVoter
                        | IndexError::RequestExpired,
                    ),
                ) => {}
                (_, result) => panic!("unexpected {result:?}"),
            }
        }
    }
}

#[derive(Default)]
struct Faults {
    backups: Vec<(usize, MemoryStorage)>,
    bad_disks: BTreeSet<usize>,
}

impl Faults {
    fn inject(&mut self, cluster: &mut Cluster) {
        let all: Vec<_> = (0..cluster.peers.len()).collect();
        let random_peer = *all.choose(&mut cluster.random).unwrap();
        let peer = cluster
            .find_leader()
            .filter(|_| cluster.random.random_bool(0.3))
            .unwrap_or(random_peer);
        let subset_size = cluster.random.random_range(1..=all.len());
        let subset: Vec<_> = all.sample(&mut cluster.random, subset_size).copied().collect();
        match cluster.random.random_range(0..20) {
            0 | 1 => cluster.power_off(peer),
            2 | 3 => cluster.start(peer),
            4 => cluster.restart_all(&subset),
            5..=7 => cluster.restart_all(&Vec::from_iter(
                all.into_iter().filter(|peer| !cluster.is_running(*peer)),
            )),
            8 => cluster.isolate(&subset),
            9 => cluster.cut_links.extend(subset.into_iter().map(|other| (peer, other))),
            10..=12 => cluster.heal(),
            13 => {
                let duration = milliseconds(cluster.random.random_range(0..6000));
                cluster.pause(peer, duration);
            }
            14 => cluster.inject(peer, IndexInput::SetAvailability(Availability::Leaving)),
            15 => {
                cluster.inject(subset[0], IndexInput::PeerDown(cluster.peers[peer].contact.peer_id))
            }
            16 => self
                .backups
                .extend(all.iter().map(|peer| (*peer, cluster.peers[*peer].storage.copy_synced()))),
            17 => cluster.peers[peer].storage.set_full(cluster.random.random_bool(0.3)),
            _ if self.bad_disks.len() < MAX_BAD_DISK_COUNT || self.bad_disks.contains(&peer) => {
                self.bad_disks.insert(peer);
                let backups = self.backups.iter().filter(|(owner, _)| *owner == peer);
                let backup =
                    backups.choose(&mut cluster.random).filter(|_| cluster.random.random_bool(0.7));
                cluster.replace_disk(
                    peer,
                    backup.map_or_else(MemoryStorage::default, |(_, disk)| disk.copy_synced()),
                );
            }
            _ => {}
        }
    }
}

/// Makes the jobs of a peer slow and reordered, or gives its disk an error that loses no data.
fn inject_job_fault(cluster: &mut Cluster) {
    let (peers, random) = (&mut cluster.peers, &mut cluster.random);
    let peer = peers.choose_mut(random).unwrap();
    match random.random_range(0..8) {
        0 => peer.storage.fail_next_sync(),
        1 => peer.storage.set_accepted_writes(AcceptedWrites::Removals),
        2 => peer.storage.set_accepted_writes(AcceptedWrites::All),
        _ => {
            peer.max_job_delay = milliseconds(*[0, 2, 2, 30, 30, 200, 1500].choose(random).unwrap())
        }
    }
}

/// The bytes of each state machine that any disk has had, by its last entry.
#[derive(Default)]
pub struct StoredStates {
    states: BTreeMap<LogPosition, Vec<u8>>,
    pub comparison_count: usize,
}

impl StoredStates {
    /// Checks the durable state of `peer`, and its spare copy, against the earlier ones.
    pub fn check_disk(&mut self, cluster: &Cluster, peer: usize) {
        let disk = cluster.peers[peer].storage.copy_synced();
        for (_, position, state) in export_stored_states(&disk).unwrap() {
            if let Some(earlier) = self.states.insert(position, state) {
                assert!(earlier == self.states[&position], "peer {peer} differs at {position:?}");
                self.comparison_count += 1;
            }
        }
    }
}

/// Returns the number of acknowledged writes. `final_level` is that of the phases after the first.
fn run_seed(
    seed: u64,
    final_level: FeatureLevel,
    limits: CatchUpLimits,
    has_job_faults: bool,
) -> usize {
    let mut states = StoredStates::default();
    let peer_count = [3, 4, 5, 7, 9, 12, 16][seed as usize % 7];
    let mut cluster = Cluster::with_group(seed, peer_count);
    cluster.catch_up_limits = limits;
    cluster.tears_writes = true;
    let (mut history, mut faults) = (History::default(), Faults::default());
    let mut disk_random = cluster.random.clone();
    for phase in 0..PHASE_COUNT {
        // Each run starts with the log of a cluster that was never finalized.
        cluster.feature_level = if phase == 0 { FeatureLevel::MIN } else { final_level };
        cluster.latency.1 = milliseconds(*[1, 40, 150].choose(&mut cluster.random).unwrap());
        cluster.loss_probability = *[0.0, 0.0, 0.02, 0.1].choose(&mut cluster.random).unwrap();
        for peer in &mut cluster.peers {
            peer.disk_latency.1 = milliseconds(*[0, 0, 20, 500].choose(&mut disk_random).unwrap());
        }
        let fault_probability = *[0.03, 0.1, 0.4].choose(&mut cluster.random).unwrap();
        cluster.link_bytes_per_second =
            has_job_faults.then(|| *[2e4, 2e5, 1e8].choose(&mut cluster.random).unwrap());
        for step in 0..STEPS_PER_PHASE {
            if has_job_faults && step % 10 == 0 {
                inject_job_fault(&mut cluster);
                states.check_disk(&cluster, step / 10 % peer_count);
            }
            if cluster.random.random_bool(fault_probability) {
                faults.inject(&mut cluster);
            }
            history.start_operation(&mut cluster);
            let duration = milliseconds(cluster.random.random_range(0..200));
            cluster.run_for(duration);
            history.check_replies(&mut cluster);
        }

        cluster.heal();
        (cluster.loss_probability, cluster.latency.1) = (0.0, milliseconds(2));
        for peer in 0..peer_count {
            cluster.peers[peer].storage.set_full(false);
            cluster.peers[peer].storage.set_accepted_writes(AcceptedWrites::All);
            cluster.peers[peer].max_job_delay =
                cluster.peers[peer].max_job_delay.min(milliseconds(30));
            if !cluster.is_running(peer) {
                cluster.start(peer);
            }
            cluster.inject(peer, IndexInput::SetAvailability(Availability::Available));
        }
        cluster.run_for(milliseconds(12_000));
        history.check_replies(&mut cluster);
        cluster.wait_until_settled(peer_count.min(9));
        faults.bad_disks.clear();
        (0..peer_count).for_each(|peer| states.check_disk(&cluster, peer));
        let voters = cluster.list_voters();
        let names = cluster.list_names(voters[0]);
        for peer in voters {
            match cluster.try_list_names(peer) {
                Ok(peer_names) => assert_eq!(peer_names, names, "peer {peer} diverged"),
                // A voter with a slow disk can be replaced at any time.
                Err(error) => {
                    assert!(!cluster.list_voters().contains(&peer), "peer {peer}: {error}")
                }
            }
        }
        assert_eq!(history.acknowledged.difference(&names).next(), None, "a write was lost");
        assert_eq!(history.refused.intersection(&names).next(), None, "a refused write is visible");
    }
    assert!(states.comparison_count > 0, "no two disks had the same entry");
    history.acknowledged.len()
}

pub fn get_seed_range() -> std::ops::Range<u64> {
    let range = std::env::var("HERONFS_SEED_RANGE").unwrap_or_else(|_| "0..28".to_owned());
    let (start, end) = range.split_once("..").expect("HERONFS_SEED_RANGE is START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

/// Runs the selected seeds, and returns their average number of acknowledged writes.
pub fn run_seeds(run_seed: fn(u64) -> usize) -> f64 {
    let seeds = get_seed_range();
    let (mut failed_seeds, mut acknowledged_count) = (Vec::new(), 0);
    for seed in seeds.clone() {
        match std::panic::catch_unwind(|| run_seed(seed)) {
            Ok(count) => acknowledged_count += count,
            Err(_) => failed_seeds.push(seed),
        }
    }
    println!("seeds {seeds:?}: {acknowledged_count} acknowledged writes");
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
    acknowledged_count as f64 / seeds.count() as f64
}

#[test]
fn random_faults_lose_no_write_and_give_no_stale_read() {
    let average_count =
        run_seeds(|seed| run_seed(seed, FeatureLevel::MAX, CatchUpLimits::default(), false));
    assert!(average_count > 20.0, "too few writes were acknowledged");
}

#[test]
fn random_faults_lose_no_write_and_give_no_stale_read_in_a_large_group() {
    let average_count = run_seeds(|seed| run_seed(seed, FeatureLevel::MAX, SMALL_LIMITS, false));
    assert!(average_count > 20.0, "too few writes were acknowledged");
}

#[test]
fn random_faults_lose_no_write_and_give_no_stale_read_at_feature_level_2() {
    let average_count =
        run_seeds(|seed| run_seed(seed, FeatureLevel::LEVEL_2, CatchUpLimits::default(), false));
    assert!(average_count > 20.0, "too few writes were acknowledged");
}

#[test]
fn random_faults_lose_no_write_and_give_no_stale_read_with_reordered_jobs() {
    let average_count = run_seeds(|seed| {
        // The state becomes large during the run, or has been from the start, or never does.
        let large_record_count = [200, 0, 0, u64::MAX][seed as usize / 7 % 4];
        run_seed(
            seed,
            FeatureLevel::MAX,
            CatchUpLimits { large_record_count, ..SMALL_LIMITS },
            true,
        )
    });
    assert!(average_count > 20.0, "too few writes were acknowledged");
}
