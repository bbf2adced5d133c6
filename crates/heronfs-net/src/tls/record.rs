//! The protection of TLS 1.3 records in one direction (RFC 8446, section 5.2).
//!
//! Encryption works in place, because AES-GCM from memory that is not cached is slower than a copy
//! and AES-GCM on the copy (journal/transport.md).

use aws_lc_rs::aead::{AES_128_GCM, AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::crypto::cipher::{self, Iv, make_tls13_aad};
use rustls::{ConnectionTrafficSecrets, ContentType, Error};

pub(super) const HEADER_BYTES: usize = 5;
pub(super) const TAG_BYTES: usize = 16;
pub(super) const MAX_CONTENT_BYTES: usize = 16 << 10;
/// The header, the content type and the tag.
pub(super) const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + TAG_BYTES;
/// The limit on the length field of a protected record.
const MAX_CIPHERTEXT_BYTES: usize = MAX_CONTENT_BYTES + 256;

/// A `KeyUpdate` message that does not request an update of the other direction.
pub(super) const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
pub(super) const CLOSE_NOTIFY: &[u8] = &[1, 0];

/// Returns the length of the first record of `bytes`, header included, if it is complete.
pub(super) fn get_record_length(bytes: &[u8]) -> Result<Option<usize>, Error> {
    let Some(&[.., high, low]) = bytes.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    match usize::from(u16::from_be_bytes([high, low])) {
        length if length > MAX_CIPHERTEXT_BYTES => Err(Error::PeerSentOversizedRecord),
        length => Ok(Some(HEADER_BYTES + length).filter(|&total| total <= bytes.len())),
    }
}

/// One traffic key and the sequence number of its next record.
pub(super) struct RecordCipher {
    key: LessSafeKey,
    iv: Iv,
    sequence: u64,
}

impl RecordCipher {
    pub fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, Error> {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&AES_256_GCM, key, iv),
            _ => return Err(Error::General("the cipher suite is not AES-GCM".to_owned())),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).map_err(|_| Error::EncryptError)?;
        Ok(Self { key: LessSafeKey::new(key), iv, sequence })
    }

    /// Returns the number of records that this key has protected.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    fn take_nonce(&mut self) -> Nonce {
        let nonce = cipher::Nonce::new(&self.iv, self.sequence);
        self.sequence = self.sequence.strict_add(1);
        Nonce::assume_unique_for_key(nonce.0)
    }

    /// Encrypts in place the record at the end of `buffer`, which starts at `start` with
    /// [`HEADER_BYTES`] of room and then has the content.
    pub fn seal_record(
        &mut self,
        content_type: ContentType,
        buffer: &mut Vec<u8>,
        start: usize,
    ) -> Result<(), Error> {
        buffer.push(content_type.into());
        let (header, plaintext) = buffer[start..].split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&make_tls13_aad(plaintext.len() + TAG_BYTES));
        let nonce = self.take_nonce();
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), plaintext);
        buffer.extend_from_slice(tag.map_err(|_| Error::EncryptError)?.as_ref());
        Ok(())
    }

    /// Decrypts `record` to the start of `output`, or without one in place, after the header.
    /// Returns the type and the length of the content.
    ///
    /// `output` must have at least the length of `record` without the header and the tag.
    pub fn open_record(
        &mut self,
        record: &mut [u8],
        output: Option<&mut [u8]>,
    ) -> Result<(ContentType, usize), Error> {
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        let (ciphertext, tag) =
            body.split_last_chunk_mut::<TAG_BYTES>().ok_or(Error::DecryptError)?;
        let (nonce, aad) = (self.take_nonce(), Aad::from(header));
        let plaintext = match output {
            Some(output) => {
                let output = &mut output[..ciphertext.len()];
                self.key.open_separate_gather(nonce, aad, ciphertext, tag, output).map(|()| output)
            }
            None => self.key.open_in_place_separate_tag(nonce, aad, tag, ciphertext),
        };
        let plaintext = plaintext.map_err(|_| Error::DecryptError)?;
        // The content is followed by its type, and by any number of zeros.
        match plaintext.iter().rposition(|&byte| byte != 0) {
            Some(length @ ..=MAX_CONTENT_BYTES) => Ok((plaintext[length].into(), length)),
            Some(_) => Err(Error::PeerSentOversizedRecord),
            None => Err(rustls::PeerMisbehaved::IllegalTlsInnerPlaintext.into()),
        }
    }
}
