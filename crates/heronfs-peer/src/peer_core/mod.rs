//! The sans-IO state machine of one peer.

mod copies;
mod faults;
mod history;
mod index_adapter;
mod index_checks;
mod index_peers;
mod interface;
mod lifecycle;
mod positions;
mod procedures;
mod requests;
mod status;
mod tier;
mod voters;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use heronfs_index::IndexInput;
use heronfs_proto::admin::{PeerCounters, ScrubProgress};
use heronfs_proto::consensus::Availability;
use heronfs_proto::control::PeerMessage;
use heronfs_proto::transfer::UploadFailure;
use heronfs_proto::{BootTime, ChunkBitmap, ChunkId, Contact, PeerId, RingKey, SegmentId};
use heronfs_replica::{DeleteReason, ReplicaControl, ReplicaInput, ReplicaOutput, accepts_uploads};
use heronfs_ring::{ConnectionFailure, DownReason, Ring, RingEvent, RingOutput, View};

use self::faults::Faults;
pub use self::faults::PeerFault;
pub use self::history::StoredHistory;
use self::index_adapter::IndexState;
pub use self::interface::*;
use self::lifecycle::Phase;
use self::positions::Positions;
use self::procedures::{Completion, LookupUser, Procedures};
use self::voters::{HostedGroups, VoterRecords};
use crate::index_directory::IndexDirectory;

/// Joins the ring, replica control, routing and the index of one peer.
///
/// Call [`Self::poll_output`] until it returns `None` after construction and after every input.
pub struct PeerCore {
    ring: Ring,
    directory: IndexDirectory,
    replica: ReplicaControl,
    procedures: Procedures,
    index: IndexState,
    hosted_groups: HostedGroups,
    voter_records: VoterRecords,
    positions: Positions,
    phase: Phase,
    leave_timeout: Duration,
    host: HostState,
    /// The last time at which neighbors were told the used space.
    usage_announced_at: BootTime,
    started_at: BootTime,
    /// The last time at which the histories of the near neighbors showed habits.
    habits_detected_at: Option<BootTime>,
    /// The chunks on disk, those that are marked or being deleted included.
    inventory: BTreeMap<SegmentId, ChunkBitmap>,
    active_pulls: BTreeSet<ChunkId>,
    /// The accepted uploads and restores that have not finished.
    active_upload_count: u64,
    /// The peer would still retire after a restart.
    /// The state file has the current value of `retiring`.
    is_retirement_durable: bool,
    cancellation_count: u64,
    reported_availability: Availability,
    faults: Faults,
    counters: PeerCounters,
    scrub: ScrubProgress,
    /// The time of the last report of two live processes with one ID, and those processes.
    last_clone: Option<(BootTime, Contact, Contact)>,
    outputs: VecDeque<PeerOutput>,
}

impl PeerCore {
    /// Starts from the durable chunks and the stored metadata of each segment.
    pub fn new(
        now: BootTime,
        mut config: CoreConfig,
        inventory: BTreeMap<SegmentId, ChunkBitmap>,
        metadata: BTreeMap<SegmentId, Vec<u8>>,
    ) -> Self {
        config.uptime.update_peer(&mut config.ring.local, false);
        config.ring.local.extra_position_count = config.positions.extra_count;
        let positions = Positions::new(config.positions, config.replica.start_unix_seconds);
        config.replica.former_neighbor_ids =
            config.ring.recent_neighbors.iter().map(|contact| contact.peer_id).collect();
        let directory = IndexDirectory::new(now, !config.ring.random_seed);
        let ring = Ring::new(now, config.ring);
        let local = ring.view().local().clone();
        let mut core = Self {
            replica: ReplicaControl::new(
                now,
                ring.view(),
                config.replica,
                inventory.clone(),
                metadata,
            ),
            ring,
            directory,
            procedures: Procedures::new(local.contact),
            index: IndexState::default(),
            hosted_groups: HostedGroups::default(),
            voter_records: VoterRecords::default(),
            positions,
            phase: Phase::Running,
            leave_timeout: config.leave_timeout,
            host: HostState {
                address: local.contact.address,
                used_bytes: local.used_bytes,
                capacity_bytes: local.capacity_bytes,
                uptime: config.uptime,
                is_link_busy: local.link_busy,
                is_downlink_busy: local.downlink_busy,
            },
            usage_announced_at: now,
            started_at: now,
            habits_detected_at: None,
            inventory,
            active_pulls: BTreeSet::new(),
            active_upload_count: 0,
            is_retirement_durable: true,
            cancellation_count: 0,
            reported_availability: Availability::Available,
            faults: Faults::default(),
            counters: PeerCounters::default(),
            scrub: ScrubProgress::default(),
            last_clone: None,
            outputs: VecDeque::new(),
        };
        (core.index.history, core.index.may_record_address) =
            (config.history, config.history.is_none());
        core.handle_local_change();
        if config.has_index_database {
            core.start_index();
        } else {
            core.handle_missing_database();
        }
        core.drain_components(now);
        core
    }

    /// Returns the view of the ring.
    pub fn view(&self) -> &View {
        self.ring.view()
    }

    /// Returns replica control, for inspection.
    pub fn replica(&self) -> &ReplicaControl {
        &self.replica
    }

    /// Returns the totals since the start.
    pub fn counters(&self) -> PeerCounters {
        self.counters
    }

    /// Decides whether to store an upload. After `Ok`, [`PeerInput::UploadFinished`] must follow.
    pub fn begin_upload(&mut self, now: BootTime, chunk_id: ChunkId) -> Result<(), UploadFailure> {
        if let Some(failure) = self.get_upload_refusal() {
            return Err(failure);
        }
        if self.accept_chunk(now, chunk_id) { Ok(()) } else { Err(UploadFailure::Busy) }
    }

    fn get_upload_refusal(&self) -> Option<UploadFailure> {
        let local = self.view().local();
        if self.phase != Phase::Running || local.retiring {
            Some(UploadFailure::Leaving)
        } else if local.disk_failed {
            Some(UploadFailure::Disk)
        } else if local.unreachable {
            Some(UploadFailure::Unreachable)
        } else {
            (!accepts_uploads(self.host.used_bytes, self.host.capacity_bytes))
                .then_some(UploadFailure::NoSpace)
        }
    }

    /// Decides whether a file that the store has found may count again. It may not until the
    /// deletion that follows its withdrawal has finished, because that would then remove it. After
    /// `true`, [`PeerInput::RestoreFinished`] must follow.
    pub fn begin_restore(&mut self, now: BootTime, chunk_id: ChunkId) -> bool {
        self.inventory.get(&chunk_id.segment_id()).is_none_or(|held| held & chunk_id.bit() == 0)
            && self.accept_chunk(now, chunk_id)
    }

    fn accept_chunk(&mut self, now: BootTime, chunk_id: ChunkId) -> bool {
        let is_accepted = self.replica.begin_upload(now, self.ring.view(), chunk_id);
        self.active_upload_count += u64::from(is_accepted);
        self.drain_components(now);
        is_accepted
    }

    fn finish_chunk(&mut self, now: BootTime, chunk_id: ChunkId, length: Option<u32>) {
        self.active_upload_count = self.active_upload_count.saturating_sub(1);
        let is_stored = self.record_stored_chunk(chunk_id, length);
        self.notify_replica(now, ReplicaInput::UploadFinished { chunk_id, is_stored });
    }

    /// Applies one event. After [`PeerOutput::Exit`] it has no effect.
    pub fn handle_input(&mut self, now: BootTime, input: PeerInput) {
        if self.phase == Phase::Exited {
            return;
        }
        match input {
            PeerInput::Message(sender_id, message) => self.handle_message(now, sender_id, message),
            PeerInput::Request(token, caller, request) => {
                self.handle_request(now, token, caller, request);
            }
            PeerInput::Response(call_id, result) => {
                self.procedures.handle_response(now, call_id, result);
            }
            PeerInput::ConnectionFailure(contact, failure) => {
                self.ring.handle_connection_failure(now, contact, failure);
                if failure == ConnectionFailure::Refused {
                    self.directory.handle_refusal(now, contact);
                    self.report_peer_down(contact.peer_id);
                }
            }
            PeerInput::Index(output) => {
                self.handle_index_output(now, output);
                self.set_fault(PeerFault::IndexFailed, self.index.status.failure.clone());
            }
            PeerInput::UploadFinished(chunk_id, length) => {
                self.counters.uploaded_chunk_count += u64::from(length.is_some());
                self.counters.uploaded_bytes += length.map_or(0, u64::from);
                self.finish_chunk(now, chunk_id, length);
            }
            PeerInput::RestoreFinished(chunk_id, length) => {
                self.finish_chunk(now, chunk_id, length)
            }
            PeerInput::PullFinished(chunk_id, length) => {
                self.active_pulls.remove(&chunk_id);
                self.counters.pulled_chunk_count += u64::from(length.is_some());
                self.counters.pulled_bytes += length.map_or(0, u64::from);
                let stored_length =
                    self.record_stored_chunk(chunk_id, length).then_some(length).flatten();
                self.notify_replica(now, ReplicaInput::PullFinished { chunk_id, stored_length });
            }
            PeerInput::PullsDelayed => self.notify_replica(now, ReplicaInput::PullsDelayed),
            PeerInput::ChunkLost(chunk_id) => {
                self.notify_replica(now, ReplicaInput::ChunkLost(chunk_id));
            }
            PeerInput::DeleteFinished(segment_id, chunks) => {
                if let Some(held) = self.inventory.remove(&segment_id)
                    && held & !chunks != 0
                {
                    self.inventory.insert(segment_id, held & !chunks);
                }
                self.notify_replica(now, ReplicaInput::DeleteFinished(segment_id, chunks));
            }
            PeerInput::ChunksRead(result) => {
                self.notify_replica(now, ReplicaInput::ChunksRead(result));
            }
            PeerInput::CopiesChecked(token, copies) => self.confirm_copies(now, token, copies),
            PeerInput::CompareSegment(segment_id) => {
                self.notify_replica(now, ReplicaInput::CompareSegment(segment_id));
            }
            PeerInput::ChunkFilesCounted(token, file_count) => {
                let response = self.build_retire_response(file_count);
                self.outputs.push_back(PeerOutput::Reply(token, response));
            }
            PeerInput::DiskChecked(failure) => self.set_disk_failure(now, failure),
            PeerInput::SomeDisksFailed { causes, includes_data_directory } => {
                self.set_partial_disk_failure(causes, includes_data_directory)
            }
            PeerInput::PositionLimit(max_count) => self.set_position_limit(now, max_count),
            PeerInput::DialBackFinished(contact, outcome) => {
                self.ring.finish_dial_back(contact, outcome);
            }
            PeerInput::RetiringPersisted(is_retiring) => {
                self.is_retirement_durable = is_retiring == self.view().local().retiring;
            }
            PeerInput::ScrubProgress(progress) => self.scrub = progress,
            PeerInput::HostState(host) => self.update_host_state(now, host),
            PeerInput::SeedFailed(error) => self.faults.seed_error = Some(error),
            PeerInput::Seeds(seeds) => self.ring.set_seeds(seeds),
            PeerInput::SetEnrolled(is_enrolled) => {
                self.ring.update_local(now, |local| local.storage_only = is_enrolled);
            }
            PeerInput::Leave => self.begin_leave(now),
        }
        self.drain_components(now);
    }

    /// Runs the timers that are due at `now`. An early call has no effect.
    pub fn handle_timeout(&mut self, now: BootTime) {
        if self.phase == Phase::Exited {
            return;
        }
        let is_due = |deadline: Option<BootTime>| deadline.is_some_and(|deadline| deadline <= now);
        if is_due(self.ring.poll_timeout()) {
            self.ring.handle_timeout(now);
            self.check_isolation(now);
            self.evaluate_positions(now);
            self.drain_components(now);
        }
        if is_due(self.replica.poll_timeout()) {
            self.replica.handle_timeout(now, self.ring.view());
        }
        self.directory.handle_timeout(now, self.ring.view(), self.ring.seeds());
        self.procedures.handle_timeout(now);
        self.refresh_registrations(now);
        self.start_due_root_check(now);
        self.drain_components(now);
        self.check_leave(now);
    }

    /// Returns the next action.
    pub fn poll_output(&mut self) -> Option<PeerOutput> {
        self.outputs.pop_front()
    }

    /// Returns the next deadline for [`Self::handle_timeout`]. It can be in the past.
    pub fn poll_timeout(&self) -> Option<BootTime> {
        let leave_check = match self.phase {
            Phase::Running => None,
            Phase::Leaving { next_check, .. } => Some(next_check),
            Phase::Exited => return None,
        };
        let deadlines = [
            self.ring.poll_timeout(),
            self.replica.poll_timeout(),
            Some(self.directory.poll_timeout()),
            self.procedures.poll_timeout(),
            self.hosted_groups.poll_timeout(),
            self.index.root_check.and_then(|check| check.deadline),
            leave_check,
        ];
        deadlines.into_iter().flatten().min()
    }

    fn handle_message(&mut self, now: BootTime, sender_id: PeerId, message: PeerMessage) {
        match message {
            PeerMessage::Ring(message) => self.ring.handle_message(now, sender_id, message),
            PeerMessage::Replica(message) => {
                self.notify_replica(now, ReplicaInput::Message(sender_id, message));
            }
            PeerMessage::Consensus(message) => {
                self.send_to_index(IndexInput::Message { sender: sender_id, message });
            }
            PeerMessage::Directory(message) => {
                self.directory.handle_message(now, self.ring.view(), sender_id, message);
            }
            PeerMessage::VoterRegistration(registration) => {
                self.voter_records.insert_record(now, sender_id, &registration);
                self.check_registered_voter(now, registration.group, sender_id);
            }
        }
    }

    fn record_stored_chunk(&mut self, chunk_id: ChunkId, length: Option<u32>) -> bool {
        if length.is_some() {
            *self.inventory.entry(chunk_id.segment_id()).or_default() |= chunk_id.bit();
        }
        length.is_some()
    }

    fn count_chunks(&self) -> u64 {
        self.inventory.values().map(|held| u64::from(held.count_ones())).sum()
    }

    fn notify_replica(&mut self, now: BootTime, input: ReplicaInput) {
        self.replica.handle_input(now, self.ring.view(), input);
    }

    /// Passes outputs between the components, and to the driver, until none is left.
    fn drain_components(&mut self, now: BootTime) {
        loop {
            if let Some(output) = self.ring.poll_output() {
                self.handle_ring_output(now, output);
            } else if let Some(output) = self.directory.poll_output() {
                self.handle_directory_output(output);
            } else if let Some(output) = self.replica.poll_output() {
                self.handle_replica_output(now, output);
            } else if let Some(completion) = self.procedures.poll_completion(&mut self.outputs) {
                self.handle_completion(now, completion);
            } else {
                return;
            }
        }
    }

    fn handle_ring_output(&mut self, now: BootTime, output: RingOutput) {
        match output {
            RingOutput::Send { target, message } => {
                self.outputs.push_back(PeerOutput::Send(target, PeerMessage::Ring(message)));
            }
            RingOutput::Persist(contacts) => {
                self.outputs.push_back(PeerOutput::PersistNeighbors(contacts));
            }
            RingOutput::DialBack(contact) => self.outputs.push_back(PeerOutput::DialBack(contact)),
            RingOutput::Event(event) => {
                self.directory.handle_ring_event(now, self.ring.view(), &event);
                self.handle_ring_event(now, &event);
                self.observe_neighbors();
                self.notify_replica(now, ReplicaInput::Ring(event));
            }
        }
    }

    fn handle_ring_event(&mut self, now: BootTime, event: &RingEvent) {
        match event {
            RingEvent::Up(peer) | RingEvent::Restarted(peer) => {
                tracing::debug!(peer_id = %peer.peer_id(), address = %peer.contact.address, "neighbor is up");
                if !peer.storage_only {
                    self.register_at_index_peer(peer.contact);
                }
            }
            RingEvent::Down(peer, reason) => {
                tracing::debug!(peer_id = %peer.peer_id(), ?reason, "neighbor is down");
                if matches!(reason, DownReason::Silent | DownReason::Exited) {
                    self.voter_records.remove_peer(peer.peer_id());
                    self.report_peer_down(peer.peer_id());
                }
            }
            RingEvent::CloneDetected { counted, ignored } => {
                tracing::warn!("{}", status::describe_clone(*counted, *ignored));
                self.last_clone = Some((now, *counted, *ignored));
            }
            RingEvent::StabilityChanged(is_stable) => {
                let neighbor_count = self.view().count_neighbors();
                tracing::info!(is_stable, neighbor_count, "stability of the ring view changed");
                self.update_tier(now);
            }
            RingEvent::LocalChanged => self.handle_local_change(),
            RingEvent::Changed(_) | RingEvent::Suspected => {}
        }
    }

    fn handle_replica_output(&mut self, now: BootTime, output: ReplicaOutput) {
        let output = match output {
            ReplicaOutput::Send(contact, message) => {
                PeerOutput::Send(contact.into(), PeerMessage::Replica(message))
            }
            ReplicaOutput::Pull { chunk_id, sources, class } => {
                self.active_pulls.insert(chunk_id);
                PeerOutput::Pull { chunk_id, sources, class }
            }
            ReplicaOutput::CancelPull(chunk_id) => PeerOutput::CancelPull(chunk_id),
            ReplicaOutput::Probe(peer_id) => return self.ring.probe_neighbor(now, peer_id),
            ReplicaOutput::Delete(segment_id, chunks, reason) => {
                *match reason {
                    DeleteReason::Dropped => &mut self.counters.dropped_chunk_count,
                    DeleteReason::Reclaimed => &mut self.counters.reclaimed_chunk_count,
                    DeleteReason::Lost => &mut self.counters.corrupt_chunk_count,
                    DeleteReason::Mismatched => {
                        for chunk_id in segment_id.list_chunks(chunks) {
                            tracing::error!(%chunk_id, "deleting a chunk whose hash is not that in the index");
                        }
                        &mut self.counters.corrupt_chunk_count
                    }
                } += u64::from(chunks.count_ones());
                match reason {
                    DeleteReason::Lost => PeerOutput::Withdraw(segment_id, chunks),
                    _ => PeerOutput::Delete(segment_id, chunks),
                }
            }
            ReplicaOutput::ReadChunks(read) => PeerOutput::ReadChunks(read),
            ReplicaOutput::PersistMetadata(segment_id, value) => {
                PeerOutput::PersistMetadata(segment_id, value)
            }
            ReplicaOutput::CheckIndex(check) => {
                return self.procedures.check_index(now, self.ring.view(), check);
            }
            ReplicaOutput::LookUpSwarm(key) => {
                return self.start_lookup(now, LookupUser::Replica, key);
            }
        };
        self.outputs.push_back(output);
    }

    fn start_lookup(&mut self, now: BootTime, user: LookupUser, key: RingKey) {
        self.procedures.start_lookup(now, self.ring.view(), user, key);
    }

    fn handle_completion(&mut self, now: BootTime, completion: Completion) {
        match completion {
            Completion::Deletion { volume_id, request_time, response } => {
                self.finish_deletion_check(now, volume_id, request_time, response);
                self.procedures.start_queued_check(now, self.ring.view());
            }
            Completion::Root { is_available } => self.finish_root_check(now, is_available),
            Completion::Index(check, response) => self.finish_index_check(now, check, response),
            Completion::Peers(LookupUser::Replica, key, members) => {
                self.notify_replica(now, ReplicaInput::SwarmFound(key, members));
            }
            Completion::Peers(LookupUser::VoterRegistration, key, members) => {
                self.send_registration(key, members.iter().map(|it| it.contact).collect());
            }
            Completion::Peers(LookupUser::IndexAddress, key, contacts) => {
                self.finish_address_search(key, contacts);
            }
            Completion::Peers(LookupUser::IndexSwarm, key, members) => {
                self.record_found_swarm(now, key, members.iter().map(|it| it.contact).collect());
            }
            Completion::Peers(LookupUser::IndexVoters, key, voters) => {
                self.record_found_voters(key, voters.iter().map(|it| it.contact).collect());
            }
            Completion::IndexPeers(key, peers) => self.record_listed_peers(key, peers),
        }
    }
}
