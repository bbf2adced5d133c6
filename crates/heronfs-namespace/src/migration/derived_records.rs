//! Adds the records that a state from a release without node identities lacks.
//!
//! They are a function of the other records and every command maintains them, so voters agree
//! although each derives them at its own position in the log.

use heronfs_proto::index::{Entry, EntryKind};

use crate::children::{Child, split_child_key};
use crate::error::StorageError;
use crate::keys;
use crate::state::{State, Table, WritableState};

impl<T: Table> State<T> {
    pub fn has_derived_records(&self) -> Result<bool, StorageError> {
        Ok(self.get(&keys::derived_records_marker())?.is_some())
    }
}

impl WritableState<'_> {
    /// Derives [`keys::directory_name`] and [`keys::block_references`], unless the state has them.
    pub fn add_derived_records(&mut self) -> Result<(), StorageError> {
        if self.has_derived_records()? {
            return Ok(());
        }
        let is_spliced = |entry: &Entry| matches!(entry.kind, EntryKind::SplicedFile { .. });
        let (mut directories, mut spliced_files) = (Vec::new(), Vec::new());
        for record in self.scan(keys::all_children(), &[])? {
            match record? {
                (key, Child::Reference(directory)) => directories.push((key, directory)),
                (_, Child::Inline(entry, _)) => {
                    spliced_files.extend(Some(*entry).filter(is_spliced))
                }
            }
        }
        for record in self.scan(keys::nodes(), &[])? {
            spliced_files.extend(Some(record?.1.entry).filter(is_spliced));
        }
        for (key, directory) in directories {
            let (parent, name) = split_child_key(&key)?;
            let name = name.trim_end_matches('/').to_owned();
            self.put(keys::directory_name(directory), &(parent, name))?;
        }
        for entry in spliced_files {
            self.count_block_references(&entry, 1)?;
        }
        self.put(keys::derived_records_marker(), &())
    }
}
