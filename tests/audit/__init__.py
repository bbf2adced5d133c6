"""A history checker for versions that share bytes. See docs/guarantees.md."""
