//! The connections between the members of index groups, on a thread of their own.
//!
//! After a mass failure the control thread is busy with handshakes, probes and gossip. A host that
//! lacks CPU time then runs it seconds late, whereas it still runs a mostly idle thread promptly.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use heronfs_index::IndexInput;
use heronfs_net::{Connection, ConnectionKind, ControlEvent, ControlPool, Network};
use heronfs_proto::control::PeerMessage;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::mpsc;

use super::disk::THREAD_KEEP_ALIVE;

type InputSender = Box<dyn Fn(IndexInput) + Send + Sync>;

/// Starts its thread on first use, because most peers are never voters.
pub(super) struct ConsensusPool {
    network: Network,
    /// Takes the events that `input_sender` does not.
    core_events: mpsc::Sender<ControlEvent>,
    input_sender: Arc<OnceLock<InputSender>>,
    state: Mutex<State>,
}

struct State {
    advertised_address: SocketAddr,
    thread: Option<(Runtime, ControlPool)>,
}

impl ConsensusPool {
    pub(super) fn new(
        network: Network,
        advertised_address: SocketAddr,
        core_events: mpsc::Sender<ControlEvent>,
    ) -> Arc<Self> {
        let state = Mutex::new(State { advertised_address, thread: None });
        Arc::new(Self { network, core_events, input_sender: Arc::default(), state })
    }

    /// Returns the runtime and the pool. The runtime runs one blocking task at a time, in order.
    pub(super) fn get_or_start(&self) -> io::Result<(Handle, ControlPool)> {
        let mut state = self.state.lock();
        if let Some((runtime, pool)) = &state.thread {
            return Ok((runtime.handle().clone(), pool.clone()));
        }
        let runtime = Builder::new_multi_thread()
            .thread_name("index-io")
            .worker_threads(1)
            // A frame of the log is written beside a checkpoint.
            .max_blocking_threads(2)
            .thread_keep_alive(THREAD_KEEP_ALIVE)
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        let context = handle.enter();
        let (pool, events) =
            ControlPool::with_kind(self.network.clone(), ConnectionKind::Consensus);
        drop(context);
        pool.set_advertised_address(state.advertised_address);
        handle.spawn(dispatch_events(events, self.input_sender.clone(), self.core_events.clone()));
        state.thread = Some((runtime, pool.clone()));
        Ok((handle, pool))
    }

    pub(super) fn adopt_connection(&self, mut connection: Connection) -> io::Result<()> {
        let (runtime, pool) = self.get_or_start()?;
        let _context = runtime.enter();
        connection.reregister()?;
        pool.adopt_connection(connection);
        Ok(())
    }

    pub(super) fn set_advertised_address(&self, address: SocketAddr) {
        let mut state = self.state.lock();
        state.advertised_address = address;
        state.thread.iter().for_each(|(_, pool)| pool.set_advertised_address(address));
    }

    /// Passes later messages directly to the index thread. Only the first call has an effect.
    pub(super) fn connect_index(&self, create_sender: impl FnOnce() -> InputSender) {
        self.input_sender.get_or_init(create_sender);
    }
}

impl Drop for ConsensusPool {
    fn drop(&mut self) {
        if let Some((runtime, _)) = self.state.get_mut().thread.take() {
            runtime.shutdown_background();
        }
    }
}

async fn dispatch_events(
    mut events: mpsc::Receiver<ControlEvent>,
    input_sender: Arc<OnceLock<InputSender>>,
    core_events: mpsc::Sender<ControlEvent>,
) {
    while let Some(event) = events.recv().await {
        match (event, input_sender.get()) {
            (
                ControlEvent::Message { sender, message: PeerMessage::Consensus(message) },
                Some(send_input),
            ) => send_input(IndexInput::Message { sender: sender.peer_id, message }),
            // The core starts the index thread. An error means that the peer is exiting.
            (event @ ControlEvent::Message { .. }, _) => drop(core_events.send(event).await),
            // A hint must not delay the messages behind it.
            (event, _) => drop(core_events.try_send(event)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use heronfs_index::{FileStorage, IndexConfig};
    use heronfs_proto::consensus::{Availability, ConsensusMessage, MemberId, MessageBody};
    use heronfs_proto::{Contact, VolumeId};

    use super::*;
    use crate::driver::data_plane::CoreHandle;
    use crate::driver::index_queue::ClientQueue;
    use crate::driver::index_thread::IndexThread;

    #[tokio::test]
    async fn index_exchanges_messages_while_the_control_thread_does_not_run() {
        let credential = heronfs_net::create_cluster(Default::default()).unwrap().peer;
        let [network, remote_network] = [(); 2].map(|()| Network::new(&credential).unwrap());
        let mut listener = remote_network.listen(([127, 0, 0, 1], 0).into()).unwrap();
        let local =
            Contact { peer_id: network.identity().key_id, address: ([127, 0, 0, 1], 1).into() };
        let ((core_events, _unread_events), (commands, _unread_commands)) =
            (mpsc::channel(16), mpsc::channel(16));
        let (directory, chunk_size) =
            (tempfile::tempdir().unwrap(), network.parameters().chunk_size);
        let thread = IndexThread::spawn(
            IndexConfig { local, chunk_size, seed: 1, scrub_period: Duration::from_secs(3600) },
            FileStorage::new(directory.path().join("index")),
            CoreHandle(commands),
            ClientQueue::new().0,
            ConsensusPool::new(network, local.address, core_events),
        )
        .unwrap();
        let message = ConsensusMessage {
            group_id: VolumeId::new("data", 1),
            sender_id: MemberId(1),
            sender_address: listener.local_address(),
            availability: Availability::Available,
            disk: Default::default(),
            body: Box::new(MessageBody::Invite),
            wall_time: None,
            timestamps: None,
            epochs: Vec::new(),
            ancestry: Vec::new(),
        };
        let sender = remote_network.identity().key_id;
        thread.send_input(IndexInput::Message { sender, message: message.clone() });
        let (pool, mut events) = ControlPool::with_kind(remote_network, ConnectionKind::Consensus);
        let exchange_messages = async {
            pool.adopt_connection(listener.accept().await);
            for _ in 0..2 {
                let event = events.recv().await;
                assert!(matches!(event, Some(ControlEvent::Message { .. })), "{event:?}");
                pool.send(local, PeerMessage::Consensus(message.clone()));
            }
        };
        let result = tokio::time::timeout(Duration::from_secs(30), exchange_messages).await;
        result.expect("the index answers each invitation");
    }
}
