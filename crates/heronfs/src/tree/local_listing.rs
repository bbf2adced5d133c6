//! The walk of a local tree, in the order of a remote listing. It follows no link.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::iter::Peekable;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::sync::Arc;

use heronfs_client::{PERMISSION_BITS, TreePath};
use heronfs_proto::index::UnixTime;
use rustix::fs::{
    AtFlags, Dir, FileType, OFlags, StatxAttributes, StatxFlags, StatxTimestamp, readlinkat,
    statat, statx,
};
use rustix::io::Errno;

use super::{EntryKey, Listing, Node, NodeKind, NodeState};
use crate::spill::SpillMap;

/// The names of a larger directory are sorted in a temporary file.
const MAX_NAME_BUFFER_BYTES: usize = if cfg!(test) { 1 << 10 } else { 16 << 20 };

/// Saturates as the conversion from a `SystemTime` does.
fn convert_time(time: StatxTimestamp) -> UnixTime {
    let total = i128::from(time.tv_sec) * 1_000_000_000 + i128::from(time.tv_nsec);
    UnixTime(total.clamp(-i128::from(i64::MAX), i64::MAX.into()) as i64)
}

/// Reads the entry `name` of `directory`, or with an empty name `directory` itself.
pub(super) fn read_node(directory: &File, name: &[u8]) -> io::Result<Node> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::EMPTY_PATH;
    let status = statx(directory, name, flags, StatxFlags::BASIC_STATS)?;
    let mode = u32::from(status.stx_mode);
    let kind = match FileType::from_raw_mode(mode) {
        FileType::RegularFile => NodeKind::File,
        FileType::Directory => NodeKind::Directory,
        FileType::Symlink => {
            let target = readlinkat(directory, name, Vec::new())?;
            NodeKind::Symlink(OsString::from_vec(target.into_bytes()))
        }
        _ => NodeKind::Special,
    };
    let state = NodeState {
        size: status.stx_size,
        modified: convert_time(status.stx_mtime),
        changed: convert_time(status.stx_ctime),
    };
    let is_mount_root = status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT);
    Ok(Node { kind, mode: mode & PERMISSION_BITS, state, is_mount_root, entry: None })
}

/// Names in one buffer, which keeps each of them small.
#[derive(Default)]
struct NameBuffer {
    bytes: Vec<u8>,
    ranges: Vec<(u32, u32)>,
}

impl NameBuffer {
    fn push(&mut self, name: &[u8], is_directory: bool) {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(name);
        self.bytes.extend(is_directory.then_some(b'/'));
        self.ranges.push((start, self.bytes.len() as u32));
    }

    fn into_sorted_names(self) -> impl Iterator<Item = Vec<u8>> {
        let Self { bytes, mut ranges } = self;
        let get_range = |(start, end): (u32, u32)| start as usize..end as usize;
        ranges
            .sort_unstable_by(|&left, &right| bytes[get_range(left)].cmp(&bytes[get_range(right)]));
        // A directory that changes while it is read can return a name twice.
        ranges.dedup_by(|left, right| bytes[get_range(*left)] == bytes[get_range(*right)]);
        ranges.into_iter().map(move |range| bytes[get_range(range)].to_vec())
    }
}

type Keys = Peekable<Box<dyn Iterator<Item = EntryKey> + Send>>;

/// Returns the sorted keys of the entries of `directory`, whose own key is `key`.
fn read_keys(directory: &File, key: EntryKey) -> io::Result<Keys> {
    let (mut buffer, mut spilled) = (NameBuffer::default(), SpillMap::default());
    for entry in Dir::read_from(directory)? {
        let entry = entry?;
        let name = entry.file_name();
        if name == c"." || name == c".." {
            continue;
        }
        let file_type = match entry.file_type() {
            FileType::Unknown => match statat(directory, name, AtFlags::SYMLINK_NOFOLLOW) {
                // The walk then finds that the entry has vanished.
                Err(Errno::NOENT) => FileType::Unknown,
                result => FileType::from_raw_mode(result?.st_mode),
            },
            file_type => file_type,
        };
        buffer.push(name.to_bytes(), file_type.is_dir());
        if buffer.bytes.len() > MAX_NAME_BUFFER_BYTES {
            spilled.extend(std::mem::take(&mut buffer).into_sorted_names().map(|name| (name, ())));
        }
    }
    let join_name = move |name: Vec<u8>| EntryKey([&key.0[..], &name].concat());
    let keys: Box<dyn Iterator<Item = _> + Send> = if spilled.is_empty() {
        Box::new(buffer.into_sorted_names().map(join_name))
    } else {
        spilled.extend(buffer.into_sorted_names().map(|name| (name, ())));
        Box::new(spilled.into_items().map(move |(name, ())| join_name(name)))
    };
    Ok(keys.peekable())
}

pub(super) struct LocalListing {
    root: Arc<File>,
    /// The remaining keys of each directory that the walk has entered.
    stack: Vec<Keys>,
    /// The directory of the latest entry. One descriptor serves a tree of any depth.
    open_directory: Option<(EntryKey, File)>,
}

impl LocalListing {
    pub fn open(root: Arc<File>) -> io::Result<Self> {
        let mut listing = Self { root, stack: Vec::new(), open_directory: None };
        listing.enter_directory(EntryKey::default())?;
        Ok(listing)
    }

    fn open_key(&self, key: &EntryKey, flags: OFlags) -> io::Result<File> {
        TreePath { root: self.root.clone(), relative_path: key.as_path().to_owned() }.open(flags)
    }

    fn enter_directory(&mut self, key: EntryKey) -> io::Result<()> {
        let directory = self.open_key(&key, OFlags::DIRECTORY)?;
        self.stack.push(read_keys(&directory, key.clone())?);
        self.open_directory = Some((key, directory));
        Ok(())
    }

    /// Fails with `NotFound` also if the path has an entry of the other type.
    fn read_node_at(&mut self, key: &EntryKey) -> io::Result<Node> {
        let parent = key.get_parent();
        let directory = match self.open_directory.take().filter(|(open, _)| *open == parent) {
            Some((_, directory)) => directory,
            None => self.open_key(&parent, OFlags::PATH | OFlags::DIRECTORY)?,
        };
        let result = read_node(&directory, &key.as_path().as_os_str().as_bytes()[parent.0.len()..]);
        self.open_directory = Some((parent, directory));
        let node = result?;
        let has_expected_type = (node.kind == NodeKind::Directory) == key.is_directory();
        has_expected_type.then_some(node).ok_or(io::ErrorKind::NotFound.into())
    }

    fn find_next_key(&mut self) -> Option<&EntryKey> {
        while self.stack.last_mut()?.peek().is_none() {
            self.stack.pop();
        }
        self.stack.last_mut()?.peek()
    }

    fn take_key(&mut self) -> Option<EntryKey> {
        self.stack.last_mut()?.next()
    }
}

impl Listing for LocalListing {
    fn peek_key(&mut self) -> anyhow::Result<Option<&EntryKey>> {
        Ok(self.find_next_key())
    }

    fn take_node(&mut self) -> io::Result<Option<Node>> {
        let Some(key) = self.take_key() else { return Ok(None) };
        let result = self.read_node_at(&key).and_then(|node| match key.is_directory() {
            true => self.enter_directory(key).map(|()| node),
            false => Ok(node),
        });
        match result {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    fn seek(&mut self, key: &EntryKey) {
        while self.find_next_key().is_some_and(|next| next < key) {
            self.take_key();
        }
    }

    fn contains_key(&mut self, key: &EntryKey) -> anyhow::Result<bool> {
        Ok(self.read_node_at(key).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn listing_is_sorted_also_in_a_directory_that_exceeds_the_buffer() {
        let root = tempfile::tempdir().unwrap();
        let mut expected = Vec::from(["a.txt", "a/", "a/b/", "a/b/c", "a0"].map(String::from));
        expected.extend((0..1000).map(|index| format!("a/{index}")));
        expected.sort();
        for key in &expected {
            let path = root.path().join(key);
            if key.ends_with('/') { fs::create_dir(path) } else { fs::write(path, b"") }.unwrap();
        }
        let mut listing = LocalListing::open(File::open(&root).unwrap().into()).unwrap();
        let mut actual = Vec::new();
        while let Some(key) = listing.peek_key().unwrap() {
            actual.push(key.to_string());
            assert!(listing.take_node().unwrap().is_some());
        }
        assert_eq!(actual, expected);
    }
}
