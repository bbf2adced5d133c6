//! The export of an index, and its import after the loss of its voters.

use std::io::{Read, Write};

use bytes::Bytes;
use heronfs_proto::consensus::{
    ExportSummary, GroupRequest, GroupResponse, ImportPage, LogPosition, RecordPage,
};
use heronfs_proto::index::{IndexError, IndexRequest, Mutation, Query, Reply};
use heronfs_proto::path::Name;
use heronfs_proto::{BootTime, Contact, FeatureLevel, RingKey};
use heronfs_routing::{Group, IndexCall};

use super::export_format::{ExportReader, write_end, write_header, write_page};
use super::{PEER_TIMEOUT, RecoveryOutcome};
use crate::{Client, Error, ErrorKind, Result};

/// The summary of an export, the records of a page, and the cursor of the next one.
type ExportPage = (ExportSummary, Bytes, Option<Bytes>);

/// One export from one peer.
#[derive(Clone, Copy)]
struct ExportSource {
    peer: Contact,
    key: RingKey,
    transfer_id: u64,
    superseded_position: Option<LogPosition>,
}

impl ExportSource {
    fn new(peer: Contact, key: RingKey, superseded_position: Option<LogPosition>) -> Self {
        Self { peer, key, transfer_id: rand::random(), superseded_position }
    }
}

pub(super) fn describe_refusal(peer: Contact, response: GroupResponse) -> Error {
    let cause = match response {
        GroupResponse::Unavailable(cause) => cause,
        GroupResponse::NotMember => "it does not store the index".to_owned(),
        GroupResponse::AlreadyExists(_) => "it stores another state of the index".to_owned(),
        other => return Error::from_unexpected_reply(other),
    };
    Error::Unavailable(format!("peer {}: {cause}", peer.address))
}

impl Client {
    /// Writes the index of `volume`, or else the root index, to `output`, which may block. It has every
    /// write that was acknowledged before the call. For administrators.
    ///
    /// The output has all names and blob keys in plaintext, so the caller must encrypt it.
    pub async fn export_index(
        &self,
        volume: Option<&Name>,
        output: impl Write,
    ) -> Result<ExportSummary> {
        self.require_admin_role()?;
        let key = RingKey::from_volume_name(volume.map_or("", Name::as_str));
        let retaining_volume = match volume {
            Some(volume) => self.can_retain_exported(volume).await?.then_some(volume),
            None => None,
        };
        let (source, page) =
            self.start_export(volume.map_or(Group::Root, Group::from), key).await?;
        if let Some(volume) = retaining_volume {
            self.mutate(volume, Mutation::RetainExported { sequence: page.0.sequence }).await?;
        }
        self.write_export(source, page, output).await
    }

    /// Like [`Self::export_index`], for the latest state that a live peer keeps because a forced recovery
    /// has superseded it.
    pub async fn export_superseded_index(
        &self,
        volume: Option<&Name>,
        output: impl Write,
    ) -> Result<ExportSummary> {
        self.require_admin_role()?;
        let name = volume.map_or("", Name::as_str);
        let key = RingKey::from_volume_name(name);
        let (position, peer) =
            self.list_superseded_logs(key).await?.into_iter().max().ok_or_else(|| {
                Error::InvalidArgument(format!("no live peer keeps a superseded index of /{name}"))
            })?;
        let source = ExportSource::new(peer, key, Some(position));
        self.write_export(source, self.fetch_records(source, Bytes::new()).await?, output).await
    }

    async fn write_export(
        &self,
        source: ExportSource,
        (summary, mut data, mut next): ExportPage,
        mut output: impl Write,
    ) -> Result<ExportSummary> {
        let summary =
            ExportSummary { cluster_id: Some(self.network().credential().cluster_id()), ..summary };
        let wrap_error = |cause| Error::from_io("cannot write the export", cause);
        write_header(&mut output, &summary).map_err(wrap_error)?;
        loop {
            write_page(&mut output, &data).map_err(wrap_error)?;
            let Some(cursor) = next else { break };
            (_, data, next) = self.fetch_records(source, cursor).await?;
        }
        write_end(&mut output).map_err(wrap_error)?;
        Ok(summary)
    }

    /// An index that accepts no writes needs its backup most, so that is no error.
    async fn can_retain_exported(&self, volume: &Name) -> Result<bool> {
        // The reply of the volume has the level, so the root index is not needed.
        self.query(volume, Query::GetVolumeInfo).await?;
        if self.network().get_feature_level() < FeatureLevel::LEVEL_4 {
            return Ok(false);
        }
        let probe = self.with_timeout(PEER_TIMEOUT).check_writable(volume).await;
        if let Err(error) = &probe {
            tracing::warn!(
                "the versions of open files in this export are kept for only an hour; export again \
                 once the index accepts writes ({error})"
            );
        }
        Ok(probe.is_ok())
    }

    /// Returns a member whose state is current, and its first page. It prefers a follower.
    async fn start_export(&self, group: Group, key: RingKey) -> Result<(ExportSource, ExportPage)> {
        let request = IndexRequest::from_query(Query::GetSequence);
        let call = IndexCall::new(BootTime::now(), self.router(), group, request, self.timeout());
        let response = self.create_call_driver().run_procedure(call).await?;
        response.result?;
        let mut members = self.list_stored_members(key).await?;
        let latest_index = members.iter().map(|(_, report)| report.applied_index).max();
        members.sort_by_key(|(contact, report)| {
            let is_behind = Some(report.applied_index) < latest_index;
            (report.leader.is_none(), is_behind, report.leader == Some(contact.peer_id))
        });
        let mut error = Error::Unavailable("no reachable voter has the current index".to_owned());
        for (member, _) in members {
            let source = ExportSource::new(member, key, None);
            match self.fetch_records(source, Bytes::new()).await {
                Ok(page) if page.0.sequence >= response.sequence => return Ok((source, page)),
                Ok(_) => {}
                Err(cause) => error = cause,
            }
        }
        Err(error)
    }

    async fn fetch_records(&self, source: ExportSource, cursor: Bytes) -> Result<ExportPage> {
        let ExportSource { peer, key, transfer_id, superseded_position } = source;
        let request = GroupRequest::ExportRecords { key, transfer_id, cursor, superseded_position };
        match self.call_group_member(peer, request).await? {
            GroupResponse::Records { summary, data, next } => Ok((summary, data.0, next)),
            response => Err(describe_refusal(peer, response)),
        }
    }

    /// Restores the index in `export`, whose reads may block, by a forced recovery. For administrators.
    ///
    /// It changes nothing if the index has a quorum, or a reachable peer has a later state. The reclaim
    /// of older blobs stays suspended until [`Self::confirm_recovery`]. A repeat completes an
    /// interrupted import.
    pub async fn import_index(&self, export: ExportReader<impl Read>) -> Result<RecoveryOutcome> {
        self.require_admin_role()?;
        let summary = export.summary().clone();
        let key = summary.group_id.ring_key();
        let own_id = self.network().credential().cluster_id();
        if let Some(cluster_id) = summary.cluster_id.as_ref().filter(|id| **id != own_id) {
            return Err(Error::InvalidArgument(format!(
                "the export is of cluster {cluster_id}, but the credential is of cluster {own_id}"
            )));
        }
        if self.check_quorum(key).await.is_ok() {
            self.register_recovered_volumes(key).await?;
            return Ok(RecoveryOutcome::NotRequired);
        }
        self.check_not_deleted(&summary).await?;
        self.check_kept_logs(key, Some(summary.position)).await?;
        let members = self.list_stored_members(key).await?;
        match members.into_iter().max_by_key(|(_, report)| report.last_position) {
            Some((peer, report)) if report.last_position > summary.position => {
                return Err(Error::Index(IndexError::InvalidRequest(format!(
                    "peer {} has a later state of the index than the export; `heronfs volume \
                     recover --force` continues from that",
                    peer.address
                ))));
            }
            Some((_, report)) if report.last_position == summary.position => {}
            _ => self.send_export(export).await?,
        }
        let outcome = self.request_forced_recovery(key).await?;
        // This waits until the group has grown to enough voters for a write.
        self.query(Group::Key(key), Query::GetSequence).await?;
        self.register_recovered_volumes(key).await?;
        Ok(outcome)
    }

    /// The root index may be lost too, so only its answer prevents an import.
    async fn check_not_deleted(&self, summary: &ExportSummary) -> Result<()> {
        let Some(name) = &summary.name else { return Ok(()) };
        let query = Query::GetDeletedVolume(summary.group_id);
        match self.with_timeout(PEER_TIMEOUT).query(Group::Root, query).await {
            Ok(Reply::DeletedVolume(Some(_))) => Err(Error::InvalidArgument(format!(
                "the exported volume /{name} was deleted, and its chunks with it"
            ))),
            Err(error) if error.kind() != ErrorKind::Unavailable => Err(error),
            _ => Ok(()),
        }
    }

    /// Stores `export` on the first index peer that accepts it.
    async fn send_export(&self, mut export: ExportReader<impl Read>) -> Result<()> {
        let (summary, transfer_id) = (export.summary().clone(), rand::random());
        let mut candidates = self.list_candidates(summary.group_id.ring_key()).await?;
        let mut is_first = true;
        while let Some((data, is_last)) =
            export.read_page().map_err(|cause| Error::from_io("cannot read the export", cause))?
        {
            let (summary, data) = (summary.clone(), RecordPage(data));
            let page = ImportPage { summary, transfer_id, data, is_first, is_last };
            candidates = vec![self.send_page(&candidates, page).await?];
            is_first = false;
        }
        Ok(())
    }

    async fn send_page(&self, candidates: &[Contact], page: ImportPage) -> Result<Contact> {
        let mut error = Error::Unavailable("no index peer is reachable".to_owned());
        for &peer in candidates {
            match self.call_group_member(peer, GroupRequest::ImportRecords(page.clone())).await {
                Ok(GroupResponse::Imported) => return Ok(peer),
                Ok(response) => error = describe_refusal(peer, response),
                Err(Error::Denied(cause)) => return Err(Error::InvalidArgument(cause)),
                Err(cause) => error = cause,
            }
        }
        Err(error)
    }
}
