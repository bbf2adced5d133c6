//! Directory markers, and the directories that are no objects.

use std::time::Duration;

use futures::TryStreamExt;
use heronfs_client::{Client, Error, Result};
use heronfs_proto::index::{
    Attributes, Condition, Entry, IndexError, ListedEntry, Mutation, Outcome, RemoveMode,
};
use heronfs_proto::path::RemotePath;
use hyper::header::CONTENT_TYPE;
use s3s::S3Result;

use crate::conditional_write::{ConditionalWrite, Precondition, build_options};
use crate::error::is_missing_object;

const REMOVAL_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Creates or replaces the marker at `path` under `condition`. A directory keeps its version when it
/// becomes a marker or ceases to be one, so `replaces_marker` is a further condition.
pub(crate) async fn store_marker(
    client: &Client,
    path: &RemotePath,
    condition: Condition,
    replaces_marker: Option<bool>,
    attributes: &Attributes,
) -> Result<Entry> {
    let mut options = build_options(condition, attributes);
    let metadata = options.attributes.metadata.get_or_insert_default();
    metadata
        .entry(CONTENT_TYPE.to_string())
        .or_insert_with(|| "application/x-directory".to_owned());
    let (destination, attributes) = (options.build_destination(path), options.attributes);
    let mutation = match replaces_marker {
        Some(replaces_marker) => Mutation::SetMarker { destination, replaces_marker, attributes },
        None => Mutation::CreateDirectory { destination, attributes },
    };
    match client.mutate(&path.volume, mutation).await {
        Ok(Outcome::Entry(entry)) => Ok(entry),
        Ok(other) => Err(Error::from_unexpected_reply(other)),
        Err(Error::Index(IndexError::AlreadyExists(taken))) if condition != Condition::Absent => {
            let is_marker = replaces_marker == Some(false)
                && client.stat(path).await.map_or(true, |entry| entry.is_directory());
            let variant =
                if is_marker { IndexError::AlreadyExists } else { IndexError::NotADirectory };
            Err(variant(taken).into())
        }
        Err(error) => Err(error),
    }
}

/// Creates or replaces the marker at the key of `write`.
pub(crate) async fn put_marker(
    write: &mut ConditionalWrite<'_>,
    attributes: &Attributes,
) -> S3Result<Entry> {
    let (client, key) = (write.client, write.key);
    let is_exclusive = matches!(write.precondition, Precondition::IfAbsent);
    loop {
        let condition = write.resolve_condition().await?;
        let replaces_marker = matches!(condition, Condition::Version(_)).then_some(!is_exclusive);
        match store_marker(client, &key.path, condition, replaces_marker, attributes).await {
            Ok(entry) => return Ok(entry),
            Err(error) => write.handle_failure(error).await?,
        }
    }
}

/// Removes the directory `path` if it consists only of directories that are no objects, which an
/// S3 client can neither see nor delete. Returns false if something else is in it, or may be.
pub(crate) async fn remove_directory_without_objects(
    client: &Client,
    path: &RemotePath,
) -> Result<bool> {
    match remove_empty_tree(client, path).await {
        // Another client has changed the tree or is about to, so the caller tries again.
        Err(Error::Index(IndexError::NotEmpty(_) | IndexError::VersionMismatch { .. })) => {
            tokio::time::sleep(REMOVAL_RETRY_DELAY).await;
            Ok(true)
        }
        Err(error) if is_missing_object(&error) => Ok(true),
        result => result,
    }
}

async fn remove_empty_tree(client: &Client, path: &RemotePath) -> Result<bool> {
    let root = client.stat(path).await?;
    if !root.is_plain_directory() {
        return Ok(!root.is_directory());
    }
    let mut listing = client.list(path, true);
    while let Some(ListedEntry { entry, .. }) = listing.try_next().await? {
        if !entry.is_plain_directory() {
            return Ok(false);
        }
    }
    client.remove(path, RemoveMode::EmptyTree, Condition::Version(root.version)).await?;
    Ok(true)
}
