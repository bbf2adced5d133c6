//! Checks a stored `Content-Encoding` against the content, for a file whose history does not show
//! that it still holds.

use std::io::{self, Read};

use brotli_decompressor::Decompressor;
use heronfs_client::{Client, OpenOptions, Result};
use heronfs_proto::index::Entry;
use heronfs_proto::path::RemotePath;
use tokio::task::spawn_blocking;

const SIGNATURE_BYTES: u64 = 64;
/// Brotli has no signature, so each request decodes the whole file. These bound that work.
const MAX_BROTLI_BYTES: u64 = 4 << 20;
const MAX_DECODED_BYTES: u64 = 64 << 20;
const LARGE_WINDOW_HEADER: u8 = 0x11;
const DECODER_BUFFER_BYTES: usize = 4096;

/// Returns whether the content of `entry` at `path` is known to have `encoding`.
pub(super) async fn has_encoding(
    client: &Client,
    path: &RemotePath,
    entry: &Entry,
    encoding: &str,
) -> Result<bool> {
    let read_start = |length| read_prefix(client, path, entry, length);
    let signature: &[u8] = match encoding.to_ascii_lowercase().as_str() {
        "identity" => return Ok(true),
        "gzip" | "x-gzip" => b"\x1f\x8b",
        "compress" | "x-compress" => b"\x1f\x9d",
        "zstd" => b"\x28\xb5\x2f\xfd",
        "deflate" => return Ok(has_zlib_header(&read_start(SIGNATURE_BYTES).await?)),
        "br" if entry.size <= MAX_BROTLI_BYTES => {
            let content = read_start(entry.size).await?;
            return Ok(spawn_blocking(move || is_brotli_stream(&content)).await.unwrap_or(false));
        }
        _ => return Ok(false),
    };
    Ok(read_start(SIGNATURE_BYTES).await?.starts_with(signature))
}

async fn read_prefix(
    client: &Client,
    path: &RemotePath,
    entry: &Entry,
    length: u64,
) -> Result<Vec<u8>> {
    let options = OpenOptions { version: Some(entry.version), range: 0..length };
    let (mut reader, mut prefix) = (client.read(path, options).await?, Vec::new());
    while let Some(data) = reader.next().await? {
        prefix.extend_from_slice(&data);
    }
    Ok(prefix)
}

/// Accepts the headers of RFC 1950 with the usual window of 32 KiB and no dictionary.
fn has_zlib_header(content: &[u8]) -> bool {
    // One of them is `x^`, with which a text can start.
    let is_text = content.utf8_chunks().next().is_some_and(|start| {
        let is_control = |it: char| it.is_control() && !it.is_whitespace();
        // The prefix can end within a character.
        content.len() - start.valid().len() < 4 && !start.valid().contains(is_control)
    });
    matches!(content, [0x78, 0x01 | 0x5e | 0x9c | 0xda, ..]) && !is_text
}

/// Returns whether `content` is one whole stream without trailing bytes. An empty stream does not
/// count, because a single digit can be one.
fn is_brotli_stream(content: &[u8]) -> bool {
    // This extension, which is no HTTP encoding, would make the decoder allocate up to 1 GiB.
    if content.first() == Some(&LARGE_WINDOW_HEADER) {
        return false;
    }
    let mut decoder = Decompressor::new(content, DECODER_BUFFER_BYTES);
    io::copy(&mut decoder.by_ref().take(MAX_DECODED_BYTES), &mut io::sink()).is_ok_and(|length| length > 0)
        // A read after the end fails if the decoder has buffered further input.
        && matches!(decoder.read(&mut [0]), Ok(0))
        && decoder.get_ref().is_empty()
}
