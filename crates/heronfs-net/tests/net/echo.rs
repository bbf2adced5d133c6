//! Paths that drop large packets.

use std::io::ErrorKind;

use heronfs_net::ConnectError;
use socket2::{SockFilter, SockRef};
use tokio::net::{TcpListener, TcpStream};

use crate::{ANY_PORT, Cluster, await_with_timeout};

const UNLIMITED_BYTES: u32 = u32::MAX;
/// The packets of a handshake are shorter.
const BLACK_HOLE_BYTES: u32 = 4000;

/// Makes the kernel silently drop each packet for `socket` that is longer than `max_bytes`.
fn limit_packet_size(socket: &TcpStream, max_bytes: u32) {
    let instructions = [
        (libc::BPF_LD | libc::BPF_W | libc::BPF_LEN, 0, 0),
        (libc::BPF_JMP | libc::BPF_JGT | libc::BPF_K, 1, max_bytes),
        (libc::BPF_RET | libc::BPF_K, 0, u32::MAX),
        (libc::BPF_RET | libc::BPF_K, 0, 0),
    ];
    let filter =
        instructions.map(|(code, skip, value)| SockFilter::new(code as u16, skip, 0, value));
    SockRef::from(socket).attach_filter(&filter).unwrap();
}

/// Checks the path to a peer through a relay with these limits on packets to it and from it.
async fn check_relayed_path(max_to_bytes: u32, max_from_bytes: u32) -> Result<(), ConnectError> {
    let cluster = Cluster::new();
    let listener = cluster.create_peer().listen(ANY_PORT).unwrap();
    let relay = TcpListener::bind(ANY_PORT).await.unwrap();
    let (relay_address, peer_address) = (relay.local_addr().unwrap(), listener.local_address());
    tokio::spawn(async move {
        let mut dialer = relay.accept().await.unwrap().0;
        let mut peer = TcpStream::connect(peer_address).await.unwrap();
        limit_packet_size(&dialer, max_to_bytes);
        limit_packet_size(&peer, max_from_bytes);
        tokio::io::copy_bidirectional(&mut dialer, &mut peer).await
    });
    await_with_timeout(cluster.create_peer().check_path(relay_address.into())).await
}

#[tokio::test]
async fn path_that_drops_large_packets_in_either_direction_fails_the_check() {
    let (intact, to_peer, from_peer) = tokio::join!(
        check_relayed_path(UNLIMITED_BYTES, UNLIMITED_BYTES),
        check_relayed_path(BLACK_HOLE_BYTES, UNLIMITED_BYTES),
        check_relayed_path(UNLIMITED_BYTES, BLACK_HOLE_BYTES),
    );
    intact.unwrap();
    for result in [to_peer, from_peer] {
        // The peer's timeout can end the connection before the dialer's does.
        let kinds = [ErrorKind::TimedOut, ErrorKind::UnexpectedEof];
        let is_expected = matches!(&result, Err(ConnectError::Io { source, .. }) if kinds.contains(&source.kind()));
        assert!(is_expected, "{result:?}");
    }
}
