//! Advisory locks between clients.

mod session;

use std::sync::Arc;

use heronfs_proto::index::{IndexError, LockId, LockMode, NodeId, Query, Reply, VersionId};
use heronfs_proto::path::Name;
use session::LockSession;
pub(crate) use session::LockSessions;

use crate::error::expect_reply;
use crate::{Client, Error, Result};

/// A client's lock on one node. A client and its clones must have at most one for each node.
///
/// Release it before it is dropped. Otherwise it lasts as long as the client has any lock in the volume.
pub struct NodeLock {
    volume: Name,
    node_id: NodeId,
    /// Present while the index may have the lock.
    session: Option<Arc<LockSession>>,
    /// The index has at least this mode, unless the session is lost.
    mode: Option<LockMode>,
    /// The outcome of the last change is unknown.
    is_uncertain: bool,
}

/// Tells whether a [`NodeLock`] has expired.
#[derive(Clone)]
pub struct LockLease {
    session: Arc<LockSession>,
    node_id: NodeId,
}

impl NodeLock {
    /// Creates a lock that is not held.
    pub fn new(volume: Name, node_id: NodeId) -> Self {
        Self { volume, node_id, session: None, mode: None, is_uncertain: false }
    }

    /// Returns the mode that the index has granted.
    pub fn mode(&self) -> Option<LockMode> {
        self.mode
    }

    /// Returns whether the index may have a stronger lock than `mode`.
    pub fn may_exceed(&self, mode: Option<LockMode>) -> bool {
        self.is_uncertain || self.mode > mode
    }

    /// Returns the lease, if the lock was granted.
    pub fn get_lease(&self) -> Option<LockLease> {
        let session = self.mode.and(self.session.clone())?;
        Some(LockLease { session, node_id: self.node_id })
    }

    /// Makes an expired lock one that is not held.
    pub fn clear_if_lost(&mut self) {
        if self.session.take_if(|session| session.is_lost()).is_some() {
            (self.mode, self.is_uncertain) = (None, false);
        }
    }

    /// Takes, converts or releases the lock, and returns the current version of the node, unless
    /// that was removed. It does not wait: a conflict is [`IndexError::Locked`].
    ///
    /// If the lock had expired, the error is [`IndexError::LockLost`], and it is then not held.
    pub async fn set_mode(
        &mut self,
        client: &Client,
        mode: Option<LockMode>,
    ) -> Result<Option<VersionId>> {
        loop {
            let session = match &self.session {
                Some(session) => session,
                None => self.session.insert(client.get_lock_session(&self.volume).await?),
            };
            let previous = (self.mode, self.is_uncertain);
            (self.mode, self.is_uncertain) = (self.mode.min(mode), true);
            let result = session.set_lock(client, self.node_id, mode).await;
            let is_lost = matches!(result, Err(Error::Index(IndexError::LockLost)));
            (self.mode, self.is_uncertain) = match &result {
                Ok(_) => (mode, false),
                Err(_) if is_lost => (None, false),
                Err(Error::OutcomeUnknown(_)) => (self.mode, true),
                Err(_) => previous,
            };
            if !self.may_exceed(None) {
                self.session = None;
            }
            // A session that had expired before this lock was taken is replaced.
            if !is_lost || previous.0.is_some() {
                return result;
            }
        }
    }

    /// Returns a query for the mode of another client's lock that excludes `mode`.
    pub fn find_conflict(
        &self,
        client: &Client,
        mode: LockMode,
    ) -> impl Future<Output = Result<Option<LockMode>>> + use<> {
        let session_id = self.session.as_ref().map(|session| session.id);
        let query = Query::FindLockConflict { node_id: self.node_id, session_id, mode };
        let (client, volume) = (client.clone(), self.volume.clone());
        async move {
            expect_reply!(client.query(&volume, query).await?, Reply::LockConflict(mode) => mode)
        }
    }
}

impl LockLease {
    /// Returns the argument for [`Client::with_required_lock`].
    pub fn lock_id(&self) -> LockId {
        LockId { session_id: self.session.id, node_id: self.node_id }
    }

    /// Returns whether the lock is known not to have expired.
    pub fn is_live(&self) -> bool {
        self.session.has_lease()
    }

    /// Returns whether the index has said that the lock has expired.
    pub fn is_lost(&self) -> bool {
        self.session.is_lost()
    }

    /// Returns once the lease is live. Fails with [`IndexError::LockLost`] if the lock has expired.
    pub async fn validate(&self) -> Result<()> {
        while !self.is_live() {
            self.session.renew_lease().await?;
        }
        Ok(())
    }
}
