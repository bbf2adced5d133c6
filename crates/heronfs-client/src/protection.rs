//! What only an owner may do to a tree: protecting it, and purging its retained versions.

use futures::Stream;
use heronfs_proto::index::{
    Attributes, Condition, MAX_PAGE_LENGTH, Mutation, Outcome, ProtectedDirectory, Protection,
    Query, Reply, UnixTime,
};
use heronfs_proto::path::RemotePath;

use crate::error::expect_reply;
use crate::namespace::flatten_pages;
use crate::{Client, Error, Result};

/// What [`Client::purge`] has discarded.
#[derive(Clone, Copy, Debug, Default)]
pub struct PurgeSummary {
    /// The number of retained versions.
    pub version_count: u64,
    /// The bytes that no other version and no snapshot has.
    pub freed_bytes: u64,
}

impl Client {
    /// Protects `directory`, changes its protection, or lifts that if `protection` is `None`.
    pub async fn set_protection(
        &self,
        directory: &RemotePath,
        protection: Option<Protection>,
    ) -> Result<()> {
        self.require_level_3("protection").await?;
        let mutation = Mutation::SetProtection { directory: directory.path.clone(), protection };
        self.mutate(&directory.volume, mutation).await.map(drop)
    }

    /// Lists the protected directories above, at and below `path`, in that order.
    pub fn list_protections(
        &self,
        path: &RemotePath,
    ) -> impl Stream<Item = Result<ProtectedDirectory>> + Send + Unpin + use<> {
        let (client, path) = (self.clone(), path.clone());
        flatten_pages(move |start_after| {
            let (client, RemotePath { volume, path }) = (client.clone(), path.clone());
            let query = Query::ListProtections { path, start_after, limit: MAX_PAGE_LENGTH as u32 };
            async move {
                client.require_level_3("protection").await?;
                expect_reply!(client.query(&volume, query).await?, Reply::Protections(page) => page)
            }
        })
    }

    /// Fails if a snapshot or a protection would refuse a write to the file `path` now. It needs feature level 3.
    pub async fn check_change(&self, path: &RemotePath) -> Result<()> {
        let check =
            |time| self.query(&path.volume, Query::CheckChange { path: path.path.clone(), time });
        // The time of an idle index is that of its last command, and this host's clock may be wrong.
        match check(Some(UnixTime::now())).await {
            Err(Error::Index(error)) if error.get_restriction().is_some() => {
                self.check_writable(&path.volume).await?;
                check(None).await.map(drop)
            }
            result => result.map(drop),
        }
    }

    /// Restarts the time after which the file `path` is protected, for a writer that has not committed
    /// its latest writes. It has no effect on a file that is already protected, or below no protection.
    pub async fn postpone_protection(&self, path: &RemotePath) -> Result<()> {
        if self.lease_volume_info(&path.volume, |_| true).await?.protection_count == 0 {
            return Ok(());
        }
        let query = Query::CheckChange { path: path.path.clone(), time: Some(UnixTime(i64::MAX)) };
        match self.query(&path.volume, query).await {
            Err(Error::Index(error)) if error.get_restriction().is_some() => {
                self.set_attributes(path, Condition::Always, Attributes::default()).await.map(drop)
            }
            result => result.map(drop),
        }
    }

    /// Discards the retained versions at and below `path`, in several steps. Snapshots keep theirs.
    pub async fn purge(&self, path: &RemotePath) -> Result<PurgeSummary> {
        self.require_level_3("purge").await?;
        let (mut summary, mut start_after) = (PurgeSummary::default(), None);
        loop {
            let mutation = Mutation::Purge { path: path.path.clone(), start_after };
            let outcome = self.mutate(&path.volume, mutation).await?;
            let Outcome::Purged { version_count, freed_bytes, next } = outcome else {
                return Err(Error::from_unexpected_reply(outcome));
            };
            summary.version_count += version_count;
            summary.freed_bytes += freed_bytes;
            if next.is_none() {
                return Ok(summary);
            }
            start_after = next;
        }
    }
}
