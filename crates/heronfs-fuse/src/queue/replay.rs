//! The commit of a draft that no inode has any more, from its description.
//!
//! It can be long after the `close`, so only appends follow another client's version.

use heronfs_client::{
    Attributes, Client, Condition, Entry, Error, ErrorKind, RemotePath, Result, StoredContent,
    WriteOptions,
};
use heronfs_proto::index::IndexError;

use super::description::{DraftDescription, Expectation};
use crate::draft_content::DraftContent;
use crate::inode_state::DraftKind;

/// Commits `content`. Returns `None` if the draft only created or truncated a file that another client
/// has removed or emptied since, or only created one that it has written.
pub(crate) async fn replay_commit(
    client: &Client,
    description: &DraftDescription,
    content: &mut DraftContent,
) -> Result<Option<Entry>> {
    let DraftDescription { target, length, mode, modified, .. } = description;
    if let Some(volume_id) = description.volume_id
        && client.get_volume_info(&target.volume).await?.volume_id != volume_id
    {
        return Err(IndexError::NoSuchVolume(target.volume.clone()).into());
    }
    let is_exclusive = matches!(description.expectation, Expectation::Reservation(_));
    let is_append = description.is_append();
    let can_be_superseded = !description.has_writes && !is_exclusive;
    let attributes = Attributes { mode: *mode, modified: *modified, metadata: None };
    let mut has_lost_reservation = false;
    loop {
        let current = match client.stat(target).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Err(error),
            result => Ok(result?),
        };
        let condition = match (description.expectation, &current) {
            (_, Ok(entry)) if is_append && description.has_writes && entry.is_file() => {
                let path = RemotePath::from_node(target.volume.clone(), entry.node_id());
                let options = WriteOptions { attributes, ..WriteOptions::default() };
                return content.append_to_file(client, &path, options).await.map(Some);
            }
            (Expectation::Version(version), Ok(entry)) if entry.version == version => {
                match content.starts_with(entry) {
                    true => Condition::AppendTo(version),
                    false => Condition::Version(version),
                }
            }
            (Expectation::NoEntry, Ok(entry)) if entry.is_file() && entry.size == 0 => {
                Condition::AppendTo(entry.version)
            }
            (Expectation::NoEntry, Err(_)) => Condition::NoEntry,
            (Expectation::Reservation(_), Err(_)) if has_lost_reservation => Condition::Absent,
            (Expectation::Reservation(id), Err(_)) => Condition::Reserved(id),
            // As in a direct commit, a version that may keep truncated bytes is reported.
            (Expectation::Version(_), Ok(entry)) if can_be_superseded && entry.size == 0 => {
                return Ok(None);
            }
            (Expectation::NoEntry, _) | (_, Err(_)) if can_be_superseded => return Ok(None),
            (Expectation::Version(expected), Ok(entry)) => {
                let (path, actual) = (description.display_path.clone(), Some(entry.version));
                return Err(IndexError::VersionMismatch { path, expected, actual }.into());
            }
            (_, Ok(_)) => {
                return Err(IndexError::AlreadyExists(description.display_path.clone()).into());
            }
            (_, Err(error)) => return Err(error.clone()),
        };
        let mode = mode.or(current.is_err().then_some(description.creation_mode));
        content.load_base_entry().await?;
        let is_whole_file = description.kind == DraftKind::Replacement || is_exclusive;
        let attributes = Attributes { mode, ..attributes.clone() };
        let options =
            WriteOptions { condition, create_parents: false, attributes, open_file: None };
        let commit = |mut stored: StoredContent| {
            stored.is_whole_file = is_whole_file;
            client.commit(target, stored, options.clone())
        };
        match content.upload_and_commit(*length, commit).await {
            Err(Error::Index(
                IndexError::VersionMismatch { .. } | IndexError::AlreadyExists(_),
            )) if condition != Condition::Absent => has_lost_reservation = true,
            result => return result.map(Some),
        }
    }
}
