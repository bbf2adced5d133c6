//! A running cluster with a volume `/data` and a client.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use heronfs_client::Result;
use heronfs_proto::consensus::GenesisRecord;
use heronfs_proto::path::RemotePath;
use heronfs_proto::{ChunkId, RingKey};
use heronfs_sim::{ClientIo, FileVersion, HostId, Simulation, SimulationConfig};

pub const SECOND: Duration = Duration::from_secs(1);

pub struct Cluster {
    simulation: Simulation,
    pub client: HostId,
    pub genesis_record: GenesisRecord,
}

impl Deref for Cluster {
    type Target = Simulation;

    fn deref(&self) -> &Simulation {
        &self.simulation
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut Simulation {
        &mut self.simulation
    }
}

/// Every scenario ends with the check that its history is linearizable.
impl Drop for Cluster {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.check_history();
        }
    }
}

pub fn build_path(name: &str) -> RemotePath {
    format!("/data/{name}").parse().unwrap()
}

pub fn get_group() -> RingKey {
    RingKey::from_volume_name("data")
}

pub fn get_first_chunk(file: FileVersion) -> ChunkId {
    ChunkId { blob_id: file.blob_id, index: 0 }
}

impl Cluster {
    /// Starts a cluster whose volume retains no replaced version.
    pub fn start(seed: u64, peer_count: usize) -> Self {
        Self::start_with_config(SimulationConfig::new(seed), peer_count)
    }

    pub fn start_with_config(config: SimulationConfig, peer_count: usize) -> Self {
        let mut simulation = Simulation::new(config);
        simulation.start_new_peers(peer_count);
        simulation.advance_time(4 * SECOND);
        let client = simulation.add_client();
        let genesis_record = simulation.run_operation(client, async |io| {
            io.bootstrap().await;
            io.create_volume(&"data".parse().unwrap(), Duration::ZERO).await
        });
        Self { simulation, client, genesis_record }
    }

    pub fn put(&mut self, name: &str, chunk_count: u32) -> Result<FileVersion> {
        let path = build_path(name);
        self.simulation.run_operation(self.client, async move |io| io.put(&path, chunk_count).await)
    }

    /// Writes at `destination` the file `source` with the chunk at `index` replaced or appended.
    pub fn edit(&mut self, source: &str, destination: &str, index: u32) -> FileVersion {
        let (source, destination) = (build_path(source), build_path(destination));
        let edit = async move |io: ClientIo| io.edit(&source, &destination, index..index + 1).await;
        self.simulation.run_operation(self.client, edit).unwrap().unwrap()
    }

    pub fn read(&mut self, name: &str) -> Result<Option<FileVersion>> {
        let path = build_path(name);
        self.simulation.run_operation(self.client, async move |io| io.read(&path).await)
    }

    pub fn remove(&mut self, name: &str) -> Result<()> {
        let path = build_path(name);
        self.simulation.run_operation(self.client, async move |io| io.remove(&path).await)
    }

    pub fn list_names(&mut self) -> Vec<String> {
        let listing = self
            .simulation
            .run_operation(self.client, async |io| io.list(&"data".parse().unwrap()).await);
        listing.unwrap().into_iter().map(|(path, _)| path.to_string()).collect()
    }

    /// Writes a file, and waits until its copies have settled.
    pub fn put_and_settle(&mut self, name: &str, chunk_count: u32) -> FileVersion {
        let file = self.put(name, chunk_count).unwrap();
        self.wait_for_settled_copies(&[file]);
        file
    }

    pub fn list_other_peers(&self, excluded: &[HostId]) -> Vec<HostId> {
        self.list_peers().into_iter().filter(|host_id| !excluded.contains(host_id)).collect()
    }

    pub fn apply_to_each(&mut self, host_ids: &[HostId], action: fn(&mut Simulation, HostId)) {
        host_ids.iter().for_each(|&host_id| action(&mut self.simulation, host_id));
    }

    /// Restarts `count` peers that lack `file` with a copy of it.
    pub fn add_copies(&mut self, file: FileVersion, count: usize) {
        for &host_id in &self.list_other_peers(&self.list_file_holders(file))[..count] {
            self.kill_peer(host_id);
            for chunk_id in file.list_chunks() {
                self.insert_chunks(host_id, chunk_id.segment_id(), chunk_id.bit());
            }
            self.start_peer(host_id);
        }
    }
}
