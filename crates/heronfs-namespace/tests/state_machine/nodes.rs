//! Node identities, holds, and the upgrade of a state without identities.

use std::time::Duration;

use heronfs_namespace::{Operation, ReplayRules};
use heronfs_proto::Role;
use heronfs_proto::codec::encode;
use heronfs_proto::index::*;
use heronfs_proto::path::VolumePath;
use redb::{TableDefinition, TableHandle};

use crate::fixture::*;
use crate::splice::keep_blocks;
use crate::storage::export_pages;

fn get_node(group: &Group, node_id: NodeId) -> Result<Reply, IndexError> {
    group.run_query(Query::Stat { path: VolumePath::from_node(node_id), version: None })
}

fn commit_file(
    group: &mut Group,
    path: VolumePath,
    condition: Condition,
) -> Result<Entry, IndexError> {
    let mutation = Mutation::Commit {
        destination: Destination { path, condition, create_parents: true, open_file: None },
        content: build_content(group.begin_upload(), 10),
        attributes: Attributes::default(),
    };
    let Outcome::Entry(entry) = group.apply_mutation(mutation)? else {
        panic!("expected an entry")
    };
    Ok(entry)
}

#[test]
fn append_of_no_bytes_keeps_attributes_that_changed_since_its_base() {
    let mut group = Group::create_volume();
    let base = group.put_file("file", 1).unwrap();
    let attributes = Attributes { mode: Some(0o600), modified: Some(UnixTime(7)), metadata: None };
    let (path, condition) = (VolumePath::from_node(base.node_id()), Condition::Always);
    group
        .apply_mutation(Mutation::SetAttributes { path: path.clone(), condition, attributes })
        .unwrap();
    let condition = Condition::AppendTo(base.version);
    let destination = Destination { path, condition, create_parents: false, open_file: None };
    let (content, attributes) = (build_content(group.begin_upload(), 1), Attributes::default());
    group.apply_mutation(Mutation::Commit { destination, content, attributes }).unwrap();
    let entry = group.get_entry("file").unwrap();
    assert_eq!((entry.mode, entry.modified), (0o600, UnixTime(7)));
}

#[test]
fn anchored_paths_follow_a_renamed_directory() {
    let mut group = Group::create_volume();
    let file = VolumePath::from_node(group.put_file("current/out", 1).unwrap().node_id());
    let directory = VolumePath::from_node(group.get_entry("current").unwrap().node_id());
    group.apply_mutation(build_rename("current", "old/archived")).unwrap();
    let other = group.put_file("current/out", 2).unwrap();

    let entry = commit_file(&mut group, file.clone(), Condition::Always).unwrap();
    assert_eq!(group.get_entry("old/archived/out"), Ok(entry));
    let entry = commit_file(&mut group, directory.join("log").unwrap(), Condition::Absent).unwrap();
    assert_eq!(group.get_entry("old/archived/log"), Ok(entry));

    let destination = directory.join("loop").unwrap().into();
    assert_eq!(
        group.apply_mutation(Mutation::Rename { source: parse_path("old"), destination }),
        Err(IndexError::MoveIntoItself("/data/old".into()))
    );

    let (path, mode) = (directory.clone(), RemoveMode::Recursive);
    group
        .apply_mutation(Mutation::Remove {
            path,
            condition: Condition::Always,
            mode,
            command_id: None,
        })
        .unwrap();
    for path in [file, directory.join("log").unwrap()] {
        let expected = Err(IndexError::NoSuchNode(path.anchor()));
        assert_eq!(commit_file(&mut group, path, Condition::Always), expected);
    }
    assert_eq!(group.get_entry("current/out"), Ok(other));
}

#[test]
fn commit_keeps_the_node_and_a_rename_over_it_does_not() {
    let mut group = Group::create_volume();
    let first = group.put_file("file", 1).unwrap();
    let path = VolumePath::from_node(first.node_id());
    group.now.0 += 1;
    let attributes = Attributes { mode: Some(0o700), ..Attributes::default() };
    let condition = Condition::Always;
    group
        .apply_mutation(Mutation::SetAttributes { path: path.clone(), condition, attributes })
        .unwrap();
    assert_eq!(group.get_entry("file").unwrap().changed(), group.now);

    let second = commit_file(&mut group, path, Condition::Version(first.version)).unwrap();
    assert_eq!((second.node_id(), second.mode), (first.node_id(), 0o700));
    assert_eq!(group.get_version_status(first.version), VersionStatus::Retained);

    let other = group.put_file("other", 1).unwrap();
    group.apply_mutation(build_rename("other", "file")).unwrap();
    assert_eq!(group.get_entry("file").unwrap().node_id(), other.node_id());
    assert_eq!(get_node(&group, first.node_id()), Err(IndexError::NoSuchNode(first.node_id())));
}

#[test]
fn version_extends_earlier_ones_until_other_content_intervenes() {
    let mut group = Group::create_volume();
    let mut versions = vec![group.put_file("file", 1).unwrap()];
    for build_condition in
        [Condition::AppendTo, Condition::Version, Condition::AppendTo, Condition::AppendTo]
    {
        let condition = build_condition(versions.last().unwrap().version);
        versions.push(commit_file(&mut group, parse_path("file"), condition).unwrap());
    }
    let list_extended =
        |index: usize| Vec::from_iter(versions.iter().map(|older| versions[index].extends(older)));
    assert_eq!(list_extended(1), [true, true, false, false, false]);
    assert_eq!(list_extended(4), [false, false, true, true, true]);

    let [first, identical, different] = [1, 1, 2].map(|hash_index| {
        let blake3 = Some(build_hash(hash_index));
        let content = Content { blake3, ..build_content(group.begin_upload(), 5) };
        group.apply_mutation(build_commit("file", content)).unwrap();
        group.get_entry("file").unwrap()
    });
    assert!(identical.extends(&first) && !different.extends(&identical));
}

#[test]
fn hold_keeps_a_discarded_version_for_its_key_until_its_release_or_timeout() {
    for is_released in [true, false] {
        let mut group = Group::create_volume();
        group.apply_mutation(Mutation::SetRetention(Duration::ZERO)).unwrap();
        let Entry { version, blobs, .. } = group.put_file("file", 1).unwrap();
        let hold_id = HoldId { version, nonce: 1 };
        let hold = IndexRequest::Upload(UploadRequest::Hold(hold_id));
        group.apply_request(hold.clone()).unwrap();
        group.apply_mutation(build_remove("file", RemoveMode::File)).unwrap();
        for _ in 0..3 {
            group.advance_time(UPLOAD_TIMEOUT / 2);
            group.apply_request(hold.clone()).unwrap();
        }
        assert_eq!(group.get_version_status(version), VersionStatus::Retained);
        assert_eq!(group.get_blob_status(blobs[0].blob_id), BlobStatus::Live);
        let owner = std::mem::replace(&mut group.identity, build_identity(Role::Admin, "other"));
        assert_eq!(group.get_version_status(version), VersionStatus::Dead);

        group.identity = owner;
        if is_released {
            group.apply_request(IndexRequest::Upload(UploadRequest::Release(hold_id))).unwrap();
        } else {
            group.advance_time(UPLOAD_TIMEOUT);
        }
        assert_eq!(group.get_version_status(version), VersionStatus::Dead);
        assert_eq!(group.get_blob_status(blobs[0].blob_id), BlobStatus::Dead);
    }
}

#[test]
fn format_2_request_stores_an_entry_without_a_history() {
    assert_eq!(
        encode(&[NodeHistory::Created, NodeHistory::CreatedImplicitly]),
        encode(&[false, true])
    );
    let mut group = Group::create_volume();
    let mutations = vec![
        build_commit("a/file", Content::default()),
        build_commit("a/file", Content::default()),
        build_rename("a/file", "b/file"),
    ];
    let request = IndexRequest::Mutate { request_id: group.create_request_id(), mutations };
    let identity = group.identity.clone();
    let operation = Operation::Request { identity, request };
    group.apply_command(&group.build_command(ReplayRules::FORMAT_2, operation)).unwrap();
    assert_eq!(group.get_entry("b/file").unwrap().history, NodeHistory::Created);
    assert_eq!(group.get_entry("").unwrap().history, NodeHistory::Created);
}

#[test]
fn state_of_an_earlier_release_derives_the_missing_records() {
    const DERIVED_RECORD_TAGS: [u8; 3] = [20, 21, 24];
    let [complete, upgraded] = [(); 2].map(|()| {
        let mut group = Group::create_volume();
        let base = group.put_file("a/b/c/file", 4 * CHUNK_BYTES).unwrap();
        keep_blocks(&mut group, &base, &[1, 2]).unwrap();
        keep_blocks(&mut group, &base, &[3]).unwrap();
        group
    });
    let transaction = upgraded.database.begin_write().unwrap();
    let table_name = transaction.list_tables().unwrap().next().unwrap().name().to_owned();
    (transaction.open_table(TableDefinition::<&[u8], &[u8]>::new(&table_name)).unwrap())
        .retain(|key, _| !DERIVED_RECORD_TAGS.contains(&key[0]))
        .unwrap();
    transaction.commit().unwrap();

    let entry = upgraded.get_entry("a/b/c").unwrap();
    assert!(matches!(get_node(&upgraded, entry.node_id()), Err(IndexError::Unavailable(_))));
    upgraded.run_maintenance();
    assert_eq!(get_node(&upgraded, entry.node_id()), Ok(Reply::Entry(entry)));
    assert_eq!(export_pages(&upgraded), export_pages(&complete));
}
