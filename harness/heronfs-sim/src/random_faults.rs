//! Random faults, within what the cluster promises to tolerate: any number of peers may stop, but
//! the disks of at most two lose or corrupt data. A Byzantine peer is one of those two.

use std::time::Duration;

use heronfs_proto::{ChunkId, RingKey};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use crate::{Backup, HostId, NetworkConditions, PeerSettings, RetirementStart, Simulation};

const MAX_DAMAGED_PEER_COUNT: usize = 2;
const MIN_PEER_COUNT_FOR_PERMANENT_FAULTS: usize = 9;
const MAX_NEW_PEER_COUNT: usize = 30;
/// Interruptions cause further protocol steps, so they stop at this number of faults.
const MAX_FAULT_COUNT: usize = 150;
const MAX_FAULT_DURATION: Duration = Duration::from_secs(40);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    PowerOff,
    Terminate,
    Retire,
    /// A retirement during a restart or an upload, and the wipe that it permits.
    RetireAndWipe,
    Pause,
    Suspend,
    PauseClient,
    /// A partition around one or a few peers.
    Isolate,
    Partition,
    CutLink,
    /// A peer accepts no new connections.
    Firewall,
    BadNetwork,
    ClockStep,
    FullDisk,
    /// Every peer is at or near its capacity.
    FullCluster,
    ReadOnlyDisk,
    /// A firewall or a read-only disk that outlasts the run.
    Permanent,
    LostChunkFiles,
    EmptyDisk,
    OldDisk,
    CorruptChunk,
    /// Chunks have other content, and matching trailers.
    ForeignChunks,
    CorruptIndex,
    Clone,
    SwapAddresses,
    NewPeers,
    /// A peer gets another capacity, or another limit of ring positions.
    Resize,
    /// Every peer loses power.
    Blackout,
}

/// The faults that affect only the peers that they are aimed at.
const PEER_FAULTS: [Fault; 19] = {
    use Fault::*;
    [
        Kill,
        PowerOff,
        Terminate,
        Retire,
        Pause,
        Suspend,
        Isolate,
        FullDisk,
        EmptyDisk,
        OldDisk,
        CorruptChunk,
        CorruptIndex,
        NewPeers,
        RetireAndWipe,
        Firewall,
        ReadOnlyDisk,
        Permanent,
        LostChunkFiles,
        ForeignChunks,
    ]
};

const CLUSTER_FAULTS: [Fault; 9] = {
    use Fault::*;
    [
        PauseClient,
        Partition,
        CutLink,
        BadNetwork,
        ClockStep,
        Clone,
        SwapAddresses,
        Blackout,
        FullCluster,
    ]
};

#[derive(Clone, Copy, Debug)]
enum Recovery {
    Start(HostId),
    Resume(HostId),
    CancelRetirement(HostId),
    Heal,
    RestoreNetwork,
    FreeDisk(HostId),
    RestoreCapacity(HostId),
    RemountDisk(HostId),
    DisableFirewall(HostId),
    RemoveClone(HostId),
}

/// Injects faults of a random subset of the kinds, so that runs differ in character.
pub(crate) struct FaultInjector {
    faults: Vec<Fault>,
    mean_interval: Duration,
    max_duration: Duration,
    /// The probability that a step of a protocol is followed by a fault at one of its ends.
    interruption_probability: f64,
    /// The peer that the next fault is aimed at.
    focus: Option<HostId>,
    /// The peer of the last [`Fault::Resize`].
    resized_peer: Option<HostId>,
    /// The peers that faults may be aimed at.
    peers: Vec<HostId>,
    is_mild: bool,
    clients: Vec<HostId>,
    groups: Vec<RingKey>,
    /// The peers whose disks may be damaged, each with an old copy of its disk.
    damaged_peers: Vec<(HostId, Backup)>,
    /// The damaged peers with a [`Fault::Permanent`], and whether it is a firewall.
    permanent_faults: Vec<(HostId, bool)>,
    new_peer_count: usize,
    has_clone: bool,
    recoveries: Vec<(Duration, Recovery)>,
    pub fault_count: usize,
}

impl FaultInjector {
    /// If `is_mild`, only two peers are ever affected, one of them a leader.
    pub fn new(
        simulation: &mut Simulation,
        clients: Vec<HostId>,
        groups: Vec<RingKey>,
        is_mild: bool,
    ) -> Self {
        let (mut faults, mut peers) = (PEER_FAULTS.to_vec(), simulation.list_peers());
        peers.retain(|&host_id| !simulation.is_byzantine(host_id));
        if is_mild {
            let other_count = usize::from(simulation.byzantine_peer.is_none());
            peers = peers.sample(&mut simulation.random, other_count).copied().collect();
            peers.extend(simulation.find_leader(groups[0]));
        } else {
            faults.extend(CLUSTER_FAULTS);
        }
        let random = &mut simulation.random;
        let share = random.random_range(0.15..0.8);
        faults.retain(|_| random.random_bool(share));
        Self {
            faults,
            mean_interval: random.random_range(Duration::from_millis(500)..Duration::from_secs(8)),
            max_duration: MAX_FAULT_DURATION
                / *[1, 1, 4, 16].choose(random).expect("there are divisors"),
            interruption_probability: *[0.0, 0.01, 0.03, 0.1]
                .choose(random)
                .expect("there are values"),
            focus: None,
            resized_peer: None,
            peers,
            is_mild,
            clients,
            groups,
            damaged_peers: Vec::new(),
            permanent_faults: Vec::new(),
            new_peer_count: 0,
            has_clone: false,
            recoveries: Vec::new(),
            fault_count: 0,
        }
    }

    /// Makes about a quarter of the faults changes of a peer's size.
    pub fn enable_resizing(&mut self) {
        self.faults.extend(vec![Fault::Resize; self.faults.len() / 3 + 1]);
    }

    /// Injects faults for `duration`, then ends all of them.
    pub fn inject_faults(&mut self, simulation: &mut Simulation, duration: Duration) {
        let end = simulation.now + duration;
        while simulation.now < end {
            let delay = match self.focus {
                Some(_) => simulation.config.latency.end + simulation.config.disk_latency.end,
                None => 4 * self.mean_interval,
            };
            let deadline =
                simulation.now + delay.mul_f64(simulation.random.random::<f64>().powi(3));
            if self.advance_time(simulation, deadline) {
                if let Some(&fault) = self.faults.choose(&mut simulation.random) {
                    self.fault_count += 1;
                    self.inject_fault(simulation, fault);
                }
                self.focus = None;
            }
        }
        for (_, recovery) in self.recoveries.drain(..) {
            apply_recovery(simulation, recovery);
        }
        for &(host_id, is_firewall) in &self.permanent_faults {
            apply_permanent_fault(simulation, host_id, is_firewall);
        }
        // A peer that was told to leave may not have exited yet.
        simulation.advance_time(Duration::from_millis(100));
        for &host_id in &self.peers {
            apply_recovery(simulation, Recovery::Start(host_id));
            apply_recovery(simulation, Recovery::CancelRetirement(host_id));
        }
        if !self.permanent_faults.is_empty() {
            // A client needs a seed that answers, also after two further failures.
            let peers = simulation.list_peers_in_service().into_iter().take(simulation.seeds.len());
            simulation.seeds =
                peers.map(|host_id| simulation.get_contact(host_id).address).collect();
        }
    }

    /// Advances to `deadline`. Returns `false` if it stopped earlier, at a step to interrupt.
    fn advance_time(&mut self, simulation: &mut Simulation, deadline: Duration) -> bool {
        loop {
            let now = simulation.now;
            for (_, recovery) in self.recoveries.extract_if(.., |(time, _)| *time <= now) {
                apply_recovery(simulation, recovery);
            }
            if now >= deadline {
                return true;
            }
            let next_time =
                self.recoveries.iter().map(|(time, _)| *time).fold(deadline, Duration::min);
            while simulation.handle_next_event(next_time) {
                if let Some(ends) = simulation.network.last_protocol_step.take()
                    && self.focus.is_none()
                    && self.fault_count < MAX_FAULT_COUNT
                    && simulation.random.random_bool(self.interruption_probability)
                    && let Some(&host_id) =
                        ends.choose(&mut simulation.random).filter(|id| self.peers.contains(id))
                {
                    self.focus = Some(host_id);
                    return false;
                }
            }
        }
    }

    fn schedule_recovery(&mut self, simulation: &mut Simulation, recovery: Recovery) {
        let delay = self.max_duration.mul_f64(simulation.random.random::<f64>().powi(2));
        self.recoveries.push((simulation.now + delay, recovery));
    }

    /// Returns the focus, or else a peer that is often the leader of a group, or was just resized.
    fn choose_peer(&self, simulation: &mut Simulation) -> HostId {
        let group = self.groups.choose(&mut simulation.random).copied();
        let leader = group.and_then(|group| simulation.find_leader(group));
        let leader = leader
            .filter(|leader| self.peers.contains(leader) && simulation.random.random_bool(0.3));
        self.focus
            .or(leader)
            .or(self.resized_peer.filter(|_| simulation.random.random_bool(0.3)))
            .unwrap_or_else(|| *self.peers.choose(&mut simulation.random).expect("there are peers"))
    }

    /// Returns one peer, or sometimes any number of them.
    fn choose_peers(&self, simulation: &mut Simulation) -> Vec<HostId> {
        let other_count = match simulation.random.random_range(0..10) {
            0 => simulation.random.random_range(0..self.peers.len()),
            1 | 2 => 1,
            _ => 0,
        };
        let mut peers: Vec<_> =
            self.peers.sample(&mut simulation.random, other_count).copied().collect();
        peers.push(self.choose_peer(simulation));
        peers
    }

    /// Returns the index in `damaged_peers` of a peer whose disk may be damaged.
    fn choose_damaged_peer(&mut self, simulation: &mut Simulation) -> usize {
        let host_id = self.choose_peer(simulation);
        let byzantine_count = usize::from(simulation.byzantine_peer.is_some());
        if self.damaged_peers.len() + byzantine_count < MAX_DAMAGED_PEER_COUNT {
            self.damaged_peers.push((host_id, simulation.back_up_disk(host_id)));
        }
        let index = self.damaged_peers.iter().position(|(damaged_id, _)| *damaged_id == host_id);
        index.unwrap_or_else(|| simulation.random.random_range(0..self.damaged_peers.len()))
    }

    fn inject_fault(&mut self, simulation: &mut Simulation, fault: Fault) {
        let mut apply_to_peers =
            |inject: fn(&mut Simulation, HostId), recover: fn(HostId) -> Recovery| {
                let peers = match fault {
                    Fault::Blackout | Fault::FullCluster => self.peers.clone(),
                    Fault::PauseClient => {
                        self.clients.sample(&mut simulation.random, 1).copied().collect()
                    }
                    _ => self.choose_peers(simulation),
                };
                for host_id in peers {
                    inject(simulation, host_id);
                    self.schedule_recovery(simulation, recover(host_id));
                }
            };
        match fault {
            Fault::Kill => apply_to_peers(Simulation::kill_peer, Recovery::Start),
            Fault::PowerOff | Fault::Blackout => {
                apply_to_peers(Simulation::power_off, Recovery::Start)
            }
            Fault::Terminate => apply_to_peers(Simulation::terminate_peer, Recovery::Start),
            Fault::Pause | Fault::PauseClient => {
                apply_to_peers(Simulation::pause_host, Recovery::Resume)
            }
            Fault::Retire => apply_to_peers(
                |simulation, id| simulation.set_retiring(id, true),
                Recovery::CancelRetirement,
            ),
            Fault::RetireAndWipe => {
                for host_id in self.choose_peers(simulation) {
                    if simulation.random.random() {
                        simulation.retire_and_wipe(host_id, RetirementStart::DuringUpload);
                    } else {
                        simulation.kill_peer(host_id);
                        simulation.retire_and_wipe(host_id, RetirementStart::Now);
                        simulation.start_peer(host_id);
                    }
                    self.schedule_recovery(simulation, Recovery::Start(host_id));
                    self.recoveries.push((
                        simulation.now + MAX_FAULT_DURATION / 2,
                        Recovery::CancelRetirement(host_id),
                    ));
                }
            }
            Fault::Firewall => apply_to_peers(
                |simulation, id| simulation.set_firewall(id, true),
                Recovery::DisableFirewall,
            ),
            Fault::ReadOnlyDisk => apply_to_peers(
                |simulation, id| simulation.set_disk_read_only(id, true),
                Recovery::RemountDisk,
            ),
            Fault::FullCluster => apply_to_peers(
                |simulation, id| simulation.limit_free_space(id, 2.5),
                Recovery::RestoreCapacity,
            ),
            Fault::Isolate => {
                let peers = self.choose_peers(simulation);
                simulation.partition_hosts(&peers, false);
                self.schedule_recovery(simulation, Recovery::Heal);
            }
            Fault::Suspend => apply_to_peers(Simulation::suspend_host, Recovery::Resume),
            Fault::FullDisk => apply_to_peers(
                |simulation, id| simulation.set_disk_full(id, true),
                Recovery::FreeDisk,
            ),
            Fault::Partition | Fault::CutLink | Fault::BadNetwork => {
                self.inject_network_fault(simulation, fault)
            }
            Fault::EmptyDisk
            | Fault::OldDisk
            | Fault::CorruptChunk
            | Fault::ForeignChunks
            | Fault::CorruptIndex
            | Fault::LostChunkFiles
            | Fault::Permanent
            | Fault::Clone => self.damage_disk(simulation, fault),
            Fault::ClockStep => {
                let error = simulation.draw_duration(Duration::ZERO..Duration::from_secs(7200));
                let (host_id, is_ahead) =
                    (self.choose_peer(simulation), simulation.random.random());
                simulation.set_clock_error(host_id, error, is_ahead);
            }
            Fault::SwapAddresses => {
                let pair = [self.choose_peer(simulation), self.choose_peer(simulation)];
                for host_id in pair {
                    if simulation.random.random() {
                        simulation.power_off(host_id);
                        self.schedule_recovery(simulation, Recovery::Start(host_id));
                    }
                }
                simulation.swap_addresses(pair[0], pair[1]);
            }
            Fault::Resize => {
                let is_large = |host_id: &HostId| {
                    simulation.is_running(*host_id) && simulation.count_positions(*host_id) > 1
                };
                let mut host_ids = Vec::from_iter(self.peers.iter().copied().filter(is_large));
                host_ids.push(self.choose_peer(simulation));
                let host_id = *host_ids.choose(&mut simulation.random).expect("there are peers");
                simulation.resize_peer(host_id);
                self.resized_peer = Some(host_id);
            }
            Fault::NewPeers => {
                let count = simulation
                    .random
                    .random_range(0..=(MAX_NEW_PEER_COUNT - self.new_peer_count).min(12));
                self.new_peer_count += count;
                let new_peers = simulation.start_new_peers(count);
                self.peers.extend(new_peers.into_iter().filter(|_| !self.is_mild));
            }
        }
    }

    fn inject_network_fault(&mut self, simulation: &mut Simulation, fault: Fault) {
        let mut hosts = [&self.peers[..], &self.clients].concat();
        hosts.shuffle(&mut simulation.random);
        hosts.truncate(simulation.random.random_range(0..hosts.len()));
        let host_id = self.choose_peer(simulation);
        match fault {
            Fault::Partition => {
                hosts.push(host_id);
                let is_one_way = simulation.random.random_bool(0.3);
                simulation.partition_hosts(&hosts, is_one_way);
            }
            Fault::CutLink => {
                let (cuts_outbound, cuts_inbound) = simulation.random.random::<(bool, bool)>();
                for other in hosts.into_iter().filter(|&other| other != host_id) {
                    if cuts_outbound || !cuts_inbound {
                        simulation.cut_link(host_id, other);
                    }
                    if cuts_inbound {
                        simulation.cut_link(other, host_id);
                    }
                }
            }
            _ => {
                let conditions = NetworkConditions {
                    stall_probability: simulation.random.random_range(0.0..0.05),
                    max_stall: simulation
                        .draw_duration(Duration::from_millis(200)..Duration::from_secs(15)),
                    reset_probability: simulation.random.random_range(0.0..0.05),
                };
                simulation.set_network_conditions(conditions);
                return self.schedule_recovery(simulation, Recovery::RestoreNetwork);
            }
        }
        self.schedule_recovery(simulation, Recovery::Heal);
    }

    fn damage_disk(&mut self, simulation: &mut Simulation, fault: Fault) {
        let index = self.choose_damaged_peer(simulation);
        let (host_id, backup) = &mut self.damaged_peers[index];
        let host_id = *host_id;
        match fault {
            Fault::EmptyDisk => simulation.wipe_disk(host_id),
            Fault::OldDisk => {
                let next_backup = if simulation.random.random() {
                    simulation.back_up_disk(host_id)
                } else {
                    backup.clone()
                };
                simulation.restore_disk(host_id, std::mem::replace(backup, next_backup));
            }
            Fault::CorruptChunk => damage_chunks(simulation, host_id, 5, Simulation::corrupt_chunk),
            Fault::ForeignChunks => {
                damage_chunks(simulation, host_id, 50, Simulation::replace_chunk)
            }
            Fault::LostChunkFiles => {
                let chunk_count = if simulation.random.random() { 5 } else { 1000 };
                damage_chunks(simulation, host_id, chunk_count, Simulation::remove_chunk_file);
            }
            Fault::Permanent => {
                if simulation.count_index_peers(&simulation.peer_hosts)
                    >= MIN_PEER_COUNT_FOR_PERMANENT_FAULTS
                {
                    let is_firewall = simulation.random.random();
                    self.permanent_faults.push((host_id, is_firewall));
                    apply_permanent_fault(simulation, host_id, is_firewall);
                }
            }
            Fault::CorruptIndex => simulation.corrupt_index(host_id),
            _ if std::mem::replace(&mut self.has_clone, true) => {}
            _ => {
                let clone_id = simulation.clone_peer(host_id);
                simulation.start_peer(clone_id);
                self.schedule_recovery(simulation, Recovery::RemoveClone(clone_id));
            }
        }
        self.schedule_recovery(simulation, Recovery::Start(host_id));
    }
}

fn damage_chunks(
    simulation: &mut Simulation,
    host_id: HostId,
    max_chunk_count: usize,
    damage_chunk: fn(&mut Simulation, HostId, ChunkId),
) {
    let segments = simulation.hosts[host_id.0].disk.content.segments.iter();
    let chunk_ids = segments.flat_map(|(segment_id, segment)| segment_id.list_chunks(segment.held));
    for chunk_id in chunk_ids.sample(&mut simulation.random, max_chunk_count) {
        damage_chunk(simulation, host_id, chunk_id);
    }
}

fn apply_permanent_fault(simulation: &mut Simulation, host_id: HostId, is_firewall: bool) {
    match is_firewall {
        true => simulation.set_firewall(host_id, true),
        false => simulation.set_disk_read_only(host_id, true),
    }
}

fn apply_recovery(simulation: &mut Simulation, recovery: Recovery) {
    match recovery {
        Recovery::Start(host_id) => {
            if simulation.get_core(host_id).is_some_and(|core| core.view().local().leaving) {
                simulation.kill_peer(host_id);
            }
            simulation.start_peer(host_id);
        }
        Recovery::Resume(host_id) => simulation.resume_host(host_id),
        Recovery::CancelRetirement(host_id) => simulation.set_retiring(host_id, false),
        Recovery::Heal => simulation.heal_network(),
        Recovery::RestoreNetwork => simulation.set_network_conditions(NetworkConditions::default()),
        Recovery::FreeDisk(host_id) => simulation.set_disk_full(host_id, false),
        Recovery::RestoreCapacity(host_id) => simulation.update_settings(host_id, |settings| {
            settings.capacity_bytes = PeerSettings::default().capacity_bytes;
        }),
        Recovery::RemountDisk(host_id) => simulation.set_disk_read_only(host_id, false),
        Recovery::DisableFirewall(host_id) => simulation.set_firewall(host_id, false),
        Recovery::RemoveClone(host_id) => simulation.wipe_disk(host_id),
    }
}
