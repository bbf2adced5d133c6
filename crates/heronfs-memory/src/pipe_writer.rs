//! Writes to a pipe without a copy under the pipe's mutex, on which its reader would spin.

use std::fs::File;
use std::io::{self, Write};
use std::sync::atomic::Ordering;

use bytes::{Buf, Bytes};
use heronfs_proto::BLOCK_BYTES;
use rustix::pipe::{IoSliceRaw, SpliceFlags, vmsplice};

use crate::output_buffer::{PIPE_WRITER_COUNT, SingleUseBuffer, is_single_use};

/// `UIO_MAXIOV`.
const MAX_SLICE_COUNT: usize = 1024;

/// The write end of a pipe. It copies only those blocks that are not in a [`crate::OutputBuffer`] from
/// its own lifetime.
pub struct PipeWriter(File);

impl PipeWriter {
    /// Wraps `pipe`.
    pub fn new(pipe: File) -> Self {
        PIPE_WRITER_COUNT.fetch_add(1, Ordering::Relaxed);
        Self(pipe)
    }

    /// Writes all of `blocks`.
    pub fn write_blocks(&mut self, blocks: &[Bytes]) -> io::Result<()> {
        let mut parts = Vec::with_capacity(blocks.len());
        for block in blocks.iter().filter(|block| !block.is_empty()) {
            if is_single_use(block) {
                parts.push(block.clone());
                continue;
            }
            for part in block.chunks(BLOCK_BYTES) {
                let mut buffer = SingleUseBuffer::allocate(part.len())?;
                buffer.as_mut().copy_from_slice(part);
                parts.push(Bytes::from_owner(buffer));
            }
        }
        parts.chunks_mut(MAX_SLICE_COUNT).try_for_each(|parts| self.send_parts(parts))
    }

    #[expect(unsafe_code, reason = "`vmsplice` writes to memory if it is given a read end")]
    fn send_parts(&mut self, mut parts: &mut [Bytes]) -> io::Result<()> {
        while !parts.is_empty() {
            let slices = Vec::from_iter(parts.iter().map(|part| IoSliceRaw::from_slice(part)));
            // SAFETY: this is a write end, and the pages of `parts` are never written again.
            let Ok(mut byte_count) = (unsafe { vmsplice(&self.0, &slices, SpliceFlags::empty()) })
            else {
                // Some container runtimes deny the call. Any other error is repeated by the write.
                return parts.iter().try_for_each(|part| self.0.write_all(part));
            };
            while parts.first().is_some_and(|part| part.len() <= byte_count) {
                byte_count -= parts[0].len();
                parts = &mut parts[1..];
            }
            parts.iter_mut().take(1).for_each(|part| part.advance(byte_count));
        }
        Ok(())
    }
}

impl Drop for PipeWriter {
    fn drop(&mut self) {
        PIPE_WRITER_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::fd::OwnedFd;

    use rustix::pipe::splice;

    use super::*;
    use crate::{BlockBuffer, OutputBuffer};

    /// Writes the blocks of `create_block`, each batch after the previous one is dropped.
    fn check_spliced_pages(create_block: fn(u8) -> Bytes) {
        let ((mut output, input), (mut kept, keeper)) = (io::pipe().unwrap(), io::pipe().unwrap());
        let writer = std::thread::spawn(move || {
            let (mut writer, mut expected) = (PipeWriter::new(OwnedFd::from(input).into()), vec![]);
            for values in Vec::from_iter(1..100).chunks(7) {
                let batch = Vec::from_iter(values.iter().copied().map(create_block));
                writer.write_blocks(&batch).unwrap();
                expected.extend(batch.concat());
            }
            expected
        });
        let kept_bytes = splice(&output, None, &keeper, None, 8192, SpliceFlags::empty()).unwrap();
        let mut actual = vec![0; kept_bytes];
        output.read_to_end(&mut actual).unwrap();
        let expected = writer.join().unwrap();
        kept.read_exact(&mut actual[..kept_bytes]).unwrap();
        assert!(actual == expected);
    }

    #[test]
    fn pages_that_the_reader_has_spliced_onward_keep_their_bytes() {
        check_spliced_pages(|value| Bytes::from(vec![value; 60_001]));
        check_spliced_pages(|value| {
            let mut buffer = BlockBuffer::allocate().unwrap();
            buffer.as_mut().fill(value);
            buffer.freeze()
        });
    }

    #[test]
    fn output_buffers_need_no_copy_and_keep_their_bytes() {
        check_spliced_pages(|value| {
            let mut buffer = OutputBuffer::allocate().unwrap();
            buffer.as_mut().fill(value);
            let block = buffer.freeze().slice(usize::from(value)..);
            assert!(is_single_use(&block));
            block
        });
    }
}
