//! Local and remote trees as sorted streams of entries, and the merge of two such streams.

mod chunk_comparison;
mod content;
mod local_listing;
mod patterns;
mod remote_listing;
mod walk;

use std::ffi::{OsStr, OsString};
use std::fmt;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context as _;
use heronfs_client::{Client, Error, TreePath};
use heronfs_proto::index::{Entry, EntryKind, IndexError, UnixTime};
use heronfs_proto::path::RemotePath;
use rustix::fs::{Mode, OFlags, open};
use serde::{Deserialize, Serialize};

pub use self::content::{compare_content, compare_local_file, hash_local_file, hash_remote_file};
pub use self::patterns::{Pattern, PatternSet};
pub use self::remote_listing::{MoveDetector, list_recent_renames};
pub use self::walk::{Step, TreeWalk, WalkOptions, stream_pairs};
use crate::spill::SortKey;

/// The prefix of a remote path in a command that also takes local ones.
pub const REMOTE_PREFIX: &str = "heronfs:";

/// The path of an entry from the root of its tree, with a final `/` for a directory. The root's is
/// empty. Listings are in the order of these bytes, so a directory's descendants directly follow it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryKey(Vec<u8>);

impl EntryKey {
    fn new(relative_path: &[u8], is_directory: bool) -> Self {
        Self([relative_path, if is_directory { b"/" } else { b"" }].concat())
    }

    /// Returns whether this is the root.
    pub fn is_root(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether this is the root or another directory.
    pub fn is_directory(&self) -> bool {
        self.0.last().is_none_or(|&byte| byte == b'/')
    }

    /// Returns the path, without the final `/`.
    pub fn as_path(&self) -> &Path {
        OsStr::from_bytes(self.0.strip_suffix(b"/").unwrap_or(&self.0)).as_ref()
    }

    /// Like [`Self::as_path`], for an entry that can be in a volume.
    pub fn to_text(&self) -> anyhow::Result<&str> {
        self.as_path().to_str().context("its name is not UTF-8")
    }

    /// Returns the directory that contains this entry, or the root for itself.
    pub fn get_parent(&self) -> Self {
        let path = self.as_path().as_os_str().as_bytes();
        Self(path[..path.iter().rposition(|&byte| byte == b'/').map_or(0, |it| it + 1)].to_vec())
    }

    /// Returns the number of names.
    pub fn count_names(&self) -> usize {
        self.as_path().iter().count()
    }

    /// Returns whether this is the directory `ancestor` or is below it.
    pub fn is_within(&self, ancestor: &Self) -> bool {
        self.0.starts_with(&ancestor.0)
    }

    /// Returns the key of a directory at the path of this file, or of a file at that of this directory.
    pub fn toggle_type(&self) -> Self {
        Self::new(self.as_path().as_os_str().as_bytes(), !self.is_directory())
    }

    /// Returns the smallest key after this directory and its descendants.
    fn build_subtree_end(&self) -> Self {
        Self([self.as_path().as_os_str().as_bytes(), &[b'/' + 1]].concat())
    }
}

impl fmt::Display for EntryKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        String::from_utf8_lossy(&self.0).fmt(formatter)
    }
}

impl SortKey for EntryKey {
    fn write_bytes(&self, bytes: &mut Vec<u8>) {
        self.0.write_bytes(bytes);
    }

    fn read_bytes(bytes: &mut &[u8]) -> Self {
        Self(Vec::read_bytes(bytes))
    }
}

/// The type of a [`Node`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeKind {
    /// A regular file.
    File,
    /// A directory.
    Directory,
    /// A symbolic link with this text.
    Symlink(OsString),
    /// A socket, a FIFO or a device.
    Special,
}

/// Changes whenever the content of an entry does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeState {
    /// The length in bytes.
    pub size: u64,
    /// The modification time.
    pub modified: UnixTime,
    /// The `ctime` of a local entry, or the commit time of a remote one.
    pub changed: UnixTime,
}

/// A local or a remote entry, as it was listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    /// The type.
    pub kind: NodeKind,
    /// The permission bits.
    pub mode: u32,
    /// The size and the times.
    pub state: NodeState,
    /// Whether a local file system is mounted here.
    pub is_mount_root: bool,
    /// Set for a remote entry.
    pub entry: Option<Box<Entry>>,
}

impl From<Entry> for Node {
    fn from(entry: Entry) -> Self {
        let kind = match &entry.kind {
            EntryKind::File | EntryKind::SplicedFile { .. } => NodeKind::File,
            EntryKind::Directory => NodeKind::Directory,
            EntryKind::Symlink { target } => NodeKind::Symlink(target.into()),
        };
        let state =
            NodeState { size: entry.size, modified: entry.modified, changed: entry.created };
        Self { kind, mode: entry.mode, state, is_mount_root: false, entry: Some(entry.into()) }
    }
}

/// The entries of two trees at one key. At least one exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pair {
    /// The key.
    pub key: EntryKey,
    /// The entry of the first tree.
    pub source: Option<Node>,
    /// The entry of the second tree.
    pub destination: Option<Node>,
}

impl Pair {
    /// Returns the entry of the tree that is remote.
    pub fn get_entry(&self) -> Option<&Entry> {
        [&self.source, &self.destination].into_iter().flatten().find_map(|it| it.entry.as_deref())
    }
}

/// A tree as the user names it: `heronfs:/VOLUME/path`, or a local path.
#[derive(Clone, Debug)]
pub enum Location {
    /// A local path, which may be a symbolic link.
    Local(PathBuf),
    /// A path in a volume.
    Remote(RemotePath),
}

impl Location {
    /// Parses an argument.
    pub fn parse(text: OsString) -> anyhow::Result<Self> {
        anyhow::ensure!(!text.is_empty(), "the path is empty");
        let Some(path) = text.as_bytes().strip_prefix(REMOTE_PREFIX.as_bytes()) else {
            return Ok(Self::Local(text.into()));
        };
        Ok(Self::Remote(str::from_utf8(path).context("it is not UTF-8")?.parse()?))
    }

    /// Opens the tree, whose root must be a directory.
    pub async fn open_tree(&self, client: &Client) -> anyhow::Result<Root> {
        match self {
            Self::Local(path) => Root::open_local(path),
            Self::Remote(path) => match client.stat(path).await? {
                entry if entry.is_directory() => Ok(Root::Remote(path.clone(), entry.into())),
                _ => Err(Error::from(IndexError::NotADirectory(path.to_string())).into()),
            },
        }
    }

    /// Returns the full path of `key`, for a message.
    pub fn describe_path(&self, key: &EntryKey) -> String {
        let root = self.to_string();
        match key.is_root() {
            true => root,
            false => format!("{}/{}", root.trim_end_matches('/'), key.as_path().display()),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Local(path) => path.display().fmt(formatter),
            Self::Remote(path) => path.fmt(formatter),
        }
    }
}

/// The root directory of a tree.
#[derive(Clone)]
pub enum Root {
    /// Its path, and the open directory.
    Local(PathBuf, Arc<File>),
    /// Its path, and its entry.
    Remote(RemotePath, Box<Entry>),
}

impl Root {
    /// Opens the local directory `path`.
    pub fn open_local(path: &Path) -> anyhow::Result<Self> {
        let directory =
            open(path, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())
                .map_err(std::io::Error::from)
                .with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self::Local(path.to_owned(), Arc::new(directory.into())))
    }

    /// Returns its path.
    pub fn get_location(&self) -> Location {
        match self {
            Self::Local(path, _) => Location::Local(path.clone()),
            Self::Remote(path, _) => Location::Remote(path.clone()),
        }
    }

    /// Returns whether `other` is the same inode, or the same remote directory.
    pub fn is_same_directory(&self, other: &Self) -> std::io::Result<bool> {
        let read_identity = |file: &File| file.metadata().map(|it| (it.dev(), it.ino()));
        Ok(match (self, other) {
            (Self::Local(_, left), Self::Local(_, right)) => {
                read_identity(left)? == read_identity(right)?
            }
            (Self::Remote(_, left), Self::Remote(_, right)) => left.version == right.version,
            _ => false,
        })
    }

    /// Returns the entry `key` of a local tree.
    pub fn get_local_path(&self, key: &EntryKey) -> Option<TreePath> {
        let Self::Local(_, root) = self else { return None };
        Some(TreePath { root: root.clone(), relative_path: key.as_path().to_owned() })
    }

    /// Reads the current attributes of a local root. A remote one has those of its entry.
    pub fn read_node(&self) -> anyhow::Result<Node> {
        match self {
            Self::Local(_, directory) => Ok(local_listing::read_node(directory, b"")?),
            Self::Remote(_, entry) => Ok(Node::from((**entry).clone())),
        }
    }
}

/// Returns the current state of the local entry `path`.
pub fn read_local_state(path: &TreePath) -> std::io::Result<NodeState> {
    Ok(local_listing::read_node(&path.open(OFlags::PATH)?, b"")?.state)
}

/// A cursor in the entries of one tree. Its methods block.
trait Listing: Send {
    /// Returns the next key. An error ends the walk.
    fn peek_key(&mut self) -> anyhow::Result<Option<&EntryKey>>;
    /// Moves past the next key, and returns its entry, or `None` if that has vanished since.
    fn take_node(&mut self) -> std::io::Result<Option<Node>>;
    /// Moves past the keys before `key`.
    fn seek(&mut self, key: &EntryKey);
    /// Returns whether the tree has `key`, which is in the directory of the next key of the walk.
    fn contains_key(&mut self, key: &EntryKey) -> anyhow::Result<bool>;
}
