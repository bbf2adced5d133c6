//! The agreement between a request and the signal that ends it: only one of them takes effect.

use std::sync::{Arc, OnceLock};

use fuser::Errno;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::errno::Result;
use crate::inode_table::Location;

/// What a request changes. If it continues after `EINTR`, the later lookups of that wait for it.
#[derive(PartialEq)]
pub(crate) enum ChangeTarget {
    Name(Location),
    Inode(u64),
}

tokio::task_local! {
    /// Cancelled once the killed caller of the present change has received `EINTR`.
    pub(crate) static CALLER_KILLED: CancellationToken;
}

/// Runs `wait`, which precedes every effect of its request. A change whose caller is killed before the
/// end of `wait` fails instead: the release of a lock then waits for it, and `wait` can include that release.
pub(crate) async fn wait_unless_killed<T>(wait: impl Future<Output = T>) -> Result<T> {
    let Ok(caller_killed) = CALLER_KILLED.try_get() else { return Ok(wait.await) };
    tokio::select! {
        biased;
        () = caller_killed.cancelled() => Err(Errno::EINTR),
        output = wait => Ok(output),
    }
}

#[derive(Clone, Default)]
pub(crate) struct Interruption {
    is_interrupted: Arc<OnceLock<bool>>,
    wakeup: Arc<Notify>,
}

impl Interruption {
    /// Returns whether the caller may be given `EINTR`.
    pub(crate) fn try_interrupt(&self) -> bool {
        self.wakeup.notify_one();
        *self.is_interrupted.get_or_init(|| true)
    }

    /// Precedes the effect of the request. Fails if the caller has received `EINTR`.
    pub(crate) fn disable(&self) -> Result<()> {
        if *self.is_interrupted.get_or_init(|| false) { Err(Errno::EINTR) } else { Ok(()) }
    }

    /// Runs `future`, but drops it and fails once the caller has received `EINTR`.
    pub(crate) async fn run_until_interrupt<T>(
        &self,
        future: impl Future<Output = T>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            () = self.wakeup.notified() => Err(Errno::EINTR),
            output = future => Ok(output),
        }
    }
}
