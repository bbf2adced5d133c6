# `umount -fl` replaced a saved file by a torn one

- **Found by:** a model that tested [the fix for `umount -f`](forced-unmount-commits-partial-file.md). It is a regression.
- **Symptom:** A program read into a mapping during the abort. In 7 of 8 runs, part of the stored file was new and the rest old.
- **Cause:** At the end of the session the daemon looked in `/proc` for a mapping, and a job that was blocked in a request had ended by
  then.
- **Fix:** A draft is committed only if the mount was seen detached and still connected.
- **Cost:** See that fix.
- **Test:** `test_forced_unmount_commits_no_file_that_is_closed_just_afterwards`.
