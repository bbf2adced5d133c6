//! The Prometheus endpoint.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use heronfs_cache::CacheStatus;
use heronfs_proto::BootTime;
use heronfs_proto::admin::PeerStatus;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use super::connections::BulkServers;
use super::data_plane::DataPlane;
use crate::PeerFault;

const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(super) async fn serve_metrics(listener: TcpListener, servers: Arc<BulkServers>) {
    let router = Router::new().route("/metrics", get(get_metrics)).with_state(servers);
    match heronfs_http::serve_router(listener, router).await {}
}

async fn get_metrics(
    State(servers): State<Arc<BulkServers>>,
) -> Result<impl IntoResponse, StatusCode> {
    let plane = servers.plane();
    let report = plane.core.access_core(|core| {
        let faults = PeerFault::ALL.map(|fault| (fault, core.has_fault(fault)));
        (core.get_status(BootTime::now()), faults, core.list_unreachable_peers().count())
    });
    let (status, faults, unreachable_count) =
        report.await.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let mut registry = Registry::with_prefix("heronfs");
    register_gauges(&mut registry, &status, plane);
    register_counters(&mut registry, &status, servers.get_served_bytes());
    register_cache_metrics(&mut registry, servers.get_cache_status());
    register_labelled_metrics(&mut registry, &status);
    register_faults(&mut registry, &faults, unreachable_count);
    let mut text = String::new();
    encode(&mut text, &registry).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(([(CONTENT_TYPE, OPENMETRICS_TYPE)], text))
}

fn register_gauges(registry: &mut Registry, status: &PeerStatus, plane: &DataPlane) {
    let summary = &status.summary;
    let local_id = Some(summary.contact.peer_id);
    let count_groups =
        |leader_id| status.groups.iter().filter(|g| g.leader_id == leader_id).count();
    let credential = plane.network.credential();
    let [fleet_expiry, expiry] = [credential.get_fleet_expiry(), credential.expires_at()]
        .map(|time| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs());
    let link_capacity = plane.limiter.measure_link().capacity as u64;
    let gauges = [
        ("uptime_seconds", "Time since the process started", status.uptime_seconds),
        ("neighbors", "Live neighbors", status.neighbors.len() as u64),
        ("view_stable", "1 unless repair is held back", status.is_view_stable.into()),
        ("chunks", "Stored chunks", status.chunk_count),
        ("used_bytes", "Disk space of the chunks", summary.used_bytes),
        ("capacity_bytes", "Disk space that chunks may use", summary.capacity_bytes),
        ("active_pulls", "Pulls in progress", status.active_pull_count),
        (
            "segments_at_risk",
            "Nearest segments below 3 copies",
            status.segments_at_risk.len() as u64,
        ),
        ("index_groups", "Index groups with this peer as a voter", status.groups.len() as u64),
        (
            "index_groups_led",
            "Index groups with this peer as leader",
            count_groups(local_id) as u64,
        ),
        ("index_groups_leaderless", "Index groups without a leader", count_groups(None) as u64),
        ("link_busy", "1 if foreground traffic uses much of the link", summary.is_link_busy.into()),
        ("link_capacity_bytes_per_second", "Measured link capacity; 0 on loopback", link_capacity),
        ("stable", "1 if the peer usually stays on overnight", summary.is_stable.into()),
        (
            "availability_tier",
            "The peer's tier, from 0 for always-on to 4 for mostly-off",
            summary.get_availability_tier().get_index() as u64,
        ),
        ("leaving", "1 during a graceful leave", summary.is_leaving.into()),
        ("retiring", "1 while the peer retires", summary.is_retiring.into()),
        ("warnings", "Warnings in the status report", status.warnings.len() as u64),
        (
            "credential_expiry_timestamp_seconds",
            "Unix time at which the fleet credential expires",
            fleet_expiry,
        ),
        (
            "certificate_expiry_timestamp_seconds",
            "Unix time at which the peer's own certificate expires",
            expiry,
        ),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
}

fn register_counters(registry: &mut Registry, status: &PeerStatus, served_bytes: u64) {
    let counters = &status.counters;
    let counters = [
        ("served_bytes", "Bytes sent to readers", served_bytes),
        ("pulled_chunks", "Chunks stored by a pull", counters.pulled_chunk_count),
        ("pulled_bytes", "Bytes stored by a pull", counters.pulled_bytes),
        ("uploaded_chunks", "Chunks stored by an upload", counters.uploaded_chunk_count),
        ("uploaded_bytes", "Bytes stored by an upload", counters.uploaded_bytes),
        ("dropped_chunks", "Surplus or moved chunks deleted", counters.dropped_chunk_count),
        ("reclaimed_chunks", "Chunks of dead blobs deleted", counters.reclaimed_chunk_count),
        (
            "corrupt_chunks",
            "Corrupt, unreadable or missing chunks withdrawn",
            counters.corrupt_chunk_count,
        ),
    ];
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
}

fn register_cache_metrics(registry: &mut Registry, status: CacheStatus) {
    let gauges = [
        ("cache_used_bytes", "Length of the cached blocks", status.used_bytes),
        ("cache_capacity_bytes", "Disk space that the cache may use", status.capacity_bytes),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
    let counters = [
        ("cache_hit_bytes", "Bytes that local clients read from the cache", status.hit_bytes),
        ("cache_miss_bytes", "Bytes that local clients read from the network", status.miss_bytes),
        ("cache_skipped_bytes", "Bytes not kept on a busy or full disk", status.skipped_bytes),
        ("cache_served_bytes", "Bytes that the cache sent to other hosts", status.served_bytes),
    ];
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
}

fn register_labelled_metrics(registry: &mut Registry, status: &PeerStatus) {
    let histogram = Family::<[(&str, usize); 1], Gauge>::default();
    for (copy_count, chunk_count) in status.copy_histogram.into_iter().enumerate().skip(1) {
        histogram.get_or_create(&[("copies", copy_count)]).set(chunk_count as i64);
    }
    let help = "Chunks by live copies; a sum over all peers counts each chunk once";
    registry.register("chunks_by_copy_count", help, histogram);
    // The encoder does not escape label values.
    let zone = status.summary.zone.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
    let peer_id = status.summary.contact.peer_id.to_string();
    let labels = vec![("peer_id", peer_id), ("version", status.version.clone()), ("zone", zone)];
    registry.register("peer", "The identity of the peer", Info::new(labels));
}

fn register_faults(
    registry: &mut Registry,
    faults: &[(PeerFault, bool)],
    unreachable_count: usize,
) {
    let family = Family::<[(&str, &str); 1], Gauge>::default();
    for &(fault, is_present) in faults {
        family.get_or_create(&[("kind", fault.name())]).set(is_present.into());
    }
    registry.register("fault", "1 while the peer has a fault of this kind", family);
    let help = "Peers that accept no connections; a sum over all peers counts each once";
    registry.register("unreachable_peers", help, ConstGauge::new(unreachable_count as f64));
}
