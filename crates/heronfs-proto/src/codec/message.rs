//! The encoding of messages: the Slim format of postbag (`journal/wire-format.md`).
//!
//! Each struct and struct variant states its field count and its length. A decoder therefore skips
//! the fields after those that it knows, and gives missing ones their `#[serde(default)]`.

use bytes::Bytes;
use postbag::cfg::{Slim, Version};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize};

use super::DecodeError;
use super::format::Format;

pub(super) const POSTBAG_FORMAT: Slim =
    Slim::new().with_version(Version::Postbag1).with_header(false);

/// Appends the wire encoding of `message` to `buffer`.
pub fn encode_message_into<T: Serialize + ?Sized>(message: &T, buffer: &mut Vec<u8>) {
    let _guard = Format::Message.enter();
    postbag::serialize(POSTBAG_FORMAT, buffer, message).expect("encoding into a Vec cannot fail");
}

/// Returns the wire encoding of `message`.
pub fn encode_message<T: Serialize + ?Sized>(message: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    encode_message_into(message, &mut buffer);
    buffer
}

/// Decodes a message of this or any other release. An unknown enum variant is an error.
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let _guard = Format::Message.enter();
    Ok(postbag::from_slice(POSTBAG_FORMAT, bytes)?)
}

/// Returns whether `bytes` starts with the index of a variant that the enum `T` does not have.
pub fn has_unknown_variant<T: DeserializeOwned>(bytes: &[u8]) -> bool {
    // The index of a known variant, without its content, decodes or ends early.
    decode_message::<u32>(bytes).is_ok_and(|variant_index| {
        matches!(
            decode_message::<T>(&encode_message(&variant_index)),
            Err(DecodeError::MalformedMessage(postbag::Error::Custom(_)))
        )
    })
}

fn deserialize_byte_string<'de, D: Deserializer<'de>, const LENGTH: usize>(
    deserializer: D,
) -> Result<[u8; LENGTH], D::Error> {
    let bytes = Bytes::deserialize(deserializer)?;
    let build_error = |_| Error::invalid_length(bytes.len(), &format!("{LENGTH} bytes").as_str());
    (*bytes).try_into().map_err(build_error)
}

/// Encodes a hash as one byte string in postbag, which is about 10 times as fast as 32 separate
/// elements, and as a plain array in every other format.
pub(crate) mod hash_bytes {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{Format, deserialize_byte_string};

    pub fn serialize<S: Serializer>(hash: &[u8; 32], serializer: S) -> Result<S::Ok, S::Error> {
        if Format::get_current().is_postbag() {
            serializer.serialize_bytes(hash)
        } else {
            hash.serialize(serializer)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 32], D::Error> {
        if !Format::get_current().is_postbag() {
            return Deserialize::deserialize(deserializer);
        }
        deserialize_byte_string(deserializer)
    }
}

/// Encodes a random ID as one byte string in postbag, and as an integer in every other format.
/// postbag reads each of a varint's 19 bytes through every enclosing struct.
pub(crate) mod id_bytes {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{Format, deserialize_byte_string};

    pub fn serialize<S: Serializer>(id: &u128, serializer: S) -> Result<S::Ok, S::Error> {
        if Format::get_current().is_postbag() {
            serializer.serialize_bytes(&id.to_be_bytes())
        } else {
            serializer.serialize_u128(*id)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u128, D::Error> {
        if !Format::get_current().is_postbag() {
            return Deserialize::deserialize(deserializer);
        }
        deserialize_byte_string(deserializer).map(u128::from_be_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode;
    use crate::{Hash, PeerId};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Old {
        Item { number: u32 },
        List(Vec<Old>),
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum New {
        Item {
            number: u32,
            #[serde(default)]
            label: String,
        },
        List(Vec<New>),
        Hint(u8),
    }

    #[test]
    fn added_field_is_skipped_by_an_old_decoder_and_defaulted_by_a_new_one() {
        let build_new = |label: &str| {
            New::List([1, 2].map(|number| New::Item { number, label: label.into() }).into())
        };
        let old = Old::List([1, 2].map(|number| Old::Item { number }).into());
        assert_eq!(decode_message::<Old>(&encode_message(&build_new("text"))).unwrap(), old);
        assert_eq!(decode_message::<New>(&encode_message(&old)).unwrap(), build_new(""));
    }

    #[test]
    fn only_the_outermost_variant_counts_as_unknown() {
        assert!(has_unknown_variant::<Old>(&encode_message(&New::Hint(1))));
        let nested = encode_message(&New::List(vec![New::Hint(1)]));
        assert!(decode_message::<Old>(&nested).is_err() && !has_unknown_variant::<Old>(&nested));
        assert!(!has_unknown_variant::<Old>(&[]));
    }

    #[test]
    fn hash_has_a_length_prefix_in_a_message_only() {
        let hash = Hash([7; 32]);
        assert_eq!(encode_message(&hash), [&[32], hash.0.as_slice()].concat());
        assert_eq!(decode_message::<Hash>(&encode_message(&hash)).unwrap(), hash);
        assert!(decode_message::<Hash>(&[1, 7]).is_err());
        assert_eq!(encode(&hash), hash.0);
    }

    #[test]
    fn id_is_a_byte_string_in_a_message_only() {
        let id = PeerId(u128::MAX - 7);
        assert_eq!(encode_message(&id), [&[16], id.0.to_be_bytes().as_slice()].concat());
        assert_eq!(decode_message::<PeerId>(&encode_message(&id)).unwrap(), id);
        assert!(decode_message::<PeerId>(&[1, 7]).is_err());
        assert_eq!(encode(&id), encode(&id.0));
    }
}
