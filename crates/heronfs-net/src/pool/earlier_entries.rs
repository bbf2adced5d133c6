//! Entries for a client of release 0.2.0. It opens no striped file, but its `fsck` and `cp` count the copies
//! of the chunks that the slices of an entry name, as if each blob were stored in the order of its content.

use heronfs_proto::ChunkSize;
use heronfs_proto::control::Response;
use heronfs_proto::index::{BlobSlice, Entry, EntryKind, Layout, Reply};

/// Gives each edited striped file in `response` the slices that store it, in their stored order.
pub(super) fn convert_striped_entries(response: &mut Response, chunk_size: ChunkSize) {
    let (Response::Index(response) | Response::Relayed { response, .. }) = response else { return };
    match &mut response.result {
        Ok(Reply::Entry(entry)) => convert_entry(entry, chunk_size),
        Ok(Reply::Listing(page)) => {
            page.items.iter_mut().for_each(|item| convert_entry(&mut item.entry, chunk_size));
        }
        _ => {}
    }
}

fn convert_entry(entry: &mut Entry, chunk_size: ChunkSize) {
    let is_edited = matches!(entry.kind, EntryKind::SplicedFile { .. });
    if is_edited && entry.blobs.iter().any(|blob| blob.striping.is_striped()) {
        entry.kind = EntryKind::SplicedFile {
            slices: list_stored_slices(&Layout::from_entry(entry), chunk_size),
        };
    }
}

fn list_stored_slices(layout: &Layout, chunk_size: ChunkSize) -> Vec<BlobSlice> {
    let mut slices =
        Vec::from_iter(layout.iter_stored_slices(chunk_size, 0..u64::MAX).map(|it| it.1));
    slices.sort_unstable_by_key(|slice| (slice.blob_index, slice.offset));
    slices.dedup_by(|next: &mut BlobSlice, slice| {
        let is_adjacent =
            (next.blob_index, next.offset) == (slice.blob_index, slice.get_byte_range().end);
        slice.length += if is_adjacent { next.length } else { 0 };
        is_adjacent
    });
    slices
}

#[cfg(test)]
mod tests {
    use heronfs_proto::index::{BlobExtent, Striping};
    use heronfs_proto::{BlobId, VolumeId};

    use super::*;

    #[test]
    fn slices_of_a_truncated_striped_file_name_its_stored_chunks() {
        let (chunk_bytes, blob_id) =
            (ChunkSize::MIN.bytes(), BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 0 });
        let striping = Striping::from_chunk_count(128);
        let blob = BlobExtent { striping, ..BlobExtent::new(blob_id, 128 * chunk_bytes) };
        let build_slice = |index, count| BlobSlice {
            blob_index: 0,
            offset: index * chunk_bytes,
            length: count * chunk_bytes,
        };
        let layout = Layout::from_slices(vec![build_slice(0, 10)], &[blob]);
        assert_eq!(
            list_stored_slices(&layout, ChunkSize::MIN),
            [build_slice(0, 5), build_slice(64, 5)]
        );
    }
}
