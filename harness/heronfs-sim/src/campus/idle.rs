//! The cost of a peer while nothing fails.

use std::time::Duration;

use heronfs_check::figures::Report;
use heronfs_peer::PeerCore;
use heronfs_ring::MAX_NEIGHBOR_COUNT;

use super::cluster::Campus;
use super::options::CampusOptions;
use crate::{HostId, SimulationConfig};

const SETTLE_DURATION: Duration = Duration::from_secs(60);
const MEASUREMENT_DURATION: Duration = Duration::from_secs(120);
/// At 0.4 ms each they take 2% of a core, and their connections number about 250.
const MAX_HANDSHAKES_PER_SECOND: f64 = 50.0;
const MAX_GOSSIP_BYTES_PER_SECOND: f64 = 10_000.0;

pub fn run_idle(options: &CampusOptions, seed: u64) -> Report {
    let config = SimulationConfig { counts_message_bytes: true, ..SimulationConfig::new(seed) };
    let mut campus = Campus::start(options, config, |_| Default::default());
    campus.start_jobs(options, &[]);
    campus.advance_to(campus.simulation.now() + SETTLE_DURATION);
    let before = campus.simulation.counters();
    campus.simulation.take_index_peer_load();
    campus.advance_to(campus.simulation.now() + MEASUREMENT_DURATION);
    let after = campus.simulation.counters();

    let peer_count = f64::from(options.peers);
    let get_rate = |total: u64| total as f64 / peer_count / MEASUREMENT_DURATION.as_secs_f64();
    let cores: Vec<_> = (0..campus.count_peers())
        .filter_map(|index| campus.simulation.get_core(HostId(index)))
        .collect();
    let stored_count = campus.dataset.count_chunks() * u64::from(options.copies);
    let segment_count: usize = cores.iter().map(|core| core.replica().count_known_segments()).sum();
    let (servers, workstations) = cores.split_at(options.servers.min(cores.len()));
    let max_neighbor_count =
        workstations.iter().map(|core| core.view().count_neighbors()).max().unwrap_or(0);
    let mut report = Report::default();
    report.add_figure("chunks_per_peer", stored_count as f64 / peer_count);
    report.add_figure("known_segments_per_peer", segment_count as f64 / peer_count);
    report.check_figure("max_neighbors", max_neighbor_count as f64, MAX_NEIGHBOR_COUNT as f64);
    let mut add_server_figure = |name, count: fn(&PeerCore) -> usize| {
        if let Some(max_count) = servers.iter().map(|core| count(core)).max() {
            report.add_figure(&format!("max_server_{name}"), max_count as f64);
        }
    };
    add_server_figure("positions", |core| core.view().local().get_positions().count());
    add_server_figure("neighbors", |core| core.view().count_neighbors());
    add_server_figure("known_segments", |core| core.replica().count_known_segments());
    report.add_figure("events_per_peer_per_s", get_rate(after.event_count - before.event_count));
    report.add_figure(
        "messages_per_peer_per_s",
        get_rate(after.message_count - before.message_count),
    );
    report.check_figure(
        "message_bytes_per_peer_per_s",
        get_rate(after.message_bytes - before.message_bytes),
        MAX_GOSSIP_BYTES_PER_SECOND,
    );
    if let Some(index_peer_count) = options.index_peers {
        let load = campus.simulation.take_index_peer_load();
        let get_rate = |total: u64| total as f64 / MEASUREMENT_DURATION.as_secs_f64();
        let packet_rate = get_rate(load.packet_count) / f64::from(index_peer_count);
        report.add_figure("packets_per_index_peer_per_s", packet_rate);
        report.check_figure(
            "max_handshakes_per_index_peer_per_s",
            get_rate(load.handshake_counts.into_values().max().unwrap_or(0)),
            MAX_HANDSHAKES_PER_SECOND,
        );
    }
    report.check_figure("pulls_and_drops", campus.count_changes() as f64, 0.0);
    report
}
