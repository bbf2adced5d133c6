# `undelete -r` restored a journal of another database

- **Found by** a model that tested the fixes of `undelete`. 9e1822f has it too.
- **Symptom:** A job created a second `db` during `rm -r`. Its journal returned beside the first, which became malformed or had the second one's rows.
- **Cause:** Journals were judged by the last removed database, but a sequence restores the first.
- **Fix:** A journal is omitted if it was written after the removal of the restored database, and that had a successor.
- **Cost:** None.
- **Test:** `undelete_matches_the_journals_to_the_first_of_two_databases_that_one_rm_removed`, which failed before.
