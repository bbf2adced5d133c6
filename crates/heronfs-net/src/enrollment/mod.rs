//! How a machine obtains and renews its own certificate.
//!
//! The machine opens a TLS connection with the ALPN name `heronfs/5/enroll` to an *issuer*, which is
//! any peer with a fleet credential. The handshake proves that the machine has its key, and that the
//! issuer belongs to the CA that the token or the machine's earlier certificate names. The machine
//! sends one request and receives one reply. The root group decides; an issuer stores nothing.

mod admission;
mod applicant;
mod issuer;
mod protocol;
mod renewal;
mod token;

pub use self::admission::MAX_ENROLLMENT_SESSIONS;
pub use self::applicant::{Applicant, EnrollmentError, IssuedCredential};
pub(crate) use self::issuer::{Issuer, build_enrollment_alpn};
pub use self::issuer::{MachineRegistry, RegistryError};
pub use self::protocol::MAX_ENROLLMENT_MESSAGE_BYTES;
pub(crate) use self::token::ClusterFingerprint;
pub use self::token::{InvalidToken, Token};
