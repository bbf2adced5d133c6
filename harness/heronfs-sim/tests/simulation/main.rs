//! Scenarios on the simulator: a sample of random runs, and executions that break simpler designs.

mod byzantine;
mod clients;
mod counted_copies;
mod fast_reads;
mod fixture;
mod hosts;
mod index;
mod large_peers;
mod last_copies;
mod leases;
mod link_shares;
mod lost_logs;
mod random_runs;
mod read_tail;
mod reads;
mod reclaim;
mod replicas;
