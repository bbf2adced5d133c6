# Another host's `rmdir` removed a directory with an open `O_EXCL` file

- **Found by** a model that tested the mount with git. 9e1822f has the bug too, by reading.
- **Symptom:** `git repack -d` removed an object directory, and a concurrent `git hash-object -w` on another host failed in 1 of 48 runs. Its bytes went to the recovery directory. After a `mkdir`, a second `O_EXCL` of that path would succeed.
- **Cause:** a directory with a reserved name counted as empty.
- **Fix:** from feature level 2, such a directory is not empty for `rmdir`, a rename over it, or the removal of an S3 key.
- **Not changed:** a file without `O_EXCL` exists for other hosts only from its commit, which fails with `ESTALE` if the directory is gone. Its directory's reservation outlasts it by up to 2 s, so counting that would fail `rm -r` after a job.
- **Cost:** `rmdir` gets `ENOTEMPTY` for 60 s after a mount has died with such a file.
- **Test:** `directory_with_an_uncommitted_exclusive_file_is_not_empty` failed before.
