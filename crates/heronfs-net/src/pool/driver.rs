//! The task that owns one control connection.

mod remote_release;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use heronfs_proto::control::{CallError, Request, Response, Target};
use heronfs_proto::enrollment::MachineTerms;
use heronfs_proto::{BootTime, Contact, FeatureLevel, Identity, Revocations, Role};
use heronfs_routing::ConnectionState;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout};

use self::remote_release::{RemoteRelease, UPGRADE_STEP};
use super::feature_levels::detach_required_level;
use super::link::{Link, Responder};
use super::wire::{Frame, FrameReader, SendError, SendQueue, UnknownFrame, encode_levels_fragment};
use super::{ControlEvent, PoolState};
use crate::connection::{Connection, ConnectionKind};
use crate::tls::{describe_rejection, is_expiry_alert, is_revocation_alert};

/// The kernel closes a connection whose data stays unacknowledged for this long. The next message
/// then dials again, and does not wait for TCP's exponential backoff after a partition heals.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(4);
/// Detects a host that lost power after it acknowledged a request.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(10)).with_interval(Duration::from_secs(2));
/// Keeps unsent data in the [`super::wire::SendQueue`], where a probe can overtake it.
const MAX_UNSENT_SOCKET_BYTES: u32 = 16 << 10;
/// The end that dialed closes an unused connection after this long. The other end waits twice as
/// long, so that it does not close the connection while a request is on its way.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(15);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

type Reader = dyn AsyncRead + Send + Unpin;
type Writer = dyn AsyncWrite + Send + Unpin;

/// The other end of a connection.
pub(super) struct Remote {
    pub identity: Identity,
    /// They apply only to a storage peer.
    pub terms: MachineTerms,
    pub address: SocketAddr,
}

pub(super) struct LinkDriver {
    pub pool: Arc<PoolState>,
    pub link: Arc<Link>,
}

impl LinkDriver {
    pub async fn dial_and_serve(self, target: Target) {
        let set_state = |state| self.link.lock_state().connection_state = state;
        let on_queued = || set_state(ConnectionState::Queued(BootTime::now()));
        let on_tcp_connected = || set_state(ConnectionState::Accepted);
        match self
            .pool
            .network
            .connect_to_peer(target, self.pool.kind, on_tcp_connected, on_queued)
            .await
        {
            Ok(connection) => {
                let peer_id = connection.remote_identity().key_id;
                let contact = Contact { peer_id, address: target.address };
                self.pool.register_dialed_link(target, contact, &self.link);
                self.serve_connection(connection, Some(contact)).await;
            }
            Err(error) => {
                tracing::debug!(%error, "cannot open a control connection");
                let was_registered = self.pool.unregister_link(target, &self.link);
                if was_registered
                    && error.is_refusal()
                    && let Some(peer_id) = target.peer_id
                {
                    let contact = Contact { peer_id, address: target.address };
                    self.pool.report_hint(ControlEvent::Refused(contact));
                }
                self.link.fail_calls(&error.into());
            }
        }
    }

    /// Runs until the connection ends. `contact` is `None` until an accepted peer names its address.
    pub async fn serve_connection(self, connection: Connection, mut contact: Option<Contact>) {
        self.link.lock_state().connection_state = ConnectionState::Established(BootTime::now());
        let remote_address = connection.remote_address();
        let remote = Remote {
            identity: connection.remote_identity().clone(),
            terms: connection.remote_terms().cloned().unwrap_or_default(),
            address: remote_address,
        };
        if let Err(error) = connection.with_socket(configure_socket) {
            tracing::debug!(%error, "cannot set the options of a control connection");
        }
        let (mut reader, mut writer) = connection.into_split();
        let socket = (&mut reader as _, &mut writer as _);
        let result = self.exchange_frames(socket, &remote, &mut contact).await;
        let was_registered =
            contact.is_some_and(|contact| self.pool.unregister_link(contact.into(), &self.link));
        let Err(error) = result else {
            self.link.fail_calls(&CallError::Lost(format!("{remote_address}: closed")));
            let _ = timeout(CLOSE_TIMEOUT, writer.shutdown()).await;
            return;
        };
        tracing::debug!(%remote_address, %error, "a control connection failed");
        // The handshake is complete, so only the verified remote peer can have sent the alert.
        if remote.identity.role == Role::Peer {
            self.handle_alert(&remote.identity, &error);
        }
        self.link.fail_calls(&classify_failure(remote_address, &error));
        if error.kind() == io::ErrorKind::QuotaExceeded {
            writer.refuse(&error.to_string());
        }
        let is_reset = matches!(
            error.kind(),
            io::ErrorKind::ConnectionReset
                | io::ErrorKind::UnexpectedEof
                | io::ErrorKind::BrokenPipe
        );
        if let Some(contact) = contact.filter(|_| was_registered && is_reset) {
            self.pool.report_hint(ControlEvent::Reset(contact));
        }
    }

    /// A peer of release 0.2.0 knows a machine by its fleet's name, so a machine asks an issuer instead
    /// of concluding from an alert that it is revoked.
    fn handle_alert(&self, remote: &Identity, error: &io::Error) {
        let network = &self.pool.network;
        if network.credential().machine_claims().is_some() {
            if is_revocation_alert(error) || is_expiry_alert(error) {
                network.renewal_request().notify_waiters();
            }
        } else if is_revocation_alert(error) && remote.is_index_peer() {
            network.add_revocations(Revocations::from_names([&network.identity().name]));
        }
    }

    /// Sends and receives until the connection fails, is closed or is idle.
    pub async fn exchange_frames(
        &self,
        (reader, writer): (&mut Reader, &mut Writer),
        remote: &Remote,
        contact: &mut Option<Contact>,
    ) -> io::Result<()> {
        let _ = self.link.has_storage_remote.set(remote.identity.is_storage_peer());
        let needs_revocations = AtomicBool::new(self.pool.kind == ConnectionKind::Consensus);
        let receive = self.receive_frames(reader, remote, contact, &needs_revocations);
        tokio::pin!(receive);
        tokio::select! {
            result = &mut receive => result,
            // Frames that have already arrived, or a refusal that names the cause, come first.
            error = self.send_frames(writer, remote.identity.role, &needs_revocations) => {
                timeout(CLOSE_TIMEOUT, receive).await.unwrap_or(Err(error))
            }
            () = self.wait_until_idle() => Ok(()),
            () = self.link.close_requested.notified() => Ok(()),
        }
    }

    /// Once `needs_revocations` is set, a revocation precedes every frame that is queued after this peer
    /// has learned it. A quorum with one informed voter so informs each peer that its answer passes.
    async fn send_frames(
        &self,
        writer: &mut Writer,
        remote_role: Role,
        needs_revocations: &AtomicBool,
    ) -> io::Error {
        let network = &self.pool.network;
        let is_between_peers = remote_role == Role::Peer && network.identity().role == Role::Peer;
        let (mut sent_levels, mut sent_generation) = (None, 0);
        loop {
            let mut batch = {
                let send_queue = &mut self.link.lock_state().send_queue;
                if needs_revocations.load(Ordering::Relaxed)
                    && let Err(error) = self.queue_revocations(send_queue, &mut sent_generation)
                {
                    return io::Error::other(error);
                }
                send_queue.take_batch()
            };
            // Read after `take_batch`, so that no frame in `batch` needs a higher level.
            let levels = network.get_announced_levels();
            let previous_levels = sent_levels.replace(levels);
            if is_between_peers && previous_levels != Some(levels) {
                batch.splice(..0, encode_levels_fragment(&Frame::Levels(levels)));
            } else if network.identity().role != Role::Peer && previous_levels.is_none() {
                batch.splice(..0, encode_levels_fragment(&Frame::ClientLevel(levels.supported)));
            }
            if batch.is_empty() {
                self.link.frame_queued.notified().await;
            } else if let Err(error) = writer.write_all(&batch).await.and(writer.flush().await) {
                return error;
            }
        }
    }

    async fn receive_frames(
        &self,
        reader: &mut Reader,
        &Remote { identity: ref remote, ref terms, address: remote_address }: &Remote,
        contact: &mut Option<Contact>,
        needs_revocations: &AtomicBool,
    ) -> io::Result<()> {
        let (is_peer, is_storage_peer) = (remote.role == Role::Peer, remote.is_storage_peer());
        let (network, budget) = (&self.pool.network, self.pool.get_memory_budget(remote.role));
        let mut release = RemoteRelease::new(remote.role, budget.clone());
        let mut reader = FrameReader::new(reader, remote.role, budget);
        while let Some(frame) = release.read_frame(&mut reader, &self.link).await? {
            self.link.lock_state().last_received = Some(Instant::now());
            let frame = match frame {
                Ok(frame) => frame,
                Err(frame) => {
                    self.handle_unknown_frame(frame, remote_address);
                    continue;
                }
            };
            let event = match frame {
                Frame::Hello { mut advertised_address } if is_peer && contact.is_none() => {
                    if advertised_address.ip().is_unspecified() {
                        advertised_address.set_ip(remote_address.ip());
                    }
                    let sender = Contact { peer_id: remote.key_id, address: advertised_address };
                    self.pool.register_accepted_link(*contact.insert(sender), &self.link);
                    continue;
                }
                Frame::Levels(levels) if is_peer => {
                    release.supported_level = Some(levels.supported);
                    if release.is_below(FeatureLevel::LEVEL_2) {
                        tracing::error!(%remote_address, "ignoring a peer: {UPGRADE_STEP}");
                    }
                    if !is_storage_peer {
                        network.raise_feature_level(levels.finalized);
                    }
                    continue;
                }
                // One of the two peers is too old for the cluster.
                Frame::Message(_)
                    if release.is_below(network.get_feature_level().max(FeatureLevel::LEVEL_2)) =>
                {
                    continue;
                }
                Frame::Message(message) if is_storage_peer && !message.is_permitted_by(terms) => {
                    tracing::debug!(
                        name = remote.name,
                        "a storage peer's message exceeds its role"
                    );
                    continue;
                }
                Frame::Message(message) if is_peer => {
                    let address = contact.map_or(remote_address, |contact| contact.address);
                    let sender = Contact { peer_id: remote.key_id, address };
                    ControlEvent::Message { sender, message }
                }
                Frame::RevokedNames(_) | Frame::RevokedMachines(_) if is_storage_peer => continue,
                Frame::RevokedNames(names) if is_peer => {
                    network.add_revocations(Revocations::from_names(names));
                    continue;
                }
                Frame::RevokedMachines(machines) if is_peer => {
                    network.add_revocations(Revocations { machines, ..Revocations::default() });
                    continue;
                }
                Frame::Hello { .. }
                | Frame::RevokedMachines(_)
                | Frame::Message(_)
                | Frame::Levels(_)
                | Frame::ClientLevel(_)
                | Frame::RevokedNames(_) => {
                    let cause = format!("unexpected peer message from role {:?}", remote.role);
                    return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
                }
                Frame::Request { call_id, request } => {
                    let (required_level, mut request) = detach_required_level(request);
                    let timeout = request.get_timeout_mut().copied();
                    let Some(mut responder) = Responder::new(self.link.clone(), call_id, timeout)
                    else {
                        continue;
                    };
                    responder.unstriped_chunk_size = (release.is_below(FeatureLevel::LEVEL_3))
                        .then(|| network.parameters().chunk_size);
                    if let Some(cause) =
                        release.find_denial_cause(&request, network.get_feature_level())
                    {
                        responder.reply(Response::Denied(cause.to_owned()));
                        continue;
                    }
                    if is_storage_peer && !request.is_permitted_to_storage_peer() {
                        let cause =
                            format!("storage peer {:?} may not make this request", remote.name);
                        responder.reply(Response::Denied(cause));
                        continue;
                    }
                    if let Some(response) =
                        network.answer_by_feature_level(remote, &request, required_level)
                    {
                        responder.reply(response);
                        continue;
                    }
                    // The receiver of these replies uses them, or passes them to a client.
                    if matches!(request, Request::DelegatedQuery { .. })
                        || !is_peer
                            && matches!(request, Request::Index { .. } | Request::RelayQuery(_))
                    {
                        needs_revocations.store(true, Ordering::Relaxed);
                    }
                    let identity = remote.clone();
                    ControlEvent::Request { identity, remote_address, request, responder }
                }
                Frame::Response { call_id, mut response } => {
                    if is_storage_peer && let Response::Revocations(list) = &mut response {
                        let signed_lists = std::mem::take(&mut list.signed_lists);
                        *list = Revocations { signed_lists, ..Revocations::default() };
                    }
                    self.link.complete_call(call_id, Ok(response));
                    continue;
                }
                Frame::Unsupported { call_id, cause } => {
                    let error = CallError::Unsupported(format!("{remote_address}: {cause}"));
                    self.link.complete_call(call_id, Err(error));
                    continue;
                }
                Frame::Abandoned { call_id, cause } => {
                    let error = CallError::Lost(format!("{remote_address}: {cause}"));
                    self.link.complete_call(call_id, Err(error));
                    continue;
                }
            };
            // A client drops its receiver, and so discards events.
            let _ = self.pool.events.send(event).await;
        }
        Ok(())
    }

    /// Queues the revoked names and machines unless `sent_generation` says that the other end has them
    /// all. Their stream has priority over those of consensus messages and replies.
    fn queue_revocations(
        &self,
        send_queue: &mut SendQueue,
        sent_generation: &mut usize,
    ) -> Result<(), SendError> {
        let revocations = &self.pool.network.trust_store().revocations;
        let generation = revocations.get_generation();
        if std::mem::replace(sent_generation, generation) != generation {
            send_queue.push_frame(Frame::RevokedNames(revocations.list_names()).encode()?)?;
            send_queue.push_frame(Frame::RevokedMachines(revocations.get_machines()).encode()?)?;
        }
        Ok(())
    }

    /// Ends the call that `frame` belongs to, if any. The connection and its other calls continue.
    fn handle_unknown_frame(&self, frame: UnknownFrame, remote_address: SocketAddr) {
        match frame {
            UnknownFrame::Request { call_id } => {
                let cause = format!("release {} does not know it", env!("CARGO_PKG_VERSION"));
                let reply = Frame::Unsupported { call_id, cause };
                // A full queue means that the caller is not reading.
                let _ = reply.encode().and_then(|reply| self.link.queue_frame(reply));
            }
            UnknownFrame::Response { call_id } => {
                let cause = format!(
                    "{remote_address} sent a response of a later release; upgrade heronfs on this host"
                );
                self.link.complete_call(call_id, Err(CallError::Lost(cause)));
            }
            UnknownFrame::Hint => {}
        }
    }

    async fn wait_until_idle(&self) {
        let idle_timeout = if self.link.is_dialed { IDLE_TIMEOUT } else { 2 * IDLE_TIMEOUT };
        // The checks of all connections are due together, so that they cost one wake-up.
        let mut checks = interval_at(self.pool.created_at, IDLE_CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            checks.tick().await;
            if self.link.lock_state().is_idle_for(idle_timeout) {
                return;
            }
        }
    }
}

fn configure_socket(socket: SockRef<'_>) -> io::Result<()> {
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    socket.set_tcp_keepalive(&KEEPALIVE)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES)
}

/// [`CallError::Rejected`] promises that no request was processed. That holds for an alert in the
/// handshake, but not if this end revoked the remote credential while the connection was open.
fn classify_failure(remote_address: SocketAddr, error: &io::Error) -> CallError {
    match describe_rejection(error) {
        Some(cause) if error.kind() != io::ErrorKind::PermissionDenied => {
            CallError::Rejected(format!("{remote_address}: {cause}"))
        }
        _ => CallError::Lost(format!("{remote_address}: {error}")),
    }
}
