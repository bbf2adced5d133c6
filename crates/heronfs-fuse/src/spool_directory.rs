//! The directory in which the mounts of one local user keep their drafts, and the names in it.
//!
//! Each run of a daemon has a [`RunName`], and keeps `RUN.lock` locked until its exit. Its drafts are
//! `RUN.NUMBER.PART`. The names say whose they are, so a mount needs no free space to start.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use heronfs_client::Client;
use heronfs_proto::hash_tree::hash_content;
use parking_lot::Mutex;
use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};

use crate::private_directory::{
    FILE_MODE, create_private_directory, exempt_files_from_cleanup, list_entries,
    list_private_directories,
};
use crate::queue::record::{BootId, Disk, Part, Record};
use crate::recovery::RecoveryDirectory;
use crate::spool::SpoolFile;

pub(crate) const SPOOL_DIRECTORY_NAME: &str = "heronfs-spool";
/// Starts each [`RunName`]. A release leaves the files of a format that it does not know untouched.
const FORMAT: &str = "v1";

pub(crate) type DraftRecord = Record<DraftFiles>;

fn hash_name(name: &[u8]) -> u64 {
    u64::from_le_bytes(*hash_content(name).0.first_chunk().expect("a hash has 32 bytes"))
}

/// Hashes of the cluster, and of the name of the credential, for which a draft was written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Owner {
    pub cluster: u64,
    pub user: u64,
}

impl Owner {
    pub(crate) fn from_client(client: &Client) -> Self {
        let credential = client.network().credential();
        let (cluster, user) = (credential.cluster_id(), credential.name());
        Self { cluster: hash_name(cluster.as_bytes()), user: hash_name(user.as_bytes()) }
    }
}

/// Identifies one run of a daemon. Names sort in the order in which their runs started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RunName {
    generation: u64,
    pub owner: Owner,
    /// A hash of the absolute path.
    pub mount_point: u64,
    nonce: u64,
}

impl fmt::Display for RunName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { generation, owner: Owner { cluster, user }, mount_point, nonce } = self;
        write!(formatter, "{FORMAT}-{generation:x}-{cluster:x}-{user:x}-{mount_point:x}-{nonce:x}")
    }
}

impl RunName {
    fn parse(text: &str) -> Option<Self> {
        let fields = text.strip_prefix(FORMAT)?.strip_prefix('-')?.split('-');
        let numbers: Option<Vec<_>> = fields.map(|it| u64::from_str_radix(it, 16).ok()).collect();
        let [generation, cluster, user, mount_point, nonce] = numbers?[..] else { return None };
        Some(Self { generation, owner: Owner { cluster, user }, mount_point, nonce })
    }
}

/// A run whose files are in `directory`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Run {
    pub name: RunName,
    pub directory: PathBuf,
}

impl Run {
    /// Returns the runs that have files below `parent`, oldest first, with the numbers of their drafts.
    pub(crate) fn list_all(parent: &Path) -> io::Result<BTreeMap<Self, BTreeSet<u64>>> {
        let mut runs = BTreeMap::<_, BTreeSet<_>>::new();
        for directory in list_private_directories(parent, SPOOL_DIRECTORY_NAME)? {
            for entry in list_entries(&directory)? {
                let file_name = entry.file_name();
                let mut fields = file_name.to_str().unwrap_or_default().split('.');
                if let Some(name) = fields.next().and_then(RunName::parse) {
                    let numbers = runs.entry(Self { name, directory: directory.clone() });
                    numbers
                        .or_default()
                        .extend(fields.next().and_then(|it| it.parse::<u64>().ok()));
                }
            }
        }
        Ok(runs)
    }

    fn get_lock_path(&self) -> PathBuf {
        self.directory.join(format!("{}.lock", self.name))
    }

    /// Returns whether its daemon is known to have exited.
    pub(crate) fn has_ended(&self) -> bool {
        match File::open(self.get_lock_path()) {
            Ok(file) => file.try_lock_shared().is_ok(),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        }
    }

    pub(crate) fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
    }

    pub(crate) fn remove_lock_file(&self) {
        let _ = fs::remove_file(self.get_lock_path());
    }

    /// Returns the locked file, and the directory with a shared lock, for which `systemd-tmpfiles` skips it.
    fn create_lock_file(&self) -> io::Result<[File; 2]> {
        // Another mount would take an unlocked file of the final name for that of an ended run.
        let file = tempfile::NamedTempFile::new_in(&self.directory)?;
        file.as_file().lock()?;
        let directory = File::open(&self.directory)?;
        let _ = directory.try_lock_shared();
        // btrfs then overwrites the files in it in place, so a commit record needs no space beyond its reserve.
        let _ = ioctl_getflags(&directory)
            .and_then(|it| ioctl_setflags(&directory, it | IFlags::NOCOW));
        Ok([file.persist(self.get_lock_path())?, directory])
    }

    pub(crate) fn get_record(&self, number: u64, boot_id: BootId) -> Arc<DraftRecord> {
        Arc::new(Record::new(
            DraftFiles { run: self.clone(), number, data_file: OnceLock::new() },
            boot_id,
        ))
    }
}

/// The paths of one draft.
#[derive(Debug)]
pub(crate) struct DraftFiles {
    pub run: Run,
    pub number: u64,
    /// The descriptor of [`Part::Data`] that has seen all its writes, and so every failed writeback.
    pub data_file: OnceLock<Weak<SpoolFile>>,
}

impl DraftFiles {
    pub(crate) fn get_path(&self, part: Part) -> PathBuf {
        let extension = match part {
            Part::Data => "data",
            Part::Checkpoint => "checkpoint",
            Part::NewCheckpoint => "new",
            Part::Commit => "commit",
        };
        self.run.directory.join(format!("{}.{}.{extension}", self.run.name, self.number))
    }

    pub(crate) fn open_file(&self, part: Part) -> io::Result<File> {
        File::options().read(true).write(true).open(self.get_path(part))
    }

    pub(crate) fn open_or_create_file(&self, part: Part) -> io::Result<File> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false).mode(FILE_MODE);
        options.open(self.get_path(part))
    }

    /// Excludes other processes from the draft for which `part` stands, until the result is dropped.
    /// The error is `WouldBlock` while another has it, and `NotFound` once that has finished it.
    pub(crate) fn lock_file(&self, part: Part) -> io::Result<File> {
        let file = self.open_file(part)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::ErrorKind::WouldBlock.into(),
            TryLockError::Error(error) => error,
        })?;
        self.get_path(part).metadata().map(|_| file)
    }

    /// Like [`Self::lock_file`], but waits for the other process.
    pub(crate) fn wait_for_lock(&self, part: Part) -> io::Result<File> {
        let file = self.open_file(part)?;
        file.lock()?;
        self.get_path(part).metadata().map(|_| file)
    }
}

impl Disk for DraftFiles {
    fn read_file(&self, part: Part) -> io::Result<Vec<u8>> {
        fs::read(self.get_path(part))
    }

    fn write_file(&self, part: Part, content: &[u8]) -> io::Result<()> {
        self.open_or_create_file(part)?.write_all(content)
    }

    fn overwrite_start(&self, part: Part, content: &[u8]) -> io::Result<()> {
        self.open_file(part)?.write_all(content)
    }

    fn sync_file(&self, part: Part) -> io::Result<()> {
        match self.data_file.get().filter(|_| part == Part::Data).and_then(Weak::upgrade) {
            Some(data_file) => data_file.sync_data(),
            None => self.open_file(part)?.sync_data(),
        }
    }

    fn rename_file(&self, source: Part, destination: Part) -> io::Result<()> {
        fs::rename(self.get_path(source), self.get_path(destination))
    }

    fn remove_file(&self, part: Part) -> io::Result<()> {
        fs::remove_file(self.get_path(part))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.run.sync_directory()
    }
}

/// The location and the size limit of all spools of a mount.
#[derive(Debug)]
pub(crate) struct SpoolDirectory {
    /// The directory that contains the private ones.
    pub parent: PathBuf,
    pub run: Run,
    pub boot_id: BootId,
    lock_files: Mutex<[File; 2]>,
    next_number: AtomicU64,
    limit_bytes: u64,
    charged_bytes: AtomicU64,
    charge_change_count: AtomicU64,
    /// Its files count against `limit_bytes`.
    pub recovery: RecoveryDirectory,
}

impl SpoolDirectory {
    /// Starts a run of `owner` at `mount_point`, and creates the directories in `parent` if necessary.
    pub(crate) fn open(
        parent: &Path,
        limit_bytes: u64,
        owner: Owner,
        mount_point: &Path,
    ) -> io::Result<Arc<Self>> {
        let parent = std::path::absolute(parent)?;
        let start_run = || {
            let directory = create_private_directory(&parent, SPOOL_DIRECTORY_NAME)?;
            let last_run = Run::list_all(&parent)?.pop_last();
            let name = RunName {
                generation: last_run.map_or(0, |(run, _)| run.name.generation + 1),
                owner,
                mount_point: hash_name(mount_point.as_os_str().as_bytes()),
                nonce: rand::random(),
            };
            let run = Run { name, directory };
            io::Result::Ok((run.create_lock_file()?.into(), run))
        };
        let (lock_files, run) = start_run().map_err(|error| {
            io::Error::new(error.kind(), format!("cannot use spool directory {parent:?}: {error}"))
        })?;
        let recovery = RecoveryDirectory::open(&parent, run.directory.clone())?;
        exempt_files_from_cleanup(&run.directory);
        let (next_number, charged_bytes, charge_change_count) = Default::default();
        Ok(Arc::new(Self {
            parent,
            run,
            boot_id: BootId(hash_name(&fs::read("/proc/sys/kernel/random/boot_id")?)),
            lock_files,
            next_number,
            limit_bytes,
            charged_bytes,
            charge_change_count,
            recovery,
        }))
    }

    /// Returns a number that is greater than all earlier ones of this run.
    pub(crate) fn allocate_number(&self) -> u64 {
        self.next_number.fetch_add(1, Ordering::Relaxed)
    }

    /// Creates the files of the run again if a user has emptied the cache directory.
    pub(crate) fn restore_directory(&self) -> io::Result<()> {
        let mut lock_files = self.lock_files.lock();
        if !self.run.get_lock_path().exists()
            && create_private_directory(&self.parent, SPOOL_DIRECTORY_NAME)? == self.run.directory
        {
            *lock_files = self.run.create_lock_file()?;
        }
        Ok(())
    }

    /// Writes back every file of the disk in one pass. Only a sync of each file reports its errors.
    pub(crate) fn write_back_disk(&self) {
        if let Ok(directory) = File::open(&self.run.directory) {
            let _ = rustix::fs::syncfs(directory);
        }
    }

    /// Returns how many more bytes both the disk and the size limit, raised by `extra_bytes`, permit.
    pub(crate) fn measure_free_bytes(&self, extra_bytes: u64) -> u64 {
        let used_bytes =
            self.charged_bytes.load(Ordering::Relaxed) + self.recovery.get_used_bytes();
        let disk_bytes =
            rustix::fs::statvfs(&self.parent).map_or(0, |it| it.f_bavail * it.f_frsize);
        self.limit_bytes.saturating_add(extra_bytes).saturating_sub(used_bytes).min(disk_bytes)
    }

    /// Replaces a charge of `old_bytes` by one of `new_bytes`. A decrease always succeeds. Unlike that of a full disk, the error has no OS error number.
    pub(crate) fn exchange_charge(&self, old_bytes: u64, new_bytes: u64) -> io::Result<()> {
        let limit_bytes = self.limit_bytes.saturating_sub(self.recovery.get_used_bytes());
        let exchange = |total_bytes: u64| {
            Some(total_bytes - old_bytes + new_bytes)
                .filter(|&new_total_bytes| new_total_bytes <= total_bytes.max(limit_bytes))
        };
        let result = self.charged_bytes.try_update(Ordering::Relaxed, Ordering::Relaxed, exchange);
        result
            .map_err(|_| io::Error::new(io::ErrorKind::StorageFull, "the spool is at its limit"))?;
        self.charge_change_count.fetch_add(u64::from(old_bytes != new_bytes), Ordering::Relaxed);
        Ok(())
    }

    /// Returns a value that differs from an earlier one if a spool has grown, shrunk or ended since.
    pub(crate) fn get_charge_stamp(&self) -> (u64, u64) {
        (
            self.charged_bytes.load(Ordering::Relaxed),
            self.charge_change_count.load(Ordering::Relaxed),
        )
    }

    /// Charges `byte_count` bytes, whatever the limit.
    pub(crate) fn add_charge(&self, byte_count: u64) {
        self.charged_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }
}

impl Drop for SpoolDirectory {
    fn drop(&mut self) {
        self.run.remove_lock_file();
    }
}
