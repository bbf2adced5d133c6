//! The sans-IO rule for how long an answer of the index permits serving a version's bytes.

use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::index::VersionStatus;

/// Below the promised 10 s, to allow for clock rate errors and the delivery of the bytes.
pub const LEASE_DURATION: Duration = Duration::from_secs(9);
/// A renewal starts at this age, so that an index election does not interrupt a read.
const RENEWAL_AGE: Duration = Duration::from_secs(4);

/// The status of a version according to one linearizable read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease {
    requested_at: BootTime,
    status: VersionStatus,
}

impl Lease {
    /// Creates a lease from the reply to a request that was sent at or after `requested_at`. The
    /// time of the reply would be wrong, because a pause can precede it.
    pub fn new(requested_at: BootTime, status: VersionStatus) -> Self {
        Self { requested_at, status }
    }

    /// Returns the status, or `None` if the lease has ended and no byte may be served.
    pub fn get_status(&self, now: BootTime) -> Option<VersionStatus> {
        (now - self.requested_at < LEASE_DURATION).then_some(self.status)
    }

    /// Returns whether the version was current at the start of the lease.
    pub fn is_current(&self) -> bool {
        self.status == VersionStatus::Current
    }

    /// Returns when the lease ends.
    pub fn expiry(&self) -> BootTime {
        self.requested_at + LEASE_DURATION
    }

    /// Returns whether a reader should renew the lease.
    pub fn is_renewal_due(&self, now: BootTime) -> bool {
        now - self.requested_at >= RENEWAL_AGE
    }
}
