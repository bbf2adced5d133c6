//! The records that give entries their names.
//!
//! A current file or link is stored under its name, so a listing reads consecutive records. A
//! directory is stored under its version, because every change of its children changes it.

use std::fmt;

use heronfs_proto::index::{Entry, VersionId};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::error::{Result, StorageError};
use crate::keys::{self, Key};
use crate::records::Node;
use crate::state::{State, Table, WritableState};

/// No entry has this version, so it marks the encoding of [`Child::Inline`].
const INLINE_MARKER: VersionId = VersionId(0);

/// The value under a name.
pub(crate) enum Child {
    /// A directory, or a file or link that has not changed since disk format 1.
    Reference(VersionId),
    Inline(Box<Entry>),
}

impl Serialize for Child {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Reference(version) => version.serialize(serializer),
            Self::Inline(entry) => (INLINE_MARKER, entry).serialize(serializer),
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
        formatter.write_str("a version, or 0 and an entry")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Child, A::Error> {
        let child = match fields.next_element()? {
            Some(INLINE_MARKER) => fields.next_element()?.map(Child::Inline),
            version => version.map(Child::Reference),
        };
        child.ok_or_else(|| A::Error::invalid_length(0, &self))
    }
}

/// Returns the name in a key from [`keys::child`], with the `/` of a directory.
pub(crate) fn get_child_key(key: &Key<Child>) -> Result<&str, StorageError> {
    let name =
        key.bytes.get(1 + size_of::<VersionId>()..).and_then(|name| str::from_utf8(name).ok());
    name.ok_or(StorageError::Inconsistent("a name is not UTF-8"))
}

impl<T: Table> State<T> {
    pub fn load_child(&self, child: Child) -> Result<Node, StorageError> {
        match child {
            Child::Reference(version) => self.get_required(&keys::node(version)),
            Child::Inline(entry) => Ok((*entry).into()),
        }
    }

    pub fn find_subdirectory(&self, parent: VersionId, name: &str) -> Result<Option<VersionId>> {
        Ok(self.get(&keys::child(parent, name, true))?.map(|child| match child {
            Child::Reference(version) => version,
            Child::Inline(entry) => entry.version,
        }))
    }

    /// Returns a directory, or a current or retained version.
    pub fn find_version(&self, version: VersionId) -> Result<Option<Node>> {
        let Some((parent, name)) = self.get(&keys::version_name(version))? else {
            return Ok(self.get(&keys::node(version))?);
        };
        Ok(Some(self.load_child(self.get_required(&keys::child(parent, &name, false))?)?))
    }
}

impl WritableState<'_> {
    /// Stores `node` as `name` in the directory `parent`.
    pub fn put_child(&mut self, parent: VersionId, name: &str, node: &Node) -> Result<()> {
        let version = node.entry.version;
        if node.entry.is_directory() {
            self.put(keys::node(version), node)?;
            return Ok(self.put(keys::child(parent, name, true), &Child::Reference(version))?);
        }
        // This migrates an entry of disk format 1.
        self.delete(keys::node(version))?;
        self.put(keys::version_name(version), &(parent, name.to_owned()))?;
        Ok(self.put(keys::child(parent, name, false), &Child::Inline(node.entry.clone().into()))?)
    }

    pub fn delete_child(&mut self, parent: VersionId, name: &str, entry: &Entry) -> Result<()> {
        self.delete(keys::version_name(entry.version))?;
        Ok(self.delete(keys::child(parent, name, entry.is_directory()))?)
    }
}
