//! Founds index groups with the calls that `bootstrap` and `volume create` make.

use std::time::Duration;

use heronfs_proto::VolumeId;
use heronfs_proto::consensus::{
    GenesisRecord, GroupRequest, GroupResponse, MIN_VOTER_COUNT, TARGET_VOTER_COUNT, rank_founders,
    select_candidates,
};
use heronfs_proto::control::{Answer, Request, Response, Subject};
use heronfs_proto::index::{Mutation, Outcome};
use heronfs_proto::path::Name;
use heronfs_routing::Group;
use rand::RngExt;

use super::ClientIo;

impl ClientIo {
    /// Founds the root group. The cluster must be free of faults.
    pub async fn bootstrap(&self) -> GenesisRecord {
        let record = self.reserve_founders(None).await;
        assert!(self.found_group(&record).await, "no voter founded the root group");
        record
    }

    /// Creates a volume that retains replaced versions for `retention`. The cluster must be free
    /// of faults.
    pub async fn create_volume(&self, name: &Name, retention: Duration) -> GenesisRecord {
        let record = self.reserve_founders(Some(name.clone())).await;
        let (volume_id, voters) = (record.volume_id, record.voters.clone());
        let creation = Mutation::CreateVolume { name: name.clone(), volume_id, voters };
        self.mutate(Group::Root, creation).await.expect("the root group registers the volume");
        assert!(self.found_group(&record).await, "no voter founded volume {name}");
        let completion = Mutation::MarkVolumeFounded { name: name.clone() };
        self.mutate(Group::Root, completion).await.expect("the root group marks the volume");
        self.mutate(name, Mutation::SetRetention(retention))
            .await
            .expect("the volume accepts writes");
        record
    }

    /// Deletes the empty volume `name`. Its index and the root group must have a quorum.
    pub async fn delete_volume(&self, name: &Name, volume_id: VolumeId) {
        let Ok(Outcome::Closed(volume)) = self.mutate(name, Mutation::CloseVolume(volume_id)).await
        else {
            panic!("volume {name} was not closed");
        };
        let deletion = Mutation::DeleteVolume { name: name.clone(), volume };
        self.mutate(Group::Root, deletion).await.expect("the root group records the deletion");
    }

    /// Sends `record` to its voters, and returns whether one reports that the group is founded.
    pub async fn found_group(&self, record: &GenesisRecord) -> bool {
        let request = Request::Group(GroupRequest::Found(record.clone()));
        let responses = self.call_peers(&record.voters, request).await;
        responses.iter().any(|(_, response)| *response == Response::Group(GroupResponse::Founded))
    }

    async fn reserve_founders(&self, name: Option<Name>) -> GenesisRecord {
        let volume_id =
            VolumeId::new(name.as_ref().map_or("", Name::as_str), self.create_random().random());
        let key = volume_id.ring_key();
        let Ok(Answer::Peers(swarm)) =
            self.look_up(Subject::IndexSwarm(key), MIN_VOTER_COUNT).await
        else {
            panic!("the index swarm of {key:?} was not found");
        };
        let nearest = swarm.iter().min_by_key(|it| key.distance_to(it.peer_id.ring_key()));
        let lists =
            self.call_peers(&Vec::from_iter(nearest.copied()), Request::ListIndexPeers).await;
        let Some((_, Response::IndexPeers(peers))) = lists.into_iter().next() else {
            panic!("{nearest:?} lists no index peers");
        };
        let members = Vec::from_iter(select_candidates(key, peers).iter().map(|it| it.contact));
        let get_summary = |(contact, response)| match response {
            Response::Status(status) => status.summary,
            _ => panic!("{contact:?} answers a status request with {response:?}"),
        };
        let statuses = self.call_peers(&members, Request::GetStatus).await;
        let voters = rank_founders(key, statuses.into_iter().map(get_summary), TARGET_VOTER_COUNT);
        let responses =
            self.call_peers(&voters, Request::Group(GroupRequest::Reserve(volume_id))).await;
        let reserved = Response::Group(GroupResponse::Reserved);
        let expected: Vec<_> = voters.iter().map(|&voter| (voter, reserved.clone())).collect();
        assert_eq!(responses, expected);
        GenesisRecord { volume_id, name, voters }
    }
}
