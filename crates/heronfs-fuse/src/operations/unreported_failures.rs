//! Fails the marker of a job whose output is not saved, if no call of that job has reported it.
//!
//! One later change of the job's session does, and one in the file's directory. A failure of every
//! later change would hit unrelated jobs, and the `rm` that frees the quota.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use fuser::Errno;
use heronfs_client::Name;
use heronfs_proto::BootTime;
use parking_lot::Mutex;

use super::FileSystem;
use crate::errno::Result;
use crate::inode::Inode;
use crate::processes::{ProcessTable, WriterProcess, has_ended};

/// A change of another session that comes later than this after a failure is not that job's.
const DIRECTORY_REPORT_PERIOD: Duration = Duration::from_secs(60);

/// A failure that changes in its volume report, whatever their session.
struct RecentFailure {
    time: BootTime,
    volume: Name,
    display_path: String,
    /// The next change in the file's directory reports it.
    awaits_directory_change: bool,
    /// So does each change that has waited for its queued commit.
    was_queued: bool,
}

/// A process that had a file open when its daemon crashed.
#[derive(Clone, Copy)]
struct CrashedWriter {
    process_id: u32,
    /// Present if it may be a shell, which outlasts the job whose output it has opened.
    redirected_inode_number: Option<u64>,
}

impl CrashedWriter {
    /// Returns whether no descriptor is left to report the failure to it.
    fn has_finished(self, processes: ProcessTable) -> bool {
        let is_closed = |number| processes.iter_open_inodes(self.process_id).all(|it| it != number);
        has_ended(self.process_id) || self.redirected_inode_number.is_some_and(is_closed)
    }
}

#[derive(Default)]
struct Failures {
    recent: Vec<RecentFailure>,
    /// The display paths that the next change of a session reports, by session ID. A path that has a
    /// writer is reported only once that has finished.
    by_session: HashMap<u32, BTreeMap<String, Option<CrashedWriter>>>,
}

#[derive(Default)]
pub(super) struct UnreportedFailures(Mutex<Failures>);

impl UnreportedFailures {
    /// Records that `writers` have not learned of the failure of the file `display_path` in `volume`.
    pub(super) fn insert_failure(
        &self,
        volume: &Name,
        display_path: &str,
        writers: &[WriterProcess],
        was_queued: bool,
    ) {
        let (time, mut failures) = (BootTime::now(), self.0.lock());
        for writer in writers {
            let paths = failures.by_session.entry(writer.session_id).or_default();
            paths.insert(display_path.to_owned(), None);
        }
        let expired_count =
            failures.recent.partition_point(|it| time - it.time >= DIRECTORY_REPORT_PERIOD);
        failures.recent.drain(..expired_count);
        failures.recent.push(RecentFailure {
            time,
            volume: volume.clone(),
            display_path: display_path.to_owned(),
            awaits_directory_change: true,
            was_queued,
        });
    }

    /// Records that `writers` had the file `display_path` open when its daemon crashed. One that is
    /// still running gets the error from its descriptor.
    pub(super) fn insert_crash(
        &self,
        display_path: &str,
        writers: &[WriterProcess],
        redirected_inode_number: Option<u64>,
    ) {
        let mut failures = self.0.lock();
        for writer in writers {
            let paths = failures.by_session.entry(writer.session_id).or_default();
            let writer = CrashedWriter { process_id: writer.process_id, redirected_inode_number };
            paths.entry(display_path.to_owned()).or_insert(Some(writer));
        }
    }

    fn is_empty(&self) -> bool {
        let failures = self.0.lock();
        let is_expired = |it: &RecentFailure| BootTime::now() - it.time >= DIRECTORY_REPORT_PERIOD;
        failures.by_session.is_empty() && failures.recent.last().is_none_or(is_expired)
    }

    /// Returns the path of a failure that a change in `directory` of `volume` must report.
    fn take_failure(
        &self,
        volume: &Name,
        directory: &str,
        session_id: Option<u32>,
        started_at: BootTime,
        processes: ProcessTable,
    ) -> Option<String> {
        let Failures { recent, by_session } = &mut *self.0.lock();
        let mut own_paths = HashSet::new();
        if let Some((id, paths)) = session_id.and_then(|id| by_session.remove_entry(&id)) {
            let (due, deferred): (BTreeMap<_, _>, BTreeMap<_, _>) = paths
                .into_iter()
                .partition(|(_, writer)| writer.is_none_or(|it| it.has_finished(processes)));
            own_paths.extend(due.into_keys());
            by_session.extend(Some((id, deferred)).filter(|(_, paths)| !paths.is_empty()));
        }
        let (now, mut failed_path) = (BootTime::now(), None);
        for failure in recent.iter_mut().filter(|it| now - it.time < DIRECTORY_REPORT_PERIOD) {
            failure.awaits_directory_change &= !own_paths.contains(&failure.display_path);
            let is_beside = failure.volume == *volume
                && get_parent_path(&failure.display_path) == directory
                && std::mem::take(&mut failure.awaits_directory_change);
            let has_waited =
                failure.volume == *volume && failure.was_queued && started_at <= failure.time;
            if is_beside || has_waited {
                failed_path = Some(failure.display_path.clone());
            }
        }
        failed_path.or(own_paths.into_iter().next())
    }
}

impl FileSystem {
    /// Makes the next changes of `writers` report that the draft of `inode` has failed.
    pub(super) fn record_unreported_failure(&self, inode: &Inode, writers: &[WriterProcess]) {
        let path = self.lock_inodes().describe_path(inode.number);
        self.unreported_failures.insert_failure(&inode.volume, &path, writers, false);
    }

    /// Follows an `fsync` of `inode` that reports its earlier failure.
    pub(super) fn remove_reported_failure(&self, inode: &Inode) {
        let path = self.lock_inodes().describe_path(inode.number);
        let mut failures = self.unreported_failures.0.lock();
        failures.recent.retain(|failure| failure.display_path != path);
        failures.by_session.retain(|_, paths| {
            paths.remove(&path);
            !paths.is_empty()
        });
    }

    /// Forgets the failures of the sessions that have no process left, because Linux reuses their IDs.
    /// This blocks.
    pub(super) fn remove_ended_sessions(&self) {
        let mut ended_ids =
            Vec::from_iter(self.unreported_failures.0.lock().by_session.keys().copied());
        ended_ids.retain(|&session_id| has_ended(session_id));
        if ended_ids.is_empty() {
            return;
        }
        let process_ids = self.processes.iter_process_ids();
        let live_ids: HashSet<_> =
            process_ids.filter_map(|id| self.processes.find_session_id(id)).collect();
        let mut failures = self.unreported_failures.0.lock();
        for session_id in ended_ids.iter().filter(|id| !live_ids.contains(id)) {
            failures.by_session.remove(session_id);
        }
    }

    /// Fails if the change of `inode_number` that `thread_id` has requested at `started_at` may be the
    /// marker of a failed commit. The inode is the directory of a changed entry, or a changed file.
    pub(super) fn report_earlier_failure(
        &self,
        inode_number: u64,
        thread_id: u32,
        started_at: BootTime,
    ) -> Result<()> {
        if self.unreported_failures.is_empty() {
            return Ok(());
        }
        let (inode, path) =
            (self.get_inode(inode_number)?, self.lock_inodes().describe_path(inode_number));
        let directory = if inode.is_directory() { &path } else { get_parent_path(&path) };
        let session_id = self.processes.find_session_id(thread_id);
        let failures = &self.unreported_failures;
        match failures.take_failure(
            &inode.volume,
            directory,
            session_id,
            started_at,
            self.processes,
        ) {
            Some(failed_path) => {
                tracing::warn!(
                    path,
                    failed_path,
                    "returning EIO, because an earlier file is not saved"
                );
                Err(Errno::EIO)
            }
            None => Ok(()),
        }
    }
}

fn get_parent_path(path: &str) -> &str {
    path.rsplit_once('/').unwrap_or_default().0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn session_gets_a_failure_once_in_any_volume_after_the_period_of_its_directory() {
        let (failures, volume) = (UnreportedFailures::default(), "v".parse().unwrap());
        let writers = [WriterProcess { process_id: 8, session_id: 7 }];
        failures.insert_failure(&volume, "/v/output", &writers, false);
        failures.0.lock().recent.clear();
        let take_failure = |session_id| {
            let (volume, processes) = ("w".parse().unwrap(), ProcessTable::new());
            failures.take_failure(&volume, "/w", Some(session_id), BootTime::now(), processes)
        };
        assert_eq!([6, 7, 7].map(take_failure), [None, Some("/v/output".to_owned()), None]);
        assert!(failures.is_empty());
    }
}
