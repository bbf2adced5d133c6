//! The encoding of stored values that can gain optional fields (`journal/stored-encoding.md`).

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};

use super::format::Format;
use super::message::POSTBAG_FORMAT;
use super::{DecodeError, decode};
use crate::FeatureLevel;

/// A value in the encoding of the lowest feature level that has each of its set fields.
///
/// At level 2 the bytes are those of [`super::encode`], which release 0.2.0 reads. Above it they are
/// postbag Slim, in which each struct states its field count and its length. Their length depends
/// on the value alone and not on the release, so it may enter the replicated state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Encoded {
    /// The level that a reader must support; at least 2.
    pub level: FeatureLevel,
    /// The encoding.
    pub bytes: Bytes,
}

/// Returns `None` if `value` has a set field of a level above `level`. `base` is the format of level 2.
fn encode_at_level<T: Serialize + ?Sized>(
    value: &T,
    level: FeatureLevel,
    base: Format,
) -> Option<Vec<u8>> {
    if level <= FeatureLevel::LEVEL_2 {
        let _guard = base.enter();
        return postcard::to_stdvec(value).ok();
    }
    let (_guard, mut bytes) = (Format::Extended(level).enter(), Vec::new());
    postbag::serialize(POSTBAG_FORMAT, &mut bytes, value).ok().map(|()| bytes)
}

impl Encoded {
    /// Encodes `value`. The caller must store it only if [`Self::level`] is finalized.
    pub fn from_value<T: Serialize + ?Sized>(value: &T) -> Self {
        Self::for_level(value, FeatureLevel::LEVEL_2)
    }

    /// Like [`Self::from_value`], but if `finalized_level` is above 2, a field that level 2 stores
    /// in another representation also counts as set.
    pub fn for_level<T: Serialize + ?Sized>(value: &T, finalized_level: FeatureLevel) -> Self {
        let is_converted = finalized_level <= FeatureLevel::LEVEL_2;
        let base = if is_converted { Format::Base } else { Format::BaseWithoutConversion };
        ((FeatureLevel::LEVEL_2.0..=FeatureLevel::MAX.0).map(FeatureLevel))
            .find_map(|level| {
                Some(Self { level, bytes: encode_at_level(value, level, base)?.into() })
            })
            .expect("FeatureLevel::MAX has every field")
    }

    /// Decodes the value. The fields of higher levels get their defaults.
    pub fn decode<T: DeserializeOwned>(&self) -> Result<T, DecodeError> {
        match self.level {
            level if level <= FeatureLevel::LEVEL_2 => decode(&self.bytes),
            level if level > FeatureLevel::MAX => Err(DecodeError::UnsupportedLevel(level)),
            level => {
                let _guard = Format::Extended(level).enter();
                Ok(postbag::from_slice(POSTBAG_FORMAT, &self.bytes)?)
            }
        }
    }

    /// Like [`Self::decode`], but also fails if `T` lacks a field although the level is supported.
    pub fn decode_strictly<T: Serialize + DeserializeOwned>(&self) -> Result<T, DecodeError> {
        let value = self.decode()?;
        // postbag skips the fields after the known ones, so only the length shows them.
        let known_bytes =
            encode_at_level(&value, self.level, Format::Base).map_or(0, |bytes| bytes.len());
        match self.bytes.len().saturating_sub(known_bytes) {
            0 => Ok(value),
            byte_count => Err(DecodeError::UnknownFields(byte_count)),
        }
    }
}

/// Returns the number of bytes in the [`Encoded`] form of `value`.
pub fn measure_encoded_size<T: Serialize + ?Sized>(value: &T) -> usize {
    Encoded::from_value(value).bytes.len()
}

/// Marks a field that feature level `LEVEL` has appended to a stored struct or struct variant:
/// `#[serde(default, with = "Since::<3>")]`.
///
/// The field is *set* unless it equals its `Default`. An encoding of a lower level has no bytes for
/// it, and fails if it is set. A message always has it.
pub enum Since<const LEVEL: u32> {}

impl<const LEVEL: u32> Since<LEVEL> {
    /// Implements `serialize_with`.
    pub fn serialize<T: Serialize + Default + PartialEq, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if Format::get_current().has_fields_of(FeatureLevel(LEVEL)) {
            value.serialize(serializer)
        } else if *value == T::default() {
            serializer.serialize_unit()
        } else {
            Err(ser::Error::custom("a field of a higher feature level is set"))
        }
    }

    /// Implements `deserialize_with`.
    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        if Format::get_current().has_fields_of(FeatureLevel(LEVEL)) {
            T::deserialize(deserializer)
        } else {
            Ok(T::default())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode_message, encode, encode_message};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Level2Item {
        number: u32,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Item {
        number: u32,
        #[serde(default, with = "Since::<3>")]
        label: Option<String>,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct LaterItem<const LEVEL: u32> {
        number: u32,
        #[serde(default, with = "Since::<3>")]
        label: Option<String>,
        #[serde(default, with = "Since::<LEVEL>")]
        width: u8,
    }

    fn build_items(label: Option<&str>) -> [Item; 2] {
        [Item { number: 1, label: label.map(Into::into) }, Item { number: 2, label: None }]
    }

    #[test]
    fn value_without_a_set_field_has_the_bytes_of_level_2() {
        let encoded = Encoded::from_value(&build_items(None));
        assert_eq!(encoded.level, FeatureLevel::LEVEL_2);
        assert_eq!(encoded.bytes, encode(&[1, 2].map(|number| Level2Item { number })));
        assert_eq!(encoded.decode_strictly::<[Item; 2]>().unwrap(), build_items(None));
    }

    #[test]
    fn set_field_raises_the_level_and_is_kept() {
        let items = build_items(Some("text"));
        let encoded = Encoded::from_value(&items);
        assert_eq!(encoded.level, FeatureLevel::LEVEL_3);
        assert_eq!(encoded.decode_strictly::<[Item; 2]>().unwrap(), items);
        assert_eq!(decode_message::<[Item; 2]>(&encode_message(&items)).unwrap(), items);
    }

    #[test]
    #[should_panic(expected = "needs `Encoded`")]
    fn encoding_without_a_level_never_drops_a_set_field() {
        encode(&build_items(Some("text")));
    }

    #[test]
    fn unset_field_of_the_next_release_changes_neither_the_length_nor_the_value() {
        let later = LaterItem::<99> { number: 1, label: Some("text".into()), width: 0 };
        let item = Item { number: 1, label: later.label.clone() };
        assert_eq!(measure_encoded_size(&later), measure_encoded_size(&item));
        assert_eq!(Encoded::from_value(&later).decode_strictly::<Item>().unwrap(), item);
        assert_eq!(Encoded::from_value(&item).decode_strictly::<LaterItem<99>>().unwrap(), later);
    }

    #[test]
    fn unknown_field_or_level_is_refused() {
        let encoded = Encoded::from_value(&[LaterItem::<3> { number: 1, label: None, width: 4 }]);
        let result = encoded.decode_strictly::<[Item; 1]>();
        assert!(matches!(result, Err(DecodeError::UnknownFields(1))), "{result:?}");
        let level = FeatureLevel(FeatureLevel::MAX.0 + 1);
        let result = Encoded { level, ..encoded }.decode::<[Item; 1]>();
        assert!(matches!(result, Err(DecodeError::UnsupportedLevel(_))), "{result:?}");
    }
}
