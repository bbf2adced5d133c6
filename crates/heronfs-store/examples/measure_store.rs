//! Prints the commit rate and the inventory time of a store in the given empty directory.

use std::error::Error;
use std::path::PathBuf;
use std::time::Instant;
use std::{env, thread};

use heronfs_proto::hash_tree::{hash_blocks, merge_hashes};
use heronfs_proto::{BlobId, ChunkId, ChunkSize, VolumeId};
use heronfs_store::{Store, StoreOptions};

fn main() -> Result<(), Box<dyn Error>> {
    let directory = PathBuf::from(env::args_os().nth(1).ok_or("expected a directory")?);
    let options = StoreOptions { chunk_size: ChunkSize::DEFAULT, capacity_bytes: None };
    let store = Store::open(&directory, options)?;
    let workloads = [(1024, 1, 1000), (1024, 16, 20_800), (4 << 20, 1, 100), (4 << 20, 4, 100)];
    for (epoch, (chunk_bytes, thread_count, chunk_count)) in (0..).zip(workloads) {
        let data = vec![7; chunk_bytes];
        let hash = merge_hashes(&hash_blocks(options.chunk_size, 0, &data));
        let write_chunks = |first_sequence| {
            for sequence in (first_sequence..chunk_count).step_by(thread_count) {
                let blob_id = BlobId { volume_id: VolumeId(1), epoch, sequence };
                store.write_chunk(ChunkId { blob_id, index: 0 }, &data, hash).expect("commit");
            }
        };
        let start = Instant::now();
        thread::scope(|scope| {
            for thread_index in 0..thread_count {
                scope.spawn(move || write_chunks(thread_index as u64));
            }
        });
        let rate = chunk_count as f64 / start.elapsed().as_secs_f64();
        println!("{chunk_bytes}-byte chunks, {thread_count} threads: {rate:.0} commits/s");
    }
    drop(store);
    let start = Instant::now();
    let segment_count = Store::open(&directory, options)?.get_inventory().len();
    println!("inventory of {segment_count} chunks: {:.1?}", start.elapsed());
    Ok(())
}
