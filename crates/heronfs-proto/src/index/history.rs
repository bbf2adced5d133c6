//! What a client tells the index about its intent, and what the index records of earlier states.

use serde::{Deserialize, Serialize};

use super::{NodeId, UnixTime};
use crate::hash_tree::hash_content;
use crate::path::VolumePath;

/// Identifies the batches of one recursive removal. It is a random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommandId(pub u64);

/// Identifies the commits of one open file. It is a random number that only its writer knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenFileId(pub u64);

impl OpenFileId {
    /// Returns the value of [`super::Entry::implicit_writer`]. Every reader sees that, and must not
    /// be able to replace the version without retention.
    pub fn get_digest(self) -> u64 {
        let hash = hash_content(&self.0.to_le_bytes()).0;
        u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
    }
}

/// The origin of a commit that a mount makes for an open file.
///
/// A version that was committed as implicit is not retained if a commit with the same
/// `open_file_id` replaces it. It leaves the listings of versions and the quota at once, and stays
/// readable by its number for [`super::MIN_FORCED_RETENTION`], or until later such versions have
/// the size of the quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenFileCommit {
    /// The open file.
    pub open_file_id: OpenFileId,
    /// Whether no program has asked for this commit.
    pub is_implicit: bool,
}

/// A rename, which the index keeps for the volume's retention.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenameRecord {
    /// The path before it.
    pub source: VolumePath,
    /// The path after it.
    pub destination: VolumePath,
    /// The moved entry.
    pub node_id: NodeId,
    /// Whether that is a directory.
    pub is_directory: bool,
    /// Its [`super::Entry::get_first_commit_time`].
    pub created: UnixTime,
    /// The leader's wall clock.
    pub time: UnixTime,
    /// The group's sequence number at that time.
    pub sequence: u64,
}

impl RenameRecord {
    /// Returns a key that compares with [`super::RetiredEntry::get_order`].
    pub fn get_order(&self) -> (u64, UnixTime) {
        (self.sequence, self.time)
    }
}
