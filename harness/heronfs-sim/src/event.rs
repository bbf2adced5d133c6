//! Events and their queue.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use heronfs_peer::{PeerInput, RequestToken};
use heronfs_proto::control::PeerMessage;
use heronfs_proto::{ChunkBitmap, ChunkId, PeerId, SegmentId};

use crate::HostId;
use crate::calls::{CallReply, CallRequest, CallToken};
use crate::data_plane::{Transfer, TransferOutcome};
use crate::peer::{Verification, WriteOrigin};

/// Something that happens on one host.
#[derive(Debug)]
pub(crate) enum Event {
    /// A packet, for whichever process runs when it arrives.
    Packet { source: HostId, expected_id: Option<PeerId>, payload: Payload },
    /// An event for the process that had `process_number`. It is discarded if that one has ended.
    Local { process_number: u32, event: LocalEvent },
}

#[derive(Debug)]
pub(crate) enum Payload {
    Message { sender_id: PeerId, message: PeerMessage },
    Request { token: CallToken, caller_id: PeerId, request: CallRequest },
}

#[derive(Debug)]
pub(crate) enum LocalEvent {
    /// A deadline of the peer's core or of a client's operations.
    Timeout,
    /// The index thread continues, or one of its deadlines is due.
    IndexStep,
    IndexTimeout,
    Input(Box<PeerInput>),
    Reply(CallToken, CallReply),
    /// The pull with this number tries its next source.
    PullStep(ChunkId, u64),
    TransferEnded(Box<Transfer>, TransferOutcome),
    /// The holder has something to send on the connection with this ID.
    WakeSession(u64),
    /// The device has served a job of the disk queue. The event follows after the disk's latency.
    DiskJobFinished(Box<LocalEvent>),
    /// A chunk becomes durable. The process learns of it in a later event.
    Write(ChunkId, WriteOrigin),
    WriteFinished(ChunkId, WriteOrigin, bool),
    Unlink(SegmentId, ChunkBitmap),
    /// A witness has read one more chunk.
    Verify(Box<Verification>),
    /// A reader has reported that the chunk is corrupt.
    VerifyChunk(ChunkId),
    CheckCopies(RequestToken, Vec<heronfs_peer::CheckedCopies>),
    /// The disk monitor compares the inventory with the files, and tests a write.
    CheckDisk,
    PollRetirement,
    /// The Byzantine peer sends its periodic messages.
    ForgeMessages,
    /// It has uploaded other content to this host.
    ForgedUpload(ChunkId),
}

/// Events in order of time, and of insertion at equal times.
pub(crate) struct EventQueue<T> {
    /// The time in nanoseconds, the insertion number and the index in `slots`.
    heap: BinaryHeap<Reverse<(u64, u64, u32)>>,
    slots: Vec<Option<T>>,
    free_slots: Vec<u32>,
    insertion_count: u64,
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        let (heap, slots, free_slots, insertion_count) = Default::default();
        Self { heap, slots, free_slots, insertion_count }
    }
}

impl<T> EventQueue<T> {
    pub fn get_next_time(&self) -> Option<Duration> {
        self.heap.peek().map(|&Reverse((nanoseconds, ..))| Duration::from_nanos(nanoseconds))
    }

    pub fn push(&mut self, time: Duration, event: T) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some(event);
        self.insertion_count += 1;
        self.heap.push(Reverse((time.as_nanos() as u64, self.insertion_count, slot)));
    }

    /// Removes the first event, unless it is later than `deadline`.
    pub fn pop_until(&mut self, deadline: Duration) -> Option<(Duration, T)> {
        let time = self.get_next_time().filter(|&time| time <= deadline)?;
        let Reverse((.., slot)) = self.heap.pop()?;
        self.free_slots.push(slot);
        self.slots[slot as usize].take().map(|event| (time, event))
    }
}

/// The earliest queued event of one timer. Later events of that timer are obsolete.
#[derive(Default)]
pub(crate) struct Timer(Option<Duration>);

impl Timer {
    /// Returns whether the caller must queue an event at `deadline`.
    pub fn arm(&mut self, deadline: Duration) -> bool {
        let is_earlier = self.0.is_none_or(|armed| deadline < armed);
        if is_earlier {
            self.0 = Some(deadline);
        }
        is_earlier
    }

    /// Returns whether an event of this timer at `now` is current.
    pub fn fire(&mut self, now: Duration) -> bool {
        self.0.take_if(|armed| *armed <= now).is_some()
    }
}
