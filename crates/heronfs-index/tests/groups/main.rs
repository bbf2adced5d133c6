//! Index groups in virtual time: real services on simulated disks and links.

mod catch_up;
mod clocks;
mod cluster;
mod dead_voters;
mod disk_errors;
mod elections;
mod forced_recovery;
mod founding;
mod kept_copies;
mod many_groups;
mod membership;
mod old_disks;
mod operations;
mod overload;
mod random_faults;
mod random_lifecycles;
mod recovery;
mod scrub;
mod slow_disks;
mod slow_reads;
mod small_group_outages;
mod stalled_members;
mod storage;
mod three_voters;
mod wiped_voters;
mod writes;
