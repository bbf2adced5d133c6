//! The key with which the chunks of one blob are encrypted.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A random AES-256 key. Only the writer, the index and readers with a grant ever have it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobKey(pub [u8; 32]);

/// Omits the key, because requests and replies appear in logs and in errors.
impl fmt::Debug for BlobKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BlobKey(..)")
    }
}
