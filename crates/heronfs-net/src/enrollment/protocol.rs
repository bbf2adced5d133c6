//! The two messages of an enrollment connection. Each is the whole of its direction.

use std::future::poll_fn;
use std::io;
use std::time::Duration;

use heronfs_proto::{ClusterParameters, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::ReadBuf;

use super::token::Application;
use crate::tls::TlsStream;

/// The longest request or reply.
pub const MAX_ENROLLMENT_MESSAGE_BYTES: usize = 4096;
/// The time for one connection, at both ends. It covers the issuer's calls to the root group.
pub(super) const SESSION_TIMEOUT: Duration = Duration::from_secs(20);

/// Asks for a certificate for the key that the handshake has proved.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Request {
    /// A renewal has none. It is ignored if the key has a record.
    pub application: Option<Application>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Reply {
    Issued {
        /// The machine's certificate, and the fleet certificate that has signed it.
        chain: [Vec<u8>; 2],
        parameters: ClusterParameters,
        /// The validity, so that the machine can schedule its renewal without comparing clocks.
        lifetime: Duration,
    },
    /// The machine with this name is revoked.
    Revoked(String),
    /// A repeat would be refused too.
    Refused(String),
    /// A repeat, or another issuer, may succeed.
    Unavailable(String),
}

/// Sends `message` and ends the sending direction. It fits in the empty buffer of the socket.
pub(super) fn send_message(stream: &mut TlsStream, message: &impl Serialize) {
    stream.send_and_close(&codec::encode_message(message));
}

pub(super) async fn receive_message<T: DeserializeOwned>(stream: &mut TlsStream) -> io::Result<T> {
    let mut buffer = vec![0; MAX_ENROLLMENT_MESSAGE_BYTES + 1];
    let mut output = ReadBuf::new(&mut buffer);
    while let remaining_bytes @ 1.. = output.remaining() {
        poll_fn(|context| stream.poll_read(context, &mut output, false)).await?;
        if output.remaining() == remaining_bytes {
            return codec::decode_message(output.filled()).map_err(io::Error::other);
        }
    }
    Err(io::Error::other(format!("the message exceeds {MAX_ENROLLMENT_MESSAGE_BYTES} bytes")))
}

#[cfg(test)]
mod tests {
    use heronfs_fixtures::{FixtureFile, Format};

    #[test]
    fn messages_match_the_encoded_fixtures() {
        let mut file = FixtureFile::open("enrollment", Format::Message);
        file.check_type::<super::Request>("Request", |_, _| true);
        file.check_type::<super::Reply>("Reply", |_, _| true);
        file.check_type::<heronfs_proto::enrollment::MachineClaims>("MachineClaims", |_, _| true);
        file.assert_compatible();
    }
}
