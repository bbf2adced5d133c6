//! Finds the files at risk. Only this check sees a chunk that has no live copy, because no peer
//! gossips about one.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use heronfs_client::{Client, ErrorKind, FileHealth, RemotePath, Result};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::{MIN_SURVEY_PAUSE, SharedState};

/// The page lists this many files, those with the fewest copies.
const MAX_LISTED_FILE_COUNT: usize = 100;
/// While no peer comes or goes and nothing is at risk, the check repeats this often.
const QUIET_CHECK_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Default, Serialize)]
pub(crate) struct FileReport {
    file_count: u64,
    at_risk_file_count: u64,
    unreadable_file_count: u64,
    /// One message for each volume that could not be checked.
    volume_errors: Vec<String>,
    /// The server sends these only to a caller that has the token.
    #[serde(skip)]
    pub files_at_risk: BTreeSet<FileRow>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) struct FileRow {
    min_copy_count: Option<usize>,
    path: String,
    size: u64,
}

impl FileReport {
    fn add_file(&mut self, file: &FileHealth) {
        self.file_count += 1;
        self.unreadable_file_count += u64::from(file.is_unreadable());
        if file.is_at_risk() {
            self.at_risk_file_count += 1;
            self.files_at_risk.insert(FileRow {
                min_copy_count: file.get_min_copy_count(),
                path: file.path.to_string(),
                size: file.entry.size,
            });
            if self.files_at_risk.len() > MAX_LISTED_FILE_COUNT {
                self.files_at_risk.pop_last();
            }
        }
    }
}

/// Checks every file, and again whenever the result may have changed. Never returns.
pub(crate) async fn watch_files(client: &Client, state: &SharedState) {
    loop {
        let start = Instant::now();
        let change_count = state.lock().ring.report.membership_change_count;
        let result = check_volumes(client).await;
        state.lock().files.record_result(result, |report, new_report, _| *report = new_report);
        sleep(start.elapsed()).await;
        while start.elapsed() < QUIET_CHECK_INTERVAL {
            sleep(MIN_SURVEY_PAUSE).await;
            let state = state.lock();
            let (ring, files) = (&state.ring.report, &state.files);
            if ring.membership_change_count != change_count
                || ring.has_chunks_at_risk()
                || files.error.is_some()
                || files.report.at_risk_file_count > 0
                || !files.report.volume_errors.is_empty()
            {
                break;
            }
        }
    }
}

async fn check_volumes(client: &Client) -> Result<FileReport> {
    let mut report = FileReport::default();
    for record in client.list_volumes().try_collect::<Vec<_>>().await? {
        let root = RemotePath::from_volume(record.name);
        let add_file = |file| {
            report.add_file(&file);
            std::future::ready(Ok(()))
        };
        match client.check_files(&root).try_for_each(add_file).await {
            Err(error) if error.kind() != ErrorKind::PermissionDenied => {
                report.volume_errors.push(format!("{root} was not checked: {error}"));
            }
            _ => {}
        }
    }
    Ok(report)
}
