//! Directory leases: a sample of random runs, and how long a holder can delay a writer.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use heronfs_proto::ClusterParameters;
use heronfs_proto::consensus::{MessageBody, RaftMessageKind};
use heronfs_proto::control::PeerMessage;
use heronfs_proto::index::{
    Attributes, Condition, DirectoryRead, LeaseAction, LeaseHolderId, LeaseRequest, Mutation,
    NodeId, Outcome, Query, Reply,
};
use heronfs_proto::path::VolumePath;
use heronfs_sim::{HostId, SharedLeases, Simulation, run_lease_seed, run_reservation_seed};

use crate::fixture::{Cluster, SECOND, build_path, get_group};

/// A write without a wait for leases, on the simulator's disks and links.
const MAX_WRITE_DURATION: Duration = Duration::from_millis(40);

/// A client that looks up `directory/file` every 50 ms.
struct Reader {
    host_id: HostId,
    leases: SharedLeases,
    /// Whether its last lookup was answered from a lease.
    has_lease: Rc<Cell<bool>>,
}

fn start_reader(cluster: &mut Cluster) -> Reader {
    let (host_id, path) = (cluster.add_client(), build_path("directory/file"));
    let holder_id = rand::RngExt::random(cluster.random());
    let leases =
        SharedLeases::new(path.volume.clone(), holder_id, ClusterParameters::default().chunk_size);
    let reader = Reader { host_id, leases: leases.clone(), has_lease: Rc::default() };
    let (watched, has_lease) = (leases.clone(), reader.has_lease.clone());
    cluster.start_operation(host_id, async move |io| {
        watched.watch_recalls(io, &Cell::new(false)).await
    });
    cluster.start_operation(host_id, async move |io| {
        loop {
            if !leases.is_idle.get() {
                let answer =
                    leases.search_leases(&io, |it, now| it.find_child(now, &path.path)).await;
                has_lease.set(answer.is_some());
            }
            io.sleep(SECOND / 20).await;
        }
    });
    reader
}

fn start_cluster(seed: u64, reader_count: usize) -> (Cluster, Vec<Reader>) {
    let mut cluster = Cluster::start(seed, 9);
    for name in ["directory/first", "other/first"] {
        measure_write(&mut cluster, name);
    }
    let readers = Vec::from_iter((0..reader_count).map(|_| start_reader(&mut cluster)));
    cluster.wait_until(10 * SECOND, |_| readers.iter().all(|reader| reader.has_lease.get()));
    cluster.advance_time(SECOND);
    (cluster, readers)
}

fn build_creation(name: &str) -> Mutation {
    let (destination, attributes) = (build_path(name).path.into(), Attributes::default());
    Mutation::CreateDirectory { destination, attributes }
}

fn measure_write(cluster: &mut Cluster, name: &str) -> Duration {
    let (path, client, start) = (build_path(name), cluster.client, cluster.now());
    let mutation = build_creation(name);
    cluster.run_operation(client, async move |io| io.mutate(&path.volume, mutation).await).unwrap();
    cluster.now() - start
}

fn measure_median_write(cluster: &mut Cluster) -> Duration {
    let names = (0..101).map(|index| format!("directory/{index}"));
    let mut durations = Vec::from_iter(names.map(|name| measure_write(cluster, &name)));
    *durations.select_nth_unstable(50).1
}

#[test]
fn answers_from_leases_are_linearizable_in_random_runs() {
    for seed in 0..4 {
        assert!(run_lease_seed(seed).answered_operation_count > 100, "seed {seed}");
    }
}

#[test]
fn exclusive_creations_have_one_winner_in_random_runs() {
    let reports = (0..4).map(run_reservation_seed);
    let local_open_count: usize = reports.map(|report| report.answered_operation_count).sum();
    assert!(local_open_count > 40, "{local_open_count} opens have needed no request");
}

#[test]
fn dead_holders_delay_one_write_of_their_directory_by_under_a_second() {
    let faults = [Simulation::pause_host, Simulation::suspend_host];
    for (seed, fault) in (1..).zip(faults) {
        let (mut cluster, readers) = start_cluster(seed, 3);
        readers.iter().for_each(|reader| fault(&mut cluster, reader.host_id));
        assert!(measure_write(&mut cluster, "other/second") < MAX_WRITE_DURATION);
        let delay = measure_write(&mut cluster, "directory/second");
        assert!((SECOND / 2..SECOND).contains(&delay), "{delay:?}");
        assert!(measure_write(&mut cluster, "third") < MAX_WRITE_DURATION);
    }
}

#[test]
fn idle_holder_delays_no_write_and_keeps_its_other_leases() {
    let (mut cluster, readers) = start_cluster(3, 1);
    readers[0].leases.is_idle.set(true);
    cluster.advance_time(SECOND / 3);
    cluster.suspend_host(readers[0].host_id);
    assert!(measure_write(&mut cluster, "directory/file") < MAX_WRITE_DURATION);
    cluster.resume_host(readers[0].host_id);
    let (leases, path) = (readers[0].leases.clone(), build_path("directory/file").path);
    let answer = cluster.run_operation(readers[0].host_id, async move |io| {
        leases.search_leases(&io, |it, now| it.find_child(now, &path)).await
    });
    assert!(matches!(answer, Some(Some(_))), "{answer:?}");
}

#[test]
fn new_leader_waits_only_if_leases_may_be_in_use() {
    for reader_count in [0, 1] {
        let (mut cluster, readers) = start_cluster(4, reader_count);
        let (leader, start) = (cluster.find_leader(get_group()).unwrap(), cluster.now());
        readers.iter().for_each(|reader| cluster.partition_hosts(&[reader.host_id], false));
        cluster.terminate_peer(leader);
        cluster.wait_until(SECOND, |it| it.find_leader(get_group()).is_some_and(|it| it != leader));
        measure_write(&mut cluster, "directory/second");
        let delay = cluster.now() - start;
        assert_eq!(delay > 2 * SECOND / 5, reader_count > 0, "{delay:?}");
        assert!(delay < 11 * SECOND / 10, "{delay:?}");
    }
}

#[test]
fn many_readers_of_a_directory_cost_its_writer_one_recall() {
    let idle_duration = measure_median_write(&mut start_cluster(5, 0).0);
    let (mut cluster, readers) = start_cluster(5, 300);
    let duration = measure_median_write(&mut cluster);
    assert!(duration < idle_duration.mul_f64(1.1), "{duration:?}, and {idle_duration:?} alone");
    assert!(readers.iter().all(|reader| !reader.has_lease.get()));
    cluster.wait_until(4 * SECOND, |_| readers.iter().all(|reader| reader.has_lease.get()));
}

#[test]
fn holders_of_a_recalled_directory_do_not_renew_in_bursts() {
    let (mut cluster, _readers) = start_cluster(5, 300);
    let names = (0..500).map(|index| format!("directory/{index}"));
    let mut durations = Vec::from_iter(names.map(|name| measure_write(&mut cluster, &name)));
    // A burst of 300 replies takes the simulated leader about 40 ms, four times a second.
    let percentile_99 = *durations.select_nth_unstable(495).1;
    assert!(percentile_99 < Duration::from_millis(30), "{percentile_99:?}");
}

/// A holder leases only `leased`, sends `build_rename`, and is suspended. Another client's write of
/// `build_write_path` enters the log behind that rename, which redirects it into `leased`.
fn check_redirected_write(
    leased: &str,
    build_rename: impl Fn(&dyn Fn(&str) -> VolumePath) -> (VolumePath, VolumePath),
    build_write_path: impl Fn(&dyn Fn(&str) -> VolumePath) -> VolumePath,
) {
    let (mut cluster, _) = start_cluster(6, 0);
    let (client, holder, root) = (cluster.client, cluster.add_client(), build_path(""));
    let nodes = cluster.run_operation(client, async |io| {
        let (root, destination) = (build_path(""), build_path("other/file").path.into());
        let (content, attributes) = Default::default();
        io.mutate(&root.volume, Mutation::Commit { destination, content, attributes })
            .await
            .unwrap();
        let mut nodes = BTreeMap::new();
        for name in ["directory", "directory/first", "other", "other/file"] {
            let query = Query::Stat { path: build_path(name).path, version: None };
            let Ok(Reply::Entry(entry)) = io.query(&root.volume, query).await else {
                panic!("{name}")
            };
            nodes.insert(name, VolumePath::from_node(entry.node_id()));
        }
        nodes
    });
    let find_node = |name: &str| nodes[name].clone();
    let mut lease_directory = |holder_id, name| {
        let chunk_size = ClusterParameters::default().chunk_size;
        let leases = SharedLeases::new(root.volume.clone(), holder_id, chunk_size);
        let (reader, absent_path) = (leases.clone(), find_node(name).join("absent").unwrap());
        cluster.run_operation(holder, async move |io| {
            reader.search_leases(&io, |it, now| it.find_child(now, &absent_path)).await.unwrap();
        });
        leases
    };
    // Without a second holder, the leader would make no prediction for the rename.
    lease_directory(2, "directory/first");
    let leases = lease_directory(1, leased);
    let ((source, destination), path) = (build_rename(&find_node), build_write_path(&find_node));
    let (mutation_count, start) = (cluster.counters().mutation_count, cluster.now());
    let rename = Mutation::Rename { source, destination: destination.into() };
    cluster.start_operation(holder, async move |io| leases.apply_mutation(&io, rename).await);
    while cluster.counters().mutation_count == mutation_count {
        cluster.handle_next_event(start + SECOND);
    }
    cluster.suspend_host(holder);
    cluster.advance_time(SECOND / 1000);
    let attributes = Attributes { mode: Some(0o600), ..Attributes::default() };
    let write =
        Mutation::SetAttributes { path: path.clone(), condition: Condition::Always, attributes };
    let volume = root.volume.clone();
    cluster.start_operation(client, async move |io| io.mutate(&volume, write).await.unwrap());
    cluster.run_operation(client, async move |io| {
        let query = Query::Stat { path, version: None };
        while !matches!(io.query(&root.volume, query.clone()).await, Ok(Reply::Entry(it)) if it.mode == 0o600) {}
    });
    assert!(cluster.now() - start > SECOND / 2, "the write is visible while the lease is in use");
}

#[test]
fn write_behind_the_rename_of_its_file_waits_for_the_holders_of_the_destination() {
    let join = |path: VolumePath| path.join("file").unwrap();
    check_redirected_write(
        "directory",
        |find_node| (join(find_node("other")), join(find_node("directory"))),
        |find_node| find_node("other/file"),
    );
}

#[test]
fn write_behind_the_rename_of_its_ancestor_waits_for_the_holders_of_its_directory() {
    check_redirected_write(
        "directory/first",
        |_| (build_path("directory").path, build_path("moved").path),
        |_| build_path("moved/first").path,
    );
}

/// A holder that receives recalls only with the replies to its lookups.
fn add_silent_holder(cluster: &mut Cluster, holder_id: u64) -> (HostId, SharedLeases) {
    let chunk_size = ClusterParameters::default().chunk_size;
    (cluster.add_client(), SharedLeases::new(build_path("").volume, holder_id, chunk_size))
}

/// Returns whether the leases of `holder` show that `path` has no entry.
fn is_absent(cluster: &mut Cluster, holder: &(HostId, SharedLeases), path: &VolumePath) -> bool {
    let ((host_id, leases), path) = (holder.clone(), path.clone());
    cluster.run_operation(host_id, async move |io| {
        matches!(leases.search_leases(&io, |it, now| it.find_child(now, &path)).await, Some(None))
    })
}

/// Elects the follower `follower_index`, which no heartbeat has told of a lease. Returns whether that
/// lease was still in use.
fn check_uninformed_leader(follower_index: usize) -> bool {
    let (mut cluster, _) = start_cluster(7, 0);
    let (holder, leader) =
        (add_silent_holder(&mut cluster, 1), cluster.find_leader(get_group()).unwrap());
    let mut followers = cluster.list_voters(get_group()).into_iter().filter(|it| *it != leader);
    let successor = followers.nth(follower_index).unwrap();
    cluster.advance_time(SECOND);
    cluster.set_message_filter(move |source, destination, message| {
        let PeerMessage::Consensus(message) = message else { return false };
        let MessageBody::Raft(message) = &*message.body else { return false };
        let is_candidacy = matches!(message.kind, RaftMessageKind::PreVote | RaftMessageKind::Vote);
        (source, destination) == (leader, successor) || is_candidacy && source != successor
    });
    let (path, start) = (build_path("file").path, cluster.now());
    assert!(is_absent(&mut cluster, &holder, &path));
    cluster.kill_peer(leader);
    cluster.wait_until(30 * SECOND, |it| it.find_leader(get_group()) == Some(successor));
    let is_in_use = cluster.now() - start < 3 * SECOND / 4;
    measure_write(&mut cluster, "file");
    assert!(!is_absent(&mut cluster, &holder, &path));
    is_in_use
}

#[test]
fn leader_that_has_missed_the_heartbeats_learns_of_the_leases_from_its_votes() {
    assert!((0..8).any(check_uninformed_leader), "each election has outlasted the lease");
}

#[test]
fn request_with_the_largest_number_decides_whether_a_session_is_suspended() {
    use LeaseAction::{Renew, Suspend};
    let read =
        DirectoryRead { directory: NodeId::ROOT, name: None, start_after: String::new(), limit: 1 };
    for (later, delayed) in [(Renew, Suspend), (Suspend, Renew)] {
        let ((mut cluster, _), is_suspended) = (start_cluster(9, 0), later == Suspend);
        let requests = [(1, LeaseAction::Read(read.clone())), (3, later), (2, delayed)];
        let holder = cluster.add_client();
        cluster.run_operation(holder, async move |io| {
            for (number, action) in requests {
                let request =
                    LeaseRequest { holder_id: LeaseHolderId(1), number, position: None, action };
                io.query(&build_path("").volume, Query::Lease(request)).await.unwrap();
            }
        });
        let delay = measure_write(&mut cluster, "file");
        assert_eq!(delay < SECOND / 2, is_suspended, "{delay:?}");
    }
}

#[test]
fn delayed_write_waits_for_the_holders_of_a_directory_that_is_newer_than_its_prediction() {
    let (mut cluster, _) = start_cluster(8, 0);
    let [creator, reader] = [1, 2].map(|holder_id| add_silent_holder(&mut cluster, holder_id));
    let (client, new_path) = (cluster.client, build_path("new/child"));
    assert!(is_absent(&mut cluster, &creator, &new_path.path));
    let volume = new_path.volume.clone();
    cluster.start_operation(client, async move |io| {
        io.mutate(&volume, build_creation("new/child")).await.unwrap()
    });
    cluster.advance_time(SECOND / 2);
    // The creator's own write does not wait for its lease, so it overtakes the other one.
    let outcome = cluster.run_operation(creator.0, async move |io| {
        creator.1.apply_mutation(&io, build_creation("new")).await
    });
    let Ok(Outcome::Entry(directory)) = outcome else { panic!("{outcome:?}") };
    let path = VolumePath::from_node(directory.node_id()).join("child").unwrap();
    // The waiting write must recall this lease, which it may do before the reply.
    is_absent(&mut cluster, &reader, &path);
    cluster.run_operation(client, async move |io| {
        let query = Query::Stat { path: new_path.path, version: None };
        while io.query(&new_path.volume, query.clone()).await.is_err() {}
    });
    assert!(!is_absent(&mut cluster, &reader, &path));
}
