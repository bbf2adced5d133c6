//! The S3 markers of restored directories. A marker is the metadata of its directory.

use heronfs_proto::index::{Entry, NodeHistory, NodeState, UnixTime};

use super::Tree;

/// Gives the directories of `tree` the deleted `markers`.
///
/// At feature level 2, the delete of a marker left only its time and its metadata in an implicit
/// directory. Such a marker returns if that time `is_selected`.
pub fn merge_markers(tree: &mut Tree, markers: Tree, is_selected: impl Fn(UnixTime) -> bool) {
    for directory in tree.values_mut().filter(|entry| entry.is_implicit()) {
        if directory.metadata.recorded().marker_removed.is_some_and(&is_selected) {
            set_implicit(directory, false);
        } else {
            directory.metadata.clear();
        }
    }
    for (path, marker) in markers {
        let directory = tree.entry(path).or_insert_with(|| marker.clone());
        if directory.is_plain_directory() {
            directory.metadata = marker.metadata;
            set_implicit(directory, false);
        }
    }
}

/// Drops the marker of `directory` if it was created after `time`.
pub(super) fn omit_later_marker(directory: &mut Entry, time: UnixTime) {
    if directory.metadata.recorded().directory.marker_created > Some(time) {
        set_implicit(directory, !directory.is_kept());
        directory.metadata.clear();
    }
}

fn set_implicit(directory: &mut Entry, is_implicit: bool) {
    let state = NodeState { is_implicit, ..directory.node_state() };
    directory.history = NodeHistory::Changed(state.into());
}
