//! Probe deadlines and local health.
//!
//! A peer probes its adjacent peers every [`TICK_INTERVAL`] and its other neighbors rarely. When
//! one of its own probes times out it *sweeps*: it probes every neighbor and names its suspects,
//! which the receivers then probe themselves. The nearest live peer on each side of a failed peer
//! always sweeps, so every neighbor is told, however many adjacent peers fail together. No peer
//! adopts another's verdict, so there is no rumor to refute. A peer with several positions sweeps
//! only the windows in which it is responsible for the suspect.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::{BootTime, Contact, PeerId};

/// The period of probes, retransmissions and housekeeping.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// An adjacent peer is probed at a tick if it has been silent for this long. Below one tick, so
/// that one peer of each pair probes every time and the other does not.
const ADJACENT_SILENCE: Duration = Duration::from_millis(450);
/// Any other neighbor is probed after this much silence, which also keeps its connection open.
const BACKGROUND_SILENCE: Duration = Duration::from_secs(19);
/// An unanswered probe makes a neighbor suspected after this long.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(500);
/// An unanswered probe makes a neighbor down after this long.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);
/// The same, if another peer has already waited [`SUSPICION_TIMEOUT`] for that neighbor.
const CONFIRMED_FAILURE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Indirect probes keep a neighbor up for at most this long, because its gossip does not arrive.
const MAX_INDIRECT_DURATION: Duration = Duration::from_secs(15);
/// The number of peers that wait for the result of one probe; later requests get no reply.
const MAX_REQUESTER_COUNT: usize = 8;
/// Each point of the health score lengthens the timeouts by half, so this allows a factor of 5.
const MAX_HEALTH_SCORE: u32 = 8;
/// The health score falls by one point after this long without a change.
const HEALTH_DECAY_INTERVAL: Duration = Duration::from_secs(3);
/// The time to read the replies that arrived during a local stall.
const STALL_RECOVERY_TIME: Duration = Duration::from_millis(100);

/// An unanswered probe.
#[derive(Debug)]
struct Probe {
    started_at: BootTime,
    /// When another peer last reached the neighbor.
    reached_indirectly_at: Option<BootTime>,
    is_suspected: bool,
    /// Another peer named the neighbor as a suspect.
    is_confirmed: bool,
    /// A timeout starts a sweep.
    is_announced: bool,
    was_reset: bool,
    requesters: Vec<Contact>,
}

/// The result of [`FailureDetector::expire_probes`].
#[derive(Debug, Default)]
pub(crate) struct Verdicts {
    pub has_new_suspect: bool,
    /// The new suspects whose neighbors must be told.
    pub sweep_ids: Vec<PeerId>,
    pub failed_ids: Vec<PeerId>,
}

/// Decides when each neighbor is probed, suspected and declared down.
#[derive(Debug, Default)]
pub(crate) struct FailureDetector {
    /// When each neighbor last sent a message.
    heard_at: BTreeMap<PeerId, BootTime>,
    probes: BTreeMap<PeerId, Probe>,
    /// Lifeguard's local health multiplier: 0 is healthy.
    health_score: u32,
    health_changed_at: BootTime,
}

impl FailureDetector {
    /// Records a message from a neighbor. Returns the peers that wait for an indirect probe of it.
    pub fn record_message(&mut self, now: BootTime, peer_id: PeerId) -> Vec<Contact> {
        self.heard_at.insert(peer_id, now);
        let Some(probe) = self.probes.remove(&peer_id) else { return Vec::new() };
        // A reply that used half of its timeout lengthens the timeouts before any sweep starts.
        let slow_reply_time = scale_timeout(SUSPICION_TIMEOUT, self.health_score) / 2;
        if now - probe.started_at >= slow_reply_time && !probe.is_confirmed {
            self.degrade_health(now);
        }
        probe.requesters
    }

    pub fn record_indirect_reply(&mut self, now: BootTime, peer_id: PeerId) {
        if let Some(probe) = self.probes.get_mut(&peer_id) {
            probe.reached_indirectly_at = Some(now);
        }
    }

    pub fn remove_neighbor(&mut self, peer_id: PeerId) {
        self.heard_at.remove(&peer_id);
        self.probes.remove(&peer_id);
    }

    /// Starts a probe whose timeout causes a sweep, or makes the pending one such a probe.
    /// Returns `false` if one is already pending.
    pub fn start_probe(&mut self, now: BootTime, peer_id: PeerId) -> bool {
        let is_new = !self.probes.contains_key(&peer_id);
        self.get_or_start_probe(now, peer_id).is_announced = true;
        is_new
    }

    /// Starts a probe after a connection reset. Returns `false` if one was already repeated for
    /// that reason, so that a connection that is always reset causes no busy loop.
    pub fn record_reset(&mut self, now: BootTime, peer_id: PeerId) -> bool {
        !std::mem::replace(&mut self.get_or_start_probe(now, peer_id).was_reset, true)
    }

    /// Starts a probe of another peer's suspect. Returns `false` if one is already pending.
    pub fn start_confirming_probe(
        &mut self,
        now: BootTime,
        peer_id: PeerId,
        requester: Option<Contact>,
    ) -> bool {
        let is_new = !self.probes.contains_key(&peer_id);
        let probe = self.get_or_start_probe(now, peer_id);
        probe.is_confirmed = true;
        if probe.requesters.len() < MAX_REQUESTER_COUNT {
            probe.requesters.extend(requester.filter(|new| !probe.requesters.contains(new)));
        }
        is_new
    }

    fn get_or_start_probe(&mut self, now: BootTime, peer_id: PeerId) -> &mut Probe {
        self.probes.entry(peer_id).or_insert(Probe {
            started_at: now,
            reached_indirectly_at: None,
            is_suspected: false,
            is_confirmed: false,
            is_announced: false,
            was_reset: false,
            requesters: Vec::new(),
        })
    }

    /// Starts the probes of one tick. Returns every neighbor with a pending probe.
    pub fn start_periodic_probes(&mut self, now: BootTime, adjacent_ids: &[PeerId]) -> Vec<PeerId> {
        let due_ids: Vec<_> = (self.heard_at.iter())
            .filter(|&(peer_id, &heard_at)| {
                let is_adjacent = adjacent_ids.contains(peer_id);
                now - heard_at >= if is_adjacent { ADJACENT_SILENCE } else { BACKGROUND_SILENCE }
            })
            .map(|(&peer_id, _)| peer_id)
            .collect();
        for peer_id in due_ids {
            self.start_probe(now, peer_id);
        }
        self.probes.keys().copied().collect()
    }

    /// Updates the health score once per tick. Silence from every neighbor is a local fault.
    pub fn update_health(&mut self, now: BootTime) {
        if self.heard_at.len() > 2 && self.list_suspects().count() == self.heard_at.len() {
            self.degrade_health(now);
        } else if self.health_score > 0 && now - self.health_changed_at >= HEALTH_DECAY_INTERVAL {
            self.health_score -= 1;
            self.health_changed_at = now;
        }
    }

    /// Excludes `stall`, during which this process did not run, from every pending probe.
    pub fn record_stall(&mut self, now: BootTime, stall: Duration) {
        self.degrade_health(now);
        let extend = |time: BootTime| now.min(time + stall + STALL_RECOVERY_TIME);
        for probe in self.probes.values_mut() {
            probe.started_at = extend(probe.started_at);
            probe.reached_indirectly_at = probe.reached_indirectly_at.map(extend);
        }
    }

    /// Adds a point, at most once per [`SUSPICION_TIMEOUT`], so that one incident counts once.
    fn degrade_health(&mut self, now: BootTime) {
        if self.health_score == 0 || now - self.health_changed_at >= SUSPICION_TIMEOUT {
            self.health_score = MAX_HEALTH_SCORE.min(self.health_score + 1);
            self.health_changed_at = now;
        }
    }

    /// Applies the deadlines up to `now`. The caller removes the failed neighbors.
    pub fn expire_probes(&mut self, now: BootTime, adjacent_ids: &[PeerId]) -> Verdicts {
        let mut verdicts = Verdicts::default();
        for (peer_id, probe) in &mut self.probes {
            if probe.get_deadline(self.health_score) > now {
                continue;
            }
            if probe.is_suspected {
                verdicts.failed_ids.push(*peer_id);
            } else {
                probe.is_suspected = true;
                verdicts.has_new_suspect = true;
                let needs_sweep = probe.is_announced || adjacent_ids.contains(peer_id);
                verdicts.sweep_ids.extend(needs_sweep.then_some(*peer_id));
            }
        }
        verdicts
    }

    pub fn list_suspects(&self) -> impl Iterator<Item = PeerId> {
        self.probes.iter().filter(|(_, probe)| probe.is_suspected).map(|(&peer_id, _)| peer_id)
    }

    pub fn get_health_score(&self) -> u32 {
        self.health_score
    }

    pub fn poll_timeout(&self) -> Option<BootTime> {
        self.probes.values().map(|probe| probe.get_deadline(self.health_score)).min()
    }
}

impl Probe {
    /// Returns when the neighbor becomes suspected or, if it already is, down.
    fn get_deadline(&self, health_score: u32) -> BootTime {
        let scale = |timeout| scale_timeout(timeout, health_score);
        match self.reached_indirectly_at {
            _ if !self.is_suspected => self.started_at + scale(SUSPICION_TIMEOUT),
            Some(reached_at) => {
                (reached_at + scale(FAILURE_TIMEOUT)).min(self.started_at + MAX_INDIRECT_DURATION)
            }
            None if self.is_confirmed => self.started_at + scale(CONFIRMED_FAILURE_TIMEOUT),
            None => self.started_at + scale(FAILURE_TIMEOUT),
        }
    }
}

pub(crate) fn scale_timeout(timeout: Duration, health_score: u32) -> Duration {
    timeout * (2 + health_score) / 2
}
