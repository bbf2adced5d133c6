//! One random run of `O_EXCL`: holders race to create the same names in new directories, under the
//! faults of the lease runs. The creator of a directory reserves all its names.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use heronfs_client::sequence::AllNames;
use heronfs_client::{Error, ErrorKind};
use heronfs_proto::index::{
    Condition, Destination, IndexError, Mutation, NAME_RESERVATION_TIMEOUT, NodeId, Outcome,
    RemoveMode, ReservationId,
};
use heronfs_proto::path::VolumePath;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::{HOLDER_COUNT, Run, finish_run, start_run};
use crate::{ClientIo, RunReport, SharedLeases};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const NAME_COUNT: usize = 12;
const CREATOR_COUNT_PER_HOLDER: usize = 3;
/// The mean lifetime of the directory in which all holders create files.
const DIRECTORY_INTERVAL: Duration = Duration::from_millis(700);
/// Clocks differ in their rates, and an owner dates its reservation from a request of up to 5 s ago.
const MIN_OWNERSHIP_DURATION: Duration =
    Duration::from_secs(NAME_RESERVATION_TIMEOUT.as_secs() - 10);

/// The successful `open` of a name that its owner has not begun to release or remove.
struct Ownership {
    opened_at: Duration,
    is_committed: bool,
}

/// What an observer of all clients knows.
#[derive(Default)]
struct Names {
    /// The newest directory, and the number of its creator.
    directory: Option<(NodeId, usize)>,
    owners: BTreeMap<(NodeId, String), Ownership>,
    /// The opens that have needed no request.
    local_open_count: usize,
}

type SharedReservation = (ReservationId, Rc<RefCell<AllNames>>);

struct Holder {
    number: usize,
    run: Rc<Run>,
    names: Rc<RefCell<Names>>,
    leases: SharedLeases,
    reservations: RefCell<BTreeMap<NodeId, SharedReservation>>,
}

fn build_key(path: &VolumePath) -> (NodeId, String) {
    (path.anchor(), path.as_str().to_owned())
}

fn build_commit(path: &VolumePath, condition: Condition) -> Mutation {
    let destination = Destination { condition, create_parents: false, ..path.clone().into() };
    let (content, attributes) = Default::default();
    Mutation::Commit { destination, content, attributes }
}

fn draw_delay(random: &mut ChaCha8Rng) -> Duration {
    let max_ms = *[1, 10, 10, 100, 600].choose(random).expect("there are bounds");
    random.random_range(Duration::ZERO..Duration::from_millis(max_ms))
}

impl Holder {
    /// Creates directories, and holds all names of each while they are taken.
    async fn reserve_directories(&self, io: &ClientIo) {
        let mut random = io.create_random();
        while !self.run.is_stopped.get() {
            let max_delay = 2 * DIRECTORY_INTERVAL * HOLDER_COUNT as u32;
            io.sleep(random.random_range(Duration::ZERO..max_delay)).await;
            let path = VolumePath::ROOT.join(&random.random::<u64>().to_string());
            let destination = path.expect("the name is valid").into();
            let mutation =
                Mutation::CreateDirectory { destination, attributes: Default::default() };
            if let Ok(Outcome::Entry(entry)) = self.leases.apply_mutation(io, mutation).await {
                // Single names can then be reserved or created between the lease and the reservation.
                if random.random_bool(0.3) {
                    self.names.borrow_mut().directory = Some((entry.node_id(), self.number));
                    io.sleep(draw_delay(&mut random) / 4).await;
                }
                self.hold_all_names(io, entry.node_id(), &mut random).await;
            }
        }
    }

    async fn hold_all_names(&self, io: &ClientIo, node_id: NodeId, random: &mut ChaCha8Rng) {
        let directory = VolumePath::from_node(node_id);
        let path = directory.join("absent").expect("the name is valid");
        let lease =
            self.leases.search_leases(io, |it, now| it.find_lease_of_absent_name(now, &path));
        let Some(lease_number) = lease.await.flatten() else { return };
        let id = ReservationId(random.random());
        let (names, request) = AllNames::request_reservation(io.now(), id, directory, lease_number);
        let names = Rc::new(RefCell::new(names));
        self.reservations.borrow_mut().insert(node_id, (id, names.clone()));
        match self.leases.apply_mutation(io, request).await {
            Ok(_) => names.borrow_mut().record_grant(io.now()),
            Err(Error::OutcomeUnknown(_)) => {}
            Err(_) => return,
        }
        self.names.borrow_mut().directory = Some((node_id, self.number));
        // The client also ends a run for a mutation of its own, and when it closes.
        let end = io.now() + 10 * draw_delay(random);
        let get_remainder = || names.borrow().get_idle_deadline().min(end) - io.now();
        while !get_remainder().is_zero() {
            io.sleep(get_remainder()).await;
        }
        while !self.run.is_stopped.get() {
            let batch = names.borrow_mut().begin_release();
            let Ok(results) = self.leases.apply_batch(io, batch.clone()).await else { continue };
            let applied = batch.into_iter().zip(results).filter(|(_, result)| result.is_ok());
            let releases = names.borrow().finish_release(applied.map(|(mutation, _)| mutation));
            if !releases.is_empty() {
                let _ = self.leases.apply_batch(io, releases).await;
            }
            break;
        }
        self.reservations.borrow_mut().remove(&node_id);
    }

    async fn create_files(&self, io: &ClientIo) {
        let mut random = io.create_random();
        while !self.run.is_stopped.get() {
            io.sleep(random.random_range(Duration::ZERO..POLL_INTERVAL)).await;
            let Some((node_id, creator)) = self.names.borrow().directory else { continue };
            let is_in_run =
                creator == self.number && self.reservations.borrow().contains_key(&node_id);
            if is_in_run || random.random_bool(0.05) {
                let name = random.random_range(0..NAME_COUNT).to_string();
                let path = VolumePath::from_node(node_id).join(&name).expect("the name is valid");
                self.create_file(io, &path, &mut random).await;
            }
        }
    }

    /// Opens `path` with `O_EXCL`, and then withdraws it, commits it, or commits and removes it.
    async fn create_file(&self, io: &ClientIo, path: &VolumePath, random: &mut ChaCha8Rng) {
        // The lookup before an `open` can be long ago, so its answer is not used.
        self.leases.search_leases(io, |it, now| it.find_child(now, path)).await;
        io.sleep(draw_delay(random) / 10).await;
        let find_lease =
            || self.leases.peek_leases(io, |it, now| it.find_lease_of_absent_name(now, path))?;
        let reservation = self.reservations.borrow().get(&path.anchor()).cloned();
        let taken = reservation
            .filter(|it| it.1.borrow_mut().take_name(io.now(), path.as_str(), find_lease));
        let (id, all_names) = taken.unzip();
        let (reservation_id, opened_at) =
            (id.unwrap_or_else(|| ReservationId(random.random())), io.history.take_timestamp());
        if id.is_none() {
            // `mkdir` and `link` create a name without a reservation.
            let (is_commit, condition) = (random.random_bool(0.2), Condition::Absent);
            let mutation = match is_commit {
                true => build_commit(path, condition),
                false => Mutation::ReserveName { path: path.clone(), condition, reservation_id },
            };
            if self.leases.apply_mutation(io, mutation).await.is_err() {
                return;
            }
            if is_commit {
                return self.record_owner(io, path, Ownership { opened_at, is_committed: true });
            }
        }
        self.names.borrow_mut().local_open_count += usize::from(id.is_some());
        self.record_owner(io, path, Ownership { opened_at, is_committed: false });
        io.sleep(draw_delay(random)).await;
        let remove_name =
            || all_names.iter().for_each(|it| it.borrow_mut().remove_name(path.as_str()));
        if random.random_bool(0.2) {
            self.names.borrow_mut().owners.remove(&build_key(path));
            remove_name();
            // The library waits for the release of all names, whose `finish_release` covers this one.
            if all_names.is_none() {
                let release = Mutation::ReleaseName { path: path.clone(), reservation_id };
                let _ = self.leases.apply_mutation(io, release).await;
            }
            return;
        }
        let commit = build_commit(path, Condition::Reserved(reservation_id));
        match self.leases.apply_mutation(io, commit).await {
            Ok(_) => remove_name(),
            // The mount queues the commit, and keeps its name.
            Err(error)
                if matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::OutcomeUnknown) =>
            {
                return;
            }
            Err(Error::Index(IndexError::AlreadyExists(_)))
                if io.history.take_timestamp() - opened_at >= MIN_OWNERSHIP_DURATION =>
            {
                return;
            }
            Err(error) => {
                panic!("the commit of {path:?}, opened at {opened_at:?}, has failed: {error}")
            }
        }
        let ownership = Ownership { opened_at, is_committed: true };
        self.names.borrow_mut().owners.insert(build_key(path), ownership);
        if random.random_bool(0.6) {
            io.sleep(draw_delay(random)).await;
            self.names.borrow_mut().owners.remove(&build_key(path));
            let (path, condition, mode) = (path.clone(), Condition::Always, RemoveMode::File);
            let removal = Mutation::Remove { path, condition, mode, command_id: None };
            let _ = self.leases.apply_mutation(io, removal).await;
        }
    }

    /// Panics if `path` has another owner whose reservation cannot have timed out.
    fn record_owner(&self, io: &ClientIo, path: &VolumePath, ownership: Ownership) {
        let now = io.history.take_timestamp();
        if let Some(earlier) = self.names.borrow_mut().owners.insert(build_key(path), ownership) {
            assert!(
                !earlier.is_committed && now - earlier.opened_at >= MIN_OWNERSHIP_DURATION,
                "{path:?} is created exclusively at {now:?}, but has had an owner since {:?}",
                earlier.opened_at
            );
        }
    }
}

/// Runs the creations and the faults that `seed` selects. The report counts the opens without a request.
///
/// # Panics
/// If a name has two owners at once, or the index refuses the commit of its owner.
pub fn run_reservation_seed(seed: u64) -> RunReport {
    let (mut simulation, run) = start_run(seed);
    let (names, mut operations) = (Rc::<RefCell<Names>>::default(), Vec::new());
    let host_ids = Vec::from_iter((0..HOLDER_COUNT).map(|_| simulation.add_client()));
    for (number, &host_id) in host_ids.iter().enumerate() {
        let (leases, reservations) = (run.create_leases(&mut simulation), RefCell::default());
        let holder = Rc::new(Holder {
            number,
            run: run.clone(),
            names: names.clone(),
            leases,
            reservations,
        });
        for task_index in 0..2 + CREATOR_COUNT_PER_HOLDER {
            let holder = holder.clone();
            operations.push(simulation.start_operation(
                host_id,
                async move |io| match task_index {
                    0 => holder.leases.watch_recalls(io, &holder.run.is_stopped).await,
                    1 => holder.reserve_directories(&io).await,
                    _ => holder.create_files(&io).await,
                },
            ));
        }
    }
    let report = finish_run(seed, simulation, &run, host_ids, operations);
    RunReport { answered_operation_count: names.borrow().local_open_count, ..report }
}
