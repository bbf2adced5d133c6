//! Expected numbers of outages. They vary much less between seeds than the outages themselves.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::RingKey;

use super::cluster::{Campus, STEP};
use crate::HostId;

/// Expectations for one shutdown.
#[derive(Default)]
pub struct WindowRisk {
    pub file_count: f64,
    /// The outages of several files at once.
    pub multiple_file_count: f64,
}

/// Estimates the outages of the shutdown that began at `start_time`: the time for which each peer
/// had the only live copy of a chunk, times the rate at which a running peer departs.
pub fn estimate_window_risk(
    campus: &Campus,
    start_time: Duration,
    window: Duration,
    get_off_probability: impl Fn(HostId) -> f64,
) -> WindowRisk {
    let mut risk = WindowRisk::default();
    for (time, file_counts) in &campus.exposures {
        let elapsed_seconds = time.saturating_sub(start_time).as_secs_f64();
        for &(host_id, count) in file_counts {
            let rate = get_off_probability(host_id) / window.as_secs_f64();
            let probability = (rate * STEP.as_secs_f64() / (1.0 - rate * elapsed_seconds)).min(1.0);
            risk.file_count += probability * count as f64;
            risk.multiple_file_count += if count > 1 { probability } else { 0.0 };
        }
    }
    risk
}

/// Returns the expected number of files with a chunk whose holders all fail at once. It treats
/// distinct holder sets of a file as independent, which can only raise the result.
pub fn estimate_unavailable_files(
    campus: &Campus,
    get_off_probability: impl Fn(HostId) -> f64,
) -> f64 {
    let list_holder_sets = |index: usize| {
        let (segment_id, chunks) = campus.dataset.segments[index];
        let copies: Vec<_> = campus.simulation.list_segment_copies(segment_id).collect();
        segment_id.list_chunks(chunks).map(move |chunk_id| {
            let holders = copies.iter().filter(|(_, held)| held & chunk_id.bit() != 0);
            holders.map(|&(host_id, _)| host_id).collect::<Vec<_>>()
        })
    };
    let compute_availability = |holder_ids: Vec<HostId>| {
        1.0 - holder_ids.into_iter().map(&get_off_probability).product::<f64>()
    };
    let file_risks = campus.dataset.files.iter().map(|indexes| {
        let holder_sets: BTreeSet<_> = indexes.clone().flat_map(list_holder_sets).collect();
        1.0 - holder_sets.into_iter().map(compute_availability).product::<f64>()
    });
    file_risks.sum()
}

/// Returns the expected number of the groups `keys` that keep fewer than a majority plus
/// `extra_count` voters if peers fail at once.
pub fn estimate_lost_quorums(
    campus: &Campus,
    keys: &[RingKey],
    extra_count: usize,
    get_off_probability: impl Fn(HostId) -> f64,
) -> f64 {
    let compute_risk = |&key: &RingKey| {
        let voter_ids = campus.simulation.list_voters(key);
        compute_minority_probability(voter_ids.into_iter().map(&get_off_probability), extra_count)
    };
    keys.iter().map(compute_risk).sum()
}

/// Returns the probability that at most half of the peers with `off_probabilities`, plus `extra_count`, stay on.
fn compute_minority_probability(
    off_probabilities: impl Iterator<Item = f64>,
    extra_count: usize,
) -> f64 {
    // Element `i` is the probability that `i` of the peers so far stay on.
    let mut distribution = vec![1.0];
    for off_probability in off_probabilities {
        distribution.push(0.0);
        for count in (1..distribution.len()).rev() {
            distribution[count] += distribution[count - 1] * (1.0 - off_probability);
            distribution[count - 1] *= off_probability;
        }
    }
    distribution.iter().take(distribution.len().div_ceil(2) + extra_count).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn minority_probability_matches_the_binomial_distribution() {
        assert_eq!(compute_minority_probability([0.5; 9].into_iter(), 0), 0.5);
        assert_eq!(compute_minority_probability([0.5; 4].into_iter(), 0), 11.0 / 16.0);
        assert_eq!(compute_minority_probability([0.5; 9].into_iter(), 2), 466.0 / 512.0);
        assert_eq!(compute_minority_probability([0.0, 1.0, 0.25].into_iter(), 0), 0.25);
    }
}
