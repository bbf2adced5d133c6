//! Inspection of an index group's voters, and forced recovery after the loss of its quorum.

use std::collections::BTreeMap;
use std::time::SystemTime;

use futures::future::join_all;
use heronfs_proto::admin::KeptLog;
use heronfs_proto::consensus::{
    Generation, GroupReport, GroupRequest, GroupResponse, LogPosition, MIN_VOTER_COUNT,
};
use heronfs_proto::control::{Answer, Subject};
use heronfs_proto::index::{Mutation, Query};
use heronfs_proto::path::Name;
use heronfs_proto::{BootTime, Contact, RingKey};
use heronfs_routing::Group;
use tokio::time::sleep;

use super::backup::describe_refusal;
use super::{PEER_TIMEOUT, POLL_INTERVAL};
use crate::error::expect_reply;
use crate::{Client, Error, ErrorKind, Result};

/// A member of an index group, and what it reports.
#[derive(Clone, Debug)]
pub struct MemberStatus {
    /// The peer.
    pub contact: Contact,
    /// Its view of the group, or `None` if it did not answer or stores no state of the group.
    pub report: Option<GroupReport>,
}

/// The result of [`Client::force_recovery`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecoveryOutcome {
    /// The group has a quorum, or has regained one by an ordinary recovery, which loses nothing.
    NotRequired,
    /// The group continues in a new epoch, from the best log of `survivors`.
    Recovered {
        /// The former voters that were reachable.
        survivors: Vec<Contact>,
        /// The former voters that were not. Writes that only they stored are lost.
        missing: Vec<Contact>,
    },
}

impl Client {
    /// Asks each registered voter of the group `key` for its view. This needs no quorum.
    pub async fn list_group_members(&self, key: RingKey) -> Result<Vec<MemberStatus>> {
        let answer = self.look_up_merged(Subject::Voters(key), MIN_VOTER_COUNT).await?;
        let contacts = expect_reply!(answer, Answer::Peers(contacts) => contacts)?;
        let mut members = BTreeMap::new();
        let (mut unasked, mut named) = (contacts, Vec::new());
        // The second round covers the voters that only the reports name.
        for _ in 0..2 {
            let statuses = join_all(unasked.iter().map(|peer| self.get_member_status(*peer, key)));
            members
                .extend(statuses.await.into_iter().map(|status| (status.contact.peer_id, status)));
            let reports = members.values().filter_map(|status| status.report.as_ref());
            let latest =
                reports.map(|report| &report.configuration).max_by_key(|latest| latest.position);
            named =
                latest.into_iter().flat_map(|it| it.list_members()).map(|(_, peer)| peer).collect();
            unasked =
                named.iter().copied().filter(|it| !members.contains_key(&it.peer_id)).collect();
        }
        // A registration outlasts the removal of its voter.
        if !named.is_empty() {
            members.retain(|id, it| {
                it.report.is_some() || named.iter().any(|peer| peer.peer_id == *id)
            });
        }
        Ok(members.into_values().collect())
    }

    async fn get_member_status(&self, contact: Contact, key: RingKey) -> MemberStatus {
        let client = self.with_timeout(PEER_TIMEOUT);
        match client.call_group_member(contact, GroupRequest::GetStatus(key)).await {
            Ok(GroupResponse::Status(report)) => MemberStatus { contact, report: Some(report) },
            _ => MemberStatus { contact, report: None },
        }
    }

    /// Restarts the group `key` from the best reachable log, unless it has or regains a quorum.
    ///
    /// Acknowledged writes can be lost. The reclaim of older blobs stays suspended until
    /// [`Self::confirm_recovery`]. It is refused while a live storage peer keeps a later log.
    pub async fn force_recovery(&self, key: RingKey) -> Result<RecoveryOutcome> {
        self.require_admin_role()?;
        let members = self.list_stored_members(key).await?.into_iter();
        self.check_kept_logs(key, members.map(|(_, report)| report.last_position).max()).await?;
        let outcome = self.request_forced_recovery(key).await?;
        self.register_recovered_volumes(key).await?;
        Ok(outcome)
    }

    /// Accepts the result of a forced recovery of `volume`, resumes the reclaim of older blobs, and
    /// discards the superseded states.
    pub async fn confirm_recovery(&self, volume: &Name) -> Result<()> {
        self.mutate(volume, Mutation::ConfirmRecovery).await?;
        let key = RingKey::from_volume_name(volume.as_str());
        self.register_recovered_volumes(key).await?;
        self.discard_superseded_states(key).await
    }

    /// Deletes the states of the group `key` that live peers keep because a forced recovery has superseded
    /// them. Fails unless the group has a quorum. For administrators.
    pub async fn discard_superseded_states(&self, key: RingKey) -> Result<()> {
        self.require_admin_role()?;
        self.query(Group::Key(key), Query::GetSequence).await?;
        for (_, peer) in self.list_superseded_logs(key).await? {
            match self.call_group_member(peer, GroupRequest::DiscardSuperseded(key)).await? {
                GroupResponse::Discarded => {}
                response => return Err(describe_refusal(peer, response)),
            }
        }
        Ok(())
    }

    /// Returns the last entry and the peer of each superseded state of the group `key`.
    pub(super) async fn list_superseded_logs(
        &self,
        key: RingKey,
    ) -> Result<Vec<(LogPosition, Contact)>> {
        let peers = self.crawl_ring().await?.peers.into_iter();
        let logs = peers.flat_map(|peer| {
            let logs = peer.superseded_logs.into_iter().filter(|log| log.group == key);
            logs.map(move |log| (log.position, peer.summary.contact))
        });
        Ok(logs.collect())
    }

    /// Fails if the group `key` has no quorum, and a live storage peer keeps a log of it that is later
    /// than `position`. No recovery polls such a peer.
    pub(super) async fn check_kept_logs(
        &self,
        key: RingKey,
        position: Option<LogPosition>,
    ) -> Result<()> {
        let mut peers = self.crawl_ring().await?.peers;
        let is_later = |log: &KeptLog| log.group == key && Some(log.position) > position;
        peers.retain(|peer| peer.kept_logs.iter().any(is_later));
        if peers.is_empty() || self.check_quorum(key).await.is_ok() {
            return Ok(());
        }
        let addresses = Vec::from_iter(peers.iter().map(|peer| peer.summary.contact.address));
        Err(Error::InvalidArgument(format!(
            "the storage peers {addresses:?} keep a later state of the index; install peer.pem on \
             them again to continue from that, or stop them to continue without it"
        )))
    }

    pub(super) async fn request_forced_recovery(&self, key: RingKey) -> Result<RecoveryOutcome> {
        let deadline = BootTime::now() + self.timeout();
        let mut redirect = None;
        loop {
            let target = match redirect.take() {
                Some(contact) => Some(contact),
                None => select_proposer(self.list_stored_members(key).await?),
            };
            let response = match target {
                Some(peer) => {
                    let request = GroupRequest::ForceRecoveryAt(key, SystemTime::now().into());
                    self.call_group_member(peer, request).await?
                }
                None => GroupResponse::NotMember,
            };
            let cause = match response {
                // A member has a leader for seconds after the loss of the quorum.
                GroupResponse::NotRequired => match self.check_quorum(key).await {
                    Ok(()) => return Ok(RecoveryOutcome::NotRequired),
                    Err(cause) => cause,
                },
                GroupResponse::Recovered { survivors, missing } => {
                    return Ok(RecoveryOutcome::Recovered { survivors, missing });
                }
                GroupResponse::Redirect(contact) => {
                    format!("peer {} has a better log", redirect.insert(contact).address)
                }
                GroupResponse::Unavailable(cause) => cause,
                GroupResponse::NotMember => "no reachable peer stores the index".to_owned(),
                other => return Err(Error::from_unexpected_reply(other)),
            };
            if deadline <= BootTime::now() {
                return Err(Error::Unavailable(cause));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the cause unless the group `key` has a quorum. Any answer to a linearizable query, also the
    /// root group's refusal of this one, shows that.
    pub(super) async fn check_quorum(&self, key: RingKey) -> Result<(), String> {
        match self.with_timeout(PEER_TIMEOUT).query(Group::Key(key), Query::GetVolumeInfo).await {
            Err(Error::Unavailable(cause)) => Err(cause),
            Err(error) if error.kind() == ErrorKind::Unavailable => Err(error.to_string()),
            _ => Ok(()),
        }
    }

    /// Returns the members of the group `key` that answer with their state.
    pub(super) async fn list_stored_members(
        &self,
        key: RingKey,
    ) -> Result<Vec<(Contact, GroupReport)>> {
        let members = self.list_group_members(key).await?.into_iter();
        Ok(members.filter_map(|member| Some((member.contact, member.report?))).collect())
    }
}

/// Returns the member that decides about a forced recovery: in the latest generation, a leader, or
/// else a member that has one, or else the best log. A member that is cut off from a working quorum
/// would find none.
fn select_proposer(members: Vec<(Contact, GroupReport)>) -> Option<Contact> {
    let ranks = members.into_iter().map(|(contact, GroupReport { leader, last_position, .. })| {
        let is_leader = leader.map(|leader_id| leader_id == contact.peer_id);
        (Generation::from_term(last_position.term), is_leader, last_position, contact)
    });
    ranks.max().map(|(.., contact)| contact)
}

#[cfg(test)]
mod tests {
    use heronfs_proto::PeerId;
    use heronfs_proto::consensus::MemberId;

    use super::*;

    fn build_member(number: u128, leader: Option<u128>) -> (Contact, GroupReport) {
        let report = GroupReport {
            member_id: MemberId(1),
            configuration: Default::default(),
            leader: leader.map(PeerId),
            last_position: LogPosition { term: 1, index: 5 },
            applied_index: 5,
            epochs: Vec::new(),
            ancestry: Vec::new(),
            awaits_confirmation: false,
        };
        (Contact { peer_id: PeerId(number), address: ([127, 0, 0, 1], 1).into() }, report)
    }

    #[test]
    fn forced_recovery_goes_to_a_leader_before_a_member_that_is_cut_off() {
        let members = [build_member(1, Some(1)), build_member(2, Some(1)), build_member(3, None)];
        for first in 0..3 {
            assert_eq!(select_proposer(members[first..].to_vec()), Some(members[first].0));
        }
    }
}
