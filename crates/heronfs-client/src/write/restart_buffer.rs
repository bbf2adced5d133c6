//! The first stored chunks of a stream, which let it change its blob once it turns out to be long.
//!
//! The choice of a blob takes several round trips, which a short stream must not wait for. A chunk's
//! ciphertext and hashes do not depend on its blob, so the same chunks can be sent to another one.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use heronfs_proto::{BootTime, CHUNKS_PER_SEGMENT};
use heronfs_transfer::{UPLOAD_WINDOW_BYTES, Window};

use super::chunk::HashedChunk;

/// A producer that takes longer for a segment is hardly faster than one chain, and may have paused.
const MAX_AGE: Duration = Duration::from_secs(3);

/// A restart sends at most this many stored chunks again.
const MAX_CHUNK_COUNT: usize = CHUNKS_PER_SEGMENT as usize / 4;

/// Bounds the bytes in all [`RestartBuffer`]s of a client.
pub(super) struct RestartWindow(Arc<Window>);

impl Default for RestartWindow {
    fn default() -> Self {
        Self(Window::new(UPLOAD_WINDOW_BYTES))
    }
}

/// Has every stored chunk of an upload.
pub(super) struct RestartBuffer {
    pub chunks: Vec<HashedChunk>,
    expires_at: BootTime,
}

impl RestartBuffer {
    pub fn new(now: BootTime) -> Self {
        Self { chunks: Vec::new(), expires_at: now + MAX_AGE }
    }

    pub fn is_expired(&self, now: BootTime) -> bool {
        self.expires_at <= now
    }

    /// Moves `chunk` from the upload window to `window`, or gives up if that or the buffer is full.
    pub fn add_chunk(mut self, mut chunk: HashedChunk, window: &RestartWindow) -> Option<Self> {
        chunk.permits._window = window.0.acquire_bytes(chunk.data.len()).now_or_never()?;
        self.chunks.push(chunk);
        (self.chunks.len() <= MAX_CHUNK_COUNT).then_some(self)
    }
}
