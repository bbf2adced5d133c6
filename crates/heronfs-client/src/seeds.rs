//! Resolves the names of seeds, at the start and while a client runs.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use heronfs_routing::Router;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Error, Result};

/// Once one seed is resolved, a slow name server delays the start by at most this much.
const REMAINING_SEEDS_TIMEOUT: Duration = Duration::from_millis(250);
/// The names are resolved again at this interval while none is resolved or while calls fail.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Otherwise they are resolved again at this interval, which also bounds one attempt.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);

/// The names of the seeds, and the addresses that each last resolved to.
#[derive(Clone, Debug)]
pub struct SeedResolver {
    addresses: BTreeMap<String, Vec<SocketAddr>>,
}

impl SeedResolver {
    /// Creates a resolver for `names`, each of the form `HOST:PORT`. It has no addresses yet.
    pub fn new(names: impl IntoIterator<Item = String>) -> Self {
        Self { addresses: names.into_iter().map(|name| (name, Vec::new())).collect() }
    }

    /// Returns the addresses of all names.
    pub fn list_addresses(&self) -> Vec<SocketAddr> {
        self.addresses.values().flatten().copied().collect()
    }

    /// Resolves the names concurrently and repeatedly. It fails only if none resolves within
    /// `timeout`. A name that does not resolve keeps its earlier addresses.
    pub async fn resolve_names(&mut self, timeout: Duration) -> Result<()> {
        let start = Instant::now();
        loop {
            let remainder = timeout.saturating_sub(start.elapsed());
            match self.resolve_within(remainder, REMAINING_SEEDS_TIMEOUT).await {
                Err(_) if start.elapsed() + RETRY_INTERVAL < timeout => sleep(RETRY_INTERVAL).await,
                result => return result,
            }
        }
    }

    async fn resolve_within(
        &mut self,
        timeout: Duration,
        remaining_timeout: Duration,
    ) -> Result<()> {
        let mut lookups =
            FuturesUnordered::from_iter(self.addresses.keys().cloned().map(resolve_name));
        let mut deadline = Instant::now() + timeout;
        let mut outcome = Err("no seed name was resolved within the timeout".to_owned());
        while let Ok(Some(result)) = timeout_at(deadline, lookups.next()).await {
            outcome = outcome.or(result.map(|(name, addresses)| {
                self.addresses.insert(name, addresses);
                deadline = deadline.min(Instant::now() + remaining_timeout);
            }));
        }
        outcome.map_err(Error::Unavailable)
    }

    /// Keeps the seeds of `router` current. Returns once every name is a resolved IP address.
    pub(crate) async fn update_router(mut self, router: Router) {
        let has_host_names = self.addresses.keys().any(|name| name.parse::<SocketAddr>().is_err());
        let mut resolved_at = Instant::now();
        loop {
            let has_no_seed = router.list_seeds().is_empty();
            if has_no_seed
                || router.take_failure_flag()
                || resolved_at.elapsed() >= REFRESH_INTERVAL
            {
                if let Err(error) = self.resolve_within(REFRESH_INTERVAL, RETRY_INTERVAL).await {
                    tracing::debug!(%error, "keeping the earlier addresses of the seeds");
                }
                router.set_seeds(self.list_addresses());
                resolved_at = Instant::now();
            }
            if !has_host_names {
                return;
            }
            sleep(router.add_jitter(RETRY_INTERVAL)).await;
        }
    }
}

async fn resolve_name(name: String) -> Result<(String, Vec<SocketAddr>), String> {
    let result = tokio::net::lookup_host(name.clone()).await;
    let addresses = result.map_err(|error| format!("cannot resolve {name}: {error}"))?;
    Ok((name, addresses.collect()))
}
