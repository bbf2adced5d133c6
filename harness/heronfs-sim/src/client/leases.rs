//! A client's directory leases: the product's [`LeaseHolder`], driven as the library drives it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use heronfs_client::Result;
use heronfs_client::sequence::{Copies, LeaseHolder, Miss, MutateCall, MutationResults};
use heronfs_proto::BootTime;
use heronfs_proto::control::{Request, Response};
use heronfs_proto::index::{
    IndexRequest, IndexResponse, LEASE_SESSION_DURATION, LEASE_WAIT_DURATION, LeaseAction,
    LeaseHolderId, Mutation, Outcome, Query, Reply,
};
use heronfs_proto::path::Name;
use heronfs_routing::{Group, IndexCall};
use rand::RngExt;

use super::ClientIo;

const MAX_REQUESTS_PER_LOOKUP: usize = 4;
const WATCH_RETRY_DELAY: Duration = Duration::from_millis(20);

/// The leases that the operations of one client share in one volume.
#[derive(Clone)]
pub struct SharedLeases {
    volume: Name,
    holder: Rc<RefCell<LeaseHolder>>,
    /// While it is set, the session is suspended.
    pub is_idle: Rc<Cell<bool>>,
}

impl SharedLeases {
    /// Creates the holder `holder_id`, which has no session.
    pub fn new(volume: Name, holder_id: u64, chunk_size: heronfs_proto::ChunkSize) -> Self {
        let holder = LeaseHolder::new(LeaseHolderId(holder_id), chunk_size);
        Self { volume, holder: Rc::new(holder.into()), is_idle: Rc::default() }
    }

    /// Returns the answer of `find` at the time of the return, after the requests that it needs.
    pub async fn search_leases<T>(
        &self,
        io: &ClientIo,
        find: impl Fn(&mut LeaseHolder, BootTime) -> Result<T, Miss>,
    ) -> Option<T> {
        for _ in 0..MAX_REQUESTS_PER_LOOKUP {
            let result = find(&mut self.holder.borrow_mut(), io.now());
            let Err(Miss::Request(action)) = result else { return result.ok() };
            let prefetches = self.holder.borrow().list_prefetches(io.now(), &action);
            for action in [action].into_iter().chain(prefetches) {
                self.send_request(io, action).await?;
            }
        }
        None
    }

    async fn send_request(&self, io: &ClientIo, action: LeaseAction) -> Option<()> {
        let sent = self.holder.borrow_mut().start_request(io.now(), action);
        let request = IndexRequest::from_query(Query::Lease(sent.request.clone()));
        let group = Group::from(&self.volume);
        let call = IndexCall::new(io.now(), &io.router, group, request, LEASE_SESSION_DURATION);
        let Ok(Reply::Lease(reply)) = io.run_procedure(call).await.ok()?.result else {
            return None;
        };
        self.holder.borrow_mut().handle_reply(io.now(), &sent, reply);
        Some(())
    }

    /// Returns the answer of `find` if it needs no request.
    pub fn peek_leases<T>(
        &self,
        io: &ClientIo,
        find: impl FnOnce(&mut LeaseHolder, BootTime) -> Result<T, Miss>,
    ) -> Option<T> {
        find(&mut self.holder.borrow_mut(), io.now()).ok()
    }

    /// Applies `mutation` as a write of the holder. The history does not record it.
    pub async fn apply_mutation(&self, io: &ClientIo, mutation: Mutation) -> Result<Outcome> {
        Ok(self
            .apply_batch(io, vec![mutation])
            .await?
            .pop()
            .expect("each mutation has a result")?)
    }

    /// Like [`Self::apply_mutation`], for several in one request.
    pub async fn apply_batch(
        &self,
        io: &ClientIo,
        mutations: Vec<Mutation>,
    ) -> Result<MutationResults> {
        let mut random = io.create_random();
        let write = self.holder.borrow_mut().start_write(&mutations);
        let nonce = write.as_ref().map_or_else(|| random.random(), |write| write.nonce);
        let (group, copies) = (Group::from(&self.volume), Copies::new());
        let call =
            MutateCall::new(io.now(), &io.router, group, mutations, copies, nonce, io.timeout);
        let (result, holder) = (io.run_procedure(call).await, &mut *self.holder.borrow_mut());
        match (write, &result) {
            (Some(write), Ok(results)) => holder.finish_write(io.now(), write, results),
            (Some(write), Err(_)) => holder.abandon_write(write, LeaseHolderId(random.random())),
            (None, _) => {}
        }
        result
    }

    /// Receives recalls and renews the session, until `is_stopped`.
    pub async fn watch_recalls(&self, mut io: ClientIo, is_stopped: &Cell<bool>) {
        let (group, timeout) = (Group::from(&self.volume).ring_key(), 2 * LEASE_WAIT_DURATION);
        let (mut voter_index, mut is_suspended) = (0, false);
        io.timeout = timeout;
        while !is_stopped.get() {
            let (voters, is_idle) = (io.router.list_voters(group), self.is_idle.get());
            let was_suspended = std::mem::replace(&mut is_suspended, is_idle);
            let mut is_useful = false;
            if !(voters.is_empty() || is_idle && was_suspended) {
                let action = self.holder.borrow().select_watch_action(io.now());
                let action = if is_idle { LeaseAction::Suspend } else { action };
                let sent = self.holder.borrow_mut().start_request(io.now(), action);
                let request = IndexRequest::from_query(Query::Lease(sent.request.clone()));
                let voter = [voters[voter_index % voters.len()]];
                match io.call_peers(&voter, Request::Index { group, request, timeout }).await.pop()
                {
                    Some((
                        _,
                        Response::Index(IndexResponse { result: Ok(Reply::Lease(reply)), .. }),
                    )) => {
                        is_useful = reply.is_renewed || !reply.recalls.is_empty();
                        self.holder.borrow_mut().handle_reply(io.now(), &sent, reply);
                    }
                    _ => voter_index += 1,
                }
            }
            if !is_useful {
                io.sleep(WATCH_RETRY_DELAY).await;
            }
        }
    }
}
