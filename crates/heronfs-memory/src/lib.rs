//! Reusable buffers, huge pages and the kernel's page cache.

mod block_buffer;
mod buffer_pool;
mod huge_page_buffer;
mod limit;
mod mapped_file;
mod output_buffer;
mod page_cache;
mod pipe_writer;
mod shared_memory;

pub use block_buffer::{BlockBuffer, release_free_buffers};
pub use buffer_pool::{BufferPool, PooledBuffer};
pub use huge_page_buffer::HugePageBuffer;
pub use limit::get_memory_limit;
pub use mapped_file::MappedFile;
pub use output_buffer::OutputBuffer;
pub use page_cache::{
    MappedPages, is_resident, list_absent_pages, load_pages, read_resident_bytes, start_write_back,
    write_back,
};
pub use pipe_writer::PipeWriter;
pub use shared_memory::SharedMemory;
