//! What a client and an administrator do to a [`Cluster`]. A write creates a directory.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_index::{IndexInput, ReplyToken};
use heronfs_proto::consensus::{
    GenesisRecord, GroupReport, GroupRequest, GroupResponse, TARGET_VOTER_COUNT,
};
use heronfs_proto::control::Response;
use heronfs_proto::index::{
    Attributes, Consistency, IndexError, IndexRequest, IndexResponse, Mutation, Query, Reply,
    RequestId,
};
use heronfs_proto::path::VolumePath;
use heronfs_proto::{Identity, PeerId, Role};

use crate::cluster::{Cluster, VOLUME_NAME, milliseconds, seconds};

/// Longer than the time within which the service answers every request.
const REPLY_TIMEOUT: Duration = seconds(6);

pub fn build_identity(role: Role) -> Identity {
    Identity { key_id: PeerId(1), role, name: "tester".to_owned() }
}

pub fn parse_path(name: &str) -> VolumePath {
    VolumePath::ROOT.join(name).unwrap()
}

pub fn build_mkdir(name: &str) -> Mutation {
    Mutation::CreateDirectory {
        destination: parse_path(name).into(),
        attributes: Attributes::default(),
    }
}

pub fn build_stat(name: &str, consistency: Consistency) -> IndexRequest {
    IndexRequest::Query {
        query: Query::Stat { path: parse_path(name), version: None },
        consistency,
    }
}

impl Cluster {
    /// Returns a cluster with a group on up to 9 of its peers.
    pub fn with_group(seed: u64, peer_count: usize) -> Self {
        let mut cluster = Self::new(seed, peer_count);
        let record = cluster.reserve_group();
        assert!(cluster.found_group(&record).contains(&GroupResponse::Founded));
        cluster.wait_until_settled(record.voters.len());
        cluster
    }

    pub fn reserve_group(&mut self) -> GenesisRecord {
        let mut founders = self.list_swarm(0);
        let get_ring_key = |peer: &usize| self.peers[*peer].contact.peer_id.ring_key();
        founders.sort_by_key(|peer| self.get_key().distance_to(get_ring_key(peer)));
        founders.truncate(TARGET_VOTER_COUNT);
        for peer in &founders {
            let response = self.call_group(*peer, GroupRequest::Reserve(self.volume_id));
            assert_eq!(response, GroupResponse::Reserved);
        }
        let voters = founders.iter().map(|peer| self.peers[*peer].contact).collect();
        GenesisRecord {
            volume_id: self.volume_id,
            name: Some(VOLUME_NAME.parse().unwrap()),
            voters,
        }
    }

    /// Sends `record` to its running voters at once, and returns their responses.
    pub fn found_group(&mut self, record: &GenesisRecord) -> Vec<GroupResponse> {
        let founders = record.voters.iter().map(|contact| self.find_peer(contact.peer_id));
        let founders: Vec<_> = founders.filter(|peer| self.is_running(*peer)).collect();
        let send =
            |peer| self.send_group_request(peer, Role::Admin, GroupRequest::Found(record.clone()));
        let tokens: Vec<_> = founders.into_iter().map(send).collect();
        tokens.into_iter().map(|token| self.wait_for_group_response(token)).collect()
    }

    pub fn send_group_request(
        &mut self,
        peer: usize,
        role: Role,
        request: GroupRequest,
    ) -> ReplyToken {
        let token = self.generate_number();
        self.inject(
            peer,
            IndexInput::GroupRequest { token, identity: build_identity(role), request },
        );
        token
    }

    pub fn wait_for_reply(&mut self, token: ReplyToken) -> Response {
        self.run_until(REPLY_TIMEOUT, |cluster| cluster.replies.contains_key(&token));
        self.replies.remove(&token).unwrap_or_else(|| panic!("no reply within {REPLY_TIMEOUT:?}"))
    }

    pub fn wait_for_group_response(&mut self, token: ReplyToken) -> GroupResponse {
        match self.wait_for_reply(token) {
            Response::Group(response) => response,
            other => panic!("expected a group response, got {other:?}"),
        }
    }

    pub fn wait_for_index_response(&mut self, token: ReplyToken) -> IndexResponse {
        match self.wait_for_reply(token) {
            Response::Index(response) => response,
            other => panic!("expected an index response, got {other:?}"),
        }
    }

    pub fn call_group(&mut self, peer: usize, request: GroupRequest) -> GroupResponse {
        let token = self.send_group_request(peer, Role::Admin, request);
        self.wait_for_group_response(token)
    }

    pub fn send_request(&mut self, peer: usize, request: IndexRequest) -> ReplyToken {
        let (token, identity) = (self.generate_number(), build_identity(Role::Admin));
        self.inject(peer, IndexInput::Request { token, identity, group: self.get_key(), request });
        token
    }

    pub fn call(&mut self, peer: usize, request: IndexRequest) -> IndexResponse {
        let token = self.send_request(peer, request);
        self.wait_for_index_response(token)
    }

    pub fn query(&mut self, peer: usize, query: Query) -> Result<Reply, IndexError> {
        self.call(peer, IndexRequest::from_query(query)).result
    }

    /// Builds a request with a sequence number from `peer`.
    pub fn build_write(
        &mut self,
        peer: usize,
        mutations: Vec<Mutation>,
    ) -> Result<IndexRequest, IndexError> {
        let request =
            IndexRequest::Query { query: Query::GetSequence, consistency: Consistency::Tentative };
        let IndexResponse { sequence, result, .. } = self.call(peer, request);
        let request_id = RequestId { sequence, nonce: self.generate_number().into() };
        result.map(|_| IndexRequest::Mutate { request_id, mutations })
    }

    pub fn mutate(&mut self, peer: usize, mutations: Vec<Mutation>) -> Result<(), IndexError> {
        let request = self.build_write(peer, mutations)?;
        match self.call(peer, request).result? {
            Reply::Outcomes(outcomes) => {
                outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))
            }
            other => panic!("expected outcomes, got {other:?}"),
        }
    }

    pub fn write(&mut self, peer: usize, name: &str) -> Result<(), IndexError> {
        self.mutate(peer, vec![build_mkdir(name)])
    }

    /// Creates `batch_count` batches of 250 directories with long names.
    pub fn write_batches(&mut self, peer: usize, batch_count: usize) {
        for _ in 0..batch_count {
            let batch = self.generate_number();
            let mutations = (0..250).map(|index| build_mkdir(&format!("{batch}-{index:0200}")));
            self.mutate(peer, mutations.collect()).unwrap();
        }
    }

    /// Returns whether `name` exists, by a linearizable read.
    pub fn read(&mut self, peer: usize, name: &str) -> Result<bool, IndexError> {
        match self.call(peer, build_stat(name, Consistency::Linearizable)).result {
            Ok(_) => Ok(true),
            Err(IndexError::NotFound(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Returns every name, from the state of `peer`.
    pub fn list_names(&mut self, peer: usize) -> BTreeSet<String> {
        self.try_list_names(peer)
            .unwrap_or_else(|error| panic!("peer {peer} gave no listing: {error}"))
    }

    pub fn try_list_names(&mut self, peer: usize) -> Result<BTreeSet<String>, IndexError> {
        let (mut names, mut cursor) = (BTreeSet::new(), Some(String::new()));
        while let Some(start_after) = cursor {
            let (directory, name_prefix) = (VolumePath::ROOT, String::new());
            let query = Query::List {
                directory,
                name_prefix,
                start_after,
                is_recursive: false,
                limit: 1000,
            };
            let Reply::Listing(page) = self.query(peer, query)? else {
                panic!("expected a listing")
            };
            names.extend(page.items.iter().map(|item| item.path.as_str().to_owned()));
            cursor = page.next;
        }
        Ok(names)
    }

    pub fn get_report(&mut self, peer: usize) -> Option<GroupReport> {
        match self.call_group(peer, GroupRequest::GetStatus(self.get_key())) {
            GroupResponse::Status(report) => Some(report),
            _ => None,
        }
    }

    /// Returns a running peer that considers itself the leader.
    pub fn find_leader(&self) -> Option<usize> {
        self.peers.iter().position(|peer| {
            peer.hosting.as_ref().is_some_and(|status| status.leader == Some(peer.contact.peer_id))
        })
    }

    /// Returns the voters as the leader sees them, the leader first.
    pub fn list_voters(&self) -> Vec<usize> {
        let status = self.peers[self.find_leader().expect("no leader")].hosting.as_ref().unwrap();
        status.voters.iter().map(|contact| self.find_peer(contact.peer_id)).collect()
    }

    /// Returns whether the group has `voter_count` voters that all run and agree, and no other
    /// running peer has a log.
    pub fn is_settled(&mut self, voter_count: usize) -> bool {
        let reports: Vec<_> =
            self.list_running().into_iter().filter_map(|peer| self.get_report(peer)).collect();
        let Some(GroupReport { configuration, leader, last_position, applied_index, .. }) =
            reports.first()
        else {
            return false;
        };
        reports.len() == voter_count
            && reports.iter().all(|report| {
                configuration.is_voter(report.member_id)
                    && GroupReport { member_id: reports[0].member_id, ..report.clone() }
                        == reports[0]
            })
            && leader.is_some()
            && *applied_index == last_position.index
            && configuration.list_members().count() == voter_count
            && configuration.outgoing_voters.is_empty()
            && configuration
                .voters
                .values()
                .all(|contact| self.is_running(self.find_peer(contact.peer_id)))
    }

    /// Returns how long the group took to settle, to 50 ms.
    pub fn wait_until_settled(&mut self, voter_count: usize) -> Duration {
        let start = self.now;
        while !self.is_settled(voter_count) {
            if self.now - start > seconds(90) {
                let reports: Vec<_> = self
                    .list_running()
                    .into_iter()
                    .map(|peer| format!("{peer}: {:?}", self.get_report(peer)))
                    .collect();
                panic!(
                    "the group did not settle with {voter_count} voters:\n{}",
                    reports.join("\n")
                );
            }
            self.run_for(milliseconds(50));
        }
        self.now - start
    }

    /// Restarts each of `peers` at the same instant.
    pub fn restart_all(&mut self, peers: &[usize]) {
        peers.iter().for_each(|peer| self.start(*peer));
    }
}
