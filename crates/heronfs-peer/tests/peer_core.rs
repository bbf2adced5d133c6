//! Cores that exchange messages instantly in virtual time. The tests play the index and the disk.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use heronfs_index::{HostedGroup, IndexInput, IndexOutput, PeerHistory};
use heronfs_peer::{
    CoreConfig, HostState, PeerCore, PeerInput, PeerOutput, RequestToken, StoredHistory,
};
use heronfs_proto::consensus::GroupRequest;
use heronfs_proto::control::{Answer, MAX_CONFIRMED_SEGMENTS, Request, Response, Subject};
use heronfs_proto::index::{IndexResponse, Reply};
use heronfs_proto::ring::{DialOutcome, PeerInfo};
use heronfs_proto::transfer::UploadFailure;
use heronfs_proto::{
    BlobId, BootTime, ChunkId, Contact, Identity, Incarnation, PeerId, RingKey, Role, VolumeId,
};
use heronfs_replica::ReplicaConfig;
use heronfs_ring::RingConfig;

const LEAVE_TIMEOUT: Duration = Duration::from_secs(20);
const CHUNK_ID: ChunkId =
    ChunkId { blob_id: BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 1 }, index: 0 };

struct Cluster {
    now: BootTime,
    cores: Vec<PeerCore>,
    /// The outputs of each core that are not messages or calls.
    actions: Vec<Vec<PeerOutput>>,
}

fn build_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], index as u16).into()
}

fn call_core(
    core: &mut PeerCore,
    now: BootTime,
    role: Role,
    request: Request,
) -> (Response, Vec<PeerOutput>) {
    let identity = Identity { key_id: PeerId(7), role, name: "analyst".to_owned() };
    core.handle_input(now, PeerInput::Request(RequestToken(0), identity, request));
    let mut outputs: Vec<_> = std::iter::from_fn(|| core.poll_output()).collect();
    if let Some(PeerOutput::CheckCopies(token, copies)) =
        outputs.pop_if(|output| matches!(output, PeerOutput::CheckCopies(..)))
    {
        core.handle_input(now, PeerInput::CopiesChecked(token, copies));
        outputs.extend(core.poll_output());
    }
    let position = outputs.iter().position(|output| matches!(output, PeerOutput::Reply(..)));
    match outputs.remove(position.expect("the core replies at once")) {
        PeerOutput::Reply(_, response) => (response, outputs),
        _ => unreachable!(),
    }
}

fn build_core(index: usize, peer_count: usize, history: Option<StoredHistory>) -> PeerCore {
    let peer_id = PeerId(u128::MAX / peer_count as u128 * index as u128);
    let local = PeerInfo::new(Contact { peer_id, address: build_address(index) }, Incarnation(1));
    let (seeds, random_seed) = (vec![build_address(0)], index as u64);
    let config = CoreConfig {
        ring: RingConfig { local, seeds, recent_neighbors: Vec::new(), random_seed },
        replica: ReplicaConfig::new(Default::default(), 0, random_seed),
        uptime: Default::default(),
        positions: Default::default(),
        has_index_database: false,
        history,
        leave_timeout: LEAVE_TIMEOUT,
    };
    PeerCore::new(BootTime::ZERO, config, BTreeMap::new(), BTreeMap::new())
}

impl Cluster {
    /// Starts peers that are evenly spaced on the ring, and waits until their views are stable.
    fn start(peer_count: usize) -> Self {
        let cores = (0..peer_count).map(|index| build_core(index, peer_count, None)).collect();
        let actions = (0..peer_count).map(|_| Vec::new()).collect();
        let mut cluster = Self { now: BootTime::ZERO, cores, actions };
        cluster.advance_time(Duration::from_secs(30));
        assert!(cluster.cores.iter().all(|core| core.view().is_view_stable()));
        cluster
    }

    fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            while (0..self.cores.len()).filter(|index| self.deliver_outputs(*index)).count() > 0 {}
            let deadline = self.cores.iter().filter_map(PeerCore::poll_timeout).min();
            self.now = deadline.map_or(end, |deadline| deadline.clamp(self.now, end));
            self.cores.iter_mut().for_each(|core| core.handle_timeout(self.now));
        }
    }

    fn deliver_outputs(&mut self, index: usize) -> bool {
        let outputs: Vec<_> = std::iter::from_fn(|| self.cores[index].poll_output()).collect();
        let has_outputs = !outputs.is_empty();
        outputs.into_iter().for_each(|output| self.deliver_output(index, output));
        has_outputs
    }

    fn deliver_output(&mut self, index: usize, output: PeerOutput) {
        match output {
            PeerOutput::Send(target, message) => {
                let input = PeerInput::Message(self.get_contact(index).peer_id, message);
                self.send_input(target.address.port().into(), input);
            }
            PeerOutput::Call(call_id, target, request) => {
                // The reply to a relayed lookup would come later.
                let request = match request {
                    Request::Resolve(subject) | Request::Forward(subject) => {
                        Request::Locate(subject)
                    }
                    request => request,
                };
                let response = match request {
                    Request::Index { .. } => Response::Index(IndexResponse {
                        sequence: 1,
                        result: Ok(Reply::Done),
                        epochs: None,
                        feature_level: None,
                    }),
                    _ => self.call_peer(target.address.port().into(), Role::Peer, request),
                };
                self.send_input(index, PeerInput::Response(call_id, Ok(response)));
            }
            PeerOutput::DialBack(contact) => {
                self.send_input(
                    index,
                    PeerInput::DialBackFinished(contact, DialOutcome::Connected),
                );
            }
            action => self.actions[index].push(action),
        }
    }

    fn call_peer(&mut self, index: usize, role: Role, request: Request) -> Response {
        let (response, outputs) = call_core(&mut self.cores[index], self.now, role, request);
        outputs.into_iter().for_each(|output| self.deliver_output(index, output));
        response
    }

    fn send_input(&mut self, index: usize, input: PeerInput) {
        self.cores[index].handle_input(self.now, input);
    }

    fn get_contact(&self, index: usize) -> Contact {
        self.cores[index].view().local().contact
    }

    fn host_root_group(&mut self, index: usize) {
        let contact = self.get_contact(index);
        let status = Some(HostedGroup { voters: vec![contact], leader: Some(contact.peer_id) });
        let output = IndexOutput::Hosting { group: RingKey::root_group(), status };
        self.send_input(index, PeerInput::Index(output));
    }

    fn store_chunk(&mut self, index: usize) {
        self.cores[index].begin_upload(self.now, CHUNK_ID).unwrap();
        self.send_input(index, PeerInput::UploadFinished(CHUNK_ID, Some(1)));
    }

    fn confirm_copies(&mut self, index: usize) -> Response {
        self.call_peer(index, Role::User, Request::ConfirmCopies(vec![CHUNK_ID.segment_id()]))
    }

    fn host_group(&mut self, index: usize, group: RingKey, is_voter: bool) {
        let status =
            is_voter.then(|| HostedGroup { voters: vec![self.get_contact(index)], leader: None });
        self.send_input(index, PeerInput::Index(IndexOutput::Hosting { group, status }));
    }

    fn locate_voters(&mut self, index: usize, group: RingKey) -> Option<Answer> {
        match self.call_peer(index, Role::User, Request::Locate(Subject::Voters(group))) {
            Response::Location(location) => location.answer,
            response => panic!("the reply is {response:?}"),
        }
    }

    fn has_exited(&self, index: usize) -> bool {
        self.cores[index].poll_timeout().is_none()
    }
}

#[test]
fn administrative_calls_are_denied_to_users_and_peers() {
    let mut cluster = Cluster::start(3);
    cluster.actions[0].clear();
    for role in [Role::User, Role::Peer] {
        for request in [
            Request::StartScrub,
            Request::GetScrubProgress,
            Request::SetRetiring(true),
            Request::Group(GroupRequest::Reserve(VolumeId(1))),
            Request::Group(GroupRequest::ForceRecovery(RingKey(1))),
        ] {
            assert!(matches!(cluster.call_peer(0, role, request), Response::Denied(_)));
        }
    }
    assert!(cluster.actions[0].is_empty() && !cluster.cores[0].view().local().retiring);
    assert!(matches!(cluster.call_peer(0, Role::Admin, Request::StartScrub), Response::Scrub(_)));
}

#[test]
fn status_has_no_group_key_and_no_volume_id_for_a_user() {
    let mut cluster = Cluster::start(3);
    cluster.store_chunk(0);
    cluster.advance_time(Duration::from_secs(1));
    (0..3).for_each(|index| cluster.host_group(index, RingKey(1), true));
    for (role, expected) in [(Role::Admin, 1), (Role::Peer, 1), (Role::User, 0)] {
        let (mut keys, mut volume_ids) = (Vec::new(), Vec::new());
        for index in 0..3 {
            let response = cluster.call_peer(index, role, Request::GetStatus);
            let Response::Status(status) = response else { panic!("the reply is {response:?}") };
            keys.extend(status.groups.iter().map(|it| it.group));
            let segments = status.segments_at_risk.iter();
            volume_ids.extend(segments.map(|it| it.segment_id.blob_id.volume_id));
        }
        assert_eq!(keys, [RingKey(expected); 3], "{role:?}");
        assert_eq!(volume_ids, [VolumeId(expected.into())], "{role:?}");
    }
}

#[test]
fn copy_is_confirmed_only_while_it_is_durable_intact_and_not_leaving() {
    let mut cluster = Cluster::start(4);
    cluster.cores[0].begin_upload(cluster.now, CHUNK_ID).unwrap();
    assert_eq!(cluster.confirm_copies(0), Response::Copies(vec![0]));
    cluster.send_input(0, PeerInput::UploadFinished(CHUNK_ID, Some(1)));
    assert_eq!(cluster.confirm_copies(0), Response::Copies(vec![1]));
    cluster.send_input(0, PeerInput::ChunkLost(CHUNK_ID));
    assert_eq!(cluster.confirm_copies(0), Response::Copies(vec![0]));

    cluster.store_chunk(1);
    cluster.send_input(1, PeerInput::Leave);
    assert_eq!(cluster.confirm_copies(1), Response::Copies(vec![0]));
    assert_eq!(cluster.cores[1].begin_upload(cluster.now, CHUNK_ID), Err(UploadFailure::Leaving));

    let request = Request::ConfirmCopies(vec![CHUNK_ID.segment_id(); MAX_CONFIRMED_SEGMENTS + 1]);
    assert!(matches!(cluster.call_peer(2, Role::User, request), Response::Failed(_)));
}

#[test]
fn direct_upload_of_a_packed_chunk_fails_if_the_copy_has_stopped_counting_meanwhile() {
    let chunk_id =
        ChunkId { blob_id: BlobId { sequence: BlobId::PACK_MARK, ..CHUNK_ID.blob_id }, index: 0 };
    for (input, expected) in [
        (None, Ok(())),
        (Some(PeerInput::Leave), Err(UploadFailure::Leaving)),
        (Some(PeerInput::DiskChecked(Some("gone".to_owned()))), Err(UploadFailure::Disk)),
    ] {
        let mut cluster = Cluster::start(4);
        cluster.store_chunk(0);
        cluster.cores[0].begin_upload(cluster.now, chunk_id).unwrap();
        input.into_iter().for_each(|input| cluster.send_input(0, input));
        cluster.send_input(0, PeerInput::UploadFinished(chunk_id, Some(1)));
        assert_eq!(cluster.cores[0].confirm_direct_upload(cluster.now, chunk_id), expected);
    }
}

#[test]
fn withdrawn_chunk_is_restored_only_after_its_deletion_has_finished() {
    let mut cluster = Cluster::start(4);
    cluster.store_chunk(0);
    for input in [
        PeerInput::ChunkLost(CHUNK_ID),
        PeerInput::DeleteFinished(CHUNK_ID.segment_id(), CHUNK_ID.bit()),
    ] {
        assert!(!cluster.cores[0].begin_restore(cluster.now, CHUNK_ID));
        cluster.send_input(0, input);
    }
    assert!(cluster.cores[0].begin_restore(cluster.now, CHUNK_ID));
    cluster.send_input(0, PeerInput::RestoreFinished(CHUNK_ID, Some(1)));
    assert_eq!(cluster.confirm_copies(0), Response::Copies(vec![1]));
}

#[test]
fn chunk_that_is_withdrawn_before_its_restore_has_finished_does_not_count() {
    let mut cluster = Cluster::start(4);
    assert!(cluster.cores[0].begin_restore(cluster.now, CHUNK_ID));
    // The store has published the chunk, and a read error has removed it from its inventory again.
    cluster.send_input(0, PeerInput::ChunkLost(CHUNK_ID));
    cluster.send_input(0, PeerInput::RestoreFinished(CHUNK_ID, Some(1)));
    assert_eq!(cluster.confirm_copies(0), Response::Copies(vec![0]));

    cluster.send_input(0, PeerInput::DeleteFinished(CHUNK_ID.segment_id(), CHUNK_ID.bit()));
    assert!(cluster.cores[0].begin_restore(cluster.now, CHUNK_ID));
    cluster.send_input(0, PeerInput::RestoreFinished(CHUNK_ID, Some(1)));
    assert_eq!(cluster.confirm_copies(0), Response::Copies(vec![1]));
}

#[test]
fn swarm_finds_a_guest_voter_until_it_stops_being_one() {
    let (mut cluster, group) = (Cluster::start(60), RingKey(0));
    cluster.host_group(30, group, true);
    for _ in 0..3 {
        cluster.advance_time(Duration::from_secs(9));
        assert_eq!(
            cluster.locate_voters(1, group),
            Some(Answer::Peers(vec![cluster.get_contact(30)]))
        );
    }
    assert_eq!(cluster.locate_voters(20, group), None);
    cluster.host_group(30, group, false);
    cluster.advance_time(Duration::from_secs(11));
    assert_eq!(cluster.locate_voters(1, group), Some(Answer::Peers(Vec::new())));
}

#[test]
fn leaving_peer_waits_for_its_index_handover() {
    let mut cluster = Cluster::start(4);
    let identity = Identity { key_id: PeerId(7), role: Role::Admin, name: "admin".to_owned() };
    let request = Request::Group(GroupRequest::Reserve(VolumeId(1)));
    cluster.send_input(0, PeerInput::Request(RequestToken(1), identity, request));
    cluster.send_input(0, PeerInput::Leave);
    cluster.advance_time(LEAVE_TIMEOUT / 2);
    assert!(!cluster.has_exited(0));
    let is_notice =
        |action: &_| matches!(action, PeerOutput::Index(IndexInput::SetAvailability(_)));
    assert!(cluster.actions[0].last().is_some_and(is_notice));
    cluster.send_input(0, PeerInput::Index(IndexOutput::HandoverComplete));
    cluster.advance_time(Duration::from_millis(300));
    assert!(cluster.has_exited(0));
    assert_eq!(cluster.cores[1].view().count_neighbors(), 2);
}

#[test]
fn peers_that_all_leave_do_not_wait_for_each_other() {
    let mut cluster = Cluster::start(3);
    (0..3).for_each(|index| cluster.store_chunk(index));
    (0..3).for_each(|index| cluster.send_input(index, PeerInput::Leave));
    cluster.advance_time(Duration::from_millis(300));
    assert!((0..3).all(|index| cluster.has_exited(index)));
}

#[test]
fn small_change_in_used_space_is_announced_late_and_a_threshold_at_once() {
    let mut cluster = Cluster::start(3);
    let mut report_usage = |used_bytes, delay_seconds| {
        cluster.advance_time(Duration::from_secs(delay_seconds));
        let address = build_address(0);
        let host = HostState {
            address,
            used_bytes,
            capacity_bytes: 10_000,
            uptime: Default::default(),
            is_link_busy: false,
            is_downlink_busy: false,
        };
        cluster.send_input(0, PeerInput::HostState(host));
        cluster.advance_time(Duration::from_secs(2));
        cluster.cores[1].view().get_peer(PeerId(0)).unwrap().used_bytes
    };
    assert_eq!(report_usage(8450, 0), 8450);
    assert_eq!(report_usage(8490, 0), 8450);
    assert_eq!(report_usage(8490, 30), 8490);
    assert_eq!(report_usage(8510, 0), 8510);
    assert_eq!(report_usage(9890, 0), 9890);
    assert_eq!(report_usage(9900, 0), 9900);
}

#[test]
fn new_address_reaches_the_index_and_the_voter_records_of_neighbors() {
    let (mut cluster, group) = (Cluster::start(3), RingKey(0));
    let identity = Identity { key_id: PeerId(7), role: Role::Admin, name: "admin".to_owned() };
    let request = Request::Group(GroupRequest::Reserve(VolumeId(1)));
    cluster.send_input(0, PeerInput::Request(RequestToken(1), identity, request));
    cluster.host_group(0, group, true);
    let address = SocketAddr::from(([127, 0, 0, 2], 0));
    let (used_bytes, capacity_bytes) = (0, u64::MAX);
    let host = HostState {
        address,
        used_bytes,
        capacity_bytes,
        uptime: Default::default(),
        is_link_busy: false,
        is_downlink_busy: false,
    };
    cluster.send_input(0, PeerInput::HostState(host));
    cluster.advance_time(Duration::from_secs(2));
    let is_notice = |action: &_| matches!(action, PeerOutput::Index(IndexInput::SetAddress(_)));
    assert!(cluster.actions[0].iter().any(is_notice));
    let expected = Answer::Peers(vec![Contact { peer_id: PeerId(0), address }]);
    assert_eq!(cluster.locate_voters(1, group), Some(expected));
}

/// Returns the latest history that the first core has stored.
fn get_history(cluster: &Cluster) -> Option<PeerHistory> {
    cluster.actions[0].iter().rev().find_map(|action| match action {
        PeerOutput::PersistHistory(stored) => Some(stored.history),
        _ => None,
    })
}

#[test]
fn history_has_the_address_at_the_first_neighbor_and_ends_in_a_large_cluster() {
    let expected =
        PeerHistory { first_address: Some(build_address(0)), has_seen_large_cluster: false };
    assert_eq!(get_history(&Cluster::start(9)), Some(expected));
    let mut cluster = Cluster::start(10);
    assert_eq!(get_history(&cluster), Some(expected), "no root group has answered");
    cluster.host_root_group(1);
    cluster.advance_time(Duration::from_secs(40));
    let expected = PeerHistory { first_address: None, has_seen_large_cluster: true };
    assert_eq!(get_history(&cluster), Some(expected));
}

#[test]
fn peer_that_loses_its_index_forgets_that_the_cluster_was_large() {
    let history = PeerHistory { first_address: None, has_seen_large_cluster: true };
    for has_stored_log in [false, true] {
        let mut core = build_core(0, 1, Some(StoredHistory { history, has_stored_log }));
        let is_reset = std::iter::from_fn(|| core.poll_output()).any(|output| {
            matches!(output, PeerOutput::PersistHistory(it) if it == StoredHistory::default())
        });
        assert_eq!(is_reset, has_stored_log);
    }
}

#[test]
fn cancellation_of_a_retirement_is_acknowledged_only_when_it_is_durable() {
    let mut cluster = Cluster::start(3);
    let cancel_retirement = |cluster: &mut Cluster| {
        matches!(
            cluster.call_peer(0, Role::Admin, Request::SetRetiring(false)),
            Response::Retire(_)
        )
    };
    assert!(cancel_retirement(&mut cluster));
    cluster.store_chunk(0);
    cluster.call_peer(0, Role::Admin, Request::SetRetiring(true));
    assert!(!cancel_retirement(&mut cluster));
    for is_retiring in [true, false] {
        cluster.send_input(0, PeerInput::RetiringPersisted(is_retiring));
        assert_eq!(cancel_retirement(&mut cluster), !is_retiring);
    }
}

#[test]
fn first_address_is_not_the_loopback_address_of_a_host_without_one() {
    let mut cluster = Cluster::start(2);
    let addresses = [2, 3].map(|number| SocketAddr::from(([10, 0, 0, number], 0)));
    for address in addresses {
        let host = HostState {
            address,
            used_bytes: 0,
            capacity_bytes: u64::MAX,
            uptime: Default::default(),
            is_link_busy: false,
            is_downlink_busy: false,
        };
        cluster.send_input(0, PeerInput::HostState(host));
        cluster.advance_time(Duration::from_secs(2));
    }
    assert_eq!(get_history(&cluster).unwrap().first_address, Some(addresses[0]));
}
