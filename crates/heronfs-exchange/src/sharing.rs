//! The block server of a reader, which serves its cache to other readers.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use heronfs_net::{ConnectionKind, RevocationFollower};
use heronfs_proto::read::{MissingCause, SharingReader};
use heronfs_proto::{BlobId, BootTime, ChunkSize};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use crate::block::{Block, BlockId};
use crate::exchange::SharedExchange;
use crate::scheduler::Scheduler;
use crate::server::{Backend, BlockProvider, Uplink, serve_connection};
use crate::subscription::BitmapWord;

/// A reader serves at most this many others, and refuses further connections.
const MAX_SERVED_READERS: usize = 48;

/// Listens on `address`. Returns the bound address and the task that serves it.
pub(crate) fn start_sharing(
    exchange: &Arc<SharedExchange>,
    address: SocketAddr,
) -> io::Result<(SocketAddr, AbortOnDropHandle<()>)> {
    let (network, weak_exchange) = (exchange.pool.network().clone(), Arc::downgrade(exchange));
    let mut listener = network.listen(address)?;
    let bound_address = listener.local_address();
    let revocations = RevocationFollower::start(exchange.pool.clone());
    let task = exchange.spawn_task(async move {
        let mut sessions = JoinSet::new();
        let uplink = Uplink::default();
        loop {
            let connection = listener.accept().await;
            while sessions.try_join_next().is_some() {}
            if sessions.len() >= MAX_SERVED_READERS {
                connection.refuse(&format!("the limit of {MAX_SERVED_READERS} readers is reached"));
            } else if connection.kind() == ConnectionKind::Share {
                let (network, provider) = (network.clone(), SharingBackend(weak_exchange.clone()));
                let uplink = uplink.clone();
                let session =
                    async move { serve_connection(&network, &uplink, connection, provider).await };
                sessions.spawn(revocations.clone().run_while_current(session));
            }
        }
    });
    Ok((bound_address, task))
}

pub(crate) struct SharingBackend(pub Weak<SharedExchange>);

impl Backend for SharingBackend {
    fn with_provider<T>(&mut self, operation: impl FnOnce(&mut dyn BlockProvider) -> T) -> T {
        match self.0.upgrade() {
            Some(exchange) => exchange.update_scheduler(|scheduler, _| operation(scheduler)),
            // The exchange has been dropped, which also aborts this task.
            None => operation(&mut Scheduler::new(ChunkSize::DEFAULT, String::new(), 0)),
        }
    }
}

impl BlockProvider for Scheduler {
    fn read_block(&mut self, _: BootTime, block_id: BlockId) -> Poll<Result<Block, MissingCause>> {
        Poll::Ready(self.get_block(block_id).cloned().ok_or(MissingCause::Absent))
    }

    fn join_blob(
        &mut self,
        now: BootTime,
        blob_id: BlobId,
        reader: Option<SharingReader>,
    ) -> Vec<SharingReader> {
        self.handle_readers(now, blob_id, Vec::from_iter(reader), true);
        Vec::new()
    }

    fn read_bitmap(&mut self, now: BootTime, blob_id: BlobId, words: &mut [BitmapWord]) {
        self.cache_mut().record_subscriber(now, blob_id);
        self.add_available_blocks(blob_id, words);
    }

    fn get_advertise_interval(&self) -> Duration {
        self.estimate_advertise_interval()
    }
}
