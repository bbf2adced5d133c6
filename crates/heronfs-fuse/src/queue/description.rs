//! What a later process must know of a draft, besides its bytes, to commit it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use heronfs_client::{RemotePath, VersionId};
use heronfs_proto::VolumeId;
use heronfs_proto::index::{ReservationId, UnixTime};
use serde::{Deserialize, Serialize};

use crate::inode_state::DraftKind;

/// What the draft expects at its target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Expectation {
    /// The target is a node, of which this was the last known version.
    Version(VersionId),
    /// The target is the name of a new file.
    NoEntry,
    /// The same, after an `open` with `O_EXCL`.
    Reservation(ReservationId),
}

/// Where the bytes of a draft are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ContentLayout {
    /// The ranges that the spool has.
    pub ranges: Vec<Range<u64>>,
    /// The version that has the other bytes below `base_length`. The rest are zeros.
    pub base_version: VersionId,
    pub base_length: u64,
    /// Those of the spool's blocks, by offset. A checkpoint has none, because its bytes still change.
    pub checksums: Option<BTreeMap<u64, u32>>,
}

/// Its encoding is part of the format that the name of a run states.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DraftDescription {
    /// Orders the commits of one run.
    pub sequence: u64,
    pub described_at: UnixTime,
    /// The path that the file last had in the mount, for messages.
    pub display_path: String,
    pub target: RemotePath,
    /// Tells the volume from a later one of its name.
    pub volume_id: Option<VolumeId>,
    pub expectation: Expectation,
    pub kind: DraftKind,
    /// It has changes other than a creation or a truncation by `open`.
    pub has_writes: bool,
    /// It may be committed only under a lock of its daemon.
    pub needs_lock: bool,
    /// It has become a recovery file although the index may have applied its commit.
    pub may_be_applied: bool,
    pub length: u64,
    /// The result of a `chmod`.
    pub mode: Option<u32>,
    /// The mode if the commit creates the file.
    pub creation_mode: u32,
    /// The modification time, if a program has set one.
    pub modified: Option<UnixTime>,
    pub layout: ContentLayout,
}

impl DraftDescription {
    /// Describes a new file of `length` zeros at `target`.
    pub(crate) fn for_file(target: RemotePath, length: u64) -> Self {
        Self {
            sequence: 0,
            described_at: UnixTime::now(),
            display_path: target.to_string(),
            target,
            volume_id: None,
            expectation: Expectation::NoEntry,
            kind: DraftKind::Replacement,
            has_writes: true,
            needs_lock: false,
            may_be_applied: false,
            length,
            mode: None,
            creation_mode: 0o644,
            modified: None,
            layout: ContentLayout {
                ranges: Vec::new(),
                base_version: VersionId(0),
                base_length: 0,
                checksums: None,
            },
        }
    }

    /// Returns whether its commit follows any version, so that no condition prevents a second one.
    pub(crate) fn is_append(&self) -> bool {
        self.kind == DraftKind::Append && !matches!(self.expectation, Expectation::Reservation(_))
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a description is encodable")
    }

    pub(crate) fn decode(bytes: &[u8]) -> io::Result<Self> {
        postcard::from_bytes(bytes).map_err(|it| io::Error::new(io::ErrorKind::InvalidData, it))
    }

    pub(crate) fn get_file_name(&self) -> &str {
        self.display_path.rsplit('/').next().unwrap_or_default()
    }
}
