//! Reservations of names.

use std::time::Duration;

use heronfs_proto::index::*;
use heronfs_proto::path::VolumePath;

use crate::fixture::*;

fn build_reservation(path: &VolumePath, condition: Condition, id: u64) -> Mutation {
    Mutation::ReserveName { path: path.clone(), condition, reservation_id: ReservationId(id) }
}

fn build_conditional_commit(path: &VolumePath, condition: Condition) -> Mutation {
    let destination =
        Destination { path: path.clone(), condition, create_parents: false, open_file: None };
    Mutation::Commit { destination, content: Content::default(), attributes: Attributes::default() }
}

fn build_condition(id: u64) -> Condition {
    Condition::Reserved(ReservationId(id))
}

/// Returns whether `mutation` is applied, or else refused with `AlreadyExists`.
fn try_mutation(group: &mut Group, mutation: Mutation) -> bool {
    let result = group.apply_mutation(mutation);
    assert!(matches!(result, Ok(_) | Err(IndexError::AlreadyExists(_))), "{result:?}");
    result.is_ok()
}

#[test]
fn reservation_is_invisible_and_follows_its_directory() {
    let group = &mut Group::create_volume();
    group.put_file("old/other", 1).unwrap();
    let path =
        VolumePath::from_node(group.get_entry("old").unwrap().node_id()).join("file").unwrap();
    assert!(!try_mutation(
        group,
        build_reservation(&parse_path("old/other"), Condition::Absent, 1)
    ));
    assert!(try_mutation(group, build_reservation(&path, Condition::Absent, 1)));
    group.apply_mutation(build_rename("old", "new")).unwrap();
    assert_eq!(group.list_entries("new", "", "", false, 10).unwrap().len(), 1);
    let other_path = parse_path("new/file");
    assert!(!try_mutation(group, build_reservation(&other_path, Condition::Absent, 2)));
    assert!(!try_mutation(group, build_conditional_commit(&other_path, Condition::Absent)));
    assert!(!try_mutation(group, build_conditional_commit(&other_path, build_condition(2))));
    assert!(try_mutation(group, build_conditional_commit(&path, build_condition(1))));
    group.apply_mutation(build_remove("new/file", RemoveMode::File)).unwrap();
    assert!(!try_mutation(group, build_reservation(&path, build_condition(1), 1)));
    assert!(try_mutation(group, build_reservation(&path, Condition::Absent, 2)));
}

#[test]
fn only_its_owner_releases_a_name_and_a_write_without_exclusion_ignores_it() {
    let (group, path) = (&mut Group::create_volume(), parse_path("file"));
    let build_release =
        |id| Mutation::ReleaseName { path: path.clone(), reservation_id: ReservationId(id) };
    assert!(try_mutation(group, build_reservation(&path, Condition::Absent, 1)));
    assert!(try_mutation(group, build_conditional_commit(&path, Condition::NoEntry)));
    assert!(!try_mutation(group, build_conditional_commit(&path, Condition::NoEntry)));
    assert!(!try_mutation(group, build_conditional_commit(&path, build_condition(1))));
    assert!(!try_mutation(group, build_release(2)));
    assert!(try_mutation(group, build_release(1)));
    group.apply_mutation(build_remove("file", RemoveMode::File)).unwrap();
    assert!(try_mutation(group, build_reservation(&path, Condition::Absent, 2)));
}

#[test]
fn timeout_permits_a_takeover_after_which_the_first_commit_fails() {
    let (group, path) = (&mut Group::create_volume(), parse_path("file"));
    assert!(try_mutation(group, build_reservation(&path, Condition::Absent, 1)));
    group.advance_time(100 * NAME_RESERVATION_TIMEOUT);
    assert!(try_mutation(group, build_reservation(&path, build_condition(1), 1)));
    assert!(!try_mutation(group, build_reservation(&path, Condition::Absent, 2)));
    group.advance_time(NAME_RESERVATION_TIMEOUT);
    assert!(try_mutation(group, build_reservation(&path, Condition::Absent, 2)));
    assert!(try_mutation(group, build_conditional_commit(&path, build_condition(2))));
    group.apply_mutation(build_remove("file", RemoveMode::File)).unwrap();
    assert!(!try_mutation(group, build_conditional_commit(&path, build_condition(1))));
}

#[test]
fn record_of_a_crashed_client_is_discarded() {
    let (group, path) = (&mut Group::create_volume(), parse_path("file"));
    assert!(try_mutation(group, build_reservation(&path, Condition::Absent, 1)));
    group.advance_time(Duration::from_hours(7 * 24));
    assert!(!try_mutation(group, build_conditional_commit(&path, build_condition(1))));
}

#[test]
fn empty_tree_stays_whole_while_it_has_a_file_or_a_reserved_name() {
    let group = &mut Group::create_volume();
    let check_refusal = |group: &mut Group| {
        let result = group.apply_mutation(build_remove("tree", RemoveMode::EmptyTree));
        assert!(matches!(result, Err(IndexError::NotEmpty(_))), "{result:?}");
        group.get_entry("tree/a").unwrap();
    };
    for path in ["tree/a/file", "tree/b/file"] {
        group.put_file(path, 1).unwrap();
    }
    group.apply_mutation(build_remove("tree/a/file", RemoveMode::File)).unwrap();
    check_refusal(group);
    group.apply_mutation(build_remove("tree/b/file", RemoveMode::File)).unwrap();
    assert!(try_mutation(
        group,
        build_reservation(&parse_path("tree/b/new"), Condition::Absent, 1)
    ));
    check_refusal(group);
    group.advance_time(NAME_RESERVATION_TIMEOUT);
    group.apply_mutation(build_remove("tree", RemoveMode::EmptyTree)).unwrap();
    assert_eq!(group.get_usage().directory_count, 0);
}

#[test]
fn directory_with_an_uncommitted_exclusive_file_is_not_empty() {
    let removals =
        [RemoveMode::EmptyDirectory, RemoveMode::Single].map(|mode| build_remove("tree", mode));
    for removal in removals.into_iter().chain([build_rename("other", "tree")]) {
        let group = &mut Group::create_volume();
        for path in ["tree/file", "other/file"] {
            group.put_file(path, 1).unwrap();
        }
        group.apply_mutation(build_remove("tree/file", RemoveMode::File)).unwrap();
        let reserve_name = |group: &mut Group, name: &str| {
            let path = parse_path(&format!("tree/{name}"));
            group.apply_mutation(build_reservation(&path, Condition::Absent, 1)).unwrap();
        };
        reserve_name(group, "lock");
        let result = group.apply_mutation(removal.clone());
        assert!(matches!(result, Err(IndexError::NotEmpty(_))), "{result:?}");
        group.advance_time(NAME_RESERVATION_TIMEOUT);
        reserve_name(group, &format!("{DIRECTORY_RESERVATION_PREFIX}1"));
        group.apply_mutation(removal).unwrap();
    }
}

/// Returns a volume in which all names of the empty directory `new` are reserved with the ID 1.
fn reserve_all_names() -> Group {
    let mut group = Group::create_volume();
    let (destination, attributes) = (parse_path("new").into(), Attributes::default());
    group.apply_mutation(Mutation::CreateDirectory { destination, attributes }).unwrap();
    assert!(try_mutation(&mut group, build_full_reservation(1)));
    group
}

fn build_full_reservation(id: u64) -> Mutation {
    Mutation::ReserveAllNames { directory: parse_path("new"), reservation_id: ReservationId(id) }
}

fn build_full_release(id: u64) -> Mutation {
    Mutation::ReleaseAllNames { directory: parse_path("new"), reservation_id: ReservationId(id) }
}

#[test]
fn reservation_of_all_names_holds_back_other_requests_without_an_outcome() {
    let (group, [pending, other]) = (&mut reserve_all_names(), ["new/a", "new/b"].map(parse_path));
    assert!(!try_mutation(group, build_full_reservation(2)));
    assert!(!try_mutation(group, build_full_release(2)));
    let mutations = [
        build_reservation(&pending, Condition::Absent, 2),
        build_remove("new", RemoveMode::EmptyDirectory),
        build_conditional_commit(&other, Condition::Absent),
    ];
    let requests = mutations.map(|mutation| IndexRequest::Mutate {
        request_id: group.create_request_id(),
        mutations: vec![mutation],
    });
    for request in requests.clone() {
        assert!(matches!(group.apply_request(request), Err(IndexError::Unavailable(_))));
    }
    let random_name = parse_path(&format!("new/{DIRECTORY_RESERVATION_PREFIX}0"));
    assert!(try_mutation(group, build_reservation(&random_name, Condition::Absent, 3)));
    assert!(try_mutation(group, build_reservation(&pending, build_condition(1), 1)));
    assert!(try_mutation(group, build_full_release(1)));
    let results = requests.map(|request| match group.apply_request(request) {
        Ok(Reply::Outcomes(outcomes)) => outcomes[0].is_ok(),
        result => panic!("{result:?}"),
    });
    assert_eq!(results, [false, false, true]);
    assert!(!try_mutation(group, build_full_reservation(2)));
    assert!(try_mutation(group, build_conditional_commit(&pending, build_condition(1))));
    assert!(!try_mutation(
        group,
        build_conditional_commit(&parse_path("new/c"), build_condition(1))
    ));
}

#[test]
fn timeout_of_all_names_fails_only_the_commits_of_the_names_that_were_taken() {
    let (group, [taken, kept]) = (&mut reserve_all_names(), ["new/a", "new/b"].map(parse_path));
    group.advance_time(NAME_RESERVATION_TIMEOUT);
    assert!(try_mutation(group, build_reservation(&taken, Condition::Absent, 2)));
    assert!(!try_mutation(group, build_conditional_commit(&taken, build_condition(1))));
    assert!(try_mutation(group, build_conditional_commit(&kept, build_condition(1))));
    assert!(!try_mutation(group, build_conditional_commit(&kept, build_condition(1))));
}

#[test]
fn batch_cannot_move_a_directory_past_the_reservation_of_its_names() {
    let commit = build_conditional_commit(&parse_path("moved/a"), Condition::Absent);
    let results = reserve_all_names().apply_batch(vec![build_rename("new", "moved"), commit]);
    assert!(matches!(results[..], [Ok(_), Err(IndexError::AlreadyExists(_))]), "{results:?}");
}
