//! Validated names and paths. Decoding validates them too, so a value is always within the limits.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::RingKey;
use crate::index::NodeId;

/// The longest name of a volume, a directory or a file.
pub const MAX_NAME_BYTES: usize = 255;
/// The longest path within a volume, separators included.
pub const MAX_PATH_BYTES: usize = 4096;
/// The largest number of names in a path within a volume.
pub const MAX_PATH_DEPTH: usize = 256;

/// The text is not a valid name or path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PathError {
    /// A name has no bytes.
    #[error("a name is empty")]
    EmptyName,
    /// A name is `.` or `..`.
    #[error("\".\" and \"..\" are not valid names")]
    ReservedName,
    /// A name contains `/` or NUL.
    #[error("a name contains '/' or NUL")]
    InvalidCharacter,
    /// A name exceeds [`MAX_NAME_BYTES`].
    #[error("a name has {0} bytes, the limit is {MAX_NAME_BYTES}")]
    NameTooLong(usize),
    /// A path exceeds [`MAX_PATH_BYTES`].
    #[error("a path has {0} bytes, the limit is {MAX_PATH_BYTES}")]
    PathTooLong(usize),
    /// A path exceeds [`MAX_PATH_DEPTH`].
    #[error("a path has {0} names, the limit is {MAX_PATH_DEPTH}")]
    PathTooDeep(usize),
    /// A remote path does not start with `/VOLUME`.
    #[error("a remote path must start with /VOLUME")]
    MissingVolume,
}

fn validate_name(name: &str) -> Result<(), PathError> {
    match name {
        "" => Err(PathError::EmptyName),
        "." | ".." => Err(PathError::ReservedName),
        _ if name.len() > MAX_NAME_BYTES => Err(PathError::NameTooLong(name.len())),
        _ if name.contains(['/', '\0']) => Err(PathError::InvalidCharacter),
        _ => Ok(()),
    }
}

fn validate_path(path: &str) -> Result<(), PathError> {
    if path.is_empty() {
        return Ok(());
    }
    validate_path_size(path.len(), path.split('/').count())?;
    path.split('/').try_for_each(validate_name)
}

/// Checks a path of `byte_count` bytes and `depth` names against the limits.
pub fn validate_path_size(byte_count: usize, depth: usize) -> Result<(), PathError> {
    if byte_count > MAX_PATH_BYTES {
        Err(PathError::PathTooLong(byte_count))
    } else if depth > MAX_PATH_DEPTH {
        Err(PathError::PathTooDeep(depth))
    } else {
        Ok(())
    }
}

/// The name of a volume, a directory or a file. It is never normalized.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(String);

impl Name {
    /// Returns the text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Name {
    type Error = PathError;

    fn try_from(text: String) -> Result<Self, PathError> {
        validate_name(&text).map(|()| Self(text))
    }
}

impl FromStr for Name {
    type Err = PathError;

    fn from_str(text: &str) -> Result<Self, PathError> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0, formatter)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0, formatter)
    }
}

/// A path within a volume: names joined by `/`. The volume's root directory is the empty path.
///
/// As in `openat(2)`, the names are relative to an *anchor*, which is the root directory unless the
/// path derives from [`Self::from_node`]. Parsed text never has another anchor.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VolumePath {
    anchor: NodeId,
    text: String,
}

impl VolumePath {
    /// The root directory of a volume.
    pub const ROOT: Self = Self::from_node(NodeId::ROOT);

    /// Returns the path that denotes the file, link or directory `anchor`, wherever it is moved.
    pub const fn from_node(anchor: NodeId) -> Self {
        Self { anchor, text: String::new() }
    }

    /// Returns the node to which the names are relative.
    pub fn anchor(&self) -> NodeId {
        self.anchor
    }

    /// Returns the names, joined by `/`.
    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// Returns whether this is the root directory.
    pub fn is_root(&self) -> bool {
        *self == Self::ROOT
    }

    /// Returns whether the path has no names, and so denotes its anchor.
    pub fn is_anchor(&self) -> bool {
        self.text.is_empty()
    }

    /// Returns the names, outermost first.
    pub fn names(&self) -> impl DoubleEndedIterator<Item = &str> {
        self.text.split_terminator('/')
    }

    /// Returns the last name, or `None` for the anchor.
    pub fn file_name(&self) -> Option<&str> {
        self.names().next_back()
    }

    /// Returns the directory that contains this path, or `None` for the anchor.
    pub fn parent(&self) -> Option<Self> {
        let parent = self.text.rsplit_once('/').map_or("", |(parent, _)| parent);
        (!self.is_anchor()).then(|| Self { anchor: self.anchor, text: parent.to_owned() })
    }

    /// Appends `relative_path`, which is zero or more names joined by `/`.
    pub fn join(&self, relative_path: &str) -> Result<Self, PathError> {
        let separator = if self.is_anchor() || relative_path.is_empty() { "" } else { "/" };
        let text = [&self.text, separator, relative_path].concat();
        Ok(Self { anchor: self.anchor, ..text.try_into()? })
    }

    /// Returns this path relative to `ancestor`, or `None` if it does not start with the anchor and
    /// the names of `ancestor`.
    pub fn strip_prefix(&self, ancestor: &Self) -> Option<&str> {
        let rest =
            self.text.strip_prefix(&ancestor.text).filter(|_| self.anchor == ancestor.anchor)?;
        if ancestor.is_anchor() || rest.is_empty() { Some(rest) } else { rest.strip_prefix('/') }
    }
}

impl TryFrom<String> for VolumePath {
    type Error = PathError;

    fn try_from(text: String) -> Result<Self, PathError> {
        validate_path(&text).map(|()| Self { anchor: NodeId::ROOT, text })
    }
}

impl FromStr for VolumePath {
    type Err = PathError;

    fn from_str(text: &str) -> Result<Self, PathError> {
        text.to_owned().try_into()
    }
}

/// One string: the names, after `/NODE/` unless the anchor is the root directory.
impl Serialize for VolumePath {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.anchor {
            NodeId::ROOT => serializer.serialize_str(&self.text),
            anchor => serializer.serialize_str(&format!("/{anchor}/{}", self.text)),
        }
    }
}

impl<'de> Deserialize<'de> for VolumePath {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let path = match text.strip_prefix('/').and_then(|rest| rest.split_once('/')) {
            Some((anchor, names)) => {
                Self::from_node(NodeId(anchor.parse().map_err(de::Error::custom)?)).join(names)
            }
            None => text.try_into(),
        };
        path.map_err(de::Error::custom)
    }
}

impl fmt::Display for VolumePath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.anchor {
            NodeId::ROOT => fmt::Display::fmt(&self.text, formatter),
            anchor if self.is_anchor() => write!(formatter, "<node {anchor}>"),
            anchor => write!(formatter, "<node {anchor}>/{}", self.text),
        }
    }
}

impl fmt::Debug for VolumePath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.to_string(), formatter)
    }
}

/// `/VOLUME/path`. Parsing ignores repeated and trailing separators.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RemotePath {
    /// The volume.
    pub volume: Name,
    /// The path within the volume.
    pub path: VolumePath,
}

impl RemotePath {
    /// Returns the root directory of `volume`.
    pub fn from_volume(volume: Name) -> Self {
        Self { volume, path: VolumePath::ROOT }
    }

    /// Returns the path that denotes the node `node_id` of `volume`, wherever it is moved.
    pub fn from_node(volume: Name, node_id: NodeId) -> Self {
        Self { volume, path: VolumePath::from_node(node_id) }
    }

    /// Returns the key of the volume's index group.
    pub fn group_key(&self) -> RingKey {
        RingKey::from_volume_name(self.volume.as_str())
    }

    /// Returns `path` in the same volume.
    pub fn with_path(&self, path: VolumePath) -> Self {
        Self { volume: self.volume.clone(), path }
    }

    /// Appends `relative_path`, which is zero or more names joined by `/`.
    pub fn join(&self, relative_path: &str) -> Result<Self, PathError> {
        Ok(self.with_path(self.path.join(relative_path)?))
    }
}

impl FromStr for RemotePath {
    type Err = PathError;

    fn from_str(text: &str) -> Result<Self, PathError> {
        let text = text.strip_prefix('/').ok_or(PathError::MissingVolume)?;
        let mut names = text.split('/').filter(|name| !name.is_empty());
        let volume = names.next().ok_or(PathError::MissingVolume)?.parse()?;
        Ok(Self { volume, path: names.collect::<Vec<_>>().join("/").try_into()? })
    }
}

impl fmt::Display for RemotePath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let separator = if self.path.is_root() { "" } else { "/" };
        write!(formatter, "/{}{separator}{}", self.volume, self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn remote_path_ignores_extra_separators_and_keeps_name_bytes() {
        let path: RemotePath = "//data//e\u{301} x/\u{e9}/".parse().unwrap();
        assert_eq!(path.to_string(), "/data/e\u{301} x/\u{e9}");
        assert_eq!("/".parse::<RemotePath>(), Err(PathError::MissingVolume));
        assert_eq!("data/a".parse::<RemotePath>(), Err(PathError::MissingVolume));
    }

    #[test]
    fn invalid_paths_are_refused_by_parsing_and_by_decoding() {
        let cases = [
            ("a//b".to_owned(), PathError::EmptyName),
            ("/a".to_owned(), PathError::EmptyName),
            ("a/".to_owned(), PathError::EmptyName),
            ("a/../b".to_owned(), PathError::ReservedName),
            ("a\0".to_owned(), PathError::InvalidCharacter),
            ("a".repeat(256), PathError::NameTooLong(256)),
            (vec!["a"; 257].join("/"), PathError::PathTooDeep(257)),
            (vec!["a".repeat(240); 18].join("/"), PathError::PathTooLong(4337)),
        ];
        for (text, expected_error) in cases {
            assert_eq!(text.parse::<VolumePath>(), Err(expected_error));
            assert!(decode::<VolumePath>(&encode(&text)).is_err());
        }
    }

    #[test]
    fn anchor_is_decoded_but_never_parsed() {
        for names in ["", "a/b"] {
            let path = VolumePath::from_node(NodeId(7)).join(names).unwrap();
            assert_eq!(decode::<VolumePath>(&encode(&path)).unwrap(), path);
            let text: String = decode(&encode(&path)).unwrap();
            assert_eq!(text.parse::<VolumePath>(), Err(PathError::EmptyName));
        }
    }

    #[test]
    fn strip_prefix_matches_whole_names() {
        let parse = |text: &str| text.parse::<VolumePath>().unwrap();
        assert_eq!(parse("a/b/c").strip_prefix(&parse("a")), Some("b/c"));
        assert_eq!(parse("a").strip_prefix(&parse("a")), Some(""));
        assert_eq!(parse("a").strip_prefix(&VolumePath::ROOT), Some("a"));
        assert_eq!(parse("ab").strip_prefix(&parse("a")), None);
    }
}
