//! The metadata of an entry: the pairs that clients set, and the facts that the index records.

mod reserved_keys;

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use self::reserved_keys::{LASTING_KEYS, is_history_key};
use super::UnixTime;

/// It dereferences to the user's pairs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Metadata {
    /// The pairs that a client has set.
    pub pairs: BTreeMap<String, String>,
    /// `None` if no field is set, as in most entries.
    recorded: Option<Box<RecordedMetadata>>,
}

/// What the index records about an entry, from feature level 2.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedMetadata {
    /// The positions, from 1, of the first 64 empty parts of a multipart object. They have no blob.
    pub empty_part_positions: Vec<u32>,
    /// The last change of only the mode or the modification time of a file.
    pub attribute_change: Option<AttributeChange>,
    /// When the S3 marker of this implicit directory was deleted. It keeps the marker's pairs until
    /// it is created again.
    pub marker_removed: Option<UnixTime>,
    /// The fields that outlast a replacement of the metadata.
    pub directory: DirectoryHistory,
}

/// A change that does not advance [`super::Entry::content_changed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributeChange {
    /// The time of the change.
    pub time: UnixTime,
    /// The value of `content_changed` before it.
    pub content_changed: UnixTime,
}

/// What has happened to a directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryHistory {
    /// See [`super::Entry::moved`].
    pub moved: Option<UnixTime>,
    /// When the existing directory last became an S3 marker.
    pub marker_created: Option<UnixTime>,
    /// Whether the delete of its S3 marker leaves the directory: the directory of a marker was
    /// created again without metadata, or an explicit directory got its first.
    pub is_kept: bool,
}

impl Metadata {
    fn new(pairs: BTreeMap<String, String>, recorded: RecordedMetadata) -> Self {
        Self { pairs, recorded: (recorded != RecordedMetadata::default()).then(|| recorded.into()) }
    }

    /// Returns what the index has recorded.
    pub fn recorded(&self) -> &RecordedMetadata {
        static UNSET: LazyLock<RecordedMetadata> = LazyLock::new(RecordedMetadata::default);
        self.recorded.as_deref().unwrap_or(&UNSET)
    }

    /// Applies `update`, which only assigns fields, to [`Self::recorded`]. An assigned field replaces
    /// the text that a client has set under its reserved key.
    pub fn update_recorded(&mut self, update: impl Fn(&mut RecordedMetadata)) {
        let (mut recorded, mut assigned) = (self.recorded().clone(), RecordedMetadata::default());
        update(&mut recorded);
        update(&mut assigned);
        assigned.format_pairs().for_each(|(key, _)| drop(self.pairs.remove(key)));
        *self = Self::new(std::mem::take(&mut self.pairs), recorded);
    }

    /// Resets every field.
    pub fn clear(&mut self) {
        *self = Self::default();
    }

    /// Returns what a replacement of the metadata leaves: the [`RecordedMetadata::directory`].
    pub fn get_lasting_fields(&self) -> Self {
        let directory = self.recorded().directory;
        let pairs = LASTING_KEYS.into_iter().filter_map(|key| self.pairs.get_key_value(key));
        let pairs = pairs.map(|(key, text)| (key.clone(), text.clone())).collect();
        Self::new(pairs, RecordedMetadata { directory, ..Default::default() })
    }

    /// Sets each field that is set in `other`.
    pub fn merge_fields(&mut self, other: Self) {
        let mut pairs = BTreeMap::from(std::mem::take(self));
        pairs.extend(BTreeMap::from(other));
        *self = pairs.into();
    }

    /// Returns whether more than [`Self::get_lasting_fields`] is set.
    pub fn has_replaceable_fields(&self) -> bool {
        *self != self.get_lasting_fields()
    }

    /// Returns the value of [`super::Attributes::metadata`] for a copy. It lacks the history of the
    /// node, which can exceed the limit on metadata.
    pub fn to_attribute(&self) -> BTreeMap<String, String> {
        let mut pairs = BTreeMap::from(self.clone());
        pairs.retain(|key, _| !is_history_key(key));
        pairs
    }
}

impl Deref for Metadata {
    type Target = BTreeMap<String, String>;

    fn deref(&self) -> &Self::Target {
        &self.pairs
    }
}
