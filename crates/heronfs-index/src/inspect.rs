//! Read-only access to the database of a peer that is not running.

use std::collections::BTreeSet;

use heronfs_namespace::StorageError;
use heronfs_proto::consensus::{Configuration, LogPosition};
use heronfs_proto::{PeerId, VolumeId};

use crate::IndexStorage;
use crate::database::read_without_writes;
use crate::store::Store;

/// The random IDs in an index database. No other cluster has any of them.
#[derive(Debug, Default)]
pub struct StoredIds {
    /// The volumes whose groups it stores, or that its state of the root group lists.
    pub volume_ids: BTreeSet<VolumeId>,
    /// The last known voters of its groups.
    pub voter_ids: BTreeSet<PeerId>,
    /// Whether it has a log of the root group.
    pub has_root_log: bool,
    /// The groups of which it has a log, and so may have been a voter when it was last open.
    pub log_ids: BTreeSet<VolumeId>,
}

/// Reads the IDs in `storage`, if that exists, and leaves it unchanged.
pub fn read_stored_ids(storage: &dyn IndexStorage) -> Result<StoredIds, StorageError> {
    let mut ids = StoredIds::default();
    if !storage.exists() {
        return Ok(ids);
    }
    read_without_writes(storage, |transaction| {
        for store in Store::load_all(transaction)? {
            let configuration = store.get_last_configuration().or(store.get_removal());
            let voters = configuration.into_iter().flat_map(Configuration::list_voters);
            ids.voter_ids.extend(voters.map(|(_, contact)| contact.peer_id));
            ids.log_ids.extend(store.has_log().then_some(store.record().group_id));
            if !store.is_root() {
                ids.volume_ids.insert(store.record().group_id);
            } else if store.has_log() {
                ids.has_root_log = true;
                ids.volume_ids.extend(store.list_volume_ids(transaction)?.into_iter().flatten());
            }
        }
        Ok(ids)
    })
}

/// Returns the encoded records of each complete state machine in `storage`, with its group and its
/// last entry. Two peers with the same group and entry must have equal bytes.
pub fn export_stored_states(
    storage: &dyn IndexStorage,
) -> Result<Vec<(VolumeId, LogPosition, Vec<u8>)>, StorageError> {
    if !storage.exists() {
        return Ok(Vec::new());
    }
    read_without_writes(storage, |transaction| {
        let mut states = Vec::new();
        for store in Store::load_all(transaction)? {
            let current =
                store.get_snapshot_metadata().map(|it| (it.position, store.get_namespace()));
            let spare =
                store.spare_copy().map(|it| (it.metadata.position, store.get_spare_namespace()));
            for (position, namespace) in current.into_iter().chain(spare) {
                let page = namespace.export_page(transaction, &[], usize::MAX)?;
                states.push((store.record().group_id, position, page.data));
            }
        }
        Ok(states)
    })
}
