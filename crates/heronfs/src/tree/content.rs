//! Compares and hashes the content of files, with as few reads as their entries allow.

use std::fs::File;

use anyhow::Context as _;
use heronfs_client::{Client, OpenOptions, has_same_content, hash_file};
use heronfs_proto::Hash;
use heronfs_proto::index::Entry;
use heronfs_proto::path::RemotePath;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::chunk_comparison::{COMPARISON_PERMITS, compare_chunks};
use super::{EntryKey, Node, NodeKind, Root};

/// Larger files are hashed one at a time, so that a disk gets sequential reads.
const MAX_CONCURRENT_HASH_BYTES: u64 = 32 << 20;
static LARGE_HASH_LOCK: Mutex<()> = Mutex::const_new(());

/// Returns the BLAKE3 hash of the local `file`.
pub async fn hash_local_file(file: &File) -> anyhow::Result<Hash> {
    let (file, size) = (file.try_clone()?, file.metadata()?.len());
    let _guard = match size > MAX_CONCURRENT_HASH_BYTES {
        true => Some(LARGE_HASH_LOCK.lock().await),
        false => None,
    };
    Ok(spawn_blocking(move || hash_file(&file, 0)).await??)
}

/// Returns the BLAKE3 hash of `entry` at `path`. It reads the file only if the index has none.
pub async fn hash_remote_file(
    client: &Client,
    path: &RemotePath,
    entry: &Entry,
) -> anyhow::Result<Hash> {
    if let Some(hash) = entry.blake3 {
        return Ok(hash);
    }
    let _permit = COMPARISON_PERMITS.acquire().await;
    let options = OpenOptions { version: Some(entry.version), ..OpenOptions::default() };
    let (mut stream, mut hasher) = (Box::pin(client.read(path, options)).await?, Box::default());
    loop {
        let blocks = stream.next_batch().await?;
        if blocks.is_empty() {
            return Ok(Hash(blake3::Hasher::finalize(&hasher).into()));
        }
        let hash_blocks = move || {
            for block in blocks {
                hasher.update(&block);
            }
            hasher
        };
        hasher = spawn_blocking(hash_blocks).await?;
    }
}

/// Returns whether the local `file` has the content of `entry` at `path`.
pub async fn compare_local_file(
    client: &Client,
    path: &RemotePath,
    entry: &Entry,
    file: &File,
) -> anyhow::Result<bool> {
    let metadata = file.metadata()?;
    if !metadata.is_file() || metadata.len() != entry.size {
        return Ok(false);
    }
    if let Some(expected_hash) = entry.blake3 {
        return Ok(hash_local_file(file).await? == expected_hash);
    }
    let _permit = COMPARISON_PERMITS.acquire().await;
    Box::pin(compare_chunks(client, path, entry, file.try_clone()?)).await
}

enum OpenFile<'a> {
    Local(File),
    Remote(RemotePath, &'a Entry),
}

impl<'a> OpenFile<'a> {
    async fn open(root: &Root, key: &EntryKey, node: &'a Node) -> anyhow::Result<Self> {
        if let (Root::Remote(root, _), Some(entry)) = (root, &node.entry) {
            return Ok(Self::Remote(root.join(key.to_text()?)?, entry));
        }
        let path = root.get_local_path(key).context("a remote node has no entry")?;
        Ok(Self::Local(spawn_blocking(move || path.open_regular_file()).await??))
    }

    async fn compute_hash(&self, client: &Client) -> anyhow::Result<Hash> {
        match self {
            Self::Local(file) => hash_local_file(file).await,
            Self::Remote(path, entry) => hash_remote_file(client, path, entry).await,
        }
    }
}

/// Returns whether the `nodes` at `key` of the two `roots` have the same type and content.
pub async fn compare_content(
    client: &Client,
    roots: [&Root; 2],
    key: &EntryKey,
    nodes: [&Node; 2],
) -> anyhow::Result<bool> {
    let [left, right] = nodes;
    if left.kind != NodeKind::File || right.kind != NodeKind::File {
        return Ok(left.kind == right.kind);
    }
    if left.state.size != right.state.size || left.state.size == 0 {
        return Ok(left.state.size == right.state.size);
    }
    let left = OpenFile::open(roots[0], key, left).await?;
    match (left, OpenFile::open(roots[1], key, right).await?) {
        (OpenFile::Local(file), OpenFile::Remote(path, entry))
        | (OpenFile::Remote(path, entry), OpenFile::Local(file)) => {
            compare_local_file(client, &path, entry, &file).await
        }
        (OpenFile::Remote(_, left), OpenFile::Remote(_, right))
            if has_same_content(left, right) =>
        {
            Ok(true)
        }
        (left, right) => Ok(left.compute_hash(client).await? == right.compute_hash(client).await?),
    }
}
