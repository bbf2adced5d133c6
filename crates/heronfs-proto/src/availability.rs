//! The availability tier, which ranks the holders of chunks and the voters of indexes.

use std::fmt;

use serde::{Deserialize, Serialize};

/// How likely a peer is to be off during a night, a weekend or a holiday. The least tier is the best.
/// Each peer announces its own. A wrong tier affects availability, and never safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AvailabilityTier(u8);

impl AvailabilityTier {
    /// The peer has the setting `always-on`, and its history does not contradict it.
    pub const ALWAYS_ON: Self = Self(0);
    /// It was on during nearly all recent nights.
    pub const RARELY_OFF: Self = Self(1);
    /// It was off during a few recent nights. This is also the tier of a peer whose history is too
    /// short, or predicts nothing because all of its neighbors have a similar one.
    pub const SOMETIMES_OFF: Self = Self(2);
    /// It was off about as often as a host that is off on weekends.
    pub const OFTEN_OFF: Self = Self(3);
    /// It was off during about half of the recent nights, or more.
    pub const MOSTLY_OFF: Self = Self(4);
    /// Every tier, best first.
    pub const ALL: [Self; 5] =
        [Self::ALWAYS_ON, Self::RARELY_OFF, Self::SOMETIMES_OFF, Self::OFTEN_OFF, Self::MOSTLY_OFF];

    /// Returns the index in [`Self::ALL`]. A tier that this release does not know is the worst.
    pub fn get_index(self) -> usize {
        usize::from(self.0).min(Self::ALL.len() - 1)
    }

    /// Returns whether the peer is expected to stay on during a weekend, by its setting or its history.
    pub fn stays_on(self) -> bool {
        self <= Self::RARELY_OFF
    }

    /// Returns whether a copy or a voter on a peer of tier `current` should move to one of this tier.
    /// Luck changes a history by one tier, so that alone moves nothing.
    pub fn is_worth_move_from(self, current: Self) -> bool {
        self < current && (self == Self::ALWAYS_ON || self.get_index() + 2 <= current.get_index())
    }

    /// Returns the name that commands and metrics show.
    pub fn get_name(self) -> &'static str {
        ["always-on", "rarely-off", "sometimes-off", "often-off", "mostly-off"][self.get_index()]
    }
}

impl fmt::Display for AvailabilityTier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}
