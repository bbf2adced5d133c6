//! Memory for the read of a whole chunk.
//!
//! A disk request has at most about 128 physically contiguous pieces. In huge pages a 4 MiB chunk
//! therefore takes 4 requests of the usual 1,280 KiB, and in small pages it takes 9.

use std::io;
use std::sync::{Arc, Weak};

use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const MAX_FREE_BUFFERS: usize = 4;

type FreeList = Mutex<Vec<MmapMut>>;

/// The list lives as long as any buffer, so an idle peer holds no memory.
static FREE_LIST: Mutex<Weak<FreeList>> = Mutex::new(Weak::new());

/// Bytes with arbitrary content that start at a huge page.
pub(crate) struct ReadBuffer {
    /// `None` only while the buffer is dropped.
    mapping: Option<MmapMut>,
    offset: usize,
    free_list: Arc<FreeList>,
}

impl ReadBuffer {
    /// Returns a buffer of at least `length` bytes.
    pub fn allocate(length: usize) -> io::Result<Self> {
        let free_list = {
            let mut shared_list = FREE_LIST.lock();
            let free_list = shared_list.upgrade().unwrap_or_default();
            *shared_list = Arc::downgrade(&free_list);
            free_list
        };
        let get_offset = |mapping: &MmapMut| mapping.as_ptr().align_offset(HUGE_PAGE_BYTES);
        let reused = free_list.lock().pop().filter(|it| it.len() >= length + HUGE_PAGE_BYTES);
        let mapping = match reused {
            Some(mapping) => mapping,
            None => {
                let mapping = MmapMut::map_anon(length + HUGE_PAGE_BYTES)?;
                let huge_bytes = length - length % HUGE_PAGE_BYTES;
                // Small pages work too, if the kernel has no huge ones.
                let _ = mapping.advise_range(Advice::HugePage, get_offset(&mapping), huge_bytes);
                mapping
            }
        };
        Ok(Self { offset: get_offset(&mapping), mapping: Some(mapping), free_list })
    }
}

impl AsRef<[u8]> for ReadBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.mapping.as_ref().expect("the buffer is not dropped")[self.offset..]
    }
}

impl AsMut<[u8]> for ReadBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.mapping.as_mut().expect("the buffer is not dropped")[self.offset..]
    }
}

impl Drop for ReadBuffer {
    fn drop(&mut self) {
        let mut free_list = self.free_list.lock();
        if free_list.len() < MAX_FREE_BUFFERS {
            free_list.extend(self.mapping.take());
        }
    }
}
