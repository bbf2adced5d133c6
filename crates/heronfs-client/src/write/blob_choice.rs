//! The allocations and the lookups for the choice of a large upload's blob ([`BlobChoice`]).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use heronfs_proto::control::{Answer, Subject};
use heronfs_proto::index::{MAX_STRIPE_WIDTH, UploadRequest};
use heronfs_proto::path::Name;
use heronfs_proto::{BlobId, CHUNKS_PER_SEGMENT, Contact, FeatureLevel, MIN_COPIES, SegmentId};
use heronfs_ring::SWARM_PEERS_PER_SIDE;
use heronfs_transfer::{BlobChoice, BlobPlacement};
use tokio::time::{Instant, timeout_at};

use super::allocation::PendingBlob;
use super::chain_cache::PlannedChains;
use crate::sequence::Allocation;
use crate::{Client, Result};

/// The choice is only an optimization, so each of its steps ends after this long.
const STEP_TIMEOUT: Duration = Duration::from_secs(1);
/// Once half of the blobs have their placements, the others get that time again, and this much.
const STRAGGLER_MARGIN: Duration = Duration::from_millis(20);

/// The candidates of each of the first segments of a blob.
type Placements = Vec<Arc<[Contact]>>;

/// The result of a choice.
#[derive(Default)]
pub(super) struct ChosenBlob {
    /// The blob to use instead of the first one.
    pub replacement: Option<(Allocation, PendingBlob)>,
    pub planned_chains: PlannedChains,
}

impl Client {
    /// Chooses between `first` and other blobs of `volume` for content of `expected_bytes`. With `None`,
    /// the content is a stream of more than a segment, of which `first` has a few chunks.
    pub(super) async fn choose_blob(
        &self,
        volume: &Name,
        first: Allocation,
        expected_bytes: Option<u64>,
    ) -> Result<ChosenBlob> {
        let segment_bytes = self.parameters().chunk_size.get_chunk_offset(CHUNKS_PER_SEGMENT);
        if expected_bytes.is_some_and(|bytes| bytes < segment_bytes)
            || self.network().get_feature_level() < FeatureLevel::LEVEL_3
        {
            return Ok(ChosenBlob::default());
        }
        let segment_count = expected_bytes.unwrap_or(u64::MAX).div_ceil(segment_bytes);
        let segment_count = segment_count.min(MAX_STRIPE_WIDTH.into()) as u32;
        let mut choice = match expected_bytes {
            Some(_) => BlobChoice::new(2 * SWARM_PEERS_PER_SIDE),
            None => BlobChoice::for_running_upload(2 * SWARM_PEERS_PER_SIDE),
        };
        let (uploader, start, first_id) =
            (&self.write_state().uploader, Instant::now(), first.blob_id);
        let mut blobs = self.add_blobs(&mut choice, vec![first], segment_count).await;
        if blobs.is_empty() {
            return Ok(ChosenBlob::default());
        }
        let mut alternatives = PendingBlob::new_empty(self.clone());
        while let Some(blob_count) = uploader.advance_choice(&mut choice, start).await {
            let request = Allocation::build_request(blob_count as u32, 0, &mut rand::rng());
            let allocations = self.with_timeout(STEP_TIMEOUT).begin_uploads(volume, request).await;
            let allocations = allocations.unwrap_or_default();
            alternatives.add_alternatives(allocations.iter().map(|it| it.blob_id));
            blobs.extend(self.add_blobs(&mut choice, allocations, segment_count).await);
        }
        let (blob_id, chains) = uploader.finish_choice(choice);
        alternatives.select_blob(blob_id);
        let (blob_count, duration) = (blobs.len(), start.elapsed());
        tracing::debug!(blob_count, ?duration, "planned the chains of a blob");
        let (allocation, placements) = blobs.remove(&blob_id).expect("it was added");
        let mut replacement = None;
        if blob_id != first_id {
            tracing::debug!("another blob has better swarms");
            replacement = Some((self.extend_timeout(allocation).await?, alternatives));
        }
        let segment_ids = (0..).map(|index| SegmentId { blob_id, index });
        let chains = segment_ids.zip(placements.into_iter().zip(chains)).collect();
        Ok(ChosenBlob { replacement, planned_chains: PlannedChains::new(chains) })
    }

    /// Abandons `blob` before its replacement reserves space under the same quota.
    pub(super) async fn abandon_replaced_blob(&self, blob_id: BlobId, mut blob: PendingBlob) {
        let request = UploadRequest::Abandon(vec![blob_id]);
        self.notify_index(blob_id.volume_id.into(), request).await;
        blob.disarm();
    }

    /// Adds those of `allocations` to `choice` whose placements are found in time, and returns them.
    async fn add_blobs(
        &self,
        choice: &mut BlobChoice,
        allocations: Vec<Allocation>,
        segment_count: u32,
    ) -> BTreeMap<BlobId, (Allocation, Placements)> {
        let (start, blob_count) = (Instant::now(), allocations.len());
        let mut lookups = FuturesUnordered::from_iter(allocations.into_iter().map(async |it| {
            self.find_placements(it.blob_id, segment_count).await.map(|placements| (it, placements))
        }));
        let (mut blobs, mut deadline) = (BTreeMap::new(), start + STEP_TIMEOUT);
        while let Ok(Some(result)) = timeout_at(deadline, lookups.next()).await {
            let Some((allocation, placements)) = result else { continue };
            let chains = placements.iter().map(|it| self.build_chain(it, true)).collect();
            let busy_ids = self.router().list_busy_peers(&placements.concat());
            let placement = BlobPlacement { blob_id: allocation.blob_id, chains, busy_ids };
            self.write_state().uploader.add_blob(choice, placement);
            blobs.insert(allocation.blob_id, (allocation, placements));
            if 2 * blobs.len() >= blob_count {
                deadline = deadline.min(start + 2 * start.elapsed() + STRAGGLER_MARGIN);
            }
        }
        blobs
    }

    /// Returns the placements of the first `segment_count` segments of `blob_id`, unless a lookup fails
    /// or finds too few peers.
    async fn find_placements(&self, blob_id: BlobId, segment_count: u32) -> Option<Placements> {
        let find_placement = async |index| match self
            .look_up(Subject::Placement(SegmentId { blob_id, index }))
            .await
        {
            Ok(Answer::Peers(peers)) if peers.len() >= MIN_COPIES.into() => Some(peers.into()),
            _ => None,
        };
        join_all((0..segment_count).map(find_placement)).await.into_iter().collect()
    }
}
