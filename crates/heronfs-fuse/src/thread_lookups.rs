//! The last lookup of each thread, for the next request of the same system call.
//!
//! The kernel splits a system call into lookups and one further request, and does not say that they
//! belong together.

use std::collections::HashMap;
use std::time::Duration;

use fuser::Errno;
use heronfs_client::File;
use heronfs_proto::BootTime;

use crate::errno::Result;
use crate::inode_table::Location;

/// A request that follows a lookup later than this belongs to another system call, unless the daemon
/// or the caller was paused. Only the checks that it adds then remain.
const LIFETIME: Duration = Duration::from_millis(500);
/// The older half of the lookups is removed when there are this many.
const MAX_LOOKUP_COUNT: usize = 4096;
/// A lookup waits this long for the watchdog, whose call can need a lock that the lookup's holds.
const RELOCATION_TIMEOUT: Duration = Duration::from_secs(1);

/// The watchdog's lookup of a directory that has a new parent.
pub(crate) struct Relocation {
    pub inode_number: u64,
    /// The lookup that has started it can have been the revalidation of another inode's entry. The
    /// kernel then drops that entry and repeats the lookup, without having tried to move the directory.
    pub may_follow_revalidation: bool,
    /// Returns whether the kernel has moved its entry.
    pub task: tokio::task::JoinHandle<bool>,
}

impl Relocation {
    /// Precedes the thread's next lookup, which may be the first of a restarted `rename`. Returns the
    /// directory if the kernel has not moved it, as it cannot while such a call holds its lock.
    pub(crate) async fn find_unmoved_number(self) -> Option<u64> {
        let result = tokio::time::timeout(RELOCATION_TIMEOUT, self.task).await;
        (!matches!(result, Ok(Ok(true)))).then_some(self.inode_number)
    }
}

pub(crate) struct ThreadLookup {
    pub location: Location,
    /// The inode number or the alias that the kernel received.
    pub inode_number: Option<u64>,
    /// The result of the thread's last lookup of another name, which may be the source of a rename.
    pub preceding_number: Option<u64>,
    /// Its error, if the kernel has cached the name. Some kernels then discard the error and repeat
    /// the lookup at once.
    pub revalidation_error: Option<Errno>,
    /// The thread's last lookup of this name has just ended with `EIO`.
    pub follows_timeout: bool,
    /// The thread's last `open` has found the version of its lookup replaced, so this one opens any file.
    pub must_open_file: bool,
    /// [`LIFETIME`] has passed since.
    is_expired: bool,
    /// A small file, which the same read of the index has opened.
    pub file: Option<File>,
    /// Present if it has found a directory that the kernel has in another parent.
    pub relocation: Option<Relocation>,
    /// A directory whose relocation has failed. Its next lookup returns an alias, which the kernel can
    /// rename without moving the directory first.
    pub unmoved_number: Option<u64>,
}

impl ThreadLookup {
    /// Starts the lookup of `location` that follows `previous`. The repeat of a revalidation that
    /// has failed with `ESTALE` fails too, which restarts the system call.
    pub(crate) fn new(location: Location, previous: Option<Self>) -> Result<Self> {
        let follows_timeout = (previous.as_ref())
            .is_some_and(|it| it.location == location && it.revalidation_error == Some(Errno::EIO));
        let must_open_file = previous.as_ref().is_some_and(|it| it.must_open_file);
        let preceding_number = match &previous {
            Some(previous) if previous.location != location => previous.inode_number,
            Some(Self { revalidation_error: Some(Errno::ESTALE), .. }) => {
                return Err(Errno::ESTALE);
            }
            Some(previous) => previous.preceding_number,
            None => None,
        };
        Ok(Self {
            location,
            inode_number: None,
            preceding_number,
            revalidation_error: None,
            follows_timeout,
            must_open_file,
            is_expired: false,
            file: None,
            relocation: None,
            unmoved_number: previous.and_then(|previous| previous.unmoved_number),
        })
    }

    /// Returns whether the index has answered it within the present system call of `thread_id`.
    /// Threads outside the daemon's PID namespace share the ID 0, and so their lookups.
    pub(crate) fn is_current(&self, thread_id: u32) -> bool {
        thread_id != 0 && !self.is_expired
    }
}

#[derive(Default)]
pub(crate) struct ThreadLookups(HashMap<u32, (BootTime, ThreadLookup)>);

impl ThreadLookups {
    pub(crate) fn insert_lookup(&mut self, thread_id: u32, lookup: ThreadLookup) {
        let now = BootTime::now();
        if self.0.len() >= MAX_LOOKUP_COUNT {
            let mut times = Vec::from_iter(self.0.values().map(|(answered_at, _)| *answered_at));
            let median_time = *times.select_nth_unstable(MAX_LOOKUP_COUNT / 2).1;
            self.0.retain(|_, (answered_at, _)| *answered_at > median_time);
        }
        self.0.insert(thread_id, (now, lookup));
    }

    /// Returns the last lookup of `thread_id`, if it is of `location`. Callers without an ID share theirs.
    pub(crate) fn find_lookup(&self, thread_id: u32, location: &Location) -> Option<&ThreadLookup> {
        let (_, lookup) = self.0.get(&thread_id)?;
        Some(lookup).filter(|lookup| thread_id != 0 && lookup.location == *location)
    }

    pub(crate) fn take_lookup(&mut self, thread_id: u32) -> Option<ThreadLookup> {
        let (answered_at, lookup) = self.0.remove(&thread_id)?;
        Some(match BootTime::now() - answered_at < LIFETIME {
            true => lookup,
            false => ThreadLookup {
                revalidation_error: None,
                must_open_file: false,
                is_expired: true,
                file: None,
                relocation: None,
                unmoved_number: None,
                ..lookup
            },
        })
    }
}
