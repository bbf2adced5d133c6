//! Distinguishes a restart from two live processes with one peer ID.
//!
//! Incarnations are random, so neither is known to be the later one. A neighbor adopts whichever
//! sent the last message and later probes the other. A restart ends that; a clone continues it.
//!
//! Alternation alone proves nothing, because the messages of a process that has exited can arrive
//! after any delay. So once a replaced incarnation returns, the neighbor draws a random key and
//! challenges each incarnation with a search for it. Both started before the key was drawn, so if
//! both answer, they ran at the same time.
//!
//! If both have one address, every challenge reaches the same process. The other is then taken for a
//! clone if it still sends after [`CHALLENGE_TIMEOUT`], and the one that has answered is kept.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BootTime, Contact, Incarnation, PeerId, RingKey};
use rand::{Rng, RngExt};

/// A replaced incarnation is ignored for this long, because the messages of a process that has
/// exited can still be queued between those of its successor.
const MIN_ALTERNATION_INTERVAL: Duration = Duration::from_millis(500);
/// The late messages of a process that has exited arrive within this time of each other.
const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(60);

/// The treatment of a message whose incarnation differs from the one in the view.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Resolution {
    /// Adopt the sender, and send it a search for `challenge_key`.
    Replace { challenge_key: Option<RingKey> },
    /// The sender has just been replaced. A probe will show whether it is live.
    Defer,
    /// Both are live. Every neighbor keeps the lowest incarnation that has answered.
    NewClone { is_sender_counted: bool },
    /// The sender is a known clone.
    Ignore,
}

#[derive(Debug)]
struct Conflict {
    /// The incarnation that is not in the view.
    other: Incarnation,
    /// Its contact, until it has been probed.
    unprobed_contact: Option<Contact>,
    alternated_at: BootTime,
    /// Drawn when the replaced incarnation first returns.
    challenge_key: Option<RingKey>,
    challenged_at: BootTime,
    /// The incarnations that have answered the challenge.
    live_incarnations: BTreeSet<Incarnation>,
    is_clone: bool,
}

/// At most one conflict for each neighbor.
#[derive(Debug, Default)]
pub(crate) struct CloneDetector {
    conflicts: BTreeMap<PeerId, Conflict>,
}

impl CloneDetector {
    pub fn resolve_conflict(
        &mut self,
        now: BootTime,
        current: &PeerInfo,
        sender: &PeerInfo,
        random: &mut impl Rng,
    ) -> Resolution {
        let unprobed_contact = Some(current.contact).filter(|&contact| contact != sender.contact);
        let previous = self.conflicts.get_mut(&sender.peer_id());
        let Some(conflict) = previous.filter(|it| it.other == sender.incarnation) else {
            let conflict = Conflict {
                other: current.incarnation,
                unprobed_contact,
                alternated_at: now,
                challenge_key: None,
                challenged_at: now,
                live_incarnations: BTreeSet::new(),
                is_clone: false,
            };
            self.conflicts.insert(sender.peer_id(), conflict);
            return Resolution::Replace { challenge_key: None };
        };
        if conflict.is_clone {
            return Resolution::Ignore;
        }
        let [has_current_answered, has_sender_answered] =
            [current, sender].map(|peer| conflict.live_incarnations.contains(&peer.incarnation));
        let is_challenge_misdirected =
            current.contact == sender.contact && now - conflict.challenged_at >= CHALLENGE_TIMEOUT;
        if has_current_answered && (has_sender_answered || is_challenge_misdirected) {
            let is_sender_counted = has_sender_answered && sender.incarnation < current.incarnation;
            conflict.other = if is_sender_counted { current } else { sender }.incarnation;
            (conflict.unprobed_contact, conflict.is_clone) = (None, true);
            return Resolution::NewClone { is_sender_counted };
        }
        if now - conflict.alternated_at < MIN_ALTERNATION_INTERVAL {
            conflict.unprobed_contact = Some(sender.contact);
            return Resolution::Defer;
        }
        conflict.other = current.incarnation;
        (conflict.unprobed_contact, conflict.alternated_at) = (unprobed_contact, now);
        if conflict.challenge_key.is_none() {
            (conflict.challenge_key, conflict.challenged_at) =
                (Some(RingKey(random.random())), now);
        }
        Resolution::Replace { challenge_key: conflict.challenge_key }
    }

    /// Records that `sender` has answered a search for `key`, which may be a challenge.
    pub fn record_answer(&mut self, sender: &PeerInfo, key: RingKey) {
        if let Some(conflict) = self.conflicts.get_mut(&sender.peer_id())
            && conflict.challenge_key == Some(key)
        {
            conflict.live_incarnations.insert(sender.incarnation);
        }
    }

    /// Returns the replaced processes to probe now.
    pub fn take_due_probes(&mut self, now: BootTime) -> Vec<Contact> {
        (self.conflicts.values_mut())
            .filter(|conflict| now - conflict.alternated_at >= MIN_ALTERNATION_INTERVAL)
            .filter_map(|conflict| conflict.unprobed_contact.take())
            .collect()
    }

    pub fn remove_neighbor(&mut self, peer_id: PeerId) {
        self.conflicts.remove(&peer_id);
    }
}
