//! A running cluster with its data, its readers and its links.

use std::time::Duration;

use heronfs_check::figures::{Histogram, Sample};
use heronfs_peer::uptime::UptimeRating;
use heronfs_proto::{ChunkSize, Incarnation, MIN_COPIES, VolumeId};
use heronfs_replica::{Policy, ReplicaConfig};
use heronfs_ring::{NEAR_NEIGHBORS_PER_SIDE, PeerInfo};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::census::Census;
use super::dataset::Dataset;
use super::habits::assign_tiers;
use super::index_load::IndexLoad;
use super::options::{CampusOptions, PolicyName, Schedule};
use super::probes::{VOLUME_NAMES, create_volumes};
use super::readers::MeasuredJobs;
use crate::data_plane::Profile;
use crate::{HostId, OperationHandle, PeerRole, PeerSettings, Simulation, SimulationConfig};

pub const STEP: Duration = Duration::from_secs(1);
/// A measured job starts its next read at a multiple of this.
const TICK: Duration = Duration::from_millis(100);
/// This is less than the time of a chunk on a link or on a spinning disk.
const PULL_TICK: Duration = Duration::from_millis(25);
/// The capacity of a building's uplink, in host links.
const BUILDING_LINK_COUNT: u32 = 10;
/// The capacity of a server, in workstations.
const SERVER_FACTOR: u64 = 50;
const SAMPLE_INTERVAL_SECONDS: u64 = 5;
const MIN_CAPACITY_BYTES: f64 = 100e9;
/// The peers start in ring order within this time, so that few snapshots are in memory at once.
const START_DURATION: Duration = Duration::from_secs(3);
/// The cluster runs for this long before a scenario starts.
const WARM_UP: Duration = Duration::from_secs(20);

pub struct Campus {
    pub simulation: Simulation,
    pub dataset: Dataset,
    pub census: Census,
    pub jobs: MeasuredJobs,
    /// The samples since the scenario started.
    pub timeline: Vec<Sample>,
    /// The last step at which a chunk with a live copy had fewer than 3, or any count was outside 3 to 6.
    pub last_shortage_time: Duration,
    pub last_out_of_range_time: Duration,
    /// The last step by which a chunk was pulled or dropped.
    pub last_change_time: Duration,
    /// Element `i` is the sum of the seconds that each chunk has had `i` copies.
    pub chunk_seconds: Histogram,
    /// Each step's time, and the result of [`Census::count_endangered_files`] if it is not empty.
    pub exposures: Vec<(Duration, Vec<(HostId, usize)>)>,
    change_count: u64,
    pub index_load: IndexLoad,
    busy_links: Vec<[bool; 2]>,
    next_tick_time: Duration,
}

impl Campus {
    /// Places the data, starts the peers and lets the ring form.
    /// `get_rating` gives the rating that each peer had when the data was written.
    pub fn start(
        options: &CampusOptions,
        mut config: SimulationConfig,
        get_rating: impl Fn(HostId) -> UptimeRating,
    ) -> Self {
        config.parameters.target_copies = options.copies;
        config.index_peer_count = options.index_peers.map_or(usize::MAX, |count| count as usize);
        config.hardware = Profile {
            zone_link_count: Some(BUILDING_LINK_COUNT),
            has_local_peers: true,
            disk_time: Duration::from_micros(options.chunk_read_micros),
            pull_tick: PULL_TICK,
            ..Profile::GIGABIT
        };
        config.configure_replica = match options.policy {
            PolicyName::PullBelowThree => |_| {},
            PolicyName::PullBelowFour => {
                |config: &mut ReplicaConfig| config.policy = Policy::PullBelowFour
            }
            PolicyName::Naive => |config: &mut ReplicaConfig| config.policy = Policy::Naive,
        };
        let mut simulation = Simulation::new(config);
        simulation.checks_drops = options.policy != PolicyName::Naive;
        let volume_ids: Vec<_> = VOLUME_NAMES.iter().map(|name| VolumeId::new(name, 0)).collect();
        let dataset = Dataset::generate(options.files, &volume_ids, simulation.random());
        let peer_count = options.peers as usize;
        let stored_bytes =
            dataset.count_chunks() * ChunkSize::DEFAULT.bytes() * u64::from(options.copies);
        let add_peer = |index| {
            let settings = build_settings(options, stored_bytes, index, get_rating(HostId(index)));
            let host_id = simulation.add_peer(settings.clone());
            let PeerSettings { zone, capacity_bytes, .. } = settings;
            let info = PeerInfo::new(simulation.get_contact(host_id), Incarnation(0));
            PeerInfo { zone, capacity_bytes, host_id: index as u64, ..info }
        };
        let mut peers: Vec<_> = (0..peer_count).map(add_peer).collect();
        peers.sort_by_key(PeerInfo::peer_id);
        store_neighbors(&mut simulation, &peers);
        if options.servers > 0 {
            heronfs_ring::settle_positions(&mut peers, heronfs_proto::MAX_POSITION_COUNT);
        }
        for peer in &peers {
            simulation
                .set_stored_positions(HostId(peer.host_id as usize), peer.extra_position_count);
        }
        let ring_order: Vec<_> = peers.iter().map(|peer| HostId(peer.host_id as usize)).collect();
        assign_tiers(&mut peers, &Vec::from_iter(ring_order.iter().copied().map(get_rating)));
        dataset.place_copies(&mut simulation, peers, options.copies);

        simulation.data_plane.files = dataset.list_blobs();
        simulation.advance_time(STEP);
        let repair_threshold = MIN_COPIES + u8::from(options.policy == PolicyName::PullBelowFour);
        let mut campus = Self {
            census: Census::new(&dataset, peer_count, repair_threshold),
            next_tick_time: simulation.now() + TICK,
            simulation,
            dataset,
            jobs: MeasuredJobs::default(),
            timeline: Vec::new(),
            last_shortage_time: Duration::ZERO,
            last_out_of_range_time: Duration::ZERO,
            last_change_time: Duration::ZERO,
            chunk_seconds: Histogram::default(),
            exposures: Vec::new(),
            change_count: 0,
            index_load: IndexLoad::default(),
            busy_links: vec![[false; 2]; peer_count],
        };
        for (index, host_id) in (0..).zip(ring_order) {
            campus.advance_to(STEP + START_DURATION * index / options.peers);
            campus.simulation.start_peer(host_id);
        }
        campus.advance_to(WARM_UP / 2);
        let founding = create_volumes(&mut campus.simulation);
        campus.advance_to(WARM_UP);
        assert!(founding.is_finished(), "the volumes are not founded after {:?}", WARM_UP / 2);
        campus.timeline.clear();
        campus.index_load = IndexLoad::default();
        campus.chunk_seconds = Histogram::default();
        campus
    }

    /// Replaces the rating of every peer.
    pub fn set_ratings(&mut self, get_rating: impl Fn(HostId) -> UptimeRating) {
        // A peer looks for habits at each report of its host, so the second sees the others' new ratings.
        for _ in 0..2 {
            for host_id in self.simulation.list_peers() {
                self.simulation.update_settings(host_id, |it| it.uptime = get_rating(host_id));
            }
            self.advance_to(self.simulation.now() + STEP);
        }
    }

    pub fn count_peers(&self) -> usize {
        self.busy_links.len()
    }

    pub fn advance_to(&mut self, time: Duration) {
        while self.next_tick_time <= time {
            self.simulation.advance_time(self.next_tick_time - self.simulation.now());
            self.next_tick_time += TICK;
            self.jobs.restart_reads(&mut self.simulation.data_plane);
            if self.simulation.now().as_nanos().is_multiple_of(STEP.as_nanos()) {
                self.report_busy_links();
                self.record_step();
            }
        }
        self.simulation.advance_time(time.saturating_sub(self.simulation.now()));
    }

    /// Advances in steps until `condition` holds, or until `deadline`.
    pub fn advance_until(&mut self, deadline: Duration, condition: impl Fn(&Self) -> bool) {
        while self.simulation.now() < deadline && !condition(self) {
            self.advance_to(deadline.min(self.simulation.now() + STEP));
        }
    }

    /// Advances in steps until all `handles` have a result, and returns the results.
    pub fn wait_for_operations<T>(&mut self, handles: Vec<OperationHandle<T>>) -> Vec<T> {
        while !handles.iter().all(OperationHandle::is_finished) {
            self.advance_to(self.simulation.now() + STEP);
        }
        handles.into_iter().map(|handle| self.simulation.wait_for_operation(handle)).collect()
    }

    /// Applies `action` to each host at its time, and returns the last time.
    pub fn run_schedule(
        &mut self,
        schedule: &Schedule,
        action: impl Fn(&mut Self, HostId),
    ) -> Duration {
        let start_time = self.simulation.now();
        for &(offset, host_id) in schedule {
            self.advance_to(start_time + offset);
            action(self, host_id);
        }
        self.simulation.now()
    }

    /// Cuts a peer's power. The census runs at that instant, so it misses no outage of a chunk.
    pub fn power_off(&mut self, host_id: HostId) {
        self.census.update_counts(&self.simulation, &self.dataset);
        self.simulation.power_off(host_id);
        self.census.update_counts(&self.simulation, &self.dataset);
    }

    pub fn count_pulled_bytes(&self) -> u64 {
        self.simulation.counters().pulled_chunk_count * ChunkSize::DEFAULT.bytes()
    }

    /// Returns the number of pulls and drops so far.
    pub fn count_changes(&self) -> u64 {
        let counters = self.simulation.counters();
        counters.pulled_chunk_count + counters.dropped_chunk_count
    }

    /// Counts the chunks that are on no disk, whether its peer runs or not.
    pub fn count_lost_chunks(&self) -> u32 {
        let count_lost = |&(segment_id, chunks): &(_, u64)| {
            let copies = self.simulation.list_segment_copies(segment_id);
            copies.fold(chunks, |lost, (_, held)| lost & !held).count_ones()
        };
        self.dataset.segments.iter().map(count_lost).sum()
    }

    fn report_busy_links(&mut self) {
        for (index, flags) in self.busy_links.iter_mut().enumerate() {
            if std::mem::replace(flags, self.simulation.data_plane.sample_link(index)) != *flags {
                self.simulation
                    .update_settings(HostId(index), |settings| settings.busy_flags = *flags);
            }
        }
    }

    fn record_step(&mut self) {
        let now = self.simulation.now();
        self.index_load.record_counters(now, self.simulation.counters());
        self.census.update_counts(&self.simulation, &self.dataset);
        if self.census.count_below_minimum() > 0 {
            self.last_shortage_time = now;
        }
        for (total, chunk_count) in self.chunk_seconds.iter_mut().zip(self.census.histogram) {
            *total += chunk_count * STEP.as_secs();
        }
        if self.census.histogram[1] > 0 {
            self.exposures
                .push((now, self.census.count_endangered_files(&self.simulation, &self.dataset)));
        }
        if self.census.count_out_of_range() > 0 {
            self.last_out_of_range_time = now;
        }
        if self.change_count != self.count_changes() {
            (self.change_count, self.last_change_time) = (self.count_changes(), now);
        }
        if now.as_secs().is_multiple_of(SAMPLE_INTERVAL_SECONDS) {
            self.timeline.push(Sample {
                seconds: now.saturating_sub(WARM_UP).as_secs(),
                running_peer_count: self.census.count_running_peers(),
                pulled_bytes: self.count_pulled_bytes(),
                histogram: self.census.histogram,
            });
            tracing::info!(sample = ?self.timeline.last());
        }
    }
}

/// Draws a time within `window` for each host. `random` is not the simulator's generator, so that
/// the times do not depend on the product's code.
pub fn draw_schedule(host_ids: &[HostId], window: Duration, random: &mut ChaCha8Rng) -> Schedule {
    let window = window.max(Duration::from_nanos(1));
    let mut schedule: Schedule =
        host_ids.iter().map(|&id| (random.random_range(Duration::ZERO..window), id)).collect();
    schedule.sort();
    schedule
}

/// Gives each of `peers`, which are in ring order, the neighbors that it had when the data was
/// written. A restart is much cheaper to simulate than a first join.
fn store_neighbors(simulation: &mut Simulation, peers: &[PeerInfo]) {
    let radius = NEAR_NEIGHBORS_PER_SIDE.min(peers.len() / 2);
    for (index, peer) in peers.iter().enumerate() {
        let indexes =
            (1..=radius).flat_map(|offset| [index + offset, index + peers.len() - offset]);
        let contacts = indexes.map(|index| peers[index % peers.len()].contact).collect();
        simulation.set_recent_neighbors(HostId(peer.host_id as usize), contacts);
    }
}

pub fn build_settings(
    options: &CampusOptions,
    stored_bytes: u64,
    index: usize,
    uptime: UptimeRating,
) -> PeerSettings {
    let mean_bytes = stored_bytes as f64 / f64::from(options.peers);
    // Each building has all three sizes, unless the number of buildings is a multiple of 3.
    let capacity_bytes = if let Some(gigabytes) = options.capacity_gb {
        f64::from(gigabytes) * 1e9
    } else if options.uneven_disks {
        mean_bytes / 0.5 * [4.0, 2.0, 1.0][index % 3] * 3.0 / 7.0
    } else {
        (mean_bytes * 4.0).max(MIN_CAPACITY_BYTES)
    };
    let zone = options.get_building(HostId(index)).map(|building| format!("building-{building}"));
    PeerSettings {
        role: PeerRole::Index,
        max_position_count: heronfs_proto::MAX_POSITION_COUNT,
        zone: zone.unwrap_or_default(),
        capacity_bytes: capacity_bytes as u64
            * if index < options.servers { SERVER_FACTOR } else { 1 },
        uptime,
        busy_flags: [false; 2],
    }
}
