//! Peers with several ring positions: their faults, and the checks of the ring that they form.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::{MAX_POSITION_COUNT, PeerId};
use heronfs_ring::{PeerInfo, View};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::{FileVersion, HostId, PeerSettings, Simulation};

/// Views and the numbers of positions are final this long after the last fault.
const RING_TIMEOUT: Duration = Duration::from_secs(300);
/// This exceeds the delay before a move, and the interval at which a blocked one is retried.
const OSCILLATION_PERIOD: Duration = Duration::from_secs(100);

impl Simulation {
    /// Returns the number of ring positions of a running peer.
    pub fn count_positions(&self, host_id: HostId) -> usize {
        self.get_core(host_id).expect("the peer runs").view().local().get_positions().count()
    }

    /// Gives a peer `factor` times the default capacity.
    pub fn scale_capacity(&mut self, host_id: HostId, factor: u64) {
        let capacity_bytes = factor * PeerSettings::default().capacity_bytes;
        self.update_settings(host_id, |settings| settings.capacity_bytes = capacity_bytes);
    }

    /// Changes the capacity of a peer, or its limit of positions. A lower limit applies at once.
    pub(crate) fn resize_peer(&mut self, host_id: HostId) {
        if self.random.random() {
            let factor = *[1, 8, 50, 1000].choose(&mut self.random).expect("there are factors");
            self.scale_capacity(host_id, factor);
        } else {
            let limits = [1, 2, 5, MAX_POSITION_COUNT];
            let limit = *limits.choose(&mut self.random).expect("there are limits");
            self.update_settings(host_id, |settings| settings.max_position_count = limit);
        }
    }

    fn list_views(&self) -> impl Iterator<Item = &View> + Clone {
        self.peer_hosts.iter().filter_map(|&host_id| Some(self.get_core(host_id)?.view()))
    }

    /// Returns whether each peer in the ring has exactly the neighbors that all positions imply.
    pub fn has_correct_views(&self) -> bool {
        let views = self.list_views().filter(|view| !view.local().detached);
        let list_positions =
            |view: &View| Vec::from_iter(view.list_peers().map(|it| it.get_positions()));
        views.clone().all(|view| {
            let peers = views.clone().map(|other| PeerInfo::clone(other.local()));
            list_positions(view)
                == list_positions(&View::from_peers(PeerInfo::clone(view.local()), peers))
        })
    }

    /// Returns the number of segments that running peers store outside their swarms.
    pub fn count_guest_copies(&self) -> usize {
        let count_guests = |&host_id: &HostId| {
            let view = self.get_core(host_id)?.view();
            let segments = self.list_stored_segments(host_id).filter(|(_, chunks)| *chunks != 0);
            Some(segments.filter(|(id, _)| view.get_swarm(id.ring_key()).is_none()).count())
        };
        self.list_peers_in_service().iter().filter_map(count_guests).sum()
    }

    /// Checks that the views become correct, and that the positions and the copies then stop changing.
    pub fn check_ring_settles(&mut self, files: &[FileVersion]) {
        let get_state = |this: &Self| {
            let counts =
                this.list_views().map(|it| (it.local().peer_id(), it.local().extra_position_count));
            let change_count = this.counters.pulled_chunk_count + this.counters.dropped_chunk_count;
            (BTreeMap::<PeerId, u8>::from_iter(counts), change_count)
        };
        let deadline = self.now + RING_TIMEOUT;
        loop {
            self.wait_for_settled_copies(files);
            let state = get_state(self);
            self.advance_time(OSCILLATION_PERIOD);
            let (is_unchanged, is_correct) = (get_state(self) == state, self.has_correct_views());
            if is_unchanged && is_correct {
                return;
            }
            assert!(is_correct || self.now < deadline, "a view is wrong after {RING_TIMEOUT:?}");
            assert!(self.now < deadline + 2 * RING_TIMEOUT, "positions or copies keep changing");
        }
    }
}
