//! Readers whose links are many times those of the holders, with files of 1 to 4 GiB on cold disks.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use heronfs_exchange::ReadProfile;
use heronfs_sim::data_plane::{DataPlane, Profile, ReadRequest};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, IteratorRandom};
use rayon::prelude::*;

use crate::reads::{
    Placement, SEGMENT_BLOCKS, create_plane, find_worst, get_bitmap, get_disk_ratio, is_selected,
};

const GIB_BLOCKS: u32 = 16_384;
const BLOCKS_PER_MIB: u64 = 16;
/// A disk's time for a chunk, relative to the link's: 150 MiB/s beside 1 Gbit/s.
const DISK_FACTOR: f64 = 0.76;

/// Closed-loop jobs on fast hosts, while holders power off or become slow.
#[derive(Clone)]
struct FastReaders {
    profile: Profile,
    holder_count: usize,
    /// The readers' hosts are holders too.
    has_local_holders: bool,
    zone_count: usize,
    fast_host_count: usize,
    link_factor: u32,
    jobs_per_host: usize,
    reads_per_job: usize,
    /// Further readers, each with a holder's link and one job that reads ranges of 256 MiB.
    slow_host_count: usize,
    /// With `None`, each read has a file of its own.
    file_count: Option<usize>,
    /// The jobs choose files with Zipf popularity, instead of in turn.
    zipf_exponent: Option<f64>,
    seed_count: u64,
    file_blocks: Range<u32>,
    stripe_width: u32,
    /// The consumer stops after this many blocks.
    max_block_count: u64,
    /// The consumer's rate, as a multiple of the link's.
    consumer_factor: f64,
    uses_peer: bool,
    off_fraction: f64,
    /// The faults are spread over this many reads, of which the first half precedes the jobs.
    fault_period_factor: u32,
    /// The holders among which a segment's 6 copies are divided: 6 or 12.
    segment_holder_count: usize,
    /// Each chunk keeps this many holders that stay on.
    min_live_count: usize,
    /// The fraction of the holders whose uplink falls to 5%, and of those whose disk stalls for 5 s.
    throttled_fraction: f64,
    disk_slowdowns: &'static [f64],
}

#[derive(Default)]
struct Figures {
    /// Relative to an equal part of the host's link for each job.
    slowdowns: Vec<f64>,
    /// Each slowdown, divided by the least that the file's live holders allow.
    excess_slowdowns: Vec<f64>,
    slow_host_slowdowns: Vec<f64>,
    /// The slowdown, the file and the profile of each fast read.
    profiles: Vec<(f64, usize, ReadProfile)>,
    peak_mib: u64,
    disk_ratio: f64,
    /// The blocks that crossed the readers' links, for each one that was consumed.
    link_ratio: f64,
    /// The part of those that other readers sent.
    reader_fraction: f64,
}

impl FastReaders {
    fn create_night() -> Self {
        Self {
            profile: Profile::GIGABIT.with_disks(DISK_FACTOR),
            holder_count: 400,
            has_local_holders: false,
            zone_count: 1,
            fast_host_count: 3,
            link_factor: 10,
            jobs_per_host: 1,
            reads_per_job: 4,
            slow_host_count: 0,
            file_count: None,
            zipf_exponent: None,
            seed_count: 6,
            file_blocks: GIB_BLOCKS..GIB_BLOCKS * 3 / 2,
            stripe_width: 1,
            max_block_count: u64::MAX,
            consumer_factor: 4.0,
            uses_peer: false,
            off_fraction: 0.2,
            fault_period_factor: 10,
            segment_holder_count: 6,
            min_live_count: 3,
            throttled_fraction: 0.0,
            disk_slowdowns: &[1.0],
        }
    }

    /// Returns the slowdown that the holders' `rates` impose on a file: all together, and in each segment.
    fn compute_bound(&self, block_count: u32, holder_hosts: &[Vec<usize>], rates: &[f64]) -> f64 {
        let link_rate = f64::from(self.link_factor) / self.jobs_per_host as f64;
        let get_bound = |hosts: BTreeSet<&usize>, count: u32| {
            let rate: f64 = hosts.into_iter().map(|&host| rates[host]).sum();
            link_rate / rate * f64::from(count) / f64::from(block_count)
        };
        let counts = (0..).map(|index| SEGMENT_BLOCKS.min(block_count - index * SEGMENT_BLOCKS));
        let bounds = holder_hosts
            .iter()
            .zip(counts)
            .map(|(hosts, count)| get_bound(hosts.iter().collect(), count));
        bounds.fold(
            get_bound(holder_hosts.iter().flatten().collect(), block_count).max(1.0),
            f64::max,
        )
    }

    fn run_reads(&self, seed: u64) -> Figures {
        let reader_count = self.fast_host_count + self.slow_host_count;
        let first_holder = if self.has_local_holders { 0 } else { reader_count };
        let holders = first_holder..reader_count + self.holder_count;
        let mut plane = create_plane(self.profile, holders.end, self.zone_count, seed);
        (0..self.fast_host_count).for_each(|host| plane.set_link_factor(host, self.link_factor));
        let block_time = self.profile.block_time / self.link_factor;
        let read_time = block_time * self.file_blocks.start * self.jobs_per_host as u32;
        let count_holders = |fraction| (self.holder_count as f64 * fraction) as usize;
        let off_hosts =
            (reader_count..holders.end).sample(&mut plane.rng, count_holders(self.off_fraction));
        let fault_period = read_time * self.fault_period_factor;
        // What each host can send in the end, as a fraction of its link.
        let mut rates = vec![0.0; holders.end];
        for host in holders.clone() {
            let slowdown = *self.disk_slowdowns.choose(&mut plane.rng).expect("a disk has a speed");
            plane.set_disk_slowdown(host, slowdown);
            let delay = fault_period.mul_f64(plane.rng.random()).saturating_sub(fault_period / 2);
            if off_hosts.contains(&host) {
                plane.power_off(host, delay);
            } else if plane.rng.random_bool(self.throttled_fraction) {
                plane.throttle_uplink(host, delay, 20);
            } else if plane.rng.random_bool(self.throttled_fraction) {
                plane.stall_disk(host, delay, Duration::from_secs(5));
            } else {
                let link_time = self.profile.block_time * 64;
                rates[host] =
                    link_time.div_duration_f64(self.profile.disk_time.mul_f64(slowdown)).min(1.0);
            }
        }
        let job_count = self.fast_host_count * self.jobs_per_host;
        let read_count = job_count * self.reads_per_job;
        let file_count = self.file_count.unwrap_or(read_count);
        let (mut placement, mut bounds) = (Placement::default(), Vec::new());
        for _ in 0..file_count {
            let block_count = plane.rng.random_range(self.file_blocks.clone());
            let count_live = |hosts: &[usize]| {
                let live = hosts.iter().enumerate().filter(|(_, host)| !off_hosts.contains(host));
                let bitmaps = Vec::from_iter(live.map(|(index, _)| get_bitmap(index, hosts.len())));
                (0..64).map(|bit| bitmaps.iter().filter(|&held| held >> bit & 1 == 1).count()).min()
            };
            let holder_hosts: Vec<_> = std::iter::repeat_with(|| {
                holders.clone().sample(&mut plane.rng, self.segment_holder_count)
            })
            .filter(|hosts| count_live(hosts) >= Some(self.min_live_count))
            .take(block_count.div_ceil(SEGMENT_BLOCKS) as usize)
            .collect();
            bounds.push(self.compute_bound(block_count, &holder_hosts, &rates));
            placement.add_file(&mut plane, block_count, holder_hosts);
        }

        let mut file_indexes = (0..file_count).cycle();
        let popularity = WeightedIndex::new(
            (1..=file_count).map(|rank| (rank as f64).powf(-self.zipf_exponent.unwrap_or(0.0))),
        )
        .unwrap();
        let mut start_job = |plane: &mut DataPlane, host, max_delay: Duration| {
            let request = if host < self.fast_host_count {
                let file_index = match self.zipf_exponent.is_some() {
                    true => plane.rng.sample(&popularity),
                    false => file_indexes.next().expect("the cycle is endless"),
                };
                ReadRequest {
                    stripe_width: self.stripe_width,
                    max_block_count: self.max_block_count,
                    consume_time: block_time.div_f64(self.consumer_factor),
                    uses_peer: self.uses_peer,
                    ..ReadRequest::new(host, file_index)
                }
            } else {
                let start = plane.rng.random_range(0..4) * SEGMENT_BLOCKS;
                let file_index = plane.rng.random_range(0..file_count);
                ReadRequest {
                    blocks: start..start + SEGMENT_BLOCKS,
                    ..ReadRequest::new(host, file_index)
                }
            };
            let delay = max_delay.mul_f64(plane.rng.random());
            plane.start_job(request, delay);
        };
        let fast_hosts = (0..job_count).map(|job| job % self.fast_host_count);
        for host in fast_hosts.chain(self.fast_host_count..reader_count) {
            start_job(&mut plane, host, read_time / 4);
        }
        let mut figures = Figures::default();
        while figures.slowdowns.len() < read_count {
            let read = placement.finish_next_read(&mut plane);
            if read.host < self.fast_host_count {
                let slowdown = read.slowdown / self.jobs_per_host as f64;
                figures.slowdowns.push(slowdown);
                figures.excess_slowdowns.push(slowdown / bounds[read.file_index]);
                figures.peak_mib = figures.peak_mib.max(read.peak_block_count / BLOCKS_PER_MIB);
                figures.profiles.push((slowdown, read.file_index, read.profile));
            } else {
                figures.slow_host_slowdowns.push(read.slowdown);
            }
            if figures.slowdowns.len() + job_count <= read_count
                || read.host >= self.fast_host_count
            {
                start_job(&mut plane, read.host, Duration::from_millis(10));
            }
        }
        let traffic = plane.traffic;
        figures.disk_ratio = get_disk_ratio(&plane);
        figures.link_ratio =
            traffic.received_block_count as f64 / traffic.delivered_block_count as f64;
        figures.reader_fraction =
            1.0 - traffic.holder_block_count as f64 / traffic.received_block_count as f64;
        figures
    }
}

fn list_scenarios() -> Vec<(&'static str, FastReaders)> {
    let night = FastReaders::create_night();
    let from_night = |change: &dyn Fn(&mut FastReaders)| {
        let mut scenario = night.clone();
        change(&mut scenario);
        scenario
    };
    let large_files = 2 * GIB_BLOCKS..4 * GIB_BLOCKS;
    // The target: 300 jobs on 75 hosts, while 43% of 4,000 peers leave in 60 s.
    let campus = FastReaders {
        profile: Profile { zone_link_count: Some(40), has_local_peers: true, ..night.profile },
        holder_count: 4000,
        zone_count: 40,
        fast_host_count: 75,
        jobs_per_host: 4,
        reads_per_job: 3,
        file_count: Some(1000),
        zipf_exponent: Some(1.0),
        seed_count: 1,
        file_blocks: GIB_BLOCKS..4 * GIB_BLOCKS,
        uses_peer: true,
        off_fraction: 0.43,
        fault_period_factor: 17,
        min_live_count: 4,
        disk_slowdowns: &[0.7, 1.0, 1.4],
        ..night.clone()
    };
    // As many readers of its most popular file for each holder, in a tenth of the events.
    let faculty = FastReaders {
        holder_count: 1000,
        zone_count: 6,
        fast_host_count: 12,
        reads_per_job: 2,
        file_count: Some(20),
        seed_count: 3,
        file_blocks: GIB_BLOCKS..2 * GIB_BLOCKS,
        ..campus.clone()
    };
    let lone_jobs =
        FastReaders { jobs_per_host: 1, reads_per_job: 4, seed_count: 3, ..faculty.clone() };
    // The testbed's `fast_weekend`, with the holders that its tiers select.
    let rereads = FastReaders {
        holder_count: 80,
        has_local_holders: true,
        zone_count: 1,
        fast_host_count: 3,
        reads_per_job: 8,
        file_count: Some(6),
        seed_count: 6,
        off_fraction: 0.3,
        ..lone_jobs.clone()
    };
    // A twentieth of the rates. The scheduler's time is then mostly that of its ticks.
    let slow_links = Profile { block_time: Duration::from_micros(10_980), ..Profile::NARROW };
    let many_sources = FastReaders {
        profile: Profile { has_local_peers: true, ..slow_links }.with_disks(DISK_FACTOR),
        fast_host_count: 4,
        reads_per_job: 1,
        seed_count: 1,
        file_blocks: 2 * GIB_BLOCKS..4 * GIB_BLOCKS,
        segment_holder_count: 12,
        min_live_count: 1,
        ..faculty.clone()
    };
    // A third of the testbed's `campus`, with one job on each host.
    let slow_campus = FastReaders {
        profile: Profile { zone_link_count: None, ..many_sources.profile },
        holder_count: 1300,
        zone_count: 13,
        fast_host_count: 24,
        reads_per_job: 2,
        file_count: Some(32),
        zipf_exponent: Some(0.75),
        seed_count: 4,
        fault_period_factor: 4,
        ..lone_jobs.clone()
    };
    // A sixth of the testbed's `campus`, with 4 jobs on each host.
    let slow_jobs = FastReaders {
        fast_host_count: 12,
        jobs_per_host: 4,
        reads_per_job: 1,
        file_count: Some(16),
        seed_count: 2,
        ..slow_campus.clone()
    };
    // The hosts of the campus that read its most popular file, with all of their links.
    let crowd = FastReaders {
        fast_host_count: 30,
        zone_count: 20,
        reads_per_job: 1,
        file_count: Some(1),
        seed_count: 1,
        file_blocks: GIB_BLOCKS..GIB_BLOCKS + 1,
        ..lone_jobs.clone()
    };
    // As many jobs on the most popular file as in the campus, beside others on their hosts.
    let popular_jobs = FastReaders {
        fast_host_count: 24,
        zone_count: 24,
        jobs_per_host: 3,
        reads_per_job: 2,
        file_count: Some(100),
        zipf_exponent: Some(1.4),
        ..crowd.clone()
    };
    // The testbed's `real_rates`, whose consumers have 1.2 to 2 times the link's rate.
    let real_rates = FastReaders {
        profile: Profile { queue_limit: Duration::from_millis(20), ..night.profile },
        file_blocks: GIB_BLOCKS..GIB_BLOCKS * 5 / 4,
        fast_host_count: 2,
        consumer_factor: 2.0,
        off_fraction: 0.3,
        disk_slowdowns: &[0.77, 1.0, 1.43],
        ..night.clone()
    };
    vec![
        ("paced-consumer", FastReaders { consumer_factor: 1.2, ..real_rates.clone() }),
        ("real-rates", real_rates),
        ("popular-jobs", popular_jobs),
        ("crowd", crowd),
        ("slow-jobs", slow_jobs),
        ("slow-campus", slow_campus),
        ("many-sources", many_sources),
        ("rereads", rereads),
        ("campus", campus),
        ("faculty", faculty),
        ("lone-jobs", lone_jobs),
        ("calm", from_night(&|it| it.off_fraction = 0.0)),
        ("night", night.clone()),
        ("sudden", from_night(&|it| it.fault_period_factor = 3)),
        ("peer", from_night(&|it| it.uses_peer = true)),
        ("scaled", from_night(&|it| it.profile = Profile::SHORT_QUEUES.with_disks(DISK_FACTOR))),
        ("tunnel", from_night(&|it| it.profile = Profile::DEEP_QUEUES.with_disks(DISK_FACTOR))),
        ("warm", from_night(&|it| it.profile = Profile::GIGABIT)),
        ("large", from_night(&|it| (it.file_blocks, it.reads_per_job) = (large_files.clone(), 2))),
        (
            "weekend",
            from_night(&|it| {
                (it.off_fraction, it.min_live_count, it.disk_slowdowns) =
                    (0.43, 4, &[0.7, 1.0, 1.4])
            }),
        ),
        (
            "scarce",
            from_night(&|it| {
                (it.off_fraction, it.min_live_count) = (0.43, 2);
                (it.file_blocks, it.reads_per_job) = (large_files.clone(), 2);
            }),
        ),
        (
            "scattered",
            from_night(&|it| {
                (it.off_fraction, it.min_live_count, it.segment_holder_count) = (0.43, 1, 12)
            }),
        ),
        ("uneven", from_night(&|it| it.disk_slowdowns = &[0.7, 1.0, 2.0, 4.0])),
        ("stalling", from_night(&|it| (it.off_fraction, it.throttled_fraction) = (0.1, 0.07))),
        (
            "25x",
            from_night(&|it| {
                (it.link_factor, it.file_blocks, it.reads_per_job) = (25, large_files.clone(), 2);
            }),
        ),
        (
            "jobs",
            from_night(&|it| {
                (it.link_factor, it.jobs_per_host, it.reads_per_job, it.uses_peer) =
                    (25, 4, 2, true);
                it.fast_host_count = 2;
            }),
        ),
        (
            "popular",
            from_night(&|it| {
                (it.fast_host_count, it.file_count, it.reads_per_job) = (6, Some(1), 2)
            }),
        ),
        (
            "zones",
            from_night(&|it| {
                (it.zone_count, it.fast_host_count, it.reads_per_job) = (3, 6, 2);
                it.profile.zone_link_count = Some(40);
            }),
        ),
        (
            "mixed",
            from_night(&|it| {
                (it.holder_count, it.slow_host_count, it.reads_per_job) = (120, 12, 6)
            }),
        ),
        ("slow-consumer", from_night(&|it| (it.consumer_factor, it.reads_per_job) = (0.2, 1))),
        ("early-stop", from_night(&|it| it.max_block_count = 2048)),
    ]
}

fn find_scenario(name: &str, stripe_width: u32) -> FastReaders {
    let (_, scenario) = list_scenarios().into_iter().find(|(other, _)| *other == name).unwrap();
    FastReaders { stripe_width, ..scenario }
}

/// Runs two reads of the scenario `name` on one host.
fn run_scenario(name: &str, stripe_width: u32) -> Figures {
    FastReaders { fast_host_count: 1, reads_per_job: 2, ..find_scenario(name, stripe_width) }
        .run_reads(0)
}

#[test]
fn unstriped_file_fills_ten_links_through_a_shutdown_and_is_read_once() {
    let Figures { slowdowns, disk_ratio, .. } = run_scenario("weekend", 1);
    let worst_slowdown = find_worst(slowdowns);
    assert!(worst_slowdown < 1.2 && disk_ratio < 1.03, "{worst_slowdown}, {disk_ratio}");
}

#[test]
fn striped_file_fills_ten_links_through_a_shutdown_in_little_memory() {
    let Figures { slowdowns, peak_mib, .. } = run_scenario("weekend", 16);
    let worst_slowdown = find_worst(slowdowns);
    assert!(worst_slowdown < 1.1 && peak_mib < 320, "{worst_slowdown}, {peak_mib} MiB");
}

#[test]
fn consumer_that_is_hardly_faster_than_the_link_gets_its_blocks_in_order() {
    let scenario = FastReaders { holder_count: 40, ..find_scenario("paced-consumer", 16) };
    let scenario = FastReaders { fast_host_count: 1, off_fraction: 0.0, ..scenario };
    let Figures { slowdowns, peak_mib, .. } = scenario.run_reads(0);
    let worst_slowdown = find_worst(slowdowns);
    assert!(worst_slowdown < 1.08 && peak_mib < 160, "{worst_slowdown}, {peak_mib} MiB");
}

#[test]
fn scattered_copies_are_read_near_the_bound_of_their_live_holders() {
    let worst_excess = find_worst(run_scenario("scattered", 16).excess_slowdowns);
    assert!(worst_excess < 1.15, "{worst_excess} times the bound");
}

#[test]
fn fast_readers_of_one_file_fill_their_links_from_each_other() {
    let scenario =
        FastReaders { fast_host_count: 4, reads_per_job: 1, ..find_scenario("popular", 16) };
    let Figures { slowdowns, disk_ratio, .. } = scenario.run_reads(0);
    let worst_slowdown = find_worst(slowdowns);
    assert!(worst_slowdown < 1.15 && disk_ratio < 0.5, "{worst_slowdown}, {disk_ratio}");
}

#[test]
fn jobs_of_one_host_get_equal_shares_of_its_link() {
    let scenario = FastReaders {
        link_factor: 10,
        fast_host_count: 1,
        reads_per_job: 1,
        file_blocks: GIB_BLOCKS / 2..GIB_BLOCKS / 2 + 1,
        disk_slowdowns: &[0.7, 1.0, 2.0, 4.0],
        ..find_scenario("jobs", 16)
    };
    let slowdowns = scenario.run_reads(0).slowdowns;
    let worst_slowdown = find_worst(slowdowns.clone());
    assert!(slowdowns.iter().all(|it| worst_slowdown - it < 0.05), "{slowdowns:?}");
}

#[test]
fn slow_consumer_uses_no_more_memory_than_a_fast_one() {
    let peak_mib = run_scenario("slow-consumer", 16).peak_mib;
    assert!(peak_mib < 320, "{peak_mib} MiB");
}

fn describe_percentiles(mut slowdowns: Vec<f64>) -> String {
    slowdowns.sort_by(f64::total_cmp);
    let [p50, p90, p99] = [50, 90, 99].map(|percent| slowdowns[slowdowns.len() * percent / 100]);
    format!("p50 {p50:.3}, p90 {p90:.3}, p99 {p99:.3}")
}

/// Prints where the time of the median read and of the slowest ones went.
fn print_profiles(mut profiles: Vec<(f64, usize, ReadProfile)>) {
    profiles.sort_by(|left, right| right.0.total_cmp(&left.0));
    for (slowdown, file_index, it) in profiles.iter().take(8).chain([&profiles[profiles.len() / 2]])
    {
        println!(
            "  {slowdown:.2}, file {file_index}, {:.2} s: start {:.2}, link {:.2}, shared {:.2}, \
             consumer {:.2}, head {:.2}, disks {:.2}, uplinks {:.2}; bound {:.2}; {} blocks from {} holders, \
             {} from {} readers, {} duplicates, {} in memory",
            it.seconds,
            it.start_seconds,
            it.link_seconds,
            it.shared_seconds,
            it.consumer_seconds,
            it.head_seconds,
            it.disk_seconds,
            it.uplink_seconds,
            it.bound_seconds,
            it.holder_block_count,
            it.holder_count,
            it.reader_block_count,
            it.reader_count,
            it.duplicate_block_count,
            it.peak_block_count,
        );
    }
}

/// Prints a row for each scenario whose name matches one of the words in `$SCENARIOS`, or for all.
/// With `$PROFILES`, it adds the slowest reads.
#[test]
#[ignore = "a benchmark: cargo test --release -p heronfs-sim report_fast_reads -- --ignored --nocapture"]
fn report_fast_reads() {
    for (layout, stripe_width) in [("deep", 1), ("striped", 16)] {
        for (name, scenario) in list_scenarios() {
            let (name, scenario) =
                (format!("{layout}/{name}"), FastReaders { stripe_width, ..scenario });
            if !is_selected(&name) {
                continue;
            }
            let runs: Vec<_> = (0..scenario.seed_count)
                .into_par_iter()
                .map(|seed| scenario.run_reads(seed))
                .collect();
            let get_mean =
                |get: fn(&Figures) -> f64| runs.iter().map(get).sum::<f64>() / runs.len() as f64;
            print!(
                "{name}: {}; {:.3} times the bound at most, {} MiB, {:.2} disk and {:.3} link bytes per byte, \
                 {:.2} from readers",
                describe_percentiles(runs.iter().flat_map(|run| run.slowdowns.clone()).collect()),
                find_worst(runs.iter().flat_map(|run| run.excess_slowdowns.clone()).collect()),
                runs.iter().map(|run| run.peak_mib).max().unwrap_or(0),
                get_mean(|run| run.disk_ratio),
                get_mean(|run| run.link_ratio),
                get_mean(|run| run.reader_fraction),
            );
            let others = Vec::from_iter(runs.iter().flat_map(|it| it.slow_host_slowdowns.clone()));
            match others.is_empty() {
                true => println!(),
                false => println!("; slow hosts {}", describe_percentiles(others)),
            }
            if std::env::var_os("PROFILES").is_some() {
                print_profiles(runs.into_iter().flat_map(|run| run.profiles).collect());
            }
        }
    }
}
