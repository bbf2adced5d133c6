//! The `heronfs` command line.

fn main() {}
