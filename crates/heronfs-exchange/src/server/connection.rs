//! Drives a [`Session`] with a socket, and checks the reader's capabilities.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use heronfs_net::{Connection, ConnectionReader, ConnectionWriter, FrameError, Network};
use heronfs_proto::read::{HEARTBEAT_INTERVAL, MAX_OPEN_BLOBS, ReaderMessage, SourceMessage};
use heronfs_proto::{BLOCK_BYTES, BlobId, BootTime, Capability, Identity, PeerId, Role};
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use super::session::{BlockProvider, LimitExceeded, Reply, Session, Uplink};
use crate::block::to_wrapping_micros;
use crate::capability_table::CapabilityTable;

/// A connection closes after this long without a message, or with a write that cannot finish.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Gives one connection access to its [`BlockProvider`], and does the waiting for it.
pub trait Backend: Send + Sync {
    /// Runs `operation` on the provider.
    fn with_provider<T>(&mut self, operation: impl FnOnce(&mut dyn BlockProvider) -> T) -> T;

    /// Completes when the provider has a new message, or a block that was pending. It must be
    /// cancel safe.
    fn wait_for_event(&mut self) -> impl Future<Output = ()> + Send {
        std::future::pending()
    }

    /// Completes when `byte_count` more bytes may be sent.
    fn wait_for_bandwidth(&self, _byte_count: usize) -> impl Future<Output = ()> + Send {
        std::future::ready(())
    }

    /// Returns whether the storage peer `peer_id` may pull chunks, for which it has no capability.
    fn permits_pulls(&self, _peer_id: PeerId) -> impl Future<Output = bool> + Send {
        std::future::ready(false)
    }

    /// Returns the message to repeat while [`Self::wait_for_bandwidth`] waits.
    fn build_heartbeat(&self) -> Option<SourceMessage> {
        None
    }
}

#[derive(Debug, thiserror::Error)]
enum ServeError {
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{0}")]
    Denied(String),
    #[error(transparent)]
    LimitExceeded(#[from] LimitExceeded),
    #[error("no progress for {IDLE_TIMEOUT:?}")]
    Idle,
}

struct ServedConnection<'a, B: Backend> {
    network: &'a Network,
    backend: B,
    session: Session,
    remote: Identity,
    remote_ip: IpAddr,
    capabilities: BTreeMap<BlobId, Capability>,
    /// Present once [`SourceMessage::RetainsCapabilities`] is sent.
    retained: Option<CapabilityTable>,
    /// [`Backend::permits_pulls`] has returned `true`.
    is_pull_permitted: bool,
    /// Encoded frames and payloads, in the order of sending.
    output: Vec<Bytes>,
}

/// Answers the requests on `connection` until it ends.
pub async fn serve_connection(
    network: &Network,
    uplink: &Uplink,
    connection: Connection,
    backend: impl Backend,
) {
    let remote_address = connection.remote_address();
    let mut served = ServedConnection {
        network,
        backend,
        session: Session::new(uplink.clone()),
        remote: connection.remote_identity().clone(),
        remote_ip: remote_address.ip().to_canonical(),
        capabilities: BTreeMap::new(),
        retained: None,
        is_pull_permitted: false,
        output: Vec::new(),
    };
    let (mut reader, mut writer) = connection.into_split();
    let Err(error) = served.run_session(&mut reader, &mut writer).await;
    tracing::debug!(%remote_address, %error, "read connection ended");
    if let ServeError::Denied(cause) = error {
        let _ = timeout(IDLE_TIMEOUT, writer.write_frame(&SourceMessage::Denied(cause))).await;
    } else if let ServeError::LimitExceeded(..) = error {
        writer.refuse(&error.to_string());
    }
}

impl<B: Backend> ServedConnection<'_, B> {
    async fn run_session(
        &mut self,
        reader: &mut ConnectionReader,
        writer: &mut ConnectionWriter,
    ) -> Result<std::convert::Infallible, ServeError> {
        // Requests wait in the session, where they can be cancelled, and not in the socket.
        writer.with_socket(|socket| socket.set_tcp_notsent_lowat(BLOCK_BYTES as u32 / 2))?;
        let mut idle_at = BootTime::now() + IDLE_TIMEOUT;
        loop {
            if !self.session.has_sendable_blocks() {
                let wake_at = self.session.poll_timeout().unwrap_or(idle_at);
                tokio::select! {
                    biased;
                    message = reader.read_frame() => {
                        self.handle_message(message?).await?;
                        idle_at = BootTime::now() + IDLE_TIMEOUT;
                    }
                    () = self.backend.wait_for_event() => {}
                    () = sleep(wake_at - BootTime::now()) => {}
                }
                if idle_at <= BootTime::now() {
                    return Err(ServeError::Idle);
                }
            }
            while !self.session.has_excess_replies()
                && let Some(message) = reader.read_frame().now_or_never()
            {
                self.handle_message(message?).await?;
                idle_at = BootTime::now() + IDLE_TIMEOUT;
            }
            self.send_replies(writer).await?;
        }
    }

    fn authorize_message(&mut self, message: &ReaderMessage) -> Result<(), ServeError> {
        let blob_id = match *message {
            ReaderMessage::Open { blob_id, ref capability } => {
                self.capabilities.insert(blob_id, capability.clone());
                if self.capabilities.len() > MAX_OPEN_BLOBS {
                    return Err(LimitExceeded(MAX_OPEN_BLOBS, "open blobs").into());
                }
                blob_id
            }
            ReaderMessage::Close(blob_id) => {
                self.capabilities.remove(&blob_id);
                return Ok(());
            }
            ReaderMessage::Load(ref request) => request.blob_id,
            ReaderMessage::OpenWithRetained { capability_index, .. } => {
                return Err(ServeError::Denied(format!(
                    "capability {capability_index} is not retained"
                )));
            }
            ReaderMessage::Join { blob_id, .. }
            | ReaderMessage::Subscribe { blob_id, .. }
            | ReaderMessage::Get { blob_id, .. }
            | ReaderMessage::ReportCorrupt { blob_id, .. } => blob_id,
            ReaderMessage::Cancel { .. }
            | ReaderMessage::Release(_)
            | ReaderMessage::Unload { .. } => return Ok(()),
        };
        let capability = (self.capabilities.get(&blob_id))
            .ok_or_else(|| ServeError::Denied(format!("blob {blob_id} is not open")))?;
        if self.is_pull_permitted
            && capability.0.is_empty()
            && !matches!(message, ReaderMessage::Join { .. })
        {
            return Ok(());
        }
        let permit = (self.network.verify_read_capability(capability, &self.remote, blob_id))
            .map_err(|error| ServeError::Denied(error.to_string()))?;
        match message {
            ReaderMessage::Get { blocks, .. } if !permit.allows_blocks(blocks.clone()) => {
                Err(ServeError::Denied(format!("the capability excludes blocks in {blocks:?}")))
            }
            _ => Ok(()),
        }
    }

    /// Retains the capability of an `Open`, or turns a reference to a retained one into an `Open`.
    fn resolve_capability(&mut self, message: &mut ReaderMessage) -> Result<(), ServeError> {
        match *message {
            ReaderMessage::Open { ref capability, .. } if !capability.0.is_empty() => {
                if self.retained.is_none() {
                    self.output.push(encode_message(&SourceMessage::RetainsCapabilities)?);
                }
                self.retained.get_or_insert_default().insert_capability(capability);
            }
            ReaderMessage::OpenWithRetained { blob_id, capability_index } => {
                let retained = self.retained.as_ref();
                if let Some(capability) =
                    retained.and_then(|it| it.get_capability(capability_index))
                {
                    *message = ReaderMessage::Open { blob_id, capability: capability.clone() };
                }
            }
            _ => {}
        }
        Ok(())
    }

    async fn handle_message(&mut self, mut message: ReaderMessage) -> Result<(), ServeError> {
        self.resolve_capability(&mut message)?;
        if let ReaderMessage::Open { capability, .. } = &message
            && capability.0.is_empty()
            && self.remote.is_storage_peer()
            && !self.is_pull_permitted
        {
            self.is_pull_permitted = self.backend.permits_pulls(self.remote.key_id).await;
        }
        self.authorize_message(&message)?;
        match &mut message {
            ReaderMessage::Join { reader: Some(reader), .. } => {
                reader.is_cache &= self.remote.role == Role::Peer;
                if reader.address.ip().is_unspecified() {
                    reader.address.set_ip(self.remote_ip)
                }
            }
            ReaderMessage::Load(request) if self.remote.role != Role::Peer => request.class = None,
            _ => {}
        }
        let (session, now) = (&mut self.session, BootTime::now());
        Ok(self.backend.with_provider(|provider| session.handle_message(now, provider, message))?)
    }

    async fn send_replies(&mut self, writer: &mut ConnectionWriter) -> Result<(), ServeError> {
        let Self { backend, session, output, .. } = self;
        let now = BootTime::now();
        for reply in backend.with_provider(|provider| session.take_replies(now, provider)) {
            match reply {
                Reply::Message(message) => output.push(encode_message(&message)?),
                Reply::Block(mut header, data) => {
                    let mut grant = pin!(backend.wait_for_bandwidth(data.len()));
                    while timeout(HEARTBEAT_INTERVAL, &mut grant).await.is_err() {
                        if let Some(heartbeat) = backend.build_heartbeat() {
                            output.push(encode_message(&heartbeat)?);
                        }
                        flush_output(output, writer).await?;
                    }
                    header.sent_at_micros = to_wrapping_micros(BootTime::now());
                    output.extend([encode_message(&SourceMessage::Block(header))?, data]);
                }
            }
        }
        flush_output(output, writer).await
    }
}

fn encode_message(message: &SourceMessage) -> Result<Bytes, FrameError> {
    let mut frame = Vec::with_capacity(256);
    ConnectionWriter::encode_frame(message, &mut frame)?;
    Ok(frame.into())
}

async fn flush_output(
    output: &mut Vec<Bytes>,
    writer: &mut ConnectionWriter,
) -> Result<(), ServeError> {
    let write = async {
        let mut slices: Vec<_> = output.iter().map(|bytes| IoSlice::new(bytes)).collect();
        let mut remaining = slices.as_mut_slice();
        while !remaining.is_empty() {
            let written_bytes = writer.write_vectored(remaining).await?;
            IoSlice::advance_slices(&mut remaining, written_bytes);
        }
        writer.flush().await
    };
    timeout(IDLE_TIMEOUT, write).await.or(Err(ServeError::Idle))??;
    output.clear();
    Ok(())
}

impl<B: Backend> Drop for ServedConnection<'_, B> {
    fn drop(&mut self) {
        let blob_ids = self.capabilities.keys();
        self.backend.with_provider(|provider| blob_ids.for_each(|&id| provider.close_blob(id)));
    }
}
