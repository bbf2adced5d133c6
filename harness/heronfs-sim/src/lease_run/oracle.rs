//! Compares each answer from a lease with the linearizable reads of the whole tree around it.
//!
//! If two such reads agree on all entries that decide an answer, those have not changed in between,
//! because each change gives an entry or its directory another time.

use std::time::Duration;

use heronfs_proto::index::{Entry, ListedEntry, NodeId};
use heronfs_proto::path::VolumePath;

/// What a holder has answered.
#[derive(Debug)]
pub(super) enum Answer {
    Entry(VolumePath, Option<Entry>),
    /// The times of a directory may be old.
    Child(VolumePath, Option<Entry>),
    Listing(NodeId, Vec<(String, Entry)>),
}

/// The result of one linearizable read.
pub(super) struct Tree {
    pub start: Duration,
    pub end: Duration,
    pub sequence: u64,
    /// Without the root directory.
    pub items: std::rc::Rc<[ListedEntry]>,
}

impl Tree {
    fn find_path(&self, node_id: NodeId) -> Option<VolumePath> {
        let item = self.items.iter().find(|item| item.entry.node_id() == node_id);
        item.map(|item| item.path.clone()).or((node_id == NodeId::ROOT).then_some(VolumePath::ROOT))
    }

    fn find_entry(&self, path: &VolumePath) -> Option<&Entry> {
        self.items.iter().find(|item| item.path == *path).map(|item| &item.entry)
    }

    /// Returns the entries of the anchor of `path` and of each name below it. That of the root is `None`.
    fn list_entries(&self, path: &VolumePath) -> Option<Vec<Option<&Entry>>> {
        let mut prefix = self.find_path(path.anchor())?;
        let mut entries = vec![self.find_entry(&prefix)];
        for name in path.names() {
            prefix = prefix.join(name).expect("the path is short");
            entries.push(self.find_entry(&prefix));
        }
        Some(entries)
    }

    fn list_children(&self, node_id: NodeId) -> Option<Vec<(&str, &Entry)>> {
        let path = self.find_path(node_id)?;
        let children = self.items.iter().filter(|item| item.path.parent().as_ref() == Some(&path));
        Some(
            children.map(|item| (item.path.file_name().unwrap_or_default(), &item.entry)).collect(),
        )
    }
}

fn is_equivalent(actual: &Entry, expected: &Entry) -> bool {
    actual == expected || actual.is_directory() && actual.equals_except_times(expected)
}

/// Returns whether `answer` is right, or `None` if it may have changed between `before` and `after`.
fn verify_answer(answer: &Answer, before: &Tree, after: &Tree) -> Option<bool> {
    let path = match answer {
        Answer::Entry(path, _) | Answer::Child(path, _) => path.clone(),
        Answer::Listing(node_id, _) => VolumePath::from_node(*node_id),
    };
    let (entries, is_unchanged) = (before.list_entries(&path), before.sequence == after.sequence);
    if entries != after.list_entries(&path) {
        return None;
    }
    // The anchor was removed, unless it has existed only between the reads.
    let Some(entries) = entries else { return is_unchanged.then_some(false) };
    let expected = *entries.last().expect("a path has an anchor");
    // No time shows whether a name in the root directory has existed meanwhile.
    if path.anchor() == NodeId::ROOT && entries.get(1).is_none_or(Option::is_none) && !is_unchanged
    {
        return None;
    }
    match answer {
        Answer::Entry(..) if path.is_root() => None,
        Answer::Entry(_, actual) => Some(actual.as_ref() == expected),
        Answer::Child(_, Some(actual)) => {
            Some(expected.is_some_and(|it| is_equivalent(actual, it)))
        }
        Answer::Child(_, None) => Some(expected.is_none()),
        Answer::Listing(node_id, actual) => {
            let expected = before.list_children(*node_id)?;
            let is_equal =
                |((key, actual), (name, expected)): (&(String, Entry), &(&str, &Entry))| {
                    key.trim_end_matches('/') == *name && is_equivalent(actual, expected)
                };
            (Some(&expected) == after.list_children(*node_id).as_ref()).then(|| {
                actual.len() == expected.len() && actual.iter().zip(&expected).all(is_equal)
            })
        }
    }
}

/// The reads of one sequential observer, and the answers of all holders.
#[derive(Default)]
pub(super) struct Oracle {
    pub trees: Vec<Tree>,
    pub answers: Vec<(Duration, Answer)>,
}

impl Oracle {
    /// Panics at the first wrong answer. Returns the number of those that it could verify.
    pub fn check_answers(&self) -> usize {
        let is_verified = |(time, answer): &&(Duration, Answer)| {
            let before = self.trees[..self.trees.partition_point(|tree| tree.end < *time)].last();
            let after = self.trees.get(self.trees.partition_point(|tree| tree.start < *time));
            let Some((before, after)) = before.zip(after) else { return false };
            let verdict = verify_answer(answer, before, after);
            assert!(
                verdict != Some(false),
                "a lease gave a wrong answer at {time:?}: {answer:?}\nthe tree at {:?}: {:?}",
                before.end,
                before.items
            );
            verdict.is_some()
        };
        self.answers.iter().filter(is_verified).count()
    }
}
