//! The state machines of logs that a recovery has replaced, although they may have had writes that
//! it lacks. They take part in nothing, and stay until an administrator discards them.

use heronfs_namespace::Namespace;
use heronfs_proto::PeerId;
use heronfs_proto::consensus::{Configuration, LogPosition};
use serde::{Deserialize, Serialize};

use super::applied_state::apply_commands;
use super::{Store, tables};
use crate::database::{Database, RawTable, StorageResult};
use crate::recovery::ancestry::Ancestry;

/// The lower slots are the current and the spare one.
const FIRST_SLOT: u64 = 2;

/// Describes the content of one slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SupersededState {
    /// The last entry that it includes.
    pub(crate) position: LogPosition,
    /// The value of [`Store::epochs`] for its log.
    pub(crate) epochs: Vec<u64>,
}

impl Store {
    pub(crate) fn superseded_states(&self) -> &[SupersededState] {
        &self.superseded_states
    }

    fn get_superseded_namespace(&self, index: usize) -> Namespace {
        Namespace::new(self.get_key(), FIRST_SLOT + index as u64)
    }

    /// Returns the superseded state that ends at `position`.
    pub(crate) fn find_superseded_state(&self, position: LogPosition) -> Option<Namespace> {
        let index = self.superseded_states.iter().position(|it| it.position == position)?;
        Some(self.get_superseded_namespace(index))
    }

    /// Returns whether the later log that has `configuration`, `epochs` and `ancestry` may lack an acknowledged
    /// write of this one: its recovery was forced, or has counted a substitute for this peer, `local_id`.
    pub(crate) fn may_lose_writes_to(
        &self,
        configuration: &Configuration,
        (epochs, ancestry): (&[u64], &Ancestry),
        local_id: PeerId,
    ) -> bool {
        let Some(own_configuration) = self.get_last_configuration() else { return false };
        // A follower may not know yet that the leader has acknowledged an entry.
        let last_position = self.log.get_last_position();
        let last_request = self.find_last_request(last_position.index);
        let last_request = last_request.unwrap_or(self.log.get_compacted_position());
        let position = configuration.position;
        if epochs.last() != self.epochs.last() {
            return ![last_position, last_request]
                .iter()
                .any(|it| ancestry.has_entry(position, *it));
        }
        let mut own_voters =
            own_configuration.list_voters().filter(|(_, it)| it.peer_id == local_id);
        let has_substitute = own_voters.any(|(_, own)| {
            configuration
                .list_voters()
                .any(|(_, it)| it.address == own.address && it.peer_id != local_id)
        });
        has_substitute && ancestry.lacks_entry(position, last_request)
    }

    /// Applies the rest of the log, and moves the state machine to a slot of its own. [`Self::clear`] must
    /// follow in the same call of the group.
    pub(crate) fn keep_superseded_state(&mut self, database: &Database) -> StorageResult {
        let (first_index, position) = (self.record.applied.index + 1, self.log.get_last_position());
        let entries = (first_index..=position.index).filter_map(|index| self.log.get_entry(index));
        let (entries, pacer) = (Vec::from_iter(entries.cloned()), database.create_pacer());
        let source = self.get_namespace();
        let target = self.get_superseded_namespace(self.superseded_states.len());
        // Release 0.3.0 leaves it behind if it deletes a volume.
        database.discard_table(target.table_name())?;
        database.write(move |transaction| {
            apply_commands(transaction, &source, first_index, &entries, pacer)?;
            let [source, target] = [&source, &target].map(|it| RawTable::new(it.table_name()));
            Ok(transaction.rename_table(source, target)?)
        })?;
        self.superseded_states.push(SupersededState { position, epochs: self.epochs.clone() });
        self.write_superseded_states(database)
    }

    pub(crate) fn discard_superseded_states(&mut self, database: &Database) -> StorageResult {
        if self.superseded_states.is_empty() {
            return Ok(());
        }
        for index in 0..std::mem::take(&mut self.superseded_states).len() {
            database.discard_table(self.get_superseded_namespace(index).table_name())?;
        }
        database.request_sync();
        self.write_superseded_states(database)
    }

    fn write_superseded_states(&self, database: &Database) -> StorageResult {
        let (key, states) = (self.get_key(), self.superseded_states.clone());
        database.write(move |it| tables::write_superseded_states(it, key, &states))
    }
}
