//! `heronfs cat`

use std::fs::File;
use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;

use bytes::Bytes;
use clap::Args;
use heronfs_client::{OpenOptions, ReadStream};
use heronfs_memory::PipeWriter;
use heronfs_proto::index::VersionId;
use heronfs_proto::path::RemotePath;
use tokio::runtime::Handle;

use super::cache::StatisticsOption;
use crate::context::Context;
use crate::output::OutputError;
use crate::progress::TransferProgress;
use crate::transfer::write_blocks;
use crate::units::Size;

/// The default pipe buffer of 64 KiB limits the rate to a third of what this size gives.
const PIPE_BYTES: usize = 1 << 20;

#[derive(Args)]
pub struct Arguments {
    /// The file, as /VOLUME/path
    remote: RemotePath,
    /// Start at this byte
    #[arg(long, value_name = "N", default_value = "0")]
    offset: Size,
    /// Write at most this many bytes [default: up to the end]
    #[arg(long, value_name = "N")]
    length: Option<Size>,
    /// Read this current or retained version
    #[arg(long, value_name = "V")]
    version: Option<VersionId>,
    #[command(flatten)]
    statistics: StatisticsOption,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { remote, offset: Size(offset), length, version, statistics } = arguments;
    let range = offset..length.map_or(u64::MAX, |length| offset.saturating_add(length.0));
    let client = context.connect().await?;
    client.expect_single_pass();
    client.set_worker_factory(super::start_workers);
    let _report = statistics.start_report(&client, context);
    // `Stdout` would search every block for a line end.
    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    // This fails unless the output is a pipe, and the default size still works.
    let _ = rustix::pipe::fcntl_setpipe_size(&output, PIPE_BYTES);
    let is_pipe = output.metadata()?.file_type().is_fifo();
    let stream = client.read(&remote, OpenOptions { version, range: range.clone() }).await?;
    let total_bytes = range.end.min(stream.entry().size).saturating_sub(range.start);
    // In a pipeline, a bar would overwrite the output of a later command.
    let _progress = (!is_pipe && !output.is_terminal())
        .then(|| TransferProgress::start(&client, Some(total_bytes)));
    if total_bytes <= PIPE_BYTES as u64 {
        return copy_stream(stream, |blocks| write_blocks(&output, blocks)).await;
    }
    let copy = async move {
        if !is_pipe {
            return copy_stream(stream, |blocks| write_blocks(&output, blocks)).await;
        }
        let mut pipe = PipeWriter::new(output);
        copy_stream(stream, |blocks| pipe.write_blocks(blocks)).await
    };
    // A write to a full pipe blocks, and this thread has the connections that renew the lease.
    let runtime = Handle::current();
    tokio::task::spawn_blocking(move || runtime.block_on(copy)).await?
}

async fn copy_stream(
    mut stream: ReadStream,
    mut write: impl FnMut(&[Bytes]) -> io::Result<()>,
) -> anyhow::Result<()> {
    loop {
        let blocks = stream.next_batch().await?;
        if blocks.is_empty() {
            return Ok(());
        }
        write(&blocks).map_err(OutputError::from)?;
    }
}
