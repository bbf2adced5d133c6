//! What the transport permits a storage peer, and the load of the index peers.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_peer::PeerInput;
use heronfs_proto::control::PeerMessage;
use heronfs_proto::enrollment::MachineTerms;

use crate::calls::CallRequest;
use crate::event::Payload;
use crate::{HostId, PeerRole, Simulation};

/// The daemon closes an unused connection to a peer that is not a neighbor after 4 to 6 s.
const DISTANT_IDLE_TIMEOUT: Duration = Duration::from_secs(4);

/// What the index peers have received from storage peers.
#[derive(Clone, Debug, Default)]
pub struct IndexPeerLoad {
    /// The messages and the requests.
    pub packet_count: u64,
    /// Those that needed a new connection, by index peer.
    pub handshake_counts: BTreeMap<HostId, u64>,
    /// When each (index peer, storage peer) connection was last used.
    use_times: BTreeMap<(HostId, HostId), Duration>,
}

impl Simulation {
    pub(crate) fn is_storage_peer(&self, host_id: HostId) -> bool {
        self.hosts[host_id.0].settings.role == PeerRole::Storage
    }

    /// Counts those of `host_ids` that may vote.
    pub(crate) fn count_index_peers(&self, host_ids: &[HostId]) -> usize {
        host_ids.iter().filter(|id| self.hosts[id.0].settings.role == PeerRole::Index).count()
    }

    /// Enrolls an index peer, which keeps its fleet credential and hands over its index roles.
    pub fn demote_peer(&mut self, host_id: HostId) {
        self.hosts[host_id.0].settings.role = PeerRole::Demoted;
        self.queue_peer_input(host_id, PeerInput::SetEnrolled(true));
    }

    /// Returns the load since the previous call.
    pub fn take_index_peer_load(&mut self) -> IndexPeerLoad {
        let load = &mut self.network.index_peer_load;
        let use_times = std::mem::take(&mut load.use_times);
        std::mem::replace(load, IndexPeerLoad { use_times, ..Default::default() })
    }

    /// Returns what `destination` receives of `payload`, or the payload as an error if the transport
    /// does not send it to a storage peer.
    ///
    /// # Panics
    /// If a storage peer sends what an index peer would refuse.
    #[expect(clippy::result_large_err, reason = "both variants are the payload")]
    pub(crate) fn check_roles(
        &mut self,
        source: HostId,
        destination: HostId,
        mut payload: Payload,
    ) -> Result<Payload, Payload> {
        let [is_from_storage, is_to_storage] =
            [source, destination].map(|id| self.is_storage_peer(id));
        if is_from_storage && !is_to_storage {
            self.record_index_peer_load(source, destination);
        }
        let is_sent = match &mut payload {
            Payload::Message { message, .. } => {
                let terms = MachineTerms { max_ring_positions: u16::MAX, ..Default::default() };
                assert!(!is_from_storage || message.is_permitted_by(&terms), "{message:?}");
                !(is_to_storage && matches!(message, PeerMessage::Consensus(_)))
            }
            Payload::Request { request: CallRequest::Control(request), .. } => {
                assert!(!is_from_storage || request.is_permitted_to_storage_peer(), "{request:?}");
                !(is_to_storage && request.requires_index_peer())
            }
            Payload::Request { .. } => true,
        };
        if is_sent { Ok(payload) } else { Err(payload) }
    }

    fn record_index_peer_load(&mut self, source: HostId, destination: HostId) {
        let source_id = self.hosts[source.0].peer_id();
        let is_neighbor = (self.get_core(destination))
            .is_some_and(|core| core.view().list_contacts().any(|it| it.peer_id == source_id));
        let (load, now) = (&mut self.network.index_peer_load, self.now);
        let used_at = load.use_times.insert((destination, source), now);
        load.packet_count += 1;
        if !is_neighbor && used_at.is_none_or(|time| now - time >= DISTANT_IDLE_TIMEOUT) {
            *load.handshake_counts.entry(destination).or_default() += 1;
        }
    }

    /// Returns whether the holder on `source` serves a pull of the peer on `destination`.
    pub(crate) fn permits_pull(&self, source: HostId, destination: HostId) -> bool {
        let puller_id = self.hosts[destination.0].peer_id();
        let is_permitted = !self.is_storage_peer(destination)
            || self.get_core(source).is_some_and(|core| core.replica().gossips_to(puller_id));
        if !is_permitted {
            tracing::debug!(time = ?self.now, ?source, ?destination, "a holder refuses a pull");
        }
        is_permitted
    }
}
