# `undelete -r --within` omitted the files below a skipped link

- **Found by** a model that tested the fixes of `undelete`. It was a regression from [a fix](undelete-prefers-older-directory.md).
- **Symptom:** After `rm -r out; ln -s x out; rm out; mkdir out`, the files of `out` did not return.
- **Cause:** They gave way to the link, which was then skipped because `out` exists.
- **Fix:** They give way only to an entry that is restored.
- **Cost:** None.
- **Test:** `undelete_prefers_a_file_to_the_directory_that_it_followed`, which failed before.
