//! The state machine as jobs read and change it, and the summary of it that stays in memory.

use heronfs_namespace::{Changes, Command, Effects, Namespace, StorageError};
use heronfs_proto::consensus::LogEntry;
use heronfs_proto::index::{IndexError, IndexResponse, Query, UnixTime};
use heronfs_proto::{FeatureLevel, GrantRemoval, Identity, Revocations};
use redb::{ReadTransaction, ReadableTableMetadata, WriteTransaction};

use crate::database::{Pacer, RawTable, StorageResult};

/// What a member needs to know of a state machine without a job.
#[derive(Clone, Debug, Default)]
pub(crate) struct StateSummary {
    /// The last entry that it includes, or 0 if there is no state machine.
    pub(crate) index: u64,
    /// The time of the last command.
    pub(crate) time: UnixTime,
    pub(crate) record_count: u64,
    /// The level that it shows to be finalized.
    pub(crate) feature_level: Option<FeatureLevel>,
    pub(super) epochs: Vec<u64>,
    pub(super) is_reclaim_suspended: bool,
    /// The names and the machines that the root group has recorded.
    pub(crate) revocations: Revocations,
}

impl StateSummary {
    pub(crate) fn read(
        transaction: &ReadTransaction,
        namespace: &Namespace,
        index: u64,
    ) -> StorageResult<Self> {
        Ok(Self {
            index,
            time: namespace.get_time(transaction)?,
            record_count: transaction.open_table(RawTable::new(namespace.table_name()))?.len()?,
            feature_level: Some(namespace.get_finalized_level(transaction)?),
            epochs: namespace.list_epochs(transaction)?,
            is_reclaim_suspended: namespace.is_reclaim_suspended(transaction)?,
            revocations: namespace.list_revocations(transaction)?,
        })
    }
}

/// A result of applying a command.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every value is a response")]
pub(crate) enum Applied {
    Command {
        index: u64,
        response: IndexResponse,
        changes: Changes,
    },
    GrantRemoval(GrantRemoval),
    /// See [`Effects::added_bytes`].
    Growth(i64),
}

/// Applies the commands among `entries`, which start at `first_index`.
pub(super) fn apply_commands(
    transaction: &WriteTransaction,
    namespace: &Namespace,
    first_index: u64,
    entries: &[LogEntry],
    pacer: Pacer,
) -> StorageResult<Vec<Applied>> {
    let (mut results, mut byte_count) = (Vec::new(), 0);
    pacer.run_steps(entries.iter().zip(first_index..), |(entry, index)| {
        if !entry.is_configuration && !entry.data.is_empty() {
            let command = Command::decode(&entry.data)?;
            let (response, Effects { grant_removals, changes, added_bytes }) =
                namespace.apply_with_effects(transaction, &command)?;
            results.push(Applied::Command { index, response, changes });
            results.extend(grant_removals.into_iter().map(Applied::GrantRemoval));
            byte_count += added_bytes;
        }
        Ok(())
    })?;
    results.push(Applied::Growth(byte_count));
    Ok(results)
}

/// Answers `query`. Records with valid checksums that contradict each other do so on every voter, so
/// that fails only the query: as a storage error, it would make each discard all of its indexes.
pub(crate) fn answer_query(
    transaction: &ReadTransaction,
    namespace: &Namespace,
    identity: &Identity,
    query: &Query,
) -> StorageResult<IndexResponse> {
    match namespace.query(transaction, identity, query) {
        Err(error @ StorageError::Inconsistent(_)) => {
            tracing::error!(%error, table = namespace.table_name(), "cannot answer a query");
            Ok(IndexError::Unavailable(error.to_string()).into())
        }
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use heronfs_namespace::Genesis;
    use heronfs_proto::path::VolumePath;
    use heronfs_proto::{ChunkSize, PeerId, Role, VolumeId};
    use redb::ReadableDatabase;
    use redb::backends::InMemoryBackend;

    use super::*;

    #[test]
    fn query_that_meets_a_missing_record_fails_without_a_storage_error() {
        let database = redb::Builder::new().create_with_backend(InMemoryBackend::new()).unwrap();
        let (name, volume_id) = ("data".parse().unwrap(), VolumeId::new("data", 1));
        let (namespace, transaction) =
            (Namespace::new(volume_id.ring_key(), 0), database.begin_write().unwrap());
        let genesis = Genesis::Volume { name, volume_id, chunk_size: ChunkSize::MIN };
        namespace.initialize(&transaction, &genesis).unwrap();
        let mut table = transaction.open_table(RawTable::new(namespace.table_name())).unwrap();
        table.retain(|key, _| key == [0]).unwrap();
        drop(table);
        transaction.commit().unwrap();
        let identity = Identity { key_id: PeerId(1), role: Role::Admin, name: "admin".to_owned() };
        let query = Query::Stat { path: VolumePath::ROOT, version: None };
        let response = answer_query(&database.begin_read().unwrap(), &namespace, &identity, &query);
        assert!(matches!(response.unwrap().result, Err(IndexError::Unavailable(_))));
    }
}
