//! A client that keeps a lock session and a name, and checks the index's clock while it does.

use std::cell::Cell;
use std::time::Duration;

use heronfs_client::Error;
use heronfs_proto::index::{
    Condition, IndexError, IndexRequest, LOCK_LEASE_DURATION, Mutation, Outcome, Query, Reply,
    ReservationId, UnixTime,
};
use heronfs_proto::path::{Name, VolumePath};

use crate::ClientIo;

const ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// A name outlasts its renewal by this much even if the clocks of most voters step.
const MIN_RESERVATION_TIME: Duration = Duration::from_secs(20);

fn build_reservation(condition: Condition, id: u64) -> Mutation {
    let path = VolumePath::ROOT.join("reserved").expect("the name is valid");
    Mutation::ReserveName { path, condition, reservation_id: ReservationId(id) }
}

/// Runs until `is_stopped`, and returns whether the time of commands has always increased.
///
/// # Panics
/// If the session or the name ends early.
pub(crate) async fn check_timeouts(io: ClientIo, volume: &Name, is_stopped: &Cell<bool>) -> bool {
    let mut is_monotonic = true;
    let (mut session, mut reserved_at, mut previous_time) = (None, None, UnixTime(0));
    let renewal = build_reservation(Condition::Reserved(ReservationId(1)), 1);
    while !is_stopped.get() {
        io.sleep(ROUND_INTERVAL).await;
        let started_at = io.now();
        // Without the name this takes it. With it, this is the attempt of a competitor.
        let id = if reserved_at.is_some() { 2 } else { 1 };
        let _ = io.mutate(volume, build_reservation(Condition::Absent, id)).await;
        match io.mutate(volume, renewal.clone()).await {
            Ok(_) => reserved_at = Some(started_at),
            Err(Error::Index(IndexError::AlreadyExists(_))) => {
                let age = reserved_at.take().map(|time| io.now() - time);
                assert!(age.is_none_or(|age| age >= MIN_RESERVATION_TIME), "a name lasted {age:?}");
            }
            Err(_) => continue,
        }
        if let Ok(Reply::VolumeInfo(info)) = io.query(volume, Query::GetVolumeInfo).await {
            is_monotonic &= info.changed > previous_time;
            previous_time = info.changed;
        }
        let started_at = io.now();
        let Some((session_id, renewed_at)) = session else {
            let outcome = io.mutate(volume, Mutation::OpenLockSession).await;
            if let Ok(Outcome::LockSession(session_id)) = outcome {
                session = Some((session_id, started_at));
            }
            continue;
        };
        match io.call_index(volume, IndexRequest::RenewLockSession(session_id)).await {
            Ok(_) => session = Some((session_id, started_at)),
            Err(Error::Index(IndexError::LockLost)) => {
                let age = io.now() - renewed_at;
                assert!(age >= LOCK_LEASE_DURATION, "a lock session lasted {age:?}");
                session = None;
            }
            Err(_) => {}
        }
    }
    is_monotonic
}
