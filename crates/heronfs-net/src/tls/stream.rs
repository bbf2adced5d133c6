//! A TLS connection after its handshake: application data, key updates and alerts.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Buf;
use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{
    AlertDescription, ContentType, Error, ExtractedSecrets, InvalidMessage, PeerMisbehaved,
};
use tokio::io::{AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::post_handshake::{HandshakeMessages, KeyUpdate};
use super::receiver::{Receiver, Record};
use super::record::{CLOSE_NOTIFY, KEY_UPDATE, RecordCipher};
use super::sender::{Sender, SliceCursor};

/// One write encrypts at most this much: four blocks with their frames.
const MAX_WRITE_BYTES: usize = 272 << 10;
/// A key protects at most this many records. The limit of AES-GCM is 2^24.5 (RFC 8446, 5.5).
const MAX_RECORDS_PER_KEY: u64 = 1 << 23;

/// More consecutive records than this without application data end the connection.
const MAX_RECORDS_WITHOUT_DATA: u32 = 32;
const FATAL_ALERT_LEVEL: u8 = 2;

/// The part of rustls that derives the next traffic keys.
pub(super) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

impl KeySchedule {
    fn derive_send_cipher(&mut self) -> Result<RecordCipher, Error> {
        RecordCipher::new(match self {
            Self::Client(connection) => connection.update_tx_secret(),
            Self::Server(connection) => connection.update_tx_secret(),
        }?)
    }

    fn derive_receive_cipher(&mut self) -> Result<RecordCipher, Error> {
        RecordCipher::new(match self {
            Self::Client(connection) => connection.update_rx_secret(),
            Self::Server(connection) => connection.update_rx_secret(),
        }?)
    }
}

pub(crate) struct TlsStream {
    pub socket: TcpStream,
    key_schedule: KeySchedule,
    pub(super) sender: Sender,
    receiver: Receiver,
    /// The sender's key is replaced before the record with this sequence number.
    pub(super) key_update_sequence: u64,
    /// `Ok` after the remote `close_notify`. No record is decrypted once it is set.
    receive_result: Option<Result<(), Error>>,
    /// The records received since the last byte of application data.
    dataless_record_count: u32,
    handshake_messages: HandshakeMessages,
    /// Whether a `close_notify` or a fatal alert was sent, or a fatal alert received. No record is
    /// queued once it is set.
    is_sending_closed: bool,
}

pub(super) fn convert_error(error: Error) -> io::Error {
    match error {
        Error::General(cause) => io::Error::new(io::ErrorKind::ConnectionAborted, cause),
        error => io::Error::new(io::ErrorKind::InvalidData, error),
    }
}

/// Returns the alert that reports `error` in a received record (RFC 8446, 6.2).
fn select_fatal_alert(error: &Error) -> Option<[u8; 2]> {
    let description = match error {
        Error::AlertReceived(_) => return None,
        Error::DecryptError => AlertDescription::BadRecordMac,
        Error::PeerSentOversizedRecord => AlertDescription::RecordOverflow,
        Error::InvalidMessage(InvalidMessage::InvalidKeyUpdate) => {
            AlertDescription::IllegalParameter
        }
        Error::InvalidMessage(_) => AlertDescription::DecodeError,
        _ => AlertDescription::UnexpectedMessage,
    };
    Some([FATAL_ALERT_LEVEL, description.into()])
}

impl TlsStream {
    /// `received` has the bytes that followed the last handshake record.
    pub(super) fn new(
        socket: TcpStream,
        secrets: ExtractedSecrets,
        key_schedule: KeySchedule,
        received: Vec<u8>,
    ) -> Result<Self, Error> {
        Ok(Self {
            socket,
            key_schedule,
            sender: Sender::new(RecordCipher::new(secrets.tx)?),
            receiver: Receiver::new(RecordCipher::new(secrets.rx)?, received),
            key_update_sequence: MAX_RECORDS_PER_KEY,
            receive_result: None,
            dataless_record_count: 0,
            handshake_messages: HandshakeMessages::default(),
            is_sending_closed: false,
        })
    }

    /// Reads at least one byte, or none after an orderly close. If `is_exact`, the caller needs
    /// all of `output`, and the task is not woken for each packet.
    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
        is_exact: bool,
    ) -> Poll<io::Result<()>> {
        let initial_bytes = output.filled().len();
        loop {
            self.receiver.copy_plaintext(output);
            let has_progress = output.filled().len() > initial_bytes;
            if output.remaining() == 0 || has_progress && self.receive_result.is_some() {
                return Poll::Ready(Ok(()));
            }
            if let Some(result) = &self.receive_result {
                return Poll::Ready(result.clone().map_err(convert_error));
            }
            let is_data_permitted = !self.handshake_messages.is_incomplete();
            let result = match self.receiver.decrypt_record(output, is_data_permitted) {
                Ok(Record::Data) => {
                    self.dataless_record_count = 0;
                    Ok(())
                }
                Ok(Record::Control(content_type, content)) => {
                    self.handle_control_record(content_type, &content)
                }
                Ok(Record::Incomplete) if has_progress => return Poll::Ready(Ok(())),
                Ok(Record::Incomplete) => {
                    let expected_bytes = if is_exact { output.remaining() } else { 1 };
                    let socket = &mut self.socket;
                    if ready!(self.receiver.poll_receive(context, socket, expected_bytes))? == 0 {
                        let cause = "the connection ended without a TLS close_notify";
                        return Poll::Ready(Err(io::Error::new(
                            io::ErrorKind::UnexpectedEof,
                            cause,
                        )));
                    }
                    Ok(())
                }
                Err(error) => Err(error),
            };
            if let Err(error) = result {
                self.close_sending(select_fatal_alert(&error).as_ref().map(|alert| &alert[..]));
                self.receive_result = Some(Err(error));
            }
        }
    }

    fn handle_control_record(
        &mut self,
        content_type: ContentType,
        content: &[u8],
    ) -> Result<(), Error> {
        self.dataless_record_count += 1;
        if self.dataless_record_count > MAX_RECORDS_WITHOUT_DATA {
            return Err(PeerMisbehaved::TooManyEmptyFragments.into());
        }
        match (content_type, content) {
            (ContentType::Handshake, [_, ..]) => {
                let is_client = matches!(self.key_schedule, KeySchedule::Client(_));
                let key_update = self.handshake_messages.parse_record(content, is_client)?;
                if let Some(KeyUpdate { is_reply_requested }) = key_update {
                    self.receiver.cipher = self.key_schedule.derive_receive_cipher()?;
                    if is_reply_requested {
                        self.key_update_sequence = 0;
                    }
                }
            }
            (ContentType::ApplicationData, []) if !self.handshake_messages.is_incomplete() => {}
            (ContentType::Alert, &[_, code]) => match code.into() {
                AlertDescription::CloseNotify => self.receive_result = Some(Ok(())),
                AlertDescription::UserCanceled => {}
                description => return Err(Error::AlertReceived(description)),
            },
            (got_type, _) => {
                let expect_types = vec![ContentType::ApplicationData];
                return Err(Error::InappropriateMessage { expect_types, got_type });
            }
        }
        Ok(())
    }

    fn queue_data_record(&mut self, content: impl Buf) -> Result<(), Error> {
        if self.sender.cipher.sequence() >= self.key_update_sequence {
            let next_cipher = self.key_schedule.derive_send_cipher()?;
            self.sender.queue_record(ContentType::Handshake, KEY_UPDATE)?;
            (self.sender.cipher, self.key_update_sequence) = (next_cipher, MAX_RECORDS_PER_KEY);
        }
        self.sender.queue_record(ContentType::ApplicationData, content)
    }

    /// Encrypts a prefix of `slices` once the previous write is sent, and starts to send it.
    pub fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.is_sending_closed {
            return Poll::Ready(Err(match &self.receive_result {
                Some(Err(error)) => convert_error(error.clone()),
                _ => io::ErrorKind::BrokenPipe.into(),
            }));
        }
        ready!(self.poll_flush(context))?;
        let mut content = SliceCursor::new(slices).take(MAX_WRITE_BYTES);
        let written_bytes = content.remaining();
        while content.has_remaining() {
            self.queue_data_record(&mut content).map_err(convert_error)?;
        }
        let _ = self.poll_flush(context)?;
        Poll::Ready(Ok(written_bytes))
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.sender.poll_flush(context, &mut self.socket)
    }

    /// Sends `content`, which fits in one record, and a `close_notify`. It does not wait, so both
    /// are lost if the socket is full.
    pub fn send_and_close(&mut self, content: &[u8]) {
        if !self.is_sending_closed && self.queue_data_record(content).is_ok() {
            self.close_sending(Some(CLOSE_NOTIFY));
        }
    }

    /// Queues `alert` as the last record, and sends what the socket accepts at once.
    fn close_sending(&mut self, alert: Option<&[u8]>) {
        if !std::mem::replace(&mut self.is_sending_closed, true)
            && let Some(alert) = alert
            && self.sender.queue_record(ContentType::Alert, alert).is_ok()
        {
            let _ = self.sender.send_unsent_bytes(&self.socket);
        }
    }

    pub fn poll_shutdown(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.close_sending(Some(CLOSE_NOTIFY));
        ready!(self.poll_flush(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
