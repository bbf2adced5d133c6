//! `preload`, `read` and `write`.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::ensure;
use bytesize::ByteSize;
use clap::Args;
use heronfs_proto::ChunkSize;
use heronfs_workload::{Event, get_unix_time, list_blobs, run_in_parallel};

use crate::host::WorkloadArguments;

#[derive(Args)]
pub struct PreloadArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// Number of concurrent writes
    #[arg(long, value_name = "N", default_value_t = 1)]
    concurrency: usize,
    /// Number of attempts for each file
    #[arg(long, value_name = "N", default_value_t = 3)]
    attempts: u64,
    /// Chunk size of the cluster, for the census
    #[arg(long, value_name = "SIZE", default_value = "4MiB")]
    chunk_size: ByteSize,
}

/// Returns a generation above those of every earlier run on this host, as a write takes over 1 ms.
fn get_first_generation() -> u64 {
    (get_unix_time() * 1e3) as u64
}

pub fn preload_files(arguments: PreloadArguments) -> anyhow::Result<()> {
    let chunk_size = ChunkSize::try_from(arguments.chunk_size.as_u64())?;
    arguments.workload.run_workload(|session, workload| {
        let failed_count = AtomicU64::new(0);
        run_in_parallel(
            &session.list_own_files(workload.dataset),
            arguments.concurrency,
            |index| {
                if !session.should_continue() {
                    return Ok(());
                }
                for generation in (get_first_generation()..).take(arguments.attempts as usize) {
                    if let Some(file) = workload.write_file(*index, generation)?.stored_file {
                        return workload.recorder.record(list_blobs(&[file], chunk_size));
                    }
                }
                failed_count.fetch_add(1, Ordering::Relaxed);
                Ok(())
            },
        )?;
        let failed_count = failed_count.into_inner();
        ensure!(
            failed_count == 0,
            "{failed_count} files were not stored; the record has the causes"
        );
        Ok(())
    })
}

#[derive(Args)]
pub struct ReadArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// Number of concurrent readers
    #[arg(long, value_name = "N", default_value_t = 1)]
    readers: u64,
    /// File i is read with a weight of 1 / (i + 1)^EXPONENT; 0 is uniform
    #[arg(long, value_name = "EXPONENT", default_value_t = 1.0)]
    zipf: f64,
    /// Each reader reads only the file with this index, once: a flash crowd
    #[arg(long, value_name = "INDEX")]
    file_index: Option<u64>,
    /// Delay between the reads of one reader
    #[arg(long, value_name = "DURATION", default_value = "0s")]
    interval: humantime::Duration,
}

pub fn run_readers(arguments: ReadArguments) -> anyhow::Result<()> {
    let ReadArguments { workload, readers, zipf, file_index, interval } = arguments;
    workload.run_workload(|session, workload| {
        Ok(run_in_parallel(&Vec::from_iter(0..readers), readers as usize, |reader_index| {
            match file_index {
                Some(file_index) => workload.read_file(file_index, Event::Read).map(drop),
                None => workload
                    .run_reader(*reader_index, zipf, *interval, &|| session.should_continue()),
            }
        })?)
    })
}

#[derive(Args)]
pub struct WriteArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// Delay between mutations; each adds about 350 bytes to the record
    #[arg(long, value_name = "DURATION", default_value = "15s")]
    interval: humantime::Duration,
}

pub fn run_writer(WriteArguments { workload, interval }: WriteArguments) -> anyhow::Result<()> {
    workload.run_workload(|session, workload| {
        let file_indexes = session.list_own_files(workload.dataset);
        Ok(workload.run_writer(&file_indexes, get_first_generation(), *interval, &|| {
            session.should_continue()
        })?)
    })
}
