//! Credentials, mutual TLS, framing and the control connection pool.
//!
//! A [`Credential`] is loaded from a file. A [`Network`] built from it opens and accepts
//! [`Connection`]s, and signs and verifies capabilities. A [`ControlPool`] multiplexes messages
//! and calls over the control connections.

mod authority;
mod call_driver;
mod capability;
mod certificate;
mod chain_claims;
mod connection;
mod credential;
mod credential_check;
mod descriptors;
mod echo;
mod enrollment;
mod host_socket;
mod key_exchange;
mod listener;
mod machine_certificate;
mod network;
mod own_credential;
mod pool;
mod revocation;
mod revocation_exchange;
mod revocation_follower;
mod route;
mod signature;
mod signed_revocations;
mod tls;
mod trust;
mod validity_extension;

pub use authority::{
    ADMIN_NAME, DEFAULT_VALIDITY, FLEET_NAME, IDENTITY_FILE_NAME, MAX_CREDENTIAL_NAME_BYTES,
    NewCluster, create_cluster, validate_credential_name,
};
pub use call_driver::CallDriver;
pub use capability::{CapabilityError, ReadPermit};
pub use connection::{
    Connection, ConnectionKind, ConnectionReader, ConnectionWriter, FrameError, MAX_FRAME_BYTES,
};
pub use credential::{Credential, CredentialError, EXPIRY_WARNING_PERIOD, write_private_file};
pub use credential_check::CredentialCheck;
pub use descriptors::prepare_descriptor_table;
pub use enrollment::{
    Applicant, EnrollmentError, InvalidToken, IssuedCredential, MAX_ENROLLMENT_MESSAGE_BYTES,
    MAX_ENROLLMENT_SESSIONS, MachineRegistry, RegistryError, Token,
};
pub use host_socket::{HostConnection, HostDial, HostListener, HostService, get_host_id};
pub use listener::{
    Listener, MAX_CLIENT_CONNECTIONS, MAX_PEER_CONNECTIONS, MAX_PENDING_HANDSHAKES,
};
pub use machine_certificate::MACHINE_CERTIFICATE_FILE_NAME;
pub use network::{CONNECT_TIMEOUT, ConnectError, HANDSHAKE_TIMEOUT, Network};
pub use pool::{
    CallWindows, ControlEvent, ControlPool, MAX_CALLS_PER_CONNECTION, MAX_CONTROL_MESSAGE_BYTES,
    MAX_REASSEMBLY_BYTES, MAX_USER_MESSAGE_BYTES, Responder,
};
pub use revocation_exchange::RevocationExchange;
pub use revocation_follower::RevocationFollower;
pub use route::find_source_ip;
pub use signature::SignatureError;
pub use tls::{describe_rejection, release_spare_buffers};
