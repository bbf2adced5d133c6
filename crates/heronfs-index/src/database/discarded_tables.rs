//! Deletes tables in steps.
//!
//! redb reads every page of a table to delete it, and no other write can run meanwhile. So a table is
//! only renamed. Each later step loads some of its pages in a read, and then removes their records.

use std::sync::Arc;

use redb::{
    ReadTransaction, ReadableTable, TableDefinition, TableError, TableHandle, WriteTransaction,
};

use super::{Database, Pending, StorageResult, SyncNumber, convert_error};
use crate::backend::ReadAhead;

const NAME_PREFIX: &str = "discarded-";
/// One step deletes about this many bytes of records.
const STEP_BYTES: usize = 1 << 20;

/// The type of every table that can be discarded.
pub(crate) type RawTable<'a> = TableDefinition<'a, &'static [u8], &'static [u8]>;

/// Renames the table `name`, if it exists, so that [`TableDeletion`] finds it.
pub(super) fn rename_table(transaction: &WriteTransaction, name: &str) -> StorageResult {
    for number in 0.. {
        let new_name = format!("{NAME_PREFIX}{number}");
        match transaction.rename_table(RawTable::new(name), RawTable::new(&new_name)) {
            Ok(()) | Err(TableError::TableDoesNotExist(_)) => break,
            Err(TableError::TableExists(_)) => {}
            Err(error) => return Err(convert_error(error)),
        }
    }
    Ok(())
}

/// Returns the name of a discarded table.
pub(crate) fn find_discarded_table(transaction: &ReadTransaction) -> StorageResult<Option<String>> {
    let names = transaction.list_tables().map_err(convert_error)?.map(|it| it.name().to_owned());
    Ok(names.into_iter().find(|name| name.starts_with(NAME_PREFIX)))
}

/// The records of the table `table_name` before `end_key`, or all of them.
#[derive(Debug)]
struct Step {
    table_name: String,
    end_key: Option<Vec<u8>>,
    byte_count: usize,
}

fn load_step(transaction: ReadTransaction) -> StorageResult<Option<Step>> {
    let Some(table_name) = find_discarded_table(&transaction)? else { return Ok(None) };
    let table = transaction.open_table(RawTable::new(&table_name))?;
    let mut byte_count = 0;
    for row in table.iter()? {
        let (key, value) = row?;
        if byte_count >= STEP_BYTES {
            return Ok(Some(Step { table_name, end_key: Some(key.value().to_vec()), byte_count }));
        }
        byte_count += key.value().len() + value.value().len();
    }
    Ok(Some(Step { table_name, end_key: None, byte_count }))
}

fn delete_records(transaction: &WriteTransaction, step: &Step) -> StorageResult {
    let definition = RawTable::new(&step.table_name);
    match &step.end_key {
        Some(key) => transaction.open_table(definition)?.retain_in(..&key[..], |_, _| false)?,
        None => drop(transaction.delete_table(definition)?),
    }
    Ok(())
}

/// The progress of the deletion of all discarded tables.
#[derive(Debug, Default)]
pub(crate) struct TableDeletion {
    /// The sync that covers the last step. redb reuses its pages only after that.
    sync_number: Option<SyncNumber>,
    next_step: Option<Pending<Option<Step>>>,
    read_ahead: Option<Arc<ReadAhead>>,
    /// The size of the records that were deleted since the last compaction.
    pub(crate) deleted_bytes: u64,
}

impl TableDeletion {
    pub(crate) fn is_idle(&self) -> bool {
        self.sync_number.is_none() && self.next_step.is_none()
    }

    /// Queues the next read or write, if the previous one has finished.
    pub(crate) fn run_due_step(&mut self, database: &Database) -> StorageResult {
        if let Some(step) = self.next_step.as_ref().and_then(Pending::take_value) {
            self.next_step = None;
            let is_large = step.as_ref().is_some_and(|step| step.end_key.is_some());
            self.read_ahead = is_large.then(|| database.start_read_ahead()).flatten();
            if let Some(step) = step {
                self.deleted_bytes += step.byte_count as u64;
                database.write(move |transaction| delete_records(transaction, &step))?;
                database.has_discarded_table.set(true);
            }
        }
        if self.is_idle() && database.has_discarded_table.take() {
            self.sync_number = Some(database.request_sync());
        } else if self.sync_number.take_if(|number| database.is_synced(*number)).is_some() {
            self.next_step = Some(database.read(None, load_step));
        }
        Ok(())
    }
}
