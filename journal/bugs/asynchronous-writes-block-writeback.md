# Thousands of asynchronous writes can deadlock beside a modified mapping (open)

- **Found by:** a model that read [the fix for io_uring reads](io-uring-read-repeats-bytes.md). Another reproduced it with the limit of one connection set to 4.
- **Symptom:** An AIO write of 8 parts did not complete until that limit was raised.
- **Cause:** A write that changes a cached page, or extends its file, is answered once the watchdog has dropped that page. A modified page needs a writeback first, which
  the kernel queues behind the writes when they fill `max_background`. That is 65,535 for root. For others it is `max_user_bgreq`, which was 42,104 with
  126 GiB of memory, and so would be about 2,700 with 8 GiB. One write has at most 2,048 parts of 1 MiB.
- **Rejected,** without building them: An earlier reply would let readers and the writeback see the old page after the write has returned. A timeout would fail
  a write that the draft already contains, also in an ordinary outage. The daemon cannot raise the limit.
- **Test:** `test_asynchronous_write_in_more_parts_than_max_background_completes` is the expected failure.
