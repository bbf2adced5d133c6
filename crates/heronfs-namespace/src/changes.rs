//! The directories whose leases a command invalidates: predicted before it is proposed, and recorded
//! from its writes.
//!
//! The prediction lets the leader recall leases first, which keeps reads linearizable. The record
//! depends on no mutation's code, so no command can be acknowledged without a recall.

use std::collections::BTreeSet;

use heronfs_proto::Identity;
use heronfs_proto::index::{
    Entry, IndexError, IndexRequest, Mutation, NodeId, RemoveMode, Reply, VersionId,
};
use heronfs_proto::path::VolumePath;

use crate::error::{Result, StorageError, split_failure};
use crate::keys;
use crate::records::Node;
use crate::state::{State, Table, WritableState, verify_record};
use crate::tree::Location;

/// The directories in which something changes that a lease covers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Changes {
    /// It may also contain IDs that are not those of directories.
    pub directories: BTreeSet<NodeId>,
    /// Whether every directory counts as changed.
    pub affects_all: bool,
}

/// How a command changes the directories at which the paths of later commands act.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Redirection {
    /// Not at all, or only to directories that it creates.
    #[default]
    None,
    /// From one of its own directories to another, as the rename of a file and an `rmdir` do.
    Local,
    /// To any directory, as the rename of a directory does.
    Global,
}

impl Redirection {
    /// Returns the bound for `mutations` that holds in any state.
    pub fn get_bound(mutations: &[Mutation]) -> Self {
        let may_redirect = |mutation: &Mutation| match mutation {
            Mutation::Remove { mode, .. } => *mode != RemoveMode::File,
            Mutation::Rename { .. } => true,
            mutation => mutation.list_changed_paths().is_none(),
        };
        if mutations.iter().any(may_redirect) { Self::Global } else { Self::None }
    }
}

/// What a batch of mutations can change if it is applied to a state.
#[derive(Clone, Debug, Default)]
pub struct Prediction {
    /// Without the directories that are created after that state.
    pub changes: Changes,
    /// Those have larger IDs than this.
    pub last_id: u64,
    /// The effect on the predictions for later commands from the same state.
    pub redirection: Redirection,
}

impl Prediction {
    fn affect_all(&mut self) {
        (self.changes.affects_all, self.redirection) = (true, Redirection::Global);
    }
}

impl<T: Table> State<T> {
    pub fn predict_changes(
        &self,
        identity: &Identity,
        mutations: &[Mutation],
    ) -> Result<Prediction, StorageError> {
        let mut prediction = Prediction { last_id: self.header.last_id, ..Prediction::default() };
        for mutation in mutations {
            if split_failure(self.authorize_mutation(identity, mutation))?.is_err() {
                continue;
            }
            match mutation.list_changed_paths() {
                Some(paths) if paths.is_empty() => {}
                Some(paths) if prediction.redirection != Redirection::Global => {
                    for path in paths.into_iter().filter(|path| !path.anchor().is_in_snapshot()) {
                        let result = self.predict_path(mutation, path, &mut prediction);
                        match split_failure(result)? {
                            Ok(()) => {}
                            // No command brings a node back without recalling every lease.
                            Err(IndexError::NoSuchNode(id)) if id.0 <= prediction.last_id => {}
                            Err(_) => prediction.affect_all(),
                        }
                    }
                }
                _ => prediction.affect_all(),
            }
        }
        Ok(prediction)
    }

    fn predict_path(
        &self,
        mutation: &Mutation,
        path: &VolumePath,
        prediction: &mut Prediction,
    ) -> Result<()> {
        let resolved_path = self.resolve_anchor(path)?;
        let location = self.descend(&resolved_path)?;
        let entry = match location.path == *resolved_path {
            true => self.find_node(&location)?.map(|node| node.entry),
            false => None,
        };
        let directory = entry.as_ref().filter(|entry| entry.is_directory());
        let directories = &mut prediction.changes.directories;
        directories.extend(location.ancestors.last().map(|parent| NodeId(parent.0)));
        directories.extend(directory.map(Entry::node_id));
        let redirection = match mutation {
            Mutation::Rename { source, .. }
                if source == path && entry.as_ref().is_none_or(Entry::is_directory) =>
            {
                Redirection::Global
            }
            Mutation::Remove { mode: RemoveMode::File, .. } => Redirection::None,
            Mutation::Remove { mode: RemoveMode::Object { .. } | RemoveMode::Marker, .. } => {
                self.predict_parent_removals(&location, directories)?;
                Redirection::Local
            }
            Mutation::Remove { .. } | Mutation::Rename { .. } => Redirection::Local,
            _ => Redirection::None,
        };
        prediction.redirection = prediction.redirection.max(redirection);
        Ok(())
    }

    /// Adds the parent of each implicit directory above `location`, up to the first explicit one.
    fn predict_parent_removals(
        &self,
        location: &Location,
        directories: &mut BTreeSet<NodeId>,
    ) -> Result<()> {
        for pair in location.ancestors.windows(2).rev() {
            if !self.get_required(&keys::node(pair[1]))?.entry.is_implicit() {
                break;
            }
            directories.insert(NodeId(pair[0].0));
        }
        Ok(())
    }
}

/// Returns the number that follows `tag` in `key`, if that has this tag.
fn parse_version(key: &[u8], tag: u8) -> Option<VersionId> {
    Some(VersionId(u64::from_be_bytes(*key.strip_prefix(&[tag])?.first_chunk()?)))
}

impl WritableState<'_> {
    /// Follows each write of `key`, which has replaced the record `previous`.
    pub fn record_change_of_key(
        &mut self,
        key: &[u8],
        previous: Option<&[u8]>,
    ) -> Result<(), StorageError> {
        let name_key = keys::directory_name(VersionId::ROOT_DIRECTORY);
        let tags = [keys::all_children().bytes[0], name_key.bytes[0]];
        if let Some(directory) = tags.into_iter().find_map(|tag| parse_version(key, tag)) {
            self.changes.directories.insert(NodeId(directory.0));
        }
        let node_version = parse_version(key, keys::nodes().bytes[0]);
        let Some((version, previous)) = node_version.zip(previous) else { return Ok(()) };
        let Node { entry: previous, .. } = verify_record(key, previous)?.decode()?;
        if !previous.is_directory() {
            return Ok(());
        }
        let current = self.get(&keys::node(version))?.map(|node| node.entry);
        if let Some(current) = current.filter(|current| *current != previous) {
            self.changes.directories.insert(NodeId(version.0));
            if !current.equals_except_times(&previous) {
                let link = self.get(&keys::directory_name(version))?;
                self.changes.directories.extend(link.map(|(parent, _)| NodeId(parent.0)));
            }
        }
        Ok(())
    }

    /// Returns the changes of the command with `request`, whose result was `result`.
    pub fn take_changes(
        &mut self,
        request: Option<&IndexRequest>,
        result: &Result<Reply, IndexError>,
    ) -> Changes {
        if let (Some(IndexRequest::Mutate { mutations, .. }), Ok(Reply::Outcomes(outcomes))) =
            (request, result)
        {
            self.changes.affects_all = (mutations.iter().zip(outcomes))
                .any(|(mutation, it)| it.is_ok() && mutation.list_changed_paths().is_none());
        }
        std::mem::take(&mut self.changes)
    }
}
