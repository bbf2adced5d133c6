# `undelete -r --within` preferred a directory to the file that followed it

- **Found by** a model that tested the index's restores. 9e1822f has it too.
- **Symptom:** After `rm -r out`, `put out` and `rm out`, the directory's files returned and the file was skipped.
- **Cause:** The children of the older directory stayed selected, and are restored first.
- **Fix:** An entry below a later file that is restored is skipped.
- **Cost:** One lookup in memory for each ancestor of an entry.
- **Test:** `undelete_prefers_a_file_to_the_directory_that_it_followed`, which failed before.
