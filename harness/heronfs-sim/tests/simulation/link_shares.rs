//! What a job costs other jobs when it pauses, is slow or fails.

use std::time::Duration;

use heronfs_sim::data_plane::{DataPlane, Profile, ReadRequest};

use crate::reads::{Placement, SEGMENT_BLOCKS, create_plane};

const PROFILE: Profile = Profile::GIGABIT;

/// Returns 3 files of 1 GiB, each with 6 holders of its own. Host 0 is the reader.
fn create_files() -> (DataPlane, Placement) {
    let (mut plane, mut placement) =
        (create_plane(PROFILE.with_disks(0.76), 19, 1, 0), Placement::default());
    for first_host in [1, 7, 13] {
        let holder_hosts = vec![Vec::from_iter(first_host..first_host + 6); 4];
        placement.add_file(&mut plane, 4 * SEGMENT_BLOCKS, holder_hosts);
    }
    (plane, placement)
}

fn build_request(file_index: usize, block_count: u32) -> ReadRequest {
    ReadRequest { blocks: 0..block_count, uses_peer: true, ..ReadRequest::new(0, file_index) }
}

/// Returns the slowdown of the first read of `file_index` that ends.
fn finish_read(plane: &mut DataPlane, placement: &Placement, file_index: usize) -> f64 {
    let mut reads = std::iter::repeat_with(|| placement.finish_next_read(plane));
    reads.find(|read| read.file_index == file_index).expect("the iterator is endless").slowdown
}

#[test]
fn consumer_that_resumes_does_not_take_the_link_for_its_pause() {
    let (mut plane, placement) = create_files();
    plane.start_job(build_request(0, 12_288), Duration::ZERO);
    let pause_time = PROFILE.block_time * 11_264;
    plane.start_job(ReadRequest { pause_time, ..build_request(1, u32::MAX) }, Duration::ZERO);
    let slowdown = finish_read(&mut plane, &placement, 0);
    assert!(slowdown < 1.25, "{slowdown}");
}

#[test]
fn new_job_does_not_take_the_link_for_what_a_slow_consumer_has_left() {
    let (mut plane, placement) = create_files();
    plane.start_job(build_request(0, 12_288), Duration::ZERO);
    let consume_time = PROFILE.block_time * 50;
    plane.start_job(ReadRequest { consume_time, ..build_request(1, u32::MAX) }, Duration::ZERO);
    plane.start_job(build_request(2, u32::MAX), PROFILE.block_time * 12_288);
    let slowdown = finish_read(&mut plane, &placement, 0);
    assert!(slowdown < 1.25, "{slowdown}");
}

#[test]
fn readers_of_one_file_continue_when_one_with_claims_fails_or_stalls() {
    for is_powered_off in [true, false] {
        let (mut plane, mut placement) =
            (create_plane(PROFILE.with_disks(0.76), 28, 1, 0), Placement::default());
        let holder_hosts =
            [4, 10, 16, 22].map(|first_host| Vec::from_iter(first_host..first_host + 6));
        placement.add_file(&mut plane, 4 * SEGMENT_BLOCKS, holder_hosts.into());
        match is_powered_off {
            true => plane.power_off(0, PROFILE.block_time * 500),
            false => plane.throttle_uplink(0, PROFILE.block_time * 500, 1000),
        }
        for host in 0..4 {
            plane.set_link_factor(host, 10);
            let consume_time = PROFILE.block_time / 40;
            let request =
                ReadRequest { stripe_width: 16, consume_time, ..ReadRequest::new(host, 0) };
            plane.start_job(request, Duration::from_millis(10) * host as u32);
        }
        let reads = std::iter::repeat_with(|| placement.finish_next_read(&mut plane));
        let slowdowns =
            Vec::from_iter(reads.filter(|it| it.host != 0).take(3).map(|it| it.slowdown));
        assert!(slowdowns.iter().all(|&slowdown| slowdown < 1.3), "{slowdowns:?}");
    }
}
