//! Records the calls of the clients and their results for the history checker.
//!
//! Each path is a directory with one name, whose content is the blob that its last write uploaded.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use heronfs_check::find_violations;
use heronfs_check::history::{
    self, Condition, ContentId, Interface, MAX_STALENESS, Operation, Request, Response,
};
use heronfs_proto::path::RemotePath;
use heronfs_proto::{BlobId, ChunkId};

#[derive(Default)]
struct Records {
    history: history::History,
    directory_indexes: BTreeMap<RemotePath, u64>,
    content_ids: BTreeMap<BlobId, ContentId>,
    allocated_blob_ids: BTreeSet<BlobId>,
    /// The chunks of the file that each write intended, by the blob that it uploaded.
    contents: BTreeMap<BlobId, Vec<ChunkId>>,
    /// The simulation time, increased where necessary to make each value unique.
    timestamp: Duration,
}

/// Returns the number of `key` in `numbers`, which assigns them in order of first use.
fn assign_number<Key: Ord>(numbers: &mut BTreeMap<Key, u64>, key: Key) -> u64 {
    let next_number = numbers.len() as u64;
    *numbers.entry(key).or_insert(next_number)
}

/// Clones refer to one history.
#[derive(Clone, Default)]
pub(crate) struct History(Rc<RefCell<Records>>);

impl History {
    pub fn advance_clock(&self, now: Duration) {
        let mut records = self.0.borrow_mut();
        records.timestamp = records.timestamp.max(now);
    }

    pub fn take_timestamp(&self) -> Duration {
        let mut records = self.0.borrow_mut();
        records.timestamp += Duration::from_nanos(1);
        records.timestamp
    }

    pub fn record_allocation(&self, blob_id: BlobId) {
        assert!(
            self.0.borrow_mut().allocated_blob_ids.insert(blob_id),
            "blob {blob_id} was allocated twice"
        );
    }

    pub fn record_content(&self, blob_id: BlobId, chunk_ids: Vec<ChunkId>) {
        self.0.borrow_mut().contents.insert(blob_id, chunk_ids);
    }

    /// Returns the chunks, in order, of the file that the write of `blob_id` intended.
    pub fn get_content(&self, blob_id: BlobId) -> Vec<ChunkId> {
        self.0.borrow().contents[&blob_id].clone()
    }

    fn get_content_id(&self, blob_id: BlobId) -> ContentId {
        assign_number(&mut self.0.borrow_mut().content_ids, blob_id)
    }

    /// Records a call whose outcome is unknown until [`Self::end_call`], and returns its index.
    fn begin_call(&self, path: &RemotePath, start: Duration, request: Request) -> usize {
        let Records { history, directory_indexes, .. } = &mut *self.0.borrow_mut();
        tracing::debug!(call = history.operations.len(), %path, ?start, ?request, "call");
        history.operations.push(Operation {
            client_index: 0,
            interface: Interface::Library,
            directory_index: assign_number(directory_indexes, path.clone()),
            start,
            end: start,
            may_fail: true,
            max_staleness: Duration::ZERO,
            request,
            response: Response::Unknown(String::new()),
        });
        history.operations.len() - 1
    }

    pub fn end_call(&self, call: usize, response: Response) {
        tracing::debug!(call, ?response, "return");
        let end = self.take_timestamp();
        let operation = &mut self.0.borrow_mut().history.operations[call];
        (operation.end, operation.response) = (end, response);
    }

    /// Records a read that began at `start` and now returns `blob_id`, or no file.
    pub fn record_read(
        &self,
        path: &RemotePath,
        start: Duration,
        blob_id: Option<BlobId>,
    ) -> usize {
        let call = self.begin_call(path, start, Request::Stat { name_index: 0 });
        let content_id = blob_id.map(|blob_id| self.get_content_id(blob_id));
        self.end_call(call, content_id.map_or(Response::NotFound, |id| Response::Found(vec![id])));
        call
    }

    /// Records that a client serves `blob_id` from its cache now.
    pub fn record_cached_read(&self, path: &RemotePath, blob_id: BlobId) {
        let call = self.record_read(path, self.take_timestamp(), Some(blob_id));
        self.0.borrow_mut().history.operations[call].max_staleness = MAX_STALENESS;
    }

    /// If `expected` is set, the write requires that blob at `path`, or no file.
    pub fn begin_put(
        &self,
        path: &RemotePath,
        blob_id: BlobId,
        expected: Option<Option<BlobId>>,
    ) -> usize {
        let condition = match expected {
            None => Condition::Always,
            Some(None) => Condition::Absent,
            Some(Some(expected_id)) => Condition::Content(self.get_content_id(expected_id)),
        };
        let request =
            Request::Put { name_index: 0, content_id: self.get_content_id(blob_id), condition };
        self.begin_call(path, self.take_timestamp(), request)
    }

    pub fn begin_delete(&self, path: &RemotePath) -> usize {
        self.begin_call(path, self.take_timestamp(), Request::Delete { name_index: 0 })
    }

    /// Ends a write whose condition the index found unmet, or a delete of a missing file.
    pub fn reject_write(&self, call: usize) {
        let request = self.0.borrow().history.operations[call].request;
        let is_delete = matches!(request, Request::Delete { .. });
        self.end_call(call, if is_delete { Response::NotFound } else { Response::ConditionFailed });
    }

    /// Ends a write that must never take effect.
    pub fn refuse_write(&self, call: usize) {
        self.end_call(call, Response::Unavailable(String::new()));
    }

    /// Discards the calls so far, of which the index may have lost some. No call may be pending.
    pub fn discard_operations(&self) {
        let Records { history, directory_indexes, .. } = &mut *self.0.borrow_mut();
        history.operations.clear();
        directory_indexes.clear();
    }

    pub fn list_paths(&self) -> BTreeSet<RemotePath> {
        self.0.borrow().directory_indexes.keys().cloned().collect()
    }

    /// Panics at the first violation, with all calls on its path.
    pub fn check_operations(&self) {
        let Records { history, directory_indexes, .. } = &*self.0.borrow();
        let Some(violation) = find_violations(history).into_iter().next() else { return };
        let index = violation.operation.directory_index;
        let (path, _) =
            directory_indexes.iter().find(|(_, it)| **it == index).expect("each call has a path");
        let calls = history.operations.iter().filter(|call| call.directory_index == index);
        let lines =
            Vec::from_iter(calls.map(|it| {
                format!("{:?}..{:?} {:?} {:?}", it.start, it.end, it.request, it.response)
            }));
        panic!("{path}: {violation}\n{}", lines.join("\n"));
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::VolumeId;

    use super::*;

    fn build_value(sequence: u64) -> Option<BlobId> {
        Some(BlobId { volume_id: VolumeId(0), epoch: 0, sequence })
    }

    /// Writes 1, then starts to write `value` and ends that with `end_write`, then reads `results`.
    fn check_reads(
        value: Option<BlobId>,
        end_write: fn(&History, usize),
        results: &[Option<BlobId>],
    ) {
        let (history, path) = (History::default(), "/data/file".parse().unwrap());
        let begin_write = |value| match value {
            Some(blob_id) => history.begin_put(&path, blob_id, None),
            None => history.begin_delete(&path),
        };
        acknowledge_write(&history, begin_write(build_value(1)));
        end_write(&history, begin_write(value));
        for &result in results {
            history.record_read(&path, history.take_timestamp(), result);
        }
        history.check_operations();
    }

    fn acknowledge_write(history: &History, call: usize) {
        history.end_call(call, Response::Acknowledged);
    }

    #[test]
    fn unknown_write_may_take_effect_late() {
        check_reads(build_value(2), |_, _| {}, &[build_value(1), build_value(2)]);
    }

    #[test]
    #[should_panic(expected = "not linearizable")]
    fn stale_read_is_a_violation() {
        check_reads(build_value(2), acknowledge_write, &[build_value(1)]);
    }

    #[test]
    #[should_panic(expected = "not linearizable")]
    fn visible_refused_write_is_a_violation() {
        check_reads(build_value(2), History::refuse_write, &[build_value(2)]);
    }

    #[test]
    #[should_panic(expected = "not linearizable")]
    fn reappearing_deleted_file_is_a_violation() {
        check_reads(None, |_, _| {}, &[None, build_value(1)]);
    }
}
