//! Exit codes and the one-line cause of a failure.

use std::process;

use clap::error::ErrorKind;
pub use heronfs_config::UsageError;
use heronfs_net::CredentialError;
use heronfs_peer::PeerError;
use heronfs_proto::path::RemotePath;
use serde::{Deserialize, Serialize};

use crate::output::{OutputError, escape_text, print_message};

/// The end of `heronfs --help`.
pub const EXIT_CODE_HELP: &str = "Exit codes:
  0  success; a write is acknowledged
  1  other error
  2  usage error
  3  not found
  4  unavailable; a write was refused and is never visible
  5  the outcome of a write is unknown
  6  permission denied, or over quota
  7  conflict";

const OTHER_EXIT_CODE: i32 = 1;
const USAGE_EXIT_CODE: i32 = 2;
const NOT_FOUND_EXIT_CODE: i32 = 3;
const DENIED_EXIT_CODE: i32 = 6;
const CONFLICT_EXIT_CODE: i32 = 7;
/// Shells report a process that a signal ended as this plus the signal's number.
pub const SIGNAL_EXIT_CODE_BASE: i32 = 128;

/// A signal ended the command.
#[derive(Debug, thiserror::Error)]
#[error("interrupted by signal {signal_number}")]
pub struct Interrupted {
    /// The number of the signal.
    pub signal_number: i32,
}

/// The child process of `put` did not start, or did not exit with code 0.
#[derive(Debug, thiserror::Error)]
#[error("{cause}; nothing was stored")]
pub struct CommandFailure {
    /// What happened to the child.
    pub cause: String,
    /// The exit code that a shell would report for it.
    pub exit_code: i32,
}

/// The daemon of `--background` has failed to start.
#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
pub struct DaemonFailure {
    /// The line that the daemon has reported.
    pub cause: String,
    /// The daemon's exit code.
    pub exit_code: i32,
}

/// An entry of an earlier tree cannot be restored. The fields are its path and the cause.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum RestoreError {
    /// The index lacks a part of its earlier state.
    #[error("cannot restore {0}: {1}")]
    NotRetained(RemotePath, String),
    /// A current entry prevents it.
    #[error("cannot restore {0}: {1}")]
    Conflict(RemotePath, String),
}

/// Prints help, the version, or clap's message joined into one line, and exits.
pub fn exit_with_usage_error(error: &clap::Error) -> ! {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    let message = error.render().to_string();
    let is_cause = |line: &&str| !line.starts_with("Usage:") && !line.starts_with("For more");
    let lines = message.lines().take_while(is_cause).map(str::trim).filter(|line| !line.is_empty());
    let cause = Vec::from_iter(lines).join(" ").replace(" tip:", "; tip:");
    print_message(format_args!("{} (see --help)", cause.trim_start_matches("error: ")));
    process::exit(USAGE_EXIT_CODE)
}

/// Prints the cause of a failure and exits at once, without waiting for background tasks.
pub fn exit_with_result(result: anyhow::Result<()>) -> ! {
    let Err(error) = result else { process::exit(0) };
    if error.downcast_ref().is_some_and(OutputError::is_broken_pipe) {
        process::exit(SIGNAL_EXIT_CODE_BASE + rustix::process::Signal::PIPE.as_raw());
    }
    print_error(&error);
    process::exit(get_exit_code(&error))
}

/// Prints `error` and its causes as one line.
pub fn print_error(error: &anyhow::Error) {
    print_message(describe_error(error));
}

/// Returns `error` and its causes as one line.
pub fn describe_error(error: &anyhow::Error) -> String {
    let mut line = error.to_string();
    for cause in error.chain().skip(1).map(ToString::to_string) {
        if !line.contains(&cause) {
            line = format!("{line}: {cause}");
        }
    }
    escape_text(&line).into_owned()
}

fn get_exit_code(error: &anyhow::Error) -> i32 {
    let credential_error = match error.downcast_ref() {
        Some(PeerError::Credential(error)) => Some(error),
        _ => error.downcast_ref(),
    };
    if let Some(error) = error.downcast_ref::<heronfs_client::Error>() {
        error.exit_code().into()
    } else if let Some(Interrupted { signal_number }) = error.downcast_ref() {
        SIGNAL_EXIT_CODE_BASE + signal_number
    } else if let Some(CommandFailure { exit_code, .. }) = error.downcast_ref() {
        *exit_code
    } else if let Some(DaemonFailure { exit_code, .. }) = error.downcast_ref() {
        *exit_code
    } else if let Some(error) = error.downcast_ref() {
        match error {
            RestoreError::NotRetained(..) => NOT_FOUND_EXIT_CODE,
            RestoreError::Conflict(..) => CONFLICT_EXIT_CODE,
        }
    } else if error.is::<UsageError>()
        || matches!(error.downcast_ref(), Some(PeerError::InvalidSetting(_)))
    {
        USAGE_EXIT_CODE
    } else if let Some(CredentialError::NoAuthorityKey | CredentialError::NotFleet(_)) =
        credential_error
    {
        DENIED_EXIT_CODE
    } else {
        OTHER_EXIT_CODE
    }
}
