//! The form of [`Metadata`] below feature level 3 and in messages, which release 0.2.0 reads: one
//! map, in which the recorded fields are text under reserved keys.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};

use super::{AttributeChange, DirectoryHistory, Metadata, RecordedMetadata};
use crate::codec::format::Format;
use crate::index::UnixTime;

type Pairs = BTreeMap<String, String>;

const EMPTY_PARTS_KEY: &str = "heronfs-empty-parts";
const CONTENT_TIME_KEY: &str = "heronfs-content-time";
const MARKER_REMOVAL_TIME_KEY: &str = "heronfs-marker-removed";
const MOVE_TIME_KEY: &str = "heronfs-moved";
const MARKER_CREATION_TIME_KEY: &str = "heronfs-marker-created";
const KEPT_DIRECTORY_KEY: &str = "heronfs-kept";

/// The keys of [`DirectoryHistory`].
pub(super) const LASTING_KEYS: [&str; 3] =
    [MOVE_TIME_KEY, MARKER_CREATION_TIME_KEY, KEPT_DIRECTORY_KEY];

/// Returns whether `key` describes the history of a node, which a copy does not have.
pub(super) fn is_history_key(key: &str) -> bool {
    LASTING_KEYS.contains(&key) || [CONTENT_TIME_KEY, MARKER_REMOVAL_TIME_KEY].contains(&key)
}

impl RecordedMetadata {
    fn parse_pairs(pairs: &Pairs) -> Self {
        let parse_time = |text: &str| text.parse().ok().map(UnixTime);
        let get_time = |key| parse_time(pairs.get(key)?);
        let parse_positions = |text: &String| text.split(',').map(|it| it.parse().ok()).collect();
        let parse_change = |text: &String| {
            let (first, second) = text.split_once(' ')?;
            Some(AttributeChange { time: parse_time(first)?, content_changed: parse_time(second)? })
        };
        Self {
            empty_part_positions: (pairs.get(EMPTY_PARTS_KEY).and_then(parse_positions))
                .unwrap_or_default(),
            attribute_change: pairs.get(CONTENT_TIME_KEY).and_then(parse_change),
            marker_removed: get_time(MARKER_REMOVAL_TIME_KEY),
            directory: DirectoryHistory {
                moved: get_time(MOVE_TIME_KEY),
                marker_created: get_time(MARKER_CREATION_TIME_KEY),
                is_kept: pairs.contains_key(KEPT_DIRECTORY_KEY),
            },
        }
    }

    /// Returns the key and the text of each set field.
    pub(super) fn format_pairs(&self) -> impl Iterator<Item = (&'static str, String)> + use<> {
        let Self { empty_part_positions, attribute_change, marker_removed, directory } = self;
        let format_time = |time: UnixTime| time.0.to_string();
        let format_change = |it: AttributeChange| format!("{} {}", it.time.0, it.content_changed.0);
        let positions = Vec::from_iter(empty_part_positions.iter().map(u32::to_string));
        let fields = [
            (EMPTY_PARTS_KEY, (!positions.is_empty()).then(|| positions.join(","))),
            (CONTENT_TIME_KEY, attribute_change.map(format_change)),
            (MARKER_REMOVAL_TIME_KEY, marker_removed.map(format_time)),
            (MOVE_TIME_KEY, directory.moved.map(format_time)),
            (MARKER_CREATION_TIME_KEY, directory.marker_created.map(format_time)),
            (KEPT_DIRECTORY_KEY, directory.is_kept.then(String::new)),
        ];
        fields.into_iter().filter_map(|(key, text)| Some((key, text?)))
    }
}

/// A client can set any text under a reserved key, and a voter of 0.2.0 stores that unchanged. So
/// a text that the index would not have written also stays in [`Metadata::pairs`].
impl From<Pairs> for Metadata {
    fn from(mut pairs: Pairs) -> Self {
        let recorded = RecordedMetadata::parse_pairs(&pairs);
        for (key, text) in recorded.format_pairs() {
            if pairs[key] == text {
                pairs.remove(key);
            }
        }
        Self::new(pairs, recorded)
    }
}

impl From<Metadata> for Pairs {
    fn from(metadata: Metadata) -> Self {
        let fields = metadata.recorded().format_pairs().map(|(key, text)| (key.to_owned(), text));
        let mut pairs = Self::from_iter(fields);
        pairs.extend(metadata.pairs);
        pairs
    }
}

impl Serialize for Metadata {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match Format::get_current() {
            Format::Foreign | Format::Extended(_) => Self::serialize(self, serializer),
            _ if self.recorded.is_none() => self.pairs.serialize(serializer),
            Format::BaseWithoutConversion => Err(ser::Error::custom("a recorded field is set")),
            Format::Base | Format::Message => Pairs::from(self.clone()).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Metadata {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match Format::get_current() {
            Format::Foreign | Format::Extended(_) => Self::deserialize(deserializer),
            _ => Pairs::deserialize(deserializer).map(Self::from),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FeatureLevel;
    use crate::codec::{Encoded, decode, decode_message, encode, encode_message};

    #[test]
    fn fields_are_text_for_release_0_2_and_typed_from_level_3() {
        let pairs = [
            ("content-type", "text/plain"),
            ("heronfs-content-time", "7 -3"),
            ("heronfs-empty-parts", "1,12"),
            ("heronfs-kept", ""),
            ("heronfs-marker-created", "4"),
            ("heronfs-marker-removed", "5"),
            ("heronfs-moved", "6"),
        ];
        let pairs = Pairs::from(pairs.map(|(key, value)| (key.into(), value.into())));
        let recorded = RecordedMetadata {
            empty_part_positions: vec![1, 12],
            attribute_change: Some(AttributeChange {
                time: UnixTime(7),
                content_changed: UnixTime(-3),
            }),
            marker_removed: Some(UnixTime(5)),
            directory: DirectoryHistory {
                moved: Some(UnixTime(6)),
                marker_created: Some(UnixTime(4)),
                is_kept: true,
            },
        };
        let metadata =
            Metadata::new([("content-type".into(), "text/plain".into())].into(), recorded);
        assert_eq!(decode::<Metadata>(&encode(&pairs)).unwrap(), metadata);
        assert_eq!(decode_message::<Metadata>(&encode_message(&pairs)).unwrap(), metadata);
        assert_eq!(encode_message(&metadata), encode_message(&pairs));
        assert_eq!(Encoded::for_level(&metadata, FeatureLevel::LEVEL_2).bytes, encode(&pairs));
        let typed = Encoded::for_level(&metadata, FeatureLevel::LEVEL_3);
        assert!(!typed.bytes.windows(8).any(|bytes| bytes == b"heronfs-"));
        assert_eq!(typed.decode_strictly::<Metadata>().unwrap(), metadata);
    }

    #[test]
    fn any_text_under_a_reserved_key_is_stored_unchanged() {
        let other_keys = [EMPTY_PARTS_KEY, CONTENT_TIME_KEY, MARKER_REMOVAL_TIME_KEY];
        for key in LASTING_KEYS.into_iter().chain(other_keys) {
            for text in ["", "x", "5", "+5", "05", "1,x", "01,2", "7 +3"] {
                let pairs = Pairs::from([(key.into(), text.into())]);
                assert_eq!(encode(&Metadata::from(pairs.clone())), encode(&pairs), "{pairs:?}");
            }
        }
    }
}
