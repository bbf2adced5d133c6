//! The reads that directory leases can answer. `None` means that the index must be asked.

use std::sync::Arc;

use heronfs_proto::BootTime;
use heronfs_proto::index::{Entry, IndexError, NodeId, Page};
use heronfs_proto::path::{Name, RemotePath};

use super::directories::{Child, build_key};
use super::holder::{LeaseHolder, Miss};
use crate::{Client, File, Result};

impl Client {
    /// Lets this client and its clones answer `stat` and the opens of small files from directory leases,
    /// from feature level 3. The answers stay linearizable.
    ///
    /// Use it in a process that runs for long. If the process ends without [`Self::close`], or its runtime
    /// is blocked, another client's next write to a directory that it has read waits for up to 1 s.
    pub fn enable_directory_leases(&self) {
        self.lock_leases().sessions.is_enabled = true;
    }

    pub(crate) fn suspend_directory_leases(&self) {
        self.lock_leases().sessions.closing.cancel();
    }

    /// Returns the keys and the entries in `directory` that follow the key `start_after`. A key is a name,
    /// with `/` after that of a directory. Unlike in [`Self::list_page`], the times of a subdirectory can be old.
    pub async fn list_names(
        &self,
        directory: &RemotePath,
        start_after: Option<String>,
    ) -> Result<Page<(String, Entry), String>> {
        let find_page = |holder: &mut LeaseHolder, now| match directory.path.is_anchor() {
            true => {
                holder.find_page(now, directory.path.anchor(), start_after.as_deref().unwrap_or(""))
            }
            false => Err(Miss::Unleased),
        };
        if let Some(page) = self.search_leases(&directory.volume, true, find_page).await {
            return Ok(page);
        }
        let Page { items, next } = self.list_page(directory, false, start_after).await?;
        let items = items.into_iter().map(|listed| {
            (build_key(listed.path.file_name().unwrap_or_default(), &listed.entry), listed.entry)
        });
        Ok(Page { items: items.collect(), next })
    }

    pub(crate) async fn stat_leased_entry(&self, path: &RemotePath) -> Option<Result<Entry>> {
        let result =
            self.search_path(path, |holder, now| holder.find_entry(now, &path.path)).await?;
        Some(result.map(|(_, (entry, _))| entry))
    }

    pub(crate) async fn find_leased_entry(
        &self,
        path: &RemotePath,
    ) -> Option<Result<(Entry, Option<File>)>> {
        let result =
            self.search_path(path, |holder, now| holder.find_entry(now, &path.path)).await?;
        Some(result.map(|(time, (entry, opened))| {
            (entry, opened.map(|opened| self.build_file(path, opened, time)))
        }))
    }

    pub(crate) async fn open_leased_file(&self, path: &RemotePath) -> Option<Result<File>> {
        let result =
            self.search_path(path, |holder, now| holder.find_opened(now, &path.path)).await?;
        Some(result.map(|(time, opened)| self.build_file(path, opened, time)))
    }

    /// See [`LeaseHolder::list_siblings`]. They may have changed since.
    pub(crate) fn list_leased_siblings(
        &self,
        volume: &Name,
        node_id: NodeId,
        count: usize,
    ) -> Option<(NodeId, Vec<Arc<Child>>)> {
        self.peek_leases(volume, |holder, _| Ok(holder.list_siblings(node_id, count)))?
    }

    /// Opens `child` for a prefetch. The read that uses its bytes must have a lease on its version.
    pub(crate) fn open_leased_child(&self, path: &RemotePath, child: &Child) -> Option<File> {
        let now = BootTime::now();
        Some(self.build_file(path, child.build_opened(now)?, now))
    }

    /// See [`LeaseHolder::find_lease_number`]. `directory` is the path of a node.
    pub(crate) fn find_lease_number(&self, directory: &RemotePath) -> Option<u64> {
        self.peek_leases(&directory.volume, |it, _| {
            Ok(it.find_lease_number(directory.path.anchor()))
        })?
    }

    /// See [`LeaseHolder::find_lease_of_absent_name`].
    pub(crate) fn find_lease_of_absent_name(&self, path: &RemotePath) -> Option<u64> {
        self.peek_leases(&path.volume, |it, now| it.find_lease_of_absent_name(now, &path.path))?
    }

    /// Returns the answer of `find` and its time. One query is faster than a lease for each of several
    /// names, so those leases only serve later calls.
    async fn search_path<T>(
        &self,
        path: &RemotePath,
        find: impl Fn(&mut LeaseHolder, BootTime) -> Result<Option<T>, Miss>,
    ) -> Option<Result<(BootTime, T)>> {
        let may_wait = path.path.names().nth(1).is_none();
        let find = |holder: &mut LeaseHolder, now| Ok(find(holder, now)?.map(|it| (now, it)));
        let answer = self.search_leases(&path.volume, may_wait, find).await?;
        Some(answer.ok_or_else(|| IndexError::NotFound(path.to_string()).into()))
    }
}
