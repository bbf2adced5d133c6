//! The administrator's part in the one recovery that the faults permit but no peer can prove safe.
//!
//! A group has fewer than 9 voters, the cluster has grown past that, and a voter has lost its log.
//! The voters report the same as old disks beside a peer that was reinstalled long ago. The history
//! check still requires that the forced recovery loses nothing.

use std::time::Duration;

use heronfs_proto::RingKey;
use heronfs_proto::consensus::{GroupRequest, GroupResponse, TARGET_VOTER_COUNT};
use heronfs_proto::control::{Request, Response};
use heronfs_proto::index::Mutation;
use heronfs_proto::path::Name;

use crate::{ClientIo, HostId, Simulation};

/// The group has this many seconds to recover by itself.
const WAIT_SECONDS: usize = 30;

impl Simulation {
    /// Forces the recovery of the root group and of `volume`, each if it stays in that state.
    pub(crate) fn force_undecidable_recoveries(&mut self, volume: &Name) {
        for name in [None, Some(volume.clone())] {
            let group = RingKey::from_volume_name(name.as_ref().map_or("", Name::as_str));
            let is_undecidable = (0..WAIT_SECONDS).all(|_| {
                self.advance_time(Duration::from_secs(1));
                self.find_leader(group).is_none()
            });
            if is_undecidable && let Some(host_id) = self.find_voter_beside_empty_disk(group) {
                let client = self.add_client();
                self.force_recovery(client, host_id, group);
                if let Some(name) = name {
                    let confirm =
                        async move |io: ClientIo| io.mutate(&name, Mutation::ConfirmRecovery).await;
                    self.run_operation(client, confirm).expect("the volume has recovered");
                }
            }
        }
    }

    /// Discards the recorded operations and dead blobs, which an index that has lost a part of its
    /// log may contradict. No operation may be pending.
    pub fn accept_lost_log(&mut self) {
        self.history.discard_operations();
        self.dead_blobs.clear();
    }

    /// Returns a voter of a small `group` in which a voter without a log has seen a large cluster.
    fn find_voter_beside_empty_disk(&self, group: RingKey) -> Option<HostId> {
        let is_uncounted = |host_id: HostId| {
            self.get_hosted_group(host_id, group).is_none()
                && self.hosts[host_id.0].disk.content.history.history.has_seen_large_cluster
        };
        let uncounted_ids: Vec<_> = (self.list_peers().into_iter())
            .filter(|host_id| is_uncounted(*host_id))
            .map(|host_id| self.get_contact(host_id).peer_id)
            .collect();
        self.list_peers_in_service().into_iter().find(|&host_id| {
            self.get_hosted_group(host_id, group).is_some_and(|hosted| {
                hosted.voters.len() < TARGET_VOTER_COUNT
                    && hosted.voters.iter().any(|voter| uncounted_ids.contains(&voter.peer_id))
            })
        })
    }

    /// Has `client` force the recovery of `group`, starting at the voter on `host_id`.
    pub fn force_recovery(&mut self, client: HostId, host_id: HostId, group: RingKey) {
        tracing::info!(time = ?self.now, ?group, "forced recovery");
        let mut peer = self.get_contact(host_id);
        self.run_operation(client, async move |io| {
            let request = Request::Group(GroupRequest::ForceRecovery(group));
            while let [(_, Response::Group(GroupResponse::Redirect(next)))] =
                io.call_peers(&[peer], request.clone()).await[..]
            {
                peer = next;
            }
        });
    }
}
