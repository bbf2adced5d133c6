//! The download of one version of a file, in steps between which Python reports the progress.

use std::fs::{self, Permissions};
use std::io;
use std::mem;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use heronfs_client::local_output::{
    BulkWriter, Destination, LocalDirectory, StagedFile, count_bytes, get_parent, write_blocks,
};
use heronfs_client::{Error, File, PERMISSION_BITS, ReadStream, RemotePath, Result};
use parking_lot::Mutex;
use pyo3::prelude::*;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::operation::Operation;
use crate::runtime::{ProcessLocal, RUNTIME};

/// The read-ahead of one stream needs about this much memory.
const STREAM_BYTES: u64 = 16 << 20;
const MAX_TOTAL_STREAM_BYTES: usize = 256 << 20;
/// A step of a large download continues for this long, because each one waits for the GIL.
const STEP_DURATION: Duration = Duration::from_millis(50);

/// Bounds the memory of the downloads, and of the copies between volumes, of one client.
#[derive(Clone)]
pub struct StreamBudget(Arc<Semaphore>);

impl StreamBudget {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(MAX_TOTAL_STREAM_BYTES)))
    }

    /// Waits until a file of `size` may be read.
    pub async fn reserve_stream(self, size: u64) -> OwnedSemaphorePermit {
        let permit = self.0.acquire_many_owned(size.min(STREAM_BYTES) as u32).await;
        permit.expect("the semaphore is never closed")
    }
}

enum Writer {
    Sequential(fs::File),
    /// With the offset of the next batch.
    Bulk(BulkWriter, u64),
}

/// The local file of a download.
struct Output {
    path: PathBuf,
    writer: Writer,
    /// `None` for a device or a pipe, which is written in place.
    staged: Option<(LocalDirectory, StagedFile)>,
}

impl Output {
    /// A new file gets `mode` less the umask, and a replaced file keeps its mode. This blocks.
    fn create(path: PathBuf, mode: u32) -> io::Result<Self> {
        let path = match Destination::resolve(&path)? {
            Destination::Stream(file) => {
                return Ok(Self { path, writer: Writer::Sequential(file), staged: None });
            }
            Destination::Path(path) => path,
        };
        let replaced_mode = match path.metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(result?.permissions().mode() & PERMISSION_BITS),
        };
        fs::create_dir_all(get_parent(&path))?;
        let directory = LocalDirectory::open(get_parent(&path))?;
        let (staged, file) = directory.clone().stage_file(replaced_mode.unwrap_or(mode))?;
        if let Some(mode) = replaced_mode {
            file.set_permissions(Permissions::from_mode(mode))?;
        }
        Ok(Self { path, writer: Writer::Sequential(file), staged: Some((directory, staged)) })
    }

    async fn open(path: PathBuf, mode: u32, size: u64) -> Result<Self> {
        let Self { path, writer, staged } =
            write_locally(&path.clone(), move || Self::create(path, mode)).await?;
        let is_bulk = staged.as_ref().is_some_and(|(_, it)| BulkWriter::is_suitable(it, size));
        let writer = match writer {
            Writer::Sequential(file) if is_bulk => {
                let result = BulkWriter::new(file, size).await;
                Writer::Bulk(result.map_err(|cause| build_write_error(&path, cause))?, 0)
            }
            writer => writer,
        };
        Ok(Self { path, writer, staged })
    }

    async fn append_batch(mut self, blocks: Vec<Bytes>) -> Result<Self> {
        self.writer = match self.writer {
            Writer::Sequential(file) => {
                let write = move || write_blocks(&file, &blocks).map(|()| file);
                Writer::Sequential(write_locally(&self.path, write).await?)
            }
            Writer::Bulk(mut writer, offset) => {
                let end = offset + count_bytes(&blocks);
                let result = writer.write_batch(offset, blocks).await;
                result.map_err(|cause| build_write_error(&self.path, cause))?;
                Writer::Bulk(writer, end)
            }
        };
        Ok(self)
    }

    async fn publish(self) -> Result<()> {
        let Self { path, writer, staged: Some((directory, staged)) } = self else { return Ok(()) };
        let file = match writer {
            Writer::Sequential(file) => file,
            Writer::Bulk(writer, _) => {
                writer.finish().await.map_err(|cause| build_write_error(&path, cause))?
            }
        };
        let file = write_locally(&path, move || file.sync_data().map(|()| file)).await?;
        // A blocking thread would outlive a cancellation, and could replace a later file.
        let result = staged.publish(&file, path.file_name().unwrap_or_default());
        result.map_err(|cause| build_write_error(&path, cause))?;
        write_locally(&path, move || directory.sync_entries()).await
    }
}

fn build_write_error(path: &Path, cause: io::Error) -> Error {
    Error::from_io(format!("cannot write {}", path.display()), cause)
}

/// Runs `operation`, which writes `path`, on a blocking thread.
async fn write_locally<T: Send + 'static>(
    path: &Path,
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let result = tokio::task::spawn_blocking(operation).await.map_err(io::Error::from);
    result.and_then(|result| result).map_err(|cause| build_write_error(path, cause))
}

struct Transfer {
    stream: ReadStream,
    output: Option<Output>,
    _permits: [OwnedSemaphorePermit; 2],
}

#[derive(IntoPyObject)]
enum Batch {
    WrittenLength(u64),
    Content(Vec<u8>),
}

/// One version of a file on its way to a local path, or to the caller.
#[pyclass(frozen, module = "heronfs._native")]
pub struct Download {
    path: RemotePath,
    #[pyo3(get)]
    size: u64,
    /// A step takes the transfer, and returns it only if it succeeds and is not the last.
    transfer: ProcessLocal<Arc<Mutex<Option<Transfer>>>>,
}

impl Download {
    /// It holds `permits` until it ends, fails or is closed.
    pub async fn start(
        file: File,
        local_path: Option<PathBuf>,
        permits: [OwnedSemaphorePermit; 2],
    ) -> Result<Self> {
        let (size, mode) = (file.entry().size, file.entry().mode & PERMISSION_BITS);
        let output = match local_path {
            Some(path) => Some(Output::open(path, mode, size).await?),
            None => None,
        };
        let stream = file.allow_retained().read_range(0..size);
        let transfer = Arc::new(Mutex::new(Some(Transfer { stream, output, _permits: permits })));
        Ok(Self { path: file.path().clone(), size, transfer: ProcessLocal::new(transfer) })
    }
}

#[pymethods]
impl Download {
    fn transfer_batch(&self) -> PyResult<Operation> {
        let shared = self.transfer.get_value()?.clone();
        Ok(Operation::new(Some(&self.path), async move {
            let transfer = shared.lock().take();
            let mut transfer =
                transfer.ok_or_else(|| Error::InvalidArgument("the download has ended".into()))?;
            let mut blocks = transfer.stream.next_batch().await?;
            let batch = match transfer.output.take() {
                None if blocks.is_empty() => return Ok(Batch::WrittenLength(0)),
                Some(output) if blocks.is_empty() => {
                    return output.publish().await.map(|()| Batch::WrittenLength(0));
                }
                None => Batch::Content(blocks.concat()),
                Some(mut output) => {
                    let (started_at, mut length) = (Instant::now(), 0);
                    while !blocks.is_empty() {
                        length += count_bytes(&blocks);
                        output = output.append_batch(mem::take(&mut blocks)).await?;
                        if matches!(output.writer, Writer::Bulk(..))
                            && started_at.elapsed() < STEP_DURATION
                        {
                            blocks = transfer.stream.next_batch().await?;
                        }
                    }
                    transfer.output = Some(output);
                    Batch::WrittenLength(length)
                }
            };
            *shared.lock() = Some(transfer);
            Ok(batch)
        }))
    }

    fn close(&self) {
        if let Ok(transfer) = self.transfer.get_value() {
            let _context = RUNTIME.enter();
            *transfer.lock() = None;
        }
    }
}
