//! Seeded runs of [`Record`] and [`Schedule`] against models of a disk and of an index, with outages,
//! kills at any disk operation, and power cuts that drop any unsynced change.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;
use std::time::Duration;

use heronfs_client::Name;
use heronfs_proto::index::RequestId;
use heronfs_proto::{BootTime, PeerId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::record::{BootId, Disk, Part, Record, SentRequest, Step, StoredDraft};
use super::schedule::Schedule;

const SEED_COUNT: u64 = 2000;
const STEP_COUNT: usize = 120;

#[derive(Default)]
struct ModelFile {
    /// The synced content, and then each later one. A power cut keeps any of them.
    contents: Vec<Vec<u8>>,
}

struct World {
    random: StdRng,
    boot_id: BootId,
    files: Vec<ModelFile>,
    /// The index in `files` that each name had at the last sync of the directory, and since.
    names: BTreeMap<(u64, Part), Vec<Option<usize>>>,
    /// The daemon is killed after this many more disk operations and requests.
    remaining_operations: u32,
    is_disk_full: bool,
    is_index_reachable: bool,
    /// The drafts that the index has applied, in order.
    applied: Vec<u64>,
    /// By nonce, whether it is applied. An expired one is `None`.
    outcomes: BTreeMap<u128, Option<bool>>,
    /// The requests that the index can still receive, with their drafts.
    delayed_requests: Vec<(u128, u64)>,
    recovered: BTreeSet<u64>,
}

impl World {
    fn start_operation(&mut self) -> io::Result<()> {
        self.remaining_operations = self.remaining_operations.saturating_sub(1);
        if self.remaining_operations > 0 { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    }

    fn find_file(&mut self, name: (u64, Part)) -> io::Result<usize> {
        self.start_operation()?;
        let index = self.names.get(&name).and_then(|history| *history.last()?);
        index.ok_or(io::ErrorKind::NotFound.into())
    }

    fn set_name(&mut self, name: (u64, Part), index: Option<usize>) {
        self.names.entry(name).or_insert_with(|| vec![None]).push(index);
    }

    fn cut_power(&mut self) {
        for history in self.names.values_mut() {
            *history = vec![history[self.random.random_range(0..history.len())]];
        }
        for ModelFile { contents } in &mut self.files {
            *contents = vec![contents[self.random.random_range(0..contents.len())].clone()];
        }
        self.boot_id.0 += 1;
    }

    fn deliver_request(&mut self, nonce: u128, number: u64) {
        if let std::collections::btree_map::Entry::Vacant(outcome) = self.outcomes.entry(nonce) {
            outcome.insert(Some(true));
            assert!(!self.applied.contains(&number), "draft {number} is applied twice");
            self.applied.push(number);
        }
    }
}

struct ModelDisk(Rc<RefCell<World>>, u64);

impl Disk for ModelDisk {
    fn read_file(&self, part: Part) -> io::Result<Vec<u8>> {
        let world = &mut *self.0.borrow_mut();
        let index = world.find_file((self.1, part))?;
        Ok(world.files[index].contents.last().unwrap().clone())
    }

    fn write_file(&self, part: Part, content: &[u8]) -> io::Result<()> {
        if self.read_file(part).is_ok_and(|allocated| allocated.len() >= content.len()) {
            self.overwrite_start(part, &content[..content.len() / 2])?;
            return self.overwrite_start(part, content);
        }
        let world = &mut *self.0.borrow_mut();
        world.start_operation()?;
        let mut contents = vec![Vec::new(), content[..content.len() / 2].to_vec()];
        let result = world.start_operation();
        let result =
            if world.is_disk_full { Err(io::ErrorKind::StorageFull.into()) } else { result };
        contents.extend(result.is_ok().then(|| content.to_vec()));
        world.files.push(ModelFile { contents });
        world.set_name((self.1, part), Some(world.files.len() - 1));
        result
    }

    fn overwrite_start(&self, part: Part, content: &[u8]) -> io::Result<()> {
        let mut new_content = self.read_file(part)?;
        new_content[..content.len()].copy_from_slice(content);
        let world = &mut *self.0.borrow_mut();
        let index = world.find_file((self.1, part))?;
        world.files[index].contents.push(new_content);
        Ok(())
    }

    fn sync_file(&self, part: Part) -> io::Result<()> {
        let world = &mut *self.0.borrow_mut();
        let index = world.find_file((self.1, part))?;
        let contents = &mut world.files[index].contents;
        contents.drain(..contents.len() - 1);
        Ok(())
    }

    fn rename_file(&self, source: Part, destination: Part) -> io::Result<()> {
        let world = &mut *self.0.borrow_mut();
        let index = world.find_file((self.1, source))?;
        world.set_name((self.1, source), None);
        world.set_name((self.1, destination), Some(index));
        Ok(())
    }

    fn remove_file(&self, part: Part) -> io::Result<()> {
        let world = &mut *self.0.borrow_mut();
        world.find_file((self.1, part))?;
        world.set_name((self.1, part), None);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let world = &mut *self.0.borrow_mut();
        world.start_operation()?;
        world.names.values_mut().for_each(|history| _ = history.drain(..history.len() - 1));
        Ok(())
    }
}

type ModelRecord = Rc<Record<ModelDisk>>;

/// A daemon and its successors. An error of a method means that it has been killed.
struct Simulation {
    world: Rc<RefCell<World>>,
    now: BootTime,
    volume: Name,
    schedule: Schedule<ModelRecord>,
    open_drafts: Vec<ModelRecord>,
    draft_count: u64,
    /// The drafts whose `close` has returned, in that order.
    closed: Vec<u64>,
    /// The drafts that must end in the index or as recovery files.
    promised: BTreeSet<u64>,
    /// Those of `closed` that have a reason to become recovery files.
    excused: BTreeSet<u64>,
    /// The drafts that have left the queue after a refusal, so that later changes have passed them.
    refused: BTreeSet<u64>,
}

fn build_data(number: u64) -> Vec<u8> {
    format!("the bytes of draft {number}").into_bytes()
}

fn ignore_full_disk(result: io::Result<()>) -> io::Result<bool> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(false),
        result => result.map(|()| true),
    }
}

const KEY_ID: PeerId = PeerId(1);

impl Simulation {
    fn draw(&self, bound: usize) -> usize {
        self.world.borrow_mut().random.random_range(0..bound)
    }

    fn create_record(&self, number: u64) -> ModelRecord {
        Rc::new(Record::new(ModelDisk(self.world.clone(), number), self.world.borrow().boot_id))
    }

    fn open_draft(&mut self) -> io::Result<()> {
        self.draft_count += 1;
        let record = self.create_record(self.draft_count);
        let result = record.disk.write_file(Part::Data, &build_data(self.draft_count));
        if ignore_full_disk(result.and_then(|()| record.reserve_commit(512)))? {
            self.open_drafts.push(record);
        }
        Ok(())
    }

    fn write_checkpoints(&mut self) -> io::Result<()> {
        for record in &self.open_drafts {
            if ignore_full_disk(record.write_checkpoint(b"open"))? {
                record.sync_checkpoint()?;
                record.disk.sync_directory()?;
                self.promised.insert(record.disk.1);
            }
        }
        Ok(())
    }

    /// Returns whether the index has acknowledged the request.
    fn send_request(&mut self, record: &ModelRecord) -> io::Result<bool> {
        let number = record.disk.1;
        assert_eq!(record.disk.read_file(Part::Data)?, build_data(number), "sent damaged bytes");
        if !self.world.borrow().is_index_reachable {
            return Ok(false);
        }
        let request_id = RequestId { sequence: 0, nonce: self.world.borrow_mut().random.random() };
        record.set_request(Some(SentRequest { key_id: KEY_ID, request_id }))?;
        let (is_answered, mut world) = (self.draw(3) > 0, self.world.borrow_mut());
        world.start_operation()?;
        match is_answered {
            true => world.deliver_request(request_id.nonce, number),
            false => world.delayed_requests.push((request_id.nonce, number)),
        }
        Ok(is_answered)
    }

    fn close_draft(&mut self) -> io::Result<()> {
        let Some(record) = self.open_drafts.pop() else { return Ok(()) };
        let sequence = self.closed.len() as u64;
        record.start_commit(sequence.to_le_bytes().to_vec(), true)?;
        let is_blocked = self.schedule.iter_commits(&self.volume).next().is_some();
        if !is_blocked && self.send_request(&record)? {
            record.remove()?;
        } else {
            self.schedule.push_commit(self.now, self.volume.clone(), record.clone());
            record.sync_commit()?;
        }
        self.closed.push(record.disk.1);
        self.promised.insert(record.disk.1);
        Ok(())
    }

    fn recover_draft(&mut self, record: &ModelRecord) -> io::Result<()> {
        match record.disk.read_file(Part::Data) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Err(error),
            Ok(data) if data == build_data(record.disk.1) => {
                self.world.borrow_mut().recovered.insert(record.disk.1);
            }
            _ => {}
        }
        record.remove()
    }

    /// Returns whether the commit is finished.
    fn attempt_commit(&mut self, record: &ModelRecord) -> io::Result<bool> {
        if let Err(error) = record.disk.read_file(Part::Data) {
            return match error.kind() {
                io::ErrorKind::NotFound => record.remove().map(|()| true),
                _ => Err(error),
            };
        }
        record.sync_commit()?;
        loop {
            match record.plan_step(KEY_ID) {
                Step::Settle(_) if !self.world.borrow().is_index_reachable => return Ok(false),
                Step::Settle(RequestId { nonce, .. }) => {
                    let outcome =
                        *self.world.borrow_mut().outcomes.entry(nonce).or_insert(Some(false));
                    match outcome {
                        Some(true) => return record.remove().map(|()| true),
                        Some(false) => record.set_request(None)?,
                        None => {
                            self.excused.insert(record.disk.1);
                            return self.recover_draft(record).map(|()| true);
                        }
                    }
                }
                Step::Send if self.draw(10) == 0 => {
                    self.excused.insert(record.disk.1);
                    self.recover_draft(record)?;
                    self.refused.insert(record.disk.1);
                    return Ok(true);
                }
                Step::Send if self.send_request(record)? => return record.remove().map(|()| true),
                Step::Send => return Ok(false),
                Step::Recover(_) => return self.recover_draft(record).map(|()| true),
            }
        }
    }

    fn run_queue(&mut self) -> io::Result<()> {
        self.now = self.now.max(self.schedule.poll_timeout().unwrap_or(self.now));
        if let Some(record) = self.schedule.poll_attempt(self.now) {
            assert!(self.schedule.poll_attempt(self.now).is_none(), "two attempts in one volume");
            let is_finished = self.attempt_commit(&record)?;
            self.schedule.handle_result(self.now, &self.volume, is_finished);
        }
        Ok(())
    }

    fn start_daemon(&mut self) -> io::Result<()> {
        (self.schedule, self.open_drafts) = Default::default();
        let mut commits = Vec::new();
        let numbers = BTreeSet::from_iter(
            self.world
                .borrow()
                .names
                .iter()
                .filter_map(|(&(number, _), history)| history.last().unwrap().map(|_| number)),
        );
        for record in Vec::from_iter(numbers.into_iter().map(|number| self.create_record(number))) {
            match record.load()? {
                StoredDraft::Closed(bytes) => {
                    commits.push((bytes.try_into().map_or(0, u64::from_le_bytes), record));
                }
                StoredDraft::Abandoned { description, may_be_applied, .. } => {
                    let is_applied = self.world.borrow().applied.contains(&record.disk.1);
                    let is_open = description.as_deref() == Some(b"open") && !may_be_applied;
                    assert!(
                        !(is_applied && is_open),
                        "the applied draft {} looks open",
                        record.disk.1
                    );
                    self.recover_draft(&record)?;
                }
            }
        }
        commits.sort_by_key(|(sequence, _)| *sequence);
        for (_, record) in commits {
            self.schedule.push_commit(self.now, self.volume.clone(), record);
        }
        Ok(())
    }

    fn change_environment(&mut self) {
        let (choice, world) = (self.draw(8), &mut *self.world.borrow_mut());
        match choice {
            0..3 => world.is_index_reachable = choice > 0,
            3..5 => world.is_disk_full = world.random.random_bool(0.2),
            5..7 => {
                if let Some((nonce, number)) = world.delayed_requests.pop() {
                    world.deliver_request(nonce, number);
                }
            }
            _ => {
                world.outcomes.values_mut().for_each(|outcome| *outcome = None);
                world
                    .outcomes
                    .extend(world.delayed_requests.iter().map(|(nonce, _)| (*nonce, None)));
            }
        }
    }

    fn run_step(&mut self) {
        self.now += Duration::from_millis(10);
        let mut result = match self.draw(9) {
            0..2 => self.open_draft(),
            2..4 => self.close_draft(),
            4 => self.write_checkpoints(),
            5..7 => self.run_queue(),
            _ => return self.change_environment(),
        };
        while let Err(error) = result {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted);
            if self.draw(2) == 0 {
                self.world.borrow_mut().cut_power();
            }
            let operation_count = self.draw(150) as u32;
            self.world.borrow_mut().remaining_operations = operation_count;
            result = self.start_daemon();
        }
    }
}

/// Returns the numbers of drafts that were applied and recovered.
fn run_simulation(seed: u64) -> (usize, usize) {
    let world = World {
        random: StdRng::seed_from_u64(seed),
        boot_id: BootId(0),
        files: Vec::new(),
        names: BTreeMap::new(),
        remaining_operations: 40,
        is_disk_full: false,
        is_index_reachable: true,
        applied: Vec::new(),
        outcomes: BTreeMap::new(),
        delayed_requests: Vec::new(),
        recovered: BTreeSet::new(),
    };
    let mut simulation = Simulation {
        world: Rc::new(RefCell::new(world)),
        now: BootTime::ZERO,
        volume: "data".parse().unwrap(),
        schedule: Schedule::default(),
        open_drafts: Vec::new(),
        draft_count: 0,
        closed: Vec::new(),
        promised: BTreeSet::new(),
        excused: BTreeSet::new(),
        refused: BTreeSet::new(),
    };
    (0..STEP_COUNT).for_each(|_| simulation.run_step());
    {
        let world = &mut *simulation.world.borrow_mut();
        (world.remaining_operations, world.is_index_reachable) = (u32::MAX, true);
        world.cut_power();
    }
    simulation.start_daemon().unwrap();
    while simulation.schedule.poll_timeout().is_some() {
        simulation.run_queue().unwrap();
    }
    let Simulation { closed, promised, excused, refused, world, .. } = simulation;
    let world = &mut *world.borrow_mut();
    for (nonce, number) in std::mem::take(&mut world.delayed_requests) {
        world.deliver_request(nonce, number);
    }
    let World { applied, recovered, .. } = &*world;
    for number in &promised {
        let is_kept = applied.contains(number) || recovered.contains(number);
        assert!(is_kept, "seed {seed}: draft {number} is lost");
    }
    assert!(
        applied.iter().all(|it| !refused.contains(it)),
        "seed {seed}: a refused draft is applied"
    );
    let expected = closed.iter().filter(|it| !excused.contains(it) || applied.contains(it));
    let actual = applied.iter().filter(|number| closed.contains(number));
    assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected), "seed {seed}: wrong commits");
    (applied.len(), recovered.len())
}

#[test]
fn closed_drafts_are_applied_once_and_in_order_and_checkpoints_are_recovered() {
    let counts = Vec::from_iter((0..SEED_COUNT).map(run_simulation));
    let (applied_counts, recovered_counts): (Vec<_>, Vec<_>) = counts.into_iter().unzip();
    assert!(applied_counts.iter().sum::<usize>() as u64 > 3 * SEED_COUNT);
    assert!(recovered_counts.iter().sum::<usize>() as u64 > SEED_COUNT);
}
