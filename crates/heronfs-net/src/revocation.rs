//! The credentials, the machines and the grants that this process refuses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use heronfs_proto::{Access, GrantRemoval, MachineName, MachineSet, Revocations, VolumeId};
use parking_lot::RwLock;
use rustls::CertificateError;
use rustls::pki_types::UnixTime;

/// An older grant removal applies to [`ALL_USERS`], so that one record for each volume replaces all
/// of them. A user who still has a grant renews a capability that is refused for this reason.
const MAX_GRANT_REMOVAL_AGE: Duration = Duration::from_secs(14 * 86_400);
/// No credential has this name.
pub(crate) const ALL_USERS: &str = "";

fn generalize_if_old(removal: GrantRemoval) -> GrantRemoval {
    let removed = Duration::from_nanos(removal.time.0.max(0) as u64);
    if (removed + MAX_GRANT_REMOVAL_AGE).as_secs() >= UnixTime::now().as_secs() {
        return removal;
    }
    GrantRemoval { user: ALL_USERS.to_owned(), remaining_access: Access::None, ..removal }
}

/// Merges `additions` into `users`. Returns whether any was new.
fn merge_grant_removals(
    users: &mut BTreeMap<String, UserGrantRemovals>,
    additions: impl IntoIterator<Item = GrantRemoval>,
) -> bool {
    let mut has_grown = false;
    for removal in additions.into_iter().map(generalize_if_old) {
        let removals = users.entry(removal.user.clone()).or_default();
        let key = (removal.volume_id, removal.remaining_access);
        if removals.get(&key) < Some(&removal) {
            removals.insert(key, removal);
            has_grown = true;
        }
    }
    has_grown
}

/// The latest removal for each volume and remaining access.
type UserGrantRemovals = BTreeMap<(VolumeId, Access), GrantRemoval>;

/// Names and machines are only added and sequence numbers only raised, so lists merge in any order.
#[derive(Debug, Default)]
pub(crate) struct RevocationList {
    names: RwLock<BTreeSet<String>>,
    machines: RwLock<MachineSet>,
    /// It rises after `names` or `machines` has grown. Connections poll it without taking a lock.
    generation: AtomicUsize,
    grant_removals: RwLock<BTreeMap<String, UserGrantRemovals>>,
}

impl RevocationList {
    /// Merges `additions` into the list. Returns whether any was new.
    pub fn extend(&self, additions: Revocations) -> bool {
        let mut names = self.names.write();
        let name_count = names.len();
        names.extend(additions.names);
        let has_grown =
            self.machines.write().merge(&additions.machines) | (names.len() > name_count);
        self.generation.fetch_add(has_grown.into(), Ordering::Release);
        merge_grant_removals(&mut self.grant_removals.write(), additions.grant_removals) | has_grown
    }

    /// Returns 0 while no name and no machine is revoked, and then a number that rises with each change.
    pub fn get_generation(&self) -> usize {
        self.generation.load(Ordering::Acquire)
    }

    pub fn list_names(&self) -> Vec<String> {
        self.names.read().iter().cloned().collect()
    }

    pub fn get_machines(&self) -> MachineSet {
        self.machines.read().clone()
    }

    /// `name` is that of a credential or of a machine.
    pub fn contains(&self, name: &str) -> bool {
        match MachineName::parse(name) {
            Some(machine) => self.machines.read().contains(machine.serial),
            None => self.names.read().contains(name),
        }
    }

    /// Checks the names in a chain. A machine whose fleet credential is revoked only needs to renew
    /// its certificate, so that counts as expired.
    pub fn check_names(
        &self,
        name: &str,
        fleet_name: Option<&str>,
    ) -> Result<(), CertificateError> {
        if self.contains(name) {
            Err(CertificateError::Revoked)
        } else if fleet_name.is_some_and(|name| self.contains(name)) {
            Err(CertificateError::Expired)
        } else {
            Ok(())
        }
    }

    /// Returns whether `user` lost `access` to the volume after the index state `sequence`.
    pub fn is_grant_removed(
        &self,
        user: &str,
        volume_id: VolumeId,
        access: Access,
        sequence: u64,
    ) -> bool {
        let users = self.grant_removals.read();
        [user, ALL_USERS].into_iter().filter_map(|user| users.get(user)).any(|removals| {
            let mut lower_grants = removals.range((volume_id, Access::None)..(volume_id, access));
            lower_grants.any(|(_, removal)| sequence < removal.sequence)
        })
    }

    /// Merges the old grant removals, and returns the list, sorted.
    pub fn list_entries(&self) -> Revocations {
        let (names, machines) = (self.list_names(), self.get_machines());
        let mut users = self.grant_removals.write();
        let removals = std::mem::take(&mut *users).into_values().flat_map(BTreeMap::into_values);
        merge_grant_removals(&mut users, removals);
        Revocations {
            names,
            machines,
            grant_removals: users.values().flat_map(BTreeMap::values).cloned().collect(),
            signed_lists: Vec::new(),
        }
    }
}
