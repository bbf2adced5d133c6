//! The binary encodings of messages and of stored values.
//!
//! - [`encode_message`]: a struct may gain fields with `#[serde(default)]` at its end, and an enum
//!   may gain variants at its end.
//! - [`Encoded`]: a struct may gain fields that are marked with [`Since`] at its end, and an enum
//!   may gain variants at its end.
//! - [`encode`] and [`encode_record`]: fields have no tags or lengths, so only an enum may grow.

mod extensible;
pub(crate) mod format;
mod message;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::extensible::{Encoded, Since, measure_encoded_size};
use self::format::Format;
pub use self::message::{decode_message, encode_message, encode_message_into, has_unknown_variant};
pub(crate) use self::message::{hash_bytes, id_bytes};
use crate::FeatureLevel;

/// The wire protocol version, negotiated in the TLS handshake. New fields and variants keep it.
pub const PROTOCOL_VERSION: u8 = 5;
/// The version of the records of [`encode_record`]. This release reads version 2 too. Later
/// additions raise [`FeatureLevel::MAX`] instead, so that a downgrade stays possible.
pub const DISK_FORMAT_VERSION: u8 = 3;

const CHECKSUM_BYTES: usize = 8;

/// The bytes are not a valid encoding.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// The bytes do not match the type.
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    /// The bytes do not match the message type, or contain a variant of a later release.
    #[error("cannot decode the message: {0}")]
    MalformedMessage(#[from] postbag::Error),
    /// A complete value is followed by more bytes.
    #[error("{0} bytes follow the encoded value")]
    TrailingBytes(usize),
    /// A disk record is truncated or corrupt.
    #[error("record checksum does not match")]
    ChecksumMismatch,
    /// A later release wrote the record.
    #[error(
        "disk format is {0}, but this release reads format {DISK_FORMAT_VERSION}; upgrade heronfs"
    )]
    UnsupportedFormat(u8),
    /// The value was stored at a feature level of a later release.
    #[error("the value needs feature level {0}, but this release supports level {max}; upgrade heronfs", max = FeatureLevel::MAX)]
    UnsupportedLevel(FeatureLevel),
    /// The value has this many bytes of fields that its type lacks.
    #[error("{0} bytes belong to fields that this release does not know; upgrade heronfs")]
    UnknownFields(usize),
}

fn encode_after<T: Serialize + ?Sized>(value: &T, prefix: Vec<u8>) -> Vec<u8> {
    let _guard = Format::Base.enter();
    postcard::to_extend(value, prefix).expect("a value with a set `Since` field needs `Encoded`")
}

/// Returns the storage encoding of `value`. Panics if a [`Since`] field of it is set.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_after(value, Vec::new())
}

/// Decodes a stored value that fills `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let _guard = Format::Base.enter();
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::TrailingBytes(rest.len())),
    }
}

/// Encodes `value` for the disk: the format version, the value, and a checksum of both.
pub fn encode_record<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_versioned_record(DISK_FORMAT_VERSION, value)
}

/// Like [`encode_record`], with `version` as the format version.
pub fn encode_versioned_record<T: Serialize + ?Sized>(version: u8, value: &T) -> Vec<u8> {
    let mut record = encode_after(value, vec![version]);
    let checksum = blake3::hash(&record);
    record.extend_from_slice(&checksum.as_bytes()[..CHECKSUM_BYTES]);
    record
}

/// Decodes the output of [`encode_record`].
pub fn decode_record<T: DeserializeOwned>(record: &[u8]) -> Result<T, DecodeError> {
    match split_record(record)? {
        (..=DISK_FORMAT_VERSION, value) => decode(value),
        (version, _) => Err(DecodeError::UnsupportedFormat(version)),
    }
}

/// Verifies the checksum of `record`, and returns its format version and its encoded value.
pub fn split_record(record: &[u8]) -> Result<(u8, &[u8]), DecodeError> {
    match record.split_last_chunk::<CHECKSUM_BYTES>() {
        Some((body @ [version, value @ ..], checksum))
            if blake3::hash(body).as_bytes().starts_with(checksum) =>
        {
            Ok((*version, value))
        }
        _ => Err(DecodeError::ChecksumMismatch),
    }
}
