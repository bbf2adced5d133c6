# Review of tests that were loosened

A model that had written none of these changes read each, and asked whether a broken product could pass after it but not before.

| commit | change | verdict |
|---|---|---|
| 414ec83 | The cache tests repeat a read until it hits. | Weaker: a cache that seldom hits passed. The single assertions are back, and a read is repeated only if the client has logged that it bypassed a late greeting. |
| 5ec73a6 | The test of removed voters no longer counts 9 answering members. | As strict. No founder may be listed, and the next line waits for 9 voters. |
| da90121 | The index's random test accepts a failed listing of a former voter. | As strict for voters. A removed peer has no state to compare. |
| 9333b8d, fc226cd | The simulated client plans an edit again, and a simulated peer checks a failed disk after 5 s. | Changes of the model. No assertion changed, and fc226cd added a test. |
| 8120785 | A descriptor may follow a rename and an append. | As strict as the documented model. The history now records whether an edit was an append. |
| a9f2cc5 | An open file may outlast its own unlink. | As strict. Its bytes are still checked, and only `nlink == 0` lifts the 10 s. |
| cea0f06 | A synchronous write ignores every range that a mapping ever wrote. | Weaker: it also ignored synced stores and the write's own bytes there. It now ignores only stores that are unsynced and not overwritten. 600 sequences passed. |
| 1888ef9 | Test clients get a live seed. | As strict. A client without a live seed has no promise. |
| 50a4c23 | A read's limit excludes the consumer's sleep. | As strict for the product's time. |
| 7650ed5 | The zone test has a read-ahead of 8 blocks. | Another workload with a tighter bound, 8 of 128 blocks instead of 25. |
| 2f754a7 | Only blocks after the first fetch count. | Stricter for what the test names: none instead of 3. |
| 444570c, 41478a7 | The priority test repeats its `put`; the dashboard test waits. | As strict. Each asserts the same state. |
| 56e17ee | The search omits a read whose interval contains that of an equal read. | Sound: that read can be ordered directly after the other. |
| fe9a8d3 | The risk estimate counts only lost copies. | An estimate, not a check. |

## Changes since 9e1822f

Another model read the removed and changed lines of these tests. Tests that are not listed were only refactored or extended.

| commit | change | verdict |
|---|---|---|
| 3d3d3e6 | The quota refuses the `write` in `test_fsync_reports_a_failed_commit_whose_error_the_shell_discarded`. | Weaker, with unchanged text: its error no longer comes from a commit. `test_fsync_reports_a_failed_commit_unless_a_replacement_follows` restores its three cases. |
| 3d3d3e6 | Two tests of failed commits set the quota after the write, and one no longer runs `cat && rm`. | As strict. The commit still fails, and `close` must give `EDQUOT`. |
| 9e6d5c0 | The test of expired locks counts only the recovery files with its own content. | Slightly weaker: an extra recovery file passes. Each mount of the fixture now has its own recovery directory, and the exact list is compared again. |
| 9e6d5c0 | That fixture has five paused mounts instead of one, and the test retries a `mkdir` until the lost locks are released. | A lighter workload, which the new rule needs: a lost lock refuses all changes of its mount. It had no intact and lost exclusive locks on one paused mount. It has both again, and the retry is gone. |
| 9e6d5c0 | `ESTALE` replaces `EIO` for reads, `ENOLCK` replaces `ENOSYS`, and an overtaken truncation gets `ESTALE`. | As strict for the new behavior. Each expects one error, and the content is still checked. |
| eb84601 | A read with a paused or killed local peer no longer asserts 0 cache hits. | Slightly weaker, but a stopped peer cannot serve a hit. The assertion is back. |
| 7e4efee | A `Progress` event restarts the simulated read's 30 s. | A looser timeout, the same as the product's. The limit of 600 s for the read remains. |
| de28356 | The test of a dead blob pauses the leader. | Another schedule with the same assertions. Only a new leader now applies a write that one of three voters lacks. |
| 65f6ae9 | `LastModified` is compared with the change time. | Weaker for a file from a mount, whose `LastModified` is only compared with the listing's. It is now compared with the change time on a second mount. The date conditions are stricter. |
| 284a496 | The archive test accepts a chunk file that vanishes before its verification. | As strict. A chunk that was reclaimed before the listing always passed. |
| 8923289, b916aec | The index and namespace simulations run at feature level 2 by default. | Weaker for level 1. The namespace model and the random fault test now run at both levels. |
| several | The recovery model has a stronger safety property, and the split ring has more reads. | Stricter. |

A third model checked three later changes. The archive test's tolerance of a reclaimed chunk, and the move of the full-disk images to memory, are as strict.
A wait that 73657db added to the clock tests was weaker; it is removed, and [the product is fixed](bugs/old-clock-reading-moves-time.md).

A fourth model read the changes from e1c9266 to e5af0d9, and restored the weaker tests of 9e6d5c0, eb84601 and 65f6ae9. The product passed them all.

| commit | change | verdict |
|---|---|---|
| 4d16e03 | The capability tests ask again, for up to 10 s, for a block that is not yet loaded. | As strict. Every other reply ends the loop, and a block that a refused reader gets late now fails the test too. |
| 3e408f8, 4d16e03 | The full-disk test keeps its images and its source tree in memory. | As strict. The file systems, their size and the assertions are the same. It never controlled the disk's latency. |
| 73657db | The namespace model runs at both levels. | Stricter. |
| 73657db, a4c5275 | The clock tests gained a wait and lost it again. | As strict as before, with one more test. |
| 73657db, a4c5275 | The index's random faults run at level 1 in half of the seeds, and then only in the first phase of each. | Weaker: at 9e1822f every phase ran at level 1. A second test now runs every seed wholly at that level. |
| bac2904, 8e5e55b | New tests. | Stricter. |

## Changes since e5af0d9

A fifth model read them. Tests that are not listed were refactored or extended, or only lost their expected-failure mark.

| test | change | verdict |
|---|---|---|
| `test_cycle_of_ofd_locks_gets_no_edeadlk` | It waited 2 s for a wrong result instead of 30 s. | Weaker: the search for cycles between mounts starts after 2 s. Restored. |
| `test_truncating_open_beside_appends_shows_no_zeros` | The case that allows no error had 25 truncations instead of 300. | Weaker for a rare race. Restored after [its fix](bugs/cached-read-returns-zero-for-append.md); it takes 52 to 85 s on a busy machine. |
| `test_dashboard_marks_a_lagging_file_count_as_outdated` | It had 5 files instead of 30, and gained an assertion. | Weaker: a poll can miss a lag. Restored; it takes about 30 s. |
| `closed_standard_stream_is_not_an_empty_one` | It accepted any "os error". | Weaker. Each case now names the stream that failed. |
| `test_paused_dashboard_does_not_date_old_answers_to_the_present` | It stops at the first attempt that pauses a crawl. | As strict: that attempt has the same bound. As before, nothing asserts that one of the 10 attempts is valid. |
| `small_group_recovers_with_a_wiped_voter_while_the_cluster_grows` | The root group is down during the growth, and the test passes. | A narrower case. If the root group answers, the recovery still waits. That case is an expected failure again. |
| `old_disk_does_not_replace_a_group_that_is_off_while_the_root_group_has_shrunk` | It runs on real peers, and passes. | Stricter: the daemon decides, and the content is checked. |
| `voter_of_a_small_working_root_group_forgets_that_the_cluster_was_large` | Deleted with its mechanism. | `cluster_that_was_once_large_recovers_with_a_disk_that_is_older_than_a_volume` tests its purpose. |
| `history_has_the_address_at_the_first_neighbor_and_ends_in_a_large_cluster` | The history ends only after a read from the root group. | As strict for the new rule; it asserts both states. |
| `later_of_two_forced_recoveries_from_different_voters_prevails` | The request has the administrator's time, and half of the seeds have wrong clocks on voters. | Stricter for current clients. It lost the order of two requests without a time, which `later_of_two_forced_recoveries_prevails_at_feature_level_1` has again. At level 2 they [conflict](bugs/earlier-forced-recovery-prevails.md). |
| `slow_readers_get_a_long_timeout_on_a_minority_of_the_connections` | Deleted with its function. | `slow_reader_loses_its_slot_only_to_a_waiting_client_and_after_slower_ones` is stricter. |
| `retire_leaves_another_peer_at_its_address_in_service` | It had 4 peers with a failed disk instead of 3, and now has a replacement with a rate limit. | As strict: the retirement still cannot finish. |
| The tests of a first block at the quota, and of a data directory of an earlier release | Each is split into a passing case and an expected failure. | Stricter. |
| `test_put_refuses_the_output_of_a_killed_producer` | Its producer runs until `put` has started. | As strict: the earlier case remains an expected failure. |
| `test_read_that_outlasts_the_lease_on_its_destination_fails` | Replaced: the read must succeed, or get `ESTALE` for a hidden caller. | Stricter, since the stored bytes are compared. It now needs root. |
| The tests of lost locks | The holder's parent is refused in another volume. | Stricter: recovery files are compared exactly. Other processes are [refused too](#changes-since-8aa9c45) by now. |
| `test_cycle_between_mounts_gets_edeadlk` | Its cycle has three processes and two volumes. | Stricter: exactly one gets `EDEADLK`. |
| `test_command_reports_an_index_that_refuses_writes`, and the test of an object that replaces the directory of a new file | They assert the exact result. | Stricter. |
| `test_parent_of_a_path_descriptor_follows_the_move_of_another_client` | It lost its expected-failure mark, and waits 30 s instead of 10 s. | A looser timeout, the same as for visible callers. It and the three tests of visible callers now wait 10 s, and pass in about 4 s. |

## Changes since 8aa9c45

A sixth model read them, up to 473cdab. Tests that are not listed were refactored or extended, or only lost their expected-failure mark.

| test | change | verdict |
|---|---|---|
| The tests of a killed producer on a FIFO and on another descriptor | They asserted the message instead of the exit code. | Weaker: a `put` that warned and stored the bytes passed. They now assert the message, exit code 1 and that no file exists. |
| `cancelled_pull_keeps_its_blocks_for_long_only_if_a_source_is_slow` | It replaces the test that only a repair keeps its blocks. | Weaker: it lost the background pull, and that a repair from a fast source keeps its blocks at all. Both are back. A background pull now keeps them for 2 s, by design. |
| `blob_of_a_lost_write_is_reclaimed_after_the_recovery_is_confirmed` | It runs at level 2, and passes. | Stricter there, but level 1 lost its expected failure. Restored. |
| `test_lost_lock_refuses_every_change_until_its_release` | An unrelated process in another volume must get `EIO`; it had to succeed. | As strict for the new rule: each error, the recovery files and the success after the release are exact. The old assertions cannot hold beside those for the holder's sibling, which sends the same requests. The promise of availability is weaker, and [the cost is recorded](bugs/lock-misses-other-volume.md). |
| `test_object_replaces_empty_directories` at level 1 | It passed, and is an expected failure. | Weaker, and not restored. Level 1 cannot tell an empty directory from one with a mount's new file. `test_object_spares_the_directory_of_a_new_file` passes in exchange. It is a known issue. |
| `check_convergence` of the random histories | It starts once all peers have a stable view, their neighbors and no pull. | The same assertions, duration and timeout, from a later start. A seventh copy or a drop before that start passes, as it did before the first scan. Peers that never become idle now fail it. [It can still fail on a starved host](bugs/seventh-copy-after-convergence.md). |
| `later_of_two_forced_recoveries_prevails_at_feature_level_1`, and its expected failure | They run at level 1 instead of 2. | As strict. Level 2 has another rule, whose test requires both logs to survive, also with a wrong clock. |
| `recovery_is_forced_directly_after_the_loss_of_the_quorum` | The expected failure on simulated peers became a passing test on real ones. | As strict for the command, which has the fix. A voter's own reply can still report the lost quorum. |
| `repeated_get_follows_the_permissions_of_a_directory_but_exposes_no_local_file` | A directory must open to others, unless it has a local file. | As strict for the new rule, with exact modes. It replaces an expected failure. |
| The recovery model | After a forced generation, it ignores the commits of earlier ones. | As strict: only the new test forces one, and it detects two injected defects. |
| `next_holder_waits_for_a_delayed_mutation_in_another_volume` | The client is no longer told of the lock. | Stricter. |
| `eight_blocked_processes_do_not_delay_the_search_of_another` | It passes, with a timeout of 20 s instead of 1 s. | As strict: the other searches stay blocked until it has a result. |
| The test of SQLite in WAL mode after a `vacuum` | The expected failure was deleted with its fix. | `test_sqlite_connection_in_wal_mode_waits_for_those_of_another_inode` asserts the refusal, and the rows too. |
| The waits for a moved directory | 10 s instead of 30 s. | Stricter. |
| `pause_processes`, `find_watchdog`, `start_read`, and the zones of `EmbeddedCluster` | They wait for the stop, take the newest child, accept a wait for AIO, and give each peer its own zone. | No assertion changed. `find_watchdog` no longer fails for two children, which a restart can now leave for a while. |

## Changes since 473cdab

A seventh model read them. Tests that are not listed were refactored or extended, or only lost their expected-failure mark.

| test | change | verdict |
|---|---|---|
| `test_repeated_get_follows_the_permissions_of_its_root` | Its step that opens the root again became the expected failure `test_repeated_get_opens_its_root_with_the_source`. | Weaker, and not restored. That behavior [exposed a private backup](bugs/repeated-get-opens-private-backup.md), and 9e1822f never had it. The closing step and the check of another source are as strict. |
| `test_lookup_does_not_move_an_untouched_mapping_to_a_replacement` | Both cases call `flock(LOCK_UN)`, and one takes a lock first. | The case without a lock no longer had a descriptor that had never sent a lock request. It has one again. |
| `test_wal_index_is_refused_while_two_inodes_of_its_database_are_locked` | Its files have 2 bytes instead of 3. | As strict. Both versions still have one length. |
| `conflicting_forced_recoveries_keep_their_logs_until_the_administrator_selects_one` | The refused command must get `Failed` instead of `Unavailable`. | As strict for the new reply, but any failure passed. It now also checks the message. |
| `test_fatal_signal_ends_the_wait_for_the_cluster`, an expected failure | It makes up to 10 attempts. | Stricter: a fix must end all 10 waits. |
| `test_removed_grant_on_a_locked_volume_fails_no_change_in_another`, an expected failure | It makes one call after the lease instead of 120 in a minute. | As strict. A passing test on the same mounts shows that the lease has ended. |
| The expected failures for io_uring and `sendfile` at the old end | `test_read_at_the_old_end_fails` replaces them, and allows 20 s more for the first error. | Stricter in its calls and offsets. Neither form checks the bound of 10 s. |
| `test_metadata_is_stored_copied_and_replaced` | It ignored `x-amz-meta-mtime`, which a slow copy now reports. | Weaker: any value passed. It must now precede `LastModified` by over 1 s. |
| `upload_of_a_spare_blob_fails_at_once_if_the_credential_is_rejected` | It lost its bound of half the timeout. | Stricter: the rejections end after a sixth, so a later failure is impossible. |
| `retirement_of_a_founder_completes_an_interrupted_creation` | It replaces the tests in which a forced recovery, and then `volume delete`, freed the name of a creation whose founders were silent. | Narrower: it needs `retire`. The old behaviors [deleted volumes in use](bugs/forced-recovery-deletes-used-volume.md) and [lost writes](bugs/abandoned-group-accepts-writes.md). |
| `test_asynchronous_write_in_more_parts_than_max_background_completes`, an expected failure | It stopped checking the write's result after [one failure](bugs/barrier-misses-sleeping-thread.md). | Weaker. Restored; it passed 83 runs, 75 of them on overloaded cores. |
| `background_scrub_progresses_although_each_run_is_shorter_than_its_interval` | Its period is 12 s instead of 6 s. | As strict: a pass now takes half of the period, so the interval is the same. |
| `find_watchdog` | It reads `/proc` itself, and waits for a child. | No assertion changed. |

## Restored for 0.4.0

| commit | change | result |
|---|---|---|
| abe0f969 | It deleted `slow_consumer_uses_no_more_memory_than_a_fast_one`. | Restored with its limit of 320 MiB, and it passes. |
| 70e0003a | `copy_into_directory` called `fsync` after its truncation. | Removed. |
| aabe822d | The check of convergence judged each step of a merge alone, so a stall at 5 copies passed. | It samples until each chunk that it saw lose a copy has 6 again, for up to 15 minutes. A chunk that is at 5 in the first sample still passes, as the promise allows. A unit test covers the rule; 30 short fault runs passed and met no merge. |
