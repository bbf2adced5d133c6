//! Checks at mount time that the kernel supports [`Task::RaiseLength`], which no document promises.
//!
//! Without it, reads would end at an outdated length. The watchdog tries it on an empty file in the
//! mount point, which has a random name and exists only in the kernel.

use std::io;
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use fuser::{FileAttr, FileType, INodeNo};

use super::{FileSystem, RequestedName};
use crate::inode_table::ROOT_INODE;
use crate::replies::InodeAttributes;
use crate::watchdog::Task;

/// The inode table never assigns this number.
pub(super) const PROBE_INODE: u64 = ROOT_INODE + 1;
/// No volume's name starts with a dot.
static PROBE_NAME: LazyLock<String> = LazyLock::new(|| format!(".probe-{}", rand::random::<u64>()));

impl FileSystem {
    /// Fails if the mount must not be used on this kernel.
    pub(crate) async fn probe_kernel(&self) -> io::Result<()> {
        let build_task = |mount_point: &Path| Task::ProbeRaiseLength {
            inode_number: PROBE_INODE,
            path: mount_point.join(&*PROBE_NAME).into(),
        };
        if self.run_at_mount_point(build_task).await || self.find_mount_point().is_none() {
            return Ok(());
        }
        Err(io::Error::other(
            "this kernel does not raise the length of a file for FUSE_NOTIFY_STORE, so reads could \
             end early; use another kernel, or `heronfs get` and the S3 endpoint",
        ))
    }

    /// Answers the lookup of `requested` if it is the name of the probe.
    pub(super) fn look_up_probe(&self, requested: &RequestedName) -> Option<InodeAttributes> {
        (requested.parent == ROOT_INODE && requested.name.to_str() == Some(&PROBE_NAME)).then(
            || {
                let (ino, kind) = (INodeNo(PROBE_INODE), FileType::RegularFile);
                let attributes = FileAttr { ino, kind, nlink: 1, ..self.build_root_attributes() };
                InodeAttributes {
                    attributes,
                    timeout: Duration::ZERO,
                    name_timeout: Duration::ZERO,
                }
            },
        )
    }
}
