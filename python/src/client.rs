//! The client, with the settings of the command.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use futures::TryStreamExt;
use heronfs_client::{
    Attributes, Client, Condition, Credential, EntryKind, Error, OpenOptions, RemotePath,
    RemoveMode, Result, VersionId, WriteOptions, compute_download_concurrency,
    repeat_expired_upload,
};
use heronfs_config::{GlobalArguments, Settings, create_seed_resolver};
use heronfs_proto::index::IndexError;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::conversion::{EntryInfo, build_exception, parse_path};
use crate::download::{Download, StreamBudget};
use crate::operation::Operation;
use crate::reader::{Content, Reader};
use crate::runtime::{ProcessLocal, block_on};
use crate::upload::{Draft, PythonUpload};

/// Directory leases save a round trip for each file, but cost the leader a session. So a job that opens
/// only a few files has none.
const MIN_CALLS_FOR_LEASES: u64 = 32;

pyo3::import_exception!(heronfs.errors, ConfigurationError);

pub async fn acquire_permit(permits: Arc<Semaphore>) -> OwnedSemaphorePermit {
    permits.acquire_owned().await.expect("the semaphore is never closed")
}

fn build_configuration_error(cause: impl ToString) -> PyErr {
    ConfigurationError::new_err(cause.to_string())
}

/// Completes `arguments`, the common options of the command, from the environment and the file.
fn load_settings(arguments: Vec<OsString>) -> PyResult<Settings> {
    use clap::{Args, Command, FromArgMatches};
    let arguments = GlobalArguments::augment_args(Command::new("heronfs").no_binary_name(true))
        .try_get_matches_from(arguments)
        .and_then(|matches| GlobalArguments::from_arg_matches(&matches))
        .map_err(|error| {
            let text = error.to_string();
            build_configuration_error(
                text.lines().next().unwrap_or_default().trim_start_matches("error: "),
            )
        })?;
    arguments.resolve_settings().map_err(build_configuration_error)
}

fn build_write_options(is_exclusive: bool) -> WriteOptions {
    let condition = if is_exclusive { Condition::Absent } else { Condition::Always };
    WriteOptions { condition, ..WriteOptions::default() }
}

/// The open of a FIFO or of a network file can block, and a cancellation waits for the end of a poll.
async fn open_local_file(path: PathBuf) -> Result<(u64, File)> {
    let context = format!("cannot open {}", path.display());
    let open = move || File::open(path).and_then(|file| Ok((file.metadata()?.len(), file)));
    let result = tokio::task::spawn_blocking(open).await.map_err(io::Error::from);
    result.and_then(|result| result).map_err(|cause| Error::from_io(context, cause))
}

/// The index reports a path through a symbolic link as absent. Returns `ELOOP` for it instead, because
/// libraries take an absent file for data that was never written.
async fn check_links<T>(client: &Client, path: &RemotePath, result: Result<T>) -> Result<T> {
    let Err(error @ Error::Index(IndexError::NotFound(_) | IndexError::NotADirectory(_))) = result
    else {
        return result;
    };
    let mut path = path.clone();
    while let Some(parent) = path.path.parent().filter(|parent| !parent.is_root()) {
        path = path.with_path(parent);
        match client.stat(&path).await {
            Ok(entry) if matches!(entry.kind, EntryKind::Symlink { .. }) => {
                return Err(Error::Index(IndexError::IsASymlink(path.to_string())));
            }
            Ok(_) => break,
            Err(Error::Index(IndexError::NotFound(_))) => {}
            Err(error) => return Err(error),
        }
    }
    Err(error)
}

#[derive(Clone)]
struct ClientState {
    client: Client,
    /// fsspec starts over a thousand transfers at once, and each needs connections.
    transfer_permits: Arc<Semaphore>,
    stream_budget: StreamBudget,
}

/// A connection to a cluster.
#[pyclass(frozen, name = "Client", module = "heronfs._native")]
pub struct PythonClient {
    state: ProcessLocal<ClientState>,
    call_count: AtomicU64,
    /// Set if the credential expires soon.
    #[pyo3(get)]
    expiry_warning: Option<String>,
}

impl PythonClient {
    /// Returns the operation that `call` performs on `path`.
    fn build_operation<T, Call>(
        &self,
        path: &str,
        call: impl FnOnce(ClientState, RemotePath) -> Call,
    ) -> PyResult<Operation>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        Call: Future<Output = Result<T>> + Send + 'static,
    {
        let (state, path) = (self.state.get_value()?, parse_path(path)?);
        if self.call_count.fetch_add(1, Ordering::Relaxed) == MIN_CALLS_FOR_LEASES {
            state.client.enable_directory_leases();
        }
        let (client, call) = (state.client.clone(), call(state.clone(), path.clone()));
        Ok(Operation::new(Some(&path.clone()), async move {
            let result = call.await;
            check_links(&client, &path, result).await
        }))
    }

    /// Like [`Self::build_operation`], for a call that transfers or confirms content.
    fn build_transfer<Call: Future<Output = Result<heronfs_client::Entry>> + Send + 'static>(
        &self,
        path: &str,
        call: impl Fn(Client, RemotePath) -> Call + Send + Sync + 'static,
    ) -> PyResult<Operation> {
        self.build_operation(path, |state, path| async move {
            let _permit = acquire_permit(state.transfer_permits).await;
            Ok(repeat_expired_upload(|| call(state.client.clone(), path.clone())).await?.version.0)
        })
    }
}

#[pymethods]
impl PythonClient {
    #[new]
    fn new(py: Python<'_>, arguments: Vec<OsString>) -> PyResult<Self> {
        let settings = load_settings(arguments)?;
        let credential_path = settings.get_credential_path().map_err(build_configuration_error)?;
        let credential = Credential::load(credential_path).map_err(build_configuration_error)?;
        let mut resolver =
            create_seed_resolver(&settings.seeds).map_err(build_configuration_error)?;
        if let Some(filter) = settings.log.clone() {
            filter.install_logger(false);
        }
        let connect = async {
            resolver.resolve_names(settings.get_timeout()).await?;
            Client::with_seed_resolver(&credential, settings.build_client_config(), resolver)
        };
        let client =
            block_on(py, false, connect)?.map_err(|error| build_exception(&error, None))?;
        let transfer_permits = Arc::new(Semaphore::new(compute_download_concurrency()));
        let stream_budget = StreamBudget::new();
        Ok(Self {
            state: ProcessLocal::new(ClientState { client, transfer_permits, stream_budget }),
            call_count: AtomicU64::new(0),
            expiry_warning: credential.get_expiry_warning(SystemTime::now()),
        })
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        block_on(py, false, self.state.get_value()?.client.close())
    }

    fn list_volumes(&self) -> PyResult<Operation> {
        let volumes = self.state.get_value()?.client.list_volumes();
        let names = volumes.map_ok(|volume| volume.name.to_string());
        Ok(Operation::new(None, names.try_collect::<Vec<_>>()))
    }

    fn get_info(&self, path: &str, version: Option<u64>) -> PyResult<Operation> {
        self.build_operation(path, |ClientState { client, .. }, path| async move {
            let entry = match version {
                Some(version) => client.stat_version(&path, Some(VersionId(version))).await?,
                None => client.stat(&path).await?,
            };
            Ok(EntryInfo(path, entry))
        })
    }

    fn list_directory(&self, path: &str, is_recursive: bool) -> PyResult<Operation> {
        self.build_operation(path, |ClientState { client, .. }, path| {
            let entries = client.list(&path, is_recursive);
            let infos = entries.map_ok(move |it| EntryInfo(path.with_path(it.path), it.entry));
            infos.try_collect::<Vec<_>>()
        })
    }

    fn open_file(&self, path: &str, version: Option<u64>) -> PyResult<Operation> {
        self.build_operation(path, |state, path| async move {
            let options = OpenOptions { version: version.map(VersionId), ..OpenOptions::default() };
            let file = state.client.open(&path, options).await?;
            let file = if version.is_some() { file.allow_retained_at_offsets() } else { file };
            Ok(Reader::new(file, state.transfer_permits))
        })
    }

    fn read_file(
        &self,
        path: &str,
        start: u64,
        end: Option<u64>,
        version: Option<u64>,
    ) -> PyResult<Operation> {
        self.build_operation(path, |state, path| async move {
            let permit = acquire_permit(state.transfer_permits).await;
            let end = end.unwrap_or(u64::MAX).max(start);
            let options = OpenOptions { version: version.map(VersionId), range: start..end };
            let stream = state.client.read(&path, options).await?;
            let length = end.min(stream.entry().size).saturating_sub(start);
            Content::from_stream(path, stream, length, permit).await
        })
    }

    fn start_download(
        &self,
        path: &str,
        version: Option<u64>,
        local_path: Option<PathBuf>,
    ) -> PyResult<Operation> {
        self.build_operation(path, |state, path| async move {
            let permit = acquire_permit(state.transfer_permits).await;
            let options = OpenOptions { version: version.map(VersionId), ..OpenOptions::default() };
            let file = state.client.open(&path, options).await?;
            let permits = [permit, state.stream_budget.reserve_stream(file.entry().size).await];
            Download::start(file, local_path, permits).await
        })
    }

    fn start_upload(&self, path: &str, is_exclusive: bool) -> PyResult<Operation> {
        self.build_operation(path, |ClientState { client, .. }, path| async move {
            let mut options = build_write_options(is_exclusive);
            options.attributes = client.check_destination(&path, options.condition).await?;
            let upload = client.with_extended_upload_timeouts().start_upload(&path.volume, 0);
            Ok(PythonUpload::new(client, path, Draft::Replacement(Box::new((upload, options)))))
        })
    }

    fn start_append(&self, path: &str) -> PyResult<Operation> {
        self.build_operation(path, |ClientState { client, .. }, path| async move {
            client.check_destination(&path, Condition::Always).await?;
            Ok(PythonUpload::new(client, path, Draft::Append(Default::default())))
        })
    }

    fn put_bytes(
        &self,
        path: &str,
        data: PyBackedBytes,
        is_exclusive: bool,
    ) -> PyResult<Operation> {
        let data = Arc::new(data);
        self.build_transfer(path, move |client, path| {
            let data = data.clone();
            async move {
                let mut upload = client.start_upload_with_length(&path.volume, data.len() as u64);
                upload.write(&data).await?;
                client
                    .commit(&path, upload.finish().await?, build_write_options(is_exclusive))
                    .await
            }
        })
    }

    fn put_file(&self, path: &str, local_path: PathBuf, is_exclusive: bool) -> PyResult<Operation> {
        self.build_transfer(path, move |client, path| {
            let local_path = local_path.clone();
            async move {
                let (length, file) = open_local_file(local_path).await?;
                let content =
                    client.start_upload(&path.volume, length).finish_with_file(file).await?;
                let attributes = content.file_attributes.clone();
                let options = WriteOptions { attributes, ..build_write_options(is_exclusive) };
                client.commit(&path, content, options).await
            }
        })
    }

    fn copy_file(
        &self,
        source: &str,
        version: Option<u64>,
        path: &str,
        is_exclusive: bool,
    ) -> PyResult<Operation> {
        let (source, version) = (parse_path(source)?, version.map(VersionId));
        let stream_budget = self.state.get_value()?.stream_budget.clone();
        self.build_transfer(path, move |client, path| {
            let (source, stream_budget) = (source.clone(), stream_budget.clone());
            async move {
                let mut options = build_write_options(is_exclusive);
                if source.volume == path.volume {
                    let result = client.copy(&source, version, &path, options).await;
                    return check_links(&client, &source, result).await;
                }
                let result =
                    client.open(&source, OpenOptions { version, ..Default::default() }).await;
                let file = check_links(&client, &source, result).await?;
                let size = file.entry().size;
                let _permit = stream_budget.reserve_stream(size).await;
                client.check_destination(&path, options.condition).await?;
                options.attributes.mode =
                    Some(client.compute_copy_mode(file.entry(), &path).await?);
                let mut stream = file.allow_retained().read_range(0..size);
                let mut upload = client.start_upload_with_length(&path.volume, size);
                while let Some(bytes) = stream.next().await? {
                    upload.write(&bytes).await?;
                }
                client.commit(&path, upload.finish().await?, options).await
            }
        })
    }

    fn create_directory(
        &self,
        path: &str,
        is_exclusive: bool,
        create_parents: bool,
        mode: Option<u32>,
    ) -> PyResult<Operation> {
        self.build_operation(path, |ClientState { client, .. }, path| async move {
            let attributes = Attributes { mode, ..Attributes::default() };
            let options =
                WriteOptions { create_parents, attributes, ..build_write_options(is_exclusive) };
            Ok(client.create_directory(&path, options).await?.version.0)
        })
    }

    fn rename_entry(&self, path: &str, destination: &str) -> PyResult<Operation> {
        let destination = parse_path(destination)?;
        self.build_operation(path, |ClientState { client, .. }, path| async move {
            Ok(client.rename(&path, &destination, WriteOptions::default()).await?.version.0)
        })
    }

    fn remove_entry(&self, path: &str, scope: &str) -> PyResult<Operation> {
        let mode = match scope {
            "single" => RemoveMode::Single,
            "directory" => RemoveMode::EmptyDirectory,
            "tree" => RemoveMode::Recursive,
            _ => return Err(PyValueError::new_err(format!("{scope:?} is not a scope of removal"))),
        };
        self.build_operation(path, |ClientState { client, .. }, path| async move {
            client.remove(&path, mode, Condition::Always).await
        })
    }
}
