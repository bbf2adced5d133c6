//! Turns successive crawls of the ring into peer states and a history.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use heronfs_client::RingCrawl;
use heronfs_proto::admin::{COPY_HISTOGRAM_BUCKETS, PeerCounters, PeerStatus, PeerSummary};
use heronfs_proto::{Contact, Incarnation, MIN_COPIES, PeerId};
use serde::{Serialize, Serializer};

/// The history keeps this many crawls.
const MAX_SAMPLE_COUNT: usize = 1800;
/// An offline peer is shown for this long.
const OFFLINE_RETENTION_SECONDS: f64 = 24.0 * 3600.0;
/// The state of a peer that no neighbor lists any more.
const OFFLINE_STATE: &str = "offline";

#[derive(Default, Serialize)]
pub(crate) struct RingReport {
    #[serde(serialize_with = "serialize_values")]
    peers: BTreeMap<PeerId, PeerRow>,
    history: VecDeque<Sample>,
    /// Those of the last crawl that concern no single peer.
    cluster_warnings: Vec<String>,
    /// Since this time, every crawl has seen a chunk below `MIN_COPIES`, and no upload has stored one.
    shortage_start: Option<f64>,
    /// The bytes of files that the peers of the last crawl can still store with all their copies.
    pub usable_bytes: u64,
    /// The peers that did not answer the last crawl.
    #[serde(skip)]
    pub silent_peers: BTreeSet<Contact>,
    /// Increases whenever copies may have been lost: a peer stops answering, restarts, withdraws a
    /// chunk or gains a warning, or a crawl fails.
    #[serde(skip)]
    pub loss_count: u64,
    /// Increases whenever a peer starts to answer.
    #[serde(skip)]
    pub join_count: u64,
    #[serde(skip)]
    pub crawl_count: u64,
}

#[derive(Serialize)]
struct PeerRow {
    /// The ring position, from 0 to 1.
    position: f32,
    address: SocketAddr,
    zone: String,
    host: String,
    tier: &'static str,
    state: &'static str,
    /// `None` if the peer has never answered.
    #[serde(flatten)]
    answer: Option<PeerAnswer>,
    /// Whether `answer` is from the last crawl.
    is_online: bool,
    /// The time of the last crawl that listed the peer.
    #[serde(skip)]
    listed_at: f64,
}

/// The fields of a peer's last status.
#[derive(Serialize)]
struct PeerAnswer {
    used_bytes: u64,
    capacity_bytes: u64,
    version: String,
    credential_name: String,
    warnings: Vec<String>,
    #[serde(skip)]
    incarnation: Incarnation,
    #[serde(skip)]
    counters: PeerCounters,
    #[serde(skip)]
    uptime_seconds: u64,
    /// The `crawl_count` since which the peer has answered, and has neither lost nor dropped a copy.
    #[serde(skip)]
    unchanged_since: u64,
    #[serde(skip)]
    time: f64,
}

#[derive(Default, Serialize)]
struct Sample {
    time: f64,
    peer_count: usize,
    copy_histogram: [u64; COPY_HISTOGRAM_BUCKETS],
    repair_bytes_per_second: f64,
}

impl RingReport {
    /// Adds a crawl that describes the time `now`, in seconds since 1970.
    pub fn add_crawl(&mut self, crawl: RingCrawl, now: f64) {
        let mut sample = Sample { time: now, peer_count: crawl.peers.len(), ..Sample::default() };
        let mut previous_rows = std::mem::take(&mut self.peers);
        let mut has_upload = false;
        self.crawl_count += 1;
        self.cluster_warnings = crawl.list_cluster_warnings();
        for status in &crawl.peers {
            for (sum, count) in sample.copy_histogram.iter_mut().zip(status.copy_histogram) {
                *sum += count;
            }
            let contact = status.summary.contact;
            let mut answer = PeerAnswer::new(status, self.crawl_count, now);
            let previous_row = previous_rows.remove(&contact.peer_id);
            let has_joined = previous_row.as_ref().is_none_or(|row| !row.is_online);
            self.join_count += u64::from(has_joined);
            let previous = previous_row.and_then(|row| row.answer);
            if let Some(last_crawl) = self.history.back() {
                sample.repair_bytes_per_second +=
                    answer.compute_pull_rate(previous.as_ref(), last_crawl.time);
            }
            if let Some(previous) = previous {
                let has_loss = answer.may_have_lost_copies(&previous);
                self.loss_count += u64::from(has_loss);
                let has_drop =
                    answer.counters.dropped_chunk_count != previous.counters.dropped_chunk_count;
                if !(has_joined || has_loss || has_drop) {
                    answer.unchanged_since = previous.unchanged_since;
                }
                has_upload |= answer.counters.uploaded_bytes > previous.counters.uploaded_bytes;
            }
            let row = PeerRow::new(contact, Some(&status.summary), Some(status), Some(answer), now);
            self.peers.insert(contact.peer_id, row);
        }

        self.loss_count += previous_rows.values().filter(|row| row.is_online).count() as u64;
        self.silent_peers = crawl.unreachable_peers.iter().copied().collect();
        let summaries = crawl.get_summaries();
        for &contact in &self.silent_peers {
            let answer = previous_rows.remove(&contact.peer_id).and_then(|row| row.answer);
            let summary = summaries.get(&contact.peer_id).copied();
            let row = PeerRow::new(contact, summary, None, answer, now);
            self.peers.insert(contact.peer_id, row);
        }
        for (peer_id, row) in previous_rows {
            if now - row.listed_at < OFFLINE_RETENTION_SECONDS {
                self.peers
                    .insert(peer_id, PeerRow { state: OFFLINE_STATE, is_online: false, ..row });
            }
        }
        // A wiped peer has a new ID, and its earlier one never returns.
        let addresses =
            BTreeSet::from_iter(crawl.peers.iter().map(|it| it.summary.contact.address));
        self.peers.retain(|_, row| row.is_online || !addresses.contains(&row.address));

        if self.history.len() == MAX_SAMPLE_COUNT {
            self.history.pop_front();
        }
        self.history.push_back(sample);
        self.shortage_start =
            (self.has_chunks_at_risk() && !has_upload).then(|| self.shortage_start.unwrap_or(now));
    }

    /// Returns whether `peer_id` answered the last crawl.
    pub fn is_online(&self, peer_id: PeerId) -> bool {
        self.peers.get(&peer_id).is_some_and(|row| row.is_online)
    }

    /// Returns whether `peer_id` still has each live chunk that it had when `crawl_count` was reached.
    pub fn has_kept_copies(&self, peer_id: PeerId, crawl_count: u64) -> bool {
        let answer = self
            .peers
            .get(&peer_id)
            .filter(|row| row.is_online)
            .and_then(|row| row.answer.as_ref());
        answer.is_some_and(|answer| answer.unchanged_since <= crawl_count)
    }

    /// Returns whether the last crawl saw a chunk below the minimum copy count. The chunks of an
    /// upload in progress are among those.
    pub fn has_chunks_at_risk(&self) -> bool {
        let has_shortage = |sample: &Sample| {
            sample.copy_histogram[..MIN_COPIES.into()].iter().any(|count| *count > 0)
        };
        self.history.back().is_some_and(has_shortage)
    }
}

impl PeerRow {
    fn new(
        contact: Contact,
        summary: Option<&PeerSummary>,
        status: Option<&PeerStatus>,
        answer: Option<PeerAnswer>,
        now: f64,
    ) -> Self {
        Self {
            position: contact.peer_id.ring_key().0 as f32 / u64::MAX as f32,
            address: contact.address,
            zone: summary.map(|it| it.zone.clone()).unwrap_or_default(),
            host: summary.map(|it| it.host_name.clone()).unwrap_or_default(),
            tier: summary.map_or("", |it| it.get_availability_tier().get_name()),
            state: RingCrawl::describe_state(status),
            answer,
            is_online: status.is_some(),
            listed_at: now,
        }
    }
}

impl PeerAnswer {
    fn new(status: &PeerStatus, crawl_count: u64, time: f64) -> Self {
        Self {
            used_bytes: status.summary.used_bytes,
            capacity_bytes: status.summary.capacity_bytes,
            version: status.version.clone(),
            credential_name: status.credential_name.clone(),
            warnings: status.warnings.clone(),
            incarnation: status.incarnation,
            counters: status.counters,
            uptime_seconds: status.uptime_seconds,
            unchanged_since: crawl_count,
            time,
        }
    }

    fn may_have_lost_copies(&self, previous: &Self) -> bool {
        self.incarnation != previous.incarnation
            || self.counters.corrupt_chunk_count > previous.counters.corrupt_chunk_count
            || self.warnings.len() > previous.warnings.len()
    }

    /// Returns the bytes per second that the peer has pulled since `previous`. A new or restarted
    /// peer can finish a repair before its first answer, so its bytes count from its start.
    fn compute_pull_rate(&self, previous: Option<&Self>, last_crawl_time: f64) -> f64 {
        let (start_time, start_bytes) = match previous {
            Some(previous) if previous.incarnation == self.incarnation => {
                (previous.time, previous.counters.pulled_bytes)
            }
            _ => (last_crawl_time.min(self.time - self.uptime_seconds as f64), 0),
        };
        let pulled_bytes = self.counters.pulled_bytes.saturating_sub(start_bytes);
        if self.time > start_time { pulled_bytes as f64 / (self.time - start_time) } else { 0.0 }
    }
}

fn serialize_values<S: Serializer>(
    peers: &BTreeMap<PeerId, PeerRow>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(peers.values())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_answer(process: u64, uptime_seconds: u64, pulled_bytes: u64, time: f64) -> PeerAnswer {
        PeerAnswer {
            used_bytes: 0,
            capacity_bytes: 0,
            version: String::new(),
            credential_name: String::new(),
            warnings: Vec::new(),
            incarnation: Incarnation(process),
            counters: PeerCounters { pulled_bytes, ..PeerCounters::default() },
            uptime_seconds,
            unchanged_since: 0,
            time,
        }
    }

    #[test]
    fn pull_rate_includes_the_bytes_before_the_first_answer_of_a_process() {
        let previous = build_answer(1, 50, 400, 100.0);
        for (previous, answer, expected) in [
            (Some(&previous), build_answer(1, 52, 1000, 102.0), 300.0),
            (Some(&previous), build_answer(2, 1, 1000, 102.0), 500.0),
            (None, build_answer(1, 0, 1000, 102.0), 500.0),
            (None, build_answer(1, 100, 1000, 102.0), 10.0),
        ] {
            assert_eq!(answer.compute_pull_rate(previous, 100.0), expected);
        }
    }
}
