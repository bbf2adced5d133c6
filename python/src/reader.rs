//! Reads of one version of a file.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use heronfs_client::{File, ReadStream, RemotePath, Result};
use heronfs_proto::BLOCK_BYTES;
use parking_lot::Mutex;
use pyo3::buffer::PyBuffer;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::buffers::Destination;
use crate::conversion::{EntryInfo, build_exception};
use crate::operation::Operation;
use crate::runtime::{ProcessLocal, block_on};

/// A longer read is copied while it arrives, instead of being collected by the file's read-ahead.
const MAX_COLLECTED_BYTES: usize = 32 << 20;
/// Content of up to this length is copied with the GIL, which saves a round trip through the event loop.
const MAX_INLINE_BYTES: u64 = 256 << 10;

/// Returns the range of the slice `[start:end]` in a file of `size`.
fn resolve_range(start: Option<i64>, end: Option<i64>, size: u64) -> Range<u64> {
    let resolve_bound = |bound: i64| match u64::try_from(bound) {
        Ok(offset) => offset.min(size),
        Err(_) => size.saturating_add_signed(bound),
    };
    let start = start.map_or(0, resolve_bound);
    start..end.map_or(size, resolve_bound).max(start)
}

/// Becomes `bytes`, or an [`Operation`] that returns them.
pub enum Content {
    Collected(Vec<Bytes>),
    /// Only a thread with the GIL can allocate the destination.
    Pending {
        path: RemotePath,
        stream: Box<ReadStream>,
        length: u64,
        permit: OwnedSemaphorePermit,
    },
}

impl Content {
    /// Reads `stream`, which has `length` bytes of `path`. It holds `permit` until the end.
    pub async fn from_stream(
        path: RemotePath,
        mut stream: ReadStream,
        length: u64,
        permit: OwnedSemaphorePermit,
    ) -> Result<Self> {
        if length > MAX_INLINE_BYTES {
            return Ok(Self::Pending { path, stream: Box::new(stream), length, permit });
        }
        let mut pieces = Vec::new();
        while let Some(piece) = stream.next().await? {
            pieces.push(piece);
        }
        Ok(Self::Collected(pieces))
    }
}

impl<'py> IntoPyObject<'py> for Content {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        match self {
            Self::Collected(pieces) => {
                let length = pieces.iter().map(Bytes::len).sum();
                let mut destination = Destination::allocate_bytes(py, length)?;
                destination.append_pieces(&pieces);
                let bytes = destination.finish_bytes().expect("the length is that of the pieces");
                Ok(bytes.into_pyobject(py)?)
            }
            Self::Pending { path, stream, length, permit } => {
                let mut destination = Destination::allocate_bytes(py, length.try_into()?)?;
                let operation = Operation::new(Some(&path), async move {
                    let _permit = permit;
                    destination.append_stream(*stream).await?;
                    destination.finish_bytes()
                });
                Ok(Bound::new(py, operation)?.into_any())
            }
        }
    }
}

struct ReaderState {
    file: File,
    /// The offset and the bytes of the block that the latest short read ended in.
    block: Mutex<(u64, Bytes)>,
    transfer_permits: Arc<Semaphore>,
}

impl ReaderState {
    fn count_bytes_from(&self, offset: u64) -> usize {
        self.file.entry().size.saturating_sub(offset).try_into().unwrap_or(usize::MAX)
    }

    /// Returns the bytes from `offset`, which is in the file, to the end of its block. The read-ahead
    /// then sees a loop of short reads as a sequence of whole blocks.
    async fn read_block_from(&self, offset: u64) -> Result<Bytes> {
        let start = offset - offset % BLOCK_BYTES as u64;
        let (known_start, mut block) = self.block.lock().clone();
        if known_start == start && !block.is_empty() {
            self.file.check_current().await?;
        } else {
            block = self.file.read_at(start, BLOCK_BYTES).await?;
            *self.block.lock() = (start, block.clone());
        }
        Ok(block.slice((offset - start) as usize..))
    }

    /// Fills `destination`, which does not reach beyond the end of the file, from `offset`.
    async fn fill_destination<Owner>(
        &self,
        offset: u64,
        destination: &mut Destination<Owner>,
    ) -> Result<()> {
        let length = destination.count_missing_bytes();
        let end = offset + length as u64;
        match length {
            // The end of the file can be outdated too.
            0 => self.file.check_current().await?,
            1..BLOCK_BYTES => {
                while let missing_bytes @ 1.. = destination.count_missing_bytes() {
                    let block = self.read_block_from(end - missing_bytes as u64).await?;
                    destination.append_piece(&block[..block.len().min(missing_bytes)]);
                }
            }
            BLOCK_BYTES..=MAX_COLLECTED_BYTES => {
                destination.append_pieces(&self.file.read_pieces_at(offset, length).await?);
            }
            _ => destination.append_stream(self.file.read_range(offset..end)).await?,
        }
        destination.check_full()
    }

    async fn read_line(&self, offset: u64, max_length: usize) -> Result<Vec<u8>> {
        let (mut line, max_length) = (Vec::new(), max_length.min(self.count_bytes_from(offset)));
        self.file.check_current().await?;
        while line.len() < max_length && line.last() != Some(&b'\n') {
            let block = self.read_block_from(offset + line.len() as u64).await?;
            let block = &block[..block.len().min(max_length - line.len())];
            line.extend(block.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default());
        }
        Ok(line)
    }
}

/// One version of a file.
#[pyclass(frozen, module = "heronfs._native")]
pub struct Reader(ProcessLocal<Arc<ReaderState>>);

impl Reader {
    pub fn new(file: File, transfer_permits: Arc<Semaphore>) -> Self {
        let state = ReaderState { file, block: Mutex::default(), transfer_permits };
        Self(ProcessLocal::new(Arc::new(state)))
    }
}

#[pymethods]
impl Reader {
    fn get_info(&self) -> PyResult<EntryInfo> {
        let file = &self.0.get_value()?.file;
        Ok(EntryInfo(file.path().clone(), file.entry().clone()))
    }

    fn allow_retained(&self) -> PyResult<Self> {
        let state = self.0.get_value()?;
        Ok(Self::new(state.file.allow_retained_at_offsets(), state.transfer_permits.clone()))
    }

    fn read(&self, py: Python<'_>, offset: u64, max_length: usize) -> PyResult<Operation> {
        let state = self.0.get_value()?;
        let length = max_length.min(state.count_bytes_from(offset));
        let (mut destination, shared) = (Destination::allocate_bytes(py, length)?, state.clone());
        let operation = Operation::new(Some(state.file.path()), async move {
            shared.fill_destination(offset, &mut destination).await?;
            destination.finish_bytes()
        });
        Ok(operation.mark_short(length < BLOCK_BYTES))
    }

    fn read_into(&self, py: Python<'_>, offset: u64, buffer: PyBuffer<u8>) -> PyResult<usize> {
        let state = self.0.get_value()?;
        let mut destination = Destination::from_buffer(&buffer, state.count_bytes_from(offset))?;
        let length = destination.count_missing_bytes();
        block_on(py, length < BLOCK_BYTES, state.fill_destination(offset, &mut destination))?
            .map_err(|error| build_exception(&error, Some(state.file.path())))?;
        Ok(length)
    }

    fn read_line(&self, py: Python<'_>, offset: u64, max_length: usize) -> PyResult<Py<PyBytes>> {
        let state = self.0.get_value()?;
        let line = block_on(py, true, state.read_line(offset, max_length))?
            .map_err(|error| build_exception(&error, Some(state.file.path())))?;
        Ok(PyBytes::new(py, &line).unbind())
    }

    fn fetch_range(&self, start: Option<i64>, end: Option<i64>) -> PyResult<Operation> {
        let state = self.0.get_value()?;
        let (file, permits) = (state.file.clone(), state.transfer_permits.clone());
        Ok(Operation::new(Some(state.file.path()), async move {
            let permit = crate::client::acquire_permit(permits).await;
            let range = resolve_range(start, end, file.entry().size);
            let length = range.end - range.start;
            Content::from_stream(file.path().clone(), file.read_range(range), length, permit).await
        }))
    }
}
