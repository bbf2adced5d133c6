//! Measures the bytes, writes and fsyncs that a voter makes for one removal of a file.
//!
//! It needs `cc`, and reads `HERONFS_BINARY`, `HERONFS_FILE_COUNT` and `HERONFS_CLUSTER_DIRECTORY` as
//! `voter_replacement.rs` does. `HERONFS_REMOVAL_COUNT` is the size of each sample, by default 10,000.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use heronfs_client::RemoveMode;
use heronfs_local::ClusterOptions;
use rand::seq::SliceRandom;
use tokio::runtime::Runtime;

use crate::fixture::{PROGRAM, TestCluster};
use crate::index_voters::wait_for_voters;
use crate::voter_replacement::{build_path, connect_client, create_files, run_program};

const VOTER_COUNT: usize = 3;

/// Writes a program that runs the peers of `binary` with `tests/count_writes.c`.
fn write_wrapper(directory: &Path, binary: &str) -> PathBuf {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/count_writes.c");
    let output = directory.display();
    run_program("cc", &format!("-shared -fPIC -o {output}/preload.so {source}"));
    fs::write(directory.join("counts"), [0; 24]).unwrap();
    let script = format!(
        "#!/bin/sh\nLD_PRELOAD={output}/preload.so WRITE_COUNTS={output}/counts exec {binary} \"$@\"\n"
    );
    let path = directory.join("heronfs");
    fs::write(&path, script).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    path
}

/// Returns the bytes, the writes and the fsyncs of all peers so far.
fn read_counts(directory: &Path) -> [u64; 3] {
    let bytes = fs::read(directory.join("counts")).unwrap();
    std::array::from_fn(|index| u64::from_ne_bytes(bytes.as_chunks().0[index]))
}

#[test]
#[ignore = "a measurement that takes minutes and 3 GB of temporary files"]
fn measure_index_writes() {
    let read_variable = |name| std::env::var(name).ok();
    let read_count = |name, default| read_variable(name).map_or(default, |it| it.parse().unwrap());
    let file_count = read_count("HERONFS_FILE_COUNT", 1_000_000u32);
    let removal_count = read_count("HERONFS_REMOVAL_COUNT", 10_000);
    let directory = tempfile::tempdir().unwrap();
    let program =
        write_wrapper(directory.path(), &read_variable("HERONFS_BINARY").unwrap_or(PROGRAM.into()));
    let cluster_directory = read_variable("HERONFS_CLUSTER_DIRECTORY")
        .map_or_else(|| directory.path().join("cluster"), PathBuf::from);
    let cluster = TestCluster::start_with(VOTER_COUNT, |options| {
        *options = ClusterOptions::new(program.clone(), cluster_directory.clone(), VOTER_COUNT);
    });
    wait_for_voters(&cluster, VOTER_COUNT);
    let runtime = Runtime::new().unwrap();
    let client = connect_client(&runtime, &cluster);
    let measure = |name: &str, operation_count: u32, action: &mut dyn FnMut()| {
        let (initial_counts, start) = (read_counts(directory.path()), Instant::now());
        action();
        let (counts, duration) = (read_counts(directory.path()), start.elapsed() / operation_count);
        let [bytes, writes, syncs] = [0, 1, 2].map(|it| {
            (counts[it] - initial_counts[it]) as f64
                / f64::from(operation_count)
                / VOTER_COUNT as f64
        });
        let kibibytes = bytes / 1024.0;
        println!(
            "{name}: {kibibytes:.1} KiB, {writes:.2} writes, {syncs:.3} fsyncs, {duration:.2?}"
        );
    };
    measure("creation in batches", file_count, &mut || {
        runtime.block_on(create_files(&client, 0..file_count));
    });

    let mut scattered = Vec::from_iter(removal_count..file_count);
    scattered.shuffle(&mut rand::rng());
    scattered.truncate(removal_count as usize);
    // Like `rm -r`, it follows the listing of each directory.
    let mut consecutive = Vec::from_iter(0..removal_count);
    consecutive.sort_by_cached_key(|file_index| build_path(*file_index).to_string());
    for (name, file_indexes) in [("unlink in order", consecutive), ("unlink at random", scattered)]
    {
        measure(name, removal_count, &mut || {
            for path in file_indexes.iter().copied().map(build_path) {
                let removal = client.remove(&path, RemoveMode::File, Default::default());
                runtime.block_on(removal).unwrap();
            }
        });
    }
}
