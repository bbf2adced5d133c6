use std::collections::BTreeMap;

use LockMode::{Exclusive, Shared, Upgrading};
use proptest::prelude::*;

use super::*;

const FILE: LockTarget = LockTarget::Inode(0);

fn build_lock(holder: LockOwnerId, range: Range<u64>, mode: LockMode) -> Lock {
    Lock { holder, range, mode, inode_number: 1, handle_id: 1, process_id: 1 }
}

fn build_waiter(target: LockTarget, lock: Lock) -> Waiter {
    Waiter { target, lock, can_deadlock: true, is_upgrading: false }
}

proptest! {
    #[test]
    fn table_agrees_with_a_model_of_single_bytes(
        steps in prop::collection::vec((any::<bool>(), 0..3u64, 0..8u64, 1..5u64, 0..3usize), 0..60)
    ) {
        let (mut table, mut model) = (LockTable::default(), BTreeMap::<(LockOwnerId, u64), _>::new());
        for (is_record, owner, start, length, action) in steps {
            let holder = if is_record { LockOwnerId::Record(owner) } else { LockOwnerId::Flock(owner) };
            let range = start..start + length;
            if let Some(&mode) = [Shared, Exclusive].get(action) {
                let has_conflict = model.iter().any(|(&(other, offset), &held)| {
                    other != holder
                        && other.is_record() == is_record
                        && range.contains(&offset)
                        && (held, mode) != (Shared, Shared)
                });
                let lock = build_lock(holder, range.clone(), mode);
                prop_assert_eq!(table.find_conflict(&FILE, &lock).is_some(), has_conflict);
                if !has_conflict {
                    table.insert_lock(&FILE, &lock);
                    model.extend(range.map(|offset| ((holder, offset), mode)));
                }
            } else {
                let has_removed = table.remove_locks(&FILE, &range, |lock| lock.holder == holder);
                let removed_count = range.filter_map(|offset| model.remove(&(holder, offset))).count();
                prop_assert_eq!(has_removed, removed_count > 0);
            }
            prop_assert_eq!(table.get_required_mode(&FILE), model.values().max().copied());
            prop_assert_eq!(table.is_empty(), model.is_empty());
        }
    }
}

#[test]
fn conflict_has_the_merged_or_split_range() {
    let (mut table, holder) = (LockTable::default(), LockOwnerId::Record(1));
    let request = build_lock(LockOwnerId::Record(2), 15..16, Exclusive);
    table.insert_lock(&FILE, &build_lock(holder, 0..10, Shared));
    table.insert_lock(&FILE, &build_lock(holder, 10..20, Shared));
    assert_eq!(table.find_conflict(&FILE, &request), Some(build_lock(holder, 0..20, Shared)));
    table.remove_locks(&FILE, &(5..12), |_| true);
    assert_eq!(table.find_conflict(&FILE, &request), Some(build_lock(holder, 12..20, Shared)));
}

#[test]
fn only_a_cycle_of_record_locks_is_a_deadlock() {
    for build_holder in [LockOwnerId::Record, LockOwnerId::Flock] {
        let mut table = LockTable::default();
        let locks = [0, 1, 2].map(|owner| build_lock(build_holder(owner), WHOLE_FILE, Exclusive));
        for (number, lock) in (0..).zip(&locks) {
            table.insert_lock(&LockTarget::Inode(number), lock);
        }
        for (number, lock) in (1..).zip(&locks[..2]) {
            assert!(!table.would_deadlock(&FILE, &locks[2]));
            table.waiters.insert(number, build_waiter(LockTarget::Inode(number), lock.clone()));
        }
        assert_eq!(table.would_deadlock(&FILE, &locks[2]), build_holder(0).is_record());
    }
}

#[test]
fn upgrading_waiter_raises_the_required_mode_of_its_file() {
    let (mut table, holder) = (LockTable::default(), LockOwnerId::Record(1));
    for target in [FILE, LockTarget::Inode(1)] {
        table.insert_lock(&target, &build_lock(holder, 0..1, Shared));
    }
    let waiter = build_waiter(FILE, build_lock(holder, 0..1, Exclusive));
    table.waiters.insert(0, Waiter { is_upgrading: true, ..waiter });
    assert_eq!(table.get_required_mode(&FILE), Some(Upgrading));
    assert_eq!(table.get_required_mode(&LockTarget::Inode(1)), Some(Shared));
}

#[test]
fn lost_lock_excludes_local_processes_and_requires_no_index_lock() {
    let mut table = LockTable::default();
    let [held, requested] =
        [1, 2].map(|id| build_lock(LockOwnerId::Flock(id), WHOLE_FILE, Exclusive));
    table.insert_lock(&FILE, &held);
    table.mark_lost(&FILE);
    assert_eq!(table.find_conflict(&FILE, &requested), Some(held));
    assert_eq!(table.get_required_mode(&FILE), None);
}
