//! Uploads, chunk hashes, multipart uploads, retention, quota and reclaim.

use std::time::Duration;

use heronfs_namespace::Operation;
use heronfs_proto::index::*;
use heronfs_proto::{BlobId, VolumeId};

use crate::fixture::*;

fn open_range(group: &Group, range: std::ops::Range<u64>) -> Vec<ChunkHashes> {
    match group.run_query(Query::build_open(parse_path("file"), None, range)) {
        Ok(Reply::Opened(opened)) => opened.chunk_hashes,
        other => panic!("expected a version, got {other:?}"),
    }
}

#[test]
fn hashes_of_a_large_blob_are_appended_and_read_in_pages() {
    let mut group = Group::create_volume();
    let blob_id = group.begin_upload();
    let append =
        IndexRequest::Upload(UploadRequest::AppendHashes(build_chunk_hashes(blob_id, 0..8192)));
    group.apply_request(append.clone()).unwrap();
    group.apply_request(append).unwrap();
    let commit_with = |range, chunk_count| {
        let manifest = BlobManifest {
            key: None,
            striping: Striping::default(),
            chunk_hashes: build_chunk_hashes(blob_id, range),
            length: chunk_count * CHUNK_BYTES,
        };
        build_commit("file", Content { blobs: vec![manifest], ..Content::default() })
    };
    for commit in [commit_with(8192..8999, 9000), commit_with(8256..9000, 9000)] {
        assert!(matches!(group.apply_mutation(commit), Err(IndexError::InvalidRequest(_))));
    }
    group.apply_mutation(commit_with(8192..9000, 9000)).unwrap();

    assert_eq!(open_range(&group, 0..u64::MAX), [build_chunk_hashes(blob_id, 0..64)]);
    assert_eq!(
        open_range(&group, 70 * CHUNK_BYTES - 1..130 * CHUNK_BYTES + 1),
        [build_chunk_hashes(blob_id, 69..131)]
    );
    assert_eq!(
        group.run_query(Query::GetChunkHashes { blob_id, chunk_range: 8190..u32::MAX }),
        Ok(Reply::ChunkHashes(build_chunk_hashes(blob_id, 8190..9000)))
    );
}

#[test]
fn upload_with_an_extended_timeout_outlasts_an_outage_after_any_keep_alive() {
    let mut group = Group::create_volume();
    let blob_id = group.begin_upload();
    let extend_timeout = |extra_timeout_s| {
        IndexRequest::Upload(UploadRequest::ExtendTimeout { blob_id, extra_timeout_s })
    };
    assert!(group.apply_request(extend_timeout(u32::MAX)).is_err());
    group.apply_request(extend_timeout(2 * UPLOAD_TIMEOUT.as_secs() as u32)).unwrap();
    for _ in 0..2 {
        group.advance_time(UPLOAD_TIMEOUT * 2);
        assert_ne!(group.get_blob_status(blob_id), BlobStatus::Dead);
        group.apply_request(IndexRequest::Upload(UploadRequest::KeepAlive(vec![blob_id]))).unwrap();
    }
    group.advance_time(UPLOAD_TIMEOUT * 3);
    assert_eq!(group.get_blob_status(blob_id), BlobStatus::Dead);
}

#[test]
fn writer_paused_past_the_upload_timeout_is_refused() {
    let mut group = Group::create_volume();
    let (active, paused) = (group.begin_upload(), group.begin_upload());
    group.advance_time(UPLOAD_TIMEOUT / 2);
    group.apply_request(IndexRequest::Upload(UploadRequest::KeepAlive(vec![active]))).unwrap();
    group.advance_time(UPLOAD_TIMEOUT / 2);
    assert_eq!(group.get_blob_status(paused), BlobStatus::Dead);
    assert_eq!(
        group.apply_mutation(build_commit("file", build_content(paused, 1))),
        Err(IndexError::UploadExpired(paused))
    );
    group.apply_mutation(build_commit("file", build_content(active, 1))).unwrap();
}

#[test]
fn wall_clock_step_expires_nothing() {
    let mut group = Group::create_volume();
    let version = group.put_file("file", 1).unwrap().version;
    group.put_file("file", 2).unwrap();
    let blob_id = group.begin_upload();
    for days in [365, -730] {
        group.now.0 += days * 86_400_000_000_000;
        group.run_maintenance();
    }
    assert_eq!(group.get_version_status(version), VersionStatus::Retained);
    assert_eq!(group.get_blob_status(blob_id), BlobStatus::Pending);
}

#[test]
fn blob_of_an_unknown_volume_epoch_or_sequence_is_not_dead() {
    let group = Group::create_volume();
    let blob_id = group.begin_upload();
    group.apply_request(IndexRequest::Upload(UploadRequest::Abandon(vec![blob_id]))).unwrap();
    assert_eq!(group.get_blob_status(blob_id), BlobStatus::Dead);
    for unknown in [
        BlobId { volume_id: VolumeId::new("data", 8), ..blob_id },
        BlobId { epoch: 1, ..blob_id },
        BlobId { sequence: blob_id.sequence + 1, ..blob_id },
    ] {
        assert_eq!(group.get_blob_status(unknown), BlobStatus::Unknown);
    }
}

#[test]
fn new_epoch_suspends_reclaim_and_reuses_no_identifier() {
    let (mut lost, mut group) = (Group::create_volume(), Group::create_volume());
    let abandoned = group.begin_upload();
    lost.begin_upload();
    let lost_entry = lost.put_file("file", 1).unwrap();

    group.start_epoch(99, &[]);
    let entry = group.put_file("file", 1).unwrap();
    assert!(entry.version > lost_entry.version);
    assert_eq!(entry.blobs[0].blob_id.epoch, 99);
    group.advance_time(UPLOAD_TIMEOUT);
    assert_eq!(group.get_blob_status(abandoned), BlobStatus::Unknown);
    group.apply_mutation(Mutation::ConfirmRecovery).unwrap();
    assert_eq!(group.get_blob_status(abandoned), BlobStatus::Dead);
    assert_eq!(group.get_blob_status(lost_entry.blobs[0].blob_id), BlobStatus::Unknown);
}

#[test]
fn quota_cuts_retention_oldest_first_but_not_below_one_hour() {
    let mut group = Group::create_volume();
    group.apply_mutation(Mutation::SetQuota(Some(30))).unwrap();
    let versions = [10; 3].map(|length| group.put_file("file", length).unwrap().version);
    let refusal =
        IndexError::QuotaExceeded { quota_bytes: 30, stored_bytes: 30, required_bytes: 5 };
    assert_eq!(group.put_file("new/file", 5), Err(refusal.clone()));
    assert!(group.get_entry("new").is_err(), "the refused write created a parent");
    let begin = UploadRequest::Begin { blob_count: 1, expected_bytes: 5, nonce: None };
    assert_eq!(group.apply_request(IndexRequest::Upload(begin)), Err(refusal));

    group.advance_time(MIN_FORCED_RETENTION);
    group.put_file("new/file", 21).unwrap_err();
    assert_eq!(group.get_usage().retained_version_count, 2, "a refused write discarded a version");
    group.put_file("new/file", 5).unwrap();
    use VersionStatus::{Current, Dead, Retained};
    assert_eq!(
        versions.map(|version| group.get_version_status(version)),
        [Dead, Retained, Current]
    );
    group.apply_mutation(Mutation::ReleaseSpace { bytes: u64::MAX }).unwrap();
    assert_eq!(versions.map(|version| group.get_version_status(version)), [Dead, Dead, Current]);
}

#[test]
fn zero_retention_frees_a_replaced_version_before_the_quota_check() {
    let mut group = Group::create_volume();
    group.apply_batch(vec![Mutation::SetQuota(Some(10)), Mutation::SetRetention(Duration::ZERO)]);
    let replaced = group.put_file("file", 10).unwrap();
    group.put_file("file", 10).unwrap();
    assert_eq!(group.get_blob_status(replaced.blobs[0].blob_id), BlobStatus::Dead);
}

/// Returns the length that the capability permits.
fn reserve_space(group: &Group, blob_id: BlobId, length: u64) -> Result<u64, IndexError> {
    match group.apply_request(IndexRequest::Upload(UploadRequest::Reserve { blob_id, length }))? {
        Reply::LimitedUploads { limit_bytes, .. } => Ok(limit_bytes),
        other => panic!("expected a limited upload, got {other:?}"),
    }
}

#[test]
fn reservations_count_against_the_quota_until_commit_abandonment_or_expiry() {
    const MIB: u64 = 1 << 20;
    let mut group = Group::create_volume();
    group.apply_batch(vec![
        Mutation::SetQuota(Some(10 * MIB)),
        Mutation::SetRetention(Duration::ZERO),
    ]);
    let [committed, abandoned, expired] = [(); 3].map(|()| group.begin_upload());
    assert_eq!(reserve_space(&group, committed, 0), Ok(UNRESERVED_UPLOAD_BYTES));
    assert_eq!(reserve_space(&group, committed, 4 * MIB), Ok(4 * MIB));
    assert_eq!(reserve_space(&group, committed, MIB), Ok(4 * MIB), "a late duplicate");
    assert_eq!(reserve_space(&group, abandoned, 6 * MIB), Ok(6 * MIB));
    for length in [1, u64::MAX] {
        let result = reserve_space(&group, expired, length);
        assert!(matches!(result, Err(IndexError::QuotaExceeded { .. })), "{result:?}");
    }
    assert!(matches!(group.put_file("other", 1), Err(IndexError::QuotaExceeded { .. })));

    group.apply_mutation(build_commit("file", build_content(committed, 3 * MIB))).unwrap();
    assert_eq!(group.get_volume_info().reserved_bytes, 7 * MIB, "the unused 1 MiB stays charged");
    group.apply_request(IndexRequest::Upload(UploadRequest::Abandon(vec![abandoned]))).unwrap();
    assert_eq!(reserve_space(&group, expired, 6 * MIB), Ok(6 * MIB));
    group.advance_time(UPLOAD_TIMEOUT);
    group.apply_mutation(build_remove("file", RemoveMode::File)).unwrap();
    reserve_space(&group, expired, MIB).unwrap();
    assert_eq!(group.get_volume_info().reserved_bytes, 0);
}

fn create_multipart(group: &mut Group) -> MultipartId {
    match group.apply_mutation(Mutation::CreateMultipart {
        path: parse_path("file"),
        attributes: Attributes::default(),
    }) {
        Ok(Outcome::Multipart(upload_id)) => upload_id,
        other => panic!("expected a multipart upload, got {other:?}"),
    }
}

fn commit_part(group: &mut Group, upload_id: MultipartId, part_number: u32) -> BlobId {
    let blob_id = group.begin_upload();
    let content = Content { etag: Some("tag".into()), ..build_content(blob_id, CHUNK_BYTES + 1) };
    group
        .apply_mutation(Mutation::CommitPart {
            path: parse_path("file"),
            upload_id,
            part_number,
            content,
        })
        .unwrap();
    blob_id
}

#[test]
fn completed_multipart_upload_keeps_only_the_listed_parts() {
    let mut group = Group::create_volume();
    let upload_id = create_multipart(&mut group);
    let blob_ids = [3, 1, 1, 2].map(|part_number| commit_part(&mut group, upload_id, part_number));
    let mut complete_with = |parts: &[(u32, &str)]| {
        let parts = parts.iter().map(|&(number, etag)| (number, etag.to_owned())).collect();
        group.apply_mutation(Mutation::CompleteMultipart {
            destination: parse_path("file").into(),
            upload_id,
            parts,
            etag: "all-2".into(),
        })
    };
    assert_eq!(complete_with(&[(3, "tag"), (1, "tag")]), Err(IndexError::InvalidPart(1)));
    assert_eq!(complete_with(&[(1, "tag"), (3, "other")]), Err(IndexError::InvalidPart(3)));
    complete_with(&[(1, "tag"), (3, "tag")]).unwrap();
    assert_eq!(complete_with(&[(1, "tag")]), Err(IndexError::NoSuchMultipartUpload));

    use BlobStatus::{Dead, Live};
    assert_eq!(blob_ids.map(|blob_id| group.get_blob_status(blob_id)), [Live, Dead, Live, Dead]);
    assert_eq!(group.get_usage().stored_bytes, 2 * CHUNK_BYTES + 2);
    let expected = [build_chunk_hashes(blob_ids[2], 1..2), build_chunk_hashes(blob_ids[0], 0..1)];
    assert_eq!(open_range(&group, CHUNK_BYTES..CHUNK_BYTES + 2), expected);
}

#[test]
fn inactive_multipart_upload_expires_with_its_parts() {
    let mut group = Group::create_volume();
    let upload_id = create_multipart(&mut group);
    group.advance_time(UPLOAD_TIMEOUT);
    let blob_id = commit_part(&mut group, upload_id, 1);
    group.advance_time(MULTIPART_TIMEOUT - Duration::from_mins(1));
    assert_eq!(group.get_blob_status(blob_id), BlobStatus::Live);
    group.advance_time(Duration::from_mins(1));
    assert_eq!(group.get_blob_status(blob_id), BlobStatus::Dead);
    assert_eq!(group.get_usage(), Usage::default());
}

#[test]
fn blob_of_a_lost_write_is_reclaimed_after_the_recovery_is_confirmed() {
    let (mut lost, mut group) = (Group::create_volume(), Group::create_volume());
    let [_, kept_id] =
        [&mut lost, &mut group].map(|it| it.put_file("kept", 1).unwrap().blobs[0].blob_id);
    let mut blob_ids = vec![kept_id, lost.put_file("lost", 1).unwrap().blobs[0].blob_id];
    for epoch in [7, 8] {
        lost.start_epoch(epoch, &[]);
        blob_ids.push(lost.put_file("lost", 1).unwrap().blobs[0].blob_id);
    }
    let superseded_epochs = [0, 7].into();
    group.apply_operation(Operation::StartEpoch { epoch: 99, superseded_epochs }).unwrap();
    let list_statuses =
        |group: &Group| Vec::from_iter(blob_ids.iter().map(|id| group.get_blob_status(*id)));
    use BlobStatus::{Dead, Live, Unknown};
    assert_eq!(list_statuses(&group), [Live, Unknown, Unknown, Unknown]);
    group.apply_mutation(Mutation::ConfirmRecovery).unwrap();
    assert_eq!(list_statuses(&group), [Live, Dead, Dead, Unknown]);
}

/// At feature level 1 the predecessor may still run behind a partition, and win in the end.
#[test]
#[should_panic(expected = "the blob is never reclaimed")]
fn blob_of_a_lost_write_is_reclaimed_after_a_recovery_before_finalization() {
    let (mut lost, mut group) = (Group::create_volume(), Group::create_volume());
    let blob_id = lost.put_file("file", 1).unwrap().blobs[0].blob_id;
    group.start_epoch(99, &[]);
    group.apply_mutation(Mutation::ConfirmRecovery).unwrap();
    assert_eq!(group.get_blob_status(blob_id), BlobStatus::Dead, "the blob is never reclaimed");
}

#[test]
fn quota_and_expiry_record_until_when_versions_are_discarded() {
    let mut group = Group::create_volume();
    group.apply_mutation(Mutation::SetQuota(Some(30))).unwrap();
    let times = [10; 3].map(|length| {
        group.advance_time(MIN_FORCED_RETENTION);
        group.put_file("file", length).unwrap().created
    });
    assert_eq!(group.get_volume_info().discarded_until, None);
    group.put_file("other", 5).unwrap();
    assert_eq!(group.get_volume_info().discarded_until, Some(times[1]));
    group.advance_time(group.get_volume_info().retention);
    assert_eq!(group.get_volume_info().discarded_until, Some(times[2]));
}
