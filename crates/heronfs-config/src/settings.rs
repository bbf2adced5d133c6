//! The common options. An argument overrides an environment variable, which overrides the file.

use std::env;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Args;
use clap::builder::BoolishValueParser;
use heronfs_client::{ClientConfig, DEFAULT_TIMEOUT, SeedResolver, Sharing};
use serde::Deserialize;

use crate::toml_file::{load_toml_file, resolve_path};
use crate::units::{HostPort, Size, TimeSpan, Zone};
use crate::{LogFilter, PeerSettings, UsageError};

const SYSTEM_CONFIGURATION_PATH: &str = "/etc/heronfs/config.toml";
/// Operations get this share of `--timeout`, so that the process has exited when it has passed.
const OPERATION_TIMEOUT_SHARE: f64 = 0.95;

/// The options that every subcommand accepts.
#[derive(Args)]
pub struct GlobalArguments {
    /// TOML configuration file [default: ~/.config/heronfs/config.toml, /etc/heronfs/config.toml]
    #[arg(long, global = true, env = "HERONFS_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    settings: Settings,
    /// Print results as JSON, one object per line
    #[arg(long, global = true)]
    pub json: bool,
}

/// The common options that are also keys of the configuration file.
#[derive(Args, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Settings {
    /// Credential file, from `heronfs init` or `heronfs credential create`
    #[arg(long, global = true, env = "HERONFS_CREDENTIAL", value_name = "FILE")]
    pub credential: Option<PathBuf>,
    /// Address of any peer; repeatable or comma-separated
    #[arg(long = "seed", global = true, env = "HERONFS_SEEDS", value_name = "HOST:PORT")]
    #[arg(value_delimiter = ',', hide_env_values = true, value_parser = parse_seed)]
    pub seeds: Vec<HostPort>,
    /// Building or other failure domain of this machine
    #[arg(long, global = true, env = "HERONFS_ZONE", value_name = "NAME")]
    pub zone: Option<Zone>,
    /// Directory of a mount's spool and recovery files, and of its cache without a peer [default: /var/tmp]
    #[arg(long, global = true, env = "HERONFS_CACHE_DIR", value_name = "DIR")]
    #[serde(alias = "cache_dir")]
    pub cache_dir: Option<PathBuf>,
    /// Most disk space for this host's cache; 0 turns it off [default: 10% of the disk, at most 50GiB]
    #[arg(long, global = true, env = "HERONFS_CACHE_SIZE", value_name = "SIZE")]
    #[serde(alias = "cache_size")]
    pub cache_size: Option<Size>,
    /// Fail after this long without progress [default: 30s]
    #[arg(long, global = true, env = "HERONFS_TIMEOUT", value_name = "DURATION")]
    pub timeout: Option<TimeSpan>,
    /// Address on which a reader shares verified blocks [default: an ephemeral port]
    #[arg(long, global = true, env = "HERONFS_SHARE_LISTEN", value_name = "IP:PORT")]
    #[serde(alias = "share_listen")]
    pub share_listen: Option<SocketAddr>,
    /// Do not share blocks with other readers
    #[arg(long, global = true, env = "HERONFS_NO_SHARE", value_parser = BoolishValueParser::new())]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    #[arg(value_name = "BOOL")]
    #[serde(alias = "no_share")]
    pub no_share: Option<bool>,
    /// Log level or filter, such as `debug` or `heronfs_ring=trace`
    #[arg(long, global = true, env = "HERONFS_LOG", value_name = "FILTER")]
    pub log: Option<LogFilter>,
    /// The `[peer]` table.
    #[arg(skip)]
    pub peer: PeerSettings,
}

impl GlobalArguments {
    /// Completes the arguments from the configuration file, if there is one.
    pub fn resolve_settings(mut self) -> Result<Settings, UsageError> {
        self.settings.seeds.retain(|seed| !seed.0.is_empty());
        let Some(path) = self.config.or_else(find_default_file) else { return Ok(self.settings) };
        let (arguments, file) = (self.settings, load_file(&path)?);
        Ok(Settings {
            credential: arguments.credential.or(file.credential),
            seeds: if arguments.seeds.is_empty() { file.seeds } else { arguments.seeds },
            zone: arguments.zone.or(file.zone),
            cache_dir: arguments.cache_dir.or(file.cache_dir),
            cache_size: arguments.cache_size.or(file.cache_size),
            timeout: arguments.timeout.or(file.timeout),
            share_listen: arguments.share_listen.or(file.share_listen),
            no_share: arguments.no_share.or(file.no_share),
            log: arguments.log.or(file.log),
            peer: file.peer,
        })
    }
}

impl Settings {
    /// Returns the value of `--credential`.
    pub fn get_credential_path(&self) -> Result<&Path, UsageError> {
        let path = self.credential.as_deref();
        path.ok_or_else(|| UsageError::for_missing("--credential", "HERONFS_CREDENTIAL"))
    }

    /// Returns the value of `--timeout`.
    pub fn get_timeout(&self) -> Duration {
        self.timeout.map_or(DEFAULT_TIMEOUT, |timeout| timeout.0)
    }

    /// Returns the settings of a client, without its seeds.
    pub fn build_client_config(&self) -> ClientConfig {
        let is_sharing = self.no_share != Some(true);
        ClientConfig {
            zone: self.zone.clone().unwrap_or_default().0,
            // A background mount leaves its working directory.
            cache_directory: (self.cache_dir.clone())
                .map(|path| std::path::absolute(&path).unwrap_or(path)),
            cache_size: self.cache_size.map(|size| size.0),
            sharing: if is_sharing {
                Sharing::Enabled(self.share_listen)
            } else {
                Sharing::Disabled
            },
            timeout: self.get_timeout().mul_f64(OPERATION_TIMEOUT_SHARE),
            ..ClientConfig::new(Vec::new())
        }
    }
}

/// Returns a resolver for `seeds`, of which there must be at least one.
pub fn create_seed_resolver(seeds: &[HostPort]) -> Result<SeedResolver, UsageError> {
    if seeds.is_empty() {
        return Err(UsageError::for_missing("--seed", "HERONFS_SEEDS"));
    }
    Ok(SeedResolver::new(seeds.iter().map(|HostPort(name)| name.clone())))
}

/// Accepts an empty item, which an empty variable or a trailing comma gives; it is dropped later.
fn parse_seed(text: &str) -> Result<HostPort, String> {
    if text.trim().is_empty() { Ok(HostPort(String::new())) } else { text.parse() }
}

fn find_default_file() -> Option<PathBuf> {
    let user_directory = env::var_os("XDG_CONFIG_HOME")
        .filter(|directory| !directory.is_empty())
        .map(PathBuf::from)
        .or_else(|| Some(env::home_dir()?.join(".config")));
    let user_path = user_directory.map(|directory| directory.join("heronfs/config.toml"));
    user_path.into_iter().chain([SYSTEM_CONFIGURATION_PATH.into()]).find(|path| path.exists())
}

fn load_file(path: &Path) -> Result<Settings, UsageError> {
    let mut settings: Settings = load_toml_file(path)?;
    let paths = [&mut settings.credential, &mut settings.cache_dir, &mut settings.peer.data_dir];
    for value in paths.into_iter().flatten().chain(&mut settings.peer.storage_dirs) {
        *value = resolve_path(path, value);
    }
    Ok(settings)
}
