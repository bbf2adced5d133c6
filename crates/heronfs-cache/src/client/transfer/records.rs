//! Receives a batch of records into reused buffers, verifies it and decrypts it.

use std::io::{self, IoSliceMut};
use std::time::Duration;

use bytes::Bytes;
use heronfs_exchange::{Block, Extent};
use heronfs_memory::{OutputBuffer, SharedMemory};
use heronfs_proto::{BLOCK_BYTES, ChunkSize};
use tokio::net::UnixStream;
use tokio::time::timeout;

use crate::client::Cipher;
use crate::extent::count_data_bytes;
use crate::record::{HEADER_BYTES, Header, decode_header, verify_data};
use crate::shared_records::get_slot_offset;

/// An unverified block.
pub(super) struct Record {
    header: Header,
    buffer: OutputBuffer,
    length: usize,
}

impl Record {
    fn allocate(extent: &Extent, index: u32) -> io::Result<Self> {
        let length = count_data_bytes(extent, &(index..index + 1));
        Ok(Self { header: [0; HEADER_BYTES], buffer: OutputBuffer::allocate()?, length })
    }
}

/// Copies the records of the blocks of `extent` from their `slots`. Each is then hashed and decrypted
/// while the processor's cache has it.
pub(super) fn copy_records(
    memory: &SharedMemory,
    slots: &[u16],
    extent: &Extent,
) -> impl Iterator<Item = Option<Record>> {
    slots.iter().zip(extent.blocks.clone()).map(|(&slot, index)| {
        let (mut record, offset) = (Record::allocate(extent, index).ok()?, get_slot_offset(slot));
        memory.read_bytes(offset, &mut record.header)?;
        memory.read_bytes(offset + HEADER_BYTES, &mut record.buffer.as_mut()[..record.length])?;
        Some(record)
    })
}

/// Reads the records of the blocks of `extent`. Fails if no byte arrives for `silence_timeout`.
pub(super) async fn receive_records(
    socket: &UnixStream,
    extent: &Extent,
    silence_timeout: Duration,
) -> io::Result<Vec<Record>> {
    let records = extent.blocks.clone().map(|index| Record::allocate(extent, index));
    let mut records = records.collect::<io::Result<Vec<_>>>()?;
    let mut slices = Vec::from_iter(records.iter_mut().flat_map(|record| {
        [&mut record.header[..], &mut record.buffer.as_mut()[..record.length]].map(IoSliceMut::new)
    }));
    let mut remaining = slices.as_mut_slice();
    while !remaining.is_empty() {
        timeout(silence_timeout, socket.readable()).await??;
        match socket.try_read_vectored(remaining) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(read_bytes) => IoSliceMut::advance_slices(&mut remaining, read_bytes),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
    Ok(records)
}

/// Returns the blocks of `extent` from their `records`, if all have the hashes of the index. With a
/// `cipher`, their data is the plaintext.
pub(super) fn verify_records(
    records: impl Iterator<Item = Option<Record>>,
    extent: &Extent,
    chunk_size: ChunkSize,
    cipher: Option<Cipher>,
) -> Option<Vec<Block>> {
    let verify_record = |(record, index): (Option<Record>, u32)| {
        let Record { header, mut buffer, length } = record?;
        let (_, block) = decode_header(&header).filter(|(stated, _)| *stated == length)?;
        let data = &mut buffer.as_mut()[..length];
        verify_data(data, &block, extent, index, chunk_size).then_some(())?;
        cipher.iter().for_each(|decrypt| decrypt(index, data));
        // A cache counts a short block by its length, so it must not keep a whole buffer.
        let data = match length {
            BLOCK_BYTES => buffer.freeze(),
            _ => Bytes::copy_from_slice(data),
        };
        Some(Block { data, ..block })
    };
    records.zip(extent.blocks.clone()).map(verify_record).collect()
}
