# `umount -fl` replaced a saved file by an empty one

- **Found by:** a model that tested [the fix for `umount -f`](forced-unmount-commits-partial-file.md).
- **Symptom:** A job had opened its output and not written yet. It exited with an error, and the truncation was committed.
- **Cause:** inotify also reports the end of the superblock if a job exits within 1 s of the abort, which passed for an unmount.
- **Fix:** A draft is committed only if the mount was seen detached and still connected.
- **Cost:** See that fix.
- **Test:** `test_forced_unmount_commits_no_file_that_is_closed_just_afterwards`.
