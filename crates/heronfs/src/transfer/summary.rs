//! The totals of an operation on a tree, which continues after the failure of one entry.

use std::io;

use futures::{Stream, StreamExt};
use heronfs_client::{Error, ErrorKind};
use heronfs_proto::index::Entry;
use serde_json::{Value, json};

use crate::context::Context;
use crate::exit::print_error;
use crate::units::Size;

/// What happened to one entry of a tree.
#[derive(Clone, Copy)]
pub enum ItemOutcome {
    /// A file or a link of this size was written.
    Written(u64),
    /// A file or a link already existed.
    Skipped,
    /// Directories are not counted.
    Directory,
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
    written_count: u64,
    written_bytes: u64,
    skipped_count: u64,
    failed_count: u64,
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
                Err(error) => {
                    self.held_error.take().inspect(print_error);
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
    pub fn report_with_fields(self, context: &Context, mut record: Value) -> anyhow::Result<()> {
        let Self { written_count, written_bytes, skipped_count, failed_count, held_error } = self;
        record["written_count"] = written_count.into();
        record["written_bytes"] = written_bytes.into();
        record["skipped_count"] = skipped_count.into();
        record["failed_count"] = failed_count.into();
        context.print_record(
            &record,
            format_args!(
                "{written_count} files written ({}), {skipped_count} skipped, {failed_count} failed",
                Size(written_bytes)
            ),
        )?;
        held_error.map_or(Ok(()), Err)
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

fn is_fatal(error: &anyhow::Error) -> bool {
    if error.is::<UnavailableFile>() {
        return false;
    }
    use ErrorKind::{NoSpace, OutcomeUnknown, PermissionDenied, QuotaExceeded, Unavailable};
    let kind = error.downcast_ref().map(Error::kind);
    let local_kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(Unavailable | NoSpace | OutcomeUnknown | PermissionDenied | QuotaExceeded))
        || matches!(local_kind, Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}
