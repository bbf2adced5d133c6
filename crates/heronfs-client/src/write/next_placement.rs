//! The placement of a blob's first segment, if its upload need not look that up itself.
//!
//! That of the next spare blob is looked up while the previous file is committed, which saves each file
//! of a sequential writer one round trip. The files of a pack share one, and so their holders.

use futures::FutureExt;
use heronfs_proto::control::{Answer, Subject};
use heronfs_proto::path::Name;
use heronfs_proto::{BlobId, ChunkId, Contact, MIN_COPIES};

use crate::Client;

fn build_subject(blob_id: BlobId) -> Subject {
    Subject::Placement(ChunkId { blob_id, index: 0 }.segment_id())
}

impl Client {
    /// Starts to look up the placement of the next spare blob of `volume` that `is_packed` or not.
    pub(super) fn prefetch_placement(&self, volume: &Name, is_packed: bool) {
        if let Some(blob_id) = self.write_state().spare_blobs.get_next_blob_id(volume, is_packed) {
            drop(self.share_lookup(build_subject(blob_id)));
        }
    }

    /// Returns the candidates for the first segment of `blob_id`, if it is packed or they were prefetched.
    pub(super) async fn find_placement(&self, blob_id: BlobId) -> Option<Vec<Contact>> {
        let answer = match blob_id.is_packed() {
            true => self.share_lookup(build_subject(blob_id)).await,
            false => self.shared_lookups().find_lookup(build_subject(blob_id))?.now_or_never()?,
        };
        match answer? {
            Answer::Peers(peers) if peers.len() >= MIN_COPIES.into() => Some(peers),
            _ => None,
        }
    }
}
