//! The keys of blobs, and the replacement of plaintext blobs.

use std::time::Duration;

use heronfs_proto::index::*;
use heronfs_proto::path::VolumePath;
use heronfs_proto::{Access, BlobId, Role};
use redb::{ReadableDatabase, ReadableTable, TableDefinition};

use crate::fixture::*;
use crate::snapshots::{build_creation, build_deletion};

const KEY: BlobKey = BlobKey([0xa7; 32]);

fn build_encrypted_content(group: &Group, length: u64) -> Content {
    let mut content = build_content(group.begin_upload(), length);
    content.blobs[0].key = Some(KEY);
    content
}

fn build_replacement(group: &Group, blob: &BlobExtent) -> (BlobId, Mutation) {
    let manifest = build_encrypted_content(group, blob.length).blobs.remove(0);
    (manifest.chunk_hashes.blob_id, Mutation::ReplaceBlob { blob_id: blob.blob_id, manifest })
}

fn build_copy(source: &str, destination: &str) -> Mutation {
    Mutation::Copy {
        source: parse_path(source),
        source_version: None,
        destination: parse_path(destination).into(),
        attributes: Attributes::default(),
        reader_level: None,
    }
}

fn open_version(group: &Group, version: VersionId) -> Opened {
    match group.run_query(Query::build_open(VolumePath::ROOT, Some(version), 0..u64::MAX)) {
        Ok(Reply::Opened(opened)) => opened,
        other => panic!("expected an opened file, got {other:?}"),
    }
}

fn count_stored_keys(group: &Group) -> usize {
    let definition = TableDefinition::<&[u8], &[u8]>::new(group.namespace.table_name());
    let table = group.database.begin_read().unwrap().open_table(definition).unwrap();
    let records = table.iter().unwrap().map(|record| record.unwrap().1);
    records.filter(|record| record.value().windows(32).any(|bytes| bytes == KEY.0)).count()
}

fn list_plaintext_blobs(group: &Group) -> Vec<BlobExtent> {
    let (mut blobs, mut start_after) = (Vec::new(), None);
    loop {
        let reply =
            group.run_query(Query::ListPlaintextBlobs { start_after, includes_pending: false });
        let Ok(Reply::PlaintextBlobs(page)) = reply else {
            panic!("expected blobs, got {reply:?}")
        };
        blobs.extend(page.items);
        start_after = page.next;
        if start_after.is_none() {
            return blobs;
        }
    }
}

fn assert_old_client_is_refused(group: &Group, path: &str) {
    let path = parse_path(path);
    let query = Query::Open { path: path.clone(), version: None, range: 0..1, reader_level: None };
    assert!(group.run_query(query).unwrap_err().to_string().contains("upgrade the client"));
    assert!(matches!(group.run_query(Query::StatOrOpen(path)), Ok(Reply::Entry(_))));
}

#[test]
fn key_is_stored_once_and_discarded_with_the_last_version() {
    let mut group = Group::create_volume();
    group.apply_mutation(build_commit("file", build_encrypted_content(&group, 10))).unwrap();
    group.apply_mutation(build_copy("file", "copy")).unwrap();
    assert_old_client_is_refused(&group, "copy");
    let version = group.get_entry("copy").unwrap().version;
    for path in ["file", "copy"] {
        group.apply_mutation(build_remove(path, RemoveMode::File)).unwrap();
    }
    assert_eq!(
        (open_version(&group, version).blob_keys, count_stored_keys(&group)),
        (vec![KEY], 1)
    );
    assert_eq!(list_plaintext_blobs(&group), []);
    group.apply_mutation(Mutation::SetRetention(Duration::ZERO)).unwrap();
    group.run_maintenance();
    assert_eq!(count_stored_keys(&group), 0);
}

#[test]
fn one_replacement_converts_every_version_and_changes_nothing_else() {
    let mut group = Group::create_volume();
    let retained = group.put_file("run/file", 10).unwrap();
    group.apply_mutation(build_creation("run", "s")).unwrap();
    group.apply_mutation(build_copy("run/file", "copy")).unwrap();
    group.apply_mutation(build_remove("run/file", RemoveMode::File)).unwrap();
    let [copy, preserved] = ["copy", "run/.snap/s/file"].map(|path| group.get_entry(path).unwrap());
    let (original, usage) = (retained.blobs[0].clone(), group.get_usage());
    assert_eq!(list_plaintext_blobs(&group), retained.blobs);
    let (blob_id, replacement) = build_replacement(&group, &original);
    group.apply_mutation(replacement).unwrap();

    let original_id = Some(original.blob_id);
    let blobs = vec![BlobExtent { blob_id, is_encrypted: true, original_id, ..original.clone() }];
    for entry in [&retained, &copy, &preserved] {
        let opened = open_version(&group, entry.version);
        assert_eq!(opened.entry, Entry { blobs: blobs.clone(), ..entry.clone() });
        assert_eq!(opened.entry.list_original_blobs(), entry.blobs);
        assert_eq!((opened.blob_keys, opened.chunk_hashes[0].blob_id), (vec![KEY], blob_id));
    }
    let (path, start_after, limit) = (VolumePath::ROOT, None, 10);
    let replies = [
        Query::Stat { path: parse_path("copy"), version: None },
        Query::ListVersions { path: path.clone(), is_recursive: true, start_after, limit },
        Query::ListRetiredEntries { path, start_after: None, limit },
    ]
    .map(|query| format!("{:?}", group.run_query(query).unwrap()));
    for text in [format!("{:?}", group.list_entries("", "", "", true, 10))].iter().chain(&replies) {
        assert!(
            text.contains("is_encrypted: true") && !text.contains("is_encrypted: false"),
            "{text}"
        );
    }
    assert_old_client_is_refused(&group, "copy");
    assert_eq!((group.get_usage(), list_plaintext_blobs(&group)), (usage, vec![]));

    for (duration_minutes, status, readable_count) in
        [(59, BlobStatus::Live, 2), (2, BlobStatus::Dead, 1)]
    {
        group.advance_time(Duration::from_secs(60 * duration_minutes));
        assert_eq!(group.get_blob_status(original.blob_id), status);
        let Ok(Reply::Renewed { blob_ids, replacements, .. }) =
            group.run_query(Query::Renew(copy.version))
        else {
            panic!("expected a renewal")
        };
        assert_eq!(blob_ids, [blob_id, original.blob_id][..readable_count]);
        assert_eq!(replacements, [(blobs[0].clone(), KEY)]);
    }
    let Ok(Outcome::Entry(later_copy)) = group.apply_mutation(build_copy("copy", "later")) else {
        panic!("expected an entry")
    };
    assert_eq!(later_copy.blobs, blobs);

    group.apply_mutation(Mutation::SetRetention(Duration::ZERO)).unwrap();
    for path in ["copy", "later"] {
        group.apply_mutation(build_remove(path, RemoveMode::File)).unwrap();
    }
    group.run_maintenance();
    assert_eq!(group.get_blob_status(blob_id), BlobStatus::Live);
    group.apply_mutation(build_deletion("run", "s")).unwrap();
    group.run_maintenance();
    assert_eq!(group.get_blob_status(blob_id), BlobStatus::Dead);
    assert_eq!((group.get_usage().stored_bytes, count_stored_keys(&group)), (0, 0));
}

#[test]
fn overwritten_blocks_stay_unreadable_under_both_ids() {
    let mut group = Group::create_volume();
    let base = group.put_file("file", 4 * CHUNK_BYTES).unwrap();
    let splice = Mutation::Splice {
        destination: parse_path("file").into(),
        base: Some(base.version),
        content: Content::default(),
        slices: vec![BlobSlice { blob_index: 0, offset: CHUNK_BYTES, length: CHUNK_BYTES }],
        attributes: Attributes::default(),
        reader_level: None,
    };
    group.apply_mutation(splice).unwrap();
    group.apply_mutation(Mutation::SetRetention(Duration::from_secs(60))).unwrap();
    group.advance_time(Duration::from_secs(120));
    let (blob_id, replacement) = build_replacement(&group, &base.blobs[0]);
    group.apply_mutation(replacement).unwrap();
    let result = group.run_query(Query::Renew(group.get_entry("file").unwrap().version));
    let mut response = IndexResponse { result, ..IndexError::NotVoter.into() };
    let restrictions = response.get_capability_mut().unwrap().1.restrictions;
    let actual = restrictions.iter().map(|it| (it.blob_id, it.block_ranges[0].clone()));
    assert_eq!(Vec::from_iter(actual), [(blob_id, 1..2), (base.blobs[0].blob_id, 1..2)]);
}

#[test]
fn only_an_administrator_replaces_a_live_plaintext_blob_once_by_an_equal_one() {
    let mut group = Group::create_volume();
    let blob = group.put_file("file", 10).unwrap().blobs.remove(0);
    group.apply_mutation(Mutation::Grant { user: "helga".into(), access: Access::Write }).unwrap();
    let admin = std::mem::replace(&mut group.identity, build_identity(Role::User, "helga"));
    let result = group.apply_mutation(build_replacement(&group, &blob).1);
    assert!(matches!(result, Err(IndexError::RoleDenied(_))), "{result:?}");
    assert!(
        group
            .run_query(Query::ListPlaintextBlobs { start_after: None, includes_pending: false })
            .is_err()
    );
    group.identity = admin;

    let shorter = build_replacement(&group, &BlobExtent::new(blob.blob_id, 9)).1;
    let manifest = build_content(group.begin_upload(), 10).blobs.remove(0);
    for mutation in [shorter, Mutation::ReplaceBlob { blob_id: blob.blob_id, manifest }] {
        assert!(matches!(group.apply_mutation(mutation), Err(IndexError::InvalidRequest(_))));
    }
    let (blob_id, replacement) = build_replacement(&group, &blob);
    group.apply_mutation(replacement).unwrap();
    for blob_id in [blob.blob_id, blob_id, group.begin_upload()] {
        let replacement = build_replacement(&group, &BlobExtent::new(blob_id, 10)).1;
        assert_eq!(group.apply_mutation(replacement), Err(IndexError::NoSuchBlob(blob_id)));
    }

    // The removal precedes the end of the original's retention.
    group.apply_mutation(Mutation::SetRetention(Duration::ZERO)).unwrap();
    group.apply_mutation(build_remove("file", RemoveMode::File)).unwrap();
    group.run_maintenance();
    assert_eq!([blob.blob_id, blob_id].map(|it| group.get_blob_status(it)), [BlobStatus::Dead; 2]);
}
