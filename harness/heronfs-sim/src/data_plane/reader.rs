//! The driver of the product's `Scheduler`, for one read of a whole file.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use heronfs_exchange::{MAX_READ_AHEAD_BLOCKS, Output, Scheduler, SourceId, Uplink};
use heronfs_proto::control::Holder;
use heronfs_proto::{BootTime, CHUNKS_PER_SEGMENT, ChunkSize, Contact, PeerId, SegmentId};
use rand::RngExt;

use super::{Catalog, DataPlane};
use crate::content::{CHUNK_BLOCKS, build_extent, check_delivered_block};

const SEGMENT_BLOCKS: u32 = CHUNKS_PER_SEGMENT * CHUNK_BLOCKS;
/// The consumer takes 1 GB/s.
const CONSUME_TIME: Duration = Duration::from_micros(65);
/// The capacity that a peer measures, relative to the payload rate of its link.
const CAPACITY_FACTOR: f64 = 1.07;
/// A lookup omits the holders that have been off for this long.
const FAILURE_DETECTION_TIME: Duration = Duration::from_secs(3);

/// The result of [`DataPlane::start_read`].
pub struct FinishedRead {
    /// The reader's host.
    pub host: usize,
    /// The duration, divided by the file's time on an idle link.
    pub slowdown: f64,
}

pub(super) struct Reader {
    pub host: usize,
    pub file_index: usize,
    pub scheduler: Scheduler,
    pub uplink: Uplink,
    /// The connections of other readers to this one.
    pub served_indexes: Vec<usize>,
    started_at: BootTime,
    consumed_count: u64,
    consumed_at: BootTime,
    connections: BTreeMap<SourceId, usize>,
    timer_at: Option<BootTime>,
}

/// Returns the address of the holder on a host, or of a reader, by `index`.
fn get_address(index: usize, is_holder: bool) -> SocketAddr {
    SocketAddr::from(((index as u32 + 1).to_be_bytes(), 1 + u16::from(is_holder)))
}

impl DataPlane {
    /// Starts to read `files[file_index]` on `host` after `delay`, as a new process.
    pub fn start_read(&mut self, host: usize, file_index: usize, delay: Duration) {
        self.schedule(self.now + delay, move |plane| {
            let (id, (blob_id, block_count)) = (plane.readers.len(), plane.files[file_index]);
            let zone = plane.hosts[host].zone.to_string();
            let mut scheduler = Scheduler::new(ChunkSize::DEFAULT, zone, plane.rng.random());
            scheduler.reduce_cache();
            scheduler.set_share_address(get_address(id, false));
            let stream_id = scheduler.open_stream(block_count.into());
            plane.readers.push(Some(Box::new(Reader {
                host,
                file_index,
                scheduler,
                uplink: Uplink::default(),
                served_indexes: Vec::new(),
                started_at: plane.now,
                consumed_count: 0,
                consumed_at: plane.now,
                connections: BTreeMap::new(),
                timer_at: None,
            })));
            plane.update_reader(id, |scheduler, now| {
                for start in (0..block_count).step_by(SEGMENT_BLOCKS as usize) {
                    let blocks = start..block_count.min(start + SEGMENT_BLOCKS);
                    let extent = build_extent(blob_id, block_count, blocks);
                    scheduler.push_extent(now, stream_id, extent);
                }
                scheduler.advance_stream(now, stream_id, 0, MAX_READ_AHEAD_BLOCKS);
            });
        });
    }

    pub(super) fn update_reader(
        &mut self,
        id: usize,
        update: impl FnOnce(&mut Scheduler, BootTime),
    ) {
        let Some(reader) = &mut self.readers[id] else { return };
        update(&mut reader.scheduler, self.now);
        while let Some(output) =
            self.readers[id].as_mut().and_then(|reader| reader.scheduler.poll_output())
        {
            self.apply_output(id, output);
        }
        if let Some(reader) = &mut self.readers[id]
            && let Some(deadline) = reader.scheduler.poll_timeout()
            && reader.timer_at.is_none_or(|current| deadline < current)
        {
            let (host, deadline) = (reader.host, deadline.max(self.now));
            reader.timer_at = Some(deadline);
            self.schedule_on_host(host, deadline, move |plane| {
                let reader = plane.readers[id].as_mut();
                if reader.is_some_and(|reader| {
                    reader.timer_at.take_if(|time| *time == deadline).is_some()
                }) {
                    plane.update_reader(id, Scheduler::handle_timeout);
                }
            });
        }
    }

    fn apply_output(&mut self, id: usize, output: Output) {
        let reader = self.readers[id].as_mut().expect("the reader gave the output");
        match output {
            Output::Locate { segment_id, .. } => {
                let rate = self.profile.get_link_rate();
                if self.profile.has_local_peers {
                    reader.scheduler.set_link_capacity((rate * CAPACITY_FACTOR) as u64);
                }
                let host = reader.host;
                self.schedule_with_catalog(self.now, move |plane, catalog| {
                    plane.locate_segment(id, host, segment_id, catalog)
                });
            }
            Output::Connect(source_id, target) => {
                reader.connections.insert(source_id, self.connections.len());
                let SocketAddr::V4(address) = target.address else { unreachable!("IPv4 only") };
                let target_index = address.ip().to_bits() as usize - 1;
                self.connect_source(id, source_id, target_index, target.peer_id.is_some());
            }
            Output::Send(source_id, message) => {
                let index = reader.connections[&source_id];
                self.send_request(index, message);
            }
            Output::Disconnect(source_id) => {
                let index = reader.connections[&source_id];
                self.close_connection(index);
            }
            Output::Progress(_) => {}
            Output::Deliver(stream_id, batch) => {
                for (delivered, index) in batch.iter().zip(reader.consumed_count as u32..) {
                    check_delivered_block(&delivered.block.data, Some(index));
                }
                self.traffic.delivered_block_count += batch.len() as u64;
                reader.consumed_count += batch.len() as u64;
                reader.consumed_at =
                    reader.consumed_at.max(self.now) + CONSUME_TIME * batch.len() as u32;
                let count = reader.consumed_count;
                reader.scheduler.advance_stream(self.now, stream_id, count, MAX_READ_AHEAD_BLOCKS);
                if count == u64::from(self.files[reader.file_index].1) {
                    self.finish_read(id);
                }
            }
        }
    }

    fn locate_segment(
        &mut self,
        id: usize,
        host: usize,
        segment_id: SegmentId,
        catalog: &dyn Catalog,
    ) {
        let copies = catalog.list_copies(segment_id);
        let round_trip = self.get_round_trip(host, copies.first().map_or(host, |copy| copy.0));
        let is_listed = |&(host, _): &(usize, _)| {
            self.hosts[host].off_at.is_none_or(|off_at| self.now - off_at < FAILURE_DETECTION_TIME)
        };
        let describe_holder = |(host, held): (usize, _)| Holder {
            contact: Contact { peer_id: PeerId(host as u128), address: get_address(host, true) },
            zone: self.hosts[host].zone.to_string(),
            held,
        };
        let holders = copies.into_iter().filter(is_listed).map(describe_holder).collect();
        self.schedule_on_host(host, self.now + round_trip * 3, move |plane| {
            plane.update_reader(id, |scheduler, now| {
                scheduler.handle_holders(now, segment_id, holders)
            });
        });
    }

    fn finish_read(&mut self, id: usize) {
        let reader = self.readers[id].take().expect("a read finishes once");
        let link_time = self.profile.block_time * reader.consumed_count as u32;
        let slowdown = (reader.consumed_at - reader.started_at).div_duration_f64(link_time);
        self.finished_reads.push_back(FinishedRead { host: reader.host, slowdown });
        reader.connections.into_values().for_each(|index| self.close_connection(index));
        reader.served_indexes.into_iter().for_each(|index| self.close_served_connection(index));
    }
}
