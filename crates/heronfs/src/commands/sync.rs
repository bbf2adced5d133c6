//! `heronfs sync`

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use clap::Args;
use clap::builder::{OsStringValueParser, TypedValueParser};
use heronfs_client::{Error, ErrorKind};
use serde_json::json;

use crate::context::Context;
use crate::exit::UsageError;
use crate::output::{OutputError, escape_text, print_message};
use crate::signals::run_until_stopped;
use crate::transfer::{Direction, TransferOptions, TransferSummary, TreeTransfer};
use crate::tree::{Location, Pattern, REMOTE_PREFIX};
use crate::units::TimeSpan;

const DEFAULT_WATCH_MIN_AGE: Duration = Duration::from_secs(30);
/// After a pass without a change, `--watch` pauses for this multiple of its duration.
const IDLE_PAUSE_FACTOR: u32 = 4;
const MIN_PAUSE: Duration = Duration::from_secs(1);
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// The arguments that `sync` and `check` share.
#[derive(Args)]
pub struct TreeArguments {
    /// A local directory, or a remote one as heronfs:/VOLUME/path
    #[arg(value_parser = OsStringValueParser::new().try_map(Location::parse))]
    pub source: Location,
    /// The copy of SOURCE, in the same forms
    #[arg(value_parser = OsStringValueParser::new().try_map(Location::parse))]
    pub destination: Location,
    /// Ignore the entries with this name, or with this path from the root if it has a /; repeatable
    #[arg(long, value_name = "GLOB")]
    pub exclude: Vec<Pattern>,
}

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    trees: TreeArguments,
    /// Compare the content of files that have the same size and modification time too
    #[arg(long)]
    checksum: bool,
    /// Repeat until a signal arrives, also through outages, and transfer no file that is still growing
    #[arg(long, conflicts_with = "dry_run")]
    watch: bool,
    /// Defer files that were modified within this time or are open for writing [default with --watch: 30s]
    #[arg(long, value_name = "DURATION")]
    min_age: Option<TimeSpan>,
    /// Transfer these files, such as completion markers, only after all that precede them; repeatable
    #[arg(long, value_name = "GLOB")]
    last: Vec<Pattern>,
    /// Remove the entries that SOURCE lacks, unless an entry has failed or SOURCE looks unmounted
    #[arg(long)]
    delete: bool,
    /// List the changes, and make none
    #[arg(long)]
    dry_run: bool,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { trees, checksum, watch, min_age, last, delete, dry_run } = arguments;
    let (direction, local, remote) = match (trees.source, trees.destination) {
        (Location::Local(local), Location::Remote(remote)) => (Direction::Upload, local, remote),
        (Location::Remote(remote), Location::Local(local)) => (Direction::Download, local, remote),
        _ => bail!(UsageError(format!(
            "exactly one of SOURCE and DESTINATION must be remote, as {REMOTE_PREFIX}/VOLUME/path"
        ))),
    };
    ensure!(
        !last.iter().any(|pattern| pattern.requires_directory),
        UsageError("--last selects files, so its pattern cannot end with /".into())
    );
    let default_min_age = if watch { DEFAULT_WATCH_MIN_AGE } else { Duration::ZERO };
    let options = TransferOptions {
        compares_content: checksum,
        excluded: trees.exclude.into(),
        markers: last.into(),
        min_age: min_age.map_or(default_min_age, |span| span.0),
        is_watching: watch,
        removes_extra_entries: delete,
        dry_run_as_json: dry_run.then_some(context.is_json),
    };
    let client = match watch {
        true => context.connect_daemon(&context.load_credential()?).await?,
        false => context.connect().await?,
    };
    client.expect_single_pass();
    let transfer = TreeTransfer::new(&client, direction, local, remote).with_options(options)?;
    if watch {
        return run_until_stopped(watch_tree(transfer, context)).await;
    }
    let summary = run_until_stopped(transfer.run_to_end()).await?;
    if !dry_run {
        print_totals(&summary, context)?;
    }
    summary.into_result()
}

fn print_totals(summary: &TransferSummary, context: &Context) -> Result<(), OutputError> {
    let TransferSummary { removed_count, deferred_count, .. } = summary;
    let record = json!({"removed_count": removed_count, "deferred_count": deferred_count});
    let suffix = format!(", {removed_count} removed, {deferred_count} deferred");
    summary.print_totals(context, record, &suffix)
}

fn is_outage(error: &anyhow::Error) -> bool {
    use ErrorKind::{NoSpace, OutcomeUnknown, QuotaExceeded, Unavailable};
    let kind = error.downcast_ref().map(Error::kind);
    matches!(kind, Some(Unavailable | NoSpace | OutcomeUnknown | QuotaExceeded))
}

/// Ends only if its first pass shows that the arguments are wrong.
async fn watch_tree(mut transfer: TreeTransfer, context: &Context) -> anyhow::Result<()> {
    let (mut summary, mut printed_notices) = (TransferSummary::default(), BTreeSet::new());
    let mut has_started = false;
    loop {
        summary.restart(None);
        let start = Instant::now();
        let result = transfer.run_pass(&mut summary).await;
        let has_changes = summary.written_count + summary.removed_count > 0;
        if has_changes {
            // The transfer continues without a standard output.
            let _ = print_totals(&summary, context);
        }
        let is_idle = result.is_ok() && !has_changes;
        match result {
            Ok(notices) => {
                let new_notices = notices.iter().filter(|it| !printed_notices.contains(*it));
                new_notices.for_each(|notice| print_message(escape_text(notice)));
                printed_notices = BTreeSet::from_iter(notices);
                summary.restart(None);
            }
            Err(error) if !has_started && !is_outage(&error) => return Err(error),
            Err(error) => summary.restart(Some(error.context("repeating the pass"))),
        }
        has_started = true;
        let pause = if is_idle { start.elapsed() * IDLE_PAUSE_FACTOR } else { MIN_PAUSE };
        tokio::time::sleep(pause.clamp(MIN_PAUSE, MAX_PAUSE)).await;
    }
}
