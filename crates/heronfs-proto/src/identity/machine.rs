//! The names of enrolled machines, and sets of machines.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// The number of machines that a cluster can ever enroll. A [`MachineSet`] of all has under 1 MiB.
pub const MAX_MACHINE_COUNT: u32 = 1 << 22;

/// No credential name contains this character.
const SERIAL_SEPARATOR: char = '#';

/// The [`crate::Identity::name`] of an enrolled machine, such as `ws123#17`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MachineName<'a> {
    /// The name given at enrollment. It is free again once the machine is revoked.
    pub name: &'a str,
    /// The root group numbers machines consecutively, from a random start in each of its generations.
    pub serial: u32,
}

impl<'a> MachineName<'a> {
    /// Returns `None` unless `text` is the name of a machine.
    pub fn parse(text: &'a str) -> Option<Self> {
        let (name, serial) = text.split_once(SERIAL_SEPARATOR)?;
        let serial = serial.parse().ok().filter(|serial| *serial < MAX_MACHINE_COUNT)?;
        Some(Self { name, serial })
    }
}

impl fmt::Display for MachineName<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{SERIAL_SEPARATOR}{}", self.name, self.serial)
    }
}

/// A set of serial numbers, as the nonzero words of a bitmap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineSet(BTreeMap<u32, u64>);

impl MachineSet {
    /// Returns the index of the word that has `serial`, and its bit.
    pub fn locate_bit(serial: u32) -> (u32, u64) {
        (serial / u64::BITS, 1 << (serial % u64::BITS))
    }

    /// Builds a set from words and their indexes. It has no serial from [`MAX_MACHINE_COUNT`] on.
    pub fn from_words(words: impl IntoIterator<Item = (u32, u64)>) -> Self {
        let mut set = Self::default();
        set.add_words(words);
        set
    }

    /// Adds the serials of `other`, and returns whether any was new.
    pub fn merge(&mut self, other: &Self) -> bool {
        self.add_words(other.0.iter().map(|(index, word)| (*index, *word)))
    }

    fn add_words(&mut self, words: impl IntoIterator<Item = (u32, u64)>) -> bool {
        let mut has_grown = false;
        for (index, word) in words {
            if word != 0 && index < MAX_MACHINE_COUNT / u64::BITS {
                let known_word = self.0.entry(index).or_default();
                has_grown |= word & !*known_word != 0;
                *known_word |= word;
            }
        }
        has_grown
    }

    /// Returns the serials that are not in `other`.
    pub fn subtract(&self, other: &Self) -> Self {
        let words = self.0.iter().map(|(index, word)| (*index, word & !other.get_word(*index)));
        Self::from_words(words)
    }

    /// Returns whether the set has `serial`.
    pub fn contains(&self, serial: u32) -> bool {
        let (index, bit) = Self::locate_bit(serial);
        self.get_word(index) & bit != 0
    }

    /// Returns whether the set has no serial.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn get_word(&self, index: u32) -> u64 {
        self.0.get(&index).copied().unwrap_or(0)
    }
}

impl FromIterator<u32> for MachineSet {
    fn from_iter<I: IntoIterator<Item = u32>>(serials: I) -> Self {
        Self::from_words(serials.into_iter().map(Self::locate_bit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode_message;

    #[test]
    fn only_a_name_with_a_serial_in_range_is_a_machine_name() {
        let name = MachineName { name: "ws123", serial: 17 };
        assert_eq!(MachineName::parse(&name.to_string()), Some(name));
        for text in ["ws123", "ws123#", "ws123#-1", "ws123#1#2", "ws123#4194304"] {
            assert_eq!(MachineName::parse(text), None, "{text}");
        }
    }

    #[test]
    fn sets_merge_and_subtract_across_words() {
        let mut set = MachineSet::from_iter([0, 63, 64]);
        let other = MachineSet::from_iter([63, 65, 1000]);
        assert_eq!(other.subtract(&set), MachineSet::from_iter([65, 1000]));
        assert_eq!([set.merge(&other), set.merge(&other)], [true, false]);
        assert_eq!(Vec::from_iter((0..2000).filter(|it| set.contains(*it))), [0, 63, 64, 65, 1000]);
        assert!(other.subtract(&set).is_empty());
    }

    #[test]
    fn size_is_bounded_by_the_number_of_enrollments() {
        let measure_set = |count| encode_message(&MachineSet::from_iter(0..count)).len();
        assert!(measure_set(40_000) < 8 << 10, "{}", measure_set(40_000));
        assert!(measure_set(MAX_MACHINE_COUNT) < 1 << 20);
        assert!(MachineSet::from_iter([MAX_MACHINE_COUNT, u32::MAX]).is_empty());
    }
}
