//! The sessions of the holders, their directories and their recalls.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use heronfs_namespace::Changes;
use heronfs_proto::index::{
    IndexRequest, LEASE_SESSION_TIMEOUT, LeaseAction, LeaseHolderId, LeaseReply, LeaseRequest,
    NodeId, Recall, RecallPosition,
};
use heronfs_proto::{BootTime, Identity, PeerId};

/// After a write had to wait for a recall, its directories get no lease until they have not changed
/// for this long. It exceeds [`LEASE_SESSION_TIMEOUT`], so that write waits only once.
const CONTENTION_DURATION: Duration = Duration::from_secs(2);
/// An expired session collects recalls for this long, so that its holder can renew it.
const IDLE_SESSION_LIFETIME: Duration = Duration::from_secs(300);
const PRUNING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SESSION_COUNT: usize = 16_384;
/// A session with this many leases loses all of them before it gets another.
const MAX_SESSION_LEASE_COUNT: usize = 1 << 15;
/// The leases of one group take about 100 bytes each.
const MAX_LEASE_COUNT: usize = 1 << 19;

/// A holder, which only its own key can name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct HolderKey(pub(super) PeerId, pub(super) LeaseHolderId);

impl HolderKey {
    /// Returns the holder that needs no recall for `request`.
    pub(crate) fn from_write(identity: &Identity, request: &IndexRequest) -> Option<Self> {
        Some(Self(identity.key_id, LeaseHolderId::from_request(request)?))
    }
}

#[derive(Debug)]
struct Session {
    /// The position after `recalls`.
    position: RecallPosition,
    /// Those that are not acknowledged.
    recalls: VecDeque<Recall>,
    directories: BTreeSet<NodeId>,
    /// No reply so far, and none to a request that has arrived, permits a use after this time.
    expiry: BootTime,
    /// The largest [`LeaseRequest::number`], and that of a suspension.
    last_number: u64,
    suspension_number: u64,
    /// Until the holder has been sent a page, it has nothing to discard.
    has_page: bool,
}

/// A recall whose holder may still use the lease.
#[derive(Clone, Copy, Debug)]
struct PendingRecall {
    recall: Recall,
    holder: HolderKey,
    /// The position after it.
    position: RecallPosition,
    /// Any reply that renews the session beyond this time contains the recall.
    deadline: BootTime,
}

#[derive(Clone, Copy, Debug)]
struct Contention {
    end: BootTime,
    /// The source of all writes since its start. That holder still gets leases.
    writer: Option<HolderKey>,
}

#[derive(Debug, Default)]
pub(super) struct Holders {
    sessions: BTreeMap<HolderKey, Session>,
    /// The holders of each directory, each with the last entry that preceded its lease.
    leases: BTreeMap<NodeId, BTreeMap<HolderKey, u64>>,
    lease_count: usize,
    pending_recalls: Vec<PendingRecall>,
    contentions: BTreeMap<Recall, Contention>,
    /// The two holders with the latest expiries, the latest first.
    latest_expiries: [Option<(HolderKey, BootTime)>; 2],
    /// The holders that have got a recall since [`Self::take_recalled_holders`].
    recalled_holders: BTreeSet<HolderKey>,
    next_pruning: BootTime,
}

impl Holders {
    pub(super) fn get_last_expiry(&self) -> BootTime {
        self.latest_expiries[0].map_or(BootTime::ZERO, |(_, expiry)| expiry)
    }

    /// Returns whether a holder other than `writer` may be using a lease.
    pub(super) fn has_other_holder(&self, now: BootTime, writer: Option<HolderKey>) -> bool {
        let mut expiries = self.latest_expiries.iter().flatten();
        expiries.any(|&(holder, expiry)| Some(holder) != writer && now < expiry)
    }

    /// Starts a session of `holder` with `session_id`, unless it has one or there are too many.
    pub(super) fn start_session(&mut self, holder: HolderKey, session_id: u64) {
        if self.sessions.len() < MAX_SESSION_COUNT {
            self.sessions.entry(holder).or_insert_with(|| Session {
                position: RecallPosition { session_id, recall_count: 0 },
                recalls: VecDeque::new(),
                directories: BTreeSet::new(),
                expiry: BootTime::ZERO,
                last_number: 0,
                suspension_number: 0,
                has_page: false,
            });
        }
    }

    /// Records a `request` of `holder` that has just arrived. Returns the session that it can renew.
    pub(super) fn record_request(
        &mut self,
        now: BootTime,
        holder: HolderKey,
        request: &LeaseRequest,
    ) -> Option<u64> {
        let session = self.sessions.get_mut(&holder)?;
        session.last_number = session.last_number.max(request.number);
        if request.action == LeaseAction::Suspend {
            // A later request may have overtaken it.
            if request.number == session.last_number {
                (session.expiry, session.suspension_number) = (now, request.number);
                self.pending_recalls.retain(|it| it.holder != holder);
            }
            return None;
        }
        if request.number < session.suspension_number {
            return None;
        }
        session.expiry = now + LEASE_SESSION_TIMEOUT;
        let previous = self.latest_expiries[0].replace((holder, session.expiry));
        if previous.is_some_and(|(previous_holder, _)| previous_holder != holder) {
            self.latest_expiries[1] = previous;
        }
        let RecallPosition { session_id, recall_count } = session.position;
        if let Some(acknowledged) = request.position.filter(|it| it.session_id == session_id) {
            let kept_count = recall_count.saturating_sub(acknowledged.recall_count) as usize;
            session.recalls.drain(..session.recalls.len().saturating_sub(kept_count));
            self.pending_recalls.retain(|it| {
                it.holder != holder || it.position.recall_count > acknowledged.recall_count
            });
        }
        Some(session_id)
    }

    /// Ends the session of `holder`, which uses no lease.
    fn end_session(&mut self, holder: HolderKey) {
        self.remove_session_leases(holder);
        self.sessions.remove(&holder);
        self.pending_recalls.retain(|it| it.holder != holder);
    }

    /// Ends the session of `holder` if it has only failed to read.
    pub(super) fn end_unused_session(&mut self, holder: HolderKey) {
        if self.sessions.get(&holder).is_some_and(|session| !session.has_page) {
            self.end_session(holder);
        }
    }

    /// Leases `directory` to `holder` after the entry `last_index`, unless that is refused. Returns
    /// the position at which the lease begins.
    pub(super) fn insert_lease(
        &mut self,
        now: BootTime,
        holder: HolderKey,
        directory: NodeId,
        last_index: u64,
    ) -> Option<RecallPosition> {
        let is_contended = [Recall::All, Recall::Directory(directory)].iter().any(|recall| {
            self.contentions.get(recall).is_some_and(|it| now < it.end && it.writer != Some(holder))
        });
        if self.sessions.get(&holder)?.directories.len() >= MAX_SESSION_LEASE_COUNT {
            self.recall_session(now, holder);
        }
        if is_contended || self.lease_count >= MAX_LEASE_COUNT {
            return None;
        }
        let session = self.sessions.get_mut(&holder)?;
        if session.directories.insert(directory) {
            self.leases.entry(directory).or_default().insert(holder, last_index);
            self.lease_count += 1;
        }
        Some(session.position)
    }

    /// Returns whether the lease on `directory` that began at `start` still exists. If so, `holder`
    /// now gets its page.
    pub(super) fn confirm_lease(
        &mut self,
        holder: HolderKey,
        directory: NodeId,
        start: RecallPosition,
    ) -> bool {
        let Some(session) = self.sessions.get_mut(&holder) else { return false };
        let later_count = session.position.recall_count.wrapping_sub(start.recall_count) as usize;
        let is_unrelated = |it: &Recall| matches!(*it, Recall::Directory(id) if id != directory);
        let later_recalls = session.recalls.iter().rev().take(later_count);
        let is_confirmed = session.position.session_id == start.session_id
            && later_recalls.filter(|recall| is_unrelated(recall)).count() == later_count;
        session.has_page |= is_confirmed;
        is_confirmed
    }

    pub(super) fn has_recalls(&self, holder: HolderKey) -> bool {
        self.sessions.get(&holder).is_some_and(|session| !session.recalls.is_empty())
    }

    pub(super) fn take_recalled_holders(&mut self) -> BTreeSet<HolderKey> {
        std::mem::take(&mut self.recalled_holders)
    }

    /// Builds a reply that renews the session of `holder` if that is `renewed_id`.
    pub(super) fn build_reply(&self, holder: HolderKey, renewed_id: Option<u64>) -> LeaseReply {
        self.sessions.get(&holder).map_or_else(LeaseReply::default, |session| LeaseReply {
            position: Some(session.position),
            recalls: session.recalls.clone().into(),
            is_renewed: renewed_id == Some(session.position.session_id),
            page: None,
        })
    }

    /// Returns the leased directories whose IDs are above `last_id`.
    pub(super) fn list_later_directories(&self, last_id: u64) -> impl Iterator<Item = NodeId> {
        self.leases.range(NodeId(last_id.saturating_add(1))..).map(|(directory, _)| *directory)
    }

    /// Recalls the leases from before the entry `index` that `changes` invalidate, except those of
    /// `writer`. Returns whether one of them may be in use.
    pub(super) fn recall_leases(
        &mut self,
        now: BootTime,
        changes: &Changes,
        writer: Option<HolderKey>,
        index: u64,
    ) -> bool {
        let pending_count = self.pending_recalls.len();
        if changes.affects_all {
            let holders = Vec::from_iter(self.sessions.keys().copied());
            for holder in holders.into_iter().filter(|holder| Some(*holder) != writer) {
                self.recall_session(now, holder);
            }
        }
        for &directory in &changes.directories {
            let leases = self.leases.get(&directory).into_iter().flatten();
            let earlier = leases.filter(|(it, start)| Some(**it) != writer && **start < index);
            for holder in Vec::from_iter(earlier.map(|(holder, _)| *holder)) {
                self.remove_lease(holder, directory);
                self.queue_recall(now, holder, Recall::Directory(directory));
            }
        }
        let is_in_use = self.pending_recalls.len() > pending_count;
        let recalls = changes.directories.iter().map(|directory| Recall::Directory(*directory));
        for recall in recalls.chain(changes.affects_all.then_some(Recall::All)) {
            let previous = self.contentions.get(&recall).filter(|it| now < it.end);
            if is_in_use || previous.is_some() {
                let writer = writer.filter(|_| previous.is_none_or(|it| it.writer == writer));
                self.contentions
                    .insert(recall, Contention { end: now + CONTENTION_DURATION, writer });
            }
        }
        is_in_use
    }

    /// Returns until when a holder other than `writer` may use a recalled lease that `changes` invalidate.
    pub(super) fn get_recall_deadline(
        &self,
        changes: &Changes,
        writer: Option<HolderKey>,
    ) -> BootTime {
        let is_affected = |it: &&PendingRecall| match it.recall {
            _ if Some(it.holder) == writer => false,
            Recall::Directory(id) => changes.affects_all || changes.directories.contains(&id),
            Recall::All => changes.affects_all || !changes.directories.is_empty(),
        };
        let deadlines = self.pending_recalls.iter().filter(is_affected).map(|it| it.deadline);
        deadlines.max().unwrap_or(BootTime::ZERO)
    }

    fn recall_session(&mut self, now: BootTime, holder: HolderKey) {
        if self.remove_session_leases(holder) {
            self.queue_recall(now, holder, Recall::All);
        }
    }

    /// Returns whether `holder` had a lease.
    fn remove_session_leases(&mut self, holder: HolderKey) -> bool {
        let session = self.sessions.get(&holder);
        let directories = session.map(|session| session.directories.clone()).unwrap_or_default();
        directories.iter().for_each(|directory| self.remove_lease(holder, *directory));
        !directories.is_empty()
    }

    fn remove_lease(&mut self, holder: HolderKey, directory: NodeId) {
        self.sessions
            .get_mut(&holder)
            .expect("a lease has a session")
            .directories
            .remove(&directory);
        let holders = self.leases.get_mut(&directory).expect("the lease exists");
        holders.remove(&holder);
        if holders.is_empty() {
            self.leases.remove(&directory);
        }
        self.lease_count -= 1;
    }

    fn queue_recall(&mut self, now: BootTime, holder: HolderKey, recall: Recall) {
        let session = self.sessions.get_mut(&holder).expect("a lease has a session");
        // A holder that acknowledges nothing must not fill the memory. It sees the gap in the count.
        if session.recalls.len() >= MAX_SESSION_LEASE_COUNT {
            session.recalls.pop_front();
        }
        session.recalls.push_back(recall);
        session.position.recall_count += 1;
        self.recalled_holders.insert(holder);
        if session.has_page && now < session.expiry {
            let (position, deadline) = (session.position, session.expiry);
            self.pending_recalls.push(PendingRecall { recall, holder, position, deadline });
        }
    }

    pub(super) fn prune_records(&mut self, now: BootTime) {
        if now < self.next_pruning {
            return;
        }
        self.next_pruning = now + PRUNING_INTERVAL;
        self.pending_recalls.retain(|recall| now < recall.deadline);
        self.contentions.retain(|_, contention| now < contention.end);
        let idle = self.sessions.iter().filter(|(_, it)| now - it.expiry > IDLE_SESSION_LIFETIME);
        for holder in Vec::from_iter(idle.map(|(holder, _)| *holder)) {
            self.end_session(holder);
        }
    }
}
