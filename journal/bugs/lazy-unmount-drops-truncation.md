# After `umount -l`, a job without output kept the old content

- **Found by:** a model that tested [the fix for `umount -f`](forced-unmount-commits-partial-file.md). It is a regression.
- **Symptom:** `job > result` exited 0, and `result` was unchanged, if over 1,024 processes had started since its `open`.
- **Cause:** The end of a mount never committed a truncation. The `close` had not either, because the search for a duplicate had given up,
  and the unmount dropped the release.
- **Fix:** After a lazy unmount, such a truncation is committed.
- **Cost:** See that fix.
- **Test:** `test_lazy_unmount_commits_the_truncation_of_a_hidden_job`, which fails without the fix only if the release is lost.
