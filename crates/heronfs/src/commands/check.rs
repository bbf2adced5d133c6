//! `heronfs check`

use anyhow::{Context as _, ensure};
use futures::StreamExt;
use heronfs_client::{Client, CopyCounter, Error, has_same_content};
use serde_json::json;
use tokio::sync::Semaphore;

use super::sync::TreeArguments;
use crate::context::Context;
use crate::exit::UsageError;
use crate::output::escape_text;
use crate::transfer::{
    ItemOutcome, TransferSummary, compute_concurrency, isolate_unavailable_file,
};
use crate::tree::{
    Location, Node, Pair, REMOTE_PREFIX, Root, WalkOptions, compare_content, stream_pairs,
};

/// This many files wait for the count of their copies for each that is open, so the counts fill batches.
const PENDING_FILE_FACTOR: usize = 8;

/// The index has the hashes of a file also after its chunks are lost.
async fn require_copies(counter: &CopyCounter, nodes: [&Node; 2]) -> Result<(), Error> {
    let mut entries = Vec::from_iter(nodes.into_iter().filter_map(|node| node.entry.as_deref()));
    entries.dedup_by(|left, right| left.blobs == right.blobs && has_same_content(left, right));
    for entry in entries.into_iter().filter(|entry| entry.is_file() && entry.size > 0) {
        if !counter.has_live_copy(entry).await? {
            return Err(Error::Unavailable("a chunk has no live copy".to_owned()));
        }
    }
    Ok(())
}

/// Returns the name of the difference of `pair`, if it has one.
async fn find_difference(
    client: &Client,
    counter: &CopyCounter,
    file_permits: &Semaphore,
    roots: [&Root; 2],
    pair: &Pair,
) -> anyhow::Result<Option<&'static str>> {
    let (Some(source), Some(destination)) = (&pair.source, &pair.destination) else {
        return Ok(Some(if pair.source.is_some() { "missing" } else { "extra" }));
    };
    let compare_files = async {
        let permit = file_permits.acquire().await;
        let is_equal = compare_content(client, roots, &pair.key, [source, destination]).await?;
        drop(permit);
        if is_equal {
            require_copies(counter, [source, destination]).await?;
        }
        anyhow::Ok(is_equal)
    };
    match compare_files.await {
        Ok(is_equal) => Ok((!is_equal).then_some("differs")),
        Err(error) => {
            let probe = async {
                for root in roots {
                    if let Root::Remote(path, _) = root {
                        client.stat(path).await?;
                    }
                }
                Ok(())
            };
            let error = isolate_unavailable_file(error, probe).await;
            Err(error).with_context(|| format!("cannot compare {}", pair.key))
        }
    }
}

pub async fn run(arguments: TreeArguments, context: &Context) -> anyhow::Result<()> {
    let TreeArguments { source, destination, exclude } = arguments;
    ensure!(
        [&source, &destination].iter().any(|it| matches!(it, Location::Remote(_))),
        UsageError(format!("SOURCE or DESTINATION must be remote, as {REMOTE_PREFIX}/VOLUME/path"))
    );
    let client = &context.connect().await?;
    client.expect_single_pass();
    let roots = [&source.open_tree(client).await?, &destination.open_tree(client).await?];
    let counter = &client.create_copy_counter().await;
    let file_permits = &Semaphore::new(compute_concurrency());
    let options = WalkOptions { excluded: exclude.into(), includes_extra_entries: true };
    let (pairs, walk) = stream_pairs(client, roots[0].clone(), Some(roots[1].clone()), options);
    let differences = pairs.map(async |pair| {
        let pair = pair?;
        anyhow::Ok((find_difference(client, counter, file_permits, roots, &pair).await?, pair.key))
    });
    let (mut output, mut difference_count) = (context.open_output(), 0u64);
    let differences = differences.buffered(PENDING_FILE_FACTOR * compute_concurrency());
    let outcomes = differences.map(|result| match result? {
        (None, key) if !key.is_directory() => Ok(ItemOutcome::Skipped),
        (None, _) => Ok(ItemOutcome::Directory),
        (Some(difference), key) => {
            difference_count += 1;
            let record = json!({"difference": difference, "path": key.to_string()});
            output.write_record(&record, escape_text(&format!("{difference:7} {key}")))?;
            Ok(ItemOutcome::Directory)
        }
    });
    let summary = TransferSummary::collect(outcomes).await?;
    walk.await??;
    let TransferSummary { skipped_count: identical_count, failed_count, .. } = summary;
    output.write_record(
        &json!({
            "identical_count": identical_count,
            "difference_count": difference_count,
            "failed_count": failed_count,
        }),
        format_args!(
            "{identical_count} identical files, {difference_count} differences, {failed_count} failed"
        ),
    )?;
    output.finish()?;
    summary.into_result()?;
    ensure!(difference_count == 0, "{destination} differs from {source}");
    Ok(())
}
