//! Opens the stores of the data directory and of the storage directories, and divides the capacity.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use heronfs_net::Credential;
use heronfs_proto::codec::{decode_record, encode_record};
use heronfs_store::{
    Store, StoreError, StoreOptions, create_private_directory, write_file_atomically,
};

use super::PeerError;
use super::cluster_file::{adopt_cluster_id, check_stored_cluster_id};
use crate::PeerConfig;

/// Lists the storage directories that the peer has used. A missing one is then a disk that is not
/// mounted, and creating it would put its chunks on the file system of the mount point.
const KNOWN_DIRECTORIES_FILE: &str = "storage_directories";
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

fn encode_path(path: &Path) -> Vec<u8> {
    std::path::absolute(path).as_deref().unwrap_or(path).as_os_str().as_bytes().to_vec()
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
/// of one of `earlier_stores`. Each file would be its own duplicate, and the chunk scan would remove it.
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
        let known_path = config.data_directory.join(KNOWN_DIRECTORIES_FILE);
        let record = std::fs::read(&known_path).unwrap_or_default();
        let mut known_paths: Vec<Vec<u8>> = decode_record(&record).unwrap_or_default();
        let is_new = |directory: &Path| !known_paths.contains(&encode_path(directory));
        let directories =
            Vec::from_iter([&config.data_directory].into_iter().chain(&config.storage_directories));
        let (cluster_id, mut failures) = (credential.cluster_id(), Vec::new());
        let (mut present, mut file_systems) = (Vec::new(), Vec::new());
        for (index, &directory) in directories.iter().enumerate() {
            check_stored_cluster_id(directory, &cluster_id)?;
            let is_required = index == 0 || is_new(directory);
            if is_required {
                create_private_directory(directory)?;
            } else if let Err(error) = directory.metadata() {
                failures.push(format!("cannot open {}: {error}", directory.display()));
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
            withdraw_duplicates(&store, &opened);
            opened.push((directory.clone(), store));
        }
        let new_directories = config.storage_directories.iter().filter(|it| is_new(it));
        let new_paths = Vec::from_iter(new_directories.map(|directory| encode_path(directory)));
        if !new_paths.is_empty() {
            known_paths.extend(new_paths);
            if let Err(error) = write_file_atomically(&known_path, &encode_record(&known_paths)) {
                tracing::warn!(%error, "cannot record the storage directories");
            }
        }
        Ok(Self { opened, failures })
    }
}

/// A chunk is on two disks if it was pulled again while one was absent. The chunk scan removes the
/// withdrawn file once the other has passed a re-hash.
fn withdraw_duplicates(store: &Store, earlier_stores: &[(PathBuf, Store)]) {
    if earlier_stores.is_empty() {
        return;
    }
    for chunk_id in store.list_chunks_after(None, usize::MAX) {
        if earlier_stores.iter().any(|(_, other)| other.get_chunk_length(chunk_id).is_some()) {
            store.forget_chunk(chunk_id);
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
