//! The reader swarm on modelled links. Times are virtual, so they do not depend on the machine.

use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::link_model::{Model, ModelFile};

const FLASH_BLOCKS: u32 = 4096;

/// Starts `reader_count` reads of one file at once. Returns the model and the worst slowdown.
fn run_flash_crowd(reader_count: usize, zone_count: usize, block_count: u32) -> (Model, f64) {
    let file = ModelFile { block_count, holder_hosts: (reader_count..reader_count + 6).collect() };
    let mut model = Model::new(reader_count + 6, zone_count, vec![file]);
    for host in 0..reader_count {
        model.start_read(host, 0, Duration::from_micros(200) * host as u32);
    }
    let slowdowns = Vec::from_iter((0..reader_count).map(|_| model.finish_next_read().1));
    println!("flash median {:.3}", slowdowns[reader_count / 2]);
    let worst_slowdown = slowdowns.into_iter().fold(0.0, f64::max);
    (model, worst_slowdown)
}

/// Runs 28 closed-loop Zipf readers on 100 hosts, of which a fifth are off. Returns the slowdowns.
fn run_zipf_readers(seed: u64, read_count: usize) -> Vec<f64> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let off_hosts = (28..100).sample(&mut rng, 20);
    let files = (0..24).map(|_| {
        // The copies of a segment are among 16 adjacent peers, and repair keeps at least 3.
        let first = rng.random_range(0..100);
        let nearby = (first..first + 16).map(|index| index * 37 % 100);
        let live_count = (0..6).filter(|_| rng.random_bool(0.8)).count().max(3);
        let holder_hosts =
            nearby.filter(|host| !off_hosts.contains(host)).sample(&mut rng, live_count);
        ModelFile { block_count: rng.random_range(900..1800), holder_hosts }
    });
    let mut model = Model::new(100, 1, files.collect());
    let mut start_read = |model: &mut Model, host: usize, delay: Duration| {
        let remote = (0..24).filter(|&index| !model.files[index].holder_hosts.contains(&host));
        let remote: Vec<usize> = remote.collect();
        let file_index =
            *remote.choose_weighted(&mut rng, |&rank| 1.0 / (rank + 1) as f64).unwrap();
        model.start_read(host, file_index, delay);
    };
    for host in 0..28 {
        start_read(&mut model, host, Duration::from_millis(150) * host as u32);
    }
    let finish_and_restart = |_| {
        let (host, slowdown) = model.finish_next_read();
        start_read(&mut model, host, Duration::from_millis(20));
        slowdown
    };
    (0..read_count).map(finish_and_restart).collect()
}

#[test]
fn flash_crowd_is_served_mostly_by_its_readers() {
    let (model, worst_slowdown) = run_flash_crowd(40, 1, 1024);
    assert!(model.holder_block_count < 8 * 1024, "holders sent {}", model.holder_block_count);
    assert!(worst_slowdown < 1.5, "holders alone give 6.7; the swarm gave {worst_slowdown}");
}

#[test]
fn flash_crowd_mostly_stays_within_its_zones() {
    let (model, _) = run_flash_crowd(40, 4, 1024);
    let copy_count = model.cross_zone_block_count as f64 / 1024.0;
    assert!(copy_count < 15.0, "{copy_count} copies crossed zones; random sources give 30");
}

#[test]
#[ignore = "a benchmark: cargo test --release -p heronfs-exchange -- --ignored --nocapture"]
fn report_flash_slowdowns() {
    for (reader_count, zone_count) in [(40, 1), (300, 1), (40, 4)] {
        let (model, worst_slowdown) = run_flash_crowd(reader_count, zone_count, FLASH_BLOCKS);
        let copy_count =
            model.cross_zone_block_count as f64 / f64::from(FLASH_BLOCKS) / zone_count as f64;
        println!(
            "flash, {reader_count} readers in {zone_count} zones: max {worst_slowdown:.3}, {copy_count:.2} copies enter a zone"
        );
    }
}

#[test]
#[ignore = "a benchmark: cargo test --release -p heronfs-exchange -- --ignored --nocapture"]
fn report_zipf_slowdowns() {
    let runs =
        Vec::from_iter((0..16).map(|seed| std::thread::spawn(move || run_zipf_readers(seed, 120))));
    let mut slowdowns = Vec::from_iter(runs.into_iter().flat_map(|run| run.join().unwrap()));
    slowdowns.sort_by(f64::total_cmp);
    let percentiles =
        [500, 900, 990, 999].map(|permille| slowdowns[slowdowns.len() * permille / 1000]);
    println!("zipf, {} reads: p50, p90, p99, p99.9 {percentiles:.3?}", slowdowns.len());
}
