# A forced recovery can lose acknowledged writes (partly fixed)

- **Found by:** the project, which has documented it since the first release.
- **Symptom:** After `volume recover --force` with over two voters missing, acknowledged writes can vanish and deleted files reappear. When the missing voters returned, they
  deleted the only copies of those entries, and with them the keys of the files, although nobody had run `--confirm`.
- **Cause:** Such a write can be only on the missing voters. `Join` and `Remove` replaced any log of a superseded epoch.
- **Fix:** A voter whose last request the new log may lack applies its whole log, and renames that table before it rejoins or leaves. `peers` warns, `volume export --superseded` saves it, and only
  `--confirm` or the deletion of the volume discards it. A forced generation now continues the ancestry, so a voter that has lost nothing keeps nothing.
- **Rejected,** by reading:
  - Treating the two logs as a conflict stops a working volume whenever an old machine is switched on.
  - A voter that stays outside until `--confirm` can keep a small group below the 3 voters that this command needs.
  - Replaying the lost commands onto the new log: both can have acknowledged writes to one name, and their numbers differ.
- **Not fixed:** The index still continues without those writes, because the reachable voters have nothing of them. The way back needs an import and a second forced recovery.
  A returning voter of 0.3.0 still discards its log.
- **Cost:** The disk space of one state on each such voter, which then needs a Raft snapshot. One table that 0.3.0 ignores, one request and two fields of messages.
- **Tests:** `returning_voters_keep_the_writes_that_a_forced_recovery_lost_until_they_are_discarded`, `returning_voters_keep_nothing_if_a_forced_recovery_lost_no_write`, and with real processes
  `write_that_a_forced_recovery_has_lost_returns_with_the_superseded_index`. `forced_recovery_keeps_a_write_that_only_its_missing_voters_have` is the expected failure. [A
  partition](forced-recovery-leaves-two-indexes.md) has its own.

## Independent test

A model ran 3 to 18 peers as separate processes.

- **Found:** [`retire` allowed the wipe of a superseded index](retire-ignores-superseded-index.md). The documented way back failed with over 9 index peers: voters that got `SIGTERM` passed
  their seats on, and the import was refused. The manual now stops every index peer.
- **Held:** the lost write came back after kills, pauses, a partition with writes on both sides, a kill of all peers, a downgrade and upgrade of the keeping peers, and with peers of 0.3.0 on either side.
  The states outlasted 12 kills during the voters' return. A recovery without a loss and a re-created volume gave no warning.
- **False warnings** follow a recovery that a peer of 0.3.0 has led, since it sends no ancestry. `--confirm` ends them.
- **Rolling upgrade:** 7 peers went from 0.3.0 to this release, back, forward and through `upgrade finalize`, twice. Clients of both releases made about 1,900 requests in each run, and a mount
  about 370 appends. No request failed, and no acknowledged write was lost.
- **One failure of the real-process test** came from `volume voters`, which found no peer. It did not repeat in 20 runs under load or after 24 restarts. By reading, a peer that has
  just started can answer the lookup before any voter has registered with it. The test's wait now repeats the command after that error, within the same timeout.
