//! Tests of the scheduler in virtual time.

mod link_model;
mod scripted_holders;
mod swarm;
