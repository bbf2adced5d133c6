# `check` called a file identical whose chunks were lost

- **Found by** a model that tested `sync` as a researcher.
- **Symptom:** exit code 0, which tells a user to clear the source.
- **Cause:** it compared only the hashes in the index.
- **Fix:** it counts the copies of each equal file as `fsck` does, and fails with 4 if a chunk has none. `put -r` and `sync --checksum` use that count too, so
  they wait for a slow disk instead of uploading again.
- **Cost:** a lookup and a call to the holders for each file. `check` of 10,000 small files took 4 s in a development build, and 0.4 s in release 0.3.0.
- **Tests:** `test_check_fails_for_a_file_whose_chunks_are_lost`, `test_repeated_put_stores_nothing_again_on_slow_disks`.
