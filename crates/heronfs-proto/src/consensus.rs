//! Messages between the members of an index group, and the calls that administer a group.

mod administration;
mod configuration;
mod message;
mod placement;

pub use administration::*;
pub use configuration::*;
pub use message::*;
pub use placement::*;
