//! Percentiles in which a failure is infinite.

use std::fmt;

use serde::{Serialize, Serializer};

/// Nearest-rank percentiles: p99 equals the maximum for fewer than 100 values.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    /// The median.
    #[serde(serialize_with = "serialize_value")]
    pub p50: f64,
    /// The 90th percentile.
    #[serde(serialize_with = "serialize_value")]
    pub p90: f64,
    /// The 99th percentile.
    #[serde(serialize_with = "serialize_value")]
    pub p99: f64,
    /// The largest value.
    #[serde(serialize_with = "serialize_value")]
    pub max: f64,
    /// The arithmetic mean.
    #[serde(serialize_with = "serialize_value")]
    pub mean: f64,
}

impl Percentiles {
    /// Returns the percentiles of `values`, or `None` if there are none.
    pub fn compute(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut values = Vec::from_iter(values);
        values.sort_by(f64::total_cmp);
        let max = *values.last()?;
        let select_value = |percent: usize| values[(values.len() * percent).div_ceil(100) - 1];
        let mean = values.iter().sum::<f64>() / values.len() as f64;
        Some(Self {
            p50: select_value(50),
            p90: select_value(90),
            p99: select_value(99),
            max,
            mean,
        })
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50, p90, p99, max, .. } = self;
        write!(formatter, "p50 {p50:.3}  p90 {p90:.3}  p99 {p99:.3}  max {max:.3}")
    }
}

/// JSON has no infinity, and `null` could be mistaken for a missing measurement.
fn serialize_value<S: Serializer>(value: &f64, serializer: S) -> Result<S::Ok, S::Error> {
    if value.is_finite() {
        serializer.serialize_f64(*value)
    } else {
        serializer.serialize_str("inf")
    }
}
