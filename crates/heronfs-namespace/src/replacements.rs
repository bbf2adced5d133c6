//! The replacement of a plaintext blob by an encrypted one with the same bytes in the same order.
//!
//! No version is rewritten. Each keeps the original's ID, as do the reference counts and the quota, and
//! replies name the replacement instead. So one record converts every current, retained, held or
//! snapshot version and every part that uses the blob, and they still share it.

use heronfs_proto::index::{
    BlobExtent, BlobKey, BlobManifest, Content, IndexError, MAX_PAGE_LENGTH, Page, Reply,
};
use heronfs_proto::{BlobId, PeerId};
use serde::{Deserialize, Serialize};

use crate::error::{Result, StorageError, check_argument};
use crate::keys;
use crate::records::{BlobRecord, IndexTime};
use crate::state::{State, Table, WritableState};

/// One page of a listing reads at most this many records, even if it stays empty.
const MAX_SCANNED_COUNT: usize = 16 * MAX_PAGE_LENGTH;

/// Stored under the ID of the original, for as long as that has references.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Replacement {
    /// A live blob with one reference, which is not charged.
    blob_id: BlobId,
    /// The time of the replacement, while the original's chunks are kept for running reads.
    kept_since: Option<IndexTime>,
}

impl<T: Table> State<T> {
    /// Returns whether the chunks of the live blob `blob_id` are no longer needed.
    pub fn is_original_discarded(&self, blob_id: BlobId) -> Result<bool, StorageError> {
        Ok(self.get(&keys::replacement(blob_id))?.is_some_and(|it| it.kept_since.is_none()))
    }

    /// Makes each of `blobs` that was replaced describe its replacement.
    pub fn substitute_blobs<'a>(
        &self,
        blobs: impl IntoIterator<Item = &'a mut BlobExtent>,
    ) -> Result<(), StorageError> {
        let mut blobs = blobs.into_iter().filter(|blob| !blob.is_encrypted).peekable();
        if blobs.peek().is_none() || self.get_first(keys::replacements())?.is_none() {
            return Ok(());
        }
        for blob in blobs {
            if let Some(Replacement { blob_id, .. }) = self.get(&keys::replacement(blob.blob_id))? {
                blob.original_id = Some(std::mem::replace(&mut blob.blob_id, blob_id));
                blob.is_encrypted = true;
            }
        }
        Ok(())
    }

    /// Applies [`Self::substitute_blobs`] to everything in `reply`.
    pub fn substitute_reply(&self, reply: &mut Reply) -> Result<(), StorageError> {
        self.substitute_blobs(reply.list_blobs_mut())
    }

    /// Returns the IDs under which a reader may have the substituted `blob`: its own, and that of its
    /// original while that is kept.
    pub fn list_readable_ids(&self, blob: &BlobExtent) -> Result<Vec<BlobId>, StorageError> {
        Ok(match blob.original_id {
            Some(original_id) if !self.is_original_discarded(original_id)? => {
                vec![blob.blob_id, original_id]
            }
            _ => vec![blob.blob_id],
        })
    }

    /// Returns the replacements among the substituted `blobs`, with their keys.
    pub fn list_replacements(
        &self,
        blobs: &[BlobExtent],
    ) -> Result<Vec<(BlobExtent, BlobKey)>, StorageError> {
        let blobs = Vec::from_iter(blobs.iter().filter(|it| it.original_id.is_some()).cloned());
        let blob_keys = self.list_blob_keys(&blobs)?;
        Ok(blobs.into_iter().zip(blob_keys).collect())
    }

    /// Lists the live blobs that have neither a key nor a replacement, without their striping.
    /// With `includes_pending` it also lists the uploads that may be plaintext, with the length 0.
    pub fn list_plaintext_blobs(
        &self,
        start_after: Option<BlobId>,
        includes_pending: bool,
    ) -> Result<Page<BlobExtent, BlobId>> {
        let (volume_id, mut items) = (self.get_volume()?.volume_id, Vec::new());
        let start_after = start_after.map_or_else(keys::blobs, keys::blob);
        for (record, count) in self.scan(keys::blobs(), &start_after.bytes)?.zip(1..) {
            let (key, record) = record?;
            let blob_id = keys::parse_blob_id(volume_id, &key);
            match record {
                BlobRecord::Live { length, key: None, .. }
                    if self.get(&keys::replacement(blob_id))?.is_none() =>
                {
                    items.push(BlobExtent::new(blob_id, length))
                }
                // Packs exist only from level 3.
                BlobRecord::Pending(pending)
                    if includes_pending && !pending.is_encrypted && !blob_id.is_packed() =>
                {
                    items.push(BlobExtent::new(blob_id, 0))
                }
                _ => {}
            }
            if items.len() == MAX_PAGE_LENGTH || count == MAX_SCANNED_COUNT {
                return Ok(Page { items, next: Some(blob_id) });
            }
        }
        Ok(Page { items, next: None })
    }

    /// Returns when the oldest kept original is discarded.
    pub fn get_original_deadline(&self) -> Result<Option<IndexTime>, StorageError> {
        let first = self.get_first(keys::original_queue())?;
        Ok(first.map(|(_, (replaced, _))| replaced.add_duration(self.get_forced_retention())))
    }
}

impl WritableState<'_> {
    /// Commits `manifest` as the replacement of the plaintext blob `original_id`.
    pub fn replace_blob(
        &mut self,
        owner: PeerId,
        original_id: BlobId,
        manifest: &BlobManifest,
    ) -> Result<()> {
        let is_replaced = self.get(&keys::replacement(original_id))?.is_some();
        let (Some(BlobRecord::Live { length, key: None, .. }), false) =
            (self.find_blob(original_id)?, is_replaced)
        else {
            return Err(IndexError::NoSuchBlob(original_id).into());
        };
        check_argument(
            manifest.length == length && manifest.key.is_some() && !manifest.striping.is_striped(),
            "a replacement needs a key, the length of its original, and no striping of its own",
        )?;
        self.commit_blobs(owner, &Content { blobs: vec![manifest.clone()], ..Content::default() })?;
        self.header.usage.stored_bytes -= length;
        let (blob_id, clock) = (manifest.chunk_hashes.blob_id, self.header.clock);
        self.put(
            keys::replacement(original_id),
            &Replacement { blob_id, kept_since: Some(clock) },
        )?;
        Ok(self.put(keys::original_item(clock, original_id), &(clock, original_id))?)
    }

    /// Makes the oldest kept original dead if it is due, and returns whether it did.
    pub fn expire_original(&mut self) -> Result<bool> {
        if self.get_original_deadline()?.is_none_or(|deadline| deadline > self.header.clock) {
            return Ok(false);
        }
        let Some((key, (_, original_id))) = self.get_first(keys::original_queue())? else {
            return Ok(false);
        };
        self.delete(key)?;
        self.delete_chunk_hashes(original_id)?;
        let replacement = self.get_required(&keys::replacement(original_id))?;
        self.put(keys::replacement(original_id), &Replacement { kept_since: None, ..replacement })?;
        Ok(true)
    }

    /// Destroys the replacement of `original_id`, which has lost its last reference, if it has one.
    pub fn destroy_replacement(&mut self, original_id: BlobId) -> Result<()> {
        let Some(replacement) = self.get(&keys::replacement(original_id))? else { return Ok(()) };
        self.delete(keys::replacement(original_id))?;
        if let Some(replaced) = replacement.kept_since {
            self.delete(keys::original_item(replaced, original_id))?;
        }
        self.destroy_blob(replacement.blob_id)
    }
}
