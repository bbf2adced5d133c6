//! Spreads revocations from peer to peer, and to sharing readers.
//!
//! A peer that learns a name stores it and pushes it to its neighbors. It also compares its list
//! with one neighbor's periodically, which repairs lost pushes. No index group is involved, so a
//! revocation spreads while the root group is unavailable.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use heronfs_proto::codec::{decode_record, encode, encode_record};
use heronfs_proto::control::{CallError, Request, Response, Target};
use heronfs_proto::index::MAX_REVOCATIONS;
use heronfs_proto::{Contact, Identity, Role};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::authority::validate_credential_name;
use crate::credential::replace_private_file;
use crate::network::Network;
use crate::pool::ControlPool;

/// A peer or a sharing reader compares its list with a peer's this often.
pub(crate) const REVOCATION_SYNC_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const FILE_NAME: &str = "revocations";

fn compute_digest(names: &[String]) -> [u8; 32] {
    blake3::hash(&encode(names)).into()
}

impl ControlPool {
    /// Adds the revocations that `target` knows to this process's. Returns whether any was new.
    pub(crate) async fn fetch_revocations(&self, target: Target) -> Result<bool, CallError> {
        let digest = compute_digest(&self.network().list_revocations());
        match timeout(CALL_TIMEOUT, self.call(target, Request::ListRevocations { digest })).await {
            Ok(Ok(Response::Revocations(names))) => Ok(self.network().add_revocations(names)),
            Ok(Err(error)) => Err(error),
            Ok(Ok(_)) | Err(_) => {
                Err(CallError::Lost(format!("{} sent no revocation list", target.address)))
            }
        }
    }
}

/// One peer's part in the exchange. Clones share their state.
#[derive(Clone)]
pub struct RevocationExchange {
    pool: ControlPool,
    path: PathBuf,
    list_grew: Arc<Notify>,
}

impl RevocationExchange {
    /// Loads the list in `data_directory`. A damaged list is skipped; neighbors restore it.
    pub fn open(pool: ControlPool, data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        match load_names(&path) {
            Ok(names) => drop(pool.network().add_revocations(names)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(path = %path.display(), %error, "cannot load revocations"),
        }
        Self { pool, path, list_grew: Arc::default() }
    }

    /// Returns the response to `request` if it concerns revocations.
    pub fn handle_request(&self, caller: &Identity, request: &Request) -> Option<Response> {
        let network = self.pool.network();
        Some(match request {
            Request::ListRevocations { digest } => {
                let names = network.list_revocations();
                let is_known = compute_digest(&names) == *digest;
                Response::Revocations(if is_known { Vec::new() } else { names })
            }
            Request::AddRevocations(_) if caller.role == Role::User => {
                Response::Denied(format!("user {:?} may not revoke credentials", caller.name))
            }
            Request::AddRevocations(names) => match validate_additions(network, caller, names) {
                Ok(()) => {
                    if network.add_revocations(names.iter().cloned()) {
                        self.list_grew.notify_one();
                    }
                    Response::Revocations(Vec::new())
                }
                Err(cause) => Response::Failed(cause),
            },
            _ => return None,
        })
    }

    /// Stores, pushes and compares the list until it is dropped.
    pub async fn run<F: Future<Output = Vec<Contact>>>(self, list_neighbors: impl Fn() -> F) {
        tokio::join!(self.push_additions(&list_neighbors), self.poll_neighbors(&list_neighbors));
    }

    async fn push_additions<F: Future<Output = Vec<Contact>>>(
        &self,
        list_neighbors: &impl Fn() -> F,
    ) {
        let mut known_names = self.pool.network().list_revocations();
        loop {
            self.list_grew.notified().await;
            let names = self.pool.network().list_revocations();
            let is_new = |name: &&String| known_names.binary_search(name).is_err();
            let new_names: Vec<_> = names.iter().filter(is_new).cloned().collect();
            tracing::info!(names = ?new_names, "credentials are revoked");
            for neighbor in list_neighbors().await {
                let (pool, request) =
                    (self.pool.clone(), Request::AddRevocations(new_names.clone()));
                tokio::spawn(
                    async move { timeout(CALL_TIMEOUT, pool.call(neighbor, request)).await },
                );
            }
            let (path, record) = (self.path.clone(), encode_record(&names));
            if let Ok(Err(error)) =
                spawn_blocking(move || replace_private_file(&path, &record)).await
            {
                tracing::warn!(path = %self.path.display(), %error, "cannot store revocations");
            }
            known_names = names;
        }
    }

    async fn poll_neighbors<F: Future<Output = Vec<Contact>>>(
        &self,
        list_neighbors: &impl Fn() -> F,
    ) {
        // The stride is a prime above the neighbor limit, so that consecutive polls skip around
        // the ring and still reach every neighbor.
        const STRIDE: usize = 1009;
        for index in (0_usize..).step_by(STRIDE) {
            let neighbors = list_neighbors().await;
            let result = match index.checked_rem(neighbors.len()) {
                Some(index) => self.pool.fetch_revocations(neighbors[index].into()).await.ok(),
                None => None,
            };
            if result == Some(true) {
                self.list_grew.notify_one();
            }
            sleep(if result.is_some() { REVOCATION_SYNC_INTERVAL } else { RETRY_INTERVAL }).await;
        }
    }
}

fn load_names(path: &Path) -> io::Result<Vec<String>> {
    decode_record(&fs::read(path)?).map_err(io::Error::other)
}

/// Peers may exceed the limit, because each side of a partition can have filled its own list.
fn validate_additions(
    network: &Network,
    caller: &Identity,
    names: &[String],
) -> Result<(), String> {
    let limit = if caller.role == Role::Peer { 2 * MAX_REVOCATIONS } else { MAX_REVOCATIONS };
    let new_name_count = names.iter().filter(|name| !network.is_revoked(name)).count();
    if new_name_count > 0 && network.list_revocations().len() + new_name_count > limit {
        return Err(format!("the limit of {limit} revoked credentials is reached"));
    }
    names.iter().try_for_each(|name| validate_credential_name(name)).map_err(|e| e.to_string())
}
