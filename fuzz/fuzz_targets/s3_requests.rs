//! Any HTTP request to the S3 endpoint of a running cluster, unsigned or with a valid signature.

#![no_main]

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use aws_lc_rs::{digest, hmac};
use heronfs_fuzz::cluster::{Cluster, LOOPBACK};
use heronfs_fuzz::write_seeds;
use heronfs_s3::{Account, Server};
use libfuzzer_sys::fuzz_target;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::io::{self, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

const KEY: &str = "key";
const TIMEOUT: Duration = Duration::from_millis(200);
const ESCAPED_BYTES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
/// An input that starts with `!` is sent as it is. Any other is `METHOD path?query`, header lines,
/// an empty line and a body, all unescaped, and is signed.
const SEEDS: [&str; 14] = [
    "!GET /data/file?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=key%2F20270101%2Fr%2Fs3%2Faws4_request&X-Amz-Date=20270101T000000Z&X-Amz-Expires=60&X-Amz-SignedHeaders=host&X-Amz-Signature=00 HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n",
    "!GET / HTTP/1.1\r\nhost: a\r\nx-amz-date: 20270101T000000Z\r\nauthorization: AWS4-HMAC-SHA256 Credential=key/20270101/r/s3/aws4_request, SignedHeaders=host;x-amz-date, Signature=00\r\nconnection: close\r\n\r\n",
    "GET /data/file?response-content-type=a\nrange:bytes=1-70000\nif-none-match:\"a\"\nif-unmodified-since:Fri, 01 Jan 2100 00:00:00 GMT\n\n",
    "HEAD /data/file?partNumber=1\n\n",
    "GET /data?list-type=2&prefix=a/&delimiter=/&max-keys=2&start-after=a/\u{e9}&encoding-type=url\n\n",
    "GET /data?marker=a&delimiter=b\n\n",
    "GET /data?uploads=&max-uploads=1&key-marker=a\n\n",
    "PUT /data/a/b\nx-amz-meta-mtime:1.5\nx-amz-meta-a:=?UTF-8?B?w6k=?=\ncontent-encoding:gzip\n\nbody",
    "PUT /data/a/c\nx-amz-content-sha256:STREAMING-UNSIGNED-PAYLOAD-TRAILER\nx-amz-decoded-content-length:1\nx-amz-trailer:x-amz-checksum-crc32\n\n1\r\na\r\n0\r\nx-amz-checksum-crc32:6Le+Qw==\r\n\r\n",
    "PUT /data/a/d\nx-amz-copy-source:data/file\nx-amz-metadata-directive:REPLACE\n\n",
    "POST /data/m?uploads=\n\n",
    "PUT /data/m?partNumber=1&uploadId=9\nx-amz-copy-source:data/file\nx-amz-copy-source-range:bytes=0-9\n\n",
    "POST /data/m?uploadId=9\n\n<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>\"00\"</ETag></Part></CompleteMultipartUpload>",
    "POST /data?delete=\n\n<Delete><Object><Key>a/b</Key><LastModifiedTime>Fri, 01 Jan 2100 00:00:00 GMT</LastModifiedTime></Object></Delete>",
];

/// The account is a user's, so that the fuzzer cannot create volumes without bound.
static ENDPOINT: LazyLock<(Cluster, SocketAddr)> = LazyLock::new(|| {
    use heronfs_proto::{Access, Role, index::Mutation, path::Name};
    let cluster = Cluster::start();
    let address = cluster.runtime.block_on(async {
        let volume: Name = heronfs_fuzz::samples::VOLUME.parse().unwrap();
        cluster
            .client
            .mutate(&volume, Mutation::Grant { user: KEY.into(), access: Access::Write })
            .await
            .unwrap();
        let user = cluster.admin.issue(Role::User, KEY).unwrap();
        let client = heronfs_client::Client::new(&user, cluster.client.config().clone()).unwrap();
        let server = Server::new(
            vec![Account { access_key: KEY.into(), secret_key: KEY.into(), client }],
            None,
        );
        let listener = TcpListener::bind(LOOPBACK).await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(server.serve(listener, std::future::pending::<()>()));
        address
    });
    (cluster, address)
});

fn format_hex(bytes: impl AsRef<[u8]>) -> String {
    hex_simd::encode_to_string(bytes, hex_simd::AsciiCase::Lower)
}

fn escape_text(text: &str) -> String {
    utf8_percent_encode(text, ESCAPED_BYTES).to_string()
}

fn sign_request(text: &str) -> Option<String> {
    let (head, body) = text.split_once("\n\n")?;
    let mut lines = head.lines();
    let (method, target) = lines.next()?.split_once(' ')?;
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let path = escape_text(path).replace("%2F", "/");
    let pairs: BTreeMap<_, _> = query
        .split('&')
        .filter_map(|pair| pair.split_once('='))
        .map(|(name, value)| (escape_text(name), escape_text(value)))
        .collect();
    let query =
        pairs.iter().map(|(name, value)| format!("{name}={value}")).collect::<Vec<_>>().join("&");

    let now = time::UtcDateTime::now();
    let date = now.date().to_string().replace('-', "");
    let timestamp = format!("{date}T{:02}{:02}{:02}Z", now.hour(), now.minute(), now.second());
    let length = body.len().to_string();
    let mut headers = BTreeMap::from([
        ("host", "a"),
        ("x-amz-content-sha256", "UNSIGNED-PAYLOAD"),
        ("x-amz-date", &timestamp),
    ]);
    headers.extend(
        lines.filter_map(|line| line.split_once(':')).map(|(name, value)| (name, value.trim())),
    );
    headers.extend([("content-length", length.as_str()), ("connection", "close")]);
    let header_lines: String =
        headers.iter().map(|(name, value)| format!("{name}:{value}\n")).collect();
    let names = headers.keys().copied().collect::<Vec<_>>().join(";");

    let canonical = format!(
        "{method}\n{path}\n{query}\n{header_lines}\n{names}\n{}",
        headers["x-amz-content-sha256"]
    );
    let scope = format!("{date}/r/s3/aws4_request");
    let summary = format!(
        "AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{}",
        format_hex(digest::digest(&digest::SHA256, canonical.as_bytes()))
    );
    let signature = scope.split('/').chain([summary.as_str()]).fold(
        format!("AWS4{KEY}").into_bytes(),
        |key, part| {
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), part.as_bytes()).as_ref().to_vec()
        },
    );
    Some(format!(
        "{method} {path}?{query} HTTP/1.1\r\n{}authorization:AWS4-HMAC-SHA256 Credential={KEY}/{scope}, SignedHeaders={names}, Signature={}\r\n\r\n{body}",
        header_lines.replace('\n', "\r\n"),
        format_hex(signature),
    ))
}

async fn send_request(address: SocketAddr, request: &[u8], is_complete: bool) -> io::Result<u64> {
    let mut stream =
        TcpStream::connect(address).await.expect("the endpoint no longer accepts connections");
    stream.write_all(request).await?;
    if !is_complete {
        stream.shutdown().await?;
    }
    io::copy(&mut stream, &mut io::sink()).await
}

fuzz_target!(init: write_seeds(SEEDS.map(|seed| seed.into())), |input: &[u8]| {
    let (request, is_complete) = match input {
        [b'!', request @ ..] => (request.to_vec(), false),
        _ => (sign_request(&String::from_utf8_lossy(input)).unwrap_or_default().into_bytes(), true),
    };
    let (cluster, address) = &*ENDPOINT;
    if !request.is_empty() {
        drop(cluster.runtime.block_on(async { timeout(TIMEOUT, send_request(*address, &request, is_complete)).await }));
    }
});
