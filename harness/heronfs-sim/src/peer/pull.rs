//! Repair pulls: each source in turn, with a transfer on the data plane.

use std::collections::VecDeque;
use std::time::Duration;

use heronfs_exchange::DiskClass;
use heronfs_peer::PeerInput;
use heronfs_peer::repair_rate::PullPriority;
use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{ChunkId, Contact};

use super::WriteOrigin;
use crate::data_plane::{Transfer, TransferOutcome};
use crate::event::LocalEvent;
use crate::host::HostState;
use crate::{Forgery, HostId, Simulation};

/// The daemon gives a silent source up after this long.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Pull {
    /// Distinguishes the events of this pull from those of a cancelled pull of the same chunk.
    number: u64,
    class: TrafficClass,
    /// The sources to try, each with a flag that is true for its first attempt.
    attempts: VecDeque<(Contact, bool)>,
    /// The running transfer, and its source if that gets a second attempt when it is busy.
    transfer: Option<(Transfer, Option<Contact>)>,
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
            self.data_plane.cancel_transfer(transfer);
        }
        self.queue_peer_input(host_id, PeerInput::PullFinished(chunk_id, None));
    }

    /// Frees the links that the pulls of an ending process use.
    pub(crate) fn end_pulls(&mut self, host_id: HostId) {
        let pulls = std::mem::take(&mut self.get_process(host_id).pulls);
        for (transfer, _) in pulls.into_values().filter_map(|pull| pull.transfer) {
            self.data_plane.cancel_transfer(transfer);
        }
    }

    pub(super) fn continue_pull(&mut self, host_id: HostId, chunk_id: ChunkId, number: u64) {
        let pulls = &mut self.get_process(host_id).pulls;
        let Some(pull) = pulls.get_mut(&chunk_id).filter(|pull| pull.number == number) else {
            return;
        };
        let Some((contact, is_first_attempt)) = pull.attempts.pop_front() else {
            return self.cancel_pull(host_id, chunk_id);
        };
        let (class, may_switch_source) =
            (pull.class, is_first_attempt && !pull.attempts.is_empty());
        let source = self.resolve_target(contact.into());
        let host = &self.hosts[source.0];
        if !self.is_responsive(host_id, source)
            || host.peer.is_none()
            || host.contact != contact
            || !self.permits_pull(source, host_id)
        {
            return self.schedule_next_attempt(host_id, chunk_id, source);
        }
        if self.is_byzantine(source) {
            return self.pull_from_byzantine_peer(host_id, chunk_id, contact, may_switch_source);
        }
        let transfer = Transfer {
            priority: PullPriority::new(class, chunk_id),
            start_time: self.now,
            source,
            destination: host_id,
            chunk_id,
            may_switch_source,
        };
        let pull = self.get_process(host_id).pulls.get_mut(&chunk_id).expect("it was found above");
        pull.transfer = Some((transfer, is_first_attempt.then_some(contact)));
        self.data_plane.begin_transfer(transfer);
    }

    /// It never sends the right content.
    fn pull_from_byzantine_peer(
        &mut self,
        host_id: HostId,
        chunk_id: ChunkId,
        contact: Contact,
        may_switch_source: bool,
    ) {
        let [is_served, is_stalled] =
            [Forgery::PulledContent, Forgery::StalledPulls].map(|it| self.has_forgery(it));
        let pulls = &mut self.get_process(host_id).pulls;
        let pull = pulls.get_mut(&chunk_id).expect("the caller has found it");
        let (number, class) = (pull.number, DiskClass::Replication(pull.class));
        if is_served {
            pulls.remove(&chunk_id);
            let event = LocalEvent::Write(chunk_id, WriteOrigin::Pull { is_foreign: true });
            self.submit_chunk_job(host_id, class, event);
        } else if !is_stalled || may_switch_source {
            pull.attempts.extend(is_stalled.then_some((contact, false)));
            self.schedule_local(
                self.now + SOURCE_TIMEOUT,
                host_id,
                LocalEvent::PullStep(chunk_id, number),
            );
        }
    }

    pub(super) fn finish_transfer(&mut self, transfer: Transfer, outcome: TransferOutcome) {
        let Transfer { source, destination, chunk_id, priority, .. } = transfer;
        let Some(pull) = self.get_process(destination).pulls.get_mut(&chunk_id) else { return };
        let Some((_, retry_contact)) = pull.transfer.take_if(|it| it.0 == transfer) else { return };
        if outcome == TransferOutcome::Busy {
            pull.attempts.extend(retry_contact.map(|contact| (contact, false)));
        } else if self.is_responsive(destination, source)
            && self.read_chunk(source, chunk_id)
            && outcome == TransferOutcome::Complete
        {
            self.get_process(destination).pulls.remove(&chunk_id);
            let stored = self.hosts[source.0].disk.get_segment(chunk_id.segment_id());
            let is_foreign = stored.foreign & chunk_id.bit() != 0;
            let event = LocalEvent::Write(chunk_id, WriteOrigin::Pull { is_foreign });
            return self.submit_chunk_job(
                destination,
                DiskClass::Replication(priority.class),
                event,
            );
        }
        self.schedule_next_attempt(destination, chunk_id, source);
    }

    /// Continues a pull when it has noticed that `source` does not deliver the chunk.
    fn schedule_next_attempt(&mut self, host_id: HostId, chunk_id: ChunkId, source: HostId) {
        let delay = match self.is_responsive(host_id, source) {
            true => self.get_latency(source, host_id) * 2,
            false => SOURCE_TIMEOUT,
        };
        let number = self.get_process(host_id).pulls[&chunk_id].number;
        self.schedule_local(self.now + delay, host_id, LocalEvent::PullStep(chunk_id, number));
    }

    /// Returns whether `source` answers or refuses a connection from `host_id`.
    fn is_responsive(&self, host_id: HostId, source: HostId) -> bool {
        self.hosts[source.0].state == HostState::Running && self.can_connect(host_id, source)
    }
}
