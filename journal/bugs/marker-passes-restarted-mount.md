# A marker appears although a restart of the mount has lost its job's output

- **Found by** a model that reviewed the changes to the mount. Release 0.3.0 has it too.
- **Symptom:** the mount is restarted between the last write of `job > out && mkdir done` and its exit. `done` appears, `sync MOUNTPOINT` succeeds, and `out` is only a recovery file.
- **Cause:** a mount learned a draft's writers only if it turned that draft into a recovery file itself. After SIGTERM the old daemon has done that, and after a crash `recovery list` or another mount can.
- **Fix:** such a process appends the writers and the mount point to the origin of the recovery file. The next mount there, in the same boot, reports that like a crash, and truncates it.
- **Cost:** a mount reads all origins at its start and every 15 s. A job whose `close` got `EIO` during the stop gets one more `EIO` from the next mount.
- **Not covered,** from reading: a recovery file without an origin, a failure that preceded the stop, and the first 15 s of a mount that starts before the old daemon has exited.
- **Test:** `test_marker_of_a_shell_fails_if_the_mount_was_restarted_during_its_job`.
