# `ftruncate` by a caller that the daemon may not trace gets `ESTALE` (open)

- **Found by** a model that tested [the fix for failed asynchronous writes](failed-asynchronous-write-truncates.md), whose cost it is.
- **Symptom:** after another host's append, a truncation to the length that the caller knew failed in 20 of 36 probes. It works under `flock`.
- **Cause:** Linux sends the same request after a failed asynchronous write, where it would erase that append. Only the caller's system call tells them apart.
- **Attempts:** none. The refusal loses nothing.
- **Test:** none.
