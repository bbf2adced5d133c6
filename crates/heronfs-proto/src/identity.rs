//! Authenticated identities, and the capabilities that the index grants to them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::PeerId;

/// The role in a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Administers the cluster and has access to every volume.
    Admin,
    /// Stores chunks and index groups.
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
    /// The credential's name, which grants and revocations refer to. A fleet shares one name.
    pub name: String,
}

/// A signed statement that one key may read or write certain blobs. `heronfs-net` issues and
/// verifies it. The index returns it empty and the peer's driver signs it before the reply is sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capability(pub Bytes);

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
