//! Local files as the source of a write: opening them, and detecting concurrent changes.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::io::{self, Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use blake3::hazmat::HasherExt;
use heronfs_proto::Hash;
use heronfs_proto::hash_tree::merge_root;
use heronfs_proto::index::{Attributes, UnixTime};
use rustix::fs::{Mode, OFlags, fdatasync, fstatfs, openat};
use rustix::io::Errno;

/// The mode bits that are transferred. Set-user-ID and set-group-ID would change their meaning.
pub const PERMISSION_BITS: u32 = 0o777;

const ZFS_SUPER_MAGIC: u32 = 0x2fc1_2fc1;

/// An ext4 with 128-byte inodes stores whole seconds, of a clock that lags by up to a timer tick.
const MAX_TIMESTAMP_TICK_SECONDS: i64 = 1;

/// A file of this length is hashed by several threads, in pieces that are subtrees of its hash.
const MIN_PARALLEL_HASH_BYTES: u64 = 32 << 20;
const HASH_PIECE_BYTES: u64 = 1 << 20;
/// A read of this length stays in the processor's cache until it is hashed.
const HASH_BUFFER_BYTES: usize = 256 << 10;
const MAX_HASH_THREADS: usize = 8;

/// A path below an open local directory. No symbolic link in it is ever followed.
#[derive(Clone, Debug)]
pub struct TreePath {
    /// The directory.
    pub root: Arc<File>,
    /// The path from `root`. It is empty for `root` itself.
    pub relative_path: PathBuf,
}

impl TreePath {
    /// Opens the entry with `flags`. With `O_PATH`, a symbolic link is opened as such.
    pub fn open(&self, flags: OFlags) -> io::Result<File> {
        let open_child = |parent: &File, name, flags| {
            let flags = flags | OFlags::NOFOLLOW | OFlags::NOCTTY | OFlags::CLOEXEC;
            openat(parent, name, flags, Mode::empty()).map(File::from)
        };
        let (mut parent, mut names) = (self.root.clone(), self.relative_path.iter());
        let last_name = names.next_back().unwrap_or(".".as_ref());
        for name in names {
            parent = open_child(&parent, name, OFlags::PATH | OFlags::DIRECTORY)?.into();
        }
        Ok(open_child(&parent, last_name, flags)?)
    }

    /// Opens the entry for reading. It fails, without blocking, unless that is a regular file.
    pub fn open_regular_file(&self) -> io::Result<File> {
        let file = match self.open(OFlags::NONBLOCK) {
            // Another process, such as Samba, has a lease on the file and must release it first.
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.open(OFlags::RDONLY)?,
            result => result?,
        };
        let is_regular = file.metadata()?.is_file();
        is_regular.then_some(file).ok_or_else(|| io::Error::other("it is not a regular file"))
    }

    /// Like [`Self::open_regular_file`], for a reader that later takes the same timestamps for the same
    /// content. A store through a mapping updates them only if its page is clean, so this writes the
    /// dirty pages back, unless the file is known to have no writer. That has no effect on tmpfs.
    pub fn open_clean_file(&self) -> io::Result<File> {
        let file = self.open_regular_file()?;
        if is_local(&file) && !has_no_writer(&file) {
            match fdatasync(&file) {
                // The lower layer of an overlay can be an image.
                Err(Errno::INVAL | Errno::ROFS) => {}
                result => result?,
            }
        }
        Ok(file)
    }

    /// Returns whether a process is known to have the file open for writing. The kernel tells that
    /// only to the file's owner. A network file system refuses leases for other causes too.
    pub fn is_open_for_writing(&self) -> bool {
        self.open_regular_file().is_ok_and(|file| {
            is_local(&file)
                && !probe_read_lease(&file)
                && io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock
        })
    }
}

fn is_local(file: &File) -> bool {
    let local_types = [
        libc::EXT4_SUPER_MAGIC,
        libc::XFS_SUPER_MAGIC,
        libc::BTRFS_SUPER_MAGIC,
        libc::F2FS_SUPER_MAGIC,
        libc::OVERLAYFS_SUPER_MAGIC,
        libc::TMPFS_MAGIC,
        ZFS_SUPER_MAGIC as _,
    ];
    fstatfs(file).is_ok_and(|status| local_types.contains(&(status.f_type as _)))
}

/// Returns the permissions and the modification time of a local file.
pub fn read_attributes(metadata: &Metadata) -> Attributes {
    let modified = metadata.modified().ok().map(Into::into);
    Attributes { mode: Some(metadata.mode() & PERMISSION_BITS), modified, metadata: None }
}

/// Returns the BLAKE3 hash of `file` from `offset` to its end.
pub fn hash_file(mut file: &File, offset: u64) -> io::Result<Hash> {
    let length = file.metadata()?.len().saturating_sub(offset);
    if length >= MIN_PARALLEL_HASH_BYTES {
        return hash_in_parallel(file, offset, length);
    }
    file.seek(SeekFrom::Start(offset))?;
    Ok(Hash(blake3::Hasher::new().update_reader(file)?.finalize().into()))
}

/// The threads take consecutive pieces, so a disk still gets nearly sequential reads.
fn hash_in_parallel(file: &File, offset: u64, length: u64) -> io::Result<Hash> {
    let next_start = AtomicU64::new(0);
    let hash_pieces = || {
        let (mut buffer, mut hashes) = (vec![0; HASH_BUFFER_BYTES], Vec::new());
        loop {
            let start = next_start.fetch_add(HASH_PIECE_BYTES, Ordering::Relaxed);
            let (end, mut hasher) = (length.min(start + HASH_PIECE_BYTES), blake3::Hasher::new());
            if start >= end {
                return io::Result::Ok(hashes);
            }
            hasher.set_input_offset(start);
            for position in (start..end).step_by(HASH_BUFFER_BYTES) {
                let data = &mut buffer[..HASH_BUFFER_BYTES.min((end - position) as usize)];
                file.read_exact_at(data, offset + position)?;
                hasher.update(data);
            }
            hashes.push((start, Hash(hasher.finalize_non_root())));
        }
    };
    let thread_count = thread::available_parallelism().map_or(1, usize::from).min(MAX_HASH_THREADS);
    let hashes = thread::scope(|scope| {
        // A thread that cannot be created leaves its pieces to the others.
        let spawn_thread = |_| thread::Builder::new().spawn_scoped(scope, hash_pieces).ok();
        let threads = Vec::from_iter((1..thread_count).filter_map(spawn_thread));
        let mut hashes = BTreeMap::from_iter(hash_pieces()?);
        for thread in threads {
            hashes.extend(thread.join().expect("hashing does not panic")?);
        }
        io::Result::Ok(Vec::from_iter(hashes.into_values()))
    })?;
    Ok(merge_root(&hashes).expect("the file has several pieces"))
}

/// The `ctime` reveals a writer that restores the `mtime`, but a new or removed link changes it too.
pub(super) fn has_changed(before: &Metadata, after: &Metadata) -> bool {
    let get_content_state = |file: &Metadata| (file.len(), file.mtime(), file.mtime_nsec());
    let get_ctime = |file: &Metadata| (file.ctime(), file.ctime_nsec());
    get_content_state(before) != get_content_state(after)
        || before.nlink() == after.nlink() && get_ctime(before) != get_ctime(after)
}

/// Returns whether every later change of the content of `file` will update its timestamps.
///
/// A store through a shared mapping updates them only if it faults, so a current writer can evade
/// them. On tmpfs a later writer can too, and on overlayfs a lease does not detect a mapping.
/// A change also keeps a `ctime` that is within the current tick of the file system's clock.
pub(super) fn has_reliable_timestamps(file: &File, metadata: &Metadata) -> bool {
    let now_seconds = UnixTime::now().0 / 1_000_000_000;
    now_seconds - metadata.ctime() > MAX_TIMESTAMP_TICK_SECONDS && has_no_writer(file)
}

/// Returns whether `file` is known to have no writable descriptor or mapping, on a file system on
/// which a later one updates the timestamps.
fn has_no_writer(file: &File) -> bool {
    let reliable_types = [libc::EXT4_SUPER_MAGIC, libc::XFS_SUPER_MAGIC, libc::BTRFS_SUPER_MAGIC];
    fstatfs(file).is_ok_and(|status| reliable_types.contains(&(status.f_type as _)))
        && probe_read_lease(file)
}

/// Returns whether the kernel grants a read lease, which requires that the caller owns `file` and
/// that it has no writable descriptor or mapping. The lease is released at once: it blocks writers.
#[expect(unsafe_code, reason = "rustix does not wrap F_SETLEASE")]
fn probe_read_lease(file: &File) -> bool {
    const F_SETSIG: libc::c_int = 10;
    // SAFETY: these commands take an integer, and `file` keeps the descriptor open.
    let call_fcntl =
        |command, value: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), command, value) == 0 };
    // A lease break sends SIGIO by default, which ends the process. SIGURG is ignored by default.
    call_fcntl(F_SETSIG, libc::SIGURG)
        && call_fcntl(libc::F_SETLEASE, libc::F_RDLCK)
        && call_fcntl(libc::F_SETLEASE, libc::F_UNLCK)
}
