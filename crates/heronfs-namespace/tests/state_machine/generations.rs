//! The numbers of two states that continue one disk image.

use std::time::Duration;

use heronfs_namespace::{Operation, Proposer};
use heronfs_proto::consensus::{Generation, MemberId};
use heronfs_proto::index::{
    BlobStatus, Entry, IndexRequest, MAX_SNAPSHOTS, Mutation, UnixTime, UploadRequest,
};

use crate::fixture::*;
use crate::snapshots::build_creation;

const HOUR: Duration = Duration::from_secs(3600);

pub fn start_generation(group: &Group, generation: u64, member_id: u64) {
    let proposer = Proposer { generation: Generation(generation), member_id: MemberId(member_id) };
    let command = group.build_command(group.feature_level.into(), Operation::Maintain);
    group.apply_command(&command.with_proposer(Some(proposer))).unwrap();
}

/// Returns the same state each time, as a disk image does.
fn restore_image() -> Group {
    let mut group = Group::create_volume();
    start_generation(&group, 1, 1);
    group.put_file("kept", 1).unwrap();
    group
}

/// Starts `generation` at `time` and writes some files.
fn write_files(group: &mut Group, time: UnixTime, generation: u64, member_id: u64) -> Vec<Entry> {
    group.now = time;
    start_generation(group, generation, member_id);
    (0..3).map(|index| group.put_file(&format!("file{index}"), 1).unwrap()).collect()
}

#[test]
fn restored_state_issues_larger_numbers_than_every_lost_generation() {
    let (mut lost, mut restored) = (restore_image(), restore_image());
    let start = lost.now;
    let mut lost_entries = write_files(&mut lost, start, 1, 1);
    assert_eq!(lost_entries[0].version.0, 3, "the first generation skips no version");
    lost_entries.extend(write_files(&mut lost, start.add_duration(HOUR), 2, 2));
    lost_entries.extend(write_files(&mut lost, start.add_duration(2 * HOUR), 3, 3));
    let time = lost.now.add_duration(Duration::from_secs(1));
    let first = write_files(&mut restored, time, 2, 2).remove(0);
    for entry in lost_entries {
        assert!(entry.version < first.version && entry.blobs[0].blob_id < first.blobs[0].blob_id);
    }
    assert!(lost.get_volume_info().sequence < restored.get_volume_info().sequence);
    assert!(first.version.0 < 1 << 53);
}

#[test]
fn states_that_are_restored_with_a_stopped_or_wrong_clock_issue_distinct_numbers() {
    let start = restore_image().now;
    for time in [start, UnixTime(1), UnixTime(i64::MAX / 2)] {
        let mut entries = write_files(&mut restore_image(), start, 1, 1);
        for member_id in [0x5eed_1234_5678, 0xfeed_8765_4321] {
            entries.extend(write_files(&mut restore_image(), time, 2, member_id));
        }
        for (index, entry) in entries.iter().enumerate() {
            let is_distinct = |it: &Entry| it.version != entry.version && it.blobs != entry.blobs;
            assert!(entries[..index].iter().all(is_distinct), "{time:?}: {entries:?}");
        }
    }
}

#[test]
fn blob_of_a_lost_log_is_kept_until_the_loss_is_confirmed() {
    let (lost, mut restored) = (restore_image(), restore_image());
    let start = lost.now;
    let kept_id = restored.get_entry("kept").unwrap().blobs[0].blob_id;
    let [earlier_id, lost_id] = [(); 2].map(|()| lost.begin_upload());
    assert_eq!(restored.begin_upload(), earlier_id);
    restored.now = start.add_duration(Duration::from_secs(1));
    start_generation(&restored, 2, 2);
    let later_id = restored.begin_upload();
    let abandonment = UploadRequest::Abandon(vec![earlier_id, later_id]);
    restored.apply_request(IndexRequest::Upload(abandonment)).unwrap();

    let blob_ids = [kept_id, earlier_id, lost_id, later_id];
    use BlobStatus::{Dead, Live, Unknown};
    assert_eq!(blob_ids.map(|id| restored.get_blob_status(id)), [Live, Dead, Unknown, Dead]);
    restored.apply_mutation(Mutation::ConfirmRecovery).unwrap();
    assert_eq!(blob_ids.map(|id| restored.get_blob_status(id)), [Live, Dead, Dead, Dead]);
}

#[test]
fn each_forced_recovery_from_one_state_issues_larger_numbers_than_the_earlier_ones() {
    let (mut time, mut previous) = (restore_image().now, (0, 0));
    for generation in 2..10 {
        // The state is that of an export, which may itself follow a forced recovery.
        let mut group = restore_image();
        if generation > 5 {
            group.start_epoch(1, &[0]);
            start_generation(&group, 2, 2);
        }
        group.start_epoch(u64::MAX / generation, &[0]);
        time = time.add_duration(Duration::from_secs(1));
        let first = write_files(&mut group, time, 10 * generation, generation).remove(0);
        assert!(first.version.0 > previous.0 && group.get_volume_info().sequence > previous.1);
        time = time.add_duration(HOUR);
        let last = write_files(&mut group, time, 10 * generation + 1, generation).remove(2);
        previous = (last.version.0, group.get_volume_info().sequence);
        assert!(previous.0 < 1 << 53);
    }
}

#[test]
fn volume_has_numbers_for_all_of_its_snapshots_after_a_forced_recovery() {
    let mut group = restore_image();
    group.start_epoch(1, &[0]);
    start_generation(&group, 2, 2);
    for index in 0..MAX_SNAPSHOTS / 256 {
        let creations = (0..256).map(|number| build_creation("", &format!("{index}-{number}")));
        assert!(group.apply_batch(creations.collect()).iter().all(Result::is_ok), "batch {index}");
    }
}
