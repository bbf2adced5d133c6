//! What a client operation can wait for.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use heronfs_client::Result;
use heronfs_client::sequence::{Copies, MutateCall, VolumeSpares};
use heronfs_proto::control::{Answer, CallError, Request, Response, Subject, Target};
use heronfs_proto::index::{IndexRequest, Mutation, Outcome, Query, Reply};
use heronfs_proto::path::Name;
use heronfs_proto::{BlobId, BootTime, ClusterParameters, Contact};
use heronfs_routing::{CallId, Group, IndexCall, Lookup, Output, Procedure, Router};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::SimulationConfig;
use crate::calls::{CallReply, CallRequest, Caller};
use crate::history::History;

/// An instruction from an operation to the simulation.
pub(super) enum Command {
    Call(CallId, Target, CallRequest),
    Cancel(CallId),
    Transfer(u64, Target, CallRequest),
    CheckAcknowledgement { blob_id: BlobId, started_at: BootTime },
    CheckOpen { blob_id: BlobId, started_at: BootTime },
}

/// The state that an operation shares with the simulation.
pub(super) struct Mailbox {
    pub now: BootTime,
    pub deadline: Option<BootTime>,
    pub commands: Vec<Command>,
    responses: VecDeque<(CallId, Result<Response, CallError>)>,
    transfer_replies: BTreeMap<u64, CallReply>,
    transfer_count: u64,
    random: ChaCha8Rng,
}

impl Mailbox {
    pub fn new(now: BootTime, random: ChaCha8Rng) -> Self {
        Self {
            now,
            deadline: None,
            commands: Vec::new(),
            responses: VecDeque::new(),
            transfer_replies: BTreeMap::new(),
            transfer_count: 0,
            random,
        }
    }

    pub fn deliver_reply(&mut self, caller: Caller, reply: CallReply) {
        match caller {
            Caller::Transfer(_, number) => drop(self.transfer_replies.insert(number, reply)),
            Caller::Procedure(_, call_id) | Caller::Core(call_id) => {
                self.responses.push_back((call_id, reply.into_result()))
            }
        }
    }
}

/// The network, the clock and the routing cache of one client operation.
pub struct ClientIo {
    mailbox: Rc<RefCell<Mailbox>>,
    /// The client's routing cache. An operation that replaces it acts as a new process.
    pub router: Router,
    /// The timeout of each step.
    pub timeout: Duration,
    /// Whether blobs of one chunk are packed.
    pub packs_files: bool,
    /// Whether blobs of several segments are striped.
    pub stripes_files: bool,
    pub(crate) parameters: ClusterParameters,
    pub(crate) history: History,
    pub(super) spare_blobs: RefCell<BTreeMap<(Name, bool), VolumeSpares>>,
}

impl ClientIo {
    pub(super) fn new(
        mailbox: Rc<RefCell<Mailbox>>,
        router: Router,
        history: History,
        config: &SimulationConfig,
    ) -> Self {
        Self {
            mailbox,
            router,
            timeout: config.client_timeout,
            packs_files: false,
            stripes_files: false,
            parameters: config.parameters,
            history,
            spare_blobs: RefCell::default(),
        }
    }

    /// Reads the client's clock.
    pub fn now(&self) -> BootTime {
        self.mailbox.borrow().now
    }

    /// Returns a new generator that the seed determines.
    pub fn create_random(&self) -> ChaCha8Rng {
        ChaCha8Rng::from_rng(&mut self.mailbox.borrow_mut().random)
    }

    pub(super) fn push_command(&self, command: Command) {
        self.mailbox.borrow_mut().commands.push(command);
    }

    /// Waits for a reply or for `deadline`. It may return earlier.
    async fn wait_for_input(&self, deadline: Option<BootTime>) {
        self.mailbox.borrow_mut().deadline = deadline;
        let mut has_yielded = false;
        std::future::poll_fn(|_| {
            if std::mem::replace(&mut has_yielded, true) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    /// Waits for `duration`.
    pub async fn sleep(&self, duration: Duration) {
        let deadline = self.now() + duration;
        while self.now() < deadline {
            self.wait_for_input(Some(deadline)).await;
        }
    }

    /// Sends the calls of `procedure`, and returns its outcome if it has finished.
    pub(super) fn drain_procedure<P: Procedure>(&self, procedure: &mut P) -> Option<P::Outcome> {
        loop {
            self.push_command(match procedure.poll_output()? {
                Output::Call { call_id, target, request } => {
                    Command::Call(call_id, target, CallRequest::Control(Box::new(request)))
                }
                Output::Cancel(call_id) => Command::Cancel(call_id),
                Output::Finished(outcome) => return Some(outcome),
            });
        }
    }

    /// Waits for inputs until `deadline`, and applies those of `procedures`. Returns the replies to
    /// [`Self::start_transfer`] that have arrived.
    pub(super) async fn advance_procedures(
        &self,
        procedures: &mut [&mut impl Procedure],
        deadline: Option<BootTime>,
    ) -> BTreeMap<u64, CallReply> {
        if self.mailbox.borrow().responses.is_empty() {
            self.wait_for_input(deadline).await;
        }
        let response = self.mailbox.borrow_mut().responses.pop_front();
        for procedure in procedures {
            match response.clone() {
                Some((call_id, result)) => procedure.handle_response(self.now(), call_id, result),
                None => procedure.handle_timeout(self.now()),
            }
        }
        std::mem::take(&mut self.mailbox.borrow_mut().transfer_replies)
    }

    /// Runs one of the product's procedures to its outcome.
    pub async fn run_procedure<P: Procedure>(&self, mut procedure: P) -> P::Outcome {
        loop {
            if let Some(outcome) = self.drain_procedure(&mut procedure) {
                return outcome;
            }
            let deadline = procedure.poll_timeout();
            self.advance_procedures(&mut [&mut procedure], deadline).await;
        }
    }

    /// Sends a request outside any procedure, and returns the number of its reply.
    pub(super) fn start_transfer(&self, target: Target, request: CallRequest) -> u64 {
        let mailbox = &mut *self.mailbox.borrow_mut();
        mailbox.transfer_count += 1;
        mailbox.commands.push(Command::Transfer(mailbox.transfer_count, target, request));
        mailbox.transfer_count
    }

    /// Sends `request` to each of `contacts`, and returns the responses that arrive in time.
    pub async fn call_peers(
        &self,
        contacts: &[Contact],
        request: Request,
    ) -> Vec<(Contact, Response)> {
        let start_call = |&contact: &Contact| {
            let request = CallRequest::Control(Box::new(request.clone()));
            (self.start_transfer(contact.into(), request), contact)
        };
        let calls: Vec<_> = contacts.iter().map(start_call).collect();
        let deadline = self.now() + self.timeout;
        let has_reply = |number| self.mailbox.borrow().transfer_replies.contains_key(number);
        while !calls.iter().all(|(number, _)| has_reply(number)) && self.now() < deadline {
            self.wait_for_input(Some(deadline)).await;
        }
        let mut replies = std::mem::take(&mut self.mailbox.borrow_mut().transfer_replies);
        let get_response =
            |(number, contact)| Some((contact, replies.remove(&number)?.into_result().ok()?));
        calls.into_iter().filter_map(get_response).collect()
    }

    /// Looks `subject` up, and merges the answers of `answer_count` peers.
    pub async fn look_up(&self, subject: Subject, answer_count: usize) -> Result<Answer> {
        let lookup = Lookup::with_answer_count(
            self.now(),
            &self.router,
            subject,
            self.timeout,
            answer_count,
        );
        Ok(self.run_procedure(lookup).await?)
    }

    /// Sends `request` to the index of `group`, with retries.
    pub async fn call_index(
        &self,
        group: impl Into<Group>,
        request: IndexRequest,
    ) -> Result<Reply> {
        let call = IndexCall::new(self.now(), &self.router, group.into(), request, self.timeout);
        Ok(self.run_procedure(call).await?.result?)
    }

    /// Makes a linearizable read.
    pub async fn query(&self, group: impl Into<Group>, query: Query) -> Result<Reply> {
        self.call_index(group, IndexRequest::from_query(query)).await
    }

    /// Applies `mutation` at most once. The history does not record it.
    pub async fn mutate(&self, group: impl Into<Group>, mutation: Mutation) -> Result<Outcome> {
        self.mutate_with_copies(group.into(), mutation, BTreeMap::new()).await
    }

    pub(super) async fn mutate_with_copies(
        &self,
        group: Group,
        mutation: Mutation,
        copies: Copies,
    ) -> Result<Outcome> {
        let nonce = self.create_random().random();
        let call = MutateCall::new(
            self.now(),
            &self.router,
            group,
            vec![mutation],
            copies,
            nonce,
            self.timeout,
        );
        Ok(self.run_procedure(call).await?.pop().expect("each mutation has a result")?)
    }
}
