# io_uring does not advance a descriptor's position (open)

- **Found by:** a model that examined [repeated bytes in reads](io-uring-read-repeats-bytes.md).
- **Symptom:** With the offset -1, two writes of one byte left only the second, and two reads returned the same byte. No call failed. Earlier builds do the same.
- **Cause:** `fuse_direct_IO` advances a copy of the offset. Linux 7.3 calls it for every asynchronous request on a descriptor with direct I/O, and 6.1 and
  6.12 for those with `O_DIRECT`.
- **Attempt:** It happens with and without `FUSE_ASYNC_DIO`.
- **Why it stays:** The request equals one with an explicit offset, and no reply sets a position. Cached descriptors would avoid it without `O_DIRECT`, but
  their writes name no lock owner, and split appends at page boundaries.
- **Test:** `test_io_uring_writes_at_the_current_position_follow_each_other` and `test_io_uring_reads_at_the_current_position_follow_each_other` are the expected failures.
