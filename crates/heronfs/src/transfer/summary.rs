//! The totals of an operation on a tree, which continues after the failure of one entry.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::{Stream, StreamExt};
use heronfs_client::{Error, ErrorKind};
use heronfs_proto::index::Entry;
use serde_json::{Value, json};

use crate::context::Context;
use crate::exit::print_error;
use crate::output::OutputError;
use crate::units::Size;

const ERROR_REPEAT_INTERVAL: Duration = Duration::from_secs(600);
const MAX_RECENT_ERRORS: usize = 4096;

/// What happened to one entry of a tree.
#[derive(Clone, Copy)]
pub enum ItemOutcome {
    /// A file or a link of this size was written.
    Written(u64),
    /// A file or a link already existed.
    Skipped,
    /// Directories are not counted.
    Directory,
    /// A file or a link was removed from the destination.
    Removed,
    /// A file has changed since it was selected, or could not be stored yet, so a later pass transfers it.
    Deferred,
}

impl ItemOutcome {
    /// Describes an `entry` that was written.
    pub fn from_entry(entry: &Entry) -> Self {
        if entry.is_directory() { Self::Directory } else { Self::Written(entry.size) }
    }
}

/// The totals of a tree.
#[derive(Default)]
pub struct TransferSummary {
    /// The number of files and links that were written.
    pub written_count: u64,
    written_bytes: u64,
    /// The number of files and links that needed no write.
    pub skipped_count: u64,
    /// The number of files and links that were removed.
    pub removed_count: u64,
    /// The number of entries that are left for a later pass.
    pub deferred_count: u64,
    /// The number of entries that have failed.
    pub failed_count: u64,
    /// If set, an error is not printed again within [`ERROR_REPEAT_INTERVAL`].
    recent_errors: Option<HashMap<String, Instant>>,
    /// The latest error. It is printed last, and selects the exit code.
    held_error: Option<anyhow::Error>,
}

impl TransferSummary {
    /// Counts `results`.
    pub async fn collect(
        results: impl Stream<Item = anyhow::Result<ItemOutcome>>,
    ) -> anyhow::Result<Self> {
        let mut summary = Self::default();
        summary.add_all(results).await?;
        Ok(summary)
    }

    /// Prints the held error and then `error`, and clears the totals for the next run of a loop.
    pub fn restart(&mut self, error: Option<anyhow::Error>) {
        self.recent_errors.get_or_insert_default();
        self.print_held_error();
        self.held_error = error;
        self.print_held_error();
        let mut recent_errors = self.recent_errors.take().unwrap_or_default();
        recent_errors.retain(|_, printed| printed.elapsed() < ERROR_REPEAT_INTERVAL);
        *self = Self { recent_errors: Some(recent_errors), ..Self::default() };
    }

    fn print_held_error(&mut self) {
        let Some(error) = self.held_error.take() else { return };
        if let Some(recent_errors) = &mut self.recent_errors {
            let text = format!("{error:#}");
            if recent_errors.contains_key(&text) {
                return;
            }
            if recent_errors.len() < MAX_RECENT_ERRORS {
                recent_errors.insert(text, Instant::now());
            }
        }
        print_error(&error);
    }

    /// Returns whether an entry has failed.
    pub fn has_failures(&self) -> bool {
        self.held_error.is_some()
    }

    /// Adds `results`, up to the first error that the remaining entries would have too.
    pub async fn add_all(
        &mut self,
        results: impl Stream<Item = anyhow::Result<ItemOutcome>>,
    ) -> anyhow::Result<()> {
        let mut results = std::pin::pin!(results);
        while let Some(result) = results.next().await {
            match result {
                Ok(ItemOutcome::Written(bytes)) => {
                    self.written_count += 1;
                    self.written_bytes += bytes;
                }
                Ok(ItemOutcome::Skipped) => self.skipped_count += 1,
                Ok(ItemOutcome::Directory) => {}
                Ok(ItemOutcome::Removed) => self.removed_count += 1,
                Ok(ItemOutcome::Deferred) => self.deferred_count += 1,
                Err(error) => {
                    self.print_held_error();
                    if is_fatal(&error) {
                        return Err(error);
                    }
                    self.failed_count += 1;
                    self.held_error = Some(error);
                }
            }
        }
        Ok(())
    }

    /// Prints the totals, and fails if any entry did.
    pub fn report(self, context: &Context) -> anyhow::Result<()> {
        self.report_with_fields(context, json!({}))
    }

    /// Like [`Self::report`], but the JSON output also has the fields of `record`.
    pub fn report_with_fields(self, context: &Context, record: Value) -> anyhow::Result<()> {
        self.print_totals(context, record, "")?;
        self.into_result()
    }

    /// Fails if any entry did.
    pub fn into_result(self) -> anyhow::Result<()> {
        self.held_error.map_or(Ok(()), Err)
    }

    /// Prints the totals, with the fields of `record` as JSON, and followed by `suffix` as text.
    pub fn print_totals(
        &self,
        context: &Context,
        mut record: Value,
        suffix: &str,
    ) -> Result<(), OutputError> {
        let Self { written_count, written_bytes, skipped_count, failed_count, .. } = *self;
        record["written_count"] = written_count.into();
        record["written_bytes"] = written_bytes.into();
        record["skipped_count"] = skipped_count.into();
        record["failed_count"] = failed_count.into();
        context.print_record(
            &record,
            format_args!(
                "{written_count} files written ({}), {skipped_count} skipped, {failed_count} failed{suffix}",
                Size(written_bytes)
            ),
        )
    }
}

/// The context of an error that concerns the copies of one file, and not the cluster.
#[derive(Debug, thiserror::Error)]
#[error("its holders are missing")]
struct UnavailableFile;

/// Keeps `error` from stopping a tree if only its file is unavailable. `probe` is a request
/// that fails if the other files would too.
pub async fn isolate_unavailable_file<T>(
    error: anyhow::Error,
    probe: impl Future<Output = Result<T, Error>>,
) -> anyhow::Error {
    if error.downcast_ref().map(Error::kind) == Some(ErrorKind::Unavailable) && probe.await.is_ok()
    {
        return error.context(UnavailableFile);
    }
    error
}

/// The context of an error that a smaller file may not have.
#[derive(Debug, thiserror::Error)]
#[error("the file does not fit")]
struct OversizedFile;

fn is_out_of_space(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref().map(Error::kind);
    let local_kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(ErrorKind::NoSpace | ErrorKind::QuotaExceeded))
        || matches!(local_kind, Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

/// Lets a pass of `--watch` continue with the files that are smaller than one that had no space.
pub struct SizeLimit {
    is_watching: bool,
    min_refused_bytes: AtomicU64,
}

impl SizeLimit {
    /// Without `is_watching`, a lack of space ends the transfer.
    pub fn new(is_watching: bool) -> Self {
        Self { is_watching, min_refused_bytes: u64::MAX.into() }
    }

    /// Returns whether a file of at most `size` had no space in this pass.
    pub fn is_exceeded(&self, size: u64) -> bool {
        size >= self.min_refused_bytes.load(Ordering::Relaxed)
    }

    /// Keeps `error` from stopping the pass if it only says that a file of `size` does not fit.
    pub fn isolate_error(&self, error: anyhow::Error, size: u64) -> anyhow::Error {
        if !self.is_watching || !is_out_of_space(&error) {
            return error;
        }
        self.min_refused_bytes.fetch_min(size, Ordering::Relaxed);
        error.context(OversizedFile)
    }
}

fn is_fatal(error: &anyhow::Error) -> bool {
    let is_protected =
        matches!(error.downcast_ref(), Some(Error::Index(it)) if it.get_restriction().is_some());
    if is_protected || error.is::<UnavailableFile>() || error.is::<OversizedFile>() {
        return false;
    }
    use ErrorKind::{OutcomeUnknown, PermissionDenied, Unavailable};
    let kind = error.downcast_ref().map(Error::kind);
    error.is::<OutputError>()
        || matches!(kind, Some(Unavailable | OutcomeUnknown | PermissionDenied))
        || is_out_of_space(error)
}
