//! Snapshots of directories. Every method that reads a path also reads `DIRECTORY/.snap/NAME/`.

mod difference;
mod restoration;

use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use heronfs_proto::FeatureLevel;
use heronfs_proto::index::{
    ListedEntry, MAX_PAGE_LENGTH, Mutation, Outcome, Page, Query, Reply, Snapshot,
};
use heronfs_proto::path::{Name, RemotePath};

pub use self::difference::Difference;
pub use self::restoration::{RestorationSummary, SQLITE_JOURNAL_SUFFIXES};
use crate::error::expect_reply;
use crate::namespace::flatten_pages;
use crate::{Client, Result};

impl Client {
    /// Freezes the tree at `directory` atomically, in a time that does not depend on its size.
    pub async fn create_snapshot(&self, directory: &RemotePath, name: &Name) -> Result<Snapshot> {
        self.require_level_3("a snapshot").await?;
        let mutation =
            Mutation::CreateSnapshot { directory: directory.path.clone(), name: name.clone() };
        let outcome = self.mutate(&directory.volume, mutation).await?;
        expect_reply!(outcome, Outcome::Snapshot(snapshot) => snapshot)
    }

    /// Deletes a snapshot. The index then frees the versions that nothing else has. Owners only.
    ///
    /// If several have `name`, it must be `NAME~NUMBER`, so that a repeat cannot delete the next one.
    pub async fn delete_snapshot(&self, directory: &RemotePath, name: &Name) -> Result<()> {
        self.require_level_3("a snapshot").await?;
        let mut snapshots: Vec<_> = self.list_snapshots(directory, false).try_collect().await?;
        snapshots.retain(|it| it.name.as_str().split('~').next() == Some(name.as_str()));
        if snapshots.len() > 1 {
            let aliases =
                Vec::from_iter(snapshots.iter().map(|it| format!("{name}~{}", it.snapshot_id.0)));
            return Err(crate::Error::InvalidArgument(format!(
                "several snapshots of {directory} have that name; give one of {}, the oldest first",
                aliases.join(", ")
            )));
        }
        let mutation =
            Mutation::DeleteSnapshot { directory: directory.path.clone(), name: name.clone() };
        self.mutate(&directory.volume, mutation).await?;
        crate::leases::wait_for_name_leases().await;
        Ok(())
    }

    /// Lists the snapshots of `directory`, which may have been removed, oldest first. If `is_recursive`,
    /// it includes those of the directories below it.
    pub fn list_snapshots(
        &self,
        directory: &RemotePath,
        is_recursive: bool,
    ) -> impl Stream<Item = Result<Snapshot>> + Send + Unpin + use<> {
        let (client, directory) = (self.clone(), directory.clone());
        flatten_pages(move |start_after| {
            let (client, RemotePath { volume, path }) = (client.clone(), directory.clone());
            let limit = MAX_PAGE_LENGTH as u32;
            let query = Query::ListSnapshots { directory: path, is_recursive, start_after, limit };
            async move {
                if !client.has_feature_level(FeatureLevel::LEVEL_3).await? {
                    return Ok(Page { items: Vec::new(), next: None });
                }
                expect_reply!(client.query(&volume, query).await?, Reply::Snapshots(page) => page)
            }
        })
    }

    /// Lists the versions that are no longer current, and that a snapshot at or below `directory` has.
    /// Each is listed once, at its path in one of those snapshots.
    pub fn list_preserved_files(
        &self,
        directory: &RemotePath,
    ) -> impl Stream<Item = Result<ListedEntry>> + Send + Unpin + use<> {
        let (client, directory) = (self.clone(), directory.clone());
        let list_files = async move {
            if client.get_volume_info(&directory.volume).await?.snapshot_count == 0 {
                return Ok(stream::empty().left_stream());
            }
            let files = flatten_pages(move |start_after| {
                let (client, RemotePath { volume, path }) = (client.clone(), directory.clone());
                let limit = MAX_PAGE_LENGTH as u32;
                let query = Query::ListPreservedFiles { directory: path, start_after, limit };
                async move {
                    let reply = client.query(&volume, query).await?;
                    expect_reply!(reply, Reply::PreservedFiles(page) => page)
                }
            });
            Ok(files.right_stream())
        };
        Box::pin(list_files.try_flatten_stream())
    }
}
