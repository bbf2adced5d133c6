//! The download of one file, which keeps its permissions and its modification time.

use std::fs::File;
use std::io;
use std::path::Path;

use anyhow::Context as _;
use heronfs_client::local_output::BulkWriter;
pub use heronfs_client::local_output::write_blocks;
use heronfs_client::{Client, OpenOptions, PERMISSION_BITS};
use heronfs_proto::index::{Entry, EntryKind};
use heronfs_proto::path::RemotePath;
use tokio::task::spawn_blocking;

use super::LocalDirectory;
use super::parallel_copy::copy_content_in_parallel;

/// Runs `operation`, which writes `local`, on a blocking thread.
pub(super) async fn write_locally<T: Send + 'static>(
    local: &Path,
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    spawn_blocking(operation).await?.with_context(|| format!("cannot write {}", local.display()))
}

/// Writes the version `entry` of `remote` to `file`, whose path is `local`, and returns the file.
pub async fn copy_content(
    client: &Client,
    remote: &RemotePath,
    entry: &Entry,
    mut file: File,
    local: &Path,
) -> anyhow::Result<File> {
    if entry.size == 0 {
        return Ok(file);
    }
    let describe_failure = || format!("cannot read {remote}");
    let options = OpenOptions { version: Some(entry.version), ..OpenOptions::default() };
    let mut stream = client.read(remote, options).await.with_context(describe_failure)?;
    loop {
        let blocks = stream.next_batch().await.with_context(describe_failure)?;
        if blocks.is_empty() {
            return Ok(file);
        }
        file = write_locally(local, move || write_blocks(&file, &blocks).map(|()| file)).await?;
    }
}

/// Downloads the file or link `entry` to `local`, whose parent is `directory`.
pub async fn download_file(
    client: &Client,
    remote: &RemotePath,
    entry: &Entry,
    directory: LocalDirectory,
    local: &Path,
) -> anyhow::Result<()> {
    let name = local.file_name().context("the destination has no file name")?.to_owned();
    if let EntryKind::Symlink { target } = entry.kind.clone() {
        return write_locally(local, move || directory.create_symlink(&name, &target)).await;
    }
    let (mode, modified) = (entry.mode & PERMISSION_BITS, entry.modified);
    let (staged, file) = write_locally(local, move || directory.stage_file(mode)).await?;
    let file = match BulkWriter::is_suitable(&staged, entry.size) {
        true => Box::pin(copy_content_in_parallel(client, remote, entry, file, local)).await?,
        false => copy_content(client, remote, entry, file, local).await?,
    };
    write_locally(local, move || {
        file.set_modified(modified.into())?;
        staged.publish(&file, &name)
    })
    .await
}
