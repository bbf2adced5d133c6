//! The work of one command or query is bounded, and so is one credential's share of a limit.

use std::time::Duration;

use heronfs_proto::index::*;
use heronfs_proto::{Access, Role};

use crate::fixture::*;
use crate::snapshots::{
    build_creation, build_deletion, count_snapshot_records, create_empty_files, remove_tree,
};

const PART_COUNT: usize = 1000;

/// Stores `count` files in `directory`, which share [`PART_COUNT`] blobs.
fn create_multipart_files(group: &mut Group, directory: &str, count: usize) {
    let blobs = (0..PART_COUNT).flat_map(|_| build_content(group.begin_upload(), 1).blobs);
    let content = Content { blobs: blobs.collect(), ..Content::default() };
    group.apply_mutation(build_commit("source", content)).unwrap();
    for index in 0..count {
        let copy = Mutation::Copy {
            source: parse_path("source"),
            source_version: None,
            destination: parse_path(&format!("{directory}/{index}")).into(),
            attributes: Attributes::default(),
            reader_level: None,
        };
        group.apply_mutation(copy).unwrap();
    }
}

/// Returns the number of pages and of files that `ListPreservedFiles` gives for `directory`.
fn count_preserved_pages(group: &Group, directory: &str) -> (usize, usize) {
    let (mut start_after, mut counts) = (None, (0, 0));
    loop {
        let query = Query::ListPreservedFiles {
            directory: parse_path(directory),
            start_after,
            limit: 1000,
        };
        let Ok(Reply::PreservedFiles(page)) = group.run_query(query) else { panic!("no page") };
        counts = (counts.0 + 1, counts.1 + page.items.len());
        start_after = page.next;
        if start_after.is_none() {
            return counts;
        }
    }
}

#[test]
fn one_command_changes_a_bounded_number_of_references_to_parts() {
    let mut group = Group::create_volume();
    create_multipart_files(&mut group, "objects", 40);
    group.apply_mutation(build_creation("objects", "s")).unwrap();
    let removal = group.apply_mutation(build_remove("objects", RemoveMode::Recursive));
    assert!(matches!(removal, Ok(Outcome::Removed { entry_count: 1..=16, .. })), "{removal:?}");
    remove_tree(&mut group, "objects");

    let purge = Mutation::Purge { path: parse_path("objects"), start_after: None };
    let purge = group.apply_mutation(purge);
    assert!(matches!(purge, Ok(Outcome::Purged { version_count: 1..=16, next: Some(_), .. })));
    let record_count = count_snapshot_records(&group);
    group.apply_mutation(build_deletion("objects", "s")).unwrap();
    assert!(count_snapshot_records(&group) > record_count / 2);

    group.apply_mutation(build_remove("source", RemoveMode::File)).unwrap();
    group.apply_mutation(Mutation::SetRetention(Duration::ZERO)).unwrap();
    group.run_maintenance();
    assert_eq!((group.get_usage().stored_bytes, count_snapshot_records(&group)), (0, 0));
}

#[test]
fn page_of_preserved_files_reads_a_bounded_number_of_records() {
    let mut group = Group::create_volume();
    group.put_file("paper/figure", 1).unwrap();
    group.apply_mutation(build_creation("paper", "first")).unwrap();
    create_empty_files(&mut group, "runs/old/", 2000);
    for index in 0..200 {
        create_empty_files(&mut group, &format!("runs/{index}-"), 1);
        group.apply_mutation(build_creation("", &format!("daily-{index}"))).unwrap();
    }
    remove_tree(&mut group, "runs/old");
    group.put_file("paper/figure", 2).unwrap();
    // A search of every snapshot for each file would end many pages.
    assert_eq!(count_preserved_pages(&group, "paper"), (1, 1));

    // Each of these files has other snapshots of both directories, so no search is shared.
    for index in 0..300 {
        create_empty_files(&mut group, &format!("runs/new/{index}-"), 1);
        for directory in ["", "paper"] {
            group.apply_mutation(build_creation(directory, &format!("hourly-{index}"))).unwrap();
        }
    }
    remove_tree(&mut group, "runs/new");
    let (page_count, file_count) = count_preserved_pages(&group, "paper");
    assert!(page_count > 1 && file_count == 1, "{page_count} pages have {file_count} files");
}

fn begin_uploads(group: &Group, blob_count: u32) -> Result<usize, IndexError> {
    let request = UploadRequest::Begin { blob_count, expected_bytes: 0, nonce: None };
    match group.apply_request(IndexRequest::Upload(request))? {
        Reply::Uploads { blob_ids, .. } => Ok(blob_ids.len()),
        other => panic!("expected uploads, got {other:?}"),
    }
}

#[test]
fn spare_blobs_of_one_credential_leave_pending_uploads_for_itself_and_others() {
    let mut group = Group::create_volume();
    group.apply_mutation(Mutation::Grant { user: "other".into(), access: Access::Write }).unwrap();
    assert_eq!(begin_uploads(&group, 256), Ok(256));
    while begin_uploads(&group, 256).unwrap() > 1 {}
    // Clients that leave no spare continue. Only one that leaves the uploads themselves is refused.
    group.put_file("file", 1).unwrap();
    let error = std::iter::repeat_with(|| begin_uploads(&group, 256)).find_map(Result::err);
    assert!(matches!(error, Some(IndexError::LimitExceeded { .. })), "{error:?}");
    let administrator = std::mem::replace(&mut group.identity, build_identity(Role::User, "other"));
    assert_eq!(begin_uploads(&group, 256), Ok(256));
    group.advance_time(UPLOAD_TIMEOUT + Duration::from_mins(1));
    group.identity = administrator;
    assert_eq!(begin_uploads(&group, 256), Ok(256));
}
