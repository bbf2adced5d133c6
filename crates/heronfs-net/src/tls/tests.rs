//! The record layer against that of rustls, and against altered records.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::ClusterParameters;
use rustls::ContentType::{ApplicationData, Handshake};
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::{ClientConfig, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, client};

use super::record::OVERHEAD_BYTES;
use super::*;
use crate::ConnectionKind;
use crate::trust::TrustStore;

const TEST_TIMEOUT: Duration = Duration::from_secs(30);

fn create_configs() -> (ClientConfig, Arc<ServerConfig>) {
    let admin = crate::create_cluster(ClusterParameters::default()).unwrap().admin;
    let trust_store = Arc::new(TrustStore::new(&admin.parts().authority_certificate).unwrap());
    let (mut client_config, server_config) =
        build_configs(&admin.parts().key, admin.parts().chain.clone(), &trust_store).unwrap();
    client_config.alpn_protocols = vec![ConnectionKind::Read.to_alpn()];
    (client_config, Arc::new(server_config))
}

async fn connect_sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    client.set_nodelay(true).unwrap();
    (client, listener.accept().await.unwrap().0)
}

/// Connects a client with the record layer of rustls to a server with that of this module.
async fn connect_rustls_client() -> (client::TlsStream<TcpStream>, TlsStream) {
    let ((client_config, server_config), sockets) = (create_configs(), connect_sockets().await);
    let connector = TlsConnector::from(Arc::new(client_config));
    let (client, server) = tokio::join!(
        connector.connect(Ipv4Addr::LOCALHOST.into(), sockets.0),
        accept_tls(server_config, sockets.1),
    );
    (client.unwrap(), server.unwrap().stream)
}

async fn connect_client(config: ClientConfig, socket: TcpStream) -> TlsStream {
    let (address, protocol) = (Ipv4Addr::LOCALHOST.into(), ConnectionKind::Read.to_alpn());
    connect_tls(Arc::new(config), socket, address, vec![protocol], || ()).await.unwrap().stream
}

async fn get_write_error(stream: &mut TlsStream) -> io::Error {
    poll_fn(|context| stream.poll_write(context, &[IoSlice::new(b"data")])).await.unwrap_err()
}

/// Returns `length` bytes, or fewer after an orderly close.
async fn read_bytes(stream: &mut TlsStream, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    let mut output = ReadBuf::new(&mut bytes);
    while let missing_bytes @ 1.. = output.remaining() {
        let reading = poll_fn(|context| stream.poll_read(context, &mut output, true));
        tokio::time::timeout(TEST_TIMEOUT, reading).await??;
        if output.remaining() == missing_bytes {
            break;
        }
    }
    Ok(output.filled().to_vec())
}

async fn write_bytes(stream: &mut TlsStream, mut bytes: &[u8]) {
    while !bytes.is_empty() {
        let writing = poll_fn(|context| stream.poll_write(context, &[IoSlice::new(bytes)]));
        bytes = &bytes[writing.await.unwrap()..];
    }
    poll_fn(|context| stream.poll_flush(context)).await.unwrap();
}

/// Returns the records of `content` without sending them.
fn encrypt_records(client: &mut client::TlsStream<TcpStream>, content: &[u8]) -> Vec<u8> {
    let (session, mut records) = (client.get_mut().1, Vec::new());
    io::Write::write_all(&mut session.writer(), content).unwrap();
    while session.write_tls(&mut records).unwrap() > 0 {}
    records
}

#[tokio::test]
async fn rustls_exchanges_data_across_key_updates_in_both_directions() {
    let (mut client, mut server) = connect_rustls_client().await;
    assert_eq!(client.get_ref().1.negotiated_cipher_suite(), Some(TLS13_AES_128_GCM_SHA256));
    // The zeros at the end of a record must not be taken for padding.
    let data = Vec::from_iter((0..1_000_000_u32).map(|index| (index % 251 / 100) as u8));
    for (round, length) in [1, 16_383, 16_384, 16_385, 65_536, data.len()].into_iter().enumerate() {
        if round % 2 == 0 {
            client.get_mut().1.refresh_traffic_keys().unwrap();
        } else {
            server.key_update_sequence = 1;
        }
        let expected = &data[..length];
        let sending = async { client.write_all(expected).await.and(client.flush().await).unwrap() };
        let ((), received) = tokio::join!(sending, read_bytes(&mut server, length));
        assert!(received.unwrap() == expected, "{length} bytes to the server");
        let mut received = vec![0; length];
        let (result, ()) =
            tokio::join!(client.read_exact(&mut received), write_bytes(&mut server, expected));
        assert!(result.is_ok() && received == expected, "{length} bytes to the client");
        assert!(server.key_update_sequence > 1, "the server's key was not replaced");
    }
    poll_fn(|context| server.poll_shutdown(context)).await.unwrap();
    assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
    client.shutdown().await.unwrap();
    assert_eq!(read_bytes(&mut server, 1).await.unwrap(), []);
}

#[tokio::test]
async fn altered_or_repeated_record_fails_this_and_every_later_read() {
    // A buffer of 4 bytes is decrypted in place, and one of 64 directly.
    for read_length in [4, 64] {
        for altered_index in [0, 2, 5, 9, 3 + OVERHEAD_BYTES] {
            let (mut client, mut server) = connect_rustls_client().await;
            let mut record = encrypt_records(&mut client, b"data");
            record[altered_index] ^= 1;
            record.extend(encrypt_records(&mut client, b"more"));
            client.get_mut().0.write_all(&record).await.unwrap();
            for _ in 0..2 {
                let error = read_bytes(&mut server, read_length).await.unwrap_err();
                assert_eq!(error.kind(), io::ErrorKind::InvalidData, "byte {altered_index}");
            }
        }
    }
    let (mut client, mut server) = connect_rustls_client().await;
    let records = encrypt_records(&mut client, b"data").repeat(2);
    client.get_mut().0.write_all(&records).await.unwrap();
    assert_eq!(read_bytes(&mut server, 4).await.unwrap(), b"data");
    assert_eq!(read_bytes(&mut server, 4).await.unwrap_err().kind(), io::ErrorKind::InvalidData);
}

#[tokio::test]
async fn oversized_record_and_close_without_alert_are_errors() {
    for (bytes, expected_kind) in [
        (&[23, 3, 3, 0x41, 1][..], io::ErrorKind::InvalidData),
        (&[23, 3, 3, 0, 1, 0], io::ErrorKind::InvalidData),
        (&[23, 3, 3, 0, 99, 0], io::ErrorKind::UnexpectedEof),
        (&[], io::ErrorKind::UnexpectedEof),
    ] {
        let (client, mut server) = connect_rustls_client().await;
        client.into_inner().0.write_all(bytes).await.unwrap();
        assert_eq!(read_bytes(&mut server, 50_000).await.unwrap_err().kind(), expected_kind);
    }
}

#[tokio::test]
async fn payload_that_arrives_in_pieces_and_the_short_message_after_it_are_read() {
    let (mut client, mut server) = connect_rustls_client().await;
    let sending = async {
        for content in [&[7; 50_000][..], b"end"] {
            for piece in encrypt_records(&mut client, content).chunks(7_001) {
                tokio::time::sleep(Duration::from_millis(1)).await;
                client.get_mut().0.write_all(piece).await.unwrap();
            }
        }
    };
    let receiving = async {
        assert!(read_bytes(&mut server, 50_000).await.unwrap() == [7; 50_000]);
        assert_eq!(read_bytes(&mut server, 3).await.unwrap(), b"end");
    };
    tokio::join!(sending, receiving);
}

#[tokio::test]
async fn other_protocol_version_is_refused_with_advice() {
    let mut server_config = Arc::unwrap_or_clone(create_configs().1);
    server_config.alpn_protocols = vec![b"heronfs/200/read".to_vec()];
    let admin = crate::create_cluster(ClusterParameters::default()).unwrap().admin;
    let network = crate::Network::new(&admin).unwrap();
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let (client, _server) = tokio::join!(
        network.connect(listener.local_addr().unwrap().into(), ConnectionKind::Read),
        async { accept_tls(Arc::new(server_config), listener.accept().await?.0).await },
    );
    let cause = client.err().unwrap().to_string();
    assert!(cause.contains("protocol version") && !cause.contains("credential"), "{cause}");
}

#[tokio::test]
async fn bad_record_is_answered_with_a_fatal_alert_and_fails_later_writes() {
    let (mut client, mut server) = connect_rustls_client().await;
    let mut record = encrypt_records(&mut client, b"data");
    record[6] ^= 1;
    client.get_mut().0.write_all(&record).await.unwrap();
    read_bytes(&mut server, 4).await.unwrap_err();
    assert_eq!(get_write_error(&mut server).await.kind(), io::ErrorKind::InvalidData);
    let error = client.read(&mut [0]).await.unwrap_err().downcast::<rustls::Error>().unwrap();
    assert_eq!(error, rustls::Error::AlertReceived(rustls::AlertDescription::BadRecordMac));
}

#[tokio::test]
async fn last_content_is_application_data_for_rustls_and_no_write_follows_it() {
    let (mut client, mut server) = connect_rustls_client().await;
    server.send_and_close(b"cause");
    assert_eq!(get_write_error(&mut server).await.kind(), io::ErrorKind::BrokenPipe);
    let mut received = Vec::new();
    client.read_to_end(&mut received).await.unwrap();
    assert_eq!(received, b"cause");
}

#[tokio::test]
async fn client_discards_the_session_tickets_of_a_rustls_server() {
    let ((client_config, server_config), sockets) = (create_configs(), connect_sockets().await);
    let mut server_config = Arc::unwrap_or_clone(server_config);
    server_config.session_storage = rustls::server::ServerSessionMemoryCache::new(8);
    server_config.send_tls13_tickets = 2;
    let (mut client, server) = tokio::join!(
        connect_client(client_config, sockets.0),
        TlsAcceptor::from(Arc::new(server_config)).accept(sockets.1),
    );
    let mut server = server.unwrap();
    server.get_mut().1.refresh_traffic_keys().unwrap();
    server.write_all(b"data").await.and(server.flush().await).unwrap();
    assert_eq!(read_bytes(&mut client, 4).await.unwrap(), b"data");
    write_bytes(&mut client, &[7]).await;
    assert_eq!(server.read_u8().await.unwrap(), 7);
}

#[tokio::test]
async fn fragmented_ticket_and_a_bounded_number_of_empty_records_are_accepted() {
    let (ticket_start, ticket_end) = ((Handshake, &[4, 0][..]), (Handshake, &[0, 2, 9, 9][..]));
    let empty = (ApplicationData, &[][..]);
    for (records, is_accepted) in [
        (vec![ticket_start, ticket_end], true),
        (vec![ticket_start], false),
        (vec![empty; 32], true),
        (vec![empty; 33], false),
    ] {
        let ((client_config, server_config), sockets) = (create_configs(), connect_sockets().await);
        let (mut client, server) = tokio::join!(
            connect_client(client_config, sockets.0),
            accept_tls(server_config, sockets.1)
        );
        let mut server = server.unwrap().stream;
        for &(content_type, content) in &records {
            server.sender.queue_record(content_type, content).unwrap();
        }
        write_bytes(&mut server, b"data").await;
        assert_eq!(read_bytes(&mut client, 4).await.is_ok(), is_accepted, "{records:?}");
    }
}
