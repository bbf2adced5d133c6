//! Protected directories, and the other reasons to refuse a writer. From feature level 3.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::UnixTime;
use crate::path::VolumePath;

/// The default of [`Protection::after`].
pub const DEFAULT_PROTECTION_DELAY: Duration = Duration::from_secs(600);
/// The largest number of protected directories in one volume.
pub const MAX_PROTECTIONS: u64 = 1 << 16;

/// Makes the index refuse the change, removal and rename of the files below a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protection {
    /// A file is protected once it has been unchanged for this long.
    pub after: Duration,
    /// Before this time, nobody can lift or weaken the protection.
    pub until: Option<UnixTime>,
}

/// An item of a list of protected directories.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProtectedDirectory {
    /// The directory.
    pub path: VolumePath,
    /// Its protection.
    pub protection: Protection,
}

/// Why a credential with write access may not make a change. Paths are absolute: `/VOLUME/path`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum WriteRestriction {
    #[error("{0:?} is in a snapshot, which is read-only")]
    Snapshot(String),
    #[error("{path:?} cannot be changed, removed or renamed, because {directory:?} is protected")]
    Protected { path: String, directory: String },
    #[error("the protection of {directory:?} cannot be lifted or weakened before its --until time")]
    ProtectionLocked { directory: String, until: UnixTime },
    #[error("only an owner of the volume or an administrator may do this")]
    OwnerRequired,
    #[error("only another owner or an administrator may change an owner's own grant")]
    OwnGrant,
}
