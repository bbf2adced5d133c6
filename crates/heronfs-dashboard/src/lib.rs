//! A read-only web page that shows the state of a heronfs cluster.
//!
//! The dashboard is an ordinary client. It crawls the ring, lists the volumes and checks the files,
//! each in its own loop, and serves the latest results. No peer gains a global view.

mod files;
mod ring;
mod server;
mod volumes;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use heronfs_client::Client;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep};

/// The shortest pause between two runs of a survey.
const MIN_SURVEY_PAUSE: Duration = Duration::from_secs(1);

/// Everything that the page shows.
#[derive(Default, Serialize)]
struct ClusterState {
    target_copies: u8,
    ring: Survey<ring::RingReport>,
    volumes: Survey<Vec<volumes::VolumeRow>>,
    files: Survey<files::FileReport>,
}

/// The last successful result of a repeated survey, and the error of a later attempt.
#[derive(Default, Serialize)]
struct Survey<Report> {
    report: Report,
    /// In seconds since 1970; `None` before the first result.
    updated_at: Option<f64>,
    error: Option<String>,
}

impl<Report> Survey<Report> {
    fn record_result<T>(
        &mut self,
        result: heronfs_client::Result<T>,
        update_report: impl FnOnce(&mut Report, T, f64),
    ) {
        self.error = result.as_ref().err().map(ToString::to_string);
        if let Ok(value) = result {
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
            update_report(&mut self.report, value, *self.updated_at.insert(now));
        }
    }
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

    /// Returns the URL to open. Without its token the page omits file names, because other users
    /// of the machine can reach a loopback port.
    pub fn get_url(&self) -> io::Result<String> {
        Ok(format!("http://{}/#{}", self.listener.local_addr()?, self.token))
    }

    /// Surveys the cluster through `client` and serves the page, until the future is dropped.
    pub async fn serve(self, client: Client) -> io::Result<()> {
        let state = SharedState::default();
        state.lock().target_copies = client.parameters().target_copies;
        let router = server::build_router(state.clone(), &self.token);
        let survey_ring = repeat_survey(async || {
            let result = client.crawl_ring().await;
            state.lock().ring.record_result(result, ring::RingReport::add_crawl);
        });
        let survey_volumes = repeat_survey(async || {
            let result = volumes::list_volume_rows(&client).await;
            state.lock().volumes.record_result(result, |report, rows, _| *report = rows);
        });
        tokio::select! {
            result = axum::serve(self.listener, router) => result,
            () = survey_ring => Ok(()),
            () = survey_volumes => Ok(()),
            () = files::watch_files(&client, &state) => Ok(()),
        }
    }
}

/// Pauses for as long as each run took, so that the load on a large cluster stays bounded.
async fn repeat_survey(run_survey: impl AsyncFn()) {
    loop {
        let start = Instant::now();
        run_survey().await;
        sleep(start.elapsed().max(MIN_SURVEY_PAUSE)).await;
    }
}
