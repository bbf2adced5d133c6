//! Applies storm control and the optional bandwidth limit to transfers.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::transfer::{Contention, TrafficClass};
use heronfs_proto::{BootTime, ChunkId};
use heronfs_transfer::BlockTraffic;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::host::Interface;
use crate::contention::ContentionMeter;
use crate::repair_rate::{Direction, PullPriority, RepairRateLimiter};

/// The bandwidth limit permits a burst of this duration.
const BANDWIDTH_BURST: Duration = Duration::from_millis(50);
/// A sample that takes longer is discarded. Its time is uncertain, and one inflated rate would
/// raise the capacity estimate for a day.
const MAX_SAMPLE_DURATION: Duration = Duration::from_millis(3);

/// The rate limits of one peer.
pub(super) struct Limiter {
    bandwidth_limit: Option<u64>,
    state: Mutex<LimiterState>,
    waiter_left: Notify,
}

#[derive(Default)]
struct LimiterState {
    /// `None` on loopback, where there is no link to protect.
    link: Option<(Interface, RepairRateLimiter)>,
    contention: ContentionMeter,
    /// The pulls that wait, by direction. The lowest ticket of a class goes first, so that chunks
    /// complete one after the other instead of all at the end.
    waiters: [BTreeSet<PullTicket>; 2],
    ticket_count: u64,
    /// The time at which all granted bytes are sent at the bandwidth limit, by direction.
    next_grant_times: [BootTime; 2],
}

/// The priority of one chunk's pull.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PullTicket {
    priority: PullPriority,
    sequence: u64,
}

/// The measured state of the link.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LinkState {
    pub is_busy: bool,
    pub is_downlink_busy: bool,
    /// In bytes per second.
    pub capacity: f64,
}

struct Waiter<'a> {
    limiter: &'a Limiter,
    direction: Direction,
    ticket: PullTicket,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.limiter.state.lock().waiters[self.direction as usize].remove(&self.ticket);
        self.limiter.waiter_left.notify_waiters();
    }
}

impl LimiterState {
    fn sample_link(&mut self, now: BootTime) -> Option<&mut RepairRateLimiter> {
        let (interface, control) = self.link.as_mut()?;
        if control.needs_sample(now)
            && let Some(counters) = interface.read_counters()
            && BootTime::now() - now < MAX_SAMPLE_DURATION
        {
            control.handle_sample(now, counters);
            self.contention.record_idle_time(now, counters, control.capacity());
        }
        Some(control)
    }
}

impl Limiter {
    pub(super) fn new(bandwidth_limit: Option<u64>) -> Self {
        Self { bandwidth_limit, state: Mutex::default(), waiter_left: Notify::new() }
    }

    /// Selects the interface to measure. A change discards the estimates.
    pub(super) fn set_interface(&self, name: Option<String>) {
        let link = &mut self.state.lock().link;
        if link.as_ref().map(|(interface, _)| interface.name()) != name.as_deref() {
            *link = name.and_then(Interface::open).map(|interface| (interface, Default::default()));
        }
    }

    pub(super) fn measure_link(&self) -> LinkState {
        let mut state = self.state.lock();
        let control = state.sample_link(BootTime::now());
        control.map_or_else(LinkState::default, |control| LinkState {
            is_busy: control.is_link_busy(),
            is_downlink_busy: control.is_downlink_busy(),
            capacity: control.capacity(),
        })
    }

    /// Records `traffic`, and returns the reason if its writer should leave the link to other
    /// traffic. It is always `None` on loopback.
    pub(super) fn measure_contention(&self, traffic: BlockTraffic) -> Option<Contention> {
        let LimiterState { link, contention, .. } = &mut *self.state.lock();
        let (interface, control) = link.as_mut()?;
        let read_counters = || interface.read_counters();
        contention.record_upload(BootTime::now(), traffic, control.capacity(), read_counters)
    }

    /// Returns the traffic other than uploads that fills the link. It is always `None` on loopback.
    pub(super) fn get_other_traffic(&self) -> Option<Contention> {
        let LimiterState { link, contention, .. } = &*self.state.lock();
        link.as_ref().and_then(|_| contention.get_other_traffic(BootTime::now()))
    }

    /// Records that the cache downloads for a long read, so that uploads use other holders.
    pub(super) fn record_local_read(&self) {
        self.state.lock().contention.record_local_read(BootTime::now());
    }

    pub(super) fn issue_ticket(&self, class: TrafficClass, chunk_id: ChunkId) -> PullTicket {
        let mut state = self.state.lock();
        state.ticket_count += 1;
        PullTicket { priority: PullPriority::new(class, chunk_id), sequence: state.ticket_count }
    }

    /// Resolves when the pull of `ticket` may move `byte_count` more bytes.
    pub(super) async fn wait_for_pull(
        &self,
        direction: Direction,
        ticket: PullTicket,
        byte_count: usize,
    ) {
        self.state.lock().waiters[direction as usize].insert(ticket);
        let _waiter = Waiter { limiter: self, direction, ticket };
        loop {
            let waiter_left = self.waiter_left.notified();
            match self.request_pull_bytes(direction, ticket, byte_count) {
                Some(Ok(())) => break,
                Some(Err(delay)) => tokio::time::sleep(delay).await,
                None => waiter_left.await,
            }
        }
        self.wait_for_bandwidth(direction, byte_count).await;
    }

    /// Returns `None` if a pull of the same class waits with a lower ticket.
    fn request_pull_bytes(
        &self,
        direction: Direction,
        ticket: PullTicket,
        byte_count: usize,
    ) -> Option<Result<(), Duration>> {
        let (now, mut state) = (BootTime::now(), self.state.lock());
        let class = ticket.priority.class;
        let previous_ticket = state.waiters[direction as usize].range(..ticket).next_back();
        if previous_ticket.is_some_and(|previous| previous.priority.class == class) {
            return None;
        }
        let control = state.sample_link(now);
        Some(control.map_or(Ok(()), |it| it.request_bytes(now, direction, class, byte_count)))
    }

    /// Resolves when the bandwidth limit permits `byte_count` more bytes.
    pub(super) async fn wait_for_bandwidth(&self, direction: Direction, byte_count: usize) {
        let Some(limit) = self.bandwidth_limit else { return };
        let now = BootTime::now();
        let delay = {
            let next_grant_time = &mut self.state.lock().next_grant_times[direction as usize];
            let duration = Duration::from_secs_f64(byte_count as f64 / limit.max(1) as f64);
            *next_grant_time = now.max(*next_grant_time) + duration;
            (*next_grant_time - now).saturating_sub(BANDWIDTH_BURST)
        };
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }
}
