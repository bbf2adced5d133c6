//! What a later process must know of a draft, besides its bytes, to commit it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use heronfs_client::{RemotePath, VersionId};
use heronfs_proto::VolumeId;
use heronfs_proto::index::{ReservationId, UnixTime};
use serde::{Deserialize, Serialize};

use super::record::BootId;
use crate::inode_state::DraftKind;
use crate::processes::WriterProcess;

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
    /// Those of the spool's blocks, by offset. A checkpoint has them in its [`DescriptionExtension`].
    pub checksums: Option<BTreeMap<u64, u32>>,
}

/// The fields that follow a [`DraftDescription`]. Release 0.3.0 ignores them, and writes none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DescriptionExtension {
    /// The name of the file in the node of its parent.
    pub name_path: Option<RemotePath>,
    /// The boot in which `writers` and `checkpoint_checksums` were recorded.
    pub boot_id: Option<BootId>,
    pub writers: Vec<WriterProcess>,
    /// The description precedes the first write, so its length and its layout are not valid.
    pub is_provisional: bool,
    /// The checksums of a checkpoint, with their [epoch](super::record::Record::start_checkpoint).
    pub checkpoint_checksums: Option<(u64, BTreeMap<u64, u32>)>,
    /// The inode number of the file, if one of `writers` may be a shell that has it open for a redirection.
    pub redirected_inode_number: Option<u64>,
    /// The kernel may have dropped writebacks of the draft, which is then never recorded again.
    #[serde(skip)]
    pub may_lack_stores: bool,
    /// The process that saves it for recovery serves no later call at its mount point, so the next mount
    /// there reports the failure.
    #[serde(skip)]
    pub is_report_deferred: bool,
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
    #[serde(skip)]
    pub extension: DescriptionExtension,
}

impl Default for ContentLayout {
    fn default() -> Self {
        Self { ranges: Vec::new(), base_version: VersionId(0), base_length: 0, checksums: None }
    }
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
            layout: ContentLayout::default(),
            extension: DescriptionExtension::default(),
        }
    }

    /// Returns whether its commit follows any version, so that no condition prevents a second one.
    pub(crate) fn is_append(&self) -> bool {
        self.kind == DraftKind::Append && !matches!(self.expectation, Expectation::Reservation(_))
    }

    /// Returns the paths that denote the file: its target, and its name if that is known.
    pub(crate) fn iter_paths(&self) -> impl Iterator<Item = &RemotePath> {
        let name_path = self.extension.name_path.as_ref().filter(|path| **path != self.target);
        std::iter::once(&self.target).chain(name_path)
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self, &self.extension)).expect("a description is encodable")
    }

    pub(crate) fn decode(bytes: &[u8]) -> io::Result<Self> {
        let describe_error = |error| io::Error::new(io::ErrorKind::InvalidData, error);
        let (mut description, rest) =
            postcard::take_from_bytes::<Self>(bytes).map_err(describe_error)?;
        if !rest.is_empty() {
            description.extension = postcard::from_bytes(rest).map_err(describe_error)?;
        }
        Ok(description)
    }

    pub(crate) fn get_file_name(&self) -> &str {
        self.display_path.rsplit('/').next().unwrap_or_default()
    }
}
