//! The sending side of the socket between the daemon and its watchdog. No caller blocks on it.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{SendFlags, send};
use tokio::sync::watch;

/// Sends packets in order. While the socket is full, a thread sends them.
pub(super) struct PacketQueue {
    socket: Arc<OwnedFd>,
    backlog: Mutex<mpsc::Sender<Vec<u8>>>,
    /// The number of packets that have entered `backlog`.
    deferred_count: AtomicU64,
    /// The number of those that are in the socket.
    sent_count: watch::Receiver<u64>,
}

impl PacketQueue {
    pub(super) fn new(socket: OwnedFd) -> io::Result<Self> {
        let (socket, (backlog, packets)) = (Arc::new(socket), mpsc::channel::<Vec<u8>>());
        let ((counter, sent_count), thread_socket) = (watch::channel(0), socket.clone());
        std::thread::Builder::new().spawn(move || {
            for packet in packets {
                // An error means that the receiver has exited for good.
                let _ = retry_on_intr(|| send(&thread_socket, &packet, SendFlags::NOSIGNAL));
                counter.send_modify(|count| *count += 1);
            }
        })?;
        Ok(Self { socket, backlog: backlog.into(), deferred_count: 0.into(), sent_count })
    }

    pub(super) fn send_packet(&self, packet: Vec<u8>) {
        let (backlog, flags) = (self.backlog.lock(), SendFlags::NOSIGNAL | SendFlags::DONTWAIT);
        if self.has_backlog()
            || matches!(send(&self.socket, &packet, flags), Err(Errno::AGAIN | Errno::NOBUFS))
        {
            self.deferred_count.fetch_add(1, Ordering::SeqCst);
            backlog.send(packet).expect("the thread outlasts the queue");
        }
    }

    pub(super) fn has_backlog(&self) -> bool {
        let deferred_count = self.deferred_count.load(Ordering::SeqCst);
        deferred_count > 0 && *self.sent_count.borrow() < deferred_count
    }

    /// Returns once each earlier packet is in the socket.
    pub(super) async fn wait_for_backlog(&self) {
        let deferred_count = self.deferred_count.load(Ordering::SeqCst);
        let _ = self.sent_count.clone().wait_for(|&count| count >= deferred_count).await;
    }
}
