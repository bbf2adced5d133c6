//! When a procedure may send another copy of its request.
//!
//! A peer is silent either because it is off or because it is busy. A hedge helps in the first case
//! and adds load in the second, so only a hedge against a peer that may be busy needs a token.

use std::time::Duration;

use heronfs_proto::{BootTime, RingKey};

use crate::router::CallClass;
use crate::{PendingCall, Router};

/// A few LAN round trips, including a TCP and a TLS handshake.
pub(crate) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(10);
/// The bound on the delay between two hedges or retries of a procedure.
pub(crate) const MAX_HEDGE_DELAY: Duration = Duration::from_millis(800);
/// The bound on that delay while the peers are known to be slow.
pub(crate) const MAX_BUSY_DELAY: Duration = Duration::from_secs(5);
/// A relayed request has several hops, so its first hedge comes this many times later.
pub(crate) const RELAY_DELAY_FACTOR: u32 = 2;

/// A new budget has this many tokens, and time alone refills a budget to this count.
const RESERVE_TOKEN_COUNT: f64 = 2.0;
/// The time in which the reserve gains one token.
const REFILL_INTERVAL: Duration = Duration::from_secs(2);
/// Hedges add at most this fraction to the load of answered requests.
const TOKENS_PER_ANSWER: f64 = 0.05;
const MAX_TOKEN_COUNT: f64 = 10.0;

/// A token bucket that the hedges and immediate retries of one [`CallClass`] share.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RetryBudget {
    token_count: f64,
    refilled_at: BootTime,
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self { token_count: RESERVE_TOKEN_COUNT, refilled_at: BootTime::ZERO }
    }
}

impl RetryBudget {
    pub(crate) fn record_answer(&mut self) {
        self.token_count = (self.token_count + TOKENS_PER_ANSWER).min(MAX_TOKEN_COUNT);
    }

    pub(crate) fn try_take_token(&mut self, now: BootTime) -> bool {
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        let refilled_count = self.token_count + elapsed.div_duration_f64(REFILL_INTERVAL);
        self.token_count = self.token_count.max(refilled_count.min(RESERVE_TOKEN_COUNT));
        let has_token = self.token_count >= 1.0;
        self.token_count -= f64::from(has_token);
        has_token
    }
}

/// The progress of the connection to a peer, as a driver reports it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ConnectionState {
    /// The host has not answered.
    #[default]
    Dialing,
    /// The host's kernel has accepted the TCP connection.
    Accepted,
    /// The peer said at this time that the handshake waits behind others.
    Queued(BootTime),
    /// The peer completed the TLS handshake at this time.
    Established(BootTime),
}

/// The probable reason why a call has no answer yet, ordered by the evidence that the peer runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum DelayCause {
    /// The host has not accepted the TCP connection, or another call to it has failed meanwhile.
    Unreachable,
    /// The peer may be busy, paused, or off since it accepted the connection.
    Unknown,
    /// The peer is answering equal calls, or is known to be busy, so this one is in a queue.
    Queued,
}

/// Schedules the hedges and retries of one procedure, with exponential backoff and jitter.
#[derive(Debug)]
pub(crate) struct HedgeTimer {
    router: Router,
    class: CallClass,
    key: RingKey,
    started_at: BootTime,
    pub(crate) delay: Duration,
    pub(crate) due_at: BootTime,
}

impl HedgeTimer {
    pub(crate) fn new(now: BootTime, router: &Router, class: CallClass, key: RingKey) -> Self {
        let delay = router.get_hedge_delay(class);
        Self { router: router.clone(), class, key, started_at: now, delay, due_at: now + delay }
    }

    /// Returns the number of further peers to ask at `now`, given the `pending` calls, oldest first.
    ///
    /// Each unreachable peer is replaced, which doubles the delay. A hedge without evidence takes a
    /// token and multiplies the delay by 4. A queued call gets no hedge.
    pub(crate) fn poll_hedge_count<'a>(
        &mut self,
        now: BootTime,
        pending: impl Iterator<Item = &'a PendingCall>,
    ) -> usize {
        if now < self.due_at {
            return 0;
        }
        let causes: Vec<_> = pending
            .map(|call| self.router.classify_delay(now, call, self.class, self.key))
            .collect();
        // The latest calls reached nobody, so replacing them adds no load.
        let unreachable_count =
            causes.iter().rev().take_while(|&&cause| cause == DelayCause::Unreachable).count();
        let (hedge_count, backoff_factor) = match causes.iter().max() {
            None => (1, 2),
            Some(DelayCause::Unreachable | DelayCause::Unknown) if unreachable_count > 0 => {
                (unreachable_count, 2)
            }
            Some(DelayCause::Unknown) if self.router.try_take_token(now, self.class) => (1, 4),
            Some(&cause) => {
                // Unless the peer is answering, another procedure may soon find that it has failed.
                let age_divisor = if cause == DelayCause::Queued { 2 } else { 8 };
                let interval =
                    ((now - self.started_at) / age_divisor).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
                self.due_at = now + interval;
                return 0;
            }
        };
        self.delay = (self.delay * backoff_factor).min(MAX_HEDGE_DELAY);
        // A call that has waited long for its token does not take the next one at once.
        let took_token = unreachable_count == 0 && !causes.is_empty();
        let age = if took_token { now - self.started_at } else { Duration::ZERO };
        self.due_at = now + self.router.add_jitter(self.delay.max(2 * age).min(MAX_BUSY_DELAY));
        hedge_count
    }
}
