//! What the index records of the intent of a client: implicit commits, command IDs, markers, renames.

use std::time::Duration;

use heronfs_proto::FeatureLevel;
use heronfs_proto::index::*;
use heronfs_proto::path::VolumePath;

use crate::fixture::*;

fn commit_open_file(group: &mut Group, id: u64, is_implicit: bool) -> Result<Entry, IndexError> {
    let open_file = Some(OpenFileCommit { open_file_id: OpenFileId(id), is_implicit });
    let destination = Destination { open_file, ..parse_path("file").into() };
    let content = build_content(group.begin_upload(), 100);
    group.apply_mutation(Mutation::Commit {
        destination,
        content,
        attributes: Default::default(),
    })?;
    group.get_entry("file")
}

pub fn list_retired_entries(group: &Group) -> Vec<RetiredEntry> {
    let query =
        Query::ListRetiredEntries { path: VolumePath::ROOT, start_after: None, limit: 1000 };
    match group.run_query(query) {
        Ok(Reply::RetiredEntries(page)) => page.items,
        other => panic!("expected retired entries, got {other:?}"),
    }
}

/// Reads pages of 2 renames.
pub fn list_renames(group: &Group, since: UnixTime) -> Vec<RenameRecord> {
    let (mut renames, mut start_after) = (Vec::new(), None);
    loop {
        let reply = group.run_query(Query::ListRenames { since, start_after, limit: 2 });
        let Ok(Reply::Renames(page)) = reply else { panic!("expected renames, got {reply:?}") };
        renames.extend(page.items);
        start_after = page.next;
        if start_after.is_none() {
            return renames;
        }
    }
}

fn list_retained_versions(group: &Group) -> Vec<VersionId> {
    list_retired_entries(group).iter().rev().map(|retired| retired.entry.version).collect()
}

#[test]
fn implicit_commits_of_one_open_file_use_no_quota_and_keep_the_version_before_them() {
    let mut group = Group::create_volume();
    group.apply_mutation(Mutation::SetQuota(Some(200))).unwrap();
    let original = group.put_file("file", 100).unwrap();
    group.advance_time(2 * MIN_FORCED_RETENTION);
    let first = commit_open_file(&mut group, 1, true).unwrap();
    for _ in 0..5 {
        group.advance_time(Duration::from_mins(1));
        commit_open_file(&mut group, 1, true).unwrap();
    }
    let last = commit_open_file(&mut group, 1, false).unwrap();
    assert_eq!(list_retained_versions(&group), [original.version]);
    assert_eq!(group.get_usage().stored_bytes, 200);
    assert_eq!(last.get_first_commit_time(), first.created);
}

#[test]
fn superseded_version_is_readable_for_the_forced_retention() {
    let mut group = Group::create_volume();
    let superseded = commit_open_file(&mut group, 1, true).unwrap();
    commit_open_file(&mut group, 1, true).unwrap();
    group.advance_time(MIN_FORCED_RETENTION - Duration::from_mins(2));
    assert_eq!(group.get_version_status(superseded.version), VersionStatus::Retained);
    assert_eq!(group.get_blob_status(superseded.blobs[0].blob_id), BlobStatus::Live);
    group.advance_time(Duration::from_mins(2));
    assert_eq!(group.get_version_status(superseded.version), VersionStatus::Dead);
    assert_eq!(group.get_blob_status(superseded.blobs[0].blob_id), BlobStatus::Dead);
    assert_eq!(group.get_usage().stored_bytes, 100);
    assert_eq!(group.get_volume_info().discarded_until, None);
}

#[test]
fn implicit_commit_that_an_export_lists_is_retained_like_any_other() {
    for is_replaced_first in [false, true] {
        let mut group = Group::create_volume();
        group.apply_mutation(Mutation::SetQuota(Some(400))).unwrap();
        let earlier = commit_open_file(&mut group, 1, true).unwrap();
        let exported = commit_open_file(&mut group, 1, true).unwrap();
        let sequence = group.get_volume_info().sequence;
        if is_replaced_first {
            commit_open_file(&mut group, 1, true).unwrap();
        }
        group.apply_mutation(Mutation::RetainExported { sequence }).unwrap();
        let later = [(); 8].map(|()| commit_open_file(&mut group, 1, true).unwrap());
        group.advance_time(2 * MIN_FORCED_RETENTION);
        let statuses =
            [&earlier, &exported, &later[0]].map(|it| group.get_blob_status(it.blobs[0].blob_id));
        assert_eq!(statuses, [BlobStatus::Dead, BlobStatus::Live, BlobStatus::Dead]);
        assert_eq!(list_retained_versions(&group)[0], exported.version);
        group.apply_mutation(Mutation::SetRetention(Duration::ZERO)).unwrap();
        group.run_maintenance();
        assert_eq!(group.get_usage().stored_bytes, 100);
    }
}

#[test]
fn open_file_that_fits_the_quota_still_does_after_an_export() {
    for (is_replaced_first, ends_retention) in [(false, false), (true, false), (false, true)] {
        let mut group = Group::create_volume();
        group.apply_mutation(Mutation::SetQuota(Some(150))).unwrap();
        let [.., exported] = [(); 3].map(|()| commit_open_file(&mut group, 1, true).unwrap());
        let sequence = group.get_volume_info().sequence;
        if is_replaced_first {
            commit_open_file(&mut group, 1, true).unwrap();
        }
        group.apply_mutation(Mutation::RetainExported { sequence }).unwrap();
        for _ in 0..5 {
            commit_open_file(&mut group, 1, true).unwrap();
            group.advance_time(MIN_FORCED_RETENTION / 6);
            assert_eq!(list_retained_versions(&group)[0], exported.version);
        }
        if ends_retention {
            group.apply_mutation(Mutation::SetRetention(Duration::ZERO)).unwrap();
        }
        // The quota now charges the version, and discards it like any other.
        group.advance_time(MIN_FORCED_RETENTION / 2);
        commit_open_file(&mut group, 1, true).unwrap();
        group.run_maintenance();
        assert_eq!((list_retained_versions(&group), group.get_usage().stored_bytes), (vec![], 100));
    }
}

#[test]
fn superseded_versions_use_at_most_the_size_of_the_quota() {
    let mut group = Group::create_volume();
    group.apply_mutation(Mutation::SetQuota(Some(250))).unwrap();
    for _ in 0..2 {
        let entries = [(); 6].map(|()| commit_open_file(&mut group, 1, true).unwrap());
        let is_live = |it: Entry| group.get_blob_status(it.blobs[0].blob_id) == BlobStatus::Live;
        assert_eq!(entries.map(is_live), [false, false, false, true, true, true]);
        assert_eq!(group.get_usage().stored_bytes, 100);
        group.advance_time(MIN_FORCED_RETENTION);
    }
}

#[test]
fn explicit_version_and_that_of_another_open_file_are_retained() {
    let mut group = Group::create_volume();
    let explicit = commit_open_file(&mut group, 1, false).unwrap();
    let implicit = commit_open_file(&mut group, 1, true).unwrap();
    // Another writer sees this value in the entry.
    commit_open_file(&mut group, implicit.implicit_writer.unwrap(), false).unwrap();
    assert_eq!(list_retained_versions(&group), [explicit.version, implicit.version]);
}

#[test]
fn copy_of_a_superseded_version_is_charged_and_is_not_implicit() {
    let mut group = Group::create_volume();
    let superseded = commit_open_file(&mut group, 1, true).unwrap();
    let replaced = commit_open_file(&mut group, 1, true).unwrap();
    let copy = Mutation::Copy {
        source: VolumePath::ROOT,
        source_version: Some(superseded.version),
        destination: parse_path("file").into(),
        attributes: Attributes::default(),
        reader_level: None,
    };
    group.apply_mutation(copy).unwrap();
    let copy = group.get_entry("file").unwrap();
    commit_open_file(&mut group, 1, false).unwrap();
    assert_eq!(list_retained_versions(&group), [replaced.version, copy.version]);
    group.advance_time(2 * MIN_FORCED_RETENTION);
    assert_eq!(group.get_usage().stored_bytes, 300);
}

#[test]
fn deleted_marker_of_a_directory_that_stays_is_retained() {
    for is_kept in [false, true] {
        let mut group = Group::create_volume();
        let build_directory = |metadata| Mutation::CreateDirectory {
            destination: parse_path("d").into(),
            attributes: Attributes { metadata, ..Attributes::default() },
        };
        if is_kept {
            group.apply_mutation(build_directory(None)).unwrap();
        }
        group.put_file("d/file", 1).unwrap();
        group.advance_time(Duration::from_mins(1));
        let (pairs, created) = ([("run".to_owned(), "17".to_owned())], group.now);
        group.apply_mutation(build_directory(Some(pairs.clone().into()))).unwrap();
        for _ in 0..2 {
            let mode = RemoveMode::Object { is_directory: true };
            group.apply_mutation(build_remove("d", mode)).unwrap();
        }
        let directory = group.get_entry("d").unwrap();
        assert!(!directory.has_user_metadata());
        let [marker] = &list_retired_entries(&group)[..] else { panic!("expected one record") };
        assert!(marker.retirement.is_marker);
        assert_eq!((marker.entry.node_id(), marker.entry.created), (directory.node_id(), created));
        assert_eq!(marker.entry.metadata.pairs, pairs.into());
        group.apply_mutation(Mutation::SetRetention(Duration::ZERO)).unwrap();
        group.advance_time(Duration::from_mins(1));
        assert_eq!((list_retired_entries(&group), group.get_entry("d")), (vec![], Ok(directory)));
    }
}

#[test]
fn renames_are_listed_after_a_time_from_level_3() {
    for (level, expected) in [(FeatureLevel::LEVEL_2, ""), (FeatureLevel::LEVEL_3, "cde")] {
        let mut group = Group::create_volume();
        group.feature_level = level;
        group.put_file("a", 1).unwrap();
        let since = group.now;
        for (source, destination) in [("a", "b"), ("b", "c"), ("c", "d"), ("d", "e")] {
            group.apply_mutation(build_rename(source, destination)).unwrap();
            group.advance_time(Duration::from_mins(1));
        }
        let renames = list_renames(&group, since);
        assert_eq!(String::from_iter(renames.iter().map(|it| it.destination.as_str())), expected);
    }
}

#[test]
fn change_without_retention_counts_as_a_discard() {
    let mut group = Group::create_volume();
    group.apply_mutation(Mutation::SetRetention(Duration::ZERO)).unwrap();
    group.put_file("a", 1).unwrap();
    for mutation in [build_rename("a", "b"), build_remove("b", RemoveMode::File)] {
        group.advance_time(Duration::from_mins(1));
        group.apply_mutation(mutation).unwrap();
        assert_eq!(group.get_volume_info().discarded_until, Some(group.now));
    }
}

#[test]
fn change_of_the_mode_of_a_directory_is_dated_from_level_3() {
    for level in [FeatureLevel::LEVEL_2, FeatureLevel::LEVEL_3] {
        let mut group = Group::create_volume();
        group.feature_level = level;
        group.put_file("d/file", 1).unwrap();
        group.advance_time(Duration::from_mins(1));
        let expected = (level == FeatureLevel::LEVEL_3).then_some(group.now);
        for mode in [Some(0o700), Some(0o700), None] {
            let attributes = Attributes { mode, ..Attributes::default() };
            let (path, condition) = (parse_path("d"), Condition::Always);
            group.apply_mutation(Mutation::SetAttributes { path, condition, attributes }).unwrap();
            assert_eq!(group.get_entry("d").unwrap().mode_changed, expected);
            group.advance_time(Duration::from_mins(1));
        }
    }
}

#[test]
fn purge_discards_the_superseded_versions_below_its_path_from_level_4() {
    for level in [FeatureLevel::LEVEL_3, FeatureLevel::LEVEL_4] {
        let mut group = Group::create_volume();
        group.feature_level = level;
        let versions = [(); 20].map(|()| commit_open_file(&mut group, 1, true).unwrap().version);
        let mut purge_and_count_readable = |path| {
            let mutation = Mutation::Purge { path: parse_path(path), start_after: None };
            group.apply_mutation(mutation).unwrap();
            let build_query = |&version| Query::build_open(parse_path("file"), Some(version), 0..1);
            versions.iter().filter(|it| group.run_query(build_query(it)).is_ok()).count()
        };
        assert_eq!(purge_and_count_readable("other"), 20);
        let expected_count = if level == FeatureLevel::LEVEL_4 { 1 } else { 20 };
        assert_eq!(purge_and_count_readable(""), expected_count);
    }
}
