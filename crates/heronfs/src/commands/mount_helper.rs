//! `heronfs mount-helper`, which `mount -t heronfs` runs through `mount.heronfs`.

use std::env;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use crate::exit::UsageError;
use crate::tree::REMOTE_PREFIX;

/// These are for `mount` and systemd, or state what every mount of heronfs does.
const IGNORED_OPTIONS: [&str; 14] = [
    "_netdev",
    "async",
    "auto",
    "comment",
    "defaults",
    "exec",
    "noatime",
    "noauto",
    "nodev",
    "nodiratime",
    "nofail",
    "nosuid",
    "nouser",
    "relatime",
];
/// These become the option of `heronfs mount` with the same name.
const FORWARDED_OPTIONS: [&str; 12] = [
    "allow-other",
    "cache-dir",
    "cache-size",
    "config",
    "credential",
    "log",
    "no-share",
    "seed",
    "share-listen",
    "spool-limit",
    "timeout",
    "zone",
];

#[derive(clap::Args)]
pub struct Arguments {
    /// heronfs:/VOLUME/path or /VOLUME/path; the path / has all volumes
    source: String,
    mount_point: PathBuf,
    /// The options of fstab
    #[arg(short = 'o', value_delimiter = ',')]
    options: Vec<String>,
    /// Ignore unknown options
    #[arg(short = 's')]
    is_sloppy: bool,
    /// Check the options, and do not mount
    #[arg(short = 'f')]
    is_fake: bool,
    /// No effect
    #[arg(short = 'n')]
    omits_mtab: bool,
    /// No effect
    #[arg(short = 'v')]
    is_verbose: bool,
}

/// Replaces this process by `heronfs mount --background`.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { source, mount_point, options, is_sloppy, is_fake, .. } = arguments;
    let mut command = Command::new(env::current_exe()?);
    // `mount -a` skips an entry whose source and mount point are in the kernel's table.
    command.args(["mount", "--background"]).arg(format!("--source={source}"));
    let path = source.strip_prefix(REMOTE_PREFIX).unwrap_or(&source);
    if path != "/" {
        command.arg(format!("--subdir={path}"));
    }
    let mut is_read_only = false;
    for option in &options {
        let (name, value) = option.split_at(option.find('=').unwrap_or(option.len()));
        let long_name = name.replace('_', "-");
        match name {
            "ro" | "rw" => is_read_only = name == "ro",
            _ if FORWARDED_OPTIONS.contains(&&*long_name) => {
                _ = command.arg(format!("--{long_name}{value}"))
            }
            _ if is_sloppy || name.starts_with("x-") || IGNORED_OPTIONS.contains(&name) => {}
            _ => {
                return Err(
                    UsageError(format!("the mount option {name:?} is not supported")).into()
                );
            }
        }
    }
    command.args(is_read_only.then_some("--read-only")).arg("--").arg(mount_point);
    if is_fake { Ok(()) } else { Err(command.exec().into()) }
}
