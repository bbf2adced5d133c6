//! Detects a cycle of waits for POSIX locks that spans several mounts.
//!
//! A request that has waited long has a random **label**. It publishes that on the files that its
//! wait keeps locked, together with each greater label that it finds on the file that it waits for.
//! The greatest label of a cycle so returns to its request, which alone gets `EDEADLK`.
//!
//! A label is published as a shared index lock on a node ID that no file has. Its bits are `01`, the
//! file's node ID, the label, and whether the file's lock is exclusive.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use heronfs_client::{LockMode, NodeId};

use super::{FileReference, FileSystem};
use crate::lock_table::{Lock, LockTarget};

const LABEL_BITS: u32 = 28;
const NODE_BITS: u32 = 62 - LABEL_BITS - 1;
/// A request publishes at most this many labels, so a larger cycle can be missed.
const MAX_PUBLISHED_COUNT: usize = 256;
/// The request's own polls wait for the query.
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

fn build_label_id(node_id: NodeId, label: u64, is_exclusive: bool) -> NodeId {
    let node_bits = node_id.0 % (1 << NODE_BITS);
    NodeId(((1 << NODE_BITS | node_bits) << LABEL_BITS | label) << 1 | u64::from(is_exclusive))
}

/// Returns the IDs of `label` and of all greater labels on `node_id`.
fn build_label_range(node_id: NodeId, label: u64) -> RangeInclusive<NodeId> {
    build_label_id(node_id, label, false)..=build_label_id(node_id, (1 << LABEL_BITS) - 1, true)
}

/// The labels of one request. They are withdrawn when it is dropped.
pub(super) struct CycleProbe {
    label: u64,
    published: HashMap<LockTarget, FileReference>,
}

impl CycleProbe {
    pub(super) fn new() -> Self {
        Self { label: rand::random_range(0..1 << LABEL_BITS), published: HashMap::new() }
    }

    fn withdraw_labels(&mut self, is_selected: impl Fn(&LockTarget) -> bool) {
        for (_, reference) in self.published.extract_if(|target, _| is_selected(target)) {
            tokio::spawn(async move { reference.file_system.finish_release(&reference).await });
        }
    }
}

impl Drop for CycleProbe {
    fn drop(&mut self) {
        self.withdraw_labels(|_| true);
    }
}

impl FileSystem {
    /// Runs one round of `probe`, and returns whether the wait for `lock` on `target` closes a cycle.
    pub(super) async fn detect_remote_cycle(
        self: &Arc<Self>,
        probe: &mut CycleProbe,
        target: &LockTarget,
        lock: &Lock,
    ) -> bool {
        let blocked_files = self.locks.lock().table.list_blocked_files(target, lock.holder);
        let mut labels = match blocked_files.is_empty() {
            true => Vec::new(),
            false => self.list_labels(target, lock.mode, probe.label).await,
        };
        if labels.contains(&probe.label) {
            return true;
        }
        labels.push(probe.label);
        let label_targets = labels.iter().flat_map(|&label| {
            blocked_files.iter().filter_map(move |(file, is_exclusive)| {
                let LockTarget::Node(volume, node_id) = file else { return None };
                Some(LockTarget::Node(
                    volume.clone(),
                    build_label_id(*node_id, label, *is_exclusive),
                ))
            })
        });
        let label_targets = Vec::from_iter(label_targets.take(MAX_PUBLISHED_COUNT));
        probe.withdraw_labels(|target| !label_targets.contains(target));
        for target in label_targets {
            let register = |it: &LockTarget| self.register_file(&mut self.locks.lock(), it.clone());
            probe.published.entry(target).or_insert_with_key(register);
        }
        join_all(probe.published.values().map(|reference| self.lock_marker(reference))).await;
        false
    }

    /// Returns the labels from `min_label` on of the other mounts' locks on `target` that exclude
    /// `mode`, greatest first. After an error, the next round asks again.
    async fn list_labels(&self, target: &LockTarget, mode: LockMode, min_label: u64) -> Vec<u64> {
        let LockTarget::Node(volume, node_id) = target else { return Vec::new() };
        let client = self.client.with_timeout(QUERY_TIMEOUT);
        let result = client.list_locked_nodes(volume, build_label_range(*node_id, min_label)).await;
        let ids = result.unwrap_or_default().into_iter().rev();
        let conflicting = ids.filter(|id| mode == LockMode::Exclusive || id.0 & 1 == 1);
        conflicting.map(|id| (id.0 >> 1) % (1 << LABEL_BITS)).collect()
    }
}
