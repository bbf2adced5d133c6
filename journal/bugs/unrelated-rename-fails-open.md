# `open` below a moved directory gets `ESTALE` beside an unrelated rename (open)

- **Found by:** a model that tested [the fix for swapped directories](swapped-directory-fails-open.md). 9e1822f has the bug too.
- **Symptom:** Another host moved a directory into a process's working directory. While a thread renamed other files between directories, 11
  of 70 opens by a relative path failed. An absolute path worked, but fails too while the rename is stalled. A `mkdir` in the old parent has the same effect.
- **Rate:** After a swap, that fix has raised it: from 2 of 32 opens to 20 of 108 beside renames, and from 1 of 16 to 25 of 70 beside `mkdir`. Before the fix, each
  of those opens stalled for 1 s, and two readers failed without any other activity. Without a swap the rates are alike.
- **Cause:** From reading, the kernel only tries its rename lock when it moves the entry, and the same rename still holds it at the single
  restart. It only tries the lock of the old parent too.
- **Fix:** None was attempted. The finder suggests that such a lookup wait for the renames in flight, and for the changes in the old parent.
- **Test:** `test_path_below_a_moved_directory_is_found_during_an_unrelated_rename` is the expected failure.
