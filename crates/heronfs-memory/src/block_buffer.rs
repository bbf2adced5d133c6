//! Memory for blocks.
//!
//! The cache keeps each block for seconds, so a reader touches fresh memory at its link rate. With
//! 4 KiB pages that costs 16 page faults for each block, and delays the exit of the process. Blocks
//! therefore live in slabs of huge pages, and return to a free list.

use std::cmp::Reverse;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use heronfs_proto::{BLOCK_BYTES, BootTime};
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

const SLAB_BYTES: usize = 4 << 20;
/// Less than a huge page, because zeroing one takes longer than a short read.
const FIRST_SLAB_BYTES: usize = 1 << 20;

/// A transfer is in progress until this long after the latest allocation.
const ACTIVITY_TIMEOUT: Duration = Duration::from_millis(500);

static POOL: Mutex<Pool> = Mutex::new(Pool::new());

type Slot = &'static mut [u8];

struct Pool {
    /// The free slots that have pages. The most recently freed is last.
    free_slots: Vec<Slot>,
    /// Those before this index have stayed free since the previous release.
    unused_count: usize,
    /// The free slots without pages.
    empty_slots: Vec<Slot>,
    allocated_at: Option<BootTime>,
}

impl Pool {
    const fn new() -> Self {
        Self {
            free_slots: Vec::new(),
            unused_count: 0,
            empty_slots: Vec::new(),
            allocated_at: None,
        }
    }

    fn allocate_slot(&mut self, now: BootTime) -> io::Result<Slot> {
        let is_first = self.allocated_at.replace(now).is_none();
        if let Some(slot) = self.free_slots.pop() {
            self.unused_count = self.unused_count.min(self.free_slots.len());
            return Ok(slot);
        }
        if self.empty_slots.is_empty() {
            let slab = MmapMut::map_anon(if is_first { FIRST_SLAB_BYTES } else { SLAB_BYTES })?;
            // Small pages work too, if the kernel has no huge ones.
            let _ = slab.advise(Advice::HugePage);
            self.empty_slots.extend(Box::leak(Box::new(slab)).chunks_exact_mut(BLOCK_BYTES).rev());
        }
        Ok(self.empty_slots.pop().expect("a slab has slots"))
    }

    /// Removes the free slots that no transfer in progress has needed since the previous call.
    fn take_unused_slots(&mut self, now: BootTime) -> Vec<Slot> {
        let is_active = self.allocated_at.is_some_and(|time| now - time < ACTIVITY_TIMEOUT);
        let count = if is_active { self.unused_count } else { self.free_slots.len() };
        self.unused_count = self.free_slots.len() - count;
        self.free_slots.drain(..count).collect()
    }
}

/// [`BLOCK_BYTES`] of a slab, with arbitrary content. Slabs are never unmapped; the cache and the
/// read-ahead bound their number.
pub struct BlockBuffer(Slot);

impl BlockBuffer {
    /// Returns the most recently freed buffer, or one of a new slab.
    pub fn allocate() -> io::Result<Self> {
        let now = BootTime::now();
        POOL.lock().allocate_slot(now).map(Self)
    }

    /// Makes the buffer immutable and shareable.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

/// Returns the pages of the free buffers to the kernel. During a transfer, those that were in use since the
/// previous call stay.
#[expect(unsafe_code, reason = "no safe wrapper of MADV_DONTNEED exists")]
pub fn release_free_buffers() {
    // The calls take milliseconds, in which the lock would stop every connection.
    let mut slots = POOL.lock().take_unused_slots(BootTime::now());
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
    POOL.lock().empty_slots.append(&mut slots);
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
        POOL.lock().free_slots.push(std::mem::take(&mut self.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn release_during_a_transfer_takes_only_the_slots_that_it_has_not_used() {
        let (mut pool, now) = (Pool::new(), BootTime::ZERO);
        let mut use_and_release = |slot_count, released_at| {
            let slots = Vec::from_iter((0..slot_count).map(|_| pool.allocate_slot(now).unwrap()));
            pool.free_slots.extend(slots);
            pool.take_unused_slots(released_at).len()
        };
        assert_eq!([10, 10, 3].map(|slot_count| use_and_release(slot_count, now)), [0, 0, 7]);
        assert_eq!(use_and_release(3, now + ACTIVITY_TIMEOUT), 3);
    }
}
