//! The safety checks. Each runs in the only events that can violate it, so none scans the cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::control::Request;
use heronfs_proto::index::{IndexRequest, Mutation};
use heronfs_proto::{BlobId, ChunkBitmap, ChunkId, MIN_COPIES, SegmentId};

use crate::calls::CallRequest;
use crate::content::select_chunks;
use crate::disk::Disk;
use crate::{HostId, Simulation};

/// A witness may be this old, so a copy that a fault destroyed since then does not blame the drop.
const WITNESS_LIFETIME: Duration = Duration::from_secs(10);
/// A peer may be a witness for this long after it last accepted a connection, stalls included.
const REACHABILITY_LIFETIME: Duration = Duration::from_secs(80);
/// The holders are promised to have confirmed their copies this long before a commit is first sent.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(2);

impl Simulation {
    /// Returns the hosts, running or not, whose disks hold an intact copy of `chunk_id`.
    pub fn list_holders(&self, chunk_id: ChunkId) -> Vec<HostId> {
        let copies = self.list_segment_copies(chunk_id.segment_id());
        copies
            .filter(|(_, chunks)| chunks & chunk_id.bit() != 0)
            .map(|(host_id, _)| host_id)
            .collect()
    }

    /// Returns the intact chunks of `segment_id` on each host, running or not, that has any.
    pub fn list_segment_copies(
        &self,
        segment_id: SegmentId,
    ) -> impl Iterator<Item = (HostId, ChunkBitmap)> {
        let host_ids = self.segment_hosts.get(&segment_id).into_iter().flatten();
        host_ids
            .map(move |&host_id| {
                (host_id, self.hosts[host_id.0].disk.get_intact_chunks(segment_id))
            })
            .filter(|&(_, chunks)| chunks != 0)
    }

    /// Returns the segments on the disk of a host, each with its chunks.
    pub fn list_stored_segments(
        &self,
        host_id: HostId,
    ) -> impl Iterator<Item = (SegmentId, ChunkBitmap)> {
        let segments = self.hosts[host_id.0].disk.content.segments.iter();
        segments.map(|(&segment_id, segment)| (segment_id, segment.held))
    }

    /// Returns the number of chunks on the disk of a host.
    pub fn count_stored_chunks(&self, host_id: HostId) -> u64 {
        self.hosts[host_id.0].disk.chunk_count
    }

    /// Counts the distinct peers for whose host `get_chunks` includes `chunk_id`. A Byzantine peer counts
    /// once, whatever it has.
    fn count_peers(
        &self,
        chunk_id: ChunkId,
        get_chunks: impl Fn(HostId, &Disk) -> ChunkBitmap,
    ) -> usize {
        let host_ids = self.segment_hosts.get(&chunk_id.segment_id()).into_iter().flatten();
        let holders =
            host_ids.filter(|&&id| get_chunks(id, &self.hosts[id.0].disk) & chunk_id.bit() != 0);
        let peer_ids =
            holders.filter(|&&id| !self.is_byzantine(id)).map(|id| self.hosts[id.0].peer_id());
        BTreeSet::from_iter(peer_ids).len() + usize::from(self.byzantine_peer.is_some())
    }

    /// Returns whether an index that the peer on `host_id` may believe has declared the blob dead.
    pub(crate) fn may_reclaim(&self, host_id: HostId, blob_id: BlobId) -> bool {
        self.dead_blobs.contains_key(&blob_id)
            && !self.surviving_copies.contains(&(blob_id, host_id))
    }

    /// A peer deletes an intact copy only if the index declared its blob dead, or 3 copies remain.
    pub(crate) fn check_deletion(
        &mut self,
        host_id: HostId,
        segment_id: SegmentId,
        chunks: ChunkBitmap,
    ) {
        let chunks = chunks & self.hosts[host_id.0].disk.get_intact_chunks(segment_id);
        let dead = chunks & select_chunks(segment_id, |blob_id| self.may_reclaim(host_id, blob_id));
        self.counters.reclaimed_chunk_count += u64::from(dead.count_ones());
        let chunks = chunks & !dead;
        self.counters.dropped_chunk_count += u64::from(chunks.count_ones());
        for chunk_id in segment_id.list_chunks(chunks).filter(|_| self.checks_drops) {
            let since = self.now.saturating_sub(WITNESS_LIFETIME);
            let copy_count = self.count_peers(chunk_id, |holder, disk| {
                let firewall = self.network.firewalls.get(&holder);
                let is_unreachable =
                    firewall.is_some_and(|it| it.enabled_at + REACHABILITY_LIFETIME < since);
                if holder == host_id || is_unreachable {
                    0
                } else {
                    disk.get_kept_chunks(segment_id, since)
                }
            });
            assert!(
                copy_count >= MIN_COPIES.into(),
                "{host_id:?} deletes chunk {chunk_id} of a live blob and leaves {copy_count} copies"
            );
        }
    }

    /// An unlink removes only the copies that the deletion was decided for, not ones written since.
    pub(crate) fn check_unlink(&self, host_id: HostId, segment_id: SegmentId, chunks: ChunkBitmap) {
        let segment = self.hosts[host_id.0].disk.get_segment(segment_id);
        let unexpected = chunks & segment.held & !segment.deleting;
        assert!(
            unexpected & !select_chunks(segment_id, |it| self.dead_blobs.contains_key(&it)) == 0,
            "{host_id:?} unlinks chunks {unexpected:#x} of {segment_id:?}, which it stored after the decision"
        );
    }

    /// No voter declared a blob of the version that the write of `blob_id` made dead before the start
    /// of a call that committed or opened that version.
    pub(crate) fn check_blobs_are_live(&self, blob_id: BlobId, started_at: Duration) {
        for ChunkId { blob_id, .. } in self.history.get_content(blob_id) {
            let declared_at = self.dead_blobs.get(&blob_id).filter(|&&time| time < started_at);
            assert!(
                declared_at.is_none(),
                "blob {blob_id} is current, but was declared dead at {declared_at:?}"
            );
        }
    }

    /// A commit is first sent only if each chunk is on 3 distinct peers that have just been running.
    pub(crate) fn check_commit_request(&mut self, request: &CallRequest) {
        let CallRequest::Control(request) = request else { return };
        let Request::Index { request: IndexRequest::Mutate { mutations, .. }, .. } = &**request
        else {
            return;
        };
        let [Mutation::Commit { content, .. } | Mutation::Splice { content, .. }] = &mutations[..]
        else {
            return;
        };
        let Some(blob) = content.blobs.first() else { return };
        let blob_id = blob.chunk_hashes.blob_id;
        let since = self.now.saturating_sub(CONFIRMATION_LIFETIME);
        if *self.confirmation_times.entry(blob_id).or_insert(since) < since {
            return;
        }
        for chunk_id in self.history.get_content(blob_id) {
            let copy_count = self.count_peers(chunk_id, |holder, disk| {
                let is_live = self.hosts[holder.0].last_event_at >= since;
                if is_live { disk.get_reported_chunks(chunk_id.segment_id(), since) } else { 0 }
            });
            assert!(
                copy_count >= MIN_COPIES.into(),
                "the commit of chunk {chunk_id} is sent with {copy_count} copies on live peers"
            );
        }
    }

    /// Each chunk of an acknowledged file is durable on 3 distinct peers. A copy also counts if it
    /// was destroyed or reclaimed after the confirmation began, no earlier than `started_at`. A
    /// writer cannot detect corruption, so a corrupt copy counts if its peer had not found it then.
    pub(crate) fn check_acknowledgement(&mut self, blob_id: BlobId, started_at: Duration) {
        self.acknowledged_blobs.insert(blob_id);
        let content = self.history.get_content(blob_id);
        let shared = content.iter().filter(|chunk_id| chunk_id.blob_id != blob_id);
        self.counters.shared_chunk_count += shared.count() as u64;
        let confirmed_at = self.confirmation_times[&blob_id].max(started_at);
        for chunk_id in content {
            let segment_id = chunk_id.segment_id();
            let copy_count = self.count_peers(chunk_id, |_, disk| {
                disk.get_kept_chunks(segment_id, confirmed_at)
                    | disk.get_corrupt_chunks(segment_id, confirmed_at)
            });
            assert!(
                copy_count >= MIN_COPIES.into(),
                "chunk {chunk_id} is acknowledged with {copy_count} copies"
            );
        }
    }
}
