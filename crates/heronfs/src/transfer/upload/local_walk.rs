//! The walk of a local tree, in the order of a remote listing.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;

use heronfs_client::TreePath;
use rustix::fs::{AtFlags, Dir, FileType, OFlags, statat};

/// The entries of one directory that the walk has not reached.
pub struct LocalChildren {
    directory: TreePath,
    /// Each name, with `/` appended for a directory, and then NUL. One buffer keeps a million names small.
    keys: Vec<u8>,
    /// The offsets in `keys`, the last key first.
    offsets: Vec<usize>,
}

fn get_key(keys: &[u8], offset: usize) -> &[u8] {
    keys[offset..].split(|&byte| byte == 0).next().unwrap_or_default()
}

impl LocalChildren {
    pub fn read(directory: &TreePath) -> io::Result<Self> {
        let descriptor = directory.open(OFlags::DIRECTORY)?;
        let (mut keys, mut offsets) = (Vec::new(), Vec::new());
        for entry in Dir::read_from(&descriptor)? {
            let entry = entry?;
            let name = entry.file_name();
            if name == c"." || name == c".." {
                continue;
            }
            let file_type = match entry.file_type() {
                FileType::Unknown => statat(&descriptor, name, AtFlags::SYMLINK_NOFOLLOW)
                    .map_or(FileType::Unknown, |status| FileType::from_raw_mode(status.st_mode)),
                file_type => file_type,
            };
            offsets.push(keys.len());
            keys.extend_from_slice(name.to_bytes());
            keys.extend_from_slice(if file_type.is_dir() { b"/\0" } else { b"\0" });
        }
        offsets.sort_unstable_by(|&left, &right| get_key(&keys, right).cmp(get_key(&keys, left)));
        Ok(Self { directory: directory.clone(), keys, offsets })
    }
}

impl Iterator for LocalChildren {
    type Item = TreePath;

    fn next(&mut self) -> Option<TreePath> {
        let key = get_key(&self.keys, self.offsets.pop()?);
        let name = OsStr::from_bytes(key.strip_suffix(b"/").unwrap_or(key));
        let TreePath { root, relative_path } = &self.directory;
        Some(TreePath { root: root.clone(), relative_path: relative_path.join(name) })
    }
}
