//! Requests through one long-lived library client with directory leases.

use std::time::Duration;

use anyhow::Result;
use futures::TryStreamExt;
use heronfs_check::history::{Condition, ContentId, Interface, Request, Response};
use heronfs_client::{
    self as library, ClientConfig, Credential, Error, ErrorKind, File, OpenOptions, RemotePath,
    RemoveMode, WriteOptions,
};
use heronfs_local::{LocalCluster, VOLUME};
use tokio::runtime::{Builder, Runtime};

use super::catalog::build_listing;
use super::{Client, Directory};

/// Each `Stat` opens a file, and closes the oldest beyond this number.
const MAX_HANDLE_COUNT: usize = 64;

pub(crate) struct LibraryClient {
    session: Session,
    runtime: Runtime,
}

struct Session {
    client: library::Client,
    handles: Vec<(Directory, File)>,
}

impl LibraryClient {
    pub fn connect(cluster: &LocalCluster) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let _context = runtime.enter();
        let credential = Credential::load(cluster.admin_credential_path())?;
        let client =
            library::Client::new(&credential, ClientConfig::new(cluster.seeds().to_vec()))?;
        client.enable_directory_leases();
        Ok(Self { session: Session { client, handles: Vec::new() }, runtime })
    }
}

impl Session {
    async fn send(&mut self, directory: &Directory, request: Request) -> library::Result<Response> {
        let parse_path = |key: String| -> RemotePath {
            format!("/{VOLUME}/{key}").parse().expect("the catalog has only valid names")
        };
        let get_path = |name_index| parse_path(directory.get_key(name_index));
        let (client, options) = (&self.client, WriteOptions::default());
        match request {
            Request::CreateDirectory => {
                client.create_directory(&parse_path(directory.get_name()), options).await?;
            }
            Request::Put { name_index, content_id, condition } => {
                let condition = match (condition, self.handles.last()) {
                    (Condition::Content(_), Some((_, file))) => {
                        library::Condition::Version(file.entry().version)
                    }
                    (Condition::Always, _) => library::Condition::Always,
                    _ => library::Condition::Absent,
                };
                let content = directory.get_content(content_id).to_vec();
                let options = WriteOptions { condition, ..options };
                client.put(&get_path(name_index), &content[..], options).await?;
            }
            Request::Delete { name_index } => {
                let path = get_path(name_index);
                client.remove(&path, RemoveMode::Single, library::Condition::Always).await?;
            }
            Request::Rename { source_index, destination_index } => {
                client
                    .rename(&get_path(source_index), &get_path(destination_index), options)
                    .await?;
            }
            Request::List => {
                let listing = client.list(&parse_path(directory.get_name()), false);
                let files = listing.map_ok(|it| (it.path.as_str().to_owned(), it.entry.size));
                return Ok(build_listing(files.try_collect::<Vec<_>>().await?));
            }
            Request::Stat { name_index } => {
                let file = client.open(&get_path(name_index), OpenOptions::default()).await?;
                let content_id = file.entry().size;
                if self.handles.len() == MAX_HANDLE_COUNT {
                    self.handles.remove(0);
                }
                self.handles.push((directory.clone(), file));
                return Ok(Response::Found(vec![content_id]));
            }
            Request::Read { name_index, offset, length } => {
                let range = offset..offset.saturating_add(length);
                let options = OpenOptions { range, ..OpenOptions::default() };
                let mut stream = client.read(&get_path(name_index), options).await?;
                let mut bytes = Vec::new();
                return Ok(loop {
                    match stream.next().await {
                        Ok(Some(piece)) => bytes.extend_from_slice(&piece),
                        Ok(None) => break directory.identify_bytes(offset, length, &bytes),
                        Err(error) => {
                            let failure = classify_error(&error, request);
                            break directory.check_prefix(offset, &bytes, failure);
                        }
                    }
                });
            }
            Request::ReadHandle { content_id, offset, length } => {
                let key = (directory.index, content_id);
                let handle = self.handles.iter().find(|it| (it.0.index, it.1.entry().size) == key);
                let (_, file) = handle.expect("the generator selects a handle from list_handles");
                let bytes = file.read_at(offset, length as usize).await?;
                return Ok(match directory.identify_bytes(offset, length, &bytes) {
                    Response::Found(ids) if ids.contains(&content_id) => {
                        Response::Found(vec![content_id])
                    }
                    other => Response::Invalid(format!("the handle returns {other:?}")),
                });
            }
            Request::Snapshot { .. } | Request::SetProtection { .. } => {
                unreachable!("only the command line changes snapshots and protection")
            }
        }
        Ok(Response::Acknowledged)
    }
}

impl Client for LibraryClient {
    fn interface(&self) -> Interface {
        Interface::Library
    }

    fn execute(
        &mut self,
        directory: &Directory,
        request: Request,
        _timeout: Option<Duration>,
    ) -> Result<Response> {
        let result = self.runtime.block_on(self.session.send(directory, request));
        Ok(result.unwrap_or_else(|error| classify_error(&error, request)))
    }

    fn list_handles(&self) -> Vec<(Directory, ContentId)> {
        let handles = self.session.handles.iter();
        handles.map(|(directory, file)| (directory.clone(), file.entry().size)).collect()
    }
}

fn classify_error(error: &Error, request: Request) -> Response {
    let is_write = request.is_mutation() || request == Request::CreateDirectory;
    match error.kind() {
        ErrorKind::NotFound => Response::NotFound,
        ErrorKind::Unavailable => Response::Unavailable(error.to_string()),
        ErrorKind::OutcomeUnknown if is_write => Response::Unknown(error.to_string()),
        ErrorKind::PermissionDenied if error.to_string().contains("is protected") => {
            Response::Denied
        }
        ErrorKind::Conflict => Response::ConditionFailed,
        ErrorKind::Stale if matches!(request, Request::ReadHandle { .. }) => Response::Stale,
        _ => Response::Invalid(format!("{:?}: {error}", error.kind())),
    }
}
