# A holder that had daemonized passed its lock on before its commit

- **Found by** a model that tested the mount.
- **Symptom:** After `flock`, `fork` and the parent's exit, the next holder read the value from before the child's write.
- **Cause:** The orphan no longer descended from a holder.
- **Fix:** [Relations are recorded](lost-lock-fails-unrelated-job.md) early. Once all holders have ended, a process with a descriptor of the locked file counts as one.
- **Cost:** None known; not measured.
- **Test:** `test_release_commits_the_file_of_a_holder_whose_parent_has_ended`.
