//! Fails the marker of a job whose output has become a recovery file after its exit.
//!
//! No call of that process can report the failure, so one later change does. A failure of every later
//! change would hit unrelated jobs, and the `rm` that frees the quota.

use std::time::Duration;

use fuser::Errno;
use heronfs_client::Name;
use heronfs_proto::BootTime;
use parking_lot::Mutex;

use super::FileSystem;
use crate::errno::Result;
use crate::inode::Inode;

use crate::queue::description::DraftDescription;

/// A change that comes later than this after a failure is not that job's.
const FAILURE_REPORT_PERIOD: Duration = Duration::from_secs(60);

/// Which changes in the volume of a failure get an error.
#[derive(Clone, Copy)]
enum Recipients {
    /// The first in the file's directory, and the first of the writer's session, if that is known.
    Job { session_id: Option<u32> },
    /// The first in the file's directory, and all that have waited for the queued commit.
    Waiters,
    /// The first of this session. Another has had the error in the file's directory.
    Session(u32),
    /// Those that have waited for the queued commit. One has had the error.
    RemainingWaiters,
}

struct Failure {
    time: BootTime,
    volume: Name,
    display_path: String,
    recipients: Recipients,
}

#[derive(Default)]
pub(super) struct UnreportedFailures(Mutex<Vec<Failure>>);

impl UnreportedFailures {
    fn insert_failure(&self, volume: Name, display_path: String, recipients: Recipients) {
        let (time, mut failures) = (BootTime::now(), self.0.lock());
        failures.retain(|failure| time - failure.time < FAILURE_REPORT_PERIOD);
        failures.push(Failure { time, volume, display_path, recipients });
    }

    /// Follows a queued commit that has become a recovery file.
    pub(super) fn record_queue_failure(&self, description: &DraftDescription) {
        let DraftDescription { target, display_path, .. } = description;
        self.insert_failure(target.volume.clone(), display_path.clone(), Recipients::Waiters);
    }
}

impl FileSystem {
    /// Follows a failed commit of `inode` at the exit of its writer, or at its release.
    pub(super) fn record_unreported_failure(&self, inode: &Inode, session_id: Option<u32>) {
        // A queued commit holds back the changes by itself.
        if self.queue.list_commits(&inode.volume).is_empty() {
            let path = self.lock_inodes().describe_path(inode.number);
            let recipients = Recipients::Job { session_id };
            self.unreported_failures.insert_failure(inode.volume.clone(), path, recipients);
        }
    }

    /// Follows an `fsync` of `inode` that reports its earlier failure.
    pub(super) fn remove_reported_failure(&self, inode: &Inode) {
        let path = self.lock_inodes().describe_path(inode.number);
        self.unreported_failures.0.lock().retain(|failure| failure.display_path != path);
    }

    /// Fails if the change of `inode_number` that `thread_id` has requested at `started_at` may be the
    /// marker of a failed commit. The inode is the directory of a changed entry, or a changed file.
    pub(crate) fn report_earlier_failure(
        &self,
        inode_number: u64,
        thread_id: u32,
        started_at: BootTime,
    ) -> Result<()> {
        if self.unreported_failures.0.lock().is_empty() {
            return Ok(());
        }
        let (inode, path) =
            (self.get_inode(inode_number)?, self.lock_inodes().describe_path(inode_number));
        let is_directory = inode.lock_state().entry().is_directory();
        let directory = if is_directory { &path } else { get_parent_path(&path) };
        let (now, caller_session_id, mut result) =
            (BootTime::now(), self.processes.find_session_id(thread_id), Ok(()));
        self.unreported_failures.0.lock().retain_mut(|failure| {
            let is_recent = now - failure.time < FAILURE_REPORT_PERIOD;
            if !is_recent || failure.volume != inode.volume {
                return is_recent;
            }
            let is_beside = get_parent_path(&failure.display_path) == directory;
            let has_waited = started_at <= failure.time;
            let remaining = match failure.recipients {
                Recipients::Job { session_id: Some(id) } | Recipients::Session(id)
                    if caller_session_id == Some(id) =>
                {
                    None
                }
                Recipients::Job { session_id } if is_beside => session_id.map(Recipients::Session),
                Recipients::Waiters if is_beside => Some(Recipients::RemainingWaiters),
                Recipients::Waiters | Recipients::RemainingWaiters if has_waited => {
                    Some(Recipients::RemainingWaiters)
                }
                _ => return true,
            };
            let failed_path = &failure.display_path;
            tracing::warn!(
                path,
                failed_path,
                "returning EIO, because an earlier file is not saved"
            );
            result = Err(Errno::EIO);
            remaining.map(|recipients| failure.recipients = recipients).is_some()
        });
        result
    }
}

fn get_parent_path(path: &str) -> &str {
    path.rsplit_once('/').unwrap_or_default().0
}
