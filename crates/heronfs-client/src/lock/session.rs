//! The session that owns a client's locks in one volume, and its lease.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use heronfs_proto::index::{
    IndexError, IndexRequest, LOCK_LEASE_DURATION, LOCK_RENEWAL_INTERVAL, LockSessionId, Mutation,
    NodeId, Outcome, Query, Reply, VersionId,
};
use heronfs_proto::path::Name;
use heronfs_proto::{BootTime, VolumeId};
use parking_lot::Mutex;

use crate::error::expect_reply;
use crate::{Client, Error, Result};

/// The session for new locks in each volume.
#[derive(Default)]
pub(crate) struct LockSessions(Mutex<HashMap<Name, Weak<LockSession>>>);

impl LockSessions {
    pub(super) fn find_session_id(&self, volume: &Name) -> Option<LockSessionId> {
        Some(self.0.lock().get(volume)?.upgrade()?.id)
    }
}

pub(super) struct LockSession {
    pub id: LockSessionId,
    /// It tells `volume` from a later one of that name.
    pub volume_id: VolumeId,
    client: Client,
    volume: Name,
    /// The index has renewed the session at this time or later.
    renewed_at: Mutex<BootTime>,
    is_lost: AtomicBool,
    next_sequence: AtomicU64,
}

impl Client {
    /// Sends a request that has no effect through the log of the index of `volume`.
    pub async fn probe_index_log(&self, volume: &Name) -> Result<()> {
        let request = IndexRequest::RenewLockSession(LockSessionId(u64::MAX));
        match self.call_index(volume, request).await {
            Err(Error::Index(IndexError::LockLost)) => Ok(()),
            result => result.map(drop),
        }
    }

    /// Returns the first page of the nodes in `range` on which other clients have locks, ascending.
    pub async fn list_locked_nodes(
        &self,
        volume: &Name,
        range: RangeInclusive<NodeId>,
    ) -> Result<Vec<NodeId>> {
        let (session_id, (first, last)) =
            (self.lock_sessions().find_session_id(volume), range.into_inner());
        let reply = self.query(volume, Query::ListLockedNodes { first, last, session_id }).await?;
        expect_reply!(reply, Reply::NodeIds(node_ids) => node_ids)
    }

    /// Like [`Self::mutate`], without the fences, whose locks this restores and releases.
    async fn mutate_locks(&self, volume: &Name, mutation: Mutation) -> Result<Outcome> {
        let mut results =
            self.send_mutations(&volume.into(), None, vec![mutation], BTreeMap::new()).await?;
        expect_reply!(results.pop(), Some(result) => result)?
    }

    pub(super) async fn get_lock_session(&self, volume: &Name) -> Result<Arc<LockSession>> {
        let find_session = |sessions: &HashMap<Name, Weak<LockSession>>| {
            sessions.get(volume)?.upgrade().filter(|session| !session.is_lost())
        };
        if let Some(session) = find_session(&self.lock_sessions().0.lock()) {
            return Ok(session);
        }
        let requested_at = BootTime::now();
        let outcome = self.mutate_locks(volume, Mutation::OpenLockSession).await?;
        let volume_id = self.get_volume_info(volume).await?.volume_id;
        let mut sessions = self.lock_sessions().0.lock();
        // If a concurrent call was faster, the new session expires unused.
        if let Some(session) = find_session(&sessions) {
            return Ok(session);
        }
        let session = Arc::new(LockSession {
            id: expect_reply!(outcome, Outcome::LockSession(id) => id)?,
            volume_id,
            client: self.with_timeout(self.config().timeout),
            volume: volume.clone(),
            renewed_at: Mutex::new(requested_at),
            is_lost: AtomicBool::new(false),
            next_sequence: AtomicU64::new(0),
        });
        sessions.retain(|_, session| session.strong_count() > 0);
        sessions.insert(volume.clone(), Arc::downgrade(&session));
        tokio::spawn(renew_while_used(session.clone()));
        Ok(session)
    }
}

/// A session without locks is not renewed, but is kept for the next lock while its lease lasts.
async fn renew_while_used(mut session: Arc<LockSession>) {
    while !session.is_lost() {
        tokio::time::sleep(LOCK_RENEWAL_INTERVAL).await;
        if !session.has_lease() {
            let Err(used_session) = Arc::try_unwrap(session) else { return };
            session = used_session;
        }
        if Arc::strong_count(&session) > 1
            && let Err(error) = session.renew_lease().await
        {
            tracing::warn!(volume = %session.volume, %error, "cannot renew the file locks");
        }
    }
}

impl LockSession {
    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Ordering::Relaxed)
    }

    pub fn has_lease(&self) -> bool {
        !self.is_lost() && BootTime::now() < *self.renewed_at.lock() + LOCK_LEASE_DURATION
    }

    pub async fn renew_lease(&self) -> Result<()> {
        let request = IndexRequest::RenewLockSession(self.id);
        self.run_renewing_call(self.client.call_index(&self.volume, request)).await.map(drop)
    }

    /// Sends the mutation that `build_mutation` returns for the next sequence number.
    pub async fn change_lock(
        &self,
        build_mutation: impl FnOnce(u64) -> Mutation,
    ) -> Result<Option<VersionId>> {
        let mutation = build_mutation(self.next_sequence.fetch_add(1, Ordering::Relaxed));
        let call = self.client.mutate_locks(&self.volume, mutation);
        expect_reply!(self.run_renewing_call(call).await?, Outcome::LockSet(version) => version)
    }

    /// Runs `call`, whose success renews the session.
    async fn run_renewing_call<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        if self.is_lost() {
            return Err(IndexError::LockLost.into());
        }
        let requested_at = BootTime::now();
        let result = call.await;
        match &result {
            Ok(_) => {
                let mut renewed_at = self.renewed_at.lock();
                *renewed_at = requested_at.max(*renewed_at);
            }
            Err(Error::Index(IndexError::LockLost)) => self.is_lost.store(true, Ordering::Relaxed),
            Err(_) => {}
        }
        result
    }
}
