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
    /// The pulls of a chunk that had at least 3 live copies: moves and refills, and no repairs.
    pub moved_chunk_count: u64,
    /// The pulls of a chunk by a peer that had dropped it, which indicate an oscillation.
    pub repeated_pull_count: u64,
    /// The chunks that each peer has dropped, by segment index.
    dropped_chunks: BTreeMap<(HostId, usize), ChunkBitmap>,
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
            moved_chunk_count: 0,
            repeated_pull_count: 0,
            dropped_chunks: BTreeMap::new(),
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

    /// Counts the files that have a chunk without a live copy now.
    pub fn count_unavailable_files(&self, dataset: &Dataset) -> usize {
        let is_unavailable = |index: usize| {
            self.select_chunks(index, |count| count == 0) & dataset.segments[index].1 != 0
        };
        dataset.files.iter().filter(|&indexes| indexes.clone().any(is_unavailable)).count()
    }

    /// Returns, for each peer that has the only live copy of a chunk, the number of such files.
    pub fn count_endangered_files(
        &mut self,
        simulation: &Simulation,
        dataset: &Dataset,
    ) -> Vec<(HostId, usize)> {
        self.endangered_segments.retain(|&index| self.counts[index].contains(&1));
        let mut host_files = BTreeMap::<HostId, BTreeSet<u64>>::new();
        for &index in &self.endangered_segments {
            let segment_id = dataset.segments[index].0;
            let single_chunks = self.select_chunks(index, |count| count == 1);
            for (host_id, chunks) in simulation.list_segment_copies(segment_id) {
                if chunks & single_chunks != 0 && simulation.is_running(host_id) {
                    host_files.entry(host_id).or_default().insert(segment_id.blob_id.sequence);
                }
            }
        }
        host_files.into_iter().map(|(host_id, files)| (host_id, files.len())).collect()
    }

    /// Returns the chunks of the segment at `index` whose count satisfies `predicate`.
    fn select_chunks(&self, index: usize, predicate: impl Fn(u8) -> bool) -> ChunkBitmap {
        let bits = self.counts[index].iter().enumerate();
        bits.fold(0, |chunks, (bit, &count)| chunks | ChunkBitmap::from(predicate(count)) << bit)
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
            let snapshot = HostSnapshot { version, segments };
            let previous = std::mem::replace(&mut self.hosts[host_id.0], snapshot);
            let segments = &self.hosts[host_id.0].segments;
            let indexes: BTreeSet<_> = (segments.keys().chain(previous.segments.keys()).copied())
                .filter(|index| segments.get(index) != previous.segments.get(index))
                .collect();
            if version.is_some() && previous.version.is_some() {
                for &index in &indexes {
                    let previous_chunks = previous.segments.get(&index).copied().unwrap_or(0);
                    self.record_transfers(host_id, index, previous_chunks);
                }
            }
            changed_indexes.extend(indexes);
        }
        for index in changed_indexes {
            self.recount_segment(simulation, dataset, index);
        }
    }

    /// Classifies the pulls and drops of a running peer in one segment, before it is recounted.
    fn record_transfers(&mut self, host_id: HostId, index: usize, previous_chunks: ChunkBitmap) {
        let chunks = self.hosts[host_id.0].segments.get(&index).copied().unwrap_or(0);
        let pulled_chunks = chunks & !previous_chunks;
        let moved_chunks = pulled_chunks & self.select_chunks(index, |count| count >= MIN_COPIES);
        self.moved_chunk_count += u64::from(moved_chunks.count_ones());
        let dropped_chunks = self.dropped_chunks.entry((host_id, index)).or_default();
        self.repeated_pull_count += u64::from((pulled_chunks & *dropped_chunks).count_ones());
        *dropped_chunks |= previous_chunks & !chunks;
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
