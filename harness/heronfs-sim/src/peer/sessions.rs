//! The product's `Session` for each read connection of a client.
//!
//! Each message of the reader is one call, and the reader keeps one more pending for the replies.
//! A connection is therefore subject to every fault of the network.

use heronfs_exchange::{Session, Uplink};
use heronfs_proto::BlobId;
use heronfs_proto::read::ReaderMessage;

use crate::calls::{CallReply, CallToken};
use crate::data_plane::HolderClient;
use crate::{HostId, Simulation};

/// A call on a read connection. The token of its `Connect` identifies the connection.
#[derive(Debug)]
pub(crate) enum ReadRequest {
    Connect(BlobId),
    /// A message, with the number of earlier ones.
    Send(CallToken, u64, Box<ReaderMessage>),
    /// Waits for the next write of the session.
    Receive(CallToken),
    Disconnect(CallToken),
}

pub(super) struct ReadConnection {
    session: Session,
    blob_id: BlobId,
    holder_connection_id: u64,
    message_count: u64,
    pending_receive: Option<CallToken>,
}

impl Simulation {
    pub(crate) fn handle_read_request(
        &mut self,
        host_id: HostId,
        token: CallToken,
        request: ReadRequest,
    ) {
        match request {
            ReadRequest::Connect(blob_id) => {
                let id = self.data_plane.connect_to_holder(host_id.0, HolderClient::Operation);
                let connection = ReadConnection {
                    session: Session::new(Uplink::default()),
                    blob_id,
                    holder_connection_id: id,
                    message_count: 0,
                    pending_receive: None,
                };
                self.get_process(host_id).read_connections.insert(token, connection);
                self.send_reply(host_id, token, CallReply::Connected(token));
            }
            ReadRequest::Send(key, sequence, message) => {
                if self.handle_reader_message(host_id, key, sequence, *message) {
                    self.send_reply(host_id, token, CallReply::Acknowledged);
                    self.write_session_replies(host_id, key);
                } else {
                    self.handle_read_request(host_id, token, ReadRequest::Disconnect(key));
                }
            }
            ReadRequest::Receive(key) => {
                match self.get_process(host_id).read_connections.get_mut(&key) {
                    Some(connection) => connection.pending_receive = Some(token),
                    None => self.send_reply(host_id, token, CallReply::Closed),
                }
                self.write_session_replies(host_id, key);
            }
            ReadRequest::Disconnect(key) => {
                if let Some(connection) = self.get_process(host_id).read_connections.remove(&key) {
                    let ReadConnection { holder_connection_id: id, blob_id, .. } = connection;
                    self.data_plane.disconnect_from_holder(host_id.0, id, blob_id);
                    if let Some(token) = connection.pending_receive {
                        self.send_reply(host_id, token, CallReply::Closed);
                    }
                }
                self.send_reply(host_id, token, CallReply::Closed);
            }
        }
    }

    /// Returns false if the connection has ended or an earlier message was lost.
    fn handle_reader_message(
        &mut self,
        host_id: HostId,
        key: CallToken,
        sequence: u64,
        message: ReaderMessage,
    ) -> bool {
        let peer = self.hosts[host_id.0].peer.as_mut();
        let connection = peer.and_then(|peer| peer.read_connections.get_mut(&key));
        let Some(connection) = connection.filter(|it| it.message_count == sequence) else {
            return false;
        };
        connection.message_count += 1;
        self.data_plane.update_provider(host_id.0, connection.holder_connection_id, |it, now| {
            connection.session.handle_message(now, it, message).expect("a reader keeps the limits")
        });
        true
    }

    pub(super) fn wake_session(&mut self, host_id: HostId, holder_connection_id: u64) {
        let mut connections = self.get_process(host_id).read_connections.iter();
        let found = connections.find(|(_, it)| it.holder_connection_id == holder_connection_id);
        if let Some((&key, _)) = found {
            self.write_session_replies(host_id, key);
        }
    }

    fn write_session_replies(&mut self, host_id: HostId, key: CallToken) {
        let peer = self.hosts[host_id.0].peer.as_mut();
        let Some(connection) = peer.and_then(|it| it.read_connections.get_mut(&key)) else {
            return;
        };
        let Some(token) = connection.pending_receive else { return };
        let ReadConnection { session, holder_connection_id: id, .. } = connection;
        let replies = self
            .data_plane
            .update_provider(host_id.0, *id, |it, now| session.take_replies(now, it));
        if !replies.is_empty() {
            connection.pending_receive = None;
            self.send_reply(host_id, token, CallReply::Written(replies));
        }
    }
}
