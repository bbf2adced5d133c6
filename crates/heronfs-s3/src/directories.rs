//! Directory markers, and the directories that are no objects.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use heronfs_client::{Client, Error, Result};
use heronfs_proto::FeatureLevel;
use heronfs_proto::index::{
    Attributes, Condition, Entry, IndexError, ListedEntry, MAX_REQUEST_BYTES, Mutation, RemoveMode,
};
use heronfs_proto::path::{MAX_PATH_BYTES, RemotePath};
use hyper::header::CONTENT_TYPE;
use s3s::S3Result;

use crate::conditional_write::{
    ConditionalWrite, Precondition, build_existence_error, build_options,
};
use crate::error::{convert_error, is_missing_object};
use crate::object::ObjectKey;

/// This many removals fit in one request even with the longest paths.
const REMOVAL_BATCH_LENGTH: usize = MAX_REQUEST_BYTES / (2 * MAX_PATH_BYTES);
/// A directory keeps its version when it becomes a marker or ceases to be one, so no condition
/// orders two such changes. Deletes and conditional requests reserve this name in it instead, in turn.
const MARKER_RESERVATION_NAME: &str = ".heronfs-marker-reservation";
const RESERVATION_POLL_INTERVAL: Duration = Duration::from_millis(20);
const REMOVAL_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Creates or replaces the marker at `path` under `condition`.
pub(crate) async fn store_marker(
    client: &Client,
    path: &RemotePath,
    condition: Condition,
    attributes: &Attributes,
) -> Result<Entry> {
    let mut options = build_options(condition, attributes);
    let metadata = options.attributes.metadata.get_or_insert_default();
    metadata
        .entry(CONTENT_TYPE.to_string())
        .or_insert_with(|| "application/x-directory".to_owned());
    client.create_directory(path, options).await.map_err(|error| match error {
        Error::Index(IndexError::AlreadyExists(path)) if condition != Condition::Absent => {
            IndexError::NotADirectory(path).into()
        }
        error => error,
    })
}

/// Runs `change` of the marker at the key of `write` while no other such request does.
pub(crate) async fn serialize_marker_change<T>(
    write: &mut ConditionalWrite<'_>,
    change: impl Future<Output = S3Result<T>>,
) -> S3Result<T> {
    let path = write.key.path.join(MARKER_RESERVATION_NAME);
    let path = path.map_err(|error| convert_error(error.into()))?;
    loop {
        match write.client.reserve_name(&path).await {
            Ok(reservation) => {
                let result = change.await;
                reservation.release().await;
                return result;
            }
            Err(Error::Index(IndexError::AlreadyExists(_))) => write.check_deadline()?,
            // Without a directory, the condition of `change` decides.
            Err(error) if is_missing_object(&error) => return change.await,
            Err(error) => return Err(convert_error(error)),
        }
        tokio::time::sleep(RESERVATION_POLL_INTERVAL).await;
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
        let storing = store_marker(client, &key.path, condition, attributes);
        let result = if is_exclusive && condition != Condition::Absent {
            let change = async {
                match key.find_entry(client).await? {
                    Some(_) => Err(build_existence_error(key)),
                    None => Ok(storing.await),
                }
            };
            serialize_marker_change(write, change).await?
        } else {
            storing.await
        };
        match result {
            Ok(entry) => return Ok(entry),
            Err(error) => write.handle_failure(error).await?,
        }
    }
}

/// Removes the marker at the key of `write` under `condition`. Its directory stays if it has
/// entries, and loses the metadata that would make it an object again after a `mkdir`.
pub(crate) async fn remove_marker(
    write: &mut ConditionalWrite<'_>,
    condition: Condition,
) -> S3Result<Result<()>> {
    let (client, key) = (write.client, write.key);
    let removal = async {
        let mode = RemoveMode::Object { is_directory: true };
        let entry = client.stat(&key.path).await?;
        // A directory that is no object stays: a mount may have a new file in it.
        if !key.is_object(&entry) {
            return Err(IndexError::NotFound(key.path.to_string()).into());
        }
        let condition = match condition {
            Condition::Always => Condition::Version(entry.version),
            condition => condition,
        };
        if client.list(&key.path, false).try_next().await?.is_none() {
            return client.remove(&key.path, mode, condition).await.map(drop);
        }
        let attributes = Attributes { metadata: Some(BTreeMap::new()), ..Attributes::default() };
        client.set_attributes(&key.path, condition, attributes).await?;
        // The object is deleted. This only lets the directory go with its last entry.
        if let Err(error) = client.remove(&key.path, mode, condition).await {
            tracing::debug!(%error, "cannot make the directory of a deleted marker implicit");
        }
        Ok(())
    };
    if condition == Condition::Always && !keeps_directory(client, key).await? {
        return Ok(removal.await);
    }
    let change = async {
        if condition != Condition::Always {
            key.get_entry(client).await?;
        }
        Ok(removal.await)
    };
    serialize_marker_change(write, change).await
}

/// Returns whether `key` is a marker whose directory would outlast its delete.
async fn keeps_directory(client: &Client, key: &ObjectKey) -> S3Result<bool> {
    let Some(entry) = key.find_entry(client).await? else { return Ok(false) };
    let has_entries = async || !matches!(client.list(&key.path, false).try_next().await, Ok(None));
    Ok(entry.is_kept() || has_entries().await)
}

/// Removes the directory `path` if it consists only of directories that are no objects, which an
/// S3 client can neither see nor delete. Returns false if something else is in it.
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
    let (mut listing, mut removals) = (client.list(path, true), Vec::new());
    let mode = RemoveMode::EmptyDirectory;
    while let Some(ListedEntry { path, entry }) = listing.try_next().await? {
        if !entry.is_plain_directory() {
            return Ok(false);
        }
        removals.push(Mutation::Remove {
            path,
            condition: Condition::Version(entry.version),
            mode,
        });
    }
    // Only this mode spares a directory in which a mount has an uncommitted file.
    if client.has_feature_level(FeatureLevel::LEVEL_2).await? {
        client.remove(path, RemoveMode::EmptyTree, Condition::Version(root.version)).await?;
        return Ok(true);
    }
    removals.reverse();
    for batch in removals.chunks(REMOVAL_BATCH_LENGTH) {
        // A removal that fails makes that of `path` fail too.
        client.mutate_batch(&path.volume, batch.to_vec()).await?;
    }
    client.remove(path, mode, Condition::Version(root.version)).await?;
    Ok(true)
}
