//! Keeps the revocation list of a sharing reader current.

use std::task::Poll;
use std::time::Duration;

use heronfs_proto::BootTime;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::network::HANDSHAKE_TIMEOUT;
use crate::pool::ControlPool;
use crate::revocation_exchange::{RETRY_INTERVAL, REVOCATION_SYNC_INTERVAL};

/// A sharing reader serves nobody with a list older than this. With the time that a revocation
/// takes to reach every peer, that stays below 60 s.
const MAX_LIST_AGE: Duration = Duration::from_secs(40);

/// Tells whether this process's revocation list is recent enough to serve other hosts.
#[derive(Clone)]
pub struct RevocationFollower {
    valid_until: watch::Receiver<BootTime>,
}

impl RevocationFollower {
    /// Fetches the list from the index peers that `pool` is connected to, now and periodically, until
    /// the last clone is dropped. Must be called inside a tokio runtime.
    pub fn start(pool: ControlPool) -> Self {
        let (sender, valid_until) = watch::channel(BootTime::ZERO);
        tokio::spawn(async move {
            tokio::select! {
                () = sender.closed() => {}
                () = refresh_list(&pool, &sender) => {}
            }
        });
        Self { valid_until }
    }

    /// Waits until the list is current, then runs `session`, and drops it if the list gets too old.
    pub async fn run_while_current(mut self, session: impl Future<Output = ()>) {
        let is_current = |valid_until: &BootTime| BootTime::now() < *valid_until;
        let _ = timeout(HANDSHAKE_TIMEOUT, self.valid_until.wait_for(is_current)).await;
        tokio::pin!(session);
        // The clock is read at each poll, because timers do not count suspend.
        std::future::poll_fn(|context| {
            let may_serve = is_current(&self.valid_until.borrow());
            if may_serve { session.as_mut().poll(context) } else { Poll::Ready(()) }
        })
        .await;
    }
}

async fn refresh_list(pool: &ControlPool, valid_until: &watch::Sender<BootTime>) {
    let mut failure_count = 0_usize;
    loop {
        let (targets, requested_at) = (pool.list_index_peers(), BootTime::now());
        if let Some(index) = failure_count.checked_rem(targets.len())
            && pool.fetch_revocations(targets[index]).await.is_ok()
        {
            valid_until.send_replace(requested_at + MAX_LIST_AGE);
            failure_count = 0;
            sleep(REVOCATION_SYNC_INTERVAL).await;
        } else {
            failure_count += 1;
            sleep(RETRY_INTERVAL).await;
        }
    }
}
