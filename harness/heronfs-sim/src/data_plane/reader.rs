//! The driver of the product's `Scheduler`, in a command or in a host's peer.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use heronfs_exchange::{Output, Scheduler, SourceId, StreamId, Uplink};
use heronfs_proto::control::Holder;
use heronfs_proto::{BootTime, ChunkSize, Contact, PeerId, SegmentId};
use rand::RngExt;

use super::job::Job;
use super::{Catalog, DataPlane};

/// The capacity that a peer measures, relative to the payload rate of its link.
const CAPACITY_FACTOR: f64 = 1.07;
/// A lookup omits the holders that have been off for this long.
const FAILURE_DETECTION_TIME: Duration = Duration::from_secs(3);

pub(super) struct Reader {
    pub host: usize,
    pub scheduler: Scheduler,
    pub uplink: Uplink,
    pub jobs: BTreeMap<StreamId, Job>,
    /// The connections of other readers to this one.
    pub served_indexes: Vec<usize>,
    connections: BTreeMap<SourceId, usize>,
    timer_at: Option<BootTime>,
}

/// Returns the address of the holder on a host, or of a reader, by `index`.
fn get_address(index: usize, is_holder: bool) -> SocketAddr {
    SocketAddr::from(((index as u32 + 1).to_be_bytes(), 1 + u16::from(is_holder)))
}

impl DataPlane {
    /// Starts a process with a scheduler on `host`, and returns its index.
    pub(super) fn start_reader(&mut self, host: usize, is_peer: bool) -> usize {
        let (id, zone) = (self.readers.len(), self.hosts[host].zone.to_string());
        let mut scheduler = Scheduler::new(ChunkSize::DEFAULT, zone, self.rng.random());
        if is_peer {
            scheduler.set_cache_address(get_address(id, false));
        } else {
            scheduler.reduce_cache();
            scheduler.set_share_address(get_address(id, false));
        }
        if self.profile.has_local_peers {
            let rate = self.profile.get_link_rate() * f64::from(self.hosts[host].link_factor);
            scheduler.set_link_capacity((rate * CAPACITY_FACTOR) as u64);
        }
        let (uplink, jobs, served_indexes, connections, timer_at) = Default::default();
        let reader =
            Reader { host, scheduler, uplink, jobs, served_indexes, connections, timer_at };
        self.readers.push(Some(Box::new(reader)));
        id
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
            Output::Deliver(stream_id, batch) => self.consume_batch(id, stream_id, &batch),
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

    pub(super) fn stop_reader(&mut self, id: usize) {
        let reader = self.readers[id].take().expect("a reader stops once");
        reader.connections.into_values().for_each(|index| self.close_connection(index));
        reader.served_indexes.into_iter().for_each(|index| self.close_served_connection(index));
    }
}
