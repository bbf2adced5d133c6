# A marker appears although a restart of the mount has lost its job's output (open)

- **Found by** a model that reviewed the changes to the mount. Release 0.3.0 has it too.
- **Symptom:** the mount is restarted between the last write of `job > out && mkdir done` and its exit. `done` appears, `sync MOUNTPOINT` succeeds, and `out` is only a recovery file.
- **Cause:** a mount learns a draft's writers only if it turns that draft into a recovery file itself. After SIGTERM the old daemon has done that, and after a crash `recovery list` can.
- **Attempt:** the fix for dash covers only the drafts that the next mount collects. The rest needs the writers and the mount point in the origin of a recovery file,
  and a mark that a mount has reported it. That was not built.
- **Test:** `test_marker_of_a_shell_fails_if_the_mount_was_restarted_during_its_job`, two expected failures.
