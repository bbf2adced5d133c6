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

/// Removes `key` if its value parses.
fn take_value<T>(pairs: &mut Pairs, key: &str, parse: fn(&str) -> Option<T>) -> Option<T> {
    parse(pairs.get(key)?).inspect(|_| _ = pairs.remove(key))
}

fn parse_time(text: &str) -> Option<UnixTime> {
    text.parse().ok().map(UnixTime)
}

impl From<Pairs> for Metadata {
    fn from(mut pairs: Pairs) -> Self {
        let parse_positions = |text: &str| text.split(',').map(|it| it.parse().ok()).collect();
        let parse_change = |text: &str| {
            let (first, second) = text.split_once(' ')?;
            Some(AttributeChange { time: parse_time(first)?, content_changed: parse_time(second)? })
        };
        let recorded = RecordedMetadata {
            empty_part_positions: take_value(&mut pairs, EMPTY_PARTS_KEY, parse_positions)
                .unwrap_or_default(),
            attribute_change: take_value(&mut pairs, CONTENT_TIME_KEY, parse_change),
            marker_removed: take_value(&mut pairs, MARKER_REMOVAL_TIME_KEY, parse_time),
            directory: DirectoryHistory {
                moved: take_value(&mut pairs, MOVE_TIME_KEY, parse_time),
                marker_created: take_value(&mut pairs, MARKER_CREATION_TIME_KEY, parse_time),
                is_kept: pairs.remove(KEPT_DIRECTORY_KEY).is_some(),
            },
        };
        Self::new(pairs, recorded)
    }
}

impl From<Metadata> for Pairs {
    fn from(metadata: Metadata) -> Self {
        let RecordedMetadata { empty_part_positions, attribute_change, marker_removed, directory } =
            metadata.recorded();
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
        let fields = fields.into_iter().filter_map(|(key, text)| Some((key.to_owned(), text?)));
        metadata.pairs.into_iter().chain(fields).collect()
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
    fn reserved_key_with_another_value_stays_a_pair() {
        let pairs = Pairs::from([("heronfs-empty-parts".into(), "1,x".into())]);
        assert_eq!(Metadata::from(pairs.clone()), Metadata { pairs, recorded: None });
    }
}
