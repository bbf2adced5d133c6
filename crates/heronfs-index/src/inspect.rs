//! Read-only access to the database of a peer that is not running.

use std::collections::BTreeSet;

use heronfs_namespace::StorageError;
use heronfs_proto::consensus::Configuration;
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
