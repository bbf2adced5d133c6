//! Keeps a write from being applied after one to the same key that has arrived later.
//!
//! The endpoint does not learn that a client has timed out if the close of its connection is lost. That
//! client may then write the key again while the endpoint still uploads the first body.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::path::RemotePath;
use parking_lot::Mutex;
use s3s::{S3Result, s3_error};
use tokio::sync::watch;
use tokio::time::timeout;

/// A write waits this long for the content of earlier ones, so that small concurrent writes all succeed.
const CONTENT_TIMEOUT: Duration = Duration::from_secs(2);

/// The running writes of one key by their arrival, each with whether it has its content.
type KeyWrites = watch::Sender<BTreeMap<u64, bool>>;

/// The running writes of an endpoint. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct WriteOrder(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    keys: HashMap<RemotePath, KeyWrites>,
    last_number: u64,
}

/// The position of one write. It ends when dropped.
pub(crate) struct WriteTicket {
    order: WriteOrder,
    path: RemotePath,
    writes: KeyWrites,
    number: u64,
}

impl WriteOrder {
    /// Call this when a write to `path` arrives.
    pub fn register_write(&self, path: &RemotePath) -> WriteTicket {
        let mut state = self.0.lock();
        state.last_number += 1;
        let (number, writes) = (state.last_number, state.keys.entry(path.clone()).or_default());
        writes.send_modify(|writes| _ = writes.insert(number, false));
        WriteTicket { order: self.clone(), path: path.clone(), writes: writes.clone(), number }
    }
}

impl WriteTicket {
    /// Returns once no earlier write can start a commit. Fails if a later one has not waited for this.
    /// Earlier writes are canceled only after `authorization` has succeeded.
    pub async fn wait_for_commit(
        &self,
        authorization: impl Future<Output = S3Result<()>>,
    ) -> S3Result<()> {
        let mark_complete = |writes: &mut BTreeMap<_, _>| {
            writes.get_mut(&self.number).map(|has_content| *has_content = true).is_some()
        };
        if !self.writes.send_if_modified(mark_complete) {
            let path = self.path.to_string();
            return Err(s3_error!(
                ServiceUnavailable,
                "a later request has written {path:?} first"
            ));
        }
        let wait_until_first = async || {
            let mut changes = self.writes.subscribe();
            // `self` is a sender, so the channel stays open.
            drop(changes.wait_for(|writes| writes.range(..self.number).next().is_none()).await);
        };
        if timeout(CONTENT_TIMEOUT, wait_until_first()).await.is_err() {
            authorization.await?;
            self.writes.send_modify(|writes| {
                writes.retain(|number, has_content| *has_content || *number > self.number);
            });
            wait_until_first().await;
        }
        Ok(())
    }
}

impl Drop for WriteTicket {
    fn drop(&mut self) {
        let mut state = self.order.0.lock();
        self.writes.send_modify(|writes| _ = writes.remove(&self.number));
        if state.keys.get(&self.path).is_some_and(|writes| writes.borrow().is_empty()) {
            state.keys.remove(&self.path);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn write_waits_for_an_earlier_commit_and_cancels_an_earlier_upload() {
        let (order, path) = (WriteOrder::default(), "/data/key".parse().unwrap());
        let [committing, uploading, later] = [(); 3].map(|()| order.register_write(&path));
        committing.wait_for_commit(ready(Ok(()))).await.unwrap();
        assert!(later.wait_for_commit(ready(Err(s3_error!(AccessDenied)))).await.is_err());
        assert_eq!(later.writes.borrow().len(), 3);
        assert!(timeout(10 * CONTENT_TIMEOUT, later.wait_for_commit(ready(Ok(())))).await.is_err());
        assert!(uploading.wait_for_commit(ready(Ok(()))).await.is_err());
        drop(committing);
        later.wait_for_commit(ready(Ok(()))).await.unwrap();
        drop((uploading, later));
        assert!(order.0.lock().keys.is_empty());
    }
}
