//! Random operations, compared with a model that is a map from paths to entries.

mod snapshots;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_proto::index::*;
use heronfs_proto::path::VolumePath;
use heronfs_proto::{BlobId, FeatureLevel};
use proptest::prelude::*;

use self::snapshots::*;
use crate::fixture::*;
use crate::history::{list_renames, list_retired_entries};

const RETENTION_MINUTES: u64 = 5;
const UPLOAD_MINUTES: u64 = UPLOAD_TIMEOUT.as_secs() / 60;

#[derive(Clone, Debug)]
enum Action {
    Put {
        destination: Destination,
        length: u64,
    },
    CreateDirectory(Destination),
    Rename(String, Destination),
    Copy(String, Destination),
    Remove(String, RemoveMode, Option<CommandId>),
    AdvanceMinutes(u64),
    Level3(Level3Action),
    List {
        directory: String,
        name_prefix: String,
        start_after: String,
        is_recursive: bool,
        limit: u32,
    },
}

/// `.` sorts before `/` and `0` after it, which separates S3's key order from name order.
fn generate_path() -> impl Strategy<Value = String> {
    prop::collection::vec(prop::sample::select(vec!["a", "a.", "a0"]), 1..4)
        .prop_map(|names| names.join("/"))
}

fn generate_destination() -> impl Strategy<Value = Destination> {
    let condition = prop_oneof![
        6 => Just(Condition::Always),
        1 => Just(Condition::Absent),
        1 => Just(Condition::Version(VersionId(0))),
    ];
    let open_file = (0..2u64, prop::bool::weighted(0.8))
        .prop_map(|(id, is_implicit)| OpenFileCommit { open_file_id: OpenFileId(id), is_implicit });
    (generate_path(), condition, prop::bool::weighted(0.8), prop::option::weighted(0.7, open_file))
        .prop_map(|(path, condition, create_parents, open_file)| Destination {
            path: parse_path(&path),
            condition,
            create_parents,
            open_file,
        })
}

fn generate_action() -> impl Strategy<Value = Action> {
    use RemoveMode::*;
    let mode = prop::sample::select(vec![File, EmptyDirectory, Single, Recursive]);
    let listing = (
        prop_oneof![Just(String::new()), generate_path()],
        "(a[.0]?)?",
        "(a[.0]?/?){0,3}",
        any::<bool>(),
        1..5u32,
    );
    prop_oneof![
        4 => (generate_destination(), 1..3 * CHUNK_BYTES)
            .prop_map(|(destination, length)| Action::Put { destination, length }),
        1 => generate_destination().prop_map(Action::CreateDirectory),
        3 => (generate_path(), generate_destination())
            .prop_map(|(source, destination)| Action::Rename(source, destination)),
        2 => (generate_path(), generate_destination())
            .prop_map(|(source, destination)| Action::Copy(source, destination)),
        2 => (generate_path(), mode, any::<Option<u64>>())
            .prop_map(|(path, mode, id)| Action::Remove(path, mode, id.map(CommandId))),
        1 => (1..8u64).prop_map(Action::AdvanceMinutes),
        2 => listing.prop_map(|(directory, name_prefix, start_after, is_recursive, limit)| {
            Action::List { directory, name_prefix, start_after, is_recursive, limit }
        }),
    ]
}

#[derive(Clone, Default)]
struct Model {
    retention_minutes: u64,
    quota_bytes: Option<u64>,
    snapshots: Vec<ModelSnapshot>,
    /// The delay of each protected directory, in minutes.
    protections: BTreeMap<String, u64>,
    /// The minute in which each file last changed.
    change_minutes: BTreeMap<String, u64>,
    /// `None` is a directory.
    entries: BTreeMap<String, Option<BlobExtent>>,
    /// The open file of each file that was committed as implicit.
    implicit_writers: BTreeMap<String, OpenFileId>,
    /// This and the next two have the minute of each item's expiry.
    retained: Vec<(BlobExtent, u64, Option<CommandId>, String)>,
    superseded: Vec<(BlobExtent, u64, String)>,
    renames: Vec<((String, String), u64)>,
    pending: BTreeMap<BlobId, u64>,
    minute: u64,
}

/// The name of an error variant.
type Refusal = &'static str;

impl Model {
    fn list_descendants(&self, path: &str) -> Vec<String> {
        self.entries.keys().filter(|key| key.starts_with(&format!("{path}/"))).cloned().collect()
    }

    fn delete_entry(&mut self, path: &str, command_id: Option<CommandId>) {
        self.implicit_writers.remove(path);
        self.change_minutes.remove(path);
        match self.entries.remove(path) {
            Some(Some(blob)) => {
                self.retained.push((blob, self.get_expiry(), command_id, path.to_owned()))
            }
            Some(None) => self.detach_snapshots(path),
            None => {}
        }
    }

    fn get_expiry(&self) -> u64 {
        self.minute + self.retention_minutes
    }

    fn expire_records(&mut self) {
        let minute = self.minute;
        self.retained.retain(|&(_, expiry, ..)| expiry > minute);
        self.superseded.retain(|&(_, expiry, _)| expiry > minute);
        self.renames.retain(|&(_, expiry)| expiry > minute);
        self.pending.retain(|_, expiry| *expiry > minute);
    }

    /// Returns the length of each blob that counts towards the quota.
    fn list_stored_blobs(&self) -> BTreeMap<BlobId, u64> {
        let retained = self.retained.iter().map(|(blob, ..)| blob);
        let frozen = self.snapshots.iter().flat_map(ModelSnapshot::iter_blobs);
        let blobs = self.entries.values().flatten().chain(retained).chain(frozen);
        blobs.map(|blob| (blob.blob_id, blob.length)).collect()
    }

    /// Returns the state after `mutation`, which the quota refuses if it adds bytes beyond it.
    fn predict_state(&self, mutation: &Mutation) -> Result<Self, Refusal> {
        let mut next = self.clone();
        next.apply_mutation(mutation)?;
        next.expire_records();
        let [previous_bytes, stored_bytes] =
            [self, &next].map(|model| model.list_stored_blobs().values().sum::<u64>());
        match self.quota_bytes {
            Some(quota_bytes) if stored_bytes > quota_bytes.max(previous_bytes) => {
                Err("QuotaExceeded")
            }
            _ => Ok(next),
        }
    }

    fn prepare_destination(&mut self, destination: &Destination) -> Result<String, Refusal> {
        let path = destination.path.as_str();
        for (index, _) in path.match_indices('/') {
            match self.entries.get(&path[..index]) {
                Some(Some(_)) => return Err("NotADirectory"),
                None if !destination.create_parents => return Err("NotFound"),
                _ => self.entries.insert(path[..index].to_owned(), None),
            };
        }
        match destination.condition {
            Condition::Absent if self.entries.contains_key(path) => Err("AlreadyExists"),
            Condition::Version(_) => Err("VersionMismatch"),
            _ => Ok(path.to_owned()),
        }
    }

    fn check_removable(&self, path: &str, expects_directory: bool) -> Result<(), Refusal> {
        match self.entries.get(path) {
            Some(None) if !expects_directory => Err("IsADirectory"),
            Some(Some(_)) if expects_directory => Err("NotADirectory"),
            _ if !self.list_descendants(path).is_empty() => Err("NotEmpty"),
            _ => Ok(()),
        }
    }

    fn put_file(&mut self, destination: &Destination, blob: BlobExtent) -> Result<(), Refusal> {
        let path = self.prepare_destination(destination)?;
        self.check_removable(&path, false)?;
        self.check_unprotected(&path)?;
        let open_file = destination.open_file;
        if open_file.is_some_and(|it| self.implicit_writers.get(&path) == Some(&it.open_file_id)) {
            let replaced = self.entries.remove(&path).unwrap().unwrap();
            self.superseded.push((replaced, self.get_expiry(), path.clone()));
        }
        self.delete_entry(&path, None);
        if let Some(commit) = open_file.filter(|commit| commit.is_implicit) {
            self.implicit_writers.insert(path.clone(), commit.open_file_id);
        }
        self.pending.remove(&blob.blob_id);
        self.change_minutes.insert(path.clone(), self.minute);
        self.entries.insert(path, Some(blob));
        Ok(())
    }

    fn apply_mutation(&mut self, mutation: &Mutation) -> Result<(), Refusal> {
        match mutation {
            Mutation::Commit { destination, content, .. } => {
                let BlobManifest { chunk_hashes, length, .. } = &content.blobs[0];
                self.put_file(destination, BlobExtent::new(chunk_hashes.blob_id, *length))?;
            }
            Mutation::Copy { source, destination, .. } if source.as_str().contains(".snap") => {
                self.put_file(destination, self.find_frozen_blob(source.as_str()))?;
            }
            Mutation::Copy { source, destination, .. } => {
                let blob = self
                    .entries
                    .get(source.as_str())
                    .ok_or("NotFound")?
                    .clone()
                    .ok_or("IsADirectory")?;
                self.put_file(destination, blob)?;
            }
            Mutation::CreateDirectory { destination, .. } => {
                let path = self.prepare_destination(destination)?;
                if self.entries.entry(path).or_default().is_some() {
                    return Err("AlreadyExists");
                }
            }
            Mutation::Rename { source, destination } => {
                let source = source.as_str();
                let is_directory = self.entries.get(source).ok_or("NotFound")?.is_none();
                if is_directory && destination.path.as_str().starts_with(&format!("{source}/")) {
                    return Err("MoveIntoItself");
                }
                let path = self.prepare_destination(destination)?;
                if path != source {
                    self.check_removable(&path, is_directory)?;
                    self.check_unprotected(&path)?;
                    self.check_unprotected(source)?;
                    self.delete_entry(&path, None);
                    self.move_snapshots(source, &path);
                    let expiry = self.get_expiry();
                    self.renames.push(((source.to_owned(), path.clone()), expiry));
                    for key in self.list_descendants(source).into_iter().chain([source.to_owned()])
                    {
                        let entry = self.entries.remove(&key).unwrap();
                        let new_key = format!("{path}{}", &key[source.len()..]);
                        if let Some(writer) = self.implicit_writers.remove(&key) {
                            self.implicit_writers.insert(new_key.clone(), writer);
                        }
                        if let Some(minute) = self.change_minutes.remove(&key) {
                            let minute = if key == source { self.minute } else { minute };
                            self.change_minutes.insert(new_key.clone(), minute);
                        }
                        self.entries.insert(new_key, entry);
                    }
                }
            }
            Mutation::Remove { path, mode, command_id, .. } => {
                let path = path.as_str();
                let is_directory = self.entries.get(path).ok_or("NotFound")?.is_none();
                match mode {
                    RemoveMode::File => self.check_removable(path, false)?,
                    RemoveMode::EmptyDirectory => self.check_removable(path, true)?,
                    RemoveMode::Single => self.check_removable(path, is_directory)?,
                    _ => {}
                }
                self.check_unprotected(path)?;
                for key in self.list_descendants(path) {
                    self.delete_entry(&key, *command_id);
                }
                self.delete_entry(path, *command_id);
            }
            other => self.apply_level_3_mutation(other)?,
        }
        Ok(())
    }

    fn list_entries(
        &self,
        directory: &str,
        name_prefix: &str,
        start_after: &str,
        is_recursive: bool,
    ) -> Result<Vec<(String, Option<BlobExtent>)>, Refusal> {
        if !directory.is_empty() && self.entries.get(directory).ok_or("NotFound")?.is_some() {
            return Err("NotADirectory");
        }
        let prefix = if directory.is_empty() { String::new() } else { format!("{directory}/") };
        let mut sorted = BTreeMap::new();
        for (path, blob) in &self.entries {
            let Some(relative) = path.strip_prefix(&prefix) else { continue };
            let key = format!("{relative}{}", if blob.is_none() { "/" } else { "" });
            if key.starts_with(name_prefix)
                && *key > *start_after
                && (is_recursive || !relative.contains('/'))
            {
                sorted.insert(key, (path.clone(), blob.clone()));
            }
        }
        Ok(sorted.into_values().collect())
    }
}

fn get_variant_name(error: &IndexError) -> String {
    format!("{error:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

fn compare_listing(
    group: &Group,
    model: &Model,
    directory: &str,
    name_prefix: &str,
    start_after: &str,
    is_recursive: bool,
    limit: u32,
) {
    let summarize = |item: ListedEntry| (item.path.to_string(), item.entry.blobs.first().cloned());
    let actual = group.list_entries(directory, name_prefix, start_after, is_recursive, limit);
    assert_eq!(
        actual
            .map(|items| items.into_iter().map(summarize).collect())
            .map_err(|error| get_variant_name(&error)),
        model.list_entries(directory, name_prefix, start_after, is_recursive).map_err(String::from)
    );
}

fn compare_state(group: &Group, model: &Model, blob_ids: &BTreeSet<BlobId>) {
    compare_listing(group, model, "", "", "", true, 1000);
    for ListedEntry { entry, .. } in group.list_entries("", "", "", true, 1000).unwrap() {
        let query = Query::Stat { path: VolumePath::from_node(entry.node_id()), version: None };
        assert_eq!(group.run_query(query), Ok(Reply::Entry(entry)));
    }
    let files = || model.entries.values().flatten();
    let live = model.list_stored_blobs();
    for blob_id in blob_ids {
        let is_superseded = model.superseded.iter().any(|(blob, ..)| blob.blob_id == *blob_id);
        let expected = match (
            live.contains_key(blob_id) || is_superseded,
            model.pending.contains_key(blob_id),
        ) {
            (true, _) => BlobStatus::Live,
            (_, true) => BlobStatus::Pending,
            _ => BlobStatus::Dead,
        };
        assert_eq!(group.get_blob_status(*blob_id), expected, "blob {blob_id}");
    }
    let expected_usage = Usage {
        file_count: files().count() as u64,
        directory_count: (model.entries.len() - files().count()) as u64,
        file_bytes: files().map(|blob| blob.length).sum(),
        retained_version_count: model.retained.len() as u64,
        stored_bytes: live.values().sum(),
        pending_upload_count: model.pending.len() as u64,
        multipart_upload_count: 0,
    };
    assert_eq!(group.get_usage(), expected_usage);
    compare_history(group, model);
    compare_snapshots(group, model);
}

fn compare_history(group: &Group, model: &Model) {
    let retired = list_retired_entries(group);
    let mut actual = Vec::from_iter(
        retired
            .iter()
            .filter_map(|it| Some((it.entry.blobs.first()?.blob_id, it.retirement.command_id))),
    );
    let mut expected =
        Vec::from_iter(model.retained.iter().map(|(blob, _, id, _)| (blob.blob_id, *id)));
    actual.sort();
    expected.sort();
    assert_eq!(actual, expected);
    let renames = list_renames(group, UnixTime(0));
    let is_recorded = group.feature_level >= FeatureLevel::LEVEL_3;
    assert_eq!(
        Vec::from_iter(
            renames.iter().map(|it| (it.source.to_string(), it.destination.to_string()))
        ),
        Vec::from_iter(
            model.renames.iter().filter(|_| is_recorded).map(|(paths, _)| paths.clone())
        )
    );
}

proptest! {
    #[test]
    fn state_machine_matches_model(actions in prop::collection::vec(generate_action(), 1..60)) {
        let model = Model { retention_minutes: RETENTION_MINUTES, ..Model::default() };
        run_actions(actions.clone(), model.clone(), FeatureLevel::MIN);
        run_actions(actions, model, FeatureLevel::MAX);
    }

    #[test]
    fn snapshots_and_protection_match_model(
        actions in prop::collection::vec(
            prop_oneof![3 => generate_action(), 1 => generate_level_3_action().prop_map(Action::Level3)],
            1..90,
        ),
        retention_minutes in prop::sample::select(vec![0, RETENTION_MINUTES]),
        quota_bytes in prop::option::of(4 * CHUNK_BYTES..16 * CHUNK_BYTES),
    ) {
        run_actions(actions, Model { retention_minutes, quota_bytes, ..Model::default() }, FeatureLevel::MAX);
    }
}

fn clear_level_3_fields(mutation: &mut Mutation) {
    match mutation {
        Mutation::Commit { destination, .. }
        | Mutation::CreateDirectory { destination, .. }
        | Mutation::Rename { destination, .. }
        | Mutation::Copy { destination, .. } => destination.open_file = None,
        Mutation::Remove { command_id, .. } => *command_id = None,
        _ => {}
    }
}

fn run_actions(actions: Vec<Action>, mut model: Model, feature_level: FeatureLevel) {
    let mut group = Group::create_volume();
    group.feature_level = feature_level;
    let retention = Duration::from_mins(model.retention_minutes);
    group.apply_mutation(Mutation::SetRetention(retention)).unwrap();
    group.apply_mutation(Mutation::SetQuota(model.quota_bytes)).unwrap();
    let mut blob_ids = BTreeSet::new();
    for action in actions {
        let attributes = Attributes::default();
        let mut mutation = match action {
            Action::Put { destination, length } => {
                let blob_id = group.begin_upload();
                assert!(blob_ids.insert(blob_id), "blob {blob_id} was allocated twice");
                model.pending.insert(blob_id, model.minute + UPLOAD_MINUTES);
                Mutation::Commit {
                    destination,
                    content: build_content(blob_id, length),
                    attributes,
                }
            }
            Action::CreateDirectory(destination) => {
                Mutation::CreateDirectory { destination, attributes }
            }
            Action::Rename(source, destination) => {
                Mutation::Rename { source: parse_path(&source), destination }
            }
            Action::Copy(source, destination) => Mutation::Copy {
                source: parse_path(&source),
                source_version: None,
                destination,
                attributes,
                reader_level: None,
            },
            Action::Remove(path, mode, command_id) => {
                let (path, condition) = (parse_path(&path), Condition::Always);
                Mutation::Remove { path, condition, mode, command_id }
            }
            Action::Level3(action) => match action.build_mutation(&model) {
                Some(mutation) => mutation,
                None => continue,
            },
            Action::AdvanceMinutes(minutes) => {
                group.advance_time(Duration::from_mins(minutes));
                model.minute += minutes;
                model.expire_records();
                compare_state(&group, &model, &blob_ids);
                continue;
            }
            Action::List { directory, name_prefix, start_after, is_recursive, limit } => {
                compare_listing(
                    &group,
                    &model,
                    &directory,
                    &name_prefix,
                    &start_after,
                    is_recursive,
                    limit,
                );
                continue;
            }
        };
        // The model lacks the limit that a quota sets on superseded versions.
        if feature_level < FeatureLevel::LEVEL_3 || model.quota_bytes.is_some() {
            clear_level_3_fields(&mut mutation);
        }
        let expected = model.predict_state(&mutation);
        let actual =
            group.apply_mutation(mutation).map(drop).map_err(|error| get_variant_name(&error));
        assert_eq!(actual, expected.as_ref().map(drop).map_err(|name| name.to_string()));
        model = expected.unwrap_or(model);
        model.record_new_snapshot(&group);
        compare_state(&group, &model, &blob_ids);
    }
    delete_all_snapshots(&mut group, &mut model);
    compare_state(&group, &model, &blob_ids);
}
