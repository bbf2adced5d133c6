//! Requests as `heronfs` commands.

use std::process::Output;
use std::time::Duration;

use anyhow::{Result, bail};
use heronfs_check::history::{Condition, Interface, Request, Response, SnapshotAction};
use heronfs_local::VOLUME;
use heronfs_workload::{CommandRunner, ListedFile};
use serde::Deserialize;

use super::catalog::build_listing;
use super::daemon::run_with_input;
use super::{Client, Directory};

pub(crate) struct CliClient {
    runner: CommandRunner,
    /// The version that the last `Stat` found.
    last_version: u64,
}

#[derive(Deserialize)]
struct Entry {
    size: u64,
    version: u64,
}

impl CliClient {
    pub fn new(runner: CommandRunner) -> Self {
        Self { runner, last_version: 0 }
    }

    fn build_command_line(&self, directory: &Directory, request: Request) -> Result<String> {
        let directory_path = format!("/{VOLUME}/{}", directory.get_name());
        let get_path = |name_index| format!("/{VOLUME}/{}", directory.get_key(name_index));
        Ok(match request {
            Request::CreateDirectory => format!("mkdir -p {directory_path}"),
            Request::Put { name_index, condition, .. } => {
                let option = match condition {
                    Condition::Always => String::new(),
                    Condition::Absent => "--if-absent".to_owned(),
                    Condition::Content(_) => format!("--if-version={}", self.last_version),
                };
                format!("put - {} {option}", get_path(name_index))
            }
            Request::Delete { name_index } => format!("rm {}", get_path(name_index)),
            Request::Rename { source_index, destination_index } => {
                format!("mv {} {}", get_path(source_index), get_path(destination_index))
            }
            Request::List => format!("ls --json {directory_path}"),
            Request::Stat { name_index } => format!("stat --json {}", get_path(name_index)),
            Request::Read { name_index, length: u64::MAX, offset: 0 } => {
                format!("cat {}", get_path(name_index))
            }
            Request::Read { name_index, offset, length } => {
                format!("cat {} --offset={offset} --length={length}", get_path(name_index))
            }
            Request::Snapshot { snapshot_index, action: SnapshotAction::Create } => {
                format!("snapshot create {directory_path} {snapshot_index}")
            }
            Request::Snapshot { snapshot_index, action: SnapshotAction::Delete } => {
                format!("snapshot delete {directory_path} {snapshot_index}")
            }
            Request::Snapshot { .. } => bail!("a snapshot is read like a directory"),
            Request::SetProtection { is_protected: true } => {
                format!("protect {directory_path} --after=0s")
            }
            Request::SetProtection { is_protected: false } => format!("unprotect {directory_path}"),
            Request::ReadHandle { .. } => bail!("the command line has no descriptors"),
        })
    }
}

impl Client for CliClient {
    fn interface(&self) -> Interface {
        Interface::Cli
    }

    fn execute(
        &mut self,
        directory: &Directory,
        request: Request,
        timeout: Option<Duration>,
    ) -> Result<Response> {
        let command_line = self.build_command_line(directory, request)?;
        let mut command =
            self.runner.build_command(&Vec::from_iter(command_line.split_whitespace()));
        command.args(timeout.map(|timeout| format!("--timeout={}ms", timeout.as_millis())));
        let input = match request {
            Request::Put { content_id, .. } => directory.get_content(content_id).to_vec(),
            _ => Vec::new(),
        };
        let output = run_with_input(&mut command, &input)?;
        Ok(match (request, classify_failure(request, &output)) {
            (Request::Read { offset, .. }, Some(failure)) => {
                directory.check_prefix(offset, &output.stdout, failure)
            }
            (_, Some(failure)) => failure,
            (Request::Read { offset, length, .. }, None) => {
                directory.identify_bytes(offset, length, &output.stdout)
            }
            (Request::Stat { .. }, None) => {
                let entry: Entry = serde_json::from_slice(&output.stdout)?;
                self.last_version = entry.version;
                Response::Found(vec![entry.size])
            }
            (Request::List, None) => {
                let files = parse_listing(&output.stdout)?;
                build_listing(files.into_iter().map(|file| (file.path, file.size)))
            }
            (_, None) => Response::Acknowledged,
        })
    }
}

/// Parses the output of `heronfs ls --json`.
pub(crate) fn parse_listing(output: &[u8]) -> serde_json::Result<Vec<ListedFile>> {
    serde_json::Deserializer::from_slice(output).into_iter().collect()
}

fn classify_failure(request: Request, output: &Output) -> Option<Response> {
    let message = String::from_utf8_lossy(&output.stderr).trim().to_owned();
    let is_write = request.is_mutation() || request == Request::CreateDirectory;
    Some(match output.status.code() {
        Some(0) => return None,
        Some(3) => Response::NotFound,
        Some(4) if message.contains("unavailable") => Response::Unavailable(message),
        Some(5) if is_write => Response::Unknown(message),
        Some(6) if message.contains("is protected") => Response::Denied,
        Some(2) if message.contains("is no protected directory") => Response::ConditionFailed,
        Some(7) => Response::ConditionFailed,
        _ => Response::Invalid(format!("{}: {message}", output.status)),
    })
}
