//! The stored form of a log command. Below level 3, the variant of its operation states its rules.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::codec::{DecodeError, Encoded, decode, encode};
use heronfs_proto::index::{IndexRequest, UnixTime};
use heronfs_proto::{FeatureLevel, Identity};
use serde::{Deserialize, Serialize};

use crate::ReplayRules;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Command {
    time: UnixTime,
    operation: Operation,
}

#[derive(Debug, Serialize, Deserialize)]
enum Operation {
    Format2Request {
        identity: Identity,
        request: IndexRequest,
    },
    Format2Maintain,
    StartEpoch(u64),
    Request {
        identity: Identity,
        request: IndexRequest,
    },
    Maintain,
    Level2Request {
        elapsed: Duration,
        identity: Identity,
        request: IndexRequest,
    },
    Level2Maintain {
        elapsed: Duration,
    },
    Level2StartEpoch {
        epoch: u64,
        superseded_epochs: BTreeSet<u64>,
    },
    /// A whole [`crate::Command`] of level 3 or above. [`Command::time`] is 0.
    Extensible(Encoded),
}

impl crate::Command {
    /// Returns the payload of a log entry. Panics if a field of a level above `self.rules` is set.
    pub fn encode(&self) -> Vec<u8> {
        if self.rules >= ReplayRules::LEVEL_3 {
            let encoded = Encoded::from_value(self);
            assert!(
                self.rules >= encoded.level.into(),
                "the command needs level {}",
                encoded.level
            );
            return encode(&Command {
                time: UnixTime(0),
                operation: Operation::Extensible(encoded),
            });
        }
        let operation = match (self.operation.clone(), self.elapsed) {
            (crate::Operation::Request { identity, request }, Some(elapsed)) => {
                Operation::Level2Request { elapsed, identity, request }
            }
            (crate::Operation::Request { identity, request }, None) => {
                Operation::Request { identity, request }
            }
            (crate::Operation::Maintain, Some(elapsed)) => Operation::Level2Maintain { elapsed },
            (crate::Operation::Maintain, None) => Operation::Maintain,
            (crate::Operation::StartEpoch { epoch, .. }, _)
                if self.rules < ReplayRules::LEVEL_2 =>
            {
                Operation::StartEpoch(epoch)
            }
            (crate::Operation::StartEpoch { epoch, superseded_epochs }, _) => {
                Operation::Level2StartEpoch { epoch, superseded_epochs }
            }
        };
        encode(&Command { time: self.time, operation })
    }

    /// Decodes the payload of a log entry. Fails if it has a field or rules that this release does
    /// not know, so that no voter applies a part of it.
    pub fn decode(payload: &[u8]) -> Result<Self, DecodeError> {
        use crate::Operation::{Maintain, Request, StartEpoch};
        let Command { time, operation } = decode(payload)?;
        let (rules, elapsed, operation) = match operation {
            Operation::Format2Request { identity, request } => {
                (ReplayRules::FORMAT_2, None, Request { identity, request })
            }
            Operation::Format2Maintain => (ReplayRules::FORMAT_2, None, Maintain),
            Operation::StartEpoch(epoch) => {
                (ReplayRules::LEVEL_1, None, StartEpoch { epoch, superseded_epochs: [].into() })
            }
            Operation::Request { identity, request } => {
                (ReplayRules::LEVEL_1, None, Request { identity, request })
            }
            Operation::Maintain => (ReplayRules::LEVEL_1, None, Maintain),
            Operation::Level2Request { elapsed, identity, request } => {
                (ReplayRules::LEVEL_2, Some(elapsed), Request { identity, request })
            }
            Operation::Level2Maintain { elapsed } => {
                (ReplayRules::LEVEL_2, Some(elapsed), Maintain)
            }
            Operation::Level2StartEpoch { epoch, superseded_epochs } => {
                (ReplayRules::LEVEL_2, None, StartEpoch { epoch, superseded_epochs })
            }
            Operation::Extensible(encoded) => {
                let command: Self = encoded.decode_strictly()?;
                return match command.rules.get_level() {
                    level if level > FeatureLevel::MAX => Err(DecodeError::UnsupportedLevel(level)),
                    _ => Ok(command),
                };
            }
        };
        Ok(Self { time, elapsed, rules, operation, proposer: None })
    }
}
