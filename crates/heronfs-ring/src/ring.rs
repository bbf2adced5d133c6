//! The protocol state machine.
#![allow(unused)]

use std::net::SocketAddr;

use heronfs_proto::ring::{PeerInfo, RingMessage};
use heronfs_proto::{BootTime, Contact, PeerId};

use crate::{ConnectionFailure, RingOutput, View};

/// The inputs of [`Ring::new`].
#[derive(Clone, Debug)]
pub struct RingConfig {
    /// The local peer.
    pub local: PeerInfo,
    /// Addresses to join through. They may include the local peer and peers that are down.
    pub seeds: Vec<SocketAddr>,
    /// The last [`RingOutput::Persist`] of an earlier process; empty if there is none.
    pub recent_neighbors: Vec<Contact>,
    /// The seed of every random choice.
    pub random_seed: u64,
}

/// Membership and failure detection for one peer.
#[derive(Debug)]
pub struct Ring {
    view: View,
}

impl Ring {
    /// Starts to join the ring.
    pub fn new(now: BootTime, config: RingConfig) -> Self {
        Self { view: View::from_peers(config.local, []) }
    }
    /// Returns the current view.
    pub fn view(&self) -> &View {
        &self.view
    }
    /// Applies a message from the authenticated peer `sender_id`.
    pub fn handle_message(&mut self, now: BootTime, sender_id: PeerId, message: RingMessage) {}
    /// Applies a failure of the control connection to `contact`.
    pub fn handle_connection_failure(
        &mut self,
        now: BootTime,
        contact: Contact,
        failure: ConnectionFailure,
    ) {
    }
    /// Runs the timers that are due at `now`. An early call has no effect.
    pub fn handle_timeout(&mut self, now: BootTime) {}
    /// Changes the local [`PeerInfo`], for example to set `leaving`, and tells the neighbors.
    pub fn update_local(&mut self, now: BootTime, update: impl FnOnce(&mut PeerInfo)) {}
    /// Replaces the seeds, for example after their names were resolved again.
    pub fn set_seeds(&mut self, seeds: Vec<SocketAddr>) {}
    /// Probes a neighbor now, because another component found it unresponsive.
    pub fn probe_neighbor(&mut self, now: BootTime, peer_id: PeerId) {}
    /// Tells the neighbors that this process exits. The ring then ignores every input.
    pub fn announce_exit(&mut self) {}
    /// Returns the next action. Call it until `None` after every input.
    pub fn poll_output(&mut self) -> Option<RingOutput> {
        None
    }
    /// Returns the next deadline for [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<BootTime> {
        None
    }
}
