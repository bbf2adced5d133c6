//! Twelve weeks of changing habits, without messages or time. The product's code rates each peer,
//! places each copy and selects each move.

use std::collections::BTreeSet;

use heronfs_check::figures::Report;
use heronfs_proto::{
    ChunkSize, Contact, Incarnation, MAX_COPIES, MIN_COPIES, PeerId, RingKey, VolumeId,
};
use heronfs_replica::{PeerClass as SpaceClass, RankPurpose, Ranking};
use heronfs_replica::{rank_for_placement, select_tier_move};
use heronfs_ring::{PLACEMENT_PEERS_PER_SIDE, PeerInfo, SWARM_PEERS_PER_SIDE};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cluster::build_settings;
use super::dataset::Dataset;
use super::habits::{Habit, PeerClass, Population, WEEK, assign_tiers};
use super::options::{CampusOptions, Outage, WeeksOptions};
use crate::HostId;

const WEEK_COUNT: usize = 12;
/// After the first pass, moves may take 3 TB a week for every 24,000 files.
const MAX_WEEKLY_TERABYTES_PER_FILE: f64 = 3.0 / 24_000.0;

struct Segment {
    key: RingKey,
    bytes: u64,
    holders: Vec<usize>,
}

/// A peer's index is its position on the ring, and its `host_id`.
struct Model {
    peers: Vec<PeerInfo>,
    segments: Vec<Segment>,
    copy_count: usize,
}

pub fn run_weeks(options: &CampusOptions, weeks: &WeeksOptions, seed: u64) -> Report {
    let options = &options.with_default_buildings();
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let always_on_share = weeks.habits.always_on_share;
    let draw_habit = |_| {
        let class = match weeks.without_habits {
            true => PeerClass::Random,
            false => PeerClass::draw(always_on_share, random),
        };
        match weeks.habits.new_peers {
            true => Habit::new(class),
            false => Habit::draw(class, always_on_share, random),
        }
    };
    let habits = (0..options.peers).map(draw_habit).collect();
    let mut population = Population::new(&weeks.habits, habits, random);
    let dataset = Dataset::generate(options.files, &[VolumeId::new("data", 0)], random);
    let (mut model, host_ids) = Model::new(options, &dataset, random);
    let indexes = 0..model.peers.len();
    let initial_ratings = indexes.clone().map(|index| population.get_initial_rating(index));
    assign_tiers(&mut model.peers, &Vec::from_iter(initial_ratings));
    model.upload_segments(&dataset);

    let run_day = |model: &mut Model, population: &Population<'_>| {
        let ratings = Vec::from_iter(indexes.clone().map(|index| population.get_rating(index)));
        assign_tiers(&mut model.peers, &ratings);
        model.move_copies()
    };
    let mut report = Report::default();
    let first_pass = run_day(&mut model, &population);
    report.add_figure("first_pass_tb", first_pass.iter().sum::<f64>() / 1e12);
    report.add_figure("largest_first_pass_gb", first_pass.into_iter().fold(0.0, f64::max) / 1e9);
    let (mut move_bytes, mut repair_bytes) = ([0.0; WEEK_COUNT], 0.0);
    for week_bytes in &mut move_bytes {
        population.habits.iter_mut().for_each(|it| it.draw_weekly_change(always_on_share, random));
        for (period, night_count) in WEEK {
            let draw_night = |habit: &mut Habit| {
                let is_off = random.random_bool(habit.class.get_off_probability(period));
                habit.record_nights(night_count, is_off);
                !is_off
            };
            repair_bytes +=
                model.run_night(&Vec::from_iter(population.habits.iter_mut().map(draw_night)));
            *week_bytes += run_day(&mut model, &population).iter().sum::<f64>();
        }
    }
    tracing::info!(?move_bytes);
    let file_count = f64::from(options.files);
    let limit = if weeks.without_habits { 0.0 } else { MAX_WEEKLY_TERABYTES_PER_FILE * file_count };
    // The first pass of new peers lasts until their histories are complete.
    let later_bytes = move_bytes[if weeks.habits.new_peers { 4 } else { 0 }..].iter().copied();
    report.check_figure("max_weekly_move_tb", later_bytes.fold(0.0, f64::max) / 1e12, limit);
    report.add_figure(
        "mean_weekly_move_tb",
        move_bytes.iter().sum::<f64>() / 1e12 / WEEK_COUNT as f64,
    );
    report.add_figure("mean_weekly_repair_tb", repair_bytes / 1e12 / WEEK_COUNT as f64);
    for (name, outage) in [
        ("instant_weeknight_files", Outage::Weeknight),
        ("instant_weekend_files", Outage::Weekend),
        ("instant_holiday_files", Outage::Holiday),
        ("instant_buildings_files", Outage::WeeknightAndBuildings),
        ("power_cut_files", Outage::PowerCut),
    ] {
        // The result depends much on which buildings fail, so each takes its turn.
        let building_count = options.buildings.filter(|_| outage == Outage::WeeknightAndBuildings);
        let building_count = building_count.unwrap_or(1).max(1);
        let estimate_files = |offset: usize| {
            model.estimate_unavailable_files(&dataset, |index| {
                let building = options.get_building(HostId(host_ids[index].0 + offset));
                outage.get_off_probability(population.habits[index].class, building)
            })
        };
        let total_count: f64 = (0..building_count).map(estimate_files).sum();
        report.add_figure(name, total_count / building_count as f64);
    }
    model.report_spread(&dataset, &mut report);
    report
}

impl Model {
    /// Returns a ring without copies, and the host of each peer.
    fn new(
        options: &CampusOptions,
        dataset: &Dataset,
        random: &mut ChaCha8Rng,
    ) -> (Self, Vec<HostId>) {
        let mut ids = Vec::from_iter((0..options.peers as usize).map(|it| (random.random(), it)));
        ids.sort_unstable();
        let stored_bytes =
            dataset.count_chunks() * ChunkSize::DEFAULT.bytes() * u64::from(options.copies);
        let build_peer = |(host_id, &(id, host_index)): (u64, _)| {
            let settings = build_settings(options, stored_bytes, host_index, Default::default());
            let contact = Contact { peer_id: PeerId(id), address: ([0; 4], 0).into() };
            let (zone, capacity_bytes) = (settings.zone, settings.capacity_bytes);
            PeerInfo { zone, capacity_bytes, host_id, ..PeerInfo::new(contact, Incarnation(0)) }
        };
        let peers = (0..).zip(&ids).map(build_peer).collect();
        let model = Self { peers, segments: Vec::new(), copy_count: options.copies.into() };
        (model, ids.into_iter().map(|(_, host_index)| HostId(host_index)).collect())
    }

    /// Returns the swarm of `key` among the peers for which `is_live` holds.
    fn list_members(&self, key: RingKey, is_live: impl Fn(usize) -> bool) -> Vec<&PeerInfo> {
        let count = self.peers.len();
        let successor = self.peers.partition_point(|peer| peer.peer_id().ring_key() < key);
        let clockwise = (0..count).map(|offset| (successor + offset) % count);
        let others = clockwise.clone().rev().filter(|&index| is_live(index));
        let pairs = clockwise.filter(|&index| is_live(index)).zip(others);
        let indexes = pairs.take(SWARM_PEERS_PER_SIDE).flat_map(<[usize; 2]>::from);
        indexes.map(|index| &self.peers[index]).collect()
    }

    fn set_holders(&mut self, segment_index: usize, holders: Vec<usize>) {
        let segment = &mut self.segments[segment_index];
        segment.holders.iter().for_each(|&index| self.peers[index].used_bytes -= segment.bytes);
        holders.iter().for_each(|&index| self.peers[index].used_bytes += segment.bytes);
        segment.holders = holders;
    }

    fn upload_segments(&mut self, dataset: &Dataset) {
        for (index, &(segment_id, chunks)) in dataset.segments.iter().enumerate() {
            let key = segment_id.ring_key();
            let members = self.list_members(key, |_| true);
            let find_index = |contact: Contact| {
                self.peers.partition_point(|peer| peer.peer_id() < contact.peer_id)
            };
            let contacts =
                rank_for_placement(key, ChunkSize::DEFAULT, members.iter().map(|&it| (it, true)));
            let holders = contacts.take(self.copy_count).map(find_index).collect();
            let bytes = u64::from(chunks.count_ones()) * ChunkSize::DEFAULT.bytes();
            self.segments.push(Segment { key, bytes, holders: Vec::new() });
            self.set_holders(index, holders);
        }
    }

    /// Pulls until `count` live peers hold the segment at `index`. Returns the bytes.
    fn add_copies(&mut self, index: usize, count: usize, is_live: impl Fn(usize) -> bool) -> f64 {
        let Segment { key, bytes, ref holders } = self.segments[index];
        let live_holders = holders.iter().filter(|&&it| is_live(it));
        let missing_count = count.saturating_sub(live_holders.clone().count());
        let members = self.list_members(key, &is_live);
        let mut ranking = Ranking::new(key, RankPurpose::Pull, members.iter().copied());
        let is_repair = count <= MIN_COPIES.into();
        for (position, peer) in members.into_iter().enumerate() {
            let has_room = is_repair || SpaceClass::from(peer) == SpaceClass::HasRoom;
            if has_room && !holders.contains(&(peer.host_id as usize)) {
                let is_preferred = is_repair || position < 2 * PLACEMENT_PEERS_PER_SIDE;
                ranking.add_receiver(peer, bytes, is_preferred, false, 1.0);
            }
        }
        live_holders.for_each(|&holder| ranking.count_copy(&self.peers[holder]));
        let receivers = Vec::from_iter(ranking.take(missing_count).map(|it| it.host_id as usize));
        self.set_holders(index, [holders.as_slice(), &receivers].concat());
        (receivers.len() as u64 * bytes) as f64
    }

    /// Repairs while only the peers with `live_flags` run, and then drops the surplus and moves the
    /// copies of guests. Returns the bytes pulled.
    fn run_night(&mut self, live_flags: &[bool]) -> f64 {
        let mut pulled_bytes = 0.0;
        for index in 0..self.segments.len() {
            let live_count =
                self.segments[index].holders.iter().filter(|&&it| live_flags[it]).count();
            if !(1..MIN_COPIES.into()).contains(&live_count) {
                continue;
            }
            pulled_bytes += self.add_copies(index, MIN_COPIES.into(), |it| live_flags[it]);
            let Segment { key, ref holders, .. } = self.segments[index];
            let members = self.list_members(key, |_| true);
            let mut ranking = Ranking::new(key, RankPurpose::Keep, members.iter().copied());
            for member in members.into_iter().filter(|it| holders.contains(&(it.host_id as usize)))
            {
                ranking.add_keeper(member, 0);
            }
            let keepers = ranking.take(MAX_COPIES.into()).map(|it| it.host_id as usize).collect();
            self.set_holders(index, keepers);
            pulled_bytes += self.add_copies(index, self.copy_count, |_| true);
        }
        pulled_bytes
    }

    /// Moves one copy of each segment in turn, until none is left to move. Returns the bytes that
    /// each peer has given up.
    fn move_copies(&mut self) -> Vec<f64> {
        let mut moved_bytes = vec![0.0; self.peers.len()];
        let mut indexes = Vec::from_iter(0..self.segments.len());
        while !indexes.is_empty() {
            indexes.retain(|&index| {
                let Segment { key, bytes, ref holders } = self.segments[index];
                let peers = Vec::from_iter(holders.iter().map(|&holder| &self.peers[holder]));
                let members = self.list_members(key, |_| true);
                let Some(tier_move) = select_tier_move(key, bytes, &members, &peers) else {
                    return false;
                };
                let (mover, count) = (tier_move.mover.host_id as usize, holders.len());
                self.set_holders(
                    index,
                    holders.iter().copied().filter(|it| *it != mover).collect(),
                );
                moved_bytes[mover] += self.add_copies(index, count, |_| true);
                true
            });
        }
        moved_bytes
    }

    fn estimate_unavailable_files(
        &self,
        dataset: &Dataset,
        get_off_probability: impl Fn(usize) -> f64 + Copy,
    ) -> f64 {
        let compute_availability = |segment: &Segment| {
            1.0 - segment.holders.iter().copied().map(get_off_probability).product::<f64>()
        };
        let file_risks = dataset.files.iter().map(|indexes| {
            1.0 - self.segments[indexes.clone()].iter().map(compute_availability).product::<f64>()
        });
        file_risks.sum()
    }

    fn report_spread(&self, dataset: &Dataset, report: &mut Report) {
        let count_holders = |segments: &[Segment]| {
            BTreeSet::from_iter(segments.iter().flat_map(|segment| &segment.holders)).len()
        };
        let holder_counts =
            dataset.files.iter().map(|it| count_holders(&self.segments[it.clone()]));
        let mean_count = holder_counts.sum::<usize>() as f64 / dataset.files.len() as f64;
        report.add_figure("holders_per_file", mean_count);
        let used_shares =
            self.peers.iter().map(|it| it.used_bytes as f64 / it.capacity_bytes as f64);
        report.add_figure("max_used_share", used_shares.fold(0.0, f64::max));
        let has_four_copies = |segment: &&Segment| {
            let tiers = segment.holders.iter().map(|&it| self.peers[it].get_availability_tier());
            tiers.filter(|tier| tier.stays_on()).count() >= 4
        };
        let covered_count = self.segments.iter().filter(has_four_copies).count();
        report
            .add_figure("share_with_4_staying", covered_count as f64 / self.segments.len() as f64);
    }
}
