//! Snapshots of directories. `model.rs` checks their content and their blobs under random changes.

use std::time::Duration;

use heronfs_proto::index::*;
use heronfs_proto::path::{MAX_PATH_BYTES, MAX_PATH_DEPTH, VolumePath};
use redb::{ReadableDatabase, ReadableTable, TableDefinition};

use crate::fixture::*;

pub fn build_creation(directory: &str, name: &str) -> Mutation {
    Mutation::CreateSnapshot { directory: parse_path(directory), name: name.parse().unwrap() }
}

pub fn build_deletion(directory: &str, name: &str) -> Mutation {
    Mutation::DeleteSnapshot { directory: parse_path(directory), name: name.parse().unwrap() }
}

pub fn list_snapshot_paths(group: &Group, directory: &str, is_recursive: bool) -> Vec<String> {
    let (mut paths, mut start_after) = (Vec::new(), None);
    loop {
        let directory = parse_path(directory);
        let query = Query::ListSnapshots { directory, is_recursive, start_after, limit: 3 };
        let Ok(Reply::Snapshots(page)) = group.run_query(query) else {
            panic!("expected snapshots")
        };
        paths.extend(page.items.iter().map(|snapshot| snapshot.get_path().unwrap().to_string()));
        start_after = page.next;
        if start_after.is_none() {
            return paths;
        }
    }
}

/// Counts the records that exist only for snapshots, by the tags of their keys.
pub fn count_snapshot_records(group: &Group) -> usize {
    let definition = TableDefinition::<&[u8], &[u8]>::new(group.namespace.table_name());
    let table = group.database.begin_read().unwrap().open_table(definition).unwrap();
    table.range([120].as_slice()..[130].as_slice()).unwrap().count()
}

pub fn create_empty_files(group: &mut Group, prefix: &str, file_count: usize) {
    for indexes in Vec::from_iter(0..file_count).chunks(MAX_BATCH_LENGTH) {
        let build = |index| build_commit(&format!("{prefix}{index:05}"), Content::default());
        assert!(group.apply_batch(indexes.iter().map(build).collect()).iter().all(Result::is_ok));
    }
}

pub fn remove_tree(group: &mut Group, path: &str) {
    let removal = build_remove(path, RemoveMode::Recursive);
    while let Outcome::Removed { is_complete: false, .. } =
        group.apply_mutation(removal.clone()).unwrap()
    {}
}

fn list_paths(group: &Group, directory: &str, is_recursive: bool) -> Vec<String> {
    let entries = group.list_entries(directory, "", "", is_recursive, 2).unwrap();
    entries.into_iter().map(|listed| listed.path.to_string()).collect()
}

#[test]
fn every_change_of_a_snapshot_is_refused_by_path_and_by_node() {
    let mut group = Group::create_volume();
    group.put_file("run/sub/file", 1).unwrap();
    group.apply_mutation(build_creation("run", "s")).unwrap();
    let anchor = |path| VolumePath::from_node(group.get_entry(path).unwrap().node_id());
    let mut paths = vec![anchor("run/.snap"), anchor("run/.snap/s/sub/file")];
    paths.push(anchor("run/.snap/s/sub").join("new").unwrap());
    paths.extend(
        ["", "/s", "/other", "/s/sub/file", "/s/new/file"]
            .map(|it| parse_path(&format!("run/.snap{it}"))),
    );
    for path in paths {
        let (attributes, condition) = (Attributes::default, Condition::Always);
        let destination = || Destination::from(path.clone());
        let mutations = vec![
            Mutation::Commit {
                destination: destination(),
                content: Content::default(),
                attributes: attributes(),
            },
            Mutation::CreateDirectory { destination: destination(), attributes: attributes() },
            Mutation::CreateSymlink {
                destination: destination(),
                target: "a".into(),
                attributes: attributes(),
            },
            Mutation::Rename { source: parse_path("run/sub/file"), destination: destination() },
            Mutation::Rename { source: path.clone(), destination: parse_path("moved").into() },
            Mutation::SetAttributes { path: path.clone(), condition, attributes: attributes() },
            Mutation::Remove {
                path: path.clone(),
                condition,
                mode: RemoveMode::Recursive,
                command_id: None,
            },
            Mutation::CreateMultipart { path: path.clone(), attributes: attributes() },
            Mutation::CreateSnapshot { directory: path.clone(), name: "nested".parse().unwrap() },
        ];
        for outcome in group.apply_batch(mutations) {
            let error = outcome.unwrap_err();
            assert!(
                matches!(error.get_restriction(), Some(WriteRestriction::Snapshot(_))),
                "{path}: {error}"
            );
        }
    }
    assert_eq!(list_paths(&group, "", true), ["run", "run/sub", "run/sub/file"]);
    assert_eq!(
        list_paths(&group, "run/.snap", true),
        ["run/.snap/s", "run/.snap/s/sub", "run/.snap/s/sub/file"]
    );
}

#[test]
fn existing_entry_named_snap_stays_reachable_and_hides_no_snapshot() {
    let mut group = Group::create_volume();
    let real = group.put_file("run/.snap/old/file", 1).unwrap();
    let result = group.apply_mutation(build_creation("run", "old"));
    assert!(matches!(result, Err(IndexError::AlreadyExists(_))), "{result:?}");
    group.apply_mutation(build_creation("run", "s")).unwrap();
    assert_eq!(group.get_entry("run/.snap/old/file").as_ref(), Ok(&real));
    assert_eq!(group.get_entry("run/.snap/s/.snap/old/file").unwrap().blobs, real.blobs);
    group.put_file("run/.snap/new", 1).unwrap();
    group.put_file("run/.snap/s/file", 1).unwrap_err();
    assert_eq!(list_paths(&group, "run/.snap", false), ["run/.snap/new", "run/.snap/old"]);
    remove_tree(&mut group, "run/.snap");
    assert_eq!(list_paths(&group, "run/.snap", false), ["run/.snap/s"]);
}

#[test]
fn snapshot_of_a_removed_directory_keeps_its_name_when_another_arrives() {
    let mut group = Group::create_volume();
    let [original, other] = ["run", "other"].map(|directory| {
        let entry = group.put_file(&format!("{directory}/file"), 1).unwrap();
        let Ok(Outcome::Snapshot(snapshot)) =
            group.apply_mutation(build_creation(directory, "paper"))
        else {
            panic!("expected a snapshot")
        };
        (entry.blobs, format!("paper~{}", snapshot.snapshot_id.0))
    });
    remove_tree(&mut group, "run");
    assert_eq!(list_paths(&group, "run/.snap", false), ["run/.snap/paper"]);
    group.apply_mutation(build_rename("other", "run")).unwrap();
    let alias = format!("run/.snap/{}", other.1);
    assert_eq!(list_snapshot_paths(&group, "run", false), ["run/.snap/paper", &alias]);
    assert_eq!(list_paths(&group, "run/.snap", false), ["run/.snap/paper", &alias]);
    assert_eq!(group.get_entry("run/.snap/paper/file").unwrap().blobs, original.0);
    assert_eq!(group.get_entry(&format!("{alias}/file")).unwrap().blobs, other.0);
    group.apply_mutation(build_creation("run", "paper")).unwrap_err();
    group.apply_mutation(build_deletion("run", &other.1)).unwrap();
    assert_eq!(list_snapshot_paths(&group, "", true), ["run/.snap/paper"]);
}

#[test]
fn numbers_of_a_deleted_snapshot_denote_nothing_in_a_later_one_of_its_name() {
    let mut group = Group::create_volume();
    group.put_file("run/file", 1).unwrap();
    group.apply_mutation(build_creation("run", "s")).unwrap();
    let entry = group.get_entry("run/.snap/s/file").unwrap();
    group.put_file("run/file", 2).unwrap();
    assert_eq!(group.get_version_status(entry.version), VersionStatus::Current);
    group.apply_batch(vec![build_deletion("run", "s"), build_creation("run", "s")]);
    assert_eq!(group.get_version_status(entry.version), VersionStatus::Dead);
    let query = Query::Stat { path: VolumePath::from_node(entry.node_id()), version: None };
    assert_eq!(group.run_query(query), Err(IndexError::NoSuchNode(entry.node_id())));
    for number in [FIRST_SNAPSHOT_NUMBER, u64::MAX - 1, u64::MAX] {
        assert_eq!(group.get_version_status(VersionId(number)), VersionStatus::Dead);
    }
}

#[test]
fn snapshot_stores_records_only_for_the_changes_of_its_own_entries() {
    let mut group = Group::create_volume();
    create_empty_files(&mut group, "run/", 500);
    create_empty_files(&mut group, "other/", 500);
    group.apply_mutation(build_creation("run", "s")).unwrap();
    assert_eq!(count_snapshot_records(&group), 4);
    create_empty_files(&mut group, "run/new-", 500);
    create_empty_files(&mut group, "run/new-", 500);
    remove_tree(&mut group, "other");
    assert_eq!(count_snapshot_records(&group), 4);
    for _ in 0..3 {
        create_empty_files(&mut group, "run/", 10);
    }
    assert_eq!(count_snapshot_records(&group), 4 + 10 * 3);
}

#[test]
fn deletion_of_a_large_snapshot_continues_in_bounded_steps() {
    let mut group = Group::create_volume();
    group.apply_mutation(Mutation::SetRetention(Duration::ZERO)).unwrap();
    create_empty_files(&mut group, "run/", 3000);
    let blob_id = group.put_file("run/last", 1).unwrap().blobs[0].blob_id;
    group.apply_mutation(build_creation("run", "s")).unwrap();
    remove_tree(&mut group, "run");
    let close = Mutation::CloseVolume(group.get_volume_info().volume_id);
    assert!(group.apply_mutation(close.clone()).unwrap_err().to_string().contains("1 snapshots"));
    group.apply_mutation(build_deletion("run", "s")).unwrap();
    assert!(matches!(group.get_entry("run/.snap"), Err(IndexError::NotFound(_))));
    assert_eq!(group.get_blob_status(blob_id), BlobStatus::Live);
    group.run_maintenance();
    assert_eq!(
        (group.get_blob_status(blob_id), count_snapshot_records(&group)),
        (BlobStatus::Dead, 0)
    );
    group.apply_mutation(close).unwrap();
}

#[test]
fn page_of_a_snapshot_skips_a_bounded_number_of_newer_entries() {
    let mut group = Group::create_volume();
    group.put_file("run/sub/old", 1).unwrap();
    group.apply_mutation(build_creation("run", "s")).unwrap();
    create_empty_files(&mut group, "run/sub/new-", 9000);
    let (directory, name_prefix, start_after) =
        (parse_path("run/.snap/s/sub"), String::new(), String::new());
    let query = Query::List { directory, name_prefix, start_after, is_recursive: true, limit: 10 };
    let Ok(Reply::Listing(page)) = group.run_query(query) else { panic!("expected a listing") };
    assert!(page.items.is_empty() && page.next.is_some(), "{page:?}");
    assert_eq!(list_paths(&group, "run/.snap/s", true), ["run/.snap/s/sub", "run/.snap/s/sub/old"]);
}

#[test]
fn quota_discards_retained_versions_but_none_of_a_snapshot() {
    let mut group = Group::create_volume();
    group.apply_mutation(Mutation::SetQuota(Some(3000))).unwrap();
    let [frozen, other] =
        ["run/file", "other"].map(|path| group.put_file(path, 1000).unwrap().blobs[0].blob_id);
    group.apply_batch(vec![build_creation("run", "first"), build_creation("", "second")]);
    assert_eq!(group.get_usage().stored_bytes, 2000);
    group.apply_mutation(build_deletion("", "second")).unwrap();
    remove_tree(&mut group, "run");
    remove_tree(&mut group, "other");
    group.advance_time(2 * MIN_FORCED_RETENTION);
    assert!(matches!(group.put_file("new", 2001), Err(IndexError::QuotaExceeded { .. })));
    group.put_file("new", 2000).unwrap();
    assert_eq!(
        [frozen, other].map(|id| group.get_blob_status(id)),
        [BlobStatus::Live, BlobStatus::Dead]
    );
    group.apply_mutation(build_deletion("run", "first")).unwrap();
    assert_eq!(group.get_usage().stored_bytes, 2000);
}

#[test]
fn snapshot_is_refused_for_an_invalid_name_a_file_or_paths_beyond_the_limits() {
    let mut group = Group::create_volume();
    group.put_file("file", 1).unwrap();
    group.put_file(&vec!["d"; MAX_PATH_DEPTH - 1].join("/"), 1).unwrap();
    let cases = [
        (build_creation("d", "s"), "a path has 257 names"),
        (build_creation("file", "s"), "not a directory"),
        (build_creation("absent", "s"), "not found"),
        (build_creation("", "a~1"), "contains '~'"),
        (build_creation("", &"n".repeat(MAX_SNAPSHOT_NAME_BYTES + 1)), "the limit is 200"),
        (build_deletion("", "s"), "not found"),
    ];
    for (mutation, expected) in cases {
        let message = group.apply_mutation(mutation).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    remove_tree(&mut group, "d/d");
    for index in 0..MAX_SNAPSHOTS / 256 {
        let creations = (0..256).map(|number| build_creation("d", &format!("{index}-{number}")));
        assert!(group.apply_batch(creations.collect()).iter().all(Result::is_ok));
    }
    let result = group.apply_mutation(build_creation("d", "s"));
    assert!(matches!(result, Err(IndexError::LimitExceeded { .. })), "{result:?}");
}

/// Otherwise a writer could make a snapshot unreadable for good, by a rename and a removal.
#[test]
fn rename_is_refused_if_it_takes_a_path_of_a_snapshot_beyond_the_limits() {
    let long_prefix = format!("{}/", "n".repeat(199)).repeat(20);
    let suffix_bytes = format!("/run/.snap/s~{}/sub/file", u64::MAX).len();
    let build_long_path = |byte_count| format!("{long_prefix}{}", "n".repeat(byte_count));
    let free_bytes = MAX_PATH_BYTES - long_prefix.len() - suffix_bytes;
    let build_deep_path = |depth| vec!["d"; depth].join("/");
    for (refused, accepted) in [
        (build_deep_path(MAX_PATH_DEPTH - 4), build_deep_path(MAX_PATH_DEPTH - 5)),
        (build_long_path(free_bytes + 1), build_long_path(free_bytes)),
    ] {
        let mut group = Group::create_volume();
        group.put_file("project/run/sub/file", 1).unwrap();
        group.put_file("other/file", 1).unwrap();
        group.apply_mutation(build_creation("project/run", "s")).unwrap();
        remove_tree(&mut group, "project/run/sub");
        let build_move = |source, path: &str| Mutation::Rename {
            source: parse_path(source),
            destination: Destination { create_parents: true, ..parse_path(path).into() },
        };
        let message = group.apply_mutation(build_move("project", &refused)).unwrap_err();
        assert!(message.to_string().contains("the limit is"), "{message}");
        group.apply_mutation(build_move("project", &accepted)).unwrap();
        remove_tree(&mut group, &accepted);
        group.get_entry(&format!("{accepted}/run/.snap/s/sub/file")).unwrap();
        assert_eq!(list_snapshot_paths(&group, "", true), [format!("{accepted}/run/.snap/s")]);
        group.apply_mutation(build_move("other", &refused)).unwrap();
    }
}
