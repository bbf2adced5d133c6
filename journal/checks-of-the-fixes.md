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
| The mount and its locks | 8aa9c45 | [HDF5](bugs/nonblocking-lock-follows-commit.md), [DuckDB](bugs/posix-lock-follows-commit.md), [SQLite threads](bugs/sqlite-connections-share-lock.md), [range locks](bugs/range-locks-edit-two-drafts.md), [a killed `rm`](bugs/killed-removal-discards-later-output.md), [a killed watchdog](bugs/killed-watchdog-is-never-restarted.md), [blocked stores](bugs/blocked-processes-delay-reads.md), [`rmdir`](bugs/rmdir-removes-directory-of-exclusive-file.md) |
| The operator's tools and the library | 8aa9c45 | [A wiped peer in a retirement](bugs/wiped-peer-blocks-retirement.md), [`retire --cancel`](bugs/waiting-retire-undoes-cancellation.md), [unusable peers](bugs/retire-counts-unusable-peer.md), [an empty range](bugs/empty-range-skips-lease.md), [the downgrade](bugs/package-downgrade-prompts.md), [a failed `put -r`](bugs/failed-put-changes-attributes.md) |
| The mount's new fixes | e03596a to 1e2de21 | [Hidden appends](bugs/appends-hidden-after-remote-truncation.md) and [writes](bugs/replacement-hidden-after-remote-change.md), [a removed lock file](bugs/removed-lock-file-passes-lock-early.md), [SQLite in WAL mode](bugs/sqlite-wal-uses-two-inodes.md), [a removed grant](bugs/removed-grant-fails-other-volumes.md), [a blocked reader](bugs/blocked-reader-delays-append.md), [`stat` in an outage](bugs/lookup-fails-appender-in-outage.md), [`O_DIRECT`](bugs/direct-read-ignores-kill.md), [io_uring](bugs/io-uring-read-misses-replacement.md), [gdbm](bugs/gdbm-loses-keys.md) |
| The mount's fixes of those finds | 1e2de21 | [A failed asynchronous write](bugs/failed-asynchronous-write-truncates.md), [a moved mapping](bugs/lookup-moves-untouched-mapping.md), [a renamed lock directory](bugs/renamed-directory-passes-lock-early.md), [hidden writes after a commit](bugs/replacement-hidden-after-remote-change.md), [disjoint ranges](bugs/disjoint-ranges-conflict-on-one-mount.md), [a killed `chmod`](bugs/killed-chmod-blocks-directory.md) |
| The clients' new fixes | 4e69b98, 1e2de21 | [FIFOs](bugs/fifo-hides-killed-producer.md), [a false refusal](bugs/unrelated-kill-refuses-put.md), [`LastModified`](bugs/chmod-sets-date-back.md), [a backup's root](bugs/backup-root-keeps-old-mode.md), [parts](bugs/copy-object-drops-parts.md), [encodings](bugs/upgrade-hides-stored-hashes.md) |
| The index's new fixes | 4e69b98, ec92039 | [A stale voter](bugs/stale-voter-stops-upgraded-index.md), [the steps for a conflict](bugs/restart-hides-recovery-conflict.md), [a cut link](bugs/cut-link-blocks-small-recovery.md) |
| The clients and uploads | 23271b2 | [Grouped stages](bugs/grouped-stages-hide-killed-producer.md), [an opened backup](bugs/repeated-get-opens-private-backup.md), [a revocation](bugs/revocation-delays-write.md), [a stalled write](bugs/write-waits-for-repair.md) |
| Histories and upgrades | 71df543 | [`sendfile`](bugs/sendfile-reports-old-end.md) |
| The mount's and the clients' last fixes | 22592f1 | [A logging producer](bugs/logged-producer-escapes-put.md), [a lost unlock error](bugs/rename-takes-unlock-error.md), [a refused `rmdir`](bugs/refused-rmdir-publishes-partial-file.md), [`ftruncate`](bugs/hidden-caller-cannot-truncate.md) |
| The fixes of those finds | 897976b | [A killed `mv`](bugs/killed-rename-follows-removed-lock.md), [a later holder](bugs/unlock-error-fails-later-holder.md), [a refused rename](bugs/refused-rename-publishes-partial-file.md), [a journal's removal](bugs/journal-removal-takes-unlock-error.md), [a skipped commit](bugs/unlock-error-skips-commit.md) |

## Other runs

| run | build | result |
|---|---|---|
| 10,000 seeds of `random_clock_faults_keep_locks_names_and_the_order_of_versions` | 2f5131f | None failed. |
| 10,000 differential sequences | 56788ba | None differed. |
| 3,000 seeds of `heronfs-sim` | ccc3cf9 | 5 left a small index unavailable for writes. None violated safety. |
| 24 histories on 3 to 9 peers, with 189,223 operations and 705 faults; 6 included an upgrade from 9e1822f with a rollback | 23271b2 to 897976b; 6 on the last | No loss and no wrong bytes. `sendfile` reported an old end in 3. |
| `audit locks`, 20 minutes on 3 and on 9 peers | 22592f1 | No violation. |
| `concurrent_mounts.py 600` | 22592f1 | It passed, with 3,509 acknowledged appends. |
| 97 rounds of forced recoveries on 5 to 12 peers | 4e69b98 to 0a11d4b | No violation. One more run lost a file after a recovery in a partition. That was [the documented loss](bugs/write-after-partition-reaches-old-leader.md) before the two sides meet. |
| 20 of 100 peers off and back under writes to 30 volumes: at random, with 5 voters of a volume, with 7 of the root index, and in a power cut of the rest | f5989a7, 5d312fa1 | No file was lost. While they were off, 1 to 8 volumes refused writes; all accepted them within 11 s of their return. |

## Leads that nobody has tried

- SQLite with `nolock=1` and `mmap_size` may let a lookup move an untouched mapping.
