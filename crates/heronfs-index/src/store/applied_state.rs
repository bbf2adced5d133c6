//! The state machine as jobs read and change it, and the summary of it that stays in memory.

use heronfs_namespace::{Changes, Command, Effects, Namespace};
use heronfs_proto::consensus::LogEntry;
use heronfs_proto::index::{IndexResponse, UnixTime};
use heronfs_proto::{FeatureLevel, GrantRemoval, Revocations};
use redb::{ReadTransaction, ReadableTableMetadata, WriteTransaction};

use crate::database::{RawTable, StorageResult};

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
    Command { index: u64, response: IndexResponse, changes: Changes },
    GrantRemoval(GrantRemoval),
}

/// Applies the commands among `entries`, which start at `first_index`.
pub(super) fn apply_commands(
    transaction: &WriteTransaction,
    namespace: &Namespace,
    first_index: u64,
    entries: &[LogEntry],
) -> StorageResult<Vec<Applied>> {
    let mut results = Vec::new();
    for (entry, index) in entries.iter().zip(first_index..) {
        if !entry.is_configuration && !entry.data.is_empty() {
            let command = Command::decode(&entry.data)?;
            let (response, Effects { grant_removals, changes, .. }) =
                namespace.apply_with_effects(transaction, &command)?;
            results.push(Applied::Command { index, response, changes });
            results.extend(grant_removals.into_iter().map(Applied::GrantRemoval));
        }
    }
    Ok(results)
}
