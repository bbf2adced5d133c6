//! Paths, entries and errors as Python sees them.

use heronfs_client::{Entry, EntryKind, Error, ErrorKind, RemotePath};
use heronfs_proto::index::{IndexError, UnixTime};
use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use pyo3::types::PyDict;

pyo3::import_exception!(heronfs.errors, UnavailableError);
pyo3::import_exception!(heronfs.errors, OutcomeUnknownError);

/// Parses `VOLUME/path`.
pub fn parse_path(text: &str) -> PyResult<RemotePath> {
    format!("/{text}").parse().map_err(|cause| {
        let error = Error::Index(IndexError::InvalidPath(cause));
        PyOSError::new_err((error.errno(), error.to_string(), text.to_owned()))
    })
}

/// Returns `path` as `VOLUME/path`.
fn format_path(path: &RemotePath) -> String {
    path.to_string().split_off(1)
}

/// Returns the `OSError` for `error`, which Python turns into the subclass for its number.
pub fn build_exception(error: &Error, path: Option<&RemotePath>) -> PyErr {
    let errno = match error {
        // Zarr takes a chunk that is not found for one that was never written.
        Error::Index(IndexError::NoSuchBlob(_)) => libc::EIO,
        Error::Io { cause, .. } => match cause.raw_os_error() {
            // Libraries take these numbers for a remote path that does not exist.
            None | Some(libc::ENOENT | libc::ENOTDIR | libc::EISDIR) => error.errno(),
            Some(errno) => errno,
        },
        _ => error.errno(),
    };
    let arguments = (errno, error.to_string(), path.map(format_path));
    match error.kind() {
        ErrorKind::Unavailable => UnavailableError::new_err(arguments),
        ErrorKind::OutcomeUnknown => OutcomeUnknownError::new_err(arguments),
        _ => PyOSError::new_err(arguments),
    }
}

/// Becomes the dictionary of fsspec's `info`.
pub struct EntryInfo(pub RemotePath, pub Entry);

impl<'py> IntoPyObject<'py> for EntryInfo {
    type Target = PyDict;
    type Output = Bound<'py, PyDict>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        let (Self(path, entry), info) = (self, PyDict::new(py));
        let to_seconds = |time: UnixTime| time.0 as f64 / 1e9;
        info.set_item(pyo3::intern!(py, "name"), format_path(&path))?;
        let type_name = match &entry.kind {
            EntryKind::File | EntryKind::SplicedFile { .. } => {
                let hash = entry.blake3.map(|hash| hash.to_string());
                info.set_item(pyo3::intern!(py, "blake3"), hash)?;
                pyo3::intern!(py, "file")
            }
            EntryKind::Directory => pyo3::intern!(py, "directory"),
            EntryKind::Symlink { target } => {
                info.set_item(pyo3::intern!(py, "destination"), target)?;
                // pyarrow omits an entry of any other type from a dataset. This one fails at its open.
                pyo3::intern!(py, "file")
            }
        };
        let is_link = matches!(entry.kind, EntryKind::Symlink { .. });
        info.set_item(pyo3::intern!(py, "islink"), is_link)?;
        info.set_item(pyo3::intern!(py, "type"), type_name)?;
        info.set_item(pyo3::intern!(py, "size"), entry.size)?;
        info.set_item(pyo3::intern!(py, "version"), entry.version.0)?;
        info.set_item(pyo3::intern!(py, "mode"), entry.mode)?;
        info.set_item(pyo3::intern!(py, "mtime"), to_seconds(entry.modified))?;
        info.set_item(pyo3::intern!(py, "created"), to_seconds(entry.created))?;
        Ok(info)
    }
}
