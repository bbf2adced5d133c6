//! The writer's view of one chunk on one chain, and the detection of a holder that lags.

use std::time::Duration;

use heronfs_proto::transfer::{CopyState, HolderEvent};
use heronfs_proto::{BootTime, Contact, PeerId};

/// A head is slow if it takes this many times as long as recent heads did.
const SLOW_HEAD_FACTOR: u32 = 3;

/// The reason why a chunk makes no progress.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Lag {
    /// `receiver_id` has not received the chunk from `sender_id`, or from the writer if `None`.
    Link { sender_id: Option<PeerId>, receiver_id: PeerId },
    /// These holders have received the chunk and not stored it.
    Disk(Vec<PeerId>),
}

pub(crate) struct ChunkProgress {
    holders: Vec<(Contact, Option<CopyState>)>,
    start: BootTime,
    last_event: BootTime,
    /// The time until the first holder had received the chunk.
    head_duration: Option<Duration>,
}

impl ChunkProgress {
    pub(crate) fn new(now: BootTime, holders: &[Contact]) -> Self {
        let holders = holders.iter().map(|contact| (*contact, None)).collect();
        Self { holders, start: now, last_event: now, head_duration: None }
    }

    pub(crate) fn head_duration(&self) -> Option<Duration> {
        self.head_duration
    }

    /// Applies `event`. A holder that is not in the chain is ignored, and `Stored` is final.
    pub(crate) fn handle_event(&mut self, now: BootTime, event: HolderEvent) {
        let holder = self.holders.iter_mut().find(|(contact, _)| contact.peer_id == event.peer_id);
        let Some((_, state)) = holder.filter(|(_, state)| *state != Some(CopyState::Stored)) else {
            return;
        };
        *state = Some(event.state);
        self.last_event = now;
        match (self.head_duration, event.state) {
            (Some(_), _) => {}
            (None, CopyState::Failed(_)) => self.start = now,
            (None, _) => self.head_duration = Some(now - self.start),
        }
    }

    pub(crate) fn list_stored(&self) -> impl Iterator<Item = Contact> {
        let holders = self.holders.iter();
        holders.filter(|(_, state)| *state == Some(CopyState::Stored)).map(|(contact, _)| *contact)
    }

    /// Returns the holders that have neither stored the chunk nor failed.
    pub(crate) fn list_pending(&self) -> impl Iterator<Item = PeerId> {
        let holders = self.holders.iter();
        holders
            .filter(|(_, state)| matches!(state, None | Some(CopyState::Received)))
            .map(|(contact, _)| contact.peer_id)
    }

    /// Returns the cause if there was no event for at least `min_lag`, and for longer than the
    /// writer's own link explains. `typical_duration` is the head duration of similar chunks.
    pub(crate) fn find_lag(
        &self,
        now: BootTime,
        min_lag: Duration,
        typical_duration: Option<Duration>,
    ) -> Option<Lag> {
        let expected = self.head_duration.or(typical_duration.map(|d| d * SLOW_HEAD_FACTOR))?;
        if now - self.last_event < min_lag.max(expected) {
            return None;
        }
        let mut sender_id = None;
        for (contact, state) in &self.holders {
            match state {
                None => return Some(Lag::Link { sender_id, receiver_id: contact.peer_id }),
                Some(CopyState::Failed(_)) => {}
                Some(_) => sender_id = Some(contact.peer_id),
            }
        }
        Some(Lag::Disk(self.list_pending().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::tests::build_contact;

    const SECOND: Duration = Duration::from_secs(1);

    fn build_progress(states: &[CopyState]) -> ChunkProgress {
        let mut progress = ChunkProgress::new(BootTime::ZERO, &[0, 1, 2].map(build_contact));
        for (state, id) in states.iter().zip(0..) {
            let event = HolderEvent { peer_id: PeerId(id), state: *state };
            progress.handle_event(BootTime::ZERO + 2 * SECOND, event);
        }
        progress
    }

    #[test]
    fn hop_lags_only_after_it_takes_longer_than_the_head() {
        let progress = build_progress(&[CopyState::Stored, CopyState::Received]);
        assert_eq!(progress.find_lag(BootTime::ZERO + 3 * SECOND, SECOND, None), None);
        assert_eq!(
            progress.find_lag(BootTime::ZERO + 4 * SECOND, SECOND, None),
            Some(Lag::Link { sender_id: Some(PeerId(1)), receiver_id: PeerId(2) })
        );
    }

    #[test]
    fn head_lags_only_in_comparison_with_other_heads() {
        let (progress, now) = (build_progress(&[]), BootTime::ZERO + 9 * SECOND);
        assert_eq!(progress.find_lag(now, SECOND, None), None);
        assert_eq!(progress.find_lag(now, SECOND, Some(4 * SECOND)), None);
        assert_eq!(
            progress.find_lag(now, SECOND, Some(SECOND)),
            Some(Lag::Link { sender_id: None, receiver_id: PeerId(0) })
        );
    }

    #[test]
    fn holder_that_received_and_did_not_store_has_a_slow_disk() {
        let progress = build_progress(&[CopyState::Stored, CopyState::Received, CopyState::Stored]);
        let lag = progress.find_lag(BootTime::ZERO + 9 * SECOND, SECOND, None);
        assert_eq!(lag, Some(Lag::Disk(vec![PeerId(1)])));
    }
}
