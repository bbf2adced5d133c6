# The marker of a dash script appeared although a crash of the daemon had lost its job's output

- **Found by** a model that reviewed the changes to the mount.
- **Symptom:** `sh -c 'job > out && mkdir done'` made `done`, and `out` was only a recovery file. Under bash the `mkdir` failed.
- **Cause:** the next mount waited for the exit of the process that had opened the file. dash opens it before it starts the job, and keeps running.
- **Fix:** for a redirection, the failure is also due once that process has no descriptor of the file.
- **Cost:** until then, each change of that session reads the shell's descriptors.
- **Test:** `test_marker_of_a_shell_fails_if_the_mount_was_restarted_during_its_job[crash]`.
