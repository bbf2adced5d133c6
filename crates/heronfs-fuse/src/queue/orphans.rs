//! The drafts that other runs of a daemon have left in the spool directory.

use std::io;
use std::sync::Arc;

use super::description::DraftDescription;
use super::record::{Part, StoredDraft};
use crate::recovery::ValidRanges;
use crate::spool::Spool;
use crate::spool_directory::{DraftRecord, Run, SpoolDirectory};

/// Returns the commits of the runs that satisfy `is_selected`, in their order. The drafts that were open
/// at the end of such a run, or whose record is damaged, become recovery files and go to `on_recovery`.
/// The error of each draft that cannot be read goes to `on_error`.
pub(crate) fn collect_orphans(
    directory: &Arc<SpoolDirectory>,
    is_selected: impl Fn(&Run) -> bool,
    on_recovery: impl Fn(&Run, &DraftDescription),
    mut on_error: impl FnMut(io::Error),
) -> io::Result<Vec<(DraftDescription, Arc<DraftRecord>)>> {
    let mut commits = Vec::new();
    for (run, numbers) in Run::list_all(&directory.parent)? {
        let has_ended = run.has_ended();
        if has_ended {
            run.remove_lock_file();
        }
        if run == directory.run || !is_selected(&run) {
            continue;
        }
        let start = commits.len();
        for number in numbers {
            let record = run.get_record(number, directory.boot_id);
            let on_recovery = |description: Option<&DraftDescription>| {
                description.inspect(|description| on_recovery(&run, description));
            };
            match inspect_draft(directory, &record, has_ended, on_recovery) {
                Ok(description) => commits.extend(description.zip(Some(record))),
                // Another process is collecting it.
                Err(error)
                    if matches!(
                        error.kind(),
                        io::ErrorKind::NotFound | io::ErrorKind::WouldBlock
                    ) => {}
                Err(error) => {
                    let message =
                        format!("cannot read draft {number} of run {}: {error}", run.name);
                    on_error(io::Error::new(error.kind(), message));
                }
            }
        }
        commits[start..].sort_by_key(|(description, _)| description.sequence);
    }
    Ok(commits)
}

/// Returns the description of `record` if that is a commit. Otherwise, if its run `has_ended`, this moves
/// its bytes to a recovery file, calls `on_recovery` and removes it.
pub(super) fn inspect_draft(
    directory: &Arc<SpoolDirectory>,
    record: &Arc<DraftRecord>,
    has_ended: bool,
    on_recovery: impl Fn(Option<&DraftDescription>),
) -> io::Result<Option<DraftDescription>> {
    let (description, is_current, may_be_applied) = match record.load()? {
        StoredDraft::Closed(bytes) => return DraftDescription::decode(&bytes).map(Some),
        StoredDraft::Abandoned { .. } if !has_ended => return Ok(None),
        StoredDraft::Abandoned { description, is_current, may_be_applied } => {
            (description, is_current, may_be_applied)
        }
    };
    let data_file = match record.disk.lock_file(Part::Data) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return record.remove().map(|()| None);
        }
        result => result?,
    };
    let mut description = description.and_then(|bytes| DraftDescription::decode(&bytes).ok());
    let reason = match is_current && !may_be_applied {
        true => "it was open when its mount crashed",
        false => "the record of its commit is damaged",
    };
    if let Some(DraftDescription { may_be_applied: flag, layout, extension, .. }) = &mut description
    {
        *flag = may_be_applied;
        extension.is_report_deferred =
            record.disk.run.name.mount_point != directory.run.name.mount_point;
        if let Some((epoch, checksums)) = extension.checkpoint_checksums.take() {
            layout.checksums =
                record.has_checksum_epoch(epoch, extension.boot_id).then_some(checksums);
        }
    }
    let is_saved = match &description {
        Some(description) if is_current && !description.extension.is_provisional => {
            record.set_queued();
            let spool = Spool::open(directory.clone(), record.clone(), &description.layout)?;
            spool.save_for_recovery(description, reason)?.is_some()
        }
        _ if data_file.metadata()?.len() == 0 => false,
        description => {
            let (description, ranges) = (description.as_ref(), ValidRanges::Unknown);
            directory.recovery.save_file(&record.disk, &data_file, description, reason, ranges)?;
            true
        }
    };
    if is_saved {
        on_recovery(description.as_ref());
    }
    record.remove().map(|()| None)
}
