//! Calls to one peer: status, scrub and retirement.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use heronfs_proto::admin::{PeerStatus, PeerSummary, RetireProgress, ScrubProgress};
use heronfs_proto::consensus::MIN_VOTER_COUNT;
use heronfs_proto::control::{Request, Response, Target};
use heronfs_proto::{BootTime, MIN_COPIES};
use heronfs_replica::accepts_uploads;

use super::POLL_INTERVAL;
use crate::error::expect_reply;
use crate::{Client, Error, Result};

/// A command waits this long for a peer that refuses connections, as one does while it starts.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(5);
/// A cancellation must hold for this long, which is several polls of a waiting `retire`.
const CANCELLATION_CHECK_DELAY: Duration = Duration::from_millis(500);
const MAX_CANCELLATION_ATTEMPTS: usize = 3;

fn is_retiring(response: Response) -> Result<bool> {
    expect_reply!(response, Response::Status(status) => status.summary.is_retiring)
}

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
        let calls =
            seeds.into_iter().map(|seed| self.call_starting_peer(seed, Request::GetStatus).boxed());
        expect_reply!(select_ok(calls).await?.0, Response::Status(status) => *status)
    }

    /// Has the peer at `address` re-hash all its chunks, and waits until it is done.
    pub async fn scrub_peer(
        &self,
        address: SocketAddr,
        mut report_progress: impl FnMut(ScrubProgress),
    ) -> Result<ScrubProgress> {
        let (peer, _) = self.identify_peer(address).await?;
        let mut response = self.retry_call(peer, Request::StartScrub, STARTUP_TIMEOUT).await?;
        loop {
            let progress = expect_reply!(response, Response::Scrub(progress) => progress)?;
            report_progress(progress);
            if progress.is_finished {
                return Ok(progress);
            }
            // A peer that restarted has forgotten the scrub.
            let request =
                if progress.is_running { Request::GetScrubProgress } else { Request::StartScrub };
            response = self.poll_peer(peer, request).await?;
        }
    }

    /// Has the peer at `address` move its chunks and index roles away, and waits until it can be
    /// wiped. The peer continues if this future is dropped. It fails if the retirement is cancelled.
    pub async fn retire_peer(
        &self,
        address: SocketAddr,
        mut report_progress: impl FnMut(RetireProgress),
    ) -> Result<()> {
        let (peer, status) = self.identify_peer(address).await?;
        self.require_admin_role()?;
        let build_cancellation_error =
            || Error::Unavailable(format!("the retirement of the peer at {address} was cancelled"));
        self.check_remaining_peers(peer).await?;
        self.complete_creations(|founder_id| Some(founder_id) == peer.peer_id).await;
        // Those steps can take seconds, in which the peer has no retirement to cancel.
        if self.get_peer_status(peer).await?.cancellation_count > status.cancellation_count {
            return Err(build_cancellation_error());
        }
        let mut response =
            self.retry_call(peer, Request::SetRetiring(true), STARTUP_TIMEOUT).await?;
        // Another command may have passed the first check at the same time.
        if let Err(error) = self.check_remaining_peers(peer).await {
            self.retry_call(peer, Request::SetRetiring(false), STARTUP_TIMEOUT).await?;
            return Err(error);
        }
        loop {
            let progress = expect_reply!(response, Response::Retire(progress) => progress)?;
            report_progress(progress);
            if progress.chunk_count == 0 && progress.group_count == 0 {
                return self.check_superseded_logs(peer).await;
            }
            // The only request for the progress also starts the retirement again.
            if !is_retiring(self.poll_peer(peer, Request::GetStatus).await?)? {
                return Err(build_cancellation_error());
            }
            response = self.retry_call(peer, Request::SetRetiring(true), self.timeout()).await?;
        }
    }

    /// Fails if a retirement of `peer` could not end, for lack of holders or of voters.
    async fn check_remaining_peers(&self, peer: Target) -> Result<()> {
        let deadline = BootTime::now() + STARTUP_TIMEOUT.min(self.timeout());
        let is_staying = |other: &PeerSummary| {
            Some(other.contact.peer_id) != peer.peer_id && !(other.is_retiring || other.is_leaving)
        };
        let is_candidate = |other: &&PeerSummary| is_staying(other) && !other.is_storage_only;
        let is_remaining = |other: &PeerSummary| {
            let chunk_bytes = self.parameters().chunk_size.bytes();
            is_staying(other)
                && accepts_uploads(other.used_bytes, other.capacity_bytes)
                && other.capacity_bytes.saturating_sub(other.used_bytes) > chunk_bytes
        };
        loop {
            let status = self.get_peer_status(peer).await?;
            let mut count = status.neighbors.iter().filter(|it| is_remaining(it)).count();
            let mut index_peer_count = status.neighbors.iter().filter(is_candidate).count();
            let is_voter = !status.groups.is_empty();
            // A neighbor's summary can be outdated.
            if count < 3 * usize::from(MIN_COPIES)
                || is_voter && index_peer_count < 3 * MIN_VOTER_COUNT
            {
                let crawl = self.crawl_ring().await?;
                // A peer that is unreachable or has a failed disk answers, but is nobody's neighbor.
                let neighbors = crawl.peers.iter().flat_map(|it| &it.neighbors);
                let member_ids = BTreeSet::from_iter(neighbors.map(|it| it.contact.peer_id));
                let summaries = crawl.peers.iter().map(|it| &it.summary);
                let members = summaries.filter(|it| member_ids.contains(&it.contact.peer_id));
                index_peer_count = members.clone().filter(is_candidate).count();
                count = members.filter(|it| is_remaining(it)).count();
            }
            let cause = if count < MIN_COPIES.into() {
                format!(
                    "only {count} other peers that accept uploads would remain, and {MIN_COPIES} must; add a peer first"
                )
            } else if is_voter && index_peer_count < MIN_VOTER_COUNT {
                format!(
                    "only {index_peer_count} other index peers would remain, and {MIN_VOTER_COUNT} must; add an index peer first"
                )
            } else {
                return Ok(());
            };
            if BootTime::now() >= deadline {
                return Err(Error::Unavailable(cause));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Fails if `peer` keeps a superseded index, which can have the only keys of acknowledged writes.
    async fn check_superseded_logs(&self, peer: Target) -> Result<()> {
        let response = self.poll_peer(peer, Request::GetStatus).await?;
        match expect_reply!(response, Response::Status(status) => status.superseded_logs.len())? {
            0 => Ok(()),
            count => Err(Error::Unavailable(format!(
                "the peer at {} still keeps {count} superseded indexes with writes that a forced \
                 recovery may have lost; save them with `heronfs volume export VOLUME FILE \
                 --superseded` if you need them, run `heronfs volume recover VOLUME --confirm`, and \
                 repeat the command",
                peer.address
            ))),
        }
    }

    /// Returns a retiring peer to normal service.
    pub async fn cancel_retirement(&self, address: SocketAddr) -> Result<()> {
        let (peer, _) = self.identify_peer(address).await?;
        // The poll of a waiting `retire` can undo a cancellation that it has not seen.
        for _ in 0..MAX_CANCELLATION_ATTEMPTS {
            self.retry_call(peer, Request::SetRetiring(false), STARTUP_TIMEOUT).await?;
            tokio::time::sleep(CANCELLATION_CHECK_DELAY).await;
            if !is_retiring(self.retry_call(peer, Request::GetStatus, STARTUP_TIMEOUT).await?)? {
                return Ok(());
            }
        }
        Err(Error::Unavailable(format!(
            "another `heronfs retire` keeps retiring the peer at {address}; stop that command first"
        )))
    }

    /// Returns the peer that is at `address` now, and its status. No other peer answers a call to it.
    async fn identify_peer(&self, address: SocketAddr) -> Result<(Target, PeerStatus)> {
        let response = self.call_starting_peer(address, Request::GetStatus).await?;
        let status = expect_reply!(response, Response::Status(status) => *status)?;
        Ok((Target { address, peer_id: Some(status.summary.contact.peer_id) }, status))
    }

    /// Sends the first request of a command. The peer may have been started a moment ago.
    async fn call_starting_peer(&self, address: SocketAddr, request: Request) -> Result<Response> {
        self.retry_call(address.into(), request, STARTUP_TIMEOUT).await
    }

    /// Sends `request` after one poll interval, and repeats it while the peer is unavailable.
    async fn poll_peer(&self, peer: Target, request: Request) -> Result<Response> {
        tokio::time::sleep(POLL_INTERVAL).await;
        self.retry_call(peer, request, self.timeout()).await
    }

    /// Repeats `request` for at most `retry_period` while the peer is unavailable.
    async fn retry_call(
        &self,
        target: Target,
        request: Request,
        retry_period: Duration,
    ) -> Result<Response> {
        let start = BootTime::now();
        let (deadline, retry_end) =
            (start + self.timeout(), start + retry_period.min(self.timeout()));
        let mut client = self.clone();
        loop {
            match client.call_peer(target, request.clone()).await {
                Err(Error::Unavailable(_)) if BootTime::now() + 2 * POLL_INTERVAL < retry_end => {}
                result => return result,
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            client = self.with_timeout(deadline - BootTime::now());
        }
    }
}
