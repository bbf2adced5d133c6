//! Finds out why a peer has no neighbors. The ring's messages are one-way, so they report no error.

use std::time::Duration;

use heronfs_net::ControlPool;
use heronfs_proto::RingKey;
use heronfs_proto::control::{Request, Subject};

use super::data_plane::CoreHandle;
use crate::PeerInput;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// This exceeds the timeouts of the TCP and TLS handshakes.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);

/// While the peer has no neighbor, calls each seed in turn and reports the error.
pub(super) async fn monitor_join(pool: ControlPool, core: CoreHandle) {
    for attempt_count in 0usize.. {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let seeds = core.access_core(|core| core.list_silent_seeds()).await.unwrap_or_default();
        let Some(index) = attempt_count.checked_rem(seeds.len()) else { continue };
        let call = pool.call(seeds[index], Request::Locate(Subject::Swarm(RingKey(0))));
        if let Ok(Err(error)) = tokio::time::timeout(CALL_TIMEOUT, call).await {
            core.send_input(PeerInput::SeedFailed(error)).await;
        }
    }
}
