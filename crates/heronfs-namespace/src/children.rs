//! The records that give entries their names.
//!
//! A current file or link is stored under its name, so a listing reads consecutive records. A
//! directory is stored under its version, because every change of its children changes it.

use std::collections::BTreeSet;
use std::fmt;

use heronfs_proto::index::{Entry, SnapshotId, VersionId};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::error::{Result, StorageError};
use crate::keys::{self, Key};
use crate::records::Node;
use crate::state::{State, Table, WritableState};

/// No entry has this version, so it marks the encoding of [`Child::Inline`].
const INLINE_MARKER: VersionId = VersionId(0);
/// No child has this version either. From feature level 3, it marks one with a stamp or an author. Those
/// follow the entry, which then needs no field of level 3 and decodes six times as fast.
const EXTENDED_MARKER: VersionId = VersionId::ROOT_DIRECTORY;

/// The value under a name.
pub(crate) enum Child {
    /// A directory.
    Reference(VersionId),
    /// A file or a link, and its [`Node::stamp`].
    Inline(Box<Entry>, SnapshotId),
}

impl Serialize for Child {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Reference(version) => version.serialize(serializer),
            Self::Inline(entry, SnapshotId(0)) if entry.author.is_none() => {
                (INLINE_MARKER, entry).serialize(serializer)
            }
            Self::Inline(entry, stamp) => {
                let mut entry = Entry::clone(entry);
                let author = entry.author.take();
                (EXTENDED_MARKER, (entry, stamp, author)).serialize(serializer)
            }
        }
    }
}

impl<'de> Deserialize<'de> for Child {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, ChildVisitor)
    }
}

struct ChildVisitor;

impl<'de> Visitor<'de> for ChildVisitor {
    type Value = Child;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .write_str("a version, 0 and an entry, or 1 and an entry with its stamp and author")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Child, A::Error> {
        let child = match fields.next_element()? {
            Some(INLINE_MARKER) => {
                fields.next_element()?.map(|entry| Child::Inline(entry, SnapshotId(0)))
            }
            Some(EXTENDED_MARKER) => fields.next_element()?.map(|(entry, stamp, author)| {
                Child::Inline(Box::new(Entry { author, ..entry }), stamp)
            }),
            version => version.map(Child::Reference),
        };
        child.ok_or_else(|| A::Error::invalid_length(0, &self))
    }
}

/// Returns the directory and the name in a key from [`keys::child`]. The name of a directory ends
/// in `/`.
pub(crate) fn split_child_key(key: &Key<Child>) -> Result<(VersionId, &str), StorageError> {
    let fields = key.bytes[1..].split_first_chunk().and_then(|(directory, name)| {
        Some((VersionId(u64::from_be_bytes(*directory)), str::from_utf8(name).ok()?))
    });
    fields.ok_or(StorageError::Inconsistent("a name is not UTF-8"))
}

impl<T: Table> State<T> {
    pub fn load_child(&self, child: Child) -> Result<Node, StorageError> {
        match child {
            Child::Reference(version) => self.get_required(&keys::node(version)),
            Child::Inline(entry, stamp) => Ok(Node { stamp, ..(*entry).into() }),
        }
    }

    pub fn find_child(&self, parent: VersionId, name: &str) -> Result<Option<Node>> {
        let child = match self.get(&keys::child(parent, name, false))? {
            None => self.get(&keys::child(parent, name, true))?,
            child => child,
        };
        Ok(child.map(|child| self.load_child(child)).transpose()?)
    }

    /// Iterates over the children whose names, with `/` for a directory, start with `name_prefix` and
    /// sort after `start_after`.
    pub fn scan_children(
        &self,
        parent: VersionId,
        name_prefix: &str,
        start_after: &str,
    ) -> Result<impl Iterator<Item = Result<(String, Node)>> + use<'_, T>> {
        let start_after = keys::children(parent).with_text(start_after);
        let children =
            self.scan(keys::children(parent).with_text(name_prefix), &start_after.bytes)?;
        Ok(children.map(|item| {
            let (key, child) = item?;
            Ok((split_child_key(&key)?.1.to_owned(), self.load_child(child)?))
        }))
    }

    /// Returns the parent and the name of a directory, of a current version or of its node.
    pub fn find_name(&self, version: VersionId) -> Result<Option<(VersionId, String)>> {
        Ok(match self.get(&keys::directory_name(version))? {
            None => self.get(&keys::version_name(version))?,
            name => name,
        })
    }

    pub fn find_subdirectory(&self, parent: VersionId, name: &str) -> Result<Option<VersionId>> {
        Ok(self.get(&keys::child(parent, name, true))?.map(|child| match child {
            Child::Reference(version) => version,
            Child::Inline(entry, _) => entry.version,
        }))
    }

    /// Returns a current directory, a current or retained version, or an entry of a snapshot.
    pub fn find_version(&self, version: VersionId) -> Result<Option<Node>> {
        if self.is_snapshot_number(version) {
            return Ok(self.find_snapshot_version(version)?.map(Node::from));
        }
        if let Some((parent, name)) = self.get(&keys::version_name(version))? {
            let node = self.load_child(self.get_required(&keys::child(parent, &name, false))?)?;
            if node.entry.version == version {
                return Ok(Some(node));
            }
        }
        let node = self.get(&keys::node(version))?;
        Ok(node.filter(|node| !node.entry.is_directory() || node.get_retirement().is_none()))
    }
}

/// Returns the keys under which the parent and the name of `entry` are stored.
fn list_name_keys(entry: &Entry) -> Vec<Key<(VersionId, String)>> {
    if entry.is_directory() {
        return vec![keys::directory_name(entry.version)];
    }
    let versions = BTreeSet::from([entry.version, entry.node_id().first_version()]);
    versions.into_iter().map(keys::version_name).collect()
}

impl WritableState<'_> {
    /// Stores `node` as `name` in the directory `parent`.
    pub fn put_child(&mut self, parent: VersionId, name: &str, node: &Node) -> Result<()> {
        for key in list_name_keys(&node.entry) {
            self.put(key, &(parent, name.to_owned()))?;
        }
        let version = node.entry.version;
        if node.entry.is_directory() {
            self.put(keys::node(version), node)?;
            return Ok(self.put(keys::child(parent, name, true), &Child::Reference(version))?);
        }
        let child = Child::Inline(node.entry.clone().into(), node.stamp);
        Ok(self.put(keys::child(parent, name, false), &child)?)
    }

    pub fn delete_child(&mut self, parent: VersionId, name: &str, entry: &Entry) -> Result<()> {
        for key in list_name_keys(entry) {
            self.delete(key)?;
        }
        Ok(self.delete(keys::child(parent, name, entry.is_directory()))?)
    }
}
