//! Versions that reuse bytes of an earlier version.

use std::time::Duration;

use heronfs_proto::index::*;

use crate::fixture::*;

fn build_splice(base: &Entry, content: Content, slices: &[(usize, u64, u64)]) -> Mutation {
    let build_slice = |&(blob_index, offset, length)| BlobSlice { blob_index, offset, length };
    Mutation::Splice {
        destination: parse_path("file").into(),
        base: Some(base.version),
        content,
        slices: slices.iter().map(build_slice).collect(),
        attributes: Attributes::default(),
        reader_level: base.select_reader_level(),
    }
}

#[test]
fn blob_lives_exactly_while_a_version_uses_part_of_it() {
    let mut group = Group::create_volume();
    group.apply_mutation(Mutation::SetRetention(Duration::ZERO)).unwrap();
    let first = group.put_file("file", 100).unwrap();
    let blob_ids = [first.blobs[0].blob_id, group.begin_upload()];
    let list_statuses = |group: &Group| blob_ids.map(|blob_id| group.get_blob_status(blob_id));
    let slices = [(0, 0, 10), (1, 0, 5), (0, 15, 85)];
    group.apply_mutation(build_splice(&first, build_content(blob_ids[1], 5), &slices)).unwrap();
    let second = group.get_entry("file").unwrap();
    assert_eq!((second.size, group.get_usage().stored_bytes), (100, 105));
    assert_eq!(group.get_version_status(first.version), VersionStatus::Dead);
    assert_eq!(list_statuses(&group), [BlobStatus::Live, BlobStatus::Live]);

    group.apply_mutation(build_splice(&second, Content::default(), &[(1, 1, 4)])).unwrap();
    let slices = vec![BlobSlice { blob_index: 0, offset: 1, length: 4 }];
    assert_eq!(group.get_entry("file").unwrap().kind, EntryKind::SplicedFile { slices });
    assert_eq!(list_statuses(&group), [BlobStatus::Dead, BlobStatus::Live]);

    let result = group.apply_mutation(build_splice(&second, Content::default(), &[(0, 0, 1)]));
    assert!(matches!(result, Err(IndexError::NoSuchVersion { .. })), "{result:?}");
    group.apply_mutation(build_remove("file", RemoveMode::File)).unwrap();
    assert_eq!(list_statuses(&group), [BlobStatus::Dead, BlobStatus::Dead]);
    assert_eq!(group.get_usage().stored_bytes, 0);
}

#[test]
fn invalid_slices_are_refused_and_change_nothing() {
    let mut group = Group::create_volume();
    let (base, blob_id) = (group.put_file("file", 100).unwrap(), group.begin_upload());
    let usage = group.get_usage();
    for slices in [
        &[(1, 0, 5), (0, 0, 0)][..],
        &[(1, 0, 5), (0, 1, 100)],
        &[(1, 0, 5), (0, u64::MAX, 2)],
        &[(1, 0, 5), (2, 0, 1)],
        &[(0, 0, 100)],
        &vec![(1, 0, 1); MAX_SLICES_PER_VERSION + 1],
    ] {
        group.apply_mutation(build_splice(&base, build_content(blob_id, 5), slices)).unwrap_err();
        assert_eq!((group.get_entry("file").unwrap(), group.get_usage()), (base.clone(), usage));
    }
}

#[test]
fn open_returns_the_hashes_of_the_slices_in_its_range() {
    let mut group = Group::create_volume();
    let (base, blob_id) = (group.put_file("file", 9 * CHUNK_BYTES).unwrap(), group.begin_upload());
    let slices = [(0, 0, 5), (0, 7 * CHUNK_BYTES, 5), (1, 0, 5), (0, 3 * CHUNK_BYTES, 5)];
    group.apply_mutation(build_splice(&base, build_content(blob_id, 5), &slices)).unwrap();
    let query = Query::build_open(parse_path("file"), None, 5..u64::MAX);
    let Ok(Reply::Opened(opened)) = group.run_query(query) else { panic!("expected a file") };
    let expected =
        [build_chunk_hashes(base.blobs[0].blob_id, 3..8), build_chunk_hashes(blob_id, 0..1)];
    assert_eq!(opened.chunk_hashes, expected);
}

/// Commits the blocks `indexes` of the first blob of `base` as `edited`.
pub fn keep_blocks(group: &mut Group, base: &Entry, indexes: &[u64]) -> Result<Entry, IndexError> {
    let build_slice =
        |index| BlobSlice { blob_index: 0, offset: index * CHUNK_BYTES, length: CHUNK_BYTES };
    group.apply_mutation(Mutation::Splice {
        destination: parse_path("edited").into(),
        base: Some(base.version),
        content: Content::default(),
        slices: indexes.iter().map(build_slice).collect(),
        attributes: Attributes::default(),
        reader_level: base.select_reader_level(),
    })?;
    group.get_entry("edited")
}

/// Returns the blocks that an open and a renewal of `entry` permit.
fn list_readable_blocks(group: &Group, entry: &Entry) -> Vec<u32> {
    let open = Query::build_open(parse_path("edited"), None, 0..1);
    let [opened, renewed] = [open, Query::Renew(entry.version)].map(|query| {
        let mut response = IndexResponse {
            sequence: 1,
            result: group.run_query(query),
            epochs: None,
            feature_level: None,
        };
        response.get_capability_mut().unwrap().1.restrictions
    });
    assert_eq!(opened, renewed);
    (0..4).filter(|&index| opened.iter().all(|blob| blob.allows_blocks(index..index + 1))).collect()
}

#[test]
fn capability_excludes_the_blocks_that_only_discarded_versions_used() {
    let mut group = Group::create_volume();
    let first = group.put_file("edited", 4 * CHUNK_BYTES).unwrap();
    let second = keep_blocks(&mut group, &first, &[1, 2, 3]).unwrap();
    group.advance_time(Duration::from_mins(10));
    let third = keep_blocks(&mut group, &second, &[1, 3]).unwrap();
    for (retention_minutes, expected) in [(60, &[0, 1, 2, 3][..]), (5, &[1, 2, 3]), (0, &[1, 3])] {
        group
            .apply_mutation(Mutation::SetRetention(Duration::from_mins(retention_minutes)))
            .unwrap();
        group.run_maintenance();
        assert_eq!(list_readable_blocks(&group, &third), expected);
    }
    assert!(matches!(keep_blocks(&mut group, &third, &[2]), Err(IndexError::InvalidRequest(_))));
}

#[test]
fn expiry_of_an_edited_version_raises_the_sequence_number_of_capabilities() {
    let mut group = Group::create_volume();
    group.apply_mutation(Mutation::SetRetention(Duration::from_mins(5))).unwrap();
    let first = group.put_file("edited", 4 * CHUNK_BYTES).unwrap();
    let second = keep_blocks(&mut group, &first, &[1, 2, 3]).unwrap();
    let sequence = group.get_volume_info().sequence;
    group.advance_time(Duration::from_mins(10));
    assert_eq!(list_readable_blocks(&group, &second), [1, 2, 3]);
    assert!(group.get_volume_info().sequence > sequence);
}
