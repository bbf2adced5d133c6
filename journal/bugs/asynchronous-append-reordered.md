# One asynchronous append was stored out of order

- **Found by** a model that tested the mount.
- **Symptom:** the 1 MiB parts of one `io_submit` of 16 MiB with `O_APPEND` were swapped, and every call succeeded.
- **Cause:** with `FUSE_ASYNC_DIO`, which fuser requests by default, the kernel sends all parts at once. An append ignores its offset.
- **Fix:** the mount does not request that capability.
- **Cost:** `io_submit` returns only when its transfer is done, so one thread no longer overlaps requests. Not measured.
- **Tests:** `test_asynchronous_append_keeps_its_parts_in_order`.
