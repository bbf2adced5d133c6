//! Counts the copies of the chunks of all listed files, on the peers' disks.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use heronfs_local::{LocalCluster, VOLUME};
use heronfs_proto::{BlobId, ChunkId, MIN_COPIES};

use crate::clients::parse_listing;
use crate::history::History;
use crate::run::{CHUNK_BYTES, wait_until};

const MAX_COPIES: usize = 6;
/// The promised time from the end of churn until every chunk has 3 to 6 copies.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(15 * 60);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

/// The indexes of the peers that hold each chunk.
type Holders = BTreeMap<ChunkId, BTreeSet<usize>>;

/// Returns `None` if the volume cannot be listed. With `should_verify`, corrupt copies do not count.
fn find_holders(cluster: &LocalCluster, should_verify: bool) -> Result<Option<Holders>> {
    let mut command = cluster.build_client_command();
    let output = command.args(["ls", "-R", "--json", &format!("/{VOLUME}")]).output()?;
    if !output.status.success() {
        return Ok(None);
    }
    let mut holders = Holders::new();
    for file in parse_listing(&output.stdout)? {
        let Some(blob_id) = file.blobs.first() else { continue };
        let blob_id: BlobId = blob_id.parse()?;
        let indexes = 0..file.size.div_ceil(CHUNK_BYTES) as u32;
        holders.extend(indexes.map(|index| (ChunkId { blob_id, index }, BTreeSet::new())));
    }
    for (peer_index, peer) in cluster.peers().iter().enumerate().filter(|(_, peer)| peer.is_live())
    {
        for chunk in peer.list_chunks()? {
            if let Some(peer_indexes) = holders.get_mut(&chunk.chunk_id)
                && (!should_verify || chunk.verify().is_ok())
            {
                peer_indexes.insert(peer_index);
            }
        }
    }
    Ok(Some(holders))
}

fn wait_for_copies(
    cluster: &LocalCluster,
    max_copies: usize,
    should_verify: bool,
) -> Result<Result<Holders, String>> {
    let expected = usize::from(MIN_COPIES)..=max_copies;
    let mut obstacle = String::new();
    let holders = wait_until(CONVERGENCE_TIMEOUT, || {
        let Some(holders) = find_holders(cluster, should_verify)? else {
            obstacle = "the volume cannot be listed".to_owned();
            return Ok(None);
        };
        let Some((chunk_id, peer_indexes)) =
            holders.iter().find(|(_, peer_indexes)| !expected.contains(&peer_indexes.len()))
        else {
            return Ok(Some(holders));
        };
        let next_obstacle = format!("chunk {chunk_id} is on peers {peer_indexes:?}");
        if next_obstacle != obstacle {
            eprintln!("waiting: {next_obstacle}");
        }
        obstacle = next_obstacle;
        thread::sleep(SAMPLE_INTERVAL);
        Ok(None)
    })?;
    Ok(holders.ok_or(format!("{CONVERGENCE_TIMEOUT:?} after a fault, {obstacle}")))
}

/// Waits until every chunk has at least 3 copies. Returns a violation if that takes too long.
pub(crate) fn wait_for_repair(cluster: &LocalCluster) -> Result<Option<String>> {
    Ok(wait_for_copies(cluster, usize::MAX, false)?.err())
}

/// Waits for 3 to 6 intact copies of every chunk, and checks for `duration` that no copy is
/// removed and no count exceeds 6. A background copy towards the target may still arrive.
pub(crate) fn check_convergence(
    cluster: &LocalCluster,
    duration: Duration,
    history: &mut History,
) -> Result<()> {
    let mut previous = match wait_for_copies(cluster, MAX_COPIES, true)? {
        Ok(holders) => holders,
        Err(violation) => {
            history.cluster_violations.push(violation);
            return Ok(());
        }
    };
    for _ in 0..duration.div_duration_f64(SAMPLE_INTERVAL) as usize {
        thread::sleep(SAMPLE_INTERVAL);
        let Some(holders) = find_holders(cluster, false)? else {
            history.cluster_violations.push("the volume cannot be listed without a fault".into());
            return Ok(());
        };
        for (chunk_id, peer_indexes) in &holders {
            if let Some(before) = previous.get(chunk_id).filter(|before| *before != peer_indexes)
                && (!peer_indexes.is_superset(before) || peer_indexes.len() > MAX_COPIES)
            {
                history.cluster_violations.push(format!(
                    "chunk {chunk_id} moved from peers {before:?} to {peer_indexes:?} after convergence"
                ));
            }
        }
        previous = holders;
    }
    for peer_indexes in previous.values() {
        *history.copy_histogram.entry(peer_indexes.len()).or_default() += 1;
    }
    Ok(())
}
