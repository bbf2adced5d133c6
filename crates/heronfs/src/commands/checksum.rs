//! `heronfs checksum`

use anyhow::{Context as _, bail, ensure};
use clap::Args;
use futures::StreamExt;
use heronfs_proto::Hash;
use heronfs_proto::path::{PathError, RemotePath};
use serde_json::json;

use crate::context::Context;
use crate::exit::UsageError;
use crate::output::{Output, OutputError, escape_text, print_message};
use crate::transfer::{
    ItemOutcome, TransferSummary, compute_concurrency, follow_replacements,
    isolate_unavailable_file,
};
use crate::tree::{REMOTE_PREFIX, Root, WalkOptions, hash_remote_file, stream_pairs};

#[derive(Args)]
pub struct Arguments {
    /// A file or a directory, as /VOLUME/path
    #[arg(value_parser = parse_remote)]
    remote: RemotePath,
    /// Print every file below the directory REMOTE, with its path from there
    #[arg(short, long, short_alias = 'R')]
    recursive: bool,
}

fn parse_remote(text: &str) -> Result<RemotePath, PathError> {
    text.strip_prefix(REMOTE_PREFIX).unwrap_or(text).parse()
}

/// Formats a line that `b3sum --check` accepts.
fn format_line(hash: Hash, path: &str) -> String {
    // `b3sum` reads its standard input for "-".
    let path = if path == "-" { "./-" } else { path };
    let mut escaped = path.replace('\\', r"\\").replace('\n', r"\n");
    // Older releases of `b3sum` refuse this escape, and newer ones need it only at the end of a line.
    if let Some(start) = escaped.strip_suffix('\r') {
        escaped = format!(r"{start}\r");
    }
    format!("{}{hash}  {escaped}", if escaped == path { "" } else { "\\" })
}

fn write_line(output: &mut Output, hash: Hash, path: &str) -> Result<(), OutputError> {
    if path.contains(char::REPLACEMENT_CHARACTER) {
        let message = format!("warning: b3sum cannot check {path}, because its name has U+FFFD");
        print_message(escape_text(&message));
    }
    output.write_record(&json!({"path": path, "blake3": hash.to_string()}), format_line(hash, path))
}

pub async fn run(
    Arguments { remote, recursive }: Arguments,
    context: &Context,
) -> anyhow::Result<()> {
    let client = &context.connect().await?;
    client.expect_single_pass();
    let hash_file = async |path: &RemotePath, entry| {
        let compute_hash = async |entry: &_| hash_remote_file(client, path, entry).await;
        match follow_replacements(client, path, entry, false, compute_hash).await {
            Ok((_, hash)) => Ok(hash),
            Err(error) => Err(isolate_unavailable_file(error, client.stat(&remote)).await)
                .with_context(|| format!("cannot read {path}")),
        }
    };
    let (entry, mut output) = (client.stat(&remote).await?, context.open_output());
    if entry.is_file() {
        let name = remote.path.file_name().unwrap_or_default();
        write_line(&mut output, hash_file(&remote, entry).await?, name)?;
        return Ok(output.finish()?);
    }
    if !entry.is_directory() {
        bail!(UsageError(format!("{remote} is a symbolic link")));
    }
    ensure!(recursive, UsageError(format!("{remote} is a directory; use checksum -r")));
    let root = Root::Remote(remote.clone(), entry.into());
    let (pairs, walk) = stream_pairs(client, root, None, WalkOptions::default());
    let lines = pairs.map(async |pair| {
        let pair = pair?;
        let entry = pair.source.and_then(|node| node.entry).filter(|entry| entry.is_file());
        let Some(entry) = entry else { return anyhow::Ok(None) };
        Ok(Some((hash_file(&remote.join(pair.key.to_text()?)?, *entry).await?, pair.key)))
    });
    let outcomes = lines.buffered(compute_concurrency()).map(|line| {
        if let Some((hash, key)) = line? {
            write_line(&mut output, hash, key.to_text()?)?;
        }
        Ok(ItemOutcome::Skipped)
    });
    let summary = TransferSummary::collect(outcomes).await?;
    walk.await??;
    output.finish()?;
    summary.into_result()
}
