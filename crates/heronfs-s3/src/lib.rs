//! The S3 endpoint of heronfs.
