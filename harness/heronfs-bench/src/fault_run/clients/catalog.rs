//! The directories and contents of a run, and the identification of the bytes that a read returns.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use heronfs_check::history::{ContentId, Files, Response};
use heronfs_workload::Content;
use parking_lot::Mutex;
use rand::{Rng, RngExt};

/// Each directory has this many file names, so that clients collide often.
pub(super) const NAME_COUNT: usize = 3;
/// The number of directories in use at one time.
const ACTIVE_DIRECTORY_COUNT: u64 = 2;
/// New directories are used after this many operations. That bounds the search for a
/// linearization, and leaves files that must survive until the end of the run.
const OPERATIONS_PER_ROTATION: u64 = 400;
/// Most contents have up to three chunks, and a few are striped over up to four segments.
pub(super) const MAX_SMALL_BYTES: u64 = 300 << 10;
const MAX_LARGE_BYTES: u64 = 26 << 20;
const MIN_BYTES: u64 = 16;

/// All directories of a run.
#[derive(Debug, Default)]
pub(crate) struct Catalog {
    selection_count: AtomicU64,
    directories: Mutex<BTreeMap<u64, Directory>>,
}

impl Catalog {
    /// Selects the directory for the next operation.
    pub fn select_directory(&self, random: &mut impl Rng) -> Directory {
        let rotation =
            self.selection_count.fetch_add(1, Ordering::Relaxed) / OPERATIONS_PER_ROTATION;
        let index =
            rotation * ACTIVE_DIRECTORY_COUNT + random.random_range(..ACTIVE_DIRECTORY_COUNT);
        let mut directories = self.directories.lock();
        directories
            .entry(index)
            .or_insert_with(|| Directory { index, ..Default::default() })
            .clone()
    }

    pub fn list_directories(&self) -> Vec<Directory> {
        self.directories.lock().values().cloned().collect()
    }
}

/// A shared handle to one directory.
#[derive(Clone, Debug, Default)]
pub(crate) struct Directory {
    pub index: u64,
    /// The snapshot of the directory that the paths of this handle lead into.
    pub snapshot_index: Option<usize>,
    pub is_created: Arc<AtomicBool>,
    content_ids: Arc<Mutex<Vec<ContentId>>>,
}

impl Directory {
    /// Returns the path relative to the volume.
    pub fn get_name(&self) -> String {
        let suffix = self.snapshot_index.map(|index| format!("/.snap/{index}"));
        format!("d{}{}", self.index, suffix.unwrap_or_default())
    }

    /// Returns the path of a file, relative to the volume.
    pub fn get_key(&self, name_index: usize) -> String {
        format!("{}/{name_index}", self.get_name())
    }

    /// Returns a content that no other write to this directory has. Its ID is also its length in
    /// bytes, so a listing identifies every file without a read.
    pub fn allocate_content(&self, random: &mut impl Rng) -> ContentId {
        let max_bytes = if random.random_ratio(1, 200) { MAX_LARGE_BYTES } else { MAX_SMALL_BYTES };
        let mut content_ids = self.content_ids.lock();
        loop {
            let content_id = random.random_range(MIN_BYTES..max_bytes);
            if !content_ids.contains(&content_id) {
                content_ids.push(content_id);
                return content_id;
            }
        }
    }

    pub fn get_content(&self, content_id: ContentId) -> Content {
        Content::new(content_id, &format!("d{}", self.index), content_id)
    }

    /// Identifies `bytes`, the complete result of a read of up to `length` bytes from `offset`.
    pub fn identify_bytes(&self, offset: u64, length: u64, bytes: &[u8]) -> Response {
        let mut candidates = self.list_matching_contents(offset, bytes);
        candidates.retain(|size| size.saturating_sub(offset).min(length) == bytes.len() as u64);
        if candidates.is_empty() {
            return Response::Invalid(format!("{} bytes match no whole version", bytes.len()));
        }
        Response::Found(candidates)
    }

    /// Returns `failure` if `bytes`, the output before it, are a correct prefix.
    pub fn check_prefix(&self, offset: u64, bytes: &[u8], failure: Response) -> Response {
        if bytes.is_empty() || !self.list_matching_contents(offset, bytes).is_empty() {
            return failure;
        }
        Response::Invalid(format!("{} bytes before {failure:?} match no version", bytes.len()))
    }

    fn list_matching_contents(&self, offset: u64, bytes: &[u8]) -> Vec<ContentId> {
        let mut content_ids = self.content_ids.lock().clone();
        let first_bytes = &bytes[..bytes.len().min(MIN_BYTES as usize)];
        content_ids.retain(|content_id| {
            let content = self.get_content(*content_id);
            bytes.is_empty()
                || content.matches(offset, first_bytes) && content.matches(offset, bytes)
        });
        content_ids
    }
}

/// Builds the response to a listing from the path and the size of each entry.
pub(super) fn build_listing(entries: impl IntoIterator<Item = (String, u64)>) -> Response {
    let mut files = Files::default();
    for (path, size) in entries {
        let name_index = path.rsplit('/').next().and_then(|name| name.parse::<usize>().ok());
        match name_index.filter(|index| *index < NAME_COUNT && !files.contains_key(index)) {
            Some(index) => files.insert(index, size),
            None => return Response::Invalid(format!("{path:?} is unknown or listed twice")),
        };
    }
    Response::Listing(files)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn mixed_truncated_and_corrupt_bytes_match_no_version() {
        let (directory, mut random) = (Directory::default(), ChaCha8Rng::seed_from_u64(0));
        let content_ids = [(); 2].map(|()| directory.allocate_content(&mut random));
        let [first, second] = content_ids.map(|id| directory.get_content(id).to_vec());
        let identify = |bytes: &[u8]| directory.identify_bytes(0, u64::MAX, bytes);
        assert_eq!(identify(&first), Response::Found(vec![content_ids[0]]));
        let mut corrupt = first.clone();
        *corrupt.last_mut().unwrap() ^= 1;
        for bytes in [&[&second[..8], &first[8..]].concat(), &first[..first.len() - 1], &corrupt] {
            assert!(matches!(identify(bytes), Response::Invalid(_)));
        }
    }
}
