//! The placement of the next spare blob, which is looked up while the previous file is committed.
//! That saves each file of a sequential writer one round trip.

use std::time::Duration;

use heronfs_proto::control::{Answer, Subject};
use heronfs_proto::path::Name;
use heronfs_proto::{BlobId, BootTime, Contact, MIN_COPIES, SegmentId};

use crate::Client;

/// An older placement is not used, because peers may have failed or filled up since.
const PLACEMENT_LIFETIME: Duration = Duration::from_secs(1);

pub(super) struct NextPlacement {
    blob_id: BlobId,
    requested_at: BootTime,
    /// Empty until the lookup has succeeded.
    candidates: Vec<Contact>,
}

impl Client {
    /// Starts to look up the placement of the next spare blob of `volume`, if there is one.
    pub(super) fn prefetch_placement(&self, volume: &Name) {
        let Some(blob_id) = self.write_state().spare_blobs.get_next_blob_id(volume, false) else {
            return;
        };
        let placement =
            NextPlacement { blob_id, requested_at: BootTime::now(), candidates: Vec::new() };
        let mut next_placement = self.write_state().next_placement.lock();
        if next_placement.as_ref().is_some_and(|next| next.blob_id == blob_id) {
            return;
        }
        *next_placement = Some(placement);
        let client = self.with_timeout(PLACEMENT_LIFETIME);
        tokio::spawn(async move {
            let answer = client.look_up(Subject::Placement(SegmentId { blob_id, index: 0 })).await;
            if let Ok(Answer::Peers(peers)) = answer
                && let Some(next) = client.write_state().next_placement.lock().as_mut()
                && next.blob_id == blob_id
            {
                next.candidates = peers;
            }
        });
    }

    /// Returns the candidates for the first segment of `blob_id`, if they were prefetched.
    pub(super) fn take_placement(&self, blob_id: BlobId) -> Option<Vec<Contact>> {
        let next =
            self.write_state().next_placement.lock().take_if(|next| next.blob_id == blob_id)?;
        let is_usable = BootTime::now() - next.requested_at < PLACEMENT_LIFETIME
            && next.candidates.len() >= MIN_COPIES.into();
        is_usable.then_some(next.candidates)
    }
}
