//! Reads the input of a large upload on its own thread.
//!
//! A chunk lasts 3.5 ms on a link of 10 Gbit/s. On a busy host, its copy and the handovers to a blocking
//! thread and back take longer, and a pipe's producer waits during those handovers.

use std::fs::File;
use std::io::{self, Read};
use std::sync::Arc;
use std::thread;

use heronfs_transfer::BufferPool;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};

use super::chunk_buffer::ChunkBuffer;

/// The window does not count the chunks of a reader, so only this many exist. More uploads overlap anyway.
static READER_PERMITS: Semaphore = Semaphore::const_new(2);

/// The thread is at most two chunks ahead, and ends with its current read once this is dropped.
pub(super) struct InputReader {
    chunks: mpsc::Receiver<io::Result<ChunkBuffer>>,
    _permit: SemaphorePermit<'static>,
}

impl InputReader {
    /// Starts to read the rest of `file`, or returns `None` without a permit or a thread. The thread is
    /// not one of the runtime, whose shutdown would wait for a silent pipe.
    pub fn try_spawn(
        file: Arc<File>,
        buffers: Arc<BufferPool>,
        chunk_bytes: usize,
    ) -> Option<Self> {
        let (_permit, (sender, chunks)) = (READER_PERMITS.try_acquire().ok()?, mpsc::channel(1));
        let read_chunks = move || {
            loop {
                let mut buffer = ChunkBuffer::default();
                buffer.reserve_chunk(&buffers, chunk_bytes);
                let result = (&*file).take(chunk_bytes as u64).read_to_end(buffer.get_bytes_mut());
                let is_full = result.as_ref().is_ok_and(|&length| length == chunk_bytes);
                if sender.blocking_send(result.map(|_| buffer)).is_err() || !is_full {
                    return;
                }
            }
        };
        thread::Builder::new().name("upload-input".to_owned()).spawn(read_chunks).ok()?;
        Some(Self { chunks, _permit })
    }

    /// Returns the next chunk. The last one is short or empty, and a call after it fails.
    pub async fn read_chunk(&mut self) -> io::Result<ChunkBuffer> {
        self.chunks.recv().await.ok_or_else(|| io::Error::other("its reader has ended"))?
    }
}

#[cfg(test)]
mod tests {
    use std::io::Seek;
    use std::os::unix::fs::FileExt;

    use super::*;

    #[tokio::test]
    async fn two_readers_read_two_chunks_ahead_until_a_short_one() {
        let spawn_reader = || {
            let file = Arc::new(tempfile::tempfile().unwrap());
            file.write_all_at(b"aabbccd", 0).unwrap();
            InputReader::try_spawn(file.clone(), Arc::default(), 2).map(|reader| (reader, file))
        };
        let [(mut reader, file), other] = [(); 2].map(|()| spawn_reader().unwrap());
        assert!(spawn_reader().is_none());
        drop(other);
        assert!(spawn_reader().is_some());

        while (&*file).stream_position().unwrap() < 4 {
            thread::yield_now();
        }
        assert_eq!((&*file).stream_position().unwrap(), 4);
        for expected in [&b"aa"[..], b"bb", b"cc", b"d"] {
            assert_eq!(reader.read_chunk().await.unwrap().as_ref(), expected);
        }
        assert!(reader.read_chunk().await.is_err());
    }
}
