//! Memory for the read of a whole chunk.
//!
//! A disk request has at most about 128 physically contiguous pieces. In huge pages a 4 MiB chunk
//! therefore takes 4 requests of the usual 1,280 KiB, and in small pages it takes 9.

use std::io;

use memmap2::{Advice, MmapMut};

use crate::buffer_pool::Buffer;

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Bytes with arbitrary content that start at a huge page. The default is empty.
#[derive(Default)]
pub struct HugePageBuffer {
    mapping: Option<MmapMut>,
    offset: usize,
}

impl HugePageBuffer {
    /// Replaces the buffer if it has fewer than `length` bytes.
    pub fn ensure_length(&mut self, length: usize) -> io::Result<()> {
        if self.as_ref().len() < length {
            let mapping = MmapMut::map_anon(length + HUGE_PAGE_BYTES)?;
            let offset = mapping.as_ptr().align_offset(HUGE_PAGE_BYTES);
            // Small pages work too, if the kernel has no huge ones.
            let _ =
                mapping.advise_range(Advice::HugePage, offset, length - length % HUGE_PAGE_BYTES);
            *self = Self { mapping: Some(mapping), offset };
        }
        Ok(())
    }
}

impl Buffer for HugePageBuffer {
    /// The padding for the alignment is never touched, so it does not count.
    fn get_capacity(&self) -> usize {
        self.mapping.as_ref().map_or(0, |mapping| mapping.len() - HUGE_PAGE_BYTES)
    }
}

impl AsRef<[u8]> for HugePageBuffer {
    fn as_ref(&self) -> &[u8] {
        self.mapping.as_ref().map_or(&[], |mapping| &mapping[self.offset..])
    }
}

impl AsMut<[u8]> for HugePageBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        self.mapping.as_mut().map_or(&mut [], |mapping| &mut mapping[self.offset..])
    }
}
