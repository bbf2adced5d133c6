//! The FUSE mount of heronfs.
