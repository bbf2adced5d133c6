//! Advisory locks between clients.

mod fence;
mod proxy;
mod session;

use std::sync::Arc;

pub use fence::VolumeFence;
pub(crate) use fence::VolumeFences;
use heronfs_proto::index::{
    IndexError, LockId, LockMode, LockSessionId, Mutation, NodeId, Query, Reply, VersionId,
};
use heronfs_proto::path::Name;
use parking_lot::Mutex;
use session::LockSession;
pub(crate) use session::LockSessions;

use crate::error::expect_reply;
use crate::{Client, Error, Result};

/// A client's lock on one node. A client and its clones must have at most one for each node.
///
/// An **expired** lock is restored by its next use. If the index refuses that, the lock is **lost**,
/// and every later call fails with [`IndexError::LockLost`]. Every call can be canceled.
///
/// Release it before it is dropped. Otherwise it lasts as long as the client has any lock in the volume.
pub struct NodeLock {
    client: Client,
    volume: Name,
    node_id: NodeId,
    state: Mutex<LockState>,
    /// Held for each change of mode and each restoration.
    change_mutex: tokio::sync::Mutex<()>,
}

#[derive(Clone, Default)]
struct LockState {
    /// Present while the index may have the lock, or may restore it.
    session: Option<Arc<LockSession>>,
    /// The index has at least this mode, unless the lock has expired.
    mode: Option<LockMode>,
    /// The outcome of the last change is unknown.
    is_uncertain: bool,
    version: Option<VersionId>,
    /// The session with which the lock has expired, until it is restored in `session`.
    expired_session_id: Option<LockSessionId>,
    /// The lock is lost because its volume was deleted, so it has no next holder.
    is_volume_deleted: bool,
}

impl NodeLock {
    /// Creates a lock that is not held.
    pub fn new(client: Client, volume: Name, node_id: NodeId) -> Self {
        Self { client, volume, node_id, state: Mutex::default(), change_mutex: Default::default() }
    }

    /// Creates a lock on the same node that is not held, to replace a lost one.
    pub fn create_replacement(&self) -> Self {
        Self::new(self.client.clone(), self.volume.clone(), self.node_id)
    }

    /// Returns the volume of the node.
    pub fn volume(&self) -> &Name {
        &self.volume
    }

    /// Returns the node that is locked.
    pub fn node_id(&self) -> NodeId {
        self.node_id
    }

    /// Returns the mode that the index has granted.
    pub fn mode(&self) -> Option<LockMode> {
        self.state.lock().mode
    }

    /// Returns whether the index may have a stronger lock than `mode`.
    pub fn may_exceed(&self, mode: Option<LockMode>) -> bool {
        let state = self.state.lock();
        state.is_uncertain || state.mode > mode
    }

    /// Returns the latest version that is known under this lock, or `None` if the node was removed.
    pub fn version(&self) -> Option<VersionId> {
        self.state.lock().version
    }

    /// Records that `version` was current under this lock.
    pub fn set_version(&self, version: Option<VersionId>) {
        self.state.lock().version = version;
    }

    /// Like [`Self::set_version`], unless a later version or the removal is known.
    pub fn advance_version(&self, version: VersionId) {
        let mut state = self.state.lock();
        state.version = state.version.map(|known| known.max(version));
    }

    /// Returns whether the lock is held and known not to have expired.
    pub fn is_live(&self) -> bool {
        self.find_live_id().is_some()
    }

    /// Returns whether the index has refused to restore the lock.
    pub fn is_lost(&self) -> bool {
        let state = self.state.lock();
        state.mode.is_some() && state.session.is_none()
    }

    /// Returns whether the lock is lost because its volume was deleted.
    pub fn is_volume_deleted(&self) -> bool {
        self.state.lock().is_volume_deleted
    }

    /// Returns whether the loss of the lock forbids changes in `volume`. That of a deleted volume
    /// concerns only a later volume of its name.
    pub fn is_lost_for(&self, volume: &Name) -> bool {
        self.is_lost() && (*volume == self.volume || !self.is_volume_deleted())
    }

    fn find_live_id(&self) -> Option<LockId> {
        let state = self.state.lock();
        let session = state.mode.and(state.session.as_ref())?;
        (session.has_lease() && state.expired_session_id.is_none()).then(|| self.build_id(session))
    }

    fn build_id(&self, session: &LockSession) -> LockId {
        LockId { session_id: session.id, node_id: self.node_id }
    }

    fn mark_lost(&self) -> Error {
        self.state.lock().session = None;
        IndexError::LockLost.into()
    }

    fn mark_volume_deleted(&self) -> Error {
        self.state.lock().is_volume_deleted = true;
        self.mark_lost()
    }

    /// Makes the lock live, and returns the argument for [`Client::with_required_lock`]. An expired
    /// shared lock gets [`IndexError::Locked`] while another client's lock excludes it.
    pub async fn validate(&self) -> Result<LockId> {
        if let Some(lock_id) = self.find_live_id() {
            return Ok(lock_id);
        }
        let _change_guard = self.change_mutex.lock().await;
        self.renew_or_restore().await
    }

    async fn renew_or_restore(&self) -> Result<LockId> {
        loop {
            if let Some(lock_id) = self.find_live_id() {
                return Ok(lock_id);
            }
            let LockState { session, mode, version, expired_session_id, .. } =
                self.state.lock().clone();
            let (session, mode) = session.zip(mode).ok_or(IndexError::LockLost)?;
            let result = if session.is_lost() {
                let result = self.client.get_lock_session(&self.volume).await;
                if result.as_ref().is_ok_and(|it| it.volume_id != session.volume_id) {
                    return Err(self.mark_volume_deleted());
                }
                result.map(|new_session| {
                    let mut state = self.state.lock();
                    state.expired_session_id.get_or_insert(session.id);
                    state.session = Some(new_session);
                })
            } else if let Some(expired_session_id) = expired_session_id {
                let lock_id = self.build_id(&session);
                let restoration = session.change_lock(|sequence| Mutation::RestoreLock {
                    lock_id,
                    mode,
                    sequence,
                    expired_session_id,
                    version,
                });
                restoration.await.map(|_| self.state.lock().expired_session_id = None)
            } else {
                session.renew_lease().await
            };
            match result {
                Ok(()) | Err(Error::Index(IndexError::LockLost)) => {}
                Err(Error::Index(IndexError::LockSuperseded)) => return Err(self.mark_lost()),
                // A user gets this error for a missing volume too.
                Err(error @ Error::Index(IndexError::NoGrant(_))) => {
                    return match self.client.is_volume_deleted(session.volume_id).await {
                        Ok(true) => Err(self.mark_volume_deleted()),
                        _ => Err(error),
                    };
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Takes, converts or releases the lock. It does not wait: a conflict is [`IndexError::Locked`].
    pub async fn set_mode(&self, mode: Option<LockMode>) -> Result<()> {
        let _change_guard = self.change_mutex.lock().await;
        loop {
            if self.mode().is_some() {
                match self.renew_or_restore().await {
                    Err(Error::Index(IndexError::Locked(_))) if mode < self.mode() => {
                        return Err(self.mark_lost());
                    }
                    result => result?,
                };
            }
            let previous = self.state.lock().clone();
            let session = match previous.session.clone() {
                Some(session) => session,
                None => self.client.get_lock_session(&self.volume).await?,
            };
            *self.state.lock() = LockState {
                session: Some(session.clone()),
                mode: previous.mode.min(mode),
                is_uncertain: true,
                ..previous
            };
            let lock_id = self.build_id(&session);
            let result =
                session.change_lock(|sequence| Mutation::SetLock { lock_id, mode, sequence }).await;
            let has_expired = matches!(result, Err(Error::Index(IndexError::LockLost)));
            let mut state = self.state.lock();
            (state.mode, state.is_uncertain) = match &result {
                Ok(_) => (mode, false),
                Err(Error::OutcomeUnknown(_)) => (state.mode, true),
                Err(_) => (previous.mode, previous.is_uncertain && !has_expired),
            };
            if state.mode.is_none() && !state.is_uncertain {
                state.session = None;
            }
            if !has_expired {
                return result.map(|version| state.version = version);
            }
        }
    }

    /// Returns the mode of another client's lock that excludes `mode`.
    pub async fn find_conflict(&self, mode: LockMode) -> Result<Option<LockMode>> {
        let session_id = self.state.lock().session.as_ref().map(|session| session.id);
        let query = Query::FindLockConflict { node_id: self.node_id, session_id, mode };
        let reply = self.client.query(&self.volume, query).await?;
        expect_reply!(reply, Reply::LockConflict(mode) => mode)
    }
}
