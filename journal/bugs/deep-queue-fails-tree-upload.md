# `put -r` fails behind a queue that its own uploads fill (open)

- **Found by** a model that tested the core.
- **Symptom:** `put -r` of 4 files of 5 MB, through a modem of 2 Mbit/s with a queue of 3 s, exited with 4, "0 live peers confirmed chunk", in 3 of 3 runs.
  All 6 peers were healthy. It succeeded with a queue of 100 ms or 1.5 s, and for one file.
- **Cause:** a confirmation counts only if its call took under 2 s. The client's other uploads keep the queue full, so every reply is later. Unlike that of
  `BlobUpload`, the deadline of `CopyCheck` does not restart with the link's progress.
- **Suggested fix:** pause the client's chunk transfers while a confirmation is late, and restart the deadline on progress.
- **Test:** expected to fail: `test_tree_is_stored_through_a_queue_that_its_uploads_fill`.
