//! Tells the read-ahead which pages the kernel lacks of a partly cached file (`journal/mount-reads.md`).
//!
//! The watchdog maps the file for `mincore`. Its `munmap` would wait for the writeback of modified pages
//! with the address space locked, which stops its other threads. So a query and a writer exclude each other.

use std::ops::Range;
use std::sync::Arc;

use heronfs_client::File;

use super::FileSystem;
use super::writeback::Purpose;
use crate::inode::Inode;
use crate::watchdog::{Task, decode_holes};

impl FileSystem {
    /// Precedes a read of `range` by `handle_id` through `reader`. The read does not wait for the answer.
    pub(super) fn start_hole_query(
        &self,
        inode: &Arc<Inode>,
        handle_id: u64,
        reader: &File,
        range: &Range<u64>,
    ) {
        let served_bytes = inode.lock_state().kernel_cache().count_served_bytes_before(range.start);
        let Some(query) = reader.start_hole_query(range, served_bytes) else { return };
        let (file_system, inode, reader) = (self.clone_reference(), inode.clone(), reader.clone());
        let registration = self.hole_queries.register_operation(inode.number);
        tokio::spawn(async move {
            let _registration = registration;
            if !inode.lock_state().can_preload(handle_id, reader.entry().version) {
                return reader.finish_hole_query(query, None);
            }
            let build_task = |path| Task::ListHoles {
                path,
                range: query.range.clone(),
                checked_range: query.checked_range.clone(),
            };
            let output = file_system.run_with_purpose(&inode, Purpose::Mapping, build_task).await;
            reader.finish_hole_query(query, output.and_then(|output| decode_holes(&output)));
        });
    }
}
