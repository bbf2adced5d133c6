//! Credentials, mutual TLS, framing and the control connection pool.
