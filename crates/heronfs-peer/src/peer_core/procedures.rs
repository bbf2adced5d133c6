//! The lookups and index calls that a peer makes for itself, and the lookups that it relays.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::control::{Answer, CallError, Location, Request, Response, Subject};
use heronfs_proto::index::{Consistency, IndexRequest, IndexResponse, Query};
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BootTime, Contact, RingContact, RingKey, VolumeId};
use heronfs_replica::IndexCheck;
use heronfs_ring::View;
use heronfs_routing::{
    CallId, CallSet, Group, IndexCall, Lookup, Output, Procedure, Relay, RelayMode, Router,
};

use super::index_checks::build_request;
use super::{PeerOutput, RequestToken};

/// A lookup or an index call fails after this long.
const PROCEDURE_TIMEOUT: Duration = Duration::from_secs(3);
/// A leader continues with the candidates that it knows if a list takes longer than this.
const LIST_TIMEOUT: Duration = Duration::from_millis(250);
/// Beyond this many subjects, a lookup is answered without a relay.
const MAX_RELAY_COUNT: usize = 512;
/// Further queries about deletions are queued. Each input of the core visits every running task.
const MAX_DELETION_CHECK_COUNT: usize = 16;

/// The outcome of a procedure.
#[derive(Debug)]
pub(super) enum Completion {
    /// The swarm or the voters of a key; empty if the lookup failed.
    Peers(LookupUser, RingKey, Vec<RingContact>),
    /// The index peers around the key of a group; empty if the call failed.
    IndexPeers(RingKey, Vec<Arc<PeerInfo>>),
    /// A holder's question, and the response if there was one.
    Index(IndexCheck, Option<IndexResponse>),
    /// The arguments of [`Procedures::check_deletion`], and the response if there was one.
    Deletion {
        volume_id: VolumeId,
        request_time: Option<BootTime>,
        response: Option<IndexResponse>,
    },
    /// Whether the root group has answered a linearizable read.
    Root { is_available: bool },
}

/// The purpose of a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LookupUser {
    /// The swarm at which a guest holder registers.
    Replica,
    /// The swarm at which a guest voter registers.
    VoterRegistration,
    /// The candidates for the voters of a group.
    IndexSwarm,
    /// The registered voters of a group.
    IndexVoters,
    /// The present address of a silent voter.
    IndexAddress,
}

#[derive(Debug)]
enum Task {
    Lookup(LookupUser, RingKey, Box<Lookup>),
    Index(IndexCheck, Box<IndexCall>),
    Deletion(VolumeId, Option<BootTime>, Box<IndexCall>),
    Root(Box<IndexCall>),
    List(RingKey, Box<ListCall>),
    Relay((Subject, RelayMode), Box<Relay>),
}

/// One [`Request::ListIndexPeers`].
#[derive(Debug)]
struct ListCall {
    calls: CallSet<Vec<Arc<PeerInfo>>>,
    deadline: BootTime,
}

impl Procedure for ListCall {
    type Outcome = Vec<Arc<PeerInfo>>;

    fn handle_response(&mut self, _: BootTime, id: CallId, result: Result<Response, CallError>) {
        self.calls.complete_call(id);
        self.calls.finish(if let Ok(Response::IndexPeers(peers)) = result {
            peers
        } else {
            Vec::new()
        });
    }

    fn handle_timeout(&mut self, now: BootTime) {
        if self.deadline <= now {
            self.calls.finish(Vec::new());
        }
    }

    fn poll_timeout(&self) -> Option<BootTime> {
        (!self.calls.is_finished()).then_some(self.deadline)
    }

    fn poll_output(&mut self) -> Option<Output<Self::Outcome>> {
        self.calls.poll_output()
    }
}

/// The running procedures. Each user bounds its own number of them.
#[derive(Debug)]
pub(super) struct Procedures {
    router: Router,
    tasks: BTreeMap<u64, Task>,
    task_ids: BTreeMap<CallId, u64>,
    /// The requests that wait for each running relay.
    relay_callers: BTreeMap<(Subject, RelayMode), Vec<RequestToken>>,
    /// The arguments of the deletion checks that have not started, oldest first.
    queued_checks: VecDeque<(VolumeId, Option<BootTime>)>,
    /// The volume of each queued or running check, and whether the check is linearizable.
    pending_checks: BTreeSet<(VolumeId, bool)>,
    next_task_id: u64,
    /// The tasks that may have outputs.
    ready_ids: Vec<u64>,
}

impl Procedures {
    pub(super) fn new(local: Contact) -> Self {
        Self {
            router: Router::with_local_relay(local),
            tasks: BTreeMap::new(),
            task_ids: BTreeMap::new(),
            relay_callers: BTreeMap::new(),
            queued_checks: VecDeque::new(),
            pending_checks: BTreeSet::new(),
            next_task_id: 0,
            ready_ids: Vec::new(),
        }
    }

    pub(super) fn start_lookup(
        &mut self,
        now: BootTime,
        view: &View,
        user: LookupUser,
        key: RingKey,
    ) {
        self.add_contacts(now, view, key);
        let subject = match user {
            LookupUser::IndexVoters => Subject::Voters(key),
            LookupUser::IndexAddress => Subject::Peer(key),
            LookupUser::IndexSwarm | LookupUser::VoterRegistration => Subject::IndexSwarm(key),
            LookupUser::Replica => Subject::Swarm(key),
        };
        let lookup = match user {
            // One storage peer must not keep a guest from its swarm.
            LookupUser::Replica => {
                Lookup::with_answer_count(now, &self.router, subject, PROCEDURE_TIMEOUT, 2)
            }
            _ => Lookup::without_relay(now, &self.router, subject, PROCEDURE_TIMEOUT),
        };
        self.insert_task(Task::Lookup(user, key, lookup.into()));
    }

    pub(super) fn add_index_peers(&self, now: BootTime, contacts: &[Contact]) {
        self.router.add_index_peers(now, contacts);
    }

    /// Asks `nearest`, the index peer that is nearest to `group`, for the index peers around it.
    pub(super) fn request_index_peers(&mut self, now: BootTime, group: RingKey, nearest: Contact) {
        let mut calls = CallSet::new(&self.router);
        calls.start_call(now, nearest.into(), Request::ListIndexPeers);
        self.insert_task(Task::List(
            group,
            ListCall { calls, deadline: now + LIST_TIMEOUT }.into(),
        ));
    }

    /// Sends `check` to the index of its volume.
    pub(super) fn check_index(&mut self, now: BootTime, view: &View, check: IndexCheck) {
        let (group, request) = (Group::from(check.get_volume_id()), build_request(&check));
        self.add_contacts(now, view, group.ring_key());
        let call = IndexCall::new(now, &self.router, group, request, PROCEDURE_TIMEOUT);
        self.insert_task(Task::Index(check, call.into()));
    }

    /// Makes the next calls to `group` start at `voters`.
    pub(super) fn set_voters(&self, now: BootTime, group: RingKey, voters: Vec<Contact>) {
        self.router.set_voters(now, group, voters);
    }

    /// Asks the root group whether `volume_id` is deleted, unless such a query is pending. With the
    /// `request_time` of an `IndexOutput::ConfirmVolume`, a negative answer is reported too.
    pub(super) fn check_deletion(
        &mut self,
        now: BootTime,
        view: &View,
        volume_id: VolumeId,
        request_time: Option<BootTime>,
    ) {
        if self.pending_checks.insert((volume_id, request_time.is_some())) {
            self.queued_checks.push_back((volume_id, request_time));
            self.start_queued_check(now, view);
        }
    }

    /// Starts the next deletion check, unless too many are running.
    pub(super) fn start_queued_check(&mut self, now: BootTime, view: &View) {
        let running_count = self.pending_checks.len() - self.queued_checks.len();
        let Some((volume_id, request_time)) =
            self.queued_checks.pop_front_if(|_| running_count < MAX_DELETION_CHECK_COUNT)
        else {
            return;
        };
        self.add_contacts(now, view, RingKey::root_group());
        // The volume was closed for good before its deletion was proposed, so any voter may report
        // the deletion. Only a linearizable read proves that there was none.
        let consistency =
            request_time.map_or(Consistency::Tentative, |_| Consistency::Linearizable);
        let request =
            IndexRequest::Query { query: Query::GetDeletedVolume(volume_id), consistency };
        let call = IndexCall::new(now, &self.router, Group::Root, request, PROCEDURE_TIMEOUT);
        self.insert_task(Task::Deletion(volume_id, request_time, call.into()));
    }

    /// Asks whether the root group works.
    pub(super) fn check_root(&mut self, now: BootTime, view: &View) {
        self.add_contacts(now, view, RingKey::root_group());
        let request = IndexRequest::from_query(Query::GetSequence);
        let call = IndexCall::new(now, &self.router, Group::Root, request, PROCEDURE_TIMEOUT);
        self.insert_task(Task::Root(call.into()));
    }

    pub(super) fn has_capacity_for_relay(&self) -> bool {
        self.relay_callers.len() < MAX_RELAY_COUNT
    }

    /// Forwards the lookup of the request `token`, which `location` does not answer. Concurrent
    /// equal requests share a relay.
    pub(super) fn relay_lookup(
        &mut self,
        now: BootTime,
        token: RequestToken,
        subject: Subject,
        mode: RelayMode,
        location: Location,
    ) {
        let tokens = self.relay_callers.entry((subject, mode)).or_default();
        tokens.push(token);
        if tokens.len() == 1 {
            let relay = Relay::new(now, &self.router, subject, mode, location);
            self.insert_task(Task::Relay((subject, mode), relay.into()));
        }
    }

    fn add_contacts(&self, now: BootTime, view: &View, key: RingKey) {
        let local = view.local().contact;
        let nearest = view.list_nearest(key).into_iter().map(|peer| peer.contact);
        self.router.add_contacts(now, nearest.chain([local]));
    }

    fn insert_task(&mut self, task: Task) {
        self.next_task_id += 1;
        self.tasks.insert(self.next_task_id, task);
        self.ready_ids.push(self.next_task_id);
    }

    pub(super) fn handle_response(
        &mut self,
        now: BootTime,
        call_id: CallId,
        result: Result<Response, CallError>,
    ) {
        let Some(task_id) = self.task_ids.remove(&call_id) else { return };
        match self.tasks.get_mut(&task_id) {
            Some(Task::Lookup(.., lookup)) => lookup.handle_response(now, call_id, result),
            Some(Task::Index(_, call) | Task::Deletion(.., call) | Task::Root(call)) => {
                call.handle_response(now, call_id, result)
            }
            Some(Task::List(_, call)) => call.handle_response(now, call_id, result),
            Some(Task::Relay(_, relay)) => relay.handle_response(now, call_id, result),
            None => return,
        }
        self.ready_ids.push(task_id);
    }

    pub(super) fn handle_timeout(&mut self, now: BootTime) {
        for (task_id, task) in &mut self.tasks {
            if task.poll_timeout().is_some_and(|deadline| deadline <= now) {
                match task {
                    Task::Lookup(.., lookup) => lookup.handle_timeout(now),
                    Task::Index(_, call) | Task::Deletion(.., call) | Task::Root(call) => {
                        call.handle_timeout(now)
                    }
                    Task::List(_, call) => call.handle_timeout(now),
                    Task::Relay(_, relay) => relay.handle_timeout(now),
                }
                self.ready_ids.push(*task_id);
            }
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<BootTime> {
        self.tasks.values().filter_map(Task::poll_timeout).min()
    }

    /// Appends calls and cancellations to `outputs` until a procedure finishes.
    pub(super) fn poll_completion(
        &mut self,
        outputs: &mut impl Extend<PeerOutput>,
    ) -> Option<Completion> {
        while let Some(task_id) = self.ready_ids.pop() {
            let task_ids = &mut self.task_ids;
            let completion = match self.tasks.get_mut(&task_id) {
                Some(Task::Lookup(user, key, lookup)) => {
                    drain_outputs(&mut **lookup, task_id, task_ids, outputs).map(|answer| {
                        let contacts = match answer {
                            Ok(Answer::Peers(contacts)) => contacts.into_iter(),
                            _ => Vec::new().into_iter(),
                        };
                        let peers =
                            contacts.map(|it| lookup.extra_positions().describe_contact(it));
                        Completion::Peers(*user, *key, peers.collect())
                    })
                }
                Some(Task::Index(check, call)) => {
                    drain_outputs(&mut **call, task_id, task_ids, outputs)
                        .map(|result| Completion::Index(check.clone(), result.ok()))
                }
                Some(&mut Task::Deletion(volume_id, request_time, ref mut call)) => {
                    drain_outputs(&mut **call, task_id, task_ids, outputs).map(|result| {
                        self.pending_checks.remove(&(volume_id, request_time.is_some()));
                        Completion::Deletion { volume_id, request_time, response: result.ok() }
                    })
                }
                Some(Task::Root(call)) => drain_outputs(&mut **call, task_id, task_ids, outputs)
                    .map(|result| Completion::Root {
                        is_available: result.is_ok_and(|it| it.result.is_ok()),
                    }),
                Some(Task::List(group, call)) => {
                    drain_outputs(&mut **call, task_id, task_ids, outputs)
                        .map(|peers| Completion::IndexPeers(*group, peers))
                }
                Some(Task::Relay(key, relay)) => {
                    if let Some(location) = drain_outputs(&mut **relay, task_id, task_ids, outputs)
                    {
                        let tokens = self.relay_callers.remove(key).into_iter().flatten();
                        let reply = Response::Location(location);
                        outputs.extend(tokens.map(|token| PeerOutput::Reply(token, reply.clone())));
                        self.tasks.remove(&task_id);
                    }
                    None
                }
                None => None,
            };
            if completion.is_some() {
                self.tasks.remove(&task_id);
                return completion;
            }
        }
        None
    }
}

impl Task {
    fn poll_timeout(&self) -> Option<BootTime> {
        match self {
            Self::Lookup(.., lookup) => lookup.poll_timeout(),
            Self::Index(_, call) | Self::Deletion(.., call) | Self::Root(call) => {
                call.poll_timeout()
            }
            Self::List(_, call) => call.poll_timeout(),
            Self::Relay(_, relay) => relay.poll_timeout(),
        }
    }
}

fn drain_outputs<P: Procedure>(
    procedure: &mut P,
    task_id: u64,
    task_ids: &mut BTreeMap<CallId, u64>,
    outputs: &mut impl Extend<PeerOutput>,
) -> Option<P::Outcome> {
    loop {
        outputs.extend([match procedure.poll_output()? {
            Output::Call { call_id, target, request } => {
                task_ids.insert(call_id, task_id);
                PeerOutput::Call(call_id, target, request)
            }
            Output::Cancel(call_id) => {
                task_ids.remove(&call_id);
                PeerOutput::CancelCall(call_id)
            }
            Output::Finished(outcome) => return Some(outcome),
        }]);
    }
}
