//! One group in an in-memory database.

use std::time::Duration;

use heronfs_namespace::{Command, Genesis, Namespace, Operation, ReplayRules};
use heronfs_proto::index::*;
use heronfs_proto::path::VolumePath;
use heronfs_proto::{
    BlobId, ChunkSize, FeatureLevel, Hash, Identity, PeerId, RingKey, Role, VolumeId,
};
use redb::backends::InMemoryBackend;
use redb::{Database, ReadableDatabase};

pub const CHUNK_BYTES: u64 = 64 << 10;

pub fn parse_path(text: &str) -> VolumePath {
    text.parse().unwrap()
}

pub fn build_identity(role: Role, name: &str) -> Identity {
    Identity { key_id: PeerId::from_public_key(name.as_bytes()), role, name: name.into() }
}

pub fn build_hash(chunk_index: u32) -> Hash {
    Hash(blake3::hash(&chunk_index.to_le_bytes()).into())
}

pub fn build_chunk_hashes(blob_id: BlobId, range: std::ops::Range<u32>) -> ChunkHashes {
    ChunkHashes { blob_id, first_chunk_index: range.start, hashes: range.map(build_hash).collect() }
}

pub fn build_content(blob_id: BlobId, length: u64) -> Content {
    let chunk_hashes = build_chunk_hashes(blob_id, 0..ChunkSize::MIN.count_chunks(length));
    Content {
        blobs: vec![BlobManifest { chunk_hashes, length, striping: Default::default(), key: None }],
        ..Content::default()
    }
}

pub fn build_commit(path: &str, content: Content) -> Mutation {
    Mutation::Commit {
        destination: parse_path(path).into(),
        content,
        attributes: Attributes::default(),
    }
}

pub fn build_remove(path: &str, mode: RemoveMode) -> Mutation {
    Mutation::Remove {
        path: parse_path(path),
        condition: Condition::Always,
        mode,
        command_id: None,
    }
}

pub fn build_rename(source: &str, destination: &str) -> Mutation {
    Mutation::Rename { source: parse_path(source), destination: parse_path(destination).into() }
}

pub fn create_database() -> Database {
    Database::builder().create_with_backend(InMemoryBackend::new()).unwrap()
}

pub struct Group {
    pub database: Database,
    pub namespace: Namespace,
    pub identity: Identity,
    pub now: UnixTime,
    pub feature_level: FeatureLevel,
    nonce: u128,
}

impl Group {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self::initialize(create_database(), genesis)
    }

    fn initialize(database: Database, genesis: &Genesis) -> Self {
        let namespace = Namespace::new(RingKey(1), 0);
        let transaction = database.begin_write().unwrap();
        namespace.initialize(&transaction, genesis).unwrap();
        transaction.commit().unwrap();
        let identity = build_identity(Role::Admin, "admin");
        Self {
            database,
            namespace,
            identity,
            now: UnixTime(1_800_000_000_000_000_000),
            feature_level: FeatureLevel::MAX,
            nonce: 0,
        }
    }

    pub fn create_volume() -> Self {
        Self::create_volume_in(create_database())
    }

    pub fn create_volume_in(database: Database) -> Self {
        let (name, volume_id) = ("data".parse().unwrap(), VolumeId::new("data", 7));
        Self::initialize(database, &Genesis::Volume { name, volume_id, chunk_size: ChunkSize::MIN })
    }

    /// Applies `operation` as a voter does, after its encoding for the log.
    pub fn apply_operation(&self, operation: Operation) -> Result<Reply, IndexError> {
        let payload = self.build_command(self.feature_level.into(), operation).encode();
        self.apply_command(&Command::decode(&payload).unwrap())
    }

    /// Also checks that the leader would have recalled each lease that `command` invalidates.
    pub fn apply_command(&self, command: &Command) -> Result<Reply, IndexError> {
        let previous_state = self.database.begin_read().unwrap();
        let transaction = self.database.begin_write().unwrap();
        let (response, effects) = self.namespace.apply_with_effects(&transaction, command).unwrap();
        transaction.commit().unwrap();
        if command.rules >= ReplayRules::LEVEL_3
            && response.result.is_ok()
            && let Operation::Request { identity, request } = &command.operation
            && let IndexRequest::Mutate { mutations, .. } = request
        {
            let prediction =
                self.namespace.predict_changes(&previous_state, identity, mutations).unwrap();
            let mut missed =
                effects.changes.directories.difference(&prediction.changes.directories);
            let is_covered =
                prediction.changes.affects_all || missed.all(|it| it.0 > prediction.last_id);
            assert!(is_covered, "{mutations:?} has {:?}, not {prediction:?}", effects.changes);
        }
        response.result
    }

    pub fn apply_request(&self, request: IndexRequest) -> Result<Reply, IndexError> {
        self.apply_operation(Operation::Request { identity: self.identity.clone(), request })
    }

    pub fn start_epoch(&self, epoch: u64, superseded_epochs: &[u64]) {
        let superseded_epochs = superseded_epochs.iter().copied().collect();
        self.apply_operation(Operation::StartEpoch { epoch, superseded_epochs }).unwrap();
    }

    pub fn build_command(&self, rules: ReplayRules, operation: Operation) -> Command {
        let last_time = self.namespace.get_time(&self.database.begin_read().unwrap()).unwrap();
        Command::new(self.now, self.now.measure_since(last_time), rules, operation)
    }

    fn get_response(&self, query: &Query) -> IndexResponse {
        self.namespace.query(&self.database.begin_read().unwrap(), &self.identity, query).unwrap()
    }

    pub fn run_query(&self, query: Query) -> Result<Reply, IndexError> {
        self.get_response(&query).result
    }

    pub fn create_request_id(&mut self) -> RequestId {
        self.nonce += 1;
        RequestId { sequence: self.get_response(&Query::GetSequence).sequence, nonce: self.nonce }
    }

    pub fn apply_batch(&mut self, mutations: Vec<Mutation>) -> Vec<Result<Outcome, IndexError>> {
        let request_id = self.create_request_id();
        match self.apply_request(IndexRequest::Mutate { request_id, mutations }) {
            Ok(Reply::Outcomes(outcomes)) => outcomes,
            other => panic!("expected outcomes, got {other:?}"),
        }
    }

    pub fn apply_mutation(&mut self, mutation: Mutation) -> Result<Outcome, IndexError> {
        self.apply_batch(vec![mutation]).remove(0)
    }

    pub fn begin_upload(&self) -> BlobId {
        let request = UploadRequest::Begin { blob_count: 1, expected_bytes: 0, nonce: None };
        match self.apply_request(IndexRequest::Upload(request)) {
            Ok(Reply::Uploads { blob_ids, .. } | Reply::LimitedUploads { blob_ids, .. }) => {
                blob_ids[0]
            }
            other => panic!("expected an upload, got {other:?}"),
        }
    }

    pub fn put_file(&mut self, path: &str, length: u64) -> Result<Entry, IndexError> {
        let content = build_content(self.begin_upload(), length);
        self.apply_mutation(build_commit(path, content))?;
        self.get_entry(path)
    }

    pub fn get_entry(&self, path: &str) -> Result<Entry, IndexError> {
        match self.run_query(Query::Stat { path: parse_path(path), version: None })? {
            Reply::Entry(entry) => Ok(entry),
            other => panic!("expected an entry, got {other:?}"),
        }
    }

    pub fn get_blob_status(&self, blob_id: BlobId) -> BlobStatus {
        match self.run_query(Query::GetBlobStatuses(vec![blob_id])) {
            Ok(Reply::BlobStatuses(statuses)) => statuses[0],
            other => panic!("expected a status, got {other:?}"),
        }
    }

    pub fn get_version_status(&self, version: VersionId) -> VersionStatus {
        match self.run_query(Query::Renew(version)) {
            Ok(Reply::Renewed { status, .. }) => status,
            other => panic!("expected a renewal, got {other:?}"),
        }
    }

    pub fn get_usage(&self) -> Usage {
        self.get_volume_info().usage
    }

    pub fn get_volume_info(&self) -> VolumeInfo {
        match self.run_query(Query::GetVolumeInfo) {
            Ok(Reply::VolumeInfo(info)) => info,
            other => panic!("expected volume information, got {other:?}"),
        }
    }

    /// Reads every page of a listing.
    pub fn list_entries(
        &self,
        directory: &str,
        name_prefix: &str,
        start_after: &str,
        is_recursive: bool,
        limit: u32,
    ) -> Result<Vec<ListedEntry>, IndexError> {
        let mut entries = Vec::new();
        let mut next = Some(start_after.to_owned());
        while let Some(start_after) = next {
            let (directory, name_prefix) = (parse_path(directory), name_prefix.to_owned());
            let query = Query::List { directory, name_prefix, start_after, is_recursive, limit };
            let Reply::Listing(page) = self.run_query(query)? else { panic!("expected a listing") };
            assert!(page.items.len() <= limit as usize);
            entries.extend(page.items);
            next = page.next;
        }
        Ok(entries)
    }

    /// Proposes maintenance as a leader does.
    pub fn run_maintenance(&self) {
        loop {
            let command = self.build_command(self.feature_level.into(), Operation::Maintain);
            let transaction = self.database.begin_read().unwrap();
            if !self.namespace.is_maintenance_due(&transaction, &command).unwrap() {
                return;
            }
            self.apply_operation(command.operation).unwrap();
        }
    }

    pub fn advance_time(&mut self, duration: Duration) {
        for _ in 0..duration.as_secs() / 60 {
            self.now.0 += 60_000_000_000;
            self.run_maintenance();
        }
    }
}
