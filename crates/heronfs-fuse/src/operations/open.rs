//! Opening and creating files.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::Errno;
use heronfs_client::WriteOptions;
use rustix::fs::OFlags;

use super::writeback::KernelInodeLock;
use super::{Descriptor, FileSystem, RequestedName};
use crate::errno::{Result, translate_error};
use crate::inode::{Inode, LockedInode};
use crate::inode_state::{Creation, Handle, InodeState, MIN_TRUNCATION_DELAY, is_writing};
use crate::inode_table::ALIAS_MARKER;
use crate::replies::{InodeAttributes, OpenedFile};
use crate::thread_lookups::ThreadLookup;

impl FileSystem {
    /// Creates a file that other clients see at its first commit. `O_EXCL` reserves its name at once.
    pub(crate) async fn create_file(
        self: &Arc<Self>,
        requested: RequestedName,
        mode: u32,
        flags: OFlags,
    ) -> Result<(InodeAttributes, OpenedFile)> {
        let thread_id = requested.thread_id;
        let (location, path) = self.resolve_mutable_name(&requested)?;
        let parent = self.get_inode(location.parent)?;
        if parent.lock_state().is_unlinked() {
            return Err(Errno::ENOENT);
        }
        self.require_write_access(&parent).await?;
        self.validate_fences_for_new_writer(&path.volume).await?;
        Box::pin(self.make_explicit(&parent)).await?;
        let (mut reservation, mut directory_reservation) = (None, None);
        if flags.contains(OFlags::EXCL) {
            let result = Box::pin(self.client.reserve_name(&path)).await;
            reservation = Some(Arc::new(result.map_err(translate_error)?));
        } else if !parent.get_path().path.is_root() {
            let directory = parent.get_path();
            let result = Box::pin(self.client.reserve_directory(&directory)).await;
            directory_reservation = Some(result.map_err(translate_error)?);
        }
        let creation = Creation { location: location.clone(), path, reservation };
        let inode = self.lock_inodes().insert_new_file(creation, mode);
        let opened = self.add_handle(&inode, flags | OFlags::CREATE, thread_id).await?;
        inode.lock_state().reserve_directory(directory_reservation);
        Ok((self.publish_inode(&mut self.lock_inodes(), inode, &location), opened))
    }

    /// An S3 delete removes an implicit `directory`, or that of a marker, if the index sees it as
    /// empty, as it does until the first commit of a new file.
    async fn make_explicit(&self, directory: &Inode) -> Result<()> {
        let mut options = WriteOptions { create_parents: false, ..WriteOptions::default() };
        {
            let state = directory.lock_state();
            let entry = state.entry();
            match (entry.is_implicit(), entry.has_user_metadata()) {
                // That of a deleted marker would make the directory an object again.
                (true, true) => options.attributes.metadata = Some(Default::default()),
                (true, false) => {}
                (false, true) if !entry.is_kept() => {}
                (false, _) => return Ok(()),
            }
        }
        let result = self.client.create_directory(&directory.get_path(), options).await;
        let entry = result.map_err(translate_error)?;
        directory.lock_state().record_explicit_directory(entry);
        Ok(())
    }

    /// After `ESTALE` the kernel repeats the lookup.
    pub(crate) async fn open_file(
        self: &Arc<Self>,
        inode_number: u64,
        flags: OFlags,
        thread_id: u32,
    ) -> Result<OpenedFile> {
        let lookup = self
            .finish_lookups(thread_id)
            .filter(|lookup| lookup.inode_number == Some(inode_number));
        if inode_number & ALIAS_MARKER != 0 {
            return Err(Errno::ESTALE);
        }
        let inode = self.get_inode(inode_number)?;
        if is_writing(flags) {
            self.require_write_access(&inode).await?;
        }
        let is_validated = lookup.as_ref().is_some_and(|lookup| lookup.is_current(thread_id));
        if let Some(file) = lookup.and_then(|lookup| lookup.file)
            && !flags.contains(OFlags::WRONLY)
        {
            self.expects_read.store(true, Ordering::Relaxed);
            inode.lock_state().cache_open_file(file);
        }
        let needs_refresh = {
            let state = inode.lock_state();
            let needs_file = !flags.intersects(OFlags::WRONLY | OFlags::TRUNC) && !state.is_local();
            state.creation().is_none() && (!is_validated || (needs_file && state.file().is_none()))
        };
        if needs_refresh {
            match Box::pin(self.refresh_version(&inode, &inode.get_path())).await {
                Err(Errno::ESTALE) if is_validated => {
                    let result = Box::pin(self.open_known_version(&inode)).await;
                    result.inspect_err(|_| self.prepare_repeated_open(&inode, thread_id))?
                }
                result => result?,
            }
        }
        if is_writing(flags) {
            self.validate_lock_for_new_writer(&inode).await?;
        }
        // After `O_TRUNC` the kernel drops all pages itself, and must not find its length raised later.
        if flags.contains(OFlags::TRUNC) {
            self.synchronize_kernel(&inode).await;
            return self.add_handle(&inode, flags, thread_id).await;
        }
        let opened = self.add_handle(&inode, flags, thread_id).await?;
        self.synchronize_kernel(&inode).await;
        Ok(opened)
    }

    /// Makes the lookup with which the kernel repeats the `open` of `thread_id` open the file itself.
    fn prepare_repeated_open(&self, inode: &Inode, thread_id: u32) {
        let location = self.lock_inodes().get_location(inode.number);
        if let Ok(mut lookup) = location.and_then(|location| ThreadLookup::new(location, None)) {
            lookup.must_open_file = true;
            self.thread_lookups.lock().insert_lookup(thread_id, lookup);
        }
    }

    /// Precedes the truncation by an `open`, which the kernel does not order with writes. If a reader
    /// could see the length that a running one sets, this takes the kernel's lock. Failing that, a write
    /// that was just answered gets time to finish.
    async fn lock_for_truncation<'a>(
        self: &Arc<Self>,
        inode: &'a Arc<Inode>,
    ) -> Result<(LockedInode<'a>, Option<KernelInodeLock>)> {
        let may_race = |state: &InodeState| state.has_writers() && state.has_readers();
        let needs_lock = may_race(&inode.lock_state());
        let kernel_lock = if needs_lock { self.lock_kernel_inode(inode).await } else { None };
        let locked = self.lock_reported_content(inode).await?;
        if kernel_lock.is_none() && may_race(&locked.lock_state()) {
            tokio::time::sleep(MIN_TRUNCATION_DELAY).await;
        }
        Ok((locked, kernel_lock))
    }

    /// `flags` has `O_CREAT` only if the open has created the file.
    async fn add_handle(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        flags: OFlags,
        thread_id: u32,
    ) -> Result<OpenedFile> {
        let (handle_id, process_id) =
            (self.allocate_handle_id(), self.processes.find_process_id(thread_id).unwrap_or(0));
        if is_writing(flags) {
            self.record_open_under_locks(inode, thread_id, !flags.contains(OFlags::WRONLY));
        }
        let (mut locked, kernel_lock) = match flags.contains(OFlags::TRUNC) {
            true => Box::pin(self.lock_for_truncation(inode)).await?,
            false => (inode.lock_content().await, None),
        };
        // The name was taken since the lookup, when the file had no reader for which to hold its version.
        if locked.lock_state().is_unlinked() && !flags.contains(OFlags::WRONLY) {
            let held_file = Box::pin(self.hold_version(inode)).await?;
            locked.lock_state().mark_unlinked(held_file);
        }
        locked.lock_state().check_open(flags)?;
        let mut opener = None;
        if flags.intersects(OFlags::TRUNC | OFlags::CREATE) {
            self.prepare_content(&mut locked).truncate(0)?;
            // Only a reader needs the progress of the thread.
            let measured_id = if locked.lock_state().has_readers() { thread_id } else { 0 };
            opener = Some((
                self.processes.describe_opener(thread_id, process_id),
                self.processes.measure_progress(measured_id),
            ));
        }
        let observed_version = self.record_observed_version(inode, process_id, flags);
        let mut handle = Handle::new(flags, thread_id, process_id, observed_version);
        if handle.is_writer() {
            handle.writer = self.processes.describe_writer(process_id);
        }
        if handle.can_modify_pages() {
            self.pin_mount(handle_id);
            let describe_opener = || self.processes.describe_opener(thread_id, process_id);
            handle.mapping_opener = Some(opener.map_or_else(describe_opener, |(opener, _)| opener));
        }
        let has_record_locks = self.has_record_locks(inode);
        let reply_flags =
            locked.lock_state().open_handle(handle_id, handle, opener, has_record_locks);
        kernel_lock.into_iter().for_each(KernelInodeLock::finish_truncation);
        self.lock_inodes().record_open(inode, !flags.contains(OFlags::WRONLY), is_writing(flags));
        drop(locked);
        if flags.contains(OFlags::RDWR) {
            self.hole_queries.wait_for_operations(&inode.number).await;
        }
        let descriptor = Descriptor { inode_number: inode.number, handle_id };
        Ok(OpenedFile { descriptor, flags: reply_flags })
    }
}
