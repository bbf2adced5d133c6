//! The content of a file that is being written.

use std::sync::Arc;

use heronfs_client::{Client, Error, RemotePath, Result, Upload, WriteOptions};
use heronfs_proto::BLOCK_BYTES;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;

use crate::operation::Operation;
use crate::runtime::ProcessLocal;

struct UploadState {
    client: Client,
    path: RemotePath,
    options: WriteOptions,
    /// A call takes the upload, and returns it only on success. So nothing can be committed after a
    /// write that has failed or was cancelled.
    upload: Mutex<Option<Upload>>,
}

impl UploadState {
    fn take_upload(&self) -> Result<Upload> {
        let cause = "an earlier write failed or was interrupted, so nothing was stored";
        self.upload.lock().take().ok_or_else(|| Error::Unavailable(cause.to_owned()))
    }
}

/// A new version of a file. Dropping it discards it.
#[pyclass(frozen, name = "Upload", module = "heronfs._native")]
pub struct PythonUpload(ProcessLocal<Arc<UploadState>>);

impl PythonUpload {
    pub fn new(client: Client, path: RemotePath, options: WriteOptions, upload: Upload) -> Self {
        let state = UploadState { client, path, options, upload: Mutex::new(Some(upload)) };
        Self(ProcessLocal::new(Arc::new(state)))
    }
}

#[pymethods]
impl PythonUpload {
    fn write(&self, data: PyBackedBytes) -> PyResult<Operation> {
        let shared = self.0.get_value()?;
        let (state, is_short) = (shared.clone(), data.len() < BLOCK_BYTES);
        let operation = Operation::new(Some(&shared.path), async move {
            let mut upload = state.take_upload()?;
            upload.write(&data).await?;
            *state.upload.lock() = Some(upload);
            Ok(data.len())
        });
        Ok(operation.mark_short(is_short))
    }

    fn commit(&self) -> PyResult<Operation> {
        let shared = self.0.get_value()?;
        let state = shared.clone();
        Ok(Operation::new(Some(&shared.path), async move {
            let content = state.take_upload()?.finish().await?;
            Ok(state.client.commit(&state.path, content, state.options.clone()).await?.version.0)
        }))
    }
}
