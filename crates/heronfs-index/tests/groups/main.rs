//! Index groups in virtual time: real services on simulated disks and links.

mod cluster;
mod elections;
mod founding;
mod membership;
mod operations;
mod random_faults;
mod recovery;
mod scrub;
mod storage;
mod three_voters;
mod writes;
