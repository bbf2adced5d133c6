//! Turns an index peer into a storage peer without losing an index.
//!
//! A peer that is enrolled while it has a fleet credential hands over its index roles, like one that
//! retires. Once it runs with the machine's certificate, no voter accepts its messages. It then keeps
//! its index database unchanged until each group has a configuration without it, and deletes it,
//! because it has the names of files.

use std::path::{Path, PathBuf};
use std::time::Duration;

use heronfs_index::{FileStorage, IndexOutput, IndexStatus, StoredLog, read_stored_ids};
use heronfs_net::{CallDriver, ControlPool, MACHINE_CERTIFICATE_FILE_NAME};
use heronfs_proto::admin::KeptLog;
use heronfs_proto::consensus::{GroupRequest, GroupResponse};
use heronfs_proto::control::{Request, Response};
use heronfs_proto::index::{IndexRequest, Query, Reply};
use heronfs_proto::{BootTime, Contact};
use heronfs_routing::{Group, IndexCall, Router};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::data_plane::CoreHandle;
use super::startup::INDEX_FILE;
use crate::PeerInput;

/// An index peer looks for a machine's certificate this often.
const ENROLLMENT_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The delay between two rounds of questions to the groups doubles through this range.
const MIN_CHECK_DELAY: Duration = Duration::from_millis(500);
const MAX_CHECK_DELAY: Duration = Duration::from_secs(60);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The index database, its log and their damaged predecessors have names with this prefix.
const INDEX_FILE_PREFIX: &str = "index.";

pub(super) fn is_enrolled(data_directory: &Path) -> bool {
    data_directory.join(MACHINE_CERTIFICATE_FILE_NAME).exists()
}

pub(super) struct Demotion {
    pub data_directory: PathBuf,
    pub core: CoreHandle,
    pub routes: (ControlPool, Router),
}

impl Demotion {
    pub(super) async fn run(self) {
        match self.routes.0.network().identity().is_index_peer() {
            true => self.report_enrollment().await,
            false => self.remove_database().await,
        }
    }

    async fn report_enrollment(&self) {
        let mut reported = None;
        loop {
            let directory = self.data_directory.clone();
            let Ok(current) = spawn_blocking(move || is_enrolled(&directory)).await else { return };
            if reported.replace(current) != Some(current) {
                self.core.send_input(PeerInput::SetEnrolled(current)).await;
            }
            sleep(ENROLLMENT_CHECK_INTERVAL).await;
        }
    }

    async fn remove_database(&self) {
        let storage = FileStorage::new(self.data_directory.join(INDEX_FILE));
        let mut logs = match spawn_blocking(move || read_stored_ids(&storage)).await {
            Ok(Ok(ids)) => ids.logs,
            Ok(Err(error)) => {
                let warning = format!(
                    "this storage peer has an index database that it cannot read; delete \
                     DATA_DIR/{INDEX_FILE_PREFIX}* once every index has its quorum ({error})"
                );
                return self.report_database(1, &[], Some(warning)).await;
            }
            Err(_) => return,
        };
        let mut delay = MIN_CHECK_DELAY;
        while !logs.is_empty() {
            let warning = format!(
                "this storage peer keeps the logs of {} index groups that have not replaced it as a \
                 voter, or whose recovery is not confirmed; if an index has lost its quorum, install \
                 peer.pem here again until it votes in none",
                logs.len()
            );
            self.report_database(logs.len() as u64, &logs, Some(warning)).await;
            sleep(delay).await;
            delay = MAX_CHECK_DELAY.min(2 * delay);
            for log in std::mem::take(&mut logs) {
                if !self.is_log_obsolete(&log).await {
                    logs.push(log);
                }
            }
        }
        let directory = self.data_directory.clone();
        let result = spawn_blocking(move || remove_index_files(&directory)).await;
        let error = result.ok().and_then(Result::err);
        let warning = error.map(|error| format!("cannot delete the index database: {error}"));
        self.report_database(0, &[], warning).await;
    }

    async fn report_database(&self, group_count: u64, logs: &[StoredLog], failure: Option<String>) {
        let describe_log =
            |log: &StoredLog| KeptLog { group: log.group_id.ring_key(), position: log.position };
        let kept_logs = logs.iter().map(describe_log).collect();
        let status = IndexStatus {
            group_count: Some(group_count),
            failure,
            kept_logs,
            ..Default::default()
        };
        self.core.send_input(PeerInput::Index(IndexOutput::Status(status))).await;
    }

    /// Returns whether the group has a quorum that needs neither `log` nor this peer, or is deleted.
    async fn is_log_obsolete(&self, log: &StoredLog) -> bool {
        let group_id = log.group_id;
        if self.run_query(group_id.into(), Query::GetSequence).await.is_some() {
            for voter in self.routes.1.list_voters(group_id.ring_key()) {
                if self.has_leader_removed_peer(voter, log).await {
                    return true;
                }
            }
        }
        let reply = self.run_query(Group::Root, Query::GetDeletedVolume(group_id)).await;
        matches!(reply, Some(Reply::DeletedVolume(Some(_))))
    }

    /// Another member than the leader may have a configuration from before this peer joined.
    async fn has_leader_removed_peer(&self, voter: Contact, log: &StoredLog) -> bool {
        let (pool, request) = (&self.routes.0, GroupRequest::GetStatus(log.group_id.ring_key()));
        let result = timeout(CALL_TIMEOUT, pool.call(voter, Request::Group(request))).await;
        let Ok(Ok(Response::Group(GroupResponse::Status(report)))) = result else { return false };
        let (configuration, local_id) = (&report.configuration, pool.network().identity().key_id);
        report.leader == Some(voter.peer_id)
            && log.is_replaced_by(&report)
            && configuration.position.index <= report.applied_index
            && configuration.list_members().all(|(_, member)| member.peer_id != local_id)
    }

    async fn run_query(&self, group: Group, query: Query) -> Option<Reply> {
        let ((pool, router), request) = (&self.routes, IndexRequest::from_query(query));
        let call = IndexCall::new(BootTime::now(), router, group, request, CALL_TIMEOUT);
        CallDriver::new(pool, router).run_procedure(call).await.ok()?.result.ok()
    }
}

/// The state file is deleted first. Without its log, the next start could not read it, and would keep it.
fn remove_index_files(data_directory: &Path) -> std::io::Result<()> {
    let mut entries = data_directory.read_dir()?.collect::<Result<Vec<_>, _>>()?;
    entries.sort_by_key(|entry| entry.file_name() != INDEX_FILE);
    for entry in entries {
        if entry.file_name().to_string_lossy().starts_with(INDEX_FILE_PREFIX) {
            tracing::info!(path = %entry.path().display(), "deleting a file of the former index");
            std::fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
