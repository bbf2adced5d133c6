# `open` got `ESTALE` during replacements in a volume without retention

- **Found by** a model that tested the mount.
- **Symptom:** a file of several chunks that was replaced many times a second failed to open, although its path always existed.
- **Cause:** the lookup and the `open` are two queries, and the kernel repeats them only once. [Other volumes](chmod-fails-during-replacement.md) retain
  the version that the lookup found.
- **Fix:** after such a failure, the thread's next lookup opens the file in the query that finds it, as every lookup does for a small file.
- **Cost:** one more query for the repeated lookup. Callers outside the daemon's PID namespace have no thread ID, and can still get `ESTALE`.
- **Test:** `test_open_succeeds_during_replacements_without_retention`.
