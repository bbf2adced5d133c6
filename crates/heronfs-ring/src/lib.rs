//! Sans-IO ring membership and failure detection.
