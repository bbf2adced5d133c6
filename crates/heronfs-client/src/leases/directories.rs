//! The sans-IO cache of the leased directories of one volume. It knows nothing of sessions.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Bound;
use std::sync::Arc;

use heronfs_proto::index::{DirectoryRead, Entry, LeasedChild, LeasedPage, NodeId};
use heronfs_proto::{BootTime, Capability};

/// The first page of a directory is short, because a path walk needs only one name of it.
const FIRST_PAGE_LENGTH: u32 = 64;
/// One capability names the blobs of a page, and accompanies each read of one.
const PAGE_LENGTH: u32 = 256;
/// With this many unknown names in a directory, the read of one also asks for those after it.
const MIN_REFRESHED_NAME_COUNT: usize = 4;
/// The entries of one volume, which take about 600 bytes each.
const MAX_ENTRY_COUNT: usize = 100_000;
/// A directory with this many entries in the cache gets no further pages.
const MAX_DIRECTORY_ENTRY_COUNT: usize = MAX_ENTRY_COUNT / 2;

/// An entry of a leased directory.
#[derive(Debug)]
pub struct Child {
    /// The entry, and what opens it.
    pub content: LeasedChild,
    /// That of its page.
    pub capability: Capability,
    /// The time of the request for that page.
    pub requested_at: BootTime,
}

/// What one of the holder's own writes can change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Target {
    /// A name, the times of its directory, and anything in a subdirectory with that name.
    Name(NodeId, String),
    /// The entry of a node, which keeps its name.
    Node(NodeId),
}

#[derive(Debug)]
pub(super) struct Directory {
    /// It differs from that of an earlier lease on the same node.
    pub lease_number: u64,
    /// `None` after a write of the holder.
    pub entry: Option<Entry>,
    link: Option<(NodeId, String)>,
    /// By key: the name, followed by `/` for a directory.
    children: BTreeMap<String, Arc<Child>>,
    /// Each key up to this one is in `children`, or its name in `unknown_names`. `None` is the end.
    pub cursor: Option<String>,
    unknown_names: BTreeSet<String>,
    /// Names beyond `cursor` that do not exist.
    absent_names: BTreeSet<String>,
    pub used_at: BootTime,
}

/// Returns the key of `entry` in a listing.
pub(super) fn build_key(name: &str, entry: &Entry) -> String {
    [name, if entry.is_directory() { "/" } else { "" }].concat()
}

impl Directory {
    /// Returns `None` if it is unknown whether `name` exists.
    pub fn find_child(&self, name: &str) -> Option<Option<&Arc<Child>>> {
        if let Some(child) = self.children.get(name) {
            return Some(Some(child));
        }
        let key = [name, "/"].concat();
        let is_absent = self.absent_names.contains(name)
            || self.cursor.as_ref().is_none_or(|cursor| key <= *cursor)
                && !self.unknown_names.contains(name);
        self.children.get(&key).map(Some).or(is_absent.then_some(None))
    }

    pub fn has_unknown_names(&self) -> bool {
        !self.unknown_names.is_empty()
    }

    /// Iterates over the cached children after the key `start_after`, up to the cursor.
    pub fn iter_children(&self, start_after: &str) -> impl Iterator<Item = (&str, &Arc<Child>)> {
        let children =
            self.children.range::<str, _>((Bound::Excluded(start_after), Bound::Unbounded));
        children
            .take_while(|(key, _)| self.cursor.as_ref().is_none_or(|cursor| *key <= cursor))
            .map(|(key, child)| (key.as_str(), child))
    }

    /// Returns the read of `name` and of the entries after it, which replaces their capability.
    pub fn build_refresh(&self, directory: NodeId, name: &str) -> DirectoryRead {
        let mut earlier = self.children.range::<str, _>((Bound::Unbounded, Bound::Excluded(name)));
        let start_after = earlier.next_back().map(|(key, _)| key.clone()).unwrap_or_default();
        DirectoryRead { directory, name: Some(name.to_owned()), start_after, limit: PAGE_LENGTH }
    }

    pub fn count_entries(&self) -> usize {
        1 + self.children.len() + self.unknown_names.len() + self.absent_names.len()
    }
}

#[derive(Debug, Default)]
pub(super) struct Directories {
    directories: HashMap<NodeId, Directory>,
    /// The directory and the name of each cached child.
    locations: HashMap<NodeId, (NodeId, String)>,
    /// The leased directory at each parent and name. The parent need not be leased.
    subdirectories: HashMap<(NodeId, String), NodeId>,
    lease_count: u64,
    /// The number of insertions after which the entries are counted again.
    free_count: usize,
}

impl Directories {
    pub fn find_directory(&self, node_id: NodeId) -> Option<&Directory> {
        self.directories.get(&node_id)
    }

    pub fn mark_used(&mut self, now: BootTime, node_id: NodeId) {
        self.directories.entry(node_id).and_modify(|directory| directory.used_at = now);
    }

    pub fn find_location(&self, node_id: NodeId) -> Option<(NodeId, &str)> {
        self.locations.get(&node_id).map(|(directory, name)| (*directory, name.as_str()))
    }

    /// Returns the subdirectory before the cached child `node_id` in its parent, and those after it. It
    /// searches one page in each direction.
    pub fn find_adjacent_directories(
        &self,
        node_id: NodeId,
    ) -> Option<(NodeId, impl Iterator<Item = NodeId>)> {
        let (parent, name) = self.find_location(node_id)?;
        let (children, key) = (&self.find_directory(parent)?.children, [name, "/"].concat());
        let select_directory = |(_, child): (_, &Arc<Child>)| {
            Some(child.content.entry()).filter(|it| it.is_directory()).map(Entry::node_id)
        };
        let earlier = children.range(..key.clone()).rev().take(PAGE_LENGTH as usize);
        let later = children.range(key..).skip(1).take(PAGE_LENGTH as usize);
        Some((earlier.filter_map(select_directory).next()?, later.filter_map(select_directory)))
    }

    /// Returns the read of `name` and of the next page of `directory`, unless that has too many entries.
    pub fn build_read(&self, directory: NodeId, name: Option<&str>) -> Option<DirectoryRead> {
        let (start_after, limit) = match self.directories.get(&directory) {
            None => (String::new(), FIRST_PAGE_LENGTH),
            Some(cached) if cached.count_entries() >= MAX_DIRECTORY_ENTRY_COUNT => return None,
            // Overlapping writes of the holder leave many names unknown.
            Some(cached @ Directory { cursor: None, .. })
                if let Some(name) = name
                    && cached.unknown_names.len() >= MIN_REFRESHED_NAME_COUNT =>
            {
                let read = cached.build_refresh(directory, name);
                (read.start_after, FIRST_PAGE_LENGTH)
            }
            Some(Directory { cursor: None, .. }) => (String::new(), 0),
            Some(Directory { cursor: Some(cursor), .. }) => (cursor.clone(), PAGE_LENGTH),
        };
        Some(DirectoryRead { directory, name: name.map(str::to_owned), start_after, limit })
    }

    /// Stores `page`, the answer to `read`, except for the `targets` of the writes that overlapped it.
    pub fn insert_page(
        &mut self,
        requested_at: BootTime,
        read: &DirectoryRead,
        page: LeasedPage,
        targets: &[&Target],
    ) {
        let LeasedPage { directory: entry, link, children, next, capability } = page;
        let node_id = read.directory;
        let link_target = link.clone().map(|(parent, name)| Target::Name(parent, name));
        if link_target.is_some_and(|target| targets.contains(&&target)) {
            return;
        }
        self.evict_directories(children.len() + 2);
        self.subdirectories.extend(link.clone().map(|link| (link, node_id)));
        self.lease_count += 1;
        let directory = self.directories.entry(node_id).or_insert_with(|| Directory {
            lease_number: self.lease_count,
            entry: None,
            link,
            children: BTreeMap::new(),
            cursor: Some(String::new()),
            unknown_names: BTreeSet::new(),
            absent_names: BTreeSet::new(),
            used_at: requested_at,
        });
        directory.entry = Some(entry);
        if read.limit > 0
            && let Some(cursor) = directory.cursor.as_ref().filter(|it| read.start_after <= **it)
        {
            directory.cursor = next.map(|next| next.max(cursor.clone()));
        }
        if let Some(name) = &read.name {
            self.set_child(node_id, name, None);
        }
        for (name, content) in children {
            let name_target = Target::Name(node_id, name.clone());
            let node_target = Target::Node(content.entry().node_id());
            if targets.iter().any(|it| **it == name_target || **it == node_target) {
                self.discard_name(node_id, &name);
            } else {
                let child = Child { content, capability: capability.clone(), requested_at };
                self.set_child(node_id, &name, Some(child));
            }
        }
        for target in targets {
            if let Target::Name(id, _) | Target::Node(id) = target
                && *id == node_id
            {
                self.discard_target(target);
            }
        }
    }

    /// Records that `name` in the leased directory `parent` is `child`, or does not exist.
    pub fn set_child(&mut self, parent: NodeId, name: &str, child: Option<Child>) {
        self.discard_name(parent, name);
        let Some(directory) = self.directories.get_mut(&parent) else { return };
        directory.unknown_names.remove(name);
        if let Some(child) = child {
            self.locations.insert(child.content.entry().node_id(), (parent, name.to_owned()));
            directory.children.insert(build_key(name, child.content.entry()), child.into());
        } else if directory.find_child(name).is_none() {
            directory.absent_names.insert(name.to_owned());
        }
    }

    fn discard_name(&mut self, parent: NodeId, name: &str) {
        let Some(directory) = self.directories.get_mut(&parent) else { return };
        for key in [name, &[name, "/"].concat()] {
            if let Some(child) = directory.children.remove(key) {
                self.locations.remove(&child.content.entry().node_id());
            }
        }
        directory.absent_names.remove(name);
        directory.unknown_names.insert(name.to_owned());
    }

    /// Discards whatever a write to `target` can change.
    pub fn discard_target(&mut self, target: &Target) {
        let (Target::Name(node_id, _) | Target::Node(node_id)) = *target;
        self.directories.entry(node_id).and_modify(|directory| directory.entry = None);
        if let Target::Name(_, name) = target {
            self.evict_directories(1);
            self.discard_name(node_id, name);
            if let Some(&subdirectory) = self.subdirectories.get(&(node_id, name.clone())) {
                self.remove_directory(subdirectory);
            }
        } else if let Some((parent, name)) = self.locations.get(&node_id).cloned() {
            self.discard_name(parent, &name);
        }
    }

    pub fn remove_directory(&mut self, node_id: NodeId) {
        let Some(directory) = self.directories.remove(&node_id) else { return };
        for child in directory.children.values() {
            self.locations.remove(&child.content.entry().node_id());
        }
        if let Some(link) = &directory.link {
            self.subdirectories.remove(link);
        }
    }

    pub fn remove_all(&mut self) {
        *self = Self { lease_count: self.lease_count, ..Self::default() };
    }

    /// Makes room for `entry_count` entries, by removing the directories that were used least recently.
    fn evict_directories(&mut self, entry_count: usize) {
        if self.free_count < entry_count {
            let usages =
                self.directories.iter().map(|(id, it)| (it.used_at, *id, it.count_entries()));
            let mut usages = Vec::from_iter(usages);
            usages.sort_unstable();
            let mut total_count: usize = usages.iter().map(|usage| usage.2).sum();
            for (_, node_id, count) in usages {
                if total_count > MAX_ENTRY_COUNT / 8 * 7 {
                    self.remove_directory(node_id);
                    total_count -= count;
                }
            }
            self.free_count = MAX_ENTRY_COUNT - total_count;
        }
        self.free_count = self.free_count.saturating_sub(entry_count);
    }
}
