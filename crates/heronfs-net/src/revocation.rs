//! The credential names that this process refuses.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::RwLock;
use rustls::CertificateError;

/// A set that only grows, so lists from different sources merge in any order.
#[derive(Debug, Default)]
pub(crate) struct RevocationList {
    names: RwLock<BTreeSet<String>>,
    /// The length of `names`, which connections poll without taking the lock.
    name_count: AtomicUsize,
}

impl RevocationList {
    /// Adds `new_names`. Returns whether the set grew.
    pub fn extend(&self, new_names: impl IntoIterator<Item = String>) -> bool {
        let mut names = self.names.write();
        names.extend(new_names);
        self.name_count.swap(names.len(), Ordering::Release) != names.len()
    }

    pub fn contains(&self, name: &str) -> bool {
        self.names.read().contains(name)
    }

    pub fn list_names(&self) -> Vec<String> {
        self.names.read().iter().cloned().collect()
    }
}

/// Fails the I/O of an open connection once the remote credential is revoked.
#[derive(Clone)]
pub(crate) struct RevocationCheck {
    list: Arc<RevocationList>,
    remote_name: String,
    checked_name_count: usize,
}

impl RevocationCheck {
    pub fn new(list: Arc<RevocationList>, remote_name: String) -> Self {
        Self { list, remote_name, checked_name_count: 0 }
    }

    /// Costs one atomic load unless the list has grown since the last call.
    pub fn verify_remote(&mut self) -> io::Result<()> {
        let name_count = self.list.name_count.load(Ordering::Acquire);
        if name_count != self.checked_name_count && self.list.contains(&self.remote_name) {
            let error = rustls::Error::from(CertificateError::Revoked);
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, error));
        }
        self.checked_name_count = name_count;
        Ok(())
    }
}
