//! One random run in which an index loses a part of its log: its voters are restored from disk
//! images, or a recovery is forced in a partition.
//!
//! The writes of the lost part may vanish. Each write that the surviving index acknowledges must keep
//! copies with the content that its client wrote, and get numbers that no other write has had.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_client::sequence::StoredBlob;
use heronfs_proto::RingKey;
use heronfs_proto::consensus::TARGET_VOTER_COUNT;
use heronfs_proto::index::{Mutation, UPLOAD_TIMEOUT, VersionId};
use heronfs_proto::path::RemotePath;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{FileVersion, HostId, RunReport, Simulation, SimulationConfig};

const SECOND: Duration = Duration::from_secs(1);
const FILE_COUNT: usize = 8;
/// The index accepts a write this soon after enough of its voters run.
const INDEX_TIMEOUT: Duration = Duration::from_secs(120);

struct Run {
    simulation: Simulation,
    root: RemotePath,
    versions: BTreeSet<VersionId>,
    /// The files that the surviving index has acknowledged after the fault.
    files: Vec<(RemotePath, FileVersion)>,
}

/// Restores voters for an even `seed`, and forces a recovery in a partition for an odd one.
///
/// # Panics
/// If an invariant is violated, or the cluster does not converge after the fault.
pub fn run_lost_log_seed(seed: u64) -> RunReport {
    let mut run = Run::start(seed);
    match seed % 2 {
        0 => run.restore_voters(),
        _ => run.force_recovery_in_partition(),
    }
    run.check_files()
}

impl Run {
    fn start(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(!seed);
        let mut config = SimulationConfig::new(seed);
        config.latency.end *= *[1, 1, 5, 25].choose(&mut random).expect("there are factors");
        config.client_timeout = INDEX_TIMEOUT;
        let mut simulation = Simulation::new(config);
        simulation.start_new_peers(random.random_range(12..if seed % 8 < 2 { 45 } else { 20 }));
        simulation.advance_time(4 * SECOND);
        let root = RemotePath::from_volume("data".parse().expect("the name is valid"));
        let (client, volume) = (simulation.add_client(), root.volume.clone());
        simulation.run_operation(client, async move |io| {
            io.bootstrap().await;
            io.create_volume(&volume, Duration::ZERO).await
        });
        simulation.advance_time(30 * SECOND);
        Self { simulation, root, versions: BTreeSet::new(), files: Vec::new() }
    }

    fn group(&self) -> RingKey {
        self.root.group_key()
    }

    fn draw_event(&mut self, probability: f64) -> bool {
        self.simulation.random.random_bool(probability)
    }

    fn wait_up_to(&mut self, max_duration: Duration) {
        let duration = self.simulation.draw_duration(Duration::ZERO..max_duration);
        self.simulation.advance_time(duration);
    }

    fn apply_to_each(&mut self, host_ids: &[HostId], action: fn(&mut Simulation, HostId)) {
        host_ids.iter().for_each(|&host_id| action(&mut self.simulation, host_id));
    }

    fn build_path(&self, prefix: &str, index: usize) -> RemotePath {
        self.root.join(&format!("{prefix}{index}")).expect("the name is valid")
    }

    fn record_version(&mut self, file: FileVersion) {
        assert!(self.versions.insert(file.version), "version {} was issued twice", file.version);
    }

    fn write_files(&mut self, client: HostId, prefix: &str) -> Vec<(RemotePath, FileVersion)> {
        let write_file = |index| {
            let path = self.build_path(prefix, index);
            let (destination, chunk_count) =
                (path.clone(), self.simulation.random.random_range(2..6));
            let put = async move |io: crate::ClientIo| io.put(&destination, chunk_count).await;
            let file = self.simulation.run_operation(client, put).expect("the index has a quorum");
            self.record_version(file);
            (path, file)
        };
        (0..FILE_COUNT).map(write_file).collect()
    }

    fn remove_files(&mut self, client: HostId, files: Vec<(RemotePath, FileVersion)>) {
        self.simulation.run_operation(client, async move |io| {
            for (path, _) in files {
                io.remove(&path).await.expect("the index has a quorum");
            }
        });
    }

    /// Restores 7 to 9 voters. The others keep running, or start after the next writes.
    fn restore_voters(&mut self) {
        let (client, mut voters) =
            (self.simulation.add_client(), self.simulation.list_voters(self.group()));
        voters.shuffle(&mut self.simulation.random);
        let first_files =
            if self.draw_event(0.8) { self.write_files(client, "first") } else { Vec::new() };
        self.wait_up_to(20 * SECOND);
        let images = Vec::from_iter(voters.iter().map(|&id| self.simulation.back_up_disk(id)));
        for round in 0..self.simulation.random.random_range(1..3) {
            if self.draw_event(0.5) {
                self.apply_to_each(&voters, Simulation::power_off);
                self.apply_to_each(&voters, Simulation::start_peer);
            }
            let client = self.simulation.add_client();
            self.write_files(client, &format!("lost{round}-"));
            if round == 0 && self.draw_event(0.5) {
                self.remove_files(client, first_files.clone());
            }
            self.simulation.advance_time(3 * SECOND);
            self.wait_up_to(40 * SECOND);

            let restored_count = self.simulation.random.random_range(7..=TARGET_VOTER_COUNT);
            let others = voters.get(restored_count..).unwrap_or_default();
            let has_late_voters = self.draw_event(0.7) && !others.is_empty();
            if has_late_voters {
                self.apply_to_each(others, Simulation::power_off);
            }
            for (&host_id, image) in voters.iter().zip(&images).take(restored_count) {
                self.simulation.restore_disk(host_id, image.clone());
            }
            self.simulation.history.discard_operations();
            self.wait_up_to(20 * SECOND);
            self.apply_to_each(&voters[..restored_count], Simulation::start_peer);
            let client = self.simulation.add_client();
            self.files = self.write_files(client, &format!("restored{round}-"));
            self.wait_up_to(20 * SECOND);
            self.apply_to_each(others, Simulation::start_peer);
            self.simulation.advance_time(30 * SECOND);
            // Holders ignore the epoch of images that are older than a forced recovery.
            if has_late_voters && self.resolve_conflict(&voters[..restored_count])
                || self.simulation.list_voters(self.group()).iter().any(|id| !voters.contains(id))
            {
                break;
            }
        }
    }

    /// If a voter with the lost log has stopped the index, selects the log of `restored_voters`.
    /// Returns whether it has forced a recovery.
    fn resolve_conflict(&mut self, restored_voters: &[HostId]) -> bool {
        if self.simulation.find_leader(self.group()).is_some() {
            return false;
        }
        let mut others = self.simulation.list_voters(self.group());
        others.retain(|host_id| !restored_voters.contains(host_id));
        self.apply_to_each(&others, Simulation::power_off);
        self.simulation.advance_time(15 * SECOND);
        let client = self.simulation.add_client();
        self.simulation.force_recovery(client, restored_voters[0], self.group());
        self.apply_to_each(&others, Simulation::start_peer);
        self.simulation.advance_time(30 * SECOND);
        true
    }

    /// The minority shares chunks and commits a pending upload, and the majority declares them dead.
    fn force_recovery_in_partition(&mut self) {
        let [forced_client, old_client] = [(); 2].map(|()| self.simulation.add_client());
        let originals = self.write_files(old_client, "original");
        let mut voters = self.simulation.list_voters(self.group());
        voters.shuffle(&mut self.simulation.random);
        let mut minority = voters[..self.simulation.random.random_range(3..5)].to_vec();
        let mut others = self.simulation.list_peers();
        others.retain(|host_id| !voters.contains(host_id) && self.draw_event(0.4));
        minority.extend(others);
        let volume = self.root.volume.clone();
        let upload = async move |io: crate::ClientIo| io.upload_blob(&volume, 2).await;
        let blob = self.simulation.run_operation(forced_client, upload).expect("there is no fault");
        self.simulation.advance_time(3 * SECOND);

        self.simulation.partition_hosts(&[&minority[..], &[forced_client]].concat(), false);
        self.simulation.advance_time(40 * SECOND);
        self.simulation.force_recovery(forced_client, minority[0], self.group());
        self.write_in_minority(forced_client, &minority, &originals, blob);
        let history = &self.simulation.history;
        let chunk_ids = self.files.iter().flat_map(|(_, file)| history.get_content(file.blob_id));
        let blob_ids = BTreeSet::from_iter(chunk_ids.map(|chunk_id| chunk_id.blob_id));
        let copies = blob_ids.iter().flat_map(|&id| minority.iter().map(move |&host| (id, host)));
        self.simulation.surviving_copies.extend(copies);

        self.remove_files(old_client, originals);
        let max_duration = if self.draw_event(0.2) { 2 * UPLOAD_TIMEOUT } else { 60 * SECOND };
        self.wait_up_to(max_duration);
        if self.draw_event(0.3) {
            self.apply_to_each(&minority, Simulation::kill_peer);
            self.apply_to_each(&minority, Simulation::start_peer);
            self.simulation.advance_time(20 * SECOND);
        }
        self.simulation.heal_network();
        if self.draw_event(0.5) {
            // The old leader answers the minority's holders for longer.
            let minority = minority.clone();
            self.simulation.set_message_filter(move |source, destination, message| {
                matches!(message, heronfs_proto::control::PeerMessage::Consensus(_))
                    && minority.contains(&source) != minority.contains(&destination)
            });
            self.wait_up_to(120 * SECOND);
            self.simulation.heal_network();
        }
        self.simulation.advance_time(60 * SECOND);
        self.simulation.history.discard_operations();
    }

    /// A write fails if the minority has no copy of a chunk that it needs.
    fn write_in_minority(
        &mut self,
        client: HostId,
        minority: &[HostId],
        originals: &[(RemotePath, FileVersion)],
        blob: StoredBlob,
    ) {
        let seeds =
            Vec::from_iter(minority.iter().map(|&id| self.simulation.get_contact(id).address));
        let router = heronfs_routing::Router::new(seeds);
        let sources = Vec::from_iter(originals.iter().map(|(path, _)| path.clone()));
        let paths = Vec::from_iter((0..=FILE_COUNT).map(|index| self.build_path("copy", index)));
        self.files = self.simulation.run_operation(client, async move |mut io| {
            io.router = router;
            let mut files = Vec::new();
            for (source, path) in sources.iter().zip(&paths) {
                let file =
                    io.edit(source, path, 0..1).await.expect("the forced index has a quorum");
                files.push((path.clone(), file.expect("the source exists")));
            }
            io.timeout = 5 * SECOND;
            let result = io.commit_blob(&paths[FILE_COUNT], blob, None).await;
            files.extend(result.ok().map(|file| (paths[FILE_COUNT].clone(), file)));
            files
        });
        self.files.clone().into_iter().for_each(|(_, file)| self.record_version(file));
    }

    /// Checks the files before and after the administrator has accepted the loss.
    fn check_files(mut self) -> RunReport {
        // The surviving index may list the blobs that the lost log declared dead.
        self.simulation.dead_blobs.clear();
        let (client, started_at) = (self.simulation.add_client(), self.simulation.now());
        let last_files = self.write_files(client, "last");
        let index_recovery_time = self.simulation.now() - started_at;
        self.files.extend(last_files);
        let versions = Vec::from_iter(self.files.iter().map(|(_, file)| *file));
        let repair_time = self.simulation.wait_for_settled_copies(&versions);
        let volume = self.root.volume.clone();
        let confirm =
            async move |io: crate::ClientIo| io.mutate(&volume, Mutation::ConfirmRecovery).await;
        self.simulation.run_operation(client, confirm).expect("the index has a quorum");
        self.simulation.advance_time(60 * SECOND);
        self.simulation.wait_for_settled_copies(&versions);
        assert_eq!(self.simulation.list_unreclaimed_segments(), [], "dead blobs remain");
        let files = self.files.clone();
        self.simulation.run_operation(client, async move |io| {
            for (path, file) in files {
                assert_eq!(
                    io.read(&path).await.expect("the file is readable"),
                    Some(file),
                    "{path}"
                );
            }
        });
        RunReport {
            trace_hash: self.simulation.get_trace_hash(),
            duration: self.simulation.now(),
            fault_count: 1,
            answered_operation_count: self.versions.len(),
            failed_operation_count: 0,
            index_recovery_time,
            repair_time,
            counters: self.simulation.counters(),
        }
    }
}
