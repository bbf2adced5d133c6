//! A read-only web page that shows the state of a heronfs cluster.
//!
//! The dashboard is an ordinary client. It crawls the ring, lists the volumes and checks the files,
//! each in its own loop, and serves the latest results. No peer gains a global view.

mod files;
mod ring;
mod server;
mod survey;
mod volumes;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::SystemTime;

use heronfs_client::Client;
use heronfs_proto::Role;
use parking_lot::Mutex;
use tokio::net::TcpListener;

use crate::survey::{SURVEY_TIMEOUT, Survey, repeat_survey, run_dated_survey};

/// Everything that the page shows.
#[derive(Default)]
struct ClusterState {
    target_copies: u8,
    /// Whether the credential can check every volume.
    is_administrator: bool,
    /// Set if the dashboard's own credential expires soon.
    credential_warning: Option<String>,
    /// Whether an index accepts no writes.
    has_refusing_index: bool,
    ring: Survey<ring::RingReport>,
    volumes: Survey<Vec<volumes::VolumeRow>>,
    files: Survey<files::FileReport>,
}

type SharedState = Arc<Mutex<ClusterState>>;

/// A bound dashboard that is not yet serving.
pub struct Dashboard {
    listener: TcpListener,
    token: String,
}

impl Dashboard {
    /// Binds `address`, which must be a loopback address because the page has no TLS.
    pub async fn bind(address: SocketAddr) -> io::Result<Self> {
        if !address.ip().is_loopback() {
            let cause = "expected a loopback address; use an SSH tunnel for remote access";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
        }
        let token = format!("{:032x}", rand::random::<u128>());
        Ok(Self { listener: TcpListener::bind(address).await?, token })
    }

    /// Returns the URL to open. Without its token the page omits the names of files and volumes,
    /// because other users of the machine can reach a loopback port.
    pub fn get_url(&self) -> io::Result<String> {
        Ok(format!("http://{}/#{}", self.listener.local_addr()?, self.token))
    }

    /// Surveys the cluster through `client` and serves the page, until the future is dropped.
    pub async fn serve(self, client: Client) -> io::Result<()> {
        let state = SharedState::default();
        state.lock().target_copies = client.parameters().target_copies;
        state.lock().is_administrator = client.network().identity().role == Role::Admin;
        let survey_client = client.with_timeout(SURVEY_TIMEOUT);
        let router = server::build_router(state.clone(), &self.token);
        let survey_ring = repeat_survey(async || {
            let silent_peers = state.lock().ring.report.silent_peers.clone();
            let (result, time) = run_dated_survey(survey_client.repeat_crawl(&silent_peers)).await;
            let peers = result.iter().flat_map(|crawl| &crawl.peers).map(|it| &it.summary);
            let usable_bytes = client.estimate_usable_bytes(peers);
            let ring = &mut state.lock().ring;
            ring.report.loss_count += u64::from(result.is_err());
            ring.record_result(result, time, |report, crawl, time| {
                report.add_crawl(crawl, time);
                report.usable_bytes = usable_bytes;
            });
        });
        let survey_volumes = repeat_survey(async || {
            let credential = client.network().credential();
            state.lock().credential_warning = credential.get_expiry_warning(SystemTime::now());
            let (result, time) = run_dated_survey(volumes::list_volume_rows(&survey_client)).await;
            state.lock().volumes.record_result(result, time, |report, rows, _| *report = rows);
        });
        let survey_writes = repeat_survey(async || {
            let names = state.lock().volumes.report.iter().map(|row| row.volume.clone()).collect();
            let has_refusing_index = volumes::has_refusing_index(&survey_client, names).await;
            state.lock().has_refusing_index = has_refusing_index;
        });
        tokio::select! {
            never = heronfs_http::serve_router(self.listener, router) => match never {},
            () = survey_ring => Ok(()),
            () = survey_volumes => Ok(()),
            () = survey_writes => Ok(()),
            () = files::watch_files(&client, &state) => Ok(()),
        }
    }
}
