//! A simulated machine.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use heronfs_proto::index::UnixTime;
use heronfs_proto::{BootTime, Contact, PeerId};

use crate::PeerSettings;
use crate::bad_holders::HolderFault;
use crate::client::ClientProcess;
use crate::disk::Disk;
use crate::event::{Event, Timer};
use crate::peer::{PeerProcess, RetirementStart};

const FIRST_ADDRESS: u32 = 0x0a00_0000;
const PORT: u16 = 7000;
/// The wall-clock time at which a simulation starts, in nanoseconds since 1970.
const START_UNIX_NANOSECONDS: i64 = 1_800_000_000_000_000_000;

/// The index of a peer's or a client's machine, in order of creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HostId(pub usize);

pub(crate) fn build_address(address_index: usize) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_ADDRESS + address_index as u32), PORT).into()
}

pub(crate) fn get_address_index(address: SocketAddr) -> usize {
    let SocketAddr::V4(address) = address else { panic!("{address} is not a simulated address") };
    (address.ip().to_bits() - FIRST_ADDRESS) as usize
}

/// What the machine does with packets and timers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HostState {
    /// It runs its process, or refuses connections if it has none.
    Running,
    /// The process is stopped, but the kernel accepts its packets.
    Paused,
    /// The process is stopped and packets are lost.
    Suspended,
    PoweredOff,
}

pub(crate) struct Host {
    /// The ID of the peer or of the client's key, and the host's address.
    pub contact: Contact,
    pub state: HostState,
    /// Counts the ends of processes.
    pub process_number: u32,
    pub peer: Option<Box<PeerProcess>>,
    pub client: Option<Box<ClientProcess>>,
    pub timer: Timer,
    /// When the peer's core last ran.
    pub last_event_at: Duration,
    /// The events that a stopped process handles when it resumes.
    pub backlog: Vec<Event>,
    /// The reading of `CLOCK_BOOTTIME` at the start of the simulation.
    pub boot_offset: Duration,
    /// The error of the wall clock in nanoseconds.
    pub wall_clock_error: i64,
    /// The side of the current partition.
    pub side: u8,
    pub settings: PeerSettings,
    pub disk: Disk,
    pub holder_fault: Option<HolderFault>,
    /// An administrator's `retire` command that has not ended.
    pub retirement: Option<RetirementStart>,
}

impl Host {
    pub fn new(contact: Contact, boot_offset: Duration, settings: PeerSettings) -> Self {
        Self {
            contact,
            state: HostState::PoweredOff,
            process_number: 0,
            peer: None,
            client: None,
            timer: Timer::default(),
            last_event_at: Duration::ZERO,
            backlog: Vec::new(),
            boot_offset,
            wall_clock_error: 0,
            side: 0,
            settings,
            disk: Disk::default(),
            holder_fault: None,
            retirement: None,
        }
    }

    pub fn peer_id(&self) -> PeerId {
        self.contact.peer_id
    }

    pub fn get_boot_time(&self, now: Duration) -> BootTime {
        BootTime::ZERO + self.boot_offset + now
    }

    /// Returns the simulation time, not before `now`, at which the host's clock reads `deadline`.
    pub fn convert_deadline(&self, now: Duration, deadline: BootTime) -> Duration {
        now + (deadline - self.get_boot_time(now))
    }

    pub fn get_wall_time(&self, now: Duration) -> UnixTime {
        UnixTime(START_UNIX_NANOSECONDS + now.as_nanos() as i64 + self.wall_clock_error)
    }

    pub fn is_on_network(&self) -> bool {
        matches!(self.state, HostState::Running | HostState::Paused)
    }
}
