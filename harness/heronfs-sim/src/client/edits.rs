//! Edits, as a mount commits them: the product's `Splice` decides which chunks a version shares.

use std::ops::Range;

use heronfs_client::sequence::{CopyCheck, Splice};
use heronfs_client::{Error, Result};
use heronfs_proto::control::{Answer, Subject};
use heronfs_proto::index::Entry;
use heronfs_proto::path::RemotePath;
use heronfs_routing::Lookup;

use super::{ClientIo, FileVersion};
use crate::content::derive_hash;

impl ClientIo {
    /// Writes at `destination` the file at `source` with new chunks at the `changed` indexes, which
    /// are not empty. Those beyond the end are appended. Returns `None` if `source` is absent.
    ///
    /// If the two paths are equal, the base must still be current. Otherwise it need only be
    /// retained, as for `copy_file_range`.
    pub async fn edit(
        &self,
        source: &RemotePath,
        destination: &RemotePath,
        changed: Range<u32>,
    ) -> Result<Option<FileVersion>> {
        let Some(entry) = self.open_entry(source).await? else { return Ok(None) };
        let commit_edit = || self.commit_edit(&entry, source, destination, changed.clone());
        match commit_edit().await {
            // The shared chunks have lost holders since the plan, so a mount plans a second time.
            Err(Error::SpliceUnconfirmed(_)) => commit_edit().await.map(Some),
            result => result.map(Some),
        }
    }

    async fn commit_edit(
        &self,
        entry: &Entry,
        source: &RemotePath,
        destination: &RemotePath,
        changed: Range<u32>,
    ) -> Result<FileVersion> {
        let (base, chunk_size) = (self.convert_entry(entry), self.parameters.chunk_size);
        let start = chunk_size.get_chunk_offset(changed.start).min(entry.size);
        let end = start + chunk_size.get_chunk_offset(changed.end - changed.start);
        let length = entry.size.max(end);
        let mut splice = Splice::from_base(entry, chunk_size, &[0..start, end..length], length);
        if let Some(planned) = &mut splice
            && self.confirm_reused_chunks(planned).await.is_err()
        {
            splice = None;
        }

        let is_uploaded = |index: &u32| {
            let offset = chunk_size.get_chunk_offset(*index);
            let is_in_range = |range: &Range<u64>| range.contains(&offset);
            is_in_range(&(start..end))
                || splice.as_ref().is_none_or(|it| it.upload_ranges.iter().any(is_in_range))
        };
        let uploaded = Vec::from_iter((0..chunk_size.count_chunks(length)).filter(is_uploaded));
        let blob = self.upload_blob(&destination.volume, uploaded.len() as u32).await?;
        let blob_id = blob.manifest.chunk_hashes.blob_id;
        let [base_content, new_content] =
            [base.blob_id, blob_id].map(|it| self.history.get_content(it));
        let content = (0..chunk_size.count_chunks(length)).map(|file_index| {
            match uploaded.binary_search(&file_index) {
                Ok(index) => new_content[index],
                Err(_) => base_content[file_index as usize],
            }
        });
        self.history.record_content(blob_id, content.collect());
        let expected = (source == destination).then_some(Some(base));
        self.commit_content(destination, blob, splice, expected).await
    }

    async fn confirm_reused_chunks(&self, splice: &mut Splice) -> Result<()> {
        let timeout = self.timeout.min(Splice::CONFIRMATION_TIMEOUT);
        for (&segment_id, copies) in &mut splice.copies {
            let chunk_ids = segment_id.list_chunks(copies.chunks);
            copies.hashes = chunk_ids.map(|chunk_id| (chunk_id, derive_hash(chunk_id))).collect();
            let subject = Subject::Holders(segment_id);
            let lookup = Lookup::new(self.now(), &self.router, subject, timeout);
            if let Answer::Holders(holders) = self.run_procedure(lookup).await? {
                copies.holders.extend(holders.iter().map(|holder| holder.contact));
            }
        }
        let (now, copies) = (self.now(), splice.copies.clone());
        self.run_procedure(CopyCheck::new(now, &self.router, copies, timeout)).await
    }
}
