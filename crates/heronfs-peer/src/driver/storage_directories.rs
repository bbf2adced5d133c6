//! Opens the stores of the data directory and of the storage directories, and divides the capacity.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use heronfs_net::Credential;
use heronfs_store::{Store, StoreError, StoreOptions, create_private_directory};

use super::PeerError;
use super::cluster_file::{adopt_cluster_id, check_stored_cluster_id};
use super::directory_owner::{
    KnownDirectories, check_mounted_disk, check_owner, record_storage_directories,
};
use crate::PeerConfig;

/// The default reserve is a twentieth of the file system, and at most this.
const MAX_DEFAULT_RESERVE_BYTES: u64 = 10 << 30;

/// The stores of a peer.
pub(super) struct Stores {
    /// Each directory and its store, the data directory first.
    pub opened: Vec<(PathBuf, Store)>,
    /// Why each of the other storage directories is unusable.
    pub failures: Vec<String>,
}

/// Returns the device and the size of the file system of `directory`.
fn measure_file_system(directory: &Path) -> Option<(u64, u64)> {
    let statistics = rustix::fs::statvfs(directory).ok()?;
    let size_bytes = statistics.f_blocks.saturating_mul(statistics.f_frsize);
    Some((directory.metadata().ok()?.dev(), size_bytes))
}

/// Returns the capacity of each directory, from its device and the size of its file system.
/// Directories on one file system share it, and `total_bytes` is divided in proportion to the shares.
fn divide_capacity(file_systems: &[(u64, u64)], total_bytes: Option<u64>) -> Vec<u64> {
    let shares = Vec::from_iter(file_systems.iter().map(|&(device, size_bytes)| {
        let directory_count = file_systems.iter().filter(|other| other.0 == device).count();
        u128::from(size_bytes / directory_count as u64).max(1)
    }));
    let share_sum: u128 = shares.iter().sum();
    let divide = |share| total_bytes.map_or(share / 2, |it| u128::from(it) * share / share_sum);
    shares.iter().map(|&share| divide(share) as u64).collect()
}

fn check_distinct_directories(directories: &[&PathBuf]) -> Result<(), PeerError> {
    let paths = Vec::from_iter(directories.iter().map(|directory| directory.canonicalize().ok()));
    let is_repeated =
        |&index: &usize| paths[index].is_some() && paths[..index].contains(&paths[index]);
    match (0..paths.len()).find(is_repeated) {
        None => Ok(()),
        Some(index) => Err(PeerError::InvalidSetting(format!(
            "storage directory {:?} is listed twice, or is the data directory",
            directories[index]
        ))),
    }
}

/// Returns whether a new file in `directory` appears in `other_directory`. It is named like a partial
/// chunk, which the next start removes.
fn is_visible_in(directory: &Path, other_directory: &Path) -> bool {
    let name = format!("{}.partial", rand::random::<u64>());
    let is_created = std::fs::File::create_new(directory.join(&name)).is_ok();
    let is_visible = is_created && other_directory.join(&name).exists();
    let _ = std::fs::remove_file(directory.join(&name));
    is_visible
}

/// Fails if a symbolic link, a bind mount or a union file system gives `store` the chunk directory
/// of one of `earlier_stores`. Their capacity would count twice.
fn check_distinct_chunk_directories(
    store: &Store,
    earlier_stores: &[(PathBuf, Store)],
) -> Result<(), PeerError> {
    let get_inode = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let path = store.chunk_directory();
    let Some(inode) = get_inode(path) else { return Ok(()) };
    let mut earlier_paths = earlier_stores.iter().map(|(_, other)| other.chunk_directory());
    // A full or read-only disk accepts no new file.
    let is_shared = |other: &&Path| {
        is_visible_in(path, other) || is_visible_in(other, path) || get_inode(other) == Some(inode)
    };
    match earlier_paths.find(is_shared) {
        None => Ok(()),
        Some(other) => Err(PeerError::InvalidSetting(format!(
            "{path:?} and {other:?} are the same directory; remove the symbolic link or the bind \
             mount, or the entry of storage-dirs"
        ))),
    }
}

impl Stores {
    /// Fails if a setting is wrong. A storage directory that has worked before and now fails does not
    /// keep the peer from serving the others.
    pub(super) fn open(config: &PeerConfig, credential: &Credential) -> Result<Self, PeerError> {
        let mut known_directories = KnownDirectories::load(&config.data_directory)?;
        let directories =
            Vec::from_iter([&config.data_directory].into_iter().chain(&config.storage_directories));
        let (cluster_id, mut failures) = (credential.cluster_id(), Vec::new());
        let (mut present, mut file_systems) = (Vec::new(), Vec::new());
        for (index, &directory) in directories.iter().enumerate() {
            let is_required = index == 0 || !known_directories.contains(directory);
            let ownership = check_stored_cluster_id(directory, &cluster_id)
                .and_then(|()| check_owner(directory, &config.data_directory));
            match ownership {
                Err(PeerError::Store(error)) if !is_required => {
                    failures.push(error.to_string());
                    continue;
                }
                result => result?,
            }
            if is_required {
                if index > 0 {
                    check_mounted_disk(directory)?;
                }
                create_private_directory(directory)?;
            } else if let Err(cause) = known_directories.check_disk(directory) {
                failures.push(cause);
                continue;
            }
            present.push((directory, is_required));
            file_systems.push(measure_file_system(directory).unwrap_or((u64::MAX, u64::MAX)));
        }
        check_distinct_directories(&directories)?;
        let capacities = divide_capacity(&file_systems, config.capacity_bytes);
        let mut opened = Vec::new();
        for (index, (directory, is_required)) in present.into_iter().enumerate() {
            let chunk_size = credential.parameters().chunk_size;
            let options = StoreOptions { chunk_size, capacity_bytes: Some(capacities[index]) };
            let store = match Store::open(directory, options) {
                Err(error @ (StoreError::Io { .. } | StoreError::Full { .. })) if !is_required => {
                    failures.push(error.to_string());
                    continue;
                }
                result => result?,
            };
            check_distinct_chunk_directories(&store, &opened)?;
            let default_reserve_bytes = (file_systems[index].1 / 20).min(MAX_DEFAULT_RESERVE_BYTES);
            store.set_reserve(config.reserve_bytes.unwrap_or(default_reserve_bytes));
            adopt_cluster_id(directory, &cluster_id);
            if index > 0 {
                known_directories.adopt_directory(directory);
            }
            opened.push((directory.clone(), store));
        }
        record_storage_directories(&config.data_directory, &config.storage_directories);
        withdraw_duplicates(&opened);
        Ok(Self { opened, failures })
    }
}

/// A chunk is on two disks if it was pulled or moved while one had failed. The chunk scan removes the
/// withdrawn file once the other has passed a re-hash. A writable disk keeps its files.
fn withdraw_duplicates(opened: &[(PathBuf, Store)]) {
    let mut stores = Vec::from_iter(opened.iter().map(|(_, store)| store));
    stores.sort_by_cached_key(|store| store.check_write_access().is_err());
    for (index, store) in stores.iter().enumerate().skip(1) {
        for chunk_id in store.list_chunks_after(None, usize::MAX) {
            if stores[..index].iter().any(|other| other.get_chunk_length(chunk_id).is_some()) {
                store.remove_from_inventory(chunk_id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capacity_is_divided_by_size_and_each_file_system_counts_once() {
        let file_systems = [(1, 200), (2, 1600), (1, 200), (3, 200)];
        assert_eq!(divide_capacity(&file_systems, None), [50, 800, 50, 100]);
        assert_eq!(divide_capacity(&file_systems, Some(100)), [5, 80, 5, 10]);
        assert_eq!(divide_capacity(&[(1, u64::MAX)], Some(u64::MAX)), [u64::MAX]);
    }
}
