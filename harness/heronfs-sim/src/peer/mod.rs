//! The simulated driver of a peer process.

mod index;
mod pull;
mod retirement;
mod sessions;
mod storage;

use std::collections::{BTreeMap, BTreeSet};

use heronfs_index::IndexStorage;
use heronfs_peer::{CoreConfig, HostState, PeerCore, PeerInput, PeerOutput};
use heronfs_proto::{ChunkId, Contact, Incarnation};
use heronfs_replica::ReplicaConfig;
use heronfs_ring::{PeerInfo, RingConfig};
use rand::RngExt;

use crate::calls::{CallReply, CallRequest, CallToken, Caller};
use crate::event::LocalEvent;
use crate::{HostId, PeerRole, PeerSettings, Simulation, host};
use index::IndexThread;
use pull::Pull;
use retirement::POLL_TOKEN;
pub use retirement::RetirementStart;
use sessions::ReadConnection;
pub(crate) use sessions::ReadRequest;
use storage::FORGED_UPLOAD_TOKEN;
pub(crate) use storage::{Verification, WriteOrigin};

pub(crate) struct PeerProcess {
    core: PeerCore,
    index: IndexThread,
    pulls: BTreeMap<ChunkId, Pull>,
    pull_count: u64,
    read_connections: BTreeMap<CallToken, ReadConnection>,
    /// The accepted uploads that have not finished.
    upload_count: u64,
    /// The chunks in the inventory of the process whose files another program has removed.
    pub missing_chunks: BTreeSet<ChunkId>,
}

impl Simulation {
    /// Adds a host with a new identity and an empty disk. Its peer does not run yet.
    pub fn add_peer(&mut self, mut settings: PeerSettings) -> HostId {
        if self.peer_hosts.len() >= self.config.index_peer_count {
            settings.role = PeerRole::Storage;
        }
        let host_id = self.add_host(settings);
        self.peer_hosts.push(host_id);
        if self.seeds.len() < self.config.seed_peer_count {
            self.seeds.push(self.get_contact(host_id).address);
        }
        host_id
    }

    /// Adds and starts `peer_count` peers with the default settings.
    pub fn start_new_peers(&mut self, peer_count: usize) -> Vec<HostId> {
        let host_ids: Vec<_> =
            (0..peer_count).map(|_| self.add_peer(PeerSettings::default())).collect();
        host_ids.iter().for_each(|&host_id| self.start_peer(host_id));
        host_ids
    }

    /// Powers the host on and starts a new incarnation of its peer, unless one exists.
    pub fn start_peer(&mut self, host_id: HostId) {
        if self.is_running(host_id) {
            return;
        }
        tracing::info!(time = ?self.now, host = host_id.0, "start");
        let HostState {
            used_bytes, capacity_bytes, uptime, is_link_busy, is_downlink_busy, ..
        } = self.measure_host(host_id);
        let host = &mut self.hosts[host_id.0];
        let content = &host.disk.content;
        let local = PeerInfo {
            zone: host.settings.zone.clone(),
            host_id: host_id.0 as u64,
            retiring: content.is_retiring,
            storage_only: host.settings.role != PeerRole::Index,
            used_bytes,
            capacity_bytes,
            link_busy: is_link_busy,
            downlink_busy: is_downlink_busy,
            ..PeerInfo::new(host.contact, Incarnation(self.random.random()))
        };
        let (seeds, recent_neighbors) = (self.seeds.clone(), content.recent_neighbors.clone());
        let ring = RingConfig { local, seeds, recent_neighbors, random_seed: self.random.random() };
        let unix_seconds = host.get_wall_time(self.now).0 as u64 / 1_000_000_000;
        let mut replica =
            ReplicaConfig::new(self.config.parameters, unix_seconds, self.random.random());
        replica.absence_timeout = self.config.absence_timeout.unwrap_or(replica.absence_timeout);
        (self.config.configure_replica)(&mut replica);
        let config = CoreConfig {
            ring,
            replica,
            uptime,
            leave_timeout: self.config.leave_timeout,
            positions: content.positions.limit_to(host.settings.max_position_count),
            has_index_database: content.index.exists(),
            // A simulated wipe keeps the peer ID, so no peer is new, and none is a substitute.
            history: Some(content.history),
        };
        let inventory =
            content.segments.iter().map(|(&segment_id, segment)| (segment_id, segment.held));
        let mut core = PeerCore::new(
            host.get_boot_time(self.now),
            config,
            inventory.collect(),
            content.metadata.clone(),
        );
        let position_limit = PeerInput::PositionLimit(host.settings.max_position_count);
        core.handle_input(host.get_boot_time(self.now), position_limit);
        host.peer = Some(Box::new(PeerProcess {
            core,
            index: IndexThread::default(),
            pulls: BTreeMap::new(),
            pull_count: 0,
            read_connections: BTreeMap::new(),
            upload_count: 0,
            missing_chunks: BTreeSet::new(),
        }));
        host.state = host::HostState::Running;
        self.data_plane.start_peer(host_id.0);
        self.poll_retirement(host_id);
        if self.hosts[host_id.0].disk.is_read_only {
            self.schedule_disk_event(host_id, LocalEvent::CheckDisk);
        }
        self.drain_peer_outputs(host_id);
    }

    /// Stores the neighbors that the peer on `host_id` contacts first at its next start.
    pub fn set_recent_neighbors(&mut self, host_id: HostId, contacts: Vec<Contact>) {
        self.hosts[host_id.0].disk.content.recent_neighbors = contacts;
    }

    /// Stores the number of extra ring positions with which the peer on `host_id` starts next.
    pub fn set_stored_positions(&mut self, host_id: HostId, extra_count: u8) {
        self.hosts[host_id.0].disk.content.positions.extra_count = extra_count;
    }

    /// Returns whether the host has a peer process, which may be paused.
    pub fn is_running(&self, host_id: HostId) -> bool {
        self.hosts[host_id.0].peer.is_some()
    }

    /// Returns the core of the host's peer process, if it has one.
    pub fn get_core(&self, host_id: HostId) -> Option<&PeerCore> {
        self.hosts[host_id.0].peer.as_ref().map(|peer| &peer.core)
    }

    /// Changes the settings of a peer. A new zone takes effect at its next start.
    pub fn update_settings(&mut self, host_id: HostId, update: impl FnOnce(&mut PeerSettings)) {
        let settings = &mut self.hosts[host_id.0].settings;
        let previous_limit = settings.max_position_count;
        update(settings);
        if let limit = settings.max_position_count
            && limit != previous_limit
        {
            self.queue_peer_input(host_id, PeerInput::PositionLimit(limit));
        }
        self.report_host_state(host_id);
    }

    pub(crate) fn report_host_state(&mut self, host_id: HostId) {
        self.queue_peer_input(host_id, PeerInput::HostState(self.measure_host(host_id)));
    }

    /// Gives `input` to the host's peer, if it has one, as soon as that runs.
    pub fn queue_peer_input(&mut self, host_id: HostId, input: PeerInput) {
        if self.is_running(host_id) {
            self.schedule_local(self.now, host_id, LocalEvent::Input(Box::new(input)));
        }
    }

    fn measure_host(&self, host_id: HostId) -> HostState {
        let host = &self.hosts[host_id.0];
        let used_bytes = host.disk.chunk_count * self.config.parameters.chunk_size.bytes();
        HostState {
            address: host.contact.address,
            used_bytes,
            capacity_bytes: if host.disk.is_full {
                used_bytes
            } else {
                host.settings.capacity_bytes
            },
            uptime: host.settings.uptime,
            is_link_busy: host.settings.busy_flags[0],
            is_downlink_busy: host.settings.busy_flags[1],
        }
    }

    fn get_process(&mut self, host_id: HostId) -> &mut PeerProcess {
        self.hosts[host_id.0].peer.as_mut().expect("events of an ended process are discarded")
    }

    pub(crate) fn handle_peer_event(&mut self, host_id: HostId, event: LocalEvent) {
        match event {
            LocalEvent::Timeout => {
                let host = &mut self.hosts[host_id.0];
                if host.timer.fire(self.now) {
                    let now = host.get_boot_time(self.now);
                    self.get_process(host_id).core.handle_timeout(now);
                    self.drain_peer_outputs(host_id);
                }
            }
            LocalEvent::IndexStep => self.run_index_step(host_id),
            LocalEvent::IndexTimeout => self.handle_index_timeout(host_id),
            LocalEvent::Input(input) => self.handle_peer_input(host_id, *input),
            LocalEvent::PullStep(chunk_id, pull_number) => {
                self.continue_pull(host_id, chunk_id, pull_number)
            }
            LocalEvent::Write(chunk_id, origin) => self.write_chunk(host_id, chunk_id, origin),
            LocalEvent::WriteFinished(chunk_id, origin, is_stored) => {
                self.finish_write(host_id, chunk_id, origin, is_stored)
            }
            LocalEvent::Unlink(segment_id, chunks) => {
                self.unlink_chunks(host_id, segment_id, chunks)
            }
            LocalEvent::Verify(verification) => self.continue_verification(host_id, verification),
            LocalEvent::VerifyChunk(chunk_id) => self.verify_reported_chunk(host_id, chunk_id),
            LocalEvent::TransferEnded(transfer, outcome) => {
                self.finish_transfer(*transfer, outcome)
            }
            LocalEvent::WakeSession(connection_id) => self.wake_session(host_id, connection_id),
            LocalEvent::DiskJobFinished(event) => self.schedule_disk_event(host_id, *event),
            LocalEvent::CheckCopies(token, copies) => self.check_copies(host_id, token, copies),
            LocalEvent::CheckDisk => self.check_disk(host_id),
            LocalEvent::PollRetirement => self.poll_retirement(host_id),
            LocalEvent::ForgeMessages => self.send_forged_messages(),
            LocalEvent::ForgedUpload(chunk_id) => {
                self.begin_upload(host_id, FORGED_UPLOAD_TOKEN, chunk_id, false)
            }
            LocalEvent::Reply(..) => unreachable!("the event loop completes calls"),
        }
    }

    pub(crate) fn handle_peer_input(&mut self, host_id: HostId, input: PeerInput) {
        let now = self.hosts[host_id.0].get_boot_time(self.now);
        // An earlier input of the same event may have completed a leave.
        if let Some(peer) = &mut self.hosts[host_id.0].peer {
            peer.core.handle_input(now, input);
            self.drain_peer_outputs(host_id);
        }
    }

    fn drain_peer_outputs(&mut self, host_id: HostId) {
        self.hosts[host_id.0].last_event_at = self.now;
        let is_byzantine = self.is_byzantine(host_id);
        while let Some(output) = self.get_process(host_id).core.poll_output() {
            tracing::trace!(?output);
            let disk = &mut self.hosts[host_id.0].disk;
            match output {
                PeerOutput::Send(target, message) if is_byzantine => {
                    if let Some(message) = self.replace_message(message) {
                        self.send_message(host_id, target, message);
                    }
                }
                PeerOutput::Send(target, message) => self.send_message(host_id, target, message),
                PeerOutput::Reply(POLL_TOKEN, response) => {
                    if self.finish_retirement(host_id, &response) {
                        return self.wipe_disk(host_id);
                    }
                }
                PeerOutput::Reply(token, response) => {
                    self.send_reply(host_id, token.0, CallReply::Control(Box::new(response)))
                }
                PeerOutput::Call(call_id, target, request) => self.start_call(
                    host_id,
                    Caller::Core(call_id),
                    target,
                    CallRequest::Control(Box::new(request)),
                ),
                PeerOutput::CancelCall(call_id) => self.cancel_call(host_id, Caller::Core(call_id)),
                PeerOutput::Index(input) => self.queue_index_input(host_id, input),
                PeerOutput::Pull { chunk_id, sources, class } => {
                    self.start_pull(host_id, chunk_id, sources, class)
                }
                PeerOutput::CancelPull(chunk_id) => self.cancel_pull(host_id, chunk_id),
                PeerOutput::Delete(segment_id, chunks)
                | PeerOutput::Withdraw(segment_id, chunks) => {
                    self.begin_deletion(host_id, segment_id, chunks)
                }
                PeerOutput::ReadChunks(read) => self.begin_verification(host_id, read),
                PeerOutput::CheckCopies(token, copies) => {
                    self.schedule_disk_event(host_id, LocalEvent::CheckCopies(token, copies));
                }
                // A simulated disk has no withdrawn file, which `finish_retirement` asserts.
                PeerOutput::CountChunkFiles(token) => {
                    self.queue_peer_input(host_id, PeerInput::ChunkFilesCounted(token, Ok(0)));
                }
                PeerOutput::DialBack(contact) => self.dial_back(host_id, contact),
                PeerOutput::StartScrub => self.scrub_chunks(host_id),
                PeerOutput::PersistMetadata(..)
                | PeerOutput::PersistNeighbors(_)
                | PeerOutput::PersistHistory(_)
                | PeerOutput::PersistPositions(_)
                    if !disk.is_writable() => {}
                PeerOutput::PersistMetadata(segment_id, metadata) => {
                    disk.write_metadata(self.now, segment_id, metadata)
                }
                PeerOutput::PersistNeighbors(contacts) => disk.write_neighbors(self.now, contacts),
                PeerOutput::PersistHistory(history) => disk.content.history = history,
                PeerOutput::PersistPositions(choice) => disk.content.positions = choice,
                PeerOutput::PersistRetiring(is_retiring) => {
                    disk.content.is_retiring = is_retiring;
                    self.queue_peer_input(host_id, PeerInput::RetiringPersisted(is_retiring));
                }
                PeerOutput::Exit => return self.kill_peer(host_id),
            }
        }
        let core = &self.get_process(host_id).core;
        let (neighbor_count, deadline) = (core.view().count_neighbors(), core.poll_timeout());
        let limit = core.view().get_neighbor_limit();
        assert!(neighbor_count <= limit, "{host_id:?} has {neighbor_count} neighbors");
        self.arm_timer(host_id, deadline);
    }
}
