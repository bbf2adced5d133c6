//! Tests, for a neighbor, whether its advertised address accepts new connections that can carry data.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Instant;

use heronfs_net::{ConnectError, HANDSHAKE_TIMEOUT};
use heronfs_proto::Contact;
use heronfs_proto::ring::DialOutcome;

use super::data_plane::DataPlane;
use crate::PeerInput;

/// Performs a [`crate::PeerOutput::DialBack`].
pub(super) async fn dial_back(plane: Arc<DataPlane>, contact: Contact) {
    let started_at = Instant::now();
    let outcome = match plane.network.check_path(contact.into()).await {
        Ok(()) => DialOutcome::Connected,
        Err(ConnectError::NotPeer { .. } | ConnectError::WrongPeer { .. }) => {
            DialOutcome::Unreachable
        }
        Err(ConnectError::Io { source, .. }) => match source.kind() {
            // The timeout of TCP is the shorter one.
            ErrorKind::TimedOut if started_at.elapsed() < HANDSHAKE_TIMEOUT => {
                DialOutcome::Unreachable
            }
            ErrorKind::ConnectionRefused
            | ErrorKind::HostUnreachable
            | ErrorKind::NetworkUnreachable
            | ErrorKind::AddrNotAvailable => DialOutcome::Unreachable,
            _ => DialOutcome::HandshakeFailed,
        },
        Err(_) => DialOutcome::HandshakeFailed,
    };
    plane.core.send_input(PeerInput::DialBackFinished(contact, outcome)).await;
}
