//! Drives a [`LeaseHolder`] for each volume: its requests, and the task that receives its recalls.

use std::collections::HashMap;
use std::time::Duration;

use heronfs_proto::control::{Request, Response};
use heronfs_proto::index::{
    IndexError, IndexRequest, IndexResponse, LEASE_SESSION_DURATION, LEASE_WAIT_DURATION,
    LeaseAction, LeaseHolderId, Mutation, NodeId, Outcome, Query, Reply,
};
use heronfs_proto::path::Name;
use heronfs_proto::{BootTime, FeatureLevel, RingKey};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::holder::{LeaseHolder, Miss, OwnWrite, SentRequest};
use crate::{Client, Group};

/// A session is suspended once no lookup has used it for this long. A holder that dies later delays
/// no writer.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A lookup waits this much longer than a hedge for leases, and then sends an ordinary query.
const MAX_LOOKUP_DELAY: Duration = Duration::from_millis(50);
/// A lookup needs at most a renewal, its directory, a subdirectory, and a concurrent lookup's page.
const MAX_REQUESTS_PER_LOOKUP: usize = 4;
const MAX_RUNNING_REQUEST_COUNT: usize = 24;
/// After a request without a reply, lookups send none for this long.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The interval between requests for recalls that renew nothing.
const WATCH_RETRY_DELAY: Duration = Duration::from_millis(20);

/// The sessions of one client.
#[derive(Default)]
pub(super) struct Sessions {
    pub is_enabled: bool,
    volumes: HashMap<Name, Session>,
    pub closing: CancellationToken,
}

struct Session {
    holder: LeaseHolder,
    /// The running reads by directory, and the renewal. Each channel closes with its request.
    requests: HashMap<Option<NodeId>, watch::Receiver<()>>,
    used_at: BootTime,
    retry_at: BootTime,
    is_watching: bool,
    /// The index, among the known voters, of the one that passes on the recalls. The leader is first.
    voter_index: usize,
}

/// Ends the holder's ID if it is dropped without the results of its write.
pub(crate) struct WriteGuard<'a> {
    client: &'a Client,
    volume: &'a Name,
    write: Option<OwnWrite>,
}

impl WriteGuard<'_> {
    pub fn get_nonce(&self) -> u128 {
        self.write.as_ref().expect("the write is running").nonce
    }

    pub fn finish(mut self, results: &[Result<Outcome, IndexError>]) {
        let write = self.write.take().expect("the write is running");
        self.client.use_session(self.volume, |now, it| it.holder.finish_write(now, write, results));
    }
}

impl Drop for WriteGuard<'_> {
    fn drop(&mut self) {
        if let Some(write) = self.write.take() {
            let holder_id = LeaseHolderId(rand::random());
            self.client.use_session(self.volume, |_, it| it.holder.abandon_write(write, holder_id));
        }
    }
}

impl Client {
    /// Calls `step` with the time, which is read under the lock, so that it follows every reply.
    fn use_session<T>(&self, volume: &Name, step: impl FnOnce(BootTime, &mut Session) -> T) -> T {
        let volumes = &mut self.lock_leases().sessions.volumes;
        if !volumes.contains_key(volume) {
            let session = Session {
                holder: LeaseHolder::new(
                    LeaseHolderId(rand::random()),
                    self.parameters().chunk_size,
                ),
                requests: HashMap::new(),
                used_at: BootTime::ZERO,
                retry_at: BootTime::ZERO,
                is_watching: false,
                voter_index: 0,
            };
            volumes.insert(volume.clone(), session);
        }
        step(BootTime::now(), volumes.get_mut(volume).expect("the session exists"))
    }

    /// Returns whether leases are used in `volume`: only once the index has answered there, so that
    /// names of volumes that do not exist take no memory.
    fn uses_leases(&self, volume: &Name) -> bool {
        {
            let Sessions { is_enabled, volumes, closing } = &self.lock_leases().sessions;
            if !is_enabled || closing.is_cancelled() || volumes.contains_key(volume) {
                return *is_enabled && !closing.is_cancelled();
            }
        }
        self.network().get_feature_level() >= FeatureLevel::LEVEL_3
            && self.router().get_sequence(BootTime::now(), get_key(volume), Duration::MAX).is_some()
    }

    /// Precedes a request with `mutations`. Without a guard, the request needs a random nonce.
    pub(crate) fn start_own_write<'a>(
        &'a self,
        group: &'a Group,
        mutations: &[Mutation],
    ) -> Option<WriteGuard<'a>> {
        let Group::Volume(volume) = group else { return None };
        let start_write = || self.use_session(volume, |_, it| it.holder.start_write(mutations));
        let write = self.uses_leases(volume).then(start_write)??;
        Some(WriteGuard { client: self, volume, write: Some(write) })
    }

    /// Returns the answer of `find` and its time, if the holder has it now.
    pub(crate) fn peek_leases<T>(
        &self,
        volume: &Name,
        find: impl FnOnce(&mut LeaseHolder, BootTime) -> Result<T, Miss>,
    ) -> Option<T> {
        let step = |now, session: &mut Session| {
            session.used_at = now;
            find(&mut session.holder, now).ok()
        };
        self.uses_leases(volume).then(|| self.use_session(volume, step))?
    }

    /// Returns the answer of `find`, or `None` if an ordinary query must give it. It requests the missing
    /// leases, and waits for them briefly if it `may_wait`.
    pub(crate) async fn search_leases<T>(
        &self,
        volume: &Name,
        may_wait: bool,
        find: impl Fn(&mut LeaseHolder, BootTime) -> Result<T, Miss>,
    ) -> Option<T> {
        let mut deadline = None;
        for request_count in (0..).take_while(|_| self.uses_leases(volume)) {
            let result = self.use_session(volume, |now, session| {
                session.used_at = now;
                find(&mut session.holder, now).map_err(|miss| match miss {
                    Miss::Request(action) if request_count < MAX_REQUESTS_PER_LOOKUP => {
                        let prefetches = session.holder.list_prefetches(now, &action);
                        let request = self.start_request(now, volume, session, action);
                        // The other half is for lookups.
                        let free_count =
                            (MAX_RUNNING_REQUEST_COUNT / 2).saturating_sub(session.requests.len());
                        for action in prefetches.into_iter().take(free_count) {
                            self.start_request(now, volume, session, action);
                        }
                        request
                    }
                    _ => None,
                })
            });
            let mut request = match result {
                Ok(answer) => return Some(answer),
                Err(request) => request.filter(|_| may_wait)?,
            };
            let deadline = *deadline.get_or_insert_with(|| {
                let delay = MAX_LOOKUP_DELAY + self.router().get_index_read_hedge_delay();
                tokio::time::Instant::now() + delay
            });
            let _ = tokio::time::timeout_at(deadline, request.changed()).await.ok()?;
        }
        None
    }

    /// Returns a channel that closes with the request for `action`, or with one for the same directory.
    fn start_request(
        &self,
        now: BootTime,
        volume: &Name,
        session: &mut Session,
        action: LeaseAction,
    ) -> Option<watch::Receiver<()>> {
        let key = if let LeaseAction::Read(read) = &action { Some(read.directory) } else { None };
        if now < session.retry_at || session.requests.len() >= MAX_RUNNING_REQUEST_COUNT {
            return None;
        }
        let receiver = session.requests.entry(key).or_insert_with(|| {
            let ((sender, receiver), sent) =
                (watch::channel(()), session.holder.start_request(now, action));
            let (client, volume) = (self.with_timeout(LEASE_SESSION_DURATION), volume.clone());
            tokio::spawn(async move {
                client.run_request(&volume, key, sent).await;
                drop(sender);
            });
            receiver
        });
        Some(receiver.clone())
    }

    async fn run_request(&self, volume: &Name, key: Option<NodeId>, sent: SentRequest) {
        let result = self.query(volume, Query::Lease(sent.request.clone())).await;
        let was_watching = self.use_session(volume, |now, session| {
            session.requests.remove(&key);
            match result {
                Ok(Reply::Lease(reply)) => {
                    if !reply.is_renewed && reply.position.is_some() {
                        session.retry_at = now + RETRY_DELAY;
                    }
                    session.holder.handle_reply(now, &sent, reply)
                }
                _ => session.retry_at = now + RETRY_DELAY,
            }
            std::mem::replace(&mut session.is_watching, true)
        });
        if !was_watching {
            self.spawn_cleanup(self.clone().watch_recalls(volume.clone()));
        }
    }

    /// Receives recalls and renews the session while it is in use, and then suspends it.
    async fn watch_recalls(self, volume: Name) {
        let closing = self.lock_leases().sessions.closing.clone();
        loop {
            let sent = self.use_session(&volume, |now, session| {
                let is_used = now - session.used_at < IDLE_TIMEOUT && session.holder.has_session();
                session.is_watching = is_used && !closing.is_cancelled();
                let action = match session.is_watching {
                    true => session.holder.select_watch_action(now),
                    false => LeaseAction::Suspend,
                };
                session.holder.start_request(now, action)
            });
            if sent.request.action == LeaseAction::Suspend {
                self.call_voter(&volume, &sent).await;
                return;
            }
            if closing.run_until_cancelled(self.call_voter(&volume, &sent)).await == Some(false) {
                tokio::time::sleep(WATCH_RETRY_DELAY).await;
            }
        }
    }

    /// Sends `sent` to one voter, without a hedge, because the leader may delay the reply. Returns
    /// whether that has a renewal or a recall.
    async fn call_voter(&self, volume: &Name, sent: &SentRequest) -> bool {
        let (group, timeout) = (get_key(volume), 2 * LEASE_WAIT_DURATION);
        let (voters, index) =
            (self.router().list_voters(group), self.use_session(volume, |_, it| it.voter_index));
        let Some(&voter) = voters.get(index % voters.len().max(1)) else { return false };
        let request = IndexRequest::from_query(Query::Lease(sent.request.clone()));
        let request = Request::Index { group, request, timeout };
        let result = self.with_timeout(timeout).call_peer(voter, request).await;
        self.use_session(volume, |now, session| match result {
            Ok(Response::Index(IndexResponse { result: Ok(Reply::Lease(reply)), .. })) => {
                let is_useful = reply.is_renewed || !reply.recalls.is_empty();
                session.holder.handle_reply(now, sent, reply);
                is_useful
            }
            _ => {
                session.voter_index = index + 1;
                false
            }
        })
    }
}

fn get_key(volume: &Name) -> RingKey {
    Group::from(volume).ring_key()
}
