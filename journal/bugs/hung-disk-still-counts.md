# A hung disk was never reported

- **Found by** a model that tested the data side of the core.
- **Symptom:** the disks of 2 of 3 holders stopped answering. After 240 s neither had a warning, and the chunk had one usable copy.
- **Cause:** only the test write had a timeout. The same loop then waited without one for the `stat` of a chunk file, and never tested again.
- **Fix:** each check, read and write of a single file is registered while it runs. A separate loop, which never waits for the disk, reports the disk as failed while one is older than 2 minutes. That also covers a disk on which only chunk data hangs. The hung operation is awaited, not repeated.
- **A gap in that fix,** found by a model that read it: the `open` of a chunk for a reader was not registered, and the monitor's `stat` can succeed from memory. It is now.
- **Rejected:** a timeout for the whole round. A batch of a large store has thousands of files, so a busy, healthy disk could exceed it.
- **Result:** the chunk has 3 working copies after 127 s.
- **Cost:** one hung file detaches the whole peer until it returns.
- **Tests:** `hung_operation_is_reported_until_it_returns`, `hung_open_counts_as_running_after_its_read_is_cancelled`.
