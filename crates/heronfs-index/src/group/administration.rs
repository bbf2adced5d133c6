//! The administrative calls of one group.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_namespace::Genesis;
use heronfs_proto::consensus::{
    Availability, Configuration, GenesisRecord, GroupReport, GroupRequest, GroupResponse,
    LogPosition, MIN_VOTER_COUNT, MemberId, TARGET_VOTER_COUNT,
};
use heronfs_proto::index::{DeletedVolume, IndexRequest, Query, UnixTime};
use heronfs_proto::{BootTime, Identity, RingKey};

use super::Group;
use crate::ReplyToken;
use crate::context::{Context, Host};
use crate::database::{StorageResult, SyncNumber};
use crate::instance::Instance;
use crate::leader::list_sets_of_three;
use crate::recovery::Recovery;
use crate::requests::Caller;
use crate::store::tables::update_founder_reservations;

/// The position of a group's first state. It is in generation 0, in which no instance runs.
const GENESIS_POSITION: LogPosition = LogPosition { term: 1, index: 1 };
/// The same with the numbers of a predecessor. It prevails over a first state without them.
const CONTINUED_GENESIS_POSITION: LogPosition = LogPosition { term: 1, index: 2 };
/// The largest number of unused reservations on one peer. The oldest is discarded.
const MAX_FOUNDER_RESERVATION_COUNT: usize = 256;
/// A reservation fails if it is not durable after this long.
const FOUNDER_RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);

/// A `Reserve` request whose answer waits for a sync.
pub(super) struct PendingFounderReservation {
    token: ReplyToken,
    sync_number: SyncNumber,
    deadline: BootTime,
}

impl PendingFounderReservation {
    pub(super) fn send_failure(self, host: &mut Host, reason: &str) {
        host.reply_to_group_request(self.token, GroupResponse::Unavailable(reason.to_owned()));
    }
}

impl Group {
    pub(super) fn answer_founder_reservations(&mut self, context: &mut Context) {
        for reservation in std::mem::take(&mut self.reservations) {
            if context.is_synced(reservation.sync_number) {
                context.host.reply_to_group_request(reservation.token, GroupResponse::Reserved);
            } else if context.is_due(reservation.deadline) {
                reservation.send_failure(context.host, "the disk of the index is full or too slow");
            } else {
                self.reservations.push(reservation);
            }
        }
    }

    pub(super) fn get_recovery(&mut self, now: BootTime) -> &mut Recovery {
        self.recovery.get_or_insert_with(|| Recovery::new(now, Duration::ZERO))
    }

    /// Returns the response, or `None` if the group answers `token` later.
    pub(crate) fn handle_group_request(
        &mut self,
        context: &mut Context,
        token: ReplyToken,
        identity: Identity,
        request: GroupRequest,
    ) -> StorageResult<Option<GroupResponse>> {
        let store = self.store();
        Ok(Some(match request {
            GroupRequest::Reserve(_) if store.is_stored() => {
                self.handle_key_conflict(context.host);
                GroupResponse::AlreadyExists(self.id)
            }
            GroupRequest::CheckDeletion(volume_id) => {
                self.handle_deletion_hint(context.host, volume_id)
            }
            GroupRequest::Reserve(_) | GroupRequest::Found(_) | GroupRequest::FoundAfter(..)
                if self.is_inactive() && context.host.availability == Availability::Retiring =>
            {
                GroupResponse::Unavailable("the peer is retiring".to_owned())
            }
            GroupRequest::Reserve(volume_id) => {
                update_founder_reservations(&context.host.database, |reservations| {
                    reservations.retain(|reserved_id| *reserved_id != volume_id);
                    reservations.push(volume_id);
                    reservations
                        .drain(..reservations.len().saturating_sub(MAX_FOUNDER_RESERVATION_COUNT));
                })?;
                let sync_number = context.host.database.request_sync();
                let deadline = context.now + FOUNDER_RESERVATION_TIMEOUT;
                self.reservations.push(PendingFounderReservation { token, sync_number, deadline });
                return Ok(None);
            }
            GroupRequest::Found(record) => {
                return self.found_group(context, token, identity, record, None);
            }
            GroupRequest::FoundAfter(record, predecessor) => {
                return self.found_group(context, token, identity, record, Some(predecessor));
            }
            GroupRequest::GetStatus(_) => match self.get_configuration() {
                Some(configuration) => GroupResponse::Status(GroupReport {
                    member_id: self.member_id,
                    configuration: configuration.clone(),
                    leader: self.get_leader(context.now).map(|leader| leader.peer_id),
                    last_position: store.log().get_last_position(),
                    applied_index: store.summary().index,
                    epochs: store.epochs().to_vec(),
                    ancestry: store.ancestry().0.to_vec(),
                    awaits_confirmation: store.awaits_confirmation(),
                }),
                None => GroupResponse::NotMember,
            },
            GroupRequest::ExportRecords { transfer_id, cursor, superseded_position, .. } => {
                return Ok(self.export_records(
                    context,
                    token,
                    transfer_id,
                    cursor,
                    superseded_position,
                ));
            }
            GroupRequest::DiscardSuperseded(_) => {
                self.store_mut().discard_superseded_states(&context.host.database)?;
                context.host.database.is_compaction_due = true;
                GroupResponse::Discarded
            }
            GroupRequest::ImportRecords(page) => return self.import_records(context, token, page),
            GroupRequest::ForceRecovery(_) => {
                return Ok(self.force_recovery(context, token, context.host.wall_time));
            }
            GroupRequest::ForceRecoveryAt(_, time) => {
                return Ok(self.force_recovery(context, token, time));
            }
        }))
    }

    /// Starts a forced recovery if the group has no leader, or needs a failed voter to accept writes.
    fn force_recovery(
        &mut self,
        context: &mut Context,
        token: ReplyToken,
        request_time: UnixTime,
    ) -> Option<GroupResponse> {
        if !self.store().has_log() {
            return Some(GroupResponse::NotMember);
        }
        let now = context.now;
        if let Some((Instance { node, leader, .. }, contact)) =
            self.instance.as_ref().zip(self.get_leader(now))
        {
            match leader {
                Some(leader) if leader.has_blocking_voter(now, node) => {}
                None if list_sets_of_three(&node.configuration).next().is_some() => {
                    return Some(GroupResponse::Redirect(contact));
                }
                _ => return Some(GroupResponse::NotRequired),
            }
        }
        self.get_recovery(now).start_forced_poll(context.host, token, request_time);
        None
    }

    /// Stores the first state, whose voters are placeholders. An ordinary recovery then starts the
    /// first generation, so a repeated request is no more dangerous than an old disk.
    fn found_group(
        &mut self,
        context: &mut Context,
        token: ReplyToken,
        identity: Identity,
        record: GenesisRecord,
        predecessor: Option<DeletedVolume>,
    ) -> StorageResult<Option<GroupResponse>> {
        let GenesisRecord { volume_id, name, voters } = record;
        let key = name
            .as_ref()
            .map_or(RingKey::root_group(), |name| RingKey::from_volume_name(name.as_str()));
        let peer_ids: BTreeSet<_> = voters.iter().map(|contact| contact.peer_id).collect();
        if key != volume_id.ring_key()
            || peer_ids.len() != voters.len()
            || !(MIN_VOTER_COUNT..=TARGET_VOTER_COUNT).contains(&voters.len())
        {
            let reason = format!(
                "the ID must match the name, with {MIN_VOTER_COUNT} to {TARGET_VOTER_COUNT} distinct voters"
            );
            return Ok(Some(GroupResponse::Denied(reason)));
        }
        if volume_id != self.id {
            return Ok(Some(GroupResponse::AlreadyExists(self.id)));
        }
        if self.store().get_removal().is_some() {
            return Ok(Some(GroupResponse::Founded));
        }
        if self.is_inactive() && peer_ids.contains(&context.local.peer_id) {
            let chunk_size = context.host.config.chunk_size;
            let genesis =
                name.map_or(Genesis::Root, |name| Genesis::Volume { name, volume_id, chunk_size });
            let voters = (1..).map(MemberId).zip(voters).collect();
            let position = predecessor.map_or(GENESIS_POSITION, |_| CONTINUED_GENESIS_POSITION);
            let configuration = Configuration { position, voters, ..Configuration::default() };
            self.idle_store.write_genesis(
                &context.host.database,
                genesis,
                predecessor,
                configuration,
            )?;
        }
        if self.is_inactive() {
            return Ok(Some(GroupResponse::NotMember));
        }
        let request = IndexRequest::from_query(Query::GetSequence);
        self.requests.insert(context.host, Caller::Founder(token), identity, request, None);
        Ok(None)
    }
}
