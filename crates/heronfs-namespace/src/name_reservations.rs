//! Reservations of names, which make an exclusive creation win before its content is committed.
//!
//! The timeout only permits another client to take the name. The first client's commit requires
//! its own record, so it fails after such a takeover, whatever any clock says.

use std::time::Duration;

use heronfs_proto::index::{
    Condition, DIRECTORY_RESERVATION_PREFIX, Destination, IndexError, IndexRequest, Mutation,
    NAME_RESERVATION_TIMEOUT, ReservationId, VersionId,
};
use heronfs_proto::path::VolumePath;
use serde::{Deserialize, Serialize};

use crate::Command;
use crate::error::{Result, StorageError, check_argument, split_failure};
use crate::keys;
use crate::records::IndexTime;
use crate::state::{State, Table, WritableState};
use crate::tree::Location;

/// A client that was suspended for up to this long can still commit, unless its name was taken.
pub(crate) const RECORD_LIFETIME: Duration = Duration::from_secs(7 * 86_400);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct NameReservation {
    id: ReservationId,
    renewed: IndexTime,
}

impl NameReservation {
    fn has_timed_out(self, clock: IndexTime) -> bool {
        self.renewed.add_duration(NAME_RESERVATION_TIMEOUT) <= clock
    }
}

/// Returns the path that `mutation` requires to be [`Condition::Absent`].
fn get_exclusive_path(mutation: &Mutation) -> Option<&VolumePath> {
    let (path, condition) = match mutation {
        Mutation::ReserveName { path, condition, .. } => (path, condition),
        Mutation::Commit { destination, .. }
        | Mutation::Splice { destination, .. }
        | Mutation::CreateDirectory { destination, .. }
        | Mutation::CreateSymlink { destination, .. }
        | Mutation::Rename { destination, .. }
        | Mutation::Copy { destination, .. }
        | Mutation::CompleteMultipart { destination, .. } => {
            (&destination.path, &destination.condition)
        }
        _ => return None,
    };
    (*condition == Condition::Absent).then_some(path)
}

impl<T: Table> State<T> {
    pub fn takes_expired_reservation(
        &self,
        command: &Command,
        has_unapplied_skip: bool,
    ) -> Result<bool, StorageError> {
        let Some((_, IndexRequest::Mutate { mutations, .. })) = command.get_request() else {
            return Ok(false);
        };
        let clock = self.header.project_clock(command);
        for path in mutations.iter().filter_map(get_exclusive_path) {
            let reservation = split_failure(self.find_name_reservation(path))?.unwrap_or_default();
            if reservation
                .is_some_and(|reservation| has_unapplied_skip || reservation.has_timed_out(clock))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether `directory` has a reservation that has not timed out.
    pub fn has_reserved_name(&self, directory: VersionId) -> Result<bool> {
        self.has_name_reservation(directory, |_| true)
    }

    /// Like [`Self::has_reserved_name`], without the reservations that outlast their files.
    pub fn has_exclusive_creation(&self, directory: VersionId) -> Result<bool> {
        let prefix = keys::name_reservation(directory, DIRECTORY_RESERVATION_PREFIX);
        self.has_name_reservation(directory, |key| !key.starts_with(&prefix.bytes))
    }

    fn has_name_reservation(
        &self,
        directory: VersionId,
        is_counted: impl Fn(&[u8]) -> bool,
    ) -> Result<bool> {
        for item in self.scan(keys::name_reservations(directory), &[])? {
            let (key, reservation) = item?;
            if is_counted(&key.bytes) && !reservation.has_timed_out(self.header.clock) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the reservation of `path`, unless that has an entry or lacks a parent.
    fn find_name_reservation(&self, path: &VolumePath) -> Result<Option<NameReservation>> {
        let path = self.resolve_anchor(path)?;
        let location = self.descend(&path)?;
        let (directory, name) = location.split_name()?;
        match self.get(&keys::name_reservation(directory, name))? {
            Some(_) if location.path != *path || self.find_node(&location)?.is_some() => Ok(None),
            reservation => Ok(reservation),
        }
    }
}

impl WritableState<'_> {
    pub fn reserve_name(
        &mut self,
        path: &VolumePath,
        condition: Condition,
        id: ReservationId,
    ) -> Result<()> {
        check_argument(
            matches!(condition, Condition::Absent | Condition::Reserved(_)),
            "the condition of a name reservation must be Absent or Reserved",
        )?;
        let destination =
            Destination { path: path.clone(), condition, create_parents: false, open_file: None };
        let (location, _) = self.prepare_destination(&destination)?;
        let ((directory, name), renewed) = (location.split_name()?, self.header.clock);
        self.put(keys::name_reservation(directory, name), &NameReservation { id, renewed })?;
        let item = (renewed, (directory, name.to_owned()));
        Ok(self.put(keys::name_reservation_item(renewed, directory, name), &item)?)
    }

    pub fn release_name(&mut self, path: &VolumePath, id: ReservationId) -> Result<()> {
        let destination = Destination {
            path: path.clone(),
            condition: Condition::Always,
            create_parents: false,
            open_file: None,
        };
        let (location, _) = self.prepare_destination(&destination)?;
        self.take_name_reservation(&location, Condition::Reserved(id))
    }

    /// Checks the part of `condition` that concerns the reservation of `location`, and ends the
    /// reservation that it names or that has timed out.
    pub fn take_name_reservation(
        &mut self,
        location: &Location,
        condition: Condition,
    ) -> Result<()> {
        let expected_id = match condition {
            Condition::Absent => None,
            Condition::Reserved(id) => Some(id),
            _ => return Ok(()),
        };
        let (directory, name) = location.split_name()?;
        match self.get(&keys::name_reservation(directory, name))? {
            None if expected_id.is_none() => Ok(()),
            Some(reservation @ NameReservation { id, renewed })
                if expected_id
                    .map_or(reservation.has_timed_out(self.header.clock), |expected_id| {
                        expected_id == id
                    }) =>
            {
                self.delete_name_reservation(renewed, directory, name)
            }
            _ => Err(self.refuse(IndexError::AlreadyExists, &location.path)),
        }
    }

    pub fn delete_name_reservation(
        &mut self,
        renewed: IndexTime,
        directory: VersionId,
        name: &str,
    ) -> Result<()> {
        self.spend_work(1);
        self.delete(keys::name_reservation_item(renewed, directory, name))?;
        Ok(self.delete(keys::name_reservation(directory, name))?)
    }
}
