//! Reads. Each one fills the kernel's page cache, so none pins the memory of its caller.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::Errno;
use heronfs_client::{Error, File};
use heronfs_proto::BootTime;

use super::page_cache::get_lease_expiry;
use super::versions::AppendPolicy;
use super::{Descriptor, FileSystem};
use crate::errno::{Result, translate_error};
use crate::inode::Inode;
use crate::inode_state::{OvertakenWrite, PageSource, Truncation};

/// The timeout of the request that repeats a failed read-ahead, which has just had the whole timeout.
const REPEAT_TIMEOUT: Duration = Duration::from_secs(2);
/// A page read waits this long for outdated descriptors to be locked or closed.
const WITHHELD_PAGE_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

impl FileSystem {
    /// SQLite reports `EIO` from a read of its database or journal as corruption.
    pub(super) fn translate_read_error(&self, descriptor: Descriptor, errno: Errno) -> Errno {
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
        // A store into this page would follow the last writeback.
        if inode.lock_state().iter_handles().any(|(_, handle)| handle.can_modify_pages()) {
            self.require_running()?;
        }
        let is_repeated = inode.lock_state().take_failed_read(handle_id, range.start)?;
        let (file_system, read_inode, read_range) = (self.clone(), inode.clone(), range.clone());
        let read = async move {
            file_system.read_pages(&read_inode, handle_id, read_range, thread_id).await
        };
        let result = match is_repeated {
            // A task, because the read can have started a commit.
            true => match tokio::time::timeout(REPEAT_TIMEOUT, tokio::spawn(read)).await {
                Ok(Ok(result)) => result,
                _ => Err(Errno::EIO),
            },
            false => read.await,
        };
        if !is_repeated && result == Err(Errno::EIO) {
            inode.lock_state().record_failed_read(handle_id, range);
        }
        result.map_err(|errno| self.translate_read_error(descriptor, errno))
    }

    async fn read_pages(
        &self,
        inode: &Arc<Inode>,
        handle_id: u64,
        range: Range<u64>,
        thread_id: u32,
    ) -> Result<Vec<Bytes>> {
        let raise_signals = inode.lock_state().start_page_read(handle_id, &range, thread_id)?;
        if let Some(signals) = raise_signals {
            signals.page_read.cancel();
            signals.length_raised.cancelled().await;
        }
        self.confirm_kernel_length(inode).await?;
        let mut withheld_since = None;
        // An attempt has no result if the inode's version or draft changes under it.
        loop {
            if inode.lock_state().find_page_source(handle_id)? == PageSource::Withheld {
                if withheld_since.get_or_insert_with(Instant::now).elapsed() > WITHHELD_PAGE_TIMEOUT
                {
                    return Err(Errno::ESTALE);
                }
                tokio::time::sleep(POLL_INTERVAL).await;
                continue;
            }
            let file = self.validate_version_with(inode, AppendPolicy::Defer).await?;
            self.validate_lock_for_read(inode).await?;
            let source = inode.lock_state().find_page_source(handle_id)?;
            let pieces = match (source, &file) {
                (PageSource::Version(version), Some(file)) if version == file.entry().version => {
                    self.read_version(inode, handle_id, file, &range).await?
                }
                _ => Box::pin(read_draft(inode, handle_id, file.as_ref(), &range)).await?,
            };
            let Some(pieces) = pieces else { continue };
            let end = range.start + pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
            if end < range.end {
                self.wait_for_truncation(inode, thread_id).await?;
            }
            let bytes = (pieces.first().map_or(&[][..], |piece| piece), end);
            if inode.lock_state().finish_page_read(
                &range,
                bytes,
                get_lease_expiry(file.as_ref()),
            )? {
                return Ok(pieces);
            }
        }
    }

    /// Precedes a reply to `thread_id` that the kernel pads with zeros, which must be beyond its length.
    async fn wait_for_truncation(&self, inode: &Inode, thread_id: u32) -> Result<()> {
        let get_truncation = || inode.lock_state().kernel_cache().truncation;
        let is_unapplied = |it: Truncation| {
            it.may_be_unapplied(BootTime::now(), || {
                self.processes.is_waiting_for_processor(it.caller)
            })
        };
        // The kernel's length can still be the old end of a write that the truncation has overtaken.
        let may_be_undone = |it: Truncation| match it.overtaken_write {
            OvertakenWrite::None => false,
            OvertakenWrite::Pending => true,
            OvertakenWrite::Answered => is_unapplied(it),
        };
        let Some(truncation) = get_truncation() else { return Ok(()) };
        // If its own thread sends another request, that has applied the reply.
        if !may_be_undone(truncation)
            && (thread_id == 0 || thread_id != truncation.caller.thread_id)
        {
            while is_unapplied(truncation) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        if get_truncation().is_some_and(may_be_undone) { Err(Errno::ESTALE) } else { Ok(()) }
    }

    async fn read_version(
        &self,
        inode: &Arc<Inode>,
        handle_id: u64,
        file: &File,
        range: &Range<u64>,
    ) -> Result<Option<Vec<Bytes>>> {
        let reader =
            inode.lock_state().select_reader(handle_id, file, range).ok_or(Errno::EBADF)?;
        self.start_hole_query(inode, handle_id, &reader, range);
        match reader.read_missing_pieces(range.clone()).await {
            Err(Error::Stale { .. }) => {
                inode.lock_state().discard_readers(handle_id);
                Ok(None)
            }
            Err(error) => Err(translate_error(error)),
            Ok(pieces) => {
                self.start_preload(inode, handle_id, &reader);
                Ok(Some(pieces))
            }
        }
    }
}

/// `base` is the validated version or one that extends it, unless the draft needs none.
async fn read_draft(
    inode: &Arc<Inode>,
    handle_id: u64,
    base: Option<&File>,
    range: &Range<u64>,
) -> Result<Option<Vec<Bytes>>> {
    let mut locked = inode.lock_content().await;
    let range = {
        let mut state = locked.lock_state();
        let has_base = base.is_some() || state.is_local();
        if state.find_page_source(handle_id)? != PageSource::Draft || !has_base {
            return Ok(None);
        }
        state.start_draft_read(range)
    };
    let content = locked.content.as_mut().expect("a draft has content");
    base.into_iter().for_each(|file| content.offer_base_file(file.clone()));
    let result = content.read_range_with(range, base).await;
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
