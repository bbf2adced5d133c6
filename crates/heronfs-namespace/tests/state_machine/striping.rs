//! Blobs that store their chunks in another order than that of their content.

use std::time::Duration;

use heronfs_proto::index::*;

use crate::fixture::*;
use crate::splice::keep_blocks;

fn build_striped_content(group: &Group, chunk_count: u32, striped_count: u32) -> Content {
    let mut content = build_content(group.begin_upload(), u64::from(chunk_count) * CHUNK_BYTES);
    content.blobs[0].striping = Striping::from_chunk_count(striped_count);
    content
}

/// Commits 4 striped segments as `edited`.
fn put_striped_file(group: &mut Group) -> Entry {
    group.apply_mutation(build_commit("edited", build_striped_content(group, 256, 256))).unwrap();
    group.get_entry("edited").unwrap()
}

#[test]
fn commit_refuses_the_striping_of_another_length() {
    let mut group = Group::create_volume();
    let result =
        group.apply_mutation(build_commit("file", build_striped_content(&group, 192, 256)));
    assert!(matches!(result, Err(IndexError::InvalidRequest(_))), "{result:?}");
}

#[test]
fn open_returns_the_hashes_of_the_stored_chunks() {
    let mut group = Group::create_volume();
    let blob_id = put_striped_file(&mut group).blobs[0].blob_id;
    for (range, expected) in [(0..u64::MAX, 0..256), (5 * CHUNK_BYTES..6 * CHUNK_BYTES, 65..66)] {
        let query = Query::build_open(parse_path("edited"), None, range);
        let Ok(Reply::Opened(opened)) = group.run_query(query) else { panic!("expected a file") };
        assert_eq!(opened.chunk_hashes, [build_chunk_hashes(blob_id, expected)]);
    }
}

#[test]
fn client_of_level_2_cannot_open_any_part_of_a_striped_blob() {
    let (mut group, path) = (Group::create_volume(), parse_path("edited"));
    let whole = put_striped_file(&mut group);
    let part = keep_blocks(&mut group, &whole, &[1]).unwrap();
    for version in [whole.version, part.version].map(Some) {
        let query = Query::Open { path: path.clone(), version, range: 0..1, reader_level: None };
        assert!(group.run_query(query).unwrap_err().to_string().contains("upgrade the client"));
    }
    assert_eq!(group.run_query(Query::StatOrOpen(path)), Ok(Reply::Entry(part)));
}

#[test]
fn client_of_level_2_can_reuse_a_striped_blob_only_as_a_whole() {
    let mut group = Group::create_volume();
    let whole = put_striped_file(&mut group);
    let part = keep_blocks(&mut group, &whole, &[1]).unwrap();
    let build_copy = |source: &Entry, reader_level| Mutation::Copy {
        source: parse_path("edited"),
        source_version: Some(source.version),
        destination: parse_path("copy").into(),
        attributes: Attributes::default(),
        reader_level,
    };
    let truncation = Mutation::Splice {
        destination: parse_path("edited").into(),
        base: Some(whole.version),
        content: Content::default(),
        slices: vec![BlobSlice { blob_index: 0, offset: 0, length: 128 * CHUNK_BYTES }],
        attributes: Attributes::default(),
        reader_level: None,
    };
    for mutation in [truncation, build_copy(&part, None)] {
        let error = group.apply_mutation(mutation).unwrap_err();
        assert!(error.to_string().contains("upgrade the client"), "{error}");
    }
    group.apply_mutation(build_copy(&whole, None)).unwrap();
    group.apply_mutation(build_copy(&part, part.select_reader_level())).unwrap();
}

#[test]
fn capability_of_an_edit_permits_the_stored_blocks_of_its_slices() {
    let mut group = Group::create_volume();
    group.apply_mutation(Mutation::SetRetention(Duration::ZERO)).unwrap();
    let whole = put_striped_file(&mut group);
    let part = keep_blocks(&mut group, &whole, &[1, 2, 5]).unwrap();
    group.run_maintenance();
    let result = group.run_query(Query::Renew(part.version));
    let mut response = IndexResponse { sequence: 1, result, epochs: None, feature_level: None };
    let restrictions = response.get_capability_mut().unwrap().1.restrictions;
    assert_eq!(restrictions[0].block_ranges, [64..66, 128..129]);
    assert!(matches!(keep_blocks(&mut group, &part, &[64]), Err(IndexError::InvalidRequest(_))));
    keep_blocks(&mut group, &part, &[5]).unwrap();
}

#[test]
fn multipart_object_keeps_the_striping_of_each_part() {
    let (mut group, path) = (Group::create_volume(), parse_path("file"));
    let create = Mutation::CreateMultipart { path: path.clone(), attributes: Default::default() };
    let Ok(Outcome::Multipart(upload_id)) = group.apply_mutation(create) else { panic!() };
    for (part_number, chunk_count) in [(1, 128), (2, 3)] {
        let (path, content) =
            (path.clone(), build_striped_content(&group, chunk_count, chunk_count));
        group
            .apply_mutation(Mutation::CommitPart { path, upload_id, part_number, content })
            .unwrap();
    }
    let (destination, parts) = (path.into(), vec![(1, String::new()), (2, String::new())]);
    let complete = Mutation::CompleteMultipart { destination, upload_id, parts, etag: "a".into() };
    group.apply_mutation(complete).unwrap();
    let stripings = group.get_entry("file").unwrap().blobs.into_iter().map(|blob| blob.striping);
    assert_eq!(Vec::from_iter(stripings), [Striping::from_chunk_count(128), Striping::default()]);
}
