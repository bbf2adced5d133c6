//! What one disturbance costs a read of 1 GiB at 10 Gbit/s, which lasts 0.9 s.

use std::sync::LazyLock;
use std::time::Duration;

use heronfs_sim::data_plane::{DataPlane, Profile, ReadRequest};
use rand::seq::IteratorRandom;
use rayon::prelude::*;

use crate::reads::{Placement, SEGMENT_BLOCKS, create_plane, find_worst, is_selected};

const LINK_FACTOR: u32 = 10;
const SEGMENT_COUNT: u32 = 4;
const FAST_HOST_COUNT: usize = 4;
/// So few that some hold two segments of a file, as the always-on hosts of a small cluster do.
const HOLDER_COUNT: usize = 50;
/// The time from the end of the previous read to the start of the measured one.
const IDLE_TIME: Duration = Duration::from_millis(1500);
/// The consumer's rate, as a multiple of the link's. It recovers a stall only in four times as long.
const CONSUMER_FACTOR: f64 = 1.25;

/// Each time is in milliseconds from the start of the measured read.
#[derive(Clone, Copy, Debug)]
enum Disturbance {
    None,
    /// Another host has read the file, and has none of it in memory any more.
    EarlierReader,
    /// A holder loses power.
    PowerOff(i64),
    /// The uplink of a holder falls to 5%.
    SlowUplink(i64),
    /// The disk of a holder stalls for 5 s.
    DiskStall(i64),
    /// This many other hosts start the same file, one after the other at this interval.
    OtherReaders(usize, i64),
    /// A host that has started the file 100 ms earlier loses power.
    ReaderPowerOff(i64),
    /// Such a host sends at a third of its link's rate.
    SlowReader,
}

/// Returns the duration of the read in milliseconds, and the number of blocks that it received twice.
fn measure_read(disturbance: Disturbance, seed: u64) -> (f64, u64) {
    let profile = Profile { has_local_peers: true, ..Profile::GIGABIT }.with_disks(0.76);
    let holders = FAST_HOST_COUNT..FAST_HOST_COUNT + HOLDER_COUNT;
    let mut plane = create_plane(profile, holders.end, 1, seed);
    (0..FAST_HOST_COUNT).for_each(|host| plane.set_link_factor(host, LINK_FACTOR));
    holders.clone().for_each(|host| plane.set_disk_slowdown(host, [0.7, 1.0, 1.4][host % 3]));
    let holder_hosts =
        Vec::from_iter((0..SEGMENT_COUNT).map(|_| holders.clone().sample(&mut plane.rng, 6)));
    let (mut placement, block_count) = (Placement::default(), SEGMENT_COUNT * SEGMENT_BLOCKS);
    (0..2).for_each(|_| placement.add_file(&mut plane, block_count, holder_hosts.clone()));
    let block_time = profile.block_time / LINK_FACTOR;
    let start_read = |plane: &mut DataPlane, host, file_index, delay| {
        let consume_time = block_time.div_f64(CONSUMER_FACTOR);
        let request = ReadRequest::new(host, file_index);
        let request = ReadRequest { stripe_width: 16, uses_peer: true, consume_time, ..request };
        plane.start_job(request, delay);
    };
    let get_delay = |millis| Duration::from_millis((IDLE_TIME.as_millis() as i64 + millis) as u64);

    // The peers learn their rates from file 0, and keep their connections.
    let (reader_count, has_earlier_reader) = match disturbance {
        Disturbance::OtherReaders(count, _) => (1 + count, false),
        Disturbance::ReaderPowerOff(_) | Disturbance::SlowReader => (2, false),
        _ => (1, matches!(disturbance, Disturbance::EarlierReader)),
    };
    let earlier_reads = [(1, 1), (1, 0)].into_iter().filter(|_| has_earlier_reader);
    for (host, file_index) in earlier_reads.chain((0..reader_count).map(|host| (host, 0))) {
        start_read(&mut plane, host, file_index, Duration::ZERO);
        placement.finish_next_read(&mut plane);
    }
    let holder = holder_hosts[seed as usize % holder_hosts.len()][0];
    match disturbance {
        Disturbance::None | Disturbance::EarlierReader => {}
        Disturbance::PowerOff(millis) => plane.power_off(holder, get_delay(millis)),
        Disturbance::SlowUplink(millis) => plane.throttle_uplink(holder, get_delay(millis), 20),
        Disturbance::DiskStall(millis) => {
            plane.stall_disk(holder, get_delay(millis), Duration::from_secs(5))
        }
        Disturbance::OtherReaders(count, millis) => (1..=count)
            .for_each(|host| start_read(&mut plane, host, 1, get_delay(millis * host as i64))),
        Disturbance::ReaderPowerOff(millis) => {
            start_read(&mut plane, 1, 1, get_delay(-100));
            plane.power_off(1, get_delay(millis));
        }
        Disturbance::SlowReader => {
            start_read(&mut plane, 1, 1, get_delay(-100));
            plane.throttle_uplink(1, Duration::ZERO, 3);
        }
    }
    start_read(&mut plane, 0, 1, IDLE_TIME);
    let mut reads = std::iter::repeat_with(|| placement.finish_next_read(&mut plane));
    let read = reads.find(|read| read.host == 0).expect("the iterator is endless");
    let millis = read.slowdown * (block_time * block_count).as_secs_f64() * 1e3;
    (millis, read.profile.duplicate_block_count)
}

/// Returns the mean and the highest duration in milliseconds, and the most duplicates.
fn measure_reads(disturbance: Disturbance, seed_count: u64) -> (f64, f64, u64) {
    let (times, duplicate_counts): (Vec<_>, Vec<_>) =
        (0..seed_count).into_par_iter().map(|seed| measure_read(disturbance, seed)).unzip();
    let mean_millis = times.iter().sum::<f64>() / seed_count as f64;
    (mean_millis, find_worst(times), duplicate_counts.into_iter().fold(0, u64::max))
}

/// Checks that `disturbance` adds less than `max_millis` to the mean duration.
#[track_caller]
fn assert_cost_below(disturbance: Disturbance, max_millis: f64) {
    static UNDISTURBED_MILLIS: LazyLock<f64> =
        LazyLock::new(|| measure_read(Disturbance::None, 0).0);
    let millis = measure_reads(disturbance, 2).0 - *UNDISTURBED_MILLIS;
    assert!(millis < max_millis, "{disturbance:?} adds {millis:.0} ms");
}

#[test]
fn link_to_an_earlier_reader_delays_no_block() {
    assert_cost_below(Disturbance::EarlierReader, 30.0);
}

#[test]
fn holder_that_loses_power_before_or_in_a_read_costs_under_100_ms() {
    for millis in [-1000, 820] {
        assert_cost_below(Disturbance::PowerOff(millis), 100.0);
    }
}

#[test]
fn blocks_of_a_reader_that_loses_power_come_from_the_holders_in_order() {
    assert_cost_below(Disturbance::ReaderPowerOff(400), 70.0);
}

#[test]
fn holders_of_a_slow_reader_fill_the_link_of_the_next_one() {
    assert_cost_below(Disturbance::SlowReader, 100.0);
}

/// Prints a row for each disturbance whose name matches one of the words in `$SCENARIOS`, or for all.
#[test]
#[ignore = "a benchmark: cargo test --release -p heronfs-sim report_read_tail -- --ignored --nocapture"]
fn report_read_tail() {
    use Disturbance::*;
    let disturbances = [None, EarlierReader]
        .into_iter()
        .chain([-1000, 400, 700, 820, 880].map(PowerOff))
        .chain([SlowUplink(-1000), SlowUplink(750), DiskStall(-1000), DiskStall(700)])
        .chain([-500, -100, 0, 100].map(|millis| OtherReaders(1, millis)))
        .chain([OtherReaders(3, -50), OtherReaders(3, 50)])
        .chain([SlowReader, ReaderPowerOff(400), ReaderPowerOff(780)]);
    for disturbance in disturbances {
        let name = format!("{disturbance:?}").replace(' ', "");
        if is_selected(&name) {
            let (mean_millis, max_millis, duplicate_count) = measure_reads(disturbance, 12);
            println!(
                "{name}: mean {mean_millis:.0} ms, slowest {max_millis:.0} ms, \
                 at most {duplicate_count} duplicates"
            );
        }
    }
}
