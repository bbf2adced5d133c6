//! The files of listings in progress, which answer the `stat` that follows each `readdir`.
//!
//! An entry is used only for the process that has its directory open, for at most a second, and only
//! for a system call that reads attributes. Listings themselves never come from here. Only regular
//! files are kept: a directory or a link would direct other requests.

use std::collections::HashMap;
use std::time::Duration;

use heronfs_client::Entry;
use heronfs_proto::BootTime;
use heronfs_proto::index::ListedEntry;

use crate::inode_table::Location;
use crate::processes::read_process_id;
use crate::system_calls::is_reading_attributes;

const ENTRY_LIFETIME: Duration = Duration::from_secs(1);
/// About as many as a program can `stat` within the lifetime. Further pages are not kept.
const MAX_ENTRIES_PER_DIRECTORY: usize = 16_384;
/// The listings of further directories are not kept.
const MAX_DIRECTORY_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct ListedEntries {
    /// By the inode number of the directory.
    directories: HashMap<u64, HashMap<String, (BootTime, Entry)>>,
    /// By the same number, the process that has opened the directory last.
    process_ids: HashMap<u64, u32>,
    /// Pages that were requested before this time are not kept.
    changed_at: BootTime,
}

impl ListedEntries {
    pub(crate) fn insert_page(
        &mut self,
        directory: u64,
        requested_at: BootTime,
        page: &[ListedEntry],
    ) {
        let has_capacity = self.directories.len() < MAX_DIRECTORY_COUNT
            || self.directories.contains_key(&directory);
        if !has_capacity || requested_at <= self.changed_at {
            return;
        }
        let entries = self.directories.entry(directory).or_default();
        entries.retain(|_, (listed_at, _)| requested_at - *listed_at < ENTRY_LIFETIME);
        if entries.len() < MAX_ENTRIES_PER_DIRECTORY {
            let files = page.iter().filter(|item| item.entry.is_file());
            entries.extend(files.filter_map(|item| {
                Some((item.path.file_name()?.to_owned(), (requested_at, item.entry.clone())))
            }));
        }
    }

    /// Returns the entry at `location`, with the time at which its page was requested.
    pub(crate) fn get_entry(
        &self,
        now: BootTime,
        location: &Location,
        thread_id: u32,
    ) -> Option<(BootTime, Entry)> {
        let listed = self.directories.get(&location.parent)?.get(&location.name)?;
        let is_lister = *self.process_ids.get(&location.parent)? == read_process_id(thread_id)?;
        // For a name that it finds, the kernel fails `mkdir` and `O_EXCL` without a further request.
        (is_lister && now - listed.0 < ENTRY_LIFETIME && is_reading_attributes(thread_id))
            .then(|| listed.clone())
    }

    /// Follows an `opendir` by `process_id`, or with `None` a release.
    pub(crate) fn set_lister(&mut self, directory: u64, process_id: Option<u32>) {
        self.remove_directory(directory);
        match process_id {
            Some(process_id) => self.process_ids.insert(directory, process_id),
            None => self.process_ids.remove(&directory),
        };
    }

    pub(crate) fn remove_directory(&mut self, directory: u64) {
        self.directories.remove(&directory);
    }

    /// Follows a change of `location` through this mount, which pages in flight may not show.
    pub(crate) fn record_change(&mut self, now: BootTime, location: &Location) {
        self.changed_at = now;
        self.remove_entry(location);
    }

    /// Follows the grant of a lock, whose holder must see what the previous one has changed.
    pub(crate) fn clear(&mut self, now: BootTime) {
        self.changed_at = now;
        self.directories.clear();
    }

    /// Makes the next lookup of `location` ask the index.
    pub(crate) fn remove_entry(&mut self, location: &Location) {
        if let Some(entries) = self.directories.get_mut(&location.parent) {
            entries.remove(&location.name);
        }
    }
}
