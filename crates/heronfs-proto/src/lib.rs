//! Identifiers, time, the hash tree and the wire formats of heronfs.

pub mod admin;
mod availability;
pub mod codec;
pub mod consensus;
mod content;
pub mod control;
mod epochs;
mod feature_level;
mod geometry;
pub mod hash_tree;
mod identity;
mod ids;
pub mod index;
pub mod path;
mod positions;
pub mod read;
pub mod replica;
pub mod ring;
mod time;
pub mod transfer;

pub use availability::*;
pub use content::*;
pub use epochs::*;
pub use feature_level::*;
pub use geometry::*;
pub use hash_tree::Hash;
pub use identity::*;
pub use ids::*;
pub use positions::*;
pub use time::*;
