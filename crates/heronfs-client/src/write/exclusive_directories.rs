//! Reserves all names of a directory that this client has created, so that a run of exclusive
//! creations there needs no commit for each name.
//!
//! The index holds back every other exclusive creation in that directory, and recalls this client's
//! lease on it. The client then gives each pending name a reservation of its own, and releases the rest.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::index::{
    Condition, MAX_BATCH_LENGTH, Mutation, NAME_RESERVATION_TIMEOUT, RemoveMode, ReservationId,
};
use heronfs_proto::path::RemotePath;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use super::name_reservation::RENEWAL_INTERVAL;
use crate::{Client, ErrorKind, Group};

/// A run of creations ends with a pause of this length.
const IDLE_TIMEOUT: Duration = Duration::from_millis(250);
/// Names are taken for this long, so each has its own reservation before its first renewal.
const MAX_USE_DURATION: Duration = RENEWAL_INTERVAL.checked_div(2).unwrap();
/// Only this many of the directories that were created last can be reserved.
const MAX_CREATED_COUNT: usize = 4096;
/// The pending names and the release fit in one batch.
const MAX_PENDING_COUNT: usize = MAX_BATCH_LENGTH - 1;
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct ExclusiveDirectories(Mutex<State>);

#[derive(Default)]
struct State {
    /// Those that no other client has been seen to use, oldest first.
    created: VecDeque<RemotePath>,
    last_creation: Option<BootTime>,
    reservations: HashMap<RemotePath, Arc<AllNames>>,
}

/// The reservation of all names of one directory.
pub(super) struct AllNames {
    id: ReservationId,
    /// The number of the lease on the directory, whose recall ends this reservation.
    lease_number: u64,
    requested_at: BootTime,
    usage: Mutex<Usage>,
    release_requested: CancellationToken,
    /// The index has answered the release, or that has failed once.
    released: CancellationToken,
}

#[derive(Default)]
struct Usage {
    /// The index has granted the reservation, and its release has not begun.
    is_held: bool,
    used_at: BootTime,
    pending_names: BTreeSet<String>,
}

/// A name that relies on [`AllNames`].
pub(super) struct PendingName {
    reservation: Arc<AllNames>,
    name: Mutex<Option<String>>,
}

impl PendingName {
    pub fn id(&self) -> ReservationId {
        self.reservation.id
    }

    /// Returns whether that has freed the name. Otherwise it may now have a reservation of its own.
    pub async fn withdraw(&self) -> bool {
        let is_held = self.remove_name();
        if !is_held {
            self.reservation.release().await;
        }
        is_held
    }

    /// Returns whether the reservation of all names is held.
    fn remove_name(&self) -> bool {
        let usage = &mut *self.reservation.usage.lock();
        // After the first call, another file can have taken the name.
        if let Some(name) = self.name.lock().take() {
            usage.pending_names.remove(&name);
        }
        usage.is_held
    }
}

impl Drop for PendingName {
    fn drop(&mut self) {
        self.remove_name();
    }
}

impl AllNames {
    async fn release(&self) {
        self.release_requested.cancel();
        self.released.cancelled().await;
    }
}

/// Returns the directory and the name of a path that is one name below its anchor.
fn split_path(path: &RemotePath) -> Option<(RemotePath, &str)> {
    let name = path.path.file_name().filter(|name| *name == path.path.as_str())?;
    Some((RemotePath::from_node(path.volume.clone(), path.path.anchor()), name))
}

impl Client {
    fn lock_exclusive_directories(&self) -> parking_lot::MutexGuard<'_, State> {
        self.write_state().exclusive_directories.0.lock()
    }

    /// Follows this client's exclusive creation of `directory`, the path of a node.
    pub(crate) fn record_created_directory(&self, directory: RemotePath) {
        let created = &mut self.lock_exclusive_directories().created;
        if created.len() == MAX_CREATED_COUNT {
            created.pop_front();
        }
        created.push_back(directory);
    }

    /// Takes the name `path` without a request, if this client has reserved all names of its directory.
    pub(super) fn take_reserved_name(&self, path: &RemotePath) -> Option<PendingName> {
        let (directory, name) = split_path(path)?;
        let reservation = self.lock_exclusive_directories().reservations.get(&directory)?.clone();
        let usage = &mut *reservation.usage.lock();
        // While the reservation is held, no exclusive creation can follow the lease's answer.
        let lease_number = usage.is_held.then(|| self.find_lease_of_absent_name(path))??;
        let now = BootTime::now();
        let is_taken = lease_number == reservation.lease_number
            && now - reservation.requested_at < MAX_USE_DURATION
            && !reservation.release_requested.is_cancelled()
            && usage.pending_names.len() < MAX_PENDING_COUNT
            && usage.pending_names.insert(name.to_owned());
        usage.used_at = now;
        is_taken.then(|| PendingName {
            reservation: reservation.clone(),
            name: Some(name.to_owned()).into(),
        })
    }

    /// Like [`Self::take_reserved_name`], but in a run of creations it first reserves all names.
    pub(super) async fn reserve_name_in_run(&self, path: &RemotePath) -> Option<PendingName> {
        let now = BootTime::now();
        let last_creation = self.lock_exclusive_directories().last_creation.replace(now);
        if let Some(name) = self.take_reserved_name(path) {
            return Some(name);
        }
        last_creation.filter(|time| now - *time < IDLE_TIMEOUT)?;
        let ((directory, _), lease_number) =
            (split_path(path)?, self.find_lease_of_absent_name(path)?);
        let (sender, receiver) = oneshot::channel();
        {
            let State { created, reservations, .. } = &mut *self.lock_exclusive_directories();
            if reservations.contains_key(&directory)
                || !created.iter().rev().any(|it| *it == directory)
            {
                return None;
            }
            let reservation = Arc::new(AllNames {
                id: ReservationId(rand::random()),
                lease_number,
                requested_at: now,
                usage: Mutex::default(),
                release_requested: CancellationToken::new(),
                released: CancellationToken::new(),
            });
            reservations.insert(directory.clone(), reservation.clone());
            self.spawn_cleanup(self.clone().hold_all_names(directory, reservation, sender));
        }
        // The ordinary reservation then has its own timeout, after the release of this one.
        receiver.await.ok()?;
        self.take_reserved_name(path)
    }

    /// Releases the reservations for which the index would hold back `mutations`.
    pub(crate) async fn release_blocking_names(&self, group: &Group, mutations: &[Mutation]) {
        let Group::Volume(volume) = group else { return };
        let is_blocked = |directory: &RemotePath, mutation: &Mutation| match mutation {
            Mutation::Remove { mode, .. } => *mode != RemoveMode::File,
            _ => mutation
                .get_exclusive_path()
                .is_some_and(|it| it.anchor() == directory.path.anchor()),
        };
        let blocking: Vec<_> = (self.lock_exclusive_directories().reservations.iter())
            .filter(|(it, _)| it.volume == *volume && mutations.iter().any(|m| is_blocked(it, m)))
            .map(|(_, reservation)| reservation.clone())
            .collect();
        // If that takes long, the mutations fail or wait by themselves.
        let releases = futures::future::join_all(blocking.iter().map(|it| it.release()));
        if !blocking.is_empty() {
            let _ = tokio::time::timeout(RETRY_DELAY, releases).await;
        }
    }

    /// Acquires `reservation`, tells `sender` if that succeeds within a second, and later releases it.
    async fn hold_all_names(
        self,
        directory: RemotePath,
        reservation: Arc<AllNames>,
        sender: oneshot::Sender<()>,
    ) {
        let mutation = Mutation::ReserveAllNames {
            directory: directory.path.clone(),
            reservation_id: reservation.id,
        };
        let mut request = Box::pin(self.mutate(&directory.volume, mutation));
        let result = match tokio::time::timeout(RETRY_DELAY, &mut request).await {
            Ok(result) => result.inspect(|_| {
                *reservation.usage.lock() =
                    Usage { is_held: true, used_at: BootTime::now(), ..Usage::default() };
                let _ = sender.send(());
            }),
            Err(_) => {
                drop(sender);
                request.await
            }
        };
        let closing = &self.write_state().directory_reservations.closing;
        let wait_until_idle = async {
            loop {
                let remainder = reservation.usage.lock().used_at + IDLE_TIMEOUT - BootTime::now();
                if remainder.is_zero() {
                    return;
                }
                tokio::time::sleep(remainder).await;
            }
        };
        closing
            .run_until_cancelled(reservation.release_requested.run_until_cancelled(wait_until_idle))
            .await;
        reservation.usage.lock().is_held = false;
        if result.is_err() || self.find_lease_number(&directory) != Some(reservation.lease_number) {
            self.lock_exclusive_directories().created.retain(|created| *created != directory);
        }
        let deadline = BootTime::now() + NAME_RESERVATION_TIMEOUT;
        let mut may_be_held =
            result.err().is_none_or(|error| error.kind() == ErrorKind::OutcomeUnknown);
        while may_be_held && BootTime::now() < deadline {
            may_be_held = !self.release_all_names(&directory, &reservation).await;
            if may_be_held {
                reservation.released.cancel();
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        self.lock_exclusive_directories().reservations.remove(&directory);
        reservation.released.cancel();
    }

    /// Returns whether the index has answered.
    async fn release_all_names(&self, directory: &RemotePath, reservation: &AllNames) -> bool {
        let (names, reservation_id) =
            (reservation.usage.lock().pending_names.clone(), reservation.id);
        let build_path = |name: &String| directory.path.join(name).expect("it is from a path");
        let reservations = names.iter().map(|name| Mutation::ReserveName {
            path: build_path(name),
            condition: Condition::Reserved(reservation_id),
            reservation_id,
        });
        let release =
            Mutation::ReleaseAllNames { directory: directory.path.clone(), reservation_id };
        let mutations = reservations.chain([release]).collect();
        let results = match self.mutate_batch(&directory.volume, mutations).await {
            Err(error) => {
                return !matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::OutcomeUnknown);
            }
            Ok(results) => results,
        };
        // Such a name can have been committed and removed before the batch, which has reserved it again.
        let pending_names = reservation.usage.lock().pending_names.clone();
        let ended = names
            .iter()
            .zip(results)
            .filter(|(name, it)| it.is_ok() && !pending_names.contains(*name));
        let releases = Vec::from_iter(
            ended.map(|(name, _)| Mutation::ReleaseName { path: build_path(name), reservation_id }),
        );
        if !releases.is_empty() {
            let _ = self.mutate_batch(&directory.volume, releases).await;
        }
        true
    }
}
