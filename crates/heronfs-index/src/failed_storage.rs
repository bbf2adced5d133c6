//! Takes part in recoveries while the database cannot be written.
//!
//! A small group needs every voter for a recovery, so one read-only disk would block it. The peer
//! answers with the real end of its log, so that no older log prevails, and keeps its promises in
//! memory. It may forget those, so it counts as one of the tolerated bad disks. A peer that cannot
//! tell where its logs end does not answer.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::consensus::{MemberId, MemberState, MessageBody};
use heronfs_proto::{BootTime, RingKey, VolumeId};

use crate::context::{Context, Host, Sender};
use crate::store::Store;

/// A disk that works again within this time stores its promises.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(10);

/// The stored part of the state of each group.
pub(crate) type StoredStates = BTreeMap<VolumeId, MemberState>;

/// Returns the states of those `stores` that the database has.
pub(crate) fn describe_stores<'a>(stores: impl Iterator<Item = &'a Store>) -> StoredStates {
    let stored = stores.filter(|store| store.is_stored());
    stored.map(|store| (store.record().group_id, store.describe_state())).collect()
}

/// The incarnation that lasts from a storage error until the next attempt to open the database.
pub(crate) struct FailedStorage {
    /// When the series of errors began.
    first_error_time: BootTime,
    member_id: MemberId,
    /// The states with the promises of this incarnation, or `None` if they are unknown.
    states: Option<StoredStates>,
    /// The proposer of the latest promise in each group.
    proposer_ids: BTreeMap<VolumeId, MemberId>,
}

impl FailedStorage {
    /// `last_states` are those of the groups when the database was last open. They apply if the
    /// file cannot be read.
    pub(crate) fn new(
        host: &mut Host,
        first_error_time: BootTime,
        last_states: Option<StoredStates>,
    ) -> Self {
        let member_id = host.generate_member_id();
        let read_states = || {
            let stores = Store::load_all_read_only(&*host.database.storage);
            let stores =
                stores.inspect_err(|error| tracing::debug!(%error, "cannot read the index"));
            Some(describe_stores(stores.ok()?.iter()))
        };
        let is_lasting = host.now - first_error_time >= MIN_FAILURE_DURATION;
        let states = is_lasting.then(read_states).flatten().or(last_states);
        Self { first_error_time, member_id, states, proposer_ids: BTreeMap::new() }
    }

    pub(crate) fn get_first_error_time(&self) -> BootTime {
        self.first_error_time
    }

    pub(crate) fn take_states(&mut self) -> Option<StoredStates> {
        self.states.take()
    }

    pub(crate) fn handle_message(
        &mut self,
        host: &mut Host,
        group_id: VolumeId,
        sender: Sender,
        body: MessageBody,
    ) {
        let is_lasting = host.now - self.first_error_time >= MIN_FAILURE_DURATION;
        let Some(states) = self.states.as_mut().filter(|_| is_lasting) else { return };
        let has_root_state = (states.iter())
            .any(|(id, state)| id.ring_key() == RingKey::root_group() && state.position.is_some());
        let stored_state = states.entry(group_id).or_default();
        let describe_state = |stored_state: &MemberState| MemberState {
            has_seen_large_cluster: host.history.current.has_seen_large_cluster,
            lacks_root_state: !has_root_state,
            has_failed_disk: true,
            ..stored_state.clone()
        };
        let reply = match body {
            // This peer cannot propose its log. Without its answer the others may still be a quorum.
            MessageBody::Poll(state) if state.position < stored_state.position => return,
            MessageBody::Poll(_) => MessageBody::State(describe_state(stored_state)),
            MessageBody::Seal { generation, is_confirmation } => {
                if !is_confirmation && generation > stored_state.promised {
                    stored_state.promised = generation;
                    self.proposer_ids.insert(group_id, sender.member_id);
                }
                if stored_state.promised != generation
                    || self.proposer_ids.get(&group_id) != Some(&sender.member_id)
                {
                    return;
                }
                MessageBody::Promise { is_confirmation, state: describe_state(stored_state) }
            }
            _ => return,
        };
        Context::new(host, group_id, self.member_id).send(sender.contact, reply);
    }
}
