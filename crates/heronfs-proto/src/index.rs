//! Requests to an index group and their results.

use serde::{Deserialize, Serialize};

/// A request to an index group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexRequest {}

/// The result of an [`IndexRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexResponse {}
