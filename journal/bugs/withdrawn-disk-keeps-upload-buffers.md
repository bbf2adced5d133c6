# After one disk had hung, a peer refused uploads to the others

- **Found by** a model that tested the data path.
- **Symptom:** one of two disks hung under 8 writers. After its withdrawal a write failed with "too many concurrent uploads".
- **Cause:** each upload kept its part of the buffer budget until its disk job returned, and the jobs of a hung disk never do.
- **Fix:** every job on the chunks of a disk ends for its caller when that disk is withdrawn (`Disk::run_chunk_job`). A job that has not started never does.
- **Cost:** the writes that had started, at most 90 MiB, keep their memory outside the budget until the disk returns.
- **Tests:** `writes_and_deletions_end_when_their_hung_disk_is_withdrawn`.
