//! The share of its capacity that a ring with large peers uses, in a model without messages that
//! calls the product's choice of positions, its swarms and its rank.

use heronfs_proto::{
    ChunkSize, Contact, Incarnation, MAX_COPIES, MAX_POSITION_COUNT, MIN_COPIES, PeerId, RingKey,
};
use heronfs_replica::rank_for_placement;
use heronfs_ring::{PeerInfo, list_swarms, settle_positions};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A full segment at the default chunk size.
const SEGMENT_BYTES: u64 = 256 << 20;
/// The capacity of a workstation: 64 GiB.
const WORKSTATION_BYTES: u64 = 256 * SEGMENT_BYTES;

#[derive(Clone, Copy, Debug)]
struct Ring {
    peer_count: usize,
    server_count: usize,
    /// The capacity of a server, in workstations.
    factor: u64,
    max_position_count: u8,
}

impl Ring {
    /// Returns the peers in ID order, with the positions that they settle on.
    fn build_peers(self, random: &mut ChaCha8Rng) -> Vec<PeerInfo> {
        let mut peers = Vec::from_iter((0..self.peer_count).map(|index| {
            let address = ([127, 0, 0, 1], 1).into();
            let contact = Contact { peer_id: PeerId(random.random()), address };
            let factor = if index < self.server_count { self.factor } else { 1 };
            let capacity_bytes = factor * WORKSTATION_BYTES;
            PeerInfo { capacity_bytes, ..PeerInfo::new(contact, Incarnation(0)) }
        }));
        peers.sort_by_key(PeerInfo::peer_id);
        settle_positions(&mut peers, self.max_position_count);
        peers
    }

    /// Stores full segments until one is refused. Returns the used percentage of the capacity, and
    /// the mean number of copies.
    fn fill(self, seed: u64) -> (f64, f64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut peers = self.build_peers(&mut random);
        let swarms = list_swarms(peers.clone());
        let peer_ids = Vec::from_iter(peers.iter().map(PeerInfo::peer_id));
        let find_peer = |peer_id: &PeerId| peer_ids.binary_search(peer_id).unwrap();
        let mut segment_count = 0;
        loop {
            let key = RingKey(random.random());
            let index = swarms.partition_point(|(range, _)| range.last < key) % swarms.len();
            let members = swarms[index].1.iter().map(|peer_id| (&peers[find_peer(peer_id)], true));
            let placement = rank_for_placement(key, ChunkSize::DEFAULT, members);
            let holders = Vec::from_iter(placement.take(MAX_COPIES.into()));
            if holders.len() < MIN_COPIES.into() {
                break;
            }
            holders.iter().for_each(|it| peers[find_peer(&it.peer_id)].used_bytes += SEGMENT_BYTES);
            segment_count += 1;
        }
        let used_bytes: u64 = peers.iter().map(|peer| peer.used_bytes).sum();
        let capacity_bytes: u64 = peers.iter().map(|peer| peer.capacity_bytes).sum();
        let copy_count = (used_bytes / SEGMENT_BYTES) as f64 / f64::from(segment_count);
        (100.0 * used_bytes as f64 / capacity_bytes as f64, copy_count)
    }
}

#[test]
fn ten_servers_among_200_peers_fill_three_quarters_of_the_capacity() {
    let ring = Ring { peer_count: 200, server_count: 10, factor: 50, max_position_count: 1 };
    assert!(ring.fill(0).0 < 35.0);
    for seed in 0..5 {
        let (used_percent, _) = Ring { max_position_count: MAX_POSITION_COUNT, ..ring }.fill(seed);
        assert!(used_percent > 75.0, "seed {seed} uses {used_percent}%");
    }
}

#[test]
#[ignore = "takes a minute; prints the table of journal/ring-positions.md"]
fn used_capacity_of_other_rings() {
    for (peer_count, server_count, factor, seed_count) in [
        (200, 0, 1, 10),
        (200, 10, 50, 200),
        (200, 10, 20, 10),
        (200, 10, 100, 10),
        (200, 40, 10, 10),
        (200, 2, 50, 10),
        (40, 4, 50, 10),
        (1000, 50, 50, 3),
        (4000, 0, 1, 1),
        (4000, 200, 50, 1),
        (4000, 20, 200, 1),
    ] {
        for max_position_count in [1, MAX_POSITION_COUNT] {
            let ring = Ring { peer_count, server_count, factor, max_position_count };
            let mut results = Vec::from_iter((0..seed_count).map(|seed| ring.fill(seed)));
            results.sort_by(|left, right| left.0.total_cmp(&right.0));
            let [min, median] = [0, results.len() / 2].map(|index| results[index]);
            println!(
                "{ring:?}: used {:.0}%, at least {:.0}%; {:.1} copies",
                median.0, min.0, median.1
            );
        }
    }
}
