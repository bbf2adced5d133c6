//! What a group needs from its peer: the time, the database, random numbers and the output queue.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use heronfs_proto::consensus::{
    AcceptedWrites, Availability, ConsensusMessage, DiskState, GroupResponse, MemberId,
    MessageBody, RelayedBody,
};
use heronfs_proto::control::Response;
use heronfs_proto::index::UnixTime;
use heronfs_proto::{BootTime, Contact, FeatureLevel, PeerId, VolumeId};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::database::{Database, SyncNumber};
use crate::disk_job::DiskScheduler;
use crate::history::History;
use crate::recovery::ancestry::Ancestry;
use crate::round_trips::RoundTrips;
use crate::store::Store;
use crate::{CatchUpLimits, IndexConfig, IndexOutput, IndexStorage, ReplyToken};

/// The interval between unanswered requests for the confirmation that a volume exists.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(500);

/// The state that all groups of a peer share.
pub(crate) struct Host {
    pub(crate) config: IndexConfig,
    pub(crate) now: BootTime,
    pub(crate) wall_time: UnixTime,
    /// It selects what a leader proposes. Applying an entry must not depend on it.
    pub(crate) feature_level: FeatureLevel,
    /// The highest level that the state of a group has shown to be finalized.
    pub(crate) stored_feature_level: FeatureLevel,
    pub(crate) has_led: bool,
    pub(crate) revoked_names: BTreeSet<String>,
    pub(crate) limits: CatchUpLimits,
    pub(crate) availability: Availability,
    pub(crate) history: History,
    /// Whether the peer stores a log or a removal of the root group.
    pub(crate) has_root_state: bool,
    pub(crate) database: Database,
    pub(crate) disk: DiskScheduler,
    pub(crate) round_trips: RoundTrips,
    pub(crate) random: ChaCha8Rng,
    pub(crate) outputs: VecDeque<IndexOutput>,
    /// Messages from this peer to itself.
    pub(crate) loopback: VecDeque<ConsensusMessage>,
}

impl Host {
    pub(crate) fn new(config: IndexConfig, storage: Box<dyn IndexStorage>) -> Self {
        Self {
            config,
            now: BootTime::ZERO,
            wall_time: UnixTime(0),
            feature_level: FeatureLevel::LEVEL_2,
            stored_feature_level: FeatureLevel::MIN,
            has_led: false,
            revoked_names: BTreeSet::new(),
            limits: CatchUpLimits::default(),
            availability: Availability::Available,
            history: History::default(),
            has_root_state: false,
            database: Database::new(storage),
            disk: DiskScheduler::default(),
            round_trips: RoundTrips::default(),
            random: ChaCha8Rng::seed_from_u64(config.seed),
            outputs: VecDeque::new(),
            loopback: VecDeque::new(),
        }
    }

    /// See [`CatchUpLimits::large_record_count`].
    pub(crate) fn is_large(&self, store: &Store) -> bool {
        self.feature_level >= FeatureLevel::LEVEL_3
            && store.summary().record_count >= self.limits.large_record_count
    }

    pub(crate) fn generate_member_id(&mut self) -> MemberId {
        MemberId(self.random.random_range(1..u64::MAX))
    }

    pub(crate) fn reply(&mut self, token: ReplyToken, response: Response) {
        self.outputs.push_back(IndexOutput::Reply { token, response });
    }

    pub(crate) fn reply_to_group_request(&mut self, token: ReplyToken, response: GroupResponse) {
        self.reply(token, Response::Group(response));
    }
}

/// The sender of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Sender {
    pub(crate) member_id: MemberId,
    pub(crate) contact: Contact,
    pub(crate) disk: DiskState,
    pub(crate) availability: Availability,
    pub(crate) wall_time: Option<UnixTime>,
    /// The peer that has passed the message on.
    pub(crate) relay: Option<Contact>,
}

/// The [`Host`] as seen by one group during one call.
///
/// Timers are level-triggered: each pass over a group registers every deadline that it still has,
/// through [`Self::is_due`] or [`Self::wake_at`]. The same holds for [`Self::is_synced`].
pub(crate) struct Context<'a> {
    pub(crate) host: &'a mut Host,
    pub(crate) now: BootTime,
    pub(crate) local: Contact,
    pub(crate) group_id: VolumeId,
    pub(crate) member_id: MemberId,
    /// The value of [`ConsensusMessage::epochs`].
    pub(crate) epochs: Vec<u64>,
    pub(crate) ancestry: Ancestry,
    /// Whether the group has grown too much for the space that is left to the others.
    pub(crate) exceeds_disk_share: bool,
    /// The earliest deadline that was registered.
    pub(crate) next_deadline: Option<BootTime>,
    /// Whether the group must advance again after the next sync.
    pub(crate) awaits_sync: bool,
}

impl<'a> Context<'a> {
    pub(crate) fn new(host: &'a mut Host, group_id: VolumeId, member_id: MemberId) -> Self {
        let (now, local) = (host.now, host.config.local);
        Self {
            host,
            now,
            local,
            group_id,
            member_id,
            epochs: Vec::new(),
            ancestry: Ancestry::default(),
            exceeds_disk_share: false,
            next_deadline: None,
            awaits_sync: false,
        }
    }

    pub(crate) fn send(&mut self, to: Contact, body: MessageBody) {
        // The timestamps of a relayed message would pass for those of the relay.
        let has_timestamps =
            to.peer_id != self.local.peer_id && !matches!(body, MessageBody::Relay { .. });
        let message = ConsensusMessage {
            group_id: self.group_id,
            sender_id: self.member_id,
            sender_address: self.local.address,
            availability: self.host.availability,
            disk: self.get_disk_state(),
            ancestry: if body.needs_ancestry() { self.ancestry.0.to_vec() } else { Vec::new() },
            body: Box::new(body),
            wall_time: Some(self.host.wall_time),
            timestamps: has_timestamps
                .then(|| self.host.round_trips.build_timestamps(self.now, to.peer_id)),
            epochs: self.epochs.clone(),
        };
        if to.peer_id == self.local.peer_id {
            self.host.loopback.push_back(message);
        } else {
            self.host.outputs.push_back(IndexOutput::Send { to, message });
        }
    }

    /// Sends `body` to `target` through a random other peer of `relays`, if there is one.
    pub(crate) fn send_through_any(
        &mut self,
        relays: &[Contact],
        target: Contact,
        body: RelayedBody,
    ) {
        let origin = self.local.peer_id;
        let relays =
            relays.iter().filter(|it| it.peer_id != target.peer_id && target.peer_id != origin);
        if let Some(&relay) = relays.choose(&mut self.host.random) {
            self.send(relay, MessageBody::Relay { origin, relay, target, body });
        }
    }

    /// Sends `body` to `recipient`, and also through the relay of its request.
    pub(crate) fn send_reply(&mut self, recipient: Sender, body: RelayedBody) {
        if let Some(relay) = recipient.relay {
            self.send_through_any(&[relay], recipient.contact, body.clone());
        }
        self.send(recipient.contact, body.into());
    }

    pub(crate) fn get_disk_state(&self) -> DiskState {
        let mut state = self.host.disk.get_state(self.now);
        if self.exceeds_disk_share {
            state.accepted_writes = state.accepted_writes.min(AcceptedWrites::Removals);
        }
        state
    }

    /// Returns whether the sync `sync_number` has finished, and registers the wait if not.
    pub(crate) fn is_synced(&mut self, sync_number: SyncNumber) -> bool {
        let is_synced = self.host.database.is_synced(sync_number);
        self.awaits_sync |= !is_synced;
        is_synced
    }

    pub(crate) fn find_peers(&mut self) {
        self.host.outputs.push_back(IndexOutput::FindPeers(self.group_id.ring_key()));
    }

    pub(crate) fn find_address(&mut self, peer_id: PeerId) {
        self.host.outputs.push_back(IndexOutput::FindAddress(peer_id));
    }

    /// Asks the root group whether the volume still exists, if `deadline` has passed, and moves that.
    pub(crate) fn request_volume_confirmation(&mut self, deadline: &mut BootTime) {
        if self.poll_interval(deadline, CONFIRMATION_INTERVAL) {
            let (volume_id, request_time) = (self.group_id, self.now);
            self.host.outputs.push_back(IndexOutput::ConfirmVolume { volume_id, request_time });
        }
    }

    pub(crate) fn wake_at(&mut self, deadline: BootTime) {
        self.next_deadline = Some(self.next_deadline.map_or(deadline, |next| next.min(deadline)));
    }

    /// Returns whether `deadline` has passed, and registers it if not.
    pub(crate) fn is_due(&mut self, deadline: BootTime) -> bool {
        if deadline > self.now {
            self.wake_at(deadline);
        }
        deadline <= self.now
    }

    /// A periodic timer: if `deadline` has passed, moves it to `interval` from now.
    pub(crate) fn poll_interval(&mut self, deadline: &mut BootTime, interval: Duration) -> bool {
        let is_due = *deadline <= self.now;
        if is_due {
            *deadline = self.now + interval;
        }
        self.wake_at(*deadline);
        is_due
    }

    /// Returns a time that is a random delay in `range` from now.
    pub(crate) fn draw_deadline(&mut self, range: Range<Duration>) -> BootTime {
        self.now + self.host.random.random_range(range)
    }
}
