//! The record of a run: one compact JSON line per operation or sample.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::time::{Instant, SystemTime};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::SourceBytes;

/// Returns the wall-clock time in seconds since 1970, rounded to milliseconds.
pub fn get_unix_time() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as f64 / 1e3
}

/// Measures one operation: its start on the wall clock, its duration on the monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct Stopwatch {
    unix_time: f64,
    instant: Instant,
}

impl Stopwatch {
    /// Reads both clocks.
    pub fn start() -> Self {
        Self { unix_time: get_unix_time(), instant: Instant::now() }
    }

    /// Returns the seconds since the start, rounded to microseconds.
    pub fn get_elapsed_seconds(&self) -> f64 {
        self.instant.elapsed().as_micros() as f64 / 1e6
    }

    /// Describes an operation on `path` that ends now.
    pub fn finish(&self, path: &str, bytes: u64, outcome: Outcome) -> Operation {
        let (start, seconds) = (self.unix_time, self.get_elapsed_seconds());
        let path = path.to_owned();
        Operation { path, start, seconds, bytes, outcome, ..Operation::default() }
    }
}

/// How an operation ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// A read returned one whole generation, or a write or a delete was acknowledged.
    #[default]
    Ok,
    /// The index has no such file.
    NotFound,
    /// The cluster was unavailable, with this message. A write was refused and is never visible.
    Unavailable(String),
    /// A write or a delete may take effect at any later time.
    Unknown,
    /// A read returned wrong, missing or extra bytes.
    Wrong(String),
    /// Any other exit status, with its message.
    Failed(String),
}

impl Outcome {
    /// Returns whether the operation succeeded.
    pub fn is_ok(&self) -> bool {
        *self == Self::Ok
    }
}

/// A read, a write, a delete or a plain TCP transfer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Operation {
    /// The remote path, or the address of a transfer's source.
    pub path: String,
    /// The Unix time at which its process started.
    pub start: f64,
    /// The seconds until its process exited.
    pub seconds: f64,
    /// The size of the file.
    pub bytes: u64,
    /// The generation that it read, or the number of the write or the delete.
    #[serde(default, rename = "gen", skip_serializing_if = "Option::is_none")]
    pub generation: Option<u64>,
    /// The seconds until the first byte of a read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_byte: Option<f64>,
    /// The seconds until each tenth of a large file had been read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub progress: Vec<f64>,
    /// The bytes of a read by source.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sources: Option<SourceBytes>,
    /// How it ended.
    #[serde(default, skip_serializing_if = "Outcome::is_ok")]
    pub outcome: Outcome,
}

impl Operation {
    /// Returns the Unix time of its end.
    pub fn end(&self) -> f64 {
        self.start + self.seconds
    }
}

/// The names in a remote directory at some time from `start` to `start + seconds`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    /// The directory and the times.
    #[serde(flatten)]
    pub operation: Operation,
    /// The names of its entries.
    pub names: Vec<String>,
}

/// The load of one host, and the largest or total figures of its running peers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    /// The Unix time.
    pub time: f64,
    /// Each figure by name.
    #[serde(flatten)]
    pub values: BTreeMap<String, u64>,
}

/// The chunks on the disks of one host's running peers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    /// The name that the inventories of all hosts share in one census.
    pub label: String,
    /// For each peer, the bitmap of each `<blob id>/<segment index>`.
    pub peers: Vec<BTreeMap<String, u64>>,
}

/// One line of the record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// A whole-file `heronfs cat`.
    Read(Operation),
    /// A read after churn has stopped, which must return the last acknowledged generation.
    Audit(Operation),
    /// A `heronfs put`. It is recorded as unknown before it starts, and again when it ends.
    Write(Operation),
    /// A `heronfs rm`, recorded like a write.
    Delete(Operation),
    /// A `heronfs ls`.
    List(Listing),
    /// A plain TCP transfer.
    Transfer(Operation),
    /// The load of a host.
    Sample(Sample),
    /// The chunks on a host.
    Inventory(Inventory),
    /// The chunk count of each blob of the current files. A census counts only these blobs.
    Blobs(BTreeMap<String, u32>),
}

/// An [`Event`] and the index of the host that recorded it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The index of the host.
    pub host: u64,
    /// The event.
    #[serde(flatten)]
    pub event: Event,
}

/// Collects the events of one host from any number of threads.
#[derive(Debug)]
pub struct Recorder {
    host: u64,
    file: Option<File>,
    records: Mutex<Vec<Record>>,
}

impl Recorder {
    /// Creates a recorder that keeps the records in memory, and appends each to `file` if given.
    pub fn new(host: u64, file: Option<File>) -> Self {
        Self { host, file, records: Mutex::default() }
    }

    /// Returns the index of the host.
    pub fn host(&self) -> u64 {
        self.host
    }

    /// Records `event`. Writes and deletes are fsynced, so that they survive a power cut.
    pub fn record(&self, event: Event) -> io::Result<()> {
        let record = Record { host: self.host, event };
        if let Some(mut file) = self.file.as_ref() {
            let mut line = serde_json::to_vec(&record)?;
            line.push(b'\n');
            file.write_all(&line)?;
            let is_mutation = matches!(record.event, Event::Write(_) | Event::Delete(_));
            if is_mutation && file.metadata()?.is_file() {
                file.sync_data()?;
            }
        }
        self.records.lock().push(record);
        Ok(())
    }

    /// Returns every record so far.
    pub fn list_records(&self) -> Vec<Record> {
        self.records.lock().clone()
    }
}
