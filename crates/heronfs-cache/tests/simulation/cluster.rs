//! Two holders, one host's peer and the reads of its users, each in a [`Process`].

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use heronfs_cache::{CacheConfig, CachedEvent, CachedExchange, CachedStream, Host, HostCache};
use heronfs_exchange::{BlockServer, Exchange, ExchangeConfig, Locator, Origin, StreamEvent};
use heronfs_net::{Connection, ControlPool, Credential, Network, NewCluster, create_cluster};
use heronfs_proto::control::Holder;
use heronfs_proto::{
    Access, BLOCK_BYTES, BootTime, Capability, CapabilityTerms, ChunkBitmap, ClusterParameters,
    Contact, PeerId,
};
use tempfile::TempDir;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::process::{Process, STEP};
use crate::volume::{Blob, Volume, get_chunk_size};

pub const CACHE_BYTES: u64 = 12 << 20;
/// As in the product's client.
pub const READ_TIMEOUT: Duration = Duration::from_secs(30);
const CONDITION_TIMEOUT: Duration = Duration::from_secs(600);
const ZONE: &str = "reader-zone";

/// The parameters of one `cat`.
#[derive(Clone)]
pub struct Read {
    pub user: Credential,
    pub capability: Capability,
    pub blob: Blob,
    pub first_block: u32,
    /// The stream has the blocks this many times, so that it can be longer than a segment.
    pub pass_count: usize,
    /// Without it the reader stands for another host, which holders refer to the cache.
    pub uses_cache: bool,
    /// The read is that of `cache warm`.
    pub is_warming: bool,
    pub read_ahead_count: u64,
    /// The time that the consumer needs for each batch.
    pub batch_time: Duration,
}

/// The origin of each delivered block, and whether they are all that the read asked for.
pub struct ReadResult {
    pub origins: Vec<Origin>,
    pub is_complete: bool,
}

pub struct Cluster {
    pub credentials: NewCluster,
    /// The holders and the peer share it, and so their revocations.
    pub network: Network,
    pub volume: Volume,
    pub peer: Option<Process>,
    pub is_peer_paused: bool,
    holders: Process,
    pub readers: Process,
    directory: TempDir,
}

/// Serves each connection to a new loopback port with `serve`, and returns the address.
fn start_listener<F: Future<Output = ()> + Send + 'static>(
    network: &Network,
    serve: impl Fn(Connection) -> F + Send + 'static,
) -> SocketAddr {
    let mut listener = network.listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_address();
    tokio::spawn(async move {
        loop {
            let connection = listener.accept().await;
            tokio::spawn(serve(connection));
        }
    });
    address
}

fn create_exchange(network: &Network) -> Exchange {
    let config = ExchangeConfig { zone: ZONE.to_owned(), share_address: None };
    Exchange::new(ControlPool::new(network.clone()).0, config)
}

impl Cluster {
    pub fn start() -> Self {
        BootTime::set_virtual_time(BootTime::ZERO + Duration::from_secs(1000));
        let parameters = ClusterParameters { chunk_size: get_chunk_size(), ..Default::default() };
        let credentials = create_cluster(parameters).unwrap();
        let (network, volume) = (Network::new(&credentials.peer).unwrap(), Volume::default());
        let holders = Process::new();
        for _ in 0..2 {
            let _runtime = holders.runtime.enter();
            let server = BlockServer::new(network.clone(), volume.clone(), Default::default());
            let address = start_listener(&network, move |it| server.clone().serve_connection(it));
            let peer_id: PeerId = network.identity().key_id;
            let contact = Contact { peer_id, address };
            let zone = "holder-zone".to_owned();
            volume.0.lock().holders.push(Holder { contact, zone, held: ChunkBitmap::MAX });
        }
        // Pages cannot be evicted from `/tmp` if that is a tmpfs.
        let (readers, directory) =
            (Process::new(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        let (peer, is_peer_paused) = (None, false);
        let mut cluster = Self {
            credentials,
            network,
            volume,
            peer,
            is_peer_paused,
            holders,
            readers,
            directory,
        };
        cluster.start_peer();
        cluster
    }

    pub fn get_cache_directory(&self) -> PathBuf {
        self.directory.path().join("cache")
    }

    pub fn start_peer(&mut self) {
        let (directory, size_bytes) = (self.get_cache_directory(), Some(CACHE_BYTES));
        let config = CacheConfig { directory, size_bytes, reserve_bytes: 0 };
        let peer = self.peer.insert(Process::new());
        let context = peer.runtime.enter();
        let (network, exchange) = (self.network.clone(), Arc::new(create_exchange(&self.network)));
        let cache = HostCache::open(&config, network, exchange.clone(), self.volume.clone());
        let cache = cache.unwrap();
        let served_cache = cache.clone();
        let address =
            start_listener(&self.network, move |it| served_cache.clone().serve_reader(it));
        exchange.set_cache_address(address);
        tokio::spawn(cache.clone().run());
        tokio::spawn(cache.serve_host());
        drop(context);
        peer.run_step();
    }

    /// Returns the capability that the index gives `user` in its state `sequence`.
    pub fn issue_capability(&self, user: &Credential, blob: &Blob, sequence: u64) -> Capability {
        let (blob_ids, access, restrictions) = (vec![blob.id], Access::Read, Vec::new());
        let terms = CapabilityTerms { blob_ids, access, sequence, limit_bytes: 0, restrictions };
        self.network.issue_capability(Network::new(user).unwrap().identity(), &terms)
    }

    pub fn start_read(&self, read: Read) -> JoinHandle<ReadResult> {
        self.readers.runtime.spawn(run_read(read, self.volume.clone()))
    }

    pub fn run_step(&mut self) {
        BootTime::set_virtual_time(BootTime::now() + STEP);
        self.readers.run_step();
        self.peer.iter_mut().filter(|_| !self.is_peer_paused).for_each(Process::run_step);
        self.holders.run_step();
    }

    #[track_caller]
    pub fn run_until(&mut self, description: &str, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = BootTime::now() + CONDITION_TIMEOUT;
        while !condition(self) {
            assert!(BootTime::now() < deadline, "not within {CONDITION_TIMEOUT:?}: {description}");
            self.run_step();
        }
    }

    /// Returns the result of a read, and passes on the panic of a failed check.
    pub fn finish_read(&mut self, read: JoinHandle<ReadResult>) -> ReadResult {
        while !read.is_finished() {
            self.run_step();
        }
        self.readers.runtime.block_on(read).unwrap()
    }
}

/// Opens the stream of `read` in a new client, which finds holders with `locator`.
pub fn open_stream(read: &Read, locator: Locator) -> CachedStream {
    let network = Network::new(&read.user).unwrap();
    let exchange =
        CachedExchange::new(create_exchange(&network), network, read.uses_cache, READ_TIMEOUT);
    if read.is_warming {
        exchange.start_warming();
    }
    let extent = read.blob.build_extent(read.first_block, read.capability.clone());
    let stream =
        exchange.open_stream((extent.blocks.len() * read.pass_count) as u64, false, locator);
    stream.set_cipher(read.blob.id, Arc::new(apply_cipher));
    (0..read.pass_count).for_each(|_| stream.push_extent(extent.clone()));
    stream
}

/// Stands for the cipher of a blob. It is its own inverse.
fn apply_cipher(block_index: u32, block: &mut [u8]) {
    block[0] ^= block_index as u8 | 0x80;
}

/// Reads until the end, or until there is no progress for [`READ_TIMEOUT`]. Panics on a wrong byte,
/// and if the read takes over [`CONDITION_TIMEOUT`] without the consumer's own time.
async fn run_read(read: Read, volume: Volume) -> ReadResult {
    let mut stream = open_stream(&read, volume.create_locator());
    let Read { blob, first_block, pass_count, read_ahead_count, batch_time, .. } = read;
    let blocks =
        Vec::from_iter(blob.content.chunks(BLOCK_BYTES).zip(0..).skip(first_block as usize));
    let mut expected = blocks.repeat(pass_count).into_iter();
    let mut origins = Vec::new();
    let mut deadline = BootTime::now() + CONDITION_TIMEOUT;
    while expected.len() > 0 {
        stream.advance(origins.len() as u64, read_ahead_count);
        let receive_blocks = async {
            loop {
                let CachedEvent { event, is_decrypted } = stream.receive_event().await.unwrap();
                match event {
                    StreamEvent::Blocks(blocks) => return Some((blocks, is_decrypted)),
                    StreamEvent::Progress => return None,
                    StreamEvent::Denied(_) => {}
                }
            }
        };
        let Ok(blocks) = timeout(READ_TIMEOUT, receive_blocks).await else { break };
        assert!(BootTime::now() < deadline, "a read has waited for over {CONDITION_TIMEOUT:?}");
        let Some((blocks, is_decrypted)) = blocks else { continue };
        for delivered in blocks {
            let (mut data, (expected_data, index)) =
                (delivered.block.data.to_vec(), expected.next().unwrap());
            if is_decrypted {
                apply_cipher(index, &mut data);
            }
            assert!(data == expected_data, "block {index} of {} is wrong", blob.id);
            origins.push(delivered.origin);
        }
        deadline += batch_time;
        sleep(batch_time).await;
    }
    ReadResult { origins, is_complete: expected.len() == 0 }
}
