//! The state of the model. Everything about a peer is inside its [`Peer`], so sorting the peers
//! maps symmetric states to one.

/// An index into [`State::entries`].
pub type EntryId = u8;
/// One bit for each set of voters that any configuration has had.
pub type SetMask = u8;

pub const MAX_GENERATION: usize = 3;
pub const TERMS_PER_GENERATION: u8 = 4;
/// The number of leaders in one execution, the first included.
pub const MAX_LEADER_COUNT: usize = 5;

/// A log entry. A log is identified by its last entry, so all logs form a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub parent: Option<EntryId>,
    pub term: u8,
    /// For a configuration, its one or two sets of voters. Otherwise 0.
    pub sets: SetMask,
    pub is_founding: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Disk {
    pub log: Option<EntryId>,
    /// `log` is only the position of the configuration that removed the peer.
    pub is_removed: bool,
    pub promised: u8,
    /// The peer has discarded its state while it was healthy, and knows that.
    pub is_discarded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Leadership {
    /// Its index in [`Peer::acknowledgements`].
    pub slot: u8,
    /// The sets of the configuration in effect.
    pub sets: SetMask,
    /// Whether the last entry of the leader is not yet committed.
    pub is_pending: bool,
}

/// A promise that a proposer has received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Promise {
    pub has_log: bool,
    pub is_discarded: bool,
    /// It is not on the disk, so it ends with the incarnation.
    pub is_volatile: bool,
    /// The sets that name the incarnation that promised.
    pub named: SetMask,
    /// Whether that incarnation still runs.
    pub is_current: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Peer {
    pub disk: Disk,
    pub has_had_bad_disk: bool,
    /// Equal for a voter and the new peer that has taken its address.
    pub shared_address: Option<u8>,
    /// The sets that contain any incarnation of the peer.
    pub member_of: SetMask,
    /// The sets that name its current incarnation.
    pub named: SetMask,
    /// The generation that has added the current incarnation as a learner.
    pub learner_in: Option<u8>,
    /// Its Raft term, if it runs an instance.
    pub term: Option<u8>,
    pub leadership: Option<Leadership>,
    /// The generation that it is trying to found.
    pub proposal: Option<u8>,
    /// By generation.
    pub promises: [Option<Promise>; MAX_GENERATION + 1],
    /// By leader: the sets in whose name the peer has acknowledged that leader's pending entry.
    pub acknowledgements: [SetMask; MAX_LEADER_COUNT],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub peers: Vec<Peer>,
    pub entries: Vec<Entry>,
    pub committed: EntryId,
    pub set_count: u8,
    pub leader_count: u8,
    /// One bit for each generation that was proposed.
    pub used_generations: u8,
    pub write_count: u8,
    pub election_count: u8,
    pub learner_count: u8,
    pub has_lost_entry: bool,
}

pub fn get_generation(term: u8) -> u8 {
    term / TERMS_PER_GENERATION
}

/// Returns the single sets in `sets`.
pub fn list_sets(sets: SetMask) -> impl Iterator<Item = SetMask> + Clone {
    (0..SetMask::BITS).map(|bit| 1 << bit).filter(move |set| sets & set != 0)
}

impl State {
    pub fn get_entry(&self, entry_id: EntryId) -> Entry {
        self.entries[usize::from(entry_id)]
    }

    /// Returns the entries of `log`, the last first.
    pub fn list_entries(&self, log: Option<EntryId>) -> impl Iterator<Item = EntryId> {
        std::iter::successors(log, |entry_id| self.get_entry(*entry_id).parent)
    }

    pub fn contains(&self, log: Option<EntryId>, entry_id: EntryId) -> bool {
        self.list_entries(log).any(|other_id| other_id == entry_id)
    }

    /// Returns the last term and the length of `log`.
    pub fn get_position(&self, log: Option<EntryId>) -> Option<(u8, usize)> {
        Some((self.get_entry(log?).term, self.list_entries(log).count()))
    }

    /// Returns the configurations in `log`, the last first.
    pub fn list_configurations(&self, log: Option<EntryId>) -> impl Iterator<Item = EntryId> {
        self.list_entries(log).filter(|entry_id| self.get_entry(*entry_id).sets != 0)
    }

    pub fn get_last_sets(&self, log: Option<EntryId>) -> SetMask {
        self.list_configurations(log).next().map_or(0, |entry_id| self.get_entry(entry_id).sets)
    }

    /// Returns whether, in each of `sets`, `get_votes` includes that set for a majority.
    pub fn has_majority(&self, sets: SetMask, get_votes: impl Fn(usize, &Peer) -> SetMask) -> bool {
        list_sets(sets).all(|set| {
            let members =
                self.peers.iter().enumerate().filter(|(_, peer)| peer.member_of & set != 0);
            let vote_count =
                members.clone().filter(|(index, peer)| get_votes(*index, peer) & set != 0).count();
            vote_count > members.count() / 2
        })
    }

    pub fn allocate_set(&mut self) -> SetMask {
        self.set_count += 1;
        1 << (self.set_count - 1)
    }

    /// Drops facts that no later step reads, and sorts the peers.
    pub fn normalize(&mut self) {
        let is_pending = |slot| {
            let mut leaderships = self.peers.iter().filter_map(|peer| peer.leadership);
            leaderships
                .any(|leadership| usize::from(leadership.slot) == slot && leadership.is_pending)
        };
        let pending_slots: [bool; MAX_LEADER_COUNT] = std::array::from_fn(is_pending);
        let is_proposed =
            |generation| self.peers.iter().any(|peer| peer.proposal == Some(generation as u8));
        let proposed: [bool; MAX_GENERATION + 1] = std::array::from_fn(is_proposed);
        for peer in &mut self.peers {
            for (sets, is_pending) in peer.acknowledgements.iter_mut().zip(pending_slots) {
                *sets *= u8::from(is_pending);
            }
            for (promise, is_proposed) in peer.promises.iter_mut().zip(proposed) {
                promise.take_if(|_| !is_proposed);
            }
        }
        self.peers.sort_unstable();
    }
}
