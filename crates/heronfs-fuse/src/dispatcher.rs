//! The choice of the thread on which a request runs, and its interruption.

use std::collections::HashMap;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use fuser::{Errno, Request, RequestId};
use futures::FutureExt;
use heronfs_proto::BootTime;
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::busy_poll::BusyPoller;
use crate::errno::Result;
use crate::interruption::{CALLER_KILLED, ChangeTarget, Interruption};
use crate::operations::FileSystem;
use crate::processes::ProcessTable;
use crate::replies::Reply;

/// The kernel makes `SIGKILL` pending for any signal that ends the process without a core dump. A
/// process that survives `EINTR` would repeat a change that is still in progress.
const CHANGE_SIGNALS: &[Signal] = &[Signal::KILL];
/// Without a handler, these end the process. Programs that continue do not expect `EINTR` from a file.
const QUERY_SIGNALS: &[Signal] = &[Signal::KILL, Signal::INT, Signal::TERM, Signal::QUIT];
/// The kernel reports only the first signal to a waiting thread, so the later ones are polled.
const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Programs do not expect `EINTR` from a lock without a conflict, which usually takes less than this.
const MIN_INTERRUPTED_WAIT: Duration = Duration::from_millis(100);

pub(crate) trait Operation<T>: Future<Output = Result<T>> + Send + 'static {}

impl<T, F: Future<Output = Result<T>> + Send + 'static> Operation<T> for F {}

/// Which signals release the caller of a request with `EINTR`.
struct InterruptPolicy {
    /// `None` stands for every signal.
    signals: Option<&'static [Signal]>,
    /// Present if the operation must have no effect after `EINTR`.
    interruption: Option<Interruption>,
    /// Present if the operation must still end after `EINTR`, before its caller's locks pass to another holder.
    caller_killed: Option<CancellationToken>,
    /// After `EINTR`, the operation must still end before the mount's later changes.
    precedes_changes: bool,
    targets: Vec<ChangeTarget>,
    /// Dropped after the reply.
    registration: Option<DropGuard>,
}

impl From<&'static [Signal]> for InterruptPolicy {
    fn from(signals: &'static [Signal]) -> Self {
        Self {
            signals: Some(signals),
            interruption: None,
            caller_killed: None,
            precedes_changes: false,
            targets: Vec::new(),
            registration: None,
        }
    }
}

impl InterruptPolicy {
    /// Returns when `thread_id`, whose first signal `interrupt` reports, is to receive `EINTR`.
    async fn wait_for_signal(self, processes: ProcessTable, thread_id: u32, interrupt: &Notify) {
        let started_at = tokio::time::Instant::now();
        interrupt.notified().await;
        match self.signals {
            Some(signals) => loop {
                tokio::time::sleep(SIGNAL_POLL_INTERVAL).await;
                if processes.has_pending_signal(thread_id, signals) {
                    break;
                }
            },
            None => tokio::time::sleep_until(started_at + MIN_INTERRUPTED_WAIT).await,
        }
        if self.interruption.is_some_and(|interruption| !interruption.try_interrupt()) {
            std::future::pending().await
        }
    }
}

/// The receiver of the kernel's requests. `adapter.rs` has its handlers.
pub(crate) struct Dispatcher {
    pub file_system: Arc<FileSystem>,
    poller: Arc<BusyPoller>,
    runtime: Handle,
    /// The interrupt of each request that has become a task, by request ID.
    interrupts: Arc<Mutex<HashMap<u64, Arc<Notify>>>>,
}

impl Dispatcher {
    pub(crate) fn new(file_system: Arc<FileSystem>, poller: Arc<BusyPoller>) -> Self {
        Self { file_system, poller, runtime: Handle::current(), interrupts: Arc::default() }
    }

    /// Runs `operation`, which is safe to repeat, and sends its result.
    pub(crate) fn dispatch_query<T: Send + 'static, F: Operation<T>>(
        &self,
        request: &Request,
        reply: impl Reply<T>,
        operation: impl FnOnce(Arc<FileSystem>) -> F,
    ) {
        self.dispatch(request, reply, QUERY_SIGNALS.into(), operation);
    }

    /// Runs `operation`, which changes `targets` and whose caller must not see `EINTR`, and sends its result.
    pub(crate) fn dispatch_change<T: Send + 'static, F: Operation<T>>(
        &self,
        request: &Request,
        reply: impl Reply<T>,
        targets: impl IntoIterator<Item = ChangeTarget>,
        operation: impl FnOnce(Arc<FileSystem>) -> F,
    ) {
        let (targets, token) = (Vec::from_iter(targets), CancellationToken::new());
        let caller_killed = Some(token.clone());
        let policy = InterruptPolicy { caller_killed, targets, ..CHANGE_SIGNALS.into() };
        self.dispatch(request, reply, policy, |it| CALLER_KILLED.scope(token, operation(it)));
    }

    /// Like [`Self::dispatch_change`], but no release of a lock waits for `operation`, because that
    /// is a release itself.
    pub(crate) fn dispatch_release<T: Send + 'static, F: Operation<T>>(
        &self,
        request: &Request,
        reply: impl Reply<T>,
        operation: impl FnOnce(Arc<FileSystem>) -> F,
    ) {
        let policy = InterruptPolicy { precedes_changes: true, ..CHANGE_SIGNALS.into() };
        self.dispatch(request, reply, policy, operation);
    }

    /// Runs `operation`, which loads pages through `handle_id`. `EINTR` would become `SIGBUS`.
    pub(crate) fn dispatch_page_read<T: Send + 'static, F: Operation<T>>(
        &self,
        request: &Request,
        reply: impl Reply<T>,
        handle_id: u64,
        operation: impl FnOnce(Arc<FileSystem>) -> F,
    ) {
        let registration = Some(self.file_system.page_reads.register_operation(handle_id));
        let policy = InterruptPolicy { registration, ..CHANGE_SIGNALS.into() };
        self.dispatch(request, reply, policy, operation);
    }

    /// Runs `operation`, which takes a lock. If `is_blocking`, every signal interrupts it.
    pub(crate) fn dispatch_lock<F: Operation<()>>(
        &self,
        request: &Request,
        reply: impl Reply<()>,
        is_blocking: bool,
        operation: impl FnOnce(Arc<FileSystem>, Interruption) -> F,
    ) {
        let (signals, interruption) =
            ((!is_blocking).then_some(CHANGE_SIGNALS), Interruption::default());
        let policy = InterruptPolicy {
            signals,
            interruption: Some(interruption.clone()),
            ..CHANGE_SIGNALS.into()
        };
        self.dispatch(request, reply, policy, |file_system| operation(file_system, interruption));
    }

    /// Runs `operation` on this thread until it first waits, and from then on as a task. A request
    /// that needs no network call is so answered without a thread switch.
    ///
    /// A signal of `policy` releases the caller with `EINTR`. The operation is never dropped.
    fn dispatch<T: Send + 'static, R: Reply<T>, F: Operation<T>>(
        &self,
        request: &Request,
        reply: R,
        mut policy: InterruptPolicy,
        operation: impl FnOnce(Arc<FileSystem>) -> F,
    ) {
        let _runtime_guard = self.runtime.enter();
        // The kernel reads pages ahead, which hides the wake-up that polling would save.
        let may_poll = policy.registration.is_none();
        // The step includes all that can sleep for a lock, or the barrier would take this thread for idle.
        let (poll, mut operation) = self.file_system.session_threads.run_first_step(|| {
            let file_system = self.file_system.clone();
            let mut operation =
                Box::pin(operation(file_system.clone()).then(|result| async move {
                    file_system.watchdog.flush_messages().await;
                    result
                }));
            let poll_once = || operation.as_mut().poll(&mut Context::from_waker(Waker::noop()));
            (self.poller.run_operation(poll_once), operation)
        });
        if let (Poll::Ready(result), is_back_to_back) = poll {
            reply.send_result(result);
            return self.poller.wait_for_request(is_back_to_back && may_poll);
        }
        let (request_id, thread_id) = (request.request_id().0, request.pid());
        let (interrupts, file_system) = (self.interrupts.clone(), self.file_system.clone());
        let interrupt = interrupts.lock().entry(request_id).or_default().clone();
        let (caller_killed, precedes_changes, registration) =
            (policy.caller_killed.take(), policy.precedes_changes, policy.registration.take());
        let targets = std::mem::take(&mut policy.targets);
        self.runtime.spawn(async move {
            tokio::select! {
                biased;
                result = &mut operation => reply.send_result(result),
                () = policy.wait_for_signal(file_system.processes, thread_id, &interrupt) => {
                    let _change_guard = caller_killed.map(|token| {
                        token.cancel();
                        file_system.interrupted_changes.register_operation(BootTime::now())
                    });
                    let _close_guard = precedes_changes.then(|| file_system.register_interrupted_close());
                    let register = |it| file_system.interrupted_targets.register_operation(it);
                    let _target_guards = Vec::from_iter(targets.into_iter().map(register));
                    reply.send_result(Err(Errno::EINTR));
                    if let Ok(output) = operation.await {
                        R::discard_output(file_system, output);
                    }
                }
            }
            drop(registration);
            interrupts.lock().remove(&request_id);
        });
    }

    /// Fails with `EAGAIN`, after which fuser repeats the call, unless the request is a task.
    pub(crate) fn interrupt_request(&self, request_id: RequestId) -> Result<()> {
        self.interrupts.lock().get(&request_id.0).ok_or(Errno::EAGAIN)?.notify_one();
        Ok(())
    }
}
