//! The content of a file that is being written.

use std::ops::Range;
use std::sync::Arc;

use heronfs_client::{
    Attributes, Client, Condition, Entry, Error, RemotePath, Result, SpooledContent, Upload,
    WriteOptions,
};
use heronfs_proto::BLOCK_BYTES;
use heronfs_proto::index::IndexError;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;

use crate::operation::Operation;
use crate::runtime::ProcessLocal;

/// The bytes that one step of an append copies to or from its spool.
const SPOOL_STEP_BYTES: usize = 1 << 20;

/// The bytes that were written so far.
pub enum Draft {
    Replacement(Box<(Upload, WriteOptions)>),
    /// An append is repeated if another writer commits first, so its bytes must be kept.
    Append(SpooledContent),
}

impl Draft {
    async fn write_data(&mut self, data: &[u8]) -> Result<()> {
        let content = match self {
            Self::Replacement(replacement) => return replacement.0.write(data).await,
            Self::Append(content) => content,
        };
        for (index, piece) in data.chunks(SPOOL_STEP_BYTES).enumerate() {
            if index > 0 {
                // Lets a signal interrupt a long write.
                tokio::task::yield_now().await;
            }
            let result = content.append_data(piece);
            result.map_err(|cause| Error::from_io("cannot keep the appended bytes", cause))?;
        }
        Ok(())
    }
}

/// Appends `content` to `path`, or creates that file.
async fn commit_append(
    client: &Client,
    path: &RemotePath,
    content: &SpooledContent,
) -> Result<Entry> {
    let length = content.get_length();
    let read_range = |range: Range<u64>| async move {
        let result = content.read_range(range);
        result.map_err(|cause| Error::from_io("cannot read the appended bytes", cause))
    };
    loop {
        match client.append(path, length, read_range, Attributes::default()).await {
            Err(Error::Index(IndexError::NotFound(_))) => {}
            result => return result,
        }
        let mut upload = client.start_upload_with_length(&path.volume, length);
        for start in (0..length).step_by(SPOOL_STEP_BYTES) {
            let end = length.min(start + SPOOL_STEP_BYTES as u64);
            upload.write(&read_range(start..end).await?).await?;
        }
        let options = WriteOptions { condition: Condition::Absent, ..WriteOptions::default() };
        match client.commit(path, upload.finish().await?, options).await {
            Err(Error::Index(IndexError::AlreadyExists(_))) => {}
            result => return result,
        }
    }
}

struct UploadState {
    client: Client,
    path: RemotePath,
    /// A call takes the draft, and returns it only on success. So nothing can be committed after a
    /// write that has failed or was cancelled.
    draft: Mutex<Option<Draft>>,
}

impl UploadState {
    fn take_draft(&self) -> Result<Draft> {
        let cause = "an earlier write failed or was interrupted, so nothing was stored";
        self.draft.lock().take().ok_or_else(|| Error::Unavailable(cause.to_owned()))
    }
}

/// A new version of a file. Dropping it discards it.
#[pyclass(frozen, name = "Upload", module = "heronfs._native")]
pub struct PythonUpload(ProcessLocal<Arc<UploadState>>);

impl PythonUpload {
    pub fn new(client: Client, path: RemotePath, draft: Draft) -> Self {
        let state = UploadState { client, path, draft: Mutex::new(Some(draft)) };
        Self(ProcessLocal::new(Arc::new(state)))
    }
}

#[pymethods]
impl PythonUpload {
    fn write(&self, data: PyBackedBytes) -> PyResult<Operation> {
        let shared = self.0.get_value()?;
        let (state, is_short) = (shared.clone(), data.len() < BLOCK_BYTES);
        let operation = Operation::new(Some(&shared.path), async move {
            let mut draft = state.take_draft()?;
            draft.write_data(&data).await?;
            *state.draft.lock() = Some(draft);
            Ok(data.len())
        });
        Ok(operation.mark_short(is_short))
    }

    fn commit(&self) -> PyResult<Operation> {
        let shared = self.0.get_value()?;
        let state = shared.clone();
        Ok(Operation::new(Some(&shared.path), async move {
            let (client, path) = (&state.client, &state.path);
            let entry = match state.take_draft()? {
                Draft::Replacement(replacement) => {
                    let (upload, options) = *replacement;
                    client.commit(path, upload.finish().await?, options).await?
                }
                Draft::Append(content) => commit_append(client, path, &content).await?,
            };
            Ok(entry.version.0)
        }))
    }
}
