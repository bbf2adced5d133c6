//! Reads. Each one fills the kernel's page cache, so none pins the memory of its caller.
//!
//! Before a `read` uses that cache, the kernel asks for the attributes and names the handle. Mappings,
//! `sendfile` and `splice` ask only for missing pages.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::Errno;
use heronfs_client::{Error, File};
use heronfs_proto::BootTime;

use super::page_cache::get_lease_expiry;
use super::versions::AppendPolicy;
use super::{Descriptor, FileSystem};
use crate::draft::DraftKind;
use crate::errno::{Result, translate_error};
use crate::inode::{Inode, PageAccess};

/// After a failed read-ahead, the kernel asks for its first page again within this time.
const REPEAT_DELAY: Duration = Duration::from_secs(1);
/// The timeout of that request, because the first one has just had the whole timeout.
const REPEAT_TIMEOUT: Duration = Duration::from_secs(2);
/// The kernel serves `read` from its page cache for this long without a request, which the lease's margin covers.
const ATTRIBUTE_TIMEOUT: Duration = Duration::from_millis(50);

impl FileSystem {
    /// Serves the `getattr` that precedes a `read` by `thread_id`. `validation` is the result for the
    /// inode's version. Returns how long the kernel may serve reads without another one.
    pub(super) async fn admit_read(
        &self,
        inode: &Arc<Inode>,
        handle_id: u64,
        thread_id: u32,
        validation: Result<()>,
    ) -> Result<Duration> {
        let result = async {
            validation?;
            self.validate_lock_for_read(inode).await?;
            let mut state = inode.lock_state();
            let handle = state.get_reading_handle(handle_id)?;
            (handle.has_accessed, handle.page_access) = (true, PageAccess::Checked);
            state.kernel_cache.page_readers.insert_thread(thread_id);
            state.kernel_cache.reading_threads.insert_thread(thread_id);
            let is_stable =
                state.has_stable_attributes() && !state.kernel_cache.has_pending_update();
            Ok(if is_stable { ATTRIBUTE_TIMEOUT } else { Duration::ZERO })
        };
        let descriptor = Descriptor { inode_number: inode.number, handle_id };
        result.await.map_err(|errno| self.translate_read_error(descriptor, errno))
    }

    /// SQLite reports `EIO` from a read of its database or journal as corruption.
    fn translate_read_error(&self, descriptor: Descriptor, errno: Errno) -> Errno {
        if errno == Errno::EIO && self.is_locked_read(descriptor) { Errno::ESTALE } else { errno }
    }

    /// Returns the pages in `range` for `thread_id`, shortened to the end of the file.
    pub(crate) async fn read_file(
        self: &Arc<Self>,
        descriptor: Descriptor,
        range: Range<u64>,
        thread_id: u32,
    ) -> Result<Vec<Bytes>> {
        let (inode, handle_id) = (self.get_inode(descriptor.inode_number)?, descriptor.handle_id);
        let is_repeated = |(failed, time): &mut (Range<u64>, BootTime)| {
            failed.contains(&range.start) && BootTime::now() - *time < REPEAT_DELAY
        };
        let failed_read =
            inode.lock_state().get_reading_handle(handle_id)?.failed_read.take_if(is_repeated);
        let (file_system, read_inode, read_range) = (self.clone(), inode.clone(), range.clone());
        let read = async move {
            file_system.read_pages(read_inode, handle_id, read_range, thread_id).await
        };
        let result = match failed_read {
            // A task, because the read can have started a commit.
            Some(_) => match tokio::time::timeout(REPEAT_TIMEOUT, tokio::spawn(read)).await {
                Ok(Ok(result)) => result,
                _ => Err(Errno::EIO),
            },
            None => read.await.inspect_err(|&errno| {
                if let (Errno::EIO, Ok(handle)) = (errno, inode.lock_state().get_handle(handle_id))
                {
                    handle.failed_read = Some((range, BootTime::now()));
                }
            }),
        };
        result.map_err(|errno| self.translate_read_error(descriptor, errno))
    }

    async fn read_pages(
        self: &Arc<Self>,
        inode: Arc<Inode>,
        handle_id: u64,
        range: Range<u64>,
        thread_id: u32,
    ) -> Result<Vec<Bytes>> {
        let raise_signals = {
            let mut state = inode.lock_state();
            let handle = state.get_reading_handle(handle_id)?;
            handle.has_accessed = true;
            handle.page_access = handle.page_access.max(PageAccess::Unchecked);
            state.kernel_cache.record_page_read(&range, thread_id)
        };
        if let Some(signals) = raise_signals {
            signals.page_read.cancel();
            signals.length_raised.cancelled().await;
        }
        self.confirm_kernel_length(&inode).await?;
        // An attempt has no result if the inode's version or draft changes under it.
        let (pieces, expiry) = loop {
            inode.lock_state().get_reading_handle(handle_id)?;
            self.wait_for_outdated_readers(&inode).await?;
            let file = self.validate_version_with(&inode, AppendPolicy::Defer).await?;
            self.validate_lock_for_read(&inode).await?;
            let has_draft = inode.lock_state().draft.is_some();
            let pieces = match &file {
                Some(file) if !has_draft => read_version(&inode, handle_id, file, &range).await?,
                file => Box::pin(read_draft(&inode, handle_id, file, &range)).await?,
            };
            let is_exposed = inode.lock_state().has_outdated_page_reader();
            if let Some(pieces) = pieces.filter(|_| !is_exposed) {
                break (pieces, get_lease_expiry(file.as_ref()));
            }
        };
        let end = range.start + pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
        if end < range.end {
            check_padding(&inode, end, thread_id).await?;
        }
        let mut state = inode.lock_state();
        state.pages.served_bytes += range.end - range.start;
        self.extend_page_lease(&inode, &mut state, expiry);
        Ok(pieces)
    }
}

/// Precedes the reply to a page read by `thread_id` whose bytes end at `end`. The kernel fills the rest
/// with zeros, and shows those that are within its own length.
async fn check_padding(inode: &Inode, end: u64, thread_id: u32) -> Result<()> {
    let (excess_range, truncation) = {
        let state = inode.lock_state();
        (state.get_excess_range(), state.kernel_cache.truncation)
    };
    if excess_range.is_some_and(|excess_range| end < excess_range.end) {
        return Err(Errno::ESTALE);
    }
    let Some(truncation) = truncation else { return Ok(()) };
    if !truncation.may_be_undone() && !truncation.is_caller(thread_id) {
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

/// `base` is the validated version or one that extends it, unless the draft needs none.
async fn read_draft(
    inode: &Arc<Inode>,
    handle_id: u64,
    base: &Option<File>,
    range: &Range<u64>,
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
            state.handles.values_mut().for_each(|it| it.has_read_draft |= it.is_readable);
        }
        end
    };
    let content = locked.content.as_mut().expect("a draft has content");
    base.iter().for_each(|file| content.offer_base_file(file.clone()));
    let result = content.read_range_with(range.start..end, base.as_ref()).await;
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
