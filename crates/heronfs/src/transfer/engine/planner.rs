//! Decides what a pass does with each entry. It runs on a blocking thread.

use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{anyhow, ensure};
use heronfs_client::Client;
use heronfs_proto::index::UnixTime;
use rustix::fs::{OFlags, fstatfs};
use tokio::runtime::Handle;
use tokio::sync::mpsc::Sender;

use super::mount_points::MountPoints;
use super::observations::{Observations, PendingFiles, Successors};
use super::{Action, Endpoints, Job, TransferOptions, TreeTransfer};
use crate::progress::TransferProgress;
use crate::spill::{SpillMap, SpillSet};
use crate::tree::{
    EntryKey, Node, NodeKind, NodeState, Pair, Root, Step, TreeWalk, WalkOptions,
    list_recent_renames, read_local_state,
};

/// `--watch` observes a file for this long, or for a shorter `--min-age`, even if its modification
/// time is old: a copy can set that time while it grows, and a file server's clock can be late.
const MAX_OBSERVATION_TIME: Duration = Duration::from_secs(30);
/// A pass names this many of the entries that it defers for another cause than their age.
const MAX_NOTICE_COUNT: usize = 10;

/// A remote listing of fewer entries has one page, even if they are large.
const MIN_PAGED_ENTRY_COUNT: usize = 100;

/// What remains to be done after the walk.
#[derive(Default)]
pub struct PassPlan {
    /// By rank: the files, and then the directories from the deepest.
    /// Each has a bound on the time at which the source has lost it.
    pub removals: SpillMap<(u64, EntryKey), (Pair, UnixTime)>,
    /// The entries of the destination whose paths have the other type in the source.
    pub conflicts: SpillSet<EntryKey>,
    pub successors: Successors,
    /// Whether an entry of the source was removed or renamed between its listing and its use.
    pub has_vanished_entry: bool,
    /// Whether an entry may have moved into a part of the source that the walk had already listed.
    pub may_have_missed_entry: bool,
    /// Whether a marker is not yet stored.
    pub has_marker: bool,
    /// The number of entries that the source lacks, including those that are not yet in `removals`.
    pub extra_count: u64,
    /// By rank: from the deepest, and within one depth in the order of their patterns.
    pub markers: SpillMap<(u64, EntryKey), Job>,
    /// The number of markers that only wait for the next pass.
    pub unconfirmed_marker_count: usize,
    pub directories: SpillMap<EntryKey, Job>,
    pub observations: Observations,
    pub pending_files: PendingFiles,
    pub skipped_count: u64,
    pub deferred_count: u64,
    pub has_source_file: bool,
    /// Whether a file is compared that a pass without `--checksum` would skip.
    pub compares_unchanged_file: bool,
    pub needs_another_pass: bool,
    pub notices: Vec<String>,
}

/// A directory of the source that the walk is in.
struct OpenDirectory {
    pair: Pair,
    is_prepared: bool,
    /// Whether it is on tmpfs, where a store through a mapping may update no timestamp.
    is_in_memory: bool,
    descendant_count: usize,
}

pub struct Planner {
    client: Client,
    endpoints: Arc<Endpoints>,
    options: TransferOptions,
    previous: Arc<Observations>,
    compares_memory_files: bool,
    /// The directories of a local source as they were listed, unless no later pass depends on them.
    listed_directories: Option<SpillMap<EntryKey, NodeState>>,
    mount_points: Option<Arc<MountPoints>>,
    jobs: Sender<anyhow::Result<Job>>,
    progress: Weak<TransferProgress>,
    directories: Vec<OpenDirectory>,
    /// The directories below those that the source lacks, and that have no excluded entry so far.
    extra_directories: Vec<Pair>,
    plan: PassPlan,
}

/// Returns a number that is smaller for a deeper `key`.
fn compute_depth_rank(key: &EntryKey) -> u64 {
    u64::from(u32::MAX) - key.count_names() as u64
}

impl Planner {
    pub fn new(
        transfer: &TreeTransfer,
        endpoints: Arc<Endpoints>,
        jobs: Sender<anyhow::Result<Job>>,
        progress: Weak<TransferProgress>,
        detects_moves: bool,
    ) -> Self {
        Self {
            client: transfer.client.clone(),
            endpoints,
            options: transfer.options.clone(),
            previous: transfer.observations.clone(),
            compares_memory_files: transfer.is_memory_comparison_due(),
            listed_directories: detects_moves.then(SpillMap::default),
            mount_points: transfer.mount_points.clone(),
            jobs,
            progress,
            directories: Vec::new(),
            extra_directories: Vec::new(),
            plan: PassPlan::default(),
        }
    }

    /// Walks both trees. It fails unless it has listed all of them, apart from reported entries.
    pub fn plan_pass(mut self) -> anyhow::Result<PassPlan> {
        let Endpoints { source, destination, .. } = &*self.endpoints.clone();
        self.mount_points.as_ref().map(|it| it.check_root()).transpose()?;
        let options = WalkOptions {
            excluded: self.options.excluded.clone(),
            includes_extra_entries: self.options.removes_extra_entries,
        };
        let mut root = Pair {
            key: EntryKey::default(),
            source: Some(source.read_node()?),
            destination: destination.as_ref().map(|root| root.read_node()).transpose()?,
        };
        // The target has given the root its mode by other rules.
        if let (Some(source), Some(destination)) = (&mut root.source, &root.destination) {
            source.mode = destination.mode;
        }
        let mut walk = TreeWalk::open(&self.client, source, destination.as_ref(), options)?;
        let (start_time, mut entry_count) = (UnixTime::now(), 0);
        self.enter_directory(root)?;
        while let Some(step) = walk.take_step()? {
            ensure!(!self.jobs.is_closed(), "the transfer has ended");
            entry_count += 1;
            match step {
                Step::Pair(pair) => self.plan_pair(pair, &mut walk)?,
                Step::Excluded(key) => {
                    self.leave_directories(&key);
                    self.extra_directories.clear();
                }
                Step::Vanished(key) => {
                    // It can be anywhere in the tree now, and of any age.
                    self.plan.pending_files.insert(&key, UnixTime(i64::MIN));
                    self.add_notice(&key, "which was renamed or removed during the pass");
                    self.plan.deferred_count += 1;
                    (self.plan.has_vanished_entry, self.plan.needs_another_pass) = (true, true);
                }
                Step::Failure(error) => self.send_job(Err(error)),
            }
        }
        self.leave_directories(&EntryKey::default());
        self.leave_directory();
        self.plan.may_have_missed_entry = self.detect_move(start_time, entry_count)?;
        Ok(self.plan)
    }

    /// Returns whether an entry may have been moved within the source since `start_time`.
    fn detect_move(&mut self, start_time: UnixTime, entry_count: usize) -> anyhow::Result<bool> {
        let Some(directories) = self.listed_directories.take() else { return Ok(false) };
        let source = &self.endpoints.source;
        let Root::Remote(root, _) = source else {
            // After an error, the next pass reports whatever persists.
            let read_state = |key| read_local_state(&source.get_local_path(&key)?).ok();
            return Ok(directories.into_items().any(|(key, state)| read_state(key) != Some(state)));
        };
        // One page is one read of the index. An excluded tree can hide further pages.
        if entry_count < MIN_PAGED_ENTRY_COUNT && self.options.excluded.is_empty() {
            return Ok(false);
        }
        let renames = list_recent_renames(&self.client, root, start_time);
        Ok(!Handle::current().block_on(renames)?.is_empty())
    }

    fn send_job(&self, job: anyhow::Result<Job>) {
        if let Ok(job) = &job {
            self.add_total_bytes(job);
        }
        // The next step of the walk notices a closed queue.
        let _ = self.jobs.blocking_send(job);
    }

    fn add_total_bytes(&self, job: &Job) {
        if let (Action::Write, Some(progress)) = (job.action, self.progress.upgrade())
            && job.get_source().kind == NodeKind::File
        {
            progress.add_total_bytes(job.get_source().state.size);
        }
    }

    fn plan_pair(&mut self, pair: Pair, walk: &mut TreeWalk) -> anyhow::Result<()> {
        self.leave_directories(&pair.key);
        self.progress.upgrade().inspect(|progress| progress.count_entry());
        if let Err(error) = self.validate_pair(&pair) {
            walk.skip_entry(&pair.key);
            self.send_job(Err(error));
            return Ok(());
        }
        let Some(source) = &pair.source else {
            match pair.key.is_directory() {
                true => self.extra_directories.push(pair),
                false => self.plan_removal(pair),
            }
            return Ok(());
        };
        self.plan.has_source_file |= !pair.key.is_directory();
        if self.options.removes_extra_entries
            && self.options.dry_run_as_json.is_none()
            && pair.destination.is_none()
            && self.directories.last().is_some_and(|parent| parent.pair.destination.is_some())
            && walk.has_type_conflict(&pair.key)?
        {
            // The path is free after the removals. The skipped tree may have the only files.
            walk.skip_entry(&pair.key);
            self.plan.pending_files.insert(&pair.key, source.state.changed);
            self.plan.conflicts.insert(&pair.key.toggle_type(), &());
            self.add_notice(&pair.key, "whose path has an entry of another type in the copy");
            self.plan.deferred_count += 1;
            (self.plan.has_source_file, self.plan.needs_another_pass) = (true, true);
        } else if pair.key.is_directory() {
            self.enter_directory(pair)?;
        } else {
            self.plan_file(pair);
        }
        Ok(())
    }

    fn validate_pair(&self, pair: &Pair) -> anyhow::Result<()> {
        if let Some(mount_points) = self.mount_points.as_ref().filter(|_| pair.key.is_directory()) {
            mount_points.check_directory(pair)?;
        }
        if pair.key.is_directory() && pair.destination.is_none() {
            self.endpoints.target.check_new_directory(&pair.key)?;
        }
        let cause = match pair.source.as_ref().map(|node| &node.kind) {
            Some(_) if let Err(error) = pair.key.to_text() => error,
            Some(NodeKind::Special) => anyhow!("it is a socket, a FIFO or a device"),
            Some(NodeKind::Symlink(target)) if target.to_str().is_none() => {
                anyhow!("its target is not UTF-8")
            }
            _ => return Ok(()),
        };
        let path = self.endpoints.source.get_location().describe_path(&pair.key);
        Err(cause.context(format!("cannot store {path}")))
    }

    fn enter_directory(&mut self, pair: Pair) -> anyhow::Result<()> {
        let source = pair.source.as_ref().expect("the source has the directory");
        let mut is_in_memory = self.directories.last().is_some_and(|parent| parent.is_in_memory);
        if let Some(path) = self.endpoints.source.get_local_path(&pair.key) {
            self.listed_directories.as_mut().map(|it| it.insert(&pair.key, &source.state));
            if pair.key.is_root() || source.is_mount_root {
                is_in_memory = fstatfs(path.open(OFlags::PATH)?)?.f_type == libc::TMPFS_MAGIC;
            }
        }
        let is_unchanged = (pair.source.as_ref().zip(pair.destination.as_ref()))
            .is_some_and(|(source, it)| self.endpoints.target.has_attributes(source, it));
        if pair.destination.is_none() {
            self.prepare_directory();
        }
        self.directories.push(OpenDirectory {
            pair,
            is_prepared: false,
            is_in_memory,
            descendant_count: 0,
        });
        if !is_unchanged {
            self.prepare_directory();
        }
        Ok(())
    }

    /// Precedes a change of the innermost open directory or of its entries.
    fn prepare_directory(&mut self) {
        let Some(directory) = self.directories.last_mut().filter(|it| !it.is_prepared) else {
            return;
        };
        directory.is_prepared = true;
        if self.endpoints.target.prepare_directory(&directory.pair) {
            let pair = directory.pair.clone();
            self.send_job(Ok(Job { action: Action::Write, pair }));
        }
    }

    /// Leaves the directories that do not contain `key`.
    fn leave_directories(&mut self, key: &EntryKey) {
        while let Some(pair) = self.extra_directories.pop_if(|it| !key.is_within(&it.key)) {
            self.plan_removal(pair);
        }
        while self.directories.last().is_some_and(|it| !key.is_within(&it.pair.key)) {
            self.leave_directory();
        }
    }

    fn add_notice(&mut self, key: &EntryKey, cause: &str) {
        if self.plan.notices.len() < MAX_NOTICE_COUNT {
            let path = self.endpoints.source.get_location().describe_path(key);
            self.plan.notices.push(format!("deferring {path}, {cause}"));
        }
    }

    fn leave_directory(&mut self) {
        let Some(OpenDirectory { pair, is_prepared, descendant_count, .. }) =
            self.directories.pop()
        else {
            return;
        };
        self.count_descendants(descendant_count + 1);
        if is_prepared {
            let action = Action::FinishDirectory { descendant_count: Some(descendant_count) };
            self.plan.directories.insert(&pair.key.clone(), &Job { action, pair });
        }
    }

    fn count_descendants(&mut self, count: usize) {
        if let Some(directory) = self.directories.last_mut() {
            directory.descendant_count += count;
        }
    }

    /// An entry is removed only if two consecutive passes have not found it in the source. The second
    /// one has then copied a directory that was moved past the first one.
    fn plan_removal(&mut self, pair: Pair) {
        let mut state = pair.destination.as_ref().expect("a pair has an entry").state;
        if pair.key.is_directory() {
            // The removal of its entries changes these.
            (state.size, state.modified, state.changed) = Default::default();
        }
        self.plan.extra_count += 1;
        let stable_time = self.previous.measure_stable_time(&pair.key, &state);
        // Its removal has changed the innermost directory that the source still has.
        let parent = self.directories.iter().rfind(|it| pair.key.is_within(&it.pair.key));
        let parent = parent.and_then(|it| it.pair.source.as_ref()).expect("the root is open").state;
        let removed = stable_time.and_then(|_| self.previous.find_removal_time(&pair.key));
        let removed = removed.unwrap_or(parent.changed.max(parent.modified));
        self.plan.observations.insert(&pair.key, state, stable_time, Some(removed));
        // A renamed or converted file keeps its old copy until the new one is transferred.
        let required_time =
            if self.options.is_watching { self.options.min_age } else { Duration::ZERO };
        if self.options.dry_run_as_json.is_none() && stable_time.is_none_or(|it| it < required_time)
        {
            self.plan.deferred_count += u64::from(!pair.key.is_directory());
            self.plan.needs_another_pass = true;
            return;
        }
        self.prepare_directory();
        let rank = if pair.key.is_directory() { compute_depth_rank(&pair.key) } else { 0 };
        self.plan.removals.insert(&(rank, pair.key.clone()), &(pair, removed));
    }

    fn get_observation_time(&self) -> Duration {
        match self.options.is_watching {
            true => self.options.min_age.min(MAX_OBSERVATION_TIME),
            false => Duration::ZERO,
        }
    }

    fn select_action(&self, key: &EntryKey, source: &Node, destination: &Node) -> Option<Action> {
        if source.kind != NodeKind::File || destination.kind != NodeKind::File {
            return (source.kind != destination.kind).then_some(Action::Write);
        }
        if source.state.size != destination.state.size {
            Some(Action::Write)
        } else if self.options.compares_content
            || source.state.modified != destination.state.modified
            || self.previous.contains_key(key)
        {
            Some(Action::Compare)
        } else {
            let has_attributes = self.endpoints.target.has_attributes(source, destination);
            (!has_attributes).then_some(Action::SetAttributes)
        }
    }

    /// Returns whether the file `key`, which has had its state for `stable_time`, has stopped growing.
    fn is_complete(&mut self, key: &EntryKey, file: &Node, stable_time: Option<Duration>) -> bool {
        let TransferOptions { min_age, is_watching, .. } = self.options;
        if !is_watching && min_age.is_zero() {
            return true;
        }
        let is_old = UnixTime::now().measure_since(file.state.modified) >= min_age;
        let required_time = if is_old { self.get_observation_time() } else { min_age };
        let is_stable = stable_time.map_or(is_old && !is_watching, |it| it >= required_time);
        let path = self.endpoints.source.get_local_path(key);
        if is_stable
            && file.kind == NodeKind::File
            && path.is_some_and(|it| it.is_open_for_writing())
        {
            self.add_notice(key, "which is open for writing");
            self.plan.successors.insert_open_file(key, &file.state);
            return false;
        }
        if !is_stable {
            self.plan.successors.insert_young_file(key, &file.state);
        }
        is_stable
    }

    fn plan_file(&mut self, pair: Pair) {
        let (key, source) = (&pair.key, pair.source.as_ref().expect("the source has the file"));
        let action = match &pair.destination {
            Some(destination) => self.select_action(key, source, destination),
            None => Some(Action::Write),
        };
        if matches!(action, None | Some(Action::SetAttributes))
            && self.compares_memory_files
            && source.kind == NodeKind::File
            && self.directories.last().is_some_and(|parent| parent.is_in_memory)
            && self.options.markers.find_match(key).is_none()
        {
            self.count_descendants(1);
            return self.send_job(Ok(Job { action: Action::Compare, pair }));
        }
        let Some(action) = action else {
            self.plan.skipped_count += 1;
            return self.count_descendants(1);
        };
        self.plan.compares_unchanged_file |= action == Action::Compare
            && pair
                .destination
                .as_ref()
                .is_some_and(|it| it.state.modified == source.state.modified);
        let has_new_content = action != Action::SetAttributes;
        let marker_index = self.options.markers.find_match(key).filter(|_| has_new_content);
        let stable_time = self.previous.measure_stable_time(key, &source.state);
        let is_complete = !has_new_content || self.is_complete(key, source, stable_time);
        // Only a walk that starts after a marker exists finds all files that were written before it.
        let is_unconfirmed = marker_index.is_some()
            && stable_time.is_none()
            && self.options.dry_run_as_json.is_none();
        if !is_complete || marker_index.is_some() {
            self.plan.observations.insert(key, source.state, stable_time, None);
        }
        self.plan.has_marker |= marker_index.is_some();
        if !is_complete || is_unconfirmed {
            self.plan.pending_files.insert(key, source.state.changed);
            self.plan.deferred_count += 1;
            self.plan.unconfirmed_marker_count += usize::from(is_complete);
            self.plan.needs_another_pass |= is_complete;
            return;
        }
        self.prepare_directory();
        let job = Job { action, pair };
        if let Some(index) = marker_index {
            let rank = compute_depth_rank(&job.pair.key) << 32 | index as u64;
            self.add_total_bytes(&job);
            self.plan.markers.insert(&(rank, job.pair.key.clone()), &job);
        } else {
            self.count_descendants(1);
            self.send_job(Ok(job));
        }
    }
}
