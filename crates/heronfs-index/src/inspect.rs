//! Read-only access to the database of a peer that is not running.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use heronfs_namespace::StorageError;
use heronfs_proto::consensus::{Configuration, GroupReport, LogPosition};
use heronfs_proto::{PeerId, VolumeId};

use crate::IndexStorage;
use crate::database::read_without_writes;
use crate::recovery::ancestry::Ancestry;
use crate::recovery::conflicts::{LogSummary, has_conflict};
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
    /// Its logs and superseded states. It may have been a voter of their groups when it was last open.
    pub logs: Vec<StoredLog>,
}

/// A log in a database that is not open.
#[derive(Debug)]
pub struct StoredLog {
    /// The group.
    pub group_id: VolumeId,
    /// The last entry.
    pub position: LogPosition,
    last_write: Option<LogPosition>,
    epochs: Vec<u64>,
    ancestry: Ancestry,
}

impl StoredLog {
    fn new(store: &Store) -> Self {
        Self {
            group_id: store.record().group_id,
            position: store.log().get_last_position(),
            last_write: store.describe_state().last_write,
            epochs: store.epochs().to_vec(),
            ancestry: store.ancestry().clone(),
        }
    }

    /// Returns whether the log of the leader with `report` has the writes of this one, or an
    /// administrator has confirmed their loss.
    pub fn is_replaced_by(&self, report: &GroupReport) -> bool {
        let Self { position, last_write, ref epochs, ref ancestry, .. } = *self;
        let own = LogSummary { epochs, ancestry, position: Some(position), last_write };
        let current = LogSummary {
            epochs: &report.epochs,
            ancestry: &Ancestry(report.ancestry.as_slice().into()),
            position: Some(report.last_position),
            last_write: None,
        };
        let awaits_confirmation =
            report.awaits_confirmation && report.epochs.last() != epochs.last();
        last_write <= current.position
            && !has_conflict(epochs, &report.epochs, Ordering::Less)
            && !current.lacks_write_of(&own)
            && !awaits_confirmation
    }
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
            ids.logs.extend(store.has_log().then(|| StoredLog::new(&store)));
            ids.logs.extend(store.superseded_states().iter().map(|state| StoredLog {
                position: state.position,
                last_write: None,
                epochs: state.epochs.clone(),
                ..StoredLog::new(&store)
            }));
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
