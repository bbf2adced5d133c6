//! Bounds the connections and the rate of the enrollment endpoint, which anybody can reach.

use std::net::IpAddr;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The limit on concurrent sessions. A further connection is closed before any cryptography.
pub const MAX_ENROLLMENT_SESSIONS: usize = 32;
/// The same for one source address, so that one host cannot exclude the others.
const MAX_SESSIONS_PER_SOURCE: usize = 4;
/// A session counts for at least this long, which limits the rate to 320 a second, and 40 for a source.
const MIN_SESSION_DURATION: Duration = Duration::from_millis(100);

struct Session {
    source: IpAddr,
    started_at: Instant,
    is_finished: bool,
}

/// The sessions that count against the limits.
#[derive(Default)]
pub(super) struct Admission(Mutex<[Option<Session>; MAX_ENROLLMENT_SESSIONS]>);

/// Ends its session when it is dropped.
pub(super) struct SessionPermit<'a> {
    admission: &'a Admission,
    index: usize,
}

impl Admission {
    /// Returns `None` at a limit.
    pub fn admit_session(&self, now: Instant, source: IpAddr) -> Option<SessionPermit<'_>> {
        let mut sessions = self.0.lock();
        for slot in sessions.iter_mut() {
            slot.take_if(|it| it.is_finished && it.started_at + MIN_SESSION_DURATION <= now);
        }
        let source_count = sessions.iter().flatten().filter(|it| it.source == source).count();
        let free_index = sessions.iter().position(Option::is_none);
        let index = free_index.filter(|_| source_count < MAX_SESSIONS_PER_SOURCE)?;
        sessions[index] = Some(Session { source, started_at: now, is_finished: false });
        Some(SessionPermit { admission: self, index })
    }
}

impl Drop for SessionPermit<'_> {
    fn drop(&mut self) {
        if let Some(session) = &mut self.admission.0.lock()[self.index] {
            session.is_finished = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_source(index: usize) -> IpAddr {
        [127, 0, 0, index as u8].into()
    }

    #[test]
    fn open_sessions_are_limited_for_each_source_and_in_total() {
        let (admission, now) = (Admission::default(), Instant::now());
        let admit = |index| admission.admit_session(now, get_source(index));
        let mut permits = Vec::from_iter([0; 100].into_iter().filter_map(admit));
        assert_eq!(permits.len(), MAX_SESSIONS_PER_SOURCE);
        permits.extend((1..100).filter_map(admit));
        assert_eq!(permits.len(), MAX_ENROLLMENT_SESSIONS);
        assert!(admission.admit_session(now + Duration::from_secs(1), get_source(200)).is_none());
    }

    #[test]
    fn rate_of_short_sessions_is_limited() {
        for (source_count, expected_count) in [(1, 40), (200, 320)] {
            let (admission, start) = (Admission::default(), Instant::now());
            let admitted = (0..10_000).filter(|index| {
                let now = start + Duration::from_micros(100 * *index as u64);
                admission.admit_session(now, get_source(index % source_count)).is_some()
            });
            assert_eq!(admitted.count(), expected_count);
        }
    }
}
