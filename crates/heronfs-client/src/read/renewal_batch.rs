//! Renews the leases of a client that are due at about the same time with one query.

use std::collections::HashMap;
use std::time::Duration;

use heronfs_proto::index::{MAX_PAGE_LENGTH, Query, Reply, VersionId, VersionStatus};
use heronfs_proto::path::Name;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Client, Error, Result};

/// A renewal waits up to this long for others. The jitter also separates clients that started
/// together.
const BATCH_DELAY: Duration = Duration::from_millis(250);

type Renewal = (VersionId, oneshot::Sender<Result<VersionStatus>>);

/// The renewals of each volume whose query has not been sent.
#[derive(Default)]
pub(crate) struct RenewalBatches(Mutex<HashMap<Name, Vec<Renewal>>>);

impl Client {
    /// Returns the status of `version` according to a linearizable read that starts after this call.
    pub(super) async fn query_status_in_batch(
        &self,
        volume: &Name,
        version: VersionId,
    ) -> Result<VersionStatus> {
        let (sender, receiver) = oneshot::channel();
        let start_batch = || {
            tokio::spawn(self.clone().run_batch(volume.clone()));
            Vec::new()
        };
        (self.renewal_batches().0.lock().entry(volume.clone()))
            .or_insert_with(start_batch)
            .push((version, sender));
        receiver.await.map_err(|_| Error::Unavailable("the client is shutting down".to_owned()))?
    }

    async fn run_batch(self, volume: Name) {
        tokio::time::sleep(self.router().add_jitter(BATCH_DELAY)).await;
        let mut renewals = self.renewal_batches().0.lock().remove(&volume).unwrap_or_default();
        while !renewals.is_empty() {
            let page = renewals.split_off(renewals.len().saturating_sub(MAX_PAGE_LENGTH));
            tokio::spawn(self.clone().renew_page(volume.clone(), page));
        }
    }

    async fn renew_page(self, volume: Name, page: Vec<Renewal>) {
        let (versions, senders): (Vec<_>, Vec<_>) = page.into_iter().unzip();
        let result = self.query(&volume, Query::GetVersionStatuses(versions)).await;
        let statuses = result.and_then(|reply| match reply {
            Reply::VersionStatuses(statuses) if statuses.len() == senders.len() => Ok(statuses),
            reply => Err(Error::from_unexpected_reply(reply)),
        });
        for (index, sender) in senders.into_iter().enumerate() {
            let _ = sender
                .send(statuses.as_ref().map(|statuses| statuses[index]).map_err(Error::clone));
        }
    }
}
