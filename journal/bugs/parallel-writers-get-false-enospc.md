# Parallel writers get `ENOSPC` from a small spool that commits would free (open)

- **Found by:** a model that tested the mount, with release 0.3.0.
- **Symptom:** With `--spool-limit 2MiB`, 11 of 12 parallel `dd bs=1M` fail. They succeed in turn, and in parallel with 16 MiB.
- **Cause:** By reading, `free_spool_space` returns false if no linked draft has spooled bytes at that moment. The write is then repeated only once, and another writer can
  take the space first.
- **Suggested fix:** Wait for space in a queue while another draft or write holds some.
- **Test:** `test_parallel_writers_share_a_small_spool` is the expected failure.
