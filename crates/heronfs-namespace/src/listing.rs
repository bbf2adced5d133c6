//! Paged listings. A page costs one seek for each directory level plus its own items.

use heronfs_proto::codec::measure_encoded_size;
use heronfs_proto::index::{
    Entry, EntryKind, IndexError, ListedEntry, ListedVersion, MAX_PAGE_BYTES, MAX_PAGE_LENGTH,
    Page, RetiredEntry, VersionCursor, VersionId,
};
use heronfs_proto::path::VolumePath;
use serde::Serialize;

use crate::error::{Result, StorageError};
use crate::keys::{self, Key};
use crate::records::Node;
use crate::state::{State, Table};

/// A page ends after this many records that give it no item, which bounds the work of a query.
const MAX_SKIPPED_COUNT: usize = 8192;

/// The names of a directory, with `/` for a subdirectory. One that a snapshot lacks has no entry.
pub(crate) type ChildItems<'a> = Box<dyn Iterator<Item = Result<(String, Option<Entry>)>> + 'a>;

pub(crate) struct PageBuilder<Item, Cursor> {
    items: Vec<Item>,
    last_cursor: Option<Cursor>,
    limit: usize,
    byte_count: usize,
    skipped_count: usize,
    is_truncated: bool,
}

impl<Item: Serialize, Cursor> PageBuilder<Item, Cursor> {
    pub fn new(limit: u32) -> Self {
        let limit = (limit as usize).clamp(1, MAX_PAGE_LENGTH);
        Self {
            items: Vec::new(),
            last_cursor: None,
            limit,
            byte_count: 0,
            skipped_count: 0,
            is_truncated: false,
        }
    }

    /// Adds `item`, or marks the page as truncated if it is full.
    fn push(&mut self, cursor: Cursor, item: Item) {
        self.push_measured(cursor, measure_encoded_size(&item), item)
    }

    fn push_measured(&mut self, cursor: Cursor, byte_count: usize, item: Item) {
        self.is_truncated = self.items.len() == self.limit || self.byte_count > MAX_PAGE_BYTES;
        if !self.is_truncated {
            self.byte_count += byte_count;
            self.items.push(item);
            self.last_cursor = Some(cursor);
        }
    }

    /// Like [`Self::push`]. Without an item, it only moves the cursor.
    pub fn push_optional(&mut self, cursor: Cursor, item: Option<Item>) {
        let Some(item) = item else {
            self.skipped_count += 1;
            (self.last_cursor, self.is_truncated) =
                (Some(cursor), self.skipped_count >= MAX_SKIPPED_COUNT);
            return;
        };
        self.push(cursor, item);
    }

    /// Ends the page at its last cursor, which it must have.
    pub fn truncate(&mut self) {
        self.is_truncated = true;
    }

    pub fn is_truncated(&self) -> bool {
        self.is_truncated
    }

    fn extend<V>(
        &mut self,
        mut records: impl Iterator<Item = Result<(Key<V>, V), StorageError>>,
        convert: impl Fn(Key<V>, V) -> Result<(Cursor, Item)>,
    ) -> Result<()> {
        while !self.is_truncated
            && let Some((key, value)) = records.next().transpose()?
        {
            let (cursor, item) = convert(key, value)?;
            self.push(cursor, item);
        }
        Ok(())
    }

    pub fn finish(self) -> Page<Item, Cursor> {
        Page { items: self.items, next: self.last_cursor.filter(|_| self.is_truncated) }
    }
}

/// Builds a page from the start of `records`.
pub(crate) fn collect_page<V, Item: Serialize, Cursor>(
    records: impl Iterator<Item = Result<(Key<V>, V), StorageError>>,
    limit: u32,
    convert: impl Fn(Key<V>, V) -> Result<(Cursor, Item)>,
) -> Result<Page<Item, Cursor>> {
    let mut page = PageBuilder::new(limit);
    page.extend(records, convert)?;
    Ok(page.finish())
}

/// Returns about the encoded size of `entry`. Encoding it would take a third of the time of a listing.
fn estimate_entry_size(entry: &Entry) -> usize {
    const FIXED_BYTES: usize = 96;
    const BLOB_BYTES: usize = 40;
    const SLICE_BYTES: usize = 16;
    let kind_bytes = match &entry.kind {
        EntryKind::File | EntryKind::Directory => 0,
        EntryKind::Symlink { target } => target.len(),
        EntryKind::SplicedFile { slices } => slices.len() * SLICE_BYTES,
    };
    let blob_bytes = entry.blobs.iter().map(|blob| match blob.striping.is_striped() {
        true => measure_encoded_size(blob),
        false => BLOB_BYTES,
    });
    let pairs = entry.metadata.iter().flat_map(|(key, value)| [key.as_str(), value]);
    let texts = pairs.chain(entry.etag.as_deref()).chain(entry.author.as_deref());
    FIXED_BYTES + kind_bytes + blob_bytes.chain(texts.map(|text| text.len() + 1)).sum::<usize>()
}

struct Walk<'a, T> {
    state: &'a State<T>,
    top: &'a VolumePath,
    is_recursive: bool,
    page: PageBuilder<ListedEntry, String>,
}

impl<T: Table> Walk<'_, T> {
    /// Lists `directory`, whose key relative to the top is `directory_key`. `name_prefix` and
    /// `start_after` are relative to `directory`.
    fn visit(
        &mut self,
        directory: VersionId,
        directory_key: &str,
        name_prefix: &str,
        start_after: &str,
    ) -> Result<()> {
        let state = self.state;
        let is_in_snapshot = state.is_snapshot_number(directory);
        if self.is_recursive
            && let Some((name, rest)) = start_after.split_once('/')
            && name.starts_with(name_prefix)
            && let Some(child) = match is_in_snapshot {
                true => state.find_snapshot_subdirectory(directory, name)?,
                false => state.find_subdirectory(directory, name)?,
            }
        {
            self.visit(child, &format!("{directory_key}{name}/"), "", rest)?;
        }
        let mut children: ChildItems = if is_in_snapshot {
            state.scan_snapshot_children(directory, name_prefix, start_after)?
        } else {
            let children = state.scan_children(directory, name_prefix, start_after)?;
            Box::new(children.map(|item| item.map(|(name, node)| (name, Some(node.entry)))))
        };
        while !self.page.is_truncated
            && let Some((mut key, entry)) = children.next().transpose()?
        {
            if state.has_spent_read_budget() && self.page.last_cursor.is_some() {
                self.page.truncate();
                break;
            }
            key.insert_str(0, directory_key);
            let Some(entry) = entry else {
                self.page.push_optional(key, None);
                continue;
            };
            let path = self.top.join(key.trim_end_matches('/'))?;
            let version = entry.version;
            let byte_count = path.as_str().len() + estimate_entry_size(&entry);
            self.page.push_measured(key.clone(), byte_count, ListedEntry { path, entry });
            if self.is_recursive && key.ends_with('/') {
                self.visit(version, &key, "", "")?;
            }
        }
        Ok(())
    }
}

impl<T: Table> State<T> {
    pub fn list_directory(
        &self,
        top: &VolumePath,
        name_prefix: &str,
        start_after: &str,
        is_recursive: bool,
        limit: u32,
    ) -> Result<Page<ListedEntry, String>> {
        let (location, Node { entry, .. }) = self.resolve_directory(top)?;
        let top = &location.path;
        let mut walk = Walk { state: self, top, is_recursive, page: PageBuilder::new(limit) };
        if !name_prefix.contains('/') {
            walk.visit(entry.version, "", name_prefix, start_after)?;
        }
        Ok(walk.page.finish())
    }

    pub fn list_versions(
        &self,
        path: &VolumePath,
        is_recursive: bool,
        start_after: Option<&VersionCursor>,
        limit: u32,
    ) -> Result<Page<ListedVersion, VersionCursor>> {
        let mut page = PageBuilder::new(limit);
        let path = &*self.resolve_anchor(path)?;
        let current = self.find_entry(path)?;
        let is_missing = current.is_none();
        if let Some((location, Node { entry, .. })) =
            current.filter(|(_, node)| start_after.is_none() && !node.entry.is_directory())
        {
            let shared_second = self.find_shared_second(&location, &entry)?;
            page.push(
                VersionCursor(Vec::new()),
                ListedVersion {
                    path: path.clone(),
                    entry,
                    retired: None,
                    retired_sequence: 0,
                    retired_by: None,
                    shared_second,
                },
            );
        }
        let below = is_recursive.then(|| keys::history_below(path, false));
        for prefix in [keys::history_at(path, false)].into_iter().chain(below) {
            self.add_history(
                &mut page,
                prefix,
                start_after,
                |RetiredEntry { entry, retirement, sequence }| ListedVersion {
                    path: retirement.path,
                    entry,
                    retired: Some(retirement.time),
                    retired_sequence: sequence,
                    retired_by: retirement.author,
                    shared_second: None,
                },
            )?;
        }
        if is_missing && page.items.is_empty() && start_after.is_none() {
            return Err(self.refuse(IndexError::NotFound, path));
        }
        Ok(page.finish())
    }

    pub fn list_retired_entries(
        &self,
        path: &VolumePath,
        start_after: Option<&VersionCursor>,
        limit: u32,
    ) -> Result<Page<RetiredEntry, VersionCursor>> {
        let (mut page, path) = (PageBuilder::new(limit), self.resolve_anchor(path)?);
        for is_directory in [false, true] {
            for build_prefix in [keys::history_at, keys::history_below] {
                let prefix = build_prefix(&path, is_directory);
                self.add_history(&mut page, prefix, start_after, |retired| retired)?;
            }
        }
        Ok(page.finish())
    }

    /// Adds the history records under `prefix` to `page`. Successive prefixes must increase.
    fn add_history<Item: Serialize>(
        &self,
        page: &mut PageBuilder<Item, VersionCursor>,
        prefix: Key<VersionId>,
        start_after: Option<&VersionCursor>,
        convert: impl Fn(RetiredEntry) -> Item,
    ) -> Result<()> {
        let records = self.scan(prefix, start_after.map_or(&[], |cursor| &cursor.0))?;
        page.extend(records, |key, version| {
            Ok((VersionCursor(key.bytes), convert(self.get_retired_entry(version)?)))
        })
    }
}
