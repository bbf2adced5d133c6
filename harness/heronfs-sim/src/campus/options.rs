//! The command line.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::{Args, Parser, Subcommand, ValueEnum};

use crate::HostId;

const DEFAULT_BUILDING_COUNT: usize = 40;

/// Simulates a campus with full-size data. Exits with 1 if a run misses a target.
#[derive(Debug, Parser)]
pub struct Options {
    #[command(flatten)]
    pub(super) campus: CampusOptions,
    /// The number of runs, with consecutive seeds.
    #[arg(long, default_value_t = 1)]
    pub seeds: u64,
    /// The seed of the first run.
    #[arg(long, default_value_t = 1)]
    pub first_seed: u64,
    /// The number of concurrent runs. Each takes about 3 GB at the default size.
    #[arg(long, default_value_t = 1)]
    pub threads: usize,
    /// Writes the copy counts and the repair traffic of one run over time to this CSV file.
    #[arg(long)]
    pub timeline: Option<PathBuf>,
    /// Writes each run's seed, figures and violations to this file, as one line of JSON.
    #[arg(long)]
    pub json: Option<PathBuf>,
    #[command(subcommand)]
    pub(super) scenario: Scenario,
}

#[derive(Clone, Debug, Args)]
pub struct CampusOptions {
    /// The number of peers, each on a 1 Gbit/s link.
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u32).range(20..))]
    pub peers: u32,
    /// Only this many peers, from the first, are index peers. They stay on at night and on weekends.
    #[arg(long, value_parser = clap::value_parser!(u32).range(3..))]
    pub index_peers: Option<u32>,
    /// The number of files, of 1 to 4 GB each.
    #[arg(long, default_value_t = 24_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub files: u32,
    /// The number of jobs that read at the full rate of a peer's link.
    #[arg(long, default_value_t = 300)]
    pub readers: usize,
    /// How many of them run the read scheduler, so that their slowdown in a night is reported. Each
    /// takes as much CPU time as 50 of the others, which transfer whole chunks.
    #[arg(long, default_value_t = 0)]
    pub measured_readers: usize,
    /// The time that a disk needs to read a chunk. The default is that of 150 IOPS and 150 MiB/s.
    #[arg(long, default_value_t = 26_667, value_parser = clap::value_parser!(u64).range(1..))]
    pub chunk_read_micros: u64,
    /// The number of buildings, each a zone with a 10 Gbit/s uplink; 0 for a flat network.
    /// The default is 40 for `outage` and `weeks`, and 0 otherwise.
    #[arg(long)]
    pub buildings: Option<usize>,
    /// Sizes the disks 4:2:1 and half full in all, instead of equal and a quarter full.
    #[arg(long)]
    pub uneven_disks: bool,
    /// Gives every peer this capacity, instead of four times the mean of the stored bytes.
    #[arg(long, conflicts_with = "uneven_disks")]
    pub capacity_gb: Option<u32>,
    /// Makes this many peers 50 times larger, so that they take several ring positions.
    #[arg(long, default_value_t = 0)]
    pub servers: usize,
    /// The number of copies written.
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u8).range(3..=6))]
    pub copies: u8,
    /// The rules of replica control.
    #[arg(long, value_enum, default_value_t = PolicyName::PullBelowThree)]
    pub policy: PolicyName,
}

impl CampusOptions {
    /// Returns the options of a campus with habits.
    pub fn with_default_buildings(&self) -> Self {
        Self { buildings: self.buildings.or(Some(DEFAULT_BUILDING_COUNT)), ..self.clone() }
    }

    /// Returns whether the peer is one of a few index peers, which are managed machines.
    pub fn is_managed(&self, host_id: HostId) -> bool {
        self.index_peers.is_some_and(|count| host_id.0 < count as usize)
    }

    /// Returns the building of a peer, or `None` in a flat network.
    pub fn get_building(&self, host_id: HostId) -> Option<usize> {
        host_id.0.checked_rem(self.buildings?)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum PolicyName {
    PullBelowThree,
    PullBelowFour,
    Naive,
}

#[derive(Debug, Subcommand)]
pub enum Scenario {
    /// Peers power off, stay off for 5 minutes, and return.
    Night(NightOptions),
    /// Peers with power habits lose power together.
    Outage(OutageOptions),
    /// Twelve weeks of changing habits, in a model without messages. Reports the moves between tiers.
    Weeks(WeeksOptions),
    /// Laptops come and go every few minutes.
    Day(DayOptions),
    /// Every file is deleted at once. Reports the load of the indexes.
    Deletion {
        /// The run ends after this long, or when every chunk is reclaimed.
        #[arg(long, default_value_t = 120)]
        minutes: u64,
    },
    /// Nothing fails. Reports the cost of an idle peer.
    Idle,
}

#[derive(Debug, Args)]
pub struct NightOptions {
    /// Which peers leave, and how.
    #[arg(long, value_enum, default_value_t = Departures::Random)]
    pub departures: Departures,
    /// The share of the peers that leave, unless a building does.
    #[arg(long, default_value_t = 0.2)]
    pub share: f64,
    /// The duration of the shutdown, and of the return.
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u64).range(1..))]
    pub window_seconds: u64,
    /// Replays the departures in this CSV file of peer indexes and nanoseconds since the start.
    #[arg(long, value_parser = read_schedule)]
    pub schedule: Option<Schedule>,
    /// Ends the run before the peers return.
    #[arg(long)]
    pub no_morning: bool,
    /// How long to watch for pulls and drops, from 5 minutes after the last return.
    #[arg(long, default_value_t = 1800)]
    pub quiet_seconds: u64,
}

/// The peers that leave or return, each with its time since the start, in that order.
pub type Schedule = Box<[(Duration, HostId)]>;

fn read_schedule(path: &str) -> anyhow::Result<Schedule> {
    let parse_line = |line: &str| {
        let (index, nanoseconds) =
            line.split_once(',').with_context(|| format!("line {line:?} has no comma"))?;
        Ok((Duration::from_nanos(nanoseconds.parse()?), HostId(index.parse()?)))
    };
    std::fs::read_to_string(path)?.lines().map(parse_line).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Departures {
    /// Random peers lose power.
    Random,
    /// Random peers get SIGTERM.
    Notice,
    /// A fifth of the peers is off on 80% of the nights and the others on 5%. They lose power.
    Habit,
    /// All peers of one building lose power at once.
    Building,
}

#[derive(Debug, Args)]
pub struct OutageOptions {
    /// Which peers lose power.
    #[arg(value_enum)]
    pub kind: Outage,
    /// Replaces the duration of the shutdown, or of the return after a power cut.
    #[arg(long)]
    pub window_seconds: Option<u64>,
    #[command(flatten)]
    pub habits: HabitOptions,
    /// The number of volumes.
    #[arg(long, default_value_t = 200)]
    pub volumes: usize,
    /// How long the campus runs with its uptime histories before the outage.
    #[arg(long, default_value_t = 30)]
    pub idle_seconds: u64,
    /// Lets the outage last for 4/3 of this absence timeout, as a long weekend does.
    #[arg(long)]
    pub absence_timeout_seconds: Option<u64>,
    /// The longest wait for the counts to settle, after the outage and after the return.
    #[arg(long, default_value_t = 1800)]
    pub max_settle_seconds: u64,
    /// Starts the absent peers within 10 minutes afterwards, as on a Monday morning.
    #[arg(long)]
    pub with_return: bool,
}

#[derive(Debug, Args)]
pub struct WeeksOptions {
    #[command(flatten)]
    pub habits: HabitOptions,
    /// Every peer is off on a random fifth of the nights.
    #[arg(long)]
    pub without_habits: bool,
}

#[derive(Debug, Args)]
pub struct HabitOptions {
    /// Writes the data and creates the volumes before any peer has an uptime history.
    #[arg(long)]
    pub day_one: bool,
    /// The peers have no history when the scenario starts either.
    #[arg(long)]
    pub new_peers: bool,
    /// The share of the peers that are always on.
    #[arg(long, default_value_t = 0.35, value_parser = parse_share)]
    pub always_on_share: f64,
    /// When those peers get the setting `always-on`.
    #[arg(long, value_enum, default_value_t = Hints::Early)]
    pub hints: Hints,
    /// The share of the other peers that get it too.
    #[arg(long, default_value_t = 0.0, value_parser = parse_share)]
    pub wrong_hint_share: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Hints {
    /// Before the data is written.
    Early,
    /// After the data is written, as in an upgraded cluster.
    Late,
    Never,
}

fn parse_share(text: &str) -> anyhow::Result<f64> {
    let share = text.parse()?;
    anyhow::ensure!((0.0..=1.0).contains(&share), "share {share} is not between 0 and 1");
    Ok(share)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Outage {
    /// 20% of the peers, by their habits, at once.
    Weeknight,
    /// 43% in 60 s.
    Weekend,
    /// 60% in 600 s.
    Holiday,
    /// A weeknight and all peers of 4 buildings, at once.
    WeeknightAndBuildings,
    /// All peers. 38% start within 5 minutes and the others over 8 hours, of which 4 are simulated.
    PowerCut,
    /// 20% in 600 s, on a campus without habits.
    RandomNight,
}

#[derive(Debug, Args)]
pub struct DayOptions {
    /// The share of the peers that are laptops.
    #[arg(long, default_value_t = 0.15)]
    pub share: f64,
    /// The duration.
    #[arg(long, default_value_t = 3)]
    pub hours: u64,
}
