//! Clients that read and write through the product's lookups and index groups while peers fail.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use heronfs_check::figures::Report;
use heronfs_proto::ChunkId;
use rand::seq::IndexedRandom;

use super::cluster::Campus;
use crate::{ClientIo, OperationHandle, Simulation};

pub const VOLUME_NAMES: [&str; 4] = ["optics", "genomics", "seismic", "imaging"];
pub const RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);
const READ_INTERVAL: Duration = Duration::from_millis(100);
const WRITE_INTERVAL: Duration = Duration::from_secs(2);
/// A stall of an index is longer than its longest query by at most this.
const QUERY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_STALL: Duration = Duration::from_secs(2);
const MAX_REFUSED_WRITE_PERCENT: f64 = 0.1;

/// Starts to found the root group and the volumes.
pub fn create_volumes(simulation: &mut Simulation) -> OperationHandle<()> {
    let client_id = simulation.add_client();
    simulation.start_operation(client_id, async |io| {
        io.bootstrap().await;
        for name in VOLUME_NAMES {
            io.create_volume(&name.parse().expect("the name is valid"), RETENTION).await;
        }
    })
}

/// The duration and the success of each operation.
type Outcomes = Vec<(Duration, bool)>;

/// One reader of random chunks of the dataset. Each volume also has a writer of small files, and a
/// client that queries its index.
pub struct Probes {
    is_stopped: Rc<RefCell<bool>>,
    reader: OperationHandle<Outcomes>,
    writers: Vec<OperationHandle<Outcomes>>,
    queriers: Vec<OperationHandle<Outcomes>>,
}

impl Probes {
    pub fn start(campus: &mut Campus) -> Self {
        let (is_stopped, simulation) = (Rc::default(), &mut campus.simulation);
        let list_first_chunks = |&(segment_id, chunks): &(heronfs_proto::SegmentId, _)| {
            segment_id.list_chunks(chunks).take(1)
        };
        let chunk_ids: Vec<ChunkId> =
            campus.dataset.segments.iter().flat_map(list_first_chunks).collect();
        let reader = start_loop(simulation, &is_stopped, READ_INTERVAL, async move |io, _| {
            let chunk_id =
                *chunk_ids.choose(&mut io.create_random()).expect("the dataset has a file");
            io.fetch_chunk(chunk_id).await.is_ok()
        });
        let start_writer = |name| {
            start_loop(simulation, &is_stopped, WRITE_INTERVAL, async move |io, number| {
                io.put(&format!("/{name}/{number}").parse().expect("the path is valid"), 1)
                    .await
                    .is_ok()
            })
        };
        let writers = VOLUME_NAMES.map(start_writer).into();
        let start_querier = |name| {
            let path = format!("/{name}/missing").parse().expect("the path is valid");
            start_loop(simulation, &is_stopped, QUERY_INTERVAL, async move |io, _| {
                matches!(io.read(&path).await, Ok(None))
            })
        };
        Self { queriers: VOLUME_NAMES.map(start_querier).into(), writers, reader, is_stopped }
    }

    pub fn finish(self, campus: &mut Campus, report: &mut Report) {
        self.is_stopped.replace(true);
        let [reads, writes, queries] = [vec![self.reader], self.writers, self.queriers]
            .map(|clients| campus.wait_for_operations(clients).concat());
        let count_failures = |outcomes: &Outcomes| {
            outcomes.iter().filter(|(_, is_success)| !is_success).count() as f64
        };
        let get_max_seconds = |outcomes: &Outcomes| {
            outcomes.iter().max().map_or(0.0, |(duration, _)| duration.as_secs_f64())
        };
        report.add_figure("reads", reads.len() as f64);
        report.check_figure("failed_reads", count_failures(&reads), 0.0);
        report.add_figure("max_read_seconds", get_max_seconds(&reads));
        report.add_figure("writes", writes.len() as f64);
        report.check_figure(
            "refused_write_percent",
            100.0 * count_failures(&writes) / writes.len() as f64,
            MAX_REFUSED_WRITE_PERCENT,
        );
        report.add_figure("max_write_seconds", get_max_seconds(&writes));
        report.check_figure("failed_queries", count_failures(&queries), 0.0);
        report.check_figure(
            "max_index_stall_seconds",
            get_max_seconds(&queries) + QUERY_INTERVAL.as_secs_f64(),
            MAX_STALL.as_secs_f64(),
        );
    }
}

/// Repeats `operation`, which gets its number and returns whether it succeeded, on a new client.
fn start_loop(
    simulation: &mut Simulation,
    is_stopped: &Rc<RefCell<bool>>,
    interval: Duration,
    operation: impl AsyncFn(&ClientIo, usize) -> bool + 'static,
) -> OperationHandle<Outcomes> {
    let (client_id, is_stopped) = (simulation.add_client(), is_stopped.clone());
    simulation.start_operation(client_id, async move |io| {
        let mut outcomes = Vec::new();
        while !*is_stopped.borrow() {
            let start_time = io.now();
            let is_success = operation(&io, outcomes.len()).await;
            outcomes.push((io.now() - start_time, is_success));
            io.sleep(interval).await;
        }
        outcomes
    })
}
