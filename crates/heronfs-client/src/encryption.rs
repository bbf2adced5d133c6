//! The encryption of blobs, with AES-256 in counter mode (`journal/encryption.md`).
//!
//! The counter block for a byte is the index of its 64 KiB block in the stored order, in 96 bits, and
//! then in 32 bits the index of its AES block within that, plus 2. That is the keystream of AES-GCM with
//! the block index as the nonce. The hash tree authenticates the ciphertext, so there is no tag.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use aws_lc_rs::cipher::{
    AES_256, EncryptingKey, EncryptionContext, StreamingEncryptingKey, UnboundCipherKey,
};
use bytes::Bytes;
use heronfs_cache::Cipher;
use heronfs_memory::OutputBuffer;
use heronfs_proto::BLOCK_BYTES;
use heronfs_proto::index::BlobKey;

const AES_BLOCK_BYTES: usize = 16;
/// GCM reserves the counters below this one for its tag.
const FIRST_COUNTER: u32 = 2;
const VALID_ARGUMENTS: &str = "the key, the counter and the buffers have the right lengths";

/// Returns a key from the kernel's random generator.
pub(crate) fn generate_key() -> io::Result<BlobKey> {
    let mut key = BlobKey([0; 32]);
    getrandom::fill(&mut key.0)?;
    Ok(key)
}

/// aws-lc uses the 512-bit AES instructions only for GCM. With them GCM is twice as fast as CTR,
/// although it also computes a tag, which is discarded.
fn is_gcm_faster() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("vaes") && is_x86_feature_detected!("avx512vl");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

fn build_gcm_arguments(key: &BlobKey, block_index: u64) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&AES_256_GCM, &key.0).expect(VALID_ARGUMENTS);
    let nonce = *u128::from(block_index).to_be_bytes().last_chunk().expect(VALID_ARGUMENTS);
    (LessSafeKey::new(key), Nonce::assume_unique_for_key(nonce))
}

/// `offset` is that of an AES block within the block `block_index`.
fn build_ctr_arguments(
    key: &BlobKey,
    block_index: u64,
    offset: usize,
) -> (UnboundCipherKey, EncryptionContext) {
    let counter = FIRST_COUNTER + (offset / AES_BLOCK_BYTES) as u32;
    let counter_block = (u128::from(block_index) << 32 | u128::from(counter)).to_be_bytes();
    let key = UnboundCipherKey::new(&AES_256, &key.0).expect(VALID_ARGUMENTS);
    (key, EncryptionContext::Iv128(counter_block.into()))
}

/// Encrypts the stored block `block_index` in place. No ciphertext may leave the process if other
/// bytes were encrypted with the same `key` and `block_index`.
pub(crate) fn encrypt_block(key: &BlobKey, block_index: u64, block: &mut [u8]) {
    assert!(block.len() <= BLOCK_BYTES, "a block has {} bytes", block.len());
    if is_gcm_faster() {
        let (key, nonce) = build_gcm_arguments(key, block_index);
        let _tag =
            key.seal_in_place_separate_tag(nonce, Aad::empty(), block).expect(VALID_ARGUMENTS);
    } else {
        encrypt_block_with_ctr(key, block_index, block);
    }
}

fn encrypt_block_with_ctr(key: &BlobKey, block_index: u64, block: &mut [u8]) {
    let (key, context) = build_ctr_arguments(key, block_index, 0);
    let result = EncryptingKey::ctr(key).and_then(|key| key.less_safe_encrypt(block, context));
    result.expect(VALID_ARGUMENTS);
}

/// Returns the function that decrypts the blocks of the blob of `key` in place. In counter mode, that is
/// the same as their encryption.
pub(crate) fn create_cipher(key: BlobKey) -> Cipher {
    Arc::new(move |block_index, block| encrypt_block(&key, block_index.into(), block))
}

/// Returns `range` of the plaintext of the verified, stored block `block_index`. Without a `key`, the
/// blob is plaintext. `block` stays ciphertext, because caches and other readers share it.
pub(crate) fn decrypt_block(
    key: Option<&BlobKey>,
    block_index: u64,
    block: &Bytes,
    range: Range<usize>,
) -> Bytes {
    let Some(key) = key else { return block.slice(range) };
    let offset = range.start - range.start % AES_BLOCK_BYTES;
    let input = &block[offset..range.end];
    // aws-lc requires an `output` of whole AES blocks for CTR.
    let decrypt_into = |output: &mut [u8]| {
        if offset == 0 && is_gcm_faster() {
            let (key, nonce) = build_gcm_arguments(key, block_index);
            let (output, tag) = (&mut output[..input.len()], &mut [0; MAX_TAG_LEN]);
            key.seal_out_of_place_scatter(nonce, Aad::empty(), input, output, &[], tag)
        } else {
            let (key, context) = build_ctr_arguments(key, block_index, offset);
            StreamingEncryptingKey::less_safe_ctr(key, context)
                .and_then(|mut key| key.less_safe_update(input, output).map(drop))
        }
        .expect(VALID_ARGUMENTS);
    };
    let plaintext = match (input.len() == BLOCK_BYTES).then(OutputBuffer::allocate) {
        Some(Ok(mut buffer)) => {
            decrypt_into(buffer.as_mut());
            buffer.freeze()
        }
        _ => {
            let mut buffer = vec![0; input.len().next_multiple_of(AES_BLOCK_BYTES)];
            decrypt_into(&mut buffer);
            buffer.truncate(input.len());
            buffer.into()
        }
    };
    if offset == range.start { plaintext } else { plaintext.slice(range.start - offset..) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn build_key() -> BlobKey {
        BlobKey(std::array::from_fn(|index| index as u8))
    }

    /// The expected value is the output of `openssl enc -aes-256-ctr` for the documented counter block.
    #[test]
    fn stored_format_is_aes_256_ctr_on_every_processor() {
        for encrypt in [encrypt_block, encrypt_block_with_ctr] {
            let mut block = [0; 32];
            encrypt(&build_key(), 0x01_0203_0405, &mut block);
            assert_eq!(
                heronfs_proto::Hash(block).to_string(),
                "7703eb55ae584a57e2c55071bf746143cb884d2b89fa206abb1ec8e5bc242311"
            );
        }
    }

    #[test]
    fn each_range_of_a_block_is_decrypted() {
        for length in [1, 15, 16, 17, 4099, BLOCK_BYTES] {
            let plaintext = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            let mut block = plaintext.clone();
            encrypt_block(&build_key(), 7, &mut block);
            let (block, bounds) =
                (Bytes::from(block), [0, 1, 15, 16, 33, 4096, length - 1, length]);
            for range in bounds.iter().flat_map(|&start| bounds.map(|end| start..end)) {
                if !range.is_empty() && range.end <= length {
                    let actual = decrypt_block(Some(&build_key()), 7, &block, range.clone());
                    assert!(actual == plaintext[range.clone()], "{range:?} of {length} bytes");
                }
            }
        }
    }

    #[test]
    fn no_keystream_is_shared_by_two_blocks_or_keys() {
        let mut seen = BTreeSet::new();
        for key in [generate_key().unwrap(), generate_key().unwrap()] {
            for block_index in [0, 1, 2, 1 << 32] {
                let mut block = vec![0; BLOCK_BYTES];
                encrypt_block(&key, block_index, &mut block);
                assert!(block.chunks(AES_BLOCK_BYTES).all(|bytes| seen.insert(bytes.to_vec())));
            }
        }
    }

    #[test]
    fn debug_output_omits_the_key() {
        assert_eq!(format!("{:?}", build_key()), "BlobKey(..)");
    }
}
