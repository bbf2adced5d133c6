//! A cluster of 9 peers grows, and its first peers are then switched off.

use std::time::Duration;

use anyhow::Result;
use heronfs_check::figures::Report;
use heronfs_proto::{PeerId, RingKey};
use heronfs_ring::SWARM_PEERS_PER_SIDE;

use super::cluster::Cluster;
use super::{Options, wait_until};

pub const INITIAL_PEER_COUNT: usize = 9;
const MOVE_TIMEOUT: Duration = Duration::from_secs(900);

pub fn run_growth(cluster: &mut Cluster, options: &Options, report: &mut Report) -> Result<()> {
    let (files, mut template) = (cluster.files, cluster.local.build_client_command());
    files.run_with_readers(&template, options.readers, report, |report| {
        cluster.local.add_peers(options.peers.saturating_sub(INITIAL_PEER_COUNT))?;
        let statuses = cluster.get_statuses(&cluster.list_live_peers())?;
        let peer_ids: Vec<_> =
            statuses.iter().map(|status| status.summary.contact.peer_id).collect();
        let mut ring = peer_ids.clone();
        ring.sort();
        let have_copies_moved =
            || {
                for (peer, &peer_id) in cluster.local.peers().iter().zip(&peer_ids) {
                    if !peer.list_chunks()?.iter().all(|chunk| {
                        is_member(&ring, chunk.chunk_id.segment_id().ring_key(), peer_id)
                    }) {
                        return Ok(false);
                    }
                }
                cluster.is_at_target()
            };
        let copy_seconds = wait_until(
            "every chunk has 6 copies, all in its swarm",
            MOVE_TIMEOUT,
            have_copies_moved,
        )?;
        report.add_figure("seconds_until_copies_moved", copy_seconds);
        let have_groups_moved = || {
            let statuses = cluster.get_statuses(&cluster.list_live_peers())?;
            let mut groups = statuses.iter().flat_map(|status| &status.groups);
            Ok(groups.all(|group| {
                group.voters.iter().all(|voter| is_member(&ring, group.group, voter.peer_id))
            }))
        };
        let timeout = MOVE_TIMEOUT.saturating_sub(Duration::from_secs_f64(copy_seconds));
        let group_seconds =
            wait_until("every voter is in its group's swarm", timeout, have_groups_moved)?;
        report.add_figure("seconds_until_groups_moved_at_most", copy_seconds + group_seconds);
        let stored_count: usize = cluster.local.count_copies()?.values().sum();
        report.add_figure(
            "pulls_per_stored_copy",
            cluster.count_pulls_and_drops()?.0 as f64 / stored_count as f64,
        );
        Ok(())
    })?;
    cluster.local.kill_peers(&Vec::from_iter(0..INITIAL_PEER_COUNT));
    // The seeds were among the first peers, so clients need a new one.
    template.env("HERONFS_SEEDS", cluster.local.peers()[options.peers - 1].address().to_string());
    let failure_count = files.count_unreadable(&template, 0..files.file_count);
    report.check_figure("unreadable_files_without_the_first_peers", failure_count as f64, 0.0);
    Ok(())
}

/// Returns whether `peer_id` is in the swarm of `key`. `ring` has all peers in order.
fn is_member(ring: &[PeerId], key: RingKey, peer_id: PeerId) -> bool {
    let successor_index = ring.partition_point(|id| id.ring_key() < key);
    let offset =
        (ring.partition_point(|&id| id < peer_id) + ring.len() - successor_index) % ring.len();
    offset < SWARM_PEERS_PER_SIDE || ring.len() - offset <= SWARM_PEERS_PER_SIDE
}
