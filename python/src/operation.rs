//! A call of the client that Python can block on, or await in any event loop.

use std::future::poll_fn;
use std::io::{Read, Write};
use std::mem;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::task::Poll;

use futures::FutureExt;
use futures::future::BoxFuture;
use heronfs_proto::path::RemotePath;
use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio_util::task::AbortOnDropHandle;

use crate::conversion::build_exception;
use crate::runtime::{ProcessLocal, RUNTIME, block_on};

/// Builds the result of an operation, on the thread that has the GIL.
type Outcome = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

/// A call that has not started.
#[pyclass(frozen, module = "heronfs._native")]
pub struct Operation {
    future: ProcessLocal<Mutex<Option<BoxFuture<'static, Outcome>>>>,
    is_short: bool,
}

impl Operation {
    /// Wraps `future`, whose errors name `path`.
    pub fn new<T: for<'py> IntoPyObject<'py> + Send + 'static>(
        path: Option<&RemotePath>,
        future: impl Future<Output = heronfs_client::Result<T>> + Send + 'static,
    ) -> Self {
        let path = path.cloned();
        let future = future.map(|result| -> Outcome {
            Box::new(move |py| match result {
                Ok(value) => value.into_py_any(py),
                Err(error) => Err(build_exception(&error, path.as_ref())),
            })
        });
        Self { future: ProcessLocal::new(Mutex::new(Some(future.boxed()))), is_short: false }
    }

    /// See [`block_on`].
    pub fn mark_short(self, is_short: bool) -> Self {
        Self { is_short, ..self }
    }

    fn take_future(&self) -> PyResult<BoxFuture<'static, Outcome>> {
        let future = self.future.get_value()?.lock().take();
        future.ok_or_else(|| PyRuntimeError::new_err("the operation has already been started"))
    }
}

#[pymethods]
impl Operation {
    fn wait(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        block_on(py, self.is_short, self.take_future()?)?(py)
    }

    fn start(&self, queue: &CompletionQueue, token: u64) -> PyResult<Task> {
        let (future, queue) = (self.take_future()?, queue.0.get_value()?.clone());
        let future = AssertUnwindSafe(future).catch_unwind().map(|result| {
            result.unwrap_or_else(|_| {
                Box::new(|_| Err(PyRuntimeError::new_err("heronfs panicked; see standard error")))
            })
        });
        let future = Arc::new(Mutex::new(Some(future.boxed())));
        let shared = future.clone();
        let task = RUNTIME.spawn(async move {
            let outcome = poll_fn(|context| {
                shared.lock().as_mut().map_or(Poll::Pending, |future| future.poll_unpin(context))
            });
            queue.push_outcome(token, outcome.await);
        });
        Ok(Task(ProcessLocal::new((future, AbortOnDropHandle::new(task)))))
    }
}

type SharedFuture = Arc<Mutex<Option<BoxFuture<'static, Outcome>>>>;

/// A started [`Operation`].
#[pyclass(frozen, module = "heronfs._native")]
pub struct Task(ProcessLocal<(SharedFuture, AbortOnDropHandle<()>)>);

#[pymethods]
impl Task {
    /// The future is dropped before this returns, which `abort` alone does not ensure. Only that drop
    /// makes the client settle a commit that was sent, before it sends a later one.
    fn cancel(&self) {
        if let Ok((future, task)) = self.0.get_value() {
            let _context = RUNTIME.enter();
            *future.lock() = None;
            task.abort();
        }
    }
}

struct QueueState {
    outcomes: Mutex<Vec<(u64, Outcome)>>,
    /// The socket pair has one byte exactly while there are outcomes.
    sender: UnixStream,
    receiver: UnixStream,
}

impl QueueState {
    fn push_outcome(&self, token: u64, outcome: Outcome) {
        let mut outcomes = self.outcomes.lock();
        if outcomes.is_empty() {
            (&self.sender).write_all(&[0]).expect("the socket is open and empty");
        }
        outcomes.push((token, outcome));
    }
}

/// The finished tasks of one event loop.
#[pyclass(frozen, module = "heronfs._native")]
pub struct CompletionQueue(ProcessLocal<Arc<QueueState>>);

#[pymethods]
impl CompletionQueue {
    #[new]
    fn new() -> PyResult<Self> {
        let (sender, receiver) = UnixStream::pair()?;
        let state = QueueState { outcomes: Mutex::default(), sender, receiver };
        Ok(Self(ProcessLocal::new(Arc::new(state))))
    }

    fn fileno(&self) -> PyResult<RawFd> {
        Ok(self.0.get_value()?.receiver.as_raw_fd())
    }

    fn take_results(&self, py: Python<'_>) -> PyResult<Vec<(u64, Py<PyAny>)>> {
        let state = self.0.get_value()?;
        let outcomes = {
            let mut outcomes = state.outcomes.lock();
            if !outcomes.is_empty() {
                (&state.receiver).read_exact(&mut [0])?;
            }
            mem::take(&mut *outcomes)
        };
        let build_result = |(token, outcome): (u64, Outcome)| {
            (token, outcome(py).unwrap_or_else(|error| error.into_value(py).into_any()))
        };
        Ok(outcomes.into_iter().map(build_result).collect())
    }
}
