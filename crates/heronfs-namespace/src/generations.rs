//! Keeps the numbers that a state issues distinct from those of a log that it has lost.
//!
//! Voters that were restored from disk images cannot tell that from a restart, and both start a new
//! generation. So the first command of each generation skips blob, version, node and sequence numbers
//! in proportion to the time since the previous one began, which exceeds what any log can have issued.
//! After a forced recovery, the lost log may have skipped too. So from level 4 the numbers then continue
//! at the microseconds since 2024, and a later recovery from the same state has greater ones.
//! The serials of machines have too few bits for that, so they continue at a random one.

use std::time::Duration;

use heronfs_proto::BlobId;
use heronfs_proto::consensus::Generation;
use heronfs_proto::index::UnixTime;
use serde::{Deserialize, Serialize};

use crate::epochs::EpochBlobs;
use crate::error::StorageError;
use crate::keys;
use crate::records::Header;
use crate::state::{State, Table, WritableState};
use crate::{Command, Genesis, Proposer, ReplayRules};

/// A random skip is at least this long, more than a lost part of the log can have used.
const MIN_RANDOM_SKIP: u64 = 1 << 36;
/// A longer generation, or a wrong clock, gives a random skip, so that the numbers cannot run out.
const MAX_GENERATION_AGE: Duration = Duration::from_secs(4 * 365 * 86_400);

/// The start of 2024. It precedes each volume by enough for a few random skips. It is no earlier, because
/// each snapshot takes a range that is as long as the last number.
const TIME_NUMBER_ORIGIN: UnixTime = UnixTime(1_704_067_200_000_000_000);
/// No number continues at more microseconds since then, which is in the year 2166.
const MAX_TIME_NUMBER: u64 = 1 << 52;

/// The counters of a state after the skip of its current generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GenerationStart {
    generation: Generation,
    time: UnixTime,
    last_id: u64,
    sequence: u64,
    blob_count: u64,
}

/// Returns a length that depends on `nonce`, so that two skips from one state do not collide.
pub(crate) fn draw_skip(nonce: u64) -> u64 {
    MIN_RANDOM_SKIP + nonce % (MIN_RANDOM_SKIP << 8)
}

impl Header {
    fn describe_start(&self, generation: Generation, time: UnixTime) -> GenerationStart {
        let blob_count = self.epoch_blobs.get(&self.epoch).map_or(0, |&blobs| blobs.into());
        GenerationStart {
            generation,
            time,
            last_id: self.last_id,
            sequence: self.sequence,
            blob_count,
        }
    }
}

impl<T: Table> State<T> {
    /// Returns whether `command` would skip the numbers that a forced recovery may have lost.
    pub fn is_forced_skip_due(&self, command: &Command) -> bool {
        let generation = self.header.generation_start.map(|start| start.generation);
        command.rules >= ReplayRules::LEVEL_4
            && self.header.is_reclaim_suspended
            && command.proposer.is_some_and(|proposer| Some(proposer.generation) != generation)
    }

    /// Returns whether this state has skipped the ID, so that only a lost log can have issued it.
    pub fn is_skipped(&self, blob_id: BlobId) -> Result<bool, StorageError> {
        let mut ranges =
            self.scan(keys::skipped_blobs(), &keys::skipped_blobs_before(blob_id).bytes)?;
        let first = ranges.next().transpose()?.map(|(_, first)| first);
        Ok(first.is_some_and(|(epoch, sequence)| {
            epoch == blob_id.epoch && sequence <= blob_id.sequence
        }))
    }
}

impl WritableState<'_> {
    /// Skips numbers if `proposer` is of a new generation. `previous_time` is the time of the command
    /// before the current one, or 0 in a new group.
    pub fn start_generation(
        &mut self,
        Proposer { generation, member_id }: Proposer,
        previous_time: UnixTime,
    ) -> Result<(), StorageError> {
        let header = &mut self.header;
        if header.generation_start.is_some_and(|start| start.generation == generation) {
            return Ok(());
        }
        let current = header.describe_start(generation, previous_time);
        let start = header.generation_start.unwrap_or(current);
        let age =
            Some(header.wall_time.measure_since(start.time)).filter(|it| *it < MAX_GENERATION_AGE);
        let nonce = member_id.0 ^ header.wall_time.0 as u64;
        let is_forced = self.rules >= ReplayRules::LEVEL_4 && header.is_reclaim_suspended;
        let time_number = header.wall_time.measure_since(TIME_NUMBER_ORIGIN).as_micros() as u64;
        let min_number = Some(time_number).filter(|number| is_forced && *number < MAX_TIME_NUMBER);
        let skip_numbers = |current: u64, start: u64, convert: fn(&Duration) -> u128, min| {
            let target = age.map(|age| start + convert(&age) as u64).max(min);
            target.filter(|target| *target > current).unwrap_or(current + draw_skip(nonce))
        };
        // Users see these numbers, and JSON has 53 bits. A new group has issued none.
        if previous_time != UnixTime::default() || is_forced {
            header.last_id =
                skip_numbers(current.last_id, start.last_id, Duration::as_micros, min_number);
            header.sequence =
                skip_numbers(current.sequence, start.sequence, Duration::as_micros, min_number);
        }
        let (epoch, blob_count) = (
            header.epoch,
            skip_numbers(current.blob_count, start.blob_count, Duration::as_nanos, None),
        );
        header.epoch_blobs.insert(epoch, EpochBlobs::Allocated(blob_count));
        header.generation_start = Some(header.describe_start(generation, header.wall_time));
        if let Ok(volume) = self.get_volume() {
            let end = BlobId { volume_id: volume.volume_id, epoch, sequence: blob_count };
            self.put(keys::skipped_blobs_before(end), &(epoch, current.blob_count))?;
        }
        if self.header.genesis == Genesis::Root {
            self.randomize_next_serial(nonce)?;
        }
        Ok(())
    }

    /// Accepts the loss of every other log, which makes the blobs with skipped IDs dead.
    pub fn confirm_recovery(&mut self) -> Result<(), StorageError> {
        self.header.is_reclaim_suspended = false;
        while let Some((key, _)) = self.get_first(keys::skipped_blobs())? {
            self.delete(key)?;
        }
        Ok(())
    }
}
