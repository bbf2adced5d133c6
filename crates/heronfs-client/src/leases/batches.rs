//! Renews the leases of a volume that are due at about the same time with one query.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::index::{MAX_PAGE_LENGTH, NodeId, Query, Reply, VersionId, VersionStatus};
use heronfs_proto::path::{Name, VolumePath};
use tokio::sync::oneshot;

use super::Leases;
use super::table::LeaseMap;
use crate::error::expect_reply;
use crate::{Client, Error, Result};

/// A renewal waits up to this long for others. The jitter also separates clients that started
/// together.
const BATCH_DELAY: Duration = Duration::from_millis(250);
/// A renewal takes another's answer of up to this age.
const MAX_SHARED_AGE: Duration = Duration::from_secs(1);

type Waiters<Value> = Vec<oneshot::Sender<Result<(BootTime, Value)>>>;

/// For each volume, the keys whose query has not been sent.
pub(super) type Batches<Key> = HashMap<Name, BTreeMap<Key, Waiters<<Key as BatchedKey>::Value>>>;

/// What the index answers for many keys at once.
pub(super) trait BatchedKey: Copy + Ord + Hash + Send + 'static {
    type Value: Clone + Send;

    fn build_query(keys: Vec<Self>) -> Query;
    fn parse_reply(reply: Reply) -> Result<Vec<Self::Value>>;
    fn select_map(leases: &mut Leases) -> &mut LeaseMap<(Name, Self), Self::Value>;
    fn select_batches(leases: &mut Leases) -> &mut Batches<Self>;
}

impl BatchedKey for VersionId {
    type Value = VersionStatus;

    fn build_query(keys: Vec<Self>) -> Query {
        Query::GetVersionStatuses(keys)
    }

    fn parse_reply(reply: Reply) -> Result<Vec<Self::Value>> {
        expect_reply!(reply, Reply::VersionStatuses(statuses) => statuses)
    }

    fn select_map(leases: &mut Leases) -> &mut LeaseMap<(Name, Self), Self::Value> {
        &mut leases.table.versions
    }

    fn select_batches(leases: &mut Leases) -> &mut Batches<Self> {
        &mut leases.version_batches
    }
}

impl BatchedKey for NodeId {
    type Value = Option<VolumePath>;

    fn build_query(keys: Vec<Self>) -> Query {
        Query::GetNodePaths(keys)
    }

    fn parse_reply(reply: Reply) -> Result<Vec<Self::Value>> {
        expect_reply!(reply, Reply::NodePaths(paths) => paths)
    }

    fn select_map(leases: &mut Leases) -> &mut LeaseMap<(Name, Self), Self::Value> {
        &mut leases.table.node_paths
    }

    fn select_batches(leases: &mut Leases) -> &mut Batches<Self> {
        &mut leases.node_batches
    }
}

impl Client {
    /// Returns an answer for `key` from at most [`MAX_SHARED_AGE`] before this call, and its time.
    pub(super) async fn renew_in_batch<Key: BatchedKey>(
        &self,
        volume: &Name,
        key: Key,
    ) -> Result<(BootTime, Key::Value)> {
        let (sender, receiver) = oneshot::channel();
        {
            let (leases, now) = (&mut *self.lock_leases(), BootTime::now());
            let answer =
                Key::select_map(leases).find_answer(&(volume.clone(), key), now, MAX_SHARED_AGE);
            if let Some(answer) = answer {
                return Ok(answer);
            }
            let batch = Key::select_batches(leases).entry(volume.clone()).or_insert_with(|| {
                tokio::spawn(self.clone().run_batch::<Key>(volume.clone()));
                BTreeMap::new()
            });
            batch.entry(key).or_default().push(sender);
        }
        receiver.await.map_err(|_| Error::Unavailable("the client is shutting down".to_owned()))?
    }

    async fn run_batch<Key: BatchedKey>(self, volume: Name) {
        tokio::time::sleep(self.router().add_jitter(BATCH_DELAY)).await;
        let batch = Key::select_batches(&mut self.lock_leases()).remove(&volume);
        let mut renewals = Vec::from_iter(batch.into_iter().flatten());
        while !renewals.is_empty() {
            let page = renewals.split_off(renewals.len().saturating_sub(MAX_PAGE_LENGTH));
            tokio::spawn(self.clone().renew_page(volume.clone(), page));
        }
    }

    async fn renew_page<Key: BatchedKey>(
        self,
        volume: Name,
        page: Vec<(Key, Waiters<Key::Value>)>,
    ) {
        let (query, requested_at) =
            (Key::build_query(page.iter().map(|it| it.0).collect()), BootTime::now());
        let result =
            self.query(&volume, query).await.and_then(Key::parse_reply).and_then(|values| {
                let message = format!("{} answers for {} keys", values.len(), page.len());
                (values.len() == page.len())
                    .then_some(values)
                    .ok_or(Error::UnexpectedReply(message))
            });
        let mut leases = self.lock_leases();
        let map = Key::select_map(&mut leases);
        map.prune_answers(requested_at);
        for (index, (key, waiters)) in page.into_iter().enumerate() {
            let value = result.as_ref().map(|values| &values[index]);
            if let Ok(value) = value {
                map.insert_answer((volume.clone(), key), requested_at, value.clone());
            }
            for waiter in waiters {
                let _ =
                    waiter.send(value.map(|it| (requested_at, it.clone())).map_err(Error::clone));
            }
        }
    }
}
