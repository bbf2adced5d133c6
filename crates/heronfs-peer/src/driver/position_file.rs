//! The file with the number of ring positions, and the limit on that number.

use std::path::Path;

use heronfs_net::Network;
use heronfs_proto::codec::{decode_record, encode_record};
use heronfs_proto::{FeatureLevel, MAX_POSITION_COUNT};
use heronfs_ring::PositionChoice;
use heronfs_store::{StoreError, read_file_if_present, write_file_atomically};

const POSITION_FILE: &str = "ring_positions";

/// A missing or damaged file gives one position, from which the peer grows again within seconds.
pub(super) fn load_positions(directory: &Path) -> Result<PositionChoice, StoreError> {
    let record = read_file_if_present(&directory.join(POSITION_FILE))?.unwrap_or_default();
    let (extra_count, surplus_since) = decode_record(&record).unwrap_or_default();
    Ok(PositionChoice { extra_count, surplus_since })
}

pub(super) fn store_positions(directory: &Path, choice: PositionChoice) -> Result<(), StoreError> {
    let record = encode_record(&(choice.extra_count, choice.surplus_since));
    write_file_atomically(&directory.join(POSITION_FILE), &record)
}

/// Returns the most positions that the neighbors accept. A peer of 0.2.0 knows only the first.
pub(super) fn get_position_limit(network: &Network) -> u8 {
    if network.get_feature_level() < FeatureLevel::LEVEL_3 {
        return 1;
    }
    let credential = network.credential();
    let limit = credential.machine_claims().map_or(u16::MAX, |it| it.terms.max_ring_positions);
    limit.clamp(1, MAX_POSITION_COUNT.into()) as u8
}
