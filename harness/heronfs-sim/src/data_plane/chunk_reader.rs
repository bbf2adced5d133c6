//! A job that reads random files without a scheduler, at about 2% of the CPU time.
//!
//! It puts the same load on holders, disks and links: it assigns whole chunks by the cost that the
//! scheduler uses, and transfers each as one unit. It never hedges or shares, and its own slowdown
//! is not a result.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::read::{BufferState, LoadRequest};
use heronfs_proto::{BlobId, ChunkBitmap, ChunkId, SegmentId};
use rand::seq::IndexedRandom;

use super::link::LAST_HOP;
use super::{Catalog, DataPlane, HolderClient};
use crate::content::{CHUNK_BLOCKS, get_chunk_blocks};

/// This many assigned chunks keep the link full.
pub(super) const ASSIGNED_CHUNK_COUNT: u32 = 4;
/// The time until another chunk replaces one that its holder does not deliver.
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(super) struct ChunkReader {
    host: usize,
    is_stopped: bool,
    blob_id: BlobId,
    unassigned_indexes: Range<u32>,
    /// The result of the latest lookup.
    located_id: Option<SegmentId>,
    copies: Vec<(usize, ChunkBitmap)>,
    /// The holder and the blob of each chunk that waits for a disk.
    pending_loads: Vec<(usize, BlobId)>,
}

impl ChunkReader {
    fn remove_load(&mut self, source: usize) -> Option<BlobId> {
        let position = self.pending_loads.iter().position(|&(host, _)| host == source)?;
        Some(self.pending_loads.remove(position).1)
    }
}

impl DataPlane {
    /// Starts a chunk reader on `host` after `delay`.
    pub fn start_chunk_reader(&mut self, host: usize, delay: Duration) {
        let index = self.chunk_readers.len();
        self.chunk_readers.push(ChunkReader {
            host,
            is_stopped: false,
            blob_id: self.files[0].0,
            unassigned_indexes: 0..0,
            located_id: None,
            copies: Vec::new(),
            pending_loads: Vec::new(),
        });
        (0..ASSIGNED_CHUNK_COUNT).for_each(|_| self.schedule_assignment(index, delay));
    }

    /// Lets every chunk reader end with the chunks that it has assigned.
    pub fn stop_chunk_readers(&mut self) {
        self.chunk_readers.iter_mut().for_each(|reader| reader.is_stopped = true);
    }

    fn schedule_assignment(&mut self, index: usize, delay: Duration) {
        self.schedule_with_catalog(self.now + delay, move |plane, catalog| {
            plane.assign_chunk(index, catalog)
        });
    }

    fn assign_chunk(&mut self, index: usize, catalog: &dyn Catalog) {
        let reader = &mut self.chunk_readers[index];
        if reader.is_stopped {
            return;
        }
        if reader.unassigned_indexes.is_empty() {
            let &(blob_id, block_count) = self.files.choose(&mut self.rng).expect("a file exists");
            (reader.blob_id, reader.unassigned_indexes) = (blob_id, 0..block_count / CHUNK_BLOCKS);
        }
        let (blob_id, host) = (reader.blob_id, reader.host);
        let chunk_id = ChunkId { blob_id, index: reader.unassigned_indexes.start };
        reader.unassigned_indexes.start += 1;
        if reader.located_id.replace(chunk_id.segment_id()) != Some(chunk_id.segment_id()) {
            reader.copies = catalog.list_copies(chunk_id.segment_id());
        }
        let block_micros = self.profile.block_time.as_micros() as u64;
        let get_cost = |&source: &usize| {
            let status = self.hosts[source].server.status;
            let reserved_count =
                if source == host { 0 } else { status.reserved_count + CHUNK_BLOCKS };
            let micros = 2 * (u64::from(status.queue_micros) + u64::from(status.chunk_micros))
                + u64::from(reserved_count) * block_micros / 2;
            (reader.pending_loads.iter().any(|&(host, _)| host == source), micros)
        };
        let copies = reader.copies.iter().filter(|(_, chunks)| chunks & chunk_id.bit() != 0);
        let sources = copies.map(|&(host, _)| host).filter(|&it| self.hosts[it].off_at.is_none());
        let Some(source) = sources.min_by_key(get_cost) else {
            return self.schedule_assignment(index, RETRY_DELAY);
        };
        reader.pending_loads.push((source, blob_id));
        let loaded_count = ASSIGNED_CHUNK_COUNT - reader.pending_loads.len() as u32;
        let slack_micros = loaded_count * CHUNK_BLOCKS * block_micros as u32;
        let request =
            LoadRequest { blob_id, blocks: get_chunk_blocks(chunk_id), slack_micros, class: None };
        let connection_id = self.connect_to_holder(source, HolderClient::ChunkReader(index));
        self.request_load(source, connection_id, request);
    }

    /// Skips a chunk that waits for the disk of `source`, if there is one.
    pub(super) fn abandon_chunk(&mut self, index: usize, source: usize) {
        if self.chunk_readers[index].remove_load(source).is_some() {
            self.schedule_assignment(index, RETRY_DELAY);
        }
    }

    pub(super) fn handle_chunk_state(
        &mut self,
        index: usize,
        source: usize,
        connection_id: u64,
        state: BufferState,
    ) {
        if matches!(state, BufferState::Queued { .. }) {
            return;
        }
        let Some(blob_id) = self.chunk_readers[index].remove_load(source) else { return };
        if !matches!(state, BufferState::Loaded { .. }) {
            self.disconnect_from_holder(source, connection_id, blob_id);
            return self.schedule_assignment(index, RETRY_DELAY);
        }
        let (host, process_number) =
            (self.chunk_readers[index].host, self.hosts[source].process_number);
        let (now, chunk_time) = (self.now, self.profile.block_time * CHUNK_BLOCKS);
        // Chunks are requested in turn, so this one reaches the other links when the downlink is free.
        let received_at = self.get_link(source, host, LAST_HOP).0.send_chunk(now, chunk_time);
        self.schedule(now + (received_at - (now + chunk_time)), move |plane| {
            let (now, mut finished_at) = (plane.now, received_at);
            for &hop in plane.list_hops(source, host).iter().filter(|&&hop| hop != LAST_HOP) {
                let (link, link_count) = plane.get_link(source, host, hop);
                finished_at = finished_at.max(link.send_chunk(now, chunk_time / link_count));
            }
            plane.schedule_with_catalog(finished_at, move |plane, catalog| {
                if plane.hosts[source].process_number == process_number {
                    plane.disconnect_from_holder(source, connection_id, blob_id);
                }
                plane.traffic.delivered_block_count += u64::from(CHUNK_BLOCKS);
                plane.assign_chunk(index, catalog);
            });
        });
    }
}
