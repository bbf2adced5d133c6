//! What the daemon sends to its watchdog through a socket.

use std::io::{self, Read};
use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BufMut};
use heronfs_proto::BootTime;

/// The variant, an inode number, and up to three values.
const MESSAGE_BYTES: usize = 33;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Message {
    /// Drop the pages of the inode at `deadline`, which replaces any earlier one.
    SetDeadline { inode_number: u64, deadline: BootTime },
    /// Keep the pages: no process can reach them before the next open.
    CancelDeadline { inode_number: u64 },
    /// Drop the pages now.
    DropPages { inode_number: u64 },
    /// Drop the attributes and the pages in `range` now, and then send `token` back.
    DropPagesAndReply { inode_number: u64, range: Range<u64>, token: u64 },
    /// Raise the kernel's length of the file to `length`, and then send `token` back.
    RaiseLengthAndReply { inode_number: u64, length: u64, token: u64 },
}

impl Message {
    pub(super) fn encode(&self) -> Vec<u8> {
        let (variant, inode_number, values) = match self {
            Self::SetDeadline { inode_number, deadline } => {
                (0, inode_number, [(*deadline - BootTime::ZERO).as_nanos() as u64, 0, 0])
            }
            Self::CancelDeadline { inode_number } => (1, inode_number, [0; 3]),
            Self::DropPages { inode_number } => (2, inode_number, [0; 3]),
            Self::DropPagesAndReply { inode_number, range, token } => {
                (3, inode_number, [*token, range.start, range.end])
            }
            Self::RaiseLengthAndReply { inode_number, length, token } => {
                (4, inode_number, [*token, 0, *length])
            }
        };
        let mut bytes = vec![variant];
        bytes.put_u64_ne(*inode_number);
        values.into_iter().for_each(|value| bytes.put_u64_ne(value));
        bytes
    }

    pub(super) fn read_from(mut input: impl Read) -> io::Result<Self> {
        let mut bytes = [0; MESSAGE_BYTES];
        input.read_exact(&mut bytes)?;
        let mut fields = &bytes[1..];
        let [inode_number, value, start, end] = std::array::from_fn(|_| fields.get_u64_ne());
        Ok(match bytes[0] {
            0 => {
                let deadline = BootTime::ZERO + Duration::from_nanos(value);
                Self::SetDeadline { inode_number, deadline }
            }
            1 => Self::CancelDeadline { inode_number },
            2 => Self::DropPages { inode_number },
            3 => Self::DropPagesAndReply { inode_number, range: start..end, token: value },
            4 => Self::RaiseLengthAndReply { inode_number, length: end, token: value },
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
            Message::DropPagesAndReply { inode_number: 10, range: 11..12, token: 13 },
            Message::RaiseLengthAndReply { inode_number: 14, length: 15, token: 16 },
        ];
        let bytes = Vec::from_iter(messages.iter().flat_map(Message::encode));
        let mut input = &bytes[..];
        for expected in messages {
            assert_eq!(Message::read_from(&mut input).unwrap(), expected);
        }
    }
}
