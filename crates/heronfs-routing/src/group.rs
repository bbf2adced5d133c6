//! The ways to name an index group.

use heronfs_proto::path::Name;
use heronfs_proto::{RingKey, VolumeId};

/// An index group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Group {
    /// The group that stores volume names and revocations.
    Root,
    /// A volume. If no voter is found, the root group is asked whether the volume exists.
    Volume(Name),
    /// A group of which only the key is known. If no voter is found, it is unavailable.
    Key(RingKey),
}

impl Group {
    /// Returns the key of the group.
    pub fn ring_key(&self) -> RingKey {
        match self {
            Self::Root => RingKey::root_group(),
            Self::Volume(name) => RingKey::from_volume_name(name.as_str()),
            Self::Key(key) => *key,
        }
    }
}

impl From<&Name> for Group {
    fn from(name: &Name) -> Self {
        Self::Volume(name.clone())
    }
}

impl From<VolumeId> for Group {
    fn from(volume_id: VolumeId) -> Self {
        Self::Key(volume_id.ring_key())
    }
}

impl std::fmt::Display for Group {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Root => write!(formatter, "root index"),
            Self::Volume(name) => write!(formatter, "index of volume {name:?}"),
            Self::Key(key) => write!(formatter, "index group {:016x}", key.0),
        }
    }
}
