//! The settings that the command and the Python package share: options, environment variables and
//! the configuration file.

mod logging;
mod peer_settings;
mod settings;
pub mod toml_file;
pub mod units;

pub use logging::LogFilter;
pub use peer_settings::PeerSettings;
pub use settings::{GlobalArguments, Settings, create_seed_resolver};

/// The arguments or the configuration are invalid.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);

impl UsageError {
    /// Reports that `option` is set neither by argument, by `variable` nor in the file.
    pub fn for_missing(option: &str, variable: &str) -> Self {
        Self(format!("{option} is required; pass it, set {variable} or use a configuration file"))
    }
}
