//! The sans-IO holder of directory leases in one volume: its session, and its own writes.
//!
//! Each answer equals that of a linearizable read at the time of the call.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::index::{
    DirectoryRead, Entry, IndexError, LEASE_SESSION_DURATION, LeaseAction, LeaseHolderId,
    LeaseReply, LeaseRequest, LeasedChild, MAX_PAGE_LENGTH, Mutation, NodeId, Opened, Outcome,
    Page, Recall, RecallPosition, RemoveMode, is_leasable_name,
};
use heronfs_proto::path::VolumePath;
use heronfs_proto::{BootTime, Capability, ChunkSize};

use super::directories::{Child, Directories, Target};

/// A directory whose lease was refused is read without one for this long.
const REFUSAL_DURATION: Duration = Duration::from_secs(1);
/// An older capability opens no file. A file replaces its own after another minute, and holders
/// accept one for 3 minutes.
const MAX_CAPABILITY_AGE: Duration = Duration::from_secs(60);
/// A listing continues without leases after this many entries, because other pages are longer.
const MAX_LISTED_ENTRY_COUNT: usize = 1024;
/// A walk of a tree enters the next subdirectory within this time after it has left one.
const MAX_WALK_PAUSE: Duration = Duration::from_millis(100);
/// It then requests the leases of up to this many further ones.
const PREFETCHED_DIRECTORY_COUNT: usize = 8;

/// Why a holder has no answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Miss {
    /// It may have one after this request.
    Request(LeaseAction),
    /// Only an ordinary query gives it.
    Unleased,
}

/// What a holder must know of a request to apply its reply.
#[derive(Clone, Debug)]
pub struct SentRequest {
    /// The request to send.
    pub request: LeaseRequest,
    requested_at: BootTime,
}

/// One of the holder's own writes, for which the leader recalls nothing from it.
#[derive(Debug)]
pub struct OwnWrite {
    /// The nonce of its request.
    pub nonce: u128,
    holder_id: LeaseHolderId,
    number: u32,
    /// For each mutation, the names that its outcome describes.
    names: Vec<Vec<WrittenName>>,
}

#[derive(Debug)]
struct WrittenName {
    directory: NodeId,
    lease_number: u64,
    name: String,
    is_removed: bool,
}

#[derive(Debug)]
struct RunningWrite {
    targets: Vec<Target>,
    /// Another write may have changed its targets before or after it.
    has_conflict: bool,
}

/// The directory leases of one client in one volume.
#[derive(Debug)]
pub struct LeaseHolder {
    holder_id: LeaseHolderId,
    chunk_size: ChunkSize,
    position: Option<RecallPosition>,
    /// No lease is used from this time on, until a renewal.
    expiry: BootTime,
    request_count: u64,
    /// The number of the last [`LeaseAction::Suspend`]. No earlier request renews the session.
    suspension_number: u64,
    /// The number of the last request before the session changed. No reply up to it changes that again.
    session_change_number: u64,
    directories: Directories,
    refusals: HashMap<NodeId, BootTime>,
    write_count: u32,
    running_writes: BTreeMap<u32, RunningWrite>,
    /// Those that a page may still lack, by their ends.
    finished_writes: VecDeque<(BootTime, Vec<Target>)>,
}

/// Returns what `mutation` can change in the cache, unless that needs the resolution of a path.
fn list_targets(mutation: &Mutation) -> Option<Vec<Target>> {
    let keeps_names = match mutation {
        Mutation::Remove { mode: RemoveMode::Object { .. } | RemoveMode::Marker, .. } => {
            return None;
        }
        mutation => !matches!(mutation, Mutation::Remove { .. } | Mutation::Rename { .. }),
    };
    let build_target = |path: &VolumePath| match path.file_name() {
        None => keeps_names.then_some(Target::Node(path.anchor())),
        Some(name) => (name == path.as_str()).then(|| Target::Name(path.anchor(), name.to_owned())),
    };
    mutation.list_changed_paths()?.into_iter().map(build_target).collect()
}

impl LeaseHolder {
    /// Creates a holder without a session. `holder_id` must be random.
    pub fn new(holder_id: LeaseHolderId, chunk_size: ChunkSize) -> Self {
        Self {
            holder_id,
            chunk_size,
            position: None,
            expiry: BootTime::ZERO,
            request_count: 0,
            suspension_number: 0,
            session_change_number: 0,
            directories: Directories::default(),
            refusals: HashMap::new(),
            write_count: 0,
            running_writes: BTreeMap::new(),
            finished_writes: VecDeque::new(),
        }
    }

    /// Returns whether the leader is known to have a session of this holder.
    pub fn has_session(&self) -> bool {
        self.position.is_some()
    }

    /// Returns the next request of the task that receives recalls.
    pub fn select_watch_action(&self, now: BootTime) -> LeaseAction {
        let can_wait = self.expiry - now > LEASE_SESSION_DURATION / 2;
        if can_wait { LeaseAction::Wait } else { LeaseAction::Renew }
    }

    /// Builds a request that is sent at or after `now`.
    pub fn start_request(&mut self, now: BootTime, action: LeaseAction) -> SentRequest {
        self.request_count += 1;
        let Self { holder_id, position, request_count: number, .. } = *self;
        if action == LeaseAction::Suspend {
            (self.expiry, self.suspension_number) = (BootTime::ZERO, number);
        }
        SentRequest {
            request: LeaseRequest { holder_id, number, position, action },
            requested_at: now,
        }
    }

    /// Applies `reply`, which may be delayed, or from an earlier leader.
    pub fn handle_reply(&mut self, now: BootTime, sent: &SentRequest, reply: LeaseReply) {
        let (SentRequest { request, requested_at }, LeaseReply { position, recalls, .. }) =
            (sent, &reply);
        if request.holder_id != self.holder_id {
            return;
        }
        match self.position.zip(*position).filter(|(own, it)| own.session_id == it.session_id) {
            // A recall that has overtaken this reply may concern its page.
            Some((own, position)) if position.recall_count < own.recall_count => return,
            Some((own, position)) => {
                let new_count = (position.recall_count - own.recall_count) as usize;
                let start = recalls.len().checked_sub(new_count);
                for recall in start.map_or(&[Recall::All][..], |start| &recalls[start..]) {
                    match *recall {
                        Recall::All => self.directories.remove_all(),
                        Recall::Directory(node_id) => self.directories.remove_directory(node_id),
                    }
                }
            }
            None if self.position == *position => {}
            // It may be from an ended session, and lack a recall that this holder has acknowledged.
            None if request.number <= self.session_change_number => return,
            None => {
                self.directories.remove_all();
                (self.expiry, self.session_change_number) = (BootTime::ZERO, self.request_count);
            }
        }
        self.position = *position;
        if reply.is_renewed && request.number > self.suspension_number {
            self.expiry = self.expiry.max(*requested_at + LEASE_SESSION_DURATION);
        }
        let LeaseAction::Read(read) = &request.action else { return };
        match reply.page.filter(|_| now - *requested_at < LEASE_SESSION_DURATION) {
            Some(page) => {
                let finished =
                    self.finished_writes.iter().rev().take_while(|it| it.0 >= *requested_at);
                let running = self.running_writes.values().flat_map(|write| &write.targets);
                let targets = Vec::from_iter(finished.flat_map(|it| &it.1).chain(running));
                self.directories.insert_page(*requested_at, read, *page, &targets);
            }
            None => {
                self.refusals.retain(|_, end| now < *end);
                self.refusals.insert(read.directory, now + REFUSAL_DURATION);
            }
        }
    }

    /// Precedes a request with `mutations`. If this returns `None`, the request needs a random nonce,
    /// and the leader recalls this holder's leases like any other's.
    pub fn start_write(&mut self, mutations: &[Mutation]) -> Option<OwnWrite> {
        let targets: Vec<_> = mutations.iter().map(list_targets).collect::<Option<_>>()?;
        let number =
            self.write_count.checked_add(1).filter(|_| !targets.iter().all(Vec::is_empty))?;
        let names = mutations.iter().zip(&targets).map(|(mutation, targets)| {
            let names = targets.iter().enumerate().filter_map(|(index, target)| {
                let (directory, name) = match target {
                    Target::Name(directory, name) => (*directory, name.as_str()),
                    Target::Node(node_id) => self.directories.find_location(*node_id)?,
                };
                Some(WrittenName {
                    directory,
                    lease_number: self.directories.find_directory(directory)?.lease_number,
                    name: name.to_owned(),
                    is_removed: index == 0
                        && matches!(mutation, Mutation::Remove { .. } | Mutation::Rename { .. }),
                })
            });
            names.collect()
        });
        let (names, targets): (_, Vec<_>) = (names.collect(), targets.concat());
        targets.iter().for_each(|target| self.directories.discard_target(target));
        // The name of a node is not always known.
        let has_node = |targets: &[Target]| targets.iter().any(|it| matches!(it, Target::Node(_)));
        let mut has_conflict = targets.len() > 1 && has_node(&targets);
        for other in self.running_writes.values_mut() {
            if has_node(&targets)
                || has_node(&other.targets)
                || targets.iter().any(|target| other.targets.contains(target))
            {
                (has_conflict, other.has_conflict) = (true, true);
            }
        }
        self.write_count = number;
        self.running_writes.insert(number, RunningWrite { targets, has_conflict });
        let holder_id = self.holder_id;
        Some(OwnWrite { nonce: holder_id.build_nonce(number), holder_id, number, names })
    }

    /// Follows the reply to `write`, which has one of `results` for each mutation.
    pub fn finish_write(
        &mut self,
        now: BootTime,
        write: OwnWrite,
        results: &[Result<Outcome, IndexError>],
    ) {
        if write.holder_id != self.holder_id {
            return;
        }
        let running = self.running_writes.remove(&write.number).expect("the write is running");
        self.finished_writes.push_back((now, running.targets));
        while self.finished_writes.pop_front_if(|it| now - it.0 > LEASE_SESSION_DURATION).is_some()
        {
        }
        for (names, result) in
            write.names.into_iter().zip(results).filter(|_| !running.has_conflict)
        {
            for WrittenName { directory, lease_number, name, is_removed } in names {
                let child = match result {
                    Ok(_) if is_removed => None,
                    Ok(Outcome::Entry(entry)) => Some(Child {
                        content: LeasedChild::Entry(entry.clone()),
                        capability: Capability::default(),
                        requested_at: now,
                    }),
                    _ => continue,
                };
                // While that lease lasts, no other client has changed the name.
                let cached = self.directories.find_directory(directory);
                if cached.is_some_and(|cached| cached.lease_number == lease_number) {
                    self.directories.set_child(directory, &name, child);
                }
            }
        }
    }

    /// Follows a `write` without a reply. It can be applied at any time without a recall, so the holder
    /// continues under the random `holder_id`.
    pub fn abandon_write(&mut self, write: OwnWrite, holder_id: LeaseHolderId) {
        if write.holder_id == self.holder_id {
            *self = Self::new(holder_id, self.chunk_size);
        }
    }

    /// Returns the entry at `path`, or `None` if there is none, and what opens a small file.
    pub fn find_entry(
        &mut self,
        now: BootTime,
        path: &VolumePath,
    ) -> Result<Option<(Entry, Option<Opened>)>, Miss> {
        let node_id = path.anchor();
        let is_directory =
            node_id == NodeId::ROOT || self.directories.find_directory(node_id).is_some();
        if path.is_anchor() && is_directory {
            return Ok(Some((self.find_directory_entry(now, node_id)?, None)));
        }
        let Some(child) = self.find_child(now, path)? else { return Ok(None) };
        Ok(Some(match child.content.entry() {
            entry if entry.is_directory() => {
                (self.find_directory_entry(now, entry.node_id())?, None)
            }
            entry => (entry.clone(), child.build_opened(now)),
        }))
    }

    /// Returns what opens the file at `path`, or `None` if there is no entry.
    pub fn find_opened(
        &mut self,
        now: BootTime,
        path: &VolumePath,
    ) -> Result<Option<Opened>, Miss> {
        let Some(child) = self.find_child(now, path)? else { return Ok(None) };
        if let Some(opened) = child.build_opened(now) {
            return Ok(Some(opened));
        }
        let entry = child.content.entry();
        let location = self.directories.find_location(entry.node_id());
        let (node_id, name) =
            location.filter(|_| entry.is_opened_by_lease(self.chunk_size)).ok_or(Miss::Unleased)?;
        let directory = self.directories.find_directory(node_id).ok_or(Miss::Unleased)?;
        Err(self.request_read(now, Some(directory.build_refresh(node_id, name))))
    }

    /// Returns the child at `path`, or `None` if there is none. The times of a directory may be old.
    pub fn find_child(
        &mut self,
        now: BootTime,
        path: &VolumePath,
    ) -> Result<Option<Arc<Child>>, Miss> {
        let (mut node_id, mut child) = (path.anchor(), None);
        let location = path.is_anchor().then(|| self.directories.find_location(node_id));
        let location = location.map(|it| it.map(|(parent, name)| (parent, name.to_owned())));
        let location = location.map(|it| it.ok_or(Miss::Unleased)).transpose()?;
        if let Some((parent, _)) = &location {
            node_id = *parent;
        }
        if !path.names().all(is_leasable_name) {
            return Err(Miss::Unleased);
        }
        let mut names =
            location.iter().map(|(_, name)| name.as_str()).chain(path.names()).peekable();
        while let Some(name) = names.next() {
            self.directories.mark_used(now, node_id);
            let directory = self.directories.find_directory(node_id);
            child = match directory.and_then(|directory| directory.find_child(name)) {
                Some(child) => child.cloned(),
                None => return Err(self.request_page(now, node_id, Some(name))),
            };
            child.take_if(|child| names.peek().is_some() && !child.content.entry().is_directory());
            let Some(child) = &child else { break };
            node_id = child.content.entry().node_id();
        }
        self.check_session(now).map(|()| child)
    }

    /// Returns a page of the directory `node_id` as keys and entries. The times of a subdirectory may be old.
    pub fn find_page(
        &mut self,
        now: BootTime,
        node_id: NodeId,
        start_after: &str,
    ) -> Result<Page<(String, Entry), String>, Miss> {
        self.directories.mark_used(now, node_id);
        if self.directories.find_directory(node_id).is_some_and(|it| it.has_unknown_names()) {
            if !self.running_writes.is_empty() {
                return Err(Miss::Unleased);
            }
            self.directories.remove_directory(node_id);
        }
        let directory = self.directories.find_directory(node_id);
        let cursor = directory.map_or(Some(""), |directory| directory.cursor.as_deref());
        let Some(directory) = directory.filter(|_| cursor.is_none_or(|it| start_after < it)) else {
            let is_short = directory.is_none_or(|it| it.count_entries() < MAX_LISTED_ENTRY_COUNT);
            let is_next = is_short && cursor == Some(start_after);
            return Err(if is_next {
                self.request_page(now, node_id, None)
            } else {
                Miss::Unleased
            });
        };
        self.check_session(now)?;
        let children = directory.iter_children(start_after).take(MAX_PAGE_LENGTH);
        let items =
            Vec::from_iter(children.map(|(key, it)| (key.to_owned(), it.content.entry().clone())));
        let last_key = items.get(MAX_PAGE_LENGTH - 1).map(|(key, _)| key.as_str());
        Ok(Page { next: last_key.or(cursor).map(str::to_owned), items })
    }

    /// Returns the requests to send beside `action`, if that continues a walk through the subdirectories
    /// of one parent. Each would otherwise wait for two round trips in turn.
    pub fn list_prefetches(&self, now: BootTime, action: &LeaseAction) -> Vec<LeaseAction> {
        let LeaseAction::Read(read) = action else { return Vec::new() };
        let find_leased = |id| self.directories.find_directory(id).filter(|it| it.entry.is_some());
        let is_in_use = |id| find_leased(id).is_some_and(|it| now - it.used_at < MAX_WALK_PAUSE);
        let adjacent = self.directories.find_adjacent_directories(read.directory);
        let following = adjacent.filter(|(previous, _)| is_in_use(*previous)).map(|it| it.1);
        let missing = (following.into_iter().flatten().take(PREFETCHED_DIRECTORY_COUNT))
            .filter(|&node_id| find_leased(node_id).is_none());
        let requests = missing.filter_map(|node_id| match self.request_page(now, node_id, None) {
            Miss::Request(action) => Some(action),
            Miss::Unleased => None,
        });
        requests.collect()
    }

    /// Returns the directory of the cached file `node_id`, and up to `count` children that follow it.
    pub(super) fn list_siblings(
        &self,
        node_id: NodeId,
        count: usize,
    ) -> Option<(NodeId, Vec<Arc<Child>>)> {
        let (parent, name) = self.directories.find_location(node_id)?;
        let children = self.directories.find_directory(parent)?.iter_children(name);
        Some((parent, children.take(count).map(|(_, child)| child.clone()).collect()))
    }

    /// Returns a number that changes when the lease on the directory `node_id` is recalled or evicted.
    pub(super) fn find_lease_number(&self, node_id: NodeId) -> Option<u64> {
        Some(self.directories.find_directory(node_id)?.lease_number)
    }

    /// Returns the number of the lease on the anchor of `path`, if `path` has no entry.
    pub fn find_lease_of_absent_name(
        &mut self,
        now: BootTime,
        path: &VolumePath,
    ) -> Result<Option<u64>, Miss> {
        let is_absent = self.find_child(now, path)?.is_none();
        Ok(self.find_lease_number(path.anchor()).filter(|_| is_absent))
    }

    fn find_directory_entry(&mut self, now: BootTime, node_id: NodeId) -> Result<Entry, Miss> {
        self.directories.mark_used(now, node_id);
        match self.directories.find_directory(node_id).and_then(|it| it.entry.clone()) {
            Some(entry) => self.check_session(now).map(|()| entry),
            None => Err(self.request_page(now, node_id, None)),
        }
    }

    fn check_session(&self, now: BootTime) -> Result<(), Miss> {
        if now < self.expiry { Ok(()) } else { Err(Miss::Request(LeaseAction::Renew)) }
    }

    fn request_page(&self, now: BootTime, directory: NodeId, name: Option<&str>) -> Miss {
        // The page would lack what a running write can change.
        let is_affected = |target: &Target| match target {
            Target::Name(id, written_name) => {
                *id == directory && name.is_none_or(|it| it == written_name)
            }
            Target::Node(id) => *id == directory && name.is_none(),
        };
        match self.running_writes.values().flat_map(|write| &write.targets).any(is_affected) {
            true => Miss::Unleased,
            false => self.request_read(now, self.directories.build_read(directory, name)),
        }
    }

    fn request_read(&self, now: BootTime, read: Option<DirectoryRead>) -> Miss {
        let is_refused = |id| self.refusals.get(&id).is_some_and(|end| now < *end);
        let read =
            read.filter(|read| !read.directory.is_in_snapshot() && !is_refused(read.directory));
        read.map_or(Miss::Unleased, |read| Miss::Request(LeaseAction::Read(read)))
    }
}

impl Child {
    /// Returns what opens this file, if its page has that and is recent.
    pub fn build_opened(&self, now: BootTime) -> Option<Opened> {
        match &self.content {
            LeasedChild::Opened(opened) if now - self.requested_at < MAX_CAPABILITY_AGE => {
                Some(Opened { capability: self.capability.clone(), ..opened.clone() })
            }
            _ => None,
        }
    }
}
