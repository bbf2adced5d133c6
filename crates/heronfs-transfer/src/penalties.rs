//! A writer's record of the holders that have failed or lagged. It is sans-IO.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::transfer::UploadFailure;
use heronfs_proto::{BootTime, PeerId};

use crate::stall_timeout::STALL_TIMEOUT;

/// A holder that refused a chunk is not chosen for this long, unless there is no other candidate.
pub(crate) const FAILURE_PENALTY: Duration = Duration::from_secs(5);
/// The same for a slow or silent holder, which takes about a second to detect again.
const SLOW_PENALTY: Duration = Duration::from_secs(60);
/// A silent holder may only be overloaded. If no other candidate has its tier, it is tried again
/// after this long, and after twice as long with each further silence.
const SILENCE_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A holder that is silent or busy often recovers, and the cause may be the writer's own link. So a chunk
/// waits for one of a required tier until other holders have received chunks for this long.
const TIER_GRACE_PERIOD: Duration = Duration::from_secs(5);

/// The holders that a writer avoids. It has at most one entry for each peer that failed within
/// [`SLOW_PENALTY`].
#[derive(Debug, Default)]
pub(crate) struct Penalties {
    expiries: BTreeMap<PeerId, Expiry>,
    /// The sender and the receiver of the last hop that was slow.
    last_slow_hop: Option<(PeerId, PeerId)>,
}

#[derive(Debug, Default)]
struct Expiry {
    /// Until then, new chunks prefer other holders.
    penalty: BootTime,
    /// Until then, chunks in flight skip the holder. It is at most `penalty`.
    bypass: BootTime,
    /// Until then, the holder has failed. Afterwards it is only slow, and may be retained.
    failure: BootTime,
    silence_count: u32,
    grace: Grace,
    /// The time of the penalty, if its only evidence is that a report of the holder was late.
    lag_detected_at: Option<BootTime>,
}

/// The progress of the [`TIER_GRACE_PERIOD`] of a holder.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Grace {
    /// The holder has not failed since it last received a chunk.
    #[default]
    Unused,
    /// No other holder has received a chunk since its failure.
    Pending,
    Until(BootTime),
}

impl Expiry {
    fn begin_grace(&mut self) {
        if self.grace == Grace::Unused {
            self.grace = Grace::Pending;
        }
    }
}

impl Penalties {
    pub(crate) fn is_penalized(&self, now: BootTime, peer_id: PeerId) -> bool {
        self.expiries.get(&peer_id).is_some_and(|expiry| now < expiry.penalty)
    }

    /// Returns the end of the penalty of `peer_id`, which must have one.
    pub(crate) fn get_penalty_end(&self, peer_id: PeerId) -> BootTime {
        self.expiries[&peer_id].penalty
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.expiries.is_empty()
    }

    pub(crate) fn is_bypassed(&self, now: BootTime, peer_id: PeerId) -> bool {
        self.expiries.get(&peer_id).is_some_and(|expiry| now < expiry.bypass)
    }

    pub(crate) fn has_failed(&self, now: BootTime, peer_id: PeerId) -> bool {
        self.expiries.get(&peer_id).is_some_and(|expiry| now < expiry.failure)
    }

    /// Returns whether a chunk that needs the tier of `peer_id` is sent to it.
    pub(crate) fn is_usable_for_tier(&self, now: BootTime, peer_id: PeerId) -> bool {
        !self.has_failed(now, peer_id)
            || match self.expiries[&peer_id].grace {
                Grace::Unused => false,
                Grace::Pending => true,
                Grace::Until(end) => now < end,
            }
    }

    /// Records that `peer_id` has received a chunk, which ends a transient failure of its own, and shows that
    /// those of other holders are not due to the writer.
    pub(crate) fn record_receipt(&mut self, now: BootTime, peer_id: PeerId) {
        for (id, expiry) in &mut self.expiries {
            if *id == peer_id && expiry.grace != Grace::Unused {
                (expiry.grace, expiry.failure, expiry.silence_count) = Default::default();
            } else if expiry.grace == Grace::Pending {
                expiry.grace = Grace::Until(now + TIER_GRACE_PERIOD);
            }
        }
    }

    fn add_penalty(&mut self, now: BootTime, peer_id: PeerId, penalty: Duration) -> &mut Expiry {
        self.expiries.retain(|_, expiry| now < expiry.penalty);
        let expiry = self.expiries.entry(peer_id).or_default();
        expiry.penalty = expiry.penalty.max(now + penalty);
        expiry.lag_detected_at = None;
        expiry
    }

    /// A holder with a slow disk forwards at full rate, so it is not bypassed. A bypass would send
    /// each chunk again to the holders behind it, which would write it twice.
    pub(crate) fn add_slow_disk(&mut self, now: BootTime, peer_id: PeerId) {
        self.add_penalty(now, peer_id, SLOW_PENALTY).lag_detected_at = Some(now);
    }

    /// Ends a recent penalty of `peer_id` for lag, because a holder before it in the chain, which
    /// relays its blocks and its reports, has turned out to be silent.
    pub(crate) fn remove_lag_penalty(&mut self, now: BootTime, peer_id: PeerId) {
        let detected_at = self.expiries.get(&peer_id).and_then(|expiry| expiry.lag_detected_at);
        if detected_at.is_some_and(|time| now - time <= STALL_TIMEOUT.end) {
            self.expiries.remove(&peer_id);
        }
    }

    pub(crate) fn add_failure(&mut self, now: BootTime, peer_id: PeerId, failure: UploadFailure) {
        let penalty = match failure {
            UploadFailure::Slow | UploadFailure::Unreachable => SLOW_PENALTY,
            _ => FAILURE_PENALTY,
        };
        let expiry = self.add_penalty(now, peer_id, penalty);
        expiry.bypass = expiry.bypass.max(now + penalty);
        match failure {
            UploadFailure::Slow => {}
            UploadFailure::Unreachable | UploadFailure::Busy => expiry.begin_grace(),
            _ => expiry.grace = Grace::Unused,
        }
        match failure {
            UploadFailure::Slow => {}
            // Each chunk in flight reports the same silence.
            UploadFailure::Unreachable if now < expiry.failure => {}
            UploadFailure::Unreachable => {
                let factor = 2u32.saturating_pow(expiry.silence_count);
                expiry.failure = now + (SILENCE_RETRY_DELAY * factor).min(penalty);
                expiry.silence_count += 1;
            }
            _ => expiry.failure = expiry.failure.max(now + penalty),
        }
    }

    /// Penalizes a holder that has made no progress for so long that it is not retained either. If it
    /// `has_sender`, that holder may be the cause, so the failure can be transient.
    pub(crate) fn add_stall(&mut self, now: BootTime, peer_id: PeerId, has_sender: bool) {
        let expiry = self.add_penalty(now, peer_id, SLOW_PENALTY);
        (expiry.bypass, expiry.failure) = (expiry.penalty, expiry.penalty);
        match has_sender {
            true => expiry.begin_grace(),
            false => expiry.grace = Grace::Unused,
        }
    }

    /// Penalizes the receiver of a slow hop, or its sender if that was slow to another one too.
    pub(crate) fn add_slow_hop(&mut self, now: BootTime, sender_id: PeerId, receiver_id: PeerId) {
        let slow_id = match self.last_slow_hop.replace((sender_id, receiver_id)) {
            Some((last_sender_id, last_receiver_id))
                if last_sender_id == sender_id && last_receiver_id != receiver_id =>
            {
                self.expiries.remove(&last_receiver_id);
                sender_id
            }
            _ => receiver_id,
        };
        self.add_failure(now, slow_id, UploadFailure::Slow);
        self.expiries.entry(slow_id).or_default().lag_detected_at = Some(now);
    }
}
