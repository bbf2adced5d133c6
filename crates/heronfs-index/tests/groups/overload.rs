//! Open-loop load from real routers, index calls and call windows on a real group.
//!
//! Each voter takes one request from its connections in each [`SERVICE_INTERVAL`], so a duplicate,
//! refused or expired request costs as much as a useful one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use heronfs_index::IndexInput;
use heronfs_net::CallWindows;
use heronfs_proto::control::{Answer, Location, Request, Response};
use heronfs_proto::index::{Consistency, IndexError};
use heronfs_proto::{BootTime, Role};
use heronfs_routing::{CallId, ConnectionState, IndexCall, Output, Procedure, Router};
use rand::RngExt;

use crate::cluster::{Cluster, milliseconds, seconds};
use crate::operations::{build_identity, build_stat};

const SERVICE_INTERVAL: Duration = milliseconds(5);
const CLIENT_COUNT: usize = 24;
/// The requests that the 8 followers answer in one [`SERVICE_INTERVAL`].
const CAPACITY_PER_INTERVAL: usize = 8;
const INTERVALS_PER_SECOND: usize = 200;
const NORMAL_LATENCY: Duration = milliseconds(50);

struct Operation {
    call: IndexCall,
    client_index: usize,
    started_at: BootTime,
    tokens: BTreeMap<CallId, u64>,
}

#[derive(Clone, Copy)]
struct Call {
    operation_id: u64,
    call_id: CallId,
    client_index: usize,
    peer: usize,
}

struct LoadModel {
    cluster: Cluster,
    timeout: Duration,
    routers: Vec<Router>,
    /// By client and peer.
    windows: BTreeMap<(usize, usize), CallWindows>,
    /// For each peer, the requests in its sockets, with their tokens.
    unread_requests: Vec<VecDeque<(u64, Request)>>,
    operations: BTreeMap<u64, Operation>,
    /// By token.
    calls: BTreeMap<u64, Call>,
    timers: BTreeSet<(BootTime, u64)>,
    /// Of the successful operations since the last [`Self::run_second`].
    latencies: Vec<Duration>,
    failure_count: usize,
}

impl LoadModel {
    /// Returns a model whose clients have run at a quarter of the capacity.
    fn new(seed: u64, timeout: Duration) -> Self {
        let cluster = Cluster::with_group(seed, 9);
        let voters = cluster.peers[0].hosting.clone().unwrap().voters;
        let create_router = |index| {
            let seeds = voters.iter().map(|voter| voter.address).collect();
            Router::with_rotation(seeds, seed as usize * CLIENT_COUNT + index)
        };
        let mut model = Self {
            cluster,
            timeout,
            routers: (0..CLIENT_COUNT).map(create_router).collect(),
            windows: BTreeMap::new(),
            unread_requests: vec![VecDeque::new(); 9],
            operations: BTreeMap::new(),
            calls: BTreeMap::new(),
            timers: BTreeSet::new(),
            latencies: Vec::new(),
            failure_count: 0,
        };
        for _ in 0..4 {
            model.run_second(CAPACITY_PER_INTERVAL / 4);
        }
        model
    }

    /// Starts `arrival_count` operations in each interval, and returns the sorted latencies.
    fn run_second(&mut self, arrival_count: usize) -> Vec<Duration> {
        for _ in 0..INTERVALS_PER_SECOND {
            (0..arrival_count).for_each(|_| self.start_operation());
            self.cluster.list_running().into_iter().for_each(|peer| self.serve_request(peer));
            self.cluster.run_for(SERVICE_INTERVAL);
            for (token, response) in std::mem::take(&mut self.cluster.replies) {
                self.deliver_response(token, response);
            }
            let later_timers = self.timers.split_off(&(self.cluster.now, u64::MAX));
            for (_, operation_id) in std::mem::replace(&mut self.timers, later_timers) {
                self.update_operation(operation_id, IndexCall::handle_timeout);
            }
        }
        self.latencies.sort();
        std::mem::take(&mut self.latencies)
    }

    fn start_operation(&mut self) {
        let client_index = self.cluster.random.random_range(0..CLIENT_COUNT);
        let (started_at, group) = (self.cluster.now, self.cluster.volume_id.into());
        let request = build_stat("missing", Consistency::Linearizable);
        let call =
            IndexCall::new(started_at, &self.routers[client_index], group, request, self.timeout);
        let operation_id = self.cluster.generate_number();
        let operation = Operation { call, client_index, started_at, tokens: BTreeMap::new() };
        self.operations.insert(operation_id, operation);
        self.update_operation(operation_id, |_, _| {});
    }

    fn serve_request(&mut self, peer: usize) {
        match self.unread_requests[peer].pop_front() {
            Some((token, Request::Index { group, request, .. })) => {
                let identity = build_identity(Role::Admin);
                self.cluster.inject(peer, IndexInput::Request { token, identity, group, request });
            }
            Some((token, _)) => {
                let peer = &self.cluster.peers[peer];
                let answer = peer.hosting.clone().map(|hosting| Answer::Peers(hosting.voters));
                let location = Location {
                    responder: peer.contact,
                    nearest: Vec::new(),
                    answer,
                    zones: Vec::new(),
                    tiers: Vec::new(),
                    busy_ids: Vec::new(),
                    extra_positions: Default::default(),
                };
                self.cluster.replies.insert(token, Response::Location(location));
            }
            None => {}
        }
    }

    fn deliver_response(&mut self, token: u64, response: Response) {
        let Some(call) = self.calls.remove(&token) else { return };
        let windows = self.windows.get_mut(&(call.client_index, call.peer)).unwrap();
        self.unread_requests[call.peer].extend(windows.complete_call(self.cluster.now, token));
        self.update_operation(call.operation_id, |procedure, now| {
            procedure.handle_response(now, call.call_id, Ok(response));
        });
    }

    /// Gives an input to an operation, unless it has finished, and performs its outputs.
    fn update_operation(
        &mut self,
        operation_id: u64,
        update: impl FnOnce(&mut IndexCall, BootTime),
    ) {
        let Some(operation) = self.operations.get_mut(&operation_id) else { return };
        let (now, client_index) = (self.cluster.now, operation.client_index);
        update(&mut operation.call, now);
        self.timers.extend(operation.call.poll_timeout().map(|time| (time, operation_id)));
        while let Some(output) = operation.call.poll_output() {
            match output {
                Output::Call { call_id, target, request } => {
                    let mut addresses = self.cluster.peers.iter().map(|peer| peer.contact.address);
                    let peer = addresses.position(|address| address == target.address).unwrap();
                    let token = self.cluster.generate_number();
                    self.routers[client_index]
                        .set_connection_state(target.address, ConnectionState::Accepted);
                    operation.tokens.insert(call_id, token);
                    self.calls.insert(token, Call { operation_id, call_id, client_index, peer });
                    let windows = self.windows.entry((client_index, peer)).or_default();
                    let request = windows.admit_call(now, token, request);
                    self.unread_requests[peer].extend(request.map(|request| (token, request)));
                }
                Output::Cancel(call_id) => {
                    let token = operation.tokens[&call_id];
                    let key = (client_index, self.calls[&token].peer);
                    self.windows.get_mut(&key).unwrap().cancel_call(token);
                }
                Output::Finished(outcome) => {
                    match outcome.map(|response| response.result) {
                        Ok(Err(IndexError::NotFound(_))) => {
                            self.latencies.push(now - operation.started_at)
                        }
                        _ => self.failure_count += 1,
                    }
                    return drop(self.operations.remove(&operation_id));
                }
            }
        }
    }

    /// Returns the leader and the term of its last entry.
    fn get_leadership(&mut self) -> (usize, u64) {
        let leader = self.cluster.find_leader().unwrap();
        (leader, self.cluster.get_report(leader).unwrap().last_position.term)
    }

    /// Runs `overload_factor` times the capacity for `second_count` seconds, then a quarter of it
    /// until the backlog has drained. Checks the completions of each second and the recovery.
    fn check_overload(&mut self, overload_factor: usize, second_count: usize) {
        let capacity = CAPACITY_PER_INTERVAL * INTERVALS_PER_SECOND;
        let leadership = self.get_leadership();
        for second in 0.. {
            let arrival_count = match second < second_count {
                true => CAPACITY_PER_INTERVAL * overload_factor,
                false => CAPACITY_PER_INTERVAL / 4,
            };
            let completed_count = self.run_second(arrival_count).len();
            if second < second_count || self.operations.len() > capacity {
                assert!(
                    completed_count > capacity * 9 / 10,
                    "{completed_count} of {capacity} in second {second} at factor {overload_factor}"
                );
            } else if self.operations.len() <= CLIENT_COUNT {
                break;
            }
            assert!(second < 60, "the backlog does not drain");
        }
        let latencies = self.run_second(CAPACITY_PER_INTERVAL / 4);
        assert!(latencies[latencies.len() * 99 / 100] <= NORMAL_LATENCY, "{latencies:?}");
        assert_eq!(self.get_leadership(), leadership);
    }
}

#[test]
fn burst_of_up_to_ten_times_the_capacity_is_queued_and_served_at_the_peak_rate() {
    for overload_factor in [1, 2, 5, 10] {
        let mut model = LoadModel::new(overload_factor as u64, seconds(30));
        model.check_overload(overload_factor, 2);
        assert_eq!(model.failure_count, 0);
    }
}

#[test]
fn overload_that_outlasts_the_timeout_still_completes_at_the_peak_rate() {
    let mut model = LoadModel::new(0, seconds(8));
    model.check_overload(3, 14);
    assert!(model.failure_count > 0);
}

#[test]
fn loss_of_the_leader_and_a_follower_under_load_stalls_no_read_for_a_second() {
    for seed in 0..5 {
        let mut model = LoadModel::new(seed, seconds(30));
        let (leader, _) = model.get_leadership();
        [leader, (leader + 1) % 9].into_iter().for_each(|peer| model.cluster.power_off(peer));
        let latencies = (0..4).flat_map(|_| model.run_second(CAPACITY_PER_INTERVAL / 4));
        let longest_latency = latencies.max().unwrap();
        assert!(longest_latency < seconds(1), "{longest_latency:?} with seed {seed}");
        assert!(model.failure_count == 0 && model.operations.len() <= CLIENT_COUNT);
    }
}
