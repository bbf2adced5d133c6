//! The entry point: dispatches inputs to groups, schedules their work and handles storage errors.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use heronfs_namespace::StorageError;
use heronfs_proto::admin::{IndexCondition, KeptLog};
use heronfs_proto::consensus::{
    Availability, ConsensusMessage, GenesisRecord, GroupRequest, GroupResponse, MessageBody,
};
use heronfs_proto::control::Response;
use heronfs_proto::index::{IndexError, UnixTime};
use heronfs_proto::{BootTime, Contact, FeatureLevel, Identity, PeerId, RingKey, Role, VolumeId};
use rand::RngExt;

use crate::context::{Context, Host, Sender};
use crate::database::{
    JobKind, StorageResult, TableDeletion, find_discarded_table, is_corruption, is_unreadable,
};
use crate::failed_storage::{FailedStorage, describe_stores};
use crate::group::Group;
use crate::history::is_small_group;
use crate::recovery::ancestry::Ancestry;
use crate::scrub::Scrub;
use crate::store::Store;
use crate::store::tables::read_founder_reservations;
use crate::{
    CatchUpLimits, DatabaseJob, DiskJob, IndexConfig, IndexInput, IndexOutput, IndexStatus,
    IndexStorage, ReplyToken,
};

/// The number of groups in which the peer is no member, or no longer one, beyond which it evicts
/// the least recently used ones.
const RETAINED_INACTIVE_GROUP_COUNT: usize = 512;
/// A group is not evicted for this long after a message. Its member ID would change, while a leader
/// or a recovery is adding the previous one.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(60);
/// The messages of a freed group are ignored only for this long, because a restore or a forced recovery
/// can undo the deletion of its volume.
const LATE_MESSAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// A reservation of the root group excludes other IDs for this long. Nothing else orders two
/// concurrent foundings, and each would get some of the founders.
const ROOT_RESERVATION_LEASE: Duration = Duration::from_secs(15);
/// The delay before the database is opened again doubles through this range with each error.
const REOPEN_DELAY: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(16);
/// The delay is reset after this long without an error.
const REOPEN_DELAY_RESET: Duration = Duration::from_secs(60);
/// The database is discarded when this many consecutive errors are failed reads.
const MAX_READ_ERROR_COUNT: u32 = 3;

/// Every index group of one peer.
pub struct IndexService {
    host: Host,
    groups: BTreeMap<RingKey, Group>,
    /// The groups that have had an input or a timeout since they last advanced.
    dirty_keys: BTreeSet<RingKey>,
    /// The groups that wait for a sync of the database.
    unsynced_keys: BTreeSet<RingKey>,
    deadlines: BTreeSet<(BootTime, RingKey)>,
    /// The groups that were freed last, and when. A late message must not create them again.
    deleted_ids: VecDeque<(VolumeId, BootTime)>,
    /// The latest reservation of the root group, and when its lease ends.
    root_reservation: Option<(VolumeId, BootTime)>,
    /// Present until the groups are loaded: at the start, and after a storage error.
    load_deadline: Option<BootTime>,
    /// The time of the latest storage error, and the delay that followed it.
    last_error: Option<(BootTime, Duration)>,
    /// Present after the first storage error. It answers only while the database is closed.
    failed_storage: Option<FailedStorage>,
    /// The number of consecutive recent errors that were failed reads.
    read_error_count: u32,
    /// Why the database is closed, until it is loaded again.
    failure: Option<String>,
    /// The last status that was output.
    status: Option<IndexStatus>,
    is_handing_over: bool,
    scrub: Scrub,
    table_deletion: TableDeletion,
}

impl IndexService {
    /// Creates the service. It opens `storage`, if that exists, in the first call that has a time.
    pub fn new(config: IndexConfig, storage: Box<dyn IndexStorage>) -> Self {
        Self {
            host: Host::new(config, storage),
            groups: BTreeMap::new(),
            dirty_keys: BTreeSet::new(),
            unsynced_keys: BTreeSet::new(),
            deadlines: BTreeSet::new(),
            deleted_ids: VecDeque::new(),
            root_reservation: None,
            load_deadline: Some(BootTime::ZERO),
            last_error: None,
            failed_storage: None,
            read_error_count: 0,
            failure: None,
            status: None,
            is_handing_over: false,
            scrub: Scrub::default(),
            table_deletion: TableDeletion::default(),
        }
    }

    /// Permits the log commands of `level`, which the cluster has finalized. The default is 2.
    pub fn set_feature_level(&mut self, level: FeatureLevel) {
        self.host.feature_level = level;
    }

    /// Returns whether this peer has led any group since the service was created.
    pub fn has_led(&self) -> bool {
        self.host.has_led
    }

    /// Returns the highest supported level that a local state shows to be finalized. The other peers
    /// must learn it from this one, because `upgrade finalize` can end before it has told any.
    pub fn get_stored_feature_level(&self) -> FeatureLevel {
        self.host.stored_feature_level.min(FeatureLevel::MAX)
    }

    /// Replaces the default limits.
    pub fn set_catch_up_limits(&mut self, limits: CatchUpLimits) {
        self.host.limits = limits;
    }

    /// Applies `input`. Pass every queued input before [`Self::poll_output`], so that they share
    /// one fsync and one round of heartbeats.
    pub fn handle_input(&mut self, now: BootTime, wall_time: UnixTime, input: IndexInput) {
        self.set_time(now, wall_time);
        match input {
            IndexInput::Message { sender, message } => self.handle_message(sender, message),
            IndexInput::Request { token, identity, group, request } => {
                let result = self.update_group(group, |group, context| {
                    group.handle_request(context, token, identity, request);
                    Ok(())
                });
                if result.is_none() {
                    self.host.reply(token, Response::Index(IndexError::NotVoter.into()));
                }
            }
            IndexInput::GroupRequest { token, identity, request } => {
                if let Some(response) = self.handle_group_request(token, identity, request) {
                    self.host.reply_to_group_request(token, response);
                }
            }
            IndexInput::Address(contact) => {
                self.update_all_groups(|group, context| group.handle_address(context, contact));
            }
            IndexInput::Peers { group, swarm, voters } => {
                self.update_group(group, |group, context| {
                    group.handle_peers(context, swarm, voters);
                    Ok(())
                });
            }
            IndexInput::RevokedNames(names) => {
                self.host.revoked_names = names.into_iter().collect()
            }
            IndexInput::PeerDown(peer_id) => {
                let groups = self.groups.iter_mut();
                let affected = groups.filter_map(|(key, group)| {
                    group.handle_down_hint(now, peer_id).then_some(*key)
                });
                self.dirty_keys.extend(affected);
            }
            IndexInput::SetAddress(address) => {
                // A configuration stores the address of each member, so the peer joins again.
                self.host.database.close(true);
                self.end_incarnations("the address of the voter changed");
                self.host.config.local.address = address;
                self.load_deadline.get_or_insert(now);
            }
            IndexInput::DiskJobFinished { number, duration } => {
                self.finish_disk_job(number, duration)
            }
            IndexInput::DatabaseJobFinished(number) => self.finish_database_job(number),
            IndexInput::VolumeDeleted(volume_id) => self.delete_group(volume_id),
            IndexInput::VolumeConfirmed { volume_id, request_time } => {
                self.update_group(volume_id.ring_key(), |group, context| {
                    group.handle_volume_confirmation(context.host, volume_id, request_time);
                    Ok(())
                });
            }
            IndexInput::SetHistory(history) => self.host.history.current = history,
            IndexInput::StartScrub => self.scrub.request_pass(now),
            IndexInput::SetAvailability(availability) => {
                (self.host.availability, self.status) = (availability, None);
                self.is_handing_over = availability == Availability::Leaving;
                self.update_all_groups(Group::handle_availability_change);
            }
        }
    }

    /// Runs the timers that are due. An early call is harmless.
    pub fn handle_timeout(&mut self, now: BootTime, wall_time: UnixTime) {
        self.set_time(now, wall_time);
        let due = self.deadlines.iter().take_while(|(deadline, _)| *deadline <= now);
        self.dirty_keys.extend(due.map(|(_, key)| *key));
    }

    /// Returns a job to run on a thread of its own. Call like [`Self::poll_database_job`].
    pub fn poll_disk_job(&mut self) -> Option<DiskJob> {
        self.host.disk.new_jobs.pop_front()
    }

    /// Returns a job to run. Call until `None`, after [`Self::poll_output`] returns `None`.
    pub fn poll_database_job(&mut self) -> Option<DatabaseJob> {
        self.host.database.take_job()
    }

    fn start_jobs(&mut self) -> StorageResult {
        let Host { now, database, disk, feature_level, random, .. } = &mut self.host;
        self.table_deletion.run_due_step(database)?;
        // A leader must not wait for this long.
        if database.is_compaction_due
            && self.table_deletion.is_idle()
            && !disk.is_full()
            && !self.groups.values().any(Group::is_leader)
        {
            database.start_compaction(*now, &mut self.table_deletion.deleted_bytes);
        }
        // A log postpones writes, for which a disk that is short of space may have none later.
        let has_log = *feature_level >= FeatureLevel::LEVEL_3 && disk.has_space();
        database.update_log(has_log, || random.random());
        database.start_sync(*now, disk.is_full());
        database.start_jobs(*now);
        disk.transaction_start = database.get_write_start();
        let scrub_offset = disk.is_idle().then(|| self.scrub.start_step(&mut self.host)).flatten();
        self.host.disk.start_jobs(self.host.now, &mut self.host.database, scrub_offset);
        Ok(())
    }

    fn finish_database_job(&mut self, number: u64) {
        let Host { now, database, disk, .. } = &mut self.host;
        match database.finish_job(*now, number) {
            Ok(Some(job)) if job.kind == JobKind::Read => {
                for key in job.group_keys {
                    let Some(group) = self.groups.get_mut(&key) else { continue };
                    if !group.answer_queries(&mut Context::new(
                        &mut self.host,
                        group.id,
                        group.member_id,
                    )) {
                        self.dirty_keys.insert(key);
                    }
                }
            }
            Ok(Some(mut job)) => {
                disk.record_transaction(job.duration);
                disk.transaction_start = None;
                self.dirty_keys.append(&mut job.group_keys);
            }
            Ok(None) => {}
            Err(error) => self.handle_storage_error(&error),
        }
    }

    fn finish_disk_job(&mut self, number: u64, duration: Duration) {
        let Host { now, database, disk, .. } = &mut self.host;
        match disk.finish_job(*now, database, number, duration) {
            Ok(None) => self.dirty_keys.append(&mut self.unsynced_keys),
            Ok(Some(result)) => {
                if let Err(error) = self.scrub.finish_step(&mut self.host, result) {
                    // The page may be free. The integrity check of the next open decides.
                    tracing::error!(%error, "the scrub found a damaged page; checking the index");
                    self.scrub.finish_pass(&mut self.host, IndexCondition::Corrupt);
                    self.host.database.close(true);
                    self.close_storage("the index storage of the voter is damaged");
                }
            }
            Err(error) => {
                // If only the log has failed, a checkpoint saves its content.
                database.close(true);
                self.handle_storage_error(&error);
            }
        }
    }

    /// Returns the next output. Call until `None`.
    pub fn poll_output(&mut self) -> Option<IndexOutput> {
        loop {
            if let Some(output) = self.host.outputs.pop_front() {
                return Some(output);
            } else if let Some(message) = self.host.loopback.pop_front() {
                self.handle_message(self.host.config.local.peer_id, message);
            } else if let Some(key) = self.dirty_keys.pop_first() {
                self.advance_group(key);
            } else if self.is_handing_over
                && !self.groups.values().any(|group| group.is_handover_pending)
            {
                self.is_handing_over = false;
                return Some(IndexOutput::HandoverComplete);
            } else if let Err(error) = self.start_jobs() {
                self.handle_storage_error(&error);
            } else if self.host.outputs.is_empty() {
                return self.poll_status().map(IndexOutput::Status);
            }
        }
    }

    /// Returns the status if it has changed.
    fn poll_status(&mut self) -> Option<IndexStatus> {
        let active_groups = self.groups.values().filter(|group| !group.is_inactive());
        let group_count = self.load_deadline.is_none().then(|| active_groups.count() as u64);
        let is_retired = self.host.availability == Availability::Retiring && group_count == Some(0);
        let disk_failure = self.host.disk.describe_failure(self.host.now);
        let reported_failure = self.status.as_ref().and_then(|status| status.failure.as_deref());
        if let Some(failure) = disk_failure.filter(|_| disk_failure != reported_failure) {
            tracing::error!("{failure}");
        }
        let failure = self.failure.as_deref().or(disk_failure).map(str::to_owned);
        let superseded_logs = self.groups.iter().flat_map(|(&key, group)| {
            let states = group.store().superseded_states().iter();
            states.map(move |state| KeptLog { group: key, position: state.position })
        });
        let (kept_logs, superseded_logs) = (Vec::new(), superseded_logs.collect());
        let status = IndexStatus { group_count, failure, is_retired, kept_logs, superseded_logs };
        (self.status.as_ref() != Some(&status)).then(|| self.status.insert(status).clone())
    }

    /// Returns the next deadline for [`Self::handle_timeout`]. It can be in the past.
    pub fn poll_timeout(&self) -> Option<BootTime> {
        let deadline = self.load_deadline.or(self.deadlines.first().map(|(time, _)| *time));
        let disk_deadline = self.host.disk.get_deadline(self.scrub.deadline);
        [deadline, disk_deadline, self.host.database.get_sync_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    fn set_time(&mut self, now: BootTime, wall_time: UnixTime) {
        (self.host.now, self.host.wall_time) = (now, wall_time);
        if self.load_deadline.take_if(|deadline| *deadline <= now).is_none() {
            return;
        }
        self.failure = None;
        if let Err(error) = self.load_groups() {
            self.handle_storage_error(&error);
        } else if let Some(storage) = &mut self.failed_storage {
            // The groups change from now on.
            storage.take_states();
        }
    }

    fn load_groups(&mut self) -> StorageResult {
        self.host.history.loaded_volume_ids = None;
        if !self.host.database.storage.exists() {
            self.host.outputs.push_back(IndexOutput::DatabaseMissing);
            return Ok(());
        }
        let database = &mut self.host.database;
        let transaction = database.open()?;
        database.reservations.replace(read_founder_reservations(&transaction)?);
        let has_discarded_table = find_discarded_table(&transaction)?.is_some();
        database.has_discarded_table.set(has_discarded_table);
        database.is_compaction_due |= has_discarded_table;
        let stores = Store::load_all(&transaction)?;
        let root = stores.iter().find(|store| store.is_root() && is_small_group(store));
        self.host.history.loaded_volume_ids =
            root.map(|root| root.list_volume_ids(&transaction)).transpose()?.flatten();
        stores.into_iter().for_each(|store| self.insert_group(store));
        Ok(())
    }

    fn insert_group(&mut self, store: Store) {
        let key = store.record().group_id.ring_key();
        self.groups.insert(key, Group::new(&mut self.host, store));
        self.dirty_keys.insert(key);
    }

    /// Makes sure that a group with the key of `group_id` exists, unless the storage is unusable.
    fn create_group(&mut self, group_id: VolumeId) {
        let existing = self.groups.get(&group_id.ring_key());
        let mut deletions = self.deleted_ids.iter();
        if deletions
            .any(|&(id, time)| id == group_id && self.host.now - time < LATE_MESSAGE_TIMEOUT)
            || existing.is_some_and(|group| group.id == group_id || group.store().is_stored())
        {
            return;
        }
        self.remove_group(group_id.ring_key(), "another volume with this name is being created");
        if let Err(error) = self.evict_inactive_groups() {
            self.handle_storage_error(&error);
        }
        if self.load_deadline.is_none() {
            self.insert_group(Store::new(group_id));
        }
    }

    fn remove_group(&mut self, key: RingKey, reason: &str) -> Option<Group> {
        let mut group = self.groups.remove(&key)?;
        group.shut_down(&mut self.host, reason);
        if let Some(deadline) = group.deadline {
            self.deadlines.remove(&(deadline, key));
        }
        Some(group)
    }

    fn delete_group(&mut self, volume_id: VolumeId) {
        let key = volume_id.ring_key();
        if self.groups.get(&key).is_some_and(|group| group.id == volume_id) {
            self.deleted_ids.push_front((volume_id, self.host.now));
            self.deleted_ids.truncate(RETAINED_INACTIVE_GROUP_COUNT);
            self.update_group(key, Group::delete_state);
            self.remove_group(key, "the volume is deleted");
        }
    }

    /// A stored record stays as long as a recovery would count its absence as an empty disk.
    fn evict_inactive_groups(&mut self) -> StorageResult {
        let (now, history) = (self.host.now, self.host.history.current);
        let inactive = (self.groups.iter()).filter(|(_, group)| {
            group.is_inactive() && group.store().superseded_states().is_empty()
        });
        let excess_count =
            (inactive.clone().count() + 1).saturating_sub(RETAINED_INACTIVE_GROUP_COUNT);
        let mut candidates: Vec<_> = inactive
            .map(|(key, group)| (group.store().is_stored(), group.last_message, *key))
            .filter(|&(is_stored, last_message, _)| {
                now - last_message >= MIN_EVICTION_AGE
                    && (!is_stored || history.has_seen_large_cluster)
            })
            .collect();
        candidates.sort_unstable();
        for (is_stored, _, key) in candidates.into_iter().take(excess_count) {
            let group = self.remove_group(key, "the peer has too many inactive groups");
            if let Some(mut group) = group.filter(|_| is_stored) {
                self.host.history.loaded_volume_ids = None;
                group.store_mut().delete_record(&self.host.database)?;
            }
        }
        Ok(())
    }

    /// Runs `update` on a group and schedules [`Group::run_due_work`]. Returns `None` if there is no such
    /// group or if its storage fails.
    fn update_group<T>(
        &mut self,
        key: RingKey,
        update: impl FnOnce(&mut Group, &mut Context) -> StorageResult<T>,
    ) -> Option<T> {
        self.update_root_state();
        let group = self.groups.get_mut(&key)?;
        self.dirty_keys.insert(key);
        let mut context = group.create_context(&mut self.host);
        update(group, &mut context).inspect_err(|error| self.handle_storage_error(error)).ok()
    }

    fn update_all_groups(&mut self, update: impl Fn(&mut Group, &mut Context)) {
        for key in self.groups.keys().copied().collect::<Vec<_>>() {
            self.update_group(key, |group, context| {
                update(group, context);
                Ok(())
            });
        }
    }

    fn update_root_state(&mut self) {
        let root = self.groups.get(&RingKey::root_group()).map(Group::store);
        self.host.has_root_state = root.is_some_and(|store| store.get_position().is_some());
        self.host.history.observe_root(root);
    }

    fn advance_group(&mut self, key: RingKey) {
        self.update_root_state();
        let Some(group) = self.groups.get_mut(&key) else { return };
        let mut context = group.create_context(&mut self.host);
        if let Err(error) = group.run_due_work(&mut context) {
            return self.handle_storage_error(&error);
        }
        if let Some(previous) = std::mem::replace(&mut group.deadline, context.next_deadline) {
            self.deadlines.remove(&(previous, key));
        }
        self.deadlines.extend(group.deadline.map(|deadline| (deadline, key)));
        if context.awaits_sync {
            self.unsynced_keys.insert(key);
        }
    }

    fn handle_message(&mut self, peer_id: PeerId, mut message: ConsensusMessage) {
        let MessageBody::Relay { origin, relay, target, ref body } = *message.body else {
            return self.deliver_message(peer_id, None, message);
        };
        let local_id = self.host.config.local.peer_id;
        if target.peer_id == local_id && relay.peer_id == peer_id && origin != local_id {
            *message.body = body.clone().into();
            self.deliver_message(origin, Some(relay), message);
        } else if relay.peer_id == local_id && origin == peer_id && target.peer_id != local_id {
            self.host.outputs.push_back(IndexOutput::Send { to: target, message });
        }
    }

    fn deliver_message(
        &mut self,
        peer_id: PeerId,
        relay: Option<Contact>,
        message: ConsensusMessage,
    ) {
        let ConsensusMessage {
            group_id,
            sender_id,
            sender_address,
            availability,
            disk,
            body,
            wall_time,
            timestamps,
            epochs,
            ancestry,
        } = message;
        if let Some(timestamps) = timestamps {
            self.host.round_trips.record_message(self.host.now, peer_id, timestamps);
        }
        // A peer without state answers these, so that the sender learns its member ID.
        if matches!(
            *body,
            MessageBody::Raft(_)
                | MessageBody::Ping
                | MessageBody::Poll(_)
                | MessageBody::Invite
                | MessageBody::Seal { .. }
        ) {
            self.create_group(group_id);
        }
        let contact = Contact { peer_id, address: sender_address };
        let sender = Sender { member_id: sender_id, contact, disk, availability, wall_time, relay };
        if let Some(storage) = self.failed_storage.as_mut().filter(|_| self.failure.is_some()) {
            return storage.handle_message(&mut self.host, group_id, sender, *body);
        }
        self.update_group(group_id.ring_key(), |group, context| {
            if group.id == group_id {
                group.last_message = context.now;
                let ancestry = Ancestry(ancestry.into());
                return group.handle_message(context, sender, &epochs, ancestry, *body);
            }
            group.handle_key_conflict(context.host);
            Ok(())
        });
    }

    /// Returns the response, or `None` if a group answers `token` later.
    fn handle_group_request(
        &mut self,
        token: ReplyToken,
        identity: Identity,
        request: GroupRequest,
    ) -> Option<GroupResponse> {
        if identity.role != Role::Admin && !matches!(request, GroupRequest::GetStatus(_)) {
            let reason = format!("credential {:?} is not an administrator", identity.name);
            return Some(GroupResponse::Denied(reason));
        }
        if let GroupRequest::Reserve(volume_id) = request
            && !self.lease_founder_reservation(volume_id)
        {
            return Some(GroupResponse::AlreadyReserved);
        }
        if let GroupRequest::Reserve(volume_id)
        | GroupRequest::Found(GenesisRecord { volume_id, .. })
        | GroupRequest::FoundAfter(GenesisRecord { volume_id, .. }, _) = request
        {
            self.create_group(volume_id);
        }
        if let GroupRequest::ImportRecords(page) = &request {
            self.create_group(page.summary.group_id);
        }
        let result = self.update_group(request.ring_key(), |group, context| {
            group.handle_group_request(context, token, identity, request)
        });
        result.unwrap_or(Some(match self.load_deadline {
            Some(_) => GroupResponse::Unavailable("the index storage has failed".to_owned()),
            None => GroupResponse::NotMember,
        }))
    }

    /// Returns `false` if `volume_id` is a root group, and another one has the lease.
    fn lease_founder_reservation(&mut self, volume_id: VolumeId) -> bool {
        let (now, key) = (self.host.now, volume_id.ring_key());
        let is_stored = self.groups.get(&key).is_some_and(|group| group.store().is_stored());
        if key != RingKey::root_group() || is_stored {
            return true;
        }
        let is_free = self.root_reservation.is_none_or(|(id, end)| id == volume_id || end <= now);
        if is_free {
            self.root_reservation = Some((volume_id, now + ROOT_RESERVATION_LEASE));
        }
        is_free
    }

    /// Ends every incarnation on this peer. They start again, with new IDs, from what is on disk.
    fn end_incarnations(&mut self, reason: &str) {
        for mut group in std::mem::take(&mut self.groups).into_values() {
            group.shut_down(&mut self.host, reason);
        }
        self.deadlines.clear();
        self.host.loopback.clear();
        self.host.database.close(false);
        self.host.disk.clear();
        self.table_deletion = TableDeletion::default();
    }

    /// Ends every incarnation, and returns the delay after which the database is opened again.
    fn close_storage(&mut self, reason: &str) -> Duration {
        let last_states = if self.groups.is_empty() {
            self.failed_storage.as_mut().and_then(FailedStorage::take_states)
        } else {
            Some(describe_stores(self.groups.values().map(Group::store)))
        };
        self.end_incarnations(reason);
        self.failure = Some(reason.to_owned());
        let now = self.host.now;
        let delay = match self.last_error {
            Some((time, delay)) if now - time < REOPEN_DELAY_RESET => {
                (2 * delay).min(REOPEN_DELAY.end)
            }
            _ => REOPEN_DELAY.start,
        };
        let earlier = self.failed_storage.take().filter(|_| delay > REOPEN_DELAY.start);
        let first_error_time = earlier.map_or(now, |earlier| earlier.get_first_error_time());
        self.failed_storage =
            Some(FailedStorage::new(&mut self.host, first_error_time, last_states));
        (self.last_error, self.load_deadline) = (Some((now, delay)), Some(now + delay));
        delay
    }

    fn handle_storage_error(&mut self, error: &StorageError) {
        let delay = self.close_storage(&format!("the index storage of the voter failed: {error}"));
        let earlier_count = if delay == REOPEN_DELAY.start { 0 } else { self.read_error_count };
        self.read_error_count = if is_unreadable(error) { earlier_count + 1 } else { 0 };
        let is_corrupt = is_corruption(error) || self.read_error_count >= MAX_READ_ERROR_COUNT;
        let condition = if is_corrupt { IndexCondition::Corrupt } else { IndexCondition::Failed };
        self.scrub.finish_pass(&mut self.host, condition);
        if !is_corrupt {
            tracing::error!(%error, ?delay, "the index storage failed; it will be opened again");
        } else if let Err(discard_error) = self.host.database.storage.discard() {
            tracing::error!(%error, %discard_error, "cannot discard the corrupt index storage");
        } else {
            tracing::error!(%error, "discarded the corrupt index storage; other voters restore it, or else `heronfs salvage`");
        }
    }
}
