//! The S3 endpoint of heronfs. Buckets are volumes, and keys are paths within them.
//!
//! The endpoint holds no state. Each access key has its own [`Client`], so the index applies the
//! grants of that client's credential.

mod adapter;
mod buckets;
mod checksum;
mod chunk_budget;
mod conditional_write;
mod conditions;
mod connections;
mod copy;
mod directories;
mod error;
mod features;
mod gateway;
mod guard;
mod interim_response;
mod keep_alive;
mod listing;
mod multipart;
mod object;
mod read;
mod request_body;
mod server;
mod write;
mod write_order;
mod xml;

use heronfs_client::Client;

pub use crate::server::{Server, TlsError, load_tls_config};

/// An S3 key pair, and the client that serves the requests that it signs.
pub struct Account {
    /// The access key ID.
    pub access_key: String,
    /// The secret access key.
    pub secret_key: String,
    /// The client.
    pub client: Client,
}
