//! Spreads revocations from peer to peer, and to sharing readers.
//!
//! A peer that learns a revocation stores it and pushes it to its neighbors. It also compares its list
//! with one neighbor's periodically, which repairs lost pushes. No index group is involved, so a
//! revocation spreads while the root group is unavailable. From or to a storage peer, the list travels
//! [signed](crate::signed_revocations), together with the feature level.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use heronfs_proto::codec::{decode_record, encode, encode_record};
use heronfs_proto::control::{CallError, Request, Response, Target};
use heronfs_proto::index::{MAX_GRANT_REMOVALS, MAX_REVOCATIONS};
use heronfs_proto::{BootTime, Contact, Identity, Revocations, Role};
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::authority::validate_credential_name;
use crate::credential::replace_through_pending_file;
use crate::network::Network;
use crate::pool::{ControlPool, Responder};
use crate::revocation::ALL_USERS;

/// A peer or a sharing reader compares its list with a peer's this often.
pub(crate) const REVOCATION_SYNC_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const STORE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const NAMES_FILE_NAME: &str = "revocations";
const GRANT_REMOVALS_FILE_NAME: &str = "grant-removals";
const MACHINES_FILE_NAME: &str = "revoked-machines";
const MIN_SEQUENCES_FILE_NAME: &str = "capability-expiry";
/// A file has this extension until its fsync has returned.
const PENDING_EXTENSION: &str = "pending";
/// The expiry of capabilities is stored this often, if it has changed.
const MIN_SEQUENCES_STORE_INTERVAL: Duration = Duration::from_secs(300);

/// While no machine is revoked, this equals the digest of release 0.2.0.
fn compute_digest(Revocations { names, grant_removals, machines, .. }: &Revocations) -> [u8; 32] {
    let mut bytes = encode(&(names, grant_removals));
    if !machines.is_empty() {
        bytes.extend(encode(machines));
    }
    blake3::hash(&bytes).into()
}

/// Returns the digest of what `network` can prove, which is what a storage peer compares.
fn compute_signed_digest(network: &Network) -> [u8; 32] {
    let (level, list) = network.get_provable_revocations();
    blake3::hash(&encode(&(level, compute_digest(&list)))).into()
}

impl ControlPool {
    /// Adds the revocations that `target` knows to this process's.
    pub(crate) async fn fetch_revocations(&self, target: Target) -> Result<(), CallError> {
        let network = self.network();
        let is_signed =
            network.identity().is_storage_peer() || self.is_storage_peer(target) == Some(true);
        let digest = match is_signed {
            true => compute_signed_digest(network),
            false => compute_digest(&network.list_revocations()),
        };
        match timeout(CALL_TIMEOUT, self.call(target, Request::ListRevocations { digest })).await {
            // The connection has removed the unsigned entries of a storage peer.
            Ok(Ok(Response::Revocations(list))) => {
                network.add_signed_revocations(&list.signed_lists);
                network.add_revocations(list);
                Ok(())
            }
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
    data_directory: PathBuf,
    /// The list that the files have. It is locked while they are written.
    stored_list: Arc<Mutex<Revocations>>,
}

impl RevocationExchange {
    /// Loads the list in `data_directory`. A damaged list is skipped; neighbors restore it.
    pub fn open(pool: ControlPool, data_directory: &Path) -> Self {
        pool.network().add_revocations(load_revocations(data_directory, ""));
        let min_sequences: Vec<_> = load_list(&data_directory.join(MIN_SEQUENCES_FILE_NAME));
        let expiry = &pool.network().trust_store().capability_expiry;
        expiry.write().restore_min_sequences(BootTime::now(), &min_sequences);
        let stored_list = Arc::new(Mutex::new(pool.network().list_revocations()));
        // Pending files are not durable, so `stored_list` excludes them and `run` stores them again.
        pool.network().add_revocations(load_revocations(data_directory, PENDING_EXTENSION));
        Self { pool, data_directory: data_directory.to_owned(), stored_list }
    }

    /// Answers `request` if it concerns revocations, and otherwise returns `responder`.
    pub fn handle_request(
        &self,
        caller: &Identity,
        request: &Request,
        responder: Responder,
    ) -> Option<Responder> {
        match (request, self.apply_request(caller, request)) {
            (_, None) => return Some(responder),
            (Request::AddRevocations(list), Some(Response::Revocations(_))) if !list.is_empty() => {
                tokio::spawn(self.clone().reply_when_stored(list.clone(), responder));
            }
            (_, Some(response)) => responder.reply(response),
        }
        None
    }

    /// Credentials and capabilities outlast a restart, so a power cut must not lose acknowledged
    /// `additions`. The reply lists the names that are refused but not stored.
    async fn reply_when_stored(self, additions: Revocations, responder: Responder) {
        responder.reply(match self.store_list().await {
            Ok(()) => Response::Revocations(Revocations::default()),
            Err(_) if additions.grant_removals.is_empty() => Response::Revocations(additions),
            Err(error) => Response::Failed(format!("cannot store the removal of a grant: {error}")),
        });
    }

    fn apply_request(&self, caller: &Identity, request: &Request) -> Option<Response> {
        let network = self.pool.network();
        Some(match request {
            Request::ListRevocations { digest } => {
                let mut list = network.list_revocations();
                let is_signed = caller.is_storage_peer() || network.identity().is_storage_peer();
                let is_known = compute_digest(&list) == *digest
                    || is_signed && compute_signed_digest(network) == *digest;
                if is_signed && !is_known {
                    list.signed_lists = network.list_signed_revocations();
                }
                Response::Revocations(if is_known { Revocations::default() } else { list })
            }
            Request::AddRevocations(list)
                if !(caller.is_trusted() || caller.is_storage_peer() && list.is_empty()) =>
            {
                Response::Denied(format!("credential {:?} may not revoke others", caller.name))
            }
            Request::AddRevocations(list) => match validate_additions(network, caller, list) {
                Ok(()) => {
                    network.add_signed_revocations(&list.signed_lists);
                    network.add_revocations(list.clone());
                    Response::Revocations(Revocations::default())
                }
                Err(cause) => Response::Failed(cause),
            },
            _ => return None,
        })
    }

    /// Stores, pushes and compares the list. Returns once it has this peer's own credential, which
    /// no informed host accepts, so that copies on this peer would be lost to the cluster.
    pub async fn run<F: Future<Output = Vec<Contact>>>(self, list_neighbors: impl Fn() -> F) {
        tokio::select! {
            () = self.push_additions(&list_neighbors) => {}
            () = self.poll_neighbors(&list_neighbors) => {}
            () = self.store_min_sequences() => {}
        }
    }

    /// Keeps a restart from making expired capabilities valid again.
    async fn store_min_sequences(&self) {
        let expiry = &self.pool.network().trust_store().capability_expiry;
        let mut stored = expiry.read().list_min_sequences(BootTime::now());
        loop {
            sleep(MIN_SEQUENCES_STORE_INTERVAL).await;
            let list = expiry.read().list_min_sequences(BootTime::now());
            if list != stored {
                match self.store_record(MIN_SEQUENCES_FILE_NAME, encode_record(&list)).await {
                    Ok(()) => stored = list,
                    Err(error) => tracing::warn!(%error, "cannot store the expiry of capabilities"),
                }
            }
        }
    }

    async fn push_additions<F: Future<Output = Vec<Contact>>>(
        &self,
        list_neighbors: &impl Fn() -> F,
    ) {
        let network = self.pool.network();
        let (mut changes, mut levels) =
            (network.watch_revocations(), network.watch_feature_level());
        let mut known = self.stored_list.lock().await.clone();
        let mut pushed_lists = Vec::new();
        let (mut pushes, mut is_stored) = (JoinSet::new(), true);
        loop {
            let list = network.list_revocations();
            let mut additions = subtract_revocations(&list, &known);
            if !additions.is_empty() {
                tracing::info!(?additions, "credentials or grants are revoked");
            }
            let previous_lists =
                std::mem::replace(&mut pushed_lists, network.list_signed_revocations());
            let new_lists = pushed_lists.iter().filter(|it| !previous_lists.contains(it));
            additions.signed_lists = new_lists.cloned().collect();
            while pushes.try_join_next().is_some() {}
            let start_pushes = async {
                if additions == Revocations::default() {
                    return;
                }
                for neighbor in list_neighbors().await {
                    let Some(request) = self.build_push(neighbor, &additions) else { continue };
                    let pool = self.pool.clone();
                    pushes.spawn(async move {
                        timeout(CALL_TIMEOUT, pool.call(neighbor, request)).await
                    });
                }
            };
            // `list_neighbors` waits for the control loop, which must not delay the write.
            let (result, ()) = tokio::join!(self.store_list(), start_pushes);
            known = list;
            if let Err(error) = &result
                && is_stored
            {
                tracing::warn!(%error, "cannot store revocations");
            }
            is_stored = result.is_ok();
            if known.contains(&network.identity().name) {
                pushes.join_all().await;
                return;
            }
            tokio::select! {
                _ = changes.changed() => {}
                _ = levels.changed() => {}
                () = sleep(STORE_RETRY_INTERVAL), if !is_stored => {}
            }
        }
    }

    /// Returns the part of `additions` that `neighbor` accepts from this peer and needs, if any.
    fn build_push(&self, neighbor: Contact, additions: &Revocations) -> Option<Request> {
        let mut list = additions.clone();
        if self.pool.network().identity().is_storage_peer() {
            list = Revocations { signed_lists: list.signed_lists, ..Revocations::default() };
        } else if self.pool.is_storage_peer(neighbor.into()) == Some(false) {
            list.signed_lists.clear();
        }
        (list != Revocations::default()).then_some(Request::AddRevocations(list))
    }

    /// Rewrites the files whose part of the list has changed.
    async fn store_list(&self) -> io::Result<()> {
        let mut stored_list = self.stored_list.lock().await;
        let list = self.pool.network().list_revocations();
        if list.names != stored_list.names {
            self.store_record(NAMES_FILE_NAME, encode_record(&list.names)).await?;
        }
        if list.grant_removals != stored_list.grant_removals {
            self.store_record(GRANT_REMOVALS_FILE_NAME, encode_record(&list.grant_removals))
                .await?;
        }
        if list.machines != stored_list.machines {
            self.store_record(MACHINES_FILE_NAME, encode_record(&list.machines)).await?;
        }
        *stored_list = list;
        Ok(())
    }

    async fn store_record(&self, file_name: &str, record: Vec<u8>) -> io::Result<()> {
        let path = self.data_directory.join(file_name);
        let pending_path = path.with_extension(PENDING_EXTENSION);
        spawn_blocking(move || replace_through_pending_file(&path, &pending_path, &record)).await?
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
            sleep(if result.is_some() { REVOCATION_SYNC_INTERVAL } else { RETRY_INTERVAL }).await;
        }
    }
}

fn load_revocations(data_directory: &Path, extension: &str) -> Revocations {
    let build_path = |file_name| data_directory.join(file_name).with_extension(extension);
    Revocations {
        names: load_list(&build_path(NAMES_FILE_NAME)),
        grant_removals: load_list(&build_path(GRANT_REMOVALS_FILE_NAME)),
        machines: load_list(&build_path(MACHINES_FILE_NAME)),
        signed_lists: Vec::new(),
    }
}

fn load_list<T: DeserializeOwned + Default>(path: &Path) -> T {
    let result = fs::read(path).and_then(|record| decode_record(&record).map_err(io::Error::other));
    result.unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(path = %path.display(), %error, "cannot load revocations");
        }
        T::default()
    })
}

/// Returns the items of `list` that are not in `known`, which is sorted.
fn subtract_revocations(list: &Revocations, known: &Revocations) -> Revocations {
    fn subtract_items<T: Ord + Clone>(items: &[T], known_items: &[T]) -> Vec<T> {
        items.iter().filter(|item| known_items.binary_search(item).is_err()).cloned().collect()
    }
    Revocations {
        names: subtract_items(&list.names, &known.names),
        grant_removals: subtract_items(&list.grant_removals, &known.grant_removals),
        machines: list.machines.subtract(&known.machines),
        signed_lists: Vec::new(),
    }
}

/// Peers may exceed the limits, because each side of a partition can have filled its own list.
fn validate_additions(
    network: &Network,
    caller: &Identity,
    list: &Revocations,
) -> Result<(), String> {
    let known = network.list_revocations();
    let new = subtract_revocations(list, &known);
    let check_count = |subject: &str, known_count: usize, new_count: usize, limit: usize| {
        let limit = if caller.role == Role::Peer { 2 * limit } else { limit };
        let is_exceeded = new_count > 0 && known_count + new_count > limit;
        if is_exceeded { Err(format!("the limit of {limit} {subject} is reached")) } else { Ok(()) }
    };
    check_count("revoked credentials", known.names.len(), new.names.len(), MAX_REVOCATIONS)?;
    let (known_count, new_count) = (known.grant_removals.len(), new.grant_removals.len());
    check_count("recently removed grants", known_count, new_count, MAX_GRANT_REMOVALS)?;
    let users = new.grant_removals.iter().map(|removal| &removal.user);
    let mut names = new.names.iter().chain(users.filter(|user| *user != ALL_USERS));
    names.try_for_each(|name| validate_credential_name(name)).map_err(|error| error.to_string())
}
