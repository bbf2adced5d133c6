//! One connection's view of a [`HolderBuffers`].

use std::ops::{Range, RangeInclusive};
use std::task::Poll;

use heronfs_proto::read::{BufferState, LoadRequest, MissingCause, SharingReader, SourceMessage};
use heronfs_proto::{BlobId, BootTime, ChunkId};

use super::buffer::{BlockReservation, BufferId, Content};
use super::{HolderBuffers, HolderOutput, get_chunk_range};
use crate::block::{Block, BlockId};
use crate::server::BlockProvider;
use crate::tracker::Admission;

struct HolderProvider<'a> {
    holder: &'a mut HolderBuffers,
    connection_id: u64,
}

impl HolderBuffers {
    /// Returns the provider for the [`crate::Session`] of a connection.
    pub fn get_provider(&mut self, connection_id: u64) -> impl BlockProvider {
        HolderProvider { holder: self, connection_id }
    }
}

fn get_blob_range(blob_id: BlobId) -> RangeInclusive<BufferId> {
    get_chunk_range(ChunkId { blob_id, index: 0 }, ChunkId { blob_id, index: u32::MAX })
}

impl HolderProvider<'_> {
    /// Ends this connection's matching reservations, and the reads that only they were waiting for.
    fn end_reservations(&mut self, blob_id: BlobId, is_ended: impl Fn(&BlockReservation) -> bool) {
        let mut unneeded_ids = Vec::new();
        for (&id, buffer) in self.holder.buffers.range_mut(get_blob_range(blob_id)) {
            (buffer.reservations)
                .retain(|it| it.connection_id != self.connection_id || !is_ended(it));
            if buffer.reservations.is_empty() && !buffer.is_loaded() {
                unneeded_ids.push(id);
            }
        }
        for id in unneeded_ids {
            self.holder.remove_buffer(self.holder.ticked_at, id, BufferState::Evicted);
        }
    }
}

impl BlockProvider for HolderProvider<'_> {
    fn read_block(
        &mut self,
        now: BootTime,
        block_id: BlockId,
    ) -> Poll<Result<Block, MissingCause>> {
        let (chunk_size, index) = (self.holder.chunk_size, block_id.index);
        let chunk_id = block_id.get_chunk_id(chunk_size);
        let buffers = self.holder.buffers.range_mut(get_chunk_range(chunk_id, chunk_id));
        let buffer = buffers.filter(|(_, buffer)| buffer.blocks.contains(&index)).max_by_key(
            |(_, buffer)| (buffer.is_loaded(), buffer.is_reserved_by(self.connection_id)),
        );
        let Some((&id, buffer)) = buffer else { return Poll::Ready(Err(MissingCause::NotLoaded)) };
        let loaded = match &buffer.content {
            Content::Loaded(loaded) => loaded,
            // A short read sends `Get` directly after `Load`, and saves a round trip if the page
            // cache has the blocks. No request waits for the disk, which would delay later ones.
            Content::Probing if buffer.is_reserved_by(self.connection_id) => return Poll::Pending,
            _ => return Poll::Ready(Err(MissingCause::NotLoaded)),
        };
        let leaf_index = block_id.get_leaf_index(chunk_size);
        let block = loaded.get_block(index - buffer.blocks.start, leaf_index);
        buffer.used_at = now;
        buffer.reservations.retain_mut(|reservation| {
            let is_own = reservation.connection_id == self.connection_id;
            reservation.unsent_count -= u32::from(is_own && reservation.blocks.contains(&index));
            reservation.unsent_count > 0
        });
        if matches!(block, Err(MissingCause::NotLoaded)) {
            self.holder.remove_buffer(now, id, BufferState::Refused);
        }
        Poll::Ready(block)
    }

    fn load_blocks(&mut self, now: BootTime, request: LoadRequest) {
        self.holder.reserve_blocks(now, self.connection_id, request);
    }

    fn unload_blocks(&mut self, blob_id: BlobId, blocks: Range<u32>) {
        self.end_reservations(blob_id, |reservation| reservation.blocks == blocks);
    }

    fn report_corrupt_block(&mut self, block_id: BlockId) {
        let holder = &mut *self.holder;
        let chunk_id = block_id.get_chunk_id(holder.chunk_size);
        let buffers = holder.buffers.range(get_chunk_range(chunk_id, chunk_id));
        for id in Vec::from_iter(buffers.filter(|(_, it)| it.is_loaded()).map(|(&id, _)| id)) {
            holder.remove_buffer(holder.ticked_at, id, BufferState::Refused);
        }
        holder.outputs.push_back(HolderOutput::VerifyChunk(chunk_id));
    }

    fn join_blob(
        &mut self,
        now: BootTime,
        blob_id: BlobId,
        reader: Option<SharingReader>,
    ) -> Vec<SharingReader> {
        let (holder, connection_id) = (&mut *self.holder, self.connection_id);
        holder.members.insert((blob_id, connection_id));
        let messages: Vec<_> = (holder.buffers.range(get_blob_range(blob_id)))
            .filter_map(|(_, buffer)| Some((buffer.blocks.clone(), buffer.get_state(now)?)))
            .map(|(blocks, state)| SourceMessage::Buffer { blob_id, blocks, state })
            .collect();
        messages.into_iter().for_each(|message| holder.send_message(connection_id, message));
        holder.send_status(now, connection_id, holder.get_status());
        holder.tracker.join_blob(now, blob_id, connection_id, reader)
    }

    fn admit_request(&mut self, now: BootTime, blob_id: BlobId) -> Admission {
        self.holder.tracker.admit_request(now, blob_id, self.connection_id)
    }

    fn release_slot(&mut self, blob_id: BlobId) {
        self.holder.tracker.release_slot(blob_id, self.connection_id);
    }

    fn close_blob(&mut self, blob_id: BlobId) {
        self.holder.members.remove(&(blob_id, self.connection_id));
        self.holder.tracker.leave_blob(blob_id, self.connection_id);
        self.end_reservations(blob_id, |_| true);
    }

    fn poll_message(&mut self) -> Option<SourceMessage> {
        self.holder.connections.get_mut(&self.connection_id)?.outbox.pop_front()
    }
}
