//! The reader's end of one `Read` connection. Each connection decrypts and hashes on its own task,
//! so a fast read uses several cores.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::Poll;

use heronfs_net::{ConnectError, ConnectionKind, ConnectionReader, FrameError, Network};
use heronfs_proto::control::Target;
use heronfs_proto::read::SourceMessage;
use heronfs_proto::{BootTime, ChunkSize};

use crate::block_receiver::BlockReceiver;
use crate::exchange::SharedExchange;
use crate::outbox::Outbox;
use crate::scheduler::{ReceivedBlock, Scheduler, SourceId};

/// Replies that have already arrived go to the scheduler together, up to this many.
const MAX_BATCHED_REPLIES: usize = 8;

/// What a source has sent.
pub(crate) enum SourceReply {
    Block(ReceivedBlock),
    Message(SourceMessage),
}

#[derive(Debug, thiserror::Error)]
enum SourceError {
    #[error(transparent)]
    Connect(#[from] ConnectError),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("{0}")]
    Denied(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

struct SourceConnection {
    exchange: Weak<SharedExchange>,
    source_id: SourceId,
    chunk_size: ChunkSize,
}

/// Connects to `target`, sends it the messages of `outbox` and passes its replies to the scheduler.
pub(crate) async fn run_source_connection(
    exchange: Weak<SharedExchange>,
    network: Network,
    source_id: SourceId,
    target: Target,
    outbox: Arc<Outbox>,
) {
    let connection =
        SourceConnection { exchange, source_id, chunk_size: network.parameters().chunk_size };
    let Err(error) = connection.exchange_messages(&network, target, outbox).await;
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
        outbox: Arc<Outbox>,
    ) -> Result<Infallible, SourceError> {
        let on_reachable = || self.update_scheduler(|it, _| it.handle_reachable(self.source_id));
        let connection = match target.peer_id {
            Some(_) => network.connect_observed(target, ConnectionKind::Read, on_reachable).await?,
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
            error = outbox.run(writer) => Err(error.into()),
            result = self.receive_messages(reader, &outbox) => result,
        }
    }

    async fn receive_messages(
        &self,
        mut reader: ConnectionReader,
        outbox: &Outbox,
    ) -> Result<Infallible, SourceError> {
        let (mut replies, mut receiver) = (Vec::new(), BlockReceiver::new(self.chunk_size));
        let mut is_first_reply = true;
        loop {
            let mut receive = pin!(self.receive_reply(&mut reader, &mut receiver));
            let result = std::future::poll_fn(|context| {
                let poll = receive.as_mut().poll(context);
                if !matches!(poll, Poll::Ready(Ok(_))) {
                    self.submit_replies(&mut replies);
                }
                poll
            });
            let reply = result.await?;
            let is_announcement =
                matches!(reply, SourceReply::Message(SourceMessage::RetainsCapabilities));
            if std::mem::take(&mut is_first_reply) || is_announcement {
                outbox.set_reference_support(is_announcement);
            }
            replies.push((self.source_id, reply));
            if replies.len() >= MAX_BATCHED_REPLIES {
                self.submit_replies(&mut replies);
                // A stream that the replies have woken waits for this worker.
                tokio::task::yield_now().await;
            }
        }
    }

    async fn receive_reply(
        &self,
        reader: &mut ConnectionReader,
        receiver: &mut BlockReceiver,
    ) -> Result<SourceReply, SourceError> {
        match reader.read_frame().await? {
            SourceMessage::Block(header) => {
                let on_heartbeat = || {
                    self.update_scheduler(|it, now| it.handle_partial_block(now, self.source_id))
                };
                Ok(SourceReply::Block(receiver.receive_block(reader, header, on_heartbeat).await?))
            }
            SourceMessage::Denied(cause) => Err(SourceError::Denied(cause)),
            message => Ok(SourceReply::Message(message)),
        }
    }

    fn submit_replies(&self, replies: &mut Vec<(SourceId, SourceReply)>) {
        let Some(exchange) = self.exchange.upgrade().filter(|_| !replies.is_empty()) else {
            return;
        };
        exchange.replies.submit(replies, |replies| {
            exchange.update_scheduler(|scheduler, now| {
                for (id, reply) in replies {
                    match reply {
                        SourceReply::Block(block) => scheduler.handle_block(now, id, block),
                        SourceReply::Message(message) => scheduler.handle_message(now, id, message),
                    }
                }
            });
        });
    }
}
