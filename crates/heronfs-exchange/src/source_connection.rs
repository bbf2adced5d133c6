//! The reader's end of one `Read` connection. Each connection decrypts and hashes on its own task,
//! so a fast read uses several cores.

use std::convert::Infallible;
use std::sync::Weak;

use heronfs_net::{
    ConnectError, ConnectionKind, ConnectionReader, ConnectionWriter, FrameError, Network,
};
use heronfs_proto::control::Target;
use heronfs_proto::hash_tree::{evaluate_proof, hash_block};
use heronfs_proto::read::{BlockHeader, MAX_QUEUED_BLOCKS, ReaderMessage, SourceMessage};
use heronfs_proto::{BLOCK_BYTES, BootTime, ChunkSize};
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::block::{Block, BlockId, to_wrapping_micros};
use crate::block_buffer::BlockBuffer;
use crate::exchange::SharedExchange;
use crate::scheduler::{ReceivedBlock, Scheduler, SourceId};

#[derive(Debug, thiserror::Error)]
enum SourceError {
    #[error(transparent)]
    Connect(#[from] ConnectError),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("{0}")]
    Denied(String),
    #[error("block has {0} bytes, expected 1 to {BLOCK_BYTES}")]
    InvalidLength(u32),
}

struct SourceConnection {
    exchange: Weak<SharedExchange>,
    source_id: SourceId,
    chunk_size: ChunkSize,
}

/// Connects to `target`, sends it `messages` and passes its replies to the scheduler.
pub(crate) async fn run_source_connection(
    exchange: Weak<SharedExchange>,
    network: Network,
    source_id: SourceId,
    target: Target,
    messages: UnboundedReceiver<ReaderMessage>,
) {
    let connection =
        SourceConnection { exchange, source_id, chunk_size: network.parameters().chunk_size };
    let Err(error) = connection.exchange_messages(&network, target, messages).await;
    tracing::debug!(address = %target.address, %error, "source connection ended");
    if let SourceError::Denied(cause) | SourceError::Frame(FrameError::Rejected(cause)) = &error
        && let Some(exchange) = connection.exchange.upgrade()
    {
        exchange.report_denial(source_id, cause);
    }
    connection.update_scheduler(|scheduler, now| scheduler.handle_disconnected(now, source_id));
}

impl SourceConnection {
    fn update_scheduler(&self, update: impl FnOnce(&mut Scheduler, BootTime)) {
        if let Some(exchange) = self.exchange.upgrade() {
            exchange.update_scheduler(update);
        }
    }

    async fn exchange_messages(
        &self,
        network: &Network,
        target: Target,
        messages: UnboundedReceiver<ReaderMessage>,
    ) -> Result<Infallible, SourceError> {
        let connection = match target.peer_id {
            Some(_) => network.connect(target, ConnectionKind::Read).await?,
            None => network.connect_to_reader(target.address).await?,
        };
        tracing::debug!(address = %target.address, "source connected");
        let local_address = connection.with_socket(|socket| socket.local_addr().ok()?.as_socket());
        let is_local = local_address.is_some_and(|local| local.ip() == target.address.ip());
        self.update_scheduler(|scheduler, now| {
            scheduler.handle_connected(
                now,
                self.source_id,
                is_local && !target.address.ip().is_loopback(),
            )
        });
        let (reader, writer) = connection.into_split();
        tokio::select! {
            biased;
            result = send_messages(writer, messages) => Ok(result?),
            result = self.receive_messages(reader) => result,
        }
    }

    async fn receive_messages(
        &self,
        mut reader: ConnectionReader,
    ) -> Result<Infallible, SourceError> {
        let source_id = self.source_id;
        loop {
            match reader.read_frame().await? {
                SourceMessage::Block(header) => {
                    let received = self.receive_block(&mut reader, header).await?;
                    self.update_scheduler(|scheduler, now| {
                        scheduler.handle_block(now, source_id, received)
                    });
                }
                SourceMessage::Missing { blob_id, block_index: index, cause } => {
                    self.update_scheduler(|scheduler, now| {
                        scheduler.handle_missing_block(
                            now,
                            source_id,
                            BlockId { blob_id, index },
                            cause,
                        );
                    });
                }
                SourceMessage::Readers { blob_id, readers } => {
                    self.update_scheduler(|scheduler, now| {
                        scheduler.handle_readers(now, blob_id, readers, false)
                    });
                }
                SourceMessage::Have { blob_id, words } => {
                    self.update_scheduler(|scheduler, now| {
                        scheduler.handle_bitmap(now, source_id, blob_id, &words)
                    });
                }
                SourceMessage::SlotGranted(blob_id) => {
                    self.update_scheduler(|scheduler, _| scheduler.handle_slot(source_id, blob_id));
                }
                SourceMessage::Denied(cause) => return Err(SourceError::Denied(cause)),
            }
        }
    }

    async fn receive_block(
        &self,
        reader: &mut ConnectionReader,
        header: BlockHeader,
    ) -> Result<ReceivedBlock, SourceError> {
        let BlockHeader {
            blob_id,
            block_index,
            length,
            leaf_count,
            proof,
            sent_at_micros,
            requested_at_micros,
            backlog,
        } = header;
        let one_way_micros = to_wrapping_micros(BootTime::now()).wrapping_sub(sent_at_micros);
        if !(1..=BLOCK_BYTES).contains(&(length as usize)) {
            return Err(SourceError::InvalidLength(length));
        }
        let data = if length as usize == BLOCK_BYTES {
            let mut buffer = BlockBuffer::allocate().map_err(FrameError::Io)?;
            reader.read_payload_into(buffer.as_mut()).await?;
            buffer.freeze()
        } else {
            reader.read_payload(length as usize).await?
        };
        let block_id = BlockId { blob_id, index: block_index };
        let block_hash = hash_block(block_index.into(), &data);
        let leaf_index = block_id.get_leaf_index(self.chunk_size);
        let chunk_hash = evaluate_proof(block_hash, leaf_index, leaf_count, &proof);
        Ok(ReceivedBlock {
            block_id,
            block: Block { data, leaf_count, proof },
            chunk_hash,
            one_way_micros,
            requested_at_micros,
            backlog,
        })
    }
}

async fn send_messages(
    mut writer: ConnectionWriter,
    mut messages: UnboundedReceiver<ReaderMessage>,
) -> Result<Infallible, FrameError> {
    let (mut batch, mut buffer) = (Vec::new(), Vec::new());
    while messages.recv_many(&mut batch, MAX_QUEUED_BLOCKS).await > 0 {
        buffer.clear();
        for message in batch.drain(..) {
            ConnectionWriter::encode_frame(&message, &mut buffer)?;
        }
        writer.write_all(&buffer).await?;
        writer.flush().await?;
    }
    Err(FrameError::Closed)
}
