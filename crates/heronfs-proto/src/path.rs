//! Validated names and paths. Decoding validates them too, so a value is always within the limits.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::RingKey;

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

macro_rules! define_validated_string {
    ($(#[$documentation:meta])* $name:ident, $validate:ident) => {
        $(#[$documentation])*
        #[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(try_from = "String")]
        pub struct $name(String);

        impl $name {
            /// Returns the text.
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl TryFrom<String> for $name {
            type Error = PathError;

            fn try_from(text: String) -> Result<Self, PathError> {
                $validate(&text).map(|()| Self(text))
            }
        }

        impl FromStr for $name {
            type Err = PathError;

            fn from_str(text: &str) -> Result<Self, PathError> {
                text.to_owned().try_into()
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&self.0, formatter)
            }
        }
    };
}

define_validated_string! {
    /// The name of a volume, a directory or a file. It is never normalized.
    Name, validate_name
}

define_validated_string! {
    /// A path within a volume: names joined by `/`. The volume's root directory is the empty path.
    VolumePath, validate_path
}

impl VolumePath {
    /// The root directory of a volume.
    pub const ROOT: Self = Self(String::new());

    /// Returns whether this is the root directory.
    pub fn is_root(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the names, outermost first.
    pub fn names(&self) -> impl DoubleEndedIterator<Item = &str> {
        self.0.split_terminator('/')
    }

    /// Returns the last name, or `None` for the root directory.
    pub fn file_name(&self) -> Option<&str> {
        self.names().next_back()
    }

    /// Returns the directory that contains this path, or `None` for the root directory.
    pub fn parent(&self) -> Option<Self> {
        let parent = self.0.rsplit_once('/').map_or("", |(parent, _)| parent);
        (!self.is_root()).then(|| Self(parent.to_owned()))
    }

    /// Appends `relative_path`, which is zero or more names joined by `/`.
    pub fn join(&self, relative_path: &str) -> Result<Self, PathError> {
        let separator = if self.is_root() || relative_path.is_empty() { "" } else { "/" };
        [&self.0, separator, relative_path].concat().try_into()
    }

    /// Returns this path relative to `ancestor`, or `None` if it is not at or below `ancestor`.
    pub fn strip_prefix(&self, ancestor: &Self) -> Option<&str> {
        let rest = self.0.strip_prefix(&ancestor.0)?;
        if ancestor.is_root() || rest.is_empty() { Some(rest) } else { rest.strip_prefix('/') }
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
    fn strip_prefix_matches_whole_names() {
        let parse = |text: &str| text.parse::<VolumePath>().unwrap();
        assert_eq!(parse("a/b/c").strip_prefix(&parse("a")), Some("b/c"));
        assert_eq!(parse("a").strip_prefix(&parse("a")), Some(""));
        assert_eq!(parse("a").strip_prefix(&VolumePath::ROOT), Some("a"));
        assert_eq!(parse("ab").strip_prefix(&parse("a")), None);
    }
}
