//! The deletion of a volume: its own group closes it, and the root group then records that.

use heronfs_proto::VolumeId;
use heronfs_proto::index::{DeletedVolume, IndexError, UPLOAD_TIMEOUT};
use heronfs_proto::path::Name;

use crate::error::{Result, check_argument};
use crate::keys;
use crate::records::Header;
use crate::state::{State, Table, WritableState};

/// Returns what a volume with `header` still contains, or `None` if it is empty.
fn describe_contents(header: &Header) -> Option<String> {
    let usage = header.usage;
    let minutes = UPLOAD_TIMEOUT.as_secs() / 60;
    let counts = [
        (usage.file_count + usage.directory_count, "files or directories".to_owned()),
        (
            usage.retained_version_count,
            "retained versions, which a retention of 0s discards".to_owned(),
        ),
        (header.snapshots.count, "snapshots".to_owned()),
        (header.protection_count, "protected directories".to_owned()),
        (usage.multipart_upload_count, "incomplete multipart uploads".to_owned()),
        (
            usage.pending_upload_count,
            format!("pending uploads, which end {minutes} minutes after their client"),
        ),
        (usage.stored_bytes, "bytes in removed files that are still open".to_owned()),
    ];
    let first = counts.into_iter().find(|(count, _)| *count > 0);
    first.map(|(count, subject)| format!("{count} {subject}"))
}

impl<T: Table> State<T> {
    /// Fails with `NoSuchVolume` if the volume is closed.
    pub fn check_open(&self) -> Result<()> {
        let name = self.get_volume()?.name;
        match self.get(&keys::closure())? {
            Some(_) => Err(IndexError::NoSuchVolume(name.clone()).into()),
            None => Ok(()),
        }
    }
}

impl WritableState<'_> {
    pub fn close_volume(&mut self, volume_id: VolumeId) -> Result<DeletedVolume> {
        let name = self.get_volume()?.name.clone();
        if volume_id != self.get_volume()?.volume_id {
            return Err(IndexError::NoSuchVolume(name).into());
        }
        if self.header.retention.is_zero() {
            self.expire_records()?;
        }
        if let Some(contents) = describe_contents(&self.header) {
            return Err(IndexError::VolumeNotEmpty { name, contents }.into());
        }
        let last_id = self.header.last_id.max(self.header.sequence + 1);
        let volume = DeletedVolume { volume_id, last_id };
        self.put(keys::closure(), &volume)?;
        Ok(volume)
    }

    pub fn delete_volume(&mut self, name: &Name, volume: DeletedVolume) -> Result<()> {
        let key = keys::volumes().with_text(name.as_str());
        if self.get(&key)?.is_some_and(|record| record.volume_id == volume.volume_id) {
            self.delete(key)?;
            self.delete(keys::volume_users(volume.volume_id))?;
            self.delete(keys::volume_owners(volume.volume_id))?;
            self.put(keys::deleted_volume(volume.volume_id), &volume)?;
            self.put(keys::last_deleted_volume(name), &volume)?;
        }
        Ok(())
    }

    pub fn continue_after(&mut self, DeletedVolume { last_id, .. }: DeletedVolume) -> Result<()> {
        check_argument(last_id <= u64::MAX / 2, "last_id leaves too few numbers")?;
        let header = &mut self.header;
        header.last_id = header.last_id.max(last_id);
        header.sequence = header.sequence.max(last_id);
        header.min_sequence = header.min_sequence.max(last_id);
        Ok(())
    }
}
