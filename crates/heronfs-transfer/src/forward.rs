//! The sending half of a chain, which a writer and a forwarding holder share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use heronfs_proto::transfer::{
    Bypass, ChunkHeader, CopyState, HolderEvent, MAX_CHAIN_LENGTH, UploadFailure,
};
use heronfs_proto::{Contact, PeerId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::chain::MAX_REPLACEMENTS;
use crate::hop::{HopFailed, HopPool};

/// The bound on [`ChunkFeed::bypasses`]: one for each holder, spares included, and each replacement.
const MAX_BYPASS_COUNT: usize = MAX_CHAIN_LENGTH + 2 * MAX_REPLACEMENTS;
/// A holder that is bypassed this long after the start of its stream loses its connection. On a faster
/// link the socket drains sooner than a new connection starts.
const MIN_ABORTED_DURATION: Duration = Duration::from_secs(2);
/// A holder that was sent a whole chunk stores it even if it is cancelled, and a replacement would
/// make a surplus copy. It is therefore replaced only if it does not receive the chunk in this time.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(1);

/// The inputs of a chunk that arrive while it is being sent. Both lists only grow.
#[derive(Clone)]
pub(crate) struct ChunkFeed {
    /// The verified blocks so far. They stay in memory, so a bypass can send them again.
    pub blocks: watch::Receiver<Vec<Bytes>>,
    /// The holders that the writer no longer waits for.
    pub bypasses: watch::Receiver<Vec<Bypass>>,
    /// It is set whenever the next holder reports progress on the connection that carries the chunk,
    /// once `blocks` is complete. Before that, it would hide a stall of the previous hop.
    pub has_progress: Arc<AtomicBool>,
}

/// Adds `bypass` to [`ChunkFeed::bypasses`]. Returns false if it is redundant or the list is full.
/// A replacement may have no effect, so a plain bypass of the same holder can follow it.
pub(crate) fn add_bypass(bypasses: &watch::Sender<Vec<Bypass>>, bypass: Bypass) -> bool {
    bypasses.send_if_modified(|bypasses| {
        let is_covered = |earlier: &Bypass| {
            earlier.peer_id == bypass.peer_id
                && (earlier.replacement.is_none() || bypass.replacement.is_some())
        };
        let is_new = bypasses.len() < MAX_BYPASS_COUNT && !bypasses.iter().any(is_covered);
        bypasses.extend(is_new.then_some(bypass));
        is_new
    })
}

fn find_bypass(bypasses: &[Bypass], peer_id: PeerId) -> Option<Bypass> {
    bypasses.iter().copied().find(|bypass| bypass.peer_id == peer_id)
}

/// Sends a chunk to the holders in `header.downstream`, and passes their events to `on_event`.
///
/// The first holder forwards the chunk to the others. If it fails, the chunk goes to the first of
/// those that have no result yet. On return, each holder has reported `Stored` or `Failed`.
pub(crate) async fn forward_chunk(
    pool: &HopPool,
    mut header: ChunkHeader,
    feed: ChunkFeed,
    mut on_event: impl FnMut(HolderEvent),
) {
    let mut replacement_count = 0;
    while !header.downstream.is_empty() {
        let holder = header.downstream.remove(0);
        let mut finished_ids: Vec<PeerId> = Vec::new();
        let record_event = |event: HolderEvent| {
            if matches!(event.state, CopyState::Stored | CopyState::Failed(_)) {
                finished_ids.push(event.peer_id);
            }
            on_event(event);
        };
        let result = send_to_holder(pool, holder, header.clone(), feed.clone(), record_event).await;
        if !finished_ids.contains(&holder.peer_id) {
            let state = CopyState::Failed(result.err().unwrap_or(UploadFailure::Unreachable));
            on_event(HolderEvent { peer_id: holder.peer_id, state });
            if result == Err(UploadFailure::Slow) && replacement_count < MAX_REPLACEMENTS {
                let bypass = find_bypass(&feed.bypasses.borrow(), holder.peer_id);
                if let Some(replacement) = bypass.and_then(|bypass| bypass.replacement) {
                    header.downstream.insert(0, replacement);
                    replacement_count += 1;
                }
            }
        }
        header.downstream.retain(|contact| !finished_ids.contains(&contact.peer_id));
    }
}

/// Like [`forward_chunk`], but sends the chunk to each holder in `header.downstream` itself.
pub(crate) async fn send_directly(
    pool: &HopPool,
    header: ChunkHeader,
    feed: ChunkFeed,
    on_event: impl FnMut(HolderEvent),
) {
    let on_event = Mutex::new(on_event);
    let sends = header.downstream.iter().map(|&holder| {
        let header = ChunkHeader { downstream: vec![holder], ..header.clone() };
        forward_chunk(pool, header, feed.clone(), |event| on_event.lock()(event))
    });
    futures::future::join_all(sends).await;
}

impl From<HopFailed> for UploadFailure {
    fn from(_: HopFailed) -> Self {
        Self::Unreachable
    }
}

async fn send_to_holder(
    pool: &HopPool,
    holder: Contact,
    header: ChunkHeader,
    ChunkFeed { mut blocks, mut bypasses, has_progress }: ChunkFeed,
    mut on_event: impl FnMut(HolderEvent),
) -> Result<(), UploadFailure> {
    if find_bypass(&bypasses.borrow(), holder.peer_id).is_some() {
        return Err(UploadFailure::Slow);
    }
    let (total_count, is_last) = (header.digest.block_hashes.len(), header.downstream.is_empty());
    let (stream, mut events) = pool.open_stream(holder, header)?;
    let (opened_at, mut block_count, mut bypass_count) = (Instant::now(), 0, 0);
    let (mut is_received, mut replace_at) = (false, None);
    loop {
        tokio::select! {
            biased;
            event = events.receive_event() => match event? {
                // A holder that forwards nothing can report only for itself.
                Some(event) if is_last && event.peer_id != holder.peer_id => {}
                Some(event) => {
                    is_received |= event.peer_id == holder.peer_id
                        && !matches!(event.state, CopyState::Contended(_));
                    on_event(event);
                }
                None => break,
            },
            Some(bypass) = wait_for_item(&mut bypasses, bypass_count) => {
                let is_sent = block_count == total_count && !stream.has_unwritten_blocks();
                if bypass.peer_id != holder.peer_id {
                    stream.send_bypass(bypass);
                } else if bypass.replacement.is_some() && is_sent {
                    replace_at = Some(Instant::now() + RECEIPT_TIMEOUT);
                } else {
                    if !is_received && opened_at.elapsed() >= MIN_ABORTED_DURATION {
                        pool.abort_stream(holder, stream);
                    }
                    return Err(UploadFailure::Slow);
                }
                bypass_count += 1;
            }
            () = async { sleep_until(replace_at.expect("it is checked")).await },
                if replace_at.is_some() && !is_received => return Err(UploadFailure::Slow),
            Some(block) = wait_for_item(&mut blocks, block_count) => {
                stream.send_block(block_count, block);
                block_count += 1;
                if block_count == total_count {
                    stream.watch_progress(has_progress.clone());
                }
            }
        }
    }
    stream.finish();
    Ok(())
}

/// Returns the item at `index` once `list` has it, or `None` if the list is closed without it.
async fn wait_for_item<T: Clone>(list: &mut watch::Receiver<Vec<T>>, index: usize) -> Option<T> {
    list.wait_for(|items| items.len() > index).await.ok().map(|items| items[index].clone())
}
