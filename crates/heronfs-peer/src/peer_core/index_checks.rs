//! Translates a holder's questions into queries, and the index's responses into answers.

use heronfs_index::{HostedGroup, IndexInput};
use heronfs_proto::index::{BlobStatus, Consistency, IndexRequest, IndexResponse, Query, Reply};
use heronfs_proto::{BlobId, BootTime, Epochs, RingKey, SegmentId, VolumeId};
use heronfs_replica::{IndexAnswer, IndexCheck, ReplicaInput};

use super::PeerCore;

/// Returns the segments of each blob of `segment_ids`, which are sorted.
fn group_by_blob(segment_ids: &[SegmentId]) -> impl Iterator<Item = &[SegmentId]> {
    segment_ids.chunk_by(|left, right| left.blob_id == right.blob_id)
}

pub(super) fn build_request(check: &IndexCheck) -> IndexRequest {
    match check {
        IndexCheck::Statuses(segment_ids) => {
            let blob_ids: Vec<BlobId> =
                group_by_blob(segment_ids).map(|it| it[0].blob_id).collect();
            // At any consistency, only the leader declares a blob dead, from a state that is on 3 peers.
            let query = Query::GetBlobStatuses(blob_ids);
            IndexRequest::Query { query, consistency: Consistency::Tentative }
        }
        IndexCheck::Hashes(segment_ids) => {
            IndexRequest::from_query(Query::GetSegmentHashes(segment_ids.clone()))
        }
    }
}

/// An error or a malformed reply gives no segments.
fn build_answer(check: &IndexCheck, response: IndexResponse) -> IndexAnswer {
    let segments = match (check, response.result) {
        (IndexCheck::Statuses(segment_ids), Ok(Reply::BlobStatuses(statuses)))
            if statuses.len() == group_by_blob(segment_ids).count() =>
        {
            let blobs = group_by_blob(segment_ids).zip(statuses);
            blobs.flat_map(|(ids, status)| ids.iter().map(move |_| (status, Vec::new()))).collect()
        }
        (IndexCheck::Hashes(_), Ok(Reply::SegmentHashes(segments))) => segments,
        _ => Vec::new(),
    };
    IndexAnswer { epochs: response.epochs.map(|epochs| *epochs), segments }
}

impl PeerCore {
    /// Stores the `epochs` of an index's response about `volume_id`, and returns whether that
    /// response may delete data.
    pub fn accept_answer(
        &mut self,
        now: BootTime,
        volume_id: VolumeId,
        epochs: Option<&Epochs>,
    ) -> bool {
        let is_accepted = self.replica.accept_answer(now, volume_id, epochs);
        self.drain_components(now);
        is_accepted
    }

    /// Has a leader read its group's epoch, from which the news of a forced recovery spreads.
    pub(super) fn check_own_epoch(&mut self, now: BootTime, group: RingKey, hosted: &HostedGroup) {
        if hosted.leader == Some(self.view().local().peer_id()) {
            self.procedures.set_voters(now, group, hosted.voters.clone());
            self.notify_replica(now, ReplicaInput::CheckEpoch(group));
        }
    }

    pub(super) fn finish_index_check(
        &mut self,
        now: BootTime,
        check: IndexCheck,
        response: Option<IndexResponse>,
    ) {
        let answer = response.map(|it| build_answer(&check, it)).unwrap_or_default();
        let volume_id = check.get_volume_id();
        // A deleted volume has no voters, or those of a later volume with its name.
        if answer.segments.iter().all(|(status, _)| *status == BlobStatus::Unknown)
            && volume_id != VolumeId::from_group(volume_id.ring_key())
        {
            self.procedures.check_deletion(now, self.ring.view(), volume_id, None);
        }
        self.notify_replica(now, ReplicaInput::IndexChecked(check, answer));
    }

    /// Applies the root group's `response` about the deletion of `volume_id`.
    pub(super) fn finish_deletion_check(
        &mut self,
        now: BootTime,
        volume_id: VolumeId,
        request_time: Option<BootTime>,
        response: Option<IndexResponse>,
    ) {
        let Some(IndexResponse { result: Ok(Reply::DeletedVolume(record)), epochs, .. }) = response
        else {
            return;
        };
        let is_accepted =
            self.replica.accept_answer(now, VolumeId::root_group(), epochs.as_deref());
        if record.is_some() && is_accepted {
            self.notify_index(IndexInput::VolumeDeleted(volume_id));
            self.notify_replica(now, ReplicaInput::VolumeDeleted(volume_id));
        } else if let (None, Some(request_time)) = (record, request_time) {
            self.notify_index(IndexInput::VolumeConfirmed { volume_id, request_time });
        }
    }
}
