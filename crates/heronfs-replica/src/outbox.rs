//! The queue of outputs.

use std::collections::VecDeque;

use heronfs_proto::replica::{ReplicaBody, ReplicaMessage};
use heronfs_proto::{Contact, Incarnation, VolumeId};

use crate::ReplicaOutput;

/// An empty queue keeps at most this capacity after a burst.
const IDLE_CAPACITY: usize = 64;

/// The outputs of the current input. The owner drains them before the next one.
#[derive(Debug)]
pub(crate) struct Outbox {
    incarnation: Incarnation,
    /// The value of [`ReplicaMessage::epochs`].
    pub epochs: Vec<(VolumeId, u64)>,
    outputs: VecDeque<ReplicaOutput>,
}

impl Outbox {
    pub fn new(incarnation: Incarnation) -> Self {
        Self { incarnation, epochs: Vec::new(), outputs: VecDeque::new() }
    }

    pub fn push(&mut self, output: ReplicaOutput) {
        self.outputs.push_back(output);
    }

    pub fn send(&mut self, contact: Contact, body: ReplicaBody) {
        let has_epochs = !self.epochs.is_empty() && body.carries_epochs();
        let epochs = if has_epochs { self.epochs.clone() } else { Vec::new() };
        let message = ReplicaMessage { incarnation: self.incarnation, body, epochs };
        self.push(ReplicaOutput::Send(contact, message));
    }

    pub fn pop(&mut self) -> Option<ReplicaOutput> {
        if self.outputs.is_empty() {
            self.outputs.shrink_to(IDLE_CAPACITY);
        }
        self.outputs.pop_front()
    }
}
