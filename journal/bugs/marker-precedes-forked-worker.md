# A marker preceded the mapped stores of a forked worker that had exited

- **Found by** a model that tested the mount.
- **Symptom:** another host saw the marker, and read zeros.
- **Cause:** without a descriptor, the worker's exit sends only writebacks. Its parent's mapping keeps the handle, so no release followed.
- **Fix:** a change first commits, implicitly, the stores of a handle of which `/proc` shows no descriptor. The search runs once after each flush.
- **Not fixed,** from reading: a worker that closes its own descriptor before its stores, while its parent keeps one.
- **Cost:** other hosts can see the unfinished file of a running job whose mapping has no descriptor, and a change waits for that upload. `numpy.memmap` keeps a
  descriptor.
- **Test:** `test_marker_follows_the_stores_of_a_forked_worker`, and `test_change_commits_no_stores_while_their_file_has_a_descriptor` for the other side.
