//! The model's snapshots, protection and purge. A snapshot is a complete copy of a listing.

use proptest::sample::Index;

use super::*;
use crate::snapshots::{
    build_creation, build_deletion, count_snapshot_records, list_snapshot_paths,
};

/// An [`Index`] selects an existing item, so that most of these actions succeed.
#[derive(Clone, Debug)]
pub enum Level3Action {
    CreateSnapshot(Index),
    DeleteSnapshot(Index),
    CopyFromSnapshot(Index, Index, Destination),
    Move(Index, Index, String),
    SetMode(Index, u32),
    SetProtection(Index, Option<u64>),
    Purge(String),
}

pub fn generate_level_3_action() -> impl Strategy<Value = Level3Action> {
    use Level3Action::*;
    let index = any::<Index>;
    prop_oneof![
        6 => index().prop_map(CreateSnapshot),
        3 => index().prop_map(DeleteSnapshot),
        2 => (index(), index(), generate_destination())
            .prop_map(|(snapshot, file, destination)| CopyFromSnapshot(snapshot, file, destination)),
        6 => (index(), index(), "[ab]").prop_map(|(source, parent, name)| Move(source, parent, name)),
        2 => (index(), 0..0o777u32).prop_map(|(entry, mode)| SetMode(entry, 0o1000 | mode)),
        2 => (index(), prop::option::weighted(0.4, 0..6u64))
            .prop_map(|(directory, minutes)| SetProtection(directory, minutes)),
        1 => generate_path().prop_map(Purge),
    ]
}

fn select_item<T>(index: Index, items: impl IntoIterator<Item = T>) -> Option<T> {
    let mut items = Vec::from_iter(items);
    (!items.is_empty()).then(|| items.swap_remove(index.index(items.len())))
}

fn is_within(path: &str, directory: &str) -> bool {
    parse_path(path).strip_prefix(&parse_path(directory)).is_some()
}

impl Level3Action {
    pub fn build_mutation(self, model: &Model) -> Option<Mutation> {
        let select_directory = |index| {
            let directories = model.entries.iter().filter(|(_, blob)| blob.is_none());
            select_item(index, directories.map(|(path, _)| path.as_str()).chain([""]))
        };
        Some(match self {
            Self::CreateSnapshot(index) => {
                let last_number = model.snapshots.last().map_or(0, |snapshot| snapshot.number);
                build_creation(select_directory(index)?, &(last_number + 1).to_string())
            }
            Self::DeleteSnapshot(index) => select_item(index, &model.snapshots)?.build_deletion(),
            Self::CopyFromSnapshot(snapshot_index, file_index, destination) => {
                let snapshot = select_item(snapshot_index, &model.snapshots)?;
                let files = snapshot.entries.iter().flatten().filter(|(_, entry)| entry.is_file());
                let source = snapshot.get_path().join(&select_item(file_index, files)?.0).unwrap();
                let attributes = Attributes::default();
                Mutation::Copy {
                    source,
                    source_version: None,
                    destination,
                    attributes,
                    reader_level: None,
                }
            }
            Self::Move(source, parent, name) => {
                let destination = parse_path(select_directory(parent)?).join(&name).unwrap();
                build_rename(select_item(source, model.entries.keys())?, destination.as_str())
            }
            Self::SetMode(index, mode) => {
                // The time differs from any other, so this is never a repeat of the same attributes.
                let modified = Some(UnixTime(index.index(usize::MAX >> 2) as i64));
                Mutation::SetAttributes {
                    path: parse_path(select_item(index, model.entries.keys())?),
                    condition: Condition::Always,
                    attributes: Attributes { mode: Some(mode), modified, metadata: None },
                }
            }
            Self::SetProtection(index, Some(minutes)) => Mutation::SetProtection {
                directory: parse_path(select_directory(index)?),
                protection: Some(Protection { after: Duration::from_mins(minutes), until: None }),
            },
            Self::SetProtection(index, None) => Mutation::SetProtection {
                directory: parse_path(select_item(index, model.protections.keys())?),
                protection: None,
            },
            Self::Purge(path) => Mutation::Purge { path: parse_path(&path), start_after: None },
        })
    }
}

#[derive(Clone)]
pub struct ModelSnapshot {
    number: u64,
    directory: String,
    is_directory_removed: bool,
    /// The root and its descendants, by their relative paths; `None` until they are recorded.
    entries: Option<Vec<(String, Entry)>>,
}

impl ModelSnapshot {
    fn get_path(&self) -> VolumePath {
        parse_path(&self.directory).join(&format!(".snap/{}", self.number)).unwrap()
    }

    fn build_deletion(&self) -> Mutation {
        build_deletion(&self.directory, &self.number.to_string())
    }

    pub fn iter_blobs(&self) -> impl Iterator<Item = &BlobExtent> {
        self.entries.iter().flatten().flat_map(|(_, entry)| &entry.blobs)
    }
}

impl Model {
    pub fn apply_level_3_mutation(&mut self, mutation: &Mutation) -> Result<(), Refusal> {
        match mutation {
            Mutation::CreateSnapshot { directory, name } => self.snapshots.push(ModelSnapshot {
                number: name.as_str().parse().unwrap(),
                directory: directory.to_string(),
                is_directory_removed: false,
                entries: None,
            }),
            Mutation::DeleteSnapshot { name, .. } => {
                self.snapshots.retain(|snapshot| snapshot.number.to_string() != name.as_str())
            }
            Mutation::SetAttributes { path, .. } => {
                if self.entries[path.as_str()].is_some() {
                    self.check_unprotected(path.as_str())?;
                    self.change_minutes.insert(path.to_string(), self.minute);
                }
            }
            Mutation::SetProtection { directory, protection: Some(protection) } => {
                self.protections.insert(directory.to_string(), protection.after.as_secs() / 60);
            }
            Mutation::SetProtection { directory, .. } => {
                _ = self.protections.remove(directory.as_str())
            }
            Mutation::Purge { path, .. } => {
                self.superseded.retain(|(.., last_path)| !is_within(last_path, path.as_str()));
                self.retained.retain(|(.., last_path)| !is_within(last_path, path.as_str()))
            }
            other => panic!("the model does not implement {other:?}"),
        }
        Ok(())
    }

    /// Fails if a protected directory or a protected file is at or below `path`.
    pub fn check_unprotected(&self, path: &str) -> Result<(), Refusal> {
        let is_refused = self.protections.iter().any(|(directory, delay_minutes)| {
            let is_protected = |(file, minute): (&String, &u64)| {
                is_within(file, path)
                    && is_within(file, directory)
                    && minute + delay_minutes <= self.minute
            };
            is_within(directory, path) || self.change_minutes.iter().any(is_protected)
        });
        if is_refused { Err("AccessDenied") } else { Ok(()) }
    }

    pub fn detach_snapshots(&mut self, directory: &str) {
        for snapshot in self.snapshots.iter_mut().filter(|it| it.directory == directory) {
            snapshot.is_directory_removed = true;
        }
    }

    pub fn move_snapshots(&mut self, source: &str, destination: &str) {
        for snapshot in self.snapshots.iter_mut().filter(|it| !it.is_directory_removed) {
            if is_within(&snapshot.directory, source) {
                snapshot.directory.replace_range(..source.len(), destination);
            }
        }
    }

    pub fn find_frozen_blob(&self, path: &str) -> BlobExtent {
        let find_blob = |snapshot: &ModelSnapshot| {
            let relative_path = parse_path(path).strip_prefix(&snapshot.get_path())?.to_owned();
            let (_, entry) = snapshot.entries.iter().flatten().find(|it| it.0 == relative_path)?;
            Some(entry.blobs[0].clone())
        };
        self.snapshots.iter().find_map(find_blob).unwrap()
    }

    /// Copies the current tree, which [`compare_state`] checks, into a snapshot that was just created.
    pub fn record_new_snapshot(&mut self, group: &Group) {
        if let Some(snapshot) = self.snapshots.last_mut() {
            let directory = parse_path(&snapshot.directory);
            snapshot.entries.get_or_insert_with(|| read_tree(group, &directory, 1000));
        }
    }
}

fn read_tree(group: &Group, root: &VolumePath, page_length: u32) -> Vec<(String, Entry)> {
    let descendants = group.list_entries(root.as_str(), "", "", true, page_length).unwrap();
    let descendants = descendants
        .into_iter()
        .map(|it| (it.path.strip_prefix(root).unwrap().to_owned(), it.entry));
    [(String::new(), group.get_entry(root.as_str()).unwrap())]
        .into_iter()
        .chain(descendants)
        .collect()
}

/// Removes the numbers, which differ in a snapshot.
fn remove_numbers((path, entry): &(String, Entry)) -> (String, UnixTime, Entry) {
    let unnumbered =
        Entry { version: VersionId(0), history: NodeHistory::Created, ..entry.clone() };
    (path.clone(), entry.changed(), unnumbered)
}

pub fn compare_snapshots(group: &Group, model: &Model) {
    let paths = Vec::from_iter(model.snapshots.iter().map(|it| it.get_path().to_string()));
    assert_eq!(list_snapshot_paths(group, "", true), paths);
    let mut versions = BTreeSet::new();
    for snapshot in &model.snapshots {
        let (root, expected) = (snapshot.get_path(), snapshot.entries.as_ref().unwrap());
        let actual = read_tree(group, &root, 3);
        assert_eq!(
            Vec::from_iter(actual.iter().map(remove_numbers)),
            Vec::from_iter(expected.iter().map(remove_numbers))
        );
        for (relative_path, entry) in actual {
            assert!(entry.version.is_in_snapshot() && versions.insert(entry.version));
            let selectors = [
                (root.join(&relative_path).unwrap(), None),
                (VolumePath::from_node(entry.node_id()), None),
                (VolumePath::ROOT, Some(entry.version)),
            ];
            for (path, version) in selectors {
                assert_eq!(
                    group.run_query(Query::Stat { path, version }),
                    Ok(Reply::Entry(entry.clone()))
                );
            }
        }
    }
    compare_preserved_files(group, model);
}

fn compare_preserved_files(group: &Group, model: &Model) {
    let frozen = model.snapshots.iter().flat_map(|snapshot| snapshot.entries.iter().flatten());
    let mut expected = BTreeMap::from_iter(
        frozen.filter_map(|(_, entry)| Some((entry.version, entry.blobs.first()?.blob_id))),
    );
    for ListedEntry { entry, .. } in group.list_entries("", "", "", true, 1000).unwrap() {
        expected.remove(&entry.version);
    }
    let query =
        Query::ListPreservedFiles { directory: VolumePath::ROOT, start_after: None, limit: 1000 };
    let Ok(Reply::PreservedFiles(page)) = group.run_query(query) else { panic!("expected files") };
    let mut actual = Vec::from_iter(page.items.into_iter().map(|ListedEntry { path, entry }| {
        assert_eq!(group.get_entry(path.as_str()).as_ref(), Ok(&entry));
        entry.blobs[0].blob_id
    }));
    let mut expected = Vec::from_iter(expected.into_values());
    actual.sort();
    expected.sort();
    assert_eq!(actual, expected);
}

pub fn delete_all_snapshots(group: &mut Group, model: &mut Model) {
    for snapshot in std::mem::take(&mut model.snapshots) {
        group.apply_mutation(snapshot.build_deletion()).unwrap();
    }
    assert_eq!(count_snapshot_records(group), 0);
}
