//! Memory that two processes share. Either can change it at any time, so it is only copied.
#![expect(unsafe_code, reason = "no reference to memory that another process writes may exist")]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, memfd_create};

/// A mapping of a file in memory that cannot shrink. Only its written pages are allocated.
pub struct SharedMemory(MmapRaw);

impl SharedMemory {
    /// Returns `length` new bytes, and the descriptor with which another process maps them.
    pub fn create(length: usize) -> io::Result<(Self, OwnedFd)> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(memfd_create("heronfs-blocks", flags)?);
        file.set_len(length as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok((Self(MmapRaw::map_raw(&file)?), file.into()))
    }

    /// Maps the memory of another process. It fails unless that is sealed, so no access can fault.
    pub fn open(descriptor: OwnedFd) -> io::Result<Self> {
        if !fcntl_get_seals(&descriptor)?.contains(SealFlags::SHRINK) {
            return Err(io::Error::other("the shared memory is not sealed"));
        }
        MmapOptions::new().map_raw(&File::from(descriptor)).map(Self)
    }

    /// Returns the number of bytes.
    pub fn get_length(&self) -> usize {
        self.0.len()
    }

    /// Returns the address of `length` bytes at `offset`, or `None` if they exceed the memory.
    fn locate_bytes(&self, offset: usize, length: usize) -> Option<*mut u8> {
        let is_within = offset.checked_add(length)? <= self.0.len();
        is_within.then(|| self.0.as_mut_ptr().wrapping_add(offset))
    }

    /// Copies `bytes` to `offset`. Returns `None` if they exceed the memory.
    pub fn write_bytes(&self, offset: usize, bytes: &[u8]) -> Option<()> {
        let destination = self.locate_bytes(offset, bytes.len())?;
        // SAFETY: the range is mapped, and `bytes` is not in it.
        unsafe { destination.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
        Some(())
    }

    /// Fills `ranges` in turn from `file` at `file_offset`. Fails if the file ends before that, or a
    /// range exceeds the memory.
    pub fn write_from_file(
        &self,
        ranges: impl Iterator<Item = Range<usize>>,
        file: &File,
        file_offset: u64,
    ) -> io::Result<()> {
        let build_vector = |range: Range<usize>| {
            let iov_base = self.locate_bytes(range.start, range.len())?.cast();
            Some(libc::iovec { iov_base, iov_len: range.len() })
        };
        let vectors: Vec<_> =
            ranges.map(build_vector).collect::<Option<_>>().ok_or(io::ErrorKind::InvalidInput)?;
        let (count, offset) = (vectors.len() as libc::c_int, file_offset.cast_signed());
        // SAFETY: each vector is a mapped range, to which no reference exists.
        let result = unsafe { libc::preadv(file.as_raw_fd(), vectors.as_ptr(), count, offset) };
        let read_bytes = usize::try_from(result).map_err(|_| io::Error::last_os_error())?;
        let is_complete = read_bytes == vectors.iter().map(|vector| vector.iov_len).sum();
        is_complete.then_some(()).ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    /// Fills `buffer` from `offset`. Returns `None` if that exceeds the memory.
    pub fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> Option<()> {
        let source = self.locate_bytes(offset, buffer.len())?;
        // SAFETY: the range is mapped, and `buffer` is not in it.
        unsafe { source.copy_to_nonoverlapping(buffer.as_mut_ptr(), buffer.len()) };
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_filled_from_a_file_unless_it_or_the_memory_is_too_short() {
        let (memory, _) = SharedMemory::create(8).unwrap();
        let file = File::from(memfd_create("test", MemfdFlags::empty()).unwrap());
        rustix::io::write(&file, b"abcdef").unwrap();
        let write_ranges = |ranges: [Range<usize>; 2], file_offset| {
            memory.write_from_file(ranges.into_iter(), &file, file_offset).map_err(|it| it.kind())
        };
        assert_eq!(write_ranges([5..8, 0..2], 1), Ok(()));
        let mut buffer = [0; 8];
        memory.read_bytes(0, &mut buffer).unwrap();
        assert_eq!(&buffer, b"ef\0\0\0bcd");
        assert_eq!(write_ranges([5..8, 0..2], 2), Err(io::ErrorKind::UnexpectedEof));
        assert_eq!(write_ranges([6..9, 0..2], 0), Err(io::ErrorKind::InvalidInput));
    }

    #[test]
    fn other_end_can_neither_shrink_the_memory_nor_cause_an_access_beyond_it() {
        let (memory, descriptor) = SharedMemory::create(8192).unwrap();
        assert!(rustix::fs::ftruncate(&descriptor, 0).is_err());
        let (other, mut buffer) = (SharedMemory::open(descriptor).unwrap(), [0; 2]);
        assert_eq!(memory.write_bytes(8190, b"ab"), Some(()));
        assert_eq!((other.read_bytes(8190, &mut buffer), &buffer), (Some(()), b"ab"));
        assert_eq!([8191, usize::MAX].map(|it| other.read_bytes(it, &mut buffer)), [None; 2]);
        let unsealed = memfd_create("test", MemfdFlags::ALLOW_SEALING).unwrap();
        assert!(SharedMemory::open(unsealed).is_err());
    }
}
