//! Messages between the members of an index group, and the calls that administer a group.

mod administration;
mod catch_up;
mod configuration;
mod message;
mod placement;

pub use administration::*;
pub use catch_up::*;
pub use configuration::*;
pub use message::*;
pub use placement::*;
