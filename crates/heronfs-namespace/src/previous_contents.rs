//! Records of the names that had two contents within one second, which an HTTP date cannot tell
//! apart. From feature level 2.
//!
//! A record is written when a name loses a content in the second in which it got it. It stays for
//! as long as the next entry has that name.

use heronfs_proto::Hash;
use heronfs_proto::index::{Entry, UnixTime};
use serde::{Deserialize, Serialize};

use crate::ReplayRules;
use crate::error::Result;
use crate::keys;
use crate::state::{State, Table, WritableState};
use crate::tree::Location;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PreviousContent {
    second: UnixTime,
    /// `None` for several contents, a directory or a file without a hash.
    blake3: Option<Hash>,
}

impl<T: Table> State<T> {
    /// Returns the last second in which `location` may have had a content other than `entry`, and
    /// in which it also got that content.
    pub fn find_shared_second(
        &self,
        location: &Location,
        entry: &Entry,
    ) -> Result<Option<UnixTime>> {
        let mut shared_second = None;
        for (&directory, name) in location.ancestors.iter().zip(location.path.names()) {
            if let Some(previous) = self.get(&keys::previous_content(directory, name))?
                && (previous.blake3.is_none() || previous.blake3 != entry.blake3)
            {
                shared_second = shared_second.max(Some(previous.second));
            }
        }
        Ok(shared_second)
    }

    fn get_second(&self) -> UnixTime {
        self.header.wall_time.truncate_to_second()
    }

    /// Returns whether a file at or below `location` may have got its content in this second.
    fn has_recent_content(&self, location: &Location, entry: &Entry) -> Result<bool> {
        let second = self.get_second();
        if self.get(&keys::last_change_second())? != Some(second) {
            return Ok(false);
        }
        if entry.is_directory() {
            let records = keys::previous_content_items(second, entry.version);
            return Ok(!self.is_empty_directory(entry)? || self.get_first(records)?.is_some());
        }
        let mut changed = entry.changed();
        for &directory in &location.ancestors {
            let moved = self.get_required(&keys::node(directory))?.entry.moved();
            changed = changed.max(moved.unwrap_or(changed));
        }
        Ok(changed >= second)
    }
}

impl WritableState<'_> {
    /// Notes that an entry gets a name or new attributes in this command.
    pub fn record_change_second(&mut self) -> Result<()> {
        let second = self.get_second();
        if self.rules >= ReplayRules::LEVEL_2
            && self.get(&keys::last_change_second())? != Some(second)
        {
            self.put(keys::last_change_second(), &second)?;
        }
        Ok(())
    }

    /// Notes that `entry` leaves `location`.
    pub fn record_previous_content(&mut self, location: &Location, entry: &Entry) -> Result<()> {
        if self.rules < ReplayRules::LEVEL_2 {
            return Ok(());
        }
        // Each call adds at most one item, so the queue cannot grow without maintenance either.
        for _ in 0..2 {
            self.expire_previous_content()?;
        }
        let ((directory, name), second) = (location.split_name()?, self.get_second());
        let key = keys::previous_content(directory, name);
        let earlier = self.get(&key)?.filter(|earlier| earlier.second == second);
        if earlier.is_none() && !self.has_recent_content(location, entry)? {
            return Ok(self.delete(key)?);
        }
        let blake3 = entry.blake3.filter(|_| earlier.is_none_or(|it| it.blake3 == entry.blake3));
        self.put(key, &PreviousContent { second, blake3 })?;
        let item_key = keys::previous_content_items(second, directory).with_text(name);
        Ok(self.put(item_key, &(second, directory, name.to_owned()))?)
    }

    /// Takes one item of another second from the queue, and deletes its record unless an entry has
    /// the name again. Returns whether there was one.
    pub fn expire_previous_content(&mut self) -> Result<bool> {
        let item = self.get_first(keys::previous_content_queue())?;
        let Some((item_key, (second, directory, name))) =
            item.filter(|(_, (second, ..))| *second != self.get_second())
        else {
            return Ok(false);
        };
        self.delete(item_key)?;
        let key = keys::previous_content(directory, &name);
        if self.get(&key)?.is_some_and(|record| record.second == second)
            && self.get(&keys::child(directory, &name, false))?.is_none()
            && self.find_subdirectory(directory, &name)?.is_none()
        {
            self.delete(key)?;
        }
        Ok(true)
    }
}
