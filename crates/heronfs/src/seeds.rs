//! Resolves the names of seeds.

use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use heronfs_client::Error;
use tokio::time::{Instant, timeout_at};

use crate::exit::UsageError;
use crate::units::HostPort;

/// Once one seed is resolved, a slow name server delays the command by at most this much.
const REMAINING_SEEDS_TIMEOUT: Duration = Duration::from_millis(250);

/// Resolves `seeds` concurrently. It fails only if none resolves within `timeout`.
pub async fn resolve_seeds(
    seeds: &[HostPort],
    timeout: Duration,
) -> anyhow::Result<Vec<SocketAddr>> {
    anyhow::ensure!(!seeds.is_empty(), UsageError::for_missing("--seed", "HERONFS_SEEDS"));
    let resolve_seed = async |HostPort(seed): &HostPort| {
        let result = tokio::net::lookup_host(seed).await;
        result.map(Vec::from_iter).map_err(|error| format!("cannot resolve {seed}: {error}"))
    };
    let mut lookups = FuturesUnordered::from_iter(seeds.iter().map(resolve_seed));
    let mut deadline = Instant::now() + timeout;
    let mut addresses = Vec::new();
    let mut cause = "no seed name was resolved within the timeout".to_owned();
    while let Ok(Some(result)) = timeout_at(deadline, lookups.next()).await {
        match result {
            Ok(resolved) => {
                addresses.extend(resolved);
                deadline = deadline.min(Instant::now() + REMAINING_SEEDS_TIMEOUT);
            }
            Err(error) => cause = error,
        }
    }
    anyhow::ensure!(!addresses.is_empty(), Error::Unavailable(cause));
    Ok(addresses)
}
