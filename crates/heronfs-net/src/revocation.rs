//! The credentials and the grants that this process refuses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use heronfs_proto::{Access, GrantRemoval, Revocations, VolumeId};
use parking_lot::RwLock;
use rustls::pki_types::UnixTime;

use crate::capability::CAPABILITY_LIFETIME;

/// A grant removal is kept until every capability that it invalidates has expired, and as long
/// again, for the difference between the clocks of the leader and of the capability's issuer.
const GRANT_REMOVAL_LIFETIME: Duration = CAPABILITY_LIFETIME.saturating_mul(2);

fn is_expired(removal: &GrantRemoval) -> bool {
    let removed = Duration::from_nanos(removal.time.0.max(0) as u64);
    (removed + GRANT_REMOVAL_LIFETIME).as_secs() < UnixTime::now().as_secs()
}

/// The latest removal for each volume and remaining access.
type UserGrantRemovals = BTreeMap<(VolumeId, Access), GrantRemoval>;

/// Names are only added and sequence numbers only raised, so lists merge in any order.
#[derive(Debug, Default)]
pub(crate) struct RevocationList {
    names: RwLock<BTreeSet<String>>,
    /// The length of `names`, which connections poll without taking the lock.
    name_count: AtomicUsize,
    grant_removals: RwLock<BTreeMap<String, UserGrantRemovals>>,
}

impl RevocationList {
    /// Merges `additions` into the list. Returns whether any was new.
    pub fn extend(&self, additions: Revocations) -> bool {
        let mut names = self.names.write();
        names.extend(additions.names);
        let mut has_grown = self.name_count.swap(names.len(), Ordering::Release) != names.len();
        let mut users = self.grant_removals.write();
        for removal in additions.grant_removals.into_iter().filter(|item| !is_expired(item)) {
            let removals = users.entry(removal.user.clone()).or_default();
            let key = (removal.volume_id, removal.remaining_access);
            if removals.get(&key) < Some(&removal) {
                removals.insert(key, removal);
                has_grown = true;
            }
        }
        has_grown
    }

    /// Returns the number of revoked names, without taking a lock.
    pub fn count_names(&self) -> usize {
        self.name_count.load(Ordering::Acquire)
    }

    pub fn contains(&self, name: &str) -> bool {
        self.names.read().contains(name)
    }

    /// Returns whether `user` lost `access` to the volume after the index state `sequence`.
    pub fn is_grant_removed(
        &self,
        user: &str,
        volume_id: VolumeId,
        access: Access,
        sequence: u64,
    ) -> bool {
        self.grant_removals.read().get(user).is_some_and(|removals| {
            let mut lower_grants = removals.range((volume_id, Access::None)..(volume_id, access));
            lower_grants.any(|(_, removal)| sequence < removal.sequence)
        })
    }

    /// Discards the expired grant removals, and returns the rest of the list, sorted.
    pub fn list_entries(&self) -> Revocations {
        let names = self.names.read().iter().cloned().collect();
        let mut users = self.grant_removals.write();
        users.retain(|_, removals| {
            removals.retain(|_, removal| !is_expired(removal));
            !removals.is_empty()
        });
        Revocations {
            names,
            grant_removals: users.values().flat_map(BTreeMap::values).cloned().collect(),
        }
    }
}
