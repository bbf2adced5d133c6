# The daemon kept a chunk in memory for each file that was open for writing

- **Found by** a model that tested the mount's limits.
- **Symptom:** 500 open files of 3.75 MiB took 1,890 MiB, although their bytes were in the spool.
- **Cause:** each write was also copied into the incomplete chunk of its file's upload.
- **Fix:** only 8 uploads keep an incomplete chunk. The others read each chunk from the spool once it is complete. The same files take 45 MiB.
- **Cost:** beyond 8 open output files, each byte is read from the spool and checked once more. Not measured.
- **Tests:** `test_open_output_files_keep_their_bytes_in_the_spool`.
