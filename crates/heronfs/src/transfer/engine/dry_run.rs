//! Prints the jobs of a pass instead of running them.

use std::io;
use std::sync::Arc;

use anyhow::Context as _;
use futures::StreamExt;
use futures::stream::LocalBoxStream;
use heronfs_client::{Client, Error};
use heronfs_proto::index::IndexError;
use serde_json::json;

use super::download::{has_local_attributes, read_umask};
use super::{Action, Endpoints, Job, Outcomes, Target};
use crate::output::{Output, escape_text};
use crate::progress::TransferProgress;
use crate::transfer::{ItemOutcome, compute_concurrency};
use crate::tree::{Location, Node, Pair, Root, compare_content};

pub struct DryRun {
    client: Client,
    source: Root,
    destination: Option<Root>,
    umask: u32,
    is_json: bool,
}

fn is_missing(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Index(IndexError::NotFound(_))))
        || error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::NotFound)
}

impl DryRun {
    pub async fn open(
        client: &Client,
        source: Root,
        destination: Location,
        is_json: bool,
    ) -> anyhow::Result<Endpoints> {
        let destination = match destination.open_tree(client).await {
            Err(error) if is_missing(&error) => None,
            result => Some(result?),
        };
        let target = Self {
            client: client.clone(),
            source: source.clone(),
            destination: destination.clone(),
            umask: read_umask(),
            is_json,
        };
        Ok(Endpoints { source, destination, target: Arc::new(target) })
    }

    /// Returns the name of the change that `job` would make.
    async fn describe_job(&self, Job { action, pair }: &Job) -> anyhow::Result<Option<&str>> {
        Ok(match (action, &pair.source, pair.destination.as_ref().zip(self.destination.as_ref())) {
            (Action::SyncDirectory | Action::FinishDirectory { .. }, ..) => None,
            (_, None, _) => Some("remove"),
            (_, _, None) => Some("create"),
            (Action::Compare, Some(source), Some((destination, root))) => {
                let (roots, nodes) = ([&self.source, root], [source, destination]);
                let result = compare_content(&self.client, roots, &pair.key, nodes).await;
                match result.with_context(|| format!("cannot compare {}", pair.key))? {
                    true => (!self.has_attributes(source, destination)).then_some("update"),
                    false => Some("replace"),
                }
            }
            (Action::SetAttributes, ..) => Some("update"),
            _ => Some("replace"),
        })
    }

    fn print_change(&self, action: &str, pair: &Pair) -> anyhow::Result<()> {
        let size = pair.source.as_ref().or(pair.destination.as_ref()).map(|it| it.state.size);
        let size = size.filter(|_| !pair.key.is_directory()).unwrap_or(0);
        let record = json!({"action": action, "path": pair.key.to_string(), "size": size});
        let mut output = Output::open(self.is_json);
        output.write_record(&record, escape_text(&format!("{action:7} {}", pair.key)))?;
        Ok(output.finish()?)
    }
}

impl Target for DryRun {
    fn has_attributes(&self, source: &Node, destination: &Node) -> bool {
        match destination.entry {
            Some(_) => super::upload::has_remote_attributes(source, destination),
            None => has_local_attributes(source, destination, self.umask),
        }
    }

    fn prepare_directory(&self, pair: &Pair) -> bool {
        pair.destination.is_none() && !pair.key.is_root()
    }

    fn run_jobs<'a>(
        &'a self,
        jobs: LocalBoxStream<'a, Job>,
        _: &'a TransferProgress,
    ) -> Outcomes<'a> {
        let changes = jobs.map(async |job| (self.describe_job(&job).await, job.pair));
        let outcomes = changes.buffered(compute_concurrency()).map(|(action, pair)| {
            action?.map(|action| self.print_change(action, &pair)).transpose()?;
            Ok(ItemOutcome::Directory)
        });
        outcomes.boxed_local()
    }
}
