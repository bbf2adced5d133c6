//! The inodes that the kernel knows, and their paths.
//!
//! Each version that another client commits gets an inode of its own, so the page cache never
//! mixes versions. A commit through this mount keeps its inode, and with it the file locks.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};

use fuser::Errno;
use heronfs_client::{Entry, Name, RemotePath, VersionId};
use heronfs_proto::{BootTime, RingKey};

use crate::draft::Draft;
use crate::errno::Result;

/// The inode of the mount point, which is not in the table.
pub(crate) const ROOT_INODE: u64 = 1;
/// Set in every other inode number, so that it differs from those of local file systems.
const INODE_MARKER: u64 = 1 << 62;

pub(crate) struct Inode {
    pub path: RemotePath,
    /// `None` for a new file until its first commit.
    pub entry: Option<Entry>,
    /// `entry` was current at this time or later.
    pub validated_at: BootTime,
    /// A listing has answered a lookup of the inode, so its version may be older than an open.
    pub is_listed: bool,
    /// The draft that later opens share, while a handle keeps it alive.
    pub draft: Weak<Draft>,
    /// The number of handles that are open for writing.
    pub writer_count: usize,
    /// Counts local changes of the content. One makes the pinned handles stale.
    pub modification_count: u64,
    /// It was unlinked or replaced through this mount, so its draft is never committed.
    pub is_removed: bool,
    /// Held by a commit and by a change of the path, so that neither overtakes the other.
    pub path_lock: Arc<tokio::sync::Mutex<()>>,
    lookup_count: u64,
}

impl Inode {
    /// Returns the draft if it has uncommitted changes.
    pub(crate) fn get_dirty_draft(&self) -> Option<Arc<Draft>> {
        self.draft.upgrade().filter(|draft| draft.get_status().is_dirty)
    }

    pub(crate) fn get_version(&self) -> Option<VersionId> {
        self.entry.as_ref().map(|entry| entry.version)
    }

    pub(crate) fn is_directory(&self) -> bool {
        self.entry.as_ref().is_some_and(Entry::is_directory)
    }

    /// Records the result of a mutation through this mount.
    pub(crate) fn update_entry(&mut self, entry: Entry) {
        (self.entry, self.validated_at) = (Some(entry), BootTime::now());
    }
}

/// Its size is bounded by the kernel, which forgets unused inodes under memory pressure.
#[derive(Default)]
pub(crate) struct InodeTable {
    inodes: HashMap<u64, Inode>,
    by_path: BTreeMap<RemotePath, u64>,
}

/// Returns the number that `version` has on every mount, unless it was written through that mount.
fn derive_inode_number(volume: &Name, version: VersionId) -> u64 {
    RingKey::from_parts(&[&version.0.to_le_bytes(), volume.as_str().as_bytes()]).0 >> 2
        | INODE_MARKER
}

impl InodeTable {
    pub(crate) fn get_inode(&mut self, number: u64) -> Result<&mut Inode> {
        self.inodes.get_mut(&number).ok_or(Errno::ESTALE)
    }

    pub(crate) fn find_inode(&self, path: &RemotePath) -> Option<(u64, &Inode)> {
        let number = *self.by_path.get(path)?;
        Some((number, self.inodes.get(&number)?))
    }

    /// Returns the number that a lookup of `path` would give to `version`.
    pub(crate) fn predict_number(&self, path: &RemotePath, version: VersionId) -> u64 {
        match self.find_inode(path) {
            Some((number, inode)) if inode.get_version() == Some(version) => number,
            _ => derive_inode_number(&path.volume, version),
        }
    }

    /// Returns the inode of `entry`, which was at `path` at `validated_at` or later.
    ///
    /// A file that another client has renamed gets a second inode. The kernel answers a rename
    /// between two names of one inode with success, without asking the daemon. A removed inode is
    /// not reused either: its version can be current if another client renamed it just before.
    pub(crate) fn insert_entry(
        &mut self,
        path: &RemotePath,
        entry: Entry,
        validated_at: BootTime,
    ) -> u64 {
        let mut number = self.predict_number(path, entry.version);
        while let Some(inode) = self.inodes.get_mut(&number) {
            let is_same_version =
                inode.get_version() == Some(entry.version) && inode.path.volume == path.volume;
            if is_same_version && !inode.is_removed && (inode.path == *path || entry.is_directory())
            {
                (inode.entry, inode.validated_at) = (Some(entry), validated_at);
                if inode.path != *path {
                    self.move_inode(number, path);
                } else if self.by_path.get(path) != Some(&number) {
                    self.by_path.insert(path.clone(), number);
                }
                return number;
            }
            number += 1;
        }
        self.insert_inode(number, path, Some(entry), validated_at);
        number
    }

    /// Returns a new inode for a file that has no version yet.
    pub(crate) fn insert_new_file(&mut self, path: &RemotePath) -> u64 {
        let mut number = rand::random::<u64>() >> 2 | INODE_MARKER;
        while self.inodes.contains_key(&number) {
            number += 1;
        }
        self.insert_inode(number, path, None, BootTime::now());
        number
    }

    fn insert_inode(
        &mut self,
        number: u64,
        path: &RemotePath,
        entry: Option<Entry>,
        validated_at: BootTime,
    ) {
        let inode = Inode {
            path: path.clone(),
            entry,
            validated_at,
            is_listed: false,
            draft: Weak::new(),
            writer_count: 0,
            modification_count: 0,
            is_removed: false,
            path_lock: Arc::default(),
            lookup_count: 0,
        };
        self.inodes.insert(number, inode);
        self.by_path.insert(path.clone(), number);
    }

    /// Counts a reply that gives the kernel a reference to the inode.
    pub(crate) fn count_lookup(&mut self, number: u64) -> Result<&mut Inode> {
        let inode = self.get_inode(number)?;
        inode.lookup_count += 1;
        Ok(inode)
    }

    pub(crate) fn forget_lookups(&mut self, number: u64, count: u64) {
        let Some(inode) = self.inodes.get_mut(&number) else { return };
        inode.lookup_count = inode.lookup_count.saturating_sub(count);
        if inode.lookup_count == 0 {
            self.unlink_inode(number);
            self.inodes.remove(&number);
        }
    }

    /// Records that another client removed `path`. Its handles learn that from their leases.
    pub(crate) fn forget_path(&mut self, path: &RemotePath) {
        self.by_path.remove(path);
    }

    /// Records that `path` was removed through this mount.
    pub(crate) fn remove_path(&mut self, path: &RemotePath) {
        if let Some(inode) =
            self.by_path.remove(path).and_then(|number| self.inodes.get_mut(&number))
        {
            inode.is_removed = true;
        }
    }

    fn unlink_inode(&mut self, number: u64) {
        if let Some(inode) = self.inodes.get(&number)
            && self.by_path.get(&inode.path) == Some(&number)
        {
            self.by_path.remove(&inode.path);
        }
    }

    /// Gives the inode, and every inode below it, its new path.
    pub(crate) fn move_inode(&mut self, number: u64, destination: &RemotePath) {
        let Some(source) = self.inodes.get(&number).map(|inode| inode.path.clone()) else { return };
        let mut moves = vec![(number, destination.clone())];
        if self.by_path.get(&source) == Some(&number) {
            let rebase =
                |(relative_path, number)| Some((number, destination.join(relative_path).ok()?));
            moves.extend(self.iter_descendants(&source).filter_map(rebase));
        }
        for (number, _) in &moves {
            self.unlink_inode(*number);
        }
        for (number, path) in moves {
            self.by_path.insert(path.clone(), number);
            self.inodes.entry(number).and_modify(|inode| inode.path = path);
        }
    }

    /// Returns the known inodes below `directory`, with their paths relative to it.
    fn iter_descendants<'a>(
        &'a self,
        directory: &'a RemotePath,
    ) -> impl Iterator<Item = (&'a str, u64)> {
        let has_prefix = |(path, _): &(&RemotePath, &u64)| {
            path.volume == directory.volume
                && path.path.as_str().starts_with(directory.path.as_str())
        };
        let candidates = self.by_path.range(directory..).take_while(has_prefix);
        candidates
            .filter_map(|(path, &number)| Some((path.path.strip_prefix(&directory.path)?, number)))
            .filter(|(relative_path, _)| !relative_path.is_empty())
    }

    /// Returns the name of the inode if it is a file in `directory` that awaits its first commit.
    pub(crate) fn get_uncommitted_name(&self, number: u64, directory: &RemotePath) -> Option<&str> {
        let inode = self.inodes.get(&number)?;
        let is_pending =
            inode.entry.is_none() && !inode.is_removed && inode.get_dirty_draft().is_some();
        let name = inode.path.path.strip_prefix(&directory.path).filter(|name| !name.is_empty())?;
        (is_pending && inode.path.volume == directory.volume && !name.contains('/')).then_some(name)
    }
}

#[cfg(test)]
mod tests {
    use heronfs_client::EntryKind;

    use super::*;

    fn parse_path(text: &str) -> RemotePath {
        text.parse().unwrap()
    }

    fn look_up(table: &mut InodeTable, path: &str, version: u64) -> u64 {
        look_up_kind(table, path, version, EntryKind::Directory)
    }

    fn look_up_kind(table: &mut InodeTable, path: &str, version: u64, kind: EntryKind) -> u64 {
        let entry = Entry {
            version: VersionId(version),
            kind,
            size: 0,
            mode: 0o755,
            modified: Default::default(),
            created: Default::default(),
            blobs: Vec::new(),
            blake3: None,
            etag: None,
            metadata: BTreeMap::new(),
            history: Default::default(),
        };
        let number = table.insert_entry(&parse_path(path), entry, BootTime::ZERO);
        table.count_lookup(number).unwrap();
        number
    }

    #[test]
    fn new_version_gets_a_new_inode_that_outlives_the_old_one() {
        let mut table = InodeTable::default();
        let old_number = look_up(&mut table, "/v/a", 2);
        assert_eq!(look_up(&mut table, "/v/a", 2), old_number);
        let new_number = look_up(&mut table, "/v/a", 3);
        assert_ne!(new_number, old_number);
        table.forget_lookups(old_number, 2);
        assert!(table.get_inode(old_number).is_err());
        assert_eq!(table.find_inode(&parse_path("/v/a")).unwrap().0, new_number);
        table.forget_lookups(new_number, 1);
        assert!(table.inodes.is_empty() && table.by_path.is_empty());
    }

    #[test]
    fn file_renamed_elsewhere_never_has_one_inode_under_two_names() {
        let mut table = InodeTable::default();
        let source = look_up_kind(&mut table, "/v/a", 2, EntryKind::File);
        let destination = look_up_kind(&mut table, "/v/b", 2, EntryKind::File);
        assert_ne!(source, destination);
        table.forget_lookups(source, 1);
        assert_eq!(look_up_kind(&mut table, "/v/b", 2, EntryKind::File), destination);
    }

    #[test]
    fn version_that_survives_a_local_unlink_gets_an_inode_that_commits() {
        let mut table = InodeTable::default();
        look_up_kind(&mut table, "/v/a", 2, EntryKind::File);
        table.remove_path(&parse_path("/v/a"));
        let number = look_up_kind(&mut table, "/v/a", 2, EntryKind::File);
        assert!(!table.get_inode(number).unwrap().is_removed);
    }

    #[test]
    fn directory_renamed_elsewhere_moves_its_descendants_but_not_its_siblings() {
        let mut table = InodeTable::default();
        let directory = look_up(&mut table, "/v/a", 2);
        let sibling = look_up(&mut table, "/v/a.txt", 3);
        let descendant = look_up(&mut table, "/v/a/b/c", 4);
        assert_eq!(look_up(&mut table, "/v/z", 2), directory);
        assert_eq!(table.get_inode(descendant).unwrap().path, parse_path("/v/z/b/c"));
        assert_eq!(table.get_inode(sibling).unwrap().path, parse_path("/v/a.txt"));
        assert!(table.find_inode(&parse_path("/v/a")).is_none());
    }
}
