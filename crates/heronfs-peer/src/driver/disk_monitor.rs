//! Compares the inventory with the files on the disk, and checks that the disk accepts writes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use heronfs_proto::ChunkId;
use heronfs_store::{Store, StoreError};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::data_plane::{DataPlane, VerifyOutcome, classify_check, read_chunk_hash};
use super::disk::{Disk, Priority};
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

/// Performs a [`crate::PeerOutput::CheckCopies`] on the blocking threads of the current runtime. A
/// writer waits at most 2 s for the reply, so it must not queue behind the fsyncs of chunks.
pub(super) async fn check_copies(
    plane: Arc<DataPlane>,
    token: RequestToken,
    mut copies: Vec<CheckedCopies>,
) {
    let disk = plane.disk.clone();
    let check_files = move || {
        let mut lost_ids = Vec::new();
        for segment in &mut copies {
            for chunk_id in segment.segment_id.list_chunks(segment.chunks) {
                let mut outcome = check_file(&disk, chunk_id);
                if outcome == VerifyOutcome::Intact
                    && segment.get_compared_chunks() & chunk_id.bit() != 0
                {
                    let _running = disk.running.start_operation();
                    match read_chunk_hash(disk.store(), chunk_id) {
                        Ok(hash) => segment.hashes.extend([(chunk_id, hash)]),
                        Err(failure) => outcome = failure,
                    }
                }
                if outcome != VerifyOutcome::Intact {
                    segment.chunks &= !chunk_id.bit();
                }
                lost_ids.extend((outcome == VerifyOutcome::Lost).then_some(chunk_id));
            }
        }
        (copies, lost_ids)
    };
    // The task fails only if the runtime is shutting down.
    let Ok((copies, lost_ids)) = tokio::task::spawn_blocking(check_files).await else { return };
    plane.core.send_input(PeerInput::CopiesChecked(token, copies)).await;
    withdraw_chunks(&plane, lost_ids).await;
}

fn check_file(disk: &Disk, chunk_id: ChunkId) -> VerifyOutcome {
    let (store, _running) = (disk.store(), disk.running.start_operation());
    classify_check(store, chunk_id, &store.check_chunk_file(chunk_id))
}

async fn withdraw_chunks(plane: &DataPlane, lost_ids: Vec<ChunkId>) {
    if let Some(first_id) = lost_ids.first() {
        let chunk_count = lost_ids.len();
        tracing::error!(chunk_count, %first_id, "withdrawing missing, truncated or unreadable chunks");
    }
    for chunk_id in lost_ids {
        plane.withdraw_chunk(chunk_id).await;
    }
}

/// Reports lost chunk files and each change in the condition of the disk.
pub(super) async fn monitor_disk(plane: Arc<DataPlane>) {
    run_monitor(&plane, CHECK_INTERVAL, DISK_TIMEOUT).await;
}

/// The loop that reports never waits for the disk. A hung check is awaited and not repeated, because
/// each would keep a thread.
async fn run_monitor(plane: &DataPlane, interval: Duration, disk_timeout: Duration) {
    let (error_sender, mut errors) = watch::channel(None);
    let check_disk = async {
        let (mut cursor, mut probed_at) = (None, Instant::now());
        loop {
            sleep(interval).await;
            let is_probe_due = plane.has_write_error.swap(false, Ordering::Relaxed)
                || error_sender.borrow().is_some()
                || probed_at.elapsed() >= WRITE_PROBE_INTERVAL;
            if is_probe_due {
                probed_at = Instant::now();
            }
            error_sender.send_replace(find_disk_failure(plane, is_probe_due).await);
            cursor = check_next_files(plane, cursor).await;
        }
    };
    let report_condition = async {
        let mut has_failed = false;
        loop {
            let _ = timeout(interval * 2, errors.changed()).await;
            let is_hung = plane.disk.running.get_longest_duration() >= disk_timeout;
            let hang =
                is_hung.then(|| format!("a disk operation has not returned for {disk_timeout:?}"));
            let failure = hang.or_else(|| errors.borrow().clone());
            if std::mem::replace(&mut has_failed, failure.is_some()) && !has_failed {
                plane.scan_request.notify_one();
            }
            plane.core.send_input(PeerInput::DiskChecked(failure)).await;
        }
    };
    tokio::join!(check_disk, report_condition);
}

/// Returns the reason why the disk is unusable. A lack of space or of descriptors is none.
async fn find_disk_failure(plane: &DataPlane, is_probe_due: bool) -> Option<String> {
    let check_disk = move |store: &Store| {
        store.check_directory()?;
        if is_probe_due { store.probe_write() } else { Ok(()) }
    };
    // It counts from now, because other hung operations may have taken every thread.
    let _running = plane.disk.running.start_operation();
    // The host's cache opens resident files on those workers.
    plane.disk.probe_workers().await;
    let result = plane.disk.run_blocking(Priority::Foreground, check_disk).await;
    let is_failure = |error: &StoreError| !error.is_resource_shortage();
    result.err().filter(is_failure).map(|error| error.to_string())
}

/// Checks the files of one batch of chunks after `cursor`, and returns the next cursor. Files are
/// usually lost together, so each batch with a loss is followed by another one.
async fn check_next_files(plane: &DataPlane, mut cursor: Option<ChunkId>) -> Option<ChunkId> {
    let mut has_wrapped = cursor.is_none();
    loop {
        let disk = plane.disk.clone();
        let waiting = disk.running.start_operation();
        let check_batch = move |store: &Store| {
            drop(waiting);
            let chunk_count = store.get_usage().chunk_count as usize;
            let batch_length = chunk_count.div_ceil(INTERVALS_PER_PASS).max(MIN_BATCH_LENGTH);
            let mut chunk_ids = store.list_chunks_after(cursor, batch_length);
            let next_cursor = chunk_ids.get(batch_length - 1).copied();
            chunk_ids.retain(|&chunk_id| check_file(&disk, chunk_id) == VerifyOutcome::Lost);
            (next_cursor, chunk_ids)
        };
        let lost_ids;
        (cursor, lost_ids) = plane.disk.run_blocking(Priority::Foreground, check_batch).await;
        let is_finished =
            lost_ids.is_empty() || cursor.is_none() && std::mem::replace(&mut has_wrapped, true);
        withdraw_chunks(plane, lost_ids).await;
        if is_finished {
            return cursor;
        }
    }
}

#[cfg(test)]
mod tests {
    use heronfs_exchange::{DiskClass, DiskJob};
    use tokio::runtime::Builder;
    use tokio::sync::mpsc;

    use super::*;
    use crate::driver::data_plane::CoreCommand;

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
            () = run_monitor(&plane, interval, disk_timeout) => {}
        }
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
                    () = run_monitor(&plane, interval, disk_timeout) => {}
                }
            });
        }
    }
}
