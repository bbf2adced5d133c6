//! `heronfs init`

use std::path::PathBuf;

use clap::{Args, value_parser};
use heronfs_client::Error;
use heronfs_proto::index::IndexError;
use heronfs_proto::{ChunkSize, ClusterParameters, MAX_COPIES, MIN_COPIES};
use serde_json::json;

use crate::context::Context;
use crate::units::parse_chunk_size;

#[derive(Args)]
pub struct Arguments {
    /// Directory for admin.pem and peer.pem
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Size of a chunk: a power of two from 64KiB to 16MiB
    #[arg(long, value_name = "SIZE", default_value = "4MiB", value_parser = parse_chunk_size)]
    chunk_size: ChunkSize,
    /// Number of copies written, from 3 to 6
    #[arg(long, value_name = "N", default_value_t = MAX_COPIES)]
    #[arg(value_parser = value_parser!(u8).range(i64::from(MIN_COPIES)..=i64::from(MAX_COPIES)))]
    target_copies: u8,
}

pub fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { directory, chunk_size, target_copies } = arguments;
    let (admin_path, peer_path) = (directory.join("admin.pem"), directory.join("peer.pem"));
    if let Some(path) = [&admin_path, &peer_path].into_iter().find(|path| path.exists()) {
        return Err(Error::from(IndexError::AlreadyExists(path.display().to_string())).into());
    }
    heronfs_store::create_private_directory(&directory)?;
    let cluster = heronfs_net::create_cluster(ClusterParameters { chunk_size, target_copies })?;
    cluster.peer.save(&peer_path)?;
    cluster.admin.save(&admin_path)?;
    let (admin_path, peer_path) = (admin_path.to_string_lossy(), peer_path.to_string_lossy());
    Ok(context.print_record(
        &json!({"admin_credential": admin_path, "peer_credential": peer_path}),
        format_args!(
            "Wrote {admin_path}: it holds the cluster's CA key, so keep it private and back it up.\n\
             Wrote {peer_path}: copy it to the seeds; other machines run `heronfs enroll`."
        ),
    )?)
}
