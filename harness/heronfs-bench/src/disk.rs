//! `evict` and `disk-read`: cold page caches, and the roofline of a host's disk.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Args;
use heronfs_store::StoredChunk;
use heronfs_workload::{Event, Sample, Stopwatch, get_unix_time, sleep_while};
use rand::seq::SliceRandom;
use rustix::fs::{Advice, fadvise};

use crate::host::HostArguments;

#[derive(Args)]
pub struct DiskArguments {
    #[command(flatten)]
    host: HostArguments,
    /// Data directories of this host's peers
    #[arg(long = "data-dir", value_name = "DIR", num_args = 1.., required = true)]
    data_directories: Vec<PathBuf>,
}

impl DiskArguments {
    fn list_chunks(&self) -> anyhow::Result<Vec<StoredChunk>> {
        let mut chunks = Vec::new();
        for directory in &self.data_directories {
            chunks.extend(heronfs_store::inspect(directory)?);
        }
        Ok(chunks)
    }
}

#[derive(Args)]
pub struct EvictArguments {
    #[command(flatten)]
    disk: DiskArguments,
    /// Time between passes over the chunk files
    #[arg(long, value_name = "DURATION", default_value = "2s")]
    interval: humantime::Duration,
}

fn evict_file(path: &Path) -> anyhow::Result<()> {
    // The peer may have dropped the chunk since the listing.
    let Ok(file) = File::open(path) else { return Ok(()) };
    fadvise(file, 0, None, Advice::DontNeed)
        .with_context(|| format!("cannot evict {}", path.display()))
}

pub fn evict_chunks(EvictArguments { disk, interval }: EvictArguments) -> anyhow::Result<()> {
    let session = disk.host.start_session()?;
    while session.should_continue() {
        disk.list_chunks()?.iter().try_for_each(|chunk| evict_file(&chunk.path))?;
        sleep_while(*interval, &|| session.should_continue());
    }
    Ok(())
}

pub fn measure_read_rate(disk: DiskArguments) -> anyhow::Result<()> {
    let mut chunks = disk.list_chunks()?;
    chunks.shuffle(&mut rand::rng());
    let session = disk.host.start_session()?;
    let (stopwatch, mut byte_count) = (Stopwatch::start(), 0);
    for chunk in chunks.iter().take_while(|_| session.should_continue()) {
        // This is one read that bypasses the page cache.
        byte_count += chunk.verify().map_or(0, |()| u64::from(chunk.length));
    }
    let seconds = stopwatch.get_elapsed_seconds();
    let rate = (byte_count as f64 * 8e-3 / seconds) as u64;
    let values = [("disk_roofline_kbit_s".to_owned(), rate)].into();
    let time = get_unix_time() - seconds / 2.0;
    Ok(session.recorder.record(Event::Sample(Sample { time, values }))?)
}
