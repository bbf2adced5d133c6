//! Waits until the chunks of all listed files have the promised copy counts on the peers' disks.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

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

/// The chunks of the listed files, and the copies of all chunks, because those of retained versions can cause a merge.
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
        !should_verify || !chunk_ids.contains(&chunk.chunk_id) || chunk.verify().is_ok()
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

/// Returns whether `chunk_id` may have `holders` next, because its scattered segment is merged: its count goes
/// 6, 5, 6, and only peers that have a part of the segment in `previous` drop or receive it.
fn is_merge_step(previous: &CopyTable, chunk_id: ChunkId, holders: &BTreeSet<usize>) -> bool {
    let chunk_ids = previous.list_chunks().filter(|it| it.segment_id() == chunk_id.segment_id());
    let holder_sets = Vec::from_iter(chunk_ids.map(|it| previous.list_holders(it)));
    let is_partial_holder = |peer_index: &usize| {
        let chunk_count = holder_sets.iter().filter(|it| it.contains(peer_index)).count();
        (1..holder_sets.len()).contains(&chunk_count)
    };
    let previous_holders = previous.list_holders(chunk_id);
    [&previous_holders, holders].iter().all(|it| (MAX_COPIES - 1..=MAX_COPIES).contains(&it.len()))
        && previous_holders.symmetric_difference(holders).all(is_partial_holder)
}

/// Judges the changes between consecutive samples of the copies after convergence.
#[derive(Default)]
struct MoveChecker {
    dropped_copies: BTreeSet<(ChunkId, usize)>,
    /// The chunks that have lost a copy to a merge, and have not returned to `MAX_COPIES`.
    merging_chunk_ids: BTreeSet<ChunkId>,
}

impl MoveChecker {
    /// Returns the violations in the step from `previous` to `current`.
    fn check_step(&mut self, previous: &ListedCopies, current: &ListedCopies) -> Vec<String> {
        let mut violations = Vec::new();
        for &chunk_id in current.chunk_ids.intersection(&previous.chunk_ids) {
            let [before, after] = [previous, current].map(|it| it.table.list_holders(chunk_id));
            let is_oscillating =
                after.difference(&before).any(|&it| self.dropped_copies.contains(&(chunk_id, it)));
            self.dropped_copies.extend(before.difference(&after).map(|&it| (chunk_id, it)));
            let has_lost_copy = !after.is_superset(&before);
            let is_unexpected = before != after
                && (has_lost_copy || after.len() > MAX_COPIES)
                && !is_merge_step(&previous.table, chunk_id, &after);
            if is_oscillating || is_unexpected {
                violations.push(format!(
                    "chunk {chunk_id} moved from peers {before:?} to {after:?} after convergence"
                ));
            } else if has_lost_copy {
                self.merging_chunk_ids.insert(chunk_id);
            }
        }
        self.merging_chunk_ids.retain(|it| {
            current.chunk_ids.contains(it) && current.table.count_copies(*it) < MAX_COPIES
        });
        violations
    }

    /// Returns a violation for each chunk whose merge has not ended.
    fn describe_unfinished_merges(&self) -> Vec<String> {
        let describe_merge = |chunk_id| {
            format!("the merge of chunk {chunk_id} did not return to {MAX_COPIES} copies")
        };
        self.merging_chunk_ids.iter().map(describe_merge).collect()
    }
}

/// Waits for idle peers and 3 to 6 intact copies of every chunk, and checks for `duration` that only a merge
/// removes a copy, no peer regains one, and no count exceeds 6. A background copy towards the target may still arrive.
/// The check continues until every merged chunk has 6 copies again, for at most `CONVERGENCE_TIMEOUT`.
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
    let (mut checker, start) = (MoveChecker::default(), Instant::now());
    let min_sample_count = duration.div_duration_f64(SAMPLE_INTERVAL) as usize;
    for sample_count in 0.. {
        let is_merging = !checker.merging_chunk_ids.is_empty();
        let should_await_merge = is_merging && start.elapsed() < duration + CONVERGENCE_TIMEOUT;
        if sample_count >= min_sample_count && !should_await_merge {
            break;
        }
        thread::sleep(SAMPLE_INTERVAL);
        let Some(copies) = scan_listed_copies(cluster, false)? else {
            history.cluster_violations.push("the volume cannot be listed without a fault".into());
            return Ok(());
        };
        history.cluster_violations.extend(checker.check_step(&previous, &copies));
        previous = copies;
    }
    history.cluster_violations.extend(checker.describe_unfinished_merges());
    history.copy_histogram = previous.table.build_histogram(previous.chunk_ids);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCATTERED_HOLDERS: [usize; 6] = [0, 1, 2, 5, 6, 8];

    /// Returns a segment of two chunks, of which the first is on `first_holders`.
    fn build_segment(first_holders: &[usize]) -> ListedCopies {
        let blob_id = "c4f0354c96c0a81a9df95bf283da5e09-0-6fa1d0cf681".parse().unwrap();
        let chunk_ids = BTreeSet::from([0, 1].map(|index| ChunkId { blob_id, index }));
        let mut table = CopyTable::default();
        for (chunk_id, holders) in chunk_ids.iter().zip([first_holders, &[0, 2, 3, 6, 7, 8]]) {
            for &peer_index in holders {
                table.add_copies(peer_index, chunk_id.segment_id(), chunk_id.bit());
            }
        }
        ListedCopies { chunk_ids, table }
    }

    #[test]
    fn merge_is_a_violation_until_it_returns_to_six_copies() {
        let [scattered, dropped, merged] =
            [&SCATTERED_HOLDERS[..], &[0, 1, 2, 6, 8], &[0, 1, 2, 6, 7, 8]].map(build_segment);
        let mut checker = MoveChecker::default();
        for (previous, current, expected_merge_count) in [
            (&dropped, &dropped, 0),
            (&scattered, &dropped, 1),
            (&dropped, &dropped, 1),
            (&dropped, &merged, 0),
        ] {
            assert!(checker.check_step(previous, current).is_empty());
            assert_eq!(checker.describe_unfinished_merges().len(), expected_merge_count);
        }
    }

    #[test]
    fn only_partial_holders_take_part_in_a_merge() {
        let ListedCopies { chunk_ids, table } = build_segment(&SCATTERED_HOLDERS);
        let chunk_id = *chunk_ids.first().unwrap();
        for (holders, expected) in [
            (&[0, 1, 2, 6, 8][..], true),
            (&[0, 1, 2, 6, 7, 8], true),
            (&[1, 2, 5, 6, 8], false),
            (&[0, 1, 2, 4, 6, 8], false),
            (&[0, 2, 6, 8], false),
            (&[0, 1, 2, 5, 6, 7, 8], false),
        ] {
            let holders = BTreeSet::from_iter(holders.iter().copied());
            assert_eq!(is_merge_step(&table, chunk_id, &holders), expected, "{holders:?}");
        }
    }
}
