//! Protected directories. `model.rs` checks which changes they refuse.

use std::time::Duration;

use heronfs_proto::index::*;

use crate::fixture::*;
use crate::snapshots::create_empty_files;

const MINUTE: Duration = Duration::from_secs(60);

pub fn build_protection(directory: &str, after: Duration, until: Option<UnixTime>) -> Mutation {
    Mutation::SetProtection {
        directory: parse_path(directory),
        protection: Some(Protection { after, until }),
    }
}

#[test]
fn protection_can_only_be_strengthened_before_its_until_time() {
    let mut group = Group::create_volume();
    group.put_file("raw/file", 1).unwrap();
    let [until, later] = [10, 20].map(|minutes| Some(group.now.add_duration(minutes * MINUTE)));
    let lift = Mutation::SetProtection { directory: parse_path("raw"), protection: None };
    group.apply_mutation(build_protection("raw", 2 * MINUTE, until)).unwrap();
    group.apply_mutation(build_protection("raw", MINUTE, later)).unwrap();
    group.advance_time(19 * MINUTE);
    let weaker = [(2 * MINUTE, later), (MINUTE, until), (MINUTE, None)];
    let weaker = weaker.map(|(after, until)| build_protection("raw", after, until));
    for outcome in group.apply_batch([&weaker[..], std::slice::from_ref(&lift)].concat()) {
        let error = outcome.unwrap_err();
        assert!(
            matches!(error.get_restriction(), Some(WriteRestriction::ProtectionLocked { .. })),
            "{error}"
        );
    }
    group.advance_time(MINUTE);
    group.put_file("raw/file", 2).unwrap_err();
    group.apply_mutation(lift.clone()).unwrap();
    group.put_file("raw/file", 2).unwrap();
    assert!(matches!(group.apply_mutation(lift), Err(IndexError::InvalidRequest(_))));
}

#[test]
fn protected_file_accepts_its_own_attributes_again_and_no_others() {
    let mut group = Group::create_volume();
    let entry = group.put_file("raw/file", 1).unwrap();
    group.apply_mutation(build_protection("raw", MINUTE, None)).unwrap();
    let path = parse_path("raw/file");
    let check_change =
        |time| group.run_query(Query::CheckChange { path: path.clone(), time }).is_ok();
    assert!(check_change(None) && !check_change(Some(group.now.add_duration(MINUTE))));
    group.advance_time(MINUTE);
    let mut set_mode = |mode| {
        let attributes =
            Attributes { mode: Some(mode), modified: Some(entry.modified), metadata: None };
        group.apply_mutation(Mutation::SetAttributes {
            path: path.clone(),
            condition: Condition::Always,
            attributes,
        })
    };
    assert_eq!(set_mode(entry.mode), Ok(Outcome::Entry(entry.clone())));
    set_mode(0o600).unwrap_err();
    assert_eq!(group.get_entry("raw/file"), Ok(entry));
}

#[test]
fn delete_of_the_last_object_keeps_a_protected_implicit_directory() {
    let mut group = Group::create_volume();
    group.put_file("lab/raw/run/file", 1).unwrap();
    group.apply_mutation(build_protection("lab/raw", MINUTE, None)).unwrap();
    let outcome = group.apply_mutation(build_remove(
        "lab/raw/run/file",
        RemoveMode::Object { is_directory: false },
    ));
    assert_eq!(outcome, Ok(Outcome::Removed { entry_count: 2, is_complete: true }));
    group.get_entry("lab/raw").unwrap();
}

#[test]
fn removal_of_a_tree_above_a_protected_directory_removes_nothing() {
    let mut group = Group::create_volume();
    create_empty_files(&mut group, "lab/", 2000);
    group.put_file("lab/raw/file", 1).unwrap();
    group.apply_mutation(build_protection("lab/raw", MINUTE, None)).unwrap();
    group.apply_mutation(build_remove("lab", RemoveMode::Recursive)).unwrap_err();
    assert_eq!(group.get_usage().file_count, 2001);
}

#[test]
fn protections_above_at_and_below_a_path_are_listed_in_pages() {
    let mut group = Group::create_volume();
    for directory in ["", "a", "a/b", "a/b/c", "a/b.", "a/bc"] {
        group.put_file(format!("{directory}/file").trim_start_matches('/'), 1).unwrap();
        group.apply_mutation(build_protection(directory, MINUTE, None)).unwrap();
    }
    let (mut paths, mut start_after) = (Vec::new(), None);
    while paths.is_empty() || start_after.is_some() {
        let query = Query::ListProtections { path: parse_path("a/b"), start_after, limit: 1 };
        let Ok(Reply::Protections(page)) = group.run_query(query) else {
            panic!("expected a page")
        };
        paths.extend(page.items.iter().map(|directory| directory.path.to_string()));
        start_after = page.next;
    }
    assert_eq!(paths, ["", "a", "a/b", "a/b/c"]);
}
