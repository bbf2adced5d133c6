# A `put` that failed on its input kept its reservation for 10 minutes

- **Found by** a model that tested the write path. 0.3.0 has the bug too.
- **Symptom:** a file of 40 MiB changed during its `put`, which said "nothing was stored". Under a quota of 60 MiB, the repeated `put` then failed with "over quota",
  and `volume delete` failed for the pending upload. That happened in 8 of 8 runs with a changed file, and in 6 of 8 with a wrong `--size`.
- **Cause:** a dropped upload aborts its task, and the task's `PendingBlob` sends the abandonment when the runtime drops it. `Client::close` saw no cleanup yet, and the process exited.
- **Fix:** a `PendingBlob` counts as a cleanup from its creation until it is committed or dropped.
- **Cost:** `close` waits for its whole timeout of 250 ms if the program still holds an upload.
- **Not changed:** a `put` that a signal ends leaves its upload pending for those 10 minutes.
- **Test:** `close_abandons_the_blob_of_an_upload_that_was_just_dropped`.
