//! Queries of the host's routing table.

use std::net::{IpAddr, SocketAddr, UdpSocket};

/// Returns the address from which this host reaches `remote`. Connecting a UDP socket only consults
/// the routing table; it sends nothing.
pub fn find_source_ip(remote: SocketAddr) -> Option<IpAddr> {
    let socket = UdpSocket::bind(if remote.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
    socket.connect(remote).ok()?;
    Some(socket.local_addr().ok()?.ip())
}
