//! Transfers between local files and remote ones, for `put`, `get` and `sync`.

mod command_output;
mod download;
mod engine;
mod parallel_copy;
mod replacement;
mod summary;

pub use command_output::store_command_output;
pub use download::{copy_content, download_file, write_blocks};
pub use engine::{Direction, TransferOptions, TreeTransfer};
pub use heronfs_client::compute_download_concurrency as compute_concurrency;
pub use heronfs_client::local_output::{Destination, LocalDirectory, get_parent};
pub use replacement::follow_replacements;
pub use summary::{ItemOutcome, SizeLimit, TransferSummary, isolate_unavailable_file};
