# The commit of a killed process released a later process's lock

- **Found by** a model that followed leads in the mount.
- **Symptom:** 4 s after a worker was killed in `close`, two processes held one exclusive `fcntl` lock.
- **Cause:** a flush released its owner's locks after its commit. The kernel derives the owner from the address of the descriptor table, which the next process had reused by then.
- **Fix:** a flush removes the locks from the table first. It holds the file's mutex during its commit, so no grant overtakes that.
- **Cost:** none.
- **Test:** `test_close_does_not_release_a_lock_that_is_taken_during_its_commit`.
