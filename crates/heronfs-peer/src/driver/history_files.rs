//! The files of a [`StoredHistory`].
//!
//! | file | content |
//! |---|---|
//! | `first_address` | The address as text, [`NEW_IDENTITY`], or nothing. |
//! | `cluster_size` | A record of `has_seen_large_cluster` and `has_stored_log`. |

use std::path::Path;

use heronfs_index::PeerHistory;
use heronfs_proto::codec::{decode_record, encode_record};
use heronfs_proto::consensus::TARGET_VOTER_COUNT;
use heronfs_store::{StoreError, read_file_if_present, write_file_atomically};

use crate::StoredHistory;

const FIRST_ADDRESS_FILE: &str = "first_address";
const CLUSTER_SIZE_FILE: &str = "cluster_size";
/// Marks a directory whose other files may be those of an earlier peer ID.
const NEW_IDENTITY: &str = "new";

/// Returns `None` if the peer ID has never had a neighbor. `stored_neighbor_count` tells the history
/// of a peer that is older than these files.
pub(super) fn load_history(
    directory: &Path,
    stored_neighbor_count: usize,
) -> Result<Option<StoredHistory>, StoreError> {
    let first_address = match read_file_if_present(&directory.join(FIRST_ADDRESS_FILE))? {
        Some(text) if text == NEW_IDENTITY.as_bytes() => return Ok(None),
        None if stored_neighbor_count == 0 => return Ok(None),
        text => text.and_then(|text| str::from_utf8(&text).ok()?.parse().ok()),
    };
    let (has_seen_large_cluster, has_stored_log) =
        match read_file_if_present(&directory.join(CLUSTER_SIZE_FILE))? {
            // A damaged record counts as a large cluster, which is the safe value.
            Some(record) => decode_record(&record).unwrap_or((true, false)),
            None => (stored_neighbor_count >= TARGET_VOTER_COUNT, false),
        };
    let first_address = first_address.filter(|_| !has_seen_large_cluster);
    let history = PeerHistory { first_address, has_seen_large_cluster };
    Ok(Some(StoredHistory { history, has_stored_log }))
}

/// Replaces both files durably.
pub(super) fn store_history(directory: &Path, stored: StoredHistory) -> Result<(), StoreError> {
    let PeerHistory { first_address, has_seen_large_cluster } = stored.history;
    let record = encode_record(&(has_seen_large_cluster, stored.has_stored_log));
    write_file_atomically(&directory.join(CLUSTER_SIZE_FILE), &record)?;
    let text = first_address.map_or(String::new(), |address| address.to_string());
    write_file_atomically(&directory.join(FIRST_ADDRESS_FILE), text.as_bytes())
}

/// Discards the history before a peer ID is created, because a disk image can contain one.
pub(super) fn reset_history(directory: &Path) -> Result<(), StoreError> {
    write_file_atomically(&directory.join(FIRST_ADDRESS_FILE), NEW_IDENTITY.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_neighbors_of_an_earlier_release_show_a_large_cluster() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join(FIRST_ADDRESS_FILE), "10.0.0.1:7400").unwrap();
        for (neighbor_count, is_large) in [(8, false), (9, true)] {
            let history = load_history(directory.path(), neighbor_count).unwrap().unwrap().history;
            assert_eq!(history.has_seen_large_cluster, is_large);
            assert_eq!(history.first_address.is_none(), is_large);
        }
    }
}
