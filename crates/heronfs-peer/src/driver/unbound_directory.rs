//! Finds out whether a data directory without a `cluster` file, such as one of release 0.1.0,
//! belongs to the cluster of the seeds. Nothing in it names a cluster, but its IDs are random.

use std::time::Duration;

use heronfs_index::{FileStorage, StoredIds, read_stored_ids};
use heronfs_net::{CallDriver, ConnectionKind, ControlPool, Credential, Network};
use heronfs_proto::control::{Answer, Subject};
use heronfs_proto::index::{IndexRequest, MAX_PAGE_LENGTH, Query, Reply};
use heronfs_proto::{BootTime, RingKey};
use heronfs_routing::{Group, IndexCall, Lookup, Router};
use tokio::runtime::Builder;

use super::PeerError;
use super::host::resolve_seeds;
use super::startup::INDEX_FILE;
use crate::PeerConfig;

/// The start waits this long for the seeds, which may be off or waiting for this peer.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for each query of the root group.
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Fails if the cluster of `credential` knows none of the voters and volumes in the data directory,
/// or does not answer and `config.adopts_data_directory` is false.
/// It changes neither the directory nor the cluster.
pub(super) fn check_unbound_directory(
    config: &PeerConfig,
    credential: &Credential,
) -> Result<(), PeerError> {
    // The store and the index report their own errors when they open.
    let directory = &config.data_directory;
    let mut ids =
        read_stored_ids(&FileStorage::new(directory.join(INDEX_FILE))).unwrap_or_default();
    let chunks = heronfs_store::inspect(directory).unwrap_or_default();
    ids.volume_ids.extend(chunks.iter().map(|chunk| chunk.chunk_id.blob_id.volume_id));
    if ids.volume_ids.is_empty() && !ids.has_root_log {
        return Ok(());
    }
    let runtime = Builder::new_current_thread().enable_all().build().map_err(PeerError::Runtime)?;
    let network = Network::new(credential)?;
    let is_known = runtime.block_on(async {
        let (pool, _) = ControlPool::with_kind(network, ConnectionKind::Client);
        let router = Router::new(resolve_seeds(&config.seeds, false));
        RootClient { pool, router }.knows_any_id(&ids).await
    });
    match is_known {
        Some(true) => {}
        None if config.adopts_data_directory => {
            tracing::info!("no root index answered; the data directory adopts the cluster");
        }
        None => return Err(PeerError::UnverifiedDataDirectory(directory.clone())),
        Some(false) => {
            return Err(PeerError::InvalidSetting(format!(
                "data directory {directory:?} belongs to another cluster: the root index of cluster \
                 {} knows none of its voters and volumes; use that cluster's credential, or an \
                 empty directory",
                credential.cluster_id()
            )));
        }
    }
    Ok(())
}

struct RootClient {
    pool: ControlPool,
    router: Router,
}

impl RootClient {
    /// Returns `None` if the root group does not answer.
    async fn knows_any_id(&self, ids: &StoredIds) -> Option<bool> {
        let subject = Subject::Voters(RingKey::root_group());
        let lookup = Lookup::new(BootTime::now(), &self.router, subject, LOOKUP_TIMEOUT);
        let answer = CallDriver::new(&self.pool, &self.router).run_procedure(lookup).await;
        let Ok(Answer::Peers(voters)) = answer else { return None };
        // This needs no quorum, for which the group may be waiting for this peer.
        voters.first()?;
        if voters.iter().any(|voter| ids.voter_ids.contains(&voter.peer_id)) {
            return Some(true);
        }
        let mut start_after = None;
        loop {
            let query = Query::ListVolumes { start_after, limit: MAX_PAGE_LENGTH as u32 };
            let Reply::Volumes(page) = self.run_query(query).await? else { return None };
            if page.items.iter().any(|record| ids.volume_ids.contains(&record.volume_id)) {
                return Some(true);
            }
            start_after = page.next;
            if start_after.is_none() {
                break;
            }
        }
        for volume_id in &ids.volume_ids {
            if self.run_query(Query::GetDeletedVolume(*volume_id)).await?
                != Reply::DeletedVolume(None)
            {
                return Some(true);
            }
        }
        Some(false)
    }

    async fn run_query(&self, query: Query) -> Option<Reply> {
        let request = IndexRequest::from_query(query);
        let call =
            IndexCall::new(BootTime::now(), &self.router, Group::Root, request, QUERY_TIMEOUT);
        CallDriver::new(&self.pool, &self.router).run_procedure(call).await.ok()?.result.ok()
    }
}
