//! Counts the copies of each chunk on the disks of all hosts.

use std::collections::BTreeMap;

use heronfs_check::{CopyHistogram, CopyTable};
use heronfs_proto::{ChunkId, ChunkSize, SegmentId};

use crate::{Event, Inventory, ListedFile, Record};

/// Encodes the chunks of each running peer of one host, for the census named `label`.
pub fn build_inventory(label: &str, peers: impl IntoIterator<Item = Vec<ChunkId>>) -> Event {
    let build_bitmaps = |chunk_ids: Vec<ChunkId>| {
        let mut bitmaps = BTreeMap::new();
        for chunk_id in chunk_ids {
            let SegmentId { blob_id, index } = chunk_id.segment_id();
            let key = format!("{blob_id}/{index}");
            *bitmaps.entry(key).or_default() |= chunk_id.bit();
        }
        bitmaps
    };
    let peers = peers.into_iter().map(build_bitmaps).collect();
    Event::Inventory(Inventory { label: label.to_owned(), peers })
}

/// Returns the chunk count of the blob of each of `files`, which were each stored by one `put`.
pub fn list_blobs(files: &[ListedFile], chunk_size: ChunkSize) -> Event {
    let describe_blob =
        |file: &ListedFile| Some((file.blobs.first()?.clone(), chunk_size.count_chunks(file.size)));
    Event::Blobs(files.iter().filter_map(describe_blob).collect())
}

fn parse_segment_id(key: &str) -> Option<SegmentId> {
    let (blob, index) = key.split_once('/')?;
    Some(SegmentId { blob_id: blob.parse().ok()?, index: index.parse().ok()? })
}

/// Returns each census in `records`, in order of first appearance: its label, its number of
/// peers, and its histogram over the chunks of the recorded blobs, those with no copy included.
pub(crate) fn count_copies(records: &[Record]) -> Vec<(String, usize, CopyHistogram)> {
    let mut chunk_counts = BTreeMap::<&String, &u32>::new();
    let mut labels = Vec::new();
    // A repeated census replaces the host's earlier inventory.
    let mut inventories: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
    for record in records {
        match &record.event {
            Event::Blobs(blobs) => chunk_counts.extend(blobs),
            Event::Inventory(Inventory { label, peers }) => {
                if !inventories.contains_key(label) {
                    labels.push(label);
                }
                inventories.entry(label).or_default().insert(record.host, peers);
            }
            _ => {}
        }
    }
    let summarize_census = |label: &String| {
        let peers: Vec<_> = inventories[label].values().copied().flatten().collect();
        let mut table = CopyTable::default();
        for (peer_index, bitmaps) in peers.iter().enumerate() {
            for (segment_id, bitmap) in
                bitmaps.iter().filter_map(|(key, bitmap)| Some((parse_segment_id(key)?, bitmap)))
            {
                table.add_copies(peer_index, segment_id, *bitmap);
            }
        }
        let histogram =
            table.build_histogram(chunk_counts.iter().flat_map(|(blob, chunk_count)| {
                let blob_id =
                    blob.parse().expect("the records have the blob IDs that `ls` printed");
                (0..**chunk_count).map(move |index| ChunkId { blob_id, index })
            }));
        (label.clone(), peers.len(), histogram)
    };
    labels.into_iter().map(summarize_census).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn census_counts_missing_chunks_and_ignores_unlisted_blobs() {
        let (listed, unlisted) = ("1-0-1".parse().unwrap(), "1-0-2".parse().unwrap());
        let build_chunk_ids = |blob_id, end| (0..end).map(move |index| ChunkId { blob_id, index });
        let peers = [(listed, 65), (listed, 2), (unlisted, 9)];
        let peers = peers.map(|(blob_id, end)| build_chunk_ids(blob_id, end).collect());
        let events =
            [Event::Blobs([(listed.to_string(), 66)].into()), build_inventory("end", peers)];
        let expected = [("end".to_owned(), 3, [(0, 1), (1, 63), (2, 2)].into())];
        assert_eq!(count_copies(&events.map(|event| Record { host: 0, event })), expected);
    }
}
