use heronfs_proto::{BlobId, ChunkBitmap, SegmentId, VolumeId};

use super::*;
use crate::data_plane::{Catalog, Profile};

const SOURCE: usize = 0;
const DESTINATION: usize = 1;
const OTHER: usize = 2;

/// Every host has every chunk, but lookups return only this one.
struct OneHolder(usize);

impl Catalog for OneHolder {
    fn list_copies(&self, _: SegmentId) -> Vec<(usize, ChunkBitmap)> {
        vec![(self.0, ChunkBitmap::MAX)]
    }

    fn check_copy(&self, _: usize, _: ChunkId) -> Option<bool> {
        Some(true)
    }
}

fn get_blob_id(sequence: u64) -> BlobId {
    BlobId { volume_id: VolumeId(0), epoch: 0, sequence }
}

fn create_plane() -> DataPlane {
    let mut plane = DataPlane::new(Profile::GIGABIT, 0);
    (0..=OTHER).for_each(|_| plane.add_host(""));
    plane.files.push((get_blob_id(u64::MAX), 1 << 20));
    plane
}

fn advance_time(plane: &mut DataPlane, duration: Duration, holder: usize) {
    let deadline = plane.get_elapsed_time() + duration;
    while plane.handle_next_event(deadline, &OneHolder(holder)) {}
}

fn start_transfer(plane: &mut DataPlane, class: TrafficClass, sequence: u64) -> Transfer {
    let chunk_id = ChunkId { blob_id: get_blob_id(sequence), index: 0 };
    let transfer = Transfer {
        priority: PullPriority::new(class, chunk_id),
        start_time: plane.get_elapsed_time(),
        source: HostId(SOURCE),
        destination: HostId(DESTINATION),
        chunk_id,
        may_switch_source: false,
    };
    plane.begin_transfer(transfer);
    transfer
}

/// Returns the share of the link that a backlog of repairs gets in the next second.
fn measure_repair_share(plane: &mut DataPlane, holder: usize) -> f64 {
    let start_bytes = plane.traffic.pull_bytes;
    for _ in 0..100 {
        if plane.count_transfers() < 3 {
            let sequence = plane.get_elapsed_time().as_millis() as u64;
            start_transfer(plane, TrafficClass::Repair, sequence);
        }
        advance_time(plane, Duration::from_millis(10), holder);
    }
    (plane.traffic.pull_bytes - start_bytes) / plane.profile.get_link_rate()
}

#[test]
fn reader_at_either_end_slows_a_running_repair_to_the_floor() {
    for (holder, reader_host) in [(SOURCE, OTHER), (OTHER, DESTINATION)] {
        let plane = &mut create_plane();
        let [.., idle_share] = [(); 10].map(|()| measure_repair_share(plane, holder));
        assert!((0.84..0.86).contains(&idle_share), "idle share is {idle_share}");
        plane.start_chunk_reader(reader_host, Duration::ZERO);
        let [_, busy_share] = [(); 2].map(|()| measure_repair_share(plane, holder));
        assert!((0.039..0.041).contains(&busy_share), "busy share is {busy_share}");
    }
}

#[test]
fn last_copies_go_in_segment_order_and_repairs_oldest_first() {
    for (class, expected_sequence) in [(TrafficClass::LastCopy, 1), (TrafficClass::Repair, 2)] {
        let plane = &mut create_plane();
        let transfers = [2, 1].map(|sequence| {
            advance_time(plane, Duration::from_micros(1), SOURCE);
            start_transfer(plane, class, sequence)
        });
        advance_time(plane, plane.profile.pull_tick * 2, SOURCE);
        let served = transfers.iter().filter(|it| plane.pulls.transfers[it].moved_bytes > 0);
        let sequences: Vec<_> = served.map(|it| it.chunk_id.blob_id.sequence).collect();
        assert_eq!(sequences, [expected_sequence]);
    }
}
