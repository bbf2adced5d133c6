//! Turns successive crawls of the ring into peer states and a history.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use heronfs_client::RingCrawl;
use heronfs_proto::admin::{COPY_HISTOGRAM_BUCKETS, PeerStatus};
use heronfs_proto::{Incarnation, PeerId};
use serde::{Serialize, Serializer};

/// The history keeps this many crawls.
const MAX_SAMPLE_COUNT: usize = 1800;
/// An offline peer is shown for this long.
const OFFLINE_RETENTION_SECONDS: f64 = 24.0 * 3600.0;
/// The page lists this many warnings.
const MAX_WARNING_COUNT: usize = 100;

#[derive(Default, Serialize)]
pub(crate) struct RingReport {
    #[serde(serialize_with = "serialize_values")]
    peers: BTreeMap<PeerId, PeerRow>,
    history: VecDeque<Sample>,
    warnings: Vec<String>,
    /// Increases whenever a peer goes offline or returns.
    #[serde(skip)]
    pub membership_change_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
enum PeerState {
    Online,
    Leaving,
    Retiring,
    Offline,
}

#[derive(Serialize)]
struct PeerRow {
    /// The ring position, from 0 to 1.
    position: f32,
    address: SocketAddr,
    zone: String,
    state: PeerState,
    used_bytes: u64,
    capacity_bytes: u64,
    version: String,
    #[serde(skip)]
    incarnation: Incarnation,
    #[serde(skip)]
    pulled_bytes: u64,
    #[serde(skip)]
    last_seen: f64,
}

#[derive(Default, Serialize)]
struct Sample {
    time: f64,
    peer_count: usize,
    copy_histogram: [u64; COPY_HISTOGRAM_BUCKETS],
    repair_bytes_per_second: f64,
}

impl RingReport {
    /// Adds a crawl that ended at `now`, in seconds since 1970.
    pub fn add_crawl(&mut self, crawl: RingCrawl, now: f64) {
        let mut sample = Sample { time: now, peer_count: crawl.peers.len(), ..Sample::default() };
        self.warnings.clear();
        if let Some(contact) = crawl.unreachable_peers.first() {
            self.warnings.push(format!(
                "{} of the peers in the ring did not answer, such as {}; the totals omit them",
                crawl.unreachable_peers.len(),
                contact.address
            ));
        }
        for status in crawl.peers {
            let contact = status.summary.contact;
            for (sum, count) in sample.copy_histogram.iter_mut().zip(status.copy_histogram) {
                *sum += count;
            }
            let warnings =
                status.warnings.iter().map(|text| format!("{}: {text}", contact.address));
            self.warnings.extend(warnings.take(MAX_WARNING_COUNT - self.warnings.len()));
            let previous = self.peers.get(&contact.peer_id);
            if let Some(previous) = previous {
                sample.repair_bytes_per_second += previous.compute_pull_rate(&status, now);
            }
            if previous.is_none_or(|row| row.state == PeerState::Offline) {
                self.membership_change_count += 1;
            }
            self.peers.insert(contact.peer_id, PeerRow::new(status, now));
        }
        self.peers.retain(|_, row| {
            if row.last_seen != now && row.state != PeerState::Offline {
                row.state = PeerState::Offline;
                self.membership_change_count += 1;
            }
            now - row.last_seen < OFFLINE_RETENTION_SECONDS
        });
        if self.history.len() == MAX_SAMPLE_COUNT {
            self.history.pop_front();
        }
        self.history.push_back(sample);
    }

    /// Returns whether the last crawl saw a chunk below the minimum copy count.
    pub fn has_chunks_at_risk(&self) -> bool {
        let minimum = usize::from(heronfs_proto::MIN_COPIES);
        self.history
            .back()
            .is_some_and(|sample| sample.copy_histogram[..minimum].iter().any(|count| *count > 0))
    }
}

impl PeerRow {
    fn new(status: PeerStatus, now: f64) -> Self {
        let summary = status.summary;
        Self {
            position: summary.contact.peer_id.ring_key().0 as f32 / u64::MAX as f32,
            address: summary.contact.address,
            zone: summary.zone,
            state: match (summary.is_leaving, summary.is_retiring) {
                (true, _) => PeerState::Leaving,
                (false, true) => PeerState::Retiring,
                (false, false) => PeerState::Online,
            },
            used_bytes: summary.used_bytes,
            capacity_bytes: summary.capacity_bytes,
            version: status.version,
            incarnation: status.incarnation,
            pulled_bytes: status.counters.pulled_bytes,
            last_seen: now,
        }
    }

    /// Returns the bytes per second that the peer pulled between this row and `status`.
    fn compute_pull_rate(&self, status: &PeerStatus, now: f64) -> f64 {
        // A restart resets the counter.
        let baseline = if status.incarnation == self.incarnation { self.pulled_bytes } else { 0 };
        let pulled_bytes = status.counters.pulled_bytes.saturating_sub(baseline);
        if now > self.last_seen { pulled_bytes as f64 / (now - self.last_seen) } else { 0.0 }
    }
}

fn serialize_values<S: Serializer>(
    peers: &BTreeMap<PeerId, PeerRow>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(peers.values())
}
