//! The handshake messages that may follow the handshake (RFC 8446, 4.6).

use rustls::{Error, HandshakeType, InvalidMessage, PeerMisbehaved};

const MESSAGE_HEADER_BYTES: usize = 4;

/// The other end has replaced its sending key.
pub(super) struct KeyUpdate {
    pub is_reply_requested: bool,
}

/// Reassembles messages, which may share a record or span several. The stream's limit on records
/// without application data bounds its memory.
#[derive(Default)]
pub(super) struct HandshakeMessages {
    unparsed: Vec<u8>,
}

impl HandshakeMessages {
    /// Returns whether the next record must continue a message.
    pub fn is_incomplete(&self) -> bool {
        !self.unparsed.is_empty()
    }

    /// Parses the messages that end in the record `content`. A client discards session tickets,
    /// because it never resumes a session.
    pub fn parse_record(
        &mut self,
        content: &[u8],
        is_client: bool,
    ) -> Result<Option<KeyUpdate>, Error> {
        let bytes = [&std::mem::take(&mut self.unparsed), content].concat();
        let mut remaining = bytes.as_slice();
        while let Some((&[message_type, high, middle, low], after_header)) =
            remaining.split_first_chunk::<MESSAGE_HEADER_BYTES>()
            && let Some((body, after_body)) =
                after_header.split_at_checked(u32::from_be_bytes([0, high, middle, low]) as usize)
        {
            match (message_type.into(), body) {
                (HandshakeType::NewSessionTicket, _) if is_client => remaining = after_body,
                (HandshakeType::KeyUpdate, _) if !after_body.is_empty() => {
                    return Err(PeerMisbehaved::KeyEpochWithPendingFragment.into());
                }
                (HandshakeType::KeyUpdate, &[request @ (0 | 1)]) => {
                    return Ok(Some(KeyUpdate { is_reply_requested: request == 1 }));
                }
                (HandshakeType::KeyUpdate, _) => {
                    return Err(InvalidMessage::InvalidKeyUpdate.into());
                }
                (got_type, _) => {
                    let expect_types = vec![HandshakeType::KeyUpdate];
                    return Err(Error::InappropriateHandshakeMessage { expect_types, got_type });
                }
            }
        }
        self.unparsed = remaining.to_vec();
        Ok(None)
    }
}
