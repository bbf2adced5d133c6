//! The thread that runs a peer's `IndexService`.
//!
//! Time can pass, and the process can end, between any two outputs. A database job may wait for reads.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_index::{
    DatabaseJob, DiskJob, HostedGroup, IndexConfig, IndexInput, IndexOutput, IndexService,
};
use heronfs_peer::PeerInput;
use heronfs_proto::control::Response;
use heronfs_proto::index::{BlobStatus, IndexRequest, IndexResponse, Query, Reply};
use heronfs_proto::{BlobId, RingKey};
use rand::RngExt;

use crate::campus::PRELOADED_EPOCH;
use crate::event::{LocalEvent, Timer};
use crate::{HostId, Simulation};

/// The probability that the thread is descheduled after an output, and that a database job blocks.
const BLOCKING_PROBABILITY: f64 = 0.05;

#[derive(Default)]
pub(super) struct IndexThread {
    service: Option<Box<IndexService>>,
    inputs: Vec<IndexInput>,
    timer: Timer,
    /// Each running job, its start and its end, at which it takes effect.
    disk_jobs: Vec<(DiskJob, Duration, Duration)>,
    /// The running jobs, each with the time at which it takes effect.
    database_jobs: Vec<(DatabaseJob, Duration)>,
    /// An [`LocalEvent::IndexStep`] is queued.
    is_scheduled: bool,
    /// The service has outputs that were not polled.
    is_draining: bool,
    /// The blobs of each status query that has not been answered.
    status_queries: BTreeMap<u64, Vec<BlobId>>,
    hosted_groups: BTreeMap<RingKey, HostedGroup>,
}

impl IndexThread {
    /// Returns whether the peer is no voter, and no database is waiting to be loaded.
    pub fn is_idle(&self) -> bool {
        self.hosted_groups.is_empty() && (self.service.is_some() || self.inputs.is_empty())
    }
}

impl Simulation {
    /// Cuts the power of the index's disk in the middle of its running jobs.
    pub(crate) fn interrupt_index_disk(&mut self, host_id: HostId) {
        let host = &mut self.hosts[host_id.0];
        let jobs = host.peer.iter_mut().flat_map(|peer| peer.index.disk_jobs.drain(..));
        let seed = (self.now.as_nanos() ^ host.contact.peer_id.0) as u64;
        let run_jobs = || jobs.for_each(|(job, ..)| job.run());
        host.disk.content.index.lose_power_during(seed, run_jobs);
    }

    /// Returns what the peer on `host_id` last reported of `group`, if it is a voter.
    pub fn get_hosted_group(&self, host_id: HostId, group: RingKey) -> Option<&HostedGroup> {
        self.hosts[host_id.0].peer.as_ref()?.index.hosted_groups.get(&group)
    }

    /// Returns the running peers that regard themselves as voters of `group`.
    pub fn list_voters(&self, group: RingKey) -> Vec<HostId> {
        let peers = self.peer_hosts.iter().copied();
        peers.filter(|&host_id| self.get_hosted_group(host_id, group).is_some()).collect()
    }

    /// Returns a running peer that regards itself as the leader of `group`.
    pub fn find_leader(&self, group: RingKey) -> Option<HostId> {
        self.peer_hosts.iter().copied().find(|&host_id| {
            let leader_id = self.get_hosted_group(host_id, group).and_then(|hosted| hosted.leader);
            leader_id == Some(self.get_contact(host_id).peer_id)
        })
    }

    pub(super) fn queue_index_input(&mut self, host_id: HostId, input: IndexInput) {
        let thread = &mut self.get_process(host_id).index;
        if let IndexInput::Request { token, request, .. } = &input
            && let IndexRequest::Query { query: Query::GetBlobStatuses(blob_ids), .. } = request
        {
            thread.status_queries.insert(*token, blob_ids.clone());
        }
        thread.inputs.push(input);
        self.wake_index_thread(host_id);
    }

    pub(super) fn handle_index_timeout(&mut self, host_id: HostId) {
        let now = self.now;
        if self.get_process(host_id).index.timer.fire(now) {
            self.wake_index_thread(host_id);
        }
    }

    fn wake_index_thread(&mut self, host_id: HostId) {
        if !std::mem::replace(&mut self.get_process(host_id).index.is_scheduled, true) {
            self.schedule_local(self.now, host_id, LocalEvent::IndexStep);
        }
    }

    pub(super) fn run_index_step(&mut self, host_id: HostId) {
        self.apply_index_inputs(host_id);
        loop {
            let Some(peer) = &mut self.hosts[host_id.0].peer else { return };
            let Some(mut output) =
                peer.index.service.as_mut().and_then(|service| service.poll_output())
            else {
                break;
            };
            self.observe_index_output(host_id, &mut output);
            self.handle_peer_input(host_id, PeerInput::Index(output));
            if self.is_running(host_id) && self.random.random_bool(BLOCKING_PROBABILITY) {
                return self.schedule_disk_event(host_id, LocalEvent::IndexStep);
            }
        }
        while let Some(service) = &mut self.get_process(host_id).index.service
            && let Some(job) = service.poll_disk_job()
        {
            let (start, duration) =
                (self.now, self.draw_duration(self.config.disk_latency.clone()));
            self.get_process(host_id).index.disk_jobs.push((job, start, start + duration));
        }
        while let Some(service) = &mut self.get_process(host_id).index.service
            && let Some(job) = service.poll_database_job()
        {
            let mut end = self.now;
            if self.random.random_bool(BLOCKING_PROBABILITY) {
                end += self.draw_duration(self.config.disk_latency.clone());
            }
            self.get_process(host_id).index.database_jobs.push((job, end));
        }
        let thread = &mut self.get_process(host_id).index;
        (thread.is_draining, thread.is_scheduled) = (false, false);
        if !thread.inputs.is_empty() {
            return self.wake_index_thread(host_id);
        }
        let deadline = thread.service.as_ref().and_then(|service| service.poll_timeout());
        let job_ends = thread.database_jobs.iter().map(|(_, end)| *end);
        let job_end = job_ends.chain(thread.disk_jobs.iter().map(|(_, _, end)| *end)).min();
        let time =
            deadline.map(|deadline| self.hosts[host_id.0].convert_deadline(self.now, deadline));
        let Some(time) = time.into_iter().chain(job_end).min().map(|time| time.max(self.now))
        else {
            return;
        };
        if self.get_process(host_id).index.timer.arm(time) {
            self.schedule_local(time, host_id, LocalEvent::IndexTimeout);
        }
    }

    /// Starts the service if necessary and, unless it still has outputs, gives it the queued inputs.
    fn apply_index_inputs(&mut self, host_id: HostId) {
        let host = &mut self.hosts[host_id.0];
        let (now, wall_time) = (host.get_boot_time(self.now), host.get_wall_time(self.now));
        let thread = &mut host.peer.as_mut().expect("the process runs").index;
        if std::mem::replace(&mut thread.is_draining, true) {
            return;
        }
        let service = thread.service.get_or_insert_with(|| {
            let chunk_size = self.config.parameters.chunk_size;
            let config = IndexConfig {
                local: host.contact,
                chunk_size,
                seed: self.random.random(),
                scrub_period: self.config.index_scrub_period,
            };
            Box::new(IndexService::new(config, Box::new(host.disk.content.index.clone())))
        });
        service.set_feature_level(heronfs_proto::FeatureLevel::MAX);
        service.set_catch_up_limits(self.config.catch_up_limits);
        for (job, start, end) in thread.disk_jobs.extract_if(.., |(_, _, end)| *end <= self.now) {
            let (number, duration) = (job.number(), end - start);
            job.run();
            service.handle_input(now, wall_time, IndexInput::DiskJobFinished { number, duration });
        }
        for (job, _) in thread.database_jobs.extract_if(.., |(_, end)| *end <= self.now) {
            service.handle_input(now, wall_time, job.run());
        }
        for input in thread.inputs.drain(..) {
            service.handle_input(now, wall_time, input);
        }
        if service.poll_timeout().is_some_and(|deadline| deadline <= now) {
            service.handle_timeout(now, wall_time);
        }
    }

    fn observe_index_output(&mut self, host_id: HostId, output: &mut IndexOutput) {
        let thread = &mut self.get_process(host_id).index;
        match output {
            IndexOutput::Hosting { group, status } => {
                tracing::debug!(?group, ?status, "hosting");
                thread.hosted_groups.remove(group);
                thread.hosted_groups.extend(status.clone().map(|status| (*group, status)));
            }
            IndexOutput::Reply { token, response } => {
                if let Some(blob_ids) = thread.status_queries.remove(token)
                    && let Response::Index(IndexResponse {
                        result: Ok(Reply::BlobStatuses(statuses)),
                        ..
                    }) = response
                {
                    for (blob_id, status) in blob_ids.into_iter().zip(statuses) {
                        if self.is_dataset_deleted && blob_id.epoch == PRELOADED_EPOCH {
                            *status = BlobStatus::Dead;
                        }
                        if *status == BlobStatus::Dead {
                            self.dead_blobs.entry(blob_id).or_insert(self.now);
                        }
                    }
                }
            }
            _ => {}
        }
    }
}
