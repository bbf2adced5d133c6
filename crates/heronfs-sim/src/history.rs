//! The calls that clients made and their results, and the check that they are linearizable.
//!
//! Each path is a register whose value is the blob that its last write uploaded. A refused write is
//! omitted, so a read of it fails the check. A write whose outcome is unknown may take effect at
//! any later time. A stale read, a lost write and a deleted file that reappears all fail it too.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use heronfs_proto::path::RemotePath;
use heronfs_proto::{BlobId, ChunkId};
use porcupine_rs::{Model, Operation};

type Value = Option<BlobId>;

/// What a write requires of the value that it replaces.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Expectation {
    Any,
    Present,
    Exactly(Value),
}

impl Expectation {
    fn is_met(self, value: Value) -> bool {
        match self {
            Self::Any => true,
            Self::Present => value.is_some(),
            Self::Exactly(expected) => value == expected,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Action {
    Read(Value),
    AcknowledgedWrite(Expectation, Value),
    /// The index said that the expectation was not met.
    RejectedWrite(Expectation),
    UnknownWrite(Expectation, Value),
}

#[derive(Clone)]
struct Register;

impl Model for Register {
    type State = Value;
    type Op = Action;
    type Metadata = ();

    fn init() -> Value {
        None
    }

    fn step(&value: &Value, action: &Action) -> (bool, Value) {
        match *action {
            Action::Read(result) => (result == value, value),
            Action::AcknowledgedWrite(expectation, new_value) => {
                (expectation.is_met(value), new_value)
            }
            Action::RejectedWrite(expectation) => (!expectation.is_met(value), value),
            Action::UnknownWrite(expectation, new_value) => {
                (true, if expectation.is_met(value) { new_value } else { value })
            }
        }
    }
}

#[derive(Default)]
struct Records {
    /// `None` is a write that was refused.
    calls: Vec<Option<(RemotePath, Operation<Register>)>>,
    allocated_blob_ids: BTreeSet<BlobId>,
    /// The chunks of the file that each write intended, by the blob that it uploaded.
    contents: BTreeMap<BlobId, Vec<ChunkId>>,
    /// The simulation time in nanoseconds, increased where necessary to make each value unique.
    timestamp: i64,
}

/// Clones refer to one history.
#[derive(Clone, Default)]
pub(crate) struct History(Rc<RefCell<Records>>);

impl History {
    pub fn advance_clock(&self, now: Duration) {
        let mut records = self.0.borrow_mut();
        records.timestamp = records.timestamp.max(now.as_nanos() as i64);
    }

    pub fn take_timestamp(&self) -> i64 {
        let mut records = self.0.borrow_mut();
        records.timestamp += 1;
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

    /// Records a call that began at `call_time` and, unless its outcome is unknown, returns now.
    pub fn record_call(&self, path: &RemotePath, call_time: i64, op: Action) -> usize {
        tracing::debug!(%path, call_time, ?op, "call");
        let return_time =
            if matches!(op, Action::UnknownWrite(..)) { i64::MAX } else { self.take_timestamp() };
        let calls = &mut self.0.borrow_mut().calls;
        calls.push(Some((
            path.clone(),
            Operation { client_id: None, call_time, return_time, op, metadata: None },
        )));
        calls.len() - 1
    }

    /// Records a write, whose outcome is unknown until one of the next three methods is called.
    pub fn begin_write(&self, path: &RemotePath, expectation: Expectation, value: Value) -> usize {
        self.record_call(path, self.take_timestamp(), Action::UnknownWrite(expectation, value))
    }

    pub fn acknowledge_write(&self, call: usize) {
        self.end_write(call, Action::AcknowledgedWrite);
    }

    pub fn reject_write(&self, call: usize) {
        self.end_write(call, |expectation, _| Action::RejectedWrite(expectation));
    }

    pub fn discard_write(&self, call: usize) {
        self.0.borrow_mut().calls[call] = None;
    }

    fn end_write(&self, call: usize, build_action: fn(Expectation, Value) -> Action) {
        let record = self.0.borrow_mut().calls[call].take();
        let Some((path, Operation { op: Action::UnknownWrite(expectation, value), call_time, .. })) =
            record
        else {
            unreachable!("a write ends once");
        };
        self.record_call(&path, call_time, build_action(expectation, value));
    }

    pub fn list_paths(&self) -> BTreeSet<RemotePath> {
        self.0.borrow().calls.iter().flatten().map(|(path, _)| path.clone()).collect()
    }

    /// Panics unless the calls of each path are linearizable.
    pub fn check_linearizability(&self) {
        let records = self.0.borrow();
        let mut operations_by_path = BTreeMap::<_, Vec<_>>::new();
        for (path, operation) in records.calls.iter().flatten() {
            operations_by_path.entry(path).or_default().push(operation.clone());
        }
        for (path, operations) in operations_by_path {
            if !porcupine_rs::check_operations(&operations) {
                let describe = |call: &Operation<_>| {
                    format!("{}..{} {:?}", call.call_time, call.return_time, call.op)
                };
                let lines: Vec<_> = operations.iter().map(describe).collect();
                panic!("the history of {path} is not linearizable:\n{}", lines.join("\n"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::VolumeId;

    use super::*;

    fn build_value(sequence: u64) -> Value {
        Some(BlobId { volume_id: VolumeId(0), epoch: 0, sequence })
    }

    /// Writes 1, then starts to write `value` and ends that with `end_write`, then reads `results`.
    fn check_reads(value: Value, end_write: fn(&History, usize), results: &[Value]) {
        let (history, path) = (History::default(), "/data/file".parse().unwrap());
        history.acknowledge_write(history.begin_write(&path, Expectation::Any, build_value(1)));
        end_write(&history, history.begin_write(&path, Expectation::Present, value));
        for &result in results {
            history.record_call(&path, history.take_timestamp(), Action::Read(result));
        }
        history.check_linearizability();
    }

    #[test]
    fn unknown_write_may_take_effect_late() {
        check_reads(build_value(2), |_, _| {}, &[build_value(1), build_value(2)]);
    }

    #[test]
    #[should_panic(expected = "not linearizable")]
    fn stale_read_is_a_violation() {
        check_reads(build_value(2), History::acknowledge_write, &[build_value(1)]);
    }

    #[test]
    #[should_panic(expected = "not linearizable")]
    fn visible_refused_write_is_a_violation() {
        check_reads(build_value(2), History::discard_write, &[build_value(2)]);
    }

    #[test]
    #[should_panic(expected = "not linearizable")]
    fn reappearing_deleted_file_is_a_violation() {
        check_reads(None, |_, _| {}, &[None, build_value(1)]);
    }
}
