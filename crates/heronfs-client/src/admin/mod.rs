//! Administration: founding index groups, inspecting peers and checking files.

mod access;
mod backup;
mod conversion;
mod crawl;
mod deletion;
mod enrollment;
mod export_format;
mod founding;
mod fsck;
mod peers;
mod recovery;
mod registration;
mod upgrade;
mod volumes;

use std::time::Duration;

pub use conversion::Conversion;
pub use crawl::RingCrawl;
pub use export_format::ExportReader;
pub use fsck::{CopyCache, CopyCounter, FileHealth, FsckSummary};
pub use recovery::{MemberStatus, RecoveryOutcome};
pub use upgrade::{PeerRelease, UpgradeStatus};

/// The interval at which a long operation is polled or retried.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A survey of many peers counts one as dead after this long, as the failure detector does.
const PEER_TIMEOUT: Duration = Duration::from_secs(3);
