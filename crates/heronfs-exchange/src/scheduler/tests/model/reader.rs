//! The driver of one scheduler in the model.

use std::net::SocketAddr;

use heronfs_proto::control::Holder;
use heronfs_proto::{Contact, PeerId};
use rand::RngExt;

use super::source::CHUNK_HASH;
use super::{FinishedRead, Model, SEGMENT_BLOCKS, get_address, get_blob_id};
use crate::scheduler::*;
use crate::server::Uplink;

/// The consumer takes 1 GB/s.
const CONSUME_TIME: Duration = Duration::from_micros(65);
/// The capacity that a peer measures, relative to the payload rate of its link.
const CAPACITY_FACTOR: f64 = 1.07;
/// A lookup omits the holders that have been off for this long.
const FAILURE_DETECTION_TIME: Duration = Duration::from_secs(3);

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

impl Model {
    pub fn start_read(&mut self, host: usize, file_index: usize, delay: Duration) {
        self.schedule(self.now + delay, move |model| {
            let (id, block_count) = (model.readers.len(), model.files[file_index].block_count);
            let zone = model.hosts[host].zone.to_string();
            let mut scheduler = Scheduler::new(ChunkSize::DEFAULT, zone, model.rng.random());
            scheduler.cache_mut().set_reduced(true);
            scheduler.set_share_address(get_address(id, false));
            let stream_id = scheduler.open_stream(block_count.into());
            model.readers.push(Some(Reader {
                host,
                file_index,
                scheduler,
                uplink: Uplink::default(),
                served_indexes: Vec::new(),
                started_at: model.now,
                consumed_count: 0,
                consumed_at: model.now,
                connections: BTreeMap::new(),
                timer_at: None,
            }));
            model.update_reader(id, |scheduler, now| {
                for index in 0..block_count.div_ceil(SEGMENT_BLOCKS) {
                    let extent = Extent {
                        segment_id: SegmentId { blob_id: get_blob_id(file_index), index },
                        blob_length: u64::from(block_count) * BLOCK_BYTES as u64,
                        blocks: index * SEGMENT_BLOCKS
                            ..block_count.min((index + 1) * SEGMENT_BLOCKS),
                        chunk_hashes: vec![CHUNK_HASH; 64],
                        capability: Capability::default(),
                    };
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
            self.schedule_on_host(host, deadline, move |model| {
                let reader = model.readers[id].as_mut();
                if reader.is_some_and(|reader| {
                    reader.timer_at.take_if(|time| *time == deadline).is_some()
                }) {
                    model.update_reader(id, Scheduler::handle_timeout);
                }
            });
        }
    }

    fn apply_output(&mut self, id: usize, output: Output) {
        let reader = self.readers[id].as_mut().expect("the reader gave the output");
        match output {
            Output::Locate { segment_id, .. } => {
                let rate = BLOCK_BYTES as f64 / self.profile.block_time.as_secs_f64();
                if self.profile.has_local_peers {
                    reader.scheduler.set_link_capacity((rate * CAPACITY_FACTOR) as u64);
                }
                self.locate_segment(id, segment_id);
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
            Output::Deliver(stream_id, batch) => {
                self.delivered_block_count += batch.len() as u64;
                reader.consumed_count += batch.len() as u64;
                reader.consumed_at =
                    reader.consumed_at.max(self.now) + CONSUME_TIME * batch.len() as u32;
                let count = reader.consumed_count;
                reader.scheduler.advance_stream(self.now, stream_id, count, MAX_READ_AHEAD_BLOCKS);
                if count == u64::from(self.files[reader.file_index].block_count) {
                    self.finish_read(id);
                }
            }
        }
    }

    fn locate_segment(&mut self, id: usize, segment_id: SegmentId) {
        let reader = self.readers[id].as_ref().expect("the reader gave the output");
        let hosts = &self.files[reader.file_index].holder_hosts[segment_id.index as usize];
        let is_listed = |&&host: &&usize| {
            self.hosts[host].off_at.is_none_or(|off_at| self.now - off_at < FAILURE_DETECTION_TIME)
        };
        let describe_holder = |&host: &usize| Holder {
            contact: Contact { peer_id: PeerId(host as u128), address: get_address(host, true) },
            zone: self.hosts[host].zone.to_string(),
            held: u64::MAX,
        };
        let holders = hosts.iter().filter(is_listed).map(describe_holder).collect();
        let round_trip =
            self.get_delay(reader.host, hosts[0]) + self.get_delay(hosts[0], reader.host);
        self.schedule_on_host(reader.host, self.now + round_trip * 3, move |model| {
            model.update_reader(id, |scheduler, now| {
                scheduler.handle_holders(now, segment_id, holders)
            });
        });
    }

    fn finish_read(&mut self, id: usize) {
        let reader = self.readers[id].take().expect("a read finishes once");
        let link_time = self.profile.block_time * reader.consumed_count as u32;
        let slowdown = (reader.consumed_at - reader.started_at).div_duration_f64(link_time);
        self.finished.push_back(FinishedRead { host: reader.host, slowdown });
        reader.connections.into_values().for_each(|index| self.close_connection(index));
        reader.served_indexes.into_iter().for_each(|index| self.close_served_connection(index));
    }
}
