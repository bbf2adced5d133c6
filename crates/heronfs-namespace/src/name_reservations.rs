//! Reservations of names, which make an exclusive creation win before its content is committed.
//!
//! The timeout only permits another client to take the name. The first client's commit requires
//! its own record, so it fails after such a takeover, whatever any clock says.

use std::time::Duration;

use heronfs_proto::index::{
    Condition, Destination, IndexError, NAME_RESERVATION_TIMEOUT, ReservationId, VersionId,
};
use heronfs_proto::path::VolumePath;
use serde::{Deserialize, Serialize};

use crate::error::{Result, check_argument};
use crate::keys;
use crate::records::IndexTime;
use crate::state::WritableState;
use crate::tree::Location;

/// A client that was suspended for up to this long can still commit, unless its name was taken.
pub(crate) const RECORD_LIFETIME: Duration = Duration::from_secs(7 * 86_400);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct NameReservation {
    id: ReservationId,
    renewed: IndexTime,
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
        let destination = Destination { path: path.clone(), condition, create_parents: false };
        let (location, _) = self.prepare_destination(&destination)?;
        let ((directory, name), renewed) = (location.split_name()?, self.header.clock);
        self.put(keys::name_reservation(directory, name), &NameReservation { id, renewed })?;
        let item = (renewed, (directory, name.to_owned()));
        Ok(self.put(keys::name_reservation_item(renewed, directory, name), &item)?)
    }

    pub fn release_name(&mut self, path: &VolumePath, id: ReservationId) -> Result<()> {
        let destination =
            Destination { path: path.clone(), condition: Condition::Always, create_parents: false };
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
        let has_timed_out = |renewed: IndexTime| {
            renewed.add_duration(NAME_RESERVATION_TIMEOUT) <= self.header.clock
        };
        match self.get(&keys::name_reservation(directory, name))? {
            None if expected_id.is_none() => Ok(()),
            Some(NameReservation { id, renewed })
                if expected_id.map_or(has_timed_out(renewed), |expected_id| expected_id == id) =>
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
