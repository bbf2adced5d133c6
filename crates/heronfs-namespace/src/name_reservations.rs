//! Reservations of names, which make an exclusive creation win before its content is committed.
//!
//! The timeout only permits another client to take the name. The first client's commit requires
//! its own record, so it fails after such a takeover, whatever any clock says.

use std::time::Duration;

use heronfs_proto::Identity;
use heronfs_proto::index::{
    Condition, DIRECTORY_RESERVATION_PREFIX, Destination, IndexError, IndexRequest, Mutation,
    NAME_RESERVATION_TIMEOUT, NodeId, RemoveMode, ReservationId, VersionId,
};
use heronfs_proto::path::VolumePath;
use serde::{Deserialize, Serialize};

use crate::error::{Result, StorageError, check_argument, split_failure};
use crate::keys;
use crate::records::IndexTime;
use crate::state::{State, Table, WritableState};
use crate::tree::Location;
use crate::{Command, ReplayRules};

/// A client that was suspended for up to this long can still commit, unless its name was taken.
pub(crate) const RECORD_LIFETIME: Duration = Duration::from_secs(7 * 86_400);

/// The name under which the reservation of all names of a directory is stored.
const ALL_NAMES: &str = "";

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
        for path in mutations.iter().filter_map(Mutation::get_exclusive_path) {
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
        match self.find_covering_reservation(directory, name)? {
            Some(_) if location.path != *path || self.find_node(&location)?.is_some() => Ok(None),
            reservation => Ok(reservation),
        }
    }

    /// Returns the reservation of `name`, or else that of all names in `directory`.
    fn find_covering_reservation(
        &self,
        directory: VersionId,
        name: &str,
    ) -> Result<Option<NameReservation>> {
        match self.get(&keys::name_reservation(directory, name))? {
            None if !name.starts_with(DIRECTORY_RESERVATION_PREFIX) => {
                Ok(self.get(&keys::name_reservation(directory, ALL_NAMES))?)
            }
            reservation => Ok(reservation),
        }
    }

    fn has_all_names_reserved(&self, directory: VersionId) -> Result<bool> {
        let reservation = self.get(&keys::name_reservation(directory, ALL_NAMES))?;
        Ok(reservation.is_some_and(|reservation| !reservation.has_timed_out(self.header.clock)))
    }

    /// Returns a directory of which `mutation` depends on the names that are in use, while all are reserved.
    fn find_blocking_directory(
        &self,
        identity: &Identity,
        mutation: &Mutation,
    ) -> Result<Option<VersionId>> {
        if let Some(path) = mutation.get_exclusive_path() {
            let path = self.resolve_anchor(path)?;
            let location = self.descend(&path)?;
            let (directory, _) = location.split_name()?;
            if self.has_all_names_reserved(directory)?
                && location.path == *path
                && self.find_node(&location)?.is_none()
            {
                return self.authorize_mutation(identity, mutation).map(|()| Some(directory));
            }
        }
        let removed_path = match mutation {
            Mutation::Remove { mode: RemoveMode::File | RemoveMode::Recursive, .. } => {
                return Ok(None);
            }
            Mutation::Remove { path, .. } => path,
            Mutation::Rename { destination, .. } => &destination.path,
            _ => return Ok(None),
        };
        let entry = self.resolve_path(removed_path)?.1.entry;
        self.authorize_mutation(identity, mutation)?;
        let is_blocking =
            self.is_empty_directory(&entry)? && self.has_all_names_reserved(entry.version)?;
        Ok(is_blocking.then_some(entry.version))
    }

    /// Returns the directory at `path`, which is not in a snapshot.
    fn resolve_live_directory(&self, path: &VolumePath) -> Result<VersionId> {
        let entry = self.resolve_path(path)?.1.entry;
        match entry.is_directory() && !entry.version.is_in_snapshot() {
            true => Ok(entry.version),
            false => Err(self.refuse(IndexError::NotADirectory, path)),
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
        let (directory, name) = location.split_name()?;
        self.put_name_reservation(directory, name, id)
    }

    pub fn reserve_all_names(&mut self, path: &VolumePath, id: ReservationId) -> Result<()> {
        let directory = self.resolve_live_directory(path)?;
        // One that has timed out counts too, because its owner can still commit.
        let prefix = keys::name_reservation(directory, DIRECTORY_RESERVATION_PREFIX);
        for item in self.scan(keys::name_reservations(directory), &[])? {
            if !item?.0.bytes.starts_with(&prefix.bytes) {
                return Err(self.refuse(IndexError::AlreadyExists, path));
            }
        }
        self.put_name_reservation(directory, ALL_NAMES, id)
    }

    pub fn release_all_names(&mut self, path: &VolumePath, id: ReservationId) -> Result<()> {
        let directory = self.resolve_live_directory(path)?;
        match self.get(&keys::name_reservation(directory, ALL_NAMES))?.filter(|it| it.id == id) {
            Some(reservation) => {
                self.delete_name_reservation(reservation.renewed, directory, ALL_NAMES)
            }
            None => Err(self.refuse(IndexError::AlreadyExists, path)),
        }
    }

    /// Returns the error of `mutations` if they must wait for a release of all names. The lease of its
    /// owner is then recalled.
    pub fn hold_back_mutations(
        &mut self,
        identity: &Identity,
        mutations: &[Mutation],
    ) -> Result<Option<IndexError>, StorageError> {
        for mutation in mutations.iter().filter(|_| self.rules >= ReplayRules::LEVEL_3) {
            if let Ok(Some(directory)) =
                split_failure(self.find_blocking_directory(identity, mutation))?
            {
                self.changes.directories.insert(NodeId(directory.0));
                return Ok(Some(IndexError::Unavailable(format!(
                    "another client is creating files in the directory; if it has failed, its \
                     reservation ends within {NAME_RESERVATION_TIMEOUT:?}"
                ))));
            }
        }
        Ok(None)
    }

    fn put_name_reservation(
        &mut self,
        directory: VersionId,
        name: &str,
        id: ReservationId,
    ) -> Result<()> {
        let renewed = self.header.clock;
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
            None => {
                let is_met = match (self.find_covering_reservation(directory, name)?, expected_id) {
                    (all_names, None) => {
                        all_names.is_none_or(|it| it.has_timed_out(self.header.clock))
                    }
                    (all_names, Some(id)) => all_names.is_some_and(|it| it.id == id),
                };
                if is_met {
                    Ok(())
                } else {
                    Err(self.refuse(IndexError::AlreadyExists, &location.path))
                }
            }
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
