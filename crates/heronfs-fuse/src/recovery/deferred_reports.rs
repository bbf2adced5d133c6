//! The failures that the next mount at a mount point must report to their jobs.
//!
//! Such a report is a frame that follows the [`Origin`] in its file, where release 0.3.0 ignores it. It
//! is removed with the recovery file, or by a truncation, which needs no free space.

use std::fs::{self, File};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::{ORIGIN_PREFIX, Origin, RecoveryDirectory};
use crate::queue::description::{DescriptionExtension, DraftDescription};
use crate::queue::record::{STATUS_BYTES, decode_frame, encode_frame};
use crate::spool_directory::RunName;

#[derive(Serialize, Deserialize)]
struct DeferredReport {
    /// The hash of the mount point at which the draft was written.
    mount_point: u64,
    extension: DescriptionExtension,
}

/// Returns the bytes that follow the origin of a draft of `run_name` that has `extension`.
pub(super) fn encode_report(run_name: RunName, extension: &DescriptionExtension) -> Vec<u8> {
    if !extension.is_report_deferred {
        return Vec::new();
    }
    let report = DeferredReport { mount_point: run_name.mount_point, extension: extension.clone() };
    encode_frame(&postcard::to_stdvec(&report).expect("a report is encodable"))
}

/// Removes the report in `origin_path` if it has the cluster and the mount point of `run_name`.
fn take_report(origin_path: &Path, run_name: RunName) -> Option<DraftDescription> {
    let bytes = fs::read(origin_path).ok()?;
    let origin_bytes = decode_frame(bytes.get(STATUS_BYTES..)?)?;
    let report_offset = STATUS_BYTES + encode_frame(origin_bytes).len();
    let report: DeferredReport =
        postcard::from_bytes(decode_frame(&bytes[report_offset..])?).ok()?;
    let origin: Origin = postcard::from_bytes(origin_bytes).ok()?;
    if (origin.cluster, report.mount_point) != (run_name.owner.cluster, run_name.mount_point) {
        return None;
    }
    let file = File::options().write(true).open(origin_path);
    if let Err(error) = file.and_then(|file| file.set_len(report_offset as u64)) {
        tracing::warn!(?origin_path, %error, "cannot remove a failure report, so it will repeat");
    }
    Some(DraftDescription { extension: report.extension, ..origin.description })
}

impl RecoveryDirectory {
    /// Removes the reports for the mount of `run_name`, and returns their drafts. This blocks.
    pub(crate) fn take_deferred_reports(&self, run_name: RunName) -> Vec<DraftDescription> {
        let entries = fs::read_dir(&self.spool_directory).into_iter().flatten().flatten();
        entries
            .filter(|entry| entry.file_name().to_string_lossy().starts_with(ORIGIN_PREFIX))
            .filter_map(|entry| take_report(&entry.path(), run_name))
            .collect()
    }
}
