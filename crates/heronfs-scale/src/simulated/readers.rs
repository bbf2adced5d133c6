//! The load of the analysis jobs. Each fills the link of one peer, and reads random files one
//! segment after the other, in equal shares from all live holders.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::ChunkSize;
use heronfs_sim::{HostId, Simulation};
use rand::RngExt;

use super::dataset::Dataset;
use super::links::LINK_RATE;

#[derive(Clone, Default)]
pub struct Reader {
    host_id: Option<HostId>,
    /// The unread segments of the current file.
    segments: Range<usize>,
    segment_end_time: Duration,
}

impl Reader {
    /// Moves on to the current segment, and returns the source, destination and rate of each flow.
    /// A job whose host has powered off restarts on another one.
    pub fn advance_job(
        &mut self,
        simulation: &mut Simulation,
        dataset: &Dataset,
        peer_count: usize,
    ) -> Vec<(HostId, HostId, f64)> {
        let Some(host_id) = self.host_id.filter(|&host_id| simulation.is_running(host_id)) else {
            self.host_id = Some(HostId(simulation.random().random_range(0..peer_count)));
            self.segment_end_time = simulation.now();
            return Vec::new();
        };
        while self.segment_end_time <= simulation.now() {
            self.segments.next();
            if self.segments.is_empty() {
                self.segments =
                    dataset.files[simulation.random().random_range(0..dataset.files.len())].clone();
            }
            let byte_count = u64::from(dataset.segments[self.segments.start].1.count_ones())
                * ChunkSize::DEFAULT.bytes();
            self.segment_end_time += Duration::from_secs_f64(byte_count as f64 / LINK_RATE);
        }
        let holders = simulation.list_segment_copies(dataset.segments[self.segments.start].0);
        let sources: Vec<_> = holders
            .map(|(source, _)| source)
            .filter(|&source| simulation.is_running(source))
            .collect();
        sources.iter().map(|&source| (source, host_id, LINK_RATE / sources.len() as f64)).collect()
    }
}
