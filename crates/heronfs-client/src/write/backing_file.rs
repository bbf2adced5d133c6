//! A caller's own copy of the content of an upload, from which the upload reads its backlog.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use heronfs_proto::BLOCK_BYTES;
use heronfs_transfer::PooledBuffer;
use parking_lot::Mutex;

use super::chunk_buffer::ChunkBuffer;

/// A file that has the start of an upload's content, each byte at its own offset. It saves the upload
/// a second copy in temporary files; see [`crate::Upload::with_backing_file`]. Clones share their state.
#[derive(Clone)]
pub struct BackingFile {
    file: Arc<dyn FileExt + Send + Sync>,
    state: Arc<Mutex<BackingState>>,
}

#[derive(Default)]
struct BackingState {
    length: u64,
    /// By block index.
    is_discarded: Vec<bool>,
}

/// A chunk that is read again from a [`BackingFile`].
pub(super) struct BackedChunk {
    backing_file: BackingFile,
    offset: u64,
    length: usize,
    /// The CRC-32 of each block.
    checksums: Vec<u32>,
}

impl BackingFile {
    /// Wraps `file`, which so far has none of the content. A hole, or its end, reads as zeros.
    pub fn new(file: Arc<dyn FileExt + Send + Sync>) -> Self {
        Self { file, state: Arc::default() }
    }

    /// Declares that the file has the first `length` bytes of the content.
    pub fn set_length(&self, length: u64) {
        self.state.lock().length = length;
    }

    /// Must precede a change of `range` in the file. The blob may then get any bytes in the blocks of
    /// 64 KiB that overlap it, so no version may use them.
    pub fn discard_range(&self, range: Range<u64>) {
        let mut state = self.state.lock();
        let end = range.end.min(state.length);
        if range.start < end {
            let blocks = range.start as usize / BLOCK_BYTES..(end as usize).div_ceil(BLOCK_BYTES);
            let block_count = state.is_discarded.len().max(blocks.end);
            state.is_discarded.resize(block_count, false);
            state.is_discarded[blocks].fill(true);
        }
    }

    pub(super) fn get_length(&self) -> u64 {
        self.state.lock().length
    }

    /// Describes the chunk `data`, which the file has at `offset`.
    pub(super) fn describe_chunk(self, offset: u64, data: &[u8]) -> BackedChunk {
        let checksums = data.chunks(BLOCK_BYTES).map(crc32fast::hash).collect();
        BackedChunk { backing_file: self, offset, length: data.len(), checksums }
    }
}

impl BackedChunk {
    /// Reads the chunk into `buffer`. This blocks. It fails if a block that is not discarded differs.
    pub fn read_data(self, mut buffer: PooledBuffer) -> io::Result<ChunkBuffer> {
        let BackingFile { file, state } = &self.backing_file;
        buffer.bytes.resize(self.length, 0);
        let mut read_bytes = 0;
        while read_bytes < self.length {
            match file.read_at(&mut buffer.bytes[read_bytes..], self.offset + read_bytes as u64)? {
                0 => break,
                byte_count => read_bytes += byte_count,
            }
        }
        buffer.bytes[read_bytes..].fill(0);
        let blocks = buffer.bytes.chunks(BLOCK_BYTES).zip(self.offset as usize / BLOCK_BYTES..);
        for ((block, index), checksum) in blocks.zip(self.checksums) {
            if crc32fast::hash(block) != checksum
                && state.lock().is_discarded.get(index) != Some(&true)
            {
                return Err(io::Error::other(format!("block {index} has changed")));
            }
        }
        Ok(ChunkBuffer::Pooled(buffer))
    }
}

#[cfg(test)]
mod tests {
    use heronfs_transfer::BufferPool;

    use super::*;

    #[test]
    fn only_discarded_blocks_may_change() {
        let (file, data) = (Arc::new(tempfile::tempfile().unwrap()), vec![7; 3 * BLOCK_BYTES]);
        let (backing_file, block_length) = (BackingFile::new(file.clone()), BLOCK_BYTES as u64);
        file.write_all_at(&data, block_length).unwrap();
        backing_file.set_length(4 * block_length);
        let read_chunk = || {
            let chunk = backing_file.clone().describe_chunk(block_length, &data);
            chunk.read_data(BufferPool::default().take_buffer())
        };
        assert_eq!(read_chunk().unwrap().as_ref(), data);

        backing_file.discard_range(3 * block_length + 1..u64::MAX);
        file.set_len(3 * block_length + 1).unwrap();
        assert_eq!(read_chunk().unwrap().as_ref()[..2 * BLOCK_BYTES], data[..2 * BLOCK_BYTES]);
        file.write_all_at(&[8], 3 * block_length - 1).unwrap();
        assert!(read_chunk().is_err());
    }
}
