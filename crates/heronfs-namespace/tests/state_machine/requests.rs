//! Idempotent request IDs.

use std::time::Duration;

use heronfs_proto::index::*;

use crate::fixture::*;

#[test]
fn retry_returns_the_first_outcome_and_changes_nothing() {
    let mut group = Group::create_volume();
    group.put_file("file", 1).unwrap();
    let request_id = group.create_request_id();
    let request = IndexRequest::Mutate {
        request_id,
        mutations: vec![build_remove("file", RemoveMode::File)],
    };
    let first_result = group.apply_request(request.clone());
    let entry = group.put_file("file", 2);

    assert_eq!(group.apply_request(request), first_result);
    assert_eq!(group.apply_request(IndexRequest::Abort(request_id)), first_result);
    assert_eq!(group.get_entry("file"), entry);
}

#[test]
fn repeated_begin_returns_the_same_blobs_and_allocates_none() {
    let group = Group::create_volume();
    let begin_upload = |nonce| {
        let request = UploadRequest::Begin { blob_count: 1, expected_bytes: 0, nonce: Some(nonce) };
        match group.apply_request(IndexRequest::Upload(request)) {
            Ok(Reply::Uploads { blob_ids, .. }) => blob_ids[0],
            other => panic!("expected an upload, got {other:?}"),
        }
    };
    let blob_id = begin_upload(71);
    assert_eq!(begin_upload(71), blob_id);
    assert_eq!(begin_upload(72).sequence, blob_id.sequence + 1);
}

#[test]
fn aborted_request_is_never_applied() {
    let mut group = Group::create_volume();
    let request_id = group.create_request_id();
    assert_eq!(group.apply_request(IndexRequest::Abort(request_id)), Err(IndexError::Aborted));
    let mutations = vec![build_commit("file", Content::default())];
    assert_eq!(
        group.apply_request(IndexRequest::Mutate { request_id, mutations }),
        Err(IndexError::Aborted)
    );
    assert!(group.get_entry("file").is_err());
}

#[test]
fn retry_after_its_outcome_was_discarded_is_not_applied_again() {
    let mut group = Group::create_volume();
    group.put_file("file", 1).unwrap();
    let request_id = group.create_request_id();
    let request = IndexRequest::Mutate {
        request_id,
        mutations: vec![build_remove("file", RemoveMode::File)],
    };
    let first_result = group.apply_request(request.clone());
    // Each refusal names the path, so these outcomes total 1.5 MB.
    for _ in 0..24 {
        group.apply_batch(vec![build_remove(&"a".repeat(250), RemoveMode::File); 250]);
    }
    assert_eq!(group.apply_request(request.clone()), first_result);

    group.advance_time(Duration::from_mins(10));
    let entry = group.put_file("file", 2);
    assert_eq!(group.apply_request(request), Err(IndexError::RequestExpired));
    assert_eq!(
        group.apply_request(IndexRequest::Abort(request_id)),
        Err(IndexError::RequestExpired)
    );
    assert_eq!(group.get_entry("file"), entry);
}

#[test]
fn request_from_before_a_forced_recovery_has_an_unknown_outcome() {
    let mut group = Group::create_volume();
    let request_id = group.create_request_id();
    group.start_epoch(5, &[]);
    assert_eq!(
        group.apply_request(IndexRequest::Abort(request_id)),
        Err(IndexError::RequestExpired)
    );
}

#[test]
fn oversized_requests_are_refused() {
    let mut group = Group::create_volume();
    let request_id = group.create_request_id();
    let too_long = vec![Mutation::ConfirmRecovery; MAX_BATCH_LENGTH + 1];
    let too_large =
        vec![Mutation::Revoke { name: "a".repeat(MAX_REQUEST_BYTES), ignores_machine: false }];
    for request in [
        IndexRequest::Mutate { request_id, mutations: too_long },
        IndexRequest::Mutate { request_id, mutations: too_large },
        IndexRequest::Upload(UploadRequest::Begin {
            blob_count: u32::MAX,
            expected_bytes: 0,
            nonce: None,
        }),
    ] {
        assert!(matches!(group.apply_request(request), Err(IndexError::LimitExceeded { .. })));
    }
}

/// Applies `build_mutation(0..=limit)`, and checks that only the last is refused, with the limit.
fn assert_count_limit(limit: usize, build_mutation: impl Fn(usize) -> Mutation) {
    let mut group = Group::create_volume();
    let mutations = Vec::from_iter((0..=limit).map(build_mutation));
    let outcomes =
        mutations.chunks(MAX_BATCH_LENGTH).flat_map(|batch| group.apply_batch(batch.to_vec()));
    let refusals = Vec::from_iter(outcomes.filter_map(Result::err).map(|error| error.to_string()));
    let expected_cause = format!("is {}, the limit is {limit}", limit + 1);
    assert!(matches!(&refusals[..], [cause] if cause.ends_with(&expected_cause)), "{refusals:?}");
}

#[test]
fn grants_multipart_uploads_and_metadata_are_refused_beyond_their_limits() {
    let access = heronfs_proto::Access::Read;
    assert_count_limit(MAX_GRANTS, |index| Mutation::Grant { user: index.to_string(), access });
    assert_count_limit(MAX_MULTIPART_UPLOADS as usize, |_| Mutation::CreateMultipart {
        path: parse_path("file"),
        attributes: Attributes::default(),
    });
    let mut group = Group::create_volume();
    let is_accepted = |byte_count| {
        let metadata = Some([("k".repeat(byte_count), String::new())].into());
        let attributes = Attributes { metadata, ..Attributes::default() };
        let destination = parse_path("directory").into();
        group.apply_mutation(Mutation::CreateDirectory { destination, attributes }).is_ok()
    };
    assert_eq!([MAX_METADATA_BYTES, MAX_METADATA_BYTES + 1].map(is_accepted), [true, false]);
}
