//! The settings of a simulation and of its peers.

use std::ops::Range;
use std::time::Duration;

use heronfs_index::CatchUpLimits;
use heronfs_peer::uptime::UptimeRating;
use heronfs_proto::ClusterParameters;
use heronfs_replica::ReplicaConfig;

use crate::data_plane::Profile;

/// The settings of a [`crate::Simulation`].
#[derive(Clone, Debug)]
pub struct SimulationConfig {
    /// Determines every random choice.
    pub seed: u64,
    /// The target copy count. Every simulated chunk is full, and has the default size.
    pub parameters: ClusterParameters,
    /// The number of peers, from the first one added, whose addresses are the seeds.
    pub seed_peer_count: usize,
    /// The peers that are added after this many are storage peers.
    pub index_peer_count: usize,
    /// The one-way latency. Each pair of hosts has one constant value from this range.
    pub latency: Range<Duration>,
    /// The links, and the time for which a chunk occupies a disk.
    pub hardware: Profile,
    /// The further delay of each disk operation, an fsync included.
    pub disk_latency: Range<Duration>,
    /// The longest graceful leave.
    pub leave_timeout: Duration,
    /// Replaces the product's default absence timeout.
    pub absence_timeout: Option<Duration>,
    /// The timeout of each step of a client operation.
    pub client_timeout: Duration,
    /// The interval between background scrubs of each index database.
    pub index_scrub_period: Duration,
    /// The sizes that decide how the member of an index group catches up.
    pub catch_up_limits: CatchUpLimits,
    /// Adjusts the settings of replica control at each start of a peer.
    pub configure_replica: fn(&mut ReplicaConfig),
    /// Adds the encoded size of each message to [`crate::Counters::message_bytes`].
    pub counts_message_bytes: bool,
}

impl SimulationConfig {
    /// Returns the settings of a campus network with solid-state disks.
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            parameters: ClusterParameters::default(),
            seed_peer_count: 3,
            index_peer_count: usize::MAX,
            latency: Duration::from_micros(100)..Duration::from_millis(1),
            hardware: Profile::GIGABIT.with_disks(0.05),
            disk_latency: Duration::from_micros(200)..Duration::from_millis(5),
            absence_timeout: None,
            leave_timeout: Duration::from_secs(20),
            client_timeout: Duration::from_secs(30),
            index_scrub_period: Duration::from_secs(86_400),
            catch_up_limits: CatchUpLimits::default(),
            configure_replica: |_| {},
            counts_message_bytes: false,
        }
    }
}

/// Random faults of control connections. The default has none.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkConditions {
    /// The probability that a message stalls its connection, and so delays later messages too.
    pub stall_probability: f64,
    /// The longest stall. Most are much shorter.
    pub max_stall: Duration,
    /// The probability that a message is lost and its connection reset. Later messages can then
    /// overtake those that were stalled.
    pub reset_probability: f64,
}

/// The credential of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerRole {
    /// It has the fleet credential.
    Index,
    /// It still has that, but is enrolled.
    Demoted,
    /// It has only a machine's certificate.
    Storage,
}

/// What the driver of a peer is configured with or measures.
#[derive(Clone, Debug)]
pub struct PeerSettings {
    /// What its certificate and its data directory make of it.
    pub role: PeerRole,
    /// The failure domain; empty for none.
    pub zone: String,
    /// The disk space that chunks may use.
    pub capacity_bytes: u64,
    /// The most ring positions that its certificate permits.
    pub max_position_count: u8,
    /// What its history and its setting say about the host's availability.
    pub uptime: UptimeRating,
    /// Foreground traffic uses much of the link in any direction, and in the receiving one.
    pub busy_flags: [bool; 2],
}

impl Default for PeerSettings {
    fn default() -> Self {
        Self {
            role: PeerRole::Index,
            zone: String::new(),
            capacity_bytes: 1 << 40,
            max_position_count: heronfs_proto::MAX_POSITION_COUNT,
            uptime: UptimeRating::default(),
            busy_flags: [false; 2],
        }
    }
}
