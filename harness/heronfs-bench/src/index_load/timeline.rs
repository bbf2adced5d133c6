//! The completions and latencies of an index load, for each second.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// One finished operation.
pub struct Sample {
    /// The time since the start of the load.
    pub finished_at: Duration,
    pub latency: Duration,
    pub error: Option<String>,
}

/// The operations that finished in one second.
#[derive(Default, Serialize, Deserialize)]
struct Interval {
    completed_count: usize,
    failed_count: usize,
    /// The median, the 99th percentile and the maximum, failures included.
    latencies_ms: [f64; 3],
}

#[derive(Default, Serialize, Deserialize)]
pub struct Timeline {
    /// By second.
    intervals: BTreeMap<u64, Interval>,
    /// By message.
    error_counts: BTreeMap<String, usize>,
}

impl Timeline {
    pub fn from_samples(mut samples: Vec<Sample>) -> Self {
        let get_second = |sample: &Sample| sample.finished_at.as_secs();
        samples.sort_unstable_by_key(|sample| (get_second(sample), sample.latency));
        let mut timeline = Self::default();
        for samples in samples.chunk_by(|left, right| get_second(left) == get_second(right)) {
            let failed_count = samples.iter().filter(|sample| sample.error.is_some()).count();
            let latencies_ms = [50, 99, 100].map(|percent| {
                samples[(samples.len() * percent).div_ceil(100) - 1].latency.as_secs_f64() * 1e3
            });
            let interval = Interval {
                completed_count: samples.len() - failed_count,
                failed_count,
                latencies_ms,
            };
            timeline.intervals.insert(get_second(&samples[0]), interval);
        }
        for error in samples.into_iter().filter_map(|sample| sample.error) {
            *timeline.error_counts.entry(error).or_default() += 1;
        }
        timeline
    }

    /// Adds the counts of `other`. Each percentile becomes the larger of the two, an upper bound.
    pub fn add_timeline(&mut self, other: Self) {
        for (second, added) in other.intervals {
            let interval = self.intervals.entry(second).or_default();
            interval.completed_count += added.completed_count;
            interval.failed_count += added.failed_count;
            for (latency, added_latency) in interval.latencies_ms.iter_mut().zip(added.latencies_ms)
            {
                *latency = latency.max(added_latency);
            }
        }
        for (error, count) in other.error_counts {
            *self.error_counts.entry(error).or_default() += count;
        }
    }
}

impl Display for Timeline {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "second  completed  failed    p50 ms    p99 ms    max ms")?;
        for (second, interval) in &self.intervals {
            let Interval { completed_count, failed_count, latencies_ms: [p50, p99, max] } =
                interval;
            writeln!(
                formatter,
                "{second:6} {completed_count:10} {failed_count:7} {p50:9.1} {p99:9.1} {max:9.1}"
            )?;
        }
        for (error, count) in &self.error_counts {
            writeln!(formatter, "{count} times: {error}")?;
        }
        let mut rates =
            Vec::from_iter(self.intervals.values().map(|interval| interval.completed_count));
        rates.resize(self.intervals.keys().last().map_or(0, |&second| second as usize) + 1, 0);
        rates.sort_unstable();
        let (completed_count, median) = (rates.iter().sum::<usize>(), rates[rates.len() / 2]);
        let failed_count: usize = self.error_counts.values().sum();
        write!(
            formatter,
            "{completed_count} completed, {failed_count} failed, median {median} a second"
        )
    }
}
