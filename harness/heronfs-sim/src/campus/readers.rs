//! The analysis jobs. Each fills the link of one peer with one random file after the other.

use std::time::Duration;

use heronfs_check::figures::Report;
use heronfs_proto::BLOCK_BYTES;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::cluster::Campus;
use super::options::CampusOptions;
use crate::HostId;
use crate::data_plane::DataPlane;

/// The jobs start at random within this time.
pub const START_SPREAD: Duration = Duration::from_secs(3);
const MAX_P99_SLOWDOWN: f64 = 1.15;
/// A read that still runs this long after the last one has started counts as failed.
const READ_TIMEOUT: Duration = Duration::from_secs(120);

/// The jobs that run the product's scheduler.
#[derive(Default)]
pub struct MeasuredJobs {
    running_count: usize,
    is_stopped: bool,
    slowdowns: Vec<f64>,
    start_time: Duration,
}

impl MeasuredJobs {
    fn start_read(&mut self, plane: &mut DataPlane, host: usize, delay: Duration) {
        let file_index = plane.rng.random_range(0..plane.files.len());
        plane.start_read(host, file_index, delay);
        self.running_count += 1;
    }

    /// Records the reads that have finished, and starts the next one of each job.
    pub fn restart_reads(&mut self, plane: &mut DataPlane) {
        while let Some(read) = plane.finished_reads.pop_front() {
            tracing::info!(time = ?plane.get_elapsed_time(), read.host, read.slowdown);
            self.running_count -= 1;
            self.slowdowns.push(read.slowdown);
            if self.is_stopped {
                plane.start_chunk_reader(read.host, Duration::ZERO);
            } else {
                self.start_read(plane, read.host, Duration::ZERO);
            }
        }
    }
}

impl Campus {
    /// Starts the jobs, on distinct peers that are not among `departing_ids` if there are enough.
    pub fn start_jobs(&mut self, options: &CampusOptions, departing_ids: &[HostId]) {
        let mut host_ids = self.simulation.list_peers();
        host_ids.retain(|host_id| !departing_ids.contains(host_id));
        self.jobs.start_time = self.simulation.now();
        let plane = &mut self.simulation.data_plane;
        host_ids.shuffle(&mut plane.rng);
        for (index, host_id) in host_ids.iter().cycle().take(options.readers).enumerate() {
            let delay = START_SPREAD.mul_f64(plane.rng.random());
            if index < options.measured_readers {
                self.jobs.start_read(plane, host_id.0, delay);
            } else {
                plane.start_chunk_reader(host_id.0, delay);
            }
        }
    }

    /// Lets each measured job finish its read under the full load, and reports all reads.
    pub fn finish_measurement(&mut self, options: &CampusOptions, report: &mut Report) {
        self.jobs.is_stopped = true;
        self.advance_until(self.simulation.now() + READ_TIMEOUT, |it| it.jobs.running_count == 0);
        let traffic = self.simulation.data_plane.traffic;
        let seconds =
            (self.simulation.now() - self.jobs.start_time - START_SPREAD / 2).as_secs_f64();
        let block_count = traffic.delivered_block_count.max(1) as f64;
        report.add_figure("read_gb_per_s", block_count * BLOCK_BYTES as f64 / seconds / 1e9);
        report.add_figure("disk_bytes_per_byte", traffic.disk_block_count as f64 / block_count);
        report.add_figure("busy_disks", traffic.peer_disk_time.as_secs_f64() / seconds);
        if options.measured_readers > 0 {
            report.slowdowns = std::mem::take(&mut self.jobs.slowdowns);
            report.slowdowns.extend(std::iter::repeat_n(f64::INFINITY, self.jobs.running_count));
            report.slowdowns.sort_by(f64::total_cmp);
            report.add_figure("file_reads", report.slowdowns.len() as f64);
            report.check_figure("failed_file_reads", self.jobs.running_count as f64, 0.0);
            report.add_figure("p50_slowdown", report.get_slowdown(0.5));
            report.check_figure("p99_slowdown", report.get_slowdown(0.99), MAX_P99_SLOWDOWN);
            report.add_figure("max_slowdown", report.get_slowdown(1.0));
        }
    }
}
