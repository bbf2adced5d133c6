//! Peers that stay in the ring and announce room, but are bad at storing chunks.

use std::time::Duration;

use heronfs_proto::path::RemotePath;
use heronfs_proto::{ChunkId, MIN_COPIES};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::convergence::REPAIR_TIMEOUT;
use crate::event::LocalEvent;
use crate::peer::WriteOrigin;
use crate::{FileVersion, HostId, Simulation};

/// The daemon fails the jobs of a hung disk after this long.
const DISK_TIMEOUT: Duration = Duration::from_secs(120);
/// The time of one pull on a slow link. It is too short for the claims of that peer to expire.
const SLOW_PULL_DURATION: Duration = Duration::from_secs(18);
/// A pull on a lossy link ends or fails within this time.
const MAX_LOSSY_PULL_DURATION: Duration = Duration::from_secs(15);
/// The counts must stay in their range for this long after a repair.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(60);
const WRITE_INTERVAL: Duration = Duration::from_secs(10);

/// A permanent fault of a peer's chunk writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HolderFault {
    /// Half of its writes hang, and then fail, as if one of two disks failed again and again.
    HungDisk,
    /// Each write fails, as at a quota that the peer never learns.
    Quota,
    /// Its pulls end one at a time, the last of them at this time.
    SlowLink(Duration),
    /// Its pulls take a random time, and half of them fail.
    LossyLink,
}

impl Simulation {
    /// Schedules the write of `chunk_id` or its failure, and returns `true`, if a fault affects it.
    pub(crate) fn apply_holder_fault(
        &mut self,
        host_id: HostId,
        chunk_id: ChunkId,
        origin: WriteOrigin,
    ) -> bool {
        let is_pull = matches!(origin, WriteOrigin::Pull { .. });
        let (time, is_written) = match &mut self.hosts[host_id.0].holder_fault {
            Some(HolderFault::HungDisk) if self.random.random() => (self.now + DISK_TIMEOUT, false),
            Some(HolderFault::Quota) => (self.now + Duration::from_secs(1), false),
            Some(HolderFault::SlowLink(end_time)) if is_pull => {
                *end_time = self.now.max(*end_time) + SLOW_PULL_DURATION;
                (*end_time, true)
            }
            Some(HolderFault::LossyLink) if is_pull => {
                let duration = self.random.random_range(Duration::ZERO..MAX_LOSSY_PULL_DURATION);
                (self.now + duration, self.random.random())
            }
            _ => return false,
        };
        let event = match is_written {
            true => LocalEvent::Write(chunk_id, origin),
            false => LocalEvent::WriteFinished(chunk_id, origin, false),
        };
        self.schedule_local(time, host_id, event);
        true
    }

    /// Gives a fault to any number of peers but 3, and leaves each chunk of `files` 1 or 2 copies.
    /// Checks that each then has 3 to 6 within 15 minutes and keeps them, while a client writes below
    /// `root`. Returns the time of the repair.
    pub(crate) fn check_repair_beside_bad_holders(
        &mut self,
        files: &[FileVersion],
        root: &RemotePath,
    ) -> Duration {
        let mut peers = self.list_peers_in_service();
        peers.shuffle(&mut self.random);
        // Every swarm must have 3 working members, and has 20 of the peers.
        let max_count = peers.len().min(20).saturating_sub(MIN_COPIES.into());
        let faults = [
            HolderFault::HungDisk,
            HolderFault::Quota,
            HolderFault::SlowLink(self.now),
            HolderFault::LossyLink,
        ];
        for host_id in &peers[..self.random.random_range(max_count.min(1)..=max_count)] {
            self.hosts[host_id.0].holder_fault = faults.choose(&mut self.random).copied();
        }
        let kept_count = self.random.random_range(1..usize::from(MIN_COPIES));
        peers.shuffle(&mut self.random);
        for chunk_id in self.list_file_chunks(files) {
            let holders = self.list_holders(chunk_id);
            for &host_id in peers.iter().filter(|it| holders.contains(it)).skip(kept_count) {
                self.corrupt_chunk(host_id, chunk_id);
                self.read_chunk(host_id, chunk_id);
            }
        }
        let (client, path) =
            (self.add_client(), root.join("beside-repair").expect("the name is valid"));
        self.start_operation(client, async move |io| {
            loop {
                // A write can fail, because most peers may be bad.
                let _ = io.put(&path, 1).await;
                io.sleep(WRITE_INTERVAL).await;
            }
        });
        let started_at = self.now;
        let mut outlier_at = started_at;
        while self.now - outlier_at < OBSERVATION_PERIOD {
            self.advance_time(Duration::from_secs(1));
            if let Some(file) = self.find_unsettled_file(files) {
                outlier_at = self.now;
                let counts = self.count_live_copies(file);
                assert!(
                    outlier_at - started_at < REPAIR_TIMEOUT,
                    "after {REPAIR_TIMEOUT:?}, {file:?} has the copy counts {counts:?}"
                );
            }
        }
        outlier_at - started_at
    }
}
