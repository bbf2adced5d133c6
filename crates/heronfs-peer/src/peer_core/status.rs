//! The status report.

use std::time::Duration;

use heronfs_proto::admin::{PeerStatus, PeerSummary};
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BootTime, Contact};
use heronfs_replica::accepts_uploads;

use super::PeerCore;
use super::faults::describe_unreachable_peer;

/// A clone stays in the warnings for this long after its last detection.
const CLONE_WARNING_LIFETIME: Duration = Duration::from_secs(600);

fn summarize_peer(peer: &PeerInfo) -> PeerSummary {
    PeerSummary {
        contact: peer.contact,
        zone: peer.zone.clone(),
        used_bytes: peer.used_bytes,
        capacity_bytes: peer.capacity_bytes,
        is_stable: peer.min_hourly_uptime_percent > 50,
        is_link_busy: peer.link_busy,
        is_leaving: peer.leaving,
        is_retiring: peer.retiring,
        availability_tier: Some(peer.get_availability_tier()),
        host_name: peer.host_name.clone(),
        extra_position_count: peer.extra_position_count,
        is_storage_only: peer.storage_only,
    }
}

pub(super) fn describe_clone(counted: Contact, ignored: Contact) -> String {
    format!(
        "peer {} runs at both {} and {}, which count as one copy: the data directory was cloned; \
         stop one of them and delete its data directory",
        counted.peer_id, counted.address, ignored.address
    )
}

impl PeerCore {
    /// Returns this peer's own view.
    pub fn get_status(&self, now: BootTime) -> PeerStatus {
        let view = self.view();
        let copies = self.replica.summarize_copies();
        let neighbors = view.list_peers().filter(|peer| peer.peer_id() != view.local().peer_id());
        PeerStatus {
            summary: PeerSummary {
                used_bytes: self.host.used_bytes,
                capacity_bytes: self.host.capacity_bytes,
                ..summarize_peer(view.local())
            },
            incarnation: view.local().incarnation,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            credential_name: String::new(),
            issuer_name: None,
            kept_logs: self.index.status.kept_logs.clone(),
            superseded_logs: self.index.status.superseded_logs.clone(),
            cancellation_count: self.cancellation_count,
            uptime_seconds: (now - self.started_at).as_secs(),
            is_view_stable: view.is_view_stable(),
            neighbors: neighbors.map(|peer| summarize_peer(peer)).collect(),
            detached_peers: self.ring.list_detached_peers().map(|it| summarize_peer(it)).collect(),
            chunk_count: self.count_chunks(),
            active_pull_count: self.active_pulls.len() as u64,
            counters: self.counters,
            copy_histogram: copies.copy_histogram,
            segments_at_risk: copies.segments_at_risk,
            groups: self.hosted_groups.list_summaries().collect(),
            warnings: self.list_warnings(now),
        }
    }

    /// Returns the unreachable peers that this peer reports, because nobody can ask them.
    pub fn list_unreachable_peers(&self) -> impl Iterator<Item = Contact> {
        self.ring.list_detached_peers().filter(|peer| peer.unreachable).map(|peer| peer.contact)
    }

    fn list_warnings(&self, now: BootTime) -> Vec<String> {
        let mut warnings: Vec<_> = self.faults.warnings.values().cloned().collect();
        warnings.extend(self.list_unreachable_peers().map(describe_unreachable_peer));
        warnings.extend(self.positions.get_warning());
        warnings.extend(self.host.uptime.describe_override());
        if let Some((detected_at, counted, ignored)) = self.last_clone
            && now - detected_at < CLONE_WARNING_LIFETIME
        {
            warnings.push(describe_clone(counted, ignored));
        }
        if let count @ 1.. = self.index.status.superseded_logs.len() {
            warnings.push(format!(
                "this peer keeps {count} superseded indexes with writes that a forced recovery may \
                 have lost; `heronfs volume export VOLUME FILE --superseded` saves one, and \
                 `heronfs volume recover VOLUME --confirm` discards it"
            ));
        }
        let (used_bytes, capacity_bytes) = (self.host.used_bytes, self.host.capacity_bytes);
        if !accepts_uploads(used_bytes, capacity_bytes) {
            warnings.push(format!(
                "the disk is nearly full, so the peer refuses uploads: chunks use {used_bytes} of \
                 {capacity_bytes} bytes"
            ));
        }
        if self.counters.corrupt_chunk_count > 0 {
            warnings.push(format!(
                "{} corrupt, unreadable or missing chunks were withdrawn since the start; check \
                 the disk",
                self.counters.corrupt_chunk_count
            ));
        }
        warnings
    }
}
