//! The sending half of a chain, which a writer and a forwarding holder share.

use bytes::Bytes;
use heronfs_proto::transfer::{ChunkHeader, CopyState, HolderEvent, UploadFailure};
use heronfs_proto::{Contact, PeerId};
use tokio::sync::watch;

use crate::hop::{HopFailed, HopPool, HopStream};

/// The verified blocks of a chunk so far. They stay in memory, so a bypass can send them again.
pub(crate) type BlockList = watch::Receiver<Vec<Bytes>>;

/// Sends a chunk to the holders in `header.downstream`, and passes their events to `on_event`.
///
/// The first holder forwards the chunk to the others. If it fails, the chunk goes to the first of
/// those that have no result yet. On return, each holder has reported `Stored` or `Failed`.
pub(crate) async fn forward_chunk(
    pool: &HopPool,
    mut header: ChunkHeader,
    blocks: BlockList,
    mut on_event: impl FnMut(HolderEvent),
) {
    while !header.downstream.is_empty() {
        let holder = header.downstream.remove(0);
        let mut finished_ids: Vec<PeerId> = Vec::new();
        let record_event = |event: HolderEvent| {
            if event.state != CopyState::Received {
                finished_ids.push(event.peer_id);
            }
            on_event(event);
        };
        let _ = send_to_holder(pool, holder, header.clone(), blocks.clone(), record_event).await;
        if !finished_ids.contains(&holder.peer_id) {
            let state = CopyState::Failed(UploadFailure::Unreachable);
            on_event(HolderEvent { peer_id: holder.peer_id, state });
        }
        header.downstream.retain(|contact| !finished_ids.contains(&contact.peer_id));
    }
}

async fn send_to_holder(
    pool: &HopPool,
    holder: Contact,
    header: ChunkHeader,
    blocks: BlockList,
    mut on_event: impl FnMut(HolderEvent),
) -> Result<(), HopFailed> {
    let (stream, mut events) = pool.open_stream(holder)?;
    let receive_events = async {
        while let Some(event) = events.receive_event().await? {
            on_event(event);
        }
        Ok(())
    };
    tokio::select! {
        biased;
        result = receive_events => result?,
        Err(error) = send_chunk(&stream, header, blocks) => return Err(error),
    }
    stream.finish();
    Ok(())
}

async fn send_chunk(
    stream: &HopStream,
    header: ChunkHeader,
    mut blocks: BlockList,
) -> Result<(), HopFailed> {
    let block_count = header.digest.block_hashes.len();
    stream.send_header(header).await?;
    for index in 0..block_count {
        let available = blocks.wait_for(|blocks| blocks.len() > index).await;
        // The list closes early only if the upstream sender failed, which also drops this future.
        let Some(block) = available.ok().map(|blocks| blocks[index].clone()) else { break };
        stream.send_block(block).await?;
    }
    Ok(())
}
