//! The names, sizes and popularity of a workload's files, all derived from one seed.

use std::ops::RangeInclusive;

use crate::{Content, derive_number};

/// Files that every host can name and check without exchanging any state.
#[derive(Clone, Debug)]
pub struct Dataset {
    /// Determines every size and byte.
    pub seed: u64,
    /// The remote directory of the files.
    pub directory: String,
    /// The number of files.
    pub file_count: u64,
    /// The range of file sizes, which are uniformly distributed.
    pub sizes: RangeInclusive<u64>,
}

/// A remote file and its expected content.
#[derive(Clone, Debug)]
pub struct DataFile {
    /// The remote path.
    pub path: String,
    /// The content.
    pub content: Content,
}

impl Dataset {
    /// Returns the index of the file at `path`, which may exceed [`Self::file_count`].
    pub fn find_file_index(&self, path: &str) -> Option<u64> {
        path.strip_prefix(self.directory.trim_end_matches('/'))?.strip_prefix('/')?.parse().ok()
    }

    /// Returns the file at `file_index`, with generation 0 of its content.
    pub fn get_file(&self, file_index: u64) -> DataFile {
        let path = format!("{}/{file_index}", self.directory.trim_end_matches('/'));
        let min_length = Content::MIN_IDENTIFIABLE_BYTES.max(*self.sizes.start());
        let size_count = self.sizes.end().saturating_sub(min_length) + 1;
        let length = min_length + derive_number(!self.seed, &path) % size_count;
        DataFile { content: Content::new(self.seed, &path, length), path }
    }
}
