//! Remembers which file systems were mounted where in a source, because an unmounted one looks like a
//! directory whose files were removed.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path, PathBuf};
use std::sync::Mutex;
use std::{env, fs};

use anyhow::{Context as _, bail};
use heronfs_proto::hash_tree::hash_content;
use heronfs_proto::index::UnixTime;
use heronfs_proto::path::RemotePath;

use super::TransferOptions;
use crate::output::{escape_text, print_message};
use crate::transfer::{LocalDirectory, get_parent};
use crate::tree::{Pair, Root};

/// In the record, `./IDENTITY/PATH` adds an identity to `PATH`. To release 0.3.0 that is the path of no entry.
const IDENTITY_PREFIX: &[u8] = b"./";

/// A path from the source, or an absolute one that contains the source, and the identity of a file
/// system that was mounted there. Release 0.3.0 has recorded none.
type MountPoint = (PathBuf, Option<String>);

/// The mount points that the passes from one source to one destination have seen on this host.
pub struct MountPoints {
    source: PathBuf,
    /// Each item is between NULs there.
    record_path: PathBuf,
    items: Mutex<BTreeSet<MountPoint>>,
    options: TransferOptions,
}

fn get_state_directory() -> PathBuf {
    let directory = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    directory.unwrap_or_else(|| env::home_dir().unwrap_or_default().join(".local/state"))
}

/// Returns the UUID of the file system on `device`. FAT has no other mark, and a container has no list.
fn find_uuid(device: u64) -> io::Result<Option<OsString>> {
    let links = match fs::read_dir("/dev/disk/by-uuid") {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?.collect::<io::Result<Vec<_>>>()?,
    };
    let is_device =
        |link: &fs::DirEntry| link.path().metadata().is_ok_and(|it| it.rdev() == device);
    Ok(links.into_iter().filter(is_device).map(|link| link.file_name()).min())
}

/// Identifies the file system that is mounted at `path`, and which of its directories that is. The
/// identity of a disk outlasts a reboot, unlike its device number. Returns `None` without a mount.
fn read_identity(path: &Path) -> anyhow::Result<Option<String>> {
    let root = Root::open_local(path)?;
    let Root::Local(_, directory) = &root else { return Ok(None) };
    if !root.read_node()?.is_mount_root {
        return Ok(None);
    }
    let (metadata, file_system_type) =
        (directory.metadata()?, rustix::fs::fstatfs(directory)?.f_type);
    let birth_time = metadata.created().ok().map(|it| UnixTime::from(it).0);
    let uuid = find_uuid(metadata.dev())?.unwrap_or_default();
    let text = format!("{file_system_type} {} {} ", metadata.ino(), birth_time.unwrap_or(0));
    let hash = hash_content(&[text.as_bytes(), uuid.as_bytes()].concat());
    Ok(Some(hash.to_string()[..16].to_owned()))
}

fn parse_item(bytes: &[u8]) -> MountPoint {
    let mut parts = bytes.strip_prefix(IDENTITY_PREFIX).unwrap_or(b"").splitn(2, |&it| it == b'/');
    match (parts.next(), parts.next()) {
        (Some(identity), Some(path)) => {
            (OsStr::from_bytes(path).into(), Some(String::from_utf8_lossy(identity).into_owned()))
        }
        _ => (OsStr::from_bytes(bytes).into(), None),
    }
}

impl MountPoints {
    /// With `--delete`, it fails if the record exists and cannot be read.
    pub fn load(
        source: &Path,
        destination: &RemotePath,
        options: &TransferOptions,
    ) -> anyhow::Result<Self> {
        // Unlike the canonical path, this one does not depend on what is mounted.
        let source = PathBuf::from_iter(&path::absolute(source)?);
        let (host, destination) = (rustix::system::uname(), destination.to_string());
        let parts =
            [host.nodename().to_bytes(), source.as_os_str().as_bytes(), destination.as_bytes()];
        let name = hash_content(&parts.join(&0)).to_string();
        let record_path = get_state_directory().join("heronfs/mount-points").join(&name[..16]);
        let record = match fs::read(&record_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            Err(_) if !options.removes_extra_entries => Vec::new(),
            result => result.with_context(|| {
                let path = record_path.display();
                format!("--delete cannot detect an unmounted file system: cannot read {path}")
            })?,
        };
        let items = record.split(|&byte| byte == 0).filter(|item| !item.is_empty());
        let items = Mutex::new(items.map(parse_item).collect());
        Ok(Self { source, record_path, items, options: options.clone() })
    }

    fn append_to_record(&self, path: &Path, identity: &str) -> io::Result<()> {
        let (directory, path) = (get_parent(&self.record_path), path.as_os_str().as_bytes());
        fs::create_dir_all(directory)?;
        let mut file = fs::File::options().create(true).append(true).open(&self.record_path)?;
        let identity = [IDENTITY_PREFIX, identity.as_bytes(), b"/", path].concat();
        file.write_all(&[b"", path, &identity, b""].join(&0))?;
        file.sync_data()?;
        LocalDirectory::open(directory)?.sync_entries()
    }

    /// Records the file system at `path`. With `--delete`, it fails if another one was there before.
    fn check_path(&self, path: &Path, identity: Option<String>) -> anyhow::Result<()> {
        let mut items = self.items.lock().expect("no planner panics");
        let is_different = |(_, earlier): &MountPoint| {
            identity.is_none() || earlier.is_some() && *earlier != identity
        };
        let earlier_items = items.range((path.to_owned(), None)..).take_while(|it| it.0 == path);
        if self.options.removes_extra_entries && { earlier_items }.any(is_different) {
            bail!(
                "{} {}, so --delete removes nothing; mount it, or remove {}",
                self.source.join(path).display(),
                match identity {
                    Some(_) => "has had another file system",
                    None => "is no longer a mount point",
                },
                self.record_path.display()
            );
        }
        if let Some(identity) = identity
            && items.insert((path.to_owned(), Some(identity.clone())))
            && self.options.dry_run_as_json.is_none()
            && let Err(error) = self.append_to_record(path, &identity)
            && self.options.removes_extra_entries
        {
            print_message(escape_text(&format!(
                "warning: a later run cannot detect that {} is unmounted: cannot write {}: {error}",
                self.source.join(path).display(),
                self.record_path.display()
            )));
        }
        Ok(())
    }

    /// Records the file system that contains the source. With `--delete`, it fails if an earlier
    /// one is not mounted.
    pub fn check_root(&self) -> anyhow::Result<()> {
        let items = self.items.lock().expect("no planner panics").clone();
        for (path, _) in items.iter().filter(|(path, _)| path.is_absolute()) {
            if self.options.removes_extra_entries {
                self.check_path(
                    path,
                    if path.try_exists()? { read_identity(path)? } else { None },
                )?;
            }
        }
        for path in self.source.canonicalize()?.ancestors().filter(|it| it.parent().is_some()) {
            if let Some(identity) = read_identity(path)? {
                return self.check_path(path, Some(identity));
            }
        }
        Ok(())
    }

    /// Like [`Self::check_root`], for the directory `pair` below the source.
    pub fn check_directory(&self, pair: &Pair) -> anyhow::Result<()> {
        let path = pair.key.as_path();
        match pair.source.as_ref().is_some_and(|node| node.is_mount_root) {
            true => self.check_path(path, read_identity(&self.source.join(path))?),
            false => self.check_path(path, None),
        }
    }
}
