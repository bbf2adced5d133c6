# A large write to spinning disks fails at its end (open)

- **Found by** a model that tested the core.
- **Symptom:** each of 3 holders got 9,000 chunks of one file (35 GiB at the default chunk size), had the last 2,048 in its page cache, and a disk of 150 IOPS.
  After the whole upload, `put` exited with 4, "0 live peers confirmed chunk". So did a `put` of 2 MiB to another volume meanwhile. With everything cached, the commit took 0.9 s.
- **Cause:** `CopyCheck` has each holder compare every chunk's hash in one call, which must return within 2 s, under one fixed deadline. A store remembers at most
  2,048 hashes, so each other chunk costs a seek. The client repeats the call every 2 s. `check_copies` is never cancelled, so the abandoned jobs take all 4 threads of `Priority::Check`.
- **Suggested fix:** compare a segment when it is stored, and ask only for its presence before the commit. End a check when its caller has gone. Restart the deadline on progress.
- **Test:** expected to fail: `test_file_is_committed_although_its_trailers_take_longer_than_the_timeout`.
