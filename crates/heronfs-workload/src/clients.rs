//! Closed-loop readers and writers that record each operation.

use std::io;
use std::thread;
use std::time::Duration;

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    CommandRunner, Dataset, Event, ListedFile, Operation, Outcome, Recorder, Stopwatch,
    derive_number,
};

/// The delay after a failed operation, so that an outage does not fill the record.
const FAILURE_DELAY: Duration = Duration::from_secs(1);
/// The longest time for which a waiting client ignores the end of its run.
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns whether a client should start another operation.
pub type ShouldContinue<'a> = &'a (dyn Fn() -> bool + Sync);

/// Sleeps for `duration`, or until `should_continue` is false.
pub fn sleep_while(duration: Duration, should_continue: ShouldContinue<'_>) {
    let start = std::time::Instant::now();
    while let Some(remaining) = duration.checked_sub(start.elapsed())
        && should_continue()
    {
        thread::sleep(remaining.min(STOP_POLL_INTERVAL));
    }
}

/// A variant of [`Event`] that holds an operation.
type ToEvent = fn(Operation) -> Event;

/// The result of [`Workload::write_file`].
#[derive(Debug)]
pub struct WriteResult {
    /// How the write ended.
    pub outcome: Outcome,
    /// The new entry, if the write was acknowledged.
    pub stored_file: Option<ListedFile>,
}

/// Recorded operations on one dataset.
#[derive(Clone, Copy, Debug)]
pub struct Workload<'a> {
    /// Runs the commands.
    pub runner: &'a CommandRunner,
    /// The files.
    pub dataset: &'a Dataset,
    /// Receives the operations.
    pub recorder: &'a Recorder,
}

impl Workload<'_> {
    /// Reads the file at `file_index` once, and records it as `to_event` does.
    pub fn read_file(&self, file_index: u64, to_event: ToEvent) -> io::Result<Outcome> {
        self.record_operation(self.runner.read_file(&self.dataset.get_file(file_index))?, to_event)
    }

    /// Stores `generation` of the file at `file_index`.
    pub fn write_file(&self, file_index: u64, generation: u64) -> io::Result<WriteResult> {
        let mut file = self.dataset.get_file(file_index);
        file.content = file.content.with_generation(generation);
        self.record_intent(&file.path, generation, Event::Write)?;
        let (operation, stored_file) = self.runner.write_file(&file)?;
        let outcome = self.record_mutation(operation, generation, Event::Write)?;
        Ok(WriteResult { outcome, stored_file })
    }

    /// Deletes the file at `file_index`, as the mutation numbered `generation`.
    pub fn delete_file(&self, file_index: u64, generation: u64) -> io::Result<Outcome> {
        let path = self.dataset.get_file(file_index).path;
        self.record_intent(&path, generation, Event::Delete)?;
        self.record_mutation(self.runner.delete_file(&path)?, generation, Event::Delete)
    }

    /// Lists the dataset's directory.
    pub fn list_directory(&self) -> io::Result<()> {
        self.recorder.record(Event::List(self.runner.list_directory(&self.dataset.directory)?.0))
    }

    /// Reads files until stopped, with `interval` between reads. File `i` is chosen with a weight
    /// of `1 / (i + 1)^zipf_exponent`. Readers with different `reader_index` choose independently.
    pub fn run_reader(
        &self,
        reader_index: u64,
        zipf_exponent: f64,
        interval: Duration,
        should_continue: ShouldContinue<'_>,
    ) -> io::Result<()> {
        let mut random = self.create_generator("reader", reader_index);
        let weights = (1..=self.dataset.file_count).map(|rank| (rank as f64).powf(-zipf_exponent));
        let popularity = WeightedIndex::new(weights).map_err(io::Error::other)?;
        while should_continue() {
            let outcome = self.read_file(popularity.sample(&mut random) as u64, Event::Read)?;
            sleep_while(get_delay(&outcome, interval), should_continue);
        }
        Ok(())
    }

    /// Replaces and deletes the files at `file_indexes`, which no other writer may change, until
    /// stopped. A quarter of the mutations are deletes, each followed by a listing.
    pub fn run_writer(
        &self,
        file_indexes: &[u64],
        first_generation: u64,
        interval: Duration,
        should_continue: ShouldContinue<'_>,
    ) -> io::Result<()> {
        let Some(first_index) = file_indexes.first() else { return Ok(()) };
        let mut random = self.create_generator("writer", *first_index);
        for generation in (first_generation..).take_while(|_| should_continue()) {
            let file_index = file_indexes[random.random_range(..file_indexes.len())];
            let is_delete = random.random_ratio(1, 4);
            let outcome = if is_delete {
                self.delete_file(file_index, generation)?
            } else {
                self.write_file(file_index, generation)?.outcome
            };
            sleep_while(get_delay(&outcome, interval), should_continue);
            if is_delete {
                self.list_directory()?;
            }
        }
        Ok(())
    }

    fn create_generator(&self, role: &str, index: u64) -> ChaCha8Rng {
        let label = format!("{role} {index} of host {}", self.recorder.host());
        ChaCha8Rng::seed_from_u64(derive_number(self.dataset.seed, &label))
    }

    /// Records a mutation as unknown before it starts, in case this process is killed during it.
    fn record_intent(&self, path: &str, generation: u64, to_event: ToEvent) -> io::Result<()> {
        let intent = Stopwatch::start().finish(path, 0, Outcome::Unknown);
        self.record_mutation(intent, generation, to_event).map(drop)
    }

    fn record_mutation(
        &self,
        operation: Operation,
        generation: u64,
        to_event: ToEvent,
    ) -> io::Result<Outcome> {
        self.record_operation(Operation { generation: Some(generation), ..operation }, to_event)
    }

    fn record_operation(&self, operation: Operation, to_event: ToEvent) -> io::Result<Outcome> {
        let outcome = operation.outcome.clone();
        self.recorder.record(to_event(operation)).map(|()| outcome)
    }
}

fn get_delay(outcome: &Outcome, interval: Duration) -> Duration {
    match outcome {
        Outcome::Ok | Outcome::NotFound => interval,
        _ => interval.max(FAILURE_DELAY),
    }
}
