//! Mutual TLS 1.3. rustls performs the handshake and derives the keys. The record layer is this
//! module's, because that of rustls copies each received byte three times, allocates for each
//! record, and cannot say how many bytes a read waits for.

mod config;
mod enrollment_config;
mod handshake;
mod post_handshake;
mod receiver;
mod record;
mod sender;
mod spare_buffer;
mod stream;
#[cfg(test)]
mod tests;

pub use self::config::describe_rejection;
pub(crate) use self::config::{
    build_configs, is_expiry_alert, is_protocol_mismatch, is_revocation_alert,
};
pub(crate) use self::enrollment_config::{build_applicant_config, build_issuer_config};
pub(crate) use self::handshake::{Handshake, QUEUED_NOTICE, accept_tls, connect_tls};
pub use self::spare_buffer::release_spare_buffers;
pub(crate) use self::stream::TlsStream;
