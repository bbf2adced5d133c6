//! Tests of the state machine through its public interface.

mod access;
mod blobs;
mod encryption;
mod enrollment;
mod fixture;
mod generations;
mod history;
mod locks;
mod model;
mod name_reservations;
mod nodes;
mod owners;
mod previous_contents;
mod protection;
mod quota;
mod requests;
mod snapshots;
mod splice;
mod storage;
mod striping;
mod tree;
mod work_budgets;
