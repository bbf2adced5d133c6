//! Readiness notification, and the logind inhibitor that lets a peer leave before a shutdown.

use std::{env, thread};

use futures::StreamExt;
use heronfs_proto::Contact;
use rustix::process::{Signal, getpid, kill_process};
use sd_notify::NotifyState;

#[zbus::proxy(
    interface = "org.freedesktop.login1.Manager",
    default_service = "org.freedesktop.login1",
    default_path = "/org/freedesktop/login1"
)]
trait LoginManager {
    fn inhibit(&self, what: &str, who: &str, why: &str, mode: &str) -> zbus::Result<zbus::OwnedFd>;

    #[zbus(signal)]
    fn prepare_for_shutdown(&self, is_starting: bool) -> zbus::Result<()>;
}

/// If systemd started this process, reports that the peer at `contact` is ready, and has it leave
/// the ring when logind announces a shutdown. The peer must already handle SIGPWR.
pub fn register_service(contact: Contact) {
    if env::var_os("NOTIFY_SOCKET").is_none() {
        return;
    }
    let status = format!("peer {} at {}", contact.peer_id, contact.address);
    notify_ready(&status);
    thread::spawn(|| {
        if let Err(error) = run_inhibitor() {
            tracing::info!(%error, "logind does not delay a shutdown; the peer leaves on SIGTERM");
        }
    });
}

/// If systemd started this process, reports that it is ready.
pub fn notify_ready(status: &str) {
    if let Err(error) = sd_notify::notify(&[NotifyState::Ready, NotifyState::Status(status)]) {
        tracing::warn!(%error, "cannot notify systemd");
    }
}

fn run_inhibitor() -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let manager = LoginManagerProxy::new(&zbus::Connection::system().await?).await?;
        let mut announcements = manager.receive_prepare_for_shutdown().await?;
        let reason = "Handing chunks and index roles to other peers";
        let _inhibitor = manager.inhibit("shutdown", "heronfs", reason, "delay").await?;
        tracing::info!("logind will delay a shutdown until this peer has left");
        while let Some(announcement) = announcements.next().await {
            if announcement.args()?.is_starting {
                tracing::info!("the machine is shutting down");
                kill_process(getpid(), Signal::POWER)?;
                // The exit of the process closes the inhibitor, and the shutdown continues.
                std::future::pending::<()>().await;
            }
        }
        anyhow::bail!("the connection to the system bus ended")
    })
}
