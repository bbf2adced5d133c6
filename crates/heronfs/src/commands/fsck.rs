//! `heronfs fsck`

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use heronfs_client::{Client, Error, ErrorKind, FileHealth, FsckSummary, Group};
use heronfs_proto::path::{Name, RemotePath};
use heronfs_proto::{MIN_COPIES, Role};
use serde_json::json;

use super::fsck_outage::{Outage, OutageArguments};
use crate::context::Context;
use crate::output::{Output, escape_text, print_message};
use crate::units::Size;

const MAX_CONCURRENT_PROBES: usize = 128;

#[derive(Args)]
pub struct Arguments {
    /// A file or a directory, as /VOLUME/path [default: every volume that you can read]
    remote: Option<RemotePath>,
    /// List every file, not only those with a chunk below 3 copies
    #[arg(short, long)]
    all: bool,
    #[command(flatten)]
    outage: OutageArguments,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { remote, all, outage } = arguments;
    let client = context.connect().await?;
    let outage = Outage::find_peers(&client, outage).await?;
    let verb = if outage.is_some() { "would be" } else { "are" };
    let mut check = Check {
        output: context.open_output(),
        summary: FsckSummary::default(),
        retained_summary: FsckSummary::default(),
        lists_all: all,
        outage,
        checked_volumes: Vec::new(),
    };
    let mut unavailable_volume_count = 0;
    if let Some(remote) = &remote {
        check.check_tree(&client, remote).await?;
    } else {
        check.check_index(&client, "").await?;
        for name in list_all_volumes(&client).await? {
            let root = RemotePath::from_volume(name);
            let previous_file_count = check.summary.file_count;
            let Err(error) = check.check_tree(&client, &root).await else { continue };
            match error.downcast_ref().map(Error::kind) {
                // A volume whose deletion has begun is empty.
                Some(ErrorKind::NotFound) => {}
                // Only a missing grant is no failure. The root index also refuses a bad credential.
                Some(ErrorKind::PermissionDenied)
                    if check.summary.file_count == previous_file_count =>
                {
                    pin!(client.list_volumes()).try_next().await?;
                }
                Some(ErrorKind::Unavailable) => unavailable_volume_count += 1,
                _ => return Err(error),
            }
            print_message(format_args!("{root} is not checked: {error}"));
        }
    }
    let refusing_index_count = check.report_write_refusals(&client, remote.is_none()).await;
    let affected_index_count = check.outage.as_ref().map_or(0, Outage::count_affected_indexes);
    let lacks_space = check.outage.as_ref().is_some_and(|outage| outage.lacks_space);
    // An index that refuses writes now does so without those peers too.
    let refusal_count = if check.outage.is_some() { refusing_index_count as u64 } else { 0 };
    let problems = [
        (
            check.finish(refusing_index_count)?.unreadable_file_count,
            format!("files {verb} unreadable"),
        ),
        (unavailable_volume_count, "volumes do not answer".to_owned()),
        (affected_index_count, "indexes would be unavailable or read-only".to_owned()),
        (refusal_count, "indexes accept no writes now".to_owned()),
    ];
    let problems = problems.iter().filter(|(count, _)| *count > 0);
    let mut causes = Vec::from_iter(problems.map(|(count, text)| format!("{count} {text}")));
    causes.extend(lacks_space.then(|| {
        format!(
            "writes would fail, because fewer than {MIN_COPIES} remaining peers have free space in \
             a part of the ring"
        )
    }));
    if causes.is_empty() { Ok(()) } else { Err(Error::Unavailable(causes.join(", ")).into()) }
}

/// A root index that has returned to an earlier state lacks the later volumes.
async fn list_all_volumes(client: &Client) -> Result<Vec<Name>, Error> {
    let mut names: Vec<_> = client.list_volumes().map_ok(|it| it.name).try_collect().await?;
    if client.network().identity().role == Role::Admin {
        for name in client.find_unlisted_volumes(&names).await? {
            print_message(format_args!(
                "the root index does not list /{name}; `heronfs volume recover / --force` adds it"
            ));
            names.push(name);
        }
    }
    Ok(names)
}

struct Check {
    output: Output,
    summary: FsckSummary,
    retained_summary: FsckSummary,
    lists_all: bool,
    outage: Option<Outage>,
    checked_volumes: Vec<Name>,
}

impl Check {
    async fn check_tree(&mut self, client: &Client, root: &RemotePath) -> anyhow::Result<()> {
        let is_counted = match &self.outage {
            Some(outage) => outage.build_holder_filter(),
            None => Arc::new(|_: &_| true),
        };
        let mut files = client.check_files_on_holders(root, is_counted.clone());
        while let Some(file) = files.try_next().await? {
            self.summary.add_file(&file);
            if self.lists_all || file.is_at_risk() {
                self.write_file(&file)?;
            }
        }
        // A lost file that was restored from a backup is such a version, so they leave the exit code alone.
        let mut versions = client.check_retained_versions(root, is_counted);
        while let Some(file) = versions.try_next().await? {
            self.retained_summary.add_file(&file);
            if file.is_unreadable() {
                let (version, verb) =
                    (file.entry.version, if self.outage.is_some() { "would be" } else { "is" });
                print_message(format_args!(
                    "retained version {version} of {} {verb} unreadable",
                    file.path
                ));
            }
        }
        self.checked_volumes.push(root.volume.clone());
        self.check_index(client, root.volume.as_str()).await
    }

    /// Prints a warning for each checked index that accepts no writes, and returns their number.
    async fn report_write_refusals(&self, client: &Client, includes_root: bool) -> usize {
        let volumes = self.checked_volumes.iter().map(|name| (name.as_str(), Group::from(name)));
        let groups = includes_root.then_some(("", Group::Root)).into_iter().chain(volumes);
        let mut results = stream::iter(groups)
            .map(async |(name, group)| (name, client.find_write_refusal(group).await))
            .buffered(MAX_CONCURRENT_PROBES);
        let mut refusal_count = 0;
        while let Some((name, refusal)) = results.next().await {
            if let Some(cause) = refusal {
                print_message(format_args!("the index of /{name} accepts no writes: {cause}"));
                refusal_count += 1;
            }
        }
        refusal_count
    }

    async fn check_index(&mut self, client: &Client, volume: &str) -> anyhow::Result<()> {
        let Some(outage) = &mut self.outage else { return Ok(()) };
        outage.check_index(client, volume, &mut self.output, self.lists_all).await
    }

    fn write_file(&mut self, file: &FileHealth) -> anyhow::Result<()> {
        let state = match (file.is_unreadable(), file.is_at_risk()) {
            (true, _) => "unreadable",
            (_, true) => "at-risk",
            _ => "healthy",
        };
        let path = file.path.to_string();
        let record = json!({
            "path": path,
            "state": state,
            "min_copy_count": file.get_min_copy_count(),
            "chunks_by_copy_count": list_buckets(&file.copy_histogram),
        });
        let (histogram, path) = (format_histogram(&file.copy_histogram), escape_text(&path));
        Ok(self.output.write_record(&record, format_args!("{state:10}  {path}: {histogram}"))?)
    }

    fn finish(mut self, refusing_index_count: usize) -> anyhow::Result<FsckSummary> {
        let FsckSummary {
            file_count,
            file_bytes,
            copy_histogram,
            at_risk_file_count,
            unreadable_file_count,
        } = self.summary;
        let retained = &self.retained_summary;
        let mut record = json!({
            "file_count": file_count,
            "size": file_bytes,
            "chunks_by_copy_count": list_buckets(&copy_histogram),
            "at_risk_file_count": at_risk_file_count,
            "unreadable_file_count": unreadable_file_count,
            "refusing_index_count": refusing_index_count,
            "retained_version_count": retained.file_count,
            "at_risk_retained_version_count": retained.at_risk_file_count,
            "unreadable_retained_version_count": retained.unreadable_file_count,
        });
        let mut text = format!(
            "{file_count} files ({}): {}\n\
                 {at_risk_file_count} files below {MIN_COPIES} copies, {unreadable_file_count} unreadable",
            Size(file_bytes),
            format_histogram(&copy_histogram)
        );
        if retained.file_count > 0 {
            text += &format!(
                "\n{} retained versions: {} below {MIN_COPIES} copies, {} unreadable",
                retained.file_count, retained.at_risk_file_count, retained.unreadable_file_count
            );
        }
        self.outage.inspect(|outage| outage.extend_totals(&mut record, &mut text));
        self.output.write_record(&record, text)?;
        self.output.finish()?;
        Ok(self.summary)
    }
}

fn list_buckets(histogram: &[u64]) -> BTreeMap<usize, u64> {
    histogram.iter().copied().enumerate().filter(|(_, chunk_count)| *chunk_count > 0).collect()
}

fn format_histogram(histogram: &[u64]) -> String {
    let format_bucket =
        |(copy_count, chunk_count)| format!("{chunk_count} chunks with {copy_count} copies");
    let buckets = Vec::from_iter(list_buckets(histogram).into_iter().map(format_bucket));
    if buckets.is_empty() { "no chunks".to_owned() } else { buckets.join(", ") }
}
