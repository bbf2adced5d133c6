//! An append to whichever version of a file is current.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use heronfs_proto::BootTime;
use heronfs_proto::index::{Attributes, Condition, Entry, IndexError, VersionId};
use heronfs_proto::path::RemotePath;

use crate::{Client, Error, ErrorKind, File, OpenOptions, Result, WriteOptions};

/// The largest range that [`Client::append`] passes to its `read_range`.
const MAX_READ_BYTES: u64 = 1 << 20;
/// The bound on the random delay after a conflict.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// An outage delays the failure of a write by this much beyond its timeout.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

impl Client {
    /// Appends `length` bytes to the existing file `path`, exactly once, and returns the version
    /// that ends with them. `read_range` returns any range of those bytes, possibly several times.
    ///
    /// It starts again whenever another writer commits first, but never after an unknown outcome.
    pub async fn append<Read: Future<Output = Result<Bytes>>>(
        &self,
        path: &RemotePath,
        length: u64,
        read_range: impl Fn(Range<u64>) -> Read,
        attributes: Attributes,
    ) -> Result<Entry> {
        let options = WriteOptions { attributes, ..WriteOptions::default() };
        self.append_with_options(path, length, read_range, options).await
    }

    /// Like [`Self::append`]. The `condition` and `create_parents` of `options` have no effect.
    pub async fn append_with_options<Read: Future<Output = Result<Bytes>>>(
        &self,
        path: &RemotePath,
        length: u64,
        read_range: impl Fn(Range<u64>) -> Read,
        options: WriteOptions,
    ) -> Result<Entry> {
        let mut base = self.open(path, OpenOptions::default()).await?;
        let (mut max_delay, mut unconfirmed_since) = (Duration::ZERO, None);
        loop {
            let started_at = BootTime::now();
            let error = match self.append_to(&base, length, &read_range, options.clone()).await {
                Ok(entry) => return Ok(entry),
                Err(error) => error,
            };
            let is_retriable = match error {
                Error::UploadExpired(_)
                | Error::Index(
                    IndexError::VersionMismatch { .. } | IndexError::NoSuchVersion { .. },
                ) => true,
                Error::SpliceUnconfirmed(_)
                    if BootTime::now() - *unconfirmed_since.get_or_insert_with(BootTime::now)
                        < self.timeout() =>
                {
                    true
                }
                Error::Unavailable(_) | Error::SpliceUnconfirmed(_) => {
                    self.is_replaced(&base.node_path(), base.entry().version, started_at).await
                }
                _ => false,
            };
            if !is_retriable {
                return Err(error);
            }
            max_delay = (max_delay + (BootTime::now() - started_at)).min(MAX_RETRY_DELAY);
            tokio::time::sleep(max_delay.mul_f64(rand::random())).await;
            base = self.open(&base.node_path(), OpenOptions::default()).await?;
        }
    }

    /// Returns whether `version` of `path` is known to be replaced or removed. That explains why a
    /// write that began at `started_at` could not read it: without retention it is discarded at once.
    pub async fn is_replaced(
        &self,
        path: &RemotePath,
        version: VersionId,
        started_at: BootTime,
    ) -> bool {
        let remainder = self.timeout().saturating_sub(BootTime::now() - started_at);
        match self.with_timeout(remainder.max(MIN_PROBE_TIMEOUT)).stat(path).await {
            Ok(entry) => entry.version != version,
            Err(error) => error.kind() == ErrorKind::NotFound,
        }
    }

    pub(crate) async fn append_to<Read: Future<Output = Result<Bytes>>>(
        &self,
        base: &File,
        length: u64,
        read_range: &impl Fn(Range<u64>) -> Read,
        options: WriteOptions,
    ) -> Result<Entry> {
        let (path, base_size) = (base.node_path(), base.entry().size);
        let (base_range, file_range) = (0..base_size, 0..base_size + length);
        let splice = self.prepare_splice(base.entry(), &[base_range], file_range.end).await;
        let ranges =
            splice.as_ref().map_or(vec![file_range], |splice| splice.upload_ranges.clone());
        let upload_bytes = ranges.iter().map(|range| range.end - range.start).sum();
        let mut upload = self.start_upload_with_length(&path.volume, upload_bytes);
        for range in ranges {
            let mut base_bytes = base.allow_retained().read_range(range.clone());
            while let Some(bytes) = base_bytes.next().await? {
                upload.write(&bytes).await?;
            }
            let end = range.end.saturating_sub(base_size);
            for start in
                (range.start.saturating_sub(base_size)..end).step_by(MAX_READ_BYTES as usize)
            {
                let expected_bytes = MAX_READ_BYTES.min(end - start);
                let bytes = read_range(start..start + expected_bytes).await?;
                if bytes.len() as u64 != expected_bytes {
                    return Err(Error::InvalidArgument(format!(
                        "read_range returned {} bytes, expected {expected_bytes}",
                        bytes.len()
                    )));
                }
                upload.write(&bytes).await?;
            }
        }
        let mut content = upload.finish().await?;
        content.is_whole_file = false;
        if let Some(splice) = splice {
            content.set_splice(splice);
        }
        let condition = Condition::AppendTo(base.entry().version);
        self.commit(&path, content, WriteOptions { condition, create_parents: false, ..options })
            .await
    }
}
