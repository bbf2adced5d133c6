//! Compares the inventory with the files on the disk, and checks that the disk accepts writes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use heronfs_proto::{ChunkId, Hash};
use heronfs_store::Store;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::data_plane::{DataPlane, VerifyOutcome, classify_check, read_chunk_hash};
use super::disk::{Disk, DiskFailure, Priority};
use crate::{CheckedCopies, PeerInput, RequestToken};

/// The interval of the checks that write nothing.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The interval of a test write. One also follows every failed write of a chunk.
const WRITE_PROBE_INTERVAL: Duration = Duration::from_secs(60);
/// A disk that takes longer for the test write, or for one operation on a chunk, has failed.
const DISK_TIMEOUT: Duration = Duration::from_secs(120);
/// The file of each chunk is checked once in this many intervals, which is 5 minutes.
const INTERVALS_PER_PASS: usize = 60;
const MIN_BATCH_LENGTH: usize = 256;
/// A confirmation is slow once it has taken the first duration, plus the second for each chunk so far.
const FAST_CHECK_DURATION: Duration = Duration::from_millis(30);
const FAST_CHUNK_DURATION: Duration = Duration::from_micros(500);

/// The index of a segment in the request, a chunk of it, and whether its hash is compared.
type ChunkCheck = (usize, ChunkId, bool);
type CheckResult = (usize, ChunkId, Result<Option<Hash>, VerifyOutcome>);

/// Performs a [`crate::PeerOutput::CheckCopies`]. After the `cancellation` it sends no result.
pub(super) async fn check_copies(
    plane: Arc<DataPlane>,
    token: RequestToken,
    mut copies: Vec<CheckedCopies>,
    cancellation: CancellationToken,
) {
    let (mut intact, mut losses) = (vec![0; copies.len()], Vec::new());
    for disk in plane.disks.list_disks() {
        let chunks = Vec::from_iter(copies.iter().enumerate().flat_map(|(index, segment)| {
            let chunk_ids = disk.list_stored_chunks(segment.segment_id, segment.chunks);
            let compared = segment.get_compared_chunks();
            chunk_ids.into_iter().map(move |id| (index, id, compared & id.bit() != 0))
        }));
        if chunks.is_empty() {
            continue;
        }
        let mut lost_ids = Vec::new();
        for (index, chunk_id, result) in check_chunks(disk, chunks, &cancellation).await {
            match result {
                Ok(hash) => {
                    intact[index] |= chunk_id.bit();
                    copies[index].hashes.extend(hash.map(|hash| (chunk_id, hash)));
                }
                Err(outcome) => {
                    lost_ids.extend((outcome == VerifyOutcome::Lost).then_some(chunk_id))
                }
            }
        }
        losses.push((disk, lost_ids));
    }
    copies.iter_mut().zip(intact).for_each(|(segment, chunks)| segment.chunks = chunks);
    if !cancellation.is_cancelled() {
        plane.core.send_input(PeerInput::CopiesChecked(token, copies)).await;
    }
    for (disk, lost_ids) in losses {
        withdraw_chunks(&plane, disk, lost_ids).await;
    }
}

/// Checks `chunks` until the `cancellation`. If that is slow, it continues behind the other slow checks.
async fn check_chunks(
    disk: &Disk,
    chunks: Vec<ChunkCheck>,
    cancellation: &CancellationToken,
) -> Vec<CheckResult> {
    let (mut chunks, mut results, mut permit) = (chunks.into_iter(), Vec::new(), None);
    loop {
        let (running, token) = (disk.running.clone(), cancellation.clone());
        let has_permit = permit.is_some();
        let run_checks = move |store: &Store| {
            let start = Instant::now();
            let is_fast =
                |count| start.elapsed() < FAST_CHECK_DURATION + FAST_CHUNK_DURATION * count;
            while !token.is_cancelled()
                && (has_permit || is_fast(results.len() as u32))
                && let Some((index, chunk_id, is_compared)) = chunks.next()
            {
                let _running = running.start_operation();
                results.push((index, chunk_id, check_copy(store, chunk_id, is_compared)));
            }
            (chunks, results)
        };
        let Some(state) = disk.run_chunk_operation(Priority::Check, run_checks).await else {
            return Vec::new();
        };
        (chunks, results) = state;
        if has_permit || chunks.len() == 0 {
            return results;
        }
        permit = cancellation.run_until_cancelled(disk.slow_check_permits.acquire()).await;
        if permit.is_none() {
            return results;
        }
    }
}

/// Checks the file of `chunk_id`, and returns its hash if it `is_compared`.
fn check_copy(
    store: &Store,
    chunk_id: ChunkId,
    is_compared: bool,
) -> Result<Option<Hash>, VerifyOutcome> {
    if is_compared && let Some(hash) = store.find_intact_hash(chunk_id) {
        return Ok(Some(hash));
    }
    match check_file(store, chunk_id) {
        VerifyOutcome::Intact => is_compared.then(|| read_chunk_hash(store, chunk_id)).transpose(),
        outcome => Err(outcome),
    }
}

fn check_file(store: &Store, chunk_id: ChunkId) -> VerifyOutcome {
    classify_check(store, chunk_id, &store.check_chunk_file(chunk_id))
}

async fn withdraw_chunks(plane: &DataPlane, disk: &Disk, lost_ids: Vec<ChunkId>) {
    if let Some(first_id) = lost_ids.first() {
        let chunk_count = lost_ids.len();
        tracing::error!(chunk_count, %first_id, "withdrawing missing, truncated or unreadable chunks");
    }
    for chunk_id in lost_ids {
        plane.withdraw_chunk(disk, chunk_id).await;
    }
}

/// Reports lost chunk files and each change in the condition of the disk.
pub(super) async fn monitor_disk(plane: Arc<DataPlane>, disk: Disk) {
    run_monitor(&plane, &disk, CHECK_INTERVAL, DISK_TIMEOUT).await;
}

/// The loop that reports never waits for the disk. A hung check is awaited and not repeated, because
/// each would keep a thread.
async fn run_monitor(plane: &DataPlane, disk: &Disk, interval: Duration, disk_timeout: Duration) {
    let (error_sender, mut errors) = watch::channel(None);
    let check_disk = async {
        let (mut cursor, mut probed_at) = (None, Instant::now());
        loop {
            let is_probe_due = disk.condition.has_write_error.swap(false, Ordering::Relaxed)
                || error_sender.borrow().is_some()
                || probed_at.elapsed() >= WRITE_PROBE_INTERVAL;
            if is_probe_due {
                probed_at = Instant::now();
            }
            error_sender.send_replace(find_disk_failure(disk, is_probe_due).await);
            sleep(interval).await;
            cursor = check_next_files(plane, disk, cursor).await;
        }
    };
    let report_condition = async {
        loop {
            let _ = timeout(interval * 2, errors.changed()).await;
            let is_hung = disk.running.get_longest_duration() >= disk_timeout;
            let hang = is_hung.then(|| DiskFailure {
                cause: format!("a disk operation has not returned for {disk_timeout:?}"),
                is_readable: false,
            });
            let failure = hang.or_else(|| errors.borrow().clone());
            let is_readable = failure.as_ref().map(|it| it.is_readable);
            let previous = std::mem::replace(&mut *disk.condition.failure.lock(), failure);
            let mut lost_ids = Vec::new();
            match plane.disks.is_withdrawn(disk) {
                true => lost_ids = disk.begin_withdrawal(),
                false => disk.end_withdrawal(),
            }
            if previous.map(|it| it.is_readable) != is_readable {
                disk.condition.scan_request.notify_one();
            }
            for input in plane.disks.describe_failures() {
                plane.core.send_input(input).await;
            }
            withdraw_chunks(plane, disk, lost_ids).await;
        }
    };
    tokio::join!(check_disk, report_condition);
}

/// A lack of space or of descriptors is no failure.
async fn find_disk_failure(disk: &Disk, is_probe_due: bool) -> Option<DiskFailure> {
    let check_disk = move |store: &Store| {
        store.check_directory().map_err(|error| (error, false))?;
        store.review_quota();
        let probe_write = |()| if is_probe_due { store.probe_write() } else { Ok(()) };
        store.check_write_access().and_then(probe_write).map_err(|error| (error, true))
    };
    // It counts from now, because other hung operations may have taken every thread.
    let _running = disk.running.start_operation();
    // The host's cache opens resident files on those workers.
    disk.probe_workers().await;
    let (error, is_readable) = disk.run_blocking(Priority::Foreground, check_disk).await.err()?;
    (!error.is_resource_shortage()).then(|| DiskFailure { cause: error.to_string(), is_readable })
}

/// Checks the files of one batch of chunks after `cursor`, and returns the next cursor. Files are
/// usually lost together, so each batch with a loss is followed by another one.
async fn check_next_files(
    plane: &DataPlane,
    disk: &Disk,
    mut cursor: Option<ChunkId>,
) -> Option<ChunkId> {
    let mut has_wrapped = cursor.is_none();
    loop {
        let running = disk.running.clone();
        let waiting = disk.running.start_operation();
        let check_batch = move |store: &Store| {
            drop(waiting);
            let chunk_count = store.get_usage().chunk_count as usize;
            let batch_length = chunk_count.div_ceil(INTERVALS_PER_PASS).max(MIN_BATCH_LENGTH);
            let mut chunk_ids = store.list_chunks_after(cursor, batch_length);
            let next_cursor = chunk_ids.get(batch_length - 1).copied();
            chunk_ids.retain(|&chunk_id| {
                let _running = running.start_operation();
                check_file(store, chunk_id) == VerifyOutcome::Lost
            });
            (next_cursor, chunk_ids)
        };
        let lost_ids;
        (cursor, lost_ids) = disk.run_chunk_operation(Priority::Foreground, check_batch).await?;
        let is_finished =
            lost_ids.is_empty() || cursor.is_none() && std::mem::replace(&mut has_wrapped, true);
        withdraw_chunks(plane, disk, lost_ids).await;
        if is_finished {
            return cursor;
        }
    }
}

#[cfg(test)]
mod tests {
    use heronfs_exchange::{DiskClass, DiskJob};
    use heronfs_proto::hash_tree::hash_blocks;
    use heronfs_proto::{BlobId, VolumeId};
    use tokio::runtime::Builder;
    use tokio::sync::mpsc;

    use super::*;
    use crate::driver::data_plane::CoreCommand;
    use crate::driver::disk_set::DiskSet;

    async fn wait_for_condition(commands: &mut mpsc::Receiver<CoreCommand>, has_failed: bool) {
        let is_expected = |command| matches!(command, Some(CoreCommand::Input(PeerInput::DiskChecked(cause))) if cause.is_some() == has_failed);
        let wait = async { while !is_expected(commands.recv().await) {} };
        timeout(Duration::from_secs(30), wait).await.expect("the condition is reported");
    }

    /// A read from the page cache opens its file on a worker of the disk's runtime.
    #[tokio::test]
    async fn hung_worker_is_reported_until_it_returns() {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (_directory, plane, mut commands) = DataPlane::create_for_test(runtime.handle());
        let (release, released) = std::sync::mpsc::channel::<()>();
        runtime.spawn(async move { _ = released.recv() });
        // A runtime cannot be dropped in an asynchronous context.
        std::mem::forget(runtime);
        let check_reports = async {
            wait_for_condition(&mut commands, true).await;
            drop(release);
            wait_for_condition(&mut commands, false).await;
        };
        let [interval, disk_timeout] = [10, 500].map(Duration::from_millis);
        tokio::select! {
            () = check_reports => {}
            () = run_monitor(&plane, &plane.disk, interval, disk_timeout) => {}
        }
    }

    #[tokio::test]
    async fn hung_disk_withdraws_only_its_own_chunks() {
        let runtime = tokio::runtime::Handle::current();
        let (_directory, mut plane, mut commands) = DataPlane::create_for_test(&runtime);
        let (_other_directory, other, _) = DataPlane::create_for_test(&runtime);
        plane.disks = DiskSet::create_for_test(vec![plane.disk.clone(), other.disk.clone()]);
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 1 };
        let [kept_id, lost_id] = [(&plane.disk, 0), (&other.disk, 1)].map(|(disk, index)| {
            let (chunk_id, store) = (ChunkId { blob_id, index }, disk.store());
            let hashes = hash_blocks(store.chunk_size(), index, b"x");
            store.write_verified_chunk(chunk_id, &[b"x"], hashes).unwrap();
            chunk_id
        });
        let _hung_operation = other.disk.running.start_operation();
        let wait_for_loss = async {
            loop {
                match commands.recv().await {
                    Some(CoreCommand::Input(PeerInput::ChunkLost(chunk_id))) => return chunk_id,
                    Some(CoreCommand::Input(PeerInput::DiskChecked(cause))) => {
                        assert_eq!(cause, None)
                    }
                    _ => {}
                }
            }
        };
        let [interval, disk_timeout] = [10, 100].map(Duration::from_millis);
        tokio::select! {
            result = timeout(Duration::from_secs(30), wait_for_loss) => assert_eq!(result, Ok(lost_id)),
            () = run_monitor(&plane, &other.disk, interval, disk_timeout) => unreachable!(),
        }
        assert_eq!(plane.disks.get_inventory(), [(kept_id.segment_id(), kept_id.bit())].into());
        let mut new_ids = (1..20).map(|index| ChunkId { blob_id, index });
        assert!(new_ids.all(|chunk_id| plane.disks.select_disk(chunk_id).get_failure().is_none()));
    }

    /// With one thread the monitor's own checks hang too, and with two only the operation on a chunk.
    #[test]
    fn hung_operation_is_reported_until_it_returns() {
        for thread_count in [1, 2] {
            let mut builder = Builder::new_current_thread();
            let runtime = builder.enable_all().max_blocking_threads(thread_count).build().unwrap();
            let (_directory, plane, mut commands) = DataPlane::create_for_test(runtime.handle());
            let (release, released) = std::sync::mpsc::channel::<()>();
            let hang = async {
                let operation = move |_: &Store| _ = released.recv();
                let job = DiskJob { class: DiskClass::Upload, byte_count: 1, is_write: true };
                match thread_count {
                    1 => plane.disk.run_blocking(Priority::Foreground, operation).await,
                    _ => plane.disk.run_queued(job, operation).await,
                }
            };
            let check_reports = async {
                wait_for_condition(&mut commands, true).await;
                drop(release);
                wait_for_condition(&mut commands, false).await;
            };
            let [interval, disk_timeout] = [10, 500].map(Duration::from_millis);
            runtime.block_on(async {
                tokio::select! {
                    _ = async { tokio::join!(hang, check_reports) } => {}
                    () = run_monitor(&plane, &plane.disk, interval, disk_timeout) => {}
                }
            });
        }
    }
}
