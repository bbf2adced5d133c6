//! The sans-IO state of a client's reservation of all names in one directory.
//!
//! The index holds back every other exclusive creation in that directory, and recalls this client's
//! lease on it. The client then gives each pending name a reservation of its own, and releases the rest.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::index::{
    Condition, MAX_BATCH_LENGTH, Mutation, NAME_RESERVATION_TIMEOUT, ReservationId,
};
use heronfs_proto::path::VolumePath;

/// A run of creations ends with a pause of this length.
pub(crate) const RUN_IDLE_TIMEOUT: Duration = Duration::from_millis(250);
/// The interval at which the reservation of one name is renewed.
pub(crate) const RENEWAL_INTERVAL: Duration = NAME_RESERVATION_TIMEOUT.checked_div(6).unwrap();
/// Names are taken for this long, so each has its own reservation before its first renewal.
const MAX_USE_DURATION: Duration = RENEWAL_INTERVAL.checked_div(2).unwrap();
/// The pending names and the release fit in one batch.
const MAX_PENDING_COUNT: usize = MAX_BATCH_LENGTH - 1;

/// A reservation of all names, and the names that rely on it until their commits.
#[derive(Debug)]
pub struct AllNames {
    id: ReservationId,
    directory: VolumePath,
    /// The number of the lease on the directory, whose recall ends this reservation.
    lease_number: u64,
    requested_at: BootTime,
    /// The index has granted the reservation, and its release has not begun.
    is_held: bool,
    used_at: BootTime,
    pending_names: BTreeSet<String>,
}

impl AllNames {
    /// Returns the state and the request for `directory`, on which the client has the lease
    /// `lease_number`. `id` must be random.
    pub fn request_reservation(
        now: BootTime,
        id: ReservationId,
        directory: VolumePath,
        lease_number: u64,
    ) -> (Self, Mutation) {
        let request =
            Mutation::ReserveAllNames { directory: directory.clone(), reservation_id: id };
        let (requested_at, used_at, pending_names) = (now, BootTime::ZERO, BTreeSet::new());
        let is_held = false;
        (
            Self { id, directory, lease_number, requested_at, is_held, used_at, pending_names },
            request,
        )
    }

    /// Follows the index's grant.
    pub fn record_grant(&mut self, now: BootTime) {
        (self.is_held, self.used_at) = (true, now);
    }

    /// Returns whether the caller may create `name` without a request. `find_lease` returns the number
    /// of the lease on the directory, if that shows now that `name` has no entry.
    pub fn take_name(
        &mut self,
        now: BootTime,
        name: &str,
        find_lease: impl FnOnce() -> Option<u64>,
    ) -> bool {
        // While the reservation is held, no exclusive creation can follow the lease's answer.
        let Some(lease_number) = self.is_held.then(find_lease).flatten() else { return false };
        self.used_at = now;
        lease_number == self.lease_number
            && now - self.requested_at < MAX_USE_DURATION
            && self.pending_names.len() < MAX_PENDING_COUNT
            && self.pending_names.insert(name.to_owned())
    }

    /// Follows the commit or the withdrawal of `name`.
    pub fn remove_name(&mut self, name: &str) {
        self.pending_names.remove(name);
    }

    /// Returns whether the release has not begun. Otherwise a name may have a reservation of its own.
    pub fn is_held(&self) -> bool {
        self.is_held
    }

    /// Returns the time at which the release should begin, unless a name is taken before.
    pub fn get_idle_deadline(&self) -> BootTime {
        self.used_at + RUN_IDLE_TIMEOUT
    }

    /// Gives no further names, and returns the batch that releases all but the pending ones.
    pub fn begin_release(&mut self) -> Vec<Mutation> {
        self.is_held = false;
        let reservation_id = self.id;
        let reservations = self.pending_names.iter().map(|name| Mutation::ReserveName {
            path: self.directory.join(name).expect("the name is from a path"),
            condition: Condition::Reserved(reservation_id),
            reservation_id,
        });
        let release =
            Mutation::ReleaseAllNames { directory: self.directory.clone(), reservation_id };
        reservations.chain([release]).collect()
    }

    /// Returns what must follow the `applied` mutations of that batch. A name can have been committed
    /// and removed before the batch, which has reserved it again.
    pub fn finish_release(&self, applied: impl Iterator<Item = Mutation>) -> Vec<Mutation> {
        let build_release = |mutation| match mutation {
            Mutation::ReserveName { path, reservation_id, .. }
                if !self.pending_names.contains(path.as_str()) =>
            {
                Some(Mutation::ReleaseName { path, reservation_id })
            }
            _ => None,
        };
        applied.filter_map(build_release).collect()
    }
}
