//! Tests of the scheduler in virtual time.

mod model;
mod scripted_holders;
mod swarm;
