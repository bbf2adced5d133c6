//! Repairs whose sources fail while they run.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use heronfs_proto::transfer::TrafficClass;
use heronfs_sim::{FileVersion, HostId, LinkModel, Simulation, Transfer};

use crate::fixture::{Cluster, SECOND};

const CHUNK_COUNT: usize = 4;

/// Links on which only last copies make progress. It has the transfers that wait.
#[derive(Clone, Default)]
struct BlockedLinks(Rc<RefCell<BTreeSet<Transfer>>>);

impl LinkModel for BlockedLinks {
    fn begin_transfer(&mut self, transfer: Transfer) -> Option<Duration> {
        if transfer.priority.class == TrafficClass::LastCopy {
            return Some(SECOND / 100);
        }
        self.0.borrow_mut().insert(transfer);
        None
    }

    fn end_transfer(&mut self, transfer: Transfer) {
        self.0.borrow_mut().remove(&transfer);
    }
}

/// Returns a cluster in which every chunk of a file has a blocked repair, and the two holders.
fn start_blocked_repair(seed: u64) -> (Cluster, FileVersion, Vec<HostId>) {
    let (mut cluster, links) = (Cluster::start(seed, 24), BlockedLinks::default());
    let file = cluster.put_and_settle("file", CHUNK_COUNT as u32);
    cluster.set_link_model(Box::new(links.clone()));
    let mut holders = cluster.list_file_holders(file);
    cluster.apply_to_each(&holders.split_off(2), Simulation::power_off);
    cluster.advance_time(8 * SECOND);
    assert_eq!(links.0.borrow().len(), CHUNK_COUNT);
    (cluster, file, holders)
}

#[test]
fn running_repairs_become_last_copies_before_the_failed_source_is_removed() {
    for seed in 0..5 {
        let (mut cluster, file, holders) = start_blocked_repair(seed);
        cluster.power_off(holders[0]);
        // No peer removes a neighbor after less than 2 s of silence.
        cluster.advance_time(SECOND);
        assert_eq!(cluster.count_live_copies(file), [2; CHUNK_COUNT], "seed {seed}");
    }
}

#[test]
fn wrong_suspicion_of_a_source_makes_no_extra_copy() {
    for seed in 0..5 {
        let (mut cluster, file, holders) = start_blocked_repair(seed);
        cluster.pause_host(holders[0]);
        cluster.advance_time(SECOND);
        cluster.resume_host(holders[0]);
        cluster.advance_time(10 * SECOND);
        assert_eq!(cluster.count_live_copies(file), [3; CHUNK_COUNT], "seed {seed}");
        assert_eq!(cluster.counters().pulled_chunk_count, CHUNK_COUNT as u64, "seed {seed}");
    }
}
