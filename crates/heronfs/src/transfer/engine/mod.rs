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
use std::time::Duration;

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
use crate::tree::{Location, Node, Pair, PatternSet, Root};

/// How far the walk may run ahead of the transfers, which gives the progress bar its total.
const MAX_QUEUED_JOBS: usize = 16_384;
/// One pass finds a removal, one makes it, one fills the freed path, and one confirms a new marker.
const MAX_PASS_COUNT: usize = 4;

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
        }
    }

    /// Makes it a `sync` with `options`.
    pub fn with_options(self, options: TransferOptions) -> Self {
        let mount_points = (self.direction == Direction::Upload)
            .then(|| MountPoints::load(&self.local, &self.remote, &options).into());
        Self { requires_comparison: options.compares_content, options, mount_points, ..self }
    }

    /// Runs passes until none is left that could make a change at once.
    pub async fn run_to_end(mut self) -> anyhow::Result<TransferSummary> {
        let mut summary = TransferSummary::default();
        let progress = Arc::new(TransferProgress::start(&self.client, Some(0)));
        let mut outcome = PassOutcome::default();
        for index in 0..MAX_PASS_COUNT {
            outcome = self.run_counted_pass(&mut summary, &progress, index == 0).await?;
            if !outcome.needs_another_pass || summary.has_failures() {
                break;
            }
        }
        outcome.notices.iter().for_each(|notice| print_message(escape_text(notice)));
        if outcome.needs_another_pass && summary.deferred_count > 0 && !summary.has_failures() {
            let count = summary.deferred_count;
            let error = anyhow!("{count} entries are still deferred after {MAX_PASS_COUNT} passes");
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
        let endpoints = Downloader::open(client, source, &self.local, !self.has_warned)?;
        self.has_warned = true;
        Ok(endpoints)
    }

    async fn run_counted_pass(
        &mut self,
        summary: &mut TransferSummary,
        progress: &Arc<TransferProgress>,
        counts_skipped_files: bool,
    ) -> anyhow::Result<PassOutcome> {
        let endpoints = Arc::new(self.open_endpoints().await?);
        let (sender, mut queue) = mpsc::channel(MAX_QUEUED_JOBS);
        let planner = Planner::new(self, endpoints.clone(), sender, Arc::downgrade(progress));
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
        summary.skipped_count += if counts_skipped_files { plan.skipped_count } else { 0 };
        let is_comparing = self.options.compares_content || plan.compares_unchanged_file;
        let completion = Completion { endpoints: &endpoints, summary, progress, plan };
        let mut outcome = completion.complete_pass(&self.client).await?;
        self.observations = std::mem::take(&mut outcome.observations).into();
        // A file that waits for its comparison has an observation. One that has failed has none.
        self.options.compares_content =
            self.requires_comparison && is_comparing && summary.has_failures();
        Ok(outcome)
    }
}
