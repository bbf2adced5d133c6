//! Repair pulls: each source in turn, at the rate of the [`crate::LinkModel`].

use std::collections::VecDeque;
use std::time::Duration;

use heronfs_peer::PeerInput;
use heronfs_peer::storm_control::PullPriority;
use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{ChunkId, Contact};

use super::WriteOrigin;
use crate::event::LocalEvent;
use crate::host::HostState;
use crate::{HostId, Simulation, Transfer};

/// The daemon gives a silent source up after this long.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Pull {
    /// Distinguishes the events of this pull from those of a cancelled pull of the same chunk.
    number: u64,
    class: TrafficClass,
    /// The sources to try, each with a flag that is true for its first attempt.
    attempts: VecDeque<(Contact, bool)>,
    /// The running transfer, and the process number of its source.
    transfer: Option<(Transfer, u32)>,
}

impl Simulation {
    pub(super) fn start_pull(
        &mut self,
        host_id: HostId,
        chunk_id: ChunkId,
        sources: Vec<Contact>,
        class: TrafficClass,
    ) {
        let peer = self.get_process(host_id);
        peer.pull_count += 1;
        let number = peer.pull_count;
        let attempts = sources.into_iter().map(|source| (source, true)).collect();
        let pull = Pull { number, class, attempts, transfer: None };
        let previous = peer.pulls.insert(chunk_id, pull);
        assert!(previous.is_none(), "{host_id:?} pulls chunk {chunk_id} twice at once");
        self.schedule_local(
            self.now + self.config.latency.end,
            host_id,
            LocalEvent::PullStep(chunk_id, number),
        );
    }

    /// Fails the pull, unless its chunk is already being written.
    pub(super) fn cancel_pull(&mut self, host_id: HostId, chunk_id: ChunkId) {
        let Some(pull) = self.get_process(host_id).pulls.remove(&chunk_id) else { return };
        if let Some((transfer, _)) = pull.transfer {
            self.links.end_transfer(transfer);
        }
        self.queue_peer_input(host_id, PeerInput::PullFinished(chunk_id, None));
    }

    /// Frees the links that the pulls of an ending process use.
    pub(crate) fn end_pulls(&mut self, host_id: HostId) {
        let pulls = std::mem::take(&mut self.get_process(host_id).pulls);
        for (transfer, _) in pulls.into_values().filter_map(|pull| pull.transfer) {
            self.links.end_transfer(transfer);
        }
    }

    pub(super) fn continue_pull(&mut self, host_id: HostId, chunk_id: ChunkId, number: u64) {
        let pulls = &mut self.get_process(host_id).pulls;
        let Some(pull) = pulls.get_mut(&chunk_id).filter(|pull| pull.number == number) else {
            return;
        };
        let delay = if let Some((transfer, process_number)) = pull.transfer.take() {
            self.links.end_transfer(transfer);
            let is_same_process = self.hosts[transfer.source.0].process_number == process_number;
            if !self.is_responsive(host_id, transfer.source) {
                SOURCE_TIMEOUT
            } else if is_same_process && self.read_chunk(transfer.source, chunk_id) {
                self.get_process(host_id).pulls.remove(&chunk_id);
                return self
                    .schedule_disk_event(host_id, LocalEvent::Write(chunk_id, WriteOrigin::Pull));
            } else {
                Duration::ZERO
            }
        } else if let Some((source, is_first_attempt)) = pull.attempts.pop_front() {
            let (class, may_switch_source) =
                (pull.class, is_first_attempt && !pull.attempts.is_empty());
            let delay = self.open_source(host_id, chunk_id, source, class, may_switch_source);
            let Some(delay) = delay else { return };
            delay
        } else {
            return self.cancel_pull(host_id, chunk_id);
        };
        self.schedule_local(self.now + delay, host_id, LocalEvent::PullStep(chunk_id, number));
    }

    /// Ends a running transfer that has no duration, because it is complete or its source is down.
    pub fn complete_transfer(&mut self, transfer: Transfer) {
        let number = self.get_pull(transfer).number;
        self.continue_pull(transfer.destination, transfer.chunk_id, number);
    }

    /// Moves a running transfer that has no duration to its next source. The source that
    /// throttled it gets a second attempt after the others.
    pub fn throttle_transfer(&mut self, transfer: Transfer) {
        self.links.end_transfer(transfer);
        let source = self.get_contact(transfer.source);
        let pull = self.get_pull(transfer);
        pull.transfer = None;
        pull.attempts.push_back((source, false));
        self.complete_transfer(transfer);
    }

    fn get_pull(&mut self, transfer: Transfer) -> &mut Pull {
        let pulls = &mut self.get_process(transfer.destination).pulls;
        pulls.get_mut(&transfer.chunk_id).expect("a running transfer has a pull")
    }

    /// Starts the transfer from `contact` if it has the chunk. Returns the time to the next step,
    /// unless the link model leaves it open.
    fn open_source(
        &mut self,
        destination: HostId,
        chunk_id: ChunkId,
        contact: Contact,
        class: TrafficClass,
        may_switch_source: bool,
    ) -> Option<Duration> {
        let source = self.resolve_target(contact.into());
        if !self.is_responsive(destination, source) {
            return Some(SOURCE_TIMEOUT);
        }
        let (host, round_trip) = (&self.hosts[source.0], self.get_latency(source, destination) * 2);
        let has_chunk = host.disk.get_segment(chunk_id.segment_id()).held & chunk_id.bit() != 0;
        if host.peer.is_none() || host.contact != contact || !has_chunk {
            return Some(round_trip);
        }
        let transfer = Transfer {
            priority: PullPriority::new(class, chunk_id),
            start_time: self.now,
            source,
            destination,
            chunk_id,
            byte_count: self.config.parameters.chunk_size.bytes(),
            may_switch_source,
        };
        let process_number = host.process_number;
        self.get_pull(transfer).transfer = Some((transfer, process_number));
        Some(round_trip + self.links.begin_transfer(transfer)?)
    }

    /// Returns whether `source` answers or refuses a connection from `host_id`.
    fn is_responsive(&self, host_id: HostId, source: HostId) -> bool {
        self.hosts[source.0].state == HostState::Running && self.can_connect(host_id, source)
    }
}
