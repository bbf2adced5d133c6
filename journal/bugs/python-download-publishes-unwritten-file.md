# `get_file` replaced a good file with zeros

- **Found by** a model that tested the connectors under faults.
- **Symptom:** after a failed writeback it returned, and the file had 9 MiB of zeros.
- **Cause:** it renamed the file without an `fsync`, the only call that reports that error.
- **Fix:** it stages and publishes the file with the code of `heronfs get`, which has moved into the client library.
- **Cost:** an `fsync` of each file and of its directory.
- **Tests:** `test_download_keeps_the_older_file_if_the_writeback_fails`.
