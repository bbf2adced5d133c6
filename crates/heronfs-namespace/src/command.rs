//! The commands of the log, and the rules by which each is applied.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::codec::Since;
use heronfs_proto::consensus::{Generation, MemberId};
use heronfs_proto::index::{IndexRequest, UnixTime};
use heronfs_proto::{FeatureLevel, Identity};
use serde::{Deserialize, Serialize};

/// The rules by which a [`Command`] is applied: those of the feature level at which it was proposed.
///
/// Another voter may have applied a command with an earlier release, and a client may have its
/// outcome, so the rules of a released level never change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplayRules(u32);

impl ReplayRules {
    /// Records no [`heronfs_proto::index::NodeHistory`], no cause of a retirement and no removed
    /// directory.
    pub const FORMAT_2: Self = Self(0);
    /// The index clock follows the wall time, by up to 2 minutes for each command. Reservations and
    /// parts discard versions for the quota at once, a rename trusts the recorded subtree bound, and
    /// only the time orders retired versions.
    pub const LEVEL_1: Self = Self(1);
    /// Only a commit discards versions for the quota, and a rename measures the paths that exist.
    pub const LEVEL_2: Self = Self(2);
    /// Records may have the fields of level 3.
    pub const LEVEL_3: Self = Self(3);
    /// Records may have the fields of level 4.
    pub const LEVEL_4: Self = Self(4);

    pub(crate) fn get_level(self) -> FeatureLevel {
        FeatureLevel(self.0)
    }
}

impl From<FeatureLevel> for ReplayRules {
    fn from(level: FeatureLevel) -> Self {
        Self(level.0)
    }
}

/// The payload of a log entry. [`Self::encode`] and [`Self::decode`] convert it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    /// The wall time at which the leader proposed the command.
    pub time: UnixTime,
    /// For how long the group has accepted writes since the previous command. Without it, the index
    /// clock advances with `time`. A `StartEpoch` and the commands below level 2 lack it.
    pub elapsed: Option<Duration>,
    /// The rules.
    pub rules: ReplayRules,
    /// The operation.
    pub operation: Operation,
    /// The leader, unless it has not confirmed `time` with the voters' clocks. From level 3 every
    /// request has it.
    #[serde(default, with = "Since::<3>")]
    pub proposer: Option<Proposer>,
}

/// The leader that has proposed a [`Command`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposer {
    /// Its generation. The first command of each skips the numbers that a lost log may have issued.
    pub generation: Generation,
    /// Its incarnation, which is random.
    pub member_id: MemberId,
}

/// What a [`Command`] does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// A client's request.
    Request {
        /// The authenticated caller.
        identity: Identity,
        /// Any request except a query.
        request: IndexRequest,
    },
    /// Expires a bounded number of uploads and retained versions.
    /// See [`crate::Namespace::is_maintenance_due`].
    Maintain,
    /// Starts an epoch. It must precede every request after a forced recovery.
    StartEpoch {
        /// The new random epoch.
        epoch: u64,
        /// The epochs whose logs may be discarded for this one. Level 1 did not record them.
        superseded_epochs: BTreeSet<u64>,
    },
}

impl Command {
    /// Builds a command that is applied by `rules`, and that has `elapsed` if they use it.
    pub fn new(
        time: UnixTime,
        elapsed: Duration,
        rules: ReplayRules,
        operation: Operation,
    ) -> Self {
        let has_elapsed =
            rules >= ReplayRules::LEVEL_2 && !matches!(operation, Operation::StartEpoch { .. });
        Self { time, elapsed: has_elapsed.then_some(elapsed), rules, operation, proposer: None }
    }

    /// Adds `proposer`, if the rules use it.
    pub fn with_proposer(self, proposer: Option<Proposer>) -> Self {
        Self { proposer: proposer.filter(|_| self.rules >= ReplayRules::LEVEL_3), ..self }
    }

    /// Returns the epochs that the command supersedes, and then the one that it starts.
    pub fn list_epochs(&self) -> Vec<u64> {
        match &self.operation {
            Operation::StartEpoch { epoch, superseded_epochs }
                if self.rules >= ReplayRules::LEVEL_2 =>
            {
                superseded_epochs.iter().chain([epoch]).copied().collect()
            }
            _ => Vec::new(),
        }
    }

    /// Returns the caller and the request, if the command has one.
    pub(crate) fn get_request(&self) -> Option<(&Identity, &IndexRequest)> {
        match &self.operation {
            Operation::Request { identity, request } => Some((identity, request)),
            _ => None,
        }
    }
}
