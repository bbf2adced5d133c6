# A directory that returned to a swapped name cannot be renamed at first

- **Found by:** a model that tested [the fix for swapped directories](swapped-directory-fails-open.md). It is a regression of that fix, and
  9e1822f has the bug too.
- **Symptom:** Another host swapped a directory into `live/current`, moved it away, and moved it there again. `mv current ../done` got
  `ESTALE` in 12 of 12 runs.
- **Cause:** The record of the swapped name lasted as long as the inode, so the restart of the `rename` is taken for the repeat of a
  revalidation, and gets no alias.
- **Fix:** A move to a free name removes that record.
- **Test:** `test_directory_that_returns_to_a_name_that_it_once_took_can_be_renamed`.
