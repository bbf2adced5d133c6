//! Striped blobs through the library, against real peers.

mod support;

use std::io::{Seek, SeekFrom, Write};

use bytes::Bytes;
use heronfs_client::{Client, Entry, File, OpenOptions, RemotePath, Upload, WriteOptions};
use heronfs_proto::hash_tree::hash_content;
use heronfs_proto::index::Striping;
use support::EmbeddedCluster;

const CHUNK_BYTES: usize = 256 << 10;
/// Three segments, the last of which has 3 chunks.
const CONTENT_BYTES: usize = 130 * CHUNK_BYTES + 77;

fn generate_content(length: usize) -> Vec<u8> {
    let mut content = vec![0; length];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    content
}

fn get_path() -> RemotePath {
    "/data/file".parse().unwrap()
}

async fn commit_upload(client: &Client, mut upload: Upload, content: &[u8]) -> Entry {
    upload.write(content).await.unwrap();
    let stored = upload.finish().await.unwrap();
    client.commit(&get_path(), stored, WriteOptions::default()).await.unwrap()
}

async fn read_all(file: &File) -> Vec<u8> {
    let (mut stream, mut content) = (file.read_range(0..u64::MAX), Vec::new());
    while let Some(piece) = stream.next().await.unwrap() {
        content.extend_from_slice(&piece);
    }
    content
}

/// Reads the whole file, and short ranges across the ends of chunks, also from the client's cache.
async fn assert_content(client: &Client, expected: &[u8]) {
    let file = client.open(&get_path(), OpenOptions::default()).await.unwrap();
    for chunk_count in [1, 2, 7, 64, 65, 129, 130, 1, 64] {
        let offset = chunk_count * CHUNK_BYTES - 9;
        let actual = file.read_at(offset as u64, 50).await.unwrap();
        assert_eq!(actual, expected[offset..][..50], "after {chunk_count} chunks");
    }
    assert!(read_all(&file).await == expected);
    assert!(client.has_required_copies(file.entry()).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn content_of_known_length_is_striped_and_can_be_extended() {
    let cluster = EmbeddedCluster::start().await;
    let (client, mut content) = (cluster.create_client(), generate_content(CONTENT_BYTES));
    let mut source = tempfile::tempfile().unwrap();
    source.write_all(&[b"skipped", &content[..]].concat()).unwrap();
    source.seek(SeekFrom::Start(7)).unwrap();
    let upload = client.start_upload_with_length(&get_path().volume, content.len() as u64);
    for entry in [
        commit_upload(&client, upload, &content).await,
        client.put_file(&get_path(), source, WriteOptions::default()).await.unwrap(),
    ] {
        assert_eq!(entry.blobs[0].striping, Striping::from_chunk_count(131));
        assert_eq!(entry.blake3, Some(hash_content(&content)));
    }
    assert_content(&client, &content).await;

    let read_tail = |_| std::future::ready(Ok(Bytes::from("tail")));
    let entry = client.append(&get_path(), 4, read_tail, Default::default()).await.unwrap();
    assert!(entry.blobs[0].striping.is_striped());
    content.extend(b"tail");
    assert_content(&client, &content).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn content_of_unknown_length_is_striped_by_its_lookahead() {
    let cluster = EmbeddedCluster::start().await;
    let (client, content) = (cluster.create_client(), generate_content(CONTENT_BYTES));
    // An estimate is no promise, so it must not open a segment.
    let upload = client.start_upload(&get_path().volume, 10 * CONTENT_BYTES as u64);
    let entry = commit_upload(&client, upload, &content).await;
    assert!(entry.blobs[0].striping.is_striped());
    assert_eq!(entry.blake3, Some(hash_content(&content)));
    assert_content(&client, &content).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn striped_upload_of_another_length_than_declared_fails() {
    let cluster = EmbeddedCluster::start().await;
    let (client, content) = (cluster.create_client(), generate_content(68 * CHUNK_BYTES));
    for length in [3 * CHUNK_BYTES, 67 * CHUNK_BYTES - 2, 67 * CHUNK_BYTES, content.len()] {
        let mut upload =
            client.start_upload_with_length(&get_path().volume, 67 * CHUNK_BYTES as u64 - 1);
        let _ = upload.write(&content[..length]).await;
        let error = upload.finish().await.err().expect("the length differs");
        assert!(format!("{error:?}").contains("nothing was stored"), "{error:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn striped_file_that_changes_or_shrinks_during_its_upload_is_refused() {
    let cluster = EmbeddedCluster::start().await;
    let (client, volume) = (cluster.create_client(), get_path().volume);
    for length in [CONTENT_BYTES, 10 * CHUNK_BYTES] {
        let file = tempfile::tempfile().unwrap();
        file.set_len(CONTENT_BYTES as u64).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        let upload = client.start_upload(&volume, 0).finish_with_file(file.try_clone().unwrap());
        let mut upload = std::pin::pin!(upload);
        assert!(futures::poll!(&mut upload).is_pending());
        file.set_len(length as u64).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, b"changed", 0).unwrap();
        let error = upload.await.err().expect("the file has changed");
        assert!(error.to_string().contains("changed while it was read"), "{error:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pipe_is_stored_whole_if_it_ends_within_or_after_a_chunk() {
    let cluster = EmbeddedCluster::start().await;
    let client = cluster.create_client();
    for length in [4 * CHUNK_BYTES, 9 * CHUNK_BYTES, CONTENT_BYTES] {
        let (content, (reader, mut writer)) = (generate_content(length), std::io::pipe().unwrap());
        let input = content.clone();
        std::thread::spawn(move || writer.write_all(&input));
        let source = std::os::fd::OwnedFd::from(reader).into();
        client.put_file(&get_path(), source, WriteOptions::default()).await.unwrap();
        let file = client.open(&get_path(), OpenOptions::default()).await.unwrap();
        assert!(read_all(&file).await == content, "{length} bytes");
    }
}
