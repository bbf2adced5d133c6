//! A progress bar on standard error, shown only on a terminal.

use std::io::{self, IsTerminal};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use heronfs_client::Client;
use indicatif::{ProgressBar, ProgressStyle};
use tokio_util::task::AbortOnDropHandle;

const REFRESH_INTERVAL: Duration = Duration::from_millis(100);
const BOUNDED_TEMPLATE: &str =
    "{wide_bar} {bytes}/{total_bytes}  {binary_bytes_per_sec}  ETA {eta}  {msg}";
const UNBOUNDED_TEMPLATE: &str = "{spinner} {bytes}  {binary_bytes_per_sec}  {msg}";

static IS_BAR_VISIBLE: AtomicBool = AtomicBool::new(false);

/// Returns whether a bar occupies the current line of the terminal.
pub fn is_bar_visible() -> bool {
    IS_BAR_VISIBLE.load(Ordering::Relaxed)
}

/// A bar that is erased when it is dropped.
struct VisibleBar(ProgressBar);

impl VisibleBar {
    /// Returns `None` without a terminal, at the cost of one system call.
    fn show(template: &str) -> Option<Self> {
        io::stderr().is_terminal().then(|| {
            IS_BAR_VISIBLE.store(true, Ordering::Relaxed);
            let style = ProgressStyle::with_template(template).expect("the template is valid");
            Self(ProgressBar::new(0).with_style(style))
        })
    }
}

impl Drop for VisibleBar {
    fn drop(&mut self) {
        self.0.finish_and_clear();
        IS_BAR_VISIBLE.store(false, Ordering::Relaxed);
    }
}

/// Shows how many items are done, until it is dropped.
pub struct CountProgress(Option<VisibleBar>);

impl CountProgress {
    /// Starts a bar whose counts are followed by `label`.
    pub fn start(label: &str) -> Self {
        Self(VisibleBar::show(&format!("{{wide_bar}} {{pos}}/{{len}} {label}  ETA {{eta}}")))
    }

    /// Sets both counts.
    pub fn update(&self, done_count: u64, total_count: u64) {
        if let Some(VisibleBar(bar)) = &self.0 {
            bar.set_length(total_count);
            bar.set_position(done_count);
        }
    }
}

/// Shows the bytes that a client has transferred, until it is dropped.
pub struct TransferProgress {
    bar: Option<(AbortOnDropHandle<()>, VisibleBar)>,
    entry_count: Arc<AtomicU64>,
}

impl TransferProgress {
    /// Starts a bar, or a spinner if `total_bytes` is unknown.
    pub fn start(client: &Client, total_bytes: Option<u64>) -> Self {
        let template = if total_bytes.is_some() { BOUNDED_TEMPLATE } else { UNBOUNDED_TEMPLATE };
        let entry_count = Arc::<AtomicU64>::default();
        let bar = VisibleBar::show(template).map(|bar| {
            bar.0.set_length(total_bytes.unwrap_or(0));
            let refresh = refresh_bar(bar.0.clone(), client.clone(), entry_count.clone());
            (AbortOnDropHandle::new(tokio::spawn(refresh)), bar)
        });
        Self { bar, entry_count }
    }

    /// Counts one listed entry of a tree.
    pub fn count_entry(&self) {
        self.entry_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Adds `bytes` to the total, as a tree's files are discovered.
    pub fn add_total_bytes(&self, bytes: u64) {
        if let Some((_, VisibleBar(bar))) = &self.bar {
            bar.inc_length(bytes);
        }
    }
}

async fn refresh_bar(bar: ProgressBar, client: Client, entry_count: Arc<AtomicU64>) {
    let start = client.get_progress();
    let mut interval = tokio::time::interval(REFRESH_INTERVAL);
    while !bar.is_finished() {
        interval.tick().await;
        let snapshot = client.get_progress();
        let uploaded_bytes = snapshot.uploaded_bytes - start.uploaded_bytes;
        bar.set_position(uploaded_bytes.max(snapshot.downloaded_bytes - start.downloaded_bytes));
        bar.set_message(match entry_count.load(Ordering::Relaxed) {
            0 => format!("{} peers", snapshot.peer_count),
            count => format!("{count} entries  {} peers", snapshot.peer_count),
        });
    }
}
