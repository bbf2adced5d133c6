//! Directory markers, and the directories that are no objects.

use std::time::Duration;

use futures::TryStreamExt;
use heronfs_client::{Client, Error, Result};
use heronfs_proto::FeatureLevel;
use heronfs_proto::index::{
    Attributes, Condition, Entry, IndexError, ListedEntry, Mutation, Outcome, RemoveMode, VersionId,
};
use heronfs_proto::path::RemotePath;
use hyper::header::CONTENT_TYPE;
use s3s::S3Result;

use crate::conditional_write::{ConditionalWrite, Precondition, build_options};
use crate::error::is_missing_object;

pub(crate) const REMOVAL_RETRY_DELAY: Duration = Duration::from_millis(200);
/// The index removes 1,024 entries in one command.
const MAX_REPLACED_DIRECTORY_COUNT: usize = 1000;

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

/// What a file must do about the directory at its key.
pub(crate) enum Obstacle {
    /// It has an object, or is one.
    Objects,
    /// It is this tree of directories that are no objects, which an S3 client can neither see nor
    /// delete. A commit whose condition is that version replaces it.
    EmptyTree(VersionId),
    /// It is gone or has changed, so the write is repeated.
    None,
}

/// Inspects the directory `path`. It removes an empty tree that a commit cannot replace.
pub(crate) async fn resolve_directory(client: &Client, path: &RemotePath) -> Result<Obstacle> {
    match inspect_tree(client, path).await {
        // Another client has changed the tree or is about to.
        Err(Error::Index(IndexError::NotEmpty(_) | IndexError::VersionMismatch { .. })) => {
            tokio::time::sleep(REMOVAL_RETRY_DELAY).await;
            Ok(Obstacle::None)
        }
        Err(error) if is_missing_object(&error) => Ok(Obstacle::None),
        result => result,
    }
}

async fn inspect_tree(client: &Client, path: &RemotePath) -> Result<Obstacle> {
    let root = client.stat(path).await?;
    if !root.is_plain_directory() {
        return Ok(if root.is_directory() { Obstacle::Objects } else { Obstacle::None });
    }
    let (mut listing, mut directory_count) = (client.list(path, true), 1);
    while let Some(ListedEntry { entry, .. }) = listing.try_next().await? {
        if !entry.is_plain_directory() {
            return Ok(Obstacle::Objects);
        }
        directory_count += 1;
    }
    if client.network().get_feature_level() >= FeatureLevel::LEVEL_4
        && directory_count <= MAX_REPLACED_DIRECTORY_COUNT
    {
        return Ok(Obstacle::EmptyTree(root.version));
    }
    client.remove(path, RemoveMode::EmptyTree, Condition::Version(root.version)).await?;
    Ok(Obstacle::None)
}
