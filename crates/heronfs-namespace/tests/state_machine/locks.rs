//! Advisory locks and their sessions.

use std::time::Duration;

use heronfs_proto::index::LockMode::{Exclusive, Shared, Upgrading};
use heronfs_proto::index::*;
use heronfs_proto::{Access, Role};

use crate::fixture::*;

fn open_session(group: &mut Group) -> LockId {
    let node_id = group.get_entry("file").unwrap().node_id();
    match group.apply_mutation(Mutation::OpenLockSession) {
        Ok(Outcome::LockSession(session_id)) => LockId { session_id, node_id },
        other => panic!("expected a session, got {other:?}"),
    }
}

/// Returns a volume with one file, and the lock IDs of `N` sessions for that file.
fn create_group<const N: usize>() -> (Group, [LockId; N]) {
    let mut group = Group::create_volume();
    group.put_file("file", 1).unwrap();
    let lock_ids = [(); N].map(|()| open_session(&mut group));
    (group, lock_ids)
}

fn set_lock(
    group: &mut Group,
    lock_id: LockId,
    mode: impl Into<Option<LockMode>>,
) -> Result<Outcome, IndexError> {
    let sequence = group.create_request_id().sequence;
    group.apply_mutation(Mutation::SetLock { lock_id, mode: mode.into(), sequence })
}

fn find_conflict(group: &Group, node_id: NodeId) -> Option<LockMode> {
    match group.run_query(Query::FindLockConflict { node_id, session_id: None, mode: Exclusive }) {
        Ok(Reply::LockConflict(mode)) => mode,
        other => panic!("expected a lock conflict, got {other:?}"),
    }
}

fn renew_session(group: &Group, lock_id: LockId) -> Result<Reply, IndexError> {
    group.apply_request(IndexRequest::RenewLockSession(lock_id.session_id))
}

fn advance_by_seconds(group: &mut Group, duration: Duration) {
    for _ in 0..duration.as_secs() {
        group.run_maintenance();
        group.now.0 += 1_000_000_000;
    }
}

#[test]
fn locked_nodes_are_listed_within_a_range_and_without_the_own_session() {
    let (mut group, [own, other]) = create_group();
    for (lock_id, number) in [(other, 99), (other, 100), (own, 101), (other, 102), (other, 103)] {
        set_lock(&mut group, LockId { node_id: NodeId(number), ..lock_id }, Shared).unwrap();
    }
    let (first, last, session_id) = (NodeId(100), NodeId(102), Some(own.session_id));
    let reply = group.run_query(Query::ListLockedNodes { first, last, session_id });
    assert_eq!(reply, Ok(Reply::NodeIds(vec![first, last])));
}

#[test]
fn only_a_shared_lock_admits_another_session() {
    for held in [Shared, Upgrading, Exclusive] {
        for requested in [Shared, Upgrading, Exclusive] {
            let (mut group, [first, second]) = create_group();
            set_lock(&mut group, first, held).unwrap();
            let is_compatible = matches!((held, requested), (Shared, Shared | Upgrading));
            let expected = (!is_compatible).then_some(IndexError::Locked(held));
            assert_eq!(set_lock(&mut group, second, requested).err(), expected);
            set_lock(&mut group, first, None).unwrap();
            set_lock(&mut group, second, requested).unwrap();
        }
    }
}

#[test]
fn refused_conversion_keeps_the_lock_and_one_session_can_wait_for_an_upgrade() {
    let (mut group, [first, second, third]) = create_group();
    let group = &mut group;
    set_lock(group, first, Shared).unwrap();
    set_lock(group, second, Shared).unwrap();
    assert_eq!(set_lock(group, first, Exclusive), Err(IndexError::Locked(Shared)));
    set_lock(group, second, Upgrading).unwrap();
    assert_eq!(set_lock(group, second, Exclusive), Err(IndexError::Locked(Shared)));
    assert_eq!(set_lock(group, first, Upgrading), Err(IndexError::Locked(Upgrading)));
    assert_eq!(set_lock(group, third, Shared), Err(IndexError::Locked(Upgrading)));
    set_lock(group, first, None).unwrap();
    set_lock(group, second, Exclusive).unwrap();
    set_lock(group, second, Shared).unwrap();
    set_lock(group, third, Shared).unwrap();
}

#[test]
fn lock_outlasts_versions_and_names_and_reports_the_current_version() {
    let (mut group, [lock_id]) = create_group();
    set_lock(&mut group, lock_id, Shared).unwrap();
    let version = group.put_file("file", 2).unwrap().version;
    group.apply_mutation(build_rename("file", "moved")).unwrap();
    assert_eq!(find_conflict(&group, lock_id.node_id), Some(Shared));
    assert_eq!(set_lock(&mut group, lock_id, Exclusive), Ok(Outcome::LockSet(Some(version))));
    group.apply_mutation(build_remove("moved", RemoveMode::File)).unwrap();
    assert_eq!(find_conflict(&group, lock_id.node_id), Some(Exclusive));
    assert_eq!(set_lock(&mut group, lock_id, Shared), Ok(Outcome::LockSet(None)));
}

#[test]
fn delayed_release_does_not_end_a_later_lock() {
    let (mut group, [lock_id]) = create_group();
    set_lock(&mut group, lock_id, Exclusive).unwrap();
    let release = Mutation::SetLock { lock_id, mode: None, sequence: 0 };
    assert_eq!(group.apply_mutation(release), Err(IndexError::Aborted));
    assert_eq!(find_conflict(&group, lock_id.node_id), Some(Exclusive));
}

#[test]
fn session_without_renewal_loses_all_its_locks_and_cannot_commit() {
    let (mut group, [lock_id]) = create_group();
    // More than one command removes.
    let node_ids = Vec::from_iter((0..1500).map(NodeId));
    for &node_id in &node_ids {
        set_lock(&mut group, LockId { node_id, ..lock_id }, Exclusive).unwrap();
    }
    for _ in 0..3 {
        advance_by_seconds(&mut group, LOCK_SESSION_TIMEOUT);
        renew_session(&group, lock_id).unwrap();
    }
    advance_by_seconds(&mut group, LOCK_SESSION_TIMEOUT + Duration::from_secs(3));
    assert!(node_ids.iter().all(|&node_id| find_conflict(&group, node_id).is_none()));
    assert_eq!(renew_session(&group, lock_id), Err(IndexError::LockLost));
    assert_eq!(set_lock(&mut group, lock_id, Shared), Err(IndexError::LockLost));
    assert_eq!(group.apply_mutation(Mutation::RequireLock(lock_id)), Err(IndexError::LockLost));
}

#[test]
fn expired_lock_is_restored_only_if_no_other_client_has_superseded_it() {
    use IndexError::{LockSuperseded, Locked};
    // The expired mode, the modes that another session sets, a commit, and the expected error.
    let cases: [(_, &[_], _, _); 6] = [
        (Exclusive, &[], false, None),
        (Exclusive, &[], true, Some(LockSuperseded)),
        (Exclusive, &[Some(Shared), None], false, Some(LockSuperseded)),
        (Shared, &[Some(Exclusive), None], false, None),
        (Shared, &[Some(Exclusive)], false, Some(Locked(Exclusive))),
        (Shared, &[], true, Some(LockSuperseded)),
    ];
    for (mode, other_modes, is_changed, expected) in cases {
        let (mut group, [expired_id]) = create_group();
        let version = Some(group.get_entry("file").unwrap().version);
        set_lock(&mut group, expired_id, mode).unwrap();
        advance_by_seconds(&mut group, 2 * LOCK_SESSION_TIMEOUT);
        let [lock_id, other_id] = [(); 2].map(|()| open_session(&mut group));
        for &other_mode in other_modes {
            set_lock(&mut group, other_id, other_mode).unwrap();
        }
        if is_changed {
            group.put_file("file", 2).unwrap();
        }
        let expired_session_id = expired_id.session_id;
        for sequence in 0..2 {
            let mutation =
                Mutation::RestoreLock { lock_id, mode, sequence, expired_session_id, version };
            assert_eq!(group.apply_mutation(mutation).err(), expected, "{mode:?} {other_modes:?}");
        }
        assert_eq!(
            group.apply_mutation(Mutation::RequireLock(lock_id)).is_ok(),
            expected.is_none()
        );
    }
}

#[test]
fn commit_is_applied_only_while_its_required_lock_is_held() {
    let (mut group, [lock_id]) = create_group();
    let batch = vec![Mutation::RequireLock(lock_id), build_commit("file", Content::default())];
    assert_eq!(group.apply_batch(batch.clone()), vec![Err(IndexError::LockLost); 2]);
    assert_eq!(group.get_entry("file").unwrap().size, 1);
    set_lock(&mut group, lock_id, Exclusive).unwrap();
    assert!(group.apply_batch(batch).iter().all(Result::is_ok));
    assert_eq!(group.get_entry("file").unwrap().size, 0);
}

#[test]
fn step_of_the_wall_clock_does_not_end_a_live_lease() {
    let (mut group, [lock_id]) = create_group();
    set_lock(&mut group, lock_id, Exclusive).unwrap();
    for step_hours in [24, -48, 24] {
        group.now.0 += step_hours * 3_600_000_000_000;
        group.run_maintenance();
    }
    advance_by_seconds(&mut group, LOCK_LEASE_DURATION);
    assert_eq!(find_conflict(&group, lock_id.node_id), Some(Exclusive));
}

#[test]
fn forced_recovery_ends_every_session() {
    let (group, [lock_id]) = create_group();
    group.start_epoch(7, &[]);
    assert_eq!(renew_session(&group, lock_id), Err(IndexError::LockLost));
}

#[test]
fn reader_locks_in_a_volume_over_quota_but_only_with_its_own_session() {
    let (mut group, [foreign_id]) = create_group();
    group.apply_mutation(Mutation::SetQuota(Some(0))).unwrap();
    group.apply_mutation(Mutation::Grant { user: "reader".into(), access: Access::Read }).unwrap();
    group.identity = build_identity(Role::User, "reader");
    let lock_id = open_session(&mut group);
    set_lock(&mut group, lock_id, Shared).unwrap();
    renew_session(&group, lock_id).unwrap();
    assert_eq!(set_lock(&mut group, foreign_id, None), Err(IndexError::LockLost));
    group.identity = build_identity(Role::User, "other");
    let expected = Some(IndexError::NoGrant("other".into()));
    assert_eq!(group.apply_mutation(Mutation::OpenLockSession).err(), expected);
    assert_eq!(renew_session(&group, lock_id).err(), expected);
    let query =
        Query::FindLockConflict { node_id: lock_id.node_id, session_id: None, mode: Exclusive };
    assert_eq!(group.run_query(query).err(), expected);
}
