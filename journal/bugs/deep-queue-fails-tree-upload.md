# `put -r` fails behind a queue that its own uploads fill

- **Found by** a model that tested the core.
- **Symptom:** `put -r` of 4 files of 5 MB, through a modem of 2 Mbit/s with a queue of 3 s, exited with 4, "0 live peers confirmed chunk", in 3 of 3 runs.
  All 6 peers were healthy. It succeeded with a queue of 100 ms or 1.5 s, and for one file.
- **Cause:** a confirmation counts only if its call took under 2 s. The client's other uploads keep the queue full, so every reply is later. Unlike that of
  `BlobUpload`, the deadline of `CopyCheck` does not restart with the link's progress.
- **Fix:** while [probes are late](../copy-confirmation.md) or no holder answers promptly, the client starts no chunk transfer, and the progress of the running ones restarts the
  check's timeout. The pause ends with the check, 2 s after the congestion, or once the link has been idle for a third of the timeout.
- **Cost:** the commit waits for the chunks in transmission, up to 12 MiB on a slow link, and the client's other uploads wait with it.
- **Remains:** if the traffic of other programs keeps every round trip above 2 s, no confirmation counts.
- **Tests:** `test_tree_is_stored_through_a_queue_that_its_uploads_fill`, `late_replies_pause_the_uploads_and_never_count`, `slow_disk_or_silent_holder_pauses_no_upload`.
