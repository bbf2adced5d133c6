# `open` below a moved directory gets `ESTALE` beside an unrelated rename (open)

- **Found by:** a model that tested [the fix for swapped directories](swapped-directory-fails-open.md). 9e1822f has the bug too.
- **Symptom:** Another host moved a directory into a process's working directory. While a thread renamed other files between directories, 11
  of 70 opens by a relative path failed. An absolute path worked.
- **Cause:** From reading, the kernel only tries its rename lock when it moves the entry, and the same rename still holds it at the single
  restart.
- **Fix:** None was attempted. The finder suggests that such a lookup wait for the renames in flight.
- **Test:** `test_path_below_a_moved_directory_is_found_during_an_unrelated_rename` is the expected failure.
