# `restore` and `undelete` followed the leader's clock

- **Found by:** models that tested the index and checked histories.
- **Symptom:** After an election between clocks that differ by minutes, they selected an older version and exited with 0.
- **Cause:** A retirement recorded the leader's wall time, which could decrease.
- **Fix:** Consensus messages carry the sender's clock. A command's time is the voters' median, and at least the previous time
  plus 90% of the monotonic time since. A lead of over a day steps back. No stored type changes, so it works at level 1.
- **Attempts:** A plain median lags by the delay of messages, so that `--at` with a time just read could miss a removal. The
  leader therefore uses its own clock while that is at most 2 s ahead.
- **Cost:** About 20 bytes in each consensus message, by its encoding. Existing history keeps its order. With voters of the
  earlier release, the median has fewer clocks.
- **Test:** `one_wrong_clock_changes_neither_the_order_nor_the_time_of_commands` and
  `random_clock_faults_keep_locks_names_and_the_order_of_versions` failed before.
