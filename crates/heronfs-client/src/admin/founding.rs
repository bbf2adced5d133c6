//! Bootstrap and volume creation. Each founds an index group exactly once.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use heronfs_net::write_private_file;
use heronfs_proto::admin::PeerSummary;
use heronfs_proto::consensus::{
    CANDIDATE_COUNT_PER_SIDE, GenesisRecord, GroupRequest, GroupResponse, MIN_VOTER_COUNT,
    TARGET_VOTER_COUNT, rank_founders, select_candidates,
};
use heronfs_proto::control::{Answer, Request, Response, Subject};
use heronfs_proto::index::{
    DeletedVolume, IndexError, Mutation, Outcome, Query, Reply, VolumeRecord,
};
use heronfs_proto::path::Name;
use heronfs_proto::{BootTime, Contact, FeatureLevel, PeerId, RingKey, Role, VolumeId};
use heronfs_routing::Group;
use tokio::time::{sleep, timeout};

use super::{PEER_TIMEOUT, POLL_INTERVAL};
use crate::error::expect_reply;
use crate::{Client, Error, Result};

const GENESIS_SIGNATURE_CONTEXT: &str = "genesis";
/// The peers asked for a reservation: the voters, and spares for those that do not answer.
const RESERVATION_COUNT: usize = TARGET_VOTER_COUNT + 3;
/// After the first founder has succeeded, the others have this long. The leader adds the rest.
const FOUNDER_GRACE_PERIOD: Duration = Duration::from_millis(500);

impl Client {
    /// Founds the root group once `min_peer_count` peers are in the ring, and returns false if it
    /// was founded before. The timeout restarts whenever another peer appears.
    ///
    /// The signed genesis record is fsynced at `genesis_path` before it is sent. A repeat only
    /// resends that record, so it never founds a second group.
    pub async fn bootstrap(&self, genesis_path: &Path, min_peer_count: usize) -> Result<bool> {
        let is_new = self.found_root_group(genesis_path, min_peer_count).await?;
        self.finalize_new_cluster().await.map(|()| is_new)
    }

    async fn found_root_group(&self, genesis_path: &Path, min_peer_count: usize) -> Result<bool> {
        self.require_admin_role()?;
        if let Some(record) = self.load_genesis_record(genesis_path)? {
            return self.found_group(record, None).await.map(|_| false);
        }
        self.wait_for_peers(min_peer_count.max(MIN_VOTER_COUNT)).await?;
        let volume_id = VolumeId::new("", rand::random());
        // The level rises only once a root group exists, which may be unreachable now.
        // A new index peer takes no level from a storage peer, so those are asked too.
        let mut swarm = self.look_up_index_swarm(RingKey::root_group()).await?;
        swarm.extend(self.look_up_swarm(RingKey::root_group()).await?);
        let client = self.with_timeout(PEER_TIMEOUT);
        let (statuses, levels) = tokio::join!(
            join_all(swarm.iter().map(|peer| client.get_peer_status(*peer))),
            self.request_levels(swarm.clone(), Request::GetFeatureLevels)
        );
        // At level 1, only its chunks show that a cluster has had an index.
        let is_founded = levels.iter().flatten().any(|levels| levels.finalized > FeatureLevel::MIN)
            || statuses.iter().flatten().any(|status| status.chunk_count > 0);
        let founders =
            if is_founded { None } else { self.reserve_founders(volume_id, false).await? };
        let Some(voters) = founders else {
            return self.query(Group::Root, Query::GetSequence).await.map(|_| false);
        };
        let record = GenesisRecord { volume_id, name: None, voters };
        write_private_file(genesis_path, &self.network().sign(GENESIS_SIGNATURE_CONTEXT, &record))
            .map_err(|cause| Error::from_io(format!("cannot write {genesis_path:?}"), cause))?;
        self.found_group(record, None).await
    }

    /// Creates the volume `name`, or completes a creation that was interrupted.
    pub async fn create_volume(&self, name: &Name) -> Result<VolumeId> {
        self.require_admin_role()?;
        let record = match self.query(Group::Root, Query::GetVolume(name.clone())).await {
            Err(Error::Index(IndexError::NoSuchVolume(_))) => {
                self.register_volume(name, self.get_predecessor(name).await?.is_some()).await?
            }
            reply => Some(expect_reply!(reply?, Reply::Volume(record) => record)?),
        };
        match record {
            Some(record) if !record.is_founded => self.complete_creation(record).await,
            record => {
                if record.is_none() {
                    self.register_running_volume(RingKey::from_volume_name(name.as_str())).await?;
                }
                Err(IndexError::AlreadyExists(format!("/{name}")).into())
            }
        }
    }

    async fn complete_creation(&self, record: VolumeRecord) -> Result<VolumeId> {
        let VolumeRecord { ref name, volume_id, voters, .. } = record;
        let founding = async {
            let predecessor = self.get_predecessor(name).await?;
            let record = GenesisRecord { volume_id, name: Some(name.clone()), voters };
            self.found_group(record, predecessor).await?;
            if let Some(volume) = predecessor {
                // The check replaces any sequence number that is cached from the predecessor.
                self.with_quorum_check().mutate(name, Mutation::ContinueAfter(volume)).await?;
            }
            self.mutate(Group::Root, Mutation::MarkVolumeFounded { name: name.clone() }).await
        };
        match founding.await {
            Ok(_) => Ok(volume_id),
            Err(error) => Err(Error::OutcomeUnknown(format!(
                "volume {name:?} is registered but may be incomplete; repeat the command ({error})"
            ))),
        }
    }

    /// Completes the interrupted creations with a founder that `may_leave` selects, because neither a
    /// retirement nor a demotion moves a reservation. A failure is only logged.
    pub(super) async fn complete_creations(&self, may_leave: impl Fn(PeerId) -> bool) {
        if let Err(error) = self.try_complete_creations(may_leave).await {
            tracing::debug!(%error, "cannot complete the interrupted creations of volumes");
        }
    }

    /// Returns whether `founder`, at its current address, can start a group.
    async fn can_found_group(&self, founder: Contact) -> bool {
        let mut status = self.get_peer_status(founder).await;
        if status.is_err() {
            status = self.get_peer_status(self.find_current_contact(founder).await).await;
        }
        status.is_ok_and(|it| !it.summary.is_retiring && it.issuer_name.is_none())
    }

    /// Returns `peer` with its new address, if the ring knows one.
    async fn find_current_contact(&self, peer: Contact) -> Contact {
        let swarm = self.look_up_swarm(peer.peer_id.ring_key()).await;
        swarm.into_iter().flatten().find(|it| it.peer_id == peer.peer_id).unwrap_or(peer)
    }

    /// Skips a volume with a founder that is silent, retiring or a storage peer. Its group might never
    /// start, and then block a retirement or a demotion.
    async fn try_complete_creations(&self, may_leave: impl Fn(PeerId) -> bool) -> Result<()> {
        let client = self.with_timeout(PEER_TIMEOUT.min(self.timeout()));
        for record in client.list_volumes().try_collect::<Vec<_>>().await? {
            if record.is_founded || !record.voters.iter().any(|it| may_leave(it.peer_id)) {
                continue;
            }
            let founders = record.voters.iter().map(|it| client.can_found_group(*it));
            if !join_all(founders).await.contains(&false) {
                self.complete_creation(record).await?;
            }
        }
        Ok(())
    }

    /// Returns the last deleted volume that had `name`.
    async fn get_predecessor(&self, name: &Name) -> Result<Option<DeletedVolume>> {
        let reply = self.query(Group::Root, Query::GetLastDeletedVolume(name.clone())).await?;
        expect_reply!(reply, Reply::DeletedVolume(volume) => volume)
    }

    /// Returns the swarm of `key`, nearest first, as several of its members see it.
    pub async fn look_up_swarm(&self, key: RingKey) -> Result<Vec<Contact>> {
        self.look_up_members(Subject::Swarm(key)).await
    }

    /// Like [`Self::look_up_swarm`], for the index peers that are nearest to `key`.
    pub async fn look_up_index_swarm(&self, key: RingKey) -> Result<Vec<Contact>> {
        self.look_up_members(Subject::IndexSwarm(key)).await
    }

    async fn look_up_members(&self, subject: Subject) -> Result<Vec<Contact>> {
        let answer = self.look_up_merged(subject, MIN_VOTER_COUNT).await?;
        let mut peers = expect_reply!(answer, Answer::Peers(peers) => peers)?;
        peers.sort_by_key(|peer| peer.peer_id.ring_key().distance_to(subject.ring_key()));
        Ok(peers)
    }

    /// Returns the index peers among which the leader of the group `key` also chooses voters.
    pub(super) async fn list_candidates(&self, key: RingKey) -> Result<Vec<Contact>> {
        let swarm = self.look_up_index_swarm(key).await?;
        if swarm.len() >= CANDIDATE_COUNT_PER_SIDE
            && let Ok(Response::IndexPeers(peers)) =
                self.with_timeout(PEER_TIMEOUT).call_peer(swarm[0], Request::ListIndexPeers).await
            && peers.len() > swarm.len()
        {
            return Ok(select_candidates(key, peers).iter().map(|peer| peer.contact).collect());
        }
        Ok(swarm)
    }

    pub(super) fn require_admin_role(&self) -> Result<()> {
        let identity = self.network().identity();
        match identity.role {
            Role::Admin => Ok(()),
            Role::Peer | Role::User => Err(IndexError::RoleDenied(identity.name.clone()).into()),
        }
    }

    fn load_genesis_record(&self, path: &Path) -> Result<Option<GenesisRecord>> {
        let wrap_error = |cause| Error::from_io(format!("cannot read {path:?}"), cause);
        let signed_record = match std::fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.map_err(wrap_error)?,
        };
        match self.network().verify(GENESIS_SIGNATURE_CONTEXT, &signed_record) {
            Ok((signer, record)) if signer.role == Role::Admin => Ok(Some(record)),
            Ok(_) => Err(wrap_error(io::Error::other("the signer is not an administrator"))),
            Err(error) => Err(wrap_error(io::Error::other(error))),
        }
    }

    async fn wait_for_peers(&self, expected_count: usize) -> Result<()> {
        let (mut best_count, mut deadline) = (0, BootTime::now() + self.timeout());
        loop {
            let peer_count = self.crawl_peers(expected_count).await?.peers.len();
            if peer_count >= expected_count {
                return Ok(());
            } else if peer_count > best_count {
                (best_count, deadline) = (peer_count, BootTime::now() + self.timeout());
            } else if deadline <= BootTime::now() {
                let cause =
                    format!("{peer_count} peers are in the ring, expected {expected_count}");
                return Err(Error::Unavailable(cause));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Commits the UUID and the founders in the root group. `None` means that the group exists.
    async fn register_volume(
        &self,
        name: &Name,
        is_name_reused: bool,
    ) -> Result<Option<VolumeRecord>> {
        let volume_id = VolumeId::new(name.as_str(), rand::random());
        let Some(voters) = self.reserve_founders(volume_id, is_name_reused).await? else {
            return Ok(None);
        };
        let mutation = Mutation::CreateVolume { name: name.clone(), volume_id, voters };
        expect_reply!(self.mutate(Group::Root, mutation).await?, Outcome::Volume(record) => Some(record))
    }

    /// Returns the peers that have reserved `volume_id`, or `None` if a group has its key.
    /// If `is_name_reused`, it skips the peers that still have the group of a deleted volume.
    async fn reserve_founders(
        &self,
        volume_id: VolumeId,
        is_name_reused: bool,
    ) -> Result<Option<Vec<Contact>>> {
        let (key, deadline) = (volume_id.ring_key(), BootTime::now() + self.timeout());
        let client = self.with_timeout(PEER_TIMEOUT);
        loop {
            let known_voters = self.look_up(Subject::Voters(key)).await?;
            if !is_name_reused && known_voters != Answer::Peers(Vec::new()) {
                return Ok(None);
            }
            let candidates = client.select_founders(key, self.list_candidates(key).await?).await;
            let is_root = key == RingKey::root_group();
            if is_root && !client.lease_root_group(volume_id, candidates.clone()).await {
                if deadline <= BootTime::now() {
                    return Err(Error::Unavailable("another bootstrap is in progress".to_owned()));
                }
                sleep(POLL_INTERVAL).await;
                continue;
            }
            let reserve = |&peer| client.call_group_member(peer, GroupRequest::Reserve(volume_id));
            let responses = join_all(candidates.iter().map(reserve)).await;
            let mut voters = Vec::new();
            for (candidate, response) in candidates.into_iter().zip(responses) {
                match response {
                    Ok(GroupResponse::Reserved) => voters.push(candidate),
                    Ok(GroupResponse::AlreadyExists(id))
                        if is_name_reused && self.is_volume_deleted(id).await? => {}
                    Ok(GroupResponse::AlreadyExists(_)) => return Ok(None),
                    Err(error @ Error::Denied(_)) => return Err(error),
                    _ => {}
                }
            }
            voters.truncate(TARGET_VOTER_COUNT);
            if voters.len() >= MIN_VOTER_COUNT {
                return Ok(Some(voters));
            } else if deadline <= BootTime::now() {
                let voter_count = voters.len();
                return Err(Error::Unavailable(format!(
                    "{voter_count} peers can host the index, but {MIN_VOTER_COUNT} are required"
                )));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Reserves the root group on one of `candidates` after another, and returns `false` at the
    /// first that another bootstrap holds. All use one order, so one of them gets every peer.
    async fn lease_root_group(&self, volume_id: VolumeId, mut candidates: Vec<Contact>) -> bool {
        candidates.sort_unstable();
        for peer in candidates {
            match self.call_group_member(peer, GroupRequest::Reserve(volume_id)).await {
                Ok(GroupResponse::AlreadyReserved) => return false,
                Ok(GroupResponse::AlreadyExists(_)) => break,
                _ => {}
            }
        }
        true
    }

    /// Returns up to [`RESERVATION_COUNT`] reachable peers among `contacts`, the best voters first.
    async fn select_founders(&self, key: RingKey, contacts: Vec<Contact>) -> Vec<Contact> {
        let get_summary = |contact: Contact| async move {
            Some(PeerSummary { contact, ..self.get_peer_status(contact).await.ok()?.summary })
        };
        let summaries = join_all(contacts.into_iter().map(get_summary)).await;
        rank_founders(key, summaries.into_iter().flatten(), RESERVATION_COUNT)
    }

    /// Sends `record` to all its voters until a group with its key answers reads. Returns `false` if
    /// a founder has another group.
    async fn found_group(
        &self,
        record: GenesisRecord,
        predecessor: Option<DeletedVolume>,
    ) -> Result<bool> {
        let (key, has_conflict) = (record.volume_id.ring_key(), AtomicBool::new(false));
        let send_request =
            |&voter| self.send_genesis_record(voter, &record, predecessor, &has_conflict);
        let mut founders: FuturesUnordered<_> = record.voters.iter().map(send_request).collect();
        tokio::select! {
            Some(result) = founders.next() => result?,
            // Long after the founding, none of the founders may be left.
            result = async {
                sleep(POLL_INTERVAL).await;
                self.query(Group::Key(key), Query::GetSequence).await
            } => drop(result?),
        }
        let _ = timeout(FOUNDER_GRACE_PERIOD, founders.count()).await;
        Ok(!has_conflict.load(Ordering::Relaxed))
    }

    /// Retries until `voter` reports success or a final refusal.
    async fn send_genesis_record(
        &self,
        mut voter: Contact,
        record: &GenesisRecord,
        predecessor: Option<DeletedVolume>,
        has_conflict: &AtomicBool,
    ) -> Result<()> {
        let client = self.with_timeout(2 * PEER_TIMEOUT);
        loop {
            let request = match predecessor {
                Some(volume) => GroupRequest::FoundAfter(record.clone(), volume),
                None => GroupRequest::Found(record.clone()),
            };
            match client.call_group_member(voter, request).await {
                Ok(GroupResponse::Founded) => {
                    let key = record.volume_id.ring_key();
                    self.router().set_voters(BootTime::now(), key, record.voters.clone());
                    return Ok(());
                }
                Err(error @ Error::Denied(_)) => return Err(error),
                Err(_) => voter = client.find_current_contact(voter).await,
                Ok(GroupResponse::AlreadyExists(_)) => has_conflict.store(true, Ordering::Relaxed),
                Ok(_) => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Sends `request` once to `peer`. [`GroupResponse::Denied`] becomes an error.
    pub async fn call_group_member(
        &self,
        peer: Contact,
        request: GroupRequest,
    ) -> Result<GroupResponse> {
        match self.call_peer(peer, Request::Group(request)).await? {
            Response::Group(GroupResponse::Denied(cause)) => Err(Error::Denied(cause)),
            response => expect_reply!(response, Response::Group(response) => response),
        }
    }
}
