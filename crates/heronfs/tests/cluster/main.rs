//! Tests of the `heronfs` binary against real peer processes, with one module per topic.

mod fixture;

mod access_control;
mod acknowledgement;
mod administration;
mod capabilities;
mod concurrent_writers;
mod configuration;
mod data_directories;
mod disk_faults;
mod downloads;
mod enrollment;
mod errors;
mod graceful_leave;
mod history;
mod host_cache;
mod host_resources;
mod index_scale;
mod index_voters;
mod limits;
mod local_commands;
mod namespace;
mod old_disks;
mod packaging;
mod peer_faults;
mod repair;
mod request_routing;
mod restart;
mod rolling_upgrade;
mod round_trip;
mod trees;
mod upgrades;
mod versions;
mod volumes;
mod voter_replacement;
mod zone_reports;
