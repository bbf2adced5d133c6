//! Which changes depend on an exclusive lock in another volume.
//!
//! In its own volume, every change does. Elsewhere, a lost lock or an outage of its index must not
//! stop unrelated jobs, so only the changes of the holders, their descendants and their ancestors do.

use std::sync::Arc;

use heronfs_client::{Client, Name};
use heronfs_proto::index::IndexError;

use super::FileSystem;
use super::holders::{Holders, Relation};
use crate::errno::{Result, translate_error};
use crate::inode::Inode;

impl FileSystem {
    fn build_holder_client(
        &self,
        volume: &Name,
        find_relation: impl Fn(&Holders) -> Relation,
    ) -> Client {
        let mut holders = self.list_holders(|node_lock| node_lock.volume() != volume);
        holders.retain(|holders| find_relation(holders) > Relation::Unrelated);
        self.client.with_foreign_locks(holders.into_iter().map(|it| it.node_lock).collect())
    }

    /// Precedes a change of `volume` by `thread_id`, and returns the client for it. Fails if a lock of
    /// that thread in another volume is lost or cannot be confirmed.
    pub(in crate::operations) async fn validate_foreign_locks(
        &self,
        volume: &Name,
        thread_id: u32,
    ) -> Result<Client> {
        let client = self.build_holder_client(volume, |it| it.find_caller_relation(thread_id));
        client.validate_foreign_locks().await.map_err(translate_error)?;
        Ok(client)
    }

    /// Returns the client for a commit of `inode`.
    pub(in crate::operations) fn build_commit_client(&self, inode: &Inode) -> Client {
        self.build_holder_client(&inode.volume, |holders| holders.find_file_relation(inode))
    }

    /// Precedes a change of the draft of `inode` by a system call. Fails if a lock that its commit
    /// needs is lost.
    pub(in crate::operations) async fn validate_draft_locks(
        &self,
        inode: &Arc<Inode>,
    ) -> Result<()> {
        self.validate_lock(inode).await?;
        self.validate_fences(&inode.volume).await?;
        let holders = self.list_holders(|it| *it.volume() != inode.volume && it.is_lost());
        match holders.iter().any(|holders| holders.find_file_relation(inode) > Relation::Unrelated)
        {
            true => Err(translate_error(IndexError::LockLost)),
            false => Ok(()),
        }
    }
}
