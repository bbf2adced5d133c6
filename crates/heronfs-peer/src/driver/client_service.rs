//! The client thread: it serves the calls of clients, so that probes and Raft messages never wait
//! behind them.
//!
//! An index request goes straight to the index thread, once that has a free slot. Until then the
//! pool stops reading, so an overload queues at the clients and costs this peer nothing.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use heronfs_net::{CallDriver, ControlEvent, ControlPool, Network, Responder};
use heronfs_proto::control::{Answer, GroupQuery, Request, Response, Subject};
use heronfs_proto::index::{IndexRequest, IndexResponse};
use heronfs_proto::{BootTime, Identity, PeerId, RingKey, Role};
use heronfs_routing::{IndexCall, Lookup, Router};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};

use super::index_queue::{ClientQueue, ClientReplies, build_refusal};

/// Beyond this many relayed queries, a client is told to ask a voter itself.
const MAX_RELAYED_QUERY_COUNT: usize = 4096;
/// A relayed query ends after this long, also if its client has exited.
const MAX_RELAY_TIMEOUT: Duration = Duration::from_secs(5);

/// Serves the connections of users and administrators, and those on which peers relay for them.
pub(super) struct ClientService {
    pool: ControlPool,
    /// The routes that the processes of this host, and the clients of a seed, share.
    router: Router,
    index_queue: Arc<ClientQueue>,
    /// The callers whose requests the index thread has, by reply token.
    callers: Mutex<HashMap<u64, (Identity, Responder)>>,
    relay_permits: Semaphore,
}

impl ClientService {
    /// `bound_address` is where this peer listens. It resolves the lookups of relayed queries.
    pub(super) fn new(
        pool: ControlPool,
        index_queue: Arc<ClientQueue>,
        mut bound_address: SocketAddr,
    ) -> Arc<Self> {
        if bound_address.ip().is_unspecified() {
            bound_address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        Arc::new(Self {
            pool,
            router: Router::with_rotation(vec![bound_address], rand::random::<u32>() as usize),
            index_queue,
            callers: Mutex::default(),
            relay_permits: Semaphore::new(MAX_RELAYED_QUERY_COUNT),
        })
    }

    /// Returns the connections and the routes that serve the processes of this host.
    pub(super) fn share_routes(&self) -> (ControlPool, Router) {
        (self.pool.clone(), self.router.clone())
    }

    /// Serves the index requests in `events`, and passes the other requests to `core_events`.
    pub(super) async fn dispatch_requests(
        self: Arc<Self>,
        mut events: mpsc::Receiver<ControlEvent>,
        core_events: mpsc::Sender<ControlEvent>,
    ) {
        while let Some(event) = events.recv().await {
            let ControlEvent::Request { identity, remote_address, request, responder } = event
            else {
                continue;
            };
            match request {
                Request::Index { group, request, .. } => {
                    self.submit_request(identity.clone(), identity, group, request, responder)
                        .await;
                }
                Request::DelegatedQuery { caller, query } => {
                    if let Err(cause) = self.check_delegation(&identity, &caller) {
                        responder.reply(Response::Denied(cause));
                        continue;
                    }
                    self.submit_request(identity, caller, query.group, query.into(), responder)
                        .await;
                }
                // Only a client of release 0.2.0 sends one to a storage peer. It then asks a voter.
                Request::RelayQuery(_) if self.pool.network().identity().is_storage_peer() => {
                    responder.reply(Response::Failed("a storage peer relays no query".to_owned()));
                }
                Request::RelayQuery(query) => {
                    tokio::spawn(self.clone().relay_query(identity, query, responder));
                }
                Request::RelayConfirmation(holder_id, segment_ids) => {
                    let request = Request::ConfirmCopies(segment_ids);
                    tokio::spawn(self.clone().relay_confirmation(holder_id, request, responder));
                }
                Request::RelayComparison(holder_id, digests) => {
                    let request = Request::CompareCopies(digests);
                    tokio::spawn(self.clone().relay_confirmation(holder_id, request, responder));
                }
                request => {
                    let event =
                        ControlEvent::Request { identity, remote_address, request, responder };
                    // An error means that the peer is exiting.
                    let _ = core_events.send(event).await;
                }
            }
        }
    }

    /// Signs and sends the replies of the index thread.
    pub(super) async fn send_replies(self: Arc<Self>, mut replies: ClientReplies) {
        while let Some((token, mut response)) = replies.recv().await {
            let caller = self.callers.lock().remove(&token);
            if let Some((identity, responder)) = caller
                && !responder.is_expired()
            {
                if let Response::Index(response) = &mut response {
                    sign_capability(self.pool.network(), &identity, response);
                }
                responder.reply(response);
            }
        }
    }

    /// The relaying peer may not know of a revocation yet, so the voter checks it again.
    fn check_delegation(&self, remote: &Identity, caller: &Identity) -> Result<(), String> {
        if !remote.is_index_peer() {
            Err(format!("credential {:?} may not query for another credential", remote.name))
        } else if self.pool.network().is_revoked(&caller.name) {
            Err(format!("credential {:?} is revoked", caller.name))
        } else {
            Ok(())
        }
    }

    /// Gives `request` to the index, which authorizes `caller`. A capability is for `remote`, the
    /// identity of the connection.
    async fn submit_request(
        &self,
        remote: Identity,
        caller: Identity,
        group: RingKey,
        request: IndexRequest,
        responder: Responder,
    ) {
        match self.index_queue.reserve_slot(&request).await {
            Ok(_) if responder.is_expired() => {
                let error = build_refusal(&request, "the request's timeout has expired");
                responder.reply(Response::Index(error.into()));
            }
            Ok(slot) => {
                self.callers.lock().insert(slot.token, (remote, responder));
                slot.send_request(caller, group, request);
            }
            Err(error) => responder.reply(Response::Index(error.into())),
        }
    }

    /// The ring gives the holder's address, so a client cannot make this peer dial any other.
    async fn relay_confirmation(
        self: Arc<Self>,
        holder_id: PeerId,
        request: Request,
        responder: Responder,
    ) {
        let confirm_copies = async {
            let _permit = self.relay_permits.try_acquire().ok()?;
            let subject = Subject::Peer(holder_id.ring_key());
            let lookup = Lookup::new(BootTime::now(), &self.router, subject, MAX_RELAY_TIMEOUT);
            let answer = CallDriver::new(&self.pool, &self.router).run_procedure(lookup).await;
            let Ok(Answer::Peers(peers)) = answer else { return None };
            let holder = peers.into_iter().find(|peer| peer.peer_id == holder_id)?;
            CallDriver::new(&self.pool, &self.router).confirm_copies(holder, request).await.ok()
        };
        let response = tokio::time::timeout(MAX_RELAY_TIMEOUT, confirm_copies).await.ok().flatten();
        let describe_failure = || Response::Failed(format!("peer {holder_id} did not answer"));
        responder.reply(response.unwrap_or_else(describe_failure));
    }

    /// Sends `query` to a voter as a new request, so it is as linearizable as the client's own.
    async fn relay_query(
        self: Arc<Self>,
        caller: Identity,
        query: GroupQuery,
        responder: Responder,
    ) {
        let Ok(_permit) = self.relay_permits.try_acquire() else {
            let cause = format!("the peer is relaying {MAX_RELAYED_QUERY_COUNT} queries");
            return responder.reply(Response::Failed(cause));
        };
        if responder.is_expired() {
            return;
        }
        let (group, timeout) = (query.group, query.timeout.min(MAX_RELAY_TIMEOUT));
        let query = GroupQuery { timeout, ..query };
        let call = IndexCall::for_caller(BootTime::now(), &self.router, caller.clone(), query);
        responder.reply(
            match CallDriver::new(&self.pool, &self.router).run_procedure(call).await {
                Ok(mut response) => {
                    sign_capability(self.pool.network(), &caller, &mut response);
                    Response::Relayed { response, voters: self.router.list_voters(group) }
                }
                Err(error) => Response::Failed(error.to_string()),
            },
        );
    }
}

/// Issues to `holder` the capability that `response` grants, if any. A peer only relays the
/// response, and needs the draft to sign it for its own client.
pub(super) fn sign_capability(network: &Network, holder: &Identity, response: &mut IndexResponse) {
    if holder.role != Role::Peer
        && let Some((capability, terms)) = response.get_capability_mut()
    {
        *capability = network.issue_capability(holder, &terms);
    }
}
