# Surplus copies stayed while readers kept the disks busy

- **Found by** a model that tested the core.
- **Symptom:** a peer returned after its copies were refilled, while 24 readers saturated 7 disks (150 IOPS, 10 MiB/s, chunks of 1 MiB). After 15 minutes, 104 of 512 chunks still had 7 copies.
- **Cause:** a witness had 6 s for up to 8 jobs of trailers and then one job for each re-hash, and each job waited about 2 s behind readers. So nothing was re-hashed until failures had halved the batch, and a partial confirmation counted as a failure.
- **Fix:** one job reads or re-hashes several chunks in order, for up to 1 s, and one that has not started at the time limit is canceled. A dropper reads its own hashes for 8 s, so that it can compare every witness's digest. A partial confirmation causes no backoff.
- **Result:** that surplus ended after 477 s, in one run on a loaded machine.
- **Attempts:** 16 concurrent jobs ended that surplus in 198 s, but read every trailer whatever the time limit, and dropped nothing at 400 ms a read. Jobs of 1 s without the cancellation had dropped only 45 copies after 126 s, probably because their replies were late.
- **Cost:** a reader can wait 1 s behind a witness's job, instead of one chunk. A chunk can stay marked for 8 s on a slow disk.
- **Tests:** `test_first_drop_on_busy_disks_removes_a_surplus_copy`, `drop_that_busy_witnesses_confirm_in_part_continues_without_a_backoff`.
