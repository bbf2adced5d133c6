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

/// A request that follows a lookup later than this belongs to another system call.
const LIFETIME: Duration = Duration::from_millis(500);
/// Expired lookups are removed when there are this many.
const MIN_PRUNED_COUNT: usize = 256;

/// The watchdog's lookup of a directory that has a new parent.
pub(crate) struct Relocation {
    pub task: tokio::task::JoinHandle<()>,
    pub old_location: Location,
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
    /// A listing answered it, so it can be older than the system call.
    pub is_listed: bool,
    /// A small file, which the same read of the index has opened.
    pub file: Option<File>,
    /// Present if it has found a directory that the kernel has in another parent.
    pub relocation: Option<Relocation>,
}

impl ThreadLookup {
    /// Starts the lookup of `location` that follows `previous`. The repeat of a revalidation that
    /// has failed with `ESTALE` fails too, which restarts the system call.
    pub(crate) fn new(location: Location, previous: Option<Self>) -> Result<Self> {
        let follows_timeout = (previous.as_ref())
            .is_some_and(|it| it.location == location && it.revalidation_error == Some(Errno::EIO));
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
            is_listed: false,
            file: None,
            relocation: None,
        })
    }
}

#[derive(Default)]
pub(crate) struct ThreadLookups(HashMap<u32, (BootTime, ThreadLookup)>);

impl ThreadLookups {
    pub(crate) fn insert_lookup(&mut self, thread_id: u32, lookup: ThreadLookup) {
        let now = BootTime::now();
        if self.0.len() >= MIN_PRUNED_COUNT {
            self.0.retain(|_, (answered_at, _)| now - *answered_at < LIFETIME);
        }
        self.0.insert(thread_id, (now, lookup));
    }

    pub(crate) fn take_lookup(&mut self, thread_id: u32) -> Option<ThreadLookup> {
        let (answered_at, lookup) = self.0.remove(&thread_id)?;
        (BootTime::now() - answered_at < LIFETIME).then_some(lookup)
    }
}
