//! The value of `--at`.

use std::str::FromStr;
use std::time::SystemTime;

use heronfs_client::{Client, Error, ErrorKind};
use heronfs_proto::index::UnixTime;
use heronfs_proto::path::Name;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::units::TimeSpan;

/// A time as a user writes it.
#[derive(Clone, Copy)]
pub enum TimeArgument {
    /// An RFC 3339 time.
    Absolute(UnixTime),
    /// This long before the command.
    BeforeNow(TimeSpan),
}

impl FromStr for TimeArgument {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let time = OffsetDateTime::parse(text, &Rfc3339).map(|time| SystemTime::from(time).into());
        time.map(Self::Absolute).or_else(|_| text.parse().map(Self::BeforeNow)).map_err(
            |_| "expected a time with its zone, like 2027-01-08T14:30:00Z, or a duration, like 2h",
        )
    }
}

impl TimeArgument {
    /// Returns the time on the clock of the index of `volume`, from which this host's can differ.
    pub async fn resolve_time(self, client: &Client, volume: &Name) -> Result<UnixTime, Error> {
        let span = match self {
            Self::Absolute(time) => return Ok(time),
            Self::BeforeNow(span) => span,
        };
        // The request advances the time of the last command, also if it is denied.
        match client.check_writable(volume).await {
            Err(error) if error.kind() != ErrorKind::PermissionDenied => return Err(error),
            _ => {}
        }
        Ok((SystemTime::from(client.get_volume_info(volume).await?.changed) - span.0).into())
    }
}

/// Formats `time` without rounding, so that `--at` selects the same state with it.
pub fn format_exact_time(time: UnixTime) -> String {
    humantime::format_rfc3339_nanos(time.max(UnixTime(0)).into()).to_string()
}
