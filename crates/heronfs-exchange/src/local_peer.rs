//! Tells the peer on this host about a long read, and learns from it how the link is used.
//!
//! The peer then sends uploads to other holders. Its reply tells a reader that starts among busy
//! sources, or beside another reader, which rate to aim at. A read waits for neither.

use std::net::SocketAddr;

use heronfs_net::{ControlPool, find_source_ip};
use heronfs_proto::control::{ANNOUNCE_INTERVAL, LinkUse, Request, Response};

/// Calls the port of `seed` at the address from which this host reaches `seed`. Returns `None` on
/// loopback, and if no peer answers there.
pub(crate) async fn announce_read(pool: &ControlPool, seed: SocketAddr) -> Option<LinkUse> {
    let ip = find_source_ip(seed).filter(|ip| !ip.is_loopback())?;
    let call = pool.call(SocketAddr::new(ip, seed.port()), Request::AnnounceRead);
    match tokio::time::timeout(ANNOUNCE_INTERVAL, call).await {
        Ok(Ok(Response::LinkUse(link_use))) => Some(link_use),
        _ => None,
    }
}
