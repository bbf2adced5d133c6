//! The heronfs client library: open, read, write and list.
