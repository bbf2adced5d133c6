//! Lock calls that must not wait for an index that accepts no writes.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use heronfs_client::{Error, Name};
use parking_lot::Mutex;

use super::FileSystem;
use crate::queue::is_outage;

/// A call that takes this long starts an outage.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The volumes in an outage. One task for each probes its index.
pub(super) type WriteOutages = Arc<Mutex<HashSet<Name>>>;

impl FileSystem {
    /// Returns whether the index of `volume` accepts a write within [`OUTAGE_TIMEOUT`].
    pub(in crate::operations) async fn is_index_writable(&self, volume: &Name) -> bool {
        self.run_unless_outage(volume, self.client.probe_index_log(volume)).await.is_ok()
    }

    /// Runs `call`, a write to the index of `volume`, for at most [`OUTAGE_TIMEOUT`]. After a timeout,
    /// later calls fail at once until that index accepts a write.
    pub(super) async fn run_unless_outage<T>(
        &self,
        volume: &Name,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let outages = self.locks.lock().write_outages.clone();
        let error = || Error::Unavailable(format!("the index of {volume} accepts no writes"));
        if outages.lock().contains(volume) {
            return Err(error());
        }
        if let Ok(result) = tokio::time::timeout(OUTAGE_TIMEOUT, call).await {
            return result;
        }
        if outages.lock().insert(volume.clone()) {
            let (client, volume) = (self.client.clone(), volume.clone());
            tokio::spawn(async move {
                while client.probe_index_log(&volume).await.is_err_and(|error| is_outage(&error)) {
                    tokio::time::sleep(PROBE_INTERVAL).await;
                }
                outages.lock().remove(&volume);
            });
        }
        Err(error())
    }
}
