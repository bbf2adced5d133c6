# `make` missed a version that was committed after its output

- **Found by** a model that ran everyday programs on the mount.
- **Symptom:** another host built from the old version while the writer kept the file open, and stayed up to date after the `close`.
- **Cause:** a version had the time of the draft's last write.
- **Fix:** unless a program has set the time, a version gets that of its commit if the upload ends over 20 ms after the last change. An append above
  64 KiB gets the time of the index. Below the threshold `fstat` before the `close` and `stat` after it still agree.
- **Cost:** the time of a file can advance at its `close`.
- **Tests:** `test_version_is_newer_than_what_was_built_before_its_commit`, `test_delayed_commit_keeps_the_time_that_a_program_has_set`.
