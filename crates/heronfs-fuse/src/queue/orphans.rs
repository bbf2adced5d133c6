//! The drafts that other runs of a daemon have left in the spool directory.

use std::io;
use std::sync::Arc;

use super::description::DraftDescription;
use super::record::{Part, StoredDraft};
use crate::spool::Spool;
use crate::spool_directory::{DraftRecord, Run, SpoolDirectory};

/// Returns the commits of the runs that satisfy `is_selected`, in their order. The drafts that were open
/// at the end of such a run become recovery files.
pub(crate) fn collect_orphans(
    directory: &Arc<SpoolDirectory>,
    is_selected: impl Fn(&Run) -> bool,
) -> Vec<(DraftDescription, Arc<DraftRecord>)> {
    let mut commits = Vec::new();
    for (run, numbers) in Run::list_all(&directory.parent) {
        let has_ended = run.has_ended();
        if has_ended {
            run.remove_lock_file();
        }
        if run == directory.run || !is_selected(&run) {
            continue;
        }
        let start = commits.len();
        for number in numbers {
            match inspect_draft(directory, &run, number, has_ended) {
                Ok(commit) => commits.extend(commit),
                // Another process is collecting it.
                Err(error)
                    if matches!(
                        error.kind(),
                        io::ErrorKind::NotFound | io::ErrorKind::WouldBlock
                    ) => {}
                Err(error) => {
                    tracing::error!(run = %run.name, number, %error, "cannot read an earlier draft");
                }
            }
        }
        commits[start..].sort_by_key(|(description, _)| description.sequence);
    }
    commits
}

fn inspect_draft(
    directory: &Arc<SpoolDirectory>,
    run: &Run,
    number: u64,
    has_ended: bool,
) -> io::Result<Option<(DraftDescription, Arc<DraftRecord>)>> {
    let record = run.get_record(number, directory.boot_id);
    match record.load()? {
        Some(StoredDraft::Closed(bytes)) => {
            return Ok(Some((DraftDescription::decode(&bytes)?, record)));
        }
        _ if !has_ended => {}
        Some(StoredDraft::Open(bytes)) => {
            let _lock_file = record.disk.lock_file(Part::Checkpoint)?;
            let description = DraftDescription::decode(&bytes)?;
            record.set_queued();
            match Spool::open(directory.clone(), record.clone(), &description.layout) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                spool => {
                    let reason = "it was open when its mount crashed";
                    spool?.save_for_recovery(&description, reason)?;
                }
            }
            record.remove()?;
        }
        None => record.remove()?,
    }
    Ok(None)
}

/// Reads `record` again. The error is `NotFound` if it no longer describes a commit.
pub(super) fn load_commit(record: &DraftRecord) -> io::Result<DraftDescription> {
    match record.load()? {
        Some(StoredDraft::Closed(bytes)) => DraftDescription::decode(&bytes),
        _ => Err(io::ErrorKind::NotFound.into()),
    }
}
