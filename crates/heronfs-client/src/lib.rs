//! The heronfs client library: open, read, write and list.

mod admin;
mod client;
mod config;
mod driver;
mod error;
mod namespace;
mod progress;
mod read;
pub mod sequence;
mod write;

pub use admin::{FileHealth, FsckSummary, MemberStatus, RecoveryOutcome, RingCrawl};
pub use client::Client;
pub use config::{ClientConfig, DEFAULT_TIMEOUT, Sharing};
pub use error::{Error, ErrorKind, Result};
pub use heronfs_net::Credential;
pub use heronfs_proto::index::{Attributes, Condition, Entry, EntryKind, RemoveMode, VersionId};
pub use heronfs_proto::path::{Name, RemotePath};
pub use heronfs_routing::Group;
pub use namespace::WriteOptions;
pub use progress::ProgressSnapshot;
pub use read::{File, LEASE_DURATION, Lease, OpenOptions, ReadStream};
pub use write::{PutItem, PutSource, StoredContent, Upload};
