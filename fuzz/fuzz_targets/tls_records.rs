//! A TLS connection whose bytes are edited on the wire, in the handshake or after it. The receiver
//! gets only a prefix of what was sent, with buffers of any size.

#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use heronfs_fuzz::cluster::{LOOPBACK, PARAMETERS, create_runtime, require_isolated_network};
use heronfs_fuzz::{Edit, decode_sequence, encode_sequence, write_seeds};
use heronfs_net::{Connection, ConnectionKind, Network, create_cluster};
use libfuzzer_sys::fuzz_target;
use serde::{Deserialize, Serialize};
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_millis(20);
/// The relay edits the bytes of one read from a socket, which has at most this many.
const BURST_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
enum Step {
    /// The direction (towards the server or not), the index of the burst, and its change.
    Edit(bool, u8, Edit),
    /// Each end writes this many bytes, which the other reads through a buffer of the second size.
    Transfer(u16, u16),
}

/// The networks of the server and of the client.
static NETWORKS: LazyLock<([Network; 2], Runtime)> = LazyLock::new(|| {
    require_isolated_network();
    let cluster = create_cluster(PARAMETERS).unwrap();
    let networks =
        [&cluster.peer, &cluster.admin].map(|credential| Network::new(credential).unwrap());
    (networks, create_runtime())
});

async fn relay_bursts(
    mut source: impl AsyncRead + Unpin,
    mut destination: impl AsyncWrite + Unpin,
    is_to_server: bool,
    steps: &[Step],
) -> io::Result<()> {
    for burst_index in 0..=u8::MAX {
        let mut burst = Vec::with_capacity(BURST_BYTES);
        if source.read_buf(&mut burst).await? == 0 {
            break;
        }
        for step in steps {
            if let Step::Edit(direction, index, edit) = step
                && (*direction, *index) == (is_to_server, burst_index)
            {
                edit.apply(&mut burst);
            }
        }
        destination.write_all(&burst).await?;
    }
    destination.shutdown().await
}

async fn exchange_content(mut connection: Connection, steps: &[Step]) -> io::Result<()> {
    for step in steps {
        let &Step::Transfer(length, buffer_length) = step else { continue };
        // Two of three bytes are zero, like the padding of a record.
        let content = Vec::from_iter((0..length).map(|offset| (offset % 3 / 2 * offset / 2) as u8));
        connection.write_all(&content).await?;
        connection.flush().await?;
        for expected in content.chunks(usize::from(buffer_length).max(7)) {
            let mut buffer = vec![0; expected.len()];
            connection.read_exact(&mut buffer).await?;
            assert!(buffer == expected, "altered bytes were delivered");
        }
    }
    connection.shutdown().await?;
    assert!(!matches!(connection.read(&mut [0]).await, Ok(1)), "an extra byte was delivered");
    Ok(())
}

async fn run_connection(steps: &[Step]) {
    let [server, client] = &NETWORKS.0;
    let mut listener = server.listen(LOOPBACK).unwrap();
    let relay = TcpListener::bind(LOOPBACK).await.unwrap();
    let (server_address, relay_address) = (listener.local_address(), relay.local_addr().unwrap());
    let run_relay = async {
        let mut sockets = [relay.accept().await?.0, TcpStream::connect(server_address).await?];
        for socket in &sockets {
            socket.set_nodelay(true)?;
            // Otherwise connections in `TIME_WAIT` use up the ports.
            socket.set_zero_linger()?;
        }
        let [(from_client, to_client), (from_server, to_server)] =
            sockets.each_mut().map(TcpStream::split);
        tokio::try_join!(
            relay_bursts(from_client, to_server, true, steps),
            relay_bursts(from_server, to_client, false, steps),
        )
    };
    let run_server = async { exchange_content(listener.accept().await, steps).await };
    let run_client = async {
        let connection = client.connect(relay_address.into(), ConnectionKind::Read).await;
        exchange_content(connection.map_err(io::Error::other)?, steps).await
    };
    drop(timeout(TIMEOUT, async { tokio::try_join!(run_relay, run_server, run_client) }).await);
}

fn build_seeds() -> impl Iterator<Item = Vec<u8>> {
    (0..10).map(|index| {
        let edit = Step::Edit(index % 2 == 0, index / 2, Edit::Overwrite(3, vec![1]));
        encode_sequence([edit, Step::Transfer(5, 7), Step::Transfer(40_000, 20_000)])
    })
}

fuzz_target!(init: write_seeds(build_seeds()), |input: &[u8]| {
    NETWORKS.1.block_on(run_connection(&decode_sequence(input)));
});
