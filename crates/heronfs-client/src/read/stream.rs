//! One sequential read of a pinned version.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use heronfs_cache::CachedEvent;
use heronfs_exchange::{MAX_READ_AHEAD_BLOCKS, StreamEvent};
use heronfs_proto::BootTime;
use heronfs_proto::index::{Entry, VersionStatus};
use tokio::time::{Instant, timeout_at};

use super::File;
use super::extent_producer::ExtentProducer;
use super::file::PinnedVersion;
use super::profile::StreamProfile;
use crate::{Error, Result};

/// A wait is counted in these steps, so that a pause of the process does not count as one.
const WAIT_STEP: Duration = Duration::from_millis(500);

/// The verified bytes of a range of one version, in order.
pub struct ReadStream {
    producer: ExtentProducer,
    ready: VecDeque<Bytes>,
    /// The start of the read, while a lease must still show that the version was current then.
    started_at: Option<BootTime>,
    read_ahead_count: u64,
    profile: StreamProfile,
}

impl ReadStream {
    pub(super) fn new(
        version: Arc<PinnedVersion>,
        ranges: impl IntoIterator<Item = Range<u64>>,
        started_at: Option<BootTime>,
    ) -> Self {
        let profile = StreamProfile::new(&version.path);
        Self {
            producer: ExtentProducer::from_ranges(version, ranges, false),
            ready: VecDeque::new(),
            started_at,
            read_ahead_count: MAX_READ_AHEAD_BLOCKS,
            profile,
        }
    }

    /// Records for the log that the read began at `requested_at`, and has now opened its file.
    pub(super) fn record_open(mut self, requested_at: BootTime) -> Self {
        self.profile.record_open(requested_at);
        self
    }

    /// Returns the version's attributes.
    pub fn entry(&self) -> &Entry {
        &self.producer.version.entry
    }

    /// Returns the next bytes, at most 64 KiB, or `None` at the end. This is cancel safe.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        self.fill_ready().await?;
        Ok(self.ready.pop_front())
    }

    /// Returns the next bytes that have arrived, at most 1 MiB, or nothing at the end.
    pub async fn next_batch(&mut self) -> Result<Vec<Bytes>> {
        self.fill_ready().await?;
        Ok(self.ready.drain(..).collect())
    }

    /// Fetches at most `block_count` blocks beyond those that were returned.
    pub(super) fn limit_read_ahead(&mut self, block_count: u64) {
        self.read_ahead_count = block_count.min(MAX_READ_AHEAD_BLOCKS);
    }

    pub(super) async fn start_fetching(&mut self) -> Result<()> {
        self.producer.feed_extents(self.read_ahead_count).await
    }

    /// Continues a tentative read under the lease of `file`, unless that has other content.
    pub(super) fn confirm_version(mut self, file: &File) -> Option<Self> {
        let is_same = self.entry().blobs == file.entry().blobs
            && has_same_content(self.entry(), file.entry());
        self.producer.version = file.pinned_version().clone();
        is_same.then_some(self)
    }

    /// Waits for bytes unless the range is finished, and then for a lease that permits serving them.
    async fn fill_ready(&mut self) -> Result<()> {
        let (mut waited, mut denial) = (Duration::ZERO, None);
        // A denial does not reset `step_end`, so repeated denials still reach the timeout.
        let mut step_end = Instant::now() + WAIT_STEP;
        while self.ready.is_empty() {
            if self.producer.is_finished() {
                // An empty range reports the end of the file, which can be outdated too.
                if self.started_at.is_some() {
                    break;
                }
                return Ok(());
            }
            let wait_started_at = BootTime::now();
            self.start_fetching().await?;
            match timeout_at(step_end, self.producer.blocks.receive_event()).await {
                Ok(Some(CachedEvent { event, is_decrypted })) => match event {
                    StreamEvent::Blocks(blocks) => {
                        for delivered in blocks {
                            let data = &delivered.block.data;
                            self.ready.push_back(self.producer.deliver_block(data, is_decrypted));
                        }
                    }
                    StreamEvent::Denied(cause) => denial = Some(cause),
                    StreamEvent::Progress => waited = Duration::ZERO,
                },
                Ok(None) | Err(_) => {
                    waited += WAIT_STEP;
                    // One holder can be wrong, as by its clock, so the index decides. A renewal
                    // fails if access has ended, and replaces an expired capability.
                    // It also names the blob that `heronfs volume encrypt` has put in place of this one.
                    let may_be_replaced = self.producer.follow_replacement();
                    self.producer.version.check_access(denial.is_some() || may_be_replaced)?;
                    if waited >= self.producer.version.client.timeout() {
                        return Err(self.describe_stall(waited, denial));
                    }
                    step_end = Instant::now() + WAIT_STEP;
                }
            }
            let client = &self.producer.version.client;
            let byte_count = self.ready.iter().map(|bytes| bytes.len() as u64).sum();
            self.profile.record_wait(wait_started_at, byte_count);
            client
                .progress()
                .add_downloaded_bytes(byte_count, client.exchange().count_busy_sources());
        }
        let version = &self.producer.version;
        match version.get_status().await? {
            VersionStatus::Dead => Err(version.describe_reclaim()),
            VersionStatus::Retained
                if self.started_at.is_some_and(|time| !version.was_current_at(time)) =>
            {
                Err(version.describe_staleness())
            }
            VersionStatus::Current | VersionStatus::Retained => {
                self.started_at = None;
                Ok(())
            }
        }
    }

    fn describe_stall(&self, waited: Duration, denial: Option<String>) -> Error {
        let (path, offset) = (&self.producer.version.path, self.producer.position());
        let refusal =
            denial.map(|cause| format!("; a holder refused: {cause}")).unwrap_or_default();
        Error::Unavailable(format!(
            "no holder served {path} at offset {offset} in {waited:?}{refusal}"
        ))
    }
}

/// Returns whether two versions consist of the same stored bytes, as after a copy within a volume.
pub fn has_same_content(left: &Entry, right: &Entry) -> bool {
    // Versions with the same blobs can differ in the slices that they use, which are in `kind`.
    (&left.kind, left.size) == (&right.kind, right.size)
        && left.list_original_blobs() == right.list_original_blobs()
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use heronfs_proto::index::{BlobExtent, BlobSlice, ChunkHashes, EntryKind, Opened, VersionId};
    use heronfs_proto::{BlobId, VolumeId};

    use super::*;
    use crate::{Client, ClientConfig};

    const BLOB: BlobExtent =
        BlobExtent::new(BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 1 }, 100);

    /// Opens a version that consists of the whole blob, or of 80 of its bytes from `offset`.
    fn open_version(client: &Client, offset: Option<u64>, status: VersionStatus) -> File {
        let (kind, size) = offset.map_or((EntryKind::File, BLOB.length), |offset| {
            let slice = BlobSlice { blob_index: 0, offset, length: 80 };
            (EntryKind::SplicedFile { slices: vec![slice] }, slice.length)
        });
        let version = VersionId(offset.map_or(1, |offset| 2 + offset));
        let entry = Entry {
            size,
            blobs: vec![BLOB],
            ..Entry::new(version, kind, SystemTime::UNIX_EPOCH.into())
        };
        let hashes = vec![heronfs_proto::hash_tree::hash_content(&[])];
        let chunk_hashes =
            vec![ChunkHashes { blob_id: BLOB.blob_id, first_chunk_index: 0, hashes }];
        let opened = Opened {
            entry,
            status,
            chunk_hashes,
            capability: Default::default(),
            blob_keys: Vec::new(),
        };
        File::new(client.clone(), "/data/file".parse().unwrap(), opened, BootTime::now())
    }

    fn create_disconnected_client() -> Client {
        let credential = heronfs_net::create_cluster(Default::default()).unwrap().admin;
        let config = ClientConfig::new(vec![([127, 0, 0, 1], 0).into()]);
        Client::new(&credential, config).unwrap()
    }

    #[tokio::test]
    async fn stalled_read_of_a_discarded_version_fails_without_its_timeout() {
        let file = open_version(&create_disconnected_client(), None, VersionStatus::Dead);
        let error = file.read_range(0..u64::MAX).next().await.unwrap_err();
        assert!(error.to_string().contains("was discarded during the read"), "{error}");
    }

    #[tokio::test]
    async fn tentative_read_is_discarded_if_the_confirmed_version_has_other_slices() {
        let client = create_disconnected_client();
        let open_version = |offset| open_version(&client, offset, VersionStatus::Current);
        for tentative in [None, Some(0), Some(20)] {
            for confirmed in [None, Some(0), Some(20)] {
                let stream = open_version(tentative).read_range(0..u64::MAX);
                let is_kept = stream.confirm_version(&open_version(confirmed)).is_some();
                assert_eq!(is_kept, tentative == confirmed, "{tentative:?}, then {confirmed:?}");
            }
        }
    }
}
