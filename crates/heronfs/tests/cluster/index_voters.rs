//! Index voters that fail, or that return with an old, empty or corrupt disk.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use heronfs_client::Group;
use heronfs_proto::index::{Mutation, Query};
use heronfs_proto::path::Name;
use heronfs_proto::{Contact, PeerId, VolumeId};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::administration::create_admin_client;
use crate::fixture::{TestCluster, wait_until};

pub fn get_index_path(cluster: &TestCluster, peer_index: usize) -> PathBuf {
    cluster.peers()[peer_index].data_directory().join("index.redb")
}

pub fn list_members(cluster: &TestCluster) -> Result<Vec<serde_json::Value>, String> {
    let finished = cluster.run(&["volume", "voters", "data", "--json"]);
    if finished.exit_code() != Some(0) {
        return Err(finished.get_stderr());
    }
    Ok(finished.expect_json_lines())
}

/// Waits until /data has `voter_count` live voters with equal logs, and returns them, leader first.
pub fn wait_for_voters(cluster: &TestCluster, voter_count: usize) -> Vec<usize> {
    wait_until(|| {
        let mut members = list_members(cluster)?;
        members.sort_by_key(|member| member["state"] != "leader");
        let is_settled = members.len() == voter_count
            && members[0]["state"] == "leader"
            && members[1..].iter().all(|member| member["state"] == "follower")
            && members.iter().all(|member| member["applied_index"] == members[0]["last_index"]);
        let find_peer = |member: &serde_json::Value| {
            let mut addresses = cluster.peers().iter().map(|peer| peer.address().to_string());
            addresses.position(|address| member["address"] == address).unwrap()
        };
        is_settled
            .then(|| members.iter().map(find_peer).collect())
            .ok_or_else(|| format!("{members:?}"))
    })
}

/// The content of `index.redb` and of `index.wal`.
pub type IndexBackup = [Vec<u8>; 2];

fn list_index_paths(cluster: &TestCluster, peer_index: usize) -> [PathBuf; 2] {
    ["redb", "wal"].map(|extension| get_index_path(cluster, peer_index).with_extension(extension))
}

/// Returns a copy of the index of a stopped peer.
pub fn back_up_index(cluster: &TestCluster, peer_index: usize) -> IndexBackup {
    cluster.kill_peers(&[peer_index]);
    let backup = list_index_paths(cluster, peer_index).map(|path| fs::read(path).unwrap());
    cluster.restart_peers(&[peer_index]).unwrap();
    backup
}

pub fn restore_index(cluster: &TestCluster, peer_index: usize, backup: IndexBackup) {
    for (path, content) in list_index_paths(cluster, peer_index).into_iter().zip(backup) {
        fs::write(path, content).unwrap();
    }
}

#[test]
fn old_and_wiped_voters_never_serve_an_old_version() {
    let cluster = TestCluster::start(9);
    cluster.put("/data/file", b"old");
    let voters = wait_for_voters(&cluster, 9);
    let (current, bad, lagging) = (&voters[..3], &voters[3..5], &voters[5..]);
    let backup = back_up_index(&cluster, bad[0]);
    wait_for_voters(&cluster, 9);
    cluster.kill_peers(lagging);
    cluster.put("/data/file", b"new");

    // Six of nine voters run, and none of them has the new version.
    cluster.kill_peers(&[current, bad].concat());
    restore_index(&cluster, bad[0], backup);
    fs::remove_file(get_index_path(&cluster, bad[1])).unwrap();
    cluster.restart_peers(&[bad, lagging].concat()).unwrap();
    cluster.run(&["cat", "/data/file", "--timeout", "8s"]).expect_failure(4, "unavailable");

    cluster.restart_peers(&current[..1]).unwrap();
    cluster.assert_content("/data/file", b"new");
    cluster.restart_peers(&current[1..]).unwrap();
    wait_for_voters(&cluster, 9);
    let corrupt_path = get_index_path(&cluster, bad[0]).with_extension("corrupt");
    assert!(!corrupt_path.exists(), "the old disk has counted as an empty one");
}

#[test]
fn group_replaces_failed_voters_until_none_of_the_first_remains() {
    let cluster = TestCluster::start(18);
    let founders = wait_for_voters(&cluster, 9);
    for (round, victims) in founders.chunks(3).enumerate() {
        cluster.kill_peers(victims);
        cluster.run(&["mkdir", &format!("/data/{round}")]).expect_success();
        wait_for_voters(&cluster, 9);
    }
    cluster.restart_peers(&founders).unwrap();
    // The founders register again before they learn of their removal and delete their state.
    let is_founder = |member: &serde_json::Value| {
        founders.iter().any(|it| member["address"] == cluster.peers()[*it].address().to_string())
    };
    let members = wait_until(|| {
        let members = list_members(&cluster)?;
        let is_settled = members.iter().any(|member| member["state"] == "leader")
            && members.iter().filter(|it| is_founder(it)).all(|it| it["state"] == "missing");
        if is_settled { Ok(members) } else { Err(format!("{members:?}")) }
    });
    assert!(!members.iter().any(is_founder), "removed voters are listed: {members:?}");
    assert!(wait_for_voters(&cluster, 9).iter().all(|voter| !founders.contains(voter)));
    assert_eq!(cluster.list_paths("/data"), ["/data/0", "/data/1", "/data/2"]);
}

#[test]
fn index_is_found_after_every_seed_has_failed() {
    let cluster = TestCluster::start(14);
    for (index, peer) in cluster.peers().iter().enumerate() {
        if cluster.seeds().contains(&peer.address()) {
            cluster.kill_peers(&[index]);
            wait_for_voters(&cluster, 9);
        }
    }
    cluster.run(&["mkdir", "/data/directory"]).expect_success();
}

#[test]
fn two_of_three_voters_with_damaged_index_files_are_restored() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", b"content");
    cluster.kill_peers(&[0, 1, 2]);
    let mut bytes = fs::read(get_index_path(&cluster, 0)).unwrap();
    bytes.iter_mut().skip(4096).step_by(97).for_each(|byte| *byte ^= 1);
    fs::write(get_index_path(&cluster, 0), &bytes).unwrap();
    fs::write(get_index_path(&cluster, 1), &bytes[..5000]).unwrap();
    cluster.restart_peers(&[0, 1, 2]).unwrap();
    cluster.assert_content("/data/file", b"content");
    wait_for_voters(&cluster, 3);
    assert!(get_index_path(&cluster, 0).with_extension("corrupt").exists());
}

#[test]
fn voter_with_one_old_or_missing_index_file_is_restored_from_the_others() {
    let cluster = TestCluster::start(3);
    let [state_path, log_path] = list_index_paths(&cluster, 0);
    let corrupt_path = state_path.with_extension("corrupt");
    for (round, path) in [&state_path, &log_path, &log_path].into_iter().enumerate() {
        let [old_state, old_log] = back_up_index(&cluster, 0);
        cluster.put(&format!("/data/{round}"), b"content");
        wait_for_voters(&cluster, 3);
        cluster.kill_peers(&[0, 1, 2]);
        match round {
            0 => fs::write(path, old_state).unwrap(),
            1 => fs::write(path, old_log).unwrap(),
            _ => fs::remove_file(path).unwrap(),
        }
        cluster.restart_peers(&[0, 1, 2]).unwrap();
        wait_for_voters(&cluster, 3);
        assert_eq!(cluster.list_paths("/data").len(), round + 1);
        fs::remove_file(&corrupt_path).expect("the voter has discarded its index");
    }
}

#[test]
fn log_that_is_deleted_under_every_running_voter_loses_no_write() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/earlier", b"content");
    wait_for_voters(&cluster, 3);
    (0..3).for_each(|peer| fs::remove_file(&list_index_paths(&cluster, peer)[1]).unwrap());
    cluster.put("/data/later", b"content");
    cluster.kill_peers(&[0, 1, 2]);
    cluster.restart_peers(&[0, 1, 2]).unwrap();
    wait_for_voters(&cluster, 3);
    assert_eq!(cluster.list_paths("/data"), ["/data/earlier", "/data/later"]);
}

#[test]
fn index_is_salvaged_after_every_voter_has_lost_its_log() {
    check_salvage("corrupt-wal");
}

#[test]
fn index_is_salvaged_with_a_log_that_is_put_back_under_its_own_name() {
    check_salvage("wal");
}

fn check_salvage(restored_extension: &str) {
    let (cluster, all_peers) = (TestCluster::start(3), [0, 1, 2]);
    let salvage = |peer: usize| {
        let directory = cluster.peers()[peer].data_directory();
        cluster.run(&["salvage", "--json", directory.to_str().unwrap()])
    };
    let get_path = |peer, extension| get_index_path(&cluster, peer).with_extension(extension);
    cluster.put("/data/earlier", b"earlier");
    // A start is a checkpoint.
    cluster.kill_peers(&all_peers);
    salvage(0).expect_failure(1, "has discarded no index");
    cluster.restart_peers(&all_peers).unwrap();
    cluster.put("/data/later", b"later");
    cluster.kill_peers(&all_peers);
    for peer in all_peers {
        fs::rename(get_path(peer, "wal"), get_path(peer, "moved")).unwrap();
    }
    cluster.restart_peers(&all_peers).unwrap();
    cluster.run(&["ls", "/data", "--timeout", "2s"]).expect_failure(4, "unavailable");
    salvage(0).expect_failure(1, "stop its peer");

    cluster.kill_peers(&all_peers);
    for peer in all_peers {
        assert_eq!(salvage(peer).expect_json()["is_complete"], false);
    }
    salvage(0).expect_failure(1, "stores an index");
    cluster.restart_peers(&all_peers).unwrap();
    cluster.assert_content("/data/earlier", b"earlier");

    // The discarded files are unchanged, so one log that is found later restores every write.
    cluster.kill_peers(&all_peers);
    all_peers.into_iter().for_each(|peer| fs::remove_file(get_path(peer, "redb")).unwrap());
    fs::rename(get_path(0, "moved"), get_path(0, restored_extension)).unwrap();
    assert_eq!(
        all_peers.map(|peer| salvage(peer).expect_json()["is_complete"] == true),
        [true, false, false]
    );
    cluster.restart_peers(&all_peers).unwrap();
    cluster.assert_content("/data/later", b"later");
}

#[test]
fn stopped_voters_need_no_log() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", b"content");
    cluster.peers().iter().for_each(|peer| peer.terminate());
    for (index, peer) in cluster.peers().iter().enumerate() {
        peer.wait_for_exit();
        fs::remove_file(&list_index_paths(&cluster, index)[1]).unwrap();
    }
    cluster.restart_peers(&[0, 1, 2]).unwrap();
    cluster.assert_content("/data/file", b"content");
    assert!((0..3).all(|peer| !get_index_path(&cluster, peer).with_extension("corrupt").exists()));
}

#[test]
fn forced_recovery_restores_a_volume_and_the_root_after_the_loss_of_a_majority() {
    let cluster = TestCluster::start(7);
    cluster.put("/data/file", b"content");
    cluster.wait_for_copies(1, 6..=6);
    let force =
        |volume| cluster.run(&["volume", "recover", volume, "--force", "--json"]).expect_json();
    assert_eq!(force("data")["is_recovered"], false);
    let stdout = cluster.run(&["volume", "recover", "data", "--force"]).expect_success();
    assert_eq!(stdout, b"The index of /data has a quorum. No recovery was forced.\n");
    assert_eq!(cluster.run(&["volume", "recover", "data"]).exit_code(), Some(2));

    cluster.kill_peers(&[3, 4, 5, 6]);
    cluster.run(&["stat", "/data/file", "--timeout", "3s"]).expect_failure(4, "unavailable");
    for volume in ["data", "/"] {
        assert_eq!(force(volume)["missing"].as_array().unwrap().len(), 4);
    }
    cluster.assert_content("/data/file", b"content");
    cluster.put("/data/later", b"later");
    cluster.run(&["volume", "recover", "data", "--confirm"]).expect_success();
    cluster.run(&["volume", "create", "second"]).expect_success();

    cluster.restart_peers(&[3, 4, 5, 6]).unwrap();
    wait_for_voters(&cluster, 7);
    assert_eq!(cluster.list_paths("/data"), ["/data/file", "/data/later"]);
}

#[test]
fn recovery_is_forced_directly_after_the_loss_of_the_quorum() {
    let cluster = TestCluster::start(5);
    cluster.put("/data/file", b"content");
    cluster.kill_peers(&wait_for_voters(&cluster, 5)[2..]);
    let outcome = cluster.run(&["volume", "recover", "data", "--force", "--json"]).expect_json();
    assert_eq!(outcome["is_recovered"], true);
}

#[test]
fn forced_recovery_keeps_a_volume_whose_creation_was_interrupted() {
    let (cluster, name) = (TestCluster::start(3), "used".parse::<Name>().unwrap());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = create_admin_client(&cluster, &runtime);
    runtime.block_on(async {
        // These founders look like voters that are off.
        let build_founder = |id| Contact { peer_id: PeerId(id), address: cluster.seeds()[0] };
        let (volume_id, voters) = (VolumeId::new("used", 1), (1..=3).map(build_founder).collect());
        let creation = Mutation::CreateVolume { name: name.clone(), volume_id, voters };
        client.mutate(Group::Root, creation).await.unwrap();
        let get_record = || client.query(Group::Root, Query::GetVolume(name.clone()));
        let expected = get_record().await.unwrap();
        let arguments = ["volume", "recover", "used", "--force", "--timeout", "2s"];
        cluster.run(&arguments).expect_failure(4, "unavailable");
        assert_eq!(get_record().await.unwrap(), expected);
    });
}

#[test]
fn peer_without_descriptors_for_its_index_thread_starts_it_later() {
    let cluster = TestCluster::start_peers(3, |_| {});
    // A peer listens before its start has opened all descriptors.
    for peer in cluster.peers() {
        wait_until(|| {
            let log = fs::read_to_string(peer.log_path()).unwrap();
            log.contains("the peer is ready").then_some(()).ok_or(log)
        });
    }
    let limit_descriptors = |(peer_index, spare_count): (usize, u64)| {
        let process_id = cluster.peers()[peer_index].get_process_id().unwrap();
        let used_count = fs::read_dir(format!("/proc/{process_id}/fd")).unwrap().count() as u64;
        let limit =
            Rlimit { current: Some(used_count + spare_count), ..getrlimit(Resource::Nofile) };
        prlimit(Pid::from_raw(process_id as i32), Resource::Nofile, limit).unwrap();
    };
    // The command's connection needs one descriptor, and the thread at least three.
    (0..3).map(|peer_index| (peer_index, 2)).for_each(limit_descriptors);
    let _ = cluster.run(&["bootstrap", "--timeout", "2s"]);
    assert!(cluster.peers().iter().all(|peer| peer.is_running()), "a peer has exited");
    (0..3).map(|peer_index| (peer_index, 500)).for_each(limit_descriptors);
    cluster.bootstrap().unwrap();
    cluster.put("/data/file", b"content");
}

#[test]
fn peer_with_a_wiped_data_directory_rejoins_a_cluster_of_three() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", b"content");
    cluster.kill_peers(&[2]);
    fs::remove_dir_all(cluster.peers()[2].data_directory()).unwrap();
    cluster.restart_peers(&[2]).unwrap();
    cluster.put("/data/later", b"later");
    cluster.run(&["volume", "create", "second"]).expect_success();
    cluster.wait_for_copies(2, 3..=3);
}

#[test]
fn forced_recovery_replaces_a_lost_peer_in_a_cluster_of_three() {
    let mut cluster = TestCluster::start(3);
    cluster.put("/data/file", b"content");
    cluster.kill_peers(&[2]);
    cluster.add_peers(1).unwrap();
    wait_until(|| {
        let stderr = cluster.run(&["mkdir", "/data/refused", "--timeout", "3s"]).get_stderr();
        stderr.contains("volume recover --force").then_some(()).ok_or(stderr)
    });
    cluster.assert_content("/data/file", b"content");
    let outcome = cluster.run(&["volume", "recover", "data", "--force", "--json"]).expect_json();
    assert_eq!(outcome["missing"][0], cluster.peers()[2].address().to_string());
    cluster.put("/data/later", b"later");
    assert_eq!(cluster.list_paths("/data"), ["/data/file", "/data/later"]);
}

/// Changes the first byte of each occurrence of `pattern` in a file, and returns their number.
fn damage_occurrences(path: &Path, pattern: &[u8]) -> usize {
    let Ok(mut file) = File::options().read(true).write(true).open(path) else { return 0 };
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).unwrap();
    let offsets = (0..bytes.len()).filter(|offset| bytes[*offset..].starts_with(pattern));
    offsets.inspect(|offset| file.write_all_at(b"?", *offset as u64).unwrap()).count()
}

#[test]
fn requested_and_background_scrubs_rebuild_a_corrupt_index() {
    for (scrub_period, is_requested) in [("14d", true), ("1s", false)] {
        let cluster = TestCluster::start_with(3, |options| {
            options.peer_arguments.push(format!("--scrub-period={scrub_period}"))
        });
        cluster.put("/data/needle", b"content");
        let follower = wait_for_voters(&cluster, 3)[2];
        // The entry reaches the state file in a checkpoint, as at the start of a peer.
        cluster.kill_peers(&[follower]);
        cluster.restart_peers(&[follower]).unwrap();
        cluster.put("/data/later", b"later");
        wait_for_voters(&cluster, 3);
        let path = get_index_path(&cluster, follower);
        let address = cluster.peers()[follower].address().to_string();
        let scrub = || cluster.run(&["scrub", "--json", "--peer", &address]).expect_json();
        // A commit can move the row away from the damaged page, and then the database is kept.
        wait_until(|| {
            if path.with_extension("corrupt").exists() {
                return Ok(());
            }
            if damage_occurrences(&path, b"needle") > 0 && is_requested {
                assert_ne!(scrub()["index"], "intact");
            }
            Err("the index was kept".to_owned())
        });
        wait_for_voters(&cluster, 3);
        assert_eq!(scrub()["index"], "intact");
        cluster.assert_content("/data/needle", b"content");
    }
}

#[test]
fn six_voters_recover_from_a_power_cut_in_which_two_data_directories_were_wiped() {
    let cluster = TestCluster::start(6);
    cluster.put("/data/file", b"content");
    wait_for_voters(&cluster, 6);
    let all_peers = Vec::from_iter(0..6);
    cluster.kill_peers(&all_peers);
    cluster.peers()[4..].iter().for_each(|peer| peer.wipe().unwrap());
    cluster.restart_peers(&all_peers).unwrap();
    cluster.assert_content("/data/file", b"content");
    wait_for_voters(&cluster, 6);
}

#[test]
fn founders_of_each_volume_are_spread_evenly_over_the_zones() {
    let cluster = TestCluster::start_with(15, |options| options.zone_count = 3);
    for volume in (0..8).map(|index| format!("volume{index}")) {
        cluster.run(&["volume", "create", &volume]).expect_success();
        let voters = cluster.run(&["volume", "voters", &volume, "--json"]).expect_json_lines();
        let mut counts_by_zone = [0; 3];
        for (index, peer) in cluster.peers().iter().enumerate() {
            let address = peer.address().to_string();
            counts_by_zone[index % 3] +=
                voters.iter().filter(|it| it["address"] == address).count();
        }
        assert_eq!(counts_by_zone, [3; 3], "{volume}");
    }
}

#[test]
fn running_voter_whose_file_is_deleted_or_truncated_rebuilds_it_before_it_acknowledges() {
    let cluster = TestCluster::start(3);
    let path = get_index_path(&cluster, 2);
    for is_deleted in [true, false] {
        wait_for_voters(&cluster, 3);
        if is_deleted { fs::remove_file(&path) } else { fs::write(&path, b"") }.unwrap();
        let content = [u8::from(is_deleted)];
        cluster.put("/data/file", &content);
        cluster.kill_peers(&[0, 1, 2]);
        (0..2).for_each(|peer| fs::remove_file(get_index_path(&cluster, peer)).unwrap());
        cluster.restart_peers(&[0, 1, 2]).unwrap();
        cluster.assert_content("/data/file", &content);
    }
}
