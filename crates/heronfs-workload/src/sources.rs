//! Classifies the sources that `heronfs cat --stats --json` prints.

use std::iter::Sum;
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

/// The bytes of one or more reads by source. The three counts are disjoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceBytes {
    /// From the cache or from a holder on the reader's host.
    pub own_host: u64,
    /// From holders on other hosts.
    pub holders: u64,
    /// From readers and caches on other hosts.
    pub readers: u64,
}

#[derive(Deserialize)]
struct SourceLine {
    source: String,
    address: Option<SocketAddr>,
    bytes: u64,
}

impl SourceBytes {
    /// Sums the statistics in `stderr` of a reader on `host_address`, and ignores other lines.
    pub(crate) fn parse_statistics(stderr: &str, host_address: IpAddr) -> Self {
        let mut sum = Self::default();
        for SourceLine { source, address, bytes } in stderr.lines().flat_map(serde_json::from_str) {
            if address.is_none_or(|address| address.ip() == host_address) {
                sum.own_host += bytes;
            } else if source == "holder" {
                sum.holders += bytes;
            } else {
                sum.readers += bytes;
            }
        }
        sum
    }

    /// Returns `byte_count` as a fraction of the bytes from all sources.
    pub(crate) fn get_fraction(&self, byte_count: u64) -> f64 {
        byte_count as f64 / (self.own_host + self.holders + self.readers).max(1) as f64
    }
}

impl Sum for SourceBytes {
    fn sum<I: Iterator<Item = Self>>(reads: I) -> Self {
        reads.fold(Self::default(), |sum, read| Self {
            own_host: sum.own_host + read.own_host,
            holders: sum.holders + read.holders,
            readers: sum.readers + read.readers,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_and_local_holder_count_as_own_host() {
        let stderr = r#"{"source":"cache","address":null,"bytes":1}
{"source":"holder","address":"192.0.2.1:7401","bytes":2}
{"source":"holder","address":"192.0.2.2:7400","bytes":4}
{"source":"reader","address":"192.0.2.3:7400","bytes":8}
error: unavailable"#;
        let expected = SourceBytes { own_host: 3, holders: 4, readers: 8 };
        assert_eq!(SourceBytes::parse_statistics(stderr, [192, 0, 2, 1].into()), expected);
    }
}
