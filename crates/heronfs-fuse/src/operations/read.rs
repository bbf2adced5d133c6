//! Reads, by system calls and by the page cache.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, LockOwner};
use heronfs_client::{Error, File};

use super::page_cache::get_lease_expiry;
use super::{Descriptor, FileSystem};
use crate::draft::DraftKind;
use crate::errno::{Result, translate_error};
use crate::inode::Inode;

impl FileSystem {
    /// Returns `range`, shortened to the end of the file. Without `lock_owner`, the kernel caches it.
    pub(crate) async fn read_file(
        self: &Arc<Self>,
        descriptor: Descriptor,
        range: Range<u64>,
        lock_owner: Option<LockOwner>,
        thread_id: u32,
    ) -> Result<Vec<Bytes>> {
        match self.read_pieces(descriptor, range, lock_owner, thread_id).await {
            // SQLite reports `EIO` from a read of its database or journal as corruption.
            Err(Errno::EIO) if self.is_locked_read(descriptor) => Err(Errno::ESTALE),
            result => result,
        }
    }

    async fn read_pieces(
        self: &Arc<Self>,
        Descriptor { inode_number, handle_id }: Descriptor,
        range: Range<u64>,
        lock_owner: Option<LockOwner>,
        thread_id: u32,
    ) -> Result<Vec<Bytes>> {
        let (inode, is_page_read) = (self.get_inode(inode_number)?, lock_owner.is_none());
        let raise_signals = {
            let mut state = inode.lock_state();
            let handle = state.get_reading_handle(handle_id)?;
            handle.has_accessed = true;
            handle.uses_pages |= is_page_read;
            if is_page_read {
                state.kernel_cache.page_readers.insert_thread(thread_id);
            }
            is_page_read.then(|| state.kernel_cache.record_page_read(&range)).flatten()
        };
        if let Some(signals) = raise_signals {
            signals.page_read.cancel();
            signals.length_raised.cancelled().await;
        }
        if is_page_read {
            self.confirm_kernel_length(&inode).await?;
        }
        // An attempt has no result if the inode's version or draft changes under it.
        let (pieces, expiry) = loop {
            inode.lock_state().get_reading_handle(handle_id)?;
            if is_page_read {
                self.wait_for_outdated_readers(&inode).await?;
            }
            let file = self.validate_version(&inode).await?;
            self.validate_lock_for_read(&inode).await?;
            let has_draft = inode.lock_state().draft.is_some();
            let pieces = match &file {
                Some(file) if !has_draft => read_version(&inode, handle_id, file, &range).await?,
                file => Box::pin(read_draft(&inode, handle_id, file, &range, is_page_read)).await?,
            };
            let is_exposed = is_page_read && inode.lock_state().has_outdated_page_reader();
            if let Some(pieces) = pieces.filter(|_| !is_exposed) {
                break (pieces, get_lease_expiry(file.as_ref()));
            }
        };
        let end = range.start + pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
        if !is_page_read {
            self.synchronize_kernel(&inode).await;
        } else if end < range.end {
            check_padding(&inode, end).await?;
        }
        let mut state = inode.lock_state();
        state.read_bytes += range.end - range.start;
        if is_page_read {
            state.pages.served_bytes += range.end - range.start;
            self.extend_page_lease(&inode, &mut state, expiry);
        }
        Ok(pieces)
    }
}

/// Precedes the reply to a page read whose bytes end at `end`. The kernel fills the rest with zeros,
/// and shows those that are within its own length.
async fn check_padding(inode: &Inode, end: u64) -> Result<()> {
    let (excess_range, truncation) = {
        let state = inode.lock_state();
        (state.get_excess_range(), state.kernel_cache.truncation)
    };
    if excess_range.is_some_and(|excess_range| end < excess_range.end) {
        return Err(Errno::ESTALE);
    }
    let Some(truncation) = truncation else { return Ok(()) };
    if !truncation.may_be_undone() {
        truncation.wait_for_kernel().await;
    }
    let truncation = inode.lock_state().kernel_cache.truncation;
    if truncation.is_some_and(|it| it.may_be_undone()) { Err(Errno::ESTALE) } else { Ok(()) }
}

async fn read_version(
    inode: &Inode,
    handle_id: u64,
    file: &File,
    range: &Range<u64>,
) -> Result<Option<Vec<Bytes>>> {
    let reader = {
        let mut state = inode.lock_state();
        if state.entry.version != file.entry().version {
            return Ok(None);
        }
        let reader = &mut state.get_reading_handle(handle_id)?.reader;
        reader.take_if(|reader| reader.entry().version != file.entry().version);
        reader.get_or_insert_with(|| file.duplicate()).clone()
    };
    match reader.read_pieces_at(range.start, (range.end - range.start) as usize).await {
        Err(Error::Stale { .. }) => {
            inode.lock_state().get_handle(handle_id)?.reader = None;
            Ok(None)
        }
        result => result.map(Some).map_err(translate_error),
    }
}

/// `base` is the validated version, unless the draft needs none.
async fn read_draft(
    inode: &Arc<Inode>,
    handle_id: u64,
    base: &Option<File>,
    range: &Range<u64>,
    is_page_read: bool,
) -> Result<Option<Vec<Bytes>>> {
    let mut locked = inode.lock_content().await;
    let end = {
        let mut state = locked.lock_state();
        state.get_reading_handle(handle_id)?;
        if state.draft.is_none() || (base.is_none() && !state.is_local()) {
            return Ok(None);
        }
        let end = range.end.min(state.get_length()).max(range.start);
        let is_append = state.get_draft_kind() == Some(DraftKind::Append);
        if range.start < end && (!is_append || end > state.entry.size) {
            // Every readable handle can reach a cached page.
            for (&other_id, handle) in &mut state.handles {
                handle.has_read_draft |=
                    other_id == handle_id || (is_page_read && handle.is_readable);
            }
        }
        end
    };
    let content = locked.content.as_mut().expect("a draft has content");
    base.iter().for_each(|file| content.offer_base_file(file.clone()));
    let result = content.read_range(range.start..end).await;
    drop(locked);
    // The lease may have ended during the read.
    if let Some(file) = base {
        match file.check_current().await {
            Err(Error::Stale { .. }) => return Ok(None),
            validation => validation.map_err(translate_error)?,
        }
    }
    Ok(Some(vec![result.map_err(translate_error)?]))
}
