//! Calls to one peer: status, scrub and retirement.

use std::net::SocketAddr;

use futures::FutureExt;
use futures::future::select_ok;
use heronfs_proto::BootTime;
use heronfs_proto::admin::{PeerStatus, RetireProgress, ScrubProgress};
use heronfs_proto::control::{Request, Response, Target};

use super::POLL_INTERVAL;
use crate::error::expect_reply;
use crate::{Client, Error, Result};

impl Client {
    /// Returns the view of the peer at `target`.
    pub async fn get_peer_status(&self, target: impl Into<Target>) -> Result<PeerStatus> {
        let response = self.call_peer(target, Request::GetStatus).await?;
        expect_reply!(response, Response::Status(status) => *status)
    }

    /// Returns the view of the first seed that answers.
    pub async fn get_seed_status(&self) -> Result<PeerStatus> {
        let seeds = self.router().list_seeds();
        if seeds.is_empty() {
            return Err(Error::Unavailable("no seed name is resolved".to_owned()));
        }
        let calls = seeds.into_iter().map(|seed| self.get_peer_status(seed).boxed());
        Ok(select_ok(calls).await?.0)
    }

    /// Has the peer at `address` re-hash all its chunks, and waits until it is done.
    pub async fn scrub_peer(
        &self,
        address: SocketAddr,
        mut report_progress: impl FnMut(ScrubProgress),
    ) -> Result<ScrubProgress> {
        let mut response = self.call_peer(address, Request::StartScrub).await?;
        loop {
            let progress = expect_reply!(response, Response::Scrub(progress) => progress)?;
            report_progress(progress);
            if progress.is_finished {
                return Ok(progress);
            }
            // A peer that restarted has forgotten the scrub.
            let request =
                if progress.is_running { Request::GetScrubProgress } else { Request::StartScrub };
            response = self.poll_peer(address, request).await?;
        }
    }

    /// Has the peer at `address` move its chunks and index roles away, and waits until it can be
    /// wiped. The peer continues if this future is dropped.
    pub async fn retire_peer(
        &self,
        address: SocketAddr,
        mut report_progress: impl FnMut(RetireProgress),
    ) -> Result<()> {
        let mut response = self.call_peer(address, Request::SetRetiring(true)).await?;
        loop {
            let progress = expect_reply!(response, Response::Retire(progress) => progress)?;
            report_progress(progress);
            if progress.chunk_count == 0 && progress.group_count == 0 {
                return Ok(());
            }
            response = self.poll_peer(address, Request::SetRetiring(true)).await?;
        }
    }

    /// Returns a retiring peer to normal service.
    pub async fn cancel_retirement(&self, address: SocketAddr) -> Result<()> {
        self.call_peer(address, Request::SetRetiring(false)).await.map(drop)
    }

    /// Sends `request` after one poll interval, and repeats it while the peer is unavailable.
    async fn poll_peer(&self, address: SocketAddr, request: Request) -> Result<Response> {
        let deadline = BootTime::now() + self.timeout();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let client = self.with_timeout(deadline - BootTime::now());
            match client.call_peer(address, request.clone()).await {
                Err(Error::Unavailable(_)) if BootTime::now() + 2 * POLL_INTERVAL < deadline => {}
                result => return result,
            }
        }
    }
}
