//! Passes the blocks of one long stream through shared memory. A socket would allocate,
//! zero and free a page for every 4 KiB. The client copies each record before it verifies it.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::Arc;

use heronfs_exchange::DeliveredBlock;
use heronfs_memory::SharedMemory;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use tokio::io::Interest;
use tokio::net::UnixStream;
use tokio::net::unix::WriteHalf;

use crate::protocol::{Limits, Reply, write_frame};
use crate::record::{HEADER_BYTES, RECORD_BYTES, encode_header};

/// Each slot holds one record: 32 MiB in all. A client permits no more blocks in transit.
const SLOT_COUNT: u16 = 512;
/// The first use of a slot costs more than the socket, so a stream takes that while it may fetch only this many blocks.
pub(crate) const UNSHARED_BLOCKS: u64 = 256;

pub(crate) fn get_slot_offset(slot: u16) -> usize {
    usize::from(slot) * RECORD_BYTES
}

pub(crate) fn count_slots(memory: &SharedMemory) -> u64 {
    (memory.get_length() / RECORD_BYTES) as u64
}

/// The server's end.
pub(crate) struct SharedRecordWriter {
    memory: Arc<SharedMemory>,
    /// The most recently freed is last, so that a stream touches only as many as it needs at once.
    free_slots: Vec<u16>,
    /// Each with the number of blocks that the client has received once it has copied that slot.
    used_slots: VecDeque<(u64, u16)>,
}

impl SharedRecordWriter {
    /// Sends new memory to the client. Returns `None` if that cannot be created.
    pub async fn send_memory(writer: &mut WriteHalf<'_>) -> io::Result<Option<Self>> {
        let Ok((memory, descriptor)) = SharedMemory::create(get_slot_offset(SLOT_COUNT)) else {
            return Ok(None);
        };
        write_frame(writer, &Reply::SharedMemory).await?;
        let (socket, descriptors) = (writer.as_ref(), [descriptor.as_fd()]);
        let send_descriptor = || {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut control = SendAncillaryBuffer::new(&mut space);
            control.push(SendAncillaryMessage::ScmRights(&descriptors));
            Ok(sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?)
        };
        socket.async_io(Interest::WRITABLE, send_descriptor).await?;
        let free_slots = (0..SLOT_COUNT).rev().collect();
        Ok(Some(Self { memory: memory.into(), free_slots, used_slots: VecDeque::new() }))
    }

    /// Returns slots for `block_count` blocks that end at the stream's block `end`, or `None` if the
    /// socket must carry them.
    pub fn allocate_slots(
        &mut self,
        block_count: usize,
        end: u64,
        Limits { fetch_count, received_count, .. }: Limits,
    ) -> Option<Slots> {
        while let Some((_, slot)) = self.used_slots.pop_front_if(|it| it.0 <= received_count) {
            self.free_slots.push(slot);
        }
        let free_count = self.free_slots.len().checked_sub(block_count);
        let indexes = self
            .free_slots
            .split_off(free_count.filter(|_| end.max(fetch_count) > UNSHARED_BLOCKS)?);
        self.used_slots.extend(indexes.iter().map(|&slot| (end, slot)));
        Some(Slots { memory: self.memory.clone(), indexes })
    }
}

/// The slots of one batch.
pub(crate) struct Slots {
    memory: Arc<SharedMemory>,
    indexes: Vec<u16>,
}

impl Slots {
    /// Writes the record of one of `blocks` to each slot, and returns their indexes.
    pub fn write_blocks(self, blocks: &[DeliveredBlock]) -> Vec<u16> {
        for (&slot, DeliveredBlock { block, .. }) in self.indexes.iter().zip(blocks) {
            let offset = get_slot_offset(slot);
            (self.memory.write_bytes(offset, &encode_header(block)))
                .and_then(|()| self.memory.write_bytes(offset + HEADER_BYTES, &block.data))
                .expect("a record fits in its slot");
        }
        self.indexes
    }

    /// Like [`Self::write_blocks`], for the records in `range` of a cache `file`.
    pub fn write_records(self, file: &File, range: Range<u64>) -> io::Result<Vec<u16>> {
        let starts = range.clone().step_by(RECORD_BYTES);
        let ranges = self.indexes.iter().zip(starts).map(|(&slot, start)| {
            let (offset, length) = (get_slot_offset(slot), (range.end - start) as usize);
            offset..offset + length.min(RECORD_BYTES)
        });
        self.memory.write_from_file(ranges, file, range.start).map(|()| self.indexes)
    }
}

/// Receives the byte and the descriptor that follow [`Reply::SharedMemory`].
pub(crate) async fn receive_memory(socket: &UnixStream) -> io::Result<SharedMemory> {
    let receive_descriptor = || {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)?;
        Ok(control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
            _ => None,
        }))
    };
    let descriptor = socket.async_io(Interest::READABLE, receive_descriptor).await?;
    SharedMemory::open(descriptor.ok_or_else(|| io::Error::other("no descriptor has arrived"))?)
}

#[cfg(test)]
mod tests {
    use heronfs_exchange::{Block, Origin};

    use super::*;
    use crate::protocol::read_frame;

    #[test]
    fn each_record_of_a_file_range_enters_its_slot() {
        let content = Vec::from_iter((0..2 * RECORD_BYTES + 1000).map(|index| (index % 251) as u8));
        let file = tempfile::tempfile().unwrap();
        std::io::Write::write_all(&mut &file, &content).unwrap();
        let memory = Arc::new(SharedMemory::create(get_slot_offset(SLOT_COUNT)).unwrap().0);
        let slots = Slots { memory: memory.clone(), indexes: vec![7, 3] };
        let indexes = slots.write_records(&file, RECORD_BYTES as u64..content.len() as u64);
        assert_eq!(indexes.unwrap(), [7, 3]);
        for (slot, expected) in [7, 3].into_iter().zip(content.chunks(RECORD_BYTES).skip(1)) {
            let mut actual = vec![0; expected.len()];
            memory.read_bytes(get_slot_offset(slot), &mut actual).unwrap();
            assert!(actual == expected, "slot {slot} has other bytes");
        }
    }

    #[tokio::test]
    async fn slot_is_reused_only_after_the_client_has_received_its_block() {
        let (mut server, mut client) = UnixStream::pair().unwrap();
        let mut writer =
            SharedRecordWriter::send_memory(&mut server.split().1).await.unwrap().unwrap();
        assert!(matches!(read_frame(&mut client).await, Ok(Reply::SharedMemory)));
        let memory = receive_memory(&client).await.unwrap();
        let mut write_block = |end: u64, received_count| {
            let block =
                Block { data: end.to_le_bytes().to_vec().into(), leaf_count: 1, proof: Vec::new() };
            let slots =
                writer.allocate_slots(1, end, Limits { received_count, ..Limits::default() })?;
            Some(slots.write_blocks(&[DeliveredBlock { block, origin: Origin::Cache }]))
        };
        assert!((1..=UNSHARED_BLOCKS).all(|end| write_block(end, 0).is_none()));
        let ends = 1000..1000 + u64::from(SLOT_COUNT);
        let slots = Vec::from_iter(ends.clone().map(|end| write_block(end, 999).unwrap()[0]));
        assert_eq!(write_block(ends.end, 999), None);
        for (end, &slot) in ends.clone().zip(&slots) {
            let mut data = [0; 8];
            memory.read_bytes(get_slot_offset(slot) + HEADER_BYTES, &mut data).unwrap();
            assert_eq!(u64::from_le_bytes(data), end);
        }
        assert_eq!(write_block(ends.end + 1, 1000), Some(vec![slots[0]]));
    }
}
