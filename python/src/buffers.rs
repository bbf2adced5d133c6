//! Python's memory as the destination of a read, so that each verified byte is copied once and
//! without the GIL.
#![expect(unsafe_code, reason = "PyO3 gives safe access to these buffers only with the GIL")]

use std::convert::Infallible;
use std::mem::MaybeUninit;
use std::ptr::{self, NonNull};
use std::slice;

use bytes::Bytes;
use heronfs_client::{Error, ReadStream, Result};
use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyTypeError;
use pyo3::ffi;
use pyo3::prelude::*;

/// Memory that is filled from its start.
pub struct Destination<Owner> {
    /// It keeps the memory allocated and in place.
    owner: Owner,
    start: NonNull<MaybeUninit<u8>>,
    length: usize,
    filled_length: usize,
}

// SAFETY: the pointer is valid on any thread while `owner` lives.
unsafe impl<Owner: Send> Send for Destination<Owner> {}

impl<Owner> Destination<Owner> {
    pub fn count_missing_bytes(&self) -> usize {
        self.length - self.filled_length
    }

    /// Appends `piece`, and panics if it does not fit.
    pub fn append_piece(&mut self, piece: &[u8]) {
        // SAFETY: `owner` has `length` bytes at `start`. Python cannot see a new `bytes` object, and
        // the caller of `readinto` must not use its buffer meanwhile, as with any file.
        let memory = unsafe { slice::from_raw_parts_mut(self.start.as_ptr(), self.length) };
        memory[self.filled_length..][..piece.len()].write_copy_of_slice(piece);
        self.filled_length += piece.len();
    }

    pub fn append_pieces(&mut self, pieces: &[Bytes]) {
        pieces.iter().for_each(|piece| self.append_piece(piece));
    }

    pub async fn append_stream(&mut self, mut stream: ReadStream) -> Result<()> {
        loop {
            match &stream.next_batch().await?[..] {
                [] => return Ok(()),
                pieces => self.append_pieces(pieces),
            }
        }
    }

    /// Fails unless every byte is written.
    pub fn check_full(&self) -> Result<()> {
        let Self { length, filled_length, .. } = self;
        let cause = || format!("the read returned {filled_length} bytes, expected {length}");
        (filled_length == length).then_some(()).ok_or_else(|| Error::UnexpectedReply(cause()))
    }
}

impl<'buffer> Destination<&'buffer PyBuffer<u8>> {
    /// Uses at most `max_length` bytes of `buffer`.
    pub fn from_buffer(buffer: &'buffer PyBuffer<u8>, max_length: usize) -> PyResult<Self> {
        let memory = buffer.as_slice_ptr().filter(|_| !buffer.readonly());
        let memory = memory
            .ok_or_else(|| PyTypeError::new_err("the buffer must be writable and contiguous"))?;
        let length = memory.len().min(max_length);
        Ok(Self { owner: buffer, start: memory.cast(), length, filled_length: 0 })
    }
}

/// A `bytes` object that has been filled.
pub struct FilledBytes(Py<PyAny>);

impl<'py> IntoPyObject<'py> for FilledBytes {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = Infallible;

    fn into_pyobject(self, py: Python<'py>) -> Result<Self::Output, Infallible> {
        Ok(self.0.into_bound(py))
    }
}

impl Destination<Py<PyAny>> {
    /// Allocates a `bytes` object without touching its pages.
    pub fn allocate_bytes(py: Python<'_>, length: usize) -> PyResult<Self> {
        // SAFETY: with a null pointer, the call returns a new object of `length` uninitialized bytes,
        // or sets an exception. Only `finish_bytes` releases the object to Python.
        let (object, start) = unsafe {
            let object = ffi::PyBytes_FromStringAndSize(ptr::null(), length.try_into()?);
            let object = Bound::from_owned_ptr_or_err(py, object)?;
            let start = ffi::PyBytes_AsString(object.as_ptr());
            (object.unbind(), NonNull::new_unchecked(start.cast()))
        };
        Ok(Self { owner: object, start, length, filled_length: 0 })
    }

    pub fn finish_bytes(self) -> Result<FilledBytes> {
        self.check_full().map(|()| FilledBytes(self.owner))
    }
}
