//! The hints that a peer keeps across restarts. Any of them may be lost or old.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::codec::{decode_record, encode_record};
use heronfs_proto::{ChunkId, Contact, SegmentId};
use heronfs_ring::PositionChoice;
use heronfs_store::{Store, StoreError, read_file_if_present, write_file_atomically};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::data_plane::CoreHandle;
use super::disk::{Disk, Priority};
use super::history_files::store_history;
use super::host::get_unix_seconds;
use super::position_file::store_positions;
use crate::uptime::UptimeHistory;
use crate::{PeerInput, StoredHistory};

const STATE_FILE: &str = "peer.state";
const MAX_REMOTE_ADDRESS_COUNT: usize = 8;
/// The state is written at least this often, which bounds the uptime that a crash forgets.
const PERIODIC_WRITE_INTERVAL: Duration = Duration::from_secs(300);
/// Updates within this period share one write.
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(100);
/// A failed write of the state is repeated after this long.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The content of the state file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PeerState {
    pub recent_neighbors: Vec<Contact>,
    pub is_retiring: bool,
    pub uptime: UptimeHistory,
    /// The last chunk that the background scrub checked.
    pub scrub_cursor: Option<ChunkId>,
}

impl PeerState {
    /// Returns addresses of the ring, for the choice of a source address.
    pub(super) fn list_remote_addresses(&self, seeds: &[SocketAddr]) -> Vec<SocketAddr> {
        let neighbor_addresses = self.recent_neighbors.iter().map(|contact| contact.address);
        seeds.iter().copied().chain(neighbor_addresses).take(MAX_REMOTE_ADDRESS_COUNT).collect()
    }
}

/// Writes the state file, the history and segment metadata behind the control thread. A later update replaces
/// an earlier one that is not written yet, so a slow disk does not grow a queue.
pub(super) struct StateWriter {
    path: PathBuf,
    pending: Mutex<Pending>,
    has_updates: Notify,
    /// Keeps writes in order.
    write_lock: Mutex<()>,
}

struct Pending {
    state: PeerState,
    is_state_changed: bool,
    history: Option<StoredHistory>,
    positions: Option<PositionChoice>,
    metadata: BTreeMap<SegmentId, Option<Vec<u8>>>,
}

impl StateWriter {
    /// Reads the state in `data_directory`. A missing or corrupt file gives the initial state.
    pub(super) fn load(data_directory: &Path) -> Result<Self, StoreError> {
        let path = data_directory.join(STATE_FILE);
        let stored_state = read_file_if_present(&path)?.and_then(|record| {
            let result = decode_record(&record);
            result
                .inspect_err(|error| tracing::warn!(?path, %error, "ignoring the state file"))
                .ok()
        });
        let state = stored_state.unwrap_or_else(|| PeerState {
            recent_neighbors: Vec::new(),
            is_retiring: false,
            uptime: UptimeHistory::new(get_unix_seconds()),
            scrub_cursor: None,
        });
        let pending = Pending {
            state,
            is_state_changed: false,
            history: None,
            positions: None,
            metadata: BTreeMap::new(),
        };
        Ok(Self {
            path,
            pending: pending.into(),
            has_updates: Notify::new(),
            write_lock: ().into(),
        })
    }

    /// Reads or changes the state. A change is written with the next periodic write.
    pub(super) fn update_state<T>(&self, update: impl FnOnce(&mut PeerState) -> T) -> T {
        update(&mut self.pending.lock().state)
    }

    /// Changes the state and writes it soon.
    pub(super) fn persist_state(&self, update: impl FnOnce(&mut PeerState)) {
        let mut pending = self.pending.lock();
        update(&mut pending.state);
        pending.is_state_changed = true;
        self.has_updates.notify_one();
    }

    pub(super) fn persist_history(&self, history: StoredHistory) {
        self.pending.lock().history = Some(history);
        self.has_updates.notify_one();
    }

    pub(super) fn persist_positions(&self, choice: PositionChoice) {
        self.pending.lock().positions = Some(choice);
        self.has_updates.notify_one();
    }

    pub(super) fn persist_metadata(&self, segment_id: SegmentId, value: Option<Vec<u8>>) {
        self.pending.lock().metadata.insert(segment_id, value);
        self.has_updates.notify_one();
    }

    pub(super) async fn run(self: Arc<Self>, disk: Disk, core: CoreHandle) {
        let mut periodic_write = tokio::time::interval_at(
            tokio::time::Instant::now() + PERIODIC_WRITE_INTERVAL,
            PERIODIC_WRITE_INTERVAL,
        );
        let mut has_failed = false;
        loop {
            tokio::select! {
                () = self.has_updates.notified() => {}
                _ = periodic_write.tick() => self.pending.lock().is_state_changed = true,
            }
            let writer = self.clone();
            let write = move |store: &Store| writer.write_updates(store);
            match disk.run_blocking(Priority::Background, write).await {
                Ok(None) => {}
                Ok(Some(state)) => {
                    has_failed = false;
                    core.send_input(PeerInput::RetiringPersisted(state.is_retiring)).await;
                }
                Err(error) => {
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::warn!(%error, "cannot write the peer's state");
                    }
                    self.persist_state(|_| {});
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
            }
            tokio::time::sleep(MIN_WRITE_INTERVAL).await;
        }
    }

    /// Writes what has changed, which blocks. Returns the state if it was written.
    pub(super) fn write_updates(&self, store: &Store) -> Result<Option<PeerState>, StoreError> {
        let _guard = self.write_lock.lock();
        let (state, history, positions, metadata) = {
            let mut pending = self.pending.lock();
            let is_changed = std::mem::take(&mut pending.is_state_changed);
            let state = is_changed.then(|| pending.state.clone());
            (state, pending.history, pending.positions, std::mem::take(&mut pending.metadata))
        };
        let metadata_result = self.write_metadata(store, metadata);
        let directory = self.path.parent().expect("the path is in a directory");
        if let Some(history) = history {
            store_history(directory, history)?;
            self.pending.lock().history.take_if(|latest| *latest == history);
        }
        if let Some(positions) = positions {
            store_positions(directory, positions)?;
            self.pending.lock().positions.take_if(|latest| *latest == positions);
        }
        if let Some(state) = &state {
            write_file_atomically(&self.path, &encode_record(state))?;
        }
        metadata_result.map(|()| state)
    }

    /// After a failure, the updates that need an fsync are pending again.
    fn write_metadata(
        &self,
        store: &Store,
        mut metadata: BTreeMap<SegmentId, Option<Vec<u8>>>,
    ) -> Result<(), StoreError> {
        let mut result = (metadata.iter())
            .try_for_each(|(&key, value)| store.set_segment_metadata(key, value.as_deref()));
        metadata.retain(|&key, _| heronfs_replica::requires_metadata_sync(key));
        if result.is_ok() && !metadata.is_empty() {
            result = store.sync_segment_metadata();
        }
        if result.is_err() {
            let pending = &mut self.pending.lock().metadata;
            metadata.append(pending);
            *pending = metadata;
        }
        result
    }
}
