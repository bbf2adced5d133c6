//! The order in which an index call asks relays and voters.

use std::time::Duration;

use heronfs_proto::control::Target;
use heronfs_proto::{BootTime, Contact, RingKey};

use crate::router::{CallClass, Health, State};

/// A client's first calls avoid handshakes. It dials the voter of its choice after this many.
const SHORT_CLIENT_CALL_COUNT: u64 = 32;
/// One in this many reads goes to the slower of the leader and the follower, to measure it again.
/// It is prime, so that no periodic sequence of calls skips every probe.
const PROBE_INTERVAL_CALLS: u64 = 31;
/// A client that calls less often than this gains too little from a connection to the leader.
const FREQUENT_CALL_INTERVAL: Duration = Duration::from_millis(250);
/// A client calls frequently while its `frequent_call_count` is above this, which is half its bound.
const FREQUENT_CALL_THRESHOLD: u64 = 8;
/// A read that the leader has not answered stops counting as pending after this long.
const LEADER_READ_TIMEOUT: Duration = Duration::from_secs(1);

/// The history of a router's index calls.
#[derive(Debug, Default)]
pub(crate) struct IndexUsage {
    call_count: u64,
    bulk_call_count: usize,
    last_call_at: BootTime,
    /// The calls that followed their predecessor within [`FREQUENT_CALL_INTERVAL`], less the others.
    frequent_call_count: u64,
    /// Until this time a read is pending at a leader, and further ones go to a follower.
    pub(crate) leader_read_deadline: BootTime,
}

impl State {
    /// Counts a new call to `group`, and returns its targets in order. A target without a peer ID
    /// is a seed that relays the query, or names index peers that do.
    pub(crate) fn choose_index_targets(
        &mut self,
        now: BootTime,
        group: RingKey,
        class: CallClass,
    ) -> Vec<Target> {
        let usage = &mut self.index_usage;
        let interval = now - std::mem::replace(&mut usage.last_call_at, now);
        usage.call_count += 1;
        usage.frequent_call_count = match interval < FREQUENT_CALL_INTERVAL {
            true => (usage.frequent_call_count + 1).min(2 * FREQUENT_CALL_THRESHOLD),
            false => usage.frequent_call_count.saturating_sub(1),
        };
        let is_short_client = usage.call_count <= SHORT_CLIENT_CALL_COUNT
            && usage.frequent_call_count <= FREQUENT_CALL_THRESHOLD;

        let mut voters = self.list_voters(group);
        self.order_followers_first(&mut voters);
        if is_short_client {
            voters.sort_by_key(|&voter| self.get_health(now, voter.into()));
        } else {
            if self.should_ask_leader(now, class, &voters) {
                voters.rotate_right(1);
            }
            voters.sort_by_key(|&voter| self.get_health(now, voter.into()) == Health::Suspect);
        }
        let has_connected_voter = (voters.first())
            .is_some_and(|&voter| self.get_health(now, voter.into()) == Health::Responsive);
        let uses_relay = self.relays_queries
            && is_short_client
            && class != CallClass::IndexWrite
            && !has_connected_voter;
        let last_relay =
            if self.has_storage_entry() { self.relay_address } else { self.entry_address };
        let mut relays = Vec::from_iter(last_relay.filter(|_| uses_relay));
        if uses_relay && voters.is_empty() {
            relays.extend(
                self.list_entry_addresses().into_iter().filter(|it| Some(*it) != last_relay),
            );
        }
        relays.into_iter().map(Target::from).chain(voters.into_iter().map(Target::from)).collect()
    }

    /// Moves the next of the followers among `targets` to the start. A voter answers on one thread, which
    /// would bound a scan of a whole volume.
    pub(crate) fn rotate_bulk_targets(
        &mut self,
        now: BootTime,
        group: RingKey,
        targets: &mut [Target],
    ) {
        let mut followers = self.list_voters(group);
        self.order_followers_first(&mut followers);
        followers.pop();
        // The first one, like the leader, gets this client's other reads.
        let followers = followers.into_iter().skip(1).map(Target::from);
        let followers =
            Vec::from_iter(followers.filter(|&it| self.get_health(now, it) != Health::Suspect));
        self.index_usage.bulk_call_count += 1;
        let follower =
            self.index_usage.bulk_call_count.checked_rem(followers.len()).map(|it| followers[it]);
        if let Some(index) = targets.iter().position(|&target| Some(target) == follower) {
            targets[..=index].rotate_right(1);
        }
    }

    /// Moves the leader from the start of `voters` to the end, and this router's follower first.
    pub(crate) fn order_followers_first(&self, voters: &mut [Contact]) {
        if let [_, followers @ ..] = voters {
            followers.rotate_left(self.rotation % followers.len().max(1));
            voters.rotate_left(1);
        }
    }

    /// The leader saves a write the forwarding hop. It saves a read one round trip, but every read
    /// of the group depends on it, so a client sends it one at a time, and only while it is faster.
    fn should_ask_leader(&mut self, now: BootTime, class: CallClass, voters: &[Contact]) -> bool {
        let &[follower, .., leader] = voters else { return false };
        if class != CallClass::IndexRead {
            return class == CallClass::IndexWrite;
        }
        let is_faster = self.get_read_latency(leader) <= self.get_read_latency(follower);
        let usage = &mut self.index_usage;
        let is_probe = usage.call_count.is_multiple_of(PROBE_INTERVAL_CALLS);
        let should_ask = usage.frequent_call_count > FREQUENT_CALL_THRESHOLD
            && usage.leader_read_deadline <= now
            && is_faster != is_probe;
        if should_ask {
            usage.leader_read_deadline = now + LEADER_READ_TIMEOUT;
        }
        should_ask
    }
}
