//! Tells the index that a directory has files which are not committed yet, so that no S3 object
//! replaces it as empty.

use std::collections::hash_map::{Entry, HashMap};
use std::pin::pin;
use std::time::Duration;

use heronfs_proto::index::{DIRECTORY_RESERVATION_PREFIX, IndexError};
use heronfs_proto::path::RemotePath;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::{Client, Error, Result};

/// A reservation outlasts its users by up to this long, so that consecutive files share it.
const RELEASE_DELAY: Duration = Duration::from_secs(2);
/// The first users of a reservation continue without it after this long.
const MAX_WAIT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// `None` until the first attempt has ended or timed out. It is an error if the directory is gone.
type AttemptResult = Option<Result<(), IndexError>>;

#[derive(Default)]
pub(crate) struct DirectoryReservations {
    /// Each user has a receiver.
    senders: Mutex<HashMap<RemotePath, watch::Sender<AttemptResult>>>,
    pub closing: CancellationToken,
}

/// While a clone exists, [`crate::RemoveMode::EmptyTree`] fails for its directory.
#[derive(Clone, Debug)]
pub struct DirectoryReservation(watch::Receiver<AttemptResult>);

impl Client {
    /// Reserves a random name in `directory`. If the index does not accept that at once, the
    /// attempts continue in the background. It fails if the node of `directory` was removed.
    pub async fn reserve_directory(&self, directory: &RemotePath) -> Result<DirectoryReservation> {
        let reservations = &self.write_state().directory_reservations;
        let mut reservation = match reservations.senders.lock().entry(directory.clone()) {
            Entry::Occupied(entry) => DirectoryReservation(entry.get().subscribe()),
            Entry::Vacant(entry) => {
                let (sender, receiver) = watch::channel(None);
                entry.insert(sender.clone());
                self.spawn_cleanup(self.clone().hold_directory(directory.clone(), sender));
                DirectoryReservation(receiver)
            }
        };
        let _ = reservation.0.wait_for(Option::is_some).await;
        reservation.0.borrow().clone().transpose()?;
        Ok(reservation)
    }

    async fn hold_directory(self, directory: RemotePath, sender: watch::Sender<AttemptResult>) {
        let mut reservation = None;
        loop {
            let name = format!("{DIRECTORY_RESERVATION_PREFIX}{:016x}", rand::random::<u64>());
            let mut attempt = pin!(async { self.reserve_name(&directory.join(&name)?).await });
            let result = timeout(MAX_WAIT, &mut attempt).await;
            sender.send_replace(Some(match &result {
                Ok(Err(Error::Index(error @ IndexError::NoSuchNode(_)))) => Err(error.clone()),
                _ => Ok(()),
            }));
            let result = match result {
                Ok(result) => result,
                Err(_) => attempt.await,
            };
            match result {
                Ok(reserved) => reservation = Some(reserved),
                Err(error) => tracing::debug!(%directory, %error, "cannot reserve a directory"),
            }
            let retry_delay = if reservation.is_some() { Duration::MAX } else { RETRY_DELAY };
            if timeout(retry_delay, self.wait_until_unused(&directory, &sender)).await.is_ok() {
                break;
            }
        }
        if let Some(reservation) = reservation {
            reservation.release().await;
        }
    }

    /// Returns once the reservation of `directory` has no user and can get none.
    async fn wait_until_unused(
        &self,
        directory: &RemotePath,
        sender: &watch::Sender<AttemptResult>,
    ) {
        let reservations = &self.write_state().directory_reservations;
        loop {
            let delay = async {
                sender.closed().await;
                sleep(RELEASE_DELAY).await;
            };
            let is_closing = reservations.closing.run_until_cancelled(delay).await.is_none();
            let mut senders = reservations.senders.lock();
            if is_closing || sender.is_closed() {
                senders.remove(directory);
                return;
            }
        }
    }
}
