//! The product's `DiskQueue`, on a device that serves one request at a time in order of arrival.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_exchange::{DeviceCounters, DiskJob, DiskQueue, DiskTicket};
use heronfs_proto::BootTime;

use super::{Action, Catalog, DataPlane};
use crate::HostId;
use crate::event::LocalEvent;

/// The length of each request of a disk's owner, and the longest request of the device.
const REQUEST_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Disk {
    pub queue: DiskQueue,
    waiting_jobs: BTreeMap<DiskTicket, (DiskJob, Action)>,
    free_at: BootTime,
    counters: DeviceCounters,
}

impl Disk {
    pub fn clear_queue(&mut self) {
        (self.queue, self.waiting_jobs) = Default::default();
    }

    /// Removes a job, unless it has started.
    pub fn withdraw_job(&mut self, now: BootTime, ticket: DiskTicket) {
        if self.waiting_jobs.remove(&ticket).is_some() {
            self.queue.finish_job(now, ticket);
        }
    }

    fn record_counters(&mut self, now: BootTime) {
        self.queue.record_counters(now, self.counters);
    }
}

impl DataPlane {
    /// The disk of `host` serves nothing for `duration`, after `delay`.
    pub fn stall_disk(&mut self, host: usize, delay: Duration, duration: Duration) {
        self.schedule(self.now + delay, move |plane| {
            plane.hosts[host].disk.free_at = plane.now + duration;
        });
    }

    /// The owner of `host` reads its disk without a pause.
    pub fn start_owner_load(&mut self, host: usize) {
        let duration = self.profile.get_disk_time(REQUEST_BYTES, false);
        self.use_device(host, REQUEST_BYTES, duration, move |plane, _| {
            plane.traffic.owner_disk_time += duration;
            // A daemon also samples its device periodically.
            plane.hosts[host].disk.record_counters(plane.now);
            plane.start_owner_load(host);
        });
    }

    /// Queues `job`, and gives `event` to the host's peer when it has finished.
    pub(crate) fn submit_peer_job(&mut self, host_id: HostId, job: DiskJob, event: LocalEvent) {
        self.submit_disk_job(host_id.0, job, move |plane, _| {
            plane.peer_events.push_back((host_id, LocalEvent::DiskJobFinished(Box::new(event))))
        });
    }

    /// Queues `job`, and runs `finish` when it has finished, unless the peer has ended.
    pub(super) fn submit_disk_job(
        &mut self,
        host: usize,
        job: DiskJob,
        finish: impl FnOnce(&mut Self, &dyn Catalog) + 'static,
    ) -> DiskTicket {
        let disk = &mut self.hosts[host].disk;
        let ticket = disk.queue.submit_job(self.now, job);
        disk.waiting_jobs.insert(ticket, (job, Box::new(finish)));
        self.start_disk_jobs(host);
        ticket
    }

    fn start_disk_jobs(&mut self, host: usize) {
        let process_number = self.hosts[host].process_number;
        loop {
            let disk = &mut self.hosts[host].disk;
            disk.record_counters(self.now);
            let Some(ticket) = disk.queue.poll_start(self.now) else { break };
            let (job, finish) = disk.waiting_jobs.remove(&ticket).expect("the job was submitted");
            let duration = self.profile.get_disk_time(job.byte_count, job.is_write);
            let duration = duration.mul_f64(self.hosts[host].disk_slowdown);
            self.traffic.peer_disk_time += duration;
            self.use_device(host, job.byte_count, duration, move |plane, catalog| {
                if plane.hosts[host].process_number == process_number {
                    plane.hosts[host].disk.record_counters(plane.now);
                    plane.hosts[host].disk.queue.finish_job(plane.now, ticket);
                    plane.start_disk_jobs(host);
                    finish(plane, catalog);
                }
            });
        }
        if let Some(deadline) = self.hosts[host].disk.queue.poll_timeout(self.now) {
            self.schedule(deadline, move |plane| plane.start_disk_jobs(host));
        }
    }

    fn use_device(
        &mut self,
        host: usize,
        byte_count: u64,
        duration: Duration,
        finish: impl FnOnce(&mut Self, &dyn Catalog) + 'static,
    ) {
        let finished_at = self.now.max(self.hosts[host].disk.free_at) + duration;
        self.hosts[host].disk.free_at = finished_at;
        self.schedule_with_catalog(finished_at, move |plane, catalog| {
            let counters = &mut plane.hosts[host].disk.counters;
            counters.request_count += byte_count.div_ceil(REQUEST_BYTES);
            counters.byte_count += byte_count;
            counters.busy_time += duration;
            finish(plane, catalog);
        });
    }
}
