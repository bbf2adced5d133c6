# One asynchronous append was stored out of order

- **Found by** a model that tested the mount.
- **Symptom:** the 1 MiB parts of one `io_submit` of 16 MiB with `O_APPEND` were swapped, and every call succeeded.
- **Cause:** with `FUSE_ASYNC_DIO`, which fuser requests by default, the kernel sends all parts at once. An append ignores its offset.
- **Fix:** a write that extends a file waits for those with lower offsets, also one that the other session thread is still reading.
- **Failed attempt:** without that capability, [io_uring reads returned wrong bytes](io-uring-read-repeats-bytes.md).
- **Cost:** one read of `/proc` for a write that starts beyond the end of a file. Not measured.
- **Tests:** `test_asynchronous_append_keeps_its_parts_in_order`.
