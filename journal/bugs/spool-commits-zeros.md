# A failed writeback of the spool was committed as zeros

- **Found by** a model that tested the mount.
- **Symptom:** on a thin-provisioned cache disk that was full, `write`, `fsync` and `close` succeeded, and 32 MiB of zeros were stored.
- **Cause:** Linux reports a failed writeback only to `fsync`, and later reads return what the disk has.
- **Fix:** the spool keeps a CRC-32 of each 16 KiB in memory and checks every read. The recovery file lists only the intact ranges. An `fsync` of the
  spool would have written every file to the disk, and would miss silent corruption.
- **Cost:** a write to a part of a block reads the rest. [mount-kernel-cache.md](../mount-kernel-cache.md) has the rates.
- **Tests:** `test_bytes_that_the_spool_has_lost_are_not_committed`, `bytes_that_the_disk_has_lost_are_neither_read_nor_listed_as_recovered`.
