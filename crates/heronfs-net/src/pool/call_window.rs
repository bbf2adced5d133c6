//! Sans-IO flow control for the calls of one connection.
//!
//! A backlog waits at the caller, where a cancellation is free, and costs the callee nothing.

use std::collections::BTreeMap;
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use heronfs_proto::control::Request;
use heronfs_proto::index::{Consistency, IndexRequest, Query};
use heronfs_proto::{BootTime, RingKey};

/// The unanswered queries of one kind, or lookups. At a round trip of 2 ms this permits 32,000 a
/// second, which is more than one voter answers.
const READ_WINDOW_LENGTH: usize = 64;
/// The unanswered writes to one group. They wait for an fsync, which many can share.
const WRITE_WINDOW_LENGTH: usize = 512;
/// Once a call has waited this long, the newest is sent first. In arrival order, a lasting overload
/// would send each call just before its deadline, and none would complete.
const MAX_FIFO_DELAY: Duration = Duration::from_secs(3);

/// Calls that share a window. A group without a leader therefore delays no other group, and a
/// backlog of opens delays no renewal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum WindowKey {
    /// A relayed lookup waits for further calls, so it must not hold a slot that those need.
    Locate,
    Query(RingKey, Discriminant<Query>, Consistency),
    Write(RingKey),
}

impl WindowKey {
    fn from_request(request: &Request) -> Option<Self> {
        Some(match request {
            Request::Locate(_) => Self::Locate,
            Request::Index {
                group, request: IndexRequest::Query { query, consistency }, ..
            } => Self::Query(*group, discriminant(query), *consistency),
            Request::Index { group, .. } => Self::Write(*group),
            Request::RelayQuery(query) | Request::DelegatedQuery { query, .. } => {
                Self::Query(query.group, discriminant(&query.query), query.consistency)
            }
            _ => return None,
        })
    }
}

#[derive(Debug)]
struct Window {
    key: WindowKey,
    /// A cancelled call stays here until its response arrives, because the callee still has it.
    sent_call_ids: Vec<u64>,
    /// By call ID, which increases with the time of arrival.
    waiting_calls: BTreeMap<u64, (BootTime, Request)>,
}

/// Limits the unanswered index requests and lookups of one connection, and queues the others.
#[derive(Debug, Default)]
pub struct CallWindows {
    /// Only those with an unanswered call.
    windows: Vec<Window>,
}

impl CallWindows {
    /// Returns `request` if it may be sent now, and otherwise queues it.
    pub fn admit_call(&mut self, now: BootTime, call_id: u64, request: Request) -> Option<Request> {
        let Some(key) = WindowKey::from_request(&request) else { return Some(request) };
        let Some(window) = self.windows.iter_mut().find(|window| window.key == key) else {
            let (sent_call_ids, waiting_calls) = (vec![call_id], BTreeMap::new());
            self.windows.push(Window { key, sent_call_ids, waiting_calls });
            return Some(request);
        };
        let is_write = matches!(key, WindowKey::Write(_));
        let length = if is_write { WRITE_WINDOW_LENGTH } else { READ_WINDOW_LENGTH };
        if window.sent_call_ids.len() < length {
            window.sent_call_ids.push(call_id);
            return Some(request);
        }
        window.waiting_calls.insert(call_id, (now, request));
        None
    }

    /// Discards the call `call_id` if it is still queued.
    pub fn cancel_call(&mut self, call_id: u64) {
        self.windows.iter_mut().for_each(|window| drop(window.waiting_calls.remove(&call_id)));
    }

    /// Records the response to `call_id`, and returns the queued call that takes its slot. The
    /// time that this call has waited is deducted from its timeout.
    pub fn complete_call(&mut self, now: BootTime, call_id: u64) -> Option<(u64, Request)> {
        let (window_index, slot_index) =
            self.windows.iter().enumerate().find_map(|(index, window)| {
                Some((index, window.sent_call_ids.iter().position(|&id| id == call_id)?))
            })?;
        let Window { sent_call_ids, waiting_calls, .. } = &mut self.windows[window_index];
        let next_call = match waiting_calls.first_key_value() {
            Some((_, (queued_at, _))) if now - *queued_at > MAX_FIFO_DELAY => {
                waiting_calls.pop_last()
            }
            _ => waiting_calls.pop_first(),
        };
        let Some((next_call_id, (queued_at, mut request))) = next_call else {
            sent_call_ids.swap_remove(slot_index);
            if sent_call_ids.is_empty() {
                self.windows.swap_remove(window_index);
            }
            return None;
        };
        sent_call_ids[slot_index] = next_call_id;
        if let Some(timeout) = request.get_timeout_mut() {
            *timeout = timeout.saturating_sub(now - queued_at);
        }
        Some((next_call_id, request))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    fn build_query(group: u64, timeout: Duration) -> Request {
        let request = IndexRequest::from_query(Query::GetSequence);
        Request::Index { group: RingKey(group), request, timeout }
    }

    #[test]
    fn full_window_queues_its_group_only_and_sends_the_newest_first_once_late() {
        let (mut windows, start) = (CallWindows::default(), BootTime::ZERO);
        for call_id in 0..70 {
            let request = windows.admit_call(start, call_id, build_query(1, TIMEOUT));
            assert_eq!(request.is_some(), call_id < 64);
        }
        assert!(windows.admit_call(start, 70, build_query(2, TIMEOUT)).is_some());

        [0, 64].into_iter().for_each(|call_id| windows.cancel_call(call_id));
        let [early, late] = [1, 4].map(Duration::from_secs);
        let expected = (65, build_query(1, TIMEOUT - early));
        assert_eq!(windows.complete_call(start + early, 0), Some(expected));
        assert_eq!(windows.complete_call(start + early, 0), None);
        let expected = (69, build_query(1, TIMEOUT - late));
        assert_eq!(windows.complete_call(start + late, 1), Some(expected));
    }
}
