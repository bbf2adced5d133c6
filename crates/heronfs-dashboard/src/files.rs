//! Finds the files at risk. Only this check sees a chunk that has no live copy, because no peer
//! gossips about one, and only it can tell a saved file from an upload in progress.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use heronfs_client::{Client, CopyCache, FsckSummary, Name, RemotePath, Result};
use heronfs_proto::index::VolumeInfo;
use heronfs_proto::{PeerId, VolumeId};
use serde::Serialize;
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use crate::ring::RingReport;
use crate::survey::{MAX_PAUSE, read_clock};
use crate::volumes::VolumeRow;
use crate::{ClusterState, SharedState};

/// The bound on the volumes whose files are checked at once.
const MAX_CONCURRENT_CHECKS: usize = 8;
/// The page lists this many files, those with the fewest copies.
const MAX_LISTED_FILE_COUNT: usize = 100;
/// A check without a cache repeats this often, or after [`ROUTINE_INTERVAL_FACTOR`] of its durations.
const FULL_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// While only writes or returning peers change the result, the interval is this many check durations.
const ROUTINE_INTERVAL_FACTOR: u32 = 10;

/// The last complete check of one volume, and the error of a later attempt.
#[derive(Default)]
struct VolumeCheck {
    summary: FsckSummary,
    files_at_risk: BTreeSet<FileRow>,
    /// The start of the check; `None` if none has completed.
    checked_at: Option<f64>,
    /// The ring's `loss_count` at that start.
    loss_count: u64,
    /// The files and links that the volume was known to have at that start.
    listed_file_count: u64,
    /// The peers whose copies were counted.
    holder_ids: BTreeSet<PeerId>,
    error: Option<String>,
}

impl VolumeCheck {
    /// Returns whether copies may have been lost since the check started. A peer that comes and
    /// goes between two crawls can be counted without ever raising the `loss_count` of `ring`.
    fn may_miss_loss(&self, ring: &RingReport) -> bool {
        self.checked_at.is_none()
            || self.loss_count != ring.loss_count
            || !self.holder_ids.iter().all(|&peer_id| ring.is_online(peer_id))
    }
}

/// What the checks of one volume have learned since the last full one began.
#[derive(Default)]
struct CheckHistory {
    cache: CopyCache,
    /// The ring's `crawl_count` at the start of the last check.
    crawl_count: u64,
    /// The ID, epoch and sequence number of the volume before the last listing, and its result, if
    /// no file was at risk and `cache` still has every segment.
    listing: Option<((VolumeId, u64, u64), FsckSummary)>,
}

impl CheckHistory {
    /// Begins a check: discards the confirmations of the peers that have changed since the last one.
    fn forget_changed_holders(&mut self, state: &SharedState) {
        let mut peer_ids = self.cache.list_holder_ids();
        let state = state.lock();
        peer_ids.retain(|&peer_id| !state.ring.report.has_kept_copies(peer_id, self.crawl_count));
        self.crawl_count = state.ring.report.crawl_count;
        drop(state);
        self.cache.forget_holders(&peer_ids);
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) struct FileRow {
    min_copy_count: Option<usize>,
    path: String,
    size: u64,
}

#[derive(Default)]
pub(crate) struct FileReport {
    volumes: BTreeMap<Name, VolumeCheck>,
}

#[derive(Default, Serialize)]
pub(crate) struct FileTotals {
    /// The time of the oldest check that the counts include.
    checked_at: Option<f64>,
    volume_count: usize,
    /// The volumes without a complete check, which the counts omit.
    unchecked_volume_count: usize,
    file_count: u64,
    at_risk_file_count: u64,
    unreadable_file_count: u64,
    /// One message for each volume that could not be checked. Its earlier counts are included.
    volume_errors: Vec<String>,
    /// A volume has no check yet, or copies may have been lost since its check started.
    may_miss_loss: bool,
    /// The volumes have gained this many files since their checks. Each had 3 copies at its commit.
    unchecked_file_count: u64,
    /// Either of the two applies.
    is_outdated: bool,
}

impl FileReport {
    /// Unless `has_names`, no volume is named.
    pub fn compute_totals(
        &self,
        ring: &RingReport,
        volumes: &[VolumeRow],
        has_names: bool,
    ) -> FileTotals {
        let mut totals = FileTotals {
            checked_at: self.volumes.values().filter_map(|check| check.checked_at).reduce(f64::min),
            volume_count: self.volumes.len(),
            may_miss_loss: self.volumes.values().any(|check| check.may_miss_loss(ring)),
            ..FileTotals::default()
        };
        for (name, VolumeCheck { summary, checked_at, error, .. }) in &self.volumes {
            totals.unchecked_volume_count += usize::from(checked_at.is_none());
            totals.file_count += summary.file_count;
            totals.at_risk_file_count += summary.at_risk_file_count;
            totals.unreadable_file_count += summary.unreadable_file_count;
            totals.volume_errors.extend(error.as_ref().map(|error| match has_names {
                true => format!("/{name} was not checked: {error}"),
                false => "A volume was not checked".to_owned(),
            }));
        }
        for row in volumes {
            let check = self.volumes.get(&row.volume);
            let known_count = check.map_or(0, |it| it.listed_file_count.max(it.summary.file_count));
            let file_count = row.usage.unwrap_or_default().file_count;
            totals.unchecked_file_count += file_count.saturating_sub(known_count);
        }
        totals.is_outdated = totals.may_miss_loss || totals.unchecked_file_count > 0;
        totals
    }

    pub fn list_files_at_risk(&self) -> Vec<&FileRow> {
        let rows = self.volumes.values().flat_map(|check| &check.files_at_risk);
        BTreeSet::from_iter(rows).into_iter().take(MAX_LISTED_FILE_COUNT).collect()
    }
}

/// Watches each volume of the last list that the root index gave. Each has a task of its own, so
/// that an unavailable index delays no other. Never returns.
pub(crate) async fn watch_files(client: &Client, shared_state: &SharedState) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_CHECKS));
    let (mut tasks, mut handles) = (JoinSet::new(), BTreeMap::<Name, AbortHandle>::new());
    loop {
        sleep(MAX_PAUSE / 10).await;
        while tasks.try_join_next().is_some() {}
        let ClusterState { ring, volumes, files, .. } = &mut *shared_state.lock();
        files.error.clone_from(&volumes.error);
        // A loss is the difference between two crawls, so one before the first would go unnoticed.
        if ring.updated_at.is_none() || volumes.updated_at.is_none() {
            continue;
        }
        let names = BTreeSet::from_iter(volumes.report.iter().map(|row| &row.volume));
        for (name, handle) in handles.extract_if(.., |name, _| !names.contains(name)) {
            handle.abort();
            files.report.volumes.remove(&name);
        }
        if names.is_empty() {
            files.updated_at = volumes.updated_at;
        }
        for name in names {
            handles.entry(name.clone()).or_insert_with(|| {
                files.report.volumes.insert(name.clone(), VolumeCheck::default());
                let (client, state) = (client.clone(), shared_state.clone());
                tasks.spawn(watch_volume(client, state, name.clone(), permits.clone()))
            });
        }
    }
}

/// Checks every file of `volume`, and whenever the result may have changed, the segments of the
/// changed holders and the new files.
async fn watch_volume(client: Client, state: SharedState, volume: Name, permits: Arc<Semaphore>) {
    let get_inputs = |state: &ClusterState| {
        let row = state.volumes.report.iter().find(|row| row.volume == volume);
        (state.ring.report.join_count, row.and_then(|row| row.usage))
    };
    let (mut history, mut full_check_time) = (CheckHistory::default(), None);
    loop {
        // A volume waits for its index without a permit.
        let answer = client.get_volume_info(&volume).await;
        let permit = permits.acquire().await;
        let (start, inputs) = (Instant::now(), get_inputs(&state.lock()));
        let loss_count = state.lock().ring.report.loss_count;
        if full_check_time.take_if(|time| *time <= start).is_some() {
            history = CheckHistory::default();
        }
        history.forget_changed_holders(&state);
        let listed_file_count = inputs.1.unwrap_or_default().file_count;
        let check = VolumeCheck { loss_count, listed_file_count, ..VolumeCheck::default() };
        let result = match answer {
            Ok(_) => check_volume(&client, &volume, &mut history, check).await,
            Err(error) => Err(error),
        };
        drop(permit);
        // Checks take at most half of the time, but the timeouts of an outage add no pause.
        let duration = if result.is_ok() { start.elapsed() } else { Duration::ZERO };
        let is_full_check = result.is_ok() && full_check_time.is_none();
        if is_full_check {
            full_check_time =
                Some(start + FULL_CHECK_INTERVAL.max(duration * ROUTINE_INTERVAL_FACTOR));
        }
        record_check(&mut state.lock(), &volume, result);
        sleep(if is_full_check { Duration::ZERO } else { duration }).await;
        while full_check_time.is_none_or(|time| Instant::now() < time) {
            sleep(MAX_PAUSE).await;
            let state = state.lock();
            let is_urgent = state.files.report.volumes.get(&volume).is_some_and(|check| {
                check.may_miss_loss(&state.ring.report)
                    || check.error.is_some()
                    || check.summary.at_risk_file_count > 0
            });
            let has_changed =
                get_inputs(&state) != inputs || state.ring.report.has_chunks_at_risk();
            if is_urgent || has_changed && start.elapsed() >= duration * ROUTINE_INTERVAL_FACTOR {
                break;
            }
        }
    }
}

fn record_check(state: &mut ClusterState, volume: &Name, result: Result<VolumeCheck>) {
    let files = &mut state.files;
    let Some(check) = files.report.volumes.get_mut(volume) else { return };
    match result {
        Ok(new_check) => {
            files.updated_at = new_check.checked_at;
            *check = new_check;
        }
        Err(error) => {
            files.updated_at.get_or_insert_with(read_clock);
            check.error = Some(error.to_string());
        }
    }
}

async fn check_volume(
    client: &Client,
    volume: &Name,
    history: &mut CheckHistory,
    mut check: VolumeCheck,
) -> Result<VolumeCheck> {
    check.checked_at = Some(read_clock());
    let VolumeInfo { volume_id, epoch, sequence, .. } = client.get_volume_info(volume).await?;
    let position = (volume_id, epoch, sequence);
    let listing = history.listing.take().filter(|listing| listing.0 == position);
    let is_healthy = client.recheck_segments(&history.cache).await?;
    match listing.filter(|_| is_healthy) {
        Some((_, summary)) => check.summary = summary,
        None => list_files(client, volume, &history.cache, &mut check).await?,
    }
    history.listing = check.files_at_risk.is_empty().then(|| (position, check.summary.clone()));
    Ok(VolumeCheck { holder_ids: history.cache.list_holder_ids(), ..check })
}

async fn list_files(
    client: &Client,
    volume: &Name,
    cache: &CopyCache,
    check: &mut VolumeCheck,
) -> Result<()> {
    let mut files = client.check_files_with_cache(&RemotePath::from_volume(volume.clone()), cache);
    while let Some(file) = files.try_next().await? {
        check.summary.add_file(&file);
        if file.is_at_risk() {
            check.files_at_risk.insert(FileRow {
                min_copy_count: file.get_min_copy_count(),
                path: file.path.to_string(),
                size: file.entry.size,
            });
            if check.files_at_risk.len() > MAX_LISTED_FILE_COUNT {
                check.files_at_risk.pop_last();
            }
        }
    }
    Ok(())
}
