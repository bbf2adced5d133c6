# A forced recovery can lose acknowledged writes (no fix possible)

- **Found by:** the project, which has documented it since the first release.
- **Symptom:** After `volume recover --force` with over two voters missing, acknowledged writes can vanish and deleted files reappear.
- **Cause:** Such a write can be only on the missing voters.
- **Fix:** None. The reachable voters have nothing of that write, so the index can only wait, as it does without `--force`, or continue
  without it. When the missing voters return, their log and the new one can both have acknowledged writes to one name.
- **Test:** `forced_recovery_keeps_a_write_that_only_its_missing_voters_have` is the expected failure. [A
  partition](forced-recovery-leaves-two-indexes.md) has its own.
