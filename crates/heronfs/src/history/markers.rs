//! The S3 markers of restored directories. A marker is the metadata of its directory.

use heronfs_proto::index::{Entry, NodeHistory, NodeState, UnixTime};

use super::Tree;

/// Gives the directories of `tree` the deleted `markers`.
///
/// At feature level 2, the delete of a marker left only its time and its metadata in an implicit
/// directory. Such a marker returns if that time `is_selected`.
pub fn merge_markers(tree: &mut Tree, markers: Tree, is_selected: impl Fn(UnixTime) -> bool) {
    let implicit_directories = Tree::from_iter(tree.iter().filter(|(_, it)| it.is_implicit()));
    for (path, mut directory) in implicit_directories.into_items() {
        if directory.metadata.recorded().marker_removed.is_some_and(&is_selected) {
            set_implicit(&mut directory, false);
        } else {
            directory.metadata.clear();
        }
        tree.insert(&path, &directory);
    }
    for (path, marker) in markers.into_items() {
        let mut directory = tree.get(&path).unwrap_or_else(|| marker.clone());
        if directory.is_plain_directory() {
            directory.metadata = marker.metadata;
            set_implicit(&mut directory, false);
        }
        tree.insert(&path, &directory);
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
