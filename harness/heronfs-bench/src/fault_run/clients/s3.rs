//! Requests to an S3 endpoint, which `curl` signs and sends.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use heronfs_check::history::{Condition, Interface, Request, Response};
use heronfs_local::VOLUME;
use heronfs_workload::CommandRunner;
use serde_json::Value;

use super::catalog::build_listing;
use super::daemon::run_with_input;
use super::{Client, Daemon, Directory};

/// Both the access key and the secret key of the endpoint, which listens on loopback.
const KEY: &str = "history-checker";
/// `curl` prints these after the transfer, as the last line of its standard error.
const TRAILER_FORMAT: &str = "%{stderr}\n%{http_code}|%header{content-length}|%header{etag}";

pub(crate) struct S3Client {
    bucket_url: String,
    /// The ETag that the last `Stat` found.
    last_etag: String,
}

impl S3Client {
    /// Starts an endpoint that logs to `log_path`.
    pub fn start(runner: &CommandRunner, log_path: &Path) -> Result<(Self, Daemon)> {
        let mut command = runner.build_command(&["s3", "--json", "--listen=127.0.0.1:0"]);
        command.env("HERONFS_S3_ACCESS_KEY", KEY).env("HERONFS_S3_SECRET_KEY", KEY);
        let mut daemon = Daemon(command.stderr(File::create(log_path)?).spawn()?);
        let mut line = String::new();
        BufReader::new(daemon.0.stdout.as_mut().context("no pipe")?).read_line(&mut line)?;
        let record: Value = serde_json::from_str(&line).context("the S3 endpoint did not start")?;
        let bucket_url = format!("{}/{VOLUME}", record["url"].as_str().context("no url")?);
        Ok((Self { bucket_url, last_etag: String::new() }, daemon))
    }

    fn build_command(&self, directory: &Directory, request: Request) -> Result<Command> {
        let mut command = Command::new("curl");
        command.args(["--disable", "--silent", "--show-error", "--noproxy", "*"]);
        command.args(["--aws-sigv4", "aws:amz:local:s3", "--user", &format!("{KEY}:{KEY}")]);
        command.args(["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-w", TRAILER_FORMAT]);
        let (url, name) = (&self.bucket_url, directory.get_name());
        let prefix = name.replace('/', "%2F");
        let get_url = |name_index| format!("{url}/{}", directory.get_key(name_index));
        match request {
            Request::CreateDirectory => {
                command.args(["-X", "PUT", "--data-binary", "", &format!("{url}/{name}/")])
            }
            Request::Put { name_index, condition, .. } => match condition {
                Condition::Always => &mut command,
                Condition::Absent => command.args(["-H", "If-None-Match: *"]),
                Condition::Content(_) => {
                    command.args(["-H", &format!("If-Match: {}", self.last_etag)])
                }
            }
            .args(["-X", "PUT", "--data-binary", "@-", &get_url(name_index)])
            .args(["-H", "Content-Type: application/octet-stream"]),
            Request::Delete { name_index } => command.args(["-X", "DELETE", &get_url(name_index)]),
            Request::List => command.arg(format!("{url}?list-type=2&prefix={prefix}%2F")),
            Request::Stat { name_index } => command.args(["--head", &get_url(name_index)]),
            Request::Read { name_index, offset: 0, length: u64::MAX } => {
                command.arg(get_url(name_index))
            }
            Request::Read { name_index, offset, length } => {
                let range = format!("{offset}-{}", offset + length - 1);
                command.args(["--range", &range, &get_url(name_index)])
            }
            _ => bail!("S3 has no {request:?}"),
        };
        Ok(command)
    }
}

impl Client for S3Client {
    fn interface(&self) -> Interface {
        Interface::S3
    }

    fn execute(
        &mut self,
        directory: &Directory,
        request: Request,
        _timeout: Option<Duration>,
    ) -> Result<Response> {
        let input = match request {
            Request::Put { content_id, .. } => directory.get_content(content_id).to_vec(),
            _ => Vec::new(),
        };
        let output = run_with_input(&mut self.build_command(directory, request)?, &input)?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        let fields: Vec<_> = stderr.lines().last().unwrap_or_default().split('|').collect();
        let [status, content_length, etag] = fields[..] else { bail!("curl printed {stderr:?}") };
        let get_text = || String::from_utf8_lossy(&output.stdout).into_owned();
        let is_conditional =
            matches!(request, Request::Put { condition: Condition::Content(_), .. });
        Ok(match (request, status.parse::<u16>()?) {
            (Request::Read { offset, .. }, 200 | 206) if !output.status.success() => {
                directory.check_prefix(offset, &output.stdout, Response::Unavailable(stderr.into()))
            }
            (Request::Read { offset, length, .. }, 200 | 206) => {
                directory.identify_bytes(offset, length, &output.stdout)
            }
            (Request::Read { offset, length, .. }, 416) => {
                directory.identify_bytes(offset, length, &[])
            }
            (Request::Stat { .. }, 200) => {
                self.last_etag = etag.to_owned();
                Response::Found(vec![content_length.parse()?])
            }
            (Request::List, 200) => {
                match parse_listing(&get_text()).context("malformed listing")? {
                    // The snapshot may also be missing.
                    Response::Listing(files)
                        if files.is_empty() && directory.snapshot_index.is_some() =>
                    {
                        Response::Names(Default::default())
                    }
                    listing => listing,
                }
            }
            (Request::Delete { .. }, 204) => Response::DeletedOrAbsent,
            (_, 200) => Response::Acknowledged,
            (_, 404) if is_conditional => Response::ConditionFailed,
            (_, 404) => Response::NotFound,
            (_, 403) if get_text().contains("is protected") => Response::Denied,
            (_, 412) => Response::ConditionFailed,
            (_, 503) => Response::Unavailable(get_text()),
            // Status 0 is a connection that closed before the response.
            (_, 0 | 500) => Response::Unknown(format!("{stderr} {}", get_text())),
            _ => Response::Invalid(format!("status {status}: {}", get_text())),
        })
    }
}

fn parse_listing(xml: &str) -> Option<Response> {
    let find_element = |xml: &str, name: &str| {
        Some(xml.split_once(&format!("<{name}>"))?.1.split_once('<')?.0.to_owned())
    };
    let parse_entry =
        |xml| Some((find_element(xml, "Key")?, find_element(xml, "Size")?.parse().ok()?));
    let entries: Vec<_> =
        xml.split("<Contents>").skip(1).map(parse_entry).collect::<Option<_>>()?;
    Some(build_listing(entries.into_iter().filter(|(key, _)| !key.ends_with('/'))))
}
