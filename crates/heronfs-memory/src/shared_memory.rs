//! Memory that two processes share. Either can change it at any time, so it is only copied.
#![expect(unsafe_code, reason = "no reference to memory that another process writes may exist")]

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;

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
