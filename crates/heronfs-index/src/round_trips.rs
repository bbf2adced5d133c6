//! The round-trip times of consensus messages, including the queues of both peers.
//!
//! On hosts that lack CPU time a message takes seconds. With fixed timeouts the leader would step
//! down, no election would finish, and the retries would add to the load.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::consensus::{Configuration, Timestamps};
use heronfs_proto::{BootTime, PeerId};

/// The fixed timeouts allow for a round trip of up to this time.
const TOLERATED_ROUND_TRIP: Duration = Duration::from_millis(200);
/// A longer round trip counts as this.
const MAX_DELAY: Duration = Duration::from_secs(4);
/// A timestamp is echoed, and a round trip counts, for this long after its arrival.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(10);
/// An echo that is older than this is from before a reboot or a long pause.
const MAX_ECHO_AGE: Duration = Duration::from_secs(30);

/// The latest message from one peer.
#[derive(Debug)]
struct Sample {
    sent_micros: u64,
    received_at: BootTime,
    round_trip: Option<Duration>,
}

#[derive(Debug, Default)]
pub(crate) struct RoundTrips {
    samples: BTreeMap<PeerId, Sample>,
    pruned_at: BootTime,
}

fn to_micros(duration: Duration) -> u64 {
    duration.as_micros() as u64
}

impl RoundTrips {
    fn get_sample(&self, now: BootTime, peer_id: PeerId) -> Option<&Sample> {
        self.samples.get(&peer_id).filter(|sample| now - sample.received_at < SAMPLE_LIFETIME)
    }

    /// Returns the timestamps of a message to `peer_id`.
    pub(crate) fn build_timestamps(&self, now: BootTime, peer_id: PeerId) -> Timestamps {
        let echo_micros = (self.get_sample(now, peer_id))
            .map(|sample| sample.sent_micros.saturating_add(to_micros(now - sample.received_at)));
        Timestamps { sent_micros: to_micros(now - BootTime::ZERO), echo_micros }
    }

    pub(crate) fn record_message(&mut self, now: BootTime, peer_id: PeerId, stamps: Timestamps) {
        if now - self.pruned_at >= SAMPLE_LIFETIME {
            self.pruned_at = now;
            self.samples.retain(|_, sample| now - sample.received_at < SAMPLE_LIFETIME);
        }
        let round_trip = (stamps.echo_micros)
            .map(|micros| (now - BootTime::ZERO).saturating_sub(Duration::from_micros(micros)))
            .filter(|age| *age < MAX_ECHO_AGE);
        let sample = Sample { sent_micros: stamps.sent_micros, received_at: now, round_trip };
        self.samples.insert(peer_id, sample);
    }

    /// Returns the part of the round trip to `peer_id` that the fixed timeouts do not allow for, or
    /// `None` if it is unknown.
    pub(crate) fn get_delay(&self, now: BootTime, peer_id: PeerId) -> Option<Duration> {
        let round_trip = self.get_sample(now, peer_id)?.round_trip?;
        Some(round_trip.min(MAX_DELAY).saturating_sub(TOLERATED_ROUND_TRIP))
    }

    /// Returns the median delay of the voters other than `excluded_id`, so that one slow peer has no effect.
    pub(crate) fn get_median_delay(
        &self,
        now: BootTime,
        configuration: &Configuration,
        excluded_id: Option<PeerId>,
    ) -> Duration {
        let peer_ids = configuration.list_voters().map(|(_, contact)| contact.peer_id);
        let peer_ids = peer_ids.filter(|&peer_id| Some(peer_id) != excluded_id);
        let mut delays: Vec<_> = peer_ids.filter_map(|id| self.get_delay(now, id)).collect();
        delays.sort_unstable();
        delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}
