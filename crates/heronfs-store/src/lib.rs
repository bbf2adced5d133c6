//! Chunks on disk: durable writes, verification and capacity.
