//! Random writes of every size, job orders, disk errors and crashes, against a model of the stored state.

use std::collections::VecDeque;
use std::time::Duration;

use heronfs_proto::consensus::{AcceptedWrites, Generation, LogEntry};
use heronfs_proto::{BootTime, VolumeId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Database, DatabaseJob, SyncNumber, is_corruption};
use crate::disk_job::{DiskJob, DiskScheduler};
use crate::store::Store;
use crate::{IndexInput, MemoryStorage};

const GROUP_COUNT: u64 = 2;
const STEP_COUNT: usize = 3000;

/// For each group, its seal and the terms of its entries. No two entries have the same term.
type State = Vec<(Generation, Vec<u64>)>;

enum Job {
    Database(DatabaseJob),
    Disk(DiskJob),
    /// It has run, and the peer has yet to learn that.
    Finished(IndexInput),
}

struct Peer {
    random: ChaCha8Rng,
    now: BootTime,
    storage: MemoryStorage,
    database: Database,
    disk: DiskScheduler,
    stores: Vec<Store>,
    jobs: Vec<Job>,
    /// The last acknowledged state and each later one, with the sync that acknowledges it.
    states: VecDeque<(State, SyncNumber)>,
    last_term: u64,
}

impl Peer {
    fn new(seed: u64) -> Self {
        let storage = MemoryStorage::default();
        let mut peer = Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            now: BootTime::ZERO,
            database: Database::new(Box::new(storage.clone())),
            storage,
            disk: DiskScheduler::default(),
            stores: Vec::new(),
            jobs: Vec::new(),
            states: VecDeque::from([(vec![Default::default(); GROUP_COUNT as usize], 0)]),
            last_term: 0,
        };
        peer.reopen_database();
        peer
    }

    fn describe_state(&self) -> State {
        let describe_store = |store: &Store| {
            let indexes = 1..=store.log().get_last_position().index;
            (store.record().promised, indexes.filter_map(|it| store.log().get_term(it)).collect())
        };
        self.stores.iter().map(describe_store).collect()
    }

    /// Opens the database as after an error, and checks that it has one of `states`.
    fn reopen_database(&mut self) {
        self.database.close(false);
        self.disk.clear();
        self.storage.set_full(false);
        let mut stores = loop {
            match self.database.open().and_then(|transaction| Store::load_all(&transaction)) {
                Ok(stores) => break stores,
                Err(error) => assert!(!is_corruption(&error), "{error}"),
            }
        };
        let take_store = |number| {
            let group_id = VolumeId::new(&format!("volume{number}"), 1);
            let stored = stores.extract_if(.., |store| store.record().group_id == group_id).next();
            stored.unwrap_or_else(|| Store::new(group_id))
        };
        self.stores = (0..GROUP_COUNT).map(take_store).collect();
        let state = self.describe_state();
        assert!(
            self.states.iter().any(|it| it.0 == state),
            "{state:?} is not in {:?}",
            self.states
        );
        self.states = VecDeque::from([(state, 0)]);
    }

    fn change_store(&mut self) {
        let store = &mut self.stores[self.random.random_range(0..GROUP_COUNT) as usize];
        self.last_term += 1;
        if !store.is_stored() || self.random.random_ratio(1, 8) {
            store.record_promise(&self.database, Generation(self.last_term as _)).unwrap();
        } else {
            // The largest entries exceed the ring, and the next ones fill it during a checkpoint.
            let max_bytes = match self.random.random_range(0..200) {
                0 => 10 << 20,
                1..30 => 1 << 20,
                _ => 10_000,
            };
            let data = vec![1; self.random.random_range(0..max_bytes)].into();
            let entry = LogEntry { term: self.last_term, is_configuration: false, data };
            let first_index =
                self.random.random_range(0..=store.log().get_last_position().index) + 1;
            store.append(&self.database, first_index, vec![entry]).unwrap();
        }
        self.states.push_back((self.describe_state(), self.database.request_sync()));
    }

    /// Runs a random job, or reports the end of one. That may be a job from before the last close.
    fn advance_job(&mut self) {
        let Self { random, now, database, disk, jobs, .. } = self;
        // The oldest job can stay behind many others.
        let Some(last_index) = jobs.len().checked_sub(1) else { return };
        let index = if random.random_ratio(1, 20) { 0 } else { last_index };
        match jobs.remove(index) {
            Job::Database(job) => jobs.push(Job::Finished(job.run())),
            Job::Disk(job) => {
                let (number, duration) = (job.number(), Duration::ZERO);
                job.run();
                jobs.push(Job::Finished(IndexInput::DiskJobFinished { number, duration }));
            }
            Job::Finished(IndexInput::DiskJobFinished { number, duration }) => {
                if disk.finish_job(*now, database, number, duration).is_err() {
                    database.close(true);
                    self.reopen_database();
                }
            }
            Job::Finished(IndexInput::DatabaseJobFinished(number)) => {
                if database.finish_job(*now, number).is_err() {
                    self.reopen_database();
                }
            }
            Job::Finished(_) => unreachable!("a job returns no other input"),
        }
    }

    fn cut_power(&mut self) {
        let jobs = std::mem::take(&mut self.jobs).into_iter();
        let disk_jobs =
            jobs.filter_map(|job| if let Job::Disk(job) = job { Some(job) } else { None });
        self.storage.lose_power_during(self.random.random(), || disk_jobs.for_each(DiskJob::run));
        self.reopen_database();
    }

    fn start_jobs(&mut self) {
        let Self { random, now, database, disk, jobs, .. } = self;
        database.update_log(disk.has_space(), || random.random());
        database.start_sync(*now, disk.is_full());
        database.start_jobs(*now);
        disk.start_jobs(*now, database, None);
        jobs.extend(std::iter::from_fn(|| database.take_job()).map(Job::Database));
        jobs.extend(disk.new_jobs.drain(..).map(Job::Disk));
    }

    /// Checks that every change is acknowledged once the disk has space, without a further one.
    fn wait_for_syncs(&mut self) {
        self.storage.set_full(false);
        for _ in 0..200 {
            self.now += Duration::from_secs(1);
            self.start_jobs();
            self.advance_job();
        }
        assert!(self.states.iter().all(|(_, number)| self.database.is_synced(*number)));
        self.states.drain(..self.states.len() - 1);
    }

    fn run_step(&mut self, has_disk_faults: bool) {
        match self.random.random_range(0..1000) {
            0..3 => self.cut_power(),
            3..42 if !has_disk_faults => {}
            3 => self.reopen_database(),
            4 => {
                self.database.close(true);
                self.reopen_database();
            }
            5 => self.storage.fail_next_sync(),
            6..16 => self.storage.set_full(self.random.random_ratio(1, 6)),
            16..26 => self.storage.set_accepted_writes(match self.random.random_ratio(1, 6) {
                true => AcceptedWrites::Removals,
                false => AcceptedWrites::All,
            }),
            26..30 => self.database.write(|_| Ok(())).unwrap(),
            30..34 => self.database.request_checkpoint(),
            34..37 if !self.disk.is_full() => self.database.start_compaction(self.now, &mut 0),
            37..42 => {
                self.wait_for_syncs();
                self.storage.set_full(true);
                self.change_store();
                for _ in 0..4 {
                    self.start_jobs();
                    self.advance_job();
                }
                self.wait_for_syncs();
            }
            42..60 => self.now += Duration::from_secs(1),
            60..250 => self.change_store(),
            _ => self.advance_job(),
        }
        self.start_jobs();
        while self.states.get(1).is_some_and(|(_, number)| self.database.is_synced(*number)) {
            self.states.pop_front();
        }
    }
}

#[test]
fn database_opens_with_every_acknowledged_change_after_any_crash() {
    let range = std::env::var("HERONFS_SEED_RANGE").unwrap_or_else(|_| "0..8".to_owned());
    let (start, end) = range.split_once("..").expect("HERONFS_SEED_RANGE is START..END");
    for seed in start.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let mut peer = Peer::new(seed);
        // Most faults end the log, so with them its ring is rarely full.
        let has_disk_faults = seed % 2 == 0;
        (0..STEP_COUNT).for_each(|_| peer.run_step(has_disk_faults));
        peer.wait_for_syncs();
        peer.cut_power();
    }
}
