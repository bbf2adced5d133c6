//! Client hosts. An operation is a future that the event loop polls whenever one of its replies
//! or deadlines arrives, so it reads as sequential code and stays deterministic.

mod cache;
mod edits;
mod files;
mod io;
mod leases;
mod read;
mod upload;
mod volumes;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::Duration;

use heronfs_routing::Router;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::calls::{CallReply, Caller};
use crate::host::HostState;
use crate::{HostId, PeerSettings, Simulation};
pub use cache::CachedFile;
pub use files::FileVersion;
pub use io::ClientIo;
use io::{Command, Mailbox};
pub use leases::SharedLeases;

/// [`Simulation::wait_for_operation`] panics after this long.
const MAX_OPERATION_DURATION: Duration = Duration::from_secs(3600);

struct Operation {
    future: Pin<Box<dyn Future<Output = ()>>>,
    mailbox: Rc<RefCell<Mailbox>>,
}

pub(crate) struct ClientProcess {
    router: Router,
    operations: BTreeMap<u64, Operation>,
    operation_count: u64,
}

/// The result of a running operation.
pub struct OperationHandle<T>(Rc<RefCell<Option<T>>>);

impl<T> OperationHandle<T> {
    /// Returns whether the operation has a result.
    pub fn is_finished(&self) -> bool {
        self.0.borrow().is_some()
    }
}

impl Simulation {
    /// Adds a host with an administrator's client, which knows only the seeds.
    pub fn add_client(&mut self) -> HostId {
        let host_id = self.add_host(PeerSettings::default());
        let (host, router) = (&mut self.hosts[host_id.0], Router::new(self.seeds.clone()));
        host.client = Some(Box::new(ClientProcess {
            router,
            operations: BTreeMap::new(),
            operation_count: 0,
        }));
        host.state = HostState::Running;
        host_id
    }

    /// Starts `operation` on a client. It runs as time advances.
    pub fn start_operation<T: 'static>(
        &mut self,
        host_id: HostId,
        operation: impl AsyncFnOnce(ClientIo) -> T + 'static,
    ) -> OperationHandle<T> {
        let now = self.hosts[host_id.0].get_boot_time(self.now);
        let mailbox =
            Rc::new(RefCell::new(Mailbox::new(now, ChaCha8Rng::from_rng(&mut self.random))));
        let router = self.get_client(host_id).router.clone();
        let io = ClientIo::new(mailbox.clone(), router, self.history.clone(), &self.config);
        let result = Rc::new(RefCell::new(None));
        let handle = OperationHandle(result.clone());
        let future = Box::pin(async move { drop(result.replace(Some(operation(io).await))) });
        let client = self.get_client(host_id);
        client.operation_count += 1;
        client.operations.insert(client.operation_count, Operation { future, mailbox });
        self.arm_timer(host_id, Some(now));
        handle
    }

    /// Advances time to the event in which the operation finishes, and returns its result.
    #[track_caller]
    pub fn wait_for_operation<T>(&mut self, handle: OperationHandle<T>) -> T {
        let deadline = self.now + MAX_OPERATION_DURATION;
        while !handle.is_finished() {
            assert!(
                self.handle_next_event(deadline),
                "an operation runs for {MAX_OPERATION_DURATION:?}"
            );
        }
        handle.0.take().expect("the operation is finished")
    }

    /// Runs `operation` on a client until it finishes.
    #[track_caller]
    pub fn run_operation<T: 'static>(
        &mut self,
        host_id: HostId,
        operation: impl AsyncFnOnce(ClientIo) -> T + 'static,
    ) -> T {
        let handle = self.start_operation(host_id, operation);
        self.wait_for_operation(handle)
    }

    fn get_client(&mut self, host_id: HostId) -> &mut ClientProcess {
        self.hosts[host_id.0].client.as_mut().expect("the host is a client")
    }

    pub(crate) fn handle_client_timeout(&mut self, host_id: HostId) {
        if self.hosts[host_id.0].timer.fire(self.now) {
            for operation_id in
                self.get_client(host_id).operations.keys().copied().collect::<Vec<_>>()
            {
                self.poll_operation(host_id, operation_id);
            }
        }
    }

    pub(crate) fn handle_client_reply(
        &mut self,
        host_id: HostId,
        operation_id: u64,
        caller: Caller,
        reply: CallReply,
    ) {
        if let Some(operation) = self.get_client(host_id).operations.get(&operation_id) {
            operation.mailbox.borrow_mut().deliver_reply(caller, reply);
            self.poll_operation(host_id, operation_id);
        }
    }

    fn poll_operation(&mut self, host_id: HostId, operation_id: u64) {
        let now = self.hosts[host_id.0].get_boot_time(self.now);
        self.history.advance_clock(self.now);
        let operations = &mut self.get_client(host_id).operations;
        let Some(operation) = operations.get_mut(&operation_id) else { return };
        let mailbox = operation.mailbox.clone();
        mailbox.borrow_mut().now = now;
        if operation.future.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
            operations.remove(&operation_id);
        }
        let mut mailbox = mailbox.borrow_mut();
        self.arm_timer(host_id, mailbox.deadline.take());
        let simulation_now = self.now;
        let convert_time = move |time| simulation_now - (now - time);
        for command in mailbox.commands.drain(..) {
            match command {
                Command::Call(call_id, target, request) => {
                    self.check_commit_request(&request);
                    self.start_call(
                        host_id,
                        Caller::Procedure(operation_id, call_id),
                        target,
                        request,
                    );
                }
                Command::Cancel(call_id) => {
                    self.cancel_call(host_id, Caller::Procedure(operation_id, call_id))
                }
                Command::Transfer(number, target, request) => {
                    self.start_call(
                        host_id,
                        Caller::Transfer(operation_id, number),
                        target,
                        request,
                    );
                }
                Command::CheckAcknowledgement { blob_id, started_at } => {
                    self.check_blobs_are_live(blob_id, convert_time(started_at));
                    self.check_acknowledgement(blob_id, convert_time(started_at));
                }
                Command::CheckOpen { blob_id, started_at } => {
                    self.check_blobs_are_live(blob_id, convert_time(started_at))
                }
            }
        }
    }
}
