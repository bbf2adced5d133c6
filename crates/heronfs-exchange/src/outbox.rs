//! The messages that wait for one connection to a source.
//!
//! The thread that has produced them writes them itself. Waking the connection's task for that would also
//! wake a second worker, about once for each block of a slow source.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use heronfs_net::{ConnectionWriter, FrameError};
use heronfs_proto::read::ReaderMessage;
use parking_lot::Mutex;
use tokio::io::AsyncWrite;

use crate::capability_table::CapabilityTable;

/// Sends messages in the order in which they are queued.
pub(crate) struct Outbox<Writer = ConnectionWriter> {
    /// It is never locked across a system call, because the scheduler's lock is held meanwhile.
    queue: Mutex<Vec<ReaderMessage>>,
    /// `None` until the connection is established.
    output: Mutex<Option<Output<Writer>>>,
}

struct Output<Writer> {
    writer: Writer,
    /// That of the task that runs [`Outbox::run`].
    waker: Waker,
    /// The messages from the first that would repeat a large capability, while `accepts_references` is unknown.
    deferred: VecDeque<ReaderMessage>,
    capabilities: CapabilityTable,
    /// The source's first reply shows it.
    accepts_references: Option<bool>,
    /// The encoded frames that `writer` has not accepted.
    unsent: Vec<u8>,
    error: Option<FrameError>,
}

impl<Writer: AsyncWrite + Unpin> Output<Writer> {
    fn encode_messages(&mut self) -> Result<(), FrameError> {
        while let Some(message) = self.deferred.front_mut() {
            if let ReaderMessage::Open { blob_id, ref capability } = *message {
                match (self.capabilities.find_index(capability), self.accepts_references) {
                    (Some(_), None) => break,
                    (Some(capability_index), Some(true)) => {
                        *message = ReaderMessage::OpenWithRetained { blob_id, capability_index };
                    }
                    _ => self.capabilities.insert_capability(capability),
                }
            }
            ConnectionWriter::encode_frame(message, &mut self.unsent)?;
            self.deferred.pop_front();
        }
        Ok(())
    }

    fn poll_send(&mut self, queue: &Mutex<Vec<ReaderMessage>>) -> Poll<Result<(), FrameError>> {
        self.deferred.extend(std::mem::take(&mut *queue.lock()));
        self.encode_messages()?;
        let (mut writer, context) =
            (Pin::new(&mut self.writer), &mut Context::from_waker(&self.waker));
        while !self.unsent.is_empty() {
            match ready!(writer.as_mut().poll_write(context, &self.unsent))? {
                0 => return Poll::Ready(Err(FrameError::Io(io::ErrorKind::WriteZero.into()))),
                written_bytes => drop(self.unsent.drain(..written_bytes)),
            }
        }
        writer.poll_flush(context).map_err(FrameError::from)
    }
}

impl<Writer: AsyncWrite + Unpin> Outbox<Writer> {
    pub fn new() -> Self {
        Self { queue: Mutex::default(), output: Mutex::new(None) }
    }

    /// Appends `message`, and returns whether the caller must call [`Self::send_messages`]. Otherwise
    /// the caller for an earlier message does.
    pub fn queue_message(&self, message: ReaderMessage) -> bool {
        let mut queue = self.queue.lock();
        queue.push(message);
        queue.len() == 1
    }

    /// Writes what the connection accepts at once, and leaves the rest to [`Self::run`].
    pub fn send_messages(&self) {
        if let Some(output) = self.output.lock().as_mut().filter(|output| output.error.is_none())
            && let Poll::Ready(Err(error)) = output.poll_send(&self.queue)
        {
            output.error = Some(error);
            output.waker.wake_by_ref();
        }
    }

    /// Records whether the source accepts [`ReaderMessage::OpenWithRetained`].
    pub fn set_reference_support(&self, is_supported: bool) {
        if let Some(output) = self.output.lock().as_mut() {
            output.accepts_references = Some(is_supported);
        }
        self.send_messages();
    }

    /// Starts to use `writer`, and sends what it has not accepted at once. Returns the first error.
    pub async fn run(&self, writer: Writer) -> FrameError {
        let waker = Waker::noop().clone();
        *self.output.lock() = Some(Output {
            writer,
            waker,
            deferred: VecDeque::new(),
            capabilities: CapabilityTable::default(),
            accepts_references: None,
            unsent: Vec::new(),
            error: None,
        });
        let poll_output = |context: &mut Context<'_>| {
            let mut output = self.output.lock();
            let output = output.as_mut().expect("it was set above");
            output.waker.clone_from(context.waker());
            match output
                .error
                .take()
                .map_or_else(|| output.poll_send(&self.queue), |it| Err(it).into())
            {
                Poll::Ready(Err(error)) => Poll::Ready(error),
                _ => Poll::Pending,
            }
        };
        std::future::poll_fn(poll_output).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;
    use heronfs_proto::read::MIN_REUSABLE_CAPABILITY_BYTES;
    use heronfs_proto::{BlobId, Capability, VolumeId};
    use tokio::io::{AsyncReadExt, duplex};

    use super::*;

    #[test]
    fn large_capability_is_repeated_only_to_a_source_that_retains_none() {
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 0 };
        let build_open = |marker| {
            let capability = Capability(vec![marker; MIN_REUSABLE_CAPABILITY_BYTES].into());
            ReaderMessage::Open { blob_id, capability }
        };
        let reference = ReaderMessage::OpenWithRetained { blob_id, capability_index: 1 };
        for (is_supported, third) in [(true, reference), (false, build_open(1))] {
            let (outbox, close) = (Outbox::new(), ReaderMessage::Close(blob_id));
            let check_output = |messages: &[ReaderMessage]| {
                let mut expected = Vec::new();
                messages
                    .iter()
                    .for_each(|it| ConnectionWriter::encode_frame(it, &mut expected).unwrap());
                assert!(
                    outbox
                        .output
                        .lock()
                        .as_ref()
                        .is_some_and(|it: &Output<Vec<u8>>| it.writer == expected)
                );
            };
            for message in [build_open(1), build_open(2), build_open(1), close.clone()] {
                outbox.queue_message(message);
            }
            assert!(outbox.run(Vec::new()).now_or_never().is_none());
            check_output(&[build_open(1), build_open(2)]);
            outbox.set_reference_support(is_supported);
            check_output(&[build_open(1), build_open(2), third, close]);
        }
    }

    #[tokio::test]
    async fn messages_stay_in_order_across_a_full_connection_until_it_fails() {
        let (outbox, mut expected) = (Arc::new(Outbox::new()), Vec::new());
        let mut send_message = |sequence| {
            let message =
                ReaderMessage::Close(BlobId { volume_id: VolumeId(1), epoch: 0, sequence });
            ConnectionWriter::encode_frame(&message, &mut expected).unwrap();
            if outbox.queue_message(message) {
                outbox.send_messages();
            }
        };
        (0..3).for_each(&mut send_message);
        let ((writer, mut reader), task_outbox) = (duplex(256), outbox.clone());
        let task = tokio::spawn(async move { task_outbox.run(writer).await });
        tokio::task::yield_now().await;
        (3..1000).for_each(&mut send_message);
        let mut actual = vec![0; expected.len()];
        reader.read_exact(&mut actual).await.unwrap();
        assert!(actual == expected);

        drop(reader);
        assert!(outbox.queue_message(ReaderMessage::Close(BlobId {
            volume_id: VolumeId(1),
            epoch: 0,
            sequence: 0
        })));
        outbox.send_messages();
        assert!(matches!(task.await.unwrap(), FrameError::Io(_)));
    }
}
