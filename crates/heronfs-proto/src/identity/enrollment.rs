//! The tokens and the enrolled machines that the root group records, from feature level 3.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::index::{Page, UnixTime};
use crate::{MachineName, MachineSet, PeerId};

/// The limit on tokens that have neither expired nor been used up.
pub const MAX_TOKEN_COUNT: usize = 8192;
/// The longest host name or zone of a machine.
pub const MAX_MACHINE_LABEL_BYTES: usize = 255;

/// The hash of a token's public key. It is no secret: an enrollment needs the private key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenId(#[serde(with = "crate::codec::id_bytes")] pub u128);

impl TokenId {
    /// Returns the error message for a token that the root group does not accept.
    pub fn describe_refusal(self) -> String {
        format!("token {self} is unknown, expired, used up or cancelled")
    }
}

impl fmt::Display for TokenId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

/// What an enrolled machine may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MachineRole {
    /// A peer that issues no certificates.
    Storage,
}

/// What the administrator grants to each machine that uses a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineTerms {
    /// The role.
    pub role: MachineRole,
    /// The most positions that the machine may take in the ring.
    pub max_ring_positions: u16,
    /// The validity of each of its certificates.
    pub certificate_lifetime: Duration,
}

impl Default for MachineTerms {
    fn default() -> Self {
        let certificate_lifetime = Duration::from_secs(90 * 24 * 3600);
        Self { role: MachineRole::Storage, max_ring_positions: 1, certificate_lifetime }
    }
}

/// What a machine states about itself when it enrolls.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineProfile {
    /// A valid credential name, which no other machine has unless that is revoked.
    pub name: String,
    /// Its host name.
    pub host: String,
    /// Its zone; empty if it has none.
    pub zone: String,
}

/// What the certificate of a machine states, in addition to its key and its expiry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineClaims {
    /// See [`MachineName::serial`].
    pub serial: u32,
    /// From the machine.
    pub profile: MachineProfile,
    /// From the token.
    pub terms: MachineTerms,
}

impl MachineClaims {
    /// Returns the name that identifies the machine to others.
    pub fn get_name(&self) -> MachineName<'_> {
        MachineName { name: &self.profile.name, serial: self.serial }
    }
}

/// An enrolled machine. The record is permanent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineRecord {
    /// The hash of its key.
    pub peer_id: PeerId,
    /// The content of its certificates.
    pub claims: MachineClaims,
    /// The token that it used.
    pub token_id: TokenId,
    /// When it enrolled.
    pub enrolled: UnixTime,
    /// When it was revoked.
    pub revoked: Option<UnixTime>,
}

/// A token. The record is deleted with its last use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenRecord {
    /// The token.
    pub token_id: TokenId,
    /// The number of machines that can still enroll with it.
    pub remaining_use_count: u32,
    /// By the clock of the root group's leader.
    pub expires: UnixTime,
    /// The name of the administrator's credential.
    pub creator: String,
    /// What it grants.
    pub terms: MachineTerms,
}

/// A change in the root group. Its outcome is an [`EnrollmentReply`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant documents its fields")]
pub enum EnrollmentMutation {
    /// The outcome is `Token`. Administrators only.
    CreateToken { token_id: TokenId, use_count: u32, validity: Duration, terms: MachineTerms },
    /// The outcome is `Token`, with the deleted record if there was one. Administrators only.
    CancelToken(TokenId),
    /// Spends one use of the token, unless `peer_id` has a record. The outcome is `Machine`, and a
    /// refusal is `InvalidRequest`. Fleet credentials only.
    Enroll { token_id: TokenId, peer_id: PeerId, profile: MachineProfile },
    /// The outcome is `Machine`. Administrators only.
    RevokeMachine { serial: u32 },
}

/// A read of the root group. It is for administrators, and the first two also for fleet credentials.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant documents its fields")]
pub enum EnrollmentQuery {
    /// `Machine` with this key.
    GetMachine(PeerId),
    /// `Token`, unless it had expired at the time of the last command.
    GetToken(TokenId),
    /// `Machine` with this [`MachineName`], or the latest with this name if it has no serial.
    FindMachine(String),
    /// `Machines`, by serial.
    ListMachines { start_after: Option<u32>, limit: u32 },
    /// `Tokens`, by ID. Expired ones remain until the next `CreateToken`.
    ListTokens { start_after: Option<TokenId>, limit: u32 },
    /// `RevokedMachines`.
    ListRevokedMachines,
}

/// The result of an [`EnrollmentQuery`] or an [`EnrollmentMutation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EnrollmentReply {
    /// The machine, if it has a record.
    Machine(Option<MachineRecord>),
    /// The token, if it has a record.
    Token(Option<TokenRecord>),
    /// A page of machines.
    Machines(Page<MachineRecord, u32>),
    /// A page of tokens.
    Tokens(Page<TokenRecord, TokenId>),
    /// All revoked machines.
    RevokedMachines(MachineSet),
}
