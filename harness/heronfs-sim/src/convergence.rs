//! The checks after the faults have stopped.

use std::time::Duration;

use heronfs_check::{SETTLED_COPY_COUNTS, count_segment_copies};
use heronfs_proto::{BlobId, CHUNKS_PER_SEGMENT, ChunkId, SegmentId};

use crate::content::select_chunks;
use crate::{FileVersion, HostId, Simulation};

/// The promised time in which every chunk returns to between 3 and 6 copies.
pub(crate) const REPAIR_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// The counts have settled after this long without a pull or a drop.
const QUIET_PERIOD: Duration = Duration::from_secs(30);

impl Simulation {
    /// Panics unless the calls of all clients so far are linearizable.
    pub fn check_history(&self) {
        self.history.check_operations();
    }

    /// Returns the hosts, running or not, that have an intact copy of the first chunk of `file`.
    pub fn list_file_holders(&self, file: FileVersion) -> Vec<HostId> {
        self.list_holders(ChunkId { blob_id: file.blob_id, index: 0 })
    }

    /// Returns whether a peer runs, accepts connections and can write.
    pub fn is_in_service(&self, host_id: HostId) -> bool {
        self.is_running(host_id)
            && !self.network.firewalls.contains_key(&host_id)
            && !self.hosts[host_id.0].disk.is_read_only
    }

    /// Returns the peers for which [`Self::is_in_service`] holds.
    pub fn list_peers_in_service(&self) -> Vec<HostId> {
        self.peer_hosts.iter().copied().filter(|&host_id| self.is_in_service(host_id)).collect()
    }

    /// Returns the number of peers in service that have an intact copy of each chunk of a segment.
    pub fn count_segment_copies(&self, segment_id: SegmentId) -> [u8; CHUNKS_PER_SEGMENT as usize] {
        let copies = self.list_segment_copies(segment_id);
        let live_copies = copies.filter(|&(host_id, _)| self.is_in_service(host_id));
        count_segment_copies(live_copies.map(|(_, chunks)| chunks))
    }

    /// Returns the result of [`Self::count_segment_copies`] for each chunk of `file`.
    pub fn count_live_copies(&self, file: FileVersion) -> Vec<usize> {
        let count_copies = |chunk_id: ChunkId| {
            let counts = self.count_segment_copies(chunk_id.segment_id());
            usize::from(counts[chunk_id.bit().trailing_zeros() as usize])
        };
        self.history.get_content(file.blob_id).into_iter().map(count_copies).collect()
    }

    /// Returns one of `files` that has a chunk with under 3 or over 6 live copies.
    pub(crate) fn find_unsettled_file(&self, files: &[FileVersion]) -> Option<FileVersion> {
        let is_in_range = |count: &usize| SETTLED_COPY_COUNTS.contains(count);
        files.iter().copied().find(|&file| !self.count_live_copies(file).iter().all(is_in_range))
    }

    /// Advances until every chunk of `files` has 3 to 6 live copies and no peer pulls or drops.
    /// Returns the time until the counts were last out of range. Panics after 15 minutes.
    #[track_caller]
    pub fn wait_for_settled_copies(&mut self, files: &[FileVersion]) -> Duration {
        self.wait_for_settled_copies_since(files, self.now)
    }

    /// Like [`Self::wait_for_settled_copies`], but the timeout and the result count from
    /// `started_at`. The counts before this call are unknown, so they are taken as out of range.
    #[track_caller]
    pub(crate) fn wait_for_settled_copies_since(
        &mut self,
        files: &[FileVersion],
        started_at: Duration,
    ) -> Duration {
        let (mut quiet_since, mut repair_time) = (self.now, self.now - started_at);
        assert!(repair_time < REPAIR_TIMEOUT, "the first count of copies is {repair_time:?} late");
        let count_changes =
            |this: &Self| this.counters.pulled_chunk_count + this.counters.dropped_chunk_count;
        while self.now - quiet_since < QUIET_PERIOD {
            let change_count = count_changes(self);
            self.advance_time(Duration::from_secs(1));
            let outlier = self.find_unsettled_file(files);
            if let Some(file) = outlier {
                repair_time = self.now - started_at;
                let holders = || {
                    self.history
                        .get_content(file.blob_id)
                        .into_iter()
                        .map(|chunk_id| self.list_holders(chunk_id))
                        .collect::<Vec<_>>()
                };
                assert!(
                    repair_time < REPAIR_TIMEOUT,
                    "after {REPAIR_TIMEOUT:?}, {file:?} has copies on {:?}",
                    holders()
                );
            }
            if outlier.is_some() || count_changes(self) != change_count {
                quiet_since = self.now;
                assert!(
                    self.now - started_at < REPAIR_TIMEOUT,
                    "peers still pull or drop after {REPAIR_TIMEOUT:?}"
                );
            }
        }
        repair_time
    }

    /// Returns the segments of blobs that the index has declared dead and a running peer stores.
    pub fn list_unreclaimed_segments(&self) -> Vec<SegmentId> {
        self.list_segments_of(|blob_id| self.dead_blobs.contains_key(&blob_id))
    }

    /// Returns the segments that a running peer stores of the blobs that satisfy `predicate`.
    pub(crate) fn list_segments_of(&self, predicate: impl Fn(BlobId) -> bool) -> Vec<SegmentId> {
        let is_stored = |id: &SegmentId| {
            let chunks = select_chunks(*id, &predicate);
            let mut host_ids = self.segment_hosts[id].iter().filter(|_| chunks != 0);
            host_ids.any(|&host_id| {
                self.is_running(host_id)
                    && self.hosts[host_id.0].disk.get_segment(*id).held & chunks != 0
            })
        };
        self.segment_hosts.keys().copied().filter(is_stored).collect()
    }
}
