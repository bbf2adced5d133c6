//! The check that repair finishes in a cluster that writes have filled.

use heronfs_proto::MIN_COPIES;
use heronfs_proto::path::RemotePath;
use rand::RngExt;

use crate::{FileVersion, HostId, Simulation};

/// The capacity of each peer, in chunks, unless a peer already has more.
const CAPACITY_CHUNK_COUNT: u64 = 100;
/// A peer fails only if the others could store every chunk 3 times in this percentage of their
/// space. Copies of one chunk need distinct peers, so 100% is not attainable.
const MAX_NEEDED_PERCENT: u64 = 85;
/// With fewer peers, the failure of one can stop the index.
const MIN_REMAINING_PEER_COUNT: usize = 5;

impl Simulation {
    /// Gives every peer a small capacity, and writes files below `root` until one is refused.
    pub fn fill_cluster(&mut self, root: &RemotePath) -> Vec<FileVersion> {
        let chunk_bytes = self.config.parameters.chunk_size.bytes();
        for host_id in self.list_peers() {
            let chunk_count = self.count_stored_chunks(host_id).max(CAPACITY_CHUNK_COUNT);
            self.update_settings(host_id, |it| it.capacity_bytes = chunk_count * chunk_bytes);
        }
        let client = self.add_client();
        let write_file = |index| {
            let path = root.join(&format!("filler{index}")).expect("the name is valid");
            let chunk_count = self.random.random_range(1..8);
            self.run_operation(client, async move |io| io.put(&path, chunk_count).await).ok()
        };
        (0..).map_while(write_file).collect()
    }

    /// Reduces the capacity of a peer to what it uses and `free_chunk_count` more chunks.
    pub fn limit_free_space(&mut self, host_id: HostId, free_chunk_count: f64) {
        let chunk_count = self.count_stored_chunks(host_id) as f64 + free_chunk_count;
        let capacity_bytes = chunk_count * self.config.parameters.chunk_size.bytes() as f64;
        self.update_settings(host_id, |settings| settings.capacity_bytes = capacity_bytes as u64);
    }

    /// Fills the cluster, and in half of the runs takes its space for repair too. The holders of one
    /// file then fail in turn, and the copies must settle after each.
    pub(crate) fn check_repair_in_full_cluster(&mut self, root: &RemotePath) {
        let files = self.fill_cluster(root);
        self.wait_for_settled_copies(&files);
        if self.random.random() {
            for host_id in self.list_peers() {
                let free_chunk_count = self.random.random_range(0.0..1.5);
                self.limit_free_space(host_id, free_chunk_count);
            }
        }
        for holder in files.first().map_or(Vec::new(), |&file| self.list_file_holders(file)) {
            if self.has_space_without(holder) {
                self.power_off(holder);
                self.wait_for_settled_copies(&files);
            }
        }
    }

    fn has_space_without(&self, failed_id: HostId) -> bool {
        let count_chunks = |&segment_id| {
            let copies = self.list_segment_copies(segment_id);
            u64::from(copies.fold(0, |union, (_, chunks)| union | chunks).count_ones())
        };
        let chunk_count: u64 = self.segment_hosts.keys().map(count_chunks).sum();
        let mut peers = self.list_peers_in_service();
        peers.retain(|&host_id| host_id != failed_id);
        let chunk_bytes = self.config.parameters.chunk_size.bytes();
        let count_slots =
            |id: &HostId| (self.hosts[id.0].settings.capacity_bytes / chunk_bytes).min(chunk_count);
        let slot_count: u64 = peers.iter().map(count_slots).sum();
        peers.len() >= MIN_REMAINING_PEER_COUNT
            && 100 * u64::from(MIN_COPIES) * chunk_count <= MAX_NEEDED_PERCENT * slot_count
    }
}
