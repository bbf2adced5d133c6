//! The block server of a reader, which serves its cache to other readers.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use heronfs_net::{ConnectionKind, RevocationFollower};
use heronfs_proto::BlobId;
use heronfs_proto::read::SharingReader;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use crate::block::{Block, BlockId};
use crate::exchange::SharedExchange;
use crate::scheduler::Scheduler;
use crate::server::{BlockProvider, Uplink, serve_connection};
use crate::subscription::Bitmap;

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
        let uplink = Arc::new(Uplink::default());
        loop {
            let connection = listener.accept().await;
            while sessions.try_join_next().is_some() {}
            if sessions.len() >= MAX_SERVED_READERS {
                connection.refuse(&format!("the limit of {MAX_SERVED_READERS} readers is reached"));
            } else if connection.kind() == ConnectionKind::Share {
                let (network, provider) = (network.clone(), CacheProvider(weak_exchange.clone()));
                let uplink = uplink.clone();
                let session =
                    async move { serve_connection(&network, &uplink, connection, provider).await };
                sessions.spawn(revocations.clone().run_while_current(session));
            }
        }
    });
    Ok((bound_address, task))
}

struct CacheProvider(Weak<SharedExchange>);

impl BlockProvider for CacheProvider {
    fn read_block(&mut self, block_id: BlockId) -> Option<Block> {
        self.0
            .upgrade()?
            .inspect_scheduler(|scheduler| scheduler.cache().get_block(block_id).cloned())
    }

    fn join_blob(&mut self, blob_id: BlobId, reader: Option<SharingReader>) -> Vec<SharingReader> {
        if let (Some(exchange), Some(reader)) = (self.0.upgrade(), reader) {
            exchange.update_scheduler(|scheduler, now| {
                scheduler.handle_readers(now, blob_id, vec![reader], true)
            });
        }
        Vec::new()
    }

    fn read_bitmap(&self, blob_id: BlobId, first_word_index: u32) -> Bitmap {
        let read_words =
            |scheduler: &Scheduler| scheduler.cache().read_bitmap(blob_id, first_word_index);
        self.0.upgrade().map(|exchange| exchange.inspect_scheduler(read_words)).unwrap_or_default()
    }
}
