# A large write to spinning disks fails at its end

- **Found by** a model that tested the core.
- **Symptom:** each of 3 holders got 9,000 chunks of one file (35 GiB at the default chunk size), had the last 2,048 in its page cache, and a disk of 150 IOPS.
  After the whole upload, `put` exited with 4, "0 live peers confirmed chunk". So did a `put` of 2 MiB to another volume meanwhile. With everything cached, the commit took 0.9 s.
- **Cause:** `CopyCheck` has each holder compare every chunk's hash in one call, which must return within 2 s, under one fixed deadline. A store remembers at most
  2,048 hashes, so each other chunk costs a seek. The client repeats the call every 2 s. `check_copies` is never cancelled, so the abandoned jobs take all 4 threads of `Priority::Check`.
- **Fix:** [bounded calls](../copy-confirmation.md) that are not repeated, and a timeout that restarts with each confirmed chunk. The blob gets keep-alives meanwhile.
  A holder keeps 4 threads for fast checks, and ends a check whose connection has closed.
- **Cost:** one round trip for each 64 chunks of a holder. The commit above takes 46 s.
- **Tests:** `test_file_is_committed_although_its_trailers_take_longer_than_the_timeout`, `test_slow_checks_delay_no_write_and_end_with_their_callers`,
  `check_outlasts_its_timeout_on_slow_disks_and_compares_each_chunk_once`, `copy_that_is_lost_or_wrong_fails_a_long_check`, `blob_stays_pending_during_a_long_confirmation`.
