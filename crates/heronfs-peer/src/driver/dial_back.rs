//! Tests, for a neighbor, whether its advertised address accepts new connections.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Instant;

use heronfs_net::{ConnectError, ConnectionKind, HANDSHAKE_TIMEOUT};
use heronfs_proto::Contact;
use heronfs_proto::ring::DialOutcome;

use super::data_plane::DataPlane;
use crate::PeerInput;

/// Performs a [`crate::PeerOutput::DialBack`], with the kind of connection that a reader opens.
pub(super) async fn dial_back(plane: Arc<DataPlane>, contact: Contact) {
    let started_at = Instant::now();
    let outcome = match plane.network.connect(contact.into(), ConnectionKind::Read).await {
        Ok(_) => DialOutcome::Connected,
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
