//! Tests that a path carries full-size packets in both directions.
//!
//! The packets of a handshake are small, so it also succeeds behind a path MTU black hole.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::{Connection, HANDSHAKE_TIMEOUT};

/// The size of a jumbo frame. Only virtual links have larger segments.
const MAX_PADDING_BYTES: u32 = 9000;

/// Runs either end of a [`crate::ConnectionKind::Echo`] connection: it sends one full TCP segment of
/// padding and receives one. The end that accepted sends second, so its padding confirms both.
pub(crate) async fn exchange_padding(
    mut connection: Connection,
    is_dialer: bool,
) -> io::Result<()> {
    let exchange = async {
        if is_dialer {
            send_padding(&mut connection).await?;
        }
        let length: u32 = connection.read_frame().await?;
        connection.read_exact(&mut vec![0; length.min(MAX_PADDING_BYTES) as usize]).await?;
        if !is_dialer {
            send_padding(&mut connection).await?;
            connection.shutdown().await?;
        }
        Ok(())
    };
    timeout(HANDSHAKE_TIMEOUT, exchange).await?
}

async fn send_padding(connection: &mut Connection) -> io::Result<()> {
    let length = connection.with_socket(|socket| socket.tcp_mss())?.min(MAX_PADDING_BYTES);
    Ok(connection.write_frame_with_payload(&length, &vec![0; length as usize]).await?)
}
