//! The leader's side of directory leases.
//!
//! 1. A write is proposed only once no other holder can use a lease on a directory that it changes.
//! 2. A session is renewed, and a directory is read, only from a state with every entry that was
//!    proposed before the request arrived. Every later write finds that session.
//! 3. A renewal needs a heartbeat round. Those carry the end of the leases to the voters, and their
//!    votes to the next leader, which proposes no change before then.

mod holders;
mod requests;
mod writes;

use heronfs_proto::BootTime;

pub(super) use self::holders::HolderKey;
use self::holders::Holders;
use self::requests::LeaseRequests;
use self::writes::Redirections;
pub(super) use self::writes::{Clearance, WriteCheck};

/// The leases of one term.
#[derive(Debug)]
pub(crate) struct DirectoryLeases {
    holders: Holders,
    requests: LeaseRequests,
    redirections: Redirections,
    /// No lease of an earlier leader is used after this time.
    inherited_expiry: BootTime,
}

impl DirectoryLeases {
    pub(super) fn new(inherited_expiry: BootTime) -> Self {
        Self {
            holders: Holders::default(),
            requests: LeaseRequests::default(),
            redirections: Redirections::default(),
            inherited_expiry,
        }
    }

    /// Returns the time after which no lease is used, unless a later request renews it.
    pub(crate) fn get_expiry(&self) -> BootTime {
        self.inherited_expiry.max(self.holders.get_last_expiry())
    }
}
