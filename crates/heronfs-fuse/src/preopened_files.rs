//! The small files that lookups have opened, for the `open` of the same system call.
//!
//! The kernel looks a name up and then opens its inode. One read of the index serves both, and the
//! open still sees every write that was acknowledged before the system call began.

use std::collections::VecDeque;
use std::time::Duration;

use heronfs_client::{File, OpenOptions};
use heronfs_proto::BootTime;

/// An open that follows its lookup later than this asks the index itself.
const LIFETIME: Duration = Duration::from_millis(500);
/// The files of further threads displace the oldest.
const MAX_FILE_COUNT: usize = 256;
/// A lookup that probably precedes a read fetches this much of the file beside its quorum read.
const PREFETCH_BYTES: u64 = 128 << 10;

#[derive(Default)]
pub(crate) struct PreopenedFiles {
    /// The result of the latest lookup of each thread: its ID, the time of the request, and the file.
    files: VecDeque<(u32, BootTime, File)>,
    /// An open has used one since the last lookup, so a program probably reads small files in turn.
    pub expects_read: bool,
}

impl PreopenedFiles {
    /// Threads outside the daemon's PID namespace all have the ID 0, so they get no entry.
    pub(crate) fn insert_file(&mut self, thread_id: u32, requested_at: BootTime, file: File) {
        if thread_id != 0 {
            self.files.truncate(MAX_FILE_COUNT - 1);
            self.files.push_front((thread_id, requested_at, file));
        }
    }

    /// Removes the file of `thread_id`. Every lookup and every open calls this first.
    pub(crate) fn take_file(&mut self, thread_id: u32, now: BootTime) -> Option<File> {
        self.files.retain(|(_, requested_at, _)| now - *requested_at < LIFETIME);
        let index = self.files.iter().position(|(other_id, ..)| *other_id == thread_id)?;
        self.files.remove(index).map(|(.., file)| file)
    }

    /// Returns what the next lookup prefetches. Only a short range is fetched without a delay.
    pub(crate) fn take_prefetch_options(&mut self) -> OpenOptions {
        let end = if std::mem::take(&mut self.expects_read) { PREFETCH_BYTES } else { u64::MAX };
        OpenOptions { version: None, range: 0..end }
    }
}
