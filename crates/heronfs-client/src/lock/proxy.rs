//! Orders the mutations of one volume with an exclusive lock in another.
//!
//! An index can check only its own locks. Each lock therefore has a **proxy** in every other volume:
//! a shared lock on a node ID that no file has. A holder takes the proxy, then checks that its lock
//! is live, and then sends a mutation that requires the proxy. The next holder waits until no other
//! client has the proxy. By then, each such mutation has been applied, or never will be.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::RingKey;
use heronfs_proto::index::{LockMode, NodeId, Query, Reply};
use heronfs_proto::path::Name;
use parking_lot::Mutex;

use super::NodeLock;
use crate::error::expect_reply;
use crate::{Client, ErrorKind, Result};

/// The index allocates node IDs in ascending order, and never reaches these bits.
const PROXY_BITS: u64 = 0b11 << 62;
/// An unused proxy is kept for up to this long, for the next mutation.
pub(super) const RELEASE_INTERVAL: Duration = Duration::from_millis(50);

/// The proxies that the index may have, by their volume and node ID. One task releases each.
#[derive(Default)]
pub(super) struct Proxies(Mutex<HashMap<(Name, NodeId), Arc<Proxy>>>);

/// It is not released while a mutation has a reference to it.
pub(super) struct Proxy {
    pub node_lock: Arc<NodeLock>,
    /// Held for each acquisition and release.
    change_mutex: tokio::sync::Mutex<()>,
}

fn get_proxy_id(node_lock: &NodeLock) -> NodeId {
    let parts = [&node_lock.node_id.0.to_le_bytes(), node_lock.volume.as_str().as_bytes()];
    NodeId(RingKey::from_parts(&parts).0 | PROXY_BITS)
}

impl Client {
    /// Takes the proxy of `node_lock` in `volume`.
    pub(super) async fn acquire_proxy(
        &self,
        volume: &Name,
        node_lock: &NodeLock,
    ) -> Result<Arc<Proxy>> {
        let node_id = get_proxy_id(node_lock);
        let create_proxy = || {
            let node_lock = NodeLock::new(node_lock.client.clone(), volume.clone(), node_id);
            let proxy = Arc::new(Proxy { node_lock: node_lock.into(), change_mutex: ().into() });
            tokio::spawn(release_when_unused(proxy.clone()));
            proxy
        };
        let proxy = (self.volume_fences().proxies.0.lock().entry((volume.clone(), node_id)))
            .or_insert_with(create_proxy)
            .clone();
        let change_guard = proxy.change_mutex.lock().await;
        if proxy.node_lock.mode().is_none() {
            proxy.node_lock.set_mode(Some(LockMode::Shared)).await?;
        }
        drop(change_guard);
        Ok(proxy)
    }

    /// Returns whether another client has the proxy of `node_lock` in `volume`.
    pub(super) async fn is_proxy_taken(&self, volume: &Name, node_lock: &NodeLock) -> Result<bool> {
        let query = Query::FindLockConflict {
            node_id: get_proxy_id(node_lock),
            session_id: self.lock_sessions().find_session_id(volume),
            mode: LockMode::Exclusive,
        };
        expect_reply!(self.query(volume, query).await?, Reply::LockConflict(mode) => mode.is_some())
    }
}

async fn release_when_unused(proxy: Arc<Proxy>) {
    let NodeLock { client, volume, node_id, .. } = &*proxy.node_lock;
    // The map and this task have one reference each.
    let is_unused = || Arc::strong_count(&proxy) == 2;
    loop {
        tokio::time::sleep(RELEASE_INTERVAL).await;
        let _change_guard = proxy.change_mutex.lock().await;
        if !is_unused() {
            continue;
        }
        if proxy.node_lock.may_exceed(None)
            && let Err(error) = proxy.node_lock.set_mode(None).await
            && matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::OutcomeUnknown)
        {
            continue;
        }
        let mut proxies = client.volume_fences().proxies.0.lock();
        if is_unused() {
            proxies.remove(&(volume.clone(), *node_id));
            return;
        }
    }
}
