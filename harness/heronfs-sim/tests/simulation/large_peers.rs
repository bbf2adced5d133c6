//! Peers with several ring positions join, shrink and leave.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_ring::POSITION_SURPLUS_TIMEOUT;
use heronfs_sim::{FileVersion, HostId, PeerSettings};

use crate::fixture::{Cluster, SECOND};

const PEER_COUNT: usize = 48;

fn write_files(cluster: &mut Cluster, prefix: &str) -> Vec<FileVersion> {
    let files = Vec::from_iter((0..60).map(|it| cluster.put(&format!("{prefix}{it}"), 1).unwrap()));
    cluster.wait_for_settled_copies(&files);
    files
}

fn add_servers(cluster: &mut Cluster, count: usize) -> Vec<HostId> {
    let servers = Vec::from_iter((0..count).map(|_| cluster.add_peer(PeerSettings::default())));
    for &server in &servers {
        cluster.scale_capacity(server, 50);
        cluster.start_peer(server);
    }
    servers
}

fn count_pulls(cluster: &Cluster) -> u64 {
    cluster.counters().pulled_chunk_count
}

/// Advances until no copy is outside its swarm. Asserts at each step that a chunk has 5 or 6 copies,
/// and at the end that each pull has given a chunk a lasting holder. Returns the number of pulls.
#[track_caller]
fn wait_for_moves(cluster: &mut Cluster, files: &[FileVersion]) -> usize {
    let list_copies = |cluster: &Cluster| {
        let holders = files.iter().map(|&file| cluster.list_file_holders(file)).enumerate();
        BTreeSet::from_iter(
            holders.flat_map(|(index, ids)| ids.into_iter().map(move |id| (index, id))),
        )
    };
    let (start, initial_copies, pull_count) =
        (cluster.now(), list_copies(cluster), count_pulls(cluster));
    while cluster.now() < start + 20 * SECOND || cluster.count_guest_copies() > 0 {
        cluster.advance_time(SECOND / 20);
        let counts = Vec::from_iter(files.iter().flat_map(|&file| cluster.count_live_copies(file)));
        assert!(counts.iter().all(|count| (5..=6).contains(count)), "the counts are {counts:?}");
        assert!(cluster.now() < start + 300 * SECOND, "the copies have not moved");
    }
    cluster.check_ring_settles(files);
    let moved_count = list_copies(cluster).difference(&initial_copies).count();
    assert_eq!(count_pulls(cluster) - pull_count, moved_count as u64);
    moved_count
}

#[test]
fn adding_and_shrinking_servers_moves_each_displaced_copy_once() {
    let mut cluster = Cluster::start(1, PEER_COUNT);
    let mut files = write_files(&mut cluster, "old");
    let servers = add_servers(&mut cluster, 4);
    assert!(wait_for_moves(&mut cluster, &files) > 20);
    assert!(servers.iter().all(|&server| cluster.count_positions(server) >= 6));

    files.extend(write_files(&mut cluster, "new"));
    let stored_count = cluster.count_stored_chunks(servers[0]);
    cluster.update_settings(servers[0], |settings| settings.max_position_count = 1);
    assert!(wait_for_moves(&mut cluster, &files) > 20);
    assert!(cluster.count_stored_chunks(servers[0]) < stored_count * 2 / 3);
}

#[test]
fn files_survive_two_servers_and_a_retiring_one_hands_over_every_copy() {
    let mut cluster = Cluster::start(2, PEER_COUNT);
    let servers = add_servers(&mut cluster, 4);
    cluster.advance_time(20 * SECOND);
    let files = write_files(&mut cluster, "file");
    assert!(cluster.count_stored_chunks(servers[0]) > 25);
    cluster.set_retiring(servers[0], true);
    cluster.wait_until(300 * SECOND, |simulation| simulation.count_stored_chunks(servers[0]) == 0);
    cluster.check_ring_settles(&files);
    assert!(files.iter().all(|&file| cluster.count_live_copies(file) == [6]));

    let pull_count = count_pulls(&cluster);
    servers[1..3].iter().for_each(|&server| cluster.power_off(server));
    for (index, file) in files.iter().enumerate().step_by(5) {
        assert_eq!(cluster.read(&format!("file{index}")).unwrap().as_ref(), Some(file));
    }
    cluster.advance_time(60 * SECOND);
    servers[1..3].iter().for_each(|&server| cluster.start_peer(server));
    cluster.check_ring_settles(&files);
    assert_eq!(count_pulls(&cluster), pull_count, "4 copies need no repair");
}

#[test]
fn positions_outlast_a_restart_and_a_lower_capacity_until_the_timeout() {
    let mut cluster = Cluster::start(3, PEER_COUNT);
    let server = add_servers(&mut cluster, 1)[0];
    cluster.advance_time(20 * SECOND);
    let position_count = cluster.count_positions(server);
    assert!(position_count >= 8, "position_count is {position_count}");
    cluster.scale_capacity(server, 1);
    let hour = Duration::from_secs(3600);
    for (elapsed, expected_count) in
        [(POSITION_SURPLUS_TIMEOUT - hour, position_count), (POSITION_SURPLUS_TIMEOUT + hour, 1)]
    {
        cluster.advance_time(10 * SECOND);
        cluster.kill_peer(server);
        cluster.set_clock_error(server, elapsed, true);
        cluster.start_peer(server);
        assert_eq!(cluster.count_positions(server), position_count);
        cluster.advance_time(10 * SECOND);
        assert_eq!(cluster.count_positions(server), expected_count);
    }
    assert!(cluster.has_correct_views());
}
