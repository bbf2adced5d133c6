//! The choice of a large upload's blob among several, by the tiers and the load of their swarms.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use heronfs_proto::control::{Answer, Subject};
use heronfs_proto::index::MAX_STRIPE_WIDTH;
use heronfs_proto::path::Name;
use heronfs_proto::{BlobId, CHUNKS_PER_SEGMENT, FeatureLevel, SegmentId};
use heronfs_ring::SWARM_PEERS_PER_SIDE;
use heronfs_transfer::{BLOB_CHOICE_COUNT, PlacedPeer, estimate_placement_cost};
use tokio::time::{Instant, timeout};

use super::allocation::PendingBlob;
use crate::Client;
use crate::sequence::Allocation;

/// The choice is only an optimization, so each of its steps ends after this long.
const STEP_TIMEOUT: Duration = Duration::from_secs(1);
/// After the placements of one alternative, the others get twice that time again, and this much.
const STRAGGLER_MARGIN: Duration = Duration::from_millis(20);
/// The best tier counts only if the swarms have this many peers of it on average.
const MIN_TIER_MEMBER_COUNT: usize = 2;

type Placements = Vec<Vec<PlacedPeer>>;

impl Client {
    /// Returns `first`, or a blob of `volume` whose swarms suit `expected_bytes` better. It abandons the others.
    pub(super) async fn choose_blob(
        &self,
        volume: &Name,
        first: Allocation,
        expected_bytes: u64,
    ) -> (Allocation, PendingBlob) {
        let pending_blob = PendingBlob::new(self.clone(), first.blob_id);
        let better = self.find_better_blob(volume, first.blob_id, expected_bytes).await;
        better.unwrap_or((first, pending_blob))
    }

    async fn find_better_blob(
        &self,
        volume: &Name,
        blob_id: BlobId,
        expected_bytes: u64,
    ) -> Option<(Allocation, PendingBlob)> {
        let parameters = self.parameters();
        let segment_bytes = parameters.chunk_size.get_chunk_offset(CHUNKS_PER_SEGMENT);
        if expected_bytes < segment_bytes
            || self.network().get_feature_level() < FeatureLevel::LEVEL_3
        {
            return None;
        }
        let segment_count =
            expected_bytes.div_ceil(segment_bytes).min(MAX_STRIPE_WIDTH.into()) as u32;
        let placements = self.find_placements(blob_id, segment_count).await?;
        // A preference for a rare tier would fill the few parts of the ring that have it.
        let mut tiers = Vec::from_iter(placements.iter().flatten().map(|peer| peer.tier));
        tiers.sort_unstable();
        let best_tier = *tiers.get(MIN_TIER_MEMBER_COUNT * placements.len() - 1)?;
        let estimate_cost = |placements: &Placements| {
            estimate_placement_cost(placements, best_tier, parameters.target_copies.into())
        };
        // In a small cluster, all segments have the same swarm.
        let peer_ids = BTreeSet::from_iter(placements.iter().flatten().map(|peer| peer.peer_id));
        let swarm_size = 2 * SWARM_PEERS_PER_SIDE;
        let is_small =
            peer_ids.len() < swarm_size || (peer_ids.len() == swarm_size && segment_count > 1);
        let (mut best, mut best_cost) = (None, estimate_cost(&placements));
        if is_small || best_cost == 0.0 {
            return None;
        }

        let request = Allocation::build_request(BLOB_CHOICE_COUNT as u32 - 1, 0, &mut rand::rng());
        let allocations =
            self.with_timeout(STEP_TIMEOUT).begin_uploads(volume, request).await.ok()?;
        let evaluate_blob = |allocation: Allocation| {
            let pending_blob = PendingBlob::new(self.clone(), allocation.blob_id);
            async move {
                let placements = self.find_placements(allocation.blob_id, segment_count).await;
                (placements, (allocation, pending_blob))
            }
        };
        let mut blobs = FuturesUnordered::from_iter(allocations.into_iter().map(evaluate_blob));
        let start = Instant::now();
        let mut deadline = start + STEP_TIMEOUT;
        while let Ok(Some((placements, blob))) =
            tokio::time::timeout_at(deadline, blobs.next()).await
        {
            let Some(cost) = placements.as_ref().map(estimate_cost) else { continue };
            deadline = deadline.min(start + 3 * start.elapsed() + STRAGGLER_MARGIN);
            if cost < best_cost {
                tracing::debug!(best_cost, cost, "another blob has better swarms");
                (best, best_cost) = (Some(blob), cost);
            }
        }
        best
    }

    /// Returns the placements of the first `segment_count` segments of `blob_id`, unless a lookup fails.
    async fn find_placements(&self, blob_id: BlobId, segment_count: u32) -> Option<Placements> {
        let find_placement = async |index| {
            let subject = Subject::Placement(SegmentId { blob_id, index });
            let Ok(Answer::Peers(contacts)) = self.look_up(subject).await else { return None };
            let tiers = self.router().list_tiers(&contacts);
            let busy_ids = self.router().list_busy_peers(&contacts);
            let describe_peer = |peer_id| PlacedPeer {
                peer_id,
                tier: tiers
                    .get(&peer_id)
                    .copied()
                    .unwrap_or(heronfs_proto::AvailabilityTier::SOMETIMES_OFF),
                is_busy: busy_ids.contains(&peer_id),
            };
            Some(Vec::from_iter(contacts.iter().map(|contact| describe_peer(contact.peer_id))))
        };
        let lookups = join_all((0..segment_count).map(find_placement));
        timeout(STEP_TIMEOUT, lookups).await.ok()?.into_iter().collect()
    }
}
