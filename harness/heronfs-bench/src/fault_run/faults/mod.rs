//! Injects one random fault at a time, undoes it, and waits for the repair.

mod disk;
mod network;

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use heronfs_check::TOLERATED_PEER_COUNT;
use heronfs_check::history::{Fault, FaultKind, History};
use heronfs_local::{LocalCluster, LocalPeer};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use serde_json::Value;

pub(crate) use network::FIRST_GROUP_ID;

use crate::fault_run::RunOptions;
use crate::fault_run::clients::Daemon;
use crate::fault_run::copies::{get_peer_status, wait_for_repair};

const MAX_FAULT_INTERVAL: Duration = Duration::from_secs(3);
/// A paused mount or endpoint outlives its leases.
const CLIENT_PAUSE_DURATION: Duration = Duration::from_secs(12);

pub(crate) struct FaultInjector<'a> {
    pub cluster: &'a LocalCluster,
    /// The daemons of the first clients, by client index.
    pub daemons: &'a [Daemon],
    pub options: &'a RunOptions,
    pub random: ChaCha8Rng,
    pub run_start: Instant,
}

impl FaultInjector<'_> {
    /// Returns once the fault is undone and every chunk has 3 copies again.
    pub fn inject_fault(&mut self, history: &mut History) -> Result<()> {
        thread::sleep(MAX_FAULT_INTERVAL.mul_f64(self.random.random()));
        let kind = self.select_kind();
        let target_indexes = self.select_targets(kind)?;
        // Most faults are short, and a few outlast the clients' timeout.
        let duration = self.options.max_fault_duration.mul_f64(self.random.random::<f64>().powi(4));
        let duration =
            if kind == FaultKind::PauseClient { CLIENT_PAUSE_DURATION } else { duration };
        let start = self.run_start.elapsed();
        eprintln!("{start:.1?}: {kind:?} of {target_indexes:?} for {duration:.1?}");
        self.run_fault(kind, &target_indexes, duration)?;
        let end = self.run_start.elapsed();
        for (index, peer) in self.cluster.peers().iter().enumerate() {
            if !peer.is_running() {
                history.cluster_violations.push(format!("peer {index} exited before {end:?}"));
                peer.start()?;
            }
        }
        history.cluster_violations.extend(wait_for_repair(self.cluster)?);
        let repair_duration = self.run_start.elapsed() - end;
        history.faults.push(Fault { kind, target_indexes, start, end, repair_duration });
        Ok(())
    }

    fn select_kind(&mut self) -> FaultKind {
        use FaultKind::*;
        let mut kinds = vec![Kill, Kill, Terminate, Pause, Pause, Wipe, Rollback, Corrupt];
        if self.options.has_partitions {
            kinds.extend([Partition, Partition]);
        }
        if !self.daemons.is_empty() {
            kinds.push(PauseClient);
        }
        *kinds.choose(&mut self.random).expect("there are fault kinds")
    }

    /// Half of the faults hit an index leader and then other voters, and the rest random peers.
    fn select_targets(&mut self, kind: FaultKind) -> Result<Vec<usize>> {
        if kind == FaultKind::PauseClient {
            return Ok(vec![self.random.random_range(..self.daemons.len())]);
        }
        let peers = self.cluster.peers();
        let mut indexes: Vec<_> = (0..peers.len()).collect();
        indexes.shuffle(&mut self.random);
        if self.random.random() {
            let group = self.get_group_status(&peers[indexes[0]])?;
            indexes.sort_by_key(|index| {
                let address = Value::from(peers[*index].address().to_string());
                let is_voter = group["voters"].as_array().is_some_and(|all| all.contains(&address));
                (group["leader"] != address, !is_voter)
            });
        }
        if self.options.has_cache && self.random.random() {
            let position =
                (0..peers.len()).max_by_key(|&it| disk::get_cache_change_time(&peers[indexes[it]]));
            indexes.swap(0, position.expect("there are peers"));
        }
        let keeps_disks = matches!(kind, FaultKind::Kill | FaultKind::Pause | FaultKind::Partition);
        let max_count = if kind == FaultKind::Partition { peers.len() / 2 } else { peers.len() };
        let outage_count = self.random.random_range(1..=max_count);
        let is_outage = keeps_disks && self.random.random_ratio(1, 3);
        indexes.truncate(if is_outage { outage_count } else { TOLERATED_PEER_COUNT });
        Ok(indexes)
    }

    /// Returns one of the index groups of `peer`, or null if it has none.
    fn get_group_status(&mut self, peer: &LocalPeer) -> Result<Value> {
        let status = get_peer_status(self.cluster, peer)?;
        let groups = status["groups"].as_array().cloned().unwrap_or_default();
        let group_index = usize::from(self.random.random::<bool>()) % groups.len().max(1);
        Ok(groups.get(group_index).cloned().unwrap_or_default())
    }

    fn run_fault(&mut self, kind: FaultKind, indexes: &[usize], duration: Duration) -> Result<()> {
        let cluster = self.cluster;
        let list_peers = || indexes.iter().map(|index| &cluster.peers()[*index]);
        match kind {
            FaultKind::Kill => cluster.kill_peers(indexes),
            FaultKind::Terminate => {
                list_peers().for_each(LocalPeer::terminate);
                list_peers().for_each(|peer| _ = peer.wait_for_exit());
            }
            FaultKind::Pause => list_peers().for_each(LocalPeer::pause),
            FaultKind::Wipe => list_peers().try_for_each(LocalPeer::wipe)?,
            FaultKind::Rollback => {
                list_peers().try_for_each(disk::create_backup)?;
                thread::sleep(duration + MAX_FAULT_INTERVAL);
                list_peers().try_for_each(disk::restore_backup)?;
                cluster.restart_peers(indexes)?;
                // The next rollback of these peers goes back to this time.
                return list_peers().try_for_each(disk::create_backup);
            }
            FaultKind::Corrupt => {
                // The chunks differ between runs, so they must not advance the schedule's generator.
                let mut random = self.random.clone();
                list_peers().try_for_each(|peer| disk::corrupt_chunks(peer, &mut random))?;
            }
            FaultKind::Partition => network::start_partition(cluster, indexes)?,
            FaultKind::PauseClient => {
                self.daemons[indexes[0]].send_signal(Signal::STOP);
                thread::sleep(duration);
                self.daemons[indexes[0]].send_signal(Signal::CONT);
                return Ok(());
            }
        }
        thread::sleep(duration);
        match kind {
            FaultKind::Pause => list_peers().for_each(LocalPeer::resume),
            FaultKind::Partition => network::end_partition()?,
            // An undetected corrupt copy is a failed peer, so it must not outlast this fault.
            FaultKind::Corrupt => list_peers().try_for_each(|peer| self.scrub_peer(peer))?,
            _ => cluster.restart_peers(indexes)?,
        }
        Ok(())
    }

    fn scrub_peer(&self, peer: &LocalPeer) -> Result<()> {
        let mut command = self.cluster.build_client_command();
        let output = command.args(["scrub", "--peer", &peer.address().to_string()]).output()?;
        if !output.status.success() {
            eprintln!("scrub: {}", String::from_utf8_lossy(&output.stderr).trim());
        }
        Ok(())
    }
}
