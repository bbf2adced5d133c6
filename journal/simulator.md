# The deterministic simulator

## Problem

The promises must hold in interleavings that a test of real processes meets once in thousands of runs and cannot repeat.

## Decisions

- **An event loop of our own, not turmoil or madsim.** The peer, the index and the write sequence are sans-IO, so there is no async
  runtime to simulate. The cost is that the drivers are models and can differ from the real ones.
- **Client operations are futures, polled by the event loop with a no-op waker.** An enum of states for each operation would have
  repeated the sequences that the product already has as procedures. A scenario is now a few lines of sequential code.
- **Chunks have no bytes.** A chunk is two bits on a disk, which is what lets one process hold thousands of peers. Hash checks are
  therefore tested in their own crates.
- **Checks run in the events that can violate them.** Only a deletion lowers a copy count voluntarily, so the count is checked there,
  through an index from segments to hosts. A scan after every event would cost more than the run.
- **A copy that a fault destroyed in the last 10 s counts for a drop,** because a witness may be that old. My first check of
  acknowledgements was wrong in a similar way: seed 125 corrupted a copy between its upload and its confirmation, which no writer can
  know. A corrupt copy now counts there if the peer still held it when the confirmation began.
- **Linearizability by porcupine, one register per path.** A cached read enters the history as a read that began 10 s earlier, so one
  check covers the lease, lost writes, visible refused writes and reappearing deletes.
- **Faults are aimed.** Uniformly timed faults rarely land inside a vote or a seal, which last milliseconds. A run now follows up to 10%
  of such messages with a fault at one end. That raised the faults per seed from 23 to 35; I did not measure its yield alone.

A seed simulates about 120 s and 175,000 events, and takes about 0.85 core-seconds (measured on a loaded machine). redb and the
allocator were about half of the profile, and the simulator's own code 4%.

## Bugs found

| seed | bug | fix |
|---|---|---|
| 1381 | A voter that lost its disk and changed its address never heard from the leader again. A group of three then refused every write for good. | The leader invites a voter's peer when the ring shows it at another address. |
| 795 | redb panicked on a bit that flipped while the database was open. It checks pages only at open, and the value checksums do not cover keys or branch pages. A direct test then showed the worse case: the first flip hid 1 of 2,000 rows with no error. An absent blob row means that the blob is dead, so one bit on one follower could have had live data reclaimed. | A layer under redb remembers a CRC of each page, in memory, and fails a read that differs. The format is unchanged. |
| 7282 | A drop attempt outlived its mark when every marked chunk was found corrupt. The segment's table slot was freed and the late witness reply crashed the peer. Had the slot been reused, or the chunks stored and marked again, those replies would have decided the later mark. | The attempt ends with its last marked chunk. |
| 894 | A chunk stayed at 7 copies for good. The holder's own queued claim postponed its drop in the evaluation that withdrew the claim, and nothing triggered another. | The segment is evaluated again 100 ms later. |
| 22609 | A group of 6 never recovered. One voter had lost its disk, changed its address and was outside the swarm after growth, so it registered nowhere and the peers with the best log polled its old address. | A recovery, or a leader of 3 that waits for a voter, looks a silent one up at its own ring position. |

The simulator finds bugs like that of seed 795 rarely, because its databases fit in redb's cache. Seed numbers refer to the fault
generator of that time.

## Failures that were errors of the checks

I traced each to its cause before I changed the check.

| seed | report | cause | change |
|---|---|---|---|
| 519 | A read failed with faults on only two peers. | With a retention of 0, the version was replaced and reclaimed during the read. | Those runs retain versions. |
| 6200 | A listed file had no copies. | A write whose outcome was unknown was stalled between two voters, committed after the final listing, and replaced the file. | The final listing waits for stalled packets. |
| 6798 | The index was unavailable after two of five peers failed. | A third voter had a flipped bit and found it only then. | Below 9 peers, those that had a flipped index bit are the first to fail. |

The last showed a limit of the product: nothing scrubbed the index database. The scrub now does, and that exception is gone.

## A review of the changed checks

An independent review found that three of those changes had made a check less strict than its cause required.

| check | what it accepted | now |
|---|---|---|
| 3 copies at an acknowledgement | Any copy that was ever corrupted counted, even one discarded or wiped before the confirmation. | A corrupt copy counts only if the peer held it at or after the start of the confirmation. |
| the failure of two further peers | Below 9 peers it preferred every peer with a disk fault, also wiped, restored, cloned and chunk-corrupted ones, which must have recovered by then. | It prefers only peers that had a `CorruptIndex` fault. |
| 3 to 6 copies within 15 minutes | The timeout and the repair time began after the first write, the wait for stalled packets and a further 5 s. | Both begin when the faults end. |

Copies are first counted after that wait, so the reported repair time is now an upper bound, and never below 5 s. The review also
found a weakened scale test and a wrong bound on the link model's error: see [replica-policies.md](replica-policies.md).

## A second review

A model that had not written those three changes reviewed them. Each is correct and stricter than what it replaced. Two still accepted
more than necessary, and so did seven other checks.

| check | what it accepted | now |
|---|---|---|
| 3 copies at an acknowledgement | A corrupt copy until its unlink, although its peer had already found it. Any copy destroyed since the start of the commit call, which can be a whole timeout earlier. | The peer's decision ends the copy, and the window begins 2 s before the commit is first sent. |
| the failure of two further peers | It still preferred peers with a corrupt index, and only read. | Any two peers fail after a scrub, and a write must succeed too. |
| 3 *live* peers | Copies on hosts that were off. | Checked when the commit is first sent. |
| an acknowledgement after the reclaim | It was skipped. | Reclaimed copies count like destroyed ones. |
| reclaim | Only blobs that a voter had declared dead had to disappear, within an hour. A blob that never died passed. | 2 minutes. Every 15th seed with a short retention waits for the upload timeout and allows only listed blobs. |
| retention | A retained version could be declared dead. | With a long retention no acknowledged blob may be. |
| errors of the workload | Any error except `unavailable` and an unknown outcome counted as an answer. | Only "not found" and a conflict do. |
| listings | A listed file that the history did not know was ignored, such as a refused write to a new name. | It is recorded as a read. |
| a write within 2 minutes | Each of its steps had 2 minutes. | The total has. |

The simulated client also became the real one wherever that is sans-IO: the read scheduler, the spare allocations, reservations under
a quota, concurrent chunks, and the abandonment of a refused upload. The upload chain's forwarding is tokio code and stays a model.
Chunks upload concurrently now, so the scenario of the paused writer finished between two of its 50 ms polls. It now pauses the writer in the
event that stores the first chunk.

A seed now costs about 1.1 core-seconds on a loaded machine. The profile is flat: the event heap has 9%, the allocator 9% and copies 7%.

## The checks can fail

`tests/check_mutations.py` removes one mechanism at a time and runs the tests of the crates concerned.

| removed | failing tests | for example |
|---|---|---|
| the witness step: delete as soon as gossip shows a surplus | 14, of which 5 in the simulator | `ten_copies_with_stale_gossip_and_holders_paused_in_mid_drop_never_fall_below_six` |
| the fsync of a chunk | 2 | `commit_fsyncs_the_whole_file_and_then_its_final_directory_entry` |
| the fsync of the index log | 18, of which 6 in the simulator | `power_cuts_of_every_peer_right_after_an_acknowledgement_lose_nothing` |
| the fsync of the seal | 1 | `seal_survives_a_power_cut` |
| the check of the seal when a leader asks a peer to join | 1 | `sealed_peers_ignore_a_delayed_join_of_the_old_generation` |
| the larger recovery quorum for restarted voters | 9, of which 1 in the simulator | `old_and_wiped_voters_give_no_stale_answer_while_the_current_voters_are_cut_off` |
| the wait for all three voters before a change completes | 2 | `two_bad_disks_lose_no_write_after_the_third_voter_failed_at_each_step_of_a_change` |
| the confirmation of 3 copies before a commit | 1 | `commit_is_sent_only_when_3_live_peers_confirm_every_chunk` |
| the expiry of a lease | 4, all in the simulator | `client_paused_across_an_overwrite_revalidates_before_it_serves_its_cache` |
| the reader's hash check | 2 | `no_byte_is_delivered_if_every_copy_is_corrupt` |
| the hash check of uploads and pulls | 1 | `block_that_does_not_match_its_hash_is_stored_nowhere` |

**At first no test caught either removal of the seal.** The leader also declines to readmit a peer that reports a seal, which hides the
peer's own check unless a join is delayed. The existing test of a restart left the old generation without a quorum anyway. The two
tests in the table were written for this, and observe the peer's state directly: no test shows a lost write without the seal, and the
fixed sample of random seeds does not notice its removal.

## Long runs

The code changed between runs, and a seed's execution changes with it.

| code | seeds | violations |
|---|---|---|
| after the fixes for seeds 1381 and 795 | 0 to 4,999 | none |
| later the same day | from 5,000, stopped after about 2,300 | 7282, and the two errors of the checks |
| after the fix for seed 7282 | 0 to 3,999 | 894 |
| after the fix for seed 894 | 0 to 9,999, in three runs of one binary | none |
| with the stricter checks after the review | 0 to 2,099 | none |
| 544f5a2: the read scheduler, and the checks of the second review | 0 to 4,999 | none |
| e73ee21 | from 20,000, stopped after about 4,500 (estimated from its CPU time) | 22609 |
| 13c864b, after the fix for seed 22609 | 0 to 9,999, in one run | none |

The last run took 2.5 core-hours with `CARGO_PROFILE_SIMULATION_LTO=thin`. It had 337,388 faults and 2.2 million operations. The first
write after the faults took at most 25 s, and every chunk had 3 to 6 copies within 97 s.

## Edits

No simulated version shared a blob. Three of 13 operations are now edits, planned by the product's `Splice`: one or two chunks are
replaced or appended, in place or on a copy of another path. The history keeps the chunks that each writer intended, derived from its
base's and not from the plan's slices. Every check that took a version's one blob now takes those chunks.

| code | seeds | faults | chunks that acknowledged edits shared | violations |
|---|---|---|---|---|
| 86d92fa | 0 to 1,499 | 50,525 | 315,529 | none |
| 2d0f4a7 | 2,000 to 3,199 | 41,498 | 248,706 | none |
| 06a7341 | 0 to 1,999 | 68,293 | 421,133 | none |

| removed on purpose | seeds that fail |
|---|---|
| The reference to one shared blob | 11 of 24 |
| The rule that an unused blob of the base gets no reference | 2 of 120; only every 15th seed waits for leaks |
| The confirmation of the reused chunks | 9 of 120 |

Slices are whole chunks, so offsets within a chunk are left to the namespace's tests and to `tests/audit`.

## Seven failing seeds

With firewalls, removed chunk files, full clusters and retirement among the faults, 7 of 10,000 seeds failed. None lost a write. In 217, 4785, 5314,
5524 and 9877 the index stayed unavailable, and in 6067 and 9449 a chunk kept more than 6 copies. These changes followed. Which seed led to which was not recorded.

| where | cause | change |
|---|---|---|
| Product | An expired gossip link stays in the table until its records are purged. If its peer became a neighbor meanwhile, it expired again and removed the entry of the new link, so that peer's updates were ignored for good. | 337858c keeps the new link. |
| Product | A silent voter's address came from the swarm of its key, which omits detached peers. If the voter had moved and lost its state, a recovery that needed it never ended. | 908c20c looks up the peer itself. |
| Product | In a group of 3, a read saw an entry on two peers, which the loss of their disks removed. | 73a512d commits on all three unless one lags. |
| Product | A voter that a clone had replaced won an election with the final configuration in its log, and crashed at its next commit. | 9117aa6 steps down. |
| Model | The simulated peer noticed a writable disk after up to 60 s, and the daemon after 5 s. It was still out of its groups when two further peers failed. | fc226cd uses 5 s. |
| Model | A commit gives up on shared chunks after 3 s. A mount then plans the edit again, and the simulated client did not. | 9333b8d plans it again. |

No check was changed. Any change of the code changes what a seed does, so a passing seed does not prove its fix. The first five changes have their own tests.

| code | seeds | faults | violations |
|---|---|---|---|
| 41aebad with the change of 10a44b9 | 0 to 9,999 | 375,363 | none |
| 7650ed5 | 0 to 9,999 | 375,363 | none |
