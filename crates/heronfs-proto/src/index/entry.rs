//! Files, directories and symbolic links as the index describes them.

use std::collections::BTreeMap;
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use super::{BlobSlice, Metadata, NodeHistory, Striping};
use crate::codec::Since;
use crate::{BlobId, FeatureLevel, Hash};

/// The mode of a directory that is created without one.
pub const DEFAULT_DIRECTORY_MODE: u32 = 0o755;

/// Returns `mode` without the permissions of the group and of other users that `limit` lacks. A copy or
/// a restoration applies this, so that no entry is more open than the one that it replaces or restores.
pub fn restrict_mode(mode: u32, limit: u32) -> u32 {
    mode & (limit | !0o077)
}

/// Wall-clock time in nanoseconds since 1970. No safety property depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnixTime(pub i64);

impl UnixTime {
    /// Reads the clock. Only drivers call this.
    pub fn now() -> Self {
        SystemTime::now().into()
    }

    /// Returns the time since `earlier`, or zero if that is later.
    pub fn measure_since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0).max(0) as u64)
    }

    /// Returns the start of this time's second.
    pub fn truncate_to_second(self) -> Self {
        Self(self.0.saturating_sub(self.0.rem_euclid(1_000_000_000)))
    }

    /// Returns the time `duration` later. It saturates.
    pub fn add_duration(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(i64::try_from(duration.as_nanos()).unwrap_or(i64::MAX)))
    }
}

/// Saturates outside the years 1678 to 2261.
impl From<SystemTime> for UnixTime {
    fn from(time: SystemTime) -> Self {
        let count_nanoseconds = |span: Duration| i64::try_from(span.as_nanos()).unwrap_or(i64::MAX);
        Self(match time.duration_since(UNIX_EPOCH) {
            Ok(after) => count_nanoseconds(after),
            Err(before) => -count_nanoseconds(before.duration()),
        })
    }
}

impl From<UnixTime> for SystemTime {
    fn from(time: UnixTime) -> Self {
        let span = Duration::from_nanos(time.0.unsigned_abs());
        if time.0 < 0 { UNIX_EPOCH - span } else { UNIX_EPOCH + span }
    }
}

/// Identifies one version of a file, one symbolic link or one directory within a volume.
///
/// It is never reused, and later versions have larger numbers. A rename or a change of attributes
/// keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VersionId(pub u64);

impl VersionId {
    /// The root directory of every volume.
    pub const ROOT_DIRECTORY: Self = Self(1);
}

impl fmt::Display for VersionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for VersionId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

/// The type of an [`Entry`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    /// A regular file that is the concatenation of its blobs.
    File,
    /// A directory.
    Directory,
    /// A symbolic link. The index never follows it.
    Symlink {
        /// The link's text.
        target: String,
    },
    /// A regular file that reuses parts of the blobs of an earlier version.
    SplicedFile {
        /// Their concatenation is the file.
        slices: Vec<BlobSlice>,
    },
}

/// A blob of a version, and its length.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobExtent {
    /// The blob.
    pub blob_id: BlobId,
    /// Its length in bytes; never 0.
    pub length: u64,
    /// The order in which it stores its chunks.
    #[serde(default, with = "Since::<3>")]
    pub striping: Striping,
    /// Whether its chunks are ciphertext. The key is in [`super::Opened::blob_keys`].
    #[serde(default, with = "Since::<3>")]
    pub is_encrypted: bool,
    /// In a reply, the blob that the version was committed with, if this one has replaced it.
    #[serde(default, with = "Since::<3>")]
    pub original_id: Option<BlobId>,
}

impl BlobExtent {
    /// Describes a plaintext blob that stores its content in order.
    pub const fn new(blob_id: BlobId, length: u64) -> Self {
        Self { blob_id, length, striping: Striping::NONE, is_encrypted: false, original_id: None }
    }

    /// Returns the extent as it was committed, which a replacement of the blob does not change.
    pub fn to_original(&self) -> Self {
        let build_original =
            |blob_id| Self { striping: self.striping.clone(), ..Self::new(blob_id, self.length) };
        self.original_id.map_or_else(|| self.clone(), build_original)
    }
}

/// A version of a file, a directory or a symbolic link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The version.
    pub version: VersionId,
    /// The type.
    pub kind: EntryKind,
    /// The length of a file or of a link's target; 0 for a directory.
    pub size: u64,
    /// The permission bits, at most 0o7777. The index stores them and does not enforce them.
    pub mode: u32,
    /// The modification time.
    pub modified: UnixTime,
    /// The time at which the version was committed.
    pub created: UnixTime,
    /// The blobs that the file uses, each once; see [`super::Layout`]. An empty file has none.
    pub blobs: Vec<BlobExtent>,
    /// The BLAKE3 hash of the file. A multipart upload or an edited file has none.
    pub blake3: Option<Hash>,
    /// The ETag, without quotes, if the writer set one.
    pub etag: Option<String>,
    /// User metadata, and what the index has recorded beside it.
    pub metadata: Metadata,
    /// The source of [`Self::node_id`], [`Self::changed`] and [`Self::extends`].
    pub history: NodeHistory,
    /// For an implicit commit, [`super::OpenFileId::get_digest`] of its open file.
    #[serde(default, with = "Since::<3>")]
    pub implicit_writer: Option<u64>,
    /// The time of the first of the implicit commits that this version has superseded. The versions
    /// from then until `created` are not retained.
    #[serde(default, with = "Since::<3>")]
    pub superseded_since: Option<UnixTime>,
    /// When the mode of this directory last changed.
    #[serde(default, with = "Since::<3>")]
    pub mode_changed: Option<UnixTime>,
    /// See [`super::Content::is_edit`].
    #[serde(default, with = "Since::<3>")]
    pub is_edit: bool,
    /// The name of the credential that created this version. From feature level 3.
    #[serde(default, with = "Since::<3>")]
    pub author: Option<Box<str>>,
}

impl Entry {
    /// Builds an entry without content, with the default attributes.
    pub fn new(version: VersionId, kind: EntryKind, created: UnixTime) -> Self {
        let (mode, size) = match &kind {
            EntryKind::File | EntryKind::SplicedFile { .. } => (0o644, 0),
            EntryKind::Directory => (DEFAULT_DIRECTORY_MODE, 0),
            EntryKind::Symlink { target } => (0o777, target.len() as u64),
        };
        Self {
            version,
            kind,
            size,
            mode,
            modified: created,
            created,
            blobs: Vec::new(),
            blake3: None,
            etag: None,
            metadata: Metadata::default(),
            history: NodeHistory::Created,
            implicit_writer: None,
            superseded_since: None,
            mode_changed: None,
            is_edit: false,
            author: None,
        }
    }

    /// Returns when this version, or the first one that it has superseded, was committed.
    pub fn get_first_commit_time(&self) -> UnixTime {
        self.superseded_since.unwrap_or(self.created)
    }

    /// Returns the feature level that a client must support to read the content. An earlier one would
    /// skip the fields that describe the blobs, and return wrong bytes or find no holder.
    pub fn get_required_reader_level(&self) -> FeatureLevel {
        let is_new = |blob: &BlobExtent| {
            blob.is_encrypted || blob.striping.is_striped() || blob.blob_id.is_packed()
        };
        if self.blobs.iter().any(is_new) { FeatureLevel::LEVEL_3 } else { FeatureLevel::LEVEL_2 }
    }

    /// Returns the `reader_level` of a mutation that reuses this content. It is `None` if level 2
    /// suffices, because the cluster may then be at that level.
    pub fn select_reader_level(&self) -> Option<FeatureLevel> {
        (self.get_required_reader_level() > FeatureLevel::LEVEL_2).then_some(FeatureLevel::MAX)
    }

    /// Returns [`Self::blobs`] as they were committed, which identifies their content for good.
    pub fn list_original_blobs(&self) -> Vec<BlobExtent> {
        self.blobs.iter().map(BlobExtent::to_original).collect()
    }

    /// Returns whether this is a directory.
    pub fn is_directory(&self) -> bool {
        self.kind == EntryKind::Directory
    }

    /// Returns whether this is a regular file.
    pub fn is_file(&self) -> bool {
        matches!(self.kind, EntryKind::File | EntryKind::SplicedFile { .. })
    }
}

/// Attributes to set. A field that is `None` keeps its value, or has its default in a new entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// The permission bits. The default is 0o644 for a file and 0o755 for a directory. From feature
    /// level 4, new content keeps the mode of the file that it replaces.
    pub mode: Option<u32>,
    /// The modification time. The default is the time of the commit.
    pub modified: Option<UnixTime>,
    /// All user metadata.
    pub metadata: Option<BTreeMap<String, String>>,
}
