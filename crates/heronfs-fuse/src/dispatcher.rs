//! The choice of the thread on which a request runs.

use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Instant;

use tokio::runtime::Handle;

use crate::busy_poll::BusyPoller;
use crate::operations::FileSystem;

/// The receiver of the kernel's requests. `adapter.rs` has its handlers.
pub(crate) struct Dispatcher {
    pub file_system: Arc<FileSystem>,
    poller: Arc<BusyPoller>,
    runtime: Handle,
}

impl Dispatcher {
    pub(crate) fn new(file_system: Arc<FileSystem>, poller: Arc<BusyPoller>) -> Self {
        Self { file_system, poller, runtime: Handle::current() }
    }

    /// Runs `operation` on this thread until it first waits, and from then on as a task. A request
    /// that needs no network call is so answered without a thread switch.
    pub(crate) fn dispatch<Operation>(&self, operation: impl FnOnce(Arc<FileSystem>) -> Operation)
    where
        Operation: Future<Output = ()> + Send + 'static,
    {
        let received_at = Instant::now();
        let _runtime_guard = self.runtime.enter();
        let mut operation = Box::pin(operation(self.file_system.clone()));
        if operation.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            self.runtime.spawn(operation);
        } else {
            self.poller.poll_next_request(received_at);
        }
    }
}
