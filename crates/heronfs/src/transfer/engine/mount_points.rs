//! Remembers where file systems were mounted in a source, because an unmounted one looks like a
//! directory whose files were removed.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{self, Path, PathBuf};
use std::sync::Mutex;
use std::{env, fs};

use anyhow::bail;
use heronfs_proto::hash_tree::hash_content;
use heronfs_proto::path::RemotePath;

use super::TransferOptions;
use crate::output::{escape_text, print_message};
use crate::tree::{Node, Pair, Root};

/// The mount points that the passes from one source to one destination have seen on this host.
pub struct MountPoints {
    source: PathBuf,
    /// Each path ends with NUL there.
    record_path: PathBuf,
    /// Paths from the source, or an absolute one that contains the source.
    paths: Mutex<BTreeSet<PathBuf>>,
    options: TransferOptions,
}

fn get_state_directory() -> PathBuf {
    let directory = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    directory.unwrap_or_else(|| env::home_dir().unwrap_or_default().join(".local/state"))
}

fn is_mount_root(path: &Path) -> bool {
    Root::open_local(path).and_then(|root| root.read_node()).is_ok_and(|node| node.is_mount_root)
}

impl MountPoints {
    pub fn load(source: &Path, destination: &RemotePath, options: &TransferOptions) -> Self {
        // Unlike the canonical path, this one does not depend on what is mounted.
        let source = PathBuf::from_iter(&path::absolute(source).unwrap_or(source.to_owned()));
        let (host, destination) = (rustix::system::uname(), destination.to_string());
        let parts =
            [host.nodename().to_bytes(), source.as_os_str().as_bytes(), destination.as_bytes()];
        let name = hash_content(&parts.join(&0)).to_string();
        let record_path = get_state_directory().join("heronfs/mount-points").join(&name[..16]);
        let record = fs::read(&record_path).unwrap_or_default();
        let paths = record.split(|&byte| byte == 0).filter(|path| !path.is_empty());
        let paths = Mutex::new(paths.map(|path| OsStr::from_bytes(path).into()).collect());
        Self { source, record_path, paths, options: options.clone() }
    }

    fn append_to_record(&self, path: &Path) -> io::Result<()> {
        self.record_path.parent().map(fs::create_dir_all).transpose()?;
        let mut file = fs::File::options().create(true).append(true).open(&self.record_path)?;
        file.write_all(&[path.as_os_str().as_bytes(), b"\0"].concat())?;
        file.sync_data()
    }

    fn add_path(&self, path: &Path) {
        if self.paths.lock().expect("no planner panics").insert(path.to_owned())
            && self.options.dry_run_as_json.is_none()
            && let Err(error) = self.append_to_record(path)
            && self.options.removes_extra_entries
        {
            print_message(escape_text(&format!(
                "warning: a later run cannot detect that {} is unmounted: cannot write {}: {error}",
                self.source.join(path).display(),
                self.record_path.display()
            )));
        }
    }

    fn refuse_removals(&self, path: &Path) -> anyhow::Result<()> {
        bail!(
            "{} is no longer a mount point, so --delete removes nothing; mount it, or remove {}",
            self.source.join(path).display(),
            self.record_path.display()
        )
    }

    /// Records the file system that contains the source. With `--delete`, it fails if an earlier
    /// one is not mounted.
    pub fn check_root(&self) -> anyhow::Result<()> {
        let paths = self.paths.lock().expect("no planner panics").clone();
        if self.options.removes_extra_entries
            && let Some(path) = paths.iter().find(|it| it.is_absolute() && !is_mount_root(it))
        {
            return self.refuse_removals(path);
        }
        let source = self.source.canonicalize()?;
        let mut ancestors = source.ancestors().filter(|it| it.parent().is_some());
        ancestors.find(|it| is_mount_root(it)).inspect(|path| self.add_path(path));
        Ok(())
    }

    /// Like [`Self::check_root`], for the directory `pair` below the source.
    pub fn check_directory(&self, pair: &Pair) -> anyhow::Result<()> {
        let path = pair.key.as_path();
        if let Some(Node { is_mount_root: true, .. }) = pair.source {
            self.add_path(path);
        } else if self.options.removes_extra_entries
            && self.paths.lock().expect("no planner panics").contains(path)
        {
            return self.refuse_removals(path);
        }
        Ok(())
    }
}
