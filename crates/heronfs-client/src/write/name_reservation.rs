//! The exclusive creation of a file whose content is committed later.

use std::time::Duration;

use futures::FutureExt;
use heronfs_proto::index::{Condition, Mutation, ReservationId};
use heronfs_proto::path::RemotePath;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use super::exclusive_directories::PendingName;
use crate::sequence::RENEWAL_INTERVAL;
use crate::{Client, Error, Result};

/// A release continues in the background after this long.
const RELEASE_WAIT: Duration = Duration::from_secs(1);

/// A name at which other writes with [`Condition::Absent`] fail, although no entry is visible.
///
/// It ends with a commit under [`Self::condition`], with [`Self::release`], or
/// [`NAME_RESERVATION_TIMEOUT`](heronfs_proto::index::NAME_RESERVATION_TIMEOUT) after it is dropped.
pub struct NameReservation {
    client: Client,
    path: RemotePath,
    id: ReservationId,
    renewal: AbortOnDropHandle<()>,
    /// Present if the name was taken under a reservation of all names.
    pending_name: Option<PendingName>,
}

impl Client {
    /// Reserves the name `path`. Fails with `AlreadyExists` if it exists or is reserved.
    pub async fn reserve_name(&self, path: &RemotePath) -> Result<NameReservation> {
        if let Some(name) = self.reserve_name_in_run(path).await {
            return Ok(self.start_renewal(path, name.id(), Some(name)));
        }
        let id = ReservationId(rand::random());
        let result = self.send_reservation(path, Condition::Absent, id).await;
        if let Err(Error::OutcomeUnknown(_)) = result {
            self.spawn_cleanup(self.clone().release_name(path.clone(), id));
        }
        result.map(|()| self.start_renewal(path, id, None))
    }

    /// Like [`Self::reserve_name`], if that needs no request.
    pub(crate) fn reserve_name_locally(&self, path: &RemotePath) -> Option<NameReservation> {
        self.take_reserved_name(path).map(|name| self.start_renewal(path, name.id(), Some(name)))
    }

    fn start_renewal(
        &self,
        path: &RemotePath,
        id: ReservationId,
        pending_name: Option<PendingName>,
    ) -> NameReservation {
        let renewal = tokio::spawn(self.clone().renew_reservation(path.clone(), id));
        let renewal = AbortOnDropHandle::new(renewal);
        NameReservation { client: self.clone(), path: path.clone(), id, renewal, pending_name }
    }

    async fn send_reservation(
        &self,
        path: &RemotePath,
        condition: Condition,
        reservation_id: ReservationId,
    ) -> Result<()> {
        let mutation = Mutation::ReserveName { path: path.path.clone(), condition, reservation_id };
        self.mutate(&path.volume, mutation).await.map(drop)
    }

    async fn renew_reservation(self, path: RemotePath, id: ReservationId) {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            if let Err(error) = self.send_reservation(&path, Condition::Reserved(id), id).await {
                tracing::debug!(%path, %error, "cannot renew the reservation of a name");
            }
        }
    }

    async fn release_name(self, RemotePath { volume, path }: RemotePath, id: ReservationId) {
        let mutation = Mutation::ReleaseName { path, reservation_id: id };
        if let Err(error) = self.mutate(&volume, mutation).await {
            tracing::debug!(%error, "cannot release the reservation of a name");
        }
    }
}

impl NameReservation {
    /// Returns the condition of the commit, which fails if another client has taken the name.
    pub fn condition(&self) -> Condition {
        Condition::Reserved(self.id)
    }

    /// Frees the name. During an outage it returns early, and the name is freed later.
    pub async fn release(&self) {
        self.renewal.abort();
        if let Some(name) = &self.pending_name
            && tokio::time::timeout(RELEASE_WAIT, name.withdraw()).await == Ok(true)
        {
            return;
        }
        let (sender, receiver) = oneshot::channel();
        let release = self.client.clone().release_name(self.path.clone(), self.id);
        self.client.spawn_cleanup(release.map(|()| _ = sender.send(())));
        let _ = tokio::time::timeout(RELEASE_WAIT, receiver).await;
    }
}
