//! The figures of one run, and their summary over seeds.

use std::fmt::{self, Write};

use heronfs_proto::MAX_COPIES;

/// Element `i` counts the chunks with `i` copies, and the last also those with more.
pub type Histogram = [u64; MAX_COPIES as usize + 2];

/// The state of the campus at one time.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// The time since the start.
    pub seconds: u64,
    /// The number of peers that run.
    pub running_peer_count: usize,
    /// The total since the start.
    pub pulled_bytes: u64,
    /// The copy counts of all chunks.
    pub histogram: Histogram,
}

/// The results of one run.
#[derive(Debug, Default)]
pub struct Report {
    figures: Vec<(String, f64)>,
    /// The figures that exceed their limits.
    pub violations: Vec<String>,
    /// The samples of the run.
    pub timeline: Vec<Sample>,
    /// The slowdown of each measured read, in ascending order. That of a failed one is infinite.
    pub slowdowns: Vec<f64>,
}

impl Report {
    /// Adds a figure without a limit.
    pub fn add_figure(&mut self, name: &str, value: f64) {
        self.figures.push((name.to_owned(), value));
    }

    /// Adds a figure that must not exceed `limit`.
    pub fn check_figure(&mut self, name: &str, value: f64, limit: f64) {
        self.add_figure(name, value);
        self.check_value(name, value, limit);
    }

    /// Requires that the figure called `name` exists and does not exceed `limit`.
    pub fn check_limit(&mut self, name: &str, limit: f64) {
        let value = self.get_figure(name);
        assert!(!value.is_nan(), "the report has no figure {name:?}");
        self.check_value(name, value, limit);
    }

    fn check_value(&mut self, name: &str, value: f64, limit: f64) {
        if value > limit {
            self.violations.push(format!("{name} is {value:.3}, expected at most {limit:.3}"));
        }
    }

    /// Returns the name and the unrounded value of each figure.
    pub fn list_figures(&self) -> impl Iterator<Item = (&str, f64)> {
        self.figures.iter().map(|(name, value)| (name.as_str(), *value))
    }

    /// Returns the figure called `name`, or NaN.
    pub fn get_figure(&self, name: &str) -> f64 {
        self.figures.iter().find(|figure| figure.0 == name).map_or(f64::NAN, |figure| figure.1)
    }

    /// Returns the slowdown at `quantile`, from 0 to 1, or NaN without any.
    pub fn get_slowdown(&self, quantile: f64) -> f64 {
        let slowdown = self.slowdowns.get((self.slowdowns.len() as f64 * quantile) as usize);
        slowdown.or(self.slowdowns.last()).copied().unwrap_or(f64::NAN)
    }

    /// Formats `timeline` as CSV.
    pub fn format_timeline(&self) -> String {
        let mut text = "seconds,running_peers,pulled_bytes".to_owned();
        text.extend((0..Histogram::default().len()).map(|count| format!(",copies_{count}")));
        for Sample { seconds, running_peer_count, pulled_bytes, histogram } in &self.timeline {
            let _ = write!(text, "\n{seconds},{running_peer_count},{pulled_bytes}");
            text.extend(histogram.iter().map(|chunk_count| format!(",{chunk_count}")));
        }
        text + "\n"
    }
}

fn round_figure(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.figures
            .iter()
            .try_for_each(|(name, value)| write!(formatter, "{name}={} ", round_figure(*value)))?;
        self.violations
            .iter()
            .try_for_each(|violation| write!(formatter, "\n  violation: {violation}"))
    }
}

/// Formats a Markdown table with the range of each figure.
pub fn format_summary(reports: &[Report]) -> String {
    let mut text =
        "| figure | min | median | max | mean | runs above 0 |\n|---|---|---|---|---|---|\n"
            .to_owned();
    for (name, _) in reports.iter().take(1).flat_map(|report| &report.figures) {
        let mut values: Vec<_> =
            reports.iter().map(|report| round_figure(report.get_figure(name))).collect();
        values.sort_by(f64::total_cmp);
        let [min, median, max] = [0, values.len() / 2, values.len() - 1].map(|index| values[index]);
        let positive_count = values.iter().filter(|&&value| value > 0.0).count();
        let mean = round_figure(values.iter().sum::<f64>() / values.len() as f64);
        let _ = writeln!(text, "| {name} | {min} | {median} | {max} | {mean} | {positive_count} |");
    }
    let mut pooled = Report::default();
    pooled.slowdowns.extend(reports.iter().flat_map(|report| &report.slowdowns));
    pooled.slowdowns.sort_by(f64::total_cmp);
    if let read_count @ 1.. = pooled.slowdowns.len() {
        let values = [0.5, 0.99, 0.999, 1.0].map(|quantile| pooled.get_slowdown(quantile));
        let _ = writeln!(text, "\np50, p99, p99.9 and maximum of {read_count} reads: {values:.3?}");
    }
    let failure_count = reports.iter().filter(|report| !report.violations.is_empty()).count();
    text + &format!("\n{failure_count} of {} runs have a violation.\n", reports.len())
}
