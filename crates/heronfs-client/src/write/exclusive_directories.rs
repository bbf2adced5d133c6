//! Reserves all names of a directory that this client has created, so that a run of exclusive
//! creations there needs no commit for each name.
//! [`AllNames`] has the rules.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::index::{Mutation, NAME_RESERVATION_TIMEOUT, RemoveMode, ReservationId};
use heronfs_proto::path::RemotePath;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::sequence::{AllNames, RUN_IDLE_TIMEOUT};
use crate::{Client, ErrorKind, Group};

/// Only this many of the directories that were created last can be reserved.
const MAX_CREATED_COUNT: usize = 4096;
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct ExclusiveDirectories(Mutex<State>);

#[derive(Default)]
struct State {
    /// Those that no other client has been seen to use, oldest first.
    created: VecDeque<RemotePath>,
    last_creation: Option<BootTime>,
    reservations: HashMap<RemotePath, Arc<Reservation>>,
}

/// The reservation of all names of one directory.
struct Reservation {
    id: ReservationId,
    lease_number: u64,
    names: Mutex<AllNames>,
    release_requested: CancellationToken,
    /// The index has answered the release, or that has failed once.
    released: CancellationToken,
}

/// A name that relies on a [`Reservation`].
pub(super) struct PendingName {
    reservation: Arc<Reservation>,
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
        let names = &mut *self.reservation.names.lock();
        // After the first call, another file can have taken the name.
        if let Some(name) = self.name.lock().take() {
            names.remove_name(&name);
        }
        names.is_held()
    }
}

impl Drop for PendingName {
    fn drop(&mut self) {
        self.remove_name();
    }
}

impl Reservation {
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
        let is_taken = !reservation.release_requested.is_cancelled()
            && (reservation.names.lock())
                .take_name(BootTime::now(), name, || self.find_lease_of_absent_name(path));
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
        last_creation.filter(|time| now - *time < RUN_IDLE_TIMEOUT)?;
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
            let id = ReservationId(rand::random());
            let (names, mutation) =
                AllNames::request_reservation(now, id, directory.path.clone(), lease_number);
            let reservation = Arc::new(Reservation {
                id,
                lease_number,
                names: names.into(),
                release_requested: CancellationToken::new(),
                released: CancellationToken::new(),
            });
            reservations.insert(directory.clone(), reservation.clone());
            self.spawn_cleanup(self.clone().hold_all_names(
                directory,
                reservation,
                mutation,
                sender,
            ));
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

    /// Acquires `reservation` with `mutation`, tells `sender` if that succeeds within a second, and later releases it.
    async fn hold_all_names(
        self,
        directory: RemotePath,
        reservation: Arc<Reservation>,
        mutation: Mutation,
        sender: oneshot::Sender<()>,
    ) {
        let mut request = Box::pin(self.mutate(&directory.volume, mutation));
        let result = match tokio::time::timeout(RETRY_DELAY, &mut request).await {
            Ok(result) => result.inspect(|_| {
                reservation.names.lock().record_grant(BootTime::now());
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
                let remainder = reservation.names.lock().get_idle_deadline() - BootTime::now();
                if remainder.is_zero() {
                    return;
                }
                tokio::time::sleep(remainder).await;
            }
        };
        closing
            .run_until_cancelled(reservation.release_requested.run_until_cancelled(wait_until_idle))
            .await;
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
    async fn release_all_names(&self, directory: &RemotePath, reservation: &Reservation) -> bool {
        let mutations = reservation.names.lock().begin_release();
        let results = match self.mutate_batch(&directory.volume, mutations.clone()).await {
            Err(error) => {
                return !matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::OutcomeUnknown);
            }
            Ok(results) => results,
        };
        let applied =
            mutations.into_iter().zip(results).filter_map(|(it, result)| result.and(Ok(it)).ok());
        let releases = reservation.names.lock().finish_release(applied);
        if !releases.is_empty() {
            let _ = self.mutate_batch(&directory.volume, releases).await;
        }
        true
    }
}
