//! The product's holder and disk queue, on a modelled disk.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use heronfs_proto::{BLOCK_BYTES, BootTime, ChunkSize};

use super::Model;
use super::source::CHUNK_HASH;
use crate::server::*;

/// The length of each request of a disk's owner.
const OWNER_REQUEST_BYTES: u64 = 1 << 20;

static CHUNK: LazyLock<LoadedBlocks> = LazyLock::new(|| {
    let length = ChunkSize::DEFAULT.bytes() as u32;
    LoadedBlocks::new(Bytes::from(vec![0; length as usize]), length, vec![CHUNK_HASH])
});

pub(super) struct Peer {
    pub holder: Holder,
    pub uplink: Uplink,
    /// The model's index of each connection of the holder.
    pub connection_indexes: BTreeMap<u64, usize>,
    queue: DiskQueue,
    waiting_reads: BTreeMap<DiskTicket, DiskRead>,
    has_timer: bool,
    /// The device serves one request at a time, in order of arrival.
    device_free_at: BootTime,
    counters: DeviceCounters,
}

impl Default for Peer {
    fn default() -> Self {
        let holder = Holder::new(ChunkSize::DEFAULT);
        let (uplink, connection_indexes, queue, waiting_reads) = Default::default();
        let (has_timer, device_free_at, counters) = Default::default();
        Self {
            holder,
            uplink,
            connection_indexes,
            queue,
            waiting_reads,
            has_timer,
            device_free_at,
            counters,
        }
    }
}

impl Model {
    /// The disk of `host` serves nothing for `duration`, after `delay`.
    pub fn stall_disk(&mut self, host: usize, delay: Duration, duration: Duration) {
        self.schedule(self.now + delay, move |model| {
            model.peers[host].device_free_at = model.now + duration;
        });
    }

    /// The owner of `host` reads its disk without a pause.
    pub fn start_owner_load(&mut self, host: usize) {
        self.use_device(host, OWNER_REQUEST_BYTES, move |model| {
            model.owner_disk_time += model.profile.get_disk_time(OWNER_REQUEST_BYTES);
            // A daemon also samples its device periodically.
            let peer = &mut model.peers[host];
            peer.queue.record_counters(model.now, peer.counters);
            model.start_owner_load(host);
        });
    }

    fn use_device(&mut self, host: usize, bytes: u64, finish: impl FnOnce(&mut Self) + 'static) {
        let free_at = &mut self.peers[host].device_free_at;
        *free_at = self.now.max(*free_at) + self.profile.get_disk_time(bytes);
        let finished_at = *free_at;
        self.schedule(finished_at, move |model| {
            let counters = &mut model.peers[host].counters;
            counters.request_count += bytes.div_ceil(1 << 20);
            counters.byte_count += bytes;
            counters.busy_time += model.profile.get_disk_time(bytes);
            finish(model);
        });
    }

    pub(super) fn update_holder<T>(
        &mut self,
        host: usize,
        update: impl FnOnce(&mut Holder, BootTime) -> T,
    ) -> T {
        let (peer, now) = (&mut self.peers[host], self.now);
        let class = DiskClass::Reader(Duration::MAX);
        peer.holder.set_disk_status(peer.queue.get_status(now, class, ChunkSize::DEFAULT.bytes()));
        let result = update(&mut peer.holder, now);
        while let Some(output) = self.peers[host].holder.poll_output() {
            self.apply_holder_output(host, output);
        }
        if let Some(deadline) = self.peers[host].holder.poll_timeout()
            && !std::mem::replace(&mut self.peers[host].has_timer, true)
        {
            self.schedule_on_host(host, deadline.max(now), move |model| {
                model.peers[host].has_timer = false;
                model.update_holder(host, Holder::handle_timeout);
            });
        }
        result
    }

    fn apply_holder_output(&mut self, host: usize, output: HolderOutput) {
        let (peer, now) = (&mut self.peers[host], self.now);
        match output {
            HolderOutput::Read(read) if self.profile.disk_time.is_zero() => {
                self.schedule_on_host(host, now + Duration::from_millis(1), move |model| {
                    model.finish_disk_read(host, &read)
                });
            }
            HolderOutput::Read(read) => {
                let (id, class) = (read.id, read.class);
                let byte_count = (read.leaves.len() * BLOCK_BYTES) as u64;
                let delay = peer.queue.get_status(now, class, byte_count).get_total_delay();
                let job = DiskJob { class, byte_count, is_write: false };
                peer.waiting_reads.insert(peer.queue.submit_job(now, job), read);
                self.start_disk_reads(host);
                self.update_holder(host, |holder, now| holder.handle_queued(now, id, delay));
            }
            HolderOutput::CancelRead(id) => {
                for (ticket, _) in peer.waiting_reads.extract_if(.., |_, read| read.id == id) {
                    peer.queue.finish_job(now, ticket);
                }
            }
            HolderOutput::Wake(connection_id) => {
                if let Some(&index) = peer.connection_indexes.get(&connection_id) {
                    self.schedule(now, move |model| model.write_replies(index));
                }
            }
            HolderOutput::VerifyChunk(_) => unreachable!("no modelled block is corrupt"),
        }
    }

    fn start_disk_reads(&mut self, host: usize) {
        loop {
            let peer = &mut self.peers[host];
            peer.queue.record_counters(self.now, peer.counters);
            let Some(ticket) = peer.queue.poll_start(self.now) else { break };
            let read = peer.waiting_reads.remove(&ticket).expect("each job is a read");
            self.use_device(host, (read.leaves.len() * BLOCK_BYTES) as u64, move |model| {
                let peer = &mut model.peers[host];
                peer.queue.record_counters(model.now, peer.counters);
                peer.queue.finish_job(model.now, ticket);
                model.start_disk_reads(host);
                model.finish_disk_read(host, &read);
            });
        }
        if let Some(deadline) = self.peers[host].queue.poll_timeout(self.now) {
            self.schedule(deadline, move |model| model.start_disk_reads(host));
        }
    }

    fn finish_disk_read(&mut self, host: usize, read: &DiskRead) {
        self.disk_block_count += read.leaves.len() as u64;
        self.update_holder(host, |holder, now| {
            holder.handle_read(now, read.id, Some(CHUNK.clone()))
        });
    }
}
