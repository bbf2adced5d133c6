//! Recognizes the holders that run on the writer's own host.

use std::collections::BTreeMap;
use std::net::{IpAddr, UdpSocket};

/// At the bound, the cache is emptied.
const MAX_CACHED_ADDRESS_COUNT: usize = 8192;

/// Remembers which addresses belong to a network interface of this host.
#[derive(Default)]
pub(crate) struct LocalAddresses(BTreeMap<IpAddr, bool>);

impl LocalAddresses {
    /// Returns whether a peer at `ip` shares this host's link. A peer on loopback uses no link.
    pub(crate) fn is_on_local_link(&mut self, ip: IpAddr) -> bool {
        if self.0.len() >= MAX_CACHED_ADDRESS_COUNT {
            self.0.clear();
        }
        // Only an address of this host can be bound. Nothing is sent.
        !ip.is_loopback() && *self.0.entry(ip).or_insert_with(|| UdpSocket::bind((ip, 0)).is_ok())
    }
}
