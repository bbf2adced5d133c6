//! Which writes discard retained versions for the quota.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use heronfs_proto::FeatureLevel;
use heronfs_proto::index::*;
use proptest::prelude::*;
use redb::backends::InMemoryBackend;
use redb::{BackendError, Database, StorageBackend};

use crate::fixture::*;

const MIB: u64 = 1 << 20;

/// Returns a volume that retains four discardable files of 2 MiB under a quota of 10 MiB.
fn create_volume_near_quota(feature_level: FeatureLevel) -> Group {
    let mut group = Group::create_volume();
    group.feature_level = feature_level;
    group.apply_mutation(Mutation::SetQuota(Some(10 * MIB))).unwrap();
    for index in 0..4 {
        group.put_file(&format!("removed{index}"), 2 * MIB).unwrap();
        group.apply_mutation(build_remove(&format!("removed{index}"), RemoveMode::File)).unwrap();
    }
    group.advance_time(MIN_FORCED_RETENTION);
    group
}

fn count_retained_versions(group: &Group) -> u64 {
    group.get_usage().retained_version_count
}

fn assert_over_quota<T: std::fmt::Debug>(result: Result<T, IndexError>) {
    assert!(matches!(result, Err(IndexError::QuotaExceeded { .. })), "{result:?}");
}

fn grow_upload_until_refusal(feature_level: FeatureLevel) {
    let mut group = create_volume_near_quota(feature_level);
    let blob_id = group.begin_upload();
    let reserve_space = |length| {
        group.apply_request(IndexRequest::Upload(UploadRequest::Reserve { blob_id, length }))
    };
    reserve_space(9 * MIB).unwrap();
    assert_over_quota(reserve_space(11 * MIB));
    assert_eq!(count_retained_versions(&group), 4, "the reservation discarded versions");
    group.put_file("other", MIB).unwrap();
    assert_eq!(count_retained_versions(&group), 4, "another commit made space for the upload");
    assert_over_quota(group.put_file("beyond the reservation", 1));
    group.apply_mutation(build_commit("file", build_content(blob_id, 4 * MIB))).unwrap();
    assert_eq!(count_retained_versions(&group), 2);
}

#[test]
fn upload_discards_versions_only_at_its_commit() {
    grow_upload_until_refusal(FeatureLevel::LEVEL_2);
}

#[test]
#[should_panic(expected = "the reservation discarded versions")]
fn replayed_reservation_of_level_1_discards_versions() {
    grow_upload_until_refusal(FeatureLevel::MIN);
}

#[test]
fn discardable_bytes_are_counted_up_to_the_limit_without_young_versions() {
    let mut group = create_volume_near_quota(FeatureLevel::MIN);
    group.put_file("young", MIB).unwrap();
    group.apply_mutation(build_remove("young", RemoveMode::File)).unwrap();
    for (limit_bytes, expected_bytes) in [(3 * MIB, 4 * MIB), (u64::MAX, 8 * MIB)] {
        let reply = group.run_query(Query::CountDiscardableBytes { limit_bytes });
        assert_eq!(reply, Ok(Reply::ByteCount(expected_bytes)));
    }
}

/// Applies one of the operations that change references, to one of four paths.
fn apply_random_action(group: &mut Group, (kind, index, other_index): (u8, u64, u64)) {
    let (path, other_path) = (format!("file{index}"), format!("file{other_index}"));
    let source = parse_path(&path);
    let query = Query::ListVersions {
        path: source.clone(),
        is_recursive: false,
        start_after: None,
        limit: 9,
    };
    let source_version = match group.run_query(query) {
        Ok(Reply::Versions(page)) => page.items.last().map(|item| item.entry.version),
        _ => None,
    };
    let (destination, attributes) = (parse_path(&other_path).into(), Attributes::default());
    match kind {
        0 => drop(group.put_file(&path, 1 + other_index)),
        1 => drop(group.apply_mutation(build_remove(&path, RemoveMode::File))),
        2 => drop(group.apply_mutation(Mutation::Copy {
            source,
            source_version,
            destination,
            attributes,
            reader_level: None,
        })),
        3 => {
            let hold_id = HoldId { version: source_version.unwrap_or(VersionId(0)), nonce: 0 };
            drop(group.apply_request(IndexRequest::Upload(UploadRequest::Hold(hold_id))));
        }
        4 => drop(group.apply_mutation(Mutation::ReleaseSpace { bytes: other_index })),
        _ => group.advance_time(Duration::from_mins(5 + 20 * other_index)),
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// A volume without a quota keeps no running total, so its answer is that of a whole scan.
    #[test]
    fn running_total_equals_a_scan(actions in prop::collection::vec((0..6u8, 0..4u64, 0..4u64), 60)) {
        let mut groups = [Some(u64::MAX), None].map(|quota_bytes| {
            let mut group = Group::create_volume();
            group.apply_mutation(Mutation::SetRetention(Duration::from_hours(3))).unwrap();
            group.apply_mutation(Mutation::SetQuota(quota_bytes)).unwrap();
            group
        });
        for action in actions {
            let [counted, scanned] = groups.each_mut().map(|group| {
                apply_random_action(group, action);
                group.run_query(Query::CountDiscardableBytes { limit_bytes: u64::MAX })
            });
            prop_assert_eq!(counted, scanned);
        }
    }
}

#[test]
fn parts_discard_versions_only_at_their_completion() {
    let mut group = create_volume_near_quota(FeatureLevel::LEVEL_2);
    let (path, attributes) = (parse_path("file"), Attributes::default());
    let upload_part = |group: &mut Group| {
        let creation =
            Mutation::CreateMultipart { path: path.clone(), attributes: attributes.clone() };
        let Ok(Outcome::Multipart(upload_id)) = group.apply_mutation(creation) else { panic!() };
        let (path, content) = (path.clone(), build_content(group.begin_upload(), 6 * MIB));
        let commit = Mutation::CommitPart { path, upload_id, part_number: 1, content };
        group.apply_mutation(commit).map(|_| upload_id)
    };
    let upload_id = upload_part(&mut group).unwrap();
    assert_over_quota(upload_part(&mut group));
    group.put_file("other", MIB).unwrap();
    group.apply_mutation(Mutation::AbortMultipart { path: path.clone(), upload_id }).unwrap();
    assert_eq!(count_retained_versions(&group), 4);

    let upload_id = upload_part(&mut group).unwrap();
    let (destination, parts) = (path.into(), vec![(1, String::new())]);
    let completion = Mutation::CompleteMultipart { destination, upload_id, parts, etag: "".into() };
    group.apply_mutation(completion).unwrap();
    assert_eq!((count_retained_versions(&group), group.get_usage().stored_bytes), (1, 9 * MIB));
}

#[test]
fn version_that_shares_its_blob_with_a_current_file_frees_nothing() {
    let mut group = create_volume_near_quota(FeatureLevel::LEVEL_2);
    let query = Query::Stat { path: parse_path("removed0"), version: Some(VersionId(2)) };
    let Ok(Reply::Entry(entry)) = group.run_query(query) else { panic!("expected an entry") };
    let restoration = Mutation::Copy {
        source: parse_path("removed0"),
        source_version: Some(entry.version),
        destination: parse_path("restored").into(),
        attributes: Attributes::default(),
        reader_level: None,
    };
    let build_write =
        |path, length| build_commit(path, build_content(group.begin_upload(), length));
    let batch = vec![build_write("a", 11 * MIB), restoration, build_write("b", 9 * MIB)];
    let outcomes = group.apply_batch(batch);
    assert_eq!(Vec::from_iter(outcomes.iter().map(Result::is_ok)), [false, true, false]);
    assert_over_quota(group.put_file("c", 9 * MIB));
    assert_eq!(count_retained_versions(&group), 4);
    group.put_file("d", 8 * MIB).unwrap();
    assert_eq!(group.get_usage().stored_bytes, 10 * MIB);
}

/// Counts reads, which measure the work of a database without a cache.
#[derive(Debug)]
struct CountingBackend(InMemoryBackend, Arc<AtomicU64>);

impl StorageBackend for CountingBackend {
    fn len(&self) -> Result<u64, BackendError> {
        self.0.len()
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), BackendError> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.read(offset, output)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.0.set_len(length)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.0.write(offset, data)
    }
}

#[test]
fn pending_upload_costs_other_writes_no_scan_and_its_commit_discards_in_bounded_steps() {
    const VERSION_COUNT: u64 = 72 * MAX_BATCH_LENGTH as u64;
    let mut group = Group::create_volume();
    group.apply_mutation(Mutation::SetQuota(Some(VERSION_COUNT))).unwrap();
    for _ in 0..VERSION_COUNT / MAX_BATCH_LENGTH as u64 {
        let blob_count = MAX_BATCH_LENGTH as u32;
        let begin = UploadRequest::Begin { blob_count, expected_bytes: 0, nonce: None };
        let Ok(Reply::LimitedUploads { blob_ids, .. }) =
            group.apply_request(IndexRequest::Upload(begin))
        else {
            panic!("expected uploads");
        };
        let build_write = |blob_id| build_commit("small", build_content(blob_id, 1));
        group.apply_batch(blob_ids.into_iter().map(build_write).collect());
    }
    group.advance_time(MIN_FORCED_RETENTION);
    let (blob_id, length) = (group.begin_upload(), VERSION_COUNT - 10);
    group.apply_request(IndexRequest::Upload(UploadRequest::Reserve { blob_id, length })).unwrap();
    group.put_file("other", 1).unwrap();
    assert_eq!(count_retained_versions(&group), VERSION_COUNT - 2);
    group.apply_mutation(build_commit("large", build_content(blob_id, length))).unwrap();
    assert!(count_retained_versions(&group) > VERSION_COUNT - 2000);
    group.run_maintenance();
    assert_eq!(
        (count_retained_versions(&group), group.get_usage().stored_bytes),
        (8, VERSION_COUNT)
    );
}

#[test]
fn refused_writes_scan_no_retained_versions() {
    let read_count = Arc::new(AtomicU64::new(0));
    let backend = CountingBackend(InMemoryBackend::new(), read_count.clone());
    let database = Database::builder().set_cache_size(0).create_with_backend(backend);
    let mut group = Group::create_volume_in(database.unwrap());
    group.apply_mutation(Mutation::SetQuota(Some(1))).unwrap();
    for _ in 0..8 {
        group.apply_batch(vec![build_commit("empty", Content::default()); MAX_BATCH_LENGTH]);
    }
    group.advance_time(MIN_FORCED_RETENTION);
    let build_write = |_| build_commit("file", build_content(group.begin_upload(), 2));
    let batch = Vec::from_iter((0..32).map(build_write));
    read_count.store(0, Ordering::Relaxed);
    group.apply_batch(batch).into_iter().for_each(assert_over_quota);
    // One scan of the versions takes thousands of reads.
    assert!(read_count.load(Ordering::Relaxed) < 4000, "{read_count:?} reads");
}
