//! Finds the entries of a remote tree, and keeps one page of its listing.

use heronfs_client::{Client, Result};
use heronfs_proto::index::{Entry, ListedEntry};
use heronfs_proto::path::RemotePath;

/// A window on the recursive listing of `root`. Lookups in key order read each page at most once, and
/// skip the pages between two keys.
pub struct StoredEntries {
    client: Client,
    root: RemotePath,
    page: Option<ListedPage>,
}

/// All entries whose keys are above `start_after` and at most `last_key`.
struct ListedPage {
    start_after: String,
    /// `None` at the end of the listing.
    last_key: Option<String>,
    entries: Vec<(String, Entry)>,
}

impl ListedPage {
    fn covers(&self, key: &str) -> bool {
        self.start_after.as_str() < key && self.last_key.as_deref().is_none_or(|last| key <= last)
    }
}

/// Returns the key by which a listing sorts the entry at `relative_path`.
pub fn build_listing_key(relative_path: &str, is_directory: bool) -> String {
    [relative_path, if is_directory { "/" } else { "" }].concat()
}

/// Returns a text that sorts before `key`, with hardly any other key between them.
fn build_preceding_key(key: &str) -> String {
    let mut text = key.to_owned();
    if let Some(previous) = text.pop().and_then(|last| ('\0'..last).next_back()) {
        text.extend([previous, char::MAX]);
    }
    text
}

impl StoredEntries {
    pub fn new(client: Client, root: RemotePath) -> Self {
        Self { client, root, page: None }
    }

    /// Returns the entry with the listing key `key`, which is not empty.
    pub async fn find_entry(&mut self, key: &str) -> Result<Option<Entry>> {
        let mut start_after = build_preceding_key(key);
        loop {
            if let Some(page) = self.page.as_ref().filter(|page| page.covers(key)) {
                let index = page.entries.binary_search_by(|(other, _)| other.as_str().cmp(key));
                return Ok(index.ok().map(|index| page.entries[index].1.clone()));
            }
            let page = self.client.list_page(&self.root, true, Some(start_after.clone())).await?;
            let add_key = |ListedEntry { path, entry }| {
                let relative_path = path.strip_prefix(&self.root.path)?;
                Some((build_listing_key(relative_path, entry.is_directory()), entry))
            };
            let entries = page.items.into_iter().filter_map(add_key).collect();
            let next = page.next.clone().unwrap_or_default();
            let start_after = std::mem::replace(&mut start_after, next);
            self.page = Some(ListedPage { start_after, last_key: page.next, entries });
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
        assert!(keys.is_sorted() && build_preceding_key(keys[0]).as_str() < keys[0]);
        for pair in keys.windows(2) {
            let preceding = build_preceding_key(pair[1]);
            assert!(pair[0] <= preceding.as_str() && preceding.as_str() < pair[1], "{pair:?}");
        }
    }
}
