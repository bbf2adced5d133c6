//! The part of a pass that follows a complete walk: removals, markers and directories.

use std::iter;

use anyhow::ensure;
use futures::{Stream, StreamExt, stream};
use heronfs_client::Client;

use super::observations::Observations;
use super::planner::PassPlan;
use super::{Action, Endpoints, Job};
use crate::progress::TransferProgress;
use crate::transfer::TransferSummary;
use crate::tree::EntryKey;

/// What a pass leaves for the next one.
#[derive(Default)]
pub struct PassOutcome {
    pub observations: Observations,
    /// Whether an entry waits only for that pass.
    pub needs_another_pass: bool,
    /// Whether an entry may have been moved past the walk.
    pub may_have_missed_entry: bool,
    /// Whether a marker was not stored before this pass.
    pub has_marker: bool,
    /// The messages about what was deferred.
    pub notices: Vec<String>,
}

pub struct Completion<'a> {
    pub endpoints: &'a Endpoints,
    pub summary: &'a mut TransferSummary,
    pub progress: &'a TransferProgress,
    pub plan: PassPlan,
}

impl Completion<'_> {
    pub async fn complete_pass(mut self, client: &Client) -> anyhow::Result<PassOutcome> {
        if !self.plan.removals.is_empty() || !self.plan.markers.is_empty() {
            let directories = std::mem::take(&mut self.plan.directories);
            let jobs =
                directories.iter().map(|(_, it)| Job { action: Action::SyncDirectory, ..it });
            self.run_jobs(stream::iter(jobs)).await?;
            self.plan.directories = directories;
        }
        let mut notices = std::mem::take(&mut self.plan.notices);
        notices.extend(self.check_removals(client).await?);
        // An entry that cannot be removed, such as a protected one, is no missing data.
        let is_complete = !self.summary.has_failures();
        if is_complete {
            notices.extend(self.remove_entries().await?);
        }
        notices.extend(self.write_markers(is_complete).await?);
        self.finish_directories().await?;
        let PassPlan { observations, may_have_missed_entry, has_marker, .. } = self.plan;
        // So far, the summary has only the files that were deferred after their listing.
        let needs_another_pass = self.plan.needs_another_pass || self.summary.deferred_count > 0;
        self.summary.deferred_count += self.plan.deferred_count;
        Ok(PassOutcome {
            observations,
            needs_another_pass,
            may_have_missed_entry,
            has_marker,
            notices,
        })
    }

    /// Keeps each entry whose content may be in a part of the source that this pass has not stored.
    async fn remove_entries(&mut self) -> anyhow::Result<Option<String>> {
        let (removals, conflicts) =
            (std::mem::take(&mut self.plan.removals), std::mem::take(&mut self.plan.conflicts));
        let has_changed = self.plan.has_vanished_entry || self.summary.deferred_count > 0;
        let successors = std::mem::take(&mut self.plan.successors);
        // A tree whose path has another type in the copy is stored only after that removal.
        let frees_path = |key: &EntryKey| {
            let get_parent = |it: &EntryKey| Some(it.get_parent()).filter(|it| !it.is_root());
            iter::successors(Some(key.clone()), get_parent).any(|it| conflicts.contains_key(&it))
        };
        let mut kept_count = 0;
        let jobs = removals.into_items().filter_map(|((rank, key), (pair, removed))| {
            let is_kept = has_changed
                || !frees_path(&key)
                    && (!conflicts.is_empty() || successors.blocks_removal(&key, removed));
            kept_count += u64::from(is_kept && !key.is_directory());
            (!is_kept).then_some((rank, Job { action: Action::Remove, pair }))
        });
        self.run_ranked_jobs(jobs, |_| false).await?;
        self.plan.deferred_count += kept_count;
        let cause = "because a deferred file may have replaced them";
        Ok((kept_count > 0).then(|| format!("--delete keeps {kept_count} files for now, {cause}")))
    }

    async fn run_jobs(&mut self, jobs: impl Stream<Item = Job>) -> anyhow::Result<()> {
        self.summary
            .add_all(self.endpoints.target.run_jobs(jobs.boxed_local(), self.progress))
            .await
    }

    /// Runs `jobs`, which are sorted by their ranks. Each rank waits for the previous one, and is
    /// omitted if `is_blocked` by then. Returns the number of omitted jobs.
    async fn run_ranked_jobs(
        &mut self,
        jobs: impl Iterator<Item = (u64, Job)>,
        is_blocked: impl Fn(&TransferSummary) -> bool,
    ) -> anyhow::Result<usize> {
        let mut jobs = jobs.peekable();
        while let Some(&(rank, _)) = jobs.peek().filter(|_| !is_blocked(self.summary)) {
            let ranked_jobs = iter::from_fn(|| Some(jobs.next_if(|it| it.0 == rank)?.1));
            self.run_jobs(stream::iter(ranked_jobs)).await?;
        }
        Ok(jobs.count())
    }

    /// Fails if the source may be other than the tree that the user means.
    async fn verify_source(&self, client: &Client) -> anyhow::Result<()> {
        let source = &self.endpoints.source;
        let location = source.get_location();
        ensure!(self.plan.has_source_file, "{location} has no file, like an unmounted disk");
        ensure!(
            location.open_tree(client).await?.is_same_directory(source)?,
            "{location} was replaced or unmounted meanwhile"
        );
        Ok(())
    }

    /// Adds a failure if the removals must not run although no entry has failed.
    async fn check_removals(&mut self, client: &Client) -> anyhow::Result<Option<String>> {
        if self.plan.extra_count == 0 {
            return Ok(None);
        }
        let refusal = format!("--delete keeps {} entries", self.plan.extra_count);
        if self.summary.has_failures() {
            return Ok(Some(format!("{refusal}, because an entry has failed")));
        }
        if let Err(error) = self.verify_source(client).await {
            self.summary.add_all(stream::iter([Err(error.context(refusal))])).await?;
        }
        Ok(None)
    }

    async fn write_markers(&mut self, is_complete: bool) -> anyhow::Result<Option<String>> {
        let (markers, pending) =
            (std::mem::take(&mut self.plan.markers), std::mem::take(&mut self.plan.pending_files));
        let mut withheld_count = self.plan.unconfirmed_marker_count;
        let mut observations = std::mem::take(&mut self.plan.observations);
        let jobs = markers.into_items().map(|((rank, _), job)| (rank, job)).filter(|(_, job)| {
            let is_blocked = pending.blocks_marker(&job.pair.key, &job.get_source().state);
            withheld_count += usize::from(is_blocked);
            if !is_blocked {
                observations.remove(&job.pair.key);
            }
            !is_blocked
        });
        let failed_count = self.summary.failed_count;
        let has_failures = |it: &TransferSummary| !is_complete || it.failed_count > failed_count;
        let is_blocked = |it: &TransferSummary| has_failures(it) || it.deferred_count > 0;
        let omitted_count = self.run_ranked_jobs(jobs, is_blocked).await?;
        withheld_count += omitted_count;
        self.plan.observations = observations;
        self.plan.deferred_count += (withheld_count - self.plan.unconfirmed_marker_count) as u64;
        let has_failures = has_failures(self.summary);
        let cause = if has_failures { "an entry has failed" } else { "other files are incomplete" };
        let is_reported = has_failures || withheld_count > self.plan.unconfirmed_marker_count;
        Ok((is_reported && withheld_count > 0)
            .then(|| format!("--last withholds {withheld_count} files, because {cause}")))
    }

    /// A write changes the time of its directory, so this comes last.
    async fn finish_directories(&mut self) -> anyhow::Result<()> {
        let is_complete = !self.summary.has_failures();
        let jobs = std::mem::take(&mut self.plan.directories).into_items().map(|(_, mut job)| {
            if !is_complete {
                job.action = Action::FinishDirectory { descendant_count: None };
            }
            job
        });
        self.run_jobs(stream::iter(jobs)).await
    }
}
