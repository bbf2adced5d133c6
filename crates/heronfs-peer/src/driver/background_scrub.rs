//! Re-hashes each chunk within a period of wall-clock time, which includes the time that the peer is off.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use heronfs_exchange::DiskClass;
use heronfs_proto::ChunkId;
use heronfs_proto::codec::{decode_record, encode_record};
use heronfs_store::{Store, write_file_atomically};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::data_plane::DataPlane;
use super::disk::{Disk, Priority};

const POSITION_FILE: &str = "scrub.state";
/// The scrub catches up at this rate in bytes per second, or at twice its regular rate if that is higher.
const CATCH_UP_RATE: f64 = 16e6;
/// For that rate, a chunk costs its length and this many bytes for its seek.
const SEEK_BYTES: u32 = 128 << 10;
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// New chunks delay the next check of an old one by up to a pass.
const PASSES_PER_PERIOD: u32 = 2;
/// The longest interval between two chunks.
const MAX_CHUNK_INTERVAL: Duration = Duration::from_secs(3600);
/// The clock is read and the position is stored at this interval, or at a thousandth of the period.
/// A sleep does not count a suspend.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_secs(60);

/// The content of the position file. It may be lost or old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Position {
    /// The last chunk that was checked, and the time at which that was due.
    cursor: Option<ChunkId>,
    due_at: SystemTime,
}

fn get_chunk_interval(period: Duration, chunk_count: u64) -> Duration {
    (period / PASSES_PER_PERIOD).div_f64(chunk_count.max(1) as f64).min(MAX_CHUNK_INTERVAL)
}

/// Returns the shortest pause after the check of `length` bytes, one of `chunk_count` chunks.
fn get_min_pause(length: u32, period: Duration, chunk_count: u64) -> Duration {
    let pause = Duration::from_secs_f64(f64::from(length + SEEK_BYTES) / CATCH_UP_RATE);
    pause.min(get_chunk_interval(period, chunk_count) / 2)
}

impl Position {
    /// Returns when the next of `chunk_count` chunks is due. The scrub is at most one pass behind, and
    /// never ahead of a clock that was set back.
    fn get_next_time(&mut self, now: SystemTime, period: Duration, chunk_count: u64) -> SystemTime {
        let interval = get_chunk_interval(period, chunk_count);
        let earliest = now.checked_sub(interval.mul_f64(chunk_count as f64)).unwrap_or(now);
        self.due_at = self.due_at.clamp(earliest.max(SystemTime::UNIX_EPOCH).min(now), now);
        self.due_at + interval
    }
}

/// Returns the chunk to check after `cursor`, and whether that starts a pass. The order is descending:
/// new blobs have higher IDs, so an ascending pass would not end while a volume gets enough of them.
fn find_next_chunk(store: &Store, cursor: Option<ChunkId>) -> (Option<ChunkId>, bool) {
    match store.find_chunk_before(cursor) {
        None => (store.find_chunk_before(None), true),
        chunk_id => (chunk_id, false),
    }
}

/// Checks each chunk of `disk` within `period`, at an even rate. If `directory` has no position but there is an
/// `initial_cursor` of an earlier release, whose order was ascending, a whole pass is due at once.
pub(super) async fn run_background_scrub(
    plane: Arc<DataPlane>,
    disk: Disk,
    directory: PathBuf,
    initial_cursor: Option<ChunkId>,
    period: Duration,
) {
    let (store, path) = (disk.store(), directory.join(POSITION_FILE));
    let read_path = path.clone();
    let record = disk.run_blocking(Priority::Background, |_| std::fs::read(read_path)).await;
    let mut stored: Option<Position> = record.ok().and_then(|record| decode_record(&record).ok());
    let due_at = initial_cursor.map_or_else(SystemTime::now, |_| SystemTime::UNIX_EPOCH);
    let mut position = stored.unwrap_or(Position { cursor: None, due_at });
    let update_interval = (period / 1000).clamp(MIN_UPDATE_INTERVAL, MAX_UPDATE_INTERVAL);
    let (mut next_write_at, mut pass_chunk_count) = (Instant::now(), 0);
    let mut pass_deadline = Instant::now().checked_add(period);
    loop {
        // The withdrawal of corrupt chunks must not slow the rest of the pass.
        pass_chunk_count = store.get_usage().chunk_count.max(pass_chunk_count);
        let now = SystemTime::now();
        let next_time = position.get_next_time(now, period, pass_chunk_count);
        let mut delay = next_time.duration_since(now).unwrap_or_default().min(update_interval);
        if delay.is_zero() {
            let (cursor, is_new_pass) = find_next_chunk(store, position.cursor);
            let length = cursor.and_then(|chunk_id| store.get_chunk_length(chunk_id));
            delay =
                length.map_or(update_interval, |it| get_min_pause(it, period, pass_chunk_count));
            if is_new_pass {
                (pass_chunk_count, pass_deadline) = (0, Instant::now().checked_add(period));
            } else if pass_deadline.take_if(|deadline| *deadline < Instant::now()).is_some() {
                tracing::warn!(?directory, ?period, "the disk is too slow for `scrub-period`");
            }
            if let Some(chunk_id) = cursor {
                plane.verify_chunk(DiskClass::Idle, chunk_id).await;
                let segment_id = chunk_id.segment_id();
                if is_new_pass || position.cursor.map(ChunkId::segment_id) != Some(segment_id) {
                    plane.core.send_input(crate::PeerInput::CompareSegment(segment_id)).await;
                }
            }
            position = Position { cursor, due_at: next_time };
        }
        if stored != Some(position) && pass_chunk_count > 0 && next_write_at <= Instant::now() {
            (stored, next_write_at) = (Some(position), Instant::now() + update_interval);
            let (path, record) = (path.clone(), encode_record(&position));
            let write = disk
                .run_blocking(Priority::Background, move |_| write_file_atomically(&path, &record));
            if let Err(error) = write.await {
                tracing::debug!(%error, "cannot store the position of the scrub");
            }
        }
        sleep(delay).await;
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::hash_tree::{hash_blocks, merge_hashes};
    use heronfs_proto::{BlobId, VolumeId};
    use tokio::runtime::Handle;

    use super::*;

    #[tokio::test]
    async fn scrub_returns_to_an_old_chunk_although_each_step_sees_a_new_one() {
        let (_directory, plane, _commands) = DataPlane::create_for_test(&Handle::current());
        let store = plane.disk.store();
        let write_chunk = |sequence| {
            let blob_id = BlobId { volume_id: VolumeId(1), epoch: 1, sequence };
            let chunk_id = ChunkId { blob_id, index: 0 };
            let chunk_hash = merge_hashes(&hash_blocks(store.chunk_size(), 0, b"content"));
            store.write_chunk(chunk_id, b"content", chunk_hash).unwrap();
            chunk_id
        };
        let old_id = Some(write_chunk(0));
        let mut cursor = old_id;
        let has_returned = (1..=4).any(|sequence| {
            write_chunk(sequence);
            cursor = find_next_chunk(store, cursor).0;
            cursor == old_id
        });
        assert!(has_returned, "the pass does not end");
    }

    #[test]
    fn chunk_is_checked_again_within_the_period_although_the_store_grows_late_in_a_pass() {
        let (start, period) = (SystemTime::now(), Duration::from_secs(1000));
        let mut position = Position { cursor: None, due_at: start };
        // Of 100 chunks, 80 follow this one. The last 15 are checked after 300 new ones have arrived,
        // and those precede it in the next pass.
        for (step_count, chunk_count) in [(65, 100), (15 + 300 + 20, 400)] {
            for _ in 0..step_count {
                position.due_at = position.get_next_time(position.due_at, period, chunk_count);
            }
        }
        assert!(position.due_at <= start + period);
    }

    #[test]
    fn scrub_catches_up_by_at_most_one_pass_and_follows_a_clock_that_was_set_back() {
        let (start, period) = (SystemTime::now(), Duration::from_secs(1000));
        let count_due_chunks = |now: SystemTime| {
            let mut position = Position { cursor: None, due_at: start };
            let take_chunk = || {
                position.due_at = position.get_next_time(now, period, 100);
                assert!(position.due_at <= now + period / 100);
                (position.due_at <= now).then_some(())
            };
            std::iter::from_fn(take_chunk).count()
        };
        let times = [start - period, start + period / 4, start + period * 9];
        assert_eq!(times.map(count_due_chunks), [0, 50, 100]);
    }

    /// The clock is paused, so the test measures only the pauses of the scrub.
    #[tokio::test(start_paused = true)]
    async fn overdue_pass_over_small_chunks_takes_less_than_the_period() {
        let (directory, plane, mut commands) = DataPlane::create_for_test(&Handle::current());
        let (store, period) = (plane.disk.store().clone(), Duration::from_secs(10));
        let chunk_ids = Vec::from_iter((0..100).map(|sequence| ChunkId {
            blob_id: BlobId { volume_id: VolumeId(1), epoch: 1, sequence },
            index: 0,
        }));
        for &chunk_id in &chunk_ids {
            let block_hashes = hash_blocks(store.chunk_size(), 0, b"x");
            store.write_verified_chunk(chunk_id, &[b"x"], block_hashes).unwrap();
        }
        let (disk, path, start) = (plane.disk.clone(), directory.path().into(), Instant::now());
        tokio::spawn(run_background_scrub(plane.into(), disk, path, Some(chunk_ids[0]), period));
        // Each chunk is a segment, which the scrub reports to the core.
        for _ in chunk_ids {
            commands.recv().await.unwrap();
        }
        assert!(start.elapsed() < period, "the pass took {:?}", start.elapsed());
    }
}
