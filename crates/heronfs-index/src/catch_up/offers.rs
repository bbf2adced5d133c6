//! What the voters can send to a member that is catching up, and the probes that make them keep it.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::consensus::{CatchUpMessage, CatchUpOffer};
use heronfs_proto::{BootTime, Contact, PeerId};
use rand::RngExt;

use super::send_message;
use crate::context::{Context, Sender};
use crate::node::RaftNode;

/// The interval between probes while the member has no source, and once it has one.
const SEARCH_INTERVAL: Duration = Duration::from_millis(100);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// After this long, the search slows down to the renewals.
const SEARCH_DURATION: Duration = Duration::from_secs(2);
/// A voter whose last offer is older is not asked for data.
const OFFER_TIMEOUT: Duration = Duration::from_secs(3);

/// The latest offer of a voter.
pub(super) struct VoterOffer {
    pub(super) contact: Contact,
    pub(super) offer: CatchUpOffer,
    time: BootTime,
}

#[derive(Default)]
pub(super) struct Offers {
    /// The other voters, as the leader last listed them.
    voters: Vec<Contact>,
    offers: BTreeMap<PeerId, VoterOffer>,
    next_probe: BootTime,
    /// The start of the search for which the last probes were sent.
    search_start: Option<BootTime>,
    /// It spreads concurrent learners over the voters.
    random_order: Option<u128>,
}

impl Offers {
    pub(super) fn set_voters(&mut self, context: &mut Context, voters: Vec<Contact>) {
        self.random_order.get_or_insert_with(|| context.host.random.random());
        self.voters = voters;
        self.voters.retain(|voter| voter.peer_id != context.local.peer_id);
    }

    pub(super) fn record_offer(&mut self, now: BootTime, sender: Sender, offer: CatchUpOffer) {
        let contact = sender.contact;
        self.offers.retain(|_, previous| now - previous.time < OFFER_TIMEOUT);
        self.offers.insert(contact.peer_id, VoterOffer { contact, offer, time: now });
    }

    pub(super) fn count_voters(&self) -> usize {
        self.voters.len()
    }

    /// Returns the recent offers, the best source first. The leader is last, because it has the most work.
    pub(super) fn list_offers(&self, now: BootTime, node: &RaftNode) -> Vec<&VoterOffer> {
        let leader = node.get_leader_contact();
        let recent = self.offers.values().filter(|offer| now - offer.time < OFFER_TIMEOUT);
        let mut offers = Vec::from_iter(recent);
        offers.sort_by_key(|VoterOffer { contact, .. }| {
            (Some(*contact) == leader, contact.peer_id.0 ^ self.random_order.unwrap_or_default())
        });
        offers
    }

    /// Asks each voter, if that is due, to keep the entries after `log_index` and the Raft snapshot
    /// that `get_snapshot_index` returns for it. The member has needed that since `search_start`.
    pub(super) fn send_probes(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        (search_start, is_searching): (BootTime, bool),
        log_index: u64,
        get_snapshot_index: impl Fn(PeerId) -> Option<u64>,
    ) {
        if self.search_start.replace(search_start) != Some(search_start) {
            self.next_probe = context.now;
        }
        let is_urgent = is_searching && context.now - search_start < SEARCH_DURATION;
        let interval = if is_urgent { SEARCH_INTERVAL } else { RENEWAL_INTERVAL };
        if context.poll_interval(&mut self.next_probe, interval) {
            for voter in &self.voters {
                let snapshot_index = get_snapshot_index(voter.peer_id);
                send_message(
                    context,
                    node,
                    *voter,
                    CatchUpMessage::Probe { log_index, snapshot_index },
                );
            }
        }
    }
}

/// The time after which a request is sent again. A response is lost only with its connection or its
/// sender, so a slow link must not carry it twice.
#[derive(Clone, Copy, Debug)]
pub(super) struct RequestTimeout(Duration);

impl RequestTimeout {
    const MIN: Duration = Duration::from_secs(2);
    const MAX: Duration = Duration::from_secs(60);

    pub(super) fn new() -> Self {
        Self(Self::MIN)
    }

    pub(super) fn get_deadline(self, sent_at: BootTime) -> BootTime {
        sent_at + self.0
    }

    pub(super) fn record_response(&mut self, delay: Duration) {
        self.0 = (4 * delay).max(self.0 - self.0 / 4).clamp(Self::MIN, Self::MAX);
    }

    /// Records that a request has had no response for `duration`.
    pub(super) fn record_timeout(&mut self, duration: Duration) {
        self.0 = self.0.max(2 * duration).min(Self::MAX);
    }
}
