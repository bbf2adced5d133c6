//! A holder's record of who is reading each blob, from which it refers readers to each other.

use std::collections::BTreeMap;

use heronfs_proto::BlobId;
use heronfs_proto::read::SharingReader;
use rand::seq::IteratorRandom;

/// A referral has up to this many readers from each of three groups.
const GROUP_LENGTH: usize = 4;

/// The sharing readers of each blob, by connection. An entry ends with its connection.
#[derive(Debug, Default)]
pub(crate) struct ReaderTracker {
    readers: BTreeMap<BlobId, Vec<(u64, SharingReader)>>,
}

impl ReaderTracker {
    /// Returns the readers that the one on `connection_id` should try, and records it.
    ///
    /// The latest arrivals are the nearest ahead of it in the blob, so they have the blocks that
    /// it needs next. Those of its own zone come first. Random ones keep the graph of a flash crowd
    /// shallow.
    pub fn join_blob(
        &mut self,
        blob_id: BlobId,
        connection_id: u64,
        newcomer: Option<SharingReader>,
    ) -> Vec<SharingReader> {
        self.leave_blob(blob_id, connection_id);
        let known = self.readers.get(&blob_id).map_or(&[][..], Vec::as_slice);
        let latest = known.iter().rev().map(|(_, reader)| reader);
        let zone = newcomer.as_ref().map(|reader| &reader.zone);
        let same_zone = latest.clone().filter(|reader| Some(&reader.zone) == zone);
        let random = latest.clone().sample(&mut rand::rng(), GROUP_LENGTH);
        let mut referrals = Vec::new();
        for reader in same_zone.take(GROUP_LENGTH).chain(latest.take(GROUP_LENGTH)).chain(random) {
            if !referrals.contains(reader) {
                referrals.push(reader.clone());
            }
        }
        if let Some(newcomer) = newcomer {
            self.readers.entry(blob_id).or_default().push((connection_id, newcomer));
        }
        referrals
    }

    pub fn leave_blob(&mut self, blob_id: BlobId, connection_id: u64) {
        if let Some(readers) = self.readers.get_mut(&blob_id) {
            readers.retain(|(id, _)| *id != connection_id);
            if readers.is_empty() {
                self.readers.remove(&blob_id);
            }
        }
    }
}
