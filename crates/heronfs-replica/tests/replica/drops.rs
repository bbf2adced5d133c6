//! The drop protocol under stale views and delays.

use std::time::Duration;

use heronfs_proto::SegmentId;
use heronfs_proto::replica::{DropPlan, ReplicaBody, ReplicaMessage};
use heronfs_replica::ReplicaInput;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::*;

/// Makes `holder` attempt a drop with `required_count` witnesses, whatever its own view says.
fn attempt_drop(
    cluster: &mut Cluster,
    segment_id: SegmentId,
    holder: usize,
    holders: &[usize],
    required_count: u8,
) {
    let witnesses =
        holders.iter().map(|&index| (cluster.peers[index].info.contact, CHUNKS)).collect();
    let plan = DropPlan { chunks: CHUNKS, witnesses, required_count, is_move: false };
    cluster
        .run_turn(holder, |control, now, view| control.attempt_drop(now, view, segment_id, plan));
}

/// Stops the bitmap gossip, so that every view stays as it is and nothing is repaired.
fn freeze_gossip(cluster: &mut Cluster, mut get_delay: impl FnMut() -> Duration + 'static) {
    cluster.advance_time(seconds(1));
    cluster.message_filter = Box::new(move |_, _, body| {
        matches!(body, ReplicaBody::RequestWitness(_) | ReplicaBody::Witness(_))
            .then(&mut get_delay)
    });
}

#[test]
fn ten_copies_fall_to_six_and_never_rise() {
    for seed in 0..20 {
        let (mut cluster, segment_id, _) = start_with_segment(seed, 30, 10);
        cluster.advance_time(seconds(120));
        cluster.assert_copy_count(segment_id, 6);
        assert!(cluster.histories.values().all(|history| history == &[9, 8, 7, 6]));
    }
}

#[test]
fn concurrent_drops_of_one_surplus_copy_keep_six_copies() {
    let (mut cluster, segment_id, holders) = start_with_segment(1, 18, 7);
    cluster.message_filter =
        Box::new(|_, _, body| (!matches!(body, ReplicaBody::Update(_))).then_some(seconds(1)));
    for &holder in &holders {
        attempt_drop(&mut cluster, segment_id, holder, &holders, 6);
    }
    cluster.advance_time(seconds(100));
    assert!(cluster.list_holders(segment_id).len() >= 6);
}

/// Replies outlive their marks, and unlinks stay queued for longer than the witness timeout.
#[test]
fn late_replies_and_slow_unlinks_never_take_four_copies_below_three() {
    let mut drop_count = 0;
    for seed in 0..100 {
        let (mut cluster, segment_id, holders) = start_with_segment(seed, 4, 4);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        freeze_gossip(&mut cluster, move || {
            seconds(if rng.random_bool(0.2) { rng.random_range(0..40) } else { 0 })
        });
        cluster.delete_duration = seconds(100);
        for _ in 0..100 {
            let holder = holders[cluster.rng.random_range(0..4)];
            attempt_drop(&mut cluster, segment_id, holder, &holders, 0);
            let pause = seconds(cluster.rng.random_range(0..12));
            cluster.advance_time(pause);
        }
        cluster.advance_time(seconds(200));
        assert!(cluster.histories.values().flatten().all(|&count| count >= 3), "seed {seed}");
        drop_count += cluster.drop_count;
    }
    assert!(drop_count > 0);
}

#[test]
fn replies_older_than_the_witness_timeout_do_not_count() {
    let (mut cluster, segment_id, holders) = start_with_segment(2, 6, 6);
    freeze_gossip(&mut cluster, || seconds(6));
    attempt_drop(&mut cluster, segment_id, holders[0], &holders, 3);
    cluster.advance_time(seconds(60));
    assert_eq!(cluster.drop_count, 0);
    assert_eq!(
        cluster.peers[holders[0]].process.as_ref().unwrap().0.get_held_chunks(segment_id),
        CHUNKS
    );
}

#[test]
fn corrupt_witness_prevents_a_drop() {
    let (mut cluster, segment_id, holders) = start_with_segment(3, 4, 4);
    cluster.peers[holders[1]].corrupt.insert(segment_id);
    attempt_drop(&mut cluster, segment_id, holders[0], &holders, 3);
    cluster.advance_time(seconds(60));
    assert_eq!(cluster.drop_count, 0);
}

#[test]
fn marked_chunk_is_neither_confirmed_nor_overwritten() {
    let (mut cluster, segment_id, holders) = start_with_segment(4, 6, 6);
    freeze_gossip(&mut cluster, || seconds(1));
    attempt_drop(&mut cluster, segment_id, holders[0], &holders, 3);
    let (control, view) = cluster.peers[holders[0]].process.as_mut().unwrap();
    assert_eq!(control.get_held_chunks(segment_id), 0);
    assert!(!control.begin_upload(
        cluster.now,
        view,
        segment_id.list_chunks(CHUNKS).next().unwrap()
    ));
}

#[test]
fn replies_to_a_mark_whose_chunks_were_lost_do_not_decide_a_later_mark() {
    let (mut cluster, segment_id, holders) = start_with_segment(5, 6, 6);
    let holder = holders[0];
    freeze_gossip(&mut cluster, || seconds(2));
    attempt_drop(&mut cluster, segment_id, holder, &holders, 3);
    for chunk_id in segment_id.list_chunks(CHUNKS) {
        cluster.deliver(holder, ReplicaInput::ChunkLost(chunk_id));
    }
    cluster.advance_time(seconds(1));
    for chunk_id in segment_id.list_chunks(CHUNKS) {
        let (control, view) = cluster.peers[holder].process.as_mut().unwrap();
        assert!(control.begin_upload(cluster.now, view, chunk_id));
        *cluster.peers[holder].disk.entry(segment_id).or_default() |= chunk_id.bit();
        cluster.deliver(holder, ReplicaInput::UploadFinished { chunk_id, is_stored: true });
    }
    // No witness hears of the second mark.
    cluster.message_filter =
        Box::new(|_, _, body| matches!(body, ReplicaBody::Witness(_)).then_some(seconds(2)));
    attempt_drop(&mut cluster, segment_id, holder, &holders, 3);
    cluster.advance_time(seconds(20));
    cluster.assert_copy_count(segment_id, 6);
}

#[test]
#[should_panic(expected = "the surplus stays")]
fn surplus_is_dropped_although_no_holder_reaches_six_others() {
    let (mut cluster, segment_id, holders) = start_with_segment(1, 9, 7);
    let cuts = [[0, 1], [2, 3], [4, 5], [6, 0]].map(|cut| cut.map(|index| holders[index]));
    cluster.message_filter = Box::new(move |from, to, _| {
        let is_cut = cuts.iter().any(|cut| cut.contains(&from) && cut.contains(&to));
        (!is_cut).then_some(Duration::from_millis(1))
    });
    cluster.advance_time(seconds(900));
    assert_eq!(cluster.list_holders(segment_id).len(), 6, "the surplus stays");
}

#[test]
fn surplus_is_dropped_although_one_holder_reaches_no_sixth_witness() {
    for cut_index in 0..7 {
        let (mut cluster, segment_id, holders) = start_with_segment(1, 9, 7);
        let cut = [holders[cut_index], holders[(cut_index + 1) % 7]];
        cluster.message_filter = Box::new(move |from, to, _| {
            (!(cut.contains(&from) && cut.contains(&to))).then_some(Duration::from_millis(1))
        });
        cluster.advance_time(seconds(600));
        cluster.assert_copy_count(segment_id, 6);
        assert_eq!(cluster.get_count_bounds(), (6, 6));
    }
}

fn send_proposal(cluster: &mut Cluster, segment_id: SegmentId, sender: usize, holder: usize) {
    let holders = cluster.list_holders(segment_id).into_iter();
    let witnesses = holders.map(|index| (cluster.peers[index].info.contact, CHUNKS)).collect();
    let plan = DropPlan { chunks: CHUNKS, witnesses, required_count: 3, is_move: true };
    let (info, body) = (&cluster.peers[sender].info, ReplicaBody::ProposeDrop(segment_id, plan));
    let message = ReplicaMessage { incarnation: info.incarnation, body, epochs: Vec::new() };
    cluster.deliver(holder, ReplicaInput::Message(info.peer_id(), message));
}

#[test]
fn guest_takes_a_proposal_only_from_a_subscriber_and_counts_the_witnesses_itself() {
    for (member_count, is_subscriber, is_dropped) in
        [(5, true, true), (4, true, false), (5, false, false)]
    {
        let (mut cluster, segment_id) = (Cluster::new(1, 100), create_segment_id(1));
        let peers = cluster.list_by_distance(segment_id.ring_key());
        let guest = peers[30];
        for &index in peers[..member_count].iter().chain([&guest]) {
            cluster.peers[index].disk.insert(segment_id, CHUNKS);
        }
        cluster.start_all();
        freeze_gossip(&mut cluster, || Duration::ZERO);
        send_proposal(&mut cluster, segment_id, peers[if is_subscriber { 0 } else { 99 }], guest);
        cluster.advance_time(seconds(5));
        assert_eq!(cluster.drop_count > 0, is_dropped, "{member_count} members, {is_subscriber}");
    }
}

#[test]
fn drop_that_busy_witnesses_confirm_in_part_continues_without_a_backoff() {
    let (mut cluster, segment_id) = (Cluster::new(1, 7), create_segment_id(1));
    cluster.peers.iter_mut().for_each(|peer| _ = peer.disk.insert(segment_id, u64::MAX));
    cluster.max_verified_count = 2;
    cluster.start_all();
    cluster.advance_time(seconds(100));
    assert_eq!(cluster.drop_count, 64);
}
