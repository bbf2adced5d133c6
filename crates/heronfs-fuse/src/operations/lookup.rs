//! Name resolution.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::Errno;
use heronfs_client::{Entry, Error, ErrorKind, OpenOptions, RemotePath};
use heronfs_proto::BootTime;
use heronfs_proto::index::IndexError;

use super::{FileSystem, RequestedName};
use crate::errno::{Result, translate_error};
use crate::inode::Inode;
use crate::inode_table::{ALIAS_MARKER, InodeTable, Location, ROOT_INODE};
use crate::replies::{DIRECTORY_NAME_TIMEOUT, InodeAttributes};
use crate::thread_lookups::ThreadLookup;
use crate::watchdog::Message;

/// A lookup that probably precedes a read fetches this much of the file beside its quorum read.
const PREFETCH_BYTES: u64 = 128 << 10;
/// Allows for the delivery of a reply and of the next request, beyond the timeout of a name.
const NAME_TIMEOUT_MARGIN: Duration = Duration::from_millis(250);

/// The directories through which the kernel may have reached an inode without a lookup.
pub(super) struct CachedWalk {
    /// Their names, relative to the node of the first ancestor whose name is not cached.
    pub path: RemotePath,
    /// Their inode numbers and locations.
    links: Vec<(u64, Location)>,
    thread_id: u32,
}

impl FileSystem {
    /// Asks the index, so that an open sees every acknowledged write.
    pub(crate) async fn look_up(&self, requested: RequestedName) -> Result<InodeAttributes> {
        let (location, path) = self.resolve_name(&requested)?;
        let previous = self.thread_lookups.lock().take_lookup(requested.thread_id);
        let mut lookup = ThreadLookup::new(location, previous)?;
        let mut result = self.find_inode(&path, &mut lookup, requested.thread_id).await;
        // `mkdir` and `symlink` restart only after their own request, so `ENOENT` is preferred.
        if matches!(result, Err(Errno::ENOENT)) && lookup.may_exist_after_restart {
            result = Err(Errno::ESTALE);
        }
        lookup.needs_restart &= !matches!(result, Err(Errno::ESTALE));
        match &mut result {
            Ok(reply) => {
                // The kernel would complete a rename between two names of one inode by itself.
                let is_alias = lookup.preceding_number == Some(reply.attributes.ino.0)
                    && !reply.is_directory();
                if is_alias {
                    reply.attributes.ino.0 |= ALIAS_MARKER;
                }
                if is_alias || lookup.needs_restart {
                    reply.timeout = Duration::ZERO;
                }
                lookup.inode_number = Some(reply.attributes.ino.0);
            }
            Err(errno @ (Errno::EIO | Errno::ESTALE)) => {
                let is_cached = self.lock_inodes().find_by_name(&lookup.location).is_some();
                lookup.revalidation_error = is_cached.then_some(*errno);
            }
            Err(_) => {}
        }
        self.thread_lookups.lock().insert_lookup(requested.thread_id, lookup);
        result
    }

    /// Precedes the request that follows the lookups of a system call, and returns the last one.
    /// After `ESTALE` the kernel resolves the path again, without its cache.
    pub(super) fn finish_lookups(&self, thread_id: u32) -> Result<Option<ThreadLookup>> {
        match self.thread_lookups.lock().take_lookup(thread_id) {
            Some(lookup) if lookup.needs_restart => Err(Errno::ESTALE),
            lookup => Ok(lookup),
        }
    }

    async fn find_inode(
        &self,
        path: &RemotePath,
        lookup: &mut ThreadLookup,
        thread_id: u32,
    ) -> Result<InodeAttributes> {
        let now = BootTime::now();
        // Its first commit can overtake the query.
        let new_file = self.lock_inodes().find_new_file(&lookup.location);
        let listed = self.listed_entries.lock().get_entry(now, &lookup.location);
        lookup.is_listed = listed.is_some();
        let (requested_at, result) = match listed {
            Some((listed_at, entry)) => (listed_at, Ok(entry)),
            None => (now, self.fetch_entry(path, lookup, thread_id).await),
        };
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
        // The kernel would complete a rename from the cached name to this one by itself.
        if let Some(number) = self.find_renamed_directory(location, path, &entry, now)
            && lookup.renamed_directory.replace((number, location.clone()))
                != lookup.renamed_directory
        {
            return Err(Errno::ESTALE);
        }
        Ok(self.publish_entry(location, path, entry, requested_at).await)
    }

    /// Returns the inode number of `entry` if the kernel caches it under another name in the same
    /// parent. With another parent, the kernel restarts a rename without being told.
    fn find_renamed_directory(
        &self,
        location: &Location,
        path: &RemotePath,
        entry: &Entry,
        requested_at: BootTime,
    ) -> Option<u64> {
        let inodes = entry.is_directory().then(|| self.lock_inodes())?;
        let number = inodes.find_by_node(&path.volume, entry)?.number;
        let record = inodes.iter_ancestors(number).next()?;
        let is_renamed = record.location.parent == location.parent && record.location != *location;
        // The revalidation of a known name can be part of a restart, and there is no second one.
        let is_new_name = inodes.find_by_name(location).is_none();
        (is_renamed && is_new_name && record.name_cached_until > requested_at).then_some(number)
    }

    async fn fetch_entry(
        &self,
        path: &RemotePath,
        lookup: &mut ThreadLookup,
        thread_id: u32,
    ) -> Result<Entry> {
        let walk = self.find_cached_walk(lookup.location.parent, thread_id);
        let query = async {
            if let Some(walk) = walk
                && let Ok(walked_path) = walk.path.join(&lookup.location.name)
            {
                match self.client.stat_or_open_in(&walked_path, path.path.anchor()).await {
                    Err(Error::Index(IndexError::NoSuchNode(_))) => self.expire_walk(walk),
                    result => return result,
                }
                let current = self.client.stat(&walked_path).await;
                lookup.may_exist_after_restart =
                    !current.is_err_and(|error| error.kind() == ErrorKind::NotFound);
                lookup.needs_restart = true;
            }
            self.client.stat_or_open(path).await
        };
        // Only a short range is fetched without a delay.
        let expects_read = self.expects_read.swap(false, Ordering::Relaxed);
        let range = 0..if expects_read { PREFETCH_BYTES } else { u64::MAX };
        let result = self.client.prefetch_during(path, OpenOptions { version: None, range }, query);
        let result = result.await;
        if let Err(Error::Index(IndexError::NoSuchNode(_))) = result {
            self.get_inode(lookup.location.parent)?.lock_state().is_unlinked = true;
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
        if lookup.location.parent == ROOT_INODE {
            self.found_volumes.lock().insert(path.volume.clone());
        }
        lookup.file = file;
        Ok(entry)
    }

    /// Returns the cached names that lead to the directory `inode_number`, if there are any.
    pub(super) fn find_cached_walk(&self, inode_number: u64, thread_id: u32) -> Option<CachedWalk> {
        let (inodes, now, mut links) = (self.lock_inodes(), BootTime::now(), Vec::new());
        let anchor = inodes.iter_ancestors(inode_number).find(|record| {
            let is_cached = record.name_cached_until > now
                && record.location.parent != ROOT_INODE
                && !record.restarted_thread_ids.contains(&thread_id);
            links.extend(is_cached.then(|| (record.inode.number, record.location.clone())));
            !is_cached
        })?;
        let mut names = links.iter().rev().map(|(_, location)| &location.name);
        let path = names.try_fold(anchor.inode.get_path(), |path, name| path.join(name)).ok()?;
        (!links.is_empty()).then_some(CachedWalk { path, links, thread_id })
    }

    fn expire_walk(&self, walk: CachedWalk) {
        for (inode_number, location) in walk.links {
            self.watchdog.send_message(&Message::ExpireName(location));
            self.lock_inodes().expire_name(inode_number, walk.thread_id);
        }
    }

    /// Fails with `ESTALE`, once, if `walk` no longer leads to the directory `inode`. Otherwise it
    /// updates the directory's attributes.
    pub(super) async fn confirm_walk(&self, inode: &Inode, walk: CachedWalk) -> Result<()> {
        let (node_id, requested_at) = (inode.lock_state().entry.node_id(), BootTime::now());
        match self.client.stat(&walk.path).await {
            Ok(entry) if entry.node_id() == node_id => {
                inode.lock_state().merge_known_version(&entry, requested_at);
                Ok(())
            }
            Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Conflict) => {
                Err(translate_error(error))
            }
            _ => {
                self.expire_walk(walk);
                Err(Errno::ESTALE)
            }
        }
    }

    /// Gives the kernel a reference to the inode of `entry`, which was at `location` at
    /// `requested_at` or later.
    pub(super) async fn publish_entry(
        &self,
        location: &Location,
        RemotePath { volume, .. }: &RemotePath,
        entry: Entry,
        requested_at: BootTime,
    ) -> InodeAttributes {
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
            let is_known = inode.lock_state().merge_known_version(&entry, requested_at);
            // The lock waits for a commit of this mount, which may have made that version.
            if is_known
                || self.follow_version(&mut inode.lock_content().await, &entry, requested_at).await
            {
                return self.publish_inode(&mut self.lock_inodes(), inode, location);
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
        let record = inodes.count_lookup(inode, location);
        let attributes = self.build_attributes(&record.inode);
        if attributes.is_directory() {
            record.restarted_thread_ids = Vec::new();
            record.name_cached_until =
                BootTime::now() + DIRECTORY_NAME_TIMEOUT + NAME_TIMEOUT_MARGIN;
        }
        attributes
    }

    pub(crate) fn forget_inode(&self, inode_number: u64, lookup_count: u64) {
        self.lock_inodes().forget_lookups(inode_number, lookup_count);
    }
}
