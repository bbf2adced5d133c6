//! Name resolution.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::Errno;
use heronfs_client::{Entry, Error, OpenOptions, RemotePath};
use heronfs_proto::BootTime;
use heronfs_proto::index::IndexError;

use super::{FileSystem, RequestedName};
use crate::errno::{Result, translate_error};
use crate::inode::Inode;
use crate::inode_table::{ALIAS_MARKER, InodeTable, Location, ROOT_INODE};
use crate::interruption::ChangeTarget;

use crate::replies::{InodeAttributes, VOLUME_NAME_TIMEOUT};
use crate::thread_lookups::ThreadLookup;

/// A lookup that probably precedes a read fetches this much of the file beside its quorum read.
const PREFETCH_BYTES: u64 = 128 << 10;
/// The timeout of a lookup that repeats one that has just had its whole timeout.
const REPEAT_TIMEOUT: Duration = Duration::from_secs(2);

impl FileSystem {
    /// Asks the client, so that an open sees every acknowledged write and rename.
    ///
    /// The client answers from its leases if it can. The kernel cannot do that: it
    /// starts a timeout only when the calling thread runs again (journal/mount-file-model.md).
    pub(crate) async fn look_up(
        self: &Arc<Self>,
        requested: RequestedName,
    ) -> Result<InodeAttributes> {
        // The kernel would move the entries of subdirectories below the alias.
        if requested.parent & ALIAS_MARKER != 0 {
            return Err(Errno::ESTALE);
        }
        let (location, path) = self.resolve_name(&requested)?;
        self.wait_for_interrupted_changes(&location).await;
        let mut previous = self.thread_lookups.lock().take_lookup(requested.thread_id);
        let mut continued_relocation = None;
        if let Some(previous) = &mut previous
            && let Some(mut relocation) = previous.relocation.take()
        {
            let is_repeated = previous.location == location;
            // The watchdog's lookup of this name would wait for this one, which can move the entry itself.
            // Callers without a thread ID share their lookups, so theirs may be the first.
            if is_repeated
                && (std::mem::take(&mut relocation.may_follow_revalidation)
                    || requested.thread_id == 0)
            {
                continued_relocation = Some(relocation);
            } else {
                previous.unmoved_number = Box::pin(relocation.find_unmoved_number()).await;
            }
        }
        let mut lookup = ThreadLookup::new(location, previous)?;
        let mut result = match self.require_search_access(&requested).await {
            Ok(()) => self.find_inode(&path, &mut lookup, requested.thread_id).await,
            Err(errno) => Err(errno),
        };
        if let Ok(reply) = result
            && !reply.is_directory()
            && self.commit_hidden_drafts(reply.attributes.ino.0).await
        {
            self.forget_inode(reply.attributes.ino.0, 1);
            result = Box::pin(self.find_inode(&path, &mut lookup, requested.thread_id)).await;
        }
        match &mut result {
            Ok(reply) => {
                if let Ok(inode) = self.get_inode(reply.attributes.ino.0) {
                    self.prepare_attribute_reply(&inode).await;
                    let name_timeout = reply.name_timeout;
                    *reply = InodeAttributes { name_timeout, ..self.build_attributes(&inode) };
                }
                let number = reply.attributes.ino.0;
                let continued = continued_relocation.filter(|it| it.inode_number == number);
                lookup.relocation = continued.or(lookup.relocation.take());
                // The kernel can have discarded an earlier reply with this parent. The watchdog's lookup is a
                // relocation itself.
                if lookup.relocation.is_none()
                    && reply.is_directory()
                    && self.find_unmoved_mark(number).is_some()
                    && (self.processes.list_ancestry(requested.thread_id))
                        .is_some_and(|ids| !ids.contains(&std::process::id()))
                {
                    lookup.relocation = Some(self.start_relocation(number, &lookup.location));
                }
                // The kernel would complete a rename between two names of one inode by itself.
                let is_repeated = lookup.preceding_number == Some(number) && !reply.is_directory();
                let is_unmoved = lookup.unmoved_number.take_if(|it| *it == number).is_some();
                if is_unmoved {
                    self.mark_unmoved(number);
                }
                if is_repeated || is_unmoved {
                    reply.attributes.ino.0 |= ALIAS_MARKER;
                    reply.timeout = Duration::ZERO;
                }
                lookup.inode_number = Some(reply.attributes.ino.0);
            }
            Err(errno @ (Errno::EIO | Errno::ESTALE)) if !lookup.follows_timeout => {
                let is_cached = self.lock_inodes().find_by_name(&lookup.location).is_some();
                lookup.revalidation_error = is_cached.then_some(*errno);
            }
            Err(_) => {}
        }
        match &result {
            Ok(reply) if reply.is_directory() => {
                self.directory_users.lock().record_lookup(self.processes, requested.thread_id);
            }
            Ok(_) => {}
            // The kernel drops the name, which `getcwd` needs.
            Err(_) => {
                let mut inodes = self.lock_inodes();
                if let Some(inode) =
                    inodes.find_by_name(&lookup.location).filter(|it| it.is_directory())
                {
                    inodes.remove_name(inode.number);
                }
            }
        }
        self.thread_lookups.lock().insert_lookup(requested.thread_id, lookup);
        result
    }

    /// The kernel has released its locks for such a change, which would otherwise apply to the file
    /// that a later program opens at `location`.
    async fn wait_for_interrupted_changes(&self, location: &Location) {
        let changes = &self.interrupted_targets;
        changes.wait_for_operations(&ChangeTarget::Name(location.clone())).await;
        let inode = self.lock_inodes().find_by_name(location);
        // The attributes of a directory affect no file below it, and every path walk looks it up.
        if let Some(inode) = inode.filter(|inode| !inode.is_directory()) {
            changes.wait_for_operations(&ChangeTarget::Inode(inode.number)).await;
        }
    }

    /// Precedes the request that follows the lookups of a system call, and returns the last one.
    pub(super) fn finish_lookups(&self, thread_id: u32) -> Option<ThreadLookup> {
        self.thread_lookups.lock().take_lookup(thread_id)
    }

    async fn find_inode(
        self: &Arc<Self>,
        path: &RemotePath,
        lookup: &mut ThreadLookup,
        thread_id: u32,
    ) -> Result<InodeAttributes> {
        let now = BootTime::now();
        let known =
            self.lock_inodes().find_by_name(&lookup.location).filter(|it| it.is_directory());
        let known_entry = known.as_ref().map(|inode| inode.lock_state().entry().clone());
        if known_entry.is_some_and(|entry| self.client.is_leased_directory(path, &entry)) {
            let mut inodes = self.lock_inodes();
            if let Some(inode) = inodes.find_by_name(&lookup.location)
                && known.is_some_and(|known| known.number == inode.number)
                && lookup.preceding_number != Some(inode.number)
                && !(thread_id == 0 && inodes.may_have_other_name(now, &inode, &lookup.location))
            {
                return Ok(self.publish_inode(&mut inodes, inode, &lookup.location));
            }
        }
        // Its first commit can overtake the query.
        let new_file = self.lock_inodes().find_new_file(&lookup.location);
        let (requested_at, result) = (now, self.fetch_entry(path, lookup).await);
        let location = &lookup.location;
        if let Some(inode) = new_file {
            match &result {
                Ok(entry) => self.merge_new_file(&inode, entry, requested_at).await,
                Err(Errno::ENOENT) => {
                    return Ok(self.publish_inode(&mut self.lock_inodes(), inode, location));
                }
                Err(_) => {}
            }
        }
        let entry = result?;
        // The alias of a directory has no entries, so the kernel is made to restart the system call.
        let (mut moved_number, mut is_name_taken) = (None, false);
        if entry.is_directory() {
            let mut inodes = self.lock_inodes();
            if let Some(inode) = inodes.find_by_node(&path.volume, &entry) {
                // The mounted directory is reached from a working directory that has been moved above it.
                if inode.number == ROOT_INODE {
                    return Err(Errno::ELOOP);
                }
                if lookup.preceding_number.take_if(|number| *number == inode.number).is_some() {
                    inodes.remove_name(inode.number);
                    return Err(Errno::ESTALE);
                }
                let has_new_parent =
                    inodes.get_location(inode.number).is_ok_and(|it| it.parent != location.parent);
                moved_number = has_new_parent.then_some(inode.number);
                is_name_taken = inodes.find_by_name(location).is_some();
            }
        }
        // Other lookups see no move once the inode table has the new parent.
        if let Some(number) = moved_number {
            self.record_replaced_location(number, is_name_taken.then_some(location));
            self.mark_unmoved(number);
        }
        let reply = self.publish_entry(location, path, entry, requested_at, thread_id).await;
        lookup.relocation =
            moved_number.map(|_| self.start_relocation(reply.attributes.ino.0, location));
        Ok(reply)
    }

    async fn fetch_entry(&self, path: &RemotePath, lookup: &mut ThreadLookup) -> Result<Entry> {
        let known_inode = self.lock_inodes().find_by_name(&lookup.location);
        let expects_read = !known_inode.is_some_and(|inode| inode.is_directory())
            && self.expects_read.swap(false, Ordering::Relaxed);
        // Only a short range is fetched without a delay.
        let range = 0..if expects_read { PREFETCH_BYTES } else { u64::MAX };
        let is_volume = self.is_volume_list(lookup.location.parent);
        let repeating_client = (lookup.follows_timeout)
            .then(|| self.client.with_timeout(REPEAT_TIMEOUT.min(self.client.timeout() / 2)));
        let client = repeating_client.as_ref().unwrap_or(&self.client);
        let query = async {
            // The name of a volume depends on no lock.
            if !is_volume {
                client.wait_for_earlier_holders(&path.volume).await?;
                self.wait_for_queued_file(client, path).await?;
            }
            let (entry, file) = client.stat_or_open(path).await?;
            if lookup.must_open_file
                && entry.is_file()
                && file.is_none()
                && let Ok(file) = Box::pin(client.open(path, OpenOptions::default())).await
            {
                return Ok((file.entry().clone(), Some(file)));
            }
            Ok((entry, file))
        };
        let result = self.client.prefetch_during(path, OpenOptions { version: None, range }, query);
        let result = result.await;
        if let Err(Error::Index(IndexError::NoSuchNode(_))) = result {
            self.get_inode(lookup.location.parent)?.lock_state().mark_unlinked(None);
        }
        let (entry, file) = result.map_err(|error| match error {
            // Programs search every ancestor for names such as `.git`, and fail on `EACCES`.
            Error::Index(IndexError::NoGrant(_))
                if !self.found_volumes.lock().contains(&path.volume) =>
            {
                Errno::ENOENT
            }
            error => translate_error(error),
        })?;
        if is_volume {
            self.found_volumes.lock().insert(path.volume.clone());
        }
        lookup.file = file;
        Ok(entry)
    }

    /// Gives the kernel a reference to the inode of `entry`, which was at `location` at
    /// `requested_at` or later.
    pub(super) async fn publish_entry(
        &self,
        location: &Location,
        RemotePath { volume, .. }: &RemotePath,
        entry: Entry,
        requested_at: BootTime,
        thread_id: u32,
    ) -> InodeAttributes {
        if let Some(inode) = self.find_replacing_inode(volume, &entry).await {
            return self.publish_inode(&mut self.lock_inodes(), inode, location);
        }
        let mut replaced_number = None;
        loop {
            let inode = {
                let mut inodes = self.lock_inodes();
                match inodes.find_by_node(volume, &entry) {
                    Some(inode) if Some(inode.number) != replaced_number => inode,
                    _ => {
                        let inode = inodes.insert_entry(volume, entry, requested_at);
                        return self.publish_inode(&mut inodes, inode, location);
                    }
                }
            };
            // A commit of appends can fail the readers, so this is checked twice.
            let accepts_reader = || inode.lock_state().accepts_new_readers();
            let is_known = || inode.lock_state().merge_known_version(&entry, requested_at);
            // The lock waits for a commit of this mount, which may have made that version.
            let follow_entry = async || {
                let mut locked = self.lock_content_to_follow(&inode, &entry).await;
                self.follow_version(&mut locked, &entry, requested_at).await
            };
            if accepts_reader()
                && (is_known()
                    || follow_entry().await
                    || self.move_idle_connections(&inode, &entry, requested_at).await)
                && accepts_reader()
            {
                // Without a thread ID, any lookup may be for the destination of a rename.
                let mut inodes = self.lock_inodes();
                if thread_id != 0 || !inodes.may_have_other_name(requested_at, &inode, location) {
                    return self.publish_inode(&mut inodes, inode, location);
                }
            }
            replaced_number = Some(inode.number);
        }
    }

    pub(super) fn publish_inode(
        &self,
        inodes: &mut InodeTable,
        inode: Arc<Inode>,
        location: &Location,
    ) -> InodeAttributes {
        let name_timeout =
            if self.is_volume_list(location.parent) { VOLUME_NAME_TIMEOUT } else { Duration::ZERO };
        let record = inodes.count_lookup(inode, location);
        InodeAttributes { name_timeout, ..self.build_attributes(&record.inode) }
    }

    pub(crate) fn forget_inode(&self, inode_number: u64, lookup_count: u64) {
        self.forget_writeback_directory(inode_number, lookup_count);
        self.lock_inodes().forget_lookups(inode_number, lookup_count);
    }
}
