//! Finds the files at risk. Only this check sees a chunk that has no live copy, because no peer
//! gossips about one, and only it can tell a saved file from an upload in progress.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::TryStreamExt;
use heronfs_client::{Client, ErrorKind, FsckSummary, Name, RemotePath, Result};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::survey::{MAX_PAUSE, read_clock};
use crate::{ClusterState, SharedState};

/// The page lists this many files, those with the fewest copies.
const MAX_LISTED_FILE_COUNT: usize = 100;
/// While nothing changes and nothing is at risk, the check repeats this often.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// While only writes or returning peers change the result, the interval is this many check durations.
const ROUTINE_INTERVAL_FACTOR: u32 = 10;

/// The last complete check of one volume, and the error of a later attempt.
#[derive(Default)]
struct VolumeCheck {
    summary: FsckSummary,
    files_at_risk: BTreeSet<FileRow>,
    /// The start of the check; `None` if none has completed.
    checked_at: Option<f64>,
    error: Option<String>,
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
    /// The ring's `loss_count` when the check started.
    loss_count: u64,
}

#[derive(Default, Serialize)]
pub(crate) struct FileTotals {
    /// The time of the oldest check that the counts include.
    checked_at: Option<f64>,
    volume_count: usize,
    file_count: u64,
    at_risk_file_count: u64,
    unreadable_file_count: u64,
    /// One message for each volume that could not be checked. Its earlier counts are included.
    volume_errors: Vec<String>,
    /// Copies may have been lost since the check started.
    is_outdated: bool,
}

impl FileReport {
    /// `loss_count` is the ring's current one. Unless `has_names`, no volume is named.
    pub fn compute_totals(&self, loss_count: u64, has_names: bool) -> FileTotals {
        let mut totals = FileTotals {
            checked_at: self.volumes.values().filter_map(|check| check.checked_at).reduce(f64::min),
            volume_count: self.volumes.len(),
            is_outdated: loss_count != self.loss_count,
            ..FileTotals::default()
        };
        for (name, VolumeCheck { summary, error, .. }) in &self.volumes {
            totals.file_count += summary.file_count;
            totals.at_risk_file_count += summary.at_risk_file_count;
            totals.unreadable_file_count += summary.unreadable_file_count;
            totals.volume_errors.extend(error.as_ref().map(|error| match has_names {
                true => format!("/{name} was not checked: {error}"),
                false => "A volume was not checked".to_owned(),
            }));
        }
        totals
    }

    pub fn list_files_at_risk(&self) -> Vec<&FileRow> {
        let rows = self.volumes.values().flat_map(|check| &check.files_at_risk);
        BTreeSet::from_iter(rows).into_iter().take(MAX_LISTED_FILE_COUNT).collect()
    }

    fn add_checks(&mut self, results: Vec<(Name, Result<VolumeCheck>)>, loss_count: u64) {
        let checks = results.into_iter().map(|(name, result)| {
            let check = result.unwrap_or_else(|error| VolumeCheck {
                error: Some(error.to_string()),
                ..self.volumes.remove(&name).unwrap_or_default()
            });
            (name, check)
        });
        *self = Self { volumes: checks.collect(), loss_count };
    }
}

fn is_check_urgent(ClusterState { ring, files, .. }: &ClusterState) -> bool {
    let mut checks = files.report.volumes.values();
    ring.report.loss_count != files.report.loss_count
        || files.error.is_some()
        || checks.any(|check| check.error.is_some() || check.summary.at_risk_file_count > 0)
}

/// Checks every file, and again whenever the result may have changed. Never returns.
pub(crate) async fn watch_files(client: &Client, state: &SharedState) {
    let get_inputs = |state: &ClusterState| {
        (
            state.ring.report.join_count,
            Vec::from_iter(state.volumes.report.iter().map(|row| row.usage)),
        )
    };
    // A loss is the difference between two crawls, so one before the first would go unnoticed.
    while state.lock().ring.updated_at.is_none() {
        sleep(MAX_PAUSE / 10).await;
    }
    loop {
        let start = Instant::now();
        let loss_count = state.lock().ring.report.loss_count;
        let inputs = get_inputs(&state.lock());
        let result = check_volumes(client).await;
        state
            .lock()
            .files
            .record_result(result, |report, checks, _| report.add_checks(checks, loss_count));
        let duration = start.elapsed();
        // Checks take at most half of the time, but the timeouts of an outage add no pause.
        if state.lock().files.error.is_none() {
            sleep(duration).await;
        }
        while start.elapsed() < IDLE_CHECK_INTERVAL {
            sleep(MAX_PAUSE).await;
            let state = state.lock();
            let has_changed =
                get_inputs(&state) != inputs || state.ring.report.has_chunks_at_risk();
            if is_check_urgent(&state)
                || has_changed && start.elapsed() >= duration * ROUTINE_INTERVAL_FACTOR
            {
                break;
            }
        }
    }
}

/// Checks each volume that the client may read.
async fn check_volumes(client: &Client) -> Result<Vec<(Name, Result<VolumeCheck>)>> {
    let mut results = Vec::new();
    for record in client.list_volumes().try_collect::<Vec<_>>().await? {
        match check_volume(client, record.name.clone()).await {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            result => results.push((record.name, result)),
        }
    }
    Ok(results)
}

async fn check_volume(client: &Client, volume: Name) -> Result<VolumeCheck> {
    let mut check = VolumeCheck { checked_at: Some(read_clock()), ..VolumeCheck::default() };
    let mut files = client.check_files(&RemotePath::from_volume(volume));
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
    Ok(check)
}
