//! Lookups and index calls on a model of a ring, in virtual time.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_proto::control::{
    Answer, CallError, Holder, Location, Request, Response, Subject, Target,
};
use heronfs_proto::index::{
    IndexError, IndexRequest, IndexResponse, Query, Reply, RequestId, UploadRequest,
};
use heronfs_proto::path::Name;
use heronfs_proto::{BlobId, BootTime, Contact, RingKey, SegmentId, VolumeId};
use heronfs_routing::testing::{DelayedResult, ROUND_TRIP, ScriptedDriver, build_contact};
use heronfs_routing::{
    ConnectionState, Group, IndexCall, Lookup, Procedure, Relay, RelayMode, Router, RoutingError,
};

const TIMEOUT: Duration = Duration::from_secs(30);

/// Each peer knows 20 peers on each side and 8 long links. Silent peers are still in every view.
struct RingModel {
    /// In ring order.
    peers: Vec<Contact>,
    silent: BTreeSet<Contact>,
    /// The keys that have an index group, whose voters are the 9 nearest peers.
    groups: Vec<RingKey>,
    /// The delay of each reply from [`Self::answer_with_relay`].
    round_trip: Duration,
    /// The calls that it has received, from clients and from relays.
    call_count: Cell<usize>,
}

impl RingModel {
    fn new(peer_count: u16) -> Self {
        let mut peers: Vec<_> = (0..peer_count).map(build_contact).collect();
        peers.sort();
        let groups = vec![RingKey::root_group(), RingKey::from_volume_name("data")];
        Self {
            peers,
            silent: BTreeSet::new(),
            groups,
            round_trip: ROUND_TRIP,
            call_count: Cell::new(0),
        }
    }

    fn create_router(&self) -> Router {
        Router::new((0..5).map(|index| build_contact(index).address).collect())
    }

    fn list_around(
        &self,
        index: usize,
        offsets: impl Iterator<Item = isize>,
        key: RingKey,
    ) -> Vec<Contact> {
        let wrap = |offset: isize| {
            (index as isize + offset).rem_euclid(self.peers.len() as isize) as usize
        };
        let mut peers: Vec<_> = offsets.map(|offset| self.peers[wrap(offset)]).collect();
        peers.sort_by_key(|peer| peer.peer_id.ring_key().distance_to(key));
        peers.dedup();
        peers
    }

    fn list_swarm(&self, key: RingKey) -> Vec<Contact> {
        self.list_around(
            self.peers.partition_point(|peer| peer.peer_id.ring_key() < key),
            -10..10,
            key,
        )
    }

    fn list_voters(&self, key: RingKey) -> Vec<Contact> {
        self.list_swarm(key)
            .into_iter()
            .take(if self.groups.contains(&key) { 9 } else { 0 })
            .collect()
    }

    /// Answers like a peer that has no room for a relay.
    fn answer_call(
        &self,
        target: Target,
        request: &Request,
    ) -> Option<Result<Response, CallError>> {
        let responder = build_contact(target.address.port());
        let response = match request {
            _ if self.silent.contains(&responder) => return None,
            Request::Locate(subject) | Request::Resolve(subject) | Request::Forward(subject) => {
                Response::Location(self.locate_subject(responder, *subject))
            }
            Request::Index { group, .. } if !self.list_voters(*group).contains(&responder) => {
                Response::Index(IndexError::NotVoter.into())
            }
            Request::Index {
                request: IndexRequest::Query { query: Query::GetVolume(name), .. },
                ..
            } if !self.groups.contains(&RingKey::from_volume_name(name.as_str())) => {
                Response::Index(IndexError::NoSuchVolume(name.clone()).into())
            }
            _ => Response::Index(IndexResponse {
                sequence: 1,
                result: Ok(Reply::Done),
                epochs: None,
                feature_level: None,
            }),
        };
        Some(Ok(response))
    }

    /// Answers like a peer that relays. `relays` has the results of those for the same subject.
    fn answer_with_relay(
        &self,
        relays: &mut BTreeMap<(Contact, RelayMode), (Location, Duration)>,
        target: Target,
        request: &Request,
    ) -> Option<DelayedResult> {
        self.call_count.update(|count| count + 1);
        let result = self.answer_call(target, request)?;
        let (subject, mode) = match *request {
            Request::Resolve(subject) => (subject, RelayMode::Branching),
            Request::Forward(subject) => (subject, RelayMode::SinglePath),
            _ => return Some((self.round_trip, result)),
        };
        let location = match result {
            Ok(Response::Location(location)) if location.answer.is_none() => location,
            result => return Some((self.round_trip, result)),
        };
        let relay_key = (location.responder, mode);
        if !relays.contains_key(&relay_key) {
            let router = Router::new(Vec::new());
            let relay = Relay::new(BootTime::ZERO, &router, subject, mode, location);
            let outcome =
                run_with_delays(&mut ScriptedDriver::default(), relay, |target, request| {
                    self.answer_with_relay(relays, target, request)
                });
            relays.insert(relay_key, outcome);
        }
        let (location, duration) = relays[&relay_key].clone();
        Some((self.round_trip + duration, Ok(Response::Location(location))))
    }

    fn locate_subject(&self, responder: Contact, subject: Subject) -> Location {
        let (key, index) = (subject.ring_key(), self.peers.binary_search(&responder).unwrap());
        let long_links = [-1500, -500, -170, -60, 60, 170, 500, 1500];
        let mut nearest = self.list_around(index, (-20..=20).chain(long_links), key);
        nearest.truncate(8);
        let swarm = self.list_swarm(key);
        let answer = swarm.contains(&responder).then(|| match subject {
            Subject::Voters(_) => Answer::Peers(self.list_voters(key)),
            Subject::Holders(_) => {
                let (contact, zone) = (swarm[0], String::new());
                Answer::Holders(vec![Holder { contact, zone, held: 1 }])
            }
            _ => Answer::Peers(swarm),
        });
        Location {
            responder,
            nearest,
            answer,
            zones: Vec::new(),
            tiers: Vec::new(),
            busy_ids: Vec::new(),
            extra_positions: Default::default(),
        }
    }

    fn call_index(
        &self,
        driver: &mut ScriptedDriver,
        router: &Router,
        volume: &str,
        request: IndexRequest,
    ) -> (Result<IndexResponse, RoutingError>, Duration) {
        let (started_at, group) = (driver.now, Group::Volume(volume.parse().unwrap()));
        let call = IndexCall::new(started_at, router, group, request, TIMEOUT);
        let outcome =
            driver.run_procedure(call, |_, target, request| self.answer_call(target, request));
        (outcome, driver.now - started_at)
    }
}

/// Returns the outcome of `procedure` and its duration.
fn run_with_delays<P: Procedure>(
    driver: &mut ScriptedDriver,
    mut procedure: P,
    mut answer: impl FnMut(Target, &Request) -> Option<DelayedResult>,
) -> (P::Outcome, Duration) {
    let started_at = driver.now;
    loop {
        let answer = |_, target, request: &Request| answer(target, request);
        if let Some(outcome) = driver.run_step_with_delays(&mut procedure, answer) {
            return (outcome, driver.now - started_at);
        }
    }
}

fn build_query() -> IndexRequest {
    IndexRequest::from_query(Query::GetSequence)
}

fn build_write() -> IndexRequest {
    IndexRequest::Upload(UploadRequest::Abandon(Vec::new()))
}

#[test]
fn cold_lookups_among_4000_peers_of_which_a_fifth_are_silent_take_few_round_trips() {
    let mut ring = RingModel::new(4000);
    ring.silent = (0..4000).step_by(5).map(build_contact).collect();
    let (mut durations, mut driver) = (Vec::new(), ScriptedDriver::default());
    for key_index in 0..1000u32 {
        let (key, started_at) = (RingKey::from_parts(&[&key_index.to_be_bytes()]), driver.now);
        let lookup = Lookup::new(started_at, &ring.create_router(), Subject::Swarm(key), TIMEOUT);
        let mut relays = BTreeMap::new();
        let (answer, duration) = run_with_delays(&mut driver, lookup, |target, request| {
            ring.answer_with_relay(&mut relays, target, request)
        });
        assert_eq!(answer, Ok(Answer::Peers(ring.list_swarm(key))));
        durations.push(duration);
    }
    durations.sort();
    println!(
        "p50 {:?}, p99 {:?}, max {:?}, {} calls",
        durations[499],
        durations[989],
        durations[999],
        driver.calls.len()
    );
    assert!(durations[499] <= 6 * ROUND_TRIP && durations[999] <= 60 * ROUND_TRIP);
    assert!(driver.calls.len() < 30 * durations.len());
}

#[test]
fn relayed_lookups_contact_only_two_seeds_and_survive_peers_that_do_not_relay() {
    let (ring, mut driver) = (RingModel::new(4000), ScriptedDriver::default());
    let router = ring.create_router();
    for key in (0..100_u32).map(|index| RingKey::from_parts(&[&index.to_be_bytes()])) {
        let lookup = Lookup::new(driver.now, &router, Subject::Swarm(key), TIMEOUT);
        let mut relays = BTreeMap::new();
        let (answer, _) = run_with_delays(&mut driver, lookup, |target, request| {
            ring.answer_with_relay(&mut relays, target, request)
        });
        assert_eq!(answer, Ok(Answer::Peers(ring.list_swarm(key))));
    }
    assert!(driver.calls.iter().all(|(target, _)| target.address.port() < 2));

    let lookup = Lookup::new(driver.now, &router, Subject::Swarm(RingKey(7)), TIMEOUT);
    let answer =
        driver.run_procedure(lookup, |_, target, request| ring.answer_call(target, request));
    assert_eq!(answer, Ok(Answer::Peers(ring.list_swarm(RingKey(7)))));
}

#[test]
fn calls_of_a_relayed_lookup_stay_bounded_when_every_hedge_is_due() {
    let mut ring = RingModel::new(4000);
    for (round_trip, max_mean_call_count) in [(ROUND_TRIP, 15), (20 * ROUND_TRIP, 60)] {
        ring.round_trip = round_trip;
        for key in (0..100_u32).map(|index| RingKey::from_parts(&[&index.to_be_bytes()])) {
            let request = Request::Resolve(Subject::Swarm(key));
            ring.answer_with_relay(&mut BTreeMap::new(), build_contact(0).into(), &request);
        }
        let mean_call_count = ring.call_count.take() / 100;
        println!("{mean_call_count} calls at a round trip of {round_trip:?}");
        assert!(mean_call_count <= max_mean_call_count);
    }
}

#[test]
fn lookup_outlasts_an_outage_of_every_seed() {
    let (ring, mut driver) = (RingModel::new(100), ScriptedDriver::default());
    let recovery = BootTime::ZERO + Duration::from_secs(10);
    let lookup =
        Lookup::new(driver.now, &ring.create_router(), Subject::Swarm(RingKey(7)), TIMEOUT);
    let outcome =
        driver.run_procedure(lookup, |now, target, request| match target.address.port() {
            _ if now >= recovery => ring.answer_call(target, request),
            0 => Some(Err(CallError::Unreachable("refused".to_owned()))),
            _ => None,
        });
    assert!(outcome.is_ok() && driver.now - recovery < Duration::from_secs(1));
    assert!(driver.calls.len() < 100, "{} calls", driver.calls.len());
}

#[test]
fn denial_of_a_lookup_is_final_only_if_no_peer_answers() {
    let ring = RingModel::new(100);
    for denial_count in [1, usize::MAX] {
        let (mut driver, mut call_count) = (ScriptedDriver::default(), 0);
        let subject = Subject::Voters(RingKey::root_group());
        let lookup = Lookup::new(driver.now, &ring.create_router(), subject, TIMEOUT);
        let outcome = driver.run_procedure(lookup, |_, target, request| {
            call_count += 1;
            match call_count <= denial_count {
                true => Some(Ok(Response::Denied("denied".to_owned()))),
                false => ring.answer_call(target, request),
            }
        });
        assert_eq!(outcome.is_ok(), denial_count == 1, "{outcome:?}");
        assert!(driver.now - BootTime::ZERO < Duration::from_millis(500));
    }
}

#[test]
fn rejection_by_one_seed_in_an_outage_is_not_final() {
    let ring = RingModel::new(100);
    for outage in [TIMEOUT / 2, 2 * TIMEOUT] {
        let mut driver = ScriptedDriver::default();
        let call =
            IndexCall::new(driver.now, &ring.create_router(), Group::Root, build_query(), TIMEOUT);
        let outcome =
            driver.run_procedure(call, |now, target, request| match target.address.port() {
                0 => Some(Err(CallError::Rejected("unknown issuer".to_owned()))),
                _ if now - BootTime::ZERO < outage => {
                    Some(Err(CallError::Unreachable("off".to_owned())))
                }
                _ => ring.answer_call(target, request),
            });
        match outcome {
            Err(RoutingError::Unavailable { cause, .. }) if outage > TIMEOUT => {
                assert!(cause.contains("unknown issuer"), "{cause}")
            }
            outcome => assert!(outcome.is_ok() && outage < TIMEOUT, "{outcome:?}"),
        }
    }
}

#[test]
fn rejection_is_final_at_once_unless_another_seed_accepts() {
    let ring = RingModel::new(100);
    for accepting_seed in [None, Some(4)] {
        let mut driver = ScriptedDriver::default();
        let call =
            IndexCall::new(driver.now, &ring.create_router(), Group::Root, build_query(), TIMEOUT);
        let outcome =
            driver.run_procedure(call, |_, target, request| match target.address.port() {
                0 => None,
                port if target.peer_id.is_some() || Some(port) == accepting_seed => {
                    ring.answer_call(target, request)
                }
                _ => Some(Err(CallError::Rejected("unknown issuer".to_owned()))),
            });
        assert_eq!(matches!(outcome, Err(RoutingError::Rejected(_))), accepting_seed.is_none());
        assert_eq!(outcome.is_ok(), accepting_seed.is_some());
        assert!(driver.now - BootTime::ZERO < Duration::from_millis(500));
    }
}

#[test]
fn warm_call_takes_one_round_trip_and_a_silent_leader_delays_only_one_call() {
    let (mut ring, mut driver) = (RingModel::new(400), ScriptedDriver::default());
    let router = ring.create_router();
    ring.call_index(&mut driver, &router, "data", build_query()).0.unwrap();
    let call_count = driver.calls.len();
    assert_eq!(ring.call_index(&mut driver, &router, "data", build_query()).1, ROUND_TRIP);
    assert_eq!(driver.calls.len(), call_count + 1);

    ring.silent.insert(ring.list_voters(RingKey::from_volume_name("data"))[0]);
    let (outcome, duration) = ring.call_index(&mut driver, &router, "data", build_query());
    assert!(outcome.is_ok() && duration <= 12 * ROUND_TRIP, "{outcome:?} after {duration:?}");
    assert_eq!(ring.call_index(&mut driver, &router, "data", build_query()).1, ROUND_TRIP);
}

#[test]
fn call_finds_the_group_after_all_cached_voters_were_replaced() {
    for are_silent in [false, true] {
        let (mut ring, mut driver) = (RingModel::new(400), ScriptedDriver::default());
        let (router, key) = (ring.create_router(), RingKey::from_volume_name("data"));
        let former_voters = ring.list_swarm(RingKey(!key.0))[..9].to_vec();
        ring.silent.extend(former_voters.iter().filter(|_| are_silent));
        router.set_voters(driver.now, key, former_voters);
        let (outcome, duration) = ring.call_index(&mut driver, &router, "data", build_write());
        assert!(
            outcome.is_ok() && duration < Duration::from_millis(250),
            "{outcome:?} after {duration:?}"
        );
    }
}

#[test]
fn volume_is_not_found_only_if_the_root_group_says_so() {
    let (mut ring, mut driver) = (RingModel::new(400), ScriptedDriver::default());
    let name: Name = "missing".parse().unwrap();
    let (outcome, duration) =
        ring.call_index(&mut driver, &ring.create_router(), "missing", build_write());
    assert_eq!(outcome, Err(RoutingError::VolumeNotFound(name)));
    assert!(duration < 30 * ROUND_TRIP);

    ring.silent.extend(ring.list_voters(RingKey::root_group()));
    let (outcome, duration) =
        ring.call_index(&mut driver, &ring.create_router(), "missing", build_write());
    assert!(matches!(outcome, Err(RoutingError::Unavailable { may_be_delivered: false, .. })));
    assert_eq!(duration, TIMEOUT);
    assert!(ring.call_index(&mut driver, &ring.create_router(), "data", build_query()).0.is_ok());
}

#[test]
fn write_to_a_deleted_volume_ends_although_the_root_group_answers_before_a_former_voter() {
    let (ring, mut driver) = (RingModel::new(400), ScriptedDriver::default());
    let name: Name = "deleted".parse().unwrap();
    let key = RingKey::from_volume_name(name.as_str());
    let existing_ring =
        RingModel { groups: vec![key, RingKey::root_group()], ..RingModel::new(400) };
    let group = Group::Volume(name.clone());
    let call = IndexCall::new(driver.now, &ring.create_router(), group, build_write(), TIMEOUT);
    let (outcome, _) = run_with_delays(&mut driver, call, |target, request| match request {
        Request::Index { group, .. } if *group == key => {
            Some((4 * ROUND_TRIP, ring.answer_call(target, request)?))
        }
        Request::Index { .. } => Some((ROUND_TRIP, ring.answer_call(target, request)?)),
        // Lookups still find the former voters.
        _ => Some((ROUND_TRIP, existing_ring.answer_call(target, request)?)),
    });
    assert_eq!(outcome, Err(RoutingError::VolumeNotFound(name)));
}

#[test]
fn timeout_says_whether_a_voter_may_have_the_request() {
    let ring = RingModel::new(40);
    let reply_with = |error: IndexError| Some(Ok(Response::Index(error.into())));
    let cases = [
        (Some(Err(CallError::Unreachable("refused".to_owned()))), false),
        (reply_with(IndexError::Refused("no leader".to_owned())), false),
        (reply_with(IndexError::Unavailable("deposed".to_owned())), true),
        (Some(Err(CallError::Lost("reset".to_owned()))), true),
        (None, true),
    ];
    for (result, expected) in cases {
        let mut driver = ScriptedDriver::default();
        let call =
            IndexCall::new(driver.now, &ring.create_router(), Group::Root, build_write(), TIMEOUT);
        let outcome = driver.run_procedure(call, |_, target, request| match request {
            Request::Index { .. } => result.clone(),
            _ => ring.answer_call(target, request),
        });
        let Err(RoutingError::Unavailable { may_be_delivered, .. }) = outcome else {
            panic!("{outcome:?}")
        };
        assert_eq!(may_be_delivered, expected, "{result:?}");
        assert!(driver.calls.len() < 1000, "{} calls for {result:?}", driver.calls.len());
    }
}

/// Returns the router of a new process, whose first queries a seed relays.
fn create_client_router(ring: &RingModel, rotation: usize) -> Router {
    let router = Router::with_rotation(ring.create_router().list_seeds(), rotation);
    router.enable_query_relay();
    router
}

/// Runs a query of the root group on peers whose hosts accept every connection. The peers that are
/// not silent answer after `delay`. Returns the duration.
fn run_relayed_query(
    ring: &RingModel,
    driver: &mut ScriptedDriver,
    router: &Router,
    delay: Duration,
) -> Duration {
    let call = IndexCall::new(driver.now, router, Group::Root, build_query(), TIMEOUT);
    let (outcome, duration) = run_with_delays(driver, call, |target, request| {
        router.set_connection_state(target.address, ConnectionState::Accepted);
        let result = match (request, ring.answer_call(target, request)?) {
            (Request::RelayQuery(query), Ok(Response::Index(response))) => {
                Ok(Response::Relayed { response, voters: ring.list_voters(query.group) })
            }
            (_, result) => result,
        };
        Some((delay, result))
    });
    assert_eq!(outcome.unwrap().result, Ok(Reply::Done));
    duration
}

fn count_connections(calls: &[(Target, Request)]) -> usize {
    BTreeSet::from_iter(calls.iter().map(|(target, _)| target.address)).len()
}

#[test]
fn new_client_needs_one_connection_and_at_most_three_if_every_peer_is_slow() {
    let ring = RingModel::new(400);
    for (delay, expected_count) in [(ROUND_TRIP, 1), (Duration::from_millis(1500), 3)] {
        let (router, mut driver) = (create_client_router(&ring, 3), ScriptedDriver::default());
        run_relayed_query(&ring, &mut driver, &router, delay);
        let lookup = Lookup::new(driver.now, &router, Subject::Swarm(RingKey(7)), TIMEOUT);
        let (answer, _) = run_with_delays(&mut driver, lookup, |target, request| {
            router.set_connection_state(target.address, ConnectionState::Accepted);
            Some((delay, ring.answer_with_relay(&mut BTreeMap::new(), target, request)?.1))
        });
        assert!(answer.is_ok());
        assert_eq!(count_connections(&driver.calls), expected_count);
    }
}

#[test]
fn relayed_query_with_a_short_timeout_fails_with_the_reason_of_a_voter() {
    let (ring, mut driver) = (RingModel::new(400), ScriptedDriver::default());
    let (router, timeout) = (create_client_router(&ring, 3), Duration::from_secs(2));
    let call = IndexCall::new(driver.now, &router, Group::Root, build_query(), timeout);
    let (outcome, _) = run_with_delays(&mut driver, call, |target, request| {
        router.set_connection_state(target.address, ConnectionState::Accepted);
        let (delay, response) = match request {
            Request::RelayQuery(query) => (query.timeout, Response::Failed(String::new())),
            Request::Index { .. } => {
                (Duration::ZERO, Response::Index(IndexError::Unavailable("conflict".into()).into()))
            }
            _ => return ring.answer_with_relay(&mut BTreeMap::new(), target, request),
        };
        Some((delay + ROUND_TRIP, Ok(response)))
    });
    let error = outcome.unwrap_err().to_string();
    assert!(error.contains("conflict"), "{error}");
}

#[test]
fn host_peer_relays_first_and_its_loss_delays_one_query() {
    let (mut ring, mut driver) = (RingModel::new(400), ScriptedDriver::default());
    let (router, host_peer) = (create_client_router(&ring, 1), build_contact(77));
    router.set_host_peer(host_peer.address);
    for _ in 0..3 {
        run_relayed_query(&ring, &mut driver, &router, ROUND_TRIP);
    }
    assert!(driver.calls.iter().all(|(target, _)| target.address == host_peer.address));

    ring.silent.extend((0..5).map(build_contact).chain([host_peer]));
    assert_eq!(run_relayed_query(&ring, &mut driver, &router, ROUND_TRIP), 21 * ROUND_TRIP);
    assert_eq!(run_relayed_query(&ring, &mut driver, &router, ROUND_TRIP), ROUND_TRIP);
}

#[test]
fn renewals_of_long_running_clients_are_spread_evenly_over_the_followers() {
    let (ring, mut driver) = (RingModel::new(400), ScriptedDriver::default());
    let mut client_counts = BTreeMap::<Target, usize>::new();
    for rotation in 0..80 {
        let router = create_client_router(&ring, rotation);
        for _ in 0..40 {
            driver.now += Duration::from_secs(4);
            run_relayed_query(&ring, &mut driver, &router, ROUND_TRIP);
        }
        *client_counts.entry(driver.calls.last().unwrap().0).or_default() += 1;
    }
    let followers = ring.list_voters(RingKey::root_group()).into_iter().skip(1);
    assert_eq!(client_counts, followers.map(|voter| (voter.into(), 10)).collect());
}

#[test]
fn one_live_seed_among_100_that_are_off_is_found_within_two_seconds() {
    let (mut ring, mut driver) = (RingModel::new(400), ScriptedDriver::default());
    ring.silent = (0..99).map(build_contact).collect();
    let router = Router::new((0..100).map(|index| build_contact(index).address).collect());
    let (outcome, duration) = ring.call_index(&mut driver, &router, "data", build_query());
    assert!(outcome.is_ok() && duration < Duration::from_secs(2), "{outcome:?} after {duration:?}");
}

#[test]
fn voters_that_are_off_do_not_exhaust_the_retry_budget() {
    let (mut ring, mut driver) = (RingModel::new(400), ScriptedDriver::default());
    let (router, key) = (ring.create_router(), RingKey::from_volume_name("data"));
    let voters = ring.list_voters(key);
    router.set_voters(driver.now, key, voters.clone());
    ring.call_index(&mut driver, &router, "data", build_query()).0.unwrap();
    ring.silent.extend((0..5).map(build_contact).chain(voters[1..5].iter().copied()));
    let (outcome, duration) = ring.call_index(&mut driver, &router, "data", build_query());
    assert!(
        outcome.is_ok() && duration < Duration::from_millis(250),
        "{outcome:?} after {duration:?}"
    );
}

/// Answers like the first seed if it has no neighbor, and like `ring`, but slowly, for any other peer.
fn answer_with_isolated_seed(ring: &RingModel, target: Target, request: &Request) -> DelayedResult {
    let responder = build_contact(0);
    if target.address != responder.address {
        let (_, result) = ring.answer_with_relay(&mut BTreeMap::new(), target, request).unwrap();
        return (Duration::from_millis(400), result);
    }
    let peers = match request {
        Request::Locate(Subject::Voters(_)) | Request::Resolve(Subject::Voters(_)) => Vec::new(),
        Request::Locate(_) | Request::Resolve(_) => vec![responder],
        _ => return (ROUND_TRIP, Ok(Response::Failed("no voter was found".to_owned()))),
    };
    let location = Location {
        responder,
        nearest: vec![responder],
        answer: Some(Answer::Peers(peers)),
        zones: Vec::new(),
        tiers: Vec::new(),
        busy_ids: Vec::new(),
        extra_positions: Default::default(),
    };
    (ROUND_TRIP, Ok(Response::Location(location)))
}

#[test]
fn seed_outside_the_ring_fails_neither_an_index_call_nor_a_placement() {
    let (mut ring, mut driver) = (RingModel::new(400), ScriptedDriver::default());
    ring.peers.retain(|peer| *peer != build_contact(0));
    let answer =
        |target, request: &Request| Some(answer_with_isolated_seed(&ring, target, request));
    for request in [build_query(), build_write()] {
        let router = create_client_router(&ring, 0);
        let call = IndexCall::new(driver.now, &router, Group::Root, request, TIMEOUT);
        assert_eq!(run_with_delays(&mut driver, call, answer).0.unwrap().result, Ok(Reply::Done));
    }
    let (router, key) = (create_client_router(&ring, 0), RingKey(7));
    let lookup = Lookup::new(driver.now, &router, Subject::Swarm(key), TIMEOUT);
    let (outcome, _) = run_with_delays(&mut driver, lookup, answer);
    assert_eq!(outcome, Ok(Answer::Peers(ring.list_swarm(key))));
}

/// Returns the two parts of a split ring. The seed at index 0 is in the first, and the others are not.
fn split_ring() -> [RingModel; 2] {
    [true, false].map(|is_first| {
        let mut ring = RingModel::new(400);
        ring.peers.retain(|peer| matches!(peer.address.port(), 0 | 200..) == is_first);
        ring
    })
}

#[test]
fn lookup_in_a_split_ring_asks_the_seeds_of_the_other_part() {
    let ([mut first, second], mut driver) = (split_ring(), ScriptedDriver::default());
    first.groups.clear();
    let (router, key) = (first.create_router(), RingKey::root_group());
    router.record_reply(driver.now, build_contact(0).into());
    for answer_count in [3, 1] {
        let lookup = Lookup::with_answer_count(
            driver.now,
            &router,
            Subject::Voters(key),
            TIMEOUT,
            answer_count,
        );
        let (outcome, _) = run_with_delays(&mut driver, lookup, |target, request| {
            let is_first = first.peers.contains(&build_contact(target.address.port()));
            let ring = if is_first { &first } else { &second };
            ring.answer_with_relay(&mut BTreeMap::new(), target, request)
        });
        assert_eq!(outcome, Ok(Answer::Peers(second.list_voters(key))));
    }
}

#[test]
#[should_panic(expected = "no seed leads to the other part")]
fn lookup_finds_holders_in_a_part_of_a_split_ring_without_a_seed() {
    let ([first, second], mut driver) = (split_ring(), ScriptedDriver::default());
    let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 0 };
    let segment_id = SegmentId { blob_id, index: 0 };
    let router = Router::new(vec![build_contact(0).address]);
    let lookup = Lookup::for_holders(driver.now, &router, segment_id, TIMEOUT, 4);
    let (outcome, _) = run_with_delays(&mut driver, lookup, |target, request| {
        let is_first = first.peers.contains(&build_contact(target.address.port()));
        let ring = if is_first { &first } else { &second };
        ring.answer_with_relay(&mut BTreeMap::new(), target, request)
    });
    let Ok(Answer::Holders(holders)) = outcome else { panic!("{outcome:?} has no holders") };
    let expected = second.list_swarm(segment_id.ring_key())[0];
    assert!(holders.iter().any(|it| it.contact == expected), "no seed leads to the other part");
}

#[test]
fn repeated_lookup_merges_the_holders_of_both_parts_of_a_split_ring() {
    let ([first, second], mut driver) = (split_ring(), ScriptedDriver::default());
    let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 0 };
    let segment_id = SegmentId { blob_id, index: 0 };
    let expected = [&first, &second].map(|ring| ring.list_swarm(segment_id.ring_key())[0]);
    for (retry_count, holder_count) in [(1, 1), (4, 2)] {
        let router = first.create_router();
        router.record_reply(driver.now, build_contact(0).into());
        let lookup = Lookup::for_holders(driver.now, &router, segment_id, TIMEOUT, retry_count);
        let (outcome, _) = run_with_delays(&mut driver, lookup, |target, request| {
            let is_first = first.peers.contains(&build_contact(target.address.port()));
            let ring = if is_first { &first } else { &second };
            ring.answer_with_relay(&mut BTreeMap::new(), target, request)
        });
        let Ok(Answer::Holders(holders)) = outcome else { panic!("{outcome:?} has no holders") };
        assert_eq!(Vec::from_iter(holders.iter().map(|it| it.contact)), expected[..holder_count]);
    }
}

#[test]
fn index_call_leaves_the_part_of_a_split_ring_whose_voters_have_no_quorum() {
    let ([first, second], mut driver) = (split_ring(), ScriptedDriver::default());
    let router = first.create_router();
    router.record_reply(driver.now, build_contact(0).into());
    router.set_voters(driver.now, RingKey::root_group(), first.list_voters(RingKey::root_group()));
    let call = IndexCall::new(driver.now, &router, Group::Root, build_query(), TIMEOUT);
    let (outcome, _) = run_with_delays(&mut driver, call, |target, request| {
        match (first.peers.contains(&build_contact(target.address.port())), request) {
            (true, Request::Index { .. }) => {
                let error = IndexError::Unavailable("no leader".to_owned());
                Some((ROUND_TRIP, Ok(Response::Index(error.into()))))
            }
            (true, _) => first.answer_with_relay(&mut BTreeMap::new(), target, request),
            (false, _) => second.answer_with_relay(&mut BTreeMap::new(), target, request),
        }
    });
    assert_eq!(outcome.unwrap().result, Ok(Reply::Done));
}

#[test]
fn index_call_with_a_short_timeout_gets_past_four_voters_without_a_leader() {
    let (ring, mut driver) = (RingModel::new(20), ScriptedDriver::default());
    let (router, voters) = (ring.create_router(), ring.list_voters(RingKey::root_group()));
    router.set_voters(driver.now, RingKey::root_group(), voters.clone());
    let mut minority = BTreeSet::new();
    voters.iter().for_each(|&voter| router.record_reply(driver.now, voter.into()));
    let call = IndexCall::new(driver.now, &router, Group::Root, build_query(), TIMEOUT / 6);
    // The first four voters that it asks hold the request for as long as those of a minority do.
    let (outcome, _) = run_with_delays(&mut driver, call, |target, request| match request {
        Request::Index { .. } if minority.len() < 4 || minority.contains(&target) => {
            let delay = Duration::from_millis(if minority.is_empty() { 5000 } else { 250 });
            minority.insert(target);
            let error = IndexError::Unavailable("no leader".to_owned());
            Some((delay, Ok(Response::Index(error.into()))))
        }
        _ => ring.answer_with_relay(&mut BTreeMap::new(), target, request),
    });
    outcome.expect("the minority has held a call for its whole timeout");
}

/// Returns the error of `request`, whose first delivery was in flight when the credential was revoked.
fn call_across_revocation(request: IndexRequest) -> RoutingError {
    let (ring, mut driver) = (RingModel::new(20), ScriptedDriver::default());
    let (router, key) = (ring.create_router(), RingKey::root_group());
    router.set_voters(driver.now, key, ring.list_voters(key));
    let call = IndexCall::new(driver.now, &router, Group::Root, request, TIMEOUT);
    let mut errors = [CallError::Lost("reset".to_owned())].into_iter();
    let outcome = driver.run_procedure(call, |_, _, _| {
        Some(Err(errors.next().unwrap_or(CallError::Rejected("revoked".to_owned()))))
    });
    outcome.unwrap_err()
}

#[test]
fn index_call_fails_at_once_if_its_known_voters_reject_the_credential() {
    let error = call_across_revocation(IndexRequest::Upload(UploadRequest::KeepAlive(Vec::new())));
    assert!(matches!(error, RoutingError::Rejected(_)), "{error}");
}

#[test]
fn mutation_that_was_in_flight_at_a_revocation_is_not_reported_as_rejected() {
    let request_id = RequestId { sequence: 1, nonce: 1 };
    let error = call_across_revocation(IndexRequest::Mutate { request_id, mutations: Vec::new() });
    assert!(matches!(error, RoutingError::Unavailable { may_be_delivered: true, .. }), "{error}");
}
