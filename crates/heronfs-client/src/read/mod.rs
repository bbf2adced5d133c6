//! Opens a version of a file and reads it through the block exchange, under a lease.

mod access_pattern;
mod cache;
mod extent_producer;
mod file;
mod hole_scan;
mod node;
mod profile;
mod read_ahead;
mod run_stream;
mod scan;
mod siblings;
mod sparse_ranges;
mod stream;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use heronfs_cache::CachedExchange;
use heronfs_exchange::{Exchange, ExchangeConfig, WorkerFactory};
use heronfs_net::ControlPool;
use heronfs_proto::index::{Consistency, Entry, IndexRequest, Opened, Query, Reply, VersionId};
use heronfs_proto::path::RemotePath;
use heronfs_proto::{BootTime, FeatureLevel};

pub use self::cache::PrivateCache;
pub use self::file::File;
pub use self::hole_scan::HoleQuery;
use self::read_ahead::Prefetch;
pub use self::run_stream::preload::Preload;
pub(crate) use self::siblings::SiblingPrefetches;
pub use self::sparse_ranges::SparseRanges;
pub use self::stream::{ReadStream, has_same_content};
use crate::error::expect_reply;
use crate::{Client, ClientConfig, Result, Sharing};

/// A client that knows the voters asks for a tentative answer only if the linearizable one takes
/// longer than this.
const TENTATIVE_OPEN_DELAY: Duration = Duration::from_millis(10);
/// A range of at most this length asks for both at once. The leader's round trip to its quorum is
/// a large part of such a read, and then overlaps the fetch.
const SHORT_RANGE_BYTES: u64 = 1 << 20;

/// An answer of the index that is late by this much is probably waiting for an election.
const ELECTION_PREFETCH_DELAY: Duration = Duration::from_millis(30);
/// The prefetch continues for this long after the answer, until the read has taken over.
const ELECTION_PREFETCH_LINGER: Duration = Duration::from_millis(100);

const MAX_CONCURRENT_FILES: usize = 128;
/// A download holds its file and its directory, and may connect to 6 holders.
const DESCRIPTORS_PER_FILE: usize = 8;

/// Returns the number of concurrent downloads that the limit on open files allows.
pub fn compute_download_concurrency() -> usize {
    (ControlPool::get_connection_limit() / DESCRIPTORS_PER_FILE).clamp(1, MAX_CONCURRENT_FILES)
}

/// Selects what [`Client::open`] and [`Client::read`] read.
#[derive(Clone, Debug)]
pub struct OpenOptions {
    /// A current or retained version; `None` selects the current one.
    pub version: Option<VersionId>,
    /// The bytes that will be read. A range beyond the end of the file is shortened.
    pub range: Range<u64>,
}

/// The whole current version.
impl Default for OpenOptions {
    fn default() -> Self {
        Self { version: None, range: 0..u64::MAX }
    }
}

impl OpenOptions {
    fn is_short(&self) -> bool {
        self.range.end.saturating_sub(self.range.start) <= SHORT_RANGE_BYTES
    }
}

impl Client {
    /// Declares that this client reads each byte once, through [`Client::read`]. It then caches
    /// blocks only for other readers, which saves memory and processor time.
    pub fn expect_single_pass(&self) {
        self.exchange().reduce_cache();
    }

    /// For a client on a runtime with one thread: at the first read of 4 MiB or more, calls `factory`
    /// and from then on decrypts and verifies blocks on its runtime. Short reads need no threads.
    pub fn set_worker_factory(&self, factory: WorkerFactory) {
        self.exchange().set_worker_factory(factory);
    }

    /// Pins a version of the file `path` with one linearizable read of the index, or from a lease.
    pub async fn open(&self, path: &RemotePath, options: OpenOptions) -> Result<File> {
        if options.version.is_none()
            && let Some(result) = self.open_leased_file(path).await
        {
            return result;
        }
        self.open_with_consistency(path, &options, Consistency::Linearizable).await
    }

    /// Returns the current entry at `path`. A file of at most one chunk is opened too, by the same
    /// linearizable read.
    pub async fn stat_or_open(&self, path: &RemotePath) -> Result<(Entry, Option<File>)> {
        if let Some(result) = self.find_leased_entry(path).await {
            return result;
        }
        let requested_at = BootTime::now();
        let query = match self.network().get_feature_level() >= FeatureLevel::LEVEL_3 {
            true => Query::StatOrOpenAtLevel {
                path: path.path.clone(),
                reader_level: FeatureLevel::MAX,
            },
            false => Query::StatOrOpen(path.path.clone()),
        };
        match self.query(&path.volume, query).await? {
            Reply::Opened(opened) => {
                let file = File::new(self.clone(), path.clone(), opened, requested_at);
                Ok((file.entry().clone(), Some(file)))
            }
            Reply::Entry(entry) if entry.get_required_reader_level() >= FeatureLevel::LEVEL_3 => {
                // Its blobs prove that the level is finalized.
                self.network().raise_feature_level(FeatureLevel::LEVEL_3);
                Ok((entry, None))
            }
            reply => {
                let entry = expect_reply!(reply, Reply::Entry(entry) => entry)?;
                self.lease_name(path, &entry, requested_at);
                Ok((entry, None))
            }
        }
    }

    /// Opens `path` and reads `options.range` of it.
    ///
    /// Fetching starts on the answer of any voter, so that it overlaps an index election. The
    /// stream is returned only once a linearizable read has confirmed that version.
    pub async fn read(&self, path: &RemotePath, options: OpenOptions) -> Result<ReadStream> {
        let requested_at = BootTime::now();
        self.exchange().preconnect();
        let mut confirmation = pin!(self.open(path, options.clone()));
        let start_tentatively = async {
            if !options.is_short() && !self.router().list_voters(path.group_key()).is_empty() {
                tokio::time::sleep(TENTATIVE_OPEN_DELAY).await;
            }
            let file = self.open_with_consistency(path, &options, Consistency::Tentative).await?;
            let mut stream = file.allow_retained().read_range(options.range.clone());
            stream.start_fetching().await?;
            Result::<_>::Ok(stream)
        };
        let (file, tentative_stream) = tokio::select! {
            biased;
            file = &mut confirmation => (file?, None),
            stream = start_tentatively => (confirmation.await?, stream.ok()),
        };
        let confirmed_stream = tentative_stream.and_then(|stream| stream.confirm_version(&file));
        // This read started before its open, which found the version current.
        let read_range = || file.allow_retained().read_range(options.range);
        Ok(confirmed_stream.unwrap_or_else(read_range).record_open(requested_at))
    }

    /// Awaits `index_call`, which precedes a read of `path`. If that is slow or the range is short,
    /// the bytes of `options` meanwhile enter the cache, on the answer of any voter, as in
    /// [`Self::read`]. They are served only to a read that has a lease on their version.
    pub async fn prefetch_during<T>(
        &self,
        path: &RemotePath,
        options: OpenOptions,
        index_call: impl Future<Output = T>,
    ) -> T {
        let mut index_call = pin!(index_call);
        let open_tentatively = async {
            if !options.is_short() {
                let hedge_delay = self.router().get_index_read_hedge_delay();
                tokio::time::sleep(ELECTION_PREFETCH_DELAY + hedge_delay).await;
            }
            self.open_with_consistency(path, &options, Consistency::Tentative).await
        };
        let file = tokio::select! {
            biased;
            result = &mut index_call => return result,
            Ok(file) = open_tentatively => file,
        };
        let end = options.range.end.min(file.entry().size);
        let prefetch = Prefetch::start(file.pinned_version(), options.range.start.min(end)..end);
        let result = index_call.await;
        tokio::spawn(async move {
            tokio::time::sleep(ELECTION_PREFETCH_LINGER).await;
            drop(prefetch);
        });
        result
    }

    pub(crate) fn build_file(&self, path: &RemotePath, opened: Opened, time: BootTime) -> File {
        File::new(self.clone(), path.clone(), opened, time)
    }

    async fn open_with_consistency(
        &self,
        path: &RemotePath,
        options: &OpenOptions,
        consistency: Consistency,
    ) -> Result<File> {
        let OpenOptions { version, range } = options.clone();
        let query = Query::build_open(path.path.clone(), version, range);
        let requested_at = BootTime::now();
        let reply =
            self.call_index(&path.volume, IndexRequest::Query { query, consistency }).await?;
        let opened = expect_reply!(reply, Reply::Opened(opened) => opened)?;
        tracing::debug!(%path, version = %opened.entry.version, ?consistency, "opened");
        let file = File::new(self.clone(), path.clone(), opened, requested_at);
        Ok(if version.is_some() { file.allow_retained() } else { file })
    }
}

pub(crate) fn create_exchange(pool: ControlPool, config: &ClientConfig) -> CachedExchange {
    let seed = config.seeds.first().copied().unwrap_or((Ipv4Addr::UNSPECIFIED, 0).into());
    let any_interface = match seed {
        SocketAddr::V6(_) => SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)),
        SocketAddr::V4(_) => SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)),
    };
    let share_address = match config.sharing {
        Sharing::Disabled => None,
        Sharing::Enabled(address) => Some(address.unwrap_or(any_interface)),
    };
    let network = pool.network().clone();
    let exchange = Exchange::new(pool, ExchangeConfig { zone: config.zone.clone(), share_address });
    CachedExchange::new(exchange, network, config.cache_size != Some(0), config.timeout)
}
