//! The entries of listings in progress, which answer the `stat` that follows each `readdir`.
//!
//! An entry is used at most once, while its directory is open and for at most a second. Listings
//! themselves never come from here, and an open for reading checks its version with the index.

use std::collections::HashMap;
use std::time::Duration;

use heronfs_client::Entry;
use heronfs_proto::BootTime;
use heronfs_proto::index::ListedEntry;
use heronfs_proto::path::VolumePath;

const ENTRY_LIFETIME: Duration = Duration::from_secs(1);
/// About as many as a program can `stat` within the lifetime. Further pages are not kept.
const MAX_ENTRIES_PER_DIRECTORY: usize = 16_384;
/// The listings of further directories are not kept.
const MAX_DIRECTORY_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct ListedEntries {
    /// By the inode number of the directory.
    directories: HashMap<u64, HashMap<VolumePath, (BootTime, Entry)>>,
    /// Pages that were requested before this time are not used.
    expired_at: BootTime,
}

impl ListedEntries {
    pub(crate) fn insert_page(
        &mut self,
        directory: u64,
        requested_at: BootTime,
        page: &[ListedEntry],
    ) {
        if self.directories.len() == MAX_DIRECTORY_COUNT
            && !self.directories.contains_key(&directory)
        {
            return;
        }
        let entries = self.directories.entry(directory).or_default();
        entries.retain(|_, (listed_at, _)| requested_at - *listed_at < ENTRY_LIFETIME);
        if entries.len() < MAX_ENTRIES_PER_DIRECTORY {
            entries.extend(
                page.iter().map(|item| (item.path.clone(), (requested_at, item.entry.clone()))),
            );
        }
    }

    /// Removes and returns the entry at `path`, with the time at which its page was requested.
    pub(crate) fn take_entry(
        &mut self,
        now: BootTime,
        directory: u64,
        path: &VolumePath,
    ) -> Option<(BootTime, Entry)> {
        let listed = self.directories.get_mut(&directory)?.remove(path);
        listed.filter(|&(listed_at, _)| {
            listed_at > self.expired_at && now - listed_at < ENTRY_LIFETIME
        })
    }

    pub(crate) fn remove_directory(&mut self, directory: u64) {
        self.directories.remove(&directory);
    }

    /// Follows a removal or a rename through this mount, which the pages may not show.
    pub(crate) fn expire_all(&mut self, now: BootTime) {
        self.expired_at = now;
    }
}
