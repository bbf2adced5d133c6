//! The binary encodings of messages and of stored values.
//!
//! - [`encode_message`]: a struct may gain fields with `#[serde(default)]` at its end, and an enum
//!   may gain variants at its end.
//! - [`encode`] and [`encode_record`]: fields have no tags or lengths, so a stored type may only
//!   gain enum variants at its end, even if it is also part of a message.

mod message;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::message::{decode_message, encode_message, encode_message_into, has_unknown_variant};
pub(crate) use self::message::{hash_bytes, id_bytes};

/// The wire protocol version, negotiated in the TLS handshake. New fields and variants keep it.
pub const PROTOCOL_VERSION: u8 = 5;
/// The version of every record that this release writes. It reads version 2 too. Later
/// additions raise [`crate::FeatureLevel::MAX`] instead, so that a downgrade stays possible.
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
}

/// Appends the storage encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    *buffer = postcard::to_extend(value, std::mem::take(buffer))
        .expect("encoding into a Vec cannot fail");
}

/// Returns the storage encoding of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    encode_into(value, &mut buffer);
    buffer
}

/// Decodes a stored value that fills `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::TrailingBytes(rest.len())),
    }
}

/// Encodes `value` for the disk: the format version, the value, and a checksum of both.
pub fn encode_record<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut record = vec![DISK_FORMAT_VERSION];
    encode_into(value, &mut record);
    let checksum = blake3::hash(&record);
    record.extend_from_slice(&checksum.as_bytes()[..CHECKSUM_BYTES]);
    record
}

/// Decodes the output of [`encode_record`].
pub fn decode_record<T: DeserializeOwned>(record: &[u8]) -> Result<T, DecodeError> {
    match record.split_last_chunk::<CHECKSUM_BYTES>() {
        Some((body @ [version, value @ ..], checksum))
            if blake3::hash(body).as_bytes().starts_with(checksum) =>
        {
            if *version > DISK_FORMAT_VERSION {
                return Err(DecodeError::UnsupportedFormat(*version));
            }
            decode(value)
        }
        _ => Err(DecodeError::ChecksumMismatch),
    }
}
