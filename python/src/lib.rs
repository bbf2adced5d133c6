//! `heronfs._native`: the client library as a Python module. `_native.pyi` has its interface.
//!
//! No thread of the runtime ever takes the GIL. So the connections and leases are served while
//! Python computes, and the interpreter can exit at any time.

mod buffers;
mod client;
mod conversion;
mod download;
mod operation;
mod reader;
mod runtime;
mod upload;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::client::PythonClient;
    #[pymodule_export]
    use crate::download::Download;
    #[pymodule_export]
    use crate::operation::{CompletionQueue, Operation, Task};
    #[pymodule_export]
    use crate::reader::Reader;
    #[pymodule_export]
    use crate::upload::PythonUpload;
}
