//! Waits until the chunks of all listed files have the promised copy counts on the peers' disks.

use std::collections::BTreeSet;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use heronfs_check::CopyTable;
use heronfs_check::history::History;
use heronfs_local::{LocalCluster, LocalPeer, VOLUME};
use heronfs_proto::{BlobId, ChunkId, MIN_COPIES};
use heronfs_ring::NEAR_NEIGHBORS_PER_SIDE;
use heronfs_workload::ListedFile;
use serde_json::Value;

use crate::fault_run::clients::parse_listing;
use crate::fault_run::wait_until;

const MAX_COPIES: usize = heronfs_proto::MAX_COPIES as usize;
/// The promised time from the end of churn until every chunk has 3 to 6 copies.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(15 * 60);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

/// The chunks of the listed files, and their copies.
struct ListedCopies {
    chunk_ids: BTreeSet<ChunkId>,
    table: CopyTable,
}

/// Returns the files of every snapshot, or `None` if a listing fails.
fn list_snapshot_files(cluster: &LocalCluster) -> Result<Option<Vec<ListedFile>>> {
    let arguments = ["snapshot", "list", "-r", "--json", &format!("/{VOLUME}")];
    let output = cluster.build_client_command().args(arguments).output()?;
    let mut files = output.status.success().then(Vec::new);
    for snapshot in serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>() {
        let mut command = cluster.build_client_command();
        let output = command.args(["ls", "--json"]).args(snapshot?["path"].as_str()).output()?;
        match (output.status.code(), &mut files) {
            (Some(0), Some(files)) => files.extend(parse_listing(&output.stdout)?),
            // It was deleted meanwhile.
            (Some(3), _) => {}
            _ => return Ok(None),
        }
    }
    Ok(files)
}

/// Returns `None` if the volume cannot be listed. With `should_verify`, corrupt copies do not count.
fn scan_listed_copies(cluster: &LocalCluster, should_verify: bool) -> Result<Option<ListedCopies>> {
    let mut command = cluster.build_client_command();
    let output = command.args(["ls", "-R", "--json", &format!("/{VOLUME}")]).output()?;
    if !output.status.success() {
        return Ok(None);
    }
    let (mut chunk_ids, mut files) = (BTreeSet::new(), parse_listing(&output.stdout)?);
    let Some(snapshot_files) = list_snapshot_files(cluster)? else { return Ok(None) };
    files.extend(snapshot_files);
    for file in files {
        let Some(blob_id) = file.blobs.first() else { continue };
        let blob_id: BlobId = blob_id.parse()?;
        let indexes = 0..cluster.options().parameters.chunk_size.count_chunks(file.size);
        chunk_ids.extend(indexes.map(|index| ChunkId { blob_id, index }));
    }
    let table = cluster.scan_copies(|chunk| {
        chunk_ids.contains(&chunk.chunk_id) && (!should_verify || chunk.verify().is_ok())
    })?;
    Ok(Some(ListedCopies { chunk_ids, table }))
}

/// Returns the output of `status --json` for `peer`, or null if it does not answer.
pub(super) fn get_peer_status(cluster: &LocalCluster, peer: &LocalPeer) -> Result<Value> {
    let mut command = cluster.build_client_command();
    let output =
        command.args(["status", "--json", "--peer", &peer.address().to_string()]).output()?;
    Ok(serde_json::from_slice(&output.stdout).unwrap_or_default())
}

/// Describes a peer that still reacts to the last fault. The disk of a restarted holder counts here
/// before its neighbors know of it, and a pull that they have started meanwhile adds a seventh copy.
fn find_active_peer(cluster: &LocalCluster) -> Result<Option<String>> {
    let neighbor_count = (cluster.peers().len() - 1).min(2 * NEAR_NEIGHBORS_PER_SIDE) as u64;
    for (index, peer) in cluster.peers().iter().enumerate() {
        let status = get_peer_status(cluster, peer)?;
        if status["is_view_stable"] != true
            || status["neighbor_count"].as_u64() < Some(neighbor_count)
            || status["active_pull_count"] != 0
        {
            return Ok(Some(format!("peer {index} lacks a neighbor or pulls a chunk")));
        }
    }
    Ok(None)
}

/// With `should_settle`, it also waits for idle peers and at most 6 copies, and verifies those.
fn wait_for_copies(
    cluster: &LocalCluster,
    should_settle: bool,
) -> Result<Result<ListedCopies, String>> {
    let expected = usize::from(MIN_COPIES)..=if should_settle { MAX_COPIES } else { usize::MAX };
    let mut failure_cause = String::new();
    let copies = wait_until(CONVERGENCE_TIMEOUT, || {
        if should_settle && let Some(cause) = find_active_peer(cluster)? {
            failure_cause = cause;
            return Ok(None);
        }
        let Some(copies) = scan_listed_copies(cluster, should_settle)? else {
            failure_cause = "the volume cannot be listed".to_owned();
            return Ok(None);
        };
        let mut chunk_ids = copies.chunk_ids.iter().copied();
        let Some(chunk_id) =
            chunk_ids.find(|id| !expected.contains(&copies.table.count_copies(*id)))
        else {
            return Ok(Some(copies));
        };
        let next_failure_cause =
            format!("chunk {chunk_id} is on peers {:?}", copies.table.list_holders(chunk_id));
        if next_failure_cause != failure_cause {
            eprintln!("waiting: {next_failure_cause}");
        }
        failure_cause = next_failure_cause;
        thread::sleep(SAMPLE_INTERVAL);
        Ok(None)
    })?;
    Ok(copies.ok_or(format!("{CONVERGENCE_TIMEOUT:?} after a fault, {failure_cause}")))
}

/// Waits until every chunk has at least 3 copies. Returns a violation if that takes too long.
pub(crate) fn wait_for_repair(cluster: &LocalCluster) -> Result<Option<String>> {
    Ok(wait_for_copies(cluster, false)?.err())
}

/// Waits for idle peers and 3 to 6 intact copies of every chunk, and checks for `duration` that no copy is
/// removed and no count exceeds 6. A background copy towards the target may still arrive.
pub(crate) fn check_convergence(
    cluster: &LocalCluster,
    duration: Duration,
    history: &mut History,
) -> Result<()> {
    let mut previous = match wait_for_copies(cluster, true)? {
        Ok(copies) => copies,
        Err(violation) => {
            history.cluster_violations.push(violation);
            return Ok(());
        }
    };
    for _ in 0..duration.div_duration_f64(SAMPLE_INTERVAL) as usize {
        thread::sleep(SAMPLE_INTERVAL);
        let Some(copies) = scan_listed_copies(cluster, false)? else {
            history.cluster_violations.push("the volume cannot be listed without a fault".into());
            return Ok(());
        };
        for &chunk_id in copies.chunk_ids.intersection(&previous.chunk_ids) {
            let [before, peer_indexes] =
                [&previous, &copies].map(|it| it.table.list_holders(chunk_id));
            if before != peer_indexes
                && (!peer_indexes.is_superset(&before) || peer_indexes.len() > MAX_COPIES)
            {
                history.cluster_violations.push(format!(
                    "chunk {chunk_id} moved from peers {before:?} to {peer_indexes:?} after convergence"
                ));
            }
        }
        previous = copies;
    }
    history.copy_histogram = previous.table.build_histogram(previous.chunk_ids);
    Ok(())
}
