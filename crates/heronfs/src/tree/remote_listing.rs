//! The recursive listing of a remote tree. It keeps one page, and fetches the next one meanwhile.

use std::collections::VecDeque;
use std::time::Duration;
use std::{io, mem};

use anyhow::Context as _;
use heronfs_client::{Client, Error, ErrorKind};
use heronfs_proto::index::{Entry, IndexError, ListedEntry, RenameRecord, UnixTime};
use heronfs_proto::path::{RemotePath, VolumePath};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::{EntryKey, Listing, Node};

/// The allowance for the difference between the clocks of this host and of the index.
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(300);

/// Returns the retained renames within `root` that may be later than `start_time` of this host.
pub async fn list_recent_renames(
    client: &Client,
    root: &RemotePath,
    start_time: UnixTime,
) -> Result<Vec<RenameRecord>, Error> {
    let since = UnixTime(start_time.0.saturating_sub(MAX_CLOCK_OFFSET.as_nanos() as i64));
    let mut renames = client.list_renames(&root.volume, since).await?;
    let is_within = |path: &VolumePath| path.strip_prefix(&root.path).is_some();
    renames.retain(|it| is_within(&it.source) && is_within(&it.destination));
    Ok(renames)
}

/// The cursor of a listing is a path, so it misses an entry that is moved behind it. This detects that.
pub struct MoveDetector<'a> {
    client: &'a Client,
    root: &'a RemotePath,
    start_time: UnixTime,
    last_rename: Option<RenameRecord>,
}

impl<'a> MoveDetector<'a> {
    /// Precedes the listing of `root`.
    pub async fn start(client: &'a Client, root: &'a RemotePath) -> Result<Self, Error> {
        let start_time = UnixTime::now();
        let last_rename = list_recent_renames(client, root, start_time).await?.pop();
        Ok(Self { client, root, start_time, last_rename })
    }

    /// Returns the new path of an entry that has moved within the tree since the start.
    pub async fn find_move(&self) -> Result<Option<RemotePath>, Error> {
        let rename = list_recent_renames(self.client, self.root, self.start_time).await?.pop();
        let rename = rename.filter(|it| Some(it) != self.last_rename.as_ref());
        Ok(rename.map(|it| self.root.with_path(it.destination)))
    }
}

/// All entries whose keys are above `start_after` and at most `last_key`, except those already taken.
#[derive(Default)]
struct Page {
    start_after: String,
    /// `None` at the end of the listing.
    last_key: Option<String>,
    keys: Vec<EntryKey>,
    /// The entries of the last `keys`.
    entries: VecDeque<Entry>,
}

impl Page {
    fn get_next_key(&self) -> Option<&EntryKey> {
        self.keys.get(self.keys.len() - self.entries.len())
    }
}

async fn fetch_page(client: Client, root: RemotePath, start_after: String) -> anyhow::Result<Page> {
    let page = client.list_page(&root, true, Some(start_after.clone())).await?;
    let (mut keys, mut entries) = (Vec::new(), VecDeque::new());
    for ListedEntry { path, entry } in page.items {
        let relative_path = path.strip_prefix(&root.path).context("listed outside the tree")?;
        keys.push(EntryKey::new(relative_path.as_bytes(), entry.is_directory()));
        entries.push_back(entry);
    }
    Ok(Page { start_after, last_key: page.next, keys, entries })
}

/// Returns a text that sorts before `key`, with hardly any other key between them.
fn build_preceding_key(key: &EntryKey) -> String {
    let mut text = key.0.utf8_chunks().next().map_or("", |chunk| chunk.valid()).to_owned();
    if let Some(previous) = text.pop().and_then(|last| ('\0'..last).next_back()) {
        text.extend([previous, char::MAX]);
    }
    text
}

pub(super) struct RemoteListing {
    client: Client,
    root: RemotePath,
    page: Page,
    is_page_used: bool,
    /// The request for the page that follows `page`.
    next_page: Option<AbortOnDropHandle<anyhow::Result<Page>>>,
    /// The keys before this one are skipped, and so are the pages that have no others.
    first_key: EntryKey,
}

impl RemoteListing {
    pub fn new(client: Client, root: RemotePath) -> Self {
        let page = Page { last_key: Some(String::new()), ..Page::default() };
        Self {
            client,
            root,
            page,
            is_page_used: false,
            next_page: None,
            first_key: EntryKey::default(),
        }
    }

    fn request_page(&self, start_after: String) -> AbortOnDropHandle<anyhow::Result<Page>> {
        let request = fetch_page(self.client.clone(), self.root.clone(), start_after);
        AbortOnDropHandle::new(tokio::spawn(request))
    }

    fn advance_page(&mut self, last_key: String) -> anyhow::Result<()> {
        let request = self.next_page.take().unwrap_or_else(|| {
            self.request_page(build_preceding_key(&self.first_key).max(last_key))
        });
        self.page = Handle::current().block_on(request)??;
        // After a page that the walk has skipped, it is likely to skip more.
        let next_start = self.page.last_key.clone().filter(|_| mem::take(&mut self.is_page_used));
        self.next_page = next_start.map(|start_after| self.request_page(start_after));
        Ok(())
    }
}

impl Listing for RemoteListing {
    fn peek_key(&mut self) -> anyhow::Result<Option<&EntryKey>> {
        loop {
            match (self.page.get_next_key(), &self.page.last_key) {
                (Some(key), _) if *key < self.first_key => drop(self.page.entries.pop_front()),
                (None, Some(last_key)) => self
                    .advance_page(last_key.clone())
                    .with_context(|| format!("cannot list {}", self.root))?,
                _ => return Ok(self.page.get_next_key()),
            }
        }
    }

    fn take_node(&mut self) -> io::Result<Option<Node>> {
        self.is_page_used = true;
        Ok(self.page.entries.pop_front().map(Node::from))
    }

    fn seek(&mut self, key: &EntryKey) {
        if *key > self.first_key {
            self.first_key.0.clone_from(&key.0);
        }
    }

    fn contains_key(&mut self, key: &EntryKey) -> anyhow::Result<bool> {
        let Page { start_after, last_key, keys, .. } = &self.page;
        if start_after.as_bytes() < &key.0[..]
            && last_key.as_ref().is_none_or(|last| &key.0[..] <= last.as_bytes())
        {
            return Ok(keys.binary_search(key).is_ok());
        }
        let Some(path) = key.to_text().ok().and_then(|it| self.root.join(it).ok()) else {
            return Ok(false);
        };
        match Handle::current().block_on(self.client.stat(&path)) {
            Ok(entry) => Ok(entry.is_directory() == key.is_directory()),
            Err(Error::Index(IndexError::NotADirectory(_))) => Ok(false),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            Err(error) => Err(error).with_context(|| format!("cannot list {}", self.root)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn preceding_key_sorts_between_a_key_and_the_one_before_it() {
        let keys =
            ["\u{1}", "a", "a.txt", "a/", "a/x", "a0", "b/c/", "b/c/\u{d7ff}", "b/c/\u{e000}"];
        let build_text = |key: &str| build_preceding_key(&EntryKey(key.into()));
        assert!(keys.is_sorted() && build_text(keys[0]).as_str() < keys[0]);
        for pair in keys.windows(2) {
            let preceding = build_text(pair[1]);
            assert!(pair[0] <= preceding.as_str() && preceding.as_str() < pair[1], "{pair:?}");
        }
    }
}
