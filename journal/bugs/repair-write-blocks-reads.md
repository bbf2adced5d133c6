# Reads of a busy holder waited behind its writes

- **Found by** a model that tested the data path.
- **Symptom:** beside 6 writers on disks of 60 writes a second, 4 to 11 of 16 reads failed during a repair, and now and then one without it.
- **Cause:** two queues. The disk queue considered only its first job that was no upload, and a pull's write there never got capacity, so no read behind it started. Also, up to 128 small uploads were admitted to 16 threads, and the `open` and the read of a chunk each waited behind them.
- **Fix:** reads, uploads and other writes wait separately. An overdue write of another class has 18 MiB of capacity beyond the uploads. Writes have their own threads.
- **Cost:** up to 16 more threads for each disk, while they are in use.
- **Tests:** `repair_write_behind_a_backlog_of_uploads_delays_no_read_and_starts_at_its_deadline`, `read_does_not_wait_for_the_threads_of_uploads`.
