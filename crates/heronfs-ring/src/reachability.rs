//! Decides whether other hosts can connect to the local peer.
//!
//! Messages also travel over connections that the local peer dialed, so they prove nothing about
//! its advertised address. It asks a neighbor to *dial back*: to open a new connection to that
//! address. A result that contradicts the current state is put to a vote of several neighbors.

use std::time::Duration;

use heronfs_proto::ring::DialOutcome;
use heronfs_proto::{BootTime, Contact, PeerId};
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::View;

/// The mean interval between rounds. A round without a vote costs one handshake.
const ROUND_INTERVAL: Duration = Duration::from_secs(15);
/// The interval after a round without a decision. It exceeds the timeout of a TCP handshake.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The number of neighbors that vote on a change.
const VOTER_COUNT: usize = 5;
/// A successful dial confirms the address for this long.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(60);
/// An overloaded peer fails handshakes too, and its removal would move the load to its neighbors.
/// A failed handshake therefore counts only once most have failed for this long.
const HANDSHAKE_FAILURE_TIMEOUT: Duration = Duration::from_secs(120);
/// The results of this many of the latest requests are accepted.
const MAX_PENDING_COUNT: usize = 4 * VOTER_COUNT;

#[derive(Debug)]
pub(crate) struct Reachability {
    is_unreachable: bool,
    /// The time of the last successful round, unless a dial has failed since.
    confirmed_at: Option<BootTime>,
    /// The time of the last successful dial that left no `excess_failure_count`, or of the start.
    connected_at: BootTime,
    /// How many more of the latest dials failed than succeeded, at most [`VOTER_COUNT`].
    excess_failure_count: usize,
    next_round_at: BootTime,
    /// The neighbors that were asked and have not replied, oldest first.
    pending_ids: Vec<PeerId>,
    vote: Option<Vote>,
}

#[derive(Debug, Default)]
struct Vote {
    voter_count: usize,
    /// Whether each voter connected.
    results: Vec<(PeerId, bool)>,
}

impl Reachability {
    /// Starts with an address that is presumed reachable, but not confirmed.
    pub fn new(now: BootTime) -> Self {
        Self {
            is_unreachable: false,
            confirmed_at: None,
            connected_at: now,
            excess_failure_count: 0,
            next_round_at: now,
            pending_ids: Vec::new(),
            vote: None,
        }
    }

    pub fn is_unreachable(&self) -> bool {
        self.is_unreachable
    }

    pub fn is_confirmed(&self, now: BootTime) -> bool {
        self.confirmed_at.is_some_and(|time| now - time < CONFIRMATION_LIFETIME)
    }

    /// Returns the neighbors to ask now. Those on the local host bypass its firewall, so they are
    /// asked only if there are no others.
    pub fn start_due_round(
        &mut self,
        now: BootTime,
        view: &View,
        random: &mut ChaCha8Rng,
    ) -> Vec<Contact> {
        if now < self.next_round_at {
            return Vec::new();
        }
        let mut peers: Vec<_> = view.list_neighbors().collect();
        if peers.is_empty() {
            // If every peer were unreachable, none would have a neighbor that could end that.
            *self = Self::new(now);
            return Vec::new();
        }
        if peers.iter().any(|peer| peer.host_id != view.local().host_id) {
            peers.retain(|peer| peer.host_id != view.local().host_id);
        }
        // A tie keeps the state, so a storage peer that lies could keep every detached peer detached.
        if self.is_unreachable
            && let [first, second] = peers[..]
            && first.storage_only != second.storage_only
        {
            peers.retain(|peer| !peer.storage_only);
        }
        peers.shuffle(random);
        peers.truncate(if self.vote.is_some() { VOTER_COUNT } else { 1 });
        if let Some(vote) = &mut self.vote {
            // One storage peer is no majority. After a power cut it could detach each peer that starts.
            let needs_second_vote = peers[0].storage_only && !self.is_unreachable;
            vote.voter_count = peers.len().max(1 + usize::from(needs_second_vote));
        }
        self.next_round_at = now + RETRY_INTERVAL;
        self.pending_ids.extend(peers.iter().map(|peer| peer.peer_id()));
        self.pending_ids.drain(..self.pending_ids.len().saturating_sub(MAX_PENDING_COUNT));
        peers.into_iter().map(|peer| peer.contact).collect()
    }

    /// Applies the result of the dial of `peer_id`, if that neighbor was asked.
    pub fn record_outcome(
        &mut self,
        now: BootTime,
        peer_id: PeerId,
        outcome: DialOutcome,
        random: &mut ChaCha8Rng,
    ) {
        let Some(index) = self.pending_ids.iter().position(|&id| id == peer_id) else { return };
        self.pending_ids.remove(index);
        let is_connected = outcome == DialOutcome::Connected;
        if is_connected {
            // The neighbors on this side of a black hole succeed.
            self.excess_failure_count = self.excess_failure_count.saturating_sub(1);
            if self.excess_failure_count == 0 {
                self.connected_at = now;
            }
        } else {
            self.excess_failure_count = VOTER_COUNT.min(self.excess_failure_count + 1);
            self.confirmed_at = None;
        }
        if outcome == DialOutcome::HandshakeFailed
            && now - self.connected_at < HANDSHAKE_FAILURE_TIMEOUT
        {
            return;
        }
        if let Some(Vote { voter_count, results }) = &mut self.vote {
            results.retain(|&(voter_id, _)| voter_id != peer_id);
            results.push((peer_id, is_connected));
            // A change needs a majority, and a tie keeps the state.
            let is_change = is_connected == self.is_unreachable;
            let vote_count = results.iter().filter(|result| result.1 == is_connected).count();
            if 2 * vote_count < *voter_count + usize::from(is_change) {
                return;
            }
        } else if is_connected == self.is_unreachable {
            self.vote = Some(Vote { voter_count: VOTER_COUNT, ..Vote::default() });
            self.next_round_at = now;
            return;
        }
        self.vote = None;
        self.pending_ids.clear();
        self.is_unreachable = !is_connected;
        self.confirmed_at = is_connected.then_some(now);
        self.next_round_at = now + ROUND_INTERVAL.mul_f64(random.random_range(0.75..1.25));
    }
}
