//! Sizes, durations, addresses and zones as users write them, in arguments and in the configuration file.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use heronfs_proto::ChunkSize;
use heronfs_proto::ring::MAX_ZONE_BYTES;
use serde::Deserialize;

/// A TOML value that may be written without quotes if it has no unit.
#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a whole number, or a string with a number and a unit")]
enum Quantity {
    Number(u64),
    Text(String),
}

impl Quantity {
    fn parse<T: FromStr>(self) -> Result<T, T::Err> {
        match self {
            Self::Number(number) => number.to_string().parse(),
            Self::Text(text) => text.parse(),
        }
    }
}

/// A number of bytes, such as `4096`, `64KiB` or `90GB`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Quantity")]
pub struct Size(pub u64);

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let size = text.parse::<ByteSize>().map(|size| Self(size.as_u64()));
        size.map_err(|_| format!("{text:?} is not a size, expected one like 4096, 64KiB or 90GB"))
    }
}

impl TryFrom<Quantity> for Size {
    type Error = String;

    fn try_from(quantity: Quantity) -> Result<Self, String> {
        quantity.parse()
    }
}

impl fmt::Display for Size {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&ByteSize(self.0).to_string())
    }
}

/// A duration, such as `500ms`, `1h` or `7d`. A number without a unit is in seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Quantity")]
pub struct TimeSpan(pub Duration);

impl TimeSpan {
    /// 100 years, so that adding a span to a clock reading cannot overflow.
    const MAX: Duration = Duration::from_secs(36_525 * 86_400);
}

impl FromStr for TimeSpan {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let seconds = text.parse().ok().and_then(|value| Duration::try_from_secs_f64(value).ok());
        match seconds.or_else(|| humantime::parse_duration(text).ok()) {
            Some(duration) if duration <= Self::MAX => Ok(Self(duration)),
            Some(_) => Err(format!("the duration {text:?} exceeds 100 years")),
            None => Err(format!("{text:?} is not a duration, expected one like 30s, 1h or 7d")),
        }
    }
}

impl TryFrom<Quantity> for TimeSpan {
    type Error = String;

    fn try_from(quantity: Quantity) -> Result<Self, String> {
        quantity.parse()
    }
}

impl fmt::Display for TimeSpan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_duration(self.0).fmt(formatter)
    }
}

/// `HOST:PORT`, not yet resolved.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct HostPort(pub String);

impl FromStr for HostPort {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim();
        let is_host = |host: &str| !host.is_empty() && !host.contains([' ', ',', '/']);
        match text.rsplit_once(':') {
            Some((host, port)) if is_host(host) && port.parse::<u16>().is_ok() => {
                Ok(Self(text.to_owned()))
            }
            _ => Err(format!("{text:?} is not an address, expected HOST:PORT")),
        }
    }
}

impl TryFrom<String> for HostPort {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

/// The name of a failure domain.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(try_from = "String")]
pub struct Zone(pub String);

impl FromStr for Zone {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.len() {
            ..=MAX_ZONE_BYTES => Ok(Self(text.to_owned())),
            length => Err(format!("the zone has {length} bytes, the limit is {MAX_ZONE_BYTES}")),
        }
    }
}

impl TryFrom<String> for Zone {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

/// Parses the value of `--chunk-size`.
pub fn parse_chunk_size(text: &str) -> Result<ChunkSize, String> {
    ChunkSize::try_from(text.parse::<Size>()?.0).map_err(|error| error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_distinguish_binary_and_decimal_units() {
        let cases =
            [("4096", 4096), ("64KiB", 65_536), ("4 MiB", 4 << 20), ("90GB", 90_000_000_000)];
        for (text, expected) in cases {
            assert_eq!(text.parse(), Ok(Size(expected)));
        }
        for text in ["", "-1", "4XB", "1,5GB", "MiB"] {
            assert!(text.parse::<Size>().is_err(), "{text:?}");
        }
    }

    #[test]
    fn durations_default_to_seconds() {
        for (text, milliseconds) in
            [("0s", 0), ("1.5", 1500), ("1h", 3_600_000), ("7d", 604_800_000)]
        {
            assert_eq!(text.parse(), Ok(TimeSpan(Duration::from_millis(milliseconds))));
        }
        for text in ["", "-1", "nan", "inf", "soon", "1e18"] {
            assert!(text.parse::<TimeSpan>().is_err(), "{text:?}");
        }
    }
}
