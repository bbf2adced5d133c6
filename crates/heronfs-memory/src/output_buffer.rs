//! Memory for the blocks that a consumer gets.
//!
//! `vmsplice` passes references to pages, which a pipe's reader can keep for any time. While the process
//! has a [`crate::PipeWriter`], blocks are therefore produced in pages that are never written again. Their
//! page faults then run on the threads that verify them, and the writer's thread copies nothing.
#![expect(unsafe_code, reason = "several threads fill disjoint parts of one huge page")]

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use heronfs_proto::BLOCK_BYTES;
use memmap2::{Advice, MmapMut, MmapRaw, UncheckedAdvice};
use parking_lot::Mutex;

use crate::BlockBuffer;

const PAGE_BYTES: usize = 2 << 20;
/// A new mapping waits for the page faults of all threads, so each has this many pages.
const REGION_PAGE_COUNT: usize = 64;

pub(crate) static PIPE_WRITER_COUNT: AtomicUsize = AtomicUsize::new(0);
/// The address of each [`SingleUsePage`].
static PAGE_ADDRESSES: Mutex<BTreeSet<usize>> = Mutex::new(BTreeSet::new());
/// The pages of the latest region that no thread has taken.
static UNUSED_PAGES: Mutex<Vec<SingleUsePage>> = Mutex::new(Vec::new());

thread_local! {
    /// The part of this thread's latest page that it has not allocated.
    static REMAINDER: RefCell<Option<SingleUseBuffer>> = const { RefCell::new(None) };
}

/// A huge page whose address is never used again while its `region` is mapped.
struct SingleUsePage {
    region: Arc<MmapRaw>,
    offset: usize,
}

impl SingleUsePage {
    fn allocate() -> io::Result<Self> {
        let mut pages = UNUSED_PAGES.lock();
        if pages.is_empty() {
            let mapping = MmapMut::map_anon((REGION_PAGE_COUNT + 1) * PAGE_BYTES)?;
            // Small pages work too, if the kernel has no huge ones.
            let _ = mapping.advise(Advice::HugePage);
            let start = mapping.as_ptr().align_offset(PAGE_BYTES);
            let region = Arc::new(MmapRaw::from(mapping));
            let offsets = (0..REGION_PAGE_COUNT).rev().map(|index| start + index * PAGE_BYTES);
            pages.extend(offsets.map(|offset| Self { region: region.clone(), offset }));
            PAGE_ADDRESSES.lock().extend(pages.iter().map(|page| page.get_start().addr()));
        }
        Ok(pages.pop().expect("a region has pages"))
    }

    fn get_start(&self) -> *mut u8 {
        self.region.as_mut_ptr().wrapping_add(self.offset)
    }
}

impl Drop for SingleUsePage {
    fn drop(&mut self) {
        PAGE_ADDRESSES.lock().remove(&self.get_start().addr());
        let advice = UncheckedAdvice::DontNeed;
        // SAFETY: no buffer refers to the page. A pipe keeps its own references, and so the bytes.
        let _ = unsafe { self.region.unchecked_advise_range(advice, self.offset, PAGE_BYTES) };
    }
}

/// Returns whether `bytes` will keep their value after they are dropped.
pub(crate) fn is_single_use(bytes: &Bytes) -> bool {
    PAGE_ADDRESSES.lock().contains(&(bytes.as_ptr().addr() / PAGE_BYTES * PAGE_BYTES))
}

/// A part of a [`SingleUsePage`] that no other buffer has or will have.
pub(crate) struct SingleUseBuffer {
    page: Arc<SingleUsePage>,
    offset: usize,
    length: usize,
}

impl SingleUseBuffer {
    fn allocate_page() -> io::Result<Self> {
        Ok(Self { page: Arc::new(SingleUsePage::allocate()?), offset: 0, length: PAGE_BYTES })
    }

    fn get_start(&self) -> *mut u8 {
        self.page.get_start().wrapping_add(self.offset)
    }

    /// Returns `length` bytes, at most [`BLOCK_BYTES`].
    pub fn allocate(length: usize) -> io::Result<Self> {
        assert!(length <= BLOCK_BYTES, "length is {length}, expected at most {BLOCK_BYTES}");
        REMAINDER.with_borrow_mut(|remainder| {
            let page = remainder.take().filter(|it| it.length >= length);
            let mut buffer = page.map_or_else(Self::allocate_page, Ok)?;
            *remainder = (buffer.length > length).then(|| Self {
                page: buffer.page.clone(),
                offset: buffer.offset + length,
                length: buffer.length - length,
            });
            buffer.length = length;
            Ok(buffer)
        })
    }
}

impl AsRef<[u8]> for SingleUseBuffer {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: `page` keeps the bytes mapped, and only `self` refers to them.
        unsafe { std::slice::from_raw_parts(self.get_start(), self.length) }
    }
}

impl AsMut<[u8]> for SingleUseBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `as_ref`.
        unsafe { std::slice::from_raw_parts_mut(self.get_start(), self.length) }
    }
}

/// Like a [`BlockBuffer`], for a block that goes to the consumer and that no cache keeps.
pub struct OutputBuffer(Storage);

enum Storage {
    Reused(BlockBuffer),
    SingleUse(SingleUseBuffer),
}

impl OutputBuffer {
    /// Returns [`BLOCK_BYTES`] with arbitrary content.
    pub fn allocate() -> io::Result<Self> {
        Ok(Self(match PIPE_WRITER_COUNT.load(Ordering::Relaxed) {
            0 => Storage::Reused(BlockBuffer::allocate()?),
            _ => Storage::SingleUse(SingleUseBuffer::allocate(BLOCK_BYTES)?),
        }))
    }

    /// Makes the buffer immutable and shareable.
    pub fn freeze(self) -> Bytes {
        match self.0 {
            Storage::Reused(buffer) => buffer.freeze(),
            Storage::SingleUse(buffer) => Bytes::from_owner(buffer),
        }
    }
}

impl AsMut<[u8]> for OutputBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        match &mut self.0 {
            Storage::Reused(buffer) => buffer.as_mut(),
            Storage::SingleUse(buffer) => buffer.as_mut(),
        }
    }
}
