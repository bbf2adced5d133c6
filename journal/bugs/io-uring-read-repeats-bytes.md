# An io_uring read across the end of a file returned its bytes repeatedly

- **Found by:** a model that wrote a test for reads into mappings. The first [fix for asynchronous appends](../page-cache.md) caused it.
- **Symptom:** A read of 8 bytes of the file `abc` returned `abcabcab`, on every descriptor with direct I/O.
- **Cause:** Without `FUSE_ASYNC_DIO` the read completes at once, and `fuse_direct_IO` does not advance its offset. io_uring takes it for partial and
  repeats it. In Linux 6.1 and 6.12 only `O_DIRECT` takes that path.
- **Fix:** The mount requests the capability again. Asynchronous requests count against `max_background`, like the writebacks for which they can wait, so that
  limit is now the largest that the kernel allows. The search for a read's destination gives up on a thread that keeps running for 20 ms.
- **Rejected:** Answering the repeated request with no bytes. Nothing distinguishes it from a new read.
- **Cost,** not measured: the daemon holds a copy of every part of an asynchronous write at once. More parts than that limit
  [can deadlock](../page-cache.md).
- **Tests:** `test_io_uring_read_stops_at_the_end_of_the_file` failed before. `test_extension_in_over_64_parts_completes_beside_a_modified_mapping` hangs with a limit of 64.
