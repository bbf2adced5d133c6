//! Lets probes, Raft messages and requests overtake gossip, whose evaluation takes far longer.

use std::collections::VecDeque;

use heronfs_net::ControlEvent;
use heronfs_proto::control::PeerMessage;
use tokio::sync::mpsc;

/// With this many waiting, gossip goes first again. That bounds its memory and its delay.
const MAX_DEFERRED_COUNT: usize = 1024;

/// The events of a pool. Replica messages keep their order, and so do all others.
pub(super) struct EventQueue {
    events: mpsc::Receiver<ControlEvent>,
    deferred: VecDeque<ControlEvent>,
}

impl EventQueue {
    pub fn new(events: mpsc::Receiver<ControlEvent>) -> Self {
        Self { events, deferred: VecDeque::new() }
    }

    /// Returns the next event, or `None` once the pool has ended. This is cancel safe.
    pub async fn receive_event(&mut self) -> Option<ControlEvent> {
        while self.deferred.is_empty()
            || (self.deferred.len() < MAX_DEFERRED_COUNT && !self.events.is_empty())
        {
            match self.events.recv().await? {
                event @ ControlEvent::Message { message: PeerMessage::Replica(_), .. } => {
                    self.deferred.push_back(event);
                }
                event => return Some(event),
            }
        }
        self.deferred.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::Incarnation;
    use heronfs_proto::replica::{ReplicaBody, ReplicaMessage};
    use heronfs_routing::testing::build_contact;

    use super::*;

    #[tokio::test]
    async fn other_events_overtake_gossip_which_keeps_its_order() {
        let (sender, events) = mpsc::channel(4);
        for index in 0..3 {
            let (incarnation, body) = (Incarnation(0), ReplicaBody::Digest(None));
            let message =
                PeerMessage::Replica(ReplicaMessage { incarnation, body, epochs: Vec::new() });
            sender
                .try_send(ControlEvent::Message { sender: build_contact(index), message })
                .unwrap();
        }
        sender.try_send(ControlEvent::Reset(build_contact(3))).unwrap();
        let mut queue = EventQueue::new(events);
        for expected_index in [3, 0, 1, 2] {
            let (ControlEvent::Message { sender: contact, .. } | ControlEvent::Reset(contact)) =
                queue.receive_event().await.unwrap()
            else {
                panic!("the event was not sent");
            };
            assert_eq!(contact, build_contact(expected_index));
        }
    }
}
