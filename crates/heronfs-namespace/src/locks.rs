//! Advisory locks on nodes. A client renews one session, however many locks that has.
//!
//! Sessions expire by a count of ticks. A command adds at most one, so a step of the leader's wall
//! clock, or an outage of the group, shortens a timeout by at most [`TICK_INTERVAL`].

use std::time::Duration;

use heronfs_proto::PeerId;
use heronfs_proto::index::{
    IndexError, LOCK_SESSION_TIMEOUT, LockId, LockMode, LockSessionId, MAX_LOCK_RECORDS,
    MAX_PAGE_LENGTH, NodeId, VersionId,
};
use heronfs_proto::path::VolumePath;
use serde::{Deserialize, Serialize};

use crate::error::{Failure, Result, StorageError, check_limit};
use crate::keys;
use crate::records::IndexTime;
use crate::state::{State, Table, WritableState};

const TICK_INTERVAL: Duration = Duration::from_secs(2);
/// The first tick can follow a renewal at once, so it does not count.
const TIMEOUT_TICKS: u64 = LOCK_SESSION_TIMEOUT.as_secs() / TICK_INTERVAL.as_secs() + 1;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LockCounters {
    tick: u64,
    ticked: IndexTime,
    /// The number of sessions and locks.
    record_count: u64,
}

impl LockCounters {
    fn is_tick_due(&self, clock: IndexTime) -> bool {
        let interval = TICK_INTERVAL.as_nanos() as u64;
        clock.0 / interval > self.ticked.0 / interval
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SessionRecord {
    owner: PeerId,
    /// A forced recovery can lose locks, so it ends the sessions of earlier epochs.
    epoch: u64,
    expiry_tick: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LockRecord {
    session_id: LockSessionId,
    mode: LockMode,
    sequence: u64,
}

impl<T: Table> State<T> {
    fn get_lock_counters(&self) -> Result<LockCounters, StorageError> {
        Ok(self.get(&keys::lock_counters())?.unwrap_or_default())
    }

    fn get_live_session(&self, owner: PeerId, session_id: LockSessionId) -> Result<SessionRecord> {
        let tick = self.get_lock_counters()?.tick;
        let session = self.get(&keys::lock_session(session_id))?.filter(|session| {
            (session.owner, session.epoch) == (owner, self.header.epoch)
                && tick < session.expiry_tick
        });
        Ok(session.ok_or(IndexError::LockLost)?)
    }

    fn find_lock(&self, lock_id: LockId) -> Result<Option<LockRecord>, StorageError> {
        let lock = self.get(&keys::session_lock(lock_id))?;
        lock.map(|(_, mode)| self.get_required(&keys::node_lock(lock_id, mode))).transpose()
    }

    /// Returns the mode of a lock of another session that excludes `mode`. It reads at most two
    /// records, because the strongest lock sorts first.
    pub fn find_lock_conflict(
        &self,
        node_id: NodeId,
        session_id: Option<LockSessionId>,
        mode: LockMode,
    ) -> Result<Option<LockMode>> {
        for item in self.scan(keys::node_locks(node_id), &[])? {
            let (_, lock) = item?;
            if Some(lock.session_id) != session_id {
                return Ok(Some(lock.mode).filter(|held| held.excludes(mode)));
            }
        }
        Ok(None)
    }

    /// Answers [`heronfs_proto::index::Query::ListLockedNodes`].
    pub fn list_locked_nodes(
        &self,
        first: NodeId,
        last: NodeId,
        session_id: Option<LockSessionId>,
    ) -> Result<Vec<NodeId>> {
        let (start, mut node_ids) = (keys::node_locks(first), Vec::new());
        for item in self.scan(keys::all_node_locks(), &start.bytes)?.take(MAX_PAGE_LENGTH) {
            let (key, lock) = item?;
            let node_id = keys::parse_locked_node(&key);
            if node_id.0 > last.0 {
                break;
            }
            if Some(lock.session_id) != session_id {
                node_ids.push(node_id);
            }
        }
        Ok(node_ids)
    }

    pub fn require_lock(&self, owner: PeerId, lock_id: LockId) -> Result<()> {
        self.get_live_session(owner, lock_id.session_id)?;
        Ok(self.find_lock(lock_id)?.map(drop).ok_or(IndexError::LockLost)?)
    }

    /// Checks the condition of a `RestoreLock`. One that has already succeeded can be repeated.
    pub fn check_restoration(
        &self,
        lock_id: LockId,
        mode: LockMode,
        expired_session_id: LockSessionId,
        version: Option<VersionId>,
    ) -> Result<()> {
        let expired_id = LockId { session_id: expired_session_id, ..lock_id };
        let is_last_holder = mode != LockMode::Exclusive
            || self.get(&keys::expired_lock(lock_id.node_id))? == Some(expired_id);
        let is_restorable = self.find_lock(lock_id)?.is_some()
            || (is_last_holder && self.find_current_version(lock_id.node_id)? == version);
        if is_restorable { Ok(()) } else { Err(IndexError::LockSuperseded.into()) }
    }

    fn find_current_version(&self, node_id: NodeId) -> Result<Option<VersionId>> {
        match self.resolve_path(&VolumePath::from_node(node_id)) {
            Err(Failure::Refused(IndexError::NoSuchNode(_))) => Ok(None),
            result => Ok(Some(result?.1.entry.version)),
        }
    }

    pub fn is_lock_maintenance_due(&self, clock: IndexTime) -> Result<bool, StorageError> {
        let Some((_, (expiry_tick, _))) = self.get_first(keys::lock_session_queue())? else {
            return Ok(false);
        };
        let counters = self.get_lock_counters()?;
        Ok(expiry_tick <= counters.tick || counters.is_tick_due(clock))
    }
}

impl WritableState<'_> {
    pub fn open_lock_session(&mut self, owner: PeerId) -> Result<LockSessionId> {
        let session_id = LockSessionId(self.header.allocate_id());
        self.add_lock_records(1)?;
        self.store_session(owner, session_id)?;
        Ok(session_id)
    }

    pub fn renew_lock_session(&mut self, owner: PeerId, session_id: LockSessionId) -> Result<()> {
        let session = self.get_live_session(owner, session_id)?;
        if session.expiry_tick < self.get_lock_counters()?.tick + TIMEOUT_TICKS {
            self.delete(keys::lock_session_item(session.expiry_tick, session_id))?;
            self.store_session(owner, session_id)?;
        }
        Ok(())
    }

    fn store_session(&mut self, owner: PeerId, session_id: LockSessionId) -> Result<()> {
        let expiry_tick = self.get_lock_counters()?.tick + TIMEOUT_TICKS;
        let session = SessionRecord { owner, epoch: self.header.epoch, expiry_tick };
        self.put(keys::lock_session(session_id), &session)?;
        Ok(self.put(keys::lock_session_item(expiry_tick, session_id), &(expiry_tick, session_id))?)
    }

    /// Returns the current version of the node, unless that was removed.
    pub fn set_lock(
        &mut self,
        owner: PeerId,
        lock_id: LockId,
        mode: Option<LockMode>,
        sequence: u64,
    ) -> Result<Option<VersionId>> {
        let LockId { session_id, node_id } = lock_id;
        self.renew_lock_session(owner, session_id)?;
        let previous = self.find_lock(lock_id)?;
        if let Some(previous) = previous {
            if sequence <= previous.sequence {
                return Err(IndexError::Aborted.into());
            }
            self.delete_lock(lock_id, previous.mode)?;
        }
        if let Some(mode) = mode {
            if previous.is_none_or(|previous| previous.mode < mode)
                && let Some(held) = self.find_lock_conflict(node_id, Some(session_id), mode)?
            {
                return Err(IndexError::Locked(held).into());
            }
            self.add_lock_records(1)?;
            self.put(keys::node_lock(lock_id, mode), &LockRecord { session_id, mode, sequence })?;
            self.put(keys::session_lock(lock_id), &(node_id, mode))?;
            let expired_id = self.get(&keys::expired_lock(node_id))?;
            if expired_id.is_some_and(|expired_id| expired_id.node_id == node_id) {
                self.delete(keys::expired_lock(node_id))?;
            }
        }
        self.find_current_version(node_id)
    }

    fn delete_lock(&mut self, lock_id: LockId, mode: LockMode) -> Result<()> {
        self.delete(keys::node_lock(lock_id, mode))?;
        self.delete(keys::session_lock(lock_id))?;
        self.add_lock_records(-1)
    }

    fn add_lock_records(&mut self, added_count: i64) -> Result<()> {
        let mut counters = self.get_lock_counters()?;
        counters.record_count = counters.record_count.saturating_add_signed(added_count);
        let subject = "the number of locks and lock sessions";
        check_limit(subject, counters.record_count, MAX_LOCK_RECORDS)?;
        Ok(self.put(keys::lock_counters(), &counters)?)
    }

    /// Adds a tick if one is due, and removes expired sessions and their locks within the work budget.
    pub fn expire_lock_sessions(&mut self) -> Result<()> {
        if !self.is_lock_maintenance_due(self.header.clock)? {
            return Ok(());
        }
        let mut counters = self.get_lock_counters()?;
        if counters.is_tick_due(self.header.clock) {
            (counters.tick, counters.ticked) = (counters.tick + 1, self.header.clock);
            self.put(keys::lock_counters(), &counters)?;
        }
        while self.work_budget > 0
            && let Some((key, (expiry_tick, session_id))) =
                self.get_first(keys::lock_session_queue())?
            && expiry_tick <= counters.tick
        {
            self.spend_work(1);
            if let Some((_, (node_id, mode))) = self.get_first(keys::session_locks(session_id))? {
                let lock_id = LockId { session_id, node_id };
                self.delete_lock(lock_id, mode)?;
                if mode == LockMode::Exclusive {
                    self.put(keys::expired_lock(node_id), &lock_id)?;
                }
            } else {
                self.delete(key)?;
                self.delete(keys::lock_session(session_id))?;
                self.add_lock_records(-1)?;
            }
        }
        Ok(())
    }
}
