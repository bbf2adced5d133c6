//! Adds the uplinks of idle peers to a file's readers, whose own barely cover their downloads.
//!
//! A relay that fetched the whole file would take as much as it gives. It fetches one chunk in
//! [`STRIPE_COUNT`] instead, into memory, and sends each several times as a sharing reader. One
//! reader's peer recruits it, and names its chunks as the read-ahead reaches them.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use heronfs_exchange::{Extent, MAX_READ_AHEAD_BLOCKS};
use heronfs_net::{Connection, ConnectionKind};
use heronfs_proto::{BootTime, ChunkSize, Contact, Role};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::HostCache;
use crate::extent::{is_valid_extent, locate_leaves};

const STRIPE_COUNT: u32 = 4;
const MAX_CANDIDATE_COUNT: usize = 4;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// A host is idle this long after a download of its own.
const IDLE_DELAY: Duration = Duration::from_secs(5);
/// Outlasts the transfer of a whole read-ahead at 10 Mbit/s.
const EXTENT_TIMEOUT: Duration = Duration::from_secs(60);

/// The first frame of a relay. Every frame of its recruiter is an [`Extent`].
#[derive(Serialize, Deserialize)]
struct Acceptance {
    /// The relay takes the chunks whose index has this remainder.
    stripe_index: u32,
}

/// The recruiter's end. Dropping it releases the relay.
pub(super) struct Relay {
    connection: Connection,
    stripe_index: u32,
}

impl Relay {
    /// Passes `extent`, which is within one chunk, to the relay if that chunk is in its stripe.
    pub async fn offer_extent(&mut self, extent: Extent, chunk_size: ChunkSize) -> io::Result<()> {
        if locate_leaves(&extent, chunk_size).0.index % STRIPE_COUNT == self.stripe_index {
            self.connection
                .write_frame(&Extent { capability: Default::default(), ..extent })
                .await?;
        }
        Ok(())
    }
}

impl HostCache {
    /// Asks a few neighbors in turn to be a relay.
    pub(super) async fn recruit_relay(&self) -> Option<Relay> {
        let ask_peer = async |contact: Contact| {
            let mut connection =
                self.network.connect(contact.into(), ConnectionKind::Relay).await.ok()?;
            let Acceptance { stripe_index } = connection.read_frame().await.ok()?;
            Some(Relay { connection, stripe_index })
        };
        let mut candidates = self.host.list_relay_candidates().await;
        candidates.shuffle(&mut rand::rng());
        for contact in candidates.into_iter().take(MAX_CANDIDATE_COUNT) {
            if let Ok(Some(relay)) = timeout(ANSWER_TIMEOUT, ask_peer(contact)).await {
                return Some(relay);
            }
        }
        None
    }

    /// Is the relay of the peer on `connection`, until that leaves or this host starts a download.
    /// A busy host closes the connection at once.
    pub async fn serve_recruiter(self: Arc<Self>, connection: Connection) {
        let mut local_downloads = self.local_download_at.subscribe();
        let is_idle =
            local_downloads.borrow().is_none_or(|time| BootTime::now() - time > IDLE_DELAY);
        if connection.remote_identity().role == Role::Peer
            && self.is_serving_host.load(Ordering::Relaxed)
            && is_idle
            && self.host.has_spare_bandwidth()
            && let Ok(_permit) = self.relay_permit.try_acquire()
        {
            tokio::select! {
                _ = local_downloads.changed() => {}
                Err(error) = self.fetch_offered_extents(connection) => tracing::debug!(%error, "relay ended"),
            }
        }
    }

    async fn fetch_offered_extents(&self, mut connection: Connection) -> io::Result<Infallible> {
        connection
            .write_frame(&Acceptance { stripe_index: rand::random_range(..STRIPE_COUNT) })
            .await?;
        let stream = self.exchange.open_stream(u64::MAX, true, self.host.create_locator());
        let mut pushed_count = 0;
        loop {
            let extent = timeout(EXTENT_TIMEOUT, connection.read_frame()).await??;
            if !is_valid_extent(&extent, self.get_chunk_size()) {
                return Err(io::Error::other("the extent is invalid"));
            }
            self.downloaded.notify_one();
            stream.advance(pushed_count, MAX_READ_AHEAD_BLOCKS);
            pushed_count += extent.blocks.len() as u64;
            stream.push_extent(extent);
        }
    }
}
