//! Memory for blocks.
//!
//! The cache keeps each block for seconds, so a reader touches fresh memory at its link rate. With
//! 4 KiB pages that costs 16 page faults for each block, and delays the exit of the process. Blocks
//! therefore live in slabs of huge pages, and return to a free list.

use std::cmp::Reverse;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use heronfs_proto::BLOCK_BYTES;
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

const SLAB_BYTES: usize = 4 << 20;
/// Less than a huge page, because zeroing one takes longer than a short read.
const FIRST_SLAB_BYTES: usize = 1 << 20;

static HAS_SLAB: AtomicBool = AtomicBool::new(false);
static FREE_SLOTS: Mutex<Vec<&'static mut [u8]>> = Mutex::new(Vec::new());

/// [`BLOCK_BYTES`] of a slab, with arbitrary content. Slabs are never unmapped; the cache and the
/// read-ahead bound their number.
pub struct BlockBuffer(&'static mut [u8]);

impl BlockBuffer {
    /// Returns the most recently freed buffer, or one of a new slab.
    pub fn allocate() -> io::Result<Self> {
        let mut slots = FREE_SLOTS.lock();
        if slots.is_empty() {
            let is_first = !HAS_SLAB.swap(true, Ordering::Relaxed);
            let slab = MmapMut::map_anon(if is_first { FIRST_SLAB_BYTES } else { SLAB_BYTES })?;
            // Small pages work too, if the kernel has no huge ones.
            let _ = slab.advise(Advice::HugePage);
            slots.extend(Box::leak(Box::new(slab)).chunks_exact_mut(BLOCK_BYTES).rev());
        }
        Ok(Self(slots.pop().expect("a slab has slots")))
    }

    /// Makes the buffer immutable and shareable.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

/// Returns the pages of the free buffers to the kernel.
#[expect(unsafe_code, reason = "no safe wrapper of MADV_DONTNEED exists")]
pub fn release_free_buffers() {
    let mut slots = FREE_SLOTS.lock();
    slots.sort_unstable_by_key(|slot| Reverse(slot.as_ptr()));
    // One call for adjacent slots leaves a huge page whole, so its next use is one fault again.
    let is_adjacent =
        |upper: &&mut [u8], lower: &&mut [u8]| lower.as_ptr_range().end == upper.as_ptr();
    for run in slots.chunk_by_mut(is_adjacent) {
        let (start, length) = (run[run.len() - 1].as_mut_ptr(), run.len() * BLOCK_BYTES);
        // SAFETY: the slots are borrowed exclusively, and the call only sets their bytes to zero.
        let _ =
            unsafe { rustix::mm::madvise(start.cast(), length, rustix::mm::Advice::LinuxDontNeed) };
    }
}

impl AsRef<[u8]> for BlockBuffer {
    fn as_ref(&self) -> &[u8] {
        self.0
    }
}

impl AsMut<[u8]> for BlockBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        self.0
    }
}

impl Drop for BlockBuffer {
    fn drop(&mut self) {
        FREE_SLOTS.lock().push(std::mem::take(&mut self.0));
    }
}
