//! One peer's read-only view of the ring.

use std::sync::Arc;

use heronfs_proto::replica::KeyRange;
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{Contact, PeerId, RingContact, RingKey, RingPositions};

use crate::points::{PeerIndex, Point, Points, SIDES, Side};
use crate::{MAX_LONG_LINK_COUNT, NEAR_NEIGHBORS_PER_SIDE, NEAREST_CONTACT_COUNT, Swarm};

/// The local peer, its near neighbors and its long links.
///
/// Each local position has a *window*: the arc that reaches the 20 nearest other peers on each side.
/// A near neighbor has a position in a window, and is in the view once however many it has.
#[derive(Clone, Debug)]
pub struct View {
    local: Arc<PeerInfo>,
    /// The local peer and its near neighbors, also with their positions outside the windows.
    near: Points,
    /// One for each local position, in the order of their indexes.
    windows: Vec<Window>,
    pub(crate) long_links: Vec<RingContact>,
    /// The neighbors that have missed a probe.
    pub(crate) suspect_ids: Vec<PeerId>,
    pub(crate) is_stable: bool,
    pub(crate) is_address_confirmed: bool,
}

/// The surroundings of one local position.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Window {
    /// The local position.
    center: Point,
    /// Its index among the points.
    index: usize,
    /// The nearest other peer on each side. Both are the local peer if it has no neighbor.
    pub adjacent_ids: [PeerId; 2],
    /// The farthest points, counterclockwise and clockwise, or `None` if there is room for more.
    ends: Option<[Point; 2]>,
}

impl Window {
    pub fn get_key(&self) -> RingKey {
        self.center.get_key()
    }

    /// Returns the keys of the farthest near neighbors, counterclockwise and clockwise, or `None`
    /// if there is room for more.
    pub fn get_range(&self) -> Option<(RingKey, RingKey)> {
        self.ends.map(|[first, last]| (first.get_key(), last.get_key()))
    }

    pub fn contains_point(&self, value: u128) -> bool {
        self.ends.is_none_or(|[first, last]| {
            value.wrapping_sub(first.value) <= last.value.wrapping_sub(first.value)
        })
    }

    pub fn contains(&self, positions: RingPositions) -> bool {
        positions.list_points().any(|value| self.contains_point(value))
    }

    /// Returns the index of the point before whose gap a walk to `side` starts.
    fn get_start_index(&self, side: Side) -> usize {
        self.index + usize::from(side == Side::Clockwise)
    }
}

impl View {
    /// Returns the stable view that `local` converges to if exactly `peers` are live, without long
    /// links. `peers` may include `local`. Tests of other components use it instead of a ring.
    pub fn from_peers(local: PeerInfo, peers: impl IntoIterator<Item = PeerInfo>) -> Self {
        let local = Arc::new(local);
        let others = peers.into_iter().filter(|it| it.peer_id() != local.peer_id() && !it.detached);
        let mut view = Self {
            near: Points::from_peers(others.map(Arc::new).chain([local.clone()]).collect()),
            local,
            windows: Vec::new(),
            long_links: Vec::new(),
            suspect_ids: Vec::new(),
            is_stable: true,
            is_address_confirmed: true,
        };
        view.update_windows();
        view
    }

    /// Returns the local peer.
    pub fn local(&self) -> &Arc<PeerInfo> {
        &self.local
    }

    /// Returns `false` while repair should wait: after a start, and after the loss of most
    /// neighbors at once. That lasts at most 2 minutes.
    pub fn is_view_stable(&self) -> bool {
        self.is_stable
    }

    /// Returns whether a neighbor has connected to the advertised address within the last minute,
    /// and none has failed to since.
    pub fn is_address_confirmed(&self) -> bool {
        self.is_address_confirmed
    }

    /// Returns the near neighbors in ID order, those that are leaving included.
    pub fn list_neighbors(&self) -> impl Iterator<Item = &Arc<PeerInfo>> + Clone {
        self.list_peers().filter(|peer| !Arc::ptr_eq(peer, &self.local))
    }

    /// Returns the long links.
    pub fn list_long_links(&self) -> &[RingContact] {
        &self.long_links
    }

    /// Returns the number of near neighbors and long links.
    pub fn count_neighbors(&self) -> usize {
        self.near.list_peers().len() - 1 + self.long_links.len()
    }

    /// Returns the bound on [`Self::count_neighbors`]: 48, and 40 for each extra position.
    pub fn get_neighbor_limit(&self) -> usize {
        2 * NEAR_NEIGHBORS_PER_SIDE * self.windows.len() + MAX_LONG_LINK_COUNT
    }

    /// Returns the near neighbor or the local peer that has `peer_id`.
    pub fn get_peer(&self, peer_id: PeerId) -> Option<&Arc<PeerInfo>> {
        self.near.find_owner(peer_id).map(|owner| self.near.get_owner(owner))
    }

    /// Returns whether the neighbor has missed a probe. It is still a member of its swarms, but
    /// is a poor choice as a source or a target.
    pub fn is_suspected(&self, peer_id: PeerId) -> bool {
        self.suspect_ids.contains(&peer_id)
    }

    /// Returns the swarm of `key` if the local peer is a member. Only a member knows all members.
    pub fn get_swarm(&self, key: RingKey) -> Option<Swarm<'_>> {
        let swarm = Swarm::new(&self.near, self.near.find_key_successor(key));
        (!self.local.detached && swarm.contains(self.local.peer_id())).then_some(swarm)
    }

    /// Returns for each local position the keys whose swarms it is in, if `radius` is
    /// [`crate::SWARM_PEERS_PER_SIDE`]. A larger `radius`, below 20, adds that many peers on each side.
    pub fn list_member_ranges(&self, radius: usize) -> impl Iterator<Item = KeyRange> {
        self.windows.iter().map(move |window| {
            let find_range = || {
                let (left_count, after) = self.walk_window(window, SIDES[0]).nth(radius - 1)?;
                // A swarm that reached the end of the window would have 21 peers.
                let (end_count, _) =
                    self.walk_window(window, SIDES[1]).nth(NEAR_NEIGHBORS_PER_SIDE - 1)?;
                let mut inward = self.near.list_distinct(window.index + 1 + end_count, SIDES[0]);
                let (inward_count, last) = inward.nth(NEAR_NEIGHBORS_PER_SIDE - radius - 1)?;
                let gap_count = left_count + 1 + end_count - inward_count;
                (gap_count < self.near.count_points())
                    .then_some(KeyRange { after: after.get_key(), last: last.get_key() })
            };
            find_range().unwrap_or(KeyRange::ALL)
        })
    }

    /// Returns the keys of the two farthest near neighbors around the local peer's ID, between which it
    /// knows every position, or `None` if it knows the whole ring.
    pub fn get_near_range(&self) -> Option<(RingKey, RingKey)> {
        self.windows[0].get_range()
    }

    /// Returns for each local position the keys from the previous position of any peer to it.
    pub fn list_nearest_ranges(&self) -> impl Iterator<Item = KeyRange> {
        self.windows.iter().map(|window| {
            let previous = self.near.list_points(window.index, Side::Counterclockwise).next();
            KeyRange { after: previous.unwrap_or(window.center).get_key(), last: window.get_key() }
        })
    }

    /// Returns the answer to one step of a lookup: the [`NEAREST_CONTACT_COUNT`] unsuspected
    /// neighbors nearest to `key`, nearest first, without the local peer.
    pub fn list_nearest(&self, key: RingKey) -> Vec<RingContact> {
        let mut contacts = self.list_around(key, NEAREST_CONTACT_COUNT, self.local.peer_id());
        let long_links = self.long_links.iter();
        contacts.extend(long_links.filter(|link| !self.is_suspected(link.contact.peer_id)));
        contacts.sort_by_cached_key(|it| it.get_positions().measure_distance(key));
        contacts.truncate(NEAREST_CONTACT_COUNT);
        contacts
    }

    /// Estimates the number of live peers from the density of the near neighbors. It is exact
    /// below 41 peers, and has a standard deviation of about 16% above.
    pub fn estimate_peer_count(&self) -> usize {
        let ranges = self.windows.iter().map(Window::get_range);
        let spans =
            ranges.map(|range| range.map(|(first, last)| first.clockwise_distance_to(last)));
        let Some(span_sum) = spans.map(|span| Some(span? as f64)).sum::<Option<f64>>() else {
            return self.near.list_peers().len();
        };
        let share_sum: f64 = self.list_peer_shares().map(|(_, share)| share).sum();
        (share_sum * (u64::MAX as f64 / span_sum.max(1.0))) as usize
    }

    /// Returns for each position in each window its peer, and the share of that peer which it stands
    /// for. With these weights the view is a sample of the ring that does not favor large peers.
    pub(crate) fn list_peer_shares(&self) -> impl Iterator<Item = (&Arc<PeerInfo>, f64)> {
        let list_side = move |window: &Window, side| {
            let (window, start_index) = (*window, window.get_start_index(side));
            let count = match window.ends {
                Some(ends) => {
                    let mut points = self.near.list_points(start_index, side);
                    points
                        .position(|it| it.value == ends[side as usize].value)
                        .map_or(0, |it| it + 1)
                }
                None if side == Side::Clockwise => self.near.count_points() - 1,
                None => 0,
            };
            self.near.list_points(start_index, side).take(count)
        };
        let points = self.windows.iter().flat_map(move |it| SIDES.map(|side| list_side(it, side)));
        let peers = points.flatten().map(|point| self.near.get_owner(point.owner));
        peers.map(|peer| (peer, 1.0 / peer.get_positions().count() as f64))
    }

    /// Returns the local peer and its near neighbors, in ID order.
    pub fn list_peers(&self) -> impl Iterator<Item = &Arc<PeerInfo>> + Clone {
        self.near.list_peers().iter()
    }

    /// Returns the near neighbors, then the long links.
    pub fn list_contacts(&self) -> impl Iterator<Item = Contact> {
        let long_links = self.long_links.iter().map(|link| link.contact);
        self.list_neighbors().map(|peer| peer.contact).chain(long_links)
    }

    /// Returns the `count_per_side` unsuspected near neighbors on each side of `key`, other than
    /// `excluded_id`, in clockwise order from `key`.
    pub(crate) fn list_around(
        &self,
        key: RingKey,
        count_per_side: usize,
        excluded_id: PeerId,
    ) -> Vec<RingContact> {
        let index = self.near.find_key_successor(key);
        let [mut before, mut owners] = SIDES.map(|side| {
            let owners = self.near.list_distinct(index, side).map(|(_, point)| point.owner);
            let is_listed = |&owner: &PeerIndex| {
                let peer_id = self.near.get_owner(owner).peer_id();
                ![excluded_id, self.local.peer_id()].contains(&peer_id)
                    && !self.is_suspected(peer_id)
            };
            Vec::from_iter(owners.filter(is_listed).take(count_per_side))
        });
        before.retain(|owner| !owners.contains(owner));
        owners.extend(before.into_iter().rev());
        owners.into_iter().map(|owner| self.near.get_owner(owner).get_ring_contact()).collect()
    }

    /// Returns the unsuspected neighbor nearest to `key`.
    pub(crate) fn find_nearest(&self, key: RingKey) -> Option<Contact> {
        self.list_nearest(key).first().map(|nearest| nearest.contact)
    }

    pub(crate) fn list_windows(&self) -> &[Window] {
        &self.windows
    }

    /// Returns the indexes of the windows that contain one of `positions`.
    pub(crate) fn list_window_indexes(&self, positions: RingPositions) -> Vec<usize> {
        (0..self.windows.len()).filter(|&index| self.windows[index].contains(positions)).collect()
    }

    /// Returns the near neighbors in one window, in ID order.
    pub(crate) fn list_window_peers(&self, window_index: usize) -> Vec<&Arc<PeerInfo>> {
        let window = &self.windows[window_index];
        let list_side = |side| self.walk_window(window, side).take(NEAR_NEIGHBORS_PER_SIDE);
        let mut owners = Vec::from_iter(SIDES.into_iter().flat_map(list_side).map(|it| it.1.owner));
        owners.sort_unstable();
        owners.dedup();
        owners.into_iter().map(|owner| self.near.get_owner(owner)).collect()
    }

    /// Returns the near neighbors in one window, then the long links if it is the first.
    pub(crate) fn list_window_contacts(&self, window_index: usize) -> Vec<Contact> {
        let long_links = self.long_links.iter().filter(|_| window_index == 0);
        let peers = self.list_window_peers(window_index).into_iter();
        peers.map(|peer| peer.contact).chain(long_links.map(|link| link.contact)).collect()
    }

    /// Returns the nearest other peer on each side of each local position.
    pub(crate) fn list_adjacent_ids(&self) -> Vec<PeerId> {
        self.windows.iter().flat_map(|window| window.adjacent_ids).collect()
    }

    /// Returns whether the first position after the ID `peer_id` is a local one.
    pub(crate) fn is_successor_of(&self, peer_id: PeerId) -> bool {
        let index = self.near.find_successor(peer_id.0);
        let successor = self.near.list_points(index, Side::Clockwise).next();
        successor.is_some_and(|point| Arc::ptr_eq(self.near.get_owner(point.owner), &self.local))
    }

    /// Returns whether the peer with `positions` is, or would become, a near neighbor.
    pub fn is_in_near_range(&self, positions: RingPositions) -> bool {
        self.windows.iter().any(|window| window.contains(positions))
    }

    /// Replaces the local peer. Returns the neighbors that no window contains any more.
    pub(crate) fn set_local(&mut self, local: Arc<PeerInfo>) -> Vec<Arc<PeerInfo>> {
        self.local = local.clone();
        self.insert_near(local)
    }

    pub(crate) fn remove_near(&mut self, peer_id: PeerId) -> Option<Arc<PeerInfo>> {
        let removed_owner = self.near.find_owner(peer_id)?;
        let removed = self.near.retain_peers(|owner| owner != removed_owner).pop();
        self.locate_windows();
        removed
    }

    /// Adds or replaces a near neighbor. Returns the peers that no longer fit, which may include `peer`.
    pub(crate) fn insert_near(&mut self, peer: Arc<PeerInfo>) -> Vec<Arc<PeerInfo>> {
        if self.near.insert_peer(peer) { self.update_windows() } else { Vec::new() }
    }

    /// Returns the first point of each other peer from the center of `window` outward, after the
    /// number of points that lie between the two.
    fn walk_window(&self, window: &Window, side: Side) -> impl Iterator<Item = (usize, Point)> {
        let local_owner = window.center.owner;
        let points = self.near.list_distinct(window.get_start_index(side), side);
        points.filter(move |(_, point)| point.owner != local_owner)
    }

    /// Recomputes the windows, and removes and returns the peers outside them.
    fn update_windows(&mut self) -> Vec<Arc<PeerInfo>> {
        let is_near = self.locate_windows();
        let displaced = self.near.retain_peers(|owner| is_near[owner as usize]);
        if !displaced.is_empty() {
            self.locate_windows();
        }
        displaced
    }

    /// Recomputes the windows. Returns for each peer whether one contains it.
    fn locate_windows(&mut self) -> Vec<bool> {
        let mut is_near = vec![false; self.near.list_peers().len()];
        let locate_window = |value| {
            let index = self.near.find_successor(value);
            let center = self.near.list_points(index, Side::Clockwise).next();
            let center = center.expect("the view contains the local peer");
            is_near[center.owner as usize] = true;
            let adjacent_ids = [self.local.peer_id(); 2];
            let mut window = Window { center, index, adjacent_ids, ends: None };
            let [first, last] = [0, 1].map(|side_index| {
                let points = self.walk_window(&window, SIDES[side_index]);
                let points = Vec::from_iter(points.take(NEAR_NEIGHBORS_PER_SIDE));
                points.iter().for_each(|(_, point)| is_near[point.owner as usize] = true);
                if let Some((_, point)) = points.first() {
                    window.adjacent_ids[side_index] = self.near.get_owner(point.owner).peer_id();
                }
                points.get(NEAR_NEIGHBORS_PER_SIDE - 1).copied()
            });
            if let (Some(first), Some(last)) = (first, last)
                && first.0 + last.0 + 2 < self.near.count_points()
            {
                window.ends = Some([first.1, last.1]);
            }
            window
        };
        self.windows = self.local.get_positions().list_points().map(locate_window).collect();
        is_near
    }
}
