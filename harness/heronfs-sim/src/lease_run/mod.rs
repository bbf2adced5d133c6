//! One random run of directory leases: holders read and change a small tree while they, and the
//! leaders, are paused, suspended and cut off.

mod oracle;
mod reservations;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use heronfs_proto::index::{
    Attributes, Content, Destination, IndexRequest, Mutation, NodeId, Query, RemoveMode, Reply,
};
use heronfs_proto::path::{RemotePath, VolumePath};
use heronfs_proto::{Access, index::Condition};
use heronfs_routing::IndexCall;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use self::oracle::{Answer, Oracle, Tree};
pub use self::reservations::run_reservation_seed;
use crate::random_faults::FaultInjector;
use crate::{
    ClientIo, HostId, NetworkConditions, OperationHandle, RunReport, SharedLeases, Simulation,
    SimulationConfig,
};

const HOLDER_COUNT: usize = 3;
const RUN_DURATION: Duration = Duration::from_secs(40);
/// A link from the leader may be cut this long before a fault.
const CUT_LINK_DURATION: Duration = Duration::from_millis(1200);
/// One of this many runs has the faults of [`crate::run_seed`].
const GENERAL_FAULT_SEED_PERIOD: u64 = 4;
/// `.` sorts before `/`, so the keys of `a` as a file and as a directory are not adjacent.
const NAMES: [&str; 3] = ["a", "a.", "b"];
/// A directory with more entries than a first page.
const LARGE_DIRECTORY: &str = "a.";
const LARGE_DIRECTORY_LENGTH: usize = 70;

/// What the operations of a run share.
struct Run {
    root: RemotePath,
    /// The history checker verifies the reads of this file.
    checked_path: RemotePath,
    /// All clients write at the multiples of this, so that their entries are in the log together.
    burst_interval: Duration,
    oracle: RefCell<Oracle>,
    is_stopped: Cell<bool>,
}

impl Run {
    fn create_leases(&self, simulation: &mut Simulation) -> SharedLeases {
        let chunk_size = simulation.config.parameters.chunk_size;
        SharedLeases::new(self.root.volume.clone(), simulation.random.random(), chunk_size)
    }

    /// Returns a node that exists or has just been removed, or one of the directories.
    fn draw_node(&self, random: &mut ChaCha8Rng, is_directory: bool) -> NodeId {
        let trees = &self.oracle.borrow().trees;
        let index = trees.len().saturating_sub(*[1, 1, 1, 100].choose(random).expect("not empty"));
        let items = trees.get(index).map_or(&[][..], |tree| &tree.items).iter();
        let items =
            items.filter(|it| it.path.file_name().is_some_and(|name| NAMES.contains(&name)));
        let entries = items.map(|it| &it.entry).filter(|it| !is_directory || it.is_directory());
        let nodes = Vec::from_iter(entries.map(|entry| entry.node_id()).chain([NodeId::ROOT]));
        *nodes.choose(random).expect("there is a root")
    }

    fn draw_path(&self, random: &mut ChaCha8Rng) -> VolumePath {
        let (anchor, name_count) = match random.random_range(0..10) {
            0..2 => (self.draw_node(random, false), 0),
            2..4 => (NodeId::ROOT, random.random_range(2..4)),
            _ => (self.draw_node(random, true), 1),
        };
        let names = (0..name_count).map(|_| *NAMES.choose(random).expect("there are names"));
        let join = |path: VolumePath, name| path.join(name).expect("the name is valid");
        names.fold(VolumePath::from_node(anchor), join)
    }

    fn draw_mutation(&self, random: &mut ChaCha8Rng) -> Mutation {
        use RemoveMode::{EmptyDirectory, File, Marker, Object, Recursive};
        let (path, condition) = (self.draw_path(random), Condition::Always);
        let destination = Destination::from(self.draw_path(random));
        let mut attributes =
            Attributes { mode: Some(random.random_range(0..512)), ..Default::default() };
        match random.random_range(0..40) {
            0..11 => Mutation::Commit { destination, content: Content::default(), attributes },
            11..17 => {
                let marker = [("key".to_owned(), "value".to_owned())].into();
                attributes.metadata = random.random_bool(0.3).then_some(marker);
                Mutation::CreateDirectory { destination, attributes }
            }
            17..27 => Mutation::Rename { source: path, destination },
            27..31 => Mutation::SetAttributes { path, condition, attributes },
            31..39 => {
                let object = Object { is_directory: random.random_bool(0.3) };
                let modes =
                    [File, File, EmptyDirectory, EmptyDirectory, object, object, Marker, Recursive];
                let mode = *modes.choose(random).expect("there are modes");
                Mutation::Remove { path, condition, mode, command_id: None }
            }
            _ => Mutation::Grant { user: "user".to_owned(), access: Access::Read },
        }
    }

    async fn wait_for_burst(&self, io: &ClientIo, random: &mut ChaCha8Rng) {
        let elapsed = io.history.take_timestamp().as_nanos() % self.burst_interval.as_nanos();
        let jitter = random.random_range(Duration::ZERO..Duration::from_millis(10));
        io.sleep(self.burst_interval - Duration::from_nanos(elapsed as u64) + jitter).await;
    }

    async fn observe_trees(&self, io: &ClientIo) {
        let query = Query::List {
            directory: VolumePath::ROOT,
            name_prefix: String::new(),
            start_after: String::new(),
            is_recursive: true,
            limit: u32::MAX,
        };
        while !self.is_stopped.get() {
            let (start, request) =
                (io.history.take_timestamp(), IndexRequest::from_query(query.clone()));
            let (group, timeout) = ((&self.root.volume).into(), Duration::from_millis(300));
            let call = IndexCall::new(io.now(), &io.router, group, request, timeout);
            if let Ok(response) = io.run_procedure(call).await
                && let Ok(Reply::Listing(page)) = response.result
            {
                assert_eq!(page.next, None, "the tree exceeds one page");
                let (trees, sequence) = (&mut self.oracle.borrow_mut().trees, response.sequence);
                let previous = trees.last().filter(|tree| tree.sequence == sequence);
                let items = previous.map_or_else(|| page.items.into(), |tree| tree.items.clone());
                trees.push(Tree { start, end: io.history.take_timestamp(), sequence, items });
            }
            io.sleep(self.get_poll_interval(io)).await;
        }
    }

    /// Reads are frequent only while the writes of a burst run.
    fn get_poll_interval(&self, io: &ClientIo) -> Duration {
        let elapsed = io.history.take_timestamp().as_nanos() % self.burst_interval.as_nanos();
        Duration::from_nanos(elapsed as u64 / 16)
            .clamp(Duration::from_micros(500), Duration::from_millis(30))
    }

    async fn read_leases(&self, io: &ClientIo, leases: &SharedLeases) {
        let mut random = io.create_random();
        while !self.is_stopped.get() {
            for _ in (0..4).filter(|_| !leases.is_idle.get()) {
                let answer = self.read_lease(io, leases, &mut random).await;
                let time = io.history.take_timestamp();
                self.oracle.borrow_mut().answers.extend(answer.map(|answer| (time, answer)));
            }
            io.sleep(self.get_poll_interval(io)).await;
        }
    }

    async fn read_lease(
        &self,
        io: &ClientIo,
        leases: &SharedLeases,
        random: &mut ChaCha8Rng,
    ) -> Option<Answer> {
        let (path, node_id) = (self.draw_path(random), self.draw_node(random, true));
        match random.random_range(0..60) {
            0..25 => {
                let entry = leases.search_leases(io, |it, now| it.find_entry(now, &path)).await?;
                Some(Answer::Entry(path, entry.map(|(entry, _)| entry)))
            }
            25..45 => {
                let child = leases.search_leases(io, |it, now| it.find_child(now, &path)).await?;
                Some(Answer::Child(path, child.map(|child| child.content.entry().clone())))
            }
            45..59 => {
                let page =
                    leases.search_leases(io, |it, now| it.find_page(now, node_id, "")).await?;
                page.next.is_none().then_some(Answer::Listing(node_id, page.items))
            }
            _ => {
                let path = &self.checked_path;
                let opened =
                    leases.search_leases(io, |it, now| it.find_opened(now, &path.path)).await?;
                let blob_id = opened.map(|opened| opened.entry.blobs[0].blob_id);
                io.history.record_read(path, io.history.take_timestamp(), blob_id);
                None
            }
        }
    }

    async fn write_bursts(&self, io: &ClientIo, leases: &SharedLeases) {
        let mut random = io.create_random();
        while !self.is_stopped.get() {
            self.wait_for_burst(io, &mut random).await;
            for _ in 0..random.random_range(0..3) {
                let _ = leases.apply_mutation(io, self.draw_mutation(&mut random)).await;
            }
            if random.random_bool(0.1) {
                leases.is_idle.set(random.random_bool(0.3));
            }
        }
    }

    async fn write_checked_file(&self, io: &ClientIo) {
        let mut random = io.create_random();
        while !self.is_stopped.get() {
            self.wait_for_burst(io, &mut random).await;
            match random.random_range(0..4) {
                0 => drop(io.remove(&self.checked_path).await),
                1 => drop(io.put(&self.checked_path, 1).await),
                _ => {}
            }
        }
    }
}

/// Starts the peers of a run, and creates its volume.
fn start_run(seed: u64) -> (Simulation, Rc<Run>) {
    let mut config = SimulationConfig::new(seed);
    config.latency.end *= [1, 1, 5][seed as usize % 3];
    config.disk_latency.end *= [1, 1, 4, 10, 1][seed as usize % 5];
    config.client_timeout = Duration::from_secs(3);
    let mut simulation = Simulation::new(config);
    let peer_count = *[3, 5, 9, 12].choose(&mut simulation.random).expect("there are counts");
    simulation.start_new_peers(peer_count);
    simulation.advance_time(Duration::from_secs(4));
    let root: RemotePath = "/data".parse().expect("the path is valid");
    let interval = *[200, 1100, 2500, 2500].choose(&mut simulation.random).expect("not empty");
    let run = Rc::new(Run {
        checked_path: root.join("checked/file").expect("the path is valid"),
        root,
        burst_interval: Duration::from_millis(interval),
        oracle: RefCell::default(),
        is_stopped: Cell::new(false),
    });
    let (administrator, volume) = (simulation.add_client(), run.root.volume.clone());
    simulation.run_operation(administrator, async move |mut io| {
        io.timeout = Duration::from_secs(30);
        io.bootstrap().await;
        io.create_volume(&volume, Duration::from_secs(3600)).await;
    });
    (simulation, run)
}

/// Runs the holders, the writes and the faults that `seed` selects.
///
/// # Panics
/// If a lease gives another answer than a linearizable read would.
pub fn run_lease_seed(seed: u64) -> RunReport {
    let (mut simulation, run) = start_run(seed);
    let (observer, writer) = (simulation.add_client(), simulation.add_client());
    let root = run.root.clone();
    simulation.run_operation(observer, async move |mut io| {
        io.timeout = Duration::from_secs(30);
        let names = (0..LARGE_DIRECTORY_LENGTH).map(|index| format!("{LARGE_DIRECTORY}/a.{index}"));
        for name in names.chain(["a/a/a", "a/b/b", "b/a/b", "checked/other"].map(String::from)) {
            let destination = root.join(&name).expect("the path is valid").path.into();
            let (content, attributes) = Default::default();
            let mutation = Mutation::Commit { destination, content, attributes };
            io.mutate(&root.volume, mutation).await.expect("a write succeeds before the faults");
        }
    });
    let (observed, written) = (run.clone(), run.clone());
    let mut operations = vec![
        simulation.start_operation(observer, async move |io| observed.observe_trees(&io).await),
        simulation.start_operation(writer, async move |io| written.write_checked_file(&io).await),
    ];
    let holders = Vec::from_iter((0..HOLDER_COUNT).map(|_| simulation.add_client()));
    for &host_id in &holders {
        let leases = run.create_leases(&mut simulation);
        for task_index in 0..5 {
            let (run, leases) = (run.clone(), leases.clone());
            operations.push(simulation.start_operation(
                host_id,
                async move |io| match task_index {
                    0 => leases.watch_recalls(io, &run.is_stopped).await,
                    1 | 2 => run.read_leases(&io, &leases).await,
                    _ => run.write_bursts(&io, &leases).await,
                },
            ));
        }
    }
    let report = finish_run(seed, simulation, &run, holders, operations);
    RunReport { answered_operation_count: run.oracle.borrow().check_answers(), ..report }
}

/// Injects the faults, and then stops `operations`.
fn finish_run(
    seed: u64,
    mut simulation: Simulation,
    run: &Run,
    holders: Vec<HostId>,
    operations: Vec<OperationHandle<()>>,
) -> RunReport {
    let fault_count = if seed.is_multiple_of(GENERAL_FAULT_SEED_PERIOD) {
        let mut injector =
            FaultInjector::new(&mut simulation, holders, vec![run.root.group_key()], false);
        injector.inject_faults(&mut simulation, RUN_DURATION);
        injector.fault_count
    } else {
        inject_lease_faults(&mut simulation, run, &holders)
    };
    run.is_stopped.set(true);
    operations.into_iter().for_each(|operation| simulation.wait_for_operation(operation));
    simulation.check_history();
    RunReport {
        trace_hash: simulation.get_trace_hash(),
        duration: simulation.now(),
        fault_count,
        answered_operation_count: 0,
        failed_operation_count: 0,
        index_recovery_time: Duration::ZERO,
        repair_time: Duration::ZERO,
        counters: simulation.counters(),
    }
}

/// Starts a fault of a holder, the leader or both shortly before a burst, and returns their number.
fn inject_lease_faults(simulation: &mut Simulation, run: &Run, holders: &[HostId]) -> usize {
    let (end, mut fault_count) = (simulation.now + RUN_DURATION, 0);
    while simulation.now < end {
        let interval = run.burst_interval.as_nanos() as u64;
        let lead_time = simulation.draw_duration(Duration::ZERO..Duration::from_millis(800));
        let earliest = (simulation.now + Duration::from_secs(2) + lead_time).as_nanos() as u64;
        let start = Duration::from_nanos(earliest.next_multiple_of(interval)) - lead_time;
        simulation.advance_time(start - simulation.now - CUT_LINK_DURATION);
        let Some(leader) = simulation.find_leader(run.root.group_key()) else { continue };
        // That voter can learn of the latest leases only from the votes for it.
        let voters = simulation.list_voters(run.root.group_key());
        let voter = *voters.choose(&mut simulation.random).expect("there are voters");
        if voter != leader && simulation.random.random_bool(0.5) {
            simulation.cut_link(leader, voter);
        }
        simulation.advance_time(CUT_LINK_DURATION);
        let holder = *holders.choose(&mut simulation.random).expect("there are holders");
        let is_one_way = simulation.random.random_bool(0.3);
        match simulation.random.random_range(0..6) {
            0 => simulation.pause_host(holder),
            1 => simulation.suspend_host(holder),
            2 => simulation.partition_hosts(&[holder, leader], is_one_way),
            3 => simulation.set_network_conditions(NetworkConditions {
                stall_probability: 0.02,
                max_stall: Duration::from_secs(1),
                reset_probability: 0.01,
            }),
            _ => simulation.partition_hosts(&[holder], is_one_way),
        }
        let mut stopped_peers = Vec::new();
        match simulation.random.random_range(0..8) {
            0 => simulation.pause_host(leader),
            1 => stopped_peers = vec![leader],
            2 => stopped_peers = simulation.list_peers(),
            3 | 4 => simulation.terminate_peer(leader),
            _ => {}
        }
        stopped_peers.iter().for_each(|&host_id| simulation.kill_peer(host_id));
        stopped_peers.iter().for_each(|&host_id| simulation.start_peer(host_id));
        let duration = simulation.draw_duration(Duration::from_millis(300)..Duration::from_secs(3));
        simulation.advance_time(duration);
        simulation.heal_network();
        simulation.set_network_conditions(NetworkConditions::default());
        [holder, leader].into_iter().for_each(|host_id| simulation.resume_host(host_id));
        for host_id in simulation.list_peers() {
            if simulation.get_core(host_id).is_none() {
                simulation.start_peer(host_id);
            }
        }
        fault_count += 1;
    }
    fault_count
}
