//! Tests of whole rings in virtual time.

mod cluster;
mod detachment;
mod failures;
mod joining;
mod positions;
mod properties;
mod scale;
