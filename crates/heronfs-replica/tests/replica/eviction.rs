//! Repair onto peers whose disks are full.

use crate::cluster::{Cluster, create_segment_id, seconds};

const CHUNK_BYTES: u64 = 4 << 20;
const FULL_PEERS: [usize; 2] = [3, 4];

/// Starts 5 peers with 3,000 chunks of `footprint` bytes each. Two of them are `excess_bytes` over
/// their limit, and one of the others, which hold a further chunk, fails. Returns the number of drops
/// until that chunk has 3 copies again, which must take less than a minute.
fn count_drops_for_repair(footprint: u64, excess_bytes: u64) -> usize {
    let (mut cluster, repaired_id) = (Cluster::new(1, 5), create_segment_id(0));
    for (index, peer) in cluster.peers.iter_mut().enumerate() {
        peer.disk.extend((1..=3000).map(|sequence| (create_segment_id(sequence), 1)));
        match FULL_PEERS.contains(&index) {
            true => peer.info.used_bytes = peer.info.capacity_bytes,
            false => drop(peer.disk.insert(repaired_id, 1)),
        }
    }
    cluster.start_all();
    cluster.stop_peers([0]);
    for _ in 0..60 {
        for index in FULL_PEERS {
            let disk = cluster.peers[index].disk.iter().filter(|(_, held)| **held != 0);
            let used_bytes: u64 =
                disk.map(|(id, _)| if *id == repaired_id { CHUNK_BYTES } else { footprint }).sum();
            let capacity_bytes = used_bytes.max(3000 * footprint - excess_bytes);
            cluster.update_peer(index, |info| {
                (info.used_bytes, info.capacity_bytes) = (used_bytes, capacity_bytes)
            });
        }
        cluster.advance_time(seconds(1));
    }
    assert_eq!(cluster.list_holders(repaired_id).len(), 3);
    assert_eq!(cluster.get_count_bounds().0, 3);
    cluster.drop_count
}

#[test]
fn small_chunks_are_evicted_until_a_whole_chunk_fits() {
    assert!(count_drops_for_repair(4096, 0) > 1024);
}

#[test]
fn eviction_frees_what_other_data_has_taken_from_the_reserve_and_little_more() {
    for excess_count in [0, 200] {
        let drop_count = count_drops_for_repair(CHUNK_BYTES, excess_count as u64 * CHUNK_BYTES);
        assert!(drop_count <= FULL_PEERS.len() * 2 * (excess_count + 2), "{drop_count} drops");
    }
}
