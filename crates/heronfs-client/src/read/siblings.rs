//! Fetches the next small files of a leased directory while a program reads its files in turn.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use heronfs_proto::index::{NodeId, VersionId};
use heronfs_proto::path::{Name, RemotePath};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use super::File;
use crate::Result;

/// The transfer of a larger file takes longer than the round trip that a prefetch saves.
const MAX_FILE_BYTES: u64 = 256 << 10;
/// The total size of the files that are prefetched and not read.
const BUDGET_BYTES: u64 = 16 << 20;
/// The number of such files in one directory is in this range. Each read of one raises it.
const MIN_WINDOW_LENGTH: usize = 2;
const MAX_WINDOW_LENGTH: usize = 32;
/// A file that is not read is discarded after this long.
const LIFETIME: Duration = Duration::from_secs(5);
/// A read waits at most this long for a prefetch, and then fetches the file itself.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// The history of the reads is discarded when it has this many files.
const MAX_HISTORY_LENGTH: usize = 1 << 16;

/// It ends without a value if the fetch fails.
type Content = Shared<oneshot::Receiver<Bytes>>;

struct PrefetchedFile {
    directory: NodeId,
    size: u64,
    content: Content,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct State {
    files: HashMap<(Name, VersionId), PrefetchedFile>,
    /// The versions that were read or prefetched. The reader's own cache may have them.
    fetched_versions: HashSet<(Name, VersionId)>,
    /// The directories in which a file was read.
    read_directories: HashSet<(Name, NodeId)>,
    /// By how much the window exceeds [`MIN_WINDOW_LENGTH`].
    window_excess: usize,
}

/// The prefetched files of one client.
#[derive(Default)]
pub(crate) struct SiblingPrefetches(Arc<Mutex<State>>);

impl File {
    /// Records a read of `range`, and returns its bytes if this file was prefetched.
    pub(super) async fn read_prefetched_range(&self, range: &Range<u64>) -> Option<Bytes> {
        let key = (self.entry().size <= MAX_FILE_BYTES)
            .then(|| (self.path().volume.clone(), self.entry().version))?;
        let state = &self.pinned_version().client.sibling_prefetches().0;
        let content = state.lock().files.get(&key).map(|file| file.content.clone());
        if range.start == 0 {
            self.prefetch_siblings(content.is_some());
        }
        let content = content?.await.ok();
        if content.is_none() || range.end == self.entry().size {
            state.lock().files.remove(&key);
        }
        Some(content?.slice(range.start as usize..range.end as usize))
    }

    /// Follows the first read of this file, which `is_prefetched` or not.
    fn prefetch_siblings(&self, is_prefetched: bool) -> Option<()> {
        let (client, volume) = (&self.pinned_version().client, &self.path().volume);
        let (directory, siblings) =
            client.list_leased_siblings(volume, self.entry().node_id(), MAX_WINDOW_LENGTH)?;
        let shared_state = &client.sibling_prefetches().0;
        let state = &mut *shared_state.lock();
        if state.fetched_versions.len().max(state.read_directories.len()) >= MAX_HISTORY_LENGTH {
            (state.fetched_versions, state.read_directories) = Default::default();
        }
        state.fetched_versions.insert((volume.clone(), self.entry().version));
        state.window_excess = match is_prefetched {
            true => (state.window_excess + 2).min(MAX_WINDOW_LENGTH - MIN_WINDOW_LENGTH),
            false => state.window_excess.saturating_sub(1),
        };
        // One file of a directory is no pattern, unless the last directories were read in turn.
        if state.read_directories.insert((volume.clone(), directory)) && state.window_excess == 0 {
            return None;
        }
        let mut byte_count: u64 = state.files.values().map(|file| file.size).sum();
        let unread_count = state.files.values().filter(|file| file.directory == directory).count();
        let mut free_count = (MIN_WINDOW_LENGTH + state.window_excess).checked_sub(unread_count)?;
        for sibling in siblings {
            let entry = sibling.content.entry();
            let (key, size) = ((volume.clone(), entry.version), entry.size);
            if free_count == 0
                || !(1..=MAX_FILE_BYTES.min(BUDGET_BYTES - byte_count)).contains(&size)
                || state.fetched_versions.contains(&key)
                || state.files.contains_key(&key)
            {
                continue;
            }
            let path = RemotePath::from_node(volume.clone(), entry.node_id());
            let Some(file) = client.open_leased_child(&path, &sibling) else { continue };
            (free_count, byte_count) = (free_count - 1, byte_count + size);
            state.fetched_versions.insert(key.clone());
            let ((sender, receiver), shared_state, own_key) =
                (oneshot::channel(), shared_state.clone(), key.clone());
            let _task = AbortOnDropHandle::new(tokio::spawn(async move {
                match tokio::time::timeout(FETCH_TIMEOUT, file.read_content()).await {
                    Ok(Ok(content)) => drop(sender.send(content)),
                    _ => drop(sender),
                }
                tokio::time::sleep(LIFETIME).await;
                shared_state.lock().files.remove(&own_key);
            }));
            let content = receiver.shared();
            state.files.insert(key, PrefetchedFile { directory, size, content, _task });
        }
        Some(())
    }

    async fn read_content(self) -> Result<Bytes> {
        let mut content = Vec::with_capacity(self.entry().size as usize);
        let mut stream = self.read_range(0..u64::MAX);
        while let Some(piece) = stream.next().await? {
            content.extend_from_slice(&piece);
        }
        Ok(content.into())
    }
}
