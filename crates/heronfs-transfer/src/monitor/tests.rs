//! The detection of slow holders, in virtual time.

use CopyState::{Received, Stored};

use super::*;
use crate::chain::tests::build_contact;

const CHUNK: ChunkStart = ChunkStart {
    rotation: 0,
    length: 4 << 20,
    queued_bytes: TRANSMIT_WINDOW_BYTES,
    chain_bytes: TRANSMIT_WINDOW_BYTES,
    is_direct: false,
};

fn get_time(seconds: u64) -> BootTime {
    BootTime::ZERO + Duration::from_secs(seconds)
}

struct Writer {
    monitor: ChainMonitor,
    chain: Chain,
}

impl Writer {
    fn new(candidate_count: u128) -> Self {
        let chain = Chain::new((0..candidate_count).map(build_contact).collect(), 4);
        Self { monitor: ChainMonitor::default(), chain }
    }

    /// Starts a chunk at second `start`, whose first holders reach `states` 2 s later.
    fn send_chunk(&mut self, start: u64, states: &[CopyState]) -> Attempt {
        let mut attempt =
            self.monitor.begin_attempt(get_time(start), &self.chain, CHUNK, vec![], |_| false);
        for (final_state, id) in states.iter().zip(0..) {
            for state in [Received, *final_state] {
                let event = HolderEvent { peer_id: PeerId(id), state };
                self.monitor.handle_event(get_time(start + 2), &mut attempt, event);
            }
        }
        attempt
    }

    fn list_bypassed(&mut self, second: u64, attempt: &Attempt) -> Vec<u128> {
        let peer_ids = self.monitor.check_attempt(get_time(second), &self.chain, attempt);
        peer_ids.into_iter().map(|peer_id| peer_id.0).collect()
    }
}

#[test]
fn holder_that_completes_nothing_for_a_head_duration_is_bypassed() {
    let mut writer = Writer::new(4);
    let attempt = writer.send_chunk(0, &[Stored, Received]);
    assert_eq!(writer.list_bypassed(3, &attempt), []);
    assert_eq!(writer.list_bypassed(4, &attempt), [2]);
}

#[test]
fn holder_with_a_backlog_is_bypassed_only_if_its_rate_is_low() {
    for (chunks_per_head_duration, expected) in [(3, vec![]), (1, vec![2])] {
        let mut writer = Writer::new(4);
        let attempt = writer.send_chunk(0, &[Stored, Stored]);
        for start in [2, 4, 6] {
            assert_eq!(writer.list_bypassed(start, &attempt), []);
            (0..chunks_per_head_duration)
                .for_each(|_| drop(writer.send_chunk(start, &[Stored; 4])));
        }
        assert_eq!(writer.list_bypassed(8, &attempt), expected);
    }
}

#[test]
fn sender_is_bypassed_after_two_of_its_receivers_lag() {
    let mut writer = Writer::new(6);
    let mut attempt = writer.send_chunk(0, &[Stored, Stored]);
    assert_eq!(writer.list_bypassed(4, &attempt), [2]);
    let event = HolderEvent { peer_id: PeerId(2), state: CopyState::Failed(UploadFailure::Slow) };
    writer.monitor.handle_event(get_time(4), &mut attempt, event);
    assert_eq!(writer.list_bypassed(6, &attempt), [1]);
}

#[test]
fn holder_that_lagged_behind_a_silent_one_is_used_again_once_that_times_out() {
    for (timeout_second, expected) in [(5, [0, 2, 3, 4]), (30, [0, 3, 4, 5])] {
        let mut writer = Writer::new(6);
        let mut attempt = writer.send_chunk(0, &[Stored, Received]);
        assert_eq!(writer.list_bypassed(4, &attempt), [2]);
        let state = CopyState::Failed(UploadFailure::Unreachable);
        let event = HolderEvent { peer_id: PeerId(1), state };
        writer.monitor.handle_event(get_time(timeout_second), &mut attempt, event);
        let holders = Vec::from_iter(writer.send_chunk(timeout_second, &[]).list_holders());
        assert_eq!(holders, expected.map(build_contact));
    }
}

#[test]
fn direct_chunk_has_no_sender_to_blame() {
    let mut writer = Writer::new(6);
    let mut attempt = writer.send_chunk(0, &[Stored, Stored]);
    attempt.chunk = ChunkStart { is_direct: true, ..CHUNK };
    assert_eq!(attempt.find_open_hop(), Some((None, PeerId(2))));
}

#[test]
fn contended_holder_is_used_again_after_its_replacement_fails() {
    let mut writer = Writer::new(5);
    let mut attempt = writer.send_chunk(0, &[]);
    writer.monitor.handle_contention(
        get_time(0),
        &writer.chain,
        PeerId(1),
        Contention::Download,
        |_| false,
    );
    attempt.request_replacements(&writer.chain, |_| true);
    assert!(attempt.has_replacements());

    writer.monitor.penalties.add_failure(get_time(0), PeerId(4), UploadFailure::NoSpace);
    let mut attempt = writer.send_chunk(1, &[]);
    attempt.request_replacements(&writer.chain, |_| true);
    assert!(attempt.list_holders().any(|holder| holder.peer_id == PeerId(1)));
    assert!(!attempt.has_replacements());
}

#[test]
fn chunks_in_flight_stay_on_an_established_holder_that_is_contended_by_an_upload() {
    let cases = [
        (Contention::Upload, true, false),
        (Contention::Upload, false, true),
        (Contention::Download, true, true),
    ];
    for (contention, has_chunk, expected) in cases {
        let mut writer = Writer::new(5);
        let mut attempt = writer.send_chunk(0, &[]);
        has_chunk.then(|| writer.chain.record_receiver(PeerId(1)));
        writer
            .monitor
            .handle_contention(get_time(0), &writer.chain, PeerId(1), contention, |_| false);
        attempt.request_replacements(&writer.chain, |_| true);
        assert_eq!(attempt.has_replacements(), expected, "{contention:?}, {has_chunk}");
        assert!(writer.send_chunk(1, &[]).list_holders().all(|it| it.peer_id != PeerId(1)));
    }
}

#[test]
fn head_is_slow_only_in_comparison_with_other_heads() {
    let mut writer = Writer::new(4);
    let first_attempt = writer.send_chunk(0, &[]);
    assert_eq!(writer.list_bypassed(9, &first_attempt), []);
    writer.send_chunk(10, &[Stored; 4]);
    let attempt = writer.send_chunk(20, &[]);
    assert_eq!(writer.list_bypassed(23, &attempt), []);
    assert_eq!(writer.list_bypassed(24, &attempt), [0]);
}

#[test]
fn head_has_no_timeout_while_blocks_arrive() {
    let mut writer = Writer::new(4);
    let attempt = writer.send_chunk(0, &[]);
    writer.monitor.last_link_progress = get_time(100);
    assert_eq!(writer.list_bypassed(101, &attempt), []);
    assert_eq!(writer.list_bypassed(121, &attempt), [0]);
}

#[test]
fn slow_disk_is_avoided_only_once_three_copies_are_stored() {
    let mut writer = Writer::new(6);
    let attempt = writer.send_chunk(0, &[Stored, Received, Stored, Received]);
    assert!(!writer.monitor.penalize_slow_disks(get_time(9), &writer.chain, &attempt));
    let attempt = writer.send_chunk(0, &[Stored, Received, Stored, Stored]);
    assert!(writer.monitor.penalize_slow_disks(get_time(9), &writer.chain, &attempt));
    let holders = Vec::from_iter(writer.send_chunk(9, &[]).list_holders());
    assert_eq!(holders, [0, 2, 3, 4].map(build_contact));
}

#[test]
fn slow_disk_keeps_its_position_for_chunks_in_flight() {
    let mut writer = Writer::new(6);
    let oldest = writer.send_chunk(0, &[Stored, Received, Stored, Stored]);
    let attempts = [1, 2, 4].map(|count| writer.send_chunk(7, &vec![Received; count]));
    assert!(writer.monitor.penalize_slow_disks(get_time(9), &writer.chain, &oldest));
    for attempt in attempts {
        assert_eq!(writer.list_bypassed(9, &attempt), []);
    }
}

#[test]
fn disk_may_lag_in_proportion_to_the_queues_of_the_others() {
    let mut writer = Writer::new(6);
    let mut attempt = writer.send_chunk(0, &[Received; 4]);
    for peer_id in [0, 2, 3].map(PeerId) {
        let event = HolderEvent { peer_id, state: Stored };
        writer.monitor.handle_event(get_time(6), &mut attempt, event);
    }
    assert!(!writer.monitor.penalize_slow_disks(get_time(17), &writer.chain, &attempt));
    assert_eq!(writer.list_bypassed(17, &attempt), []);
    assert!(writer.monitor.penalize_slow_disks(get_time(18), &writer.chain, &attempt));
}

#[test]
fn slow_link_is_not_bypassed_for_a_chunk_that_has_crossed_it() {
    let mut writer = Writer::new(6);
    let crossed = writer.send_chunk(0, &[Received; 4]);
    let waiting = writer.send_chunk(0, &[Received; 2]);
    assert_eq!(writer.list_bypassed(4, &waiting), [2]);
    assert_eq!(writer.list_bypassed(4, &crossed), []);
}

#[test]
fn slow_holder_that_is_needed_for_three_copies_gets_a_long_timeout() {
    let mut writer = Writer::new(3);
    let attempt = writer.send_chunk(0, &[Stored, Stored]);
    assert_eq!(writer.list_bypassed(20, &attempt), []);
    assert_eq!(writer.list_bypassed(23, &attempt), [2]);
}

#[test]
fn backlog_is_judged_by_the_rate_of_its_own_chain() {
    let (mut writer, chunk) = (Writer::new(4), ChunkStart { chain_bytes: 4 << 20, ..CHUNK });
    let mut attempt = writer.send_chunk(0, &[Stored, Stored]);
    attempt.chunk = chunk;
    for start in [2, 4, 6] {
        drop(writer.send_chunk(start, &[Stored; 4]));
    }
    assert_eq!(writer.list_bypassed(8, &attempt), []);
}

#[test]
fn head_gets_the_time_that_the_link_needs_for_an_enlarged_window() {
    let mut writer = Writer::new(6);
    writer.send_chunk(0, &[Stored; 4]);
    let attempt = writer.send_chunk(2, &[]);
    writer.monitor.link_delay = Duration::from_secs(3);
    assert_eq!(writer.list_bypassed(7, &attempt), []);
    assert_eq!(writer.list_bypassed(8, &attempt), [0]);
}

#[test]
fn among_parallel_chains_only_a_slower_head_changes() {
    let (mut monitor, chains) = (ChainMonitor::default(), [(); 3].map(|()| Writer::new(4).chain));
    for (chain, seconds) in chains.iter().zip([2, 2, 4]) {
        assert!(!monitor.has_normal_head(chain), "too few chains are compared");
        monitor.claim_holders(get_time(0), chain, |_| false);
        monitor.record_head_pace(chain, CHUNK, Duration::from_secs(seconds));
    }
    assert_eq!(chains.each_ref().map(|chain| monitor.has_normal_head(chain)), [true, true, false]);
}

#[test]
fn chain_through_a_holder_of_two_chains_gets_twice_the_time() {
    let (mut writer, other_chain) = (Writer::new(4), Writer::new(1).chain);
    for chain in [&writer.chain, &other_chain] {
        writer.monitor.claim_holders(get_time(0), chain, |_| false);
    }
    let attempt = writer.send_chunk(0, &[Stored, Received]);
    assert_eq!(writer.list_bypassed(5, &attempt), []);
    assert_eq!(writer.list_bypassed(6, &attempt), [2]);
}

#[test]
fn disk_is_not_judged_just_after_a_bypass() {
    let mut writer = Writer::new(4);
    let attempt = writer.send_chunk(0, &[Stored, Stored, Stored, Received]);
    writer.send_chunk(3, &[CopyState::Failed(UploadFailure::Unreachable)]);
    assert!(!writer.monitor.penalize_slow_disks(get_time(6), &writer.chain, &attempt));
    assert!(writer.monitor.penalize_slow_disks(get_time(9), &writer.chain, &attempt));
}

/// Returns a writer whose holder 2 is the only always-on candidate.
fn build_tiered_writer() -> Writer {
    let Writer { monitor, chain } = Writer::new(6);
    let tiers = [(PeerId(2), heronfs_proto::AvailabilityTier::ALWAYS_ON)];
    Writer { monitor, chain: chain.with_tiers(tiers.into()) }
}

fn selects_always_on_holder(writer: &mut Writer, second: u64) -> bool {
    writer.send_chunk(second, &[]).list_holders().any(|it| it.peer_id == PeerId(2))
}

#[test]
fn only_always_on_holder_is_awaited_until_it_completes_no_chunk_for_the_maximum_lag() {
    let mut writer = build_tiered_writer();
    let mut other_attempt = writer.send_chunk(0, &[Stored, Stored]);
    let attempt = writer.send_chunk(0, &[Stored, Stored]);
    assert_eq!(writer.list_bypassed(4, &attempt), []);
    let event = HolderEvent { peer_id: PeerId(2), state: Received };
    writer.monitor.handle_event(get_time(15), &mut other_attempt, event);
    assert_eq!(writer.list_bypassed(30, &attempt), []);
    assert!(selects_always_on_holder(&mut writer, 30));
    assert_eq!(writer.list_bypassed(36, &attempt), [2]);
    // Its sender may have been the cause, so it gets the grace period, from second 38.
    writer.send_chunk(36, &[Stored]);
    assert!(selects_always_on_holder(&mut writer, 42));
    assert!(!selects_always_on_holder(&mut writer, 43));
}

#[test]
fn slow_disk_of_the_only_always_on_holder_is_awaited_until_it_stalls() {
    let mut writer = build_tiered_writer();
    let attempt = writer.send_chunk(0, &[Stored, Stored, Received, Stored]);
    assert!(!writer.monitor.penalize_slow_disks(get_time(9), &writer.chain, &attempt));
    assert!(selects_always_on_holder(&mut writer, 9));
    assert_eq!(writer.list_bypassed(23, &attempt), [2]);
    assert!(!selects_always_on_holder(&mut writer, 23));
}

#[test]
fn grace_period_of_a_silent_holder_starts_at_the_receipt_of_another_and_ends_at_its_own() {
    let mut writer = build_tiered_writer();
    let add_silence = |writer: &mut Writer, second| {
        let failure = UploadFailure::Unreachable;
        writer.monitor.penalties.add_failure(get_time(second), PeerId(2), failure);
        selects_always_on_holder(writer, second)
    };
    assert!(add_silence(&mut writer, 0) && add_silence(&mut writer, 20));
    writer.monitor.penalties.record_receipt(get_time(30), PeerId(0));
    assert!(add_silence(&mut writer, 34) && !add_silence(&mut writer, 35));
    writer.monitor.penalties.record_receipt(get_time(36), PeerId(2));
    assert!(add_silence(&mut writer, 37));
}

#[test]
fn chain_through_a_holder_of_another_writer_gets_twice_the_time() {
    let mut writer = Writer::new(4);
    writer.monitor.claim_holders(get_time(0), &writer.chain, |_| false);
    let load = heronfs_proto::transfer::HolderLoad { chain_count: 1, ..Default::default() };
    writer.chain.remote_loads.lock().record_reply(PeerId(2), Some(load));
    let attempt = writer.send_chunk(0, &[Stored, Received]);
    assert_eq!(writer.list_bypassed(5, &attempt), []);
    assert_eq!(writer.list_bypassed(6, &attempt), [2]);
}

fn create_writer_with_shared_holder() -> Writer {
    let mut writer = Writer::new(4);
    writer.monitor.claim_holders(get_time(0), &writer.chain, |_| false);
    let load = heronfs_proto::transfer::HolderLoad { chain_count: 1, ..Default::default() };
    writer.chain.remote_loads.lock().record_reply(PeerId(2), Some(load));
    writer
}

#[test]
fn shared_holder_is_kept_through_a_pause_and_at_half_of_its_fair_rate() {
    let mut writer = create_writer_with_shared_holder();
    writer.send_chunk(0, &[Stored; 4]);
    let attempt = writer.send_chunk(0, &[Stored, Stored]);
    assert_eq!(writer.list_bypassed(8, &attempt), []);
    [9, 10, 11, 12].into_iter().for_each(|start| drop(writer.send_chunk(start, &[Stored; 4])));
    assert_eq!(writer.list_bypassed(15, &attempt), []);
    assert_eq!(writer.list_bypassed(21, &attempt), [2]);
}

#[test]
fn head_of_a_chain_with_a_shared_holder_changes_only_if_sharing_does_not_explain_its_pace() {
    let Writer { mut monitor, chain } = create_writer_with_shared_holder();
    let _claims = [(); 2].map(|()| monitor.holder_loads.claim_holders(&[]));
    monitor.mean_head_pace = Some(1.0);
    for (pace, expected) in [(2.0, true), (4.0, false)] {
        *chain.head_pace.lock() = Some(pace);
        assert_eq!(monitor.has_normal_head(&chain), expected, "pace = {pace}");
    }
}

#[test]
fn only_always_on_holder_is_tried_again_after_a_silence_with_backoff() {
    let mut writer = build_tiered_writer();
    writer.monitor.penalties.add_failure(get_time(0), PeerId(2), UploadFailure::Unreachable);
    writer.monitor.penalties.record_receipt(get_time(0), PeerId(0));
    for (second, retry_second) in [(5, 9), (10, 18), (19, 35)] {
        for _ in 0..3 {
            let (now, failure) = (get_time(second), UploadFailure::Unreachable);
            writer.monitor.penalties.add_failure(now, PeerId(2), failure);
        }
        assert!(!selects_always_on_holder(&mut writer, retry_second - 1));
        assert!(selects_always_on_holder(&mut writer, retry_second));
    }
}

#[test]
fn slow_holders_spread_a_segment_to_at_most_four_further_peers() {
    let (mut writer, mut peer_ids) = (Writer::new(20), std::collections::BTreeSet::new());
    for _ in 0..10 {
        for holder in writer.send_chunk(0, &[]).list_holders() {
            writer.chain.record_receiver(holder.peer_id);
            writer.monitor.penalties.add_failure(get_time(0), holder.peer_id, UploadFailure::Slow);
            peer_ids.insert(holder.peer_id);
        }
    }
    assert_eq!(peer_ids.len(), 4 + 4);
}

#[test]
fn first_heads_that_receive_no_block_are_bypassed_and_later_ones_get_more_time() {
    let mut writer = Writer::new(9);
    let mut attempt = writer.send_chunk(0, &[]);
    writer.monitor.block_silence = Duration::MAX;
    for (second, id) in [(3, 0), (6, 1), (12, 2)] {
        assert_eq!(writer.list_bypassed(second - 1, &attempt), []);
        assert_eq!(writer.list_bypassed(second, &attempt), [id]);
        let event =
            HolderEvent { peer_id: PeerId(id), state: CopyState::Failed(UploadFailure::Slow) };
        writer.monitor.handle_event(get_time(second), &mut attempt, event);
    }
}

#[test]
fn short_chunk_waits_only_briefly_for_a_retained_holder_whose_blocks_trickle() {
    let mut writer = Writer::new(6);
    let tiers = [(PeerId(1), heronfs_proto::AvailabilityTier::ALWAYS_ON)];
    writer.chain = writer.chain.with_tiers(tiers.into());
    let chunk = ChunkStart { length: 200_000, ..CHUNK };
    let mut attempt =
        writer.monitor.begin_attempt(get_time(0), &writer.chain, chunk, vec![], |_| false);
    let event = HolderEvent { peer_id: PeerId(0), state: Received };
    writer.monitor.handle_event(get_time(0), &mut attempt, event);
    for (second, expected) in [(2, vec![]), (4, vec![1])] {
        writer.monitor.last_link_progress = get_time(second);
        assert_eq!(writer.list_bypassed(second, &attempt), expected);
    }
}
