//! The heronfs client library: open, read, write and list.
//!
//! A [`Client`] needs a credential, the address of any live peer and a tokio runtime. It needs no
//! local peer. A write that returns `Ok` is acknowledged: every chunk is fsynced on 3 peers and
//! the index has committed it. A read returns verified bytes of one version, or an error.
//!
//! ```
//! # #[path = "../tests/support/mod.rs"] mod support;
//! use futures::TryStreamExt;
//! use heronfs_client::{
//!     Client, ClientConfig, Condition, Credential, ErrorKind, OpenOptions, RemotePath, WriteOptions,
//! };
//!
//! #[tokio::main]
//! async fn main() -> Result<(), Box<dyn std::error::Error>> {
//!     # let cluster = support::EmbeddedCluster::start().await;
//!     # let (credential_path, seeds) = (&cluster.credential_path, cluster.seeds.clone());
//!     let client = Client::new(&Credential::load(credential_path)?, ClientConfig::new(seeds))?;
//!     let path: RemotePath = "/data/run-17/notes.txt".parse()?;
//!     let first = client.put(&path, &b"first draft"[..], WriteOptions::default()).await?;
//!
//!     // Replace the file only if nobody else has.
//!     let options = WriteOptions { condition: Condition::Version(first.version), ..Default::default() };
//!     client.put(&path, &b"final"[..], options.clone()).await?;
//!     let error = client.put(&path, &b"too late"[..], options).await.unwrap_err();
//!     assert_eq!(error.kind(), ErrorKind::Conflict);
//!
//!     let mut stream = client.read(&path, OpenOptions::default()).await?;
//!     let mut content = Vec::new();
//!     while let Some(bytes) = stream.next().await? {
//!         content.extend_from_slice(&bytes);
//!     }
//!     assert_eq!(content, b"final");
//!
//!     let listing: Vec<_> = client.list(&"/data".parse()?, true).try_collect().await?;
//!     assert_eq!(listing[1].path.as_str(), "run-17/notes.txt");
//!     client.close().await;
//!     Ok(())
//! }
//! ```
//!
//! | task | methods of [`Client`] |
//! |---|---|
//! | read | [`read`](Client::read) for one pass, [`open`](Client::open) for random access |
//! | write | [`put`](Client::put), [`put_file`](Client::put_file), [`put_batch`](Client::put_batch) for many files, [`start_upload`](Client::start_upload) and [`commit`](Client::commit) for separate steps, [`append`](Client::append) |
//! | browse | [`stat`](Client::stat), [`list`](Client::list), [`list_versions`](Client::list_versions), [`list_volumes`](Client::list_volumes) |
//! | organize | [`create_directory`](Client::create_directory), [`rename`](Client::rename), [`copy`](Client::copy), [`remove`](Client::remove), [`set_attributes`](Client::set_attributes) |
//! | freeze and protect | [`create_snapshot`](Client::create_snapshot), [`diff_snapshot`](Client::diff_snapshot), [`restore_snapshot`](Client::restore_snapshot), [`set_protection`](Client::set_protection), [`purge`](Client::purge) |
//! | administer | [`bootstrap`](Client::bootstrap), [`create_volume`](Client::create_volume), [`check_files`](Client::check_files), [`crawl_ring`](Client::crawl_ring), [`retire_peer`](Client::retire_peer) |
//!
//! A path from [`RemotePath::from_node`] denotes one file or directory, wherever another client moves
//! it, and [`RemotePath::join`] names its children. Every method accepts such paths.
//!
//! Every operation retries until [`ClientConfig::timeout`] passes without progress. Dropping the
//! future of a write cancels it, but a commit that was already sent may still be applied. It is never
//! applied after a later mutation of the same client in its volume.

mod admin;
mod client;
mod config;
mod encryption;
mod error;
mod free_space;
mod leases;
pub mod local_output;
mod lock;
mod namespace;
mod progress;
mod protection;
mod read;
mod seeds;
pub mod sequence;
mod shared_lookups;
mod snapshots;
mod unsettled_requests;
mod write;

pub use admin::{
    Conversion, CopyCache, CopyCounter, ExportReader, FileHealth, FsckSummary, MemberStatus,
    PeerRelease, RecoveryOutcome, RingCrawl, UpgradeStatus,
};
pub use client::Client;
pub use config::{ClientConfig, DEFAULT_TIMEOUT, Sharing};
pub use error::{Error, ErrorKind, Result};
pub use heronfs_cache::{CacheStatus, SourceStatistics};
pub use heronfs_exchange::Origin;
pub use heronfs_net::Credential;
pub use heronfs_proto::index::{
    Attributes, Condition, Entry, EntryKind, LockMode, NodeId, RemoveMode, VersionId,
};
pub use heronfs_proto::path::{Name, RemotePath};
pub use heronfs_routing::Group;
pub use leases::{LEASE_DURATION, Lease};
pub use lock::{NodeLock, VolumeFence};
pub use namespace::WriteOptions;
pub use progress::ProgressSnapshot;
pub use protection::PurgeSummary;
pub use read::{
    File, HoleQuery, OpenOptions, Preload, PrivateCache, ReadStream, SparseRanges,
    compute_download_concurrency, has_same_content,
};
pub use seeds::SeedResolver;
pub use sequence::Splice;
pub use snapshots::{Difference, RestorationSummary, SQLITE_JOURNAL_SUFFIXES};
pub use write::{
    BackingFile, DirectoryReservation, NameReservation, PERMISSION_BITS, PutItem, PutSource,
    SpooledContent, StoredContent, TreePath, Upload, hash_file, read_attributes,
    repeat_expired_upload,
};
