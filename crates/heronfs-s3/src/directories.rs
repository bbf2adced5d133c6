//! Directory markers, and the directories that are no objects.

use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use heronfs_client::{Client, Error, Result};
use heronfs_proto::FeatureLevel;
use heronfs_proto::index::{
    Attributes, Condition, Entry, IndexError, ListedEntry, Mutation, Outcome, RemoveMode,
};
use heronfs_proto::path::RemotePath;
use hyper::header::CONTENT_TYPE;
use s3s::S3Result;

use crate::conditional_write::{
    ConditionalWrite, Precondition, build_existence_error, build_options,
};
use crate::error::{convert_error, is_missing_object};

/// A directory keeps its version when it becomes a marker or ceases to be one. Feature level 1 has no
/// condition for that, so conditional requests reserve this name in it instead, in turn.
const MARKER_RESERVATION_NAME: &str = ".heronfs-marker-reservation";
const RESERVATION_POLL_INTERVAL: Duration = Duration::from_millis(20);
const REMOVAL_RETRY_DELAY: Duration = Duration::from_millis(200);
/// While the root index is unavailable, a request continues after this long as at feature level 1.
const FEATURE_LEVEL_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) async fn has_feature_level_2(client: &Client) -> bool {
    let client = client.with_timeout(client.timeout().min(FEATURE_LEVEL_TIMEOUT));
    client.has_feature_level(FeatureLevel::LEVEL_2).await.unwrap_or(false)
}

/// Creates or replaces the marker at `path` under `condition`. `replaces_marker` needs feature level 2.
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

/// Runs `change` of the marker at the key of `write` while no other conditional request does.
async fn serialize_marker_change<T>(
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
        let has_version = matches!(condition, Condition::Version(_));
        let is_checked = has_version && has_feature_level_2(client).await;
        let replaces_marker = is_checked.then_some(!is_exclusive);
        let storing = store_marker(client, &key.path, condition, replaces_marker, attributes);
        let result = if is_exclusive && has_version && !is_checked {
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

/// Removes the marker at the key of `write` under `condition`. Its directory stays if it has entries.
/// A directory that is no object stays too: a mount may have a new file in it.
pub(crate) async fn remove_marker(
    write: &mut ConditionalWrite<'_>,
    condition: Condition,
) -> S3Result<Result<()>> {
    let (client, key) = (write.client, write.key);
    if has_feature_level_2(client).await {
        return Ok(client.remove(&key.path, RemoveMode::Marker, condition).await.map(drop));
    }
    let removal = async {
        let entry = client.stat(&key.path).await?;
        if !key.is_object(&entry) {
            return Err(IndexError::NotFound(key.path.to_string()).into());
        }
        let condition = match condition {
            Condition::Always => Condition::Version(entry.version),
            condition => condition,
        };
        let mode = RemoveMode::Object { is_directory: true };
        client.remove(&key.path, mode, condition).await.map(drop)
    };
    if condition == Condition::Always {
        return Ok(removal.await);
    }
    serialize_marker_change(write, removal.map(Ok)).await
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
    // Feature level 1 has no removal that spares a directory in which a mount has an uncommitted file.
    if !client.has_feature_level(FeatureLevel::LEVEL_2).await? {
        return Ok(false);
    }
    client.remove(path, RemoveMode::EmptyTree, Condition::Version(root.version)).await?;
    Ok(true)
}
