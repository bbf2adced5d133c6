//! `heronfs inspect`

use std::path::PathBuf;

use anyhow::ensure;
use clap::Args;
use heronfs_store::StoreError;
use serde_json::json;

use crate::context::Context;
use crate::output::print_message;

#[derive(Args)]
pub struct Arguments {
    /// A peer's data directory; the peer may be running
    data_dir: PathBuf,
    /// Re-hash every chunk; omit the corrupt ones and exit 1 if there are any
    #[arg(long)]
    verify: bool,
}

pub fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let (mut chunks, mut unreadable_count) = (heronfs_store::inspect(&arguments.data_dir)?, 0);
    for directory in heronfs_peer::list_storage_directories(&arguments.data_dir)? {
        match heronfs_store::inspect(&directory) {
            Ok(more_chunks) => chunks.extend(more_chunks),
            Err(error) => {
                print_message(error);
                unreadable_count += 1;
            }
        }
    }
    chunks.sort_by_key(|chunk| chunk.chunk_id);
    if chunks.is_empty() && !arguments.data_dir.join("identity").exists() {
        print_message(format_args!("warning: no peer has used {}", arguments.data_dir.display()));
    }
    let mut output = context.open_output();
    let mut corrupt_count = 0;
    for chunk in chunks {
        match if arguments.verify { chunk.verify() } else { Ok(()) } {
            Ok(()) => {
                let record = json!({
                    "chunk": chunk.chunk_id.to_string(),
                    "blob": chunk.chunk_id.blob_id.to_string(),
                    "index": chunk.chunk_id.index,
                    "size": chunk.length,
                    "file": chunk.path.to_string_lossy(),
                });
                output.write_record(&record, chunk.chunk_id)?;
            }
            // The running peer deleted it after the listing.
            Err(StoreError::NotFound(_)) => {}
            Err(error) => {
                print_message(error);
                corrupt_count += 1;
            }
        }
    }
    output.finish()?;
    ensure!(corrupt_count == 0, "{corrupt_count} chunks are corrupt or unreadable");
    ensure!(
        unreadable_count == 0 || !arguments.verify,
        "{unreadable_count} storage directories are unreadable"
    );
    Ok(())
}
