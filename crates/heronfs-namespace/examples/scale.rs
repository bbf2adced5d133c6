//! Times the state machine as one directory grows to a million files, on a database file with the
//! cache size of a peer: `cargo run --release -p heronfs-namespace --example scale`.

use std::error::Error;
use std::time::{Duration, Instant};

use heronfs_namespace::{Command, Genesis, Namespace, Operation};
use heronfs_proto::index::*;
use heronfs_proto::path::VolumePath;
use heronfs_proto::{ChunkSize, Hash, Identity, PeerId, RingKey, Role, VolumeId};
use redb::{Database, Durability, ReadableDatabase};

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
        let operation = Operation::Request { identity: self.identity.clone(), request };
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

    fn add_files(&mut self) -> Result<()> {
        let begin =
            UploadRequest::Begin { blob_count: BATCH_LENGTH, expected_bytes: 0, nonce: None };
        let Reply::Uploads { blob_ids, .. } = self.apply_request(IndexRequest::Upload(begin))?
        else {
            return Err("expected uploads".into());
        };
        let commits = blob_ids.into_iter().map(|blob_id| {
            let chunk_hashes =
                ChunkHashes { blob_id, first_chunk_index: 0, hashes: vec![Hash([1; 32])] };
            let blobs = vec![BlobManifest {
                chunk_hashes,
                length: 4096,
                striping: Default::default(),
                key: None,
            }];
            Ok(Mutation::Commit {
                destination: build_file_path(blob_id.sequence)?.into(),
                content: Content { blobs, blake3: Some(Hash([2; 32])), ..Content::default() },
                attributes: Attributes::default(),
            })
        });
        self.apply_mutations(commits.collect::<Result<_>>()?)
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
fn build_file_path(index: u64) -> Result<VolumePath> {
    Ok(format!("run/{:016x}", RingKey::from_parts(&[&index.to_le_bytes()]).0).parse()?)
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
        let start = Instant::now();
        for _ in 0..(file_count - previous_count) / BATCH_LENGTH {
            volume.add_files()?;
        }
        let commit_time = start.elapsed() / (file_count - previous_count);
        previous_count = file_count;
        let open_time = volume.time_queries(|index| {
            Ok(Query::build_open(build_file_path(index * 97)?, None, 0..1))
        })?;
        let page_time = volume.time_queries(|index| {
            let (name_prefix, start_after) =
                (String::new(), format!("{:02x}", if file_count > 1000 { index * 2 } else { 0 }));
            Ok(Query::List {
                directory: "run".parse()?,
                name_prefix,
                start_after,
                is_recursive: false,
                limit: 1000,
            })
        })?;
        let start = Instant::now();
        for (source, destination) in [("run", "moved"), ("moved", "run")] {
            let destination = destination.parse::<VolumePath>()?.into();
            volume
                .apply_mutations(vec![Mutation::Rename { source: source.parse()?, destination }])?;
        }
        println!(
            "{file_count} files: create {commit_time:.1?} each, open {open_time:.1?}, page of 1,000 \
             {page_time:.1?}, directory rename {:.1?}, database {} MiB",
            start.elapsed() / 2,
            file.as_file().metadata()?.len() >> 20,
        );
    }
    Ok(())
}
