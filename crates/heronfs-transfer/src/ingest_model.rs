//! A fluid model of concurrent writers, which calls the product's choice of blobs and holders.
//!
//! All writers start together, and each stores 3 files without a pause, over 10 times a holder's link. Links are
//! shared max-min fairly, and the chains of a file advance together. The unit of time is one segment on one link.
//! The rank of a placement is an imitation. Queries take no time and are never late, but the writers that start
//! together take their rounds in turn. There are no windows, disks or timeouts.
//! `cargo test -p heronfs-transfer --lib ingest_model -- --include-ignored --nocapture` prints the results.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use heronfs_proto::transfer::{Contention, HolderLoad};
use heronfs_proto::{AvailabilityTier, BlobId, BootTime, Contact, PeerId, VolumeId};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::blob_choice::{ChoiceStep, ReservationChange};
use crate::chain::Chain;
use crate::holder_loads::{HolderLoads, OwnLoads};
use crate::penalties::Penalties;
use crate::{BlobChoice, BlobPlacement};

const SWARM_SIZE: usize = 20;
const ZONE_COUNT: usize = 40;
const FILES_PER_WRITER: usize = 3;
const WRITER_LINK: f64 = 10.0;
const TIME_STEP: f64 = 0.05;
/// The steps between two reports of contention for one chain.
const REPORT_INTERVAL: usize = 4;

#[derive(Clone, Debug)]
struct Scenario {
    peer_count: usize,
    writer_count: usize,
    segment_counts: RangeInclusive<usize>,
    /// The most blobs that the index allocates for one file.
    blob_count: usize,
    /// Whether reservations count in the replies of holders.
    reserves: bool,
    /// The writers whose first choices overlap. No link is busy before all groups have chosen.
    start_group_size: usize,
}

const CAMPUS: Scenario = Scenario {
    peer_count: 4000,
    writer_count: 32,
    segment_counts: 4..=16,
    blob_count: usize::MAX,
    reserves: true,
    start_group_size: 32,
};

/// Peers are identified by their index on the ring.
struct ModelChain {
    chain: Chain,
    candidates: Vec<usize>,
    holders: Vec<usize>,
    /// Includes the holders that were replaced.
    all_holders: BTreeSet<usize>,
}

#[derive(Default)]
struct Writer {
    loads: HolderLoads,
    chains: Vec<ModelChain>,
    start: f64,
    progress: f64,
    file_count: usize,
}

struct Model {
    scenario: Scenario,
    figures: Figures,
    random: SmallRng,
    is_always_on: Vec<bool>,
    zones: Vec<usize>,
    /// The writer of each chain through each peer, oldest first.
    users: Vec<Vec<usize>>,
    link_usage: Vec<f64>,
    writers: Vec<Writer>,
}

#[derive(Debug, Default)]
struct Figures {
    slowdowns: Vec<f64>,
    segment_count: usize,
    holder_count: usize,
    /// The segments with under 4 always-on holders.
    deficient_count: usize,
    blob_count: usize,
    round_count: usize,
    query_count: usize,
}

fn build_contact(index: usize) -> Contact {
    let address = (std::net::Ipv4Addr::from(index as u32), 1).into();
    Contact { peer_id: PeerId(index as u128), address }
}

fn list_candidates(chain: &Chain) -> Vec<usize> {
    chain.build_assignment(|_| true).candidates.iter().map(|it| get_index(&it.contact)).collect()
}

fn get_index(contact: &Contact) -> usize {
    contact.peer_id.0 as usize
}

impl Model {
    /// Draws a key, and ranks its swarm as a placement does: 4 copies by tier, then idle links and new zones.
    fn draw_chain(&mut self) -> Chain {
        let first_index = self.random.random_range(0..self.users.len());
        let mut members =
            Vec::from_iter((first_index..first_index + SWARM_SIZE).map(|it| it % self.users.len()));
        members.sort_by_cached_key(|_| self.random.random::<u32>());
        let mut ranked = Vec::<usize>::new();
        while ranked.len() < 6 {
            let get_rank = |index: usize| {
                let has_copy = ranked.iter().any(|&it| self.zones[it] == self.zones[index]);
                (ranked.len() < 4 && !self.is_always_on[index], self.is_busy(index), has_copy)
            };
            let position = (0..members.len()).min_by_key(|&it| get_rank(members[it])).unwrap();
            ranked.push(members.remove(position));
        }
        ranked.extend(members);
        let list_ids = || ranked.iter().map(|&index| (PeerId(index as u128), index));
        let always_on = list_ids().filter(|(_, index)| self.is_always_on[*index]);
        Chain::new(ranked.iter().copied().map(build_contact).collect(), 6)
            .with_tiers(always_on.map(|(id, _)| (id, AvailabilityTier::ALWAYS_ON)).collect())
            .with_zones(list_ids().map(|(id, index)| (id, self.zones[index].to_string())).collect())
    }

    /// The flag is set above half of the link and cleared below a fifth, and chunks come in bursts.
    fn is_busy(&self, index: usize) -> bool {
        self.link_usage[index] > 0.3
    }

    fn add_blob(&mut self, choice: &mut BlobChoice, segment_count: usize) {
        self.figures.blob_count += 1;
        let sequence = self.figures.blob_count as u64;
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence };
        let chains = Vec::from_iter((0..segment_count).map(|_| self.draw_chain()));
        let candidates = chains.iter().flat_map(list_candidates).filter(|&it| self.is_busy(it));
        let busy_ids = candidates.map(|index| PeerId(index as u128)).collect();
        choice.add_blob(BlobPlacement { blob_id, chains, busy_ids }, |_| true);
    }

    fn get_load(&self, index: usize, writer_index: usize) -> Option<HolderLoad> {
        let chain_count = self.users[index].iter().filter(|it| **it != writer_index).count() as u8;
        Some(HolderLoad { chain_count, ..Default::default() })
    }

    fn set_user(&mut self, index: usize, writer_index: usize, is_user: bool) {
        let users = &mut self.users[index];
        match is_user {
            true => users.push(writer_index),
            false => drop(users.remove(users.iter().position(|it| *it == writer_index).unwrap())),
        }
    }

    fn apply_reservations(&mut self, writer_index: usize, changes: Vec<ReservationChange>) {
        for (_, holder, is_reserved) in changes {
            if self.scenario.reserves {
                self.set_user(get_index(&holder), writer_index, is_reserved);
            }
        }
    }

    /// Runs the choices of `writer_indexes` round by round, and then starts their chains.
    fn start_files(&mut self, writer_indexes: Vec<usize>, start: f64) {
        let mut choices = BTreeMap::new();
        for &writer_index in &writer_indexes {
            let segment_count = self.random.random_range(self.scenario.segment_counts.clone());
            let mut choice = BlobChoice::new(SWARM_SIZE);
            self.add_blob(&mut choice, segment_count);
            choices.insert(writer_index, (choice, segment_count, 1));
        }
        let mut choosing_indexes = writer_indexes;
        while !choosing_indexes.is_empty() {
            choosing_indexes.retain(|&writer_index| {
                let (choice, segment_count, blob_count) = choices.get_mut(&writer_index).unwrap();
                let (step, changes) = choice.plan_step(&OwnLoads::new(), false);
                self.apply_reservations(writer_index, changes);
                match &step {
                    ChoiceStep::AddBlobs(count) => {
                        for _ in 0..(self.scenario.blob_count - *blob_count).min(*count) {
                            self.add_blob(choice, *segment_count);
                            *blob_count += 1;
                        }
                    }
                    ChoiceStep::QueryLoads(peers) => {
                        self.figures.round_count += 1;
                        self.figures.query_count += peers.len();
                        for peer in peers {
                            let load = self.get_load(get_index(peer), writer_index);
                            choice.record_reply(peer.peer_id, load);
                        }
                    }
                    ChoiceStep::Finish => {}
                }
                step != ChoiceStep::Finish
            });
        }
        for (writer_index, (choice, ..)) in choices {
            let (_, chains, changes) = choice.finish(&OwnLoads::new());
            self.apply_reservations(writer_index, changes);
            let file_count = self.writers[writer_index].file_count + 1;
            let mut writer = Writer { start, file_count, ..Writer::default() };
            for chain in chains {
                chain.claim_assigned_holders(BootTime::ZERO, &mut writer.loads);
                let candidates = list_candidates(&chain);
                let holders = candidates[..6].to_vec();
                for &index in &holders {
                    chain.record_receiver(PeerId(index as u128));
                    if !self.scenario.reserves {
                        self.set_user(index, writer_index, true);
                    }
                }
                let all_holders = holders.iter().copied().collect();
                writer.chains.push(ModelChain { chain, candidates, holders, all_holders });
            }
            self.writers[writer_index] = writer;
        }
    }

    /// Refreshes the loads of a chain, and applies the reports of its full holders with an earlier writer.
    fn update_chain(&mut self, writer_index: usize, chain_index: usize, now: BootTime) {
        let holders = &self.writers[writer_index].chains[chain_index].holders;
        if holders.iter().all(|&index| self.users[index][0] == writer_index) {
            return;
        }
        let (mut writer, penalties) =
            (std::mem::take(&mut self.writers[writer_index]), Penalties::default());
        let Writer { loads, chains, .. } = &mut writer;
        let ModelChain { chain, candidates, holders, all_holders } = &mut chains[chain_index];
        for &index in candidates.iter() {
            let load = self.get_load(index, writer_index);
            chain.remote_loads.lock().record_reply(PeerId(index as u128), load);
        }
        for &index in holders.iter() {
            if self.link_usage[index] > 0.5 && self.users[index][0] != writer_index {
                let peer_id = PeerId(index as u128);
                penalties.replace_holder(now, chain, peer_id, Contention::Upload, loads, |_| false);
            }
        }
        penalties.claim_holders(now, chain, loads, |_| false);
        let selected = penalties.select_holders(now, chain, 0, &[], |_| false);
        selected.iter().for_each(|holder| chain.record_receiver(holder.peer_id));
        let selected = Vec::from_iter(selected.iter().map(get_index));
        let count_best =
            |peers: &[usize]| peers.iter().filter(|it| self.is_always_on[**it]).count();
        assert!(count_best(&selected) >= count_best(candidates).min(4), "a chain has lost a tier");
        for &index in holders.iter().filter(|it| !selected.contains(it)) {
            self.set_user(index, writer_index, false);
        }
        for &index in selected.iter().filter(|it| !holders.contains(it)) {
            self.set_user(index, writer_index, true);
        }
        all_holders.extend(&selected);
        *holders = selected;
        self.writers[writer_index] = writer;
    }

    /// Raises the rate of all chains together, and stops those of a writer once one of its links is full.
    fn advance_transfers(&mut self) {
        self.link_usage.fill(0.0);
        let mut chain_counts = Vec::from_iter(self.users.iter().map(|users| users.len() as f64));
        let mut rising = Vec::from_iter(self.writers.iter_mut().filter(|it| !it.chains.is_empty()));
        while !rising.is_empty() {
            let compute_rate = |writer: &Writer| {
                let holders = writer.chains.iter().flat_map(|chain| &chain.holders);
                let rates = holders.map(|&it| (1.0 - self.link_usage[it]) / chain_counts[it]);
                rates.fold(WRITER_LINK / writer.chains.len() as f64, f64::min)
            };
            let rates = rising.iter().map(|writer| compute_rate(writer)).enumerate();
            let (position, rate) = rates.min_by(|a, b| a.1.total_cmp(&b.1)).unwrap();
            let writer = rising.swap_remove(position);
            writer.progress += rate * TIME_STEP;
            for &index in writer.chains.iter().flat_map(|chain| &chain.holders) {
                self.link_usage[index] += rate;
                chain_counts[index] -= 1.0;
            }
        }
    }

    fn finish_file(&mut self, writer_index: usize, time: f64) {
        let (Writer { chains, start, .. }, figures) =
            (&mut self.writers[writer_index], &mut self.figures);
        figures.slowdowns.push((time - *start) * WRITER_LINK / chains.len() as f64);
        for ModelChain { holders, all_holders, .. } in chains.drain(..) {
            figures.segment_count += 1;
            figures.holder_count += all_holders.len();
            figures.deficient_count +=
                usize::from(holders.iter().filter(|it| self.is_always_on[**it]).count() < 4);
            holders.iter().for_each(|&index| self.users[index].retain(|it| *it != writer_index));
        }
    }
}

/// Returns the median slowdown, its 90th percentile, and the mean number of holders of a segment.
fn simulate_ingest(scenario: Scenario, seed_count: u64) -> [f64; 3] {
    let Scenario { peer_count, writer_count, .. } = scenario;
    let mut figures = Figures::default();
    for seed in 0..seed_count {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut model = Model {
            scenario: scenario.clone(),
            figures,
            is_always_on: (0..peer_count).map(|_| random.random_bool(0.35)).collect(),
            zones: (0..peer_count).map(|_| random.random_range(0..ZONE_COUNT)).collect(),
            random,
            users: vec![vec![]; peer_count],
            link_usage: vec![0.0; peer_count],
            writers: (0..writer_count).map(|_| Writer::default()).collect(),
        };
        let writer_indexes = Vec::from_iter(0..writer_count);
        writer_indexes
            .chunks(scenario.start_group_size)
            .for_each(|it| model.start_files(it.into(), 0.0));
        let mut step = 0;
        while model.writers.iter().any(|writer| !writer.chains.is_empty()) {
            step += 1;
            let time = step as f64 * TIME_STEP;
            model.advance_transfers();
            for index in 0..writer_count {
                let Writer { ref chains, progress, file_count, .. } = model.writers[index];
                let chain_count = chains.len();
                if chain_count > 0 && progress >= 1.0 - 1e-9 {
                    model.finish_file(index, time);
                    if file_count < FILES_PER_WRITER {
                        model.start_files(vec![index], time);
                    }
                } else if (step + index) % REPORT_INTERVAL == 0 {
                    let now = BootTime::ZERO + Duration::from_secs_f64(time);
                    (0..chain_count).for_each(|it| model.update_chain(index, it, now));
                }
            }
        }
        figures = model.figures;
    }
    figures.slowdowns.sort_by(f64::total_cmp);
    let [median, p90, max] =
        [50, 90, 100].map(|it| figures.slowdowns[(figures.slowdowns.len() - 1) * it / 100]);
    let mean = figures.slowdowns.iter().sum::<f64>() / figures.slowdowns.len() as f64;
    let [holder_count, deficient_share] = [figures.holder_count, figures.deficient_count]
        .map(|count| count as f64 / figures.segment_count as f64);
    let [blob_count, round_count, query_count] =
        [figures.blob_count, figures.round_count, figures.query_count]
            .map(|count| count as f64 / figures.slowdowns.len() as f64);
    println!(
        "{scenario:?}:\n  slowdown {median:.2}, mean {mean:.2}, p90 {p90:.2}, max {max:.1}; \
         {holder_count:.2} holders; {deficient_share:.3} of the segments below 4 always-on copies; \
         {blob_count:.1} blobs, {round_count:.1} rounds and {query_count:.0} queries for a file"
    );
    [median, p90, holder_count]
}

#[test]
fn choice_of_blobs_and_holders_speeds_up_concurrent_writers_with_fewer_holders() {
    let blind = simulate_ingest(Scenario { blob_count: 1, reserves: false, ..CAMPUS }, 1);
    let informed = simulate_ingest(CAMPUS, 1);
    assert!(informed[0] < 0.8 * blind[0] && informed[2] < blind[2], "{blind:?}, {informed:?}");
}

#[test]
fn sixteen_chains_among_160_peers_have_at_most_two_on_a_holder() {
    let scenario = Scenario { peer_count: 160, writer_count: 1, segment_counts: 16..=16, ..CAMPUS };
    let [_, p90, _] = simulate_ingest(scenario, 4);
    assert!(p90 < 1.26, "{p90}");
}

#[test]
#[ignore = "it only prints figures"]
fn print_policies() {
    let one_writer = Scenario { writer_count: 1, ..CAMPUS };
    let scenarios = [
        (Scenario { peer_count: 160, segment_counts: 16..=16, ..one_writer.clone() }, 50),
        (one_writer, 50),
        (CAMPUS, 12),
        (Scenario { start_group_size: 8, ..CAMPUS }, 12),
        (Scenario { writer_count: 64, start_group_size: 8, ..CAMPUS }, 4),
    ];
    std::thread::scope(|scope| {
        for (scenario, seed_count) in scenarios {
            for (blob_count, reserves) in [(1, false), (8, false), (8, true), (64, true)] {
                let scenario = Scenario { blob_count, reserves, ..scenario.clone() };
                scope.spawn(move || simulate_ingest(scenario, seed_count));
            }
        }
    });
}
