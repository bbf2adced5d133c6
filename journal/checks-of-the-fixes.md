# Checks of the fixes since 8aa9c45

Models that wrote none of these fixes ran the unchanged programs as separate processes, on one shared and overloaded machine. Each find has a
script and a control without its trigger. No human has reviewed this. Earlier checks are in [independent-check.md](independent-check.md).

## Random histories (measured, on 8aa9c45)

Clients on the command line, on mounts and on S3 ran registers, appends, edits, locks, SQLite and other workloads for 170 to 200 s, and a checker compared the
record with the promises. The faults included kills, pauses, wipes, restored and frozen disks, cut links, partitions and clock steps.

| seed | peers | operations | faults | violations |
|---|---|---|---|---|
| 7701 | 9 | 4,881 | 37 | 0 |
| 7702 | 3 | 3,568 | 27 | 0 |
| 7703 | 4 | 4,889 | 35 | 0 |
| 7704 | 5 | 7,220 | 47 | 0 |
| 7705, with an upgrade from 9e1822f, a downgrade and `finalize` | 3 | 6,300 | 18 | 0 |
| 7706 | 9 | 8,564 | 44 | 0 |
| 7707 | 5 | 4,124 | 50 | 0 |
| 7708 | 4 | 11,549 | 35 | 0 |

The checker also listed six operations that it could not decide: two failed edits whose bytes it found in no recovery file, and four appends that failed
during a fault.

## Finds

They came from reading the code and from scenarios.

| part | build | finds |
|---|---|---|
| The core | 8aa9c45 | [A repeated completion without copies](bugs/repeated-completion-lacks-copies.md), [a hung `open`](bugs/hung-open-stops-disk-monitor.md), [a frozen peer](bugs/access-time-freezes-peer.md), [a split ring](bugs/split-ring-hides-confirmations.md), [a minority of voters](bugs/minority-voters-hold-requests.md) |
| The mount and its locks | 8aa9c45 | [HDF5](locks.md#a-lock-after-an-unlocked-read), [DuckDB](locks.md#a-lock-after-an-unlocked-read), [SQLite threads](bugs/sqlite-connections-share-lock.md), [range locks](bugs/range-locks-edit-two-drafts.md), [a killed `rm`](bugs/killed-removal-discards-later-output.md), [a killed watchdog](bugs/killed-watchdog-is-never-restarted.md), [blocked stores](bugs/blocked-processes-delay-reads.md), [`rmdir`](bugs/rmdir-removes-directory-of-exclusive-file.md) |
| The operator's tools and the library | 8aa9c45 | [A wiped peer in a retirement](bugs/wiped-peer-blocks-retirement.md), [`retire --cancel`](bugs/waiting-retire-undoes-cancellation.md), [unusable peers](bugs/retire-counts-unusable-peer.md), [an empty range](bugs/empty-range-skips-lease.md), [the downgrade](bugs/package-downgrade-prompts.md), [a failed `put -r`](bugs/failed-put-changes-attributes.md) |
| The mount's new fixes | e03596a to 1e2de21 | [Hidden appends](bugs/appends-hidden-after-remote-truncation.md) and [writes](bugs/replacement-hidden-after-remote-change.md), [a removed lock file](bugs/removed-lock-file-passes-lock-early.md), [SQLite in WAL mode](bugs/sqlite-wal-uses-two-inodes.md), [a removed grant](bugs/removed-grant-fails-other-volumes.md), [a blocked reader](bugs/blocked-reader-delays-append.md), [`stat` in an outage](bugs/lookup-fails-appender-in-outage.md), [`O_DIRECT`](bugs/direct-read-ignores-kill.md), [io_uring](bugs/io-uring-read-misses-replacement.md), [gdbm](locks.md#a-lock-after-an-unlocked-read) |
| The mount's fixes of those finds | 1e2de21 | [A failed asynchronous write](bugs/failed-asynchronous-write-truncates.md), [a moved mapping](bugs/lookup-moves-untouched-mapping.md), [a renamed lock directory](bugs/renamed-directory-passes-lock-early.md), [hidden writes after a commit](bugs/replacement-hidden-after-remote-change.md), [disjoint ranges](bugs/disjoint-ranges-conflict-on-one-mount.md), [a killed `chmod`](bugs/killed-chmod-blocks-directory.md) |
| The clients' new fixes | 4e69b98, 1e2de21 | FIFOs, a false refusal, [`LastModified`](bugs/chmod-sets-date-back.md), a backup's root, [parts](bugs/copy-object-drops-parts.md), [encodings](bugs/upgrade-hides-stored-hashes.md) |
| The index's new fixes | 4e69b98, ec92039 | [A stale voter](bugs/stale-voter-stops-upgraded-index.md), [the steps for a conflict](bugs/restart-hides-recovery-conflict.md), [a cut link](bugs/cut-link-blocks-small-recovery.md) |
| The clients and uploads | 23271b2 | Grouped stages, [an opened backup](bugs/repeated-get-opens-private-backup.md), [a revocation](bugs/revocation-delays-write.md), [a stalled write](bugs/write-waits-for-repair.md) |
| Histories and upgrades | 71df543 | [`sendfile`](bugs/sendfile-reports-old-end.md) |
| The mount's and the clients' last fixes | 22592f1 | A logging producer, [a lost unlock error](bugs/rename-takes-unlock-error.md), [a refused `rmdir`](bugs/refused-rmdir-publishes-partial-file.md), [`ftruncate`](bugs/hidden-caller-cannot-truncate.md) |
| The fixes of those finds | 897976b | [A killed `mv`](bugs/killed-rename-follows-removed-lock.md), [a later holder](bugs/unlock-error-fails-later-holder.md), [a refused rename](bugs/refused-rename-publishes-partial-file.md), [a journal's removal](bugs/journal-removal-takes-unlock-error.md), [a skipped commit](bugs/unlock-error-skips-commit.md) |
| The core: 10 histories with about 55,000 requests and 317 faults; about 12,000 whole-file reads through 19 shutdowns of a fifth of 30 to 110 peers | f5989a7 | An undone `rm -r`, [an omitted WAL](bugs/repeated-undelete-omits-journal.md), [an earlier WAL](bugs/undelete-restores-earlier-journal.md), [a subdirectory](bugs/undelete-of-subdirectory-restores-earlier-removal.md), [an older directory](bugs/undelete-prefers-older-directory.md), [a split ring](bugs/split-ring-without-seed-hides-holders.md), [a false "full"](bugs/returning-peer-makes-cluster-look-full.md) |
| The mount in daily use | f5989a7 | [Stored mappings](bugs/unlock-commits-earlier-stores.md), [a nested lock](bugs/inner-release-takes-unlock-error.md), [repeated output](commit-queue.md#commits-that-no-program-asked-for), [a shared log](bugs/unlock-makes-log-conflict.md) |
| The operator's tools and S3; the scrub | f5989a7, 1679ba0d | [A hidden time](bugs/restore-hides-modification-time.md), [a read-only backup](bugs/read-only-backup-refuses-update.md), [closed output](bugs/closed-output-stops-servers.md), [a later marker](bugs/undelete-restores-later-marker.md), [an endless pass](bugs/scrub-never-returns-to-old-chunks.md) |
| The mount's fixes of those finds | 5e14f34f to 3245f47e | [A raised length](bugs/grant-leaves-length-of-other-inode.md), [a swapped directory](bugs/swapped-directory-fails-open.md), [a late release](bugs/late-release-skips-writeback.md), [a child process](commit-queue.md#commits-that-no-program-asked-for) |
| The index's fixes | 5e14f34f to 1436534f | [A rejecting seed](bugs/rejecting-seed-ends-upload.md), [a deleted volume in use](bugs/forced-recovery-deletes-used-volume.md), [an abandoned group](bugs/abandoned-group-accepts-writes.md) |
| The commands' fixes | 96eee040 to 1436534f | [A job's stub](bugs/undelete-prefers-recreated-file.md), a divided removal, [a skipped link](bugs/undelete-omits-files-below-skipped-link.md), [a first](bugs/undelete-omits-journal-of-first-database.md), [a second database](bugs/undelete-restores-journal-of-second-database.md), a recreated directory, [a slow scrub](bugs/growth-delays-scrub.md) |
| The final product code | f13b74d8 | [A returned directory](bugs/returned-directory-fails-rename.md), [an unrelated rename](bugs/unrelated-rename-fails-open.md), [a first listing](bugs/renamed-alias-fails-listing.md), a long `rm -r`, one restored file, [a moved founder](bugs/retirement-skips-moved-founder.md), [an endless `retire`](bugs/retirement-starts-group-without-quorum.md), [a refused append](page-cache.md) |

## Other runs

| run | build | result |
|---|---|---|
| 10,000 seeds of `random_clock_faults_keep_locks_names_and_the_order_of_versions` | 5e14f34f | None failed. |
| 10,000 differential sequences | e8f4b612 | None differed. |
| 3,000 seeds of `heronfs-sim` | 5e14f34f | 5 left a small index unavailable for writes. None violated safety. |
| 24 histories on 3 to 9 peers, with 189,223 operations and 705 faults; 6 included an upgrade from 9e1822f with a rollback | 23271b2 to 897976b; 6 on the last | No loss and no wrong bytes. `sendfile` reported an old end in 3. |
| 14 histories on 3 to 9 peers, with 131,127 operations and 402 faults; 4 included an upgrade from 9e1822f, a rollback and `finalize`. Data of 8004884 was opened too. | f13b74d8 | No violation. In one upgrade of 4 peers, 19 calls failed while a peer was wiped and restarted, which was not examined. |
| `audit locks`, 20 minutes on 3 and on 9 peers | f13b74d8; 3245f47e | No violation. |
| `concurrent_mounts.py 600` | 8f6e3ee8 | It passed, with 3,070 acknowledged appends. |
| 10,000 differential sequences with directory leases | Seeds 0 to 1,199 and 2,000 to 6,649: a2381051, possibly with an uncommitted change of the read scheduler. Seeds 1,200 to 1,999 and 6,000 to 9,999: e3b6ad61 with the fixes of [the leases' check](directory-leases.md#an-independent-check) | One differed. In seed 6001, `flock` got the `ENOLCK` of an index that accepts no write for 5 s. It ran at idle priority under a load average of 190, and passed on both builds at normal priority. |
| `concurrent_mounts.py 600`; `audit locks`, 10 minutes on 3 peers and 8 on 9 | The first of those builds | It passed, with 5,153 acknowledged appends; no violation. |
| 97 rounds of forced recoveries on 5 to 12 peers | 4e69b98 to 0a11d4b | No violation. One more run lost a file after a recovery in a partition. That was [the documented loss](bugs/write-after-partition-reaches-old-leader.md) before the two sides meet. |
| 20 of 100 peers off and back under writes to 30 volumes: at random, with 5 voters of a volume, with 7 of the root index, and in a power cut of the rest | f5989a7, 5d312fa1 | No file was lost. While they were off, 1 to 8 volumes refused writes; all accepted them within 11 s of their return. |

## The reproductions of earlier bugs (measured, on 5cea9285)

147 of 158 black-box scripts passed at their first run, on 5 cores under a load average of 60 to 220. The others:

| script | cause | result afterwards |
|---|---|---|
| A lock on a directory; `sync -f`; `mv` between mounts | Known issues. | |
| Ten concurrent uploads beside busy loops | The known surplus: 48 of 320 chunks had 7 to 9 copies, and none 3 s after the uploads. | No surplus in 3 runs at real-time priority. |
| A wiped peer with 2,000 volumes | `volume create` exited with 5 from about the 1,670th volume, on the debug build beside 8 other scripts. | Passed on the release build, in 243 s of CPU time; 0.2.0, with LTO, took 154 s. |
| `undelete` after an upgrade | It needs a build of 8004884. | Passed with one. |
| `sync FILE` after a refused commit | The write itself now gets `EDQUOT`. | Passed with the quota lowered between the write and the close. |
| A lookup after an outage | A directory lease answers the first `stat`. | Passed after a wait of 1.5 s. |
| An unusable access key | It took a peer's "is ready" for the endpoint's. | Passed with the endpoint's line. |
| Restored voters | It searched the disks for plaintext. | Passed with a comparison of the ciphertext copies, and a read. |
| A dead flag after a forced recovery | It counted the empty `.partial` files as chunks. | Passed without them. |

148 of the scripts ran again on 46406072. Six more failed there, while those real-time runs starved their cores. Three of them were repeated to the end, and passed.

## Leads that a model tried for release 0.4.0

| lead | result |
|---|---|
| SQLite with `nolock=1` and `mmap_size` | [It mixed two versions](bugs/unlocked-connection-mixes-versions.md), which is fixed. |
| A founder's unused reservation gives it an initial log again | Held in `founders_with_unused_reservations_start_no_second_group_beside_peers_without_state`. Any log or removal deletes the reservation, so too few founders can keep one. |
| A database that is opened between an interrupted `undelete -r` and its repeat lacks its journal | The journal now returns first; `database_returns_only_after_its_journal` passes. |
| A hidden caller's failed io_uring write erases another host's append | The daemon no longer consults the caller for that truncation, but only the descriptor's flags. `test_failed_direct_write_keeps_the_append_of_another_host` passes; no run hid the caller. |
| `retire --cancel` during the completion of creations; a rejecting seed in an outage | [Both](bugs/early-cancellation-is-ignored.md) are [fixed](bugs/rejecting-seed-denies-in-outage.md). |

## Leads that nobody has tried

- Among peers of both releases, `retire` of the last founder of an interrupted creation once had not ended after 60 s.
