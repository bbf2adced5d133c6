//! Clients that send random requests through one interface each, and record the responses.

mod catalog;
mod cli;
mod daemon;
mod generator;
mod library;
mod mount;
mod s3;

use std::time::Duration;

pub(crate) use catalog::{Catalog, Directory};
pub(crate) use cli::{CliClient, parse_listing};
pub(crate) use daemon::Daemon;
pub(crate) use generator::Generator;
use heronfs_check::history::{Interface, Request, Response};
pub(crate) use library::LibraryClient;
pub(crate) use mount::MountClient;
pub(crate) use s3::S3Client;

/// One interface to the file system.
pub(crate) trait Client: Send {
    fn interface(&self) -> Interface;

    /// Sends `request`. A condition on a content follows the `Stat` that found it, and a
    /// `ReadHandle` names a content from [`Self::list_handles`]. Only the command line can
    /// apply `timeout`.
    fn execute(
        &mut self,
        directory: &Directory,
        request: Request,
        timeout: Option<Duration>,
    ) -> anyhow::Result<Response>;

    /// Returns the directory and the content of each open descriptor.
    fn list_handles(&self) -> Vec<(Directory, u64)> {
        Vec::new()
    }
}
