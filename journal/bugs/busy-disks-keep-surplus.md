# Surplus copies stay while readers keep the disks busy (open)

- **Found by** a model that tested the core.
- **Symptom:** a peer returned after its copies were refilled, while 24 readers saturated 7 disks (150 IOPS, 10 MiB/s, chunks of 1 MiB). After 15 minutes, 104 of 512
  chunks still had 7 copies; in a second run, 500 had after 2 minutes. Without readers, none had after about a minute. No read failed.
- **Cause,** from reading: a witness's `read_chunks` has 6 s for up to 8 jobs of trailers and then for the re-hashes, in sequence. Each job waits up to 2 s behind readers, so
  nothing is re-hashed until failures have halved the batch to about 16. `finish_drop` counts a partial success as a failure, and a whole one resets the batch to 64.
- **Suggested fix:** submit a witness's jobs together, take the hash of a re-hashed chunk from that read, and size the next batch by what was confirmed.
- **Test:** expected to fail: `test_first_drop_on_busy_disks_removes_a_surplus_copy`. It delays each read instead of running readers.
