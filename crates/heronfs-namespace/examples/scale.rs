//! Times the state machine as one directory grows to a million files, and then its snapshot, on a database
//! file with the cache size of a peer: `cargo run --release -p heronfs-namespace --example scale`.

use std::error::Error;
use std::ops::Range;
use std::time::{Duration, Instant};

use heronfs_namespace::{Command, Genesis, Namespace, Operation};
use heronfs_proto::index::*;
use heronfs_proto::path::{Name, VolumePath};
use heronfs_proto::{ChunkSize, Hash, Identity, PeerId, RingKey, Role, VolumeId};
use redb::{Database, Durability, ReadableDatabase, ReadableTable, TableDefinition};

const BATCH_LENGTH: u32 = 250;
const CACHE_BYTES: usize = 1 << 20;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

struct Volume {
    database: Database,
    namespace: Namespace,
    identity: Identity,
    sequence: u64,
}

impl Volume {
    fn apply_request(&mut self, request: IndexRequest) -> Result<Reply> {
        self.apply_operation(Operation::Request { identity: self.identity.clone(), request })
    }

    fn apply_operation(&mut self, operation: Operation) -> Result<Reply> {
        let mut transaction = self.database.begin_write()?;
        transaction.set_durability(if self.sequence.is_multiple_of(64) {
            Durability::Immediate
        } else {
            Durability::None
        })?;
        let rules = heronfs_proto::FeatureLevel::MAX.into();
        let command = Command::new(UnixTime::now(), Default::default(), rules, operation);
        let response = self.namespace.apply(&transaction, &command)?;
        transaction.commit()?;
        self.sequence = response.sequence;
        Ok(response.result?)
    }

    fn apply_mutations(&mut self, mutations: Vec<Mutation>) -> Result<()> {
        let request_id = RequestId { sequence: self.sequence, nonce: self.sequence.into() };
        match self.apply_request(IndexRequest::Mutate { request_id, mutations })? {
            Reply::Outcomes(outcomes) if outcomes.iter().all(|outcome| outcome.is_ok()) => Ok(()),
            other => Err(format!("unexpected reply {other:?}").into()),
        }
    }

    /// Creates or replaces the files from `first_index` on.
    fn add_files(&mut self, first_index: u32) -> Result<()> {
        let begin =
            UploadRequest::Begin { blob_count: BATCH_LENGTH, expected_bytes: 0, nonce: None };
        let Reply::Uploads { blob_ids, .. } = self.apply_request(IndexRequest::Upload(begin))?
        else {
            return Err("expected uploads".into());
        };
        let commits = blob_ids.into_iter().zip(first_index..).map(|(blob_id, index)| {
            let chunk_hashes =
                ChunkHashes { blob_id, first_chunk_index: 0, hashes: vec![Hash([1; 32])] };
            let blobs = vec![BlobManifest {
                chunk_hashes,
                length: 4096,
                striping: Default::default(),
                key: None,
            }];
            Ok(Mutation::Commit {
                destination: build_file_path("run", index.into())?.into(),
                content: Content { blobs, blake3: Some(Hash([2; 32])), ..Content::default() },
                attributes: Attributes::default(),
            })
        });
        self.apply_mutations(commits.collect::<Result<_>>()?)
    }

    /// Returns the mean time of a commit.
    fn time_commits(&mut self, indexes: Range<u32>) -> Result<Duration> {
        let start = Instant::now();
        indexes
            .clone()
            .step_by(BATCH_LENGTH as usize)
            .try_for_each(|index| self.add_files(index))?;
        Ok(start.elapsed() / (indexes.end - indexes.start))
    }

    fn time_reads(&self, directory: &str, file_count: u32) -> Result<String> {
        let open_time = self.time_queries(|index| {
            Ok(Query::build_open(
                build_file_path(directory, index * 97 % u64::from(file_count))?,
                None,
                0..1,
            ))
        })?;
        let page_time = self.time_queries(|index| {
            Ok(Query::List {
                directory: directory.parse()?,
                name_prefix: String::new(),
                start_after: format!("{:02x}", if file_count > 1000 { index * 2 } else { 0 }),
                is_recursive: false,
                limit: 1000,
            })
        })?;
        Ok(format!("open {open_time:.1?}, page of 1,000 {page_time:.1?}"))
    }

    fn get_usage(&self) -> Result<Usage> {
        let transaction = self.database.begin_read()?;
        match self.namespace.query(&transaction, &self.identity, &Query::GetVolumeInfo)?.result? {
            Reply::VolumeInfo(info) => Ok(info.usage),
            other => Err(format!("unexpected reply {other:?}").into()),
        }
    }

    /// Sums the keys and values, without the outcomes of requests, which expire.
    fn measure_stored_bytes(&self) -> Result<u64> {
        const OUTCOME_TAGS: [u8; 2] = [11, 12];
        let definition = TableDefinition::<&[u8], &[u8]>::new(self.namespace.table_name());
        let mut byte_count = 0;
        for record in self.database.begin_read()?.open_table(definition)?.iter()? {
            let (key, value) = record?;
            if !OUTCOME_TAGS.contains(&key.value()[0]) {
                byte_count += (key.value().len() + value.value().len()) as u64;
            }
        }
        Ok(byte_count)
    }

    /// Returns the median time of 101 queries.
    fn time_queries(&self, build_query: impl Fn(u64) -> Result<Query>) -> Result<Duration> {
        let mut times = Vec::new();
        for index in 0..101 {
            let (query, start) = (build_query(index)?, Instant::now());
            self.namespace.query(&self.database.begin_read()?, &self.identity, &query)?.result?;
            times.push(start.elapsed());
        }
        times.sort();
        Ok(times[times.len() / 2])
    }
}

/// The names are hashes, so name order is unrelated to creation order: the worst case.
fn build_file_path(directory: &str, index: u64) -> Result<VolumePath> {
    Ok(format!("{directory}/{:016x}", RingKey::from_parts(&[&index.to_le_bytes()]).0).parse()?)
}

fn main() -> Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    let mut volume = Volume {
        database: Database::builder().set_cache_size(CACHE_BYTES).create(&file)?,
        namespace: Namespace::new(RingKey(0), 0),
        identity: Identity { key_id: PeerId(0), role: Role::Admin, name: "admin".into() },
        sequence: 1,
    };
    let genesis = Genesis::Volume {
        name: "data".parse()?,
        volume_id: VolumeId(0),
        chunk_size: ChunkSize::DEFAULT,
    };
    let transaction = volume.database.begin_write()?;
    volume.namespace.initialize(&transaction, &genesis)?;
    transaction.commit()?;

    let mut previous_count = 0;
    for file_count in [1000, 100_000, 1_000_000] {
        let commit_time = volume.time_commits(previous_count..file_count)?;
        previous_count = file_count;
        let reads = volume.time_reads("run", file_count)?;
        let start = Instant::now();
        for (source, destination) in [("run", "moved"), ("moved", "run")] {
            let destination = destination.parse::<VolumePath>()?.into();
            volume
                .apply_mutations(vec![Mutation::Rename { source: source.parse()?, destination }])?;
        }
        println!(
            "{file_count} files: create {commit_time:.1?} each, {reads}, \
             directory rename {:.1?}, database {} MiB",
            start.elapsed() / 2,
            file.as_file().metadata()?.len() >> 20,
        );
    }
    time_snapshot(&mut volume, previous_count)
}

fn time_snapshot(volume: &mut Volume, file_count: u32) -> Result<()> {
    const CHANGE_COUNT: u32 = 100_000;
    let (directory, name): (VolumePath, Name) = ("run".parse()?, "s".parse()?);
    volume.apply_mutations(vec![Mutation::SetRetention(Duration::ZERO)])?;
    let plain_time = volume.time_commits(0..CHANGE_COUNT)?;
    let (initial_bytes, start) = (volume.measure_stored_bytes()?, Instant::now());
    volume.apply_mutations(vec![Mutation::CreateSnapshot {
        directory: directory.clone(),
        name: name.clone(),
    }])?;
    let (creation_time, created_bytes) = (start.elapsed(), volume.measure_stored_bytes()?);
    println!("snapshot: create {creation_time:.1?}, {} bytes", created_bytes - initial_bytes);
    let first_time = volume.time_commits(0..CHANGE_COUNT)?;
    let added_bytes = (volume.measure_stored_bytes()? - created_bytes) / u64::from(CHANGE_COUNT);
    let second_time = volume.time_commits(0..CHANGE_COUNT)?;
    println!(
        "replace: before it {plain_time:.1?}, first after it {first_time:.1?} and {added_bytes} bytes, \
         second {second_time:.1?}"
    );
    println!("outside it: {}", volume.time_reads("run", file_count)?);
    println!("inside it: {}", volume.time_reads("run/.snap/s", file_count)?);

    volume.apply_mutations(vec![Mutation::DeleteSnapshot { directory, name }])?;
    let mut step_times = Vec::new();
    while volume.get_usage()?.stored_bytes > u64::from(file_count) * 4096 {
        let start = Instant::now();
        volume.apply_operation(Operation::Maintain)?;
        step_times.push(start.elapsed());
    }
    step_times.sort();
    let (step_count, max_time) = (step_times.len(), step_times[step_times.len() - 1]);
    println!(
        "delete: {step_count} steps, median {:.1?}, longest {max_time:.1?}",
        step_times[step_count / 2]
    );
    Ok(())
}
