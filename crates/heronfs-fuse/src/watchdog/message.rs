//! What the daemon sends to its watchdog through a socket.

use std::io::{self, Read};
use std::time::Duration;

use bytes::{Buf, BufMut};
use heronfs_proto::BootTime;

/// The variant, an inode number, and a time in nanoseconds.
const MESSAGE_BYTES: usize = 17;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Message {
    /// Drop the pages of the inode at `deadline`, which replaces any earlier one.
    SetDeadline { inode_number: u64, deadline: BootTime },
    /// Keep the pages: no process can reach them before the next open.
    CancelDeadline { inode_number: u64 },
    /// Drop the pages now.
    DropPages { inode_number: u64 },
    /// Drop the pages now, and then send `token` back.
    DropPagesAndReply { inode_number: u64, token: u64 },
}

impl Message {
    pub(super) fn encode(&self) -> Vec<u8> {
        let (variant, inode_number, value) = match self {
            Self::SetDeadline { inode_number, deadline } => {
                (0, inode_number, (*deadline - BootTime::ZERO).as_nanos() as u64)
            }
            Self::CancelDeadline { inode_number } => (1, inode_number, 0),
            Self::DropPages { inode_number } => (2, inode_number, 0),
            Self::DropPagesAndReply { inode_number, token } => (3, inode_number, *token),
        };
        let mut bytes = vec![variant];
        bytes.put_u64_ne(*inode_number);
        bytes.put_u64_ne(value);
        bytes
    }

    pub(super) fn read_from(mut input: impl Read) -> io::Result<Self> {
        let mut bytes = [0; MESSAGE_BYTES];
        input.read_exact(&mut bytes)?;
        let mut fields = &bytes[1..];
        let (inode_number, value) = (fields.get_u64_ne(), fields.get_u64_ne());
        Ok(match bytes[0] {
            0 => {
                let deadline = BootTime::ZERO + Duration::from_nanos(value);
                Self::SetDeadline { inode_number, deadline }
            }
            1 => Self::CancelDeadline { inode_number },
            2 => Self::DropPages { inode_number },
            3 => Self::DropPagesAndReply { inode_number, token: value },
            _ => return Err(io::ErrorKind::InvalidData.into()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_messages_are_decoded() {
        let messages = [
            Message::SetDeadline { inode_number: 1 << 62, deadline: BootTime::now() },
            Message::CancelDeadline { inode_number: 8 },
            Message::DropPages { inode_number: 9 },
            Message::DropPagesAndReply { inode_number: 10, token: 11 },
        ];
        let bytes = Vec::from_iter(messages.iter().flat_map(Message::encode));
        let mut input = &bytes[..];
        for expected in messages {
            assert_eq!(Message::read_from(&mut input).unwrap(), expected);
        }
    }
}
