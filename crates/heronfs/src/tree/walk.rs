//! Merges the listings of two trees, so that the memory does not depend on their sizes.

use std::iter;

use anyhow::{Context as _, anyhow, bail};
use futures::{Stream, StreamExt, stream};
use heronfs_client::Client;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use super::local_listing::LocalListing;
use super::remote_listing::{MoveDetector, RemoteListing};
use super::{EntryKey, Listing, Location, Node, Pair, PatternSet, Root};

/// [`stream_pairs`] sends this many pairs at once.
const BATCH_LENGTH: usize = 256;

/// Which entries a walk yields.
#[derive(Clone, Default)]
pub struct WalkOptions {
    /// These entries and their descendants are omitted from both trees.
    pub excluded: PatternSet,
    /// Whether it also yields the entries that only the destination has.
    pub includes_extra_entries: bool,
}

/// What a walk finds at one key.
pub enum Step {
    /// The entries.
    Pair(Pair),
    /// The entry and its descendants are excluded.
    Excluded(EntryKey),
    /// The source's entry was removed or renamed during the walk. Its descendants are omitted.
    Vanished(EntryKey),
    /// An entry is unreadable in one tree. It and its descendants are omitted from both.
    Failure(anyhow::Error),
}

struct Side {
    location: Location,
    listing: Box<dyn Listing>,
}

impl Side {
    fn open(client: &Client, root: &Root) -> anyhow::Result<Self> {
        let listing: Box<dyn Listing> = match root {
            Root::Local(path, directory) => Box::new(
                LocalListing::open(directory.clone())
                    .with_context(|| format!("cannot read {}", path.display()))?,
            ),
            Root::Remote(path, _) => Box::new(RemoteListing::new(client.clone(), path.clone())),
        };
        Ok(Self { location: root.get_location(), listing })
    }

    fn take_node(&mut self, key: &EntryKey) -> anyhow::Result<Option<Node>> {
        let result = self.listing.take_node();
        result.with_context(|| format!("cannot read {}", self.location.describe_path(key)))
    }
}

/// The entries below two roots, in the order of their keys. It blocks, and needs a runtime.
pub struct TreeWalk {
    source: Side,
    destination: Option<Side>,
    options: WalkOptions,
}

impl TreeWalk {
    /// Starts the walk. Without `destination`, that tree is empty.
    pub fn open(
        client: &Client,
        source: &Root,
        destination: Option<&Root>,
        options: WalkOptions,
    ) -> anyhow::Result<Self> {
        let source = Side::open(client, source)?;
        let destination = destination.map(|root| Side::open(client, root)).transpose()?;
        Ok(Self { source, destination, options })
    }

    /// Returns the next step. After an error the rest of the trees is unknown.
    pub fn take_step(&mut self) -> anyhow::Result<Option<Step>> {
        loop {
            let source_key = self.source.listing.peek_key()?;
            let destination_key = match (&mut self.destination, source_key) {
                (Some(side), _) if self.options.includes_extra_entries => {
                    side.listing.peek_key()?
                }
                (Some(side), Some(key)) => {
                    side.listing.seek(key);
                    side.listing.peek_key()?
                }
                _ => None,
            };
            let Some(key) = source_key.into_iter().chain(destination_key).min().cloned() else {
                return Ok(None);
            };
            let is_present = [source_key, destination_key].map(|it| it == Some(&key));
            let step = match self.options.excluded.find_match(&key) {
                Some(_) => Some(Step::Excluded(key.clone())),
                None => {
                    self.read_pair(&key, is_present).unwrap_or_else(|it| Some(Step::Failure(it)))
                }
            };
            if !matches!(step, Some(Step::Pair(_))) {
                self.skip_entry(&key);
            }
            if step.is_some() {
                return Ok(step);
            }
        }
    }

    fn read_pair(
        &mut self,
        key: &EntryKey,
        [is_in_source, is_in_destination]: [bool; 2],
    ) -> anyhow::Result<Option<Step>> {
        let source = if is_in_source { self.source.take_node(key)? } else { None };
        if is_in_source && source.is_none() {
            return Ok(Some(Step::Vanished(key.clone())));
        }
        let side = self.destination.as_mut().filter(|_| is_in_destination);
        let destination = side.map(|side| side.take_node(key)).transpose()?.flatten();
        let exists = source.is_some() || destination.is_some();
        Ok(exists.then(|| Step::Pair(Pair { key: key.clone(), source, destination })))
    }

    /// Moves both trees past `key` and its descendants.
    pub fn skip_entry(&mut self, key: &EntryKey) {
        let end = match key.is_directory() {
            true => key.build_subtree_end(),
            false => EntryKey([&key.0[..], &[1]].concat()),
        };
        for side in [Some(&mut self.source), self.destination.as_mut()].into_iter().flatten() {
            side.listing.seek(&end);
        }
    }

    /// Returns whether the destination has a directory at the path of the file `key`, or the reverse.
    /// `key` is that of the latest step.
    pub fn has_type_conflict(&mut self, key: &EntryKey) -> anyhow::Result<bool> {
        let other_key = key.toggle_type();
        let side = self.destination.as_mut();
        let side = side.filter(|_| self.options.excluded.find_match(&other_key).is_none());
        side.map_or(Ok(false), |side| side.listing.contains_key(&other_key))
    }
}

/// Walks the trees on a blocking thread. The stream is complete only if the task returns `Ok`.
pub fn stream_pairs(
    client: &Client,
    source: Root,
    destination: Option<Root>,
    options: WalkOptions,
) -> (impl Stream<Item = anyhow::Result<Pair>>, JoinHandle<anyhow::Result<()>>) {
    let ((sender, mut batches), client) = (mpsc::channel(4), client.clone());
    let task = spawn_blocking(move || {
        let (runtime, mut move_detectors) = (Handle::current(), Vec::new());
        for root in iter::once(&source).chain(&destination) {
            if let Root::Remote(path, _) = root {
                move_detectors.push(runtime.block_on(MoveDetector::start(&client, path))?);
            }
        }
        let mut walk = TreeWalk::open(&client, &source, destination.as_ref(), options)?;
        let convert_step = |step| match step {
            Step::Pair(pair) => Some(Ok(pair)),
            Step::Excluded(_) => None,
            Step::Vanished(key) => {
                Some(Err(anyhow!("{} has vanished", source.get_location().describe_path(&key))))
            }
            Step::Failure(error) => Some(Err(error)),
        };
        loop {
            let steps = iter::from_fn(|| walk.take_step().transpose());
            let pairs = steps.filter_map(|step| step.map(convert_step).transpose());
            let batch: Vec<_> = pairs.take(BATCH_LENGTH).collect::<Result<_, _>>()?;
            if batch.is_empty() || sender.blocking_send(batch).is_err() {
                break;
            }
        }
        for detector in move_detectors {
            if let Some(path) = runtime.block_on(detector.find_move())? {
                bail!("{path} was moved during the listing, which may lack it; repeat the command");
            }
        }
        Ok(())
    });
    (stream::poll_fn(move |context| batches.poll_recv(context)).flat_map(stream::iter), task)
}
