//! Requests as system calls on a mount that no other client uses.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use heronfs_check::history::{ContentId, Interface, Request, Response};
use heronfs_local::VOLUME;
use heronfs_workload::CommandRunner;
use rustix::io::Errno;

use super::catalog::build_listing;
use super::{Client, Daemon, Directory};
use crate::fault_run::wait_until;

/// A `Stat` keeps its descriptor until this many newer ones are open, which takes some 20 s.
const MAX_HANDLE_COUNT: usize = 24;
const START_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct MountClient {
    volume_path: PathBuf,
    handles: Vec<(Directory, ContentId, File)>,
}

impl MountClient {
    /// Mounts the cluster at the new directory `mount_point`.
    pub fn start(runner: &CommandRunner, mount_point: &Path) -> Result<(Self, Daemon)> {
        fs::create_dir(mount_point)?;
        let parent_device = mount_point.metadata()?.dev();
        let mut command = runner.build_command(&["mount"]);
        command.arg(mount_point).stderr(File::create(mount_point.with_extension("log"))?);
        let daemon = Daemon(command.spawn()?);
        wait_until(START_TIMEOUT, || {
            Ok((mount_point.metadata()?.dev() != parent_device).then_some(()))
        })?
        .with_context(|| format!("nothing is mounted at {}", mount_point.display()))?;
        Ok((Self { volume_path: mount_point.join(VOLUME), handles: Vec::new() }, daemon))
    }

    fn call_kernel(&mut self, directory: &Directory, request: Request) -> io::Result<Response> {
        let directory_path = self.volume_path.join(directory.get_name());
        let get_path = |name_index| self.volume_path.join(directory.get_key(name_index));
        match request {
            Request::CreateDirectory => fs::create_dir_all(directory_path)?,
            Request::Put { name_index, content_id, .. } => {
                // An open file follows its node, so only a rename replaces a name atomically.
                let temporary_name = format!("{}-{content_id}.part", directory.get_name());
                let temporary_path = self.volume_path.join(temporary_name);
                let mut file = File::create(&temporary_path)?;
                file.write_all(&directory.get_content(content_id).to_vec())?;
                file.sync_all()?;
                fs::rename(temporary_path, get_path(name_index))?;
            }
            Request::Delete { name_index } => fs::remove_file(get_path(name_index))?,
            Request::Rename { source_index, destination_index } => {
                fs::rename(get_path(source_index), get_path(destination_index))?;
            }
            Request::List => {
                let convert = |entry: fs::DirEntry| (entry.path().display().to_string(), 0);
                let entries = fs::read_dir(directory_path)?.map(|entry| entry.map(convert));
                return Ok(match build_listing(entries.collect::<io::Result<Vec<_>>>()?) {
                    Response::Listing(files) => Response::Names(files.into_keys().collect()),
                    invalid => invalid,
                });
            }
            Request::Stat { name_index } => {
                let file = File::open(get_path(name_index))?;
                let content_id = file.metadata()?.len();
                if self.handles.len() == MAX_HANDLE_COUNT {
                    self.handles.remove(0);
                }
                self.handles.push((directory.clone(), content_id, file));
                return Ok(Response::Found(vec![content_id]));
            }
            Request::Read { name_index, offset, length } => {
                return Ok(read_range(
                    directory,
                    &File::open(get_path(name_index))?,
                    offset,
                    length,
                ));
            }
            Request::Snapshot { .. } | Request::SetProtection { .. } => Err(Errno::NOTSUP)?,
            Request::ReadHandle { content_id, offset, length } => {
                let mut handles = self.handles.iter();
                let (_, _, file) = handles
                    .find(|handle| (handle.0.index, handle.1) == (directory.index, content_id))
                    .ok_or(Errno::BADF)?;
                return Ok(match read_range(directory, file, offset, length) {
                    Response::Found(ids) if ids.contains(&content_id) => {
                        // The 10 s do not apply to a file that this mount itself has unlinked.
                        // An `ESTALE` from `fstat` must not hide the bytes that were returned.
                        match file.metadata().map(|metadata| metadata.nlink()) {
                            Ok(0) => Response::Stale,
                            _ => Response::Found(vec![content_id]),
                        }
                    }
                    Response::Found(ids) => Response::Invalid(format!("the bytes of {ids:?}")),
                    other => other,
                });
            }
        }
        Ok(Response::Acknowledged)
    }
}

impl Client for MountClient {
    fn interface(&self) -> Interface {
        Interface::Mount
    }

    fn execute(
        &mut self,
        directory: &Directory,
        request: Request,
        _timeout: Option<Duration>,
    ) -> Result<Response> {
        let result = self.call_kernel(directory, request);
        Ok(result.unwrap_or_else(|error| classify_error(&error, request.is_mutation())))
    }

    fn list_handles(&self) -> Vec<(Directory, ContentId)> {
        self.handles.iter().map(|(directory, id, _)| (directory.clone(), *id)).collect()
    }
}

fn read_range(directory: &Directory, mut file: &File, offset: u64, length: u64) -> Response {
    let mut bytes = Vec::new();
    let result =
        file.seek(SeekFrom::Start(offset)).and_then(|_| file.take(length).read_to_end(&mut bytes));
    match result {
        Ok(_) => directory.identify_bytes(offset, length, &bytes),
        Err(error) => directory.check_prefix(offset, &bytes, classify_error(&error, false)),
    }
}

fn classify_error(error: &io::Error, is_mutation: bool) -> Response {
    match Errno::from_io_error(error) {
        Some(Errno::NOENT) => Response::NotFound,
        Some(Errno::PERM) if is_mutation => Response::Denied,
        Some(Errno::STALE) if !is_mutation => Response::Stale,
        Some(Errno::IO) if is_mutation => Response::Unknown(error.to_string()),
        Some(Errno::IO) => Response::Unavailable(error.to_string()),
        _ => Response::Invalid(error.to_string()),
    }
}
