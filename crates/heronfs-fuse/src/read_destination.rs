//! The memory into which a blocked thread reads, as far as `/proc` shows it.
//!
//! These calls wait for the thread's `mmap` and `munmap`, whose writeback other tasks must serve.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use procfs::process::{MemoryPageFlags, PageInfo, Process};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::processes::{is_own_namespace, parse_field};
use crate::ranges::{intersect_ranges, locate_range};
use crate::system_calls::{BLOCK_TIMEOUT, open_thread, read_system_call};

/// A part of a read that goes into a shared mapping of a file on the same mount.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct MappedPiece {
    /// The number and the arguments of the system call.
    pub call: (i64, [u64; 6]),
    pub address: u64,
    /// The indexes of its bytes in the reply.
    pub indexes: Range<usize>,
}

/// A writable shared mapping.
struct Mapping {
    addresses: Range<u64>,
    device: (u32, u32),
    inode_number: u64,
}

/// A call of `read` or of one of its variants.
struct ReadCall {
    registers: (i64, [u64; 6]),
    descriptor: u64,
    offset: u64,
    buffers: Vec<Range<u64>>,
}

/// Returns the mapped pieces of the request of `thread_id` for `range` of `inode_number`. Returns `None`
/// if the daemon may not trace that thread, or if the request is from another system call.
pub(crate) fn find_mapped_pieces(
    thread_id: u32,
    inode_number: u64,
    range: Range<u64>,
) -> Option<Vec<MappedPiece>> {
    let thread = open_thread(thread_id)?;
    let call = read_current_call(&thread)?;
    let link = format!("/proc/{thread_id}/fd/{}", call.descriptor);
    let source = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    let buffers = select_buffers(&call, range).filter(|_| source.stx_ino == inode_number)?;
    // This is much faster than the list of mappings.
    if buffers.iter().all(|buffer| is_anonymous(&thread, buffer)) {
        return Some(Vec::new());
    }
    let mut mappings = list_writable_mappings(thread_id)?;
    mappings.retain(|it| it.device == (source.stx_dev_major, source.stx_dev_minor));
    Some(locate_pieces(&call, &buffers, &mappings))
}

/// Returns whether `thread_id` has a writable shared mapping of `inode_number`, or `/proc` cannot tell.
pub(crate) fn may_have_writable_mapping(thread_id: u32, inode_number: u64) -> bool {
    let mappings = list_writable_mappings(thread_id).filter(|_| is_own_namespace());
    mappings.is_none_or(|mappings| mappings.iter().any(|it| it.inode_number == inode_number))
}

/// Returns whether the daemon may read the system calls of `thread_id`, which Yama can forbid.
pub(crate) fn can_trace_thread(thread_id: u32) -> bool {
    open_thread(thread_id).is_some_and(|thread| thread.syscall().is_ok())
}

fn read_current_call(thread: &Process) -> Option<ReadCall> {
    let registers = read_system_call(thread, BLOCK_TIMEOUT)?;
    let (number, [descriptor, address, count, offset, ..]) = registers;
    let (buffers, offset) = match number {
        libc::SYS_read => (Vec::from_iter(build_range(address, count)), u64::MAX),
        libc::SYS_pread64 => (Vec::from_iter(build_range(address, count)), offset),
        libc::SYS_readv => (read_vectors(thread, address, count)?, u64::MAX),
        libc::SYS_preadv | libc::SYS_preadv2 => (read_vectors(thread, address, count)?, offset),
        _ => return None,
    };
    // The kernel locks the position of the descriptor, and advances it only at the end of the call.
    let read_position = || {
        let description = fs::read_to_string(format!("/proc/{}/fdinfo/{descriptor}", thread.pid));
        parse_field(&description.ok()?, "pos:", 10)
    };
    let offset = if offset == u64::MAX { read_position()? } else { offset };
    Some(ReadCall { registers, descriptor, offset, buffers })
}

fn build_range(start: u64, length: u64) -> Option<Range<u64>> {
    Some(start..start.checked_add(length)?)
}

/// Returns the buffers of the `count` structures `iovec` at `address`.
fn read_vectors(thread: &Process, address: u64, count: u64) -> Option<Vec<Range<u64>>> {
    let mut vectors = vec![[[0; 8]; 2]; count.min(libc::UIO_MAXIOV as u64) as usize];
    thread
        .mem()
        .ok()?
        .read_exact_at(vectors.as_flattened_mut().as_flattened_mut(), address)
        .ok()?;
    let vectors = vectors.into_iter().map(|vector| vector.map(u64::from_ne_bytes));
    vectors.map(|[start, length]| build_range(start, length)).collect()
}

/// Returns the addresses that receive `range` of the file, or `None` unless `call` reads all of it.
fn select_buffers(call: &ReadCall, range: Range<u64>) -> Option<Vec<Range<u64>>> {
    let (mut buffers, mut offset) = (Vec::new(), call.offset);
    for buffer in &call.buffers {
        let offsets = build_range(offset, buffer.end - buffer.start)?;
        let common = intersect_ranges(&offsets, &range);
        if !common.is_empty() {
            buffers
                .push(buffer.start + (common.start - offset)..buffer.start + (common.end - offset));
        }
        offset = offsets.end;
    }
    (call.offset <= range.start && range.end <= offset).then_some(buffers)
}

/// Returns whether every page of `buffer` is present and belongs to no file.
fn is_anonymous(thread: &Process, buffer: &Range<u64>) -> bool {
    let page_bytes = procfs::page_size();
    let indexes = (buffer.start / page_bytes) as usize..buffer.end.div_ceil(page_bytes) as usize;
    let is_anonymous = |page: &PageInfo| matches!(page, PageInfo::MemoryPage(flags) if flags.contains(MemoryPageFlags::PRESENT) && !flags.contains(MemoryPageFlags::FILE));
    let pages = thread.pagemap().and_then(|mut map| map.get_range_info(indexes));
    pages.is_ok_and(|pages| pages.iter().all(is_anonymous))
}

/// The parser of `procfs` would fail for the whole list if one file name is not UTF-8.
fn list_writable_mappings(thread_id: u32) -> Option<Vec<Mapping>> {
    let maps = fs::read(format!("/proc/{thread_id}/maps")).ok()?;
    Some(String::from_utf8_lossy(&maps).lines().filter_map(parse_writable_mapping).collect())
}

fn parse_writable_mapping(line: &str) -> Option<Mapping> {
    let fields = Vec::from_iter(line.split([' ', ':']).take(6));
    let [addresses, mode, _, major, minor, inode_number] = fields[..] else { return None };
    let (start, end) =
        addresses.split_once('-').filter(|_| mode.contains('w') && mode.ends_with('s'))?;
    let parse_number = |text| u64::from_str_radix(text, 16).ok();
    Some(Mapping {
        addresses: parse_number(start)?..parse_number(end)?,
        device: (parse_number(major)? as u32, parse_number(minor)? as u32),
        inode_number: inode_number.parse().ok()?,
    })
}

fn locate_pieces(
    call: &ReadCall,
    buffers: &[Range<u64>],
    mappings: &[Mapping],
) -> Vec<MappedPiece> {
    let (mut pieces, mut index) = (Vec::new(), 0);
    for buffer in buffers {
        for Mapping { addresses, .. } in mappings {
            let common = intersect_ranges(buffer, addresses);
            if !common.is_empty() {
                let Range { start, end } = locate_range(&common, buffer.start);
                pieces.push(MappedPiece {
                    call: call.registers,
                    address: common.start,
                    indexes: index + start..index + end,
                });
            }
        }
        index += (buffer.end - buffer.start) as usize;
    }
    pieces
}
