//! Directories, versions and their attributes.

use heronfs_proto::index::*;
use heronfs_proto::path::PathError;

use crate::fixture::*;

#[test]
fn only_one_of_two_conditional_writers_succeeds() {
    let mut group = Group::create_volume();
    let version = group.put_file("file", 1).unwrap().version;
    let destination =
        Destination { condition: Condition::Version(version), ..parse_path("file").into() };
    let commit = Mutation::Commit {
        destination,
        content: Content::default(),
        attributes: Attributes::default(),
    };
    let outcomes = group.apply_batch(vec![commit.clone(), commit]);
    let actual = Some(group.get_entry("file").unwrap().version);
    assert!(outcomes[0].is_ok());
    assert_eq!(
        outcomes[1],
        Err(IndexError::VersionMismatch { path: "/data/file".into(), expected: version, actual })
    );
}

#[test]
fn rename_and_attribute_changes_keep_the_version_current() {
    let mut group = Group::create_volume();
    let version = group.put_file("a/file", 1).unwrap().version;
    group.apply_mutation(build_rename("a", "b/c")).unwrap();
    let attributes = Attributes { mode: Some(0o600), modified: Some(UnixTime(-5)), metadata: None };
    let path = parse_path("b/c/file");
    group
        .apply_mutation(Mutation::SetAttributes {
            path,
            condition: Condition::Version(version),
            attributes,
        })
        .unwrap();
    let entry = group.get_entry("b/c/file").unwrap();
    assert_eq!((entry.version, entry.mode, entry.modified), (version, 0o600, UnixTime(-5)));
    assert_eq!(group.get_version_status(version), VersionStatus::Current);
}

#[test]
fn rename_never_puts_a_descendant_beyond_the_path_limits() {
    let mut group = Group::create_volume();
    group.put_file(&format!("deep/{}", vec!["a"; 255].join("/")), 1).unwrap();
    assert_eq!(
        group.apply_mutation(build_rename("deep", "x/deep")),
        Err(PathError::PathTooDeep(257).into())
    );
    assert!(group.get_entry("x").is_err(), "the refused rename created a parent");

    group.put_file(&format!("long/{}", vec!["a".repeat(254); 16].join("/")), 1).unwrap();
    group.apply_mutation(build_rename("long", "outer/long")).unwrap();
    let result = group.apply_mutation(build_rename("outer", &"b".repeat(12)));
    assert_eq!(result, Err(PathError::PathTooLong(4097).into()));
    group.apply_mutation(build_rename("outer", &"b".repeat(11))).unwrap();
}

#[test]
fn rename_ignores_long_paths_that_no_longer_exist() {
    let mut group = Group::create_volume();
    let (long_path, new_name) = (vec!["a".repeat(254); 16].join("/"), "b".repeat(255));
    for path in [&format!("top/{long_path}"), &format!("top/{}", vec!["c"; 255].join("/"))] {
        group.put_file(path, 1).unwrap();
    }
    group.apply_mutation(build_remove(&format!("top/{long_path}"), RemoveMode::File)).unwrap();
    group.apply_mutation(build_rename("top", &new_name)).unwrap();
    let result = group.apply_mutation(build_rename(&new_name, "x/top"));
    assert_eq!(result, Err(PathError::PathTooDeep(257).into()));
    let result = group.apply_mutation(build_rename(&format!("{new_name}/c"), "c"));
    result.and_then(|_| group.apply_mutation(build_rename(&new_name, "x/top"))).unwrap();
    // The directories of the long path remain.
    let result = group.apply_mutation(build_rename("x", &format!("{new_name}/{new_name}")));
    assert_eq!(result, Err(PathError::PathTooLong(511 + 4 + 15 * 255).into()));
}

#[test]
fn recursive_remove_proceeds_in_bounded_steps() {
    let mut group = Group::create_volume();
    for directory in 0..10 {
        let commits = (0..250)
            .map(|file| build_commit(&format!("top/{directory}/{file}"), Content::default()));
        assert!(group.apply_batch(commits.collect()).iter().all(Result::is_ok));
    }
    let mut entry_counts = Vec::new();
    while group.get_entry("top").is_ok() {
        let Ok(Outcome::Removed { entry_count, is_complete }) =
            group.apply_mutation(build_remove("top", RemoveMode::Recursive))
        else {
            panic!("expected a removal");
        };
        assert_eq!(is_complete, group.get_entry("top").is_err());
        entry_counts.push(entry_count);
    }
    assert_eq!(entry_counts, [1024, 1024, 463]);
}

#[test]
fn removing_an_object_removes_only_implicit_empty_parents() {
    let mut group = Group::create_volume();
    group.put_file("a/b/c/file", 1).unwrap();
    let destination = parse_path("a").into();
    group
        .apply_mutation(Mutation::CreateDirectory {
            destination,
            attributes: Attributes::default(),
        })
        .unwrap();
    group
        .apply_mutation(build_remove("a/b/c/file", RemoveMode::Object { is_directory: false }))
        .unwrap();
    let entries = group.list_entries("", "", "", true, 10).unwrap();
    assert_eq!(entries.iter().map(|item| item.path.as_str()).collect::<Vec<_>>(), ["a"]);
}

#[test]
fn deleted_version_is_listed_and_restored() {
    let mut group = Group::create_volume();
    let entries = [1, 2, 3].map(|length| group.put_file("a/file", length).unwrap());
    group.put_file("a/file2", 4).unwrap();
    group.apply_mutation(build_remove("a", RemoveMode::Recursive)).unwrap();
    let (source, source_version) = (parse_path("a/file"), Some(entries[0].version));
    let destination = source.clone().into();
    group
        .apply_mutation(Mutation::Copy {
            source,
            source_version,
            destination,
            attributes: Attributes::default(),
            reader_level: None,
        })
        .unwrap();
    assert_eq!(group.get_entry("a/file").unwrap().blobs, entries[0].blobs);

    let list_sizes = |path, is_recursive| {
        let (mut sizes, mut start_after) = (Vec::new(), None);
        loop {
            let query =
                Query::ListVersions { path: parse_path(path), is_recursive, start_after, limit: 1 };
            let Ok(Reply::Versions(page)) = group.run_query(query) else {
                panic!("expected versions")
            };
            sizes.extend(page.items.iter().map(|item| (item.entry.size, item.retired.is_some())));
            start_after = page.next;
            if start_after.is_none() {
                return sizes;
            }
        }
    };
    assert_eq!(list_sizes("a/file", false), [(1, false), (3, true), (2, true), (1, true)]);
    assert_eq!(list_sizes("a", true), [(3, true), (2, true), (1, true), (4, true)]);
    let result =
        group.run_query(Query::Stat { path: parse_path("a/file2"), version: source_version });
    assert!(matches!(result, Err(IndexError::NoSuchVersion { .. })), "{result:?}");
}

#[test]
fn marker_that_was_deleted_at_level_1_does_not_return_with_its_directory() {
    let group = &mut Group::create_volume();
    let build_creation = |metadata| Mutation::CreateDirectory {
        destination: parse_path("marker").into(),
        attributes: Attributes { metadata, ..Attributes::default() },
    };
    group.feature_level = heronfs_proto::FeatureLevel::MIN;
    let metadata = [("content-type".to_owned(), "text/plain".to_owned())];
    group.apply_mutation(build_creation(Some(metadata.into()))).unwrap();
    group.put_file("marker/file", 1).unwrap();
    group
        .apply_mutation(build_remove("marker", RemoveMode::Object { is_directory: true }))
        .unwrap();
    group.feature_level = heronfs_proto::FeatureLevel::LEVEL_2;
    group.apply_mutation(build_creation(None)).unwrap();
    assert!(group.get_entry("marker").unwrap().is_plain_directory());
}

#[test]
fn conditions_on_a_marker_hold_although_its_directory_keeps_its_version() {
    let group = &mut Group::create_volume();
    let set_marker = |group: &mut Group, replaces_marker| {
        let metadata = Some([("content-type".to_owned(), "text/plain".to_owned())].into());
        let attributes = Attributes { metadata, ..Attributes::default() };
        let destination = parse_path("tree/marker").into();
        group.apply_mutation(Mutation::SetMarker { destination, replaces_marker, attributes })
    };
    let remove = |group: &mut Group, path, mode| group.apply_mutation(build_remove(path, mode));
    group.put_file("tree/marker/file", 1).unwrap();
    for _ in 0..2 {
        assert!(matches!(set_marker(group, true), Err(IndexError::NotFound(_))));
        let result = remove(group, "tree/marker", RemoveMode::Marker);
        assert!(matches!(result, Err(IndexError::NotFound(_))));
        set_marker(group, false).unwrap();
        assert!(matches!(set_marker(group, false), Err(IndexError::AlreadyExists(_))));
        set_marker(group, true).unwrap();
        remove(group, "tree/marker", RemoveMode::Marker).unwrap();
    }
    set_marker(group, false).unwrap();
    remove(group, "tree/marker/file", RemoveMode::File).unwrap();
    assert!(matches!(remove(group, "tree", RemoveMode::EmptyTree), Err(IndexError::NotEmpty(_))));
}
