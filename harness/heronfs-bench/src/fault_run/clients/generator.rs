//! The random requests of one client.

use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use heronfs_check::history::{Condition, Interface, Operation, Request, Response, SnapshotAction};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::catalog::{MAX_SMALL_BYTES, NAME_COUNT};
use super::{Catalog, Client, Directory};

const MAX_THINK_TIME: Duration = Duration::from_millis(100);
/// Short timeouts, from 4 ms to 2 s, expire in every phase of a write and so exercise its abort.
const SHORT_TIMEOUT_EXPONENTS: std::ops::Range<f64> = 2.0..11.0;
/// Each directory has this many names for snapshots.
const SNAPSHOT_COUNT: usize = 2;

pub(crate) struct Generator<'a> {
    pub client_index: usize,
    pub client: Box<dyn Client>,
    pub catalog: &'a Catalog,
    pub random: ChaCha8Rng,
    pub run_start: Instant,
    pub has_snapshots: bool,
    pub operations: Vec<Operation>,
}

impl Generator<'_> {
    /// Sends one random request, after those that it depends on.
    pub fn run_step(&mut self) -> Result<()> {
        thread::sleep(MAX_THINK_TIME.mul_f64(self.random.random()));
        let mut directory = self.catalog.select_directory(&mut self.random);
        if !directory.is_created.load(Ordering::Acquire) {
            if self.send(&directory, Request::CreateDirectory, None)? != Response::Acknowledged {
                return Ok(());
            }
            directory.is_created.store(true, Ordering::Release);
        }
        let interface = self.client.interface();
        let name_index = self.random.random_range(..NAME_COUNT);
        let offset = self.random.random_range(..MAX_SMALL_BYTES / 2);
        let length = self.random.random_range(1..MAX_SMALL_BYTES / 2);
        let handle = self.client.list_handles().choose(&mut self.random).cloned();
        let request = match (self.random.random_range(0..100), handle) {
            _ if self.has_snapshots && self.random.random_ratio(1, 3) => {
                self.build_snapshot_request(name_index)
            }
            (0..15, _) => self.build_put(&directory, name_index, Condition::Always),
            (15..27, _) if interface != Interface::Mount => {
                let condition = match self.send(&directory, Request::Stat { name_index }, None)? {
                    Response::Found(content_ids) => Condition::Content(content_ids[0]),
                    _ => Condition::Absent,
                };
                self.build_put(&directory, name_index, condition)
            }
            (15..35, Some((handle_directory, content_id))) => {
                directory = handle_directory;
                Request::ReadHandle { content_id, offset: offset % content_id, length }
            }
            (35..42, _) => Request::Delete { name_index },
            (42..49, _) if interface != Interface::S3 => {
                let distance = self.random.random_range(1..NAME_COUNT);
                let destination_index = (name_index + distance) % NAME_COUNT;
                Request::Rename { source_index: name_index, destination_index }
            }
            (49..63, _) => Request::List,
            (63..72, _) => Request::Stat { name_index },
            (72..84, _) => Request::Read { name_index, offset, length },
            _ => Request::Read { name_index, offset: 0, length: u64::MAX },
        };
        let has_short_timeout = interface == Interface::Cli && self.random.random_ratio(1, 8);
        let milliseconds = self.random.random_range(SHORT_TIMEOUT_EXPONENTS).exp2() as u64;
        let timeout = has_short_timeout.then(|| Duration::from_millis(milliseconds));
        self.send(&directory, request, timeout).map(drop)
    }

    /// Lists `directory` and reads each of its files, also in its snapshots.
    pub fn read_directory(&mut self, directory: &Directory) -> Result<()> {
        if !directory.is_created.load(Ordering::Acquire) {
            return Ok(());
        }
        for snapshot_index in 0..if self.has_snapshots { SNAPSHOT_COUNT } else { 0 } {
            let reads = (0..NAME_COUNT).map(|name_index| SnapshotAction::Read { name_index });
            for action in reads.chain([SnapshotAction::List]) {
                self.send(directory, Request::Snapshot { snapshot_index, action }, None)?;
            }
        }
        self.send(directory, Request::List, None)?;
        (0..NAME_COUNT).try_for_each(|name_index| {
            let request = Request::Read { name_index, offset: 0, length: u64::MAX };
            self.send(directory, request, None).map(drop)
        })
    }

    /// Only the command line changes snapshots and protection.
    fn build_snapshot_request(&mut self, name_index: usize) -> Request {
        let first_choice = if self.client.interface() == Interface::Cli { 0 } else { 10 };
        let action = match self.random.random_range(first_choice..20) {
            choice @ 0..4 => return Request::SetProtection { is_protected: choice == 0 },
            4..8 => SnapshotAction::Create,
            8..10 => SnapshotAction::Delete,
            10..14 => SnapshotAction::List,
            _ => SnapshotAction::Read { name_index },
        };
        Request::Snapshot { snapshot_index: self.random.random_range(..SNAPSHOT_COUNT), action }
    }

    fn build_put(
        &mut self,
        directory: &Directory,
        name_index: usize,
        condition: Condition,
    ) -> Request {
        let content_id = directory.allocate_content(&mut self.random);
        Request::Put { name_index, content_id, condition }
    }

    fn send(
        &mut self,
        directory: &Directory,
        request: Request,
        timeout: Option<Duration>,
    ) -> Result<Response> {
        let start = self.run_start.elapsed();
        let (snapshot_index, sent_request) = match request {
            Request::Snapshot { snapshot_index, action: SnapshotAction::List } => {
                (Some(snapshot_index), Request::List)
            }
            Request::Snapshot { snapshot_index, action: SnapshotAction::Read { name_index } } => {
                (Some(snapshot_index), Request::Read { name_index, offset: 0, length: u64::MAX })
            }
            _ => (None, request),
        };
        let mut target = directory.clone();
        target.snapshot_index = snapshot_index;
        let response = self.client.execute(&target, sent_request, timeout)?;
        // Without retention, a version that is replaced during its read is gone.
        let may_lose_version = self.has_snapshots
            && matches!(request, Request::Read { .. } | Request::ReadHandle { .. });
        self.operations.push(Operation {
            client_index: self.client_index,
            interface: self.client.interface(),
            directory_index: directory.index,
            start,
            end: self.run_start.elapsed(),
            may_fail: timeout.is_some() || may_lose_version,
            max_staleness: Duration::ZERO,
            request,
            response: response.clone(),
        });
        Ok(response)
    }
}
