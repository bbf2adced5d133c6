//! The true copy count of every chunk on the disks of running peers, kept up to date incrementally.

use std::collections::{BTreeMap, BTreeSet};

use heronfs_check::figures::Histogram;
use heronfs_proto::{CHUNKS_PER_SEGMENT, ChunkBitmap, MAX_COPIES, MIN_COPIES};

use super::dataset::Dataset;
use crate::{HostId, Simulation};

pub struct Census {
    /// The count of each chunk, by segment index.
    counts: Vec<[u8; CHUNKS_PER_SEGMENT as usize]>,
    hosts: Vec<HostSnapshot>,
    pub histogram: Histogram,
    /// The files that had a chunk without a live copy at any update.
    pub unreadable_files: BTreeSet<u64>,
    /// The times that a count fell to a value below `repair_threshold`.
    pub missing_copy_count: u64,
    repair_threshold: u8,
    /// The indexes of the segments that may have a chunk with one copy.
    endangered_segments: BTreeSet<usize>,
}

#[derive(Clone, Default)]
struct HostSnapshot {
    /// The stored and the pulled chunks of a running peer. Any change to its disk changes one.
    version: Option<(u64, u64)>,
    segments: BTreeMap<usize, ChunkBitmap>,
}

impl Census {
    pub fn new(dataset: &Dataset, peer_count: usize, repair_threshold: u8) -> Self {
        let mut histogram = Histogram::default();
        histogram[0] = dataset.count_chunks();
        Self {
            counts: vec![[0; CHUNKS_PER_SEGMENT as usize]; dataset.segments.len()],
            hosts: vec![HostSnapshot::default(); peer_count],
            histogram,
            unreadable_files: BTreeSet::new(),
            missing_copy_count: 0,
            repair_threshold,
            endangered_segments: BTreeSet::new(),
        }
    }

    pub fn count_below_minimum(&self) -> u64 {
        self.histogram[1..MIN_COPIES.into()].iter().sum()
    }

    pub fn count_out_of_range(&self) -> u64 {
        self.histogram[0] + self.count_below_minimum() + self.histogram[usize::from(MAX_COPIES) + 1]
    }

    pub fn count_running_peers(&self) -> usize {
        self.hosts.iter().filter(|host| host.version.is_some()).count()
    }

    /// Returns, for each peer that has the only live copy of a chunk, the number of such files.
    pub fn count_endangered_files(&mut self, dataset: &Dataset) -> Vec<(HostId, usize)> {
        self.endangered_segments.retain(|&index| self.counts[index].contains(&1));
        let count_files = |host: &HostSnapshot| {
            let is_sole_holder = |index: &&usize| {
                let chunks = host.segments.get(index).copied().unwrap_or(0);
                let mut counts = self.counts[**index].iter().enumerate();
                chunks != 0 && counts.any(|(bit, &count)| count == 1 && chunks >> bit & 1 == 1)
            };
            let indexes = self.endangered_segments.iter().filter(is_sole_holder);
            BTreeSet::from_iter(indexes.map(|&index| dataset.segments[index].0.blob_id)).len()
        };
        let file_counts = (0..).map(HostId).zip(self.hosts.iter().map(count_files));
        file_counts.filter(|&(_, file_count)| file_count > 0).collect()
    }

    /// Counts the copies of the segments that have changed on any peer since the last call.
    pub fn update_counts(&mut self, simulation: &Simulation, dataset: &Dataset) {
        let mut changed_indexes = BTreeSet::new();
        for host_id in (0..self.hosts.len()).map(HostId) {
            let core = simulation.get_core(host_id);
            let version = core.map(|core| {
                (simulation.count_stored_chunks(host_id), core.counters().pulled_chunk_count)
            });
            if version == self.hosts[host_id.0].version {
                continue;
            }
            let stored = core.iter().flat_map(|_| simulation.list_stored_segments(host_id));
            let segments: BTreeMap<_, _> = stored
                .filter_map(|(segment_id, chunks)| {
                    Some((dataset.find_segment(segment_id)?, chunks))
                })
                .collect();
            let previous = &self.hosts[host_id.0].segments;
            let indexes = segments.keys().chain(previous.keys());
            changed_indexes.extend(indexes.filter(|it| segments.get(it) != previous.get(it)));
            self.hosts[host_id.0] = HostSnapshot { version, segments };
        }
        for index in changed_indexes {
            self.recount_segment(simulation, dataset, index);
        }
    }

    fn recount_segment(&mut self, simulation: &Simulation, dataset: &Dataset, index: usize) {
        let get_bucket = |count: u8| usize::from(count.min(MAX_COPIES + 1));
        let segment_id = dataset.segments[index].0;
        let counts = simulation.count_segment_copies(segment_id);
        let previous_counts = std::mem::replace(&mut self.counts[index], counts);
        for (count, previous) in counts.into_iter().zip(previous_counts).filter(|it| it.0 != it.1) {
            self.histogram[get_bucket(previous)] -= 1;
            self.histogram[get_bucket(count)] += 1;
            self.missing_copy_count +=
                u64::from(previous.min(self.repair_threshold).saturating_sub(count));
            if count == 0 {
                self.unreadable_files.insert(segment_id.blob_id.sequence);
            } else if count == 1 && previous > 1 {
                self.endangered_segments.insert(index);
            }
        }
    }
}
