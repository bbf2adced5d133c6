//! Writes to a pipe without a copy under the pipe's mutex, on which its reader would spin.
//!
//! `vmsplice` passes references to pages, which the reader can keep for any time. The bytes are
//! therefore copied to pages that are never written again.

use std::fs::File;
use std::io::{self, Write};

use bytes::Bytes;
use rustix::pipe::{IoSliceRaw, SpliceFlags, vmsplice};

use crate::HugePageBuffer;

const BUFFER_BYTES: usize = 2 << 20;

/// The write end of a pipe.
pub struct PipeWriter {
    pipe: File,
    buffer: HugePageBuffer,
    /// The pipe has the bytes of `buffer` before this offset.
    offset: usize,
}

impl PipeWriter {
    /// Wraps `pipe`.
    pub fn new(pipe: File) -> Self {
        Self { pipe, buffer: HugePageBuffer::default(), offset: BUFFER_BYTES }
    }

    /// Writes all of `blocks`.
    pub fn write_blocks(&mut self, blocks: &[Bytes]) -> io::Result<()> {
        let mut end = self.offset;
        for part in blocks.iter().flat_map(|block| block.chunks(BUFFER_BYTES)) {
            if end + part.len() > BUFFER_BYTES {
                self.send_bytes(end)?;
                self.buffer = HugePageBuffer::default();
                self.buffer.ensure_length(BUFFER_BYTES)?;
                (self.offset, end) = (0, 0);
            }
            self.buffer.as_mut()[end..][..part.len()].copy_from_slice(part);
            end += part.len();
        }
        self.send_bytes(end)
    }

    #[expect(unsafe_code, reason = "`vmsplice` writes to memory if it is given a read end")]
    fn send_bytes(&mut self, end: usize) -> io::Result<()> {
        while self.offset < end {
            let bytes = &self.buffer.as_ref()[self.offset..end];
            let slices = [IoSliceRaw::from_slice(bytes)];
            // SAFETY: `pipe` is a write end, and these bytes are not modified before they are unmapped.
            match unsafe { vmsplice(&self.pipe, &slices, SpliceFlags::empty()) } {
                Ok(byte_count) => self.offset += byte_count,
                // Some container runtimes deny the call. Any other error is repeated by the write.
                Err(_) => self.pipe.write_all(bytes).map(|()| self.offset = end)?,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::fd::OwnedFd;

    use rustix::pipe::splice;

    use super::*;

    #[test]
    fn pages_that_the_reader_has_spliced_onward_keep_their_bytes() {
        let ((mut output, input), (mut kept, keeper)) = (io::pipe().unwrap(), io::pipe().unwrap());
        let blocks = Vec::from_iter((1..100).map(|value| Bytes::from(vec![value; 60_001])));
        let expected = blocks.concat();
        let writer = std::thread::spawn(move || {
            let mut writer = PipeWriter::new(OwnedFd::from(input).into());
            blocks.chunks(7).for_each(|batch| writer.write_blocks(batch).unwrap());
        });
        let kept_bytes = splice(&output, None, &keeper, None, 8192, SpliceFlags::empty()).unwrap();
        let mut actual = vec![0; kept_bytes];
        output.read_to_end(&mut actual).unwrap();
        writer.join().unwrap();
        kept.read_exact(&mut actual[..kept_bytes]).unwrap();
        assert!(actual == expected);
    }
}
