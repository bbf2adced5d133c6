//! Authenticated identities, and the capabilities that the index grants to them.

pub mod enrollment;
mod machine;

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::machine::{MAX_MACHINE_COUNT, MachineName, MachineSet};
use crate::codec::{DecodeError, decode, encode};
use crate::index::UnixTime;
use crate::{BlobId, PeerId, VolumeId};

/// The role in a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Administers the cluster and has access to every volume.
    Admin,
    /// Stores chunks and, if it [is an index peer](Identity::is_index_peer), index groups.
    Peer,
    /// Has access to the volumes that grant it.
    User,
}

/// The verified identity of the other end of a connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The hash of the public key. For a peer this is its ring identity.
    pub key_id: PeerId,
    /// The role.
    pub role: Role,
    /// The credential's name, which grants and revocations refer to. A fleet shares one name, and
    /// that of an enrolled machine is a [`MachineName`].
    pub name: String,
}

impl Identity {
    /// Returns whether this is a peer with a fleet credential. Only such a peer votes, answers or
    /// relays queries, and issues capabilities, certificates and revocations.
    pub fn is_index_peer(&self) -> bool {
        self.role == Role::Peer && !self.is_storage_peer()
    }

    /// Returns whether this is an enrolled machine, which only stores, gossips, repairs and caches.
    pub fn is_storage_peer(&self) -> bool {
        self.role == Role::Peer && MachineName::parse(&self.name).is_some()
    }

    /// Returns whether this is an administrator or an index peer.
    pub fn is_trusted(&self) -> bool {
        self.role == Role::Admin || self.is_index_peer()
    }
}

/// A signed statement that one key may read or write certain blobs. `heronfs-net` issues and
/// verifies it. The index returns a draft, which the peer's driver signs before the reply is sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capability(pub Bytes);

impl Capability {
    /// Builds the draft of a capability. Without `restrictions` it is empty.
    pub fn from_restrictions(restrictions: &[BlockRestriction]) -> Self {
        if restrictions.is_empty() { Self::default() } else { Self(encode(restrictions).into()) }
    }

    /// Reverses [`Self::from_restrictions`].
    pub(crate) fn decode_restrictions(&self) -> Result<Vec<BlockRestriction>, DecodeError> {
        if self.0.is_empty() { Ok(Vec::new()) } else { decode(&self.0) }
    }
}

/// The only blocks of a blob that may be read, because edits have overwritten the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRestriction {
    /// The blob.
    pub blob_id: BlobId,
    /// Block indexes within the blob: sorted, and neither overlapping nor adjacent.
    pub block_ranges: Vec<Range<u32>>,
}

impl BlockRestriction {
    /// Returns whether every block in `blocks` may be read.
    pub fn allows_blocks(&self, blocks: Range<u32>) -> bool {
        let index = self.block_ranges.partition_point(|range| range.end < blocks.end);
        blocks.is_empty()
            || self.block_ranges.get(index).is_some_and(|range| range.start <= blocks.start)
    }
}

/// What a [`Capability`] permits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CapabilityTerms {
    /// The blobs.
    pub blob_ids: Vec<BlobId>,
    /// The access to them.
    pub access: Access,
    /// The sequence number of the index state in which the grant was checked.
    pub sequence: u64,
    /// No blob may be written beyond this length.
    pub limit_bytes: u64,
    /// The blobs of which only some blocks may be read.
    pub restrictions: Vec<BlockRestriction>,
}

/// A user's access to a volume was reduced, which invalidates earlier capabilities.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GrantRemoval {
    /// The name of the user's credential, or empty for all users.
    pub user: String,
    /// The volume.
    pub volume_id: VolumeId,
    /// The access that earlier capabilities still give.
    pub remaining_access: Access,
    /// A capability is earlier if its [`CapabilityTerms::sequence`] is below this.
    pub sequence: u64,
    /// The wall clock of the volume's leader. It only decides when the record is merged with others.
    pub time: UnixTime,
}

/// What peers and sharing readers refuse although its signature is valid.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    /// The names of revoked credentials.
    pub names: Vec<String>,
    /// The recent reductions of grants.
    pub grant_removals: Vec<GrantRemoval>,
    /// The revoked machines.
    #[serde(default)]
    pub machines: MachineSet,
    /// Lists that index peers have signed. Of what a storage peer sends, only these count.
    #[serde(default)]
    pub signed_lists: Vec<Bytes>,
}

impl Revocations {
    /// Revokes the credentials or the machines called `names`, and no grant.
    pub fn from_names(names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let (mut names, mut serials) = (Vec::from_iter(names.into_iter().map(Into::into)), vec![]);
        names.retain(|name| MachineName::parse(name).map(|it| serials.push(it.serial)).is_none());
        Self { names, machines: serials.into_iter().collect(), ..Self::default() }
    }

    /// Returns whether the credential or the machine `name` is revoked.
    pub fn contains(&self, name: &str) -> bool {
        match MachineName::parse(name) {
            Some(machine) => self.machines.contains(machine.serial),
            None => self.names.iter().any(|revoked_name| revoked_name == name),
        }
    }

    /// Returns whether nothing is revoked.
    pub fn is_empty(&self) -> bool {
        self.names.is_empty() && self.grant_removals.is_empty() && self.machines.is_empty()
    }
}

/// A level of access to a volume or a blob. `Write` includes `Read`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Access {
    /// No access.
    None,
    /// List and read.
    Read,
    /// Also create, replace and delete.
    Write,
}
