//! Recent lookups, which the files of one pack share.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use heronfs_proto::control::{Answer, Holder, Subject};
use heronfs_proto::{BootTime, MIN_COPIES, SegmentId};
use parking_lot::Mutex;

use crate::sequence::select_part_holders;
use crate::{Client, Result};

/// An older answer is not used, because peers may have failed or filled up since.
const ANSWER_LIFETIME: Duration = Duration::from_secs(1);

/// A running or finished lookup. It gives `None` after a failure.
pub(crate) type SharedLookup = Shared<BoxFuture<'static, Option<Answer>>>;

/// The lookups of the last [`ANSWER_LIFETIME`], with their starts.
#[derive(Default)]
pub(crate) struct SharedLookups(Mutex<BTreeMap<Subject, (BootTime, SharedLookup)>>);

impl SharedLookups {
    /// Returns the recent lookup of `subject`, if there is one.
    pub fn find_lookup(&self, subject: Subject) -> Option<SharedLookup> {
        let lookups = self.0.lock();
        let (started_at, lookup) = lookups.get(&subject)?;
        (BootTime::now() - *started_at < ANSWER_LIFETIME).then(|| lookup.clone())
    }
}

impl Client {
    /// Returns the recent lookup of `subject`, or starts one in the background.
    pub(crate) fn share_lookup(&self, subject: Subject) -> SharedLookup {
        let (mut lookups, now) = (self.shared_lookups().0.lock(), BootTime::now());
        let is_recent = |started_at: BootTime| now - started_at < ANSWER_LIFETIME;
        if let Some((_, lookup)) = lookups.get(&subject).filter(|(time, _)| is_recent(*time)) {
            return lookup.clone();
        }
        lookups.retain(|_, (started_at, _)| is_recent(*started_at));
        let client = self.with_timeout(self.timeout().min(ANSWER_LIFETIME));
        let task = tokio::spawn(async move { client.look_up(subject).await.ok() });
        let lookup = task.map(|answer| answer.ok().flatten()).boxed().shared();
        lookups.insert(subject, (now, lookup.clone()));
        lookup
    }

    /// Finds the holders of a [part](SegmentId::list_parts), with its bitmaps, more thoroughly as
    /// `retry_count` grows.
    pub(crate) async fn look_up_part_holders(
        &self,
        part_id: SegmentId,
        retry_count: u32,
    ) -> Result<Vec<Holder>> {
        let (segment_id, _) = part_id.locate_part();
        if part_id.blob_id.is_packed()
            && retry_count == 0
            && let Some(Answer::Holders(holders)) = self.share_lookup(Subject::Holders(segment_id)).await
            && let holders = select_part_holders(part_id, holders)
            // With fewer, the file may be newer than the answer.
            && holders.len() >= MIN_COPIES.into()
        {
            return Ok(holders);
        }
        Ok(select_part_holders(part_id, self.look_up_holders(segment_id, retry_count).await?))
    }
}
