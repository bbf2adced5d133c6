# Two writers on a stalled cache disk stopped the whole mount

- **Found by** a model that tested the mount's fixes.
- **Symptom:** after `fsfreeze` of the disk of `--cache-dir`, a `cat` of another file had not returned after 15 s.
- **Cause:** a write goes to the spool on the session thread that has read it, and there are two.
- **Fix:** only one session thread does that at a time. Another write continues on a thread that may block.
- **What remains:** the writers wait for the disk beyond `--timeout` and `SIGKILL`, as they would for a frozen local one.
- **Cost:** a write that coincides with another costs a thread switch. Not measured.
- **Test:** `test_writers_on_a_frozen_cache_disk_do_not_block_a_reader`.
