//! The tokio runtime, and the values that belong to the process that started it.

use std::mem;
use std::pin::pin;
use std::process;
use std::sync::LazyLock;
use std::thread;
use std::time::Duration;

use futures::FutureExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

/// A data loader has a runtime in each of its workers.
const MAX_WORKER_THREADS: usize = 4;
const MAX_BLOCKING_THREADS: usize = 32;
/// A blocked call runs Python's signal handlers this often.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A forked child never uses this one: `_process.py` gives it another copy of the library.
pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    Builder::new_multi_thread()
        .worker_threads(core_count.min(MAX_WORKER_THREADS))
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .thread_name("heronfs")
        .enable_all()
        .build()
        .expect("cannot start the threads of heronfs")
});

/// Runs `future` on this thread without the GIL. An exception from a signal handler cancels it.
///
/// If it `is_short`, the GIL is released only once it must wait. Reacquiring the GIL from a busy
/// thread takes 5 ms, which a loop over the lines of a file cannot pay for each.
pub fn block_on<T: Send>(
    py: Python<'_>,
    is_short: bool,
    future: impl Future<Output = T> + Send,
) -> PyResult<T> {
    let _context = RUNTIME.enter();
    let mut future = pin!(future);
    if is_short && let Some(output) = future.as_mut().now_or_never() {
        return Ok(output);
    }
    loop {
        let step = tokio::time::timeout(SIGNAL_CHECK_INTERVAL, future.as_mut());
        match py.detach(|| RUNTIME.block_on(step)) {
            Ok(output) => return Ok(output),
            Err(_) => py.check_signals()?,
        }
    }
}

/// A value that a forked child can neither use nor drop. Either could wait for a thread that the
/// child lacks, or act on the sockets of its parent.
pub struct ProcessLocal<T> {
    process_id: u32,
    /// `None` only during the drop.
    value: Option<T>,
}

impl<T> ProcessLocal<T> {
    pub fn new(value: T) -> Self {
        Self { process_id: process::id(), value: Some(value) }
    }

    pub fn get_value(&self) -> PyResult<&T> {
        let value = self.value.as_ref().filter(|_| self.process_id == process::id());
        value.ok_or_else(|| {
            PyRuntimeError::new_err(format!("the object belongs to process {}", self.process_id))
        })
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.process_id != process::id() {
            return mem::forget(self.value.take());
        }
        let _context = RUNTIME.enter();
        self.value = None;
    }
}
