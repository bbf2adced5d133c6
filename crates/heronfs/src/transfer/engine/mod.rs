//! The engine of `put -r`, `get -r` and `sync`.
//!
//! In one *pass*, a [`Planner`] merges the listings of both trees and queues a [`Job`] for each
//! difference, which a [`Target`] runs meanwhile. Removals, markers and the attributes of directories
//! wait in temporary maps until all those jobs have ended.

mod completion;
mod download;
mod dry_run;
mod mount_points;
mod observations;
mod planner;
mod upload;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use futures::StreamExt;
use futures::stream::{self, LocalBoxStream};
use heronfs_client::Client;
use heronfs_proto::path::RemotePath;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use self::completion::{Completion, PassOutcome};
use self::download::Downloader;
use self::dry_run::DryRun;
use self::mount_points::MountPoints;
use self::observations::Observations;
use self::planner::Planner;
use self::upload::Uploader;
use super::{ItemOutcome, TransferSummary};
use crate::output::{escape_text, print_message};
use crate::progress::TransferProgress;
use crate::tree::{EntryKey, Location, Node, Pair, PatternSet, Root};

/// How far the walk may run ahead of the transfers, which gives the progress bar its total.
const MAX_QUEUED_JOBS: usize = 16_384;
/// One pass finds a removal, one makes it, one fills the freed path, and one confirms a new marker.
const MAX_PASS_COUNT: usize = 4;

/// `--watch` compares the files on tmpfs again after this multiple of the duration of that pass.
const MEMORY_COMPARISON_PAUSE_FACTOR: u32 = 20;

/// Which tree is the source.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    /// The local one.
    Upload,
    /// The remote one.
    Download,
}

/// The options of `sync`.
#[derive(Clone, Default)]
pub struct TransferOptions {
    /// Whether files of the same size and modification time are compared too.
    pub compares_content: bool,
    /// The entries that are neither transferred nor removed.
    pub excluded: PatternSet,
    /// The files that are transferred after the others.
    pub markers: PatternSet,
    /// A file that was modified more recently is not transferred.
    pub min_age: Duration,
    /// Whether passes follow each other, so that they can observe whether a file still changes.
    pub is_watching: bool,
    /// Whether the entries that the source lacks are removed.
    pub removes_extra_entries: bool,
    /// If set, the changes are only printed, as JSON if it is true.
    pub dry_run_as_json: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Action {
    Write,
    /// Write the file if its content differs, and otherwise set its attributes.
    Compare,
    SetAttributes,
    Remove,
    /// Make the names in a directory durable, before a marker or a removal relies on them.
    SyncDirectory,
    /// Set the attributes of a directory, whose entries no longer change.
    FinishDirectory {
        /// The number of its descendants that are known to be copies.
        descendant_count: Option<usize>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Job {
    action: Action,
    pair: Pair,
}

impl Job {
    fn get_source(&self) -> &Node {
        self.pair.source.as_ref().expect("only a removal has no source")
    }
}

type Outcomes<'a> = LocalBoxStream<'a, anyhow::Result<ItemOutcome>>;

/// The destination of one pass.
trait Target: Send + Sync {
    /// Returns whether `destination` has the attributes that a copy of `source` gets.
    fn has_attributes(&self, source: &Node, destination: &Node) -> bool;
    /// Fails if the directory `key`, which the listing of the destination lacks, would be another entry.
    fn check_new_directory(&self, _key: &EntryKey) -> anyhow::Result<()> {
        Ok(())
    }
    /// Precedes the first change of the directory `pair` or of its entries, and may block. Returns
    /// whether it also needs [`Action::Write`].
    fn prepare_directory(&self, pair: &Pair) -> bool;
    /// Runs `jobs` concurrently.
    fn run_jobs<'a>(
        &'a self,
        jobs: LocalBoxStream<'a, Job>,
        bar: &'a TransferProgress,
    ) -> Outcomes<'a>;
}

/// The open trees of one pass.
struct Endpoints {
    source: Root,
    /// `None` if it does not exist in a dry run.
    destination: Option<Root>,
    target: Arc<dyn Target>,
}

/// Makes one tree a copy of another.
pub struct TreeTransfer {
    client: Client,
    direction: Direction,
    local: PathBuf,
    remote: RemotePath,
    options: TransferOptions,
    observations: Arc<Observations>,
    mount_points: Option<Arc<MountPoints>>,
    has_warned: bool,
    /// Whether the content of every file must be compared once.
    requires_comparison: bool,
    /// When the files of a source on tmpfs are compared next, because their timestamps prove nothing.
    memory_comparison_time: Option<Instant>,
}

impl TreeTransfer {
    /// Prepares `put -r` or `get -r`, which compare every file and remove nothing.
    pub fn new(client: &Client, direction: Direction, local: PathBuf, remote: RemotePath) -> Self {
        Self {
            client: client.clone(),
            direction,
            local,
            remote,
            options: TransferOptions { compares_content: true, ..TransferOptions::default() },
            observations: Arc::default(),
            mount_points: None,
            has_warned: false,
            requires_comparison: true,
            memory_comparison_time: None,
        }
    }

    /// Makes it a `sync` with `options`.
    pub fn with_options(self, options: TransferOptions) -> anyhow::Result<Self> {
        let mount_points = match self.direction {
            Direction::Upload => {
                Some(MountPoints::load(&self.local, &self.remote, &options)?.into())
            }
            Direction::Download => None,
        };
        Ok(Self { requires_comparison: options.compares_content, options, mount_points, ..self })
    }

    fn is_memory_comparison_due(&self) -> bool {
        self.memory_comparison_time.is_some_and(|time| time <= Instant::now())
    }

    /// Runs passes until none is left that could make a change at once.
    pub async fn run_to_end(mut self) -> anyhow::Result<TransferSummary> {
        let mut summary = TransferSummary::default();
        let progress = Arc::new(TransferProgress::start(&self.client, Some(0)));
        let (mut outcome, mut pass_count) = (PassOutcome::default(), 0);
        while pass_count < MAX_PASS_COUNT {
            outcome = self.run_counted_pass(&mut summary, &progress, pass_count == 0).await?;
            pass_count += 1;
            let is_repeated = outcome.needs_another_pass || outcome.may_have_missed_entry;
            if !is_repeated || summary.has_failures() || self.options.dry_run_as_json.is_some() {
                break;
            }
        }
        outcome.notices.iter().for_each(|notice| print_message(escape_text(notice)));
        if outcome.needs_another_pass && summary.deferred_count > 0 && !summary.has_failures() {
            let count = summary.deferred_count;
            let error = anyhow!("{count} entries are still deferred after {pass_count} passes");
            summary.add_all(stream::iter([Err(error)])).await?;
        }
        Ok(summary)
    }

    /// Runs one pass of `--watch`, and returns its messages about what it has postponed.
    pub async fn run_pass(&mut self, summary: &mut TransferSummary) -> anyhow::Result<Vec<String>> {
        let progress = Arc::new(TransferProgress::start(&self.client, Some(0)));
        Ok(self.run_counted_pass(summary, &progress, true).await?.notices)
    }

    async fn open_endpoints(&mut self) -> anyhow::Result<Endpoints> {
        let (local, remote) = (self.local.clone(), self.remote.clone());
        let [source, destination] = match self.direction {
            Direction::Upload => [Location::Local(local), Location::Remote(remote)],
            Direction::Download => [Location::Remote(remote), Location::Local(local)],
        };
        let (client, source) = (&self.client, source.open_tree(&self.client).await?);
        if let Some(is_json) = self.options.dry_run_as_json {
            return DryRun::open(client, source, destination, is_json).await;
        }
        if self.direction == Direction::Upload {
            return Uploader::open(client, source, &self.remote, &self.options).await;
        }
        let endpoints =
            Downloader::open(client, source, &self.local, &self.options, !self.has_warned)?;
        self.has_warned = true;
        Ok(endpoints)
    }

    async fn run_counted_pass(
        &mut self,
        summary: &mut TransferSummary,
        progress: &Arc<TransferProgress>,
        is_first_pass: bool,
    ) -> anyhow::Result<PassOutcome> {
        let endpoints = Arc::new(self.open_endpoints().await?);
        let (sender, mut queue) = mpsc::channel(MAX_QUEUED_JOBS);
        let (start, was_memory_comparison_due) = (Instant::now(), self.is_memory_comparison_due());
        let skipped_count = summary.skipped_count;
        // `--watch` repeats the pass anyway, and any later pass has a complete one before it.
        let detects_moves = is_first_pass && !self.options.is_watching;
        let planner =
            Planner::new(self, endpoints.clone(), sender, Arc::downgrade(progress), detects_moves);
        let planning = spawn_blocking(move || planner.plan_pass());
        let (error_sender, mut errors) = mpsc::unbounded_channel();
        let jobs =
            stream::poll_fn(move |context| queue.poll_recv(context)).filter_map(move |job| {
                std::future::ready(job.map_err(|error| error_sender.send(Err(error))).ok())
            });
        let errors = stream::poll_fn(move |context| errors.poll_recv(context));
        summary.deferred_count = 0;
        let outcomes = endpoints.target.run_jobs(jobs.boxed_local(), progress);
        // Unlike `select`, this drops `outcomes` at its end, which ends `errors`.
        summary.add_all(stream::select_all([outcomes, errors.boxed_local()])).await?;
        let plan = planning.await??;
        if is_first_pass {
            summary.skipped_count += plan.skipped_count;
        } else if was_memory_comparison_due {
            summary.skipped_count = skipped_count;
        }
        let is_comparing = self.options.compares_content || plan.compares_unchanged_file;
        let has_deferred_job = summary.deferred_count > 0;
        let completion = Completion { endpoints: &endpoints, summary, progress, plan };
        let mut outcome = completion.complete_pass(&self.client).await?;
        self.observations = std::mem::take(&mut outcome.observations).into();
        if outcome.has_marker {
            self.memory_comparison_time = Some(start);
        } else if was_memory_comparison_due || self.memory_comparison_time.is_none() {
            let pause = self.options.min_age.max(start.elapsed() * MEMORY_COMPARISON_PAUSE_FACTOR);
            let time = Instant::now().checked_add(pause);
            self.memory_comparison_time = time.filter(|_| self.options.is_watching);
        }
        // A file that waits for its comparison has an observation. One that has failed has none.
        self.options.compares_content = self.requires_comparison
            && is_comparing
            && (summary.has_failures() || has_deferred_job);
        Ok(outcome)
    }
}
