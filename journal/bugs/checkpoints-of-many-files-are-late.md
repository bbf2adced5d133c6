# With thousands of open files, a crash lost writes that were older than 30 s

- **Found by** a model that tested the limits.
- **Symptom:** up to 1,680 of 6,000 files had no recovery file, and the next start took 16 to 38 s of CPU time.
- **Cause:** three syncs for each file, 16 files at a time. Data without a checkpoint was deleted, and each saved file scanned the recovery directory.
- **Fix:** a pass writes all checkpoints, calls `syncfs` for over 64, syncs 64 at a time, and syncs the directory once. Data without a checkpoint becomes a
  `.partial` recovery file. The usage is added up.
- **Cost:** a crash leaves recovery files for younger drafts too.
- **Test:** `test_crash_before_the_first_checkpoint_keeps_the_bytes_of_each_linked_file`.
  `test_sync_of_the_mount_point_keeps_more_files_than_one_batch_of_syncs` covers the pass, and asserts no speed.
