//! A local cluster with files, and the means to inspect it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use heronfs_check::CopyHistogram;
use heronfs_check::figures::Report;
use heronfs_client::{Client, ClientConfig};
use heronfs_local::{ClusterOptions, LocalCluster, LocalPeer};
use heronfs_net::Credential;
use heronfs_proto::admin::PeerStatus;
use heronfs_proto::{ChunkId, ChunkSize, MAX_COPIES};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use super::readers::Files;
use super::{Options, wait_until};

const FILL_TIMEOUT: Duration = Duration::from_secs(300);

pub struct Cluster {
    pub local: LocalCluster,
    pub files: Files,
    /// The chunks of `files`. The counts ignore those of later writes.
    chunk_ids: BTreeSet<ChunkId>,
    runtime: Runtime,
    _directory: TempDir,
}

impl Cluster {
    /// Starts `peer_count` peers, calls `prepare`, and writes the data of all the peers of `options`.
    pub fn start(
        options: &Options,
        peer_count: usize,
        report: &mut Report,
        prepare: impl FnOnce(&LocalCluster) -> Result<()>,
    ) -> Result<Self> {
        let directory =
            tempfile::Builder::new().prefix("heronfs-bench-").tempdir_in(&options.directory)?;
        let program = fs::canonicalize(&options.program)
            .with_context(|| format!("cannot find {}", options.program.display()))?;
        let mut cluster_options =
            ClusterOptions::new(program, directory.path().join("cluster"), peer_count);
        cluster_options.parameters.chunk_size = ChunkSize::MIN;
        let start_time = Instant::now();
        let local = LocalCluster::start(cluster_options)?;
        report.add_figure("start_seconds", start_time.elapsed().as_secs_f64());
        eprintln!(
            "{peer_count} peers are running in {} after {:?}",
            local.directory().display(),
            start_time.elapsed()
        );

        prepare(&local)?;
        let chunks_per_file = ChunkSize::MIN.count_chunks(options.file_bytes.into()) as usize;
        let file_count = (options.peers * options.chunks_per_peer)
            .div_ceil(usize::from(MAX_COPIES) * chunks_per_file);
        let files = Files { file_count, file_bytes: options.file_bytes.into() };
        let start_time = Instant::now();
        files.upload(&local, &directory.path().join("source"))?;
        report.add_figure("files", file_count as f64);
        report.add_figure("write_seconds", start_time.elapsed().as_secs_f64());
        eprintln!("{file_count} files are written after {:?}", start_time.elapsed());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let chunk_ids = BTreeSet::from_iter(local.count_copies()?.into_keys());
        let expected_count = file_count * chunks_per_file;
        ensure!(
            chunk_ids.len() == expected_count,
            "the disks have {} chunks, expected {expected_count}",
            chunk_ids.len()
        );
        let cluster = Self { local, files, chunk_ids, runtime, _directory: directory };
        wait_until("every chunk has 6 copies", FILL_TIMEOUT, || cluster.is_at_target())?;
        Ok(cluster)
    }

    /// Lists the chunks of `files` on the disk of `peer`.
    pub fn list_chunks(&self, peer: &LocalPeer) -> Result<impl Iterator<Item = ChunkId>> {
        let chunk_ids = peer.list_chunks()?.into_iter().map(|chunk| chunk.chunk_id);
        Ok(chunk_ids.filter(|chunk_id| self.chunk_ids.contains(chunk_id)))
    }

    /// Counts the copies on the disks of the peers that are running and not paused.
    pub fn count_copies(&self) -> Result<BTreeMap<ChunkId, usize>> {
        let mut counts = self.local.count_copies()?;
        counts.retain(|chunk_id, _| self.chunk_ids.contains(chunk_id));
        Ok(counts)
    }

    pub fn build_histogram(&self) -> Result<CopyHistogram> {
        Ok(self.local.scan_copies(|_| true)?.build_histogram(self.chunk_ids.iter().copied()))
    }

    pub fn is_at_target(&self) -> Result<bool> {
        Ok(self.build_histogram()?.keys().all(|&copy_count| copy_count == usize::from(MAX_COPIES)))
    }

    pub fn list_live_peers(&self) -> Vec<&LocalPeer> {
        self.local.peers().iter().filter(|peer| peer.is_live()).collect()
    }

    /// Returns the usable space according to the statuses of all peers, and to that of one seed.
    pub fn estimate_usable_bytes(&self) -> Result<[u64; 2]> {
        let statuses = self.get_statuses(&self.list_live_peers())?;
        let credential = Credential::load(self.local.admin_credential_path())?;
        self.runtime.block_on(async {
            let client = Client::new(&credential, ClientConfig::new(self.local.seeds().to_vec()))?;
            let usable_bytes = client.estimate_usable_bytes(statuses.iter().map(|it| &it.summary));
            Ok([usable_bytes, client.estimate_free_bytes().await?])
        })
    }

    /// Asks each of `peers`, with a new client so that no connection stays open.
    pub fn get_statuses(&self, peers: &[&LocalPeer]) -> Result<Vec<PeerStatus>> {
        const BATCH_LENGTH: usize = 64;
        let credential = Credential::load(self.local.admin_credential_path())?;
        let mut statuses = Vec::new();
        for batch in peers.chunks(BATCH_LENGTH) {
            statuses.extend(self.runtime.block_on(async {
                let client =
                    Client::new(&credential, ClientConfig::new(self.local.seeds().to_vec()))?;
                futures::future::try_join_all(
                    batch.iter().map(|peer| client.get_peer_status(peer.address())),
                )
                .await
            })?);
        }
        Ok(statuses)
    }

    /// Returns the chunks that the live peers have pulled, and dropped, since they started.
    pub fn count_pulls_and_drops(&self) -> Result<(u64, u64)> {
        let statuses = self.get_statuses(&self.list_live_peers())?;
        let counters = statuses.iter().map(|status| status.counters);
        Ok(counters.fold((0, 0), |sums, counters| {
            (sums.0 + counters.pulled_chunk_count, sums.1 + counters.dropped_chunk_count)
        }))
    }
}
