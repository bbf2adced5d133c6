//! Bounds the share of time in which decisions wait for the snapshots of one peer.
//!
//! A peer can restart its stream, or announce another page, without end. The budget is kept by peer
//! ID, so it outlasts the link.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::{BootTime, PeerId};

/// The time for which decisions can wait for a peer that has not delayed them lately.
const MAX_BUDGET: Duration = Duration::from_secs(90);
/// The budget regains one second in this many.
const REFILL_FACTOR: u32 = 8;

/// A token bucket for each peer, as the time at which it is full again.
#[derive(Debug, Default)]
pub(super) struct WaitBudgets(BTreeMap<PeerId, BootTime>);

impl WaitBudgets {
    /// Takes at most `duration` from the budget of `peer_id`, and returns the part that it had.
    pub fn take_time(&mut self, now: BootTime, peer_id: PeerId, duration: Duration) -> Duration {
        let full_time = self.0.entry(peer_id).or_default();
        let spent = (*full_time - now) / REFILL_FACTOR;
        let granted = duration.min(MAX_BUDGET.saturating_sub(spent));
        *full_time = now.max(*full_time) + granted * REFILL_FACTOR;
        granted
    }

    /// Returns `duration`, which was taken and not used, and forgets the budgets that are full.
    pub fn refund_time(&mut self, now: BootTime, peer_id: PeerId, duration: Duration) {
        if let Some(full_time) = self.0.get_mut(&peer_id) {
            *full_time = now + (*full_time - now).saturating_sub(duration * REFILL_FACTOR);
        }
        self.0.retain(|_, full_time| now < *full_time);
    }
}
