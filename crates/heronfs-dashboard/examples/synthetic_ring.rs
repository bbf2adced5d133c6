//! Serves the dashboard for a ring of stub peers, to measure the crawl and the page at scale.
//!
//! Usage: `synthetic_ring [PEER_COUNT [SILENT_PERCENT]]`. Each stub has its own key, socket and TLS
//! sessions, and answers only lookups and status requests. A silent stub never answers.

use std::error::Error;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use heronfs_client::{Client, ClientConfig};
use heronfs_dashboard::Dashboard;
use heronfs_net::{ControlEvent, ControlPool, Listener, Network, create_cluster};
use heronfs_proto::admin::{PeerCounters, PeerStatus, PeerSummary};
use heronfs_proto::control::{Answer, Location, Request, Response};
use heronfs_proto::{ClusterParameters, Contact, Incarnation};
use tokio::runtime::Builder;

const NEIGHBORS_PER_SIDE: usize = 20;
const LONG_LINK_COUNT: u32 = 8;
const ZONE_COUNT: usize = 12;

fn build_status(summaries: &[PeerSummary], index: usize) -> PeerStatus {
    let count = summaries.len();
    let near_offsets = (1..=NEIGHBORS_PER_SIDE).flat_map(|offset| [offset, count - offset]);
    let offsets = near_offsets.chain((1..=LONG_LINK_COUNT).map(|level| count >> level));
    PeerStatus {
        detached_peers: Vec::new(),
        summary: summaries[index].clone(),
        incarnation: Incarnation(0),
        version: "stub".to_owned(),
        credential_name: "peer".to_owned(),
        issuer_name: None,
        kept_logs: Vec::new(),
        superseded_logs: Vec::new(),
        cancellation_count: 0,
        uptime_seconds: 0,
        is_view_stable: true,
        neighbors: offsets.map(|offset| summaries[(index + offset) % count].clone()).collect(),
        chunk_count: 21_000,
        active_pull_count: 0,
        counters: PeerCounters::default(),
        copy_histogram: [0, 0, 0, 100, 400, 1000, 2000, 0, 0],
        segments_at_risk: Vec::new(),
        groups: Vec::new(),
        warnings: Vec::new(),
    }
}

async fn run_stub(network: Network, mut listener: Listener, status: Arc<PeerStatus>) {
    let (pool, mut events) = ControlPool::new(network);
    loop {
        tokio::select! {
            connection = listener.accept() => pool.adopt_connection(connection),
            Some(ControlEvent::Request { request, responder, .. }) = events.recv() => {
                responder.reply(answer_request(&request, &status));
            }
        }
    }
}

fn answer_request(request: &Request, status: &PeerStatus) -> Response {
    let responder = status.summary.contact;
    match request {
        Request::GetStatus => Response::Status(Box::new(status.clone())),
        Request::Locate(_) | Request::Resolve(_) => {
            let answer = Some(Answer::Peers(vec![responder]));
            Response::Location(Location {
                responder,
                nearest: Vec::new(),
                answer,
                zones: Vec::new(),
                tiers: Vec::new(),
                busy_ids: Vec::new(),
                extra_positions: Default::default(),
            })
        }
        _ => Response::Denied("a stub has no index".to_owned()),
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let parse_argument =
        |index, default| std::env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let (peer_count, silent_percent): (usize, usize) =
        (parse_argument(1, 4000)?, parse_argument(2, 0)?);
    heronfs_net::prepare_descriptor_table();
    let cluster = create_cluster(ClusterParameters::default())?;
    let stub_runtime = Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let runtime_guard = stub_runtime.enter();
    let mut stubs = Vec::new();
    for _ in 0..peer_count {
        let network = Network::new(&cluster.peer)?;
        stubs.push((network.listen((Ipv4Addr::LOCALHOST, 0).into())?, network));
    }
    stubs.sort_by_key(|(_, network)| network.identity().key_id);
    let summaries = Vec::from_iter(stubs.iter().map(|(listener, network)| PeerSummary {
        contact: Contact { peer_id: network.identity().key_id, address: listener.local_address() },
        zone: format!("building-{:02}", rand::random_range(0..ZONE_COUNT)),
        used_bytes: 90_000_000_000,
        capacity_bytes: 200_000_000_000,
        is_stable: true,
        is_link_busy: false,
        is_leaving: false,
        is_retiring: false,
        availability_tier: None,
        host_name: String::new(),
        extra_position_count: 0,
        is_storage_only: false,
    }));
    let mut silent_listeners = Vec::new();
    for (index, (listener, network)) in stubs.into_iter().enumerate() {
        if index > 0 && rand::random_range(0..100) < silent_percent {
            silent_listeners.push(listener);
        } else {
            tokio::spawn(run_stub(network, listener, Arc::new(build_status(&summaries, index))));
        }
    }
    drop(runtime_guard);

    Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(async {
        let config = ClientConfig::new(vec![summaries[0].contact.address]);
        let dashboard = Dashboard::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, 0))).await?;
        println!("{}", dashboard.get_url()?);
        Ok(dashboard.serve(Client::new(&cluster.admin, config)?).await?)
    })
}
