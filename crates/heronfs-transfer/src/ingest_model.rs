//! A fluid model of concurrent writers among 4,000 peers, which calls the product's choice of blobs and holders.
//!
//! Each writer stores files of 4 to 16 segments without a pause, over 10 times a holder's link. Links are
//! shared max-min fairly, and the chains of a file advance together. The unit of time is one segment on one link.
//! `cargo test -p heronfs-transfer --lib ingest_model -- --include-ignored --nocapture` prints the results.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::transfer::{Contention, HolderLoad};
use heronfs_proto::{AvailabilityTier, BootTime, Contact, PeerId};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::chain::Chain;
use crate::holder_loads::HolderLoads;
use crate::penalties::Penalties;
use crate::{BLOB_CHOICE_COUNT, PlacedPeer, estimate_placement_cost};

const PEER_COUNT: usize = 4000;
const SWARM_SIZE: usize = 20;
const WRITER_LINK: f64 = 10.0;
const TIME_STEP: f64 = 0.05;
/// The steps between two reports of contention for one chain.
const REPORT_INTERVAL: usize = 4;

#[derive(Clone, Copy, Debug)]
struct Policy {
    queries_loads: bool,
    blob_count: usize,
}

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
}

struct Model {
    policy: Policy,
    random: SmallRng,
    is_always_on: Vec<bool>,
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
}

fn build_contact(index: usize) -> Contact {
    let address = (std::net::Ipv4Addr::from(index as u32), 1).into();
    Contact { peer_id: PeerId(index as u128), address }
}

impl Model {
    /// Draws a key, and ranks its swarm as a placement does: 4 copies by tier, and idle links first.
    fn draw_placement(&mut self) -> Vec<PlacedPeer> {
        let first_index = self.random.random_range(0..PEER_COUNT);
        let mut peers = Vec::from_iter((0..SWARM_SIZE).map(|offset| {
            let index = (first_index + offset) % PEER_COUNT;
            let tiers = [AvailabilityTier::SOMETIMES_OFF, AvailabilityTier::ALWAYS_ON];
            let tier = tiers[usize::from(self.is_always_on[index])];
            PlacedPeer {
                peer_id: PeerId(index as u128),
                tier,
                is_busy: self.link_usage[index] > 0.5,
            }
        }));
        peers.sort_by_cached_key(|peer| (peer.is_busy, self.random.random::<u32>()));
        let is_best = |peer: &mut PlacedPeer| peer.tier == AvailabilityTier::ALWAYS_ON;
        let mut placement = Vec::from_iter(peers.extract_if(.., is_best).take(4));
        placement.append(&mut peers);
        placement
    }

    fn start_file(&mut self, writer_index: usize, start: f64) {
        let segment_count = self.random.random_range(4..=16);
        let blobs = (0..self.policy.blob_count).map(|_| {
            let placements = Vec::from_iter((0..segment_count).map(|_| self.draw_placement()));
            (estimate_placement_cost(&placements, AvailabilityTier::ALWAYS_ON, 6), placements)
        });
        let (_, placements) = blobs.min_by(|a, b| a.0.total_cmp(&b.0)).unwrap();
        self.writers[writer_index] = Writer { start, ..Writer::default() };
        for (chain_index, peers) in placements.into_iter().enumerate() {
            let candidates = Vec::from_iter(peers.iter().map(|peer| peer.peer_id.0 as usize));
            let chain = Chain::new(candidates.iter().copied().map(build_contact).collect(), 6)
                .with_tiers(peers.iter().map(|peer| (peer.peer_id, peer.tier)).collect());
            let (holders, all_holders) = Default::default();
            self.writers[writer_index].chains.push(ModelChain {
                chain,
                candidates,
                holders,
                all_holders,
            });
            self.update_chain(writer_index, chain_index, BootTime::ZERO);
        }
    }

    /// Refreshes the loads of a chain, and applies the reports of its full holders with an earlier writer.
    fn update_chain(&mut self, writer_index: usize, chain_index: usize, now: BootTime) {
        let (Writer { loads, chains, .. }, penalties) =
            (&mut self.writers[writer_index], Penalties::default());
        let ModelChain { chain, candidates, holders, all_holders } = &mut chains[chain_index];
        for &index in candidates.iter().filter(|_| self.policy.queries_loads) {
            let chain_count = self.users[index].iter().filter(|it| **it != writer_index).count();
            let load = HolderLoad { chain_count: chain_count as u8, other_traffic: None };
            chain.remote_loads.lock().record_reply(PeerId(index as u128), Some(load));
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
        let selected = Vec::from_iter(selected.iter().map(|holder| holder.peer_id.0 as usize));
        let count_best =
            |peers: &[usize]| peers.iter().filter(|it| self.is_always_on[**it]).count();
        assert!(count_best(&selected) >= count_best(candidates).min(4), "a chain has lost a tier");
        for &index in holders.iter().filter(|it| !selected.contains(it)) {
            let position = self.users[index].iter().position(|it| *it == writer_index);
            self.users[index].remove(position.unwrap());
        }
        for &index in selected.iter().filter(|it| !holders.contains(it)) {
            self.users[index].push(writer_index);
        }
        all_holders.extend(&selected);
        *holders = selected;
    }

    /// Raises the rate of all chains together, and stops those of a writer once one of its links is full.
    fn advance_transfers(&mut self) {
        self.link_usage.fill(0.0);
        let mut chain_counts = Vec::from_iter(self.users.iter().map(|users| users.len() as f64));
        let mut rising = Vec::from_iter(self.writers.iter_mut());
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

    fn finish_file(&mut self, writer_index: usize, time: f64, figures: &mut Figures) {
        let Writer { chains, start, .. } = &self.writers[writer_index];
        figures.slowdowns.push((time - start) * WRITER_LINK / chains.len() as f64);
        for ModelChain { holders, all_holders, .. } in chains {
            figures.segment_count += 1;
            figures.holder_count += all_holders.len();
            figures.deficient_count +=
                usize::from(holders.iter().filter(|it| self.is_always_on[**it]).count() < 4);
            holders.iter().for_each(|&index| self.users[index].retain(|it| *it != writer_index));
        }
    }
}

/// Returns the median slowdown, and the mean number of holders of a segment.
fn simulate_ingest(policy: Policy, writer_count: usize, seed_count: u64) -> (f64, f64) {
    let mut figures = Figures::default();
    for seed in 0..seed_count {
        let mut random = SmallRng::seed_from_u64(seed);
        let is_always_on = (0..PEER_COUNT).map(|_| random.random_bool(0.35)).collect();
        let (users, link_usage) = (vec![vec![]; PEER_COUNT], vec![0.0; PEER_COUNT]);
        let writers = (0..writer_count).map(|_| Writer::default()).collect();
        let mut model = Model { policy, random, is_always_on, users, link_usage, writers };
        (0..writer_count).for_each(|index| model.start_file(index, 0.0));
        for step in 1..=500 {
            let time = step as f64 * TIME_STEP;
            model.advance_transfers();
            for index in 0..writer_count {
                if model.writers[index].progress >= 1.0 - 1e-9 {
                    model.finish_file(index, time, &mut figures);
                    model.start_file(index, time);
                } else if (step + index) % REPORT_INTERVAL == 0 {
                    let now = BootTime::ZERO + Duration::from_secs_f64(time);
                    let chain_count = model.writers[index].chains.len();
                    (0..chain_count).for_each(|it| model.update_chain(index, it, now));
                }
            }
        }
    }
    figures.slowdowns.sort_by(f64::total_cmp);
    let [median, p90, max] =
        [50, 90, 100].map(|it| figures.slowdowns[(figures.slowdowns.len() - 1) * it / 100]);
    let [holder_count, deficient_share] = [figures.holder_count, figures.deficient_count]
        .map(|count| count as f64 / figures.segment_count as f64);
    println!(
        "{writer_count} writers, {policy:?}: slowdown {median:.2}, p90 {p90:.2}, max {max:.1}; \
         {holder_count:.2} holders; {deficient_share:.3} of the segments below 4 always-on copies"
    );
    (median, holder_count)
}

#[test]
fn choice_of_blobs_and_holders_speeds_up_concurrent_writers_with_fewer_holders() {
    let [blind, informed] =
        [(false, 1), (true, BLOB_CHOICE_COUNT)].map(|(queries_loads, blob_count)| {
            simulate_ingest(Policy { queries_loads, blob_count }, 32, 1)
        });
    assert!(informed.0 < 0.8 * blind.0 && informed.1 < blind.1, "{blind:?}, {informed:?}");
}

#[test]
#[ignore = "it only prints figures"]
fn print_policies() {
    for writer_count in [1, 32, 64] {
        for (queries_loads, blob_count) in
            [(false, 1), (true, 1), (false, 8), (true, 8), (true, 32)]
        {
            simulate_ingest(Policy { queries_loads, blob_count }, writer_count, 3);
        }
    }
}
